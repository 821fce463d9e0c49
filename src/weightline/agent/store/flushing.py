"""Makes a staged copy survive a loss of power, in steps small enough to show as progress."""

import errno
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from weakref import WeakValueDictionary

from weightline.agent import kernel
from weightline.agent.store.disk import Disk
from weightline.agent.store.rereading import Pass
from weightline.common.rate_limiter import RateLimiter
from weightline.common.threads import WorkerPool
from weightline.policy.agent.actions import BeginFlush

STEP_BYTES = 8 * 1024 * 1024
STEPS_AHEAD = 16
"""The most steps that the disk is given, over all files, before the first is waited for."""
AHEAD_S = 0.25
"""Nor is it given more work than this, since the end of any other fetch waits behind it."""
THREADS = 16
"""Syncs that overlap share the file system's journal commits."""
FEW_FILES, MANY_FILES = 4, 256
BYTES_PER_SYNC = 128 * 1024
"""A disk writes about so much in the time that the sync of one small file takes."""
MAX_UNSEEN_BYTES = 512 * 1024 * 1024
"""The most that is written in one call, which shows no progress."""
_SYNCERS = WorkerPool("sync", THREADS - 1)


class _FailedWrites:
    """The files for which a flush has been told of a failed write.

    The kernel does not tell a descriptor that is opened after that, so the flush of another copy that shares
    the file would succeed. It reads such a file back from the disk instead.
    """

    def __init__(self) -> None:
        self.inodes: set[int] = set()
        self._turns: WeakValueDictionary[int, threading.Lock] = WeakValueDictionary()
        self._lock = threading.Lock()

    @contextmanager
    def noting(self, descriptor: int) -> Iterator[None]:
        """For a call that reports failed writes. Such calls take turns, so that none outruns the note."""
        inode = os.fstat(descriptor).st_ino
        with self._lock:
            turn = self._turns.setdefault(inode, threading.Lock())
        with turn:
            try:
                yield
            except OSError:
                self.inodes.add(inode)
                raise


_FAILED_WRITES = _FailedWrites()


class Flush:
    """One BeginFlush. Its methods block and raise OSError; the attributes are for other threads."""

    def __init__(self, disk: Disk, order: BeginFlush) -> None:
        self._disk = disk
        self._order = order
        # Small files come last, each as one step, so that the count moves until the end.
        self.sizes = {
            f"{order.folder}/{f.path}": f.bytes for f in sorted(order.files, key=lambda f: -f.bytes)
        }
        self._large_files = sum(size > STEP_BYTES for size in self.sizes.values())
        self._began_at = time.monotonic()
        self._written_bytes = 0
        self._reading = Pass(RateLimiter(None), from_disk=True)

    @property
    def done_bytes(self) -> int:
        both = self._written_bytes + self._reading.done_bytes
        return both // 2 if self._order.read_back else both

    @property
    def cancelled(self) -> bool:
        return self._reading.cancelled

    def cancel(self) -> None:
        self._reading.cancel()

    def run(self) -> None:
        paths = [*dict.fromkeys(self._order.records, 0).items(), *self.sizes.items()]
        small = [(path, size) for path, size in self.sizes.items() if size <= STEP_BYTES]
        if len(small) < MANY_FILES:
            # The first sync of a few small files commits the journal for them all.
            is_tiny = len(self.sizes) <= FEW_FILES and sum(self.sizes.values()) <= STEP_BYTES
            self._share(self._sync, paths[::-1] if is_tiny else paths, 1 if is_tiny else THREADS)
        else:
            self._share(self._sync, paths[: -len(small)], THREADS)
            self._sync_many(small)
        if self._order.read_back or _FAILED_WRITES.inodes:
            self._read_back()

    def _share(self, work: Callable[[int, int], None], paths: list[tuple[str, int]], threads: int) -> None:
        def drain(queue: Iterator[tuple[str, int]]) -> None:
            for path, size in queue:
                if not self.cancelled:
                    opening = partial(os.open, self._disk.path(path), os.O_RDONLY | os.O_NOFOLLOW)
                    descriptor = self._disk.delays.patiently(opening, lambda: self.cancelled)
                    try:
                        with self._disk.delays.timing(is_small=size <= STEP_BYTES):
                            work(descriptor, size)
                    finally:
                        os.close(descriptor)

        _SYNCERS.share(drain, paths, threads)

    def _sync(self, descriptor: int, size: int) -> None:
        steps = range(0, max(0, size - STEP_BYTES), STEP_BYTES)
        for offset in steps:
            if self.cancelled:
                return
            kernel.write_back(
                descriptor, offset, (1 + self._steps_ahead()) * STEP_BYTES, kernel.START_WRITING
            )
            with _FAILED_WRITES.noting(descriptor), self._disk.delays.timing():
                kernel.write_back(descriptor, offset, STEP_BYTES, kernel.WRITE_AND_WAIT)
            self._written_bytes += STEP_BYTES
        with _FAILED_WRITES.noting(descriptor), self._disk.delays.timing():
            os.fsync(descriptor)
        self._written_bytes += size - len(steps) * STEP_BYTES

    def _steps_ahead(self) -> int:
        steps_per_s = self._written_bytes / STEP_BYTES / max(time.monotonic() - self._began_at, 1e-6)
        return max(1, min(STEPS_AHEAD, int(steps_per_s * AHEAD_S)) // self._large_files)

    def _sync_many(self, small: list[tuple[str, int]]) -> None:
        """One sync of the file system does for them all, but also waits for what others have written."""
        if kernel.dirty_bytes() > min(len(small) * BYTES_PER_SYNC, MAX_UNSEEN_BYTES):
            self._share(self._sync, small, THREADS)
        else:
            self._share(lambda descriptor, _: kernel.sync_file_system(descriptor), small[:1], 1)
            self._share(self._confirm, small, 1)

    def _confirm(self, descriptor: int, size: int) -> None:
        # Before Linux 5.8, a sync of the file system reports nothing.
        with _FAILED_WRITES.noting(descriptor):
            kernel.check_write_back(descriptor)
        self._written_bytes += size

    def _read_back(self) -> None:
        entries = [(self._disk.path(f"{self._order.folder}/{f.path}"), f) for f in self._order.files]
        if not self._order.read_back:
            entries = [(path, f) for path, f in entries if os.lstat(path).st_ino in _FAILED_WRITES.inodes]
        if len(self._reading.chunk_lists(entries)) < len(entries) and not self.cancelled:
            raise OSError(errno.EIO, "it did not read back as it was written")
