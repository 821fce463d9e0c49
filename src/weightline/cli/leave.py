"""The command with which a machine announces its own end."""

import os
import time
from pathlib import Path

from weightline.agent.deadline_files import ask_to_leave
from weightline.cli.nodes import config_file
from weightline.cli.options import Flag, JsonOption, parse_within
from weightline.cli.output import print_json
from weightline.common import config
from weightline.records.deadlines import Deadline
from weightline.records.reasons import Code, WeightlineError

UNIT_DIR = Path("/var/lib/weightline-agent")
LEAST_PATIENCE_S, MOST_PATIENCE_S = 5.0, 60.0
POLL_S = 0.05


def leave(*, within: str, dir: Path = UNIT_DIR, wait: Flag = False, json: JsonOption = False) -> None:
    """Drain this machine by a deadline, as when a spot machine gets its notice. It needs no token.

    Args:
        within: How long the machine has, such as 30s or 2m.
        dir: The agent's folder.
        wait: Return once its servers have gone, and not as soon as the controllers know.
    """
    began, within_s = time.monotonic(), parse_within(within)
    if not (path := config_file(dir)).exists():
        raise WeightlineError(
            Code.BAD_CONFIG, f"{dir} is no agent's folder; give the --dir that the agent has"
        )
    agent = config.load(path, config.AgentConfig)
    keys = Path(agent.credentials)
    # A shutdown script runs as root, and the agent must be able to read what it leaves.
    if (user := os.geteuid()) == 0:
        os.seteuid(keys.stat().st_uid)
    notice = ask_to_leave(keys, Deadline(os.urandom(8).hex(), began + within_s, within_s))
    os.seteuid(user)
    give_up_at = began + min(max(within_s, LEAST_PATIENCE_S), MOST_PATIENCE_S)
    while notice.exists() and time.monotonic() < give_up_at:
        time.sleep(POLL_S)
    if wait:
        _await_servers(Path(agent.dir).resolve(), began + max(within_s, LEAST_PATIENCE_S))
    if notice.exists():
        message = (
            f"the controllers do not know yet that {agent.name} is leaving: its agent is not running, is cut "
            "off, or awaits an upgrade; the notice is saved, and an upgraded agent keeps to it without them"
        )
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, message)
    if json:
        return print_json({"machine": agent.name, "within_s": within_s})
    return print(
        f"{agent.name} " + ("has no servers left." if wait else f"will be empty within {within_s:g} s.")
    )


def _await_servers(store: Path, until: float) -> None:
    from weightline.agent.launcher.processes import has_servers

    while has_servers(store):
        if time.monotonic() >= until:
            message = "the time is up, and servers or pins are left; only its owner can end a pin"
            raise WeightlineError(Code.CONFLICT, message)
        time.sleep(5 * POLL_S)
