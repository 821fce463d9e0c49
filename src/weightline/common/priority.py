"""A process's claim on the processor, and how well that is met."""

import os
from contextlib import suppress
from pathlib import Path

PRECEDENCE = 10
"""Steps of `nice`. Ten give about nine times the share of a busy core."""


def raise_priority() -> None:
    """Raises the priority of this thread and all that it starts, given root, CAP_SYS_NICE or RLIMIT_NICE."""
    with suppress(OSError):
        nice = os.nice(-PRECEDENCE)
        # Where Linux shares the processor out by session, `nice` counts only within one.
        if os.getsid(0) == os.getpid():
            Path("/proc/self/autogroup").write_text(str(nice))


def denied_s() -> float:
    """How long this thread has waited for a core, in all. Zero where the kernel does not count that."""
    try:
        with open("/proc/thread-self/schedstat", "rb", buffering=0) as counts:
            return int(counts.read().split()[1]) / 1e9
    except OSError:
        return 0.0
