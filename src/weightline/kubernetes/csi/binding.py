"""Read-only bind mounts of copies, at the paths that the kubelet names."""

import ctypes
import errno
import os
from contextlib import suppress
from pathlib import Path

from weightline.agent.kernel import check, libc
from weightline.agent.pods.mounts import mount_id

_OPEN_TREE, _MOVE_MOUNT, _MOUNT_SETATTR = 428, 429, 442
_AT_FDCWD, _AT_EMPTY_PATH = -100, 0x1000
_OPEN_TREE_CLONE = 1
_MOVE_MOUNT_F_EMPTY_PATH = 4
_READ_ONLY_NOSUID_NODEV = 1 | 2 | 4
_MS_PRIVATE = 1 << 18
_MNT_DETACH, _UMOUNT_NOFOLLOW = 2, 8


def is_bound(target: Path) -> bool:
    try:
        return mount_id(target) != mount_id(target.parent)
    except FileNotFoundError:
        return False


def bind(folder: str, target: Path) -> None:
    """The mount is read-only before it is attached. A later remount would not spread out of our container."""
    target.mkdir(exist_ok=True)
    tree = _call("open_tree", _OPEN_TREE, _AT_FDCWD, os.fsencode(folder), _OPEN_TREE_CLONE | os.O_CLOEXEC)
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


def _call(name: str, number: int, *arguments: int | bytes) -> int:
    words = (ctypes.c_long(word) if isinstance(word, int) else word for word in (number, *arguments))
    result = libc.syscall(*words)
    if result < 0 and ctypes.get_errno() == errno.ENOSYS:
        raise OSError(errno.ENOSYS, f"{name}: the CSI driver needs Linux 5.12 or later")
    return check(name, result)
