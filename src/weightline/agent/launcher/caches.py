"""The folders that servers see as `{cache_dir}`: one for each team, runtime, version and filling version.

A new one may begin as a copy of an earlier release's. No folder is shared between releases, so nothing that
a release writes reaches the one that it is rolled back to. A server that reloads does take its folder into
another release, so no further start is given what it writes there. Nor is any given a folder that was
written to by a process that ended unready or unseen. Both show as a difference from the folder's seal.
"""

import asyncio
import errno
import filecmp
import logging
import os
import re
import shutil
import stat
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field
from hashlib import sha256
from itertools import chain, count
from math import inf
from pathlib import Path
from urllib.parse import quote, unquote

from weightline.agent import trees
from weightline.agent.launcher import cache_seals
from weightline.common.threads import in_thread
from weightline.policy.agent.layout import version_in
from weightline.records.machines import copy_folder
from weightline.records.names import model_of

log = logging.getLogger(__name__)

_DELETED = "@deleted-"
_FILLED_FROM = "~"
"""No version's name has this character."""
_OWN_NAME = re.compile(rf"{_DELETED}[0-9a-f]{{16}}|[\w.+-]+@[\w.-]+({_FILLED_FROM}[0-9a-f]+)*")
"""Other programs may keep their files under the same root."""


@dataclass
class _Use:
    """What this agent knows of a folder."""

    servers: dict[str, bool] = field(default_factory=dict)
    """By start, with whether each has been ready."""
    reloads: set[str] = field(default_factory=set)
    """The versions that servers have reloaded on it."""
    is_vouched_for: bool = False
    """It was found whole, and nothing can have torn it since."""
    faults: int = 0
    """How many servers have ended on it before they were ready."""
    is_doubted: bool = False
    seal: str | None = None


class Caches:
    """Makes, fills and trims one machine's cache folders.

    A server's writes cannot be capped, so the caches that are not in use are trimmed between starts.
    """

    def __init__(self, root: Path, cap_bytes: int) -> None:
        self.root = root
        self._cap_bytes = cap_bytes
        self._uses: defaultdict[str, _Use] = defaultdict(_Use)
        self._disinherited: set[str] = set()
        self._turn = asyncio.Lock()

    def folder(self, runtime: str, version: str, filling: str | None = None, team: str = "") -> str:
        """What one release's cache version holds must not reach the release that it is rolled back to."""
        key = f"{filling}\t{team}" if team else filling
        suffix = _FILLED_FROM + sha256(key.encode()).hexdigest()[:12] if key else ""
        return f"{self.root}/cache-of-{quote(runtime, safe='')}/{copy_folder(version)}{suffix}"

    async def prepare(
        self,
        start_id: str,
        first: str,
        version: str,
        ancestor: str | None,
        contents: str | None,
        shared: Path | None = None,
    ) -> str:
        """Makes and holds the folder, or one that takes its place, and returns that. Raises OSError.

        A new one is `shared`, which is moved. Else it begins as a copy of the ancestor, unless a server has
        failed on such a copy. The files under `contents` are then copied into it.
        """
        async with self._turn:
            found = await in_thread("cache", _succession, first)
            if not (folder := await self._first_fit(found, None)):
                names = (f"{first}{_FILLED_FROM}{number}" if number else first for number in count())
                folder = next(name for name in names if name not in found)
                self._uses[folder] = _Use(is_vouched_for=True)
                older = await in_thread("cache", _succession, ancestor) if ancestor else []
                if shared:
                    await in_thread("cache", _move, shared, Path(folder))
                elif not self._has_failed_on(first) and (source := await self._first_fit(older, version)):
                    await in_thread("cache", self._inherit, Path(source), Path(folder))
            self.hold(start_id, folder, False)
            await in_thread("cache", self._prepare, Path(folder), contents and Path(contents))
            return folder

    async def is_unmade(self, first: str) -> bool:
        """Whether no server has run on it, and none has failed on one that was made before."""
        found = await in_thread("cache", _succession, first)
        return not (found or self._has_failed_on(first))

    async def seal_to_share(self, folder: str) -> str | None:
        """Its seal, if it is whole now and no other release has been loaded on it."""
        await self.seal(folder)
        async with self._turn:
            use = self._uses[folder]
            return (
                use.seal if not (use.reloads or use.is_doubted) and await self._is_as_sealed(folder) else None
            )

    def hold(self, start_id: str, folder: str, has_been_ready: bool) -> None:
        self._uses[folder].servers[start_id] = has_been_ready

    def release(self, start_id: str) -> None:
        for use in self._uses.values():
            use.servers.pop(start_id, None)

    def reloads(self, folder: str, version: str) -> None:
        if len(versions := self._uses[folder].reloads) < 2:  # More would change nothing.
            versions.add(version)

    def reloaded_on(self, folder: str) -> tuple[str, ...]:
        return tuple(sorted(self._uses[folder].reloads))

    def cut_short(self, folder: str, has_failed: bool) -> None:
        """A server ended before it was ready. It may have left a torn entry there, or have failed on one."""
        use = self._uses[folder]
        use.is_vouched_for, use.faults = False, use.faults + 1
        if has_failed:
            use.is_doubted = True
            self._disinherited.add(folder)

    async def seal(self, folder: str) -> None:
        """Records that it is whole, if it is. Without that, it lasts only as long as this agent."""
        with suppress(OSError):
            async with self._turn:
                if not (await self._is_whole(folder) and self._is_at_rest(use := self._uses[folder])):
                    return
                seal = use.seal = await in_thread("cache", cache_seals.fingerprint, folder)
            if seal != await in_thread("cache", cache_seals.read, folder):
                await in_thread("cache-sync", cache_seals.sync, folder)
            async with self._turn:
                if self._uses.get(folder) is use and use.seal == seal and not use.is_doubted:
                    await in_thread("cache", cache_seals.write, folder, seal)
                    if not (use.is_vouched_for and all(use.servers.values())):
                        await in_thread("cache", cache_seals.mark_opened, folder)

    async def trim(self) -> None:
        async with self._turn:
            with suppress(OSError):
                unfit = set()
                for folder in map(str, await in_thread("cache", self._folders)):
                    if self._uses[folder].is_doubted or not await self._is_whole(folder):
                        unfit.add(folder)
                in_use = {folder for folder, use in self._uses.items() if use.servers}
                await in_thread("cache", self._trim, in_use, unfit)
                for gone in self._uses.keys() - in_use - {*map(str, await in_thread("cache", self._folders))}:
                    del self._uses[gone]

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

    def _has_failed_on(self, first: str) -> bool:
        return any(_succeeds(each, first) for each in self._disinherited)

    @staticmethod
    def _is_at_rest(use: _Use) -> bool:
        return all(use.servers.values()) and not (use.reloads or use.is_doubted)

    async def _first_fit(self, folders: list[str], heir: str | None) -> str | None:
        """For a further start of its own version, or else to be copied for the heir."""
        for folder in folders:
            if not await self._is_whole(folder):
                continue
            use = self._uses[folder]
            if heir:
                is_barred = use.is_doubted or not (
                    all(use.servers.values()) or await self._is_as_sealed(folder)
                )
            else:
                is_barred = bool(use.reloads) if use.servers else use.is_doubted
            if not is_barred and (use.reloads <= {heir} or await self._is_as_sealed(folder)):
                return folder
        return None

    async def _is_whole(self, folder: str) -> bool:
        use = self._uses[folder]
        if not use.is_vouched_for:
            faults = use.faults
            # Servers that were ready have run on it since its seal, so the power has not been cut.
            is_kept = not faults and any(use.servers.values())
            is_kept = is_kept and await in_thread("cache", cache_seals.is_unopened, folder)
            use.is_vouched_for = (is_kept or await self._is_as_sealed(folder)) and faults == use.faults
        return use.is_vouched_for

    async def _is_as_sealed(self, folder: str) -> bool:
        seal = self._uses[folder].seal or await in_thread("cache", cache_seals.read, folder)
        return await in_thread("cache", cache_seals.fingerprint, folder) in (seal, cache_seals.EMPTY)

    def _folders(self) -> list[Path]:
        return [
            path
            for path in self.root.glob("cache-of-*/*")
            if _OWN_NAME.fullmatch(path.name) and path.is_dir()
        ]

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
        cache_seals.mark_opened(str(folder))
        trees.open_up(str(folder))
        os.utime(folder)
        if contents:
            _fill(folder, contents)

    def _trim(self, in_use: set[str], unfit: set[str]) -> None:
        for name in unfit:
            cache_seals.remove(name)
        sizes = {folder: _disk_bytes(folder) for folder in self._folders()}
        room: float = self._cap_bytes
        # The newest that fit stay, so one that is over the cap by itself does not push the others out.
        for folder in sorted(sizes, key=lambda path: (str(path) not in in_use, -path.lstat().st_mtime)):
            if sizes[folder] <= room and not folder.name.startswith(_DELETED) and str(folder) not in unfit:
                room -= sizes[folder]
            elif str(folder) not in in_use:
                try:
                    # Moved aside first, so that a crash cannot leave half a cache to be used.
                    doomed = folder.rename(folder.with_name(f"{_DELETED}{os.urandom(8).hex()}"))
                    cache_seals.remove(str(folder))
                    trees.remove(str(doomed))
                except OSError as error:
                    log.warning("cannot delete a cache, which stays on the disk: %s", error)


def _succession(first: str) -> list[str]:
    """The folder and those that have taken its place, as far as they exist."""
    return sorted(folder for folder in map(str, Path(first).parent.glob("*")) if _succeeds(folder, first))


def _succeeds(folder: str, first: str) -> bool:
    return bool(re.fullmatch(rf"{re.escape(first)}({_FILLED_FROM}\d{{1,6}})?", folder))


def _move(shared: Path, folder: Path) -> None:
    folder.parent.mkdir(exist_ok=True)
    shared.rename(folder)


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
    for below, names, parent in trees.walk_opened(str(source)):
        (target / below).mkdir()
        for name in names:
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
