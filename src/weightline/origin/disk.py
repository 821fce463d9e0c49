"""The stand-in's objects: one ordinary file each, written once, and durable before anyone is told."""

import asyncio
import filecmp
import os
import re
import shutil
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from pathlib import Path

from weightline.common.files import sync

KEY = re.compile(r"\w[\w./-]{0,249}", re.ASCII)
_IOV_MAX = 1024


class Draft:
    """An object being written. The file closes with the last reference, so never under a worker thread."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.file = open(path, "xb", buffering=0)  # noqa: SIM115

    def __del__(self) -> None:
        if hasattr(self, "file"):
            self.file.close()

    def write(self, offset: int, pieces: Sequence[bytes]) -> None:
        for at in range(0, len(pieces), _IOV_MAX):
            batch = pieces[at : at + _IOV_MAX]
            size = sum(map(len, batch))
            if os.pwritev(self.file.fileno(), batch, offset) != size:
                raise OSError("the disk is full")
            offset += size

    def sync(self) -> None:
        os.fdatasync(self.file.fileno())

    def discard(self) -> None:
        self.path.unlink(missing_ok=True)


class ObjectFiles:
    def __init__(self, folder: Path) -> None:
        self._objects = folder / "objects"
        self._drafts = folder / "drafts"
        shutil.rmtree(self._drafts, ignore_errors=True)
        for made in (self._objects, self._drafts):
            made.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._keys = sorted(name.replace(",", "/") for name in os.listdir(self._objects))
        # What an earlier process linked but never acknowledged is about to be listed, and so counted on.
        for synced in (self._objects, folder, folder.parent):
            sync(synced)
        self._changes = 0
        self._synced_changes = 0
        self._syncing = asyncio.Lock()

    def path(self, key: str) -> str:
        return f"{self._objects}/{key.replace('/', ',')}"

    def has(self, key: str) -> bool:
        """Only once it is durable."""
        at = bisect_left(self._keys, key)
        return self._keys[at : at + 1] == [key]

    def list(self, prefix: str, after: str) -> Iterator[tuple[str, os.stat_result]]:
        for at in range(
            max(bisect_left(self._keys, prefix), bisect_right(self._keys, after)), len(self._keys)
        ):
            key = self._keys[at]
            if not key.startswith(prefix):
                return
            try:
                yield key, os.stat(self.path(key))
            except FileNotFoundError:
                continue

    def draft(self) -> Draft:
        return Draft(self._drafts / os.urandom(12).hex())

    async def keep(
        self, key: str, draft: Draft | None, tail: Sequence[bytes] = (), at: int = 0
    ) -> bool | None:
        """True if the object is new, None if it was there with the same bytes, False if with others."""
        outcome = await asyncio.to_thread(self._link, key, draft, tail, at)
        await self._sync()
        if not self.has(key):
            self._keys.insert(bisect_left(self._keys, key), key)
        return outcome

    def _link(self, key: str, draft: Draft | None, tail: Sequence[bytes], at: int) -> bool | None:
        draft = draft or self.draft()
        try:
            draft.write(at, tail)
            draft.sync()
            os.link(draft.path, self.path(key))
        except FileExistsError:
            return None if filecmp.cmp(draft.path, self.path(key), shallow=False) else False
        finally:
            draft.discard()
        return True

    async def delete(self, key: str) -> None:
        if self.has(key):
            del self._keys[bisect_left(self._keys, key)]
        await asyncio.to_thread(Path(self.path(key)).unlink, missing_ok=True)
        await self._sync()

    async def _sync(self) -> None:
        """One sync of the folder covers every change made before it began."""
        self._changes += 1
        mine = self._changes
        async with self._syncing:
            if self._synced_changes < mine:
                covered = self._changes
                await asyncio.to_thread(sync, self._objects)
                self._synced_changes = covered
