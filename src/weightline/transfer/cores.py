"""Holding transfers to a share of the machine's cores, since they run beside servers."""

import os

from weightline.common.cgroups import cpu_quota
from weightline.common.rate_limiter import RateLimiter
from weightline.transfer.caps import Cap

LEAST_CORES = 4
SHARE_OF_MACHINE = 0.25
SHARE_OF_QUOTA = 0.8
"""A cgroup that has used up its quota is stopped whole, with the thread that sends heartbeats."""


class CoreBudget:
    """A limit on the processor time of all the threads that move chunks, with the kernel's work for them.

    It is an average over some tens of milliseconds. Threads stay free to run on whichever cores are idle.
    """

    def __init__(self, cores: float | None) -> None:
        wanted = cores or max(LEAST_CORES, (os.cpu_count() or 1) * SHARE_OF_MACHINE)
        self.cores = min(wanted, SHARE_OF_QUOTA * cpu_quota())
        self.cap = Cap(RateLimiter(self.cores))

    def book(self, used_ns: int) -> None:
        """Counts the time of threads that cannot be made to sleep. The native threads sleep for them."""
        self.cap.reserve(used_ns / 1e9)
