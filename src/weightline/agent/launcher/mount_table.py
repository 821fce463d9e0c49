"""What the table of mounts says of a path, without asking any disk. Keepers run it, so it imports little."""

import os

COVER = "weightline-hidden"
"""The source of each tmpfs that covers a folder."""
_ESCAPES = {"\\040": " ", "\\011": "\t", "\\012": "\n", "\\054": ",", "\\134": "\\"}


class Mount:
    """One line of /proc/self/mountinfo."""

    def __init__(self, line: str) -> None:
        before, _, after = line.partition(" - ")
        self.id, self.parent, self.device, root, point = before.split(" ")[:5]
        self.kind, self.source, options = after.split(" ")[:3]
        self.root = _unescape(root)
        """What it shows, as a path within its file system."""
        self.point = _unescape(point)
        self.upper_layer = _unescape(f",{options}".partition(",upperdir=")[2].partition(",")[0])
        """Where an overlay keeps what is written to it."""


def mounts(process: int | str = "self") -> list[Mount]:
    with open(f"/proc/{process}/mountinfo", "rb") as file:
        return [Mount(line) for line in os.fsdecode(file.read()).split("\n")[:-1]]


def within(path: str, folder: str) -> bool:
    return path == folder or path.startswith(folder.rstrip("/") + "/")


def place_of(path: str, process: int | str = "self") -> str | None:
    """The file system and the folder in it that a real path means to a process, or None if it is covered.

    It stays the same if the folder is deleted and made again. Raises OSError.
    """
    if not (mount := _mount_of(path, mounts(process))):
        return path  # Under chroot, the mount that holds the root is not listed.
    if mount.source == COVER:
        return None
    return f"{mount.device} {_moved(path, mount.point, mount.root.removesuffix('//deleted'))}"


def every_path(path: str, table: list[Mount]) -> set[str]:
    """A real path, and the paths to it or to a part of it through every other mount."""
    parts = [(mount, mount.root) for mount in table if within(mount.point, path)]
    if top := _mount_of(path, table):
        parts.append((top, _moved(path, top.point, top.root)))
    others = (other for mount, inside in parts for other in _other_paths(mount, inside, table))
    # A folder that holds a mount of its own parent is not that parent.
    return {path, *(other for other in others if not within(path, other))}


def _other_paths(mount: Mount, inside: str, table: list[Mount]) -> list[str]:
    """Where else `inside`, a path within this mount's file system, or a part of it can be reached."""
    if inside == "/null" and mount.kind in ("devtmpfs", "tmpfs"):
        return []
    found = [_moved(inside, "/", mount.upper_layer)] if mount.upper_layer else []
    for other in table:
        if other.device == mount.device and (within(inside, other.root) or within(other.root, inside)):
            path = _moved(inside, other.root, other.point) if within(inside, other.root) else other.point
            found += [path] if _mount_of(path, table) is other else []
    return found


def _mount_of(path: str, table: list[Mount]) -> Mount | None:
    """The mount that a look-up ends on. It goes down from the root, since a mount may lie under another."""
    above = [mount for mount in table if within(path, mount.point)]
    known, found = {mount.id for mount in above}, None
    choices = [mount for mount in above if mount.parent not in known or mount.parent == mount.id]
    while choices:
        found = min(reversed(choices), key=lambda mount: len(mount.point))
        choices = [mount for mount in above if mount.parent == found.id and mount is not found]
    return found


def _moved(path: str, folder: str, to: str) -> str:
    return os.path.normpath(os.path.join(to, path[len(folder) :].lstrip("/")))


def _unescape(text: str) -> str:
    for escape, character in _ESCAPES.items() if "\\" in text else ():
        text = text.replace(escape, character)
    return text
