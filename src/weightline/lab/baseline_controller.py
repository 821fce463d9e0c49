"""A controller whose scheduler follows the baseline, for local clusters with `--policy kubernetes`."""

import dataclasses
from functools import partial

from msgspec.structs import replace

from weightline.controller.process import run
from weightline.lab.baseline import Baseline, KubernetesScores
from weightline.policy.scheduler import SchedulerSettings
from weightline.protocol.config import ControllerConfig
from weightline.protocol.node import run_from_command_line
from weightline.protocol.processor import take_precedence


def _as_baseline(settings: SchedulerSettings) -> SchedulerSettings:
    planner = replace(settings.planner, without=Baseline().without)
    return dataclasses.replace(settings, planner=planner, chooser=KubernetesScores)


if __name__ == "__main__":
    take_precedence()
    run_from_command_line(ControllerConfig, partial(run, amend=_as_baseline))
