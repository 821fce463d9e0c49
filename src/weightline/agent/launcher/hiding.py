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
from weightline.agent.launcher.vetting import Vetting

_COVER = "weightline-hidden"
"""The source of each tmpfs that covers a folder."""
_EARLIER_COVER = "hidden"
"""The same, up to release 0.5.0."""
_FROZEN = "weightline-frozen"
_FEW_ENTRIES = 64
"""A larger folder, such as /etc, is one whose later entries servers may need."""
_MOST_FROZEN_ENTRIES = 1000
"""Each takes a mount."""
_NEVER_FROZEN = {"/dev", "/dev/shm"}
"""Devices come and go, and each server has a /dev/shm of its own already."""
_SMALL_BYTES = 1 << 20
_TRIES = 20
_MOST_LINKS = 40
_MOST_TURNS = 64
_LOCAL_KINDS = ("bcachefs", "btrfs", "devtmpfs", "ext", "f2fs", "overlay", "ramfs", "tmpfs", "xfs", "zfs")
"""Only kinds that begin so are vetted. On a share the keeper's opening may fail, or hold up all others."""
_LOOK_EVERY_MS = 1000
_IN_MOVED_TO, _IN_CREATE = 0x80, 0x100
_DISK_DRIVERS = ("ng", "nvme", "sg")


class Unhideable(OSError):
    """The operator must move a secret before any server can be confined."""


def hide(paths: list[str], spared: str, points: "tuple[str, ...]" = ()) -> list[str]:
    """Covers whatever of these is in view, but nothing under `spared`. Raises OSError.

    Returns the covers that are left writable, since some of the mount `points` must be made in them.
    """
    targets = _in_view(paths, spared)
    unsealed = {target for target in targets if any(_within(point, target) for point in points)}
    return [target for target in targets if _cover(target, target not in unsealed) and target in unsealed]


def forestall(paths: list[str], spared: str, vetting: Vetting | None, private_bytes: int) -> None:
    """Keeps what takes one of these names out of reach, even before it is covered. Raises OSError.

    Either each file that is opened on its mounts is vetted, or the folder around it stops following the
    machine's. The second is never done for a path that ends with a slash. Call it before `hide`.
    """
    targets, paths = _in_view(paths, spared), [path for path in paths if not path.endswith("/")]
    vetted = _vet(targets, vetting)
    names = {*targets} & {*_in_view(paths, spared)}
    files = {name for name in names if not os.path.isdir(name)}
    links = {link for path in paths if os.path.realpath(path) in names for link in _links_from(path)}
    names |= {link for link in links if not any(_within(link, target) for target in targets)}
    for folder in sorted({*map(os.path.dirname, names)} - _NEVER_FROZEN):
        if not os.path.isdir(folder) or _within(folder, "/proc"):
            continue
        here = [name for name in names if os.path.dirname(name) == folder]
        secrets = [name for name in here if os.path.isfile(name) and os.access(name, os.R_OK)]
        can_list = folder != "/" and os.access(folder, os.R_OK | os.X_OK)
        entries = list(os.scandir(folder)) if can_list else []
        is_settled = can_list and len(entries) <= _FEW_ENTRIES and not os.access(folder, os.W_OK)
        if not secrets:
            # Either way ends renames into the folder's subfolders, so it takes a file that is at stake now.
            subfolders = {entry.path for entry in entries if entry.is_dir(follow_symlinks=False)}
            if not is_settled or subfolders - names:
                continue
        elif not is_settled:
            # A link may be turned to a place that is not vetted.
            if links.isdisjoint(here) and vetted.issuperset(secrets):
                continue
            if not can_list or len(entries) > _MOST_FROZEN_ENTRIES:
                raise Unhideable(
                    f"cannot hide {min(secrets)} from the server; move it to a folder other than / "
                    f"that the agent's user can list, and that has at most {_MOST_FROZEN_ENTRIES} entries"
                )
        _freeze(folder, files, private_bytes)
        _vet(
            [target for target in targets if _within(target, folder)], vetting
        )  # Its entries are new mounts.
    if vetting:
        # A hidden name may become a link to any of them.
        for point in _local_points(spared):
            vetting.extend_to(point)


def drop_deleted(machine: int) -> None:
    """A frozen folder's mounts would keep the blocks of deleted files for as long as the server runs.

    Small files stay, since whoever deleted one, such as /etc/hosts, may be about to write it again.
    """
    table = mounting.mounts()
    frozen = {mount.id for mount in table if mount.source == _FROZEN}
    for mount in table:
        if mount.parent in frozen and mount.root.endswith("//deleted"):
            try:
                is_gone = not os.path.lexists(f"/proc/self/fd/{machine}{mount.point}")
                if is_gone and os.stat(mount.point).st_size >= _SMALL_BYTES:
                    mounting.remove_entry(mount.point)
            except OSError:
                continue


def disk_devices() -> list[str]:
    """The device files through which this process could reach a disk's bytes."""
    found = []
    for entry in os.scandir("/dev"):
        if os.access(entry.path, os.R_OK) and not entry.is_symlink():
            mode = entry.stat().st_mode
            found += (
                [entry.path] if stat.S_ISBLK(mode) or (stat.S_ISCHR(mode) and _drives(entry.name)) else []
            )
    return found


def place_of(path: str, process: int | str = "self") -> str | None:
    """The file system and the folder in it that a real path means to a process, or None if it is covered.

    No disk is asked, and it stays the same if the folder is deleted and made again. Raises OSError.
    """
    if not (mount := _mount_of(path, mounting.mounts(process))):
        return path  # Under chroot, the mount that holds the root is not listed.
    if mount.source in (_COVER, _EARLIER_COVER):
        return None
    return f"{mount.device} {_moved(path, mount.point, mount.root.removesuffix('//deleted'))}"


class Names:
    """Tells whether a real path is hidden, as fast as each opening of a file needs."""

    def __init__(self, paths: list[str], spared: str) -> None:
        self._fixed = _every_path(paths, spared, table := mounting.mounts())
        self._followed = [path for path in paths if all(_way_to(os.path.realpath(path), table).values())]
        """Each may be a link, or become one."""
        self._turned: list[str] = []
        """Where those have led lately. A file may have been opened just before a link was turned again."""

    def __contains__(self, path: object) -> bool:
        known = {None, *self._fixed, *self._turned}
        for followed in (each for each in self._followed if _leads_to(each) not in known):
            try:
                target = os.path.realpath(followed)
            except OSError:
                continue  # A link has gone while it was being read.
            if target not in known:
                self._turned = [*self._turned[-_MOST_TURNS:], target]
        return any(_within(str(path), name) for name in (*self._fixed, *self._turned))


class Changes:
    """Waits until one of some paths may lead to a new file. What no event tells is found within a second."""

    def __init__(self, paths: list[str], machine: int) -> None:
        """`machine` is the root of the machine's own mounts, where no link is frozen."""
        self._paths = paths
        self._machine = f"/proc/self/fd/{machine}"
        self._names: set[bytes] = set()
        self._events = libc.inotify_init1(os.O_CLOEXEC)
        self._table = os.open("/proc/self/mountinfo", os.O_RDONLY)
        self._poll = select.poll()
        self._poll.register(self._table, select.POLLPRI)
        if self._events >= 0:
            self._poll.register(self._events, select.POLLIN)

    def watch(self) -> list[str]:
        """Returns where the paths lead on the machine. Call it before each look, since that may be new."""
        return list(map(self._follow, self._paths))

    def _follow(self, path: str) -> str:
        reached, ahead, links = "/", path.split("/")[::-1], 0
        while ahead:
            if (name := ahead.pop()) in ("", ".", ".."):
                reached = os.path.normpath(os.path.join(reached, name))
                continue
            self._names.add(os.fsencode(name) + b"\0")
            folder = os.fsencode(self._machine + reached)
            libc.inotify_add_watch(self._events, folder, _IN_MOVED_TO | _IN_CREATE)
            try:
                target = os.readlink(self._machine + os.path.join(reached, name))
            except OSError:
                reached = os.path.join(reached, name)
                continue
            if (links := links + 1) > _MOST_LINKS:
                return path
            reached, ahead = "/" if target.startswith("/") else reached, ahead + target.split("/")[::-1]
        return reached

    def wait(self) -> None:
        give_up_at = os.times().elapsed + _LOOK_EVERY_MS / 1000
        while [ready for ready, _ in self._poll.poll(_LOOK_EVERY_MS)] == [self._events]:
            events = os.read(self._events, 1 << 16)
            if any(name in events for name in self._names) or os.times().elapsed >= give_up_at:
                return


def _leads_to(path: str) -> str | None:
    """Several times as fast as `realpath`, but wrong for a mount that is being taken away."""
    try:
        found = os.open(path, os.O_PATH)
    except OSError:
        return None
    try:
        return os.readlink(f"/proc/self/fd/{found}").removesuffix(" (deleted)")
    finally:
        os.close(found)


def _vet(targets: list[str], vetting: Vetting | None) -> set[str]:
    """Vets every mount on the way to these, since any folder there may be swapped. Returns those it could."""
    vetted, table = set(), mounting.mounts()
    for target in targets:
        way = _way_to(target, table)
        marked = {step for step, is_local in way.items() if is_local and vetting and vetting.extend_to(step)}
        if vetting and marked == way.keys():
            vetted.add(target)
    return vetted


def _local_points(spared: str) -> set[str]:
    """The mounts that can be reached without asking a share. An overlay's layers may lie on one."""
    table = mounting.mounts()
    others = {mount.point for mount in table if not mount.kind.startswith(_LOCAL_KINDS)} | {spared}
    points = {mount.point for mount in table if mount.kind != "overlay"} - _NEVER_FROZEN
    return {point for point in points if others.isdisjoint(_steps_to(point))}


def _steps_to(path: str) -> set[str]:
    return {path[:end] or "/" for end, each in enumerate(f"{path}/") if each == "/"}


def _way_to(path: str, table: list[Mount]) -> dict[str, bool]:
    """This and the folders above it, and whether each lies on a local file system."""
    return {
        step: (mount := _mount_of(step, table)) is not None and mount.kind.startswith(_LOCAL_KINDS)
        for step in _steps_to(path) - _NEVER_FROZEN
    }


def _in_view(paths: list[str], spared: str) -> list[str]:
    """The outermost paths to these or to a part of them, that no cover is on yet."""
    table = mounting.mounts()
    # A disk that is mounted above a cover takes it out of sight.
    covers = (mount for mount in table if mount.source == _COVER and _mount_of(mount.point, table) is mount)
    covered = [spared, *(mount.point for mount in covers)]
    targets = _every_path(paths, spared, table)
    # What lies inside another needs no cover, and may be a dead mount, on which any look would hang.
    outermost = (path for path in targets if not any(_within(path, other) for other in targets - {path}))
    return sorted(path for path in outermost if not any(_within(path, folder) for folder in covered))


def _every_path(paths: list[str], spared: str, table: list[Mount]) -> set[str]:
    """The real paths to these, and to parts of them, through every mount."""
    table = _without(table, {m.id for m in table if m.source == _COVER or _within(m.point, spared)})
    table = [mount for mount in table if not _is_null(mount)]
    thawed = _without(table, {mount.id for mount in table if mount.source == _FROZEN})
    targets = set(map(os.path.realpath, paths))
    for path in list(targets):
        parts = [(mount, mount.root) for mount in table if _within(mount.point, path)]
        for top in filter(None, {_mount_of(path, table), _mount_of(path, thawed)}):
            parts.append((top, _moved(path, top.point, top.root)))
        for mount, inside in parts:
            # A folder that holds a mount of its own parent is not that parent.
            targets.update(other for other in _other_paths(mount, inside, table) if not _within(path, other))
    return targets


def _without(table: list[Mount], ids: set[str]) -> list[Mount]:
    """Leaves out these mounts, and all that lie on them."""
    while inner := {mount.id for mount in table if mount.parent in ids} - ids:
        ids = ids | inner
    return [mount for mount in table if mount.id not in ids]


def _links_from(path: str) -> list[str]:
    """The symbolic links that lead from this name to its file."""
    links: list[str] = []
    while True:
        path = os.path.join(os.path.realpath(os.path.dirname(path)), os.path.basename(path))
        if path in links:
            return links
        try:
            target = os.readlink(path)
        except OSError:
            return links
        links.append(path)
        path = os.path.join(os.path.dirname(path), target)


def _drives(name: str) -> bool:
    """Whether a character device takes commands for a disk, as nvme0, ng0n1 and sg0 do."""
    return name == "nvme-fabrics" or any(
        name.startswith(kind) and name[len(kind) :][:1].isdigit() for kind in _DISK_DRIVERS
    )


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


def _freeze(folder: str, hidden: set[str], private_bytes: int = 0) -> None:
    """Puts a read-only folder in its place that has the same entries, but empty files for those in `hidden`.

    One for everybody's temporary files takes `private_bytes` of new ones, which vanish with the server.
    """
    below = os.open(folder, os.O_RDONLY)
    try:
        files, status = {f"{folder}/{name}" for name in os.listdir(below)} & hidden, os.fstat(below)
        is_temporary = private_bytes and status.st_mode & stat.S_ISVTX and os.access(folder, os.W_OK)
        size = private_bytes if is_temporary else 8 << 20
        options = f"size={size},mode={stat.S_IMODE(status.st_mode) | stat.S_IRWXU:o}"
        mounting.mount(_FROZEN, folder, "tmpfs", mounting.NOSUID | mounting.NODEV, options)
        # Without root it fails, but then the server has no other user to become.
        libc.chown(os.fsencode(folder), status.st_uid, status.st_gid)
        mounting.bind_entries(below, folder, files)
        for path in files:
            os.mknod(path)
        if not is_temporary:
            mounting.make_read_only(folder)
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
