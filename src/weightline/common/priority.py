"""A process's claim on the processor, and how well that is met."""

import os
import struct
from contextlib import suppress
from pathlib import Path

PRECEDENCE = 10
"""Steps of `nice`. Ten give about nine times the share of a busy core."""
SHORT_TURN_NS = 300_000
_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}


def raise_priority() -> None:
    """Raises the priority of this thread and all that it starts, given root, CAP_SYS_NICE or RLIMIT_NICE."""
    try:
        nice = os.nice(-PRECEDENCE)
    except OSError:
        _ask_for_short_turns()
        return
    with suppress(OSError):
        # Where Linux shares the processor out by session, `nice` counts only within one.
        if os.getsid(0) == os.getpid():
            Path("/proc/self/autogroup").write_text(str(nice))


def _ask_for_short_turns() -> None:
    """Gives no larger share of a core, but a thread that wakes gets its share sooner.

    A commit passes through dozens of threads. Any process may ask, and Linux before 6.12 ignores it.
    """
    import ctypes

    if call := _SCHED_SETATTR.get(os.uname().machine):
        request = struct.pack("IIQiIQQQ", 48, os.sched_getscheduler(0), 0, os.nice(0), 0, SHORT_TURN_NS, 0, 0)
        ctypes.CDLL(None).syscall(call, 0, request, 0)


def denied_s() -> float:
    """How long this thread has waited for a core, in all. Zero where the kernel does not count that."""
    try:
        with open("/proc/thread-self/schedstat", "rb", buffering=0) as counts:
            return int(counts.read().split()[1]) / 1e9
    except OSError:
        return 0.0
