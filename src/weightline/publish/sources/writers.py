"""Whether a local file is being written, which its time stamps cannot show.

Linux moves them when a write begins, and at the first write to a mapped page but not at later ones. It does
refuse a read lease while any process has the file open or mapped for writing.
"""

import fcntl
import os
import signal
import sys
from collections.abc import Iterable
from contextlib import suppress

import psutil

_STAMPING = ("ext2", "ext3", "ext4", "xfs")
"""Here a lease sees every writer, and one that comes later moves the file's time of change."""
_LEASING = (*_STAMPING, "btrfs", "f2fs", "overlay", "tmpfs", "zfs")
"""Here only a writer makes a lease fail. NFS and SMB also refuse one for reasons of their own."""


class Writers:
    """Looks for the writers of files. Only on Linux can it see any."""

    def __init__(self) -> None:
        self._mounts = psutil.disk_partitions(all=True) if sys.platform == "linux" else []

    def survey(self, paths: Iterable[str]) -> tuple[set[str], set[str]]:
        """The files that are open for writing, and those whose stamps will show any write from now on."""
        busy, watched = set[str](), set[str]()
        for path in paths:
            if (kind := self._file_system_of(os.path.realpath(path))) in _LEASING:
                with suppress(OSError):
                    if _has_writer(path):
                        busy.add(path)
                    elif kind in _STAMPING:
                        watched.add(path)
        return busy, watched

    def _file_system_of(self, path: str) -> str | None:
        # Of the mounts on the way to it, the last covers the others.
        on_way = (m for m in reversed(self._mounts) if f"{path}/".startswith(m.mountpoint.rstrip("/") + "/"))
        return next((mount.fstype for mount in on_way), None)


def _has_writer(path: str) -> bool:
    """Raises OSError if it cannot tell, as for another user's file."""
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        # A writer that comes before the close would send SIGIO, which ends a process. This one is ignored.
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except BlockingIOError:
        return True
    finally:
        os.close(descriptor)
    return False
