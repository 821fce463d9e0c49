"""Finding out whether the origin still has a file, and marking the copies that are damaged.

The mark is the one that a purge uses: no publisher or controller, of any release, counts on a marked copy.
A marked copy counts as sound again only once it has been read and found right. So does any earlier copy of
a file whose damage is on record, since a backup of the origin may have been put back without the marks.
"""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from functools import partial

from weightline.common.chunks import HASH_BYTES, Buffer, hash_chunks
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.copies import Copies, Place
from weightline.origin.glance import still_there
from weightline.origin.layout import Kind, StoredCopy, new_id
from weightline.origin.read_window import ReadWindow
from weightline.origin.tasks import in_parallel, together
from weightline.records.limits import MAX_FILES
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Damage

_FILES_AT_ONCE = 16
_SOUND_REMEMBERED = 4 * MAX_FILES
_RANGE_BYTES = 8 * 1024 * 1024
_RANGE_S = 120.0
"""For a whole range, or for each piece of it once the origin has proved slower than that."""


Proved = set[tuple[object, int]]
"""The ranges of a file that were read right: the object as it was then, and the offset."""


class _WrongBytes(Exception):
    pass


class Unfinished(WeightlineError):
    """Some files could not be looked at, so they are neither sound nor damaged."""

    def __init__(self, cause: WeightlineError, unknown: Collection[str], damage: list[Damage]) -> None:
        super().__init__(cause.reason.code, cause.reason.message)
        self.unknown = unknown
        """SHA-256s."""
        self.damage = damage
        """What was found in the other files."""


class Examiner:
    """Checks a version's files at the origin, by size or by content."""

    def __init__(
        self, bucket: Bucket, copies: Copies, may_mark: bool = True, ranges_at_once: int = 4
    ) -> None:
        self.on_read: Callable[[int], Awaitable[None]] = lambda count: asyncio.sleep(0)
        self.is_fetching: Callable[[], bool] = lambda: False
        """Whether this machine needs its link for a fetch."""
        self._may_mark = may_mark
        self._bucket = bucket
        self._copies = copies
        self._ranges_at_once = ranges_at_once
        self._reading = defaultdict[str, ReadWindow](
            lambda: ReadWindow(_RANGE_BYTES, ranges_at_once, self.is_fetching)
        )
        """By URL, so that a slow bucket holds up no other."""
        self.linked_in: dict[str, str] = {}
        """By SHA-256: the bucket in which a file that was published in place was last found sound."""
        self._sound = OrderedDict[str, StoredCopy]()
        """By SHA-256: the copy that was last found sound."""
        self._is_slow = False
        self._verdicts: dict[str, tuple[object, bool]] = {}
        """By the id of a doubtful copy: its ETag and date when it was last read, and whether it was right."""

    async def damage_in(
        self,
        files: Sequence[FileEntry],
        read: Collection[str] = (),
        closely: bool = False,
        known: Mapping[str, Damage] | None = None,
        proved: Mapping[str, Proved] = {},
    ) -> list[Damage]:
        """The files that have no sound copy. It raises `Unfinished` unless all the others are sound.

        Sizes are compared and one byte is fetched, and the SHA-256s in `read` are read in full. `closely`
        also checks each chunk list, and reads files of one chunk and those that were written again.
        `known` is the damage on record, by SHA-256. A close read skips what is in `proved`, and adds to it.
        """
        distinct = {file.sha256: file for file in reversed(files) if file.bytes}
        try:
            found = await self._copies.find(distinct)
        except Gone:
            found = {}
        unknown: dict[str, WeightlineError] = {}

        async def examine(file: FileEntry) -> Damage | None:
            copies = [copy for copy in found.get(file.sha256, ()) if copy.digest == file.digest]
            try:
                if len(unknown) >= _FILES_AT_ONCE:  # The origin is away, and each file would wait for it.
                    raise next(iter(unknown.values()))
                doubt = (known or {}).get(file.sha256)
                ranges = proved.get(file.sha256, set())
                return await self._examine(file, copies, file.sha256 in read, closely, doubt, ranges)
            except WeightlineError as error:
                unknown[file.sha256] = error
                return None

        findings = await in_parallel(examine, distinct.values(), _FILES_AT_ONCE)
        damage = sorted(filter(None, findings), key=lambda each: each.path)
        if unknown:
            raise Unfinished(next(iter(unknown.values())), unknown.keys(), damage)
        return damage

    async def missing_since(self, files: Sequence[FileEntry]) -> list[FileEntry]:
        """Those of them that are not where they were last found. It is far quicker than `damage_in`."""
        known = {file.sha256: self._sound[file.sha256] for file in files if file.sha256 in self._sound}
        there = await still_there(self._bucket, self._copies, known)
        return [file for file in files if file.bytes and file.sha256 not in there]

    async def confirms(self, copy: StoredCopy) -> bool:
        """Reads one copy in full, and marks it if it is damaged."""
        is_sound = not copy.bytes or await self._is_sound(copy, True, False, False, set())
        if not is_sound and self._may_mark:
            await self._mark(copy)
        return is_sound

    async def _examine(
        self,
        file: FileEntry,
        copies: list[StoredCopy],
        read: bool,
        closely: bool,
        known: Damage | None,
        proved: Proved,
    ) -> Damage | None:
        marked, trouble = True, None
        for copy in copies:
            doubted = known is not None and not (known.newest and copy.id > known.newest and not copy.unfit)
            try:
                if await self._is_sound(copy, read, closely, doubted, proved):
                    self._sound[file.sha256] = copy
                    self._sound.move_to_end(file.sha256)
                    if len(self._sound) > _SOUND_REMEMBERED:
                        self._sound.popitem(last=False)
                    self.linked_in.pop(file.sha256, None)
                    if copy.kind is Kind.LINKED:
                        self.linked_in[file.sha256] = (await self._copies.place(copy)).bucket.access.url
                    return None
            except WeightlineError as error:
                trouble = error
            else:
                marked &= copy.marked or (self._may_mark and await self._mark(copy))
        if trouble:
            raise trouble
        newest = max([(known and known.newest) or new_id(), *(copy.id for copy in copies)])
        return Damage(file.path, file.sha256, marked, newest)

    async def _is_sound(
        self, copy: StoredCopy, read: bool, closely: bool, doubted: bool, proved: Proved
    ) -> bool:
        try:
            place = await self._copies.place(copy)
            if copy.kind is Kind.INLINE and (read or closely) and not (copy.unfit or doubted):
                return await self._reads_right(copy, place)
            await self._check_served(copy, place)
            if not (copy.unfit or doubted or closely):
                return not read or await self._reads_right(copy, place)
            head = asyncio.ensure_future(place.bucket.head(place.key, place.version))
            recorded_at = asyncio.ensure_future(self._recorded_at(copy)) if closely else None
            await together(*filter(None, (head, recorded_at)))
            meta = head.result()
            # An upload writes each once. Only a small file's bytes may land later, which costs one read.
            rewritten = (
                recorded_at and copy.kind is Kind.STORED and meta["last_modified"] > recorded_at.result()
            )
            stamp = meta["e_tag"], meta["last_modified"]
            reads_right = partial(self._reads_right, copy, place, proved, (copy.id, stamp))
            if not (copy.unfit or doubted or rewritten):
                return not read or await reads_right()
            read_as, was_right = self._verdicts.get(copy.id, (None, False))
            if read or read_as != stamp or (doubted and was_right):
                self._verdicts[copy.id] = stamp, await reads_right()
            return self._verdicts[copy.id][1]
        except Gone:
            return False

    async def _check_served(self, copy: StoredCopy, place: Place) -> None:
        await self._copies.check_served(place, copy.bytes)
        await self.on_read(1)

    async def _recorded_at(self, copy: StoredCopy) -> datetime:
        """Raises Gone unless the copy's chunk list is intact."""
        head = asyncio.ensure_future(self._bucket.head(copy.key))
        await together(head, self._copies.record(copy))
        return head.result()["last_modified"]

    async def _reads_right(
        self, copy: StoredCopy, place: Place, proved: Proved | None = None, state: object = None
    ) -> bool:
        """Raises Gone for what is missing, which unlike wrong bytes may be back at the next look."""
        done = set() if proved is None else proved

        async def check(start: int) -> None:
            length = min(_RANGE_BYTES, copy.bytes - start)
            async with self._reading[place.bucket.access.url].turn(length):
                data = await self._read_range(place, start, length, copy.bytes)
                hashes = await asyncio.to_thread(hash_chunks, data, copy.chunk_bytes)
            if not chunk_list.startswith(hashes, start // copy.chunk_bytes * HASH_BYTES):
                raise _WrongBytes
            done.add((state, start))

        try:
            async with asyncio.timeout(_RANGE_S):
                chunk_list = (await self._copies.record(copy)).chunk_list
            starts = (start for start in range(0, copy.bytes, _RANGE_BYTES) if (state, start) not in done)
            await in_parallel(check, starts, self._ranges_at_once)
        except _WrongBytes:
            return False
        except TimeoutError:
            message = f"{place.bucket.access.url} sends too slowly to be checked"
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message) from None
        except WeightlineError:
            # A reply that breaks off says nothing of why. The next one may.
            await self._check_served(copy, place)
            raise
        return True

    async def _read_range(self, place: Place, start: int, length: int, size: int) -> Buffer:
        """Pieces show that a slow range moves, but cost a copy."""
        stream = partial(place.bucket.stream, place.key, start, length, size, place.version)
        if not self._is_slow:
            with suppress(TimeoutError):
                async with asyncio.timeout(_RANGE_S):
                    (whole,) = [piece async for piece in stream(at_once=True)]
                await self.on_read(length)
                return whole
        self._is_slow, data, clock = True, bytearray(), asyncio.get_running_loop().time
        began_at = clock()
        async with asyncio.timeout(_RANGE_S) as limit:
            async for piece in stream():
                data += piece
                await self.on_read(len(piece))
                limit.reschedule(clock() + _RANGE_S)
        if length == _RANGE_BYTES and clock() < began_at + _RANGE_S / 4:
            self._is_slow = False
        return data

    async def _mark(self, copy: StoredCopy) -> bool:
        """Marks a copy as damaged, and says whether that worked.

        An origin that takes no writes must not keep the damage from being reported.
        """
        try:
            await self._bucket.put(copy.mark_key, b"")
        except (Gone, WeightlineError):
            return False
        return True
