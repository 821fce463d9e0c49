"""Read-only bind mounts of copies, at the paths that the kubelet names."""

import ctypes
import errno
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from weightline.agent.kernel import check, libc
from weightline.agent.pods.mounts import mount_id

_OPEN_TREE, _MOVE_MOUNT, _MOUNT_SETATTR = 428, 429, 442
_AT_FDCWD, _AT_EMPTY_PATH = -100, 0x1000
_OPEN_TREE_CLONE = 1
_CLONE_FS, _CLONE_NEWNS = 0x200, 0x20000
_MOVE_MOUNT_F_EMPTY_PATH = 4
_READ_ONLY_NOSUID_NODEV = 1 | 2 | 4
_MS_PRIVATE = 1 << 18
_MNT_DETACH, _UMOUNT_NOFOLLOW = 2, 8


def is_bound(target: Path) -> bool:
    try:
        return mount_id(target) != mount_id(target.parent)
    except FileNotFoundError:
        return False


def bind(folder: str, seen_by: int, target: Path) -> None:
    """Mounts the folder that the process `seen_by` finds at this path.

    Here the same path may lead to another disk, since each container keeps the disks that it started with.
    The mount is read-only before it is attached. A later remount would not spread out of our container.
    """
    target.mkdir(exist_ok=True)
    with ThreadPoolExecutor(1) as thread:
        tree = thread.submit(_clone_as_seen_by, seen_by, folder).result()
    try:
        attributes = bytes((ctypes.c_uint64 * 4)(_READ_ONLY_NOSUID_NODEV, 0, _MS_PRIVATE, 0))
        _call("mount_setattr", _MOUNT_SETATTR, tree, b"", _AT_EMPTY_PATH, attributes, len(attributes))
        _call("move_mount", _MOVE_MOUNT, tree, b"", _AT_FDCWD, bytes(target), _MOVE_MOUNT_F_EMPTY_PATH)
    finally:
        os.close(tree)


def unbind(target: Path) -> None:
    """Removing the folder also ends the copies of the mount that other containers took when they started."""
    while is_bound(target):
        check("umount", libc.umount2(bytes(target), _MNT_DETACH | _UMOUNT_NOFOLLOW))
    with suppress(FileNotFoundError):
        target.rmdir()


def _clone_as_seen_by(process: int, folder: str) -> int:
    """Leaves this thread in the process's mount namespace, so the thread must be used for nothing else."""
    with open(f"/proc/{process}/ns/mnt", "rb") as namespace:
        check("unshare", libc.unshare(_CLONE_FS))
        check("setns", libc.setns(namespace.fileno(), _CLONE_NEWNS))
    return _call("open_tree", _OPEN_TREE, _AT_FDCWD, os.fsencode(folder), _OPEN_TREE_CLONE | os.O_CLOEXEC)


def _call(name: str, number: int, *arguments: int | bytes) -> int:
    words = (ctypes.c_long(word) if isinstance(word, int) else word for word in (number, *arguments))
    result = libc.syscall(*words)
    if result < 0 and ctypes.get_errno() == errno.ENOSYS:
        raise OSError(errno.ENOSYS, f"{name}: the CSI driver needs Linux 5.12 or later")
    return check(name, result)
