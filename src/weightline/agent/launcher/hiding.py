"""Makes files and folders look empty in a server's mount namespace, by every path that leads to them.

A mount covers one name of one file. So other mounts of the same file system need covers of their own, and so
does a file that takes the name later: Linux drops a cover whose file is replaced from outside.
"""

import os
import select
import stat

from weightline.agent.kernel import libc
from weightline.agent.launcher import mounting
from weightline.agent.launcher.mounting import Mount

_COVER = "weightline-hidden"
"""The source of each tmpfs that covers a folder."""
_MOST_FROZEN_ENTRIES = 64
"""Each takes a mount. A larger folder, such as /etc, is also one whose later entries servers need."""
_TRIES = 20
_LOOK_EVERY_MS = 1000
_IN_MOVED_TO, _IN_CREATE = 0x80, 0x100
_DISK_DRIVERS = ("ng", "nvme", "sg")
"""The character devices with these names take commands for a disk."""


def hide(paths: list[str], spared: str, freeze: bool = False, points: "tuple[str, ...]" = ()) -> list[str]:
    """Covers whatever of these is in view, but nothing under `spared`. Raises OSError.

    Returns the covers that are left writable, since some of the mount `points` must be made in them.
    With `freeze`, a file's folder stops following the machine's, if the server could not add to it anyway.
    Nothing that is put there later then shows, not even for an instant.
    """
    targets = _in_view(paths, spared)
    for folder in sorted({os.path.dirname(t) for t in targets if os.path.isfile(t)}) if freeze else ():
        is_settled = not os.access(folder, os.W_OK) and os.access(folder, os.R_OK | os.X_OK)
        if is_settled and folder != "/" and len(os.listdir(folder)) <= _MOST_FROZEN_ENTRIES:
            _freeze(folder, {target for target in targets if not os.path.isdir(target)})
            mounting.make_read_only(folder)
    unsealed = {target for target in targets if any(_within(point, target) for point in points)}
    return [target for target in targets if _cover(target, target not in unsealed) and target in unsealed]


def disk_devices() -> list[str]:
    """The device files through which this process could reach a disk's bytes."""
    found = []
    for entry in os.scandir("/dev"):
        if os.access(entry.path, os.R_OK) and not entry.is_symlink():
            mode = entry.stat().st_mode
            is_driver = stat.S_ISCHR(mode) and entry.name.startswith(_DISK_DRIVERS)
            found += [entry.path] if stat.S_ISBLK(mode) or is_driver else []
    return found


class Changes:
    """Waits until one of some paths may lead to a new file. What no event tells is found within a second."""

    def __init__(self, paths: list[str]) -> None:
        self._paths = paths
        self._names: set[bytes] = set()
        self._events = libc.inotify_init1(os.O_CLOEXEC)
        self._table = os.open("/proc/self/mountinfo", os.O_RDONLY)
        self._poll = select.poll()
        self._poll.register(self._table, select.POLLPRI)
        if self._events >= 0:
            self._poll.register(self._events, select.POLLIN)

    def watch(self) -> None:
        """Call it before each look, since a folder on the way may be a new one."""
        for path in {*self._paths, *map(os.path.realpath, self._paths)}:
            while path != "/":
                path, name = os.path.split(path)
                self._names.add(os.fsencode(name) + b"\0")
                libc.inotify_add_watch(self._events, os.fsencode(path), _IN_MOVED_TO | _IN_CREATE)

    def wait(self) -> None:
        give_up_at = os.times().elapsed + _LOOK_EVERY_MS / 1000
        while [ready for ready, _ in self._poll.poll(_LOOK_EVERY_MS)] == [self._events]:
            events = os.read(self._events, 1 << 16)
            if any(name in events for name in self._names) or os.times().elapsed >= give_up_at:
                return


def _in_view(paths: list[str], spared: str) -> list[str]:
    """The outermost paths to these or to a part of them, that no cover is on yet."""
    table = mounting.mounts()
    # A disk that is mounted above a cover takes it out of sight.
    covers = (mount for mount in table if mount.source == _COVER and _mount_of(mount.point, table) is mount)
    covered = [spared, *(mount.point for mount in covers)]
    ours = {mount.id for mount in table if mount.source == _COVER or _within(mount.point, spared)}
    while inner := {mount.id for mount in table if mount.parent in ours} - ours:
        ours |= inner
    table = [mount for mount in table if mount.id not in ours and not _is_null(mount)]
    targets = set(map(os.path.realpath, paths))
    for path in list(targets):
        parts = [(mount, mount.root) for mount in table if _within(mount.point, path)]
        if top := _mount_of(path, table):
            parts.append((top, _moved(path, top.point, top.root)))
        for mount, inside in parts:
            # A folder that holds a mount of its own parent is not that parent.
            targets.update(other for other in _other_paths(mount, inside, table) if not _within(path, other))
    # What lies inside another needs no cover, and may be a dead mount, on which any look would hang.
    outermost = (path for path in targets if not any(_within(path, other) for other in targets - {path}))
    return sorted(path for path in outermost if not any(_within(path, folder) for folder in covered))


def _other_paths(mount: Mount, inside: str, table: list[Mount]) -> list[str]:
    """Where else `inside`, a path within this mount's file system, or a part of it can be reached."""
    found = [_moved(inside, "/", mount.options["upperdir"])] if "upperdir" in mount.options else []
    for other in table:
        if other.device == mount.device and (_within(inside, other.root) or _within(other.root, inside)):
            path = _moved(inside, other.root, other.point) if _within(inside, other.root) else other.point
            found += [path] if _mount_of(path, table) is other else []
    return found


def _mount_of(path: str, table: list[Mount]) -> Mount | None:
    """The mount that a look-up ends on. It goes down from the root, since a mount may lie under another."""
    above = [mount for mount in table if _within(path, mount.point)]
    known, found = {mount.id for mount in above}, None
    choices = [mount for mount in above if mount.parent not in known or mount.parent == mount.id]
    while choices:
        found = min(reversed(choices), key=lambda mount: len(mount.point))
        choices = [mount for mount in above if mount.parent == found.id and mount is not found]
    return found


def _is_null(mount: Mount) -> bool:
    return mount.root == "/null" and mount.kind in ("devtmpfs", "tmpfs")


def _within(path: str, folder: str) -> bool:
    return path == folder or path.startswith(folder.rstrip("/") + "/")


def _moved(path: str, folder: str, to: str) -> str:
    return os.path.normpath(os.path.join(to, path[len(folder) :].lstrip("/")))


def _freeze(folder: str, hidden: set[str]) -> None:
    """Puts a folder in its place that has the same entries, but empty files for those in `hidden`."""
    below = os.open(folder, os.O_RDONLY)
    try:
        files = {f"{folder}/{name}" for name in os.listdir(below)} & hidden
        mounting.mount("frozen", folder, "tmpfs", mounting.NOSUID | mounting.NODEV, "size=1m,mode=755")
        mounting.bind_entries(below, folder, files)
        for path in files:
            os.mknod(path)
    finally:
        os.close(below)


def _cover(path: str, sealed: bool, tries: int = _TRIES) -> bool:
    """Says whether it was a folder."""
    try:
        status = os.stat(path)
    except OSError:
        return False  # It is not there, or the server cannot reach it either.
    try:
        if stat.S_ISDIR(status.st_mode):
            flags = mounting.NOSUID | mounting.NODEV | mounting.RDONLY * sealed
            mounting.mount(_COVER, path, "tmpfs", flags, "size=4k,mode=755")
            return True
        if not os.path.samestat(status, os.stat(os.devnull)):
            mounting.mount(os.devnull, path, None, mounting.BIND)
        return False
    except (FileNotFoundError, NotADirectoryError):
        # It was replaced just now, or it is a mount of something deleted, on which nothing can be mounted.
        if not tries:
            raise
    if (top := _mount_of(path, mounting.mounts())) and top.point == path and top.root.endswith("//deleted"):
        try:
            mounting.detach(path)
        except OSError:  # Without root, a mount that came from the machine is locked in place.
            _freeze(os.path.dirname(path), {path})
    return _cover(path, sealed, tries - 1)
