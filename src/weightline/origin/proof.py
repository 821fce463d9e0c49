"""Proving that the origin has files, before what may be their last other copy is given up."""

import asyncio
import math
import time
from collections.abc import Sequence

from weightline.origin.examiner import Examiner, Unfinished
from weightline.records.manifests import FileEntry
from weightline.records.versions import Damage

REREAD_BYTES_PER_S = 10_000_000
"""A read counts for a second for each so many bytes of it, which is four hours for 140 GB."""
LOOK_AGAIN_AFTER_S = 1.0


class Prover:
    """Reads every byte at the origin, since rot shows in no other way. One read runs at a time."""

    def __init__(self, examiner: Examiner, reads_age: bool = True) -> None:
        self._examiner = examiner
        self._reads_age = reads_age
        self._turn = asyncio.Lock()
        self._counts_until: dict[str, float] = {}
        """By SHA-256."""

    async def look(self, files: Sequence[FileEntry]) -> list[Damage]:
        """The damage that shows without reading large files. Finding none proves nothing."""
        return await self._damage_in(files, set())

    async def damage_in(self, files: Sequence[FileEntry]) -> list[Damage]:
        """If there is none, every file has lately been read right, and is still there just now."""
        asked_at = time.monotonic()
        if all(asked_at < self._counts_until.get(file.sha256, 0.0) for file in files):
            return await self.look(files)
        async with self._turn:
            began_at = time.monotonic()
            lasting = {sha256: at for sha256, at in self._counts_until.items() if began_at < at}
            unread = {file.sha256 for file in files} - lasting.keys()
            try:
                damage = await self._damage_in(files, unread)
            finally:
                # Reads do not age during others, or several slow ones could never all count at once.
                ended_at = time.monotonic()
                self._counts_until = {sha256: at + ended_at - began_at for sha256, at in lasting.items()}
            if damage:
                return damage
            counts_s = sum(file.bytes for file in files) / REREAD_BYTES_PER_S if self._reads_age else math.inf
            self._counts_until |= dict.fromkeys(unread, ended_at + counts_s)
        return await self.look(files) if ended_at - asked_at > LOOK_AGAIN_AFTER_S else []

    async def _damage_in(self, files: Sequence[FileEntry], read: set[str]) -> list[Damage]:
        try:
            return await self._examiner.damage_in(files, read, closely=True)
        except Unfinished as unfinished:
            if not unfinished.damage:
                raise
            return unfinished.damage
