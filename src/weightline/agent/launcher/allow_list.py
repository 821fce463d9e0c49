"""Decides what one server sees of the machine. It runs in the server's own process, before its program."""

import os
import stat

from weightline.agent.launcher import mount_table
from weightline.agent.launcher.keeper_record import SERVER_HOME, Exposure
from weightline.agent.launcher.mount_table import within
from weightline.agent.launcher.named_paths import named_in
from weightline.agent.launcher.system_paths import CONTAINER_CLIENTS, DAEMON_CLIENTS, LOGIN_SCRIPTS, SYSTEM

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container, Iterable

_MOST_LINKS = 40
_MOST_ENTRIES = 1000
"""Of a folder that is shown entry by entry. Each takes a mount."""
_SCRIPT_BYTES = 256 * 1024
_SCRIPT_DEPTH = 2
"""The scripts that a runtime names are read, and so are those that they name."""
_SCRIPT_ENDINGS = (".sh", ".bash", ".py", ".js", ".mjs", ".pl", ".rb")
_START_UP_ENDINGS = ("profile", "bashrc", "_login", ".env")
"""Scripts that lie among much else, and need nothing beside them."""
_LOGIN_OPTIONS = {"--login", "-l", "-lc", "-cl", "-i", "-ic", "-ilc", "-lic", "-elc", "-lec"}
_PROGRAM_FOLDERS = ("bin", "sbin", "libexec", "condabin")
_INSTALLATIONS = ("", "/bin", "/versions/*/bin", "/envs/*/bin")
_DISTRIBUTION = ("/usr/bin", "/usr/sbin", "/bin", "/sbin")
"""The scripts in these name much that they never use."""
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

    def __init__(self, exposure: Exposure, environment: dict[str, str]) -> None:
        """Raises OSError."""
        self.shown: dict[str, bool] = {}
        """What is mounted from the machine, and whether each is a folder. None lies within another."""
        self.links: dict[str, str] = {}
        self.narrowed: set[str] = set()
        """Folders on the way to a secret. Their other entries are shown in their place."""
        self.covers: list[str] = []
        """What the agent has of its own within the folders that are shown."""
        self._home = environment.get("HOME", "").rstrip("/")
        self._search = [each for each in environment.get("PATH", os.defpath).split(":") if each[:1] == "/"]
        self._looked: dict[str, int | str | None] = {}
        self._listed: dict[str, list[str]] = {}
        self._followed: set[str] = set()
        self._awaited: dict[str, str] = {}
        """Each folder in which a named path has yet to appear, with that path."""
        self._table = mount_table.mounts()
        # A program answers for these, and a look inside may wait for it without end.
        self._opaque = {each.point for each in self._table if each.kind.partition(".")[0] == "fuse"} - {"/"}
        self._hidden: set[str] = set()
        own = self._hide([exposure.store, *_links_in(exposure.store), *{*exposure.own} - {*exposure.secrets}])
        secrets = self._hide(exposure.secrets)
        self._gather(exposure, environment)
        self._leave_out(secrets, own)

    def real(self, path: str) -> str:
        """Also keeps the links on the way, so that the path leads there for the server too."""
        real, _, links = self._resolve(path)
        self.links |= links
        return real

    def shows(self, path: str) -> bool:
        return _lies_in(path, self.shown)

    def hides(self, path: str) -> bool:
        return _lies_in(path, self._hidden)

    def _hide(self, paths: list[str]) -> dict[str, str]:
        """Returns every name on which one of these depends, with the path that it was given by."""
        found: dict[str, str] = {}
        for path in sorted(map(os.path.normpath, paths)):
            if self.hides(path):
                continue  # It needs no look, which would hang if it is a dead mount.
            real, _, links = self._resolve(path)
            names = {real, *(link for link in links if self._resolve(link)[0] == real)}
            for name in (real, *links):
                others = mount_table.every_path(name, self._table)
                found |= dict.fromkeys(others, path)
                self._hidden |= others if name in names else set()
        return found

    def _gather(self, exposure: Exposure, environment: dict[str, str]) -> None:
        for pattern in SYSTEM.split():
            self._show_matches(pattern)
        for name in self._list("/etc/ld.so.conf.d"):
            self._show_named_in(f"/etc/ld.so.conf.d/{name}")
        for folder in (*self._search, *environment.get("LD_LIBRARY_PATH", "").split(":")):
            self._show(folder)
        for pattern in exposure.expose:
            self._show_matches(pattern)
        for text in exposure.named:
            self._follow(text, _SCRIPT_DEPTH)
        if not _LOGIN_OPTIONS.isdisjoint(word for text in exposure.named for word in text.split()):
            for pattern in LOGIN_SCRIPTS.split() if self._followed & {"bash", "sh"} else ():
                for path in self._matches(pattern):
                    self._show_named(path, 1, may_appear=False)
        if exposure.has_daemon or not self._followed.isdisjoint(CONTAINER_CLIENTS):
            for pattern in DAEMON_CLIENTS.split():
                self._show_matches(pattern)

    def _follow(self, text: str, depth: int, has_programs: bool = True) -> None:
        for name, is_listed in named_in(text, self._home):
            if name.startswith("/"):
                # Scripts further down are others' work, and try many paths that they do not need.
                self._show_named(name, depth, may_appear=depth > 0 and not is_listed)
            elif has_programs and name not in self._followed:
                self._followed.add(name)
                found = (path for folder in self._search if os.access(path := f"{folder}/{name}", os.X_OK))
                if program := next(found, None):
                    self._show_named(program, depth, may_appear=False)

    def _show_named(self, path: str, depth: int, may_appear: bool) -> None:
        real, mode, links = self._show(path, may_appear)
        if mode and stat.S_ISDIR(mode):
            # It may be an installation, or hold several, as those of pyenv and conda do.
            found = (each for below in _INSTALLATIONS for each in self._matches(real + below))
            for each in filter(lambda each: os.path.basename(each) == "bin" and self._look(each), found):
                self._show_installation(self.real(each))
        if not mode or not stat.S_ISREG(mode) or path in self._followed:
            return
        self._followed |= {path, os.path.basename(path)}
        folder = os.path.dirname(real)
        if real.endswith(_START_UP_ENDINGS) and depth:
            self._follow(_without_comments(_script(real)), 0)
        if not (mode & 0o111 or real.endswith(_SCRIPT_ENDINGS) or os.path.basename(folder) == "bin"):
            return
        # A virtual environment's Python is a link to another installation's, and needs both.
        for each in {folder, *(os.path.dirname(link) for link in links if self._resolve(link)[0] == real)}:
            self._show_installation(each)
        first, _, rest = _script(real).partition("\n")
        if first.startswith("#!"):
            self._follow(first[2:], depth)
        if depth and first + rest and folder not in _DISTRIBUTION:
            is_shell = "sh" in first if first.startswith("#!") else not real.endswith(_SCRIPT_ENDINGS[2:])
            self._follow(_without_comments(f"{first}\n{rest}"), depth - 1, has_programs=is_shell)

    def _show_installation(self, folder: str) -> None:
        """Shows what a program in this folder needs: the folder, or the tree of which it is the `bin`."""
        if (key := f"{folder}/") in self._followed or within(folder, "/usr"):
            return
        self._followed.add(key)
        self._show(folder)
        prefix, name = os.path.split(folder)
        if name not in _PROGRAM_FOLDERS or prefix == "/":
            return
        for part in ("lib", "lib64", "libexec", "share") if prefix == self._home else ("",):
            self._show(f"{prefix}/{part}")
        if self._look(f"{prefix}/conda-meta"):
            self._show_matches("~/.conda/envs")
        for line in _read(f"{prefix}/pyvenv.cfg").splitlines():
            if line.startswith("home"):
                self._show_installation(self.real(line.partition("=")[2].strip()))
        # These lead to packages that are installed as editable.
        for pattern in ("*.pth", "__editable__*finder.py"):
            for path in self._matches(f"{prefix}/lib/python*/site-packages/{pattern}"):
                self._show_named_in(path)

    def _show_named_in(self, file: str) -> None:
        for name, _ in named_in(_without_comments(_read(file)), self._home):
            self._show(name)

    def _show_matches(self, pattern: str) -> None:
        for path in self._matches(pattern):
            self._show(path)

    def _show(self, path: str, may_appear: bool = False) -> tuple[str, int | None, dict[str, str]]:
        """Returns the real path, its mode unless it is not shown, and the links that lead there."""
        if not path.startswith("/") or _lies_in(path, _REPLACED):
            return path, None, {}
        real, mode, links = self._resolve(path)
        if self.hides(real) or not self._hidden.isdisjoint(links):
            return real, None, {}
        wanted, is_folder = real, mode is None or stat.S_ISDIR(mode)
        if opaque := next((point for point in self._opaque if within(real, point)), None):
            wanted = opaque
        elif mode is None:
            while may_appear and wanted != "/" and not isinstance(self._look(wanted), int):
                wanted = os.path.dirname(wanted)
            if not may_appear or not os.path.isdir(wanted):
                return real, None, {}
        if within(SERVER_HOME, wanted):
            return real, None, {}
        self.links |= links
        if not within(wanted, "/proc"):
            self.shown[wanted] = is_folder
        if mode is None:
            self._awaited[wanted] = path
        return real, mode, links

    def _leave_out(self, secrets: dict[str, str], own: dict[str, str]) -> None:
        ways = {folder: secret for name, secret in secrets.items() for folder in _folders_above(name)}
        wanted, self.shown = self.shown, {}
        for path in sorted(wanted):
            if not self.shows(path) and path not in self.narrowed:
                self._narrow(path, wanted[path], ways)
        for folder in self.narrowed & self._awaited.keys():
            raise Unhideable(
                f"the runtime names {self._awaited[folder]}, which does not exist yet, so the server would "
                f"see all of {folder}, where {ways[folder]} cannot be kept hidden; move one of the two"
            )
        covered = {path for path in own if path in self._hidden and self.shows(path)}
        self.covers = sorted(path for path in covered if not _lies_in(os.path.dirname(path), covered))
        self.links = {
            link: target for link, target in self.links.items() if not (self.shows(link) or self.hides(link))
        }

    def _narrow(self, path: str, is_folder: bool, ways: dict[str, str]) -> None:
        """A cover would be lost when somebody replaces the secret, or a folder above it. This cannot be."""
        if not is_folder or path not in ways:
            self.shown[path] = is_folder
            return
        if not os.access(path, os.R_OK | os.X_OK) or len(names := self._list(path)) > _MOST_ENTRIES:
            raise Unhideable(
                f"cannot hide {ways[path]} from the server, whose runtime needs {path}; move it out of "
                f"that folder, which has over {_MOST_ENTRIES} entries or cannot be listed"
            )
        self.narrowed.add(path)
        for entry in (f"{path}/{name}" for name in names):
            if not self.hides(entry) and (found := self._look(entry)):
                if isinstance(found, str):
                    self.links[entry] = found
                else:
                    self._narrow(entry, stat.S_ISDIR(found), ways)

    def _matches(self, pattern: str) -> list[str]:
        pattern = self._home + pattern[1:] if pattern.startswith("~/") else pattern
        before, star, after = pattern.partition("*")
        if not star:
            return [pattern]
        (folder, _, start), (end, slash, rest) = before.rpartition("/"), after.partition("/")
        names = (name for name in self._list(folder or "/") if name.startswith(start) and name.endswith(end))
        paths = [f"{folder}/{name}" for name in names]
        return [found for path in paths for found in self._matches(f"{path}/{rest}")] if slash else paths

    def _resolve(self, path: str) -> tuple[str, int | None, dict[str, str]]:
        """The real path, its mode if it exists, and the links on the way."""
        reached, ahead, links, turns = "", path.split("/")[::-1], {}, 0
        mode: int | None = stat.S_IFDIR
        while ahead:
            if (name := ahead.pop()) == "..":
                reached = reached.rpartition("/")[0]
            elif name not in ("", "."):
                step = f"{reached}/{name}"
                is_closed = mode is None or step in self._opaque or step == "/proc" or reached in self._hidden
                found = None if is_closed else self._look(step)
                if isinstance(found, str) and (turns := turns + 1) <= _MOST_LINKS:
                    links[step], reached = found, "" if found.startswith("/") else reached
                    ahead += found.split("/")[::-1]
                else:
                    reached, mode = step, found if isinstance(found, int) else None
        return reached or "/", mode, links

    def _look(self, path: str) -> int | str | None:
        """A link's target, or the mode of anything else."""
        if path not in self._looked:
            try:
                mode = os.lstat(path).st_mode
                self._looked[path] = os.readlink(path) if stat.S_ISLNK(mode) else mode
            except (OSError, ValueError):
                self._looked[path] = None
        return self._looked[path]

    def _list(self, folder: str) -> list[str]:
        if folder not in self._listed:
            try:
                self._listed[folder] = os.listdir(folder)
            except OSError:
                self._listed[folder] = []
        return self._listed[folder]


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


def _script(path: str) -> str:
    """Empty for a compiled program."""
    return "" if "\0" in _read(path, 128) else _read(path).replace("\0", " ")


def _read(path: str, limit: int = _SCRIPT_BYTES) -> str:
    try:
        with open(path, "rb", buffering=0) as file:
            return os.fsdecode(file.read(limit))
    except OSError:
        return ""


def _without_comments(text: str) -> str:
    return "\n".join(line for line in text.splitlines() if not line.lstrip().startswith("#"))
