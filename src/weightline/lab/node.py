"""Runs one node of a local cluster: the real node, on a network that the lab can cut.

    python -m weightline.lab.node [--baseline] weightline.{agent,controller,origin} CONFIG

Each role imports only its own code, since a local cluster may have a thousand agents.
"""

import sys
from pathlib import Path

from weightline.common.priority import raise_priority


def _run_agent() -> None:
    from weightline.agent.process import run
    from weightline.common.config import AgentConfig
    from weightline.common.node import run_from_command_line
    from weightline.lab.cuts.network import network_of

    path = Path(sys.argv[1])
    run_from_command_line(AgentConfig, lambda config: run(config, path, network_of(config.gate_file)))


def _run_controller(baseline: bool) -> None:
    # On a starved host the imports alone would take a minute.
    raise_priority()
    from weightline.common.config import ControllerConfig
    from weightline.common.node import run_from_command_line
    from weightline.controller.process import run
    from weightline.lab.baseline import as_baseline
    from weightline.lab.cuts.network import network_of

    amend = as_baseline if baseline else None
    run_from_command_line(ControllerConfig, lambda config: run(config, amend, network_of(config.gate_file)))


def _run_origin() -> None:
    from weightline.common.config import OriginConfig
    from weightline.common.node import run_from_command_line
    from weightline.lab.cuts.origin import SwitchedOrigin
    from weightline.origin.process import run

    run_from_command_line(OriginConfig, lambda config: run(config, SwitchedOrigin))


if __name__ == "__main__":
    *options, role, config_path = sys.argv[1:]
    sys.argv[1:] = [config_path]
    {
        "weightline.agent": _run_agent,
        "weightline.controller": lambda: _run_controller("--baseline" in options),
        "weightline.origin": _run_origin,
    }[role]()
