"""Holding transfers to a share of the machine's cores, since they run beside servers."""

import os
import threading
import time

from weightline.common.rate_limiter import RateLimiter
from weightline.transfer.native import library

LEAST_CORES = 4
SHARE_OF_MACHINE = 0.25
STEP_BYTES = 8 * 1024 * 1024
"""A thread reads its clock only after moving this much, since that takes a turn at the GIL."""


class _Account(threading.local):
    paid_ns = moved_bytes = 0


class CoreBudget:
    """A limit on the processor time of all the threads that charge it, the kernel's work for them included.

    It is an average over some tens of milliseconds. Threads stay free to run on whichever cores are idle.
    """

    def __init__(self, cores: float | None) -> None:
        self.cores = cores or max(LEAST_CORES, (os.cpu_count() or 1) * SHARE_OF_MACHINE)
        self._nanoseconds = RateLimiter(self.cores * 1e9)
        self._thread = _Account()

    def charge(self, moved_bytes: int) -> None:
        """Pays for what this thread has used since it last did, and sleeps if the budget is overdrawn."""
        account = self._thread
        account.moved_bytes += moved_bytes
        if account.moved_bytes < STEP_BYTES:
            return
        paid_ns, used_ns = account.paid_ns, library().pump_thread_ns()
        account.paid_ns, account.moved_bytes = used_ns, 0
        if (delay := self._nanoseconds.reserve(used_ns - paid_ns) - time.monotonic()) > 0:
            time.sleep(delay)
