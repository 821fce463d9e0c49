"""A controller whose scheduler follows the baseline, for local clusters with `--policy kubernetes`."""

import dataclasses
from functools import partial

from msgspec.structs import replace

from weightline.common.config import ControllerConfig
from weightline.common.node import run_from_command_line
from weightline.common.priority import raise_priority
from weightline.controller.process import run
from weightline.lab.baseline import Baseline, KubernetesScores
from weightline.policy.scheduler import SchedulerSettings


def _as_baseline(settings: SchedulerSettings) -> SchedulerSettings:
    planner = replace(settings.planner, without=Baseline().without)
    return dataclasses.replace(settings, planner=planner, chooser=KubernetesScores)


if __name__ == "__main__":
    raise_priority()
    run_from_command_line(ControllerConfig, partial(run, amend=_as_baseline))
