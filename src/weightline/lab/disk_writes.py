"""Gives a lab agent a disk that writes at a set rate, wherever its folder lies.

As with a real disk, a write goes to the page cache at once. The time is paid by the calls that send pages on
to the disk and wait for them. This module replaces those calls for the whole process, and imports nothing of
Weightline, so that the agent of any release can be given the same disk.
"""

import ctypes
import fcntl
import os
import stat
import threading
import time
from array import array
from collections.abc import Callable
from contextlib import suppress
from typing import Any

BLOCK_BYTES = 64 * 1024
"""The unit that is written. Files of one block, such as an agent's records, take no time."""
_SAVINGS_S = 0.02
_WRITE, _WAIT_AFTER = 2, 4
"""Flags of sync_file_range."""
_IN_MEMORY = "/weightline-copies-"
_FS_IOC_GETVERSION = 0x80087601


class SlowDisk:
    """Writes each block of each new file once, in the order in which they are sent to it."""

    def __init__(self, bytes_per_s: float) -> None:
        self._bytes_per_s = bytes_per_s
        self._born_ns = time.time_ns()
        self._free_at = 0.0
        self._files: dict[tuple[int, bytes], array[float]] = {}
        """By inode and generation: for each block, when the disk has it, or 0 if it has not been sent."""
        self._lock = threading.Lock()

    def send(self, descriptor: int, offset: int = 0, length: int = 0) -> float:
        """Queues a range, to the file's end if it has no length. Returns when it will have been written."""
        status = os.fstat(descriptor)
        size = status.st_size
        if not stat.S_ISREG(status.st_mode) or size <= BLOCK_BYTES or status.st_mtime_ns < self._born_ns:
            return 0.0
        if _IN_MEMORY in os.readlink(f"/proc/self/fd/{descriptor}"):
            return 0.0
        blocks = range(
            offset // BLOCK_BYTES, -(-min(size, offset + length if length else size) // BLOCK_BYTES)
        )
        identity = status.st_ino, _generation(descriptor)
        with self._lock:
            written_at = self._files.setdefault(identity, array("d"))
            written_at.extend([0.0] * (blocks.stop - len(written_at)))
            self._free_at = max(self._free_at, time.monotonic() - _SAVINGS_S)
            for block in blocks:
                if not written_at[block]:
                    self._free_at += min(BLOCK_BYTES, size - block * BLOCK_BYTES) / self._bytes_per_s
                    written_at[block] = self._free_at
            return max(written_at[blocks.start : blocks.stop], default=0.0)


def _generation(descriptor: int) -> bytes:
    """Tells a file from a deleted one that had its inode. A file system without it does not reuse inodes."""
    with suppress(OSError):
        return fcntl.ioctl(descriptor, _FS_IOC_GETVERSION, bytes(8))
    return b""


def hold_writes(bytes_per_s: float) -> None:
    """Call it before the agent's modules are imported, since they look up `sync_file_range` then."""
    disk = SlowDisk(bytes_per_s)

    def wait_until(due: float) -> None:
        time.sleep(max(0.0, due - time.monotonic()))

    def held(sync: Callable[[Any], None]) -> Callable[[Any], None]:
        def call(file: Any) -> None:
            wait_until(disk.send(file if isinstance(file, int) else file.fileno()))
            sync(file)

        return call

    real = ctypes.CDLL(None, use_errno=True).sync_file_range
    real.argtypes = (ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint)

    def sync_file_range(descriptor: int, offset: int, length: int, flags: int) -> int:
        if flags & _WRITE:
            due = disk.send(descriptor, offset, length)
            if flags & _WAIT_AFTER:
                wait_until(due)
        return int(real(descriptor, offset, length, flags))

    setattr(ctypes.CDLL, "sync_file_range", staticmethod(sync_file_range))  # noqa: B010
    for name in ("fsync", "fdatasync"):
        setattr(os, name, held(getattr(os, name)))
