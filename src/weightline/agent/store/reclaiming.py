"""Gives back the space of deleted files just ahead of the fetch that needs it, instead of all before it.

Freeing a large file takes the kernel a while, and the fetch would wait for that. So only a short head start
comes first, and a thread frees the rest faster than the link fills it. A write that would overtake the
freeing waits for it, which keeps the blocks in use within the disk's cap too.
"""

import os
import sys
import threading
import time
from collections import deque
from contextlib import suppress

from weightline.agent.store.leases import Lease, spare_leases
from weightline.common.threads import try_to_start

HEAD_START_S = 1.0
SPEED_OVER_LINK = 1.5
STEP_S = 0.25
MIN_BYTES = 1024 * 1024
STEP_BYTES = 64 * 1024 * 1024
"""The most that is freed while anybody waits who needs less."""
LOOK_S = 0.002


class Reclaimer:
    """Deletes files. Their names go at once, and their blocks at a rate that stays ahead of the link."""

    def __init__(self, link_bytes_per_s: float | None) -> None:
        """The rate is infinite if the link has no cap. With none at all, files are freed as they go."""
        self._link_bytes_per_s = link_bytes_per_s or 0
        self._head_bytes = min(self._link_bytes_per_s * HEAD_START_S, STEP_BYTES)
        self._deleted: deque[Lease] = deque()
        self._lock = threading.Lock()
        self._running = False
        self._ahead_bytes = 0.0
        """What has been freed and not written again, since nothing was left to free."""
        self._counting = threading.Lock()

    @property
    def busy(self) -> bool:
        return bool(self._deleted)

    def unlink(self, path: str) -> None:
        status = os.lstat(path)
        worth_it = status.st_size >= MIN_BYTES and status.st_nlink == 1 and spare_leases() > 0
        lease = None
        if self._link_bytes_per_s and worth_it:
            with suppress(OSError):
                lease = Lease(path, writing=True)
        os.unlink(path)
        # Only a file that nobody else can see may be cut short. Any other is freed when they are done.
        if lease and (alone := lease.release()) and not alone.st_nlink:
            with self._counting:
                self._ahead_bytes = self._ahead_bytes if self.busy else 0.0
                self._deleted.append(lease)

    def take(self, count: int) -> None:
        """Call it before a fetch writes so many bytes. A negative count gives back what it did not write."""
        if self.busy:
            self._gain(-count)
        while count > 0 and self.busy and self._gain(0) < 0:
            # If the thread has the lock, it may soon have freed enough.
            if self._lock.acquire(timeout=LOOK_S):
                try:
                    if (lacking := -self._gain(0)) > 0:
                        self._free(lacking + self._head_bytes)
                finally:
                    self._lock.release()

    def get_ahead(self) -> None:
        """Frees enough blocks for a fetch to begin, and the rest on a thread.

        Call it after deleting, and before fetching.
        """
        with self._lock:
            began = time.monotonic()
            is_left = self._free(self._head_bytes)
            if time.monotonic() - began > HEAD_START_S - STEP_S:
                self._free(sys.maxsize)  # At that pace the fetch would overtake it.
            elif is_left and not self._running:
                self._running = try_to_start("reclaim", self._keep_ahead)
                if not self._running:
                    self._free(sys.maxsize)

    def finish(self) -> None:
        """Frees all that is left, for a write that is faster than the link or that found no room."""
        with self._lock:
            self._free(sys.maxsize)

    def _keep_ahead(self) -> None:
        began, freed_bytes = time.monotonic(), self._head_bytes
        while True:
            due_s = HEAD_START_S + SPEED_OVER_LINK * (time.monotonic() - began)
            amount = min(self._link_bytes_per_s * due_s - freed_bytes, STEP_BYTES) // MIN_BYTES * MIN_BYTES
            with self._lock:
                self._running = self._free(amount)
                if not self._running:
                    return
            freed_bytes += amount
            if amount < STEP_BYTES:
                time.sleep(STEP_S)

    def _gain(self, count: int) -> float:
        with self._counting:
            self._ahead_bytes += count
            return self._ahead_bytes

    def _free(self, amount: float) -> bool:
        """Whether anything is left."""
        while self._deleted and amount > 0:
            descriptor = self._deleted[0].fileno()
            try:
                before = os.fstat(descriptor)
                size = max(0, before.st_size - max(int(amount), MIN_BYTES))
                os.ftruncate(descriptor, size)
                self._gain(freed := (before.st_blocks - os.fstat(descriptor).st_blocks) * 512)
                amount -= freed
            except OSError:
                size = 0
            if not size:
                self._deleted.popleft()
        return bool(self._deleted)
