"""Finds what a runtime needs of the machine, by following the paths that it names through its scripts."""

import os
import stat

from weightline.agent.launcher.allow_list import AllowList
from weightline.agent.launcher.keeper_record import Exposure
from weightline.agent.launcher.machine_tree import MachineTree, read
from weightline.agent.launcher.named_paths import library_folders, named_in, relative_in
from weightline.agent.launcher.system_paths import (
    CODE_FOLDERS,
    CONTAINER_CLIENTS,
    DAEMON_CLIENTS,
    FETCHED,
    INSTALLED,
    LINKS,
    LOGIN_SCRIPTS,
    READ_ONLY,
    SYSTEM,
    SYSTEM_PREFIXES,
)

_SCRIPT_BYTES = 256 * 1024
_SCRIPT_DEPTH = 2
"""The scripts that a runtime names are read, and so are those that they name."""
_SCRIPT_ENDINGS = (".sh", ".bash", ".py", ".js", ".mjs", ".pl", ".rb")
_START_UP_ENDINGS = ("profile", "bashrc", "_login")
"""Scripts that lie among much else, and need nothing beside them."""
_OUTPUT_ENDINGS = (".log", ".out", ".err", ".pid", ".lock", ".db", ".sqlite", ".sqlite3", ".prom")
"""Servers delete, rotate or replace these, or write a journal beside them."""
_LOGIN_OPTIONS = {"--login", "-l", "-lc", "-cl", "-i", "-ic", "-ilc", "-lic", "-elc", "-lec"}
_PROGRAM_FOLDERS = ("bin", "sbin", "libexec", "condabin")
_NO_NEIGHBOURS = "/bin"
"""Stands for the folder of a text that is not read together with what lies beside it."""
_INSTALLATIONS = ("", "/bin", "/.venv/bin", "/venv/bin", "/versions/*/bin", "/envs/*/bin")
_DISTRIBUTION = ("/usr/bin", "/usr/sbin", "/bin", "/sbin")
"""The scripts in these name much that they never use."""


def allow_list_for(exposure: Exposure, environment: dict[str, str]) -> AllowList:
    """Raises OSError."""
    return AllowList(
        exposure, environment, lambda made, tree: Needs(made, tree, environment).gather(exposure)
    )


class Needs:
    """Tells an allow list of each path. What that hides is never read."""

    def __init__(self, allowed: AllowList, tree: MachineTree, environment: dict[str, str]) -> None:
        self._allowed = allowed
        self._tree = tree
        self._search = [each for each in environment.get("PATH", os.defpath).split(":") if each[:1] == "/"]
        self._libraries = environment.get("LD_LIBRARY_PATH", "").split(":")
        self._own_folders = tree.home, environment.get("TMPDIR", ""), "/usr/local/var"
        self._followed: set[str] = set()
        self._folders: dict[str, None] = {}
        """Those that are named, from any of which a relative path may start."""
        self._relative: list[tuple[str, str, int]] = []
        """Each relative path, with the folder and depth of its script. They wait for all named folders."""

    def gather(self, exposure: Exposure) -> None:
        self._show_matches(*SYSTEM.split(), *exposure.expose)
        for path in self._show_matches(*READ_ONLY.split(), *FETCHED.split()):
            if not self._allowed.is_read_only(path):
                self._allowed.protect(path)
        for path in self._own_folders:
            self._allowed.permit(path)
        for link in LINKS:
            self._allowed.real(link)
        for file in ("/etc/ld.so.conf", "/etc/ld.so.preload", *self._tree.matches("/etc/ld.so.conf.d/*")):
            self._show_named_in(file)
        for prefix in SYSTEM_PREFIXES:
            self._show_editable(prefix)
        for folder in (*self._search, *self._libraries):
            self._allowed.show(folder)
            if os.path.basename(folder) in CODE_FOLDERS:
                self._allowed.protect(folder)
        for text in exposure.named:
            self._follow(text, _SCRIPT_DEPTH)
        for relative in self._relative:  # It grows meanwhile.
            self._follow_relative(*relative)
        if not _LOGIN_OPTIONS.isdisjoint(word for text in exposure.named for word in text.split()):
            for pattern in LOGIN_SCRIPTS.split() if self._followed & {"bash", "sh"} else ():
                for path in self._tree.matches(pattern):
                    self._show_named(path, 1)
        if exposure.has_daemon or not self._followed.isdisjoint(CONTAINER_CLIENTS):
            self._show_matches(*DAEMON_CLIENTS.split())

    def _follow(self, text: str, depth: int, folder: str = "", has_programs: bool = True) -> None:
        """`folder` is that of the script which has this text."""
        for name, is_listed in named_in(text, self._tree.home):
            if name.startswith("/"):
                # Scripts further down are others' work, and try many paths that they do not need.
                if depth and not is_listed:
                    self._show_room_for(name, is_needed=depth == _SCRIPT_DEPTH)
                self._show_named(name, depth + self._is_part_of(folder, name))
            elif has_programs and name not in self._followed:
                self._followed.add(name)
                found = (path for each in self._search if os.access(path := f"{each}/{name}", os.X_OK))
                if program := next(found, None):
                    self._show_named(program, depth)
        if depth or not _is_program_folder(folder):
            self._relative += [(path, folder, depth) for path in dict.fromkeys(relative_in(text))]

    def _follow_relative(self, path: str, folder: str, depth: int) -> None:
        if folder and path.partition("/")[0] == "..":
            guesses = [f"{folder}/{path}"]
        elif not folder or "/" in path or path.endswith((*_SCRIPT_ENDINGS, ".env")):
            guesses = [f"{start}/{path}" for start in (folder, *self._folders) if start]
        else:  # Any word may name a neighbour, so one listing stands for all the looks.
            names = () if _is_program_folder(folder) else self._tree.names(folder)
            guesses = [f"{folder}/{path}"] if path in names else []
        for found in guesses:
            real, mode, _ = self._tree.resolve(found)
            # Others' scripts do not get to open all of HOME, or of a folder such as /etc.
            if mode and (depth or (real != self._tree.home and real.count("/") > 1)):
                self._show_named(found, depth + self._is_part_of(folder, found))

    def _is_part_of(self, folder: str, path: str) -> bool:
        """A script is one piece of work with those in its folder or one below, outside installations."""
        place = os.path.dirname(os.path.normpath(path))
        is_below = os.path.dirname(place) == folder and not os.path.basename(place).startswith(".")
        return (place == folder or is_below) and not (_is_program_folder(folder) or _is_program_folder(place))

    def _show_room_for(self, path: str, is_needed: bool) -> None:
        """A server may make a path that is absent, or make anew what the last server left."""
        real, mode, _ = self._tree.resolve(path)
        if mode is None:
            self._allowed.await_path(path, is_needed)
        elif _is_left_over(real, mode):
            self._allowed.show_around(real)
        elif not (stat.S_ISREG(mode) and mode & 0o111):
            self._allowed.permit(real)

    def _show_named(self, path: str, depth: int) -> None:
        real, mode, links = self._allowed.show(path)
        if mode and stat.S_ISDIR(mode) and real not in self._folders:
            self._folders[real] = None
            # It may be an installation, or hold several, as those of pyenv and conda do.
            for each in (each for below in _INSTALLATIONS for each in self._tree.matches(real + below)):
                if os.path.basename(each) == "bin" and self._tree.look(each):
                    self._show_installation(self._allowed.real(each))
        if not mode or not stat.S_ISREG(mode):
            return
        folder = os.path.dirname(real)
        is_program = mode & 0o111 or real.endswith(_SCRIPT_ENDINGS) or os.path.basename(folder) == "bin"
        self._followed.add(os.path.basename(path))
        # A virtual environment's Python is a link to another installation's, and needs both.
        named = (os.path.dirname(link) for link in links if self._tree.resolve(link)[0] == real)
        for each in {folder, *named} if is_program else ():
            self._show_installation(each)
        if (key := f"{depth} {real}") not in self._followed:
            self._followed.add(key)
            self._read_program(real, depth) if is_program else self._read_settings(real, depth)

    def _read_settings(self, path: str, depth: int) -> None:
        if depth and path.endswith(_START_UP_ENDINGS):
            self._follow(_without_comments(_text(path)), 0, _NO_NEIGHBOURS)
        elif depth and (path.endswith(".env") or _sets_variables(_without_comments(_text(path, 4096)))):
            self._follow(_without_comments(_text(path)), 1, _NO_NEIGHBOURS)

    def _read_program(self, path: str, depth: int) -> None:
        folder = os.path.dirname(path)
        first, _, rest = _text(path).partition("\n")
        if first.startswith("#!"):
            self._follow(first[2:], depth, _NO_NEIGHBOURS)
        if folder in _DISTRIBUTION:
            return
        if not first + rest:
            for each in library_folders(path):
                self._allowed.show(each)
        elif depth:
            is_shell = "sh" in first if first.startswith("#!") else not path.endswith(_SCRIPT_ENDINGS[2:])
            self._follow(_without_comments(f"{first}\n{rest}"), depth - 1, folder, has_programs=is_shell)

    def _show_installation(self, folder: str) -> None:
        """Shows what a program in this folder needs: the folder, or the tree of which it is the `bin`."""
        if (key := f"{folder}/") in self._followed:
            return
        self._followed.add(key)
        self._allowed.show(folder)
        prefix = os.path.dirname(folder)
        own = prefix if _is_program_folder(folder) else folder
        if own not in ("/", *SYSTEM_PREFIXES):
            self._allowed.permit(own)
        if not _is_program_folder(folder) or prefix == "/":
            return
        is_shared = prefix == self._tree.home or self._allowed.is_mixed(prefix)
        if prefix.startswith(f"{self._tree.home}/.") and os.path.dirname(prefix) == self._tree.home:
            # Many tools keep their keys beside their `bin`, as in ~/.docker.
            is_shared |= not any(self._tree.look(f"{prefix}/{sign}") for sign in ("pyvenv.cfg", "conda-meta"))
        for part in INSTALLED.split() if is_shared else ("",):
            self._allowed.show(f"{prefix}/{part}")
        for part in CODE_FOLDERS:
            self._allowed.protect(f"{prefix}/{part}")
        if self._tree.look(f"{prefix}/conda-meta"):
            self._show_matches("~/.conda/envs")
        for line in _text(f"{prefix}/pyvenv.cfg").splitlines():
            if line.startswith("home"):
                self._show_installation(self._allowed.real(line.partition("=")[2].strip()))
        if prefix not in SYSTEM_PREFIXES:
            self._show_editable(prefix)

    def _show_editable(self, prefix: str) -> None:
        """Shows the checkouts of the Python packages that are installed as editable."""
        for pattern in ("*.pth", "__editable__*finder.py"):
            for path in self._tree.matches(f"{prefix}/lib/python*/*-packages/{pattern}"):
                self._show_named_in(path)

    def _show_named_in(self, file: str) -> None:
        for name, _ in named_in(_without_comments(_text(file)), self._tree.home):
            self._allowed.show(name)

    def _show_matches(self, *patterns: str) -> list[str]:
        """Returns their real paths."""
        return [self._allowed.show(path)[0] for pattern in patterns for path in self._tree.matches(pattern)]


def _is_program_folder(folder: str) -> bool:
    return os.path.basename(folder) in _PROGRAM_FOLDERS


def _is_left_over(path: str, mode: int) -> bool:
    if not stat.S_ISSOCK(mode):
        return stat.S_ISREG(mode) and path.endswith(_OUTPUT_ENDINGS)
    # One that is in use is a service's, and the server is only its client.
    with open("/proc/net/unix", "rb") as bound:
        return os.fsencode(f"{path}\n") not in bound.read()


def _sets_variables(text: str) -> bool:
    """Whether it begins as a file does that a shell sources for its settings."""
    name, equals, _ = text.lstrip().removeprefix("export ").partition("=")
    return bool(equals) and name.isidentifier() and name.isupper()


def _text(path: str, limit: int = _SCRIPT_BYTES) -> str:
    """Empty for a compiled program."""
    return "" if b"\0" in read(path, 128) else os.fsdecode(read(path, limit)).replace("\0", " ")


def _without_comments(text: str) -> str:
    return "\n".join(line for line in text.splitlines() if not line.lstrip().startswith("#"))
