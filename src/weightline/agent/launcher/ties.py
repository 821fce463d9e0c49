"""How a keeper learns, with no agent, that the pages of its server are no longer locked.

A *tie* is a lock on one byte of the keeper's record. It belongs to an open file that only the processes which
lock the pages have, so the kernel ends it with the last of them. Keepers run this, so it imports little.
"""

import fcntl
import os
import time

from weightline.agent.launcher.launch_records import FILE_LOCK

TYPE_CHECKING = False
if TYPE_CHECKING:
    from io import FileIO

_F_OFD_SETLK = 37


def make(record: int) -> "tuple[FileIO, int]":
    """Returns the file, through which notes can be added, and its byte. Raises OSError."""
    file, byte = open(f"/proc/self/fd/{record}", "ab", buffering=0), time.monotonic_ns()  # noqa: SIM115
    fcntl.fcntl(file, _F_OFD_SETLK, FILE_LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, byte, 1, 0))
    return file, byte


def await_end(record: int, byte: int) -> None:
    fcntl.lockf(record, fcntl.LOCK_EX, 1, byte)
    fcntl.lockf(record, fcntl.LOCK_UN, 1, byte)
