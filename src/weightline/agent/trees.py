"""Listing and deleting folders that others have filled, however deep. Neither follows a symbolic link."""

import errno
import os
import stat
import tempfile
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from typing import TypeVar

from weightline.policy.footprint import BLOCK_BYTES

T = TypeVar("T")
Excuse = Callable[[str, OSError], bool]
"""Is given a path and its error. The path ends in a slash if a folder could not be listed."""

DEEPEST_BYTES = 2048
"""Far below a root, paths get too long for the kernel. No path in a version comes near this."""
_MOST_OPEN = 200
"""Each level of `os.fwalk` takes a descriptor and a frame of Python's stack."""


def walk(
    root: str, excused: Excuse = lambda *_: False, skip: Collection[str] = ()
) -> Iterator[tuple[str, os.stat_result]]:
    """Yields every path below the root, parents first, but does not enter a folder that `is_too_deep`.

    It passes over an error only if it is `excused`, and leaves out the paths in `skip`.
    """
    folders = [""]
    while folders:
        below = folders.pop()
        for name in _attempt(os.listdir, root, below, excused) or ():
            if (path := below + name) not in skip and (status := _attempt(os.lstat, root, path, excused)):
                yield path, status
                if stat.S_ISDIR(status.st_mode) and not is_too_deep(path):
                    folders.append(f"{path}/")


def walk_opened(root: str) -> Iterator[tuple[str, list[str], int]]:
    """Yields each folder's path below the root, its entries, and a descriptor that no link can redirect."""
    for path, folders, files, descriptor in os.fwalk(root):
        if is_too_deep(below := os.path.relpath(path, root)) or below.count("/") >= _MOST_OPEN:
            raise OSError(errno.ENAMETOOLONG, "it is too deep")
        yield below, [*folders, *files], descriptor


def is_too_deep(path: str) -> bool:
    return len(os.fsencode(path)) > DEEPEST_BYTES


def remove(path: str, unlink: Callable[[str], None] = os.unlink) -> None:
    """Removes a file or a whole folder, if it is there. It stops at anything that is mounted inside."""
    try:
        top = os.lstat(path)
    except (FileNotFoundError, NotADirectoryError):
        return None
    if not stat.S_ISDIR(top.st_mode):
        return unlink(path)
    open_up(path)
    folders = [path]
    while folders:
        count = len(folders)
        for entry in list(os.scandir(folders[-1])):
            if not entry.is_dir(follow_symlinks=False):
                unlink(entry.path)
                continue
            open_up(entry.path)
            if is_too_deep(entry.path[len(path) :]):
                # The last listing of the top finds it again.
                os.rename(entry.path, f"{path}/{os.urandom(8).hex()}")
            elif _is_mount_point(entry.path):
                raise OSError(errno.EBUSY, "something is mounted there", entry.path)
            else:
                folders.append(entry.path)
        if len(folders) == count:
            os.rmdir(folders.pop())
    return None


def open_up(folder: str) -> None:
    """Gives a folder's owner back the right to list and change it."""
    mode = os.lstat(folder).st_mode
    if mode & stat.S_IRWXU != stat.S_IRWXU:
        with suppress(PermissionError):
            os.chmod(folder, stat.S_IMODE(mode) | stat.S_IRWXU)


def _is_mount_point(folder: str) -> bool:
    return _mount_id(folder) != _mount_id(os.path.dirname(folder))


def _mount_id(folder: str) -> str:
    descriptor = os.open(folder, os.O_PATH)
    try:
        with open(f"/proc/self/fdinfo/{descriptor}") as info:
            return next(line for line in info if line.startswith("mnt_id:"))
    finally:
        os.close(descriptor)


def _attempt(call: Callable[[str], T], root: str, path: str, excused: Excuse) -> T | None:
    try:
        return call(f"{root}/{path}")
    except OSError as error:
        if not excused(path, error):
            raise
        return None


def allocation_unit(folder: str) -> int:
    """What one block takes there. `statvfs` shows neither ext4's clusters nor XFS's hints of extent size."""
    with suppress(OSError), tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        file.write(os.urandom(BLOCK_BYTES))
        return _unit_of(os.fstat(file.fileno()))
    with suppress(OSError):  # The file system is full or read-only.
        return _unit_of(os.stat(os.path.dirname(folder)))
    return BLOCK_BYTES


def _unit_of(status: os.stat_result) -> int:
    """A second block is no larger unit: it holds the attributes, which files share."""
    return taken if (taken := 512 * status.st_blocks) > 2 * BLOCK_BYTES else BLOCK_BYTES
