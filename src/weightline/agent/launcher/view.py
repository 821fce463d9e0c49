"""A server's root: an empty file system, and mounts of what its allow list shows.

It is put together at STAGE, in the mounts of the server's parent, which keeps the machine's tree as well. The
server's own mounts follow those. So the parent can add a copy later, or take one away, by mounting at STAGE.
"""

import _thread
import errno
import os

from weightline.agent import kernel
from weightline.agent.launcher import hub_cache, mounting, wrappers
from weightline.agent.launcher.allow_list import TEMPORARY
from weightline.agent.launcher.keeper_record import (
    HUB,
    MODELS,
    OWN_CACHE,
    SCRATCH,
    SERVER_HOME,
    SHARED_MEMORY,
    Exposure,
)
from weightline.agent.launcher.mount_table import COVER, mounts, within
from weightline.agent.launcher.mounting import BIND, NODEV, NOEXEC, NOSUID, REC, SHARED, mount
from weightline.agent.launcher.needs import allow_list_for
from weightline.agent.launcher.system_paths import HOME_CACHES, MODELS_CODE

STAGE = "/proc/sys"
"""Every machine has this folder, it lies on no disk, and nothing in it is ever shown."""
_PROC = "/proc/sys/proc"
_ASIDE = "/proc/sys/proc/sys"
"""Where a copy is made read-only before the server gets it. No mount here reaches the server."""
_KERNELS_SETTINGS = ("acpi", "bus", "driver", "fs", "irq", "scsi", "sys", "sysrq-trigger")
"""In /proc. The user root needs no capability to change the machine through these."""
_OWN_MEMORY = "/proc"
"""The file system of the private folders. It is out of sight once /proc is mounted."""
_BYTES_PER_FILE = 16 * 1024
"""A server's tmpfs may hold one file for each this many bytes of its size.

Each file costs the kernel about 1 kB that tmpfs does not count.
"""
_FEWEST_FILES = 256
_DEVICE_LINKS = {"/dev/ptmx": "pts/ptmx", "/dev/fd": "/proc/self/fd"} | {
    f"/dev/{name}": f"/proc/self/fd/{number}" for number, name in enumerate(("stdin", "stdout", "stderr"))
}

_unmounting = _thread.allocate_lock()
"""A place can have two mounts, and a path names whichever is on top."""

SingleFiles = tuple[dict[str, bool], dict[str, str], list[str]]
"""The files that are shown alone, with whether each is read-only; the links to them, with their real paths;
and the places through which no new link may lead, since they are hidden or the server can write there.
"""
Upkeep = tuple[SingleFiles, dict[str, str], list[str], str]
"""Also where each copy is mounted besides under MODELS; the mounts that are writable at STAGE and must not be
for the server; and what it sees, in words.
"""


class Builder:
    """Puts one root together. Its methods raise OSError."""

    def __init__(
        self, exposure: Exposure, environment: dict[str, str], private_copy: str | None = None
    ) -> None:
        """`private_copy` is the folder that goes on top of the staged copy."""
        self._exposure = exposure
        self._private_copy = private_copy
        self._allowed = allowed = allow_list_for(exposure, environment)
        self._store = allowed.real(exposure.store)
        home = environment.get("HOME", "")
        usual = *TEMPORARY, environment.get("TMPDIR", ""), home
        folders = {allowed.real(path) for path in usual if path.startswith("/")}
        # These are exposed, so a new file there must be refused, or it would be lost with the server.
        frozen = allowed.narrowed - {*map(allowed.real, TEMPORARY)}
        self._kernels: dict[str, str] = {}
        """The links that lead into the server's cache folder."""
        if home.startswith("/"):
            home = allowed.real(home)
            caches = (allowed.real(f"{home}/{name}") for name in HOME_CACHES.split())
            folders |= {path for path in caches if os.path.dirname(path) in frozen or not within(path, home)}
            self._keep_kernels(home, *exposure.kernels)
        self._private = {
            path
            for path in folders - frozen - self._kernels.keys()
            if not (allowed.shows(path) or allowed.hides(path) or within(SERVER_HOME, path))
            and not (within(path, SERVER_HOME) or within(path, "/proc"))
        }
        if home.startswith("/") and (code := allowed.place_to_cover(f"{home}/{MODELS_CODE}")):
            self._private.add(code)
        self._made = {""}
        self._sealed = ["/"]

    def _keep_kernels(self, home: str, cache: str, names: tuple[str, ...]) -> None:
        """By links, since a mount would follow one that an earlier server had left in that folder."""
        allowed = self._allowed
        for name in names:
            path, part = allowed.real(f"{home}/{name}"), name.replace("/", "-")
            if allowed.hides(path) or allowed.shows(path) or any(within(p, path) for p in allowed.shown):
                continue
            self._kernels[path] = f"{OWN_CACHE}/{part}"
            mask = os.umask(0)  # The server may give up root.
            try:
                os.mkdir(f"{cache}/{part}")
            except FileExistsError:
                continue
            finally:
                os.umask(mask)

    def build(self) -> Upkeep:
        allowed = self._allowed
        shared_memory = os.statvfs(SHARED_MEMORY)
        mount("root", STAGE, "tmpfs", NOSUID | NODEV, "mode=755,size=4k")
        self._mount_memory(_OWN_MEMORY, self._exposure.scratch_bytes)
        self._mount_memory(SHARED_MEMORY, shared_memory.f_blocks * shared_memory.f_frsize)
        self._mount_empty(SERVER_HOME, "home")
        self._make_folder(MODELS)
        if self._exposure.hub is not None:
            self._mount_empty(HUB, "hub", "256m")
            os.symlink(MODELS, f"{STAGE}{HUB}/{hub_cache.COPIES}")
            hub_cache.update(STAGE + HUB, {}, self._exposure.hub)
        mount("devpts", self._make_folder("/dev/pts"), "devpts", NOSUID | NOEXEC, "newinstance,ptmxmode=666")
        links = allowed.links | self._kernels | _DEVICE_LINKS
        turns = {
            path
            for path in (*allowed.marks, *allowed.programs, *allowed.exposed)
            if allowed.shows(above := os.path.dirname(path))
            and allowed.is_read_only(path) != allowed.is_read_only(above)
        }
        # A folder sorts before all that lies in it.
        for path in sorted(
            {*self._private, SCRATCH, *allowed.narrowed, *allowed.shown, *turns, *links, self._store}
        ):
            if path == self._store:
                self._mount_empty(path, COVER)
            elif path in links:
                self._make_folder(os.path.dirname(path))
                os.symlink(links[path], STAGE + path)
            elif path in allowed.shown:
                self._show(path, allowed.shown[path])
            elif path in turns:
                self._mount_from_machine(path)
            elif path in allowed.narrowed and path not in self._private:
                self._mount_empty(path, "narrowed")
            else:
                self._give_private(path)
        allowed.check_new_mounts(STAGE)
        twins = {}
        for paths, target, writable in self._exposure.binds:
            if within(target, self._exposure.store):
                target = twins[paths[-1]] = self._store + target.removeprefix(self._exposure.store)
            self._bind(paths, target, writable)
        mount(None, STAGE, None, REC | SHARED)
        mount("proc", self._make_folder("/proc"), "proc", NOSUID | NODEV | NOEXEC)
        mount(None, f"{STAGE}/proc", None, mounting.PRIVATE)
        for path in (f"{_PROC}/{name}" for name in _KERNELS_SETTINGS if not os.geteuid()):
            if os.path.exists(path):
                mount(path, path, None, BIND)
                mounting.make_read_only(path)
        return allowed.single_files(), twins, self._sealed, "; ".join(self._describe())

    def _describe(self) -> list[str]:
        allowed, lines = self._allowed, []
        for path, why in sorted(allowed.reasons.items()):
            if not (allowed.shows(path) or path in allowed.narrowed):
                lines.append(f"not {path} ({why})")
            elif not allowed.is_read_only(path):
                lines.append(f"{path} writable ({why})")
            elif not allowed.shows(os.path.dirname(path)):
                lines.append(f"{path} read-only ({why})")
        return lines

    def _make_folder(self, path: str) -> str:
        if path.rstrip("/") not in self._made:
            self._make_folder(parent := os.path.dirname(path))
            if not self._allowed.shows(parent) or self._allowed.hides(parent):
                os.mkdir(STAGE + path, 0o755)
                if any(within(path, private) for private in self._private):
                    os.chmod(STAGE + path, 0o1777)  # A server that gives up root still writes there.
            self._made.add(path)
        return STAGE + path

    def _mount_memory(self, path: str, size: int) -> None:
        files = max(_FEWEST_FILES, size // _BYTES_PER_FILE) if size else 0
        mount("private", self._make_folder(path), "tmpfs", NOSUID | NODEV, f"size={size},nr_inodes={files}")

    def _mount_empty(self, path: str, source: str, size: str = "4k") -> None:
        mount(source, self._make_folder(path), "tmpfs", NOSUID | NODEV, f"mode=755,size={size}")
        self._sealed.append(path)

    def _give_private(self, path: str) -> None:
        """They are all parts of one file system, so one limit holds for them together."""
        os.mkdir(part := f"{STAGE}{_OWN_MEMORY}/{len(self._made)}{path.replace('/', '-')[:100]}")
        os.chmod(part, 0o1777)
        mount(part, self._make_folder(path), None, BIND)

    def _show(self, path: str, is_folder: bool) -> None:
        target = self._make_folder(os.path.dirname(path)).rstrip("/") + "/" + os.path.basename(path)
        os.mkdir(target, 0o755) if is_folder else os.mknod(target)
        self._made.add(path)
        if not self._mount_from_machine(path):
            (os.rmdir if is_folder else os.unlink)(target)

    def _mount_from_machine(self, path: str) -> bool:
        try:
            mount(path, STAGE + path, None, BIND | REC)
        except (FileNotFoundError, PermissionError):
            return False  # Its owner has just deleted it, or the server could not have used it either.
        # A later mount of the machine's could lead to a secret, and would arrive writable. A daemon's client
        # must not keep containers' mounts alive, and can ask its daemon for anything anyway.
        if not self._exposure.has_daemon:
            mount(None, STAGE + path, None, REC | mounting.PRIVATE)
        if self._allowed.is_read_only(path) and not kernel.make_tree_read_only(STAGE + path):
            mounting.make_read_only(STAGE + path)
            for point in self._allowed.mounts_in(path):
                try:
                    mounting.make_read_only(STAGE + point)
                except OSError:
                    continue  # It is covered, or closed to this user, so the server cannot reach it either.
        return True

    def _bind(self, paths: tuple[str, ...], target: str, writable: bool) -> None:
        os.close(_bind(paths, self._make_folder(target), writable))
        if self._private_copy and paths[1:]:
            os.close(_bind((self._private_copy,), STAGE + target))


def has(name: str) -> bool:
    return os.path.ismount(f"{STAGE}{MODELS}/{name}")


def attach(name: str, paths: tuple[str, ...], private_copy: str | None = None) -> None:
    """Shows a copy to the running server under MODELS. Raises OSError.

    From its first instant it is read-only, and has any private copy on top.
    """
    target = f"{STAGE}{MODELS}/{name}"
    layers = [_bind(paths, _ASIDE)]
    try:
        if private_copy:
            layers.append(_bind((private_copy,), _ASIDE))
        os.makedirs(target, exist_ok=True)  # A detach that waits for a wrapper leaves it.
        try:
            mount(f"/proc/self/fd/{layers[0]}", target, None, BIND | REC)
        except OSError:
            os.rmdir(target)
            raise
    finally:
        for layer in layers:
            os.close(layer)
            mounting.detach(_ASIDE)


def take_off(source: str) -> None:
    """Unmounts a private copy wherever nothing in it is in use. The disk's folder shows in the same step."""
    with _unmounting:
        for place in [each.point for each in mounts() if each.source == source]:
            try:
                mounting.unmount(place)
            except OSError:
                continue


def is_mounted(source: str) -> bool:
    """For the server, or in any namespace of a wrapper's."""
    sign = f" {source} ".encode()
    tables = map(wrappers.mount_table_of, wrappers.one_process_in_each(_PROC))
    return sign in wrappers.mount_table_of("/proc/self") or any(sign in table for table in tables)


def detach(name: str, folder: str, twin: str | None) -> None:
    """Raises EBUSY while a process of the server has any of the copy's files open or mapped."""
    places = [STAGE + path for path in (f"{MODELS}/{name}", twin) if path and os.path.isdir(STAGE + path)]
    with _unmounting:
        for place in places:
            while os.path.ismount(place):
                mounting.unmount(place)
    # A mount that a wrapper has made, or made private, stays. Its files may be open while it does.
    within_store = "/".join(folder.split("/")[-2:])
    signs = [os.fsencode(each) for each in (f"{MODELS}/{name} ", f"/{within_store} ", f"/{within_store}/")]
    for table in map(wrappers.mount_table_of, wrappers.one_process_in_each(_PROC)):
        if any(sign in table for sign in signs):
            raise OSError(errno.EBUSY, "a wrapper has its own mount of it")
    for place in places:
        os.rmdir(place)


def _bind(paths: tuple[str, ...], target: str, writable: bool = False) -> int:
    """Returns a descriptor of the new mount."""
    source = open_folder(paths)
    try:
        mount(f"/proc/self/fd/{source}", target, None, BIND)
    finally:
        os.close(source)
    try:
        if not writable:
            mounting.make_read_only(target)
        return open_folder((target,))
    except OSError:
        mounting.detach(target)
        raise


def open_folder(paths: tuple[str, ...]) -> int:
    try:
        return os.open(paths[0], os.O_PATH | os.O_DIRECTORY)
    except OSError as error:
        if paths[1:]:
            return open_folder(paths[1:])
        raise OSError(error.errno, f"{paths[0]}: {error.strerror}") from None
