"""Read-only bind mounts of copies, for the paths that the kubelet names.

The copy is mounted beside such a target, which is a link to the turnstile.
"""

import ctypes
import errno
import os
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from weightline.agent.kernel import check, libc
from weightline.agent.launcher import hub_cache
from weightline.agent.launcher.hub_cache import Entries
from weightline.agent.pods.mounts import mount_id

_OPEN_TREE, _MOVE_MOUNT, _MOUNT_SETATTR = 428, 429, 442
_AT_FDCWD, _AT_EMPTY_PATH = -100, 0x1000
_OPEN_TREE_CLONE = 1
_CLONE_FS, _CLONE_NEWNS = 0x200, 0x20000
_MOVE_MOUNT_F_EMPTY_PATH = 4
_READ_ONLY_NOSUID_NODEV, _NOSUID_NODEV = 1 | 2 | 4, 2 | 4
_MS_REMOUNT, _MS_PRIVATE = 1 << 5, 1 << 18
_MNT_DETACH, _UMOUNT_NOFOLLOW = 2, 8


def mount_of(target: Path) -> Path | None:
    """Where the target's copy is mounted, if it is."""
    point = _beside(target) if target.is_symlink() else target
    return point if _is_mount(point) else None


def is_bound(target: Path) -> bool:
    return mount_of(target) is not None


def bind(folder: str, seen_by: int, target: Path, link: Path, hub: Mapping[str, Entries] = {}) -> None:
    """Mounts the folder that the process `seen_by` finds at this path, or else a cache of those in `hub`."""
    unbind(target)
    point = _beside(target)
    if hub:
        point.mkdir()
        check("mount", libc.mount(b"hub", bytes(point), b"tmpfs", _NOSUID_NODEV, b"mode=755,size=4m"))
        (copies := point / hub_cache.COPIES).mkdir()
        copies.chmod(0o755)
        for each in hub:
            _attach(each, seen_by, copies / os.path.basename(each))
        hub_cache.update(str(point), {}, hub_cache.merged([*hub.values()]))
        check("mount", libc.mount(None, bytes(point), None, _MS_REMOUNT | _READ_ONLY_NOSUID_NODEV, None))
    else:
        _attach(folder, seen_by, point)
    target.symlink_to(link)


def _attach(folder: str, seen_by: int, point: Path) -> None:
    """Here the same path may lead to another disk, since each container keeps the disks that it started with.

    The mount is read-only before it is attached. A later remount would not spread out of our container.
    """
    point.mkdir()
    with ThreadPoolExecutor(1) as thread:
        tree = thread.submit(_clone_as_seen_by, seen_by, folder).result()
    try:
        attributes = bytes((ctypes.c_uint64 * 4)(_READ_ONLY_NOSUID_NODEV, 0, _MS_PRIVATE, 0))
        _call("mount_setattr", _MOUNT_SETATTR, tree, b"", _AT_EMPTY_PATH, attributes, len(attributes))
        _call("move_mount", _MOVE_MOUNT, tree, b"", _AT_FDCWD, bytes(point), _MOVE_MOUNT_F_EMPTY_PATH)
    finally:
        os.close(tree)


def unbind(target: Path) -> None:
    """Removing the folder also ends the copies of the mount that other containers took when they started."""
    for path in _beside(target), target:
        _unmount(path)
        with suppress(FileNotFoundError):
            path.unlink() if path.is_symlink() else path.rmdir()


def _beside(target: Path) -> Path:
    return target.with_name(f"{target.name}.copy")


def _is_mount(path: Path) -> bool:
    try:
        return mount_id(path, os.O_NOFOLLOW) != mount_id(path.parent)
    except FileNotFoundError:
        return False


def _unmount(point: Path) -> None:
    while _is_mount(point):
        check("umount", libc.umount2(bytes(point), _MNT_DETACH | _UMOUNT_NOFOLLOW))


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
