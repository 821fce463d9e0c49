"""Looks at the machine's files for one launch, and at each name only once."""

import os
import stat

from weightline.agent.launcher import mount_table

_MOST_LINKS = 40


class MachineTree:
    def __init__(self, home: str) -> None:
        self.home = home.rstrip("/")
        self.table = mount_table.mounts()
        self.opaque = {each.point for each in self.table if each.kind.partition(".")[0] == "fuse"} - {"/"}
        """A program answers for these, and a look inside may wait for it without end."""
        self.hidden: set[str] = set()
        """Nothing looks inside these either."""
        self._looked: dict[str, int | str | None] = {}
        self._listed: dict[str, set[str]] = {}

    def matches(self, pattern: str) -> list[str]:
        """A `*` stands for any part of one name. A pattern without one is returned, present or not."""
        pattern = self.home + pattern[1:] if pattern.startswith("~/") else pattern
        before, star, after = pattern.partition("*")
        if not star:
            return [pattern]
        (folder, _, start), (end, slash, rest) = before.rpartition("/"), after.partition("/")
        names = (name for name in self.names(folder or "/") if name.startswith(start) and name.endswith(end))
        paths = [f"{folder}/{name}" for name in names]
        return [found for path in paths for found in self.matches(f"{path}/{rest}")] if slash else paths

    def resolve(self, path: str) -> tuple[str, int | None, dict[str, str]]:
        """The real path, its mode if it exists, and the links on the way."""
        reached, ahead, links, turns = "", path.split("/")[::-1], {}, 0
        mode: int | None = stat.S_IFDIR
        while ahead:
            if (name := ahead.pop()) == "..":
                reached = reached.rpartition("/")[0]
            elif name not in ("", "."):
                step = f"{reached}/{name}"
                is_closed = mode is None or step in self.opaque or step == "/proc" or reached in self.hidden
                found = None if is_closed else self.look(step)
                if isinstance(found, str) and (turns := turns + 1) <= _MOST_LINKS:
                    links[step], reached = found, "" if found.startswith("/") else reached
                    ahead += found.split("/")[::-1]
                else:
                    reached, mode = step, found if isinstance(found, int) else None
        return reached or "/", mode, links

    def look(self, path: str) -> int | str | None:
        """A link's target, or the mode of anything else."""
        if path not in self._looked:
            try:
                mode = os.lstat(path).st_mode
                self._looked[path] = os.readlink(path) if stat.S_ISLNK(mode) else mode
            except (OSError, ValueError):
                self._looked[path] = None
        return self._looked[path]

    def names(self, folder: str) -> set[str]:
        if folder not in self._listed:
            try:
                self._listed[folder] = {*os.listdir(folder)}
            except OSError:
                self._listed[folder] = set()
        return self._listed[folder]


def read(path: str, count: int, offset: int = 0) -> bytes:
    """Empty if it cannot be read."""
    try:
        with open(path, "rb", buffering=0) as file:
            return os.pread(file.fileno(), count, offset)
    except (OSError, OverflowError):
        return b""
