"""Holding transfers to a share of the machine's cores, since they run beside servers."""

import os
import threading
import time

from weightline.common.cgroups import cpu_quota
from weightline.common.rate_limiter import RateLimiter

LEAST_CORES = 4
SHARE_OF_MACHINE = 0.25
SHARE_OF_QUOTA = 0.8
"""A cgroup that has used up its quota is stopped whole, with the thread that sends heartbeats."""


class _Account(threading.local):
    paid_ns = 0


class CoreBudget:
    """A limit on the processor time of all the threads that charge it, the kernel's work for them included.

    It is an average over some tens of milliseconds. Threads stay free to run on whichever cores are idle.
    """

    def __init__(self, cores: float | None) -> None:
        wanted = cores or max(LEAST_CORES, (os.cpu_count() or 1) * SHARE_OF_MACHINE)
        self.cores = min(wanted, SHARE_OF_QUOTA * cpu_quota())
        self._nanoseconds = RateLimiter(self.cores * 1e9)
        self._thread = _Account()

    def book(self, used_ns: int) -> None:
        """Counts the time of threads that cannot be made to sleep. Callers of `charge` sleep for them."""
        self._nanoseconds.reserve(used_ns)

    def begin(self) -> None:
        """What this thread has used for earlier work is not charged."""
        self._thread.paid_ns = time.thread_time_ns()

    def charge(self, used_ns: int) -> None:
        """Counts what this thread has used since its last call, and sleeps if the budget is overdrawn.

        `used_ns` is the thread's total processor time.
        """
        paid_ns, self._thread.paid_ns = self._thread.paid_ns, used_ns
        if (delay := self._nanoseconds.reserve(used_ns - paid_ns) - time.monotonic()) > 0:
            time.sleep(delay)
