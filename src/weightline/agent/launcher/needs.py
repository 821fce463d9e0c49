"""Finds what a runtime needs of the machine, by following the paths that it names through its scripts.

Only its own words can give a right to write. What a script's text names is a guess, and is read-only.
"""

import os
import stat

from weightline.agent.launcher.allow_list import BESIDE_CODE, CODE, NAMED, AllowList
from weightline.agent.launcher.keeper_record import Exposure
from weightline.agent.launcher.machine_tree import MachineTree, read
from weightline.agent.launcher.mount_table import within
from weightline.agent.launcher.named_paths import library_folders, named_in, relative_in
from weightline.agent.launcher.system_paths import (
    CODE_FOLDERS,
    CODE_VARIABLES,
    DAEMON_CLIENTS,
    FETCHED,
    INSTALLED,
    LINKS,
    LOGIN_SCRIPTS,
    MPS,
    OTHER_CARDS,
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
_ENVIRONMENT_SIGNS = ("pyvenv.cfg", "conda-meta")
_OF_CODE = "it has code that the server runs"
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
        lists = (environment.get(name, "").split(":") for name in CODE_VARIABLES.split())
        self._code = {*self._search, *(path for paths in lists for path in paths)}
        self._followed: set[str] = set()
        self._folders: dict[str, None] = {}
        """Those that are named, from any of which a relative path may start."""
        self._relative: list[tuple[str, str, int]] = []
        """Each relative path, with the folder and depth of its script. They wait for all named folders."""

    def gather(self, exposure: Exposure) -> None:
        allowed, cards = self._allowed, exposure.cards
        for path in self._show_matches(
            *f"{SYSTEM} {FETCHED}".split(), *OTHER_CARDS.split() if cards is None else cards
        ):
            allowed.system.add(path)
            allowed.mark(path, CODE)
        if cards != []:
            allowed.exposed.update(self._show_matches(*MPS.split()))
        if exposure.has_daemon:
            allowed.exposed.update(self._show_matches(*DAEMON_CLIENTS.split(), why="it has a `daemon`"))
        self._show_matches(*exposure.expose, why="`expose` lists it")
        for link in LINKS:
            allowed.real(link)
        for file in ("/etc/ld.so.conf", "/etc/ld.so.preload", *self._tree.matches("/etc/ld.so.conf.d/*")):
            self._show_named_in(file)
        for prefix in SYSTEM_PREFIXES:
            self._show_editable(prefix)
        for folder in self._code:
            self._show_code(folder)
        self._code.add(exposure.program)  # One that is mistyped is no place for output.
        for text in exposure.named:
            self._follow(text, _SCRIPT_DEPTH)
        if exposure.has_daemon:
            # A daemon's client runs no team's code, and may keep the state of its containers beside it.
            allowed.mark(os.path.dirname(exposure.program), NAMED)
        for relative in self._relative:  # It grows meanwhile.
            self._follow_relative(*relative)
        if not _LOGIN_OPTIONS.isdisjoint(word for text in exposure.named for word in text.split()):
            for pattern in LOGIN_SCRIPTS.split() if self._followed & {"bash", "sh"} else ():
                for path in self._tree.matches(pattern):
                    self._show_named(path, 1, "a login shell reads it")

    def _follow(self, text: str, depth: int, folder: str = "", has_programs: bool = True) -> None:
        """`folder` is that of the script which has this text. The runtime's own words have none."""
        for name, is_listed in named_in(text, self._tree.home):
            if name.startswith("/") and folder:
                # Scripts further down are others' work, and try many paths that they do not need.
                if not self._guess(name, depth + self._is_part_of(folder, name)) and depth and not is_listed:
                    self._allowed.refuse_writes(name)
            elif name.startswith("/"):
                if not (is_listed or name in self._code):
                    self._show_room_for(name)
                self._show_named(name, depth, "the runtime names it")
            elif has_programs and name not in self._followed:
                self._followed.add(name)
                found = (path for each in self._search if os.access(path := f"{each}/{name}", os.X_OK))
                if program := next(found, None):
                    self._show_named(program, depth, _OF_CODE)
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
            self._guess(found, depth + self._is_part_of(folder, found))

    def _guess(self, path: str, depth: int) -> bool:
        """Shows what a script seems to name, if it exists and could be no key, device or shared place."""
        real, mode, links = self._allowed.find(path)
        if not mode:
            return False
        is_folder = stat.S_ISDIR(mode)
        if is_folder:
            is_code = any(self._tree.look(f"{real}/{sign}") for sign in (*_ENVIRONMENT_SIGNS, "versions"))
            is_code |= os.path.basename(real) in CODE_FOLDERS
        else:
            is_code = _is_program(real, mode) or real.endswith((*_START_UP_ENDINGS, ".env"))
        if not (is_folder or stat.S_ISREG(mode)) or within(real, "/dev") or within(real, "/run"):
            is_safe = False
        elif any(map(self._allowed.is_dot_file, (real, *links))):
            is_safe = is_code
        elif within(real, "/etc"):
            is_safe = is_code or bool(not is_folder and mode & stat.S_IROTH)
        else:
            is_safe = not is_folder or (real.count("/") > 1 and not self._allowed.is_home(real))
        if is_safe:
            self._show_named(path, depth, "a script names it")
        else:
            self._allowed.real(path)
            self._allowed.withhold(real, "only a script names it")
            self._folders |= {real: None} if is_folder and not self._allowed.is_common(real) else {}
        return is_safe

    def _is_part_of(self, folder: str, path: str) -> bool:
        """A script is one piece of work with those in its folder or one below, outside installations."""
        place = os.path.dirname(os.path.normpath(path))
        is_below = os.path.dirname(place) == folder and not os.path.basename(place).startswith(".")
        return (place == folder or is_below) and not (_is_program_folder(folder) or _is_program_folder(place))

    def _show_room_for(self, path: str) -> None:
        """A server may make a path that is absent, or make anew what the last server left."""
        real, mode, _ = self._allowed.find(path)
        if mode is None:
            return self._allowed.await_path(path)
        if _is_left_over(real, mode):
            self._allowed.show_around(real)
        return self._allowed.mark(real, NAMED)

    def _show_named(self, path: str, depth: int, why: str) -> None:
        real, mode, links = self._allowed.show(path, why)
        if mode and stat.S_ISDIR(mode) and real not in self._folders:
            self._folders[real] = None
            # It may be an installation, or hold several, as those of pyenv and conda do.
            for each in (each for below in _INSTALLATIONS for each in self._tree.matches(real + below)):
                if os.path.basename(each) == "bin" and self._tree.look(each):
                    self._show_installation(self._allowed.real(each))
        if not mode or not stat.S_ISREG(mode):
            return
        self._followed.add(os.path.basename(path))
        if is_program := _is_program(real, mode):
            self._allowed.programs.add(real)
            # A virtual environment's Python is a link to another installation's, and needs both.
            named = (link for link in links if self._tree.resolve(link)[0] == real)
            for each in {*map(os.path.dirname, (real, *named))}:
                self._show_installation(each)
        if (key := f"{depth} {real}") not in self._followed:
            self._followed.add(key)
            self._read_program(real, depth) if is_program else self._read_settings(real, depth)

    def _read_settings(self, path: str, depth: int) -> None:
        if depth and path.endswith(_START_UP_ENDINGS):
            self._allowed.programs.add(path)
            self._follow(_without_comments(_text(path)), 0, _NO_NEIGHBOURS)
        elif depth and (path.endswith(".env") or _sets_variables(_without_comments(_text(path, 4096)))):
            self._allowed.mark(path, CODE if path.endswith(".env") else BESIDE_CODE)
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
                self._show_code(each)
        elif depth:
            is_shell = "sh" in first if first.startswith("#!") else not path.endswith(_SCRIPT_ENDINGS[2:])
            self._follow(_without_comments(f"{first}\n{rest}"), depth - 1, folder, has_programs=is_shell)

    def _show_installation(self, folder: str) -> None:
        """Shows what a program in this folder needs: the folder, or the tree of which it is the `bin`."""
        if (key := f"{folder}/") in self._followed or within(folder, "/etc"):
            return
        self._followed.add(key)
        allowed, prefix = self._allowed, os.path.dirname(folder)
        self._show_code(folder, BESIDE_CODE)
        if not _is_program_folder(folder) or prefix == "/":
            return
        is_environment = any(self._tree.look(f"{prefix}/{sign}") for sign in _ENVIRONMENT_SIGNS)
        is_shared = allowed.is_home(prefix) or allowed.is_mixed(prefix) or allowed.is_common(prefix)
        if allowed.is_dot_file(prefix) and allowed.is_home(os.path.dirname(prefix)):
            is_shared |= not is_environment  # Many tools keep their keys beside their `bin`, as in ~/.docker.
        for part in INSTALLED.split() if is_shared else ("",):
            self._show_code(f"{prefix}/{part}", CODE if is_environment else BESIDE_CODE)
        for part in CODE_FOLDERS:
            allowed.mark(f"{prefix}/{part}", CODE)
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
            self._show_code(name)

    def _show_code(self, path: str, mark: int = CODE) -> None:
        if self._allowed.show(path, _OF_CODE)[1]:
            self._allowed.mark(path, mark)

    def _show_matches(self, *patterns: str, why: str = "") -> list[str]:
        """Returns the real paths of those that are there."""
        found = [
            self._allowed.show(path, why) for pattern in patterns for path in self._tree.matches(pattern)
        ]
        return [real for real, mode, _ in found if mode]


def _is_program(path: str, mode: int) -> bool:
    is_in_bin = os.path.basename(os.path.dirname(path)) == "bin"
    return bool(mode & 0o111 or path.endswith(_SCRIPT_ENDINGS) or is_in_bin) and not path.endswith(
        _OUTPUT_ENDINGS
    )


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
