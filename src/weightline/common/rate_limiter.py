"""Holding traffic to a rate, as a link would."""

import asyncio
import mmap
import os
import threading
import time

SAVINGS_S = 0.02
"""An idle link saves up this much and no more."""


class RateLimiter:
    """First come, first served; safe across threads. Bytes are paid for before they pass, never on credit."""

    def __init__(self, bytes_per_s: float | None) -> None:
        self.bytes_per_s = bytes_per_s
        self.free_at: memoryview[float] = memoryview(bytearray(8)).cast("d")
        self._lock = threading.Lock()

    @classmethod
    def shared(cls, bytes_per_s: float, path: str, slot: int) -> "RateLimiter":
        """One limiter for all the processes of this machine that name the same slot of the same file.

        No lock is held across them, since a paused one would block the rest. A rare race lets a chunk by.
        """
        limiter = cls(bytes_per_s)
        with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
            file.truncate(mmap.PAGESIZE)
            limiter.free_at = memoryview(mmap.mmap(file.fileno(), 0)).cast("d")[slot:]
        if limiter.free_at[0] > time.monotonic() + 60:  # Written before a reboot.
            limiter.free_at[0] = 0.0
        return limiter

    def reserve(self, count: int) -> float:
        """Books `count` bytes and returns the monotonic time at which they may pass."""
        if not self.bytes_per_s:
            return 0.0
        with self._lock:
            earliest = time.monotonic() - SAVINGS_S
            self.free_at[0] = due = max(self.free_at[0], earliest) + count / self.bytes_per_s
        return due

    async def take(self, count: int) -> None:
        if (delay := self.reserve(count) - time.monotonic()) > 0:
            await asyncio.sleep(delay)
