"""Finds the copies that some process on this machine has mounted, in any mount namespace."""

import errno
import os
import re
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path, PurePosixPath
from typing import NamedTuple

from weightline.policy.agent.layout import version_in

_HEAD_BYTES = 1024
_GONE = "//deleted"


class _Mount(NamedTuple):
    id: str
    device: str
    root: str
    """The folder that it shows, as a path within its file system."""
    point: str


def mounted_versions(copies: Path, deleted: bool = False) -> frozenset[str]:
    """The versions that any process has mounted, or with `deleted`, whose folders went from under a mount.

    A mount of a part of a copy counts, such as a `subPath`. Raises OSError if it cannot tell.
    """
    try:
        device, prefix = _locate(copies)
    except FileNotFoundError:
        return frozenset()
    roots = {mount.root for table in _tables() for mount in _parse(table) if mount.device == device}
    inside = (root.removeprefix(prefix) for root in roots if root.startswith(prefix))
    return frozenset(version_in(path.partition("/")[0]) for path in inside if path.endswith(_GONE) == deleted)


def unmounted(targets: Iterable[str]) -> frozenset[str]:
    """The targets with no mount in their folder, for any process. Raises OSError if it cannot tell.

    Only the part from the Pod's UID on is the same in every namespace.
    """

    def volume_of(path: str) -> tuple[str, ...]:
        return tuple(path.split("/")[-5:-1])

    mounted = {volume_of(mount.point) for table in _tables() for mount in _parse(table)}
    return frozenset(target for target in targets if volume_of(target) not in mounted)


def strays(shown: Mapping[str, tuple[int, int]], folders: Mapping[str, Iterable[str]]) -> list[str]:
    """The targets that show none of their folders. One that is missing or unreadable proves nothing here."""
    found = []
    for target, paths in folders.items():
        with suppress(OSError):
            if shown[target] not in map(identity, paths):
                found.append(target)
    return found


def is_missing(folder: str, shown: tuple[int, int]) -> bool:
    """Whether a mounted copy has gone from its store, as opposed to the store from its path."""
    with suppress(OSError):
        try:
            os.stat(folder)
        except (FileNotFoundError, NotADirectoryError):
            # A copy in memory leaves its link behind.
            return os.path.islink(folder) or os.stat(os.path.dirname(folder)).st_dev == shown[0]
    return False


def identity(folder: str) -> tuple[int, int]:
    status = os.stat(folder)
    return status.st_dev, status.st_ino


def mount_id(path: Path, flags: int = 0) -> str:
    """The id of the mount that the path lies on.

    Unlike a device number, it tells a bind mount from its source.
    """
    descriptor = os.open(path, os.O_PATH | flags)
    try:
        return str(re.findall(r"mnt_id:\s*(\d+)", Path(f"/proc/self/fdinfo/{descriptor}").read_text())[0])
    finally:
        os.close(descriptor)


def _locate(folder: Path) -> tuple[str, str]:
    """A folder's device and its path within that file system.

    Both are the same inside a container and outside.
    """
    wanted = mount_id(folder)
    mount = next(m for m in _parse(Path("/proc/self/mountinfo").read_bytes()) if m.id == wanted)
    return mount.device, f"{PurePosixPath(mount.root) / folder.resolve().relative_to(mount.point)}/"


def _tables() -> Iterator[bytes]:
    """Mounts have ids of their own in each namespace, so a table that begins like another is the same one."""
    seen = set()
    for name in filter(str.isdecimal, os.listdir("/proc")):
        try:
            with open(f"/proc/{name}/mountinfo", "rb", buffering=0) as file:
                if (head := file.read(_HEAD_BYTES)) not in seen:
                    yield head + file.readall()
                    seen.add(head)
        except OSError as error:
            # A process that has just ended gives one of these.
            if error.errno not in (errno.ENOENT, errno.ESRCH, errno.EINVAL):
                raise


def _parse(table: bytes) -> Iterator[_Mount]:
    for line in os.fsdecode(table).split("\n")[:-1]:
        number, _, device, root, point, _ = line.split(" ", 5)
        yield _Mount(number, device, _unescape(root), _unescape(point))


def _unescape(path: str) -> str:
    return re.sub(r"\\([0-7]{3})", lambda found: chr(int(found[1], 8)), path) if "\\" in path else path
