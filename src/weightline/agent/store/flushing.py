"""Makes a staged copy survive a loss of power, in steps small enough to show as progress."""

import ctypes
import os
from collections.abc import Iterator
from functools import partial

from weightline.agent.store.disk import Disk
from weightline.common.threads import WorkerPool
from weightline.policy.agent.actions import BeginFlush

STEP_BYTES = 4 * 1024 * 1024
STEPS_AHEAD = 8
"""How many steps the disk is given before the first is waited for."""
THREADS = 16
"""Syncs that overlap share the file system's journal commits."""
_SYNCERS = WorkerPool("sync", THREADS - 1)
_START_WRITING, _WRITE_AND_WAIT = 2, 7
_sync_file_range = ctypes.CDLL(None, use_errno=True).sync_file_range
_sync_file_range.argtypes = (ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint)


class Flush:
    """One BeginFlush. `run` blocks and raises OSError; the attributes are for other threads."""

    def __init__(self, disk: Disk, order: BeginFlush) -> None:
        self.done_bytes = 0
        self.cancelled = False
        self._disk = disk
        self._order = order

    def run(self) -> None:
        order = self._order
        # Small files come last, each as one step, so that the count moves until the end.
        sizes = {f"{order.folder}/{f.path}": f.bytes for f in sorted(order.files, key=lambda f: -f.bytes)}
        _SYNCERS.share(self._drain, [*dict.fromkeys(order.records, 0).items(), *sizes.items()], THREADS)

    def _drain(self, queue: Iterator[tuple[str, int]]) -> None:
        for path, size in queue:
            if not self.cancelled:
                opening = partial(os.open, self._disk.path(path), os.O_RDONLY | os.O_NOFOLLOW)
                descriptor = self._disk.delays.patiently(opening, lambda: self.cancelled)
                try:
                    self._sync(descriptor, size)
                finally:
                    os.close(descriptor)

    def _sync(self, descriptor: int, size: int) -> None:
        steps = range(0, max(0, size - STEP_BYTES), STEP_BYTES)
        for offset in steps:
            if self.cancelled:
                return
            _write_back(descriptor, offset + STEPS_AHEAD * STEP_BYTES, _START_WRITING)
            with self._disk.delays.timing():
                _write_back(descriptor, offset, _WRITE_AND_WAIT)
            self.done_bytes += STEP_BYTES
        with self._disk.delays.timing():
            os.fsync(descriptor)
        self.done_bytes += size - len(steps) * STEP_BYTES


def _write_back(descriptor: int, offset: int, flags: int) -> None:
    # A failed write is reported only once, so the fsync that follows would not see it.
    if _sync_file_range(descriptor, offset, STEP_BYTES, flags):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
