"""Decides what one server sees of the machine. It runs in the server's own process, before its program."""

import os
import stat

from weightline.agent.launcher import mount_table
from weightline.agent.launcher.keeper_record import SERVER_HOME, SHARED_MEMORY, Exposure
from weightline.agent.launcher.machine_tree import MachineTree
from weightline.agent.launcher.mount_table import within
from weightline.agent.launcher.system_paths import DAEMON_SOCKETS, KERNELS, MIXED, SYSTEM_FOLDERS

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
_SYSTEM_FOLDERS = {*SYSTEM_FOLDERS.split()}

BESIDE_CODE, NAMED, CODE, OUTPUT = range(4)
"""Why a path is read-only or writable. The later reason prevails. A path with none follows its folder."""
_WRITABLE = NAMED, OUTPUT


class Unhideable(OSError):
    """The operator must move a secret, or change the runtime."""


class AllowList:
    """Every path in it is real: no link lies on the way to it. It is read-only unless a setting says so."""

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
        self.marks: dict[str, int] = {}
        self.programs: set[str] = set()
        """These files are read-only even in an exposed folder."""
        self.system = {"/boot", "/dev", "/etc"}
        """Only `expose` makes anything in these writable."""
        self.reasons: dict[str, str] = {}
        """For the operator: why each path is shown beyond the system, or is left out although it is named."""
        self._awaited: dict[str, str] = {}
        """Each folder in which a path that the runtime itself names has yet to appear, with that path."""
        self._dead_ends: set[str] = set()
        self._has_daemon = exposure.has_daemon
        self._tree = MachineTree(environment.get("HOME", ""))
        self._secrets = [exposure.store, *_links_in(exposure.store), *exposure.own, *exposure.secrets]
        secrets = self._hide(self._tree, [*self._secrets, *_others_cards(self._tree, exposure.cards)])
        self._ways = {folder: secret for name, secret in secrets.items() for folder in _folders_above(name)}
        for path in exposure.mounted:
            self._check_mount(path)
        self.exposed: set[str] = set()
        """What the runtime's `expose` lists, all of which is writable."""
        for path in (path for pattern in exposure.expose for path in self._tree.matches(pattern)):
            real = self._tree.resolve(path)[0]
            self.exposed |= {real if real in self._tree.opaque else self._find(path)[0]} - {""}
        self._home, self._mixed, self._caches = "", set[str](), set[str]()
        self._homes_met: set[str] = set()
        self._own_mixed: set[str] = set()
        if exposure.home.startswith("/"):
            self._guard(self._tree.resolve(exposure.home)[0])
        self._temporary = self.find(environment.get("TMPDIR", ""))[0]
        self._caches |= {self._temporary} if self.is_dot_file(self._temporary) else set()
        gather(self, self._tree)
        if self.shows(self._temporary):
            self.mark(self._temporary, NAMED)
        self._leave_out_secrets()
        self._add_dead_ends()

    @property
    def links(self) -> dict[str, str]:
        """Those that the root needs besides the ones in what is shown."""
        return {link: to for link, to in self._links.items() if not (self.shows(link) or self.hides(link))}

    def single_files(self) -> "tuple[dict[str, bool], dict[str, str], list[str]]":
        """As `view.SingleFiles` has them. A program finds its installation by its links, so those stay."""
        files = {path: self.is_read_only(path) for path, is_folder in self.shown.items() if not is_folder}
        ends = {link: self._tree.resolve(link)[0] for link in self.links}
        links = {link: end for link, end in ends.items() if self.shows(end) and end not in self.programs}
        links = {link: end for link, end in links.items() if stat.S_ISREG(self._tree.resolve(end)[1] or 0)}
        writable = [
            path for path in (*self.marks, *self.exposed) if not (path in files or self.is_read_only(path))
        ]
        return files, links, [*self._tree.hidden, *writable]

    def real(self, path: str) -> str:
        """Also keeps the links on the way, so that the path leads there for the server too."""
        real, _, links = self._tree.resolve(path)
        self._links |= links
        return real

    def mounts_in(self, folder: str) -> set[str]:
        return {each.point for each in self._tree.table if within(each.point, folder)} - {folder}

    def shows(self, path: str) -> bool:
        while path and path not in self.shown and path not in self.narrowed:
            path = path.rpartition("/")[0]
        return path in self.shown

    def hides(self, path: str) -> bool:
        return _lies_in(path, self._tree.hidden)

    def is_mixed(self, path: str) -> bool:
        return path in self._mixed

    def is_home(self, path: str) -> bool:
        """Of the agent's user or of another. Its dot files are guarded."""
        is_one = path in (self._home or "/root", "/root") or os.path.dirname(path) == "/home"
        return is_one and not _lies_in(path, self.exposed)

    def is_dot_file(self, path: str) -> bool:
        """Or lies in a dot folder of a home."""
        return any(self.is_home(each) and path.startswith(f"{each}/.") for each in _folders_above(path))

    def is_common(self, folder: str) -> bool:
        """Whether many programs keep their files in it, so that naming it does not show it."""
        is_temporary = folder == self._temporary and self.marks.get(folder) not in _WRITABLE
        return is_temporary or _is_system_folder(folder)

    def is_read_only(self, path: str) -> bool:
        if path in self.programs:
            return path not in self.exposed
        nearest = next((each for each in (path, *_folders_above(path)) if each in self.marks), "")
        return self.marks.get(nearest) not in _WRITABLE and not _lies_in(path, self.exposed)

    def place_to_cover(self, path: str) -> str | None:
        """The real path of a folder that is shown although the runtime did not ask for it.

        It is made if it is missing, since the server could make it, and a mount needs a place.
        """
        real, mode, _ = self.find(path)
        is_asked_for = self.marks.get(real) in _WRITABLE or _lies_in(real, self.exposed)
        if is_asked_for or not self.shows(real) or _lies_in(real, self._tree.opaque):
            return None
        try:
            if not mode:
                os.mkdir(real)
        except OSError:
            pass  # Another launch has just made it, or the server cannot either.
        return real if os.path.isdir(real) else None

    def mark(self, path: str, reason: int) -> None:
        real, mode, _ = self.find(path)
        if mode and (reason not in _WRITABLE or self._may_be_written(real)):
            self.marks[real] = max(reason, self.marks.get(real, reason))

    def _may_be_written(self, path: str) -> bool:
        is_systems = _lies_in(path, self.system) and not within(path, SHARED_MEMORY)
        return not (is_systems or _is_system_folder(path) or path in self._mixed)

    def _check_mount(self, path: str) -> None:
        """A daemon mounts it for a container, and leaves nothing out."""
        real = self._tree.resolve(path)[0]
        sockets = (name for pattern in DAEMON_SOCKETS.split() for name in self._tree.matches(pattern))
        for name in sorted({*self._tree.hidden, *sockets}):
            # The folder of the copies in memory is made with the first of them.
            if within(real, name) or (
                within(name, real) and (self._tree.look(name) or within(name, SHARED_MEMORY))
            ):
                raise Unhideable(f"cannot hide {name} from the container, which mounts {path}; mount less")

    def check_new_mounts(self, stage: str) -> None:
        """One that the machine made while the root was built may lead to a secret. Raises Unhideable."""
        tree, known = MachineTree(""), {each.id for each in self._tree.table}
        tree.table = [each for each in tree.table if not within(each.point, stage)]
        if any(each.id not in known and self.shows(each.point) for each in tree.table):
            for name in filter(self.shows, self._hide(tree, self._secrets).keys() - self._tree.hidden):
                raise Unhideable(
                    f"cannot hide {name} from the server, since it was mounted during the launch"
                )

    def _guard(self, home: str) -> None:
        """Nobody can list the secrets in a HOME, so a dot file there is shown only for its own sake."""
        caches = ".cache", ".cache/huggingface", *KERNELS.split()
        self._caches = {self._tree.resolve(f"{home}/{name}")[0] for name in caches}
        self._guard_mixed(home)
        self._own_mixed = {*self._mixed}
        if home not in ("/", *TEMPORARY) and not _lies_in(home, self.exposed):
            self._home = home
            self._ways = dict.fromkeys(_folders_above(f"{home}/."), f"the dot files of {home}") | self._ways

    def _guard_mixed(self, home: str) -> None:
        self._homes_met.add(home)
        for name in MIXED.split():
            path, mode, _ = self._tree.resolve(f"{home}/{name}")
            if not _lies_in(path, self.exposed):
                if mode and not (path.startswith(f"{home}/.") or _lies_in(path, self._mixed)):
                    # It was moved, as to a larger disk, and a link took its place.
                    self._ways = dict.fromkeys(_folders_above(path), path) | self._ways
                self._mixed.add(path)

    @staticmethod
    def _hide(tree: MachineTree, paths: list[str]) -> dict[str, str]:
        """Returns every name on which one of these depends, with the path that it was given by."""
        found: dict[str, str] = {}
        for path in sorted(map(os.path.normpath, paths)):
            if _lies_in(path, tree.hidden):
                continue  # It needs no look, which would hang if it is a dead mount.
            real, _, links = tree.resolve(path)
            names = {real, *(link for link in links if tree.resolve(link)[0] == real)}
            for name in (real, *links):
                others = mount_table.every_path(name, tree.table)
                found |= dict.fromkeys(others, path)
                tree.hidden |= others if name in names else set()
        return found

    def find(self, path: str) -> tuple[str, int | None, dict[str, str]]:
        """As `MachineTree.resolve`. The real path is empty if the server must not have it from the machine.

        Another user's home is guarded once a path leads through it, since there may be thousands.
        """
        real, _, links = found = self._find(path)
        for home in {each for name in (real, *links) for each in (name, *_folders_above(name))}:
            if home not in self._homes_met and self.is_home(home):
                self._guard_mixed(home)
        return found

    def _find(self, path: str) -> tuple[str, int | None, dict[str, str]]:
        """It looks into a FUSE mount, unless the runtime's settings have given all of that anyway."""
        if not path.startswith("/") or _lies_in(path, _REPLACED):
            return "", None, {}
        real, mode, links = self._tree.resolve(path)
        if self.hides(real) or not self._tree.hidden.isdisjoint(links) or within(real, "/proc"):
            return "", None, {}
        if points := {each for each in self._tree.opaque if within(real, each) and self.is_read_only(each)}:
            self._tree.opaque -= points
            return self._find(path)
        return real, mode, links

    def show(self, path: str, why: str = "") -> tuple[str, int | None, dict[str, str]]:
        """Returns the real path, its mode unless it is not shown, and the links that lead there."""
        real, mode, links = self.find(path)
        if _lies_in(real, self._tree.opaque):
            self._links |= links
            mode = stat.S_IFDIR if real in self.exposed else None
        if not mode or within(SERVER_HOME, real):
            return real, None, {}
        if real in self._mixed or (self.is_common(real) and real not in self.exposed):
            self.withhold(real, "many programs use it")
            return real, None, {}
        if why and real not in self.shown and not _lies_in(real, self.shown):
            self.reasons[real] = why
        self._links |= links
        self.shown[real] = stat.S_ISDIR(mode)
        return real, mode, links

    def withhold(self, path: str, why: str) -> None:
        self.reasons.setdefault(path, why)

    def await_path(self, path: str) -> None:
        """The runtime's settings name a path that is absent, so the nearest folder above is for output."""
        real = self.find(path)[0]
        if not real or _lies_in(real, self._tree.opaque):
            return
        folder, mode, _ = self._nearest_folder(real)
        if self._has_daemon and (folder in self._mixed or folder in self._ways or self.is_home(folder)):
            # It may be a path in the container, and the daemon finds those of the machine by itself.
            self.withhold(path, f"{folder or '/'} is no folder for output")
            self.refuse_writes(path)
        elif folder in self._mixed or (self.is_home(folder) and self.is_dot_file(real)):
            if not (_lies_in(real, self._caches) or real in self._own_mixed):
                home = next(filter(self.is_home, _folders_above(path)), self._home or folder)
                raise Unhideable(
                    f"the runtime names {path}, which does not exist yet and would be lost with the server, "
                    f"since the dot files of {home} are hidden; make it first"
                )
        elif stat.S_ISDIR(mode) and self._give_for_output(folder, path):
            self._awaited[folder] = path

    def show_around(self, path: str) -> None:
        """Gives the folder of a real path, unless that would have to be narrowed anyway."""
        if (folder := os.path.dirname(path)) not in self._ways and not self.is_home(folder):
            self._give_for_output(folder, path)

    def _give_for_output(self, folder: str, path: str) -> bool:
        """Never one at the top of the tree: a route such as /data/upload looks like a path too."""
        if not (self._may_be_written(folder) and (folder.count("/") > 1 or self.is_home(folder))):
            self.withhold(path, f"{folder or '/'} is no folder for output")
            return False
        self._links |= self.find(path)[2]
        self.mark(folder, OUTPUT)
        return self.show(folder, f"the runtime names {path} in it")[1] is not None

    def refuse_writes(self, path: str) -> None:
        """A script names a path that is not shown. In a private folder, what it wrote there would vanish."""
        if (real := self.find(path)[0]) and not _lies_in(real, self._caches):
            folder, _, end = self._nearest_folder(real)
            is_temporary = folder in (*TEMPORARY, self._temporary)
            is_private = _lies_in(folder, {*TEMPORARY, self._temporary, self._home, *self._mixed})
            self._dead_ends |= {end} if is_private and not is_temporary else set()

    def _nearest_folder(self, path: str) -> tuple[str, int, str]:
        """What exists above a real path, its mode, and the next step from there that no server has."""
        folder, step = path.rpartition("/")[0], path
        while not (mode := self._tree.resolve(folder)[1]):
            folder, step = folder.rpartition("/")[0], step if folder in self._mixed else folder
        return folder, mode, step

    def _add_dead_ends(self) -> None:
        needed = {self._tree.home, *self._tree.hidden, *self._caches, *self._mixed, *self._links}
        needed |= {self._temporary, *self.shown, *self.narrowed}
        ends = self._dead_ends - needed - {folder for path in needed for folder in _folders_above(path)}
        self._links |= {end: _NOWHERE for end in ends if not _lies_in(os.path.dirname(end), ends)}

    def _leave_out_secrets(self) -> None:
        wanted, self.shown = self.shown, {}
        for path in sorted(wanted):
            if not self.shows(path) and path not in self.narrowed:
                self._narrow(path, wanted[path])
        for folder in self.narrowed & self._awaited.keys():
            raise Unhideable(
                f"the runtime names {self._awaited[folder]}, which does not exist yet, so the server would "
                f"see all of {folder}, where {self._secret_in(folder)} cannot be kept hidden; "
                "move one of the two"
            )

    def _secret_in(self, folder: str) -> str:
        return self._ways.get(folder, f"the dot files of {folder}")

    def _can_narrow(self, folder: str) -> bool:
        return os.access(folder, os.R_OK | os.X_OK) and len(self._tree.names(folder)) <= _MOST_ENTRIES

    def _narrow(self, path: str, is_folder: bool) -> None:
        """A cover would be lost when somebody replaces the secret, or a folder above it. This cannot be."""
        if not (is_folder and (path in self._ways or self.is_home(path))):
            self.shown[path] = is_folder
            return
        if not self._can_narrow(path):
            if self.is_home(path) and (self._has_daemon or not os.access(path, os.X_OK)):
                self.reasons[path] = "it cannot be listed"
                return
            raise Unhideable(
                f"cannot hide {self._secret_in(path)} from the server, whose runtime needs {path}; "
                f"move it out of that folder, which has over {_MOST_ENTRIES} entries or cannot be listed"
            )
        self.narrowed.add(path)
        for entry in (f"{path}/{name}" for name in self._tree.names(path)):
            is_guarded = entry in self._mixed or (self.is_home(path) and entry.startswith(f"{path}/."))
            if not (is_guarded or self.hides(entry)) and (found := self._tree.look(entry)):
                if isinstance(found, str):
                    self._links[entry] = found
                else:
                    self._narrow(entry, stat.S_ISDIR(found))


def _is_system_folder(path: str) -> bool:
    return path in _SYSTEM_FOLDERS or os.path.dirname(path) == "/run/user"


def _others_cards(tree: MachineTree, own: "list[str] | None") -> list[str]:
    """NVIDIA's cards and slices that are not the start's. Not even `expose` shows them."""
    cards = [path for path in tree.matches("/dev/nvidia*") if path.removeprefix("/dev/nvidia").isdecimal()]
    return [] if own is None else [*{*cards, *tree.matches("/dev/nvidia-caps/*")} - {*own}]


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
