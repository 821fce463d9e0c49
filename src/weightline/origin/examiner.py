"""Finding out whether the origin still has a file, and marking the copies that are damaged.

The mark is the one that a purge uses: no publisher or controller, of any release, counts on a marked copy.
So the origin itself knows which files are damaged, whichever versions share them and whatever the catalog
forgets. A marked copy counts as sound again only once it has been read and found right.
"""

import asyncio
from collections.abc import Collection, Sequence
from datetime import datetime

from weightline.common.chunks import HASH_BYTES, hash_chunks
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.copies import Copies, Place
from weightline.origin.layout import Kind, StoredCopy
from weightline.origin.tasks import in_parallel, together
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Damage

_FILES_AT_ONCE = 16
_RANGES_AT_ONCE = 4
_RANGE_BYTES = 8 * 1024 * 1024
_RANGE_S = 120.0


class Examiner:
    """Checks a version's files at the origin, by size or by content."""

    def __init__(self, bucket: Bucket, copies: Copies, may_mark: bool = True) -> None:
        self._may_mark = may_mark
        self._bucket = bucket
        self._copies = copies
        self._reading = asyncio.Semaphore(_RANGES_AT_ONCE)
        self._verdicts: dict[str, tuple[object, bool]] = {}
        """By the id of a doubtful copy: its ETag and date when it was last read, and whether it was right."""

    async def damage_in(
        self, files: Sequence[FileEntry], read: Collection[str] = (), closely: bool = False
    ) -> list[Damage]:
        """The files that have no sound copy. Sizes are compared, and bytes too for the SHA-256s in `read`.

        `closely` also checks each chunk list, and reads files of one chunk and those that were written again.
        """
        distinct = {file.sha256: file for file in reversed(files) if file.bytes}
        try:
            found = await self._copies.find(distinct)
        except Gone:
            found = {}

        async def examine(file: FileEntry) -> Damage | None:
            marked = True
            for copy in found.get(file.sha256, ()):
                if copy.digest == file.digest:
                    if await self._is_sound(copy, file.sha256 in read, closely):
                        return None
                    marked &= copy.marked or (self._may_mark and await self._mark(copy))
            return Damage(file.path, file.sha256, marked)

        damage = await in_parallel(examine, distinct.values(), _FILES_AT_ONCE)
        return sorted(filter(None, damage), key=lambda each: each.path)

    async def _is_sound(self, copy: StoredCopy, read: bool, closely: bool) -> bool:
        if copy.kind is Kind.INLINE and not (read or closely or copy.unfit):
            return True  # The listing has shown its size.
        try:
            place = await self._copies.place(copy)
            if closely and copy.kind is Kind.INLINE and not copy.unfit:
                return await self._reads_right(copy, place)
            head = asyncio.ensure_future(place.bucket.head(place.key, place.version))
            recorded_at = asyncio.ensure_future(self._recorded_at(copy)) if closely else None
            await together(*filter(None, (head, recorded_at)))
            meta = head.result()
            if meta["size"] != copy.bytes:
                return False
            # An upload writes the bytes no later than the record, and never writes either again.
            rewritten = (
                recorded_at and copy.kind is Kind.STORED and meta["last_modified"] > recorded_at.result()
            )
            if not (copy.unfit or rewritten):
                return not read or await self._reads_right(copy, place)
            stamp = meta["e_tag"], meta["last_modified"]
            if read or self._verdicts.get(copy.id, (None,))[0] != stamp:
                self._verdicts[copy.id] = stamp, await self._reads_right(copy, place)
            return self._verdicts[copy.id][1]
        except Gone:
            return False

    async def _recorded_at(self, copy: StoredCopy) -> datetime:
        """Raises Gone unless the copy's chunk list is intact."""
        head = asyncio.ensure_future(self._bucket.head(copy.key))
        await together(head, self._copies.record(copy))
        return head.result()["last_modified"]

    async def _reads_right(self, copy: StoredCopy, place: Place) -> bool:
        async def check(start: int) -> None:
            length = min(_RANGE_BYTES, copy.bytes - start)
            async with self._reading, asyncio.timeout(_RANGE_S):
                pieces = place.bucket.stream(place.key, start, length, copy.bytes, place.version, True)
                (data,) = [piece async for piece in pieces]
                hashes = await asyncio.to_thread(hash_chunks, data, copy.chunk_bytes)
            if not chunk_list.startswith(hashes, start // copy.chunk_bytes * HASH_BYTES):
                raise Gone("has wrong bytes")

        try:
            async with asyncio.timeout(_RANGE_S):
                chunk_list = (await self._copies.record(copy)).chunk_list
            await in_parallel(check, range(0, copy.bytes, _RANGE_BYTES), _RANGES_AT_ONCE)
        except Gone:
            return False
        except TimeoutError:
            message = f"{place.bucket.access.url} sends too slowly to be checked"
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message) from None
        return True

    async def _mark(self, copy: StoredCopy) -> bool:
        """Marks a copy as damaged, and says whether that worked.

        An origin that takes no writes must not keep the damage from being reported.
        """
        try:
            await self._bucket.put(copy.mark_key, b"")
        except (Gone, WeightlineError):
            return False
        return True
