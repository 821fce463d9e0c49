"""Busy loops that take the cores from the nodes, but not from the client that times them."""

import os
import subprocess

CLIENT_NICE = -20


def at_nice(nice: int) -> list[str]:
    """A prefix that runs a command at this niceness, whatever the suite's own is."""
    return ["nice", "-n", str(nice - os.nice(0))]


def spare_client() -> None:
    """A client that stands still cannot tell a late answer from its own lateness. Call before any thread."""
    os.setpriority(os.PRIO_PROCESS, 0, CLIENT_NICE)


def start_busy_loops(per_core: int) -> None:
    """They end with the run's process namespace."""
    for _ in range(per_core * len(os.sched_getaffinity(0))):
        subprocess.Popen([*at_nice(0), "sh", "-c", "while :; do :; done"])
