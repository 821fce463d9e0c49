"""Runs one node of a local cluster: the real node, on a network that the lab can cut.

    python -m weightline.lab.node [--baseline] [--site=NAME@CARRIER] weightline.ROLE CONFIG

Each role imports only its own code, since a local cluster may have a thousand agents.
"""

import sys
from pathlib import Path

from weightline.common.priority import raise_priority


def _run_agent(site: str | None) -> None:
    from weightline.common.config import AgentConfig
    from weightline.common.node import run_from_command_line
    from weightline.lab.cuts.network import network_of

    def start(config: AgentConfig) -> None:
        if config.disk_bytes_per_s:
            from weightline.lab.disk_writes import hold_writes

            hold_writes(config.disk_bytes_per_s)
        from weightline.agent.process import run

        run(config, Path(sys.argv[1]), network_of(config.gate_file, site))

    run_from_command_line(AgentConfig, start)


def _run_controller(baseline: bool, site: str | None) -> None:
    # On a starved host the imports alone would take a minute.
    raise_priority()
    from weightline.common.config import ControllerConfig
    from weightline.common.node import run_from_command_line
    from weightline.controller.process import run
    from weightline.lab.baseline import as_baseline
    from weightline.lab.cuts.network import network_of

    amend = as_baseline if baseline else None
    run_from_command_line(
        ControllerConfig, lambda config: run(config, amend, network_of(config.gate_file, site))
    )


def _run_origin() -> None:
    # A real one has a host of its own, where no controller takes precedence.
    raise_priority()
    from weightline.common.config import OriginConfig
    from weightline.common.node import run_from_command_line
    from weightline.lab.cuts.origin import SwitchedOrigin
    from weightline.origin.process import run

    run_from_command_line(OriginConfig, lambda config: run(config, SwitchedOrigin))


if __name__ == "__main__":
    *options, role, config_path = sys.argv[1:]
    sys.argv[1:] = [config_path]
    site = next((option.removeprefix("--site=") for option in options if option.startswith("--site=")), None)
    {
        "weightline.agent": lambda: _run_agent(site),
        "weightline.controller": lambda: _run_controller("--baseline" in options, site),
        "weightline.origin": _run_origin,
    }[role]()
