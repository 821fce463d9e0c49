"""Decides what one server sees of the machine. It runs in the server's own process, before its program."""

import os
import stat

from weightline.agent.launcher import mount_table
from weightline.agent.launcher.keeper_record import SERVER_HOME, Exposure
from weightline.agent.launcher.machine_tree import MachineTree
from weightline.agent.launcher.mount_table import within
from weightline.agent.launcher.system_paths import KERNELS, MIXED

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Container, Iterable

_MOST_ENTRIES = 1000
"""Of a folder that is shown entry by entry. Each takes a mount."""
TEMPORARY = ("/tmp", "/var/tmp")
_NOWHERE = "/would-be-lost-with-the-server"
"""A link to it passes for absent, and nothing can be written through it, since the root is read-only."""
_REPLACED = {
    "/proc",
    SERVER_HOME,
    *(f"/dev/{name}" for name in ("pts", "ptmx", "fd", "stdin", "stdout", "stderr")),
}
"""A server has these of its own."""


class Unhideable(OSError):
    """The operator must move a secret, or change the runtime."""


class AllowList:
    """Every path in it is real: no link lies on the way to it."""

    def __init__(
        self,
        exposure: Exposure,
        environment: dict[str, str],
        gather: "Callable[[AllowList, MachineTree], None]",
    ) -> None:
        """`gather` tells it of the paths that the server needs. Raises OSError."""
        self.shown: dict[str, bool] = {}
        """What is mounted from the machine, and whether each is a folder."""
        self._links: dict[str, str] = {}
        self.narrowed: set[str] = set()
        """Folders on the way to a secret. Their other entries are shown in their place."""
        self.writable: dict[str, bool] = {}
        """The nearest of these above a path says whether the server may write there."""
        self._awaited: dict[str, str] = {}
        """Each folder in which a path that the runtime itself names has yet to appear, with that path."""
        self._outputs: set[str] = set()
        self._tree = MachineTree(environment.get("HOME", ""))
        secrets = self._hide([exposure.store, *_links_in(exposure.store), *exposure.own, *exposure.secrets])
        self._ways = {folder: secret for name, secret in secrets.items() for folder in _folders_above(name)}
        listed = (path for pattern in exposure.expose for path in self._tree.matches(pattern))
        self.exposed = {self._resolve_open(path)[0] for path in listed} - {""}
        """What the runtime's `expose` lists, all of which is writable."""
        self._home, self._mixed, self._caches = "", set[str](), set[str]()
        if exposure.home.startswith("/"):
            self._guard(self._tree.resolve(exposure.home)[0])
            self._caches |= {self._resolve_open(environment.get("TMPDIR", ""))[0]} - {""}
        gather(self, self._tree)
        self._leave_out_secrets()

    @property
    def links(self) -> dict[str, str]:
        """Those that the root needs besides the ones in what is shown."""
        return {link: to for link, to in self._links.items() if not (self.shows(link) or self.hides(link))}

    def real(self, path: str) -> str:
        """Also keeps the links on the way, so that the path leads there for the server too."""
        real, _, links = self._tree.resolve(path)
        self._links |= links
        return real

    def shows(self, path: str) -> bool:
        while path and path not in self.shown and path not in self.narrowed:
            path = path.rpartition("/")[0]
        return path in self.shown

    def hides(self, path: str) -> bool:
        return _lies_in(path, self._tree.hidden)

    def is_mixed(self, path: str) -> bool:
        return path in self._mixed

    def is_read_only(self, path: str) -> bool:
        nearest = next((each for each in (path, *_folders_above(path)) if each in self.writable), None)
        return nearest is not None and not self.writable[nearest] and not _lies_in(path, self.exposed)

    def place_to_cover(self, path: str) -> str | None:
        """The real path of a folder that is shown although the runtime did not ask for it.

        It is made if it is missing, since the server could make it, and a mount needs a place.
        """
        real, mode, _ = self._resolve_open(path)
        is_asked_for = self.writable.get(real) or _lies_in(real, self.exposed)
        if is_asked_for or not self.shows(real) or any(within(real, point) for point in self._tree.opaque):
            return None
        try:
            if not mode:
                os.mkdir(real)
        except OSError:
            pass  # Another launch has just made it, or the server cannot either.
        return real if os.path.isdir(real) else None

    def protect(self, path: str) -> None:
        """It holds code that other servers run."""
        real, mode, _ = self._resolve_open(path)
        if mode:
            self.writable[real] = real in self._outputs

    def permit(self, path: str, is_output: bool = False) -> None:
        """The runtime names it. Only a place for output is writable although it is protected itself."""
        real, mode, _ = self._resolve_open(path)
        if mode and is_output:
            self._outputs.add(real)
        if mode:
            self.writable[real] = is_output or self.writable.get(real, True)

    def _guard(self, home: str) -> None:
        """Nobody can list the secrets in a HOME, so a dot file there is shown only for its own sake."""
        caches = ".cache", ".cache/huggingface", *KERNELS.split()
        self._caches = {self._tree.resolve(f"{home}/{name}")[0] for name in caches}
        for name in MIXED.split():
            path, mode, _ = self._tree.resolve(f"{home}/{name}")
            if not _lies_in(path, self.exposed):
                if mode and not (path.startswith(f"{home}/.") or _lies_in(path, self._mixed)):
                    # It was moved, as to a larger disk, and a link took its place.
                    self._ways = dict.fromkeys(_folders_above(path), path) | self._ways
                self._mixed.add(path)
        if home not in ("/", *TEMPORARY) and not _lies_in(home, self.exposed):
            self._home = home
            self._ways = dict.fromkeys(_folders_above(f"{home}/."), f"the dot files of {home}") | self._ways

    def _is_dot_file(self, path: str) -> bool:
        return bool(self._home) and path.startswith(f"{self._home}/.")

    def _hide(self, paths: list[str]) -> dict[str, str]:
        """Returns every name on which one of these depends, with the path that it was given by."""
        found: dict[str, str] = {}
        for path in sorted(map(os.path.normpath, paths)):
            if self.hides(path):
                continue  # It needs no look, which would hang if it is a dead mount.
            real, _, links = self._tree.resolve(path)
            names = {real, *(link for link in links if self._tree.resolve(link)[0] == real)}
            for name in (real, *links):
                others = mount_table.every_path(name, self._tree.table)
                found |= dict.fromkeys(others, path)
                self._tree.hidden |= others if name in names else set()
        return found

    def show(self, path: str) -> tuple[str, int | None, dict[str, str]]:
        """Returns the real path, its mode unless it is not shown, and the links that lead there."""
        real, mode, links = self._resolve_open(path)
        opaque = next((point for point in self._tree.opaque if within(real, point)), None)
        if not (opaque or mode) or not self._add(opaque or real, not mode or stat.S_ISDIR(mode), links):
            return real, None, {}
        return real, mode, links

    def await_path(self, path: str, is_needed: bool) -> None:
        """Shows the nearest folder above a path that is absent. A script may only be trying it."""
        folder, _, links = self._resolve_open(path)
        if any(within(folder, point) for point in self._tree.opaque):
            return
        is_dot_file, is_cache = self._is_dot_file(folder), _lies_in(folder, self._caches)
        is_mixed, absent = folder in self._mixed, folder
        while folder and not (mode := self._tree.resolve(folder)[1]):
            absent, folder = absent if folder in self._mixed else folder, folder.rpartition("/")[0]
        if folder in self._mixed or (folder and folder == self._home and (is_dot_file or not is_needed)):
            if is_needed and not (is_cache or is_mixed):
                raise Unhideable(
                    f"the runtime names {path}, which does not exist yet and would be lost with the server, "
                    f"since the dot files of {self._tree.home} are hidden; make it first"
                )
            if not (is_cache or is_mixed or any(within(each, absent) for each in self._caches)):
                self._links[absent] = _NOWHERE
            return
        if folder and mode and stat.S_ISDIR(mode) and self._add(folder, True, links):
            self.permit(folder, is_output=is_needed)
            if is_needed:
                self._awaited[folder] = path

    def show_around(self, path: str) -> None:
        """Shows the folder of a real path, unless that would have to be narrowed anyway."""
        if (folder := os.path.dirname(path)) not in self._ways and not self.hides(path):
            self.show(folder)
            self.permit(folder, is_output=True)

    def _resolve_open(self, path: str) -> tuple[str, int | None, dict[str, str]]:
        """The real path is empty if the server must not have it from the machine."""
        if not path.startswith("/") or _lies_in(path, _REPLACED):
            return "", None, {}
        real, mode, links = self._tree.resolve(path)
        is_hidden = self.hides(real) or not self._tree.hidden.isdisjoint(links)
        return ("", None, {}) if is_hidden or within(real, "/proc") else (real, mode, links)

    def _add(self, path: str, is_folder: bool, links: dict[str, str]) -> bool:
        if within(SERVER_HOME, path) or path in self._mixed:
            return False
        self._links |= links
        self.shown[path] = is_folder
        return True

    def _leave_out_secrets(self) -> None:
        wanted, self.shown = self.shown, {}
        for path in sorted(wanted):
            if not self.shows(path) and path not in self.narrowed:
                self._narrow(path, wanted[path])
        # In place of a temporary folder, the server gets a private one.
        for folder in (self.narrowed & self._awaited.keys()) - {*TEMPORARY}:
            raise Unhideable(
                f"the runtime names {self._awaited[folder]}, which does not exist yet, so the server would "
                f"see all of {folder}, where {self._ways[folder]} cannot be kept hidden; move one of the two"
            )

    def _can_narrow(self, folder: str) -> bool:
        return os.access(folder, os.R_OK | os.X_OK) and len(self._tree.names(folder)) <= _MOST_ENTRIES

    def _narrow(self, path: str, is_folder: bool) -> None:
        """A cover would be lost when somebody replaces the secret, or a folder above it. This cannot be."""
        if not is_folder or path not in self._ways:
            self.shown[path] = is_folder
            return
        if not self._can_narrow(path):
            raise Unhideable(
                f"cannot hide {self._ways[path]} from the server, whose runtime needs {path}; move it out of "
                f"that folder, which has over {_MOST_ENTRIES} entries or cannot be listed"
            )
        self.narrowed.add(path)
        for entry in (f"{path}/{name}" for name in self._tree.names(path)):
            is_guarded = entry in self._mixed or (path == self._home and self._is_dot_file(entry))
            if not (is_guarded or self.hides(entry)) and (found := self._tree.look(entry)):
                if isinstance(found, str):
                    self._links[entry] = found
                else:
                    self._narrow(entry, stat.S_ISDIR(found))


def _links_in(store: str) -> list[str]:
    """An operator may have moved a part of the store to another disk."""
    return [os.path.realpath(entry) for entry in os.scandir(store) if entry.is_symlink()]


def _lies_in(path: str, folders: "Container[str]") -> bool:
    while path and path not in folders:
        path = path.rpartition("/")[0]
    return bool(path)


def _folders_above(path: str) -> "Iterable[str]":
    while path := path.rpartition("/")[0]:
        yield path
