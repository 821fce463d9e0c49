"""The folders that servers see as `{cache_dir}`: one for each runtime and version."""

import asyncio
import filecmp
import os
import shutil
from collections import Counter
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote, unquote

from weightline.common.threads import in_thread
from weightline.records.machines import copy_folder

_DELETED = "@deleted-"


class Caches:
    """Makes, fills and trims one machine's cache folders.

    A server's writes cannot be capped, so the caches that are not in use are trimmed between starts.
    """

    def __init__(self, root: Path, cap_bytes: int) -> None:
        self.root = root
        self._cap_bytes = cap_bytes
        self._users: Counter[str] = Counter()
        self._turn = asyncio.Lock()

    def folder(self, runtime: str, version: str) -> str:
        return f"{self.root}/cache-of-{quote(runtime, safe='')}/{copy_folder(version)}"

    def hold(self, folder: str) -> None:
        self._users[folder] += 1

    def release(self, folder: str) -> None:
        self._users -= Counter([folder])

    async def prepare(self, folder: str, contents: str | None) -> None:
        """Makes a folder that is held, and copies the files under `contents` into it. Raises OSError."""
        async with self._turn:
            await in_thread("cache", self._prepare, Path(folder), contents and Path(contents))

    async def trim(self) -> None:
        async with self._turn:
            with suppress(OSError):
                await in_thread("cache", self._trim, set(self._users))

    def filled(self) -> tuple[tuple[str, str], ...]:
        """The runtime and version of each folder that has something in it. It blocks."""
        found = []
        with suppress(OSError):
            for folder in sorted(self.root.glob("cache-of-*/*")):
                if not folder.name.startswith(_DELETED) and any(folder.iterdir()):
                    runtime = unquote(folder.parent.name.removeprefix("cache-of-"))
                    found.append((runtime, folder.name.replace("+", "/").replace("@", ":")))
        return tuple(found)

    def _prepare(self, folder: Path, contents: Path | None) -> None:
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        folder.mkdir(parents=True, exist_ok=True)
        os.utime(folder)
        if contents:
            _fill(folder, contents)

    def _trim(self, in_use: set[str]) -> None:
        sizes = {folder: _disk_bytes(folder) for folder in self.root.glob("cache-of-*/*")}
        room = self._cap_bytes
        # The newest that fit stay, so one that is over the cap by itself does not push the others out.
        for folder in sorted(sizes, key=lambda path: (str(path) not in in_use, -path.stat().st_mtime)):
            if sizes[folder] <= room and not folder.name.startswith(_DELETED):
                room -= sizes[folder]
            elif str(folder) not in in_use:
                # Moved aside first, so that a crash cannot leave half a cache to be used.
                doomed = folder.rename(folder.with_name(f"{_DELETED}{os.urandom(8).hex()}"))
                shutil.rmtree(doomed, ignore_errors=True)


def _fill(folder: Path, contents: Path) -> None:
    """Another server may be using the folder, so each file arrives whole."""
    for source in sorted(contents.rglob("*")):
        target = folder / source.relative_to(contents)
        if target.is_symlink() or (target.exists() and target.is_dir() != source.is_dir()):
            # A server's symbolic link must not lead the agent's writes elsewhere.
            (shutil.rmtree if target.is_dir() and not target.is_symlink() else os.unlink)(target)
        if source.is_dir():
            target.mkdir(exist_ok=True)
        elif not (target.exists() and filecmp.cmp(source, target, shallow=False)):
            partial = target.with_name(f".partial-{os.urandom(8).hex()}")
            shutil.copyfile(source, partial)
            partial.chmod(source.stat().st_mode & 0o755 | 0o200)
            partial.replace(target)


def _disk_bytes(folder: Path) -> int:
    total = 0
    for parent, folders, files in os.walk(folder):
        for name in (*folders, *files):
            with suppress(OSError):
                # An empty file still takes an inode and a place in its folder.
                total += max(512, 512 * os.lstat(f"{parent}/{name}").st_blocks)
    return total
