"""The folders that servers see as `{cache_dir}`: one for each runtime, version and version that fills it.

A new one may begin as a copy of an earlier release's. No folder is shared between releases, so nothing that
a release writes reaches the one that it is rolled back to. A server that reloads does take its folder into
another release, so no further start is given that one.
"""

import asyncio
import errno
import filecmp
import logging
import os
import shutil
import stat
from collections import Counter
from collections.abc import Collection
from contextlib import suppress
from hashlib import sha256
from itertools import chain, count
from math import inf
from pathlib import Path
from urllib.parse import quote, unquote

from weightline.agent import trees
from weightline.common.threads import in_thread
from weightline.policy.agent.layout import version_in
from weightline.records.machines import copy_folder
from weightline.records.names import model_of, version_of

log = logging.getLogger(__name__)

_DELETED = "@deleted-"
_FILLED_FROM = "~"
"""No version's name has this character."""
RELOADS = "~reloads"
"""Ends the name of the file, beside a folder, that lists the copies which its servers have reloaded."""


class Caches:
    """Makes, fills and trims one machine's cache folders.

    A server's writes cannot be capped, so the caches that are not in use are trimmed between starts.
    """

    def __init__(self, root: Path, cap_bytes: int) -> None:
        self.root = root
        self._cap_bytes = cap_bytes
        self._users: Counter[str] = Counter()
        self._doubted: set[str] = set()
        self._ancestors: dict[str, str] = {}
        self._disinherited: set[str] = set()
        self._turn = asyncio.Lock()

    def folder(self, runtime: str, version: str, filling: str | None = None) -> str:
        """What one release's cache version holds must not reach the release that it is rolled back to."""
        suffix = _FILLED_FROM + sha256(filling.encode()).hexdigest()[:12] if filling else ""
        return f"{self.root}/cache-of-{quote(runtime, safe='')}/{copy_folder(version)}{suffix}"

    async def unmixed(self, folder: str) -> str:
        """The folder, or what takes its place once a server has reloaded on it."""
        return (await in_thread("cache", _succession, folder))[-1][0]

    async def fit_for(self, heir: str, ancestor: str) -> str:
        """Of a folder and those that took its place, the one that a release may begin with a copy of.

        One that servers have reloaded on passes only to the newest release that wrote to it.
        """
        found = await in_thread("cache", _succession, ancestor)
        return next(folder for folder, newest in found if newest in (heir, None))

    def hold(self, folder: str) -> None:
        self._users[folder] += 1

    def release(self, folder: str) -> None:
        self._users -= Counter([folder])

    def doubt(self, folder: str) -> None:
        """A server ended before it was ready. It may have left a torn entry there, or have failed on one."""
        self._doubted.add(folder)
        self._disinherited.add(folder)

    def bequeath(self, ancestor: str, folder: str) -> None:
        """If `prepare` has to make the folder, it copies the ancestor, unless a server has failed on it."""
        if folder not in self._disinherited and ancestor not in self._doubted:
            self._ancestors[folder] = ancestor

    async def prepare(self, folder: str, contents: str | None) -> None:
        """Makes a folder that is held, and copies the files under `contents` into it. Raises OSError."""
        async with self._turn:
            if ancestor := self._ancestors.pop(folder, None):
                await in_thread("cache", self._inherit, Path(ancestor), Path(folder))
            await in_thread("cache", self._prepare, Path(folder), contents and Path(contents))

    async def trim(self) -> None:
        async with self._turn:
            doubted, self._doubted = self._doubted - self._users.keys(), self._doubted & self._users.keys()
            with suppress(OSError):
                await in_thread("cache", self._trim, set(self._users), doubted)

    def filled(self, inheriting: Collection[str] = ()) -> tuple[tuple[str, str], ...]:
        """`Report.caches`, given the runtimes whose caches are inherited. It blocks."""
        found = set()
        with suppress(OSError):
            for folder in self._folders():
                with suppress(OSError):
                    if not folder.name.startswith(_DELETED) and any(folder.iterdir()):
                        runtime = unquote(folder.parent.name.removeprefix("cache-of-"))
                        found.add((runtime, version_in(folder.name.partition(_FILLED_FROM)[0])))
        found |= {(runtime, model_of(version)) for runtime, version in found if runtime in inheriting}
        return tuple(sorted(found))

    def _folders(self) -> list[Path]:
        return [path for path in self.root.glob("cache-of-*/*") if not path.name.endswith(RELOADS)]

    def _inherit(self, ancestor: Path, folder: Path) -> None:
        if folder.exists() or not ancestor.exists():
            return
        # The next trim deletes what a failure or a crash leaves under this name.
        partial = folder.with_name(f"{_DELETED}{os.urandom(8).hex()}")
        try:
            _copy_untrusted(ancestor, partial, self._cap_bytes)
            partial.rename(folder)
        except OSError as error:
            log.warning("cannot copy the cache %s, so the next release begins with none: %s", ancestor, error)

    def _prepare(self, folder: Path, contents: Path | None) -> None:
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        folder.mkdir(parents=True, exist_ok=True)
        trees.open_up(str(folder))
        os.utime(folder)
        if contents:
            _fill(folder, contents)

    def _trim(self, in_use: set[str], doubted: set[str]) -> None:
        sizes = {folder: _disk_bytes(folder) for folder in self._folders()}
        room: float = self._cap_bytes
        # The newest that fit stay, so one that is over the cap by itself does not push the others out.
        for folder in sorted(sizes, key=lambda path: (str(path) not in in_use, -path.lstat().st_mtime)):
            if sizes[folder] <= room and not folder.name.startswith(_DELETED) and str(folder) not in doubted:
                room -= sizes[folder]
            elif str(folder) not in in_use:
                try:
                    # Moved aside first, so that a crash cannot leave half a cache to be used.
                    doomed = folder.rename(folder.with_name(f"{_DELETED}{os.urandom(8).hex()}"))
                    Path(f"{folder}{RELOADS}").unlink(missing_ok=True)
                    trees.remove(str(doomed))
                except OSError as error:
                    log.warning("cannot delete a cache, which stays on the disk: %s", error)


def _succession(first: str) -> list[tuple[str, str | None]]:
    """Each folder with the newest version that was reloaded on it, up to the first that has none."""
    found: list[tuple[str, str | None]] = []
    for number in count():
        folder = f"{first}{_FILLED_FROM}{number}" if number else first
        try:
            versions = dict.fromkeys(map(version_of, Path(folder + RELOADS).read_text("latin-1").split()))
        except (FileNotFoundError, NotADirectoryError):
            break
        found.append((folder, next(reversed(versions), "")))
    return [*found, (folder, None)]


def _fill(folder: Path, contents: Path) -> None:
    """Another server may be using the folder, so each file arrives whole."""
    for path, status in trees.walk(str(contents)):
        source, target, is_folder = contents / path, folder / path, stat.S_ISDIR(status.st_mode)
        if target.is_symlink() or (target.exists() and target.is_dir() != is_folder):
            # A server's symbolic link must not lead the agent's writes elsewhere.
            trees.remove(str(target))
        if is_folder:
            target.mkdir(exist_ok=True)
            trees.open_up(str(target))
        elif not (os.access(target, os.R_OK) and filecmp.cmp(source, target, shallow=False)):
            partial = target.with_name(f".partial-{os.urandom(8).hex()}")
            shutil.copyfile(source, partial)
            partial.chmod(status.st_mode & 0o755 | 0o200)
            partial.replace(target)


def _copy_untrusted(source: Path, target: Path, most_bytes: int) -> None:
    """A server may be changing the source, so no link is followed: it could lead to the agent's secrets."""
    for path, folders, files, parent in os.fwalk(source):
        if trees.is_too_deep(below := os.path.relpath(path, source)):
            raise OSError(errno.ENAMETOOLONG, "it is too deep")
        (target / below).mkdir()
        for name in (*folders, *files):
            copy = target / below / name
            with suppress(FileNotFoundError):
                mode = os.stat(name, dir_fd=parent, follow_symlinks=False).st_mode
                if stat.S_ISLNK(mode):
                    copy.symlink_to(os.readlink(name, dir_fd=parent))
                elif stat.S_ISREG(mode):
                    opened = os.open(name, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK, dir_fd=parent)
                    most_bytes -= _copy_file(opened, copy, most_bytes)


def _copy_file(opened: int, copy: Path, most_bytes: int) -> int:
    """Closes the file, and returns its size. It keeps the times, since build tools compare them."""
    with open(opened, "rb") as original, copy.open("xb") as written:
        status = os.fstat(opened)
        if (left := status.st_size) > most_bytes:
            raise OSError(errno.EFBIG, "it is larger than `cache_bytes`")
        while left and (sent := os.sendfile(written.fileno(), original.fileno(), None, left)):
            left -= sent
    copy.chmod(status.st_mode & 0o755 | 0o200)
    os.utime(copy, ns=(status.st_atime_ns, status.st_mtime_ns))
    return status.st_size


def _disk_bytes(folder: Path) -> float:
    """Infinite if a server has put a part of it out of sight, so that it goes as soon as it is idle."""
    total = 0
    for path, status in chain([("", folder.lstat())], trees.walk(str(folder), excused=lambda *_: True)):
        is_own_folder = stat.S_ISDIR(status.st_mode) and status.st_uid == os.geteuid()
        if is_own_folder and (trees.is_too_deep(path) or not os.access(folder / path, os.R_OK | os.X_OK)):
            return inf
        # An empty file still takes an inode and a place in its folder.
        total += max(512, 512 * status.st_blocks) if path else 0
    return total
