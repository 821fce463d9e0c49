"""Finding out whether the origin still has a file, and marking the copies that are damaged.

The mark is the one that a purge uses: no publisher or controller, of any release, counts on a marked copy.
A marked copy counts as sound again only once it has been read and found right. So does any earlier copy of
a file whose damage is on record, since a backup of the origin may have been put back without the marks.
"""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from functools import partial
from typing import NamedTuple

from weightline.common.chunks import HASH_BYTES, Buffer, hash_chunks
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.checks import Ask, Checks, Haste
from weightline.origin.copies import Copies, Place
from weightline.origin.etags import is_as_recorded, missing_mark
from weightline.origin.glance import still_there
from weightline.origin.layout import Kind, Record, StoredCopy, new_id
from weightline.origin.read_window import ReadWindow
from weightline.origin.tasks import in_parallel, together
from weightline.records.limits import MAX_FILES
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Damage

_FILES_AT_ONCE, _LOOKS_AT_ONCE = 16, 48
_SOUND_REMEMBERED = 4 * MAX_FILES
_RANGE_BYTES = 8 * 1024 * 1024
_RANGE_S = 120.0
"""For a whole range, or for each piece of it once the origin has proved slower than that."""


Proved = set[tuple[object, int]]
"""The ranges of a file that were read right: the object as it was then, and the offset."""


_Stamp = tuple[str | None, datetime | None]
"""An object's ETag and date, as far as they are known."""


class _How(NamedTuple):
    ask: Ask
    closely: bool = False
    intact: Mapping[str, str] = {}
    """As the own origin has just seen it."""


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
        self.on_hashed: Callable[[int], Awaitable[None]] | None = None
        """Hears, in place of `on_read`, of the bytes that the own origin has read by itself."""
        self.checks = Checks(bucket)
        self.is_fetching: Callable[[], bool] = lambda: False
        """Whether this machine needs its link for a fetch."""
        self._may_mark = self.records_etags = may_mark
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
        self._read_wrong: set[str] = set()
        """The ids of the copies whose last read found wrong bytes, which a look may not show."""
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
        haste: Haste = Haste.USUAL,
    ) -> list[Damage]:
        """The files that have no sound copy. It raises `Unfinished` unless all the others are sound.

        Sizes are compared and one byte is fetched, and the SHA-256s in `read` are read in full. `closely`
        also checks each chunk list, and reads files of one chunk and those that were written again,
        but no other file in a bucket that checks itself.
        `known` is the damage on record, by SHA-256. A close read skips what is in `proved`, and adds to it.
        """
        distinct = {file.sha256: file for file in reversed(files) if file.bytes}
        ask, seen = (
            Ask(haste),
            await self.checks.look({*distinct}) if (closely or known) and distinct else None,
        )
        try:
            found, intact = seen or (await self._copies.find(distinct), {})
        except Gone:
            found, intact = {}, {}
        how = _How(ask, closely, intact)
        unknown: dict[str, WeightlineError] = {}

        async def examine(file: FileEntry) -> Damage | None:
            copies = [copy for copy in found.get(file.sha256, ()) if copy.digest == file.digest]
            try:
                if len(unknown) >= _FILES_AT_ONCE:  # The origin is away, and each file would wait for it.
                    raise next(iter(unknown.values()))
                doubt = (known or {}).get(file.sha256)
                ranges = proved.get(file.sha256, set())
                return await self._examine(file, copies, file.sha256 in read, doubt, ranges, how)
            except WeightlineError as error:
                unknown[file.sha256] = error
                return None

        width = _LOOKS_AT_ONCE if closely and not read else _FILES_AT_ONCE
        findings = await in_parallel(examine, distinct.values(), width)
        damage = sorted(filter(None, findings), key=lambda each: each.path)
        if unknown:
            raise Unfinished(next(iter(unknown.values())), unknown.keys(), damage)
        return damage

    async def missing_since(self, files: Sequence[FileEntry]) -> list[FileEntry]:
        """Those of them that are not where they were last found. It is far quicker than `damage_in`."""
        known = {file.sha256: self._sound[file.sha256] for file in files if file.sha256 in self._sound}
        there = await still_there(self._bucket, self._copies, known)
        return [file for file in files if file.bytes and file.sha256 not in there]

    async def need_no_read(self, files: Sequence[FileEntry]) -> bool:
        """Whether the last look found them all in buckets that check themselves."""
        copies = [self._sound.get(file.sha256) for file in files if file.bytes]
        return all([copy and (await self._copies.place(copy)).bucket.checks_itself for copy in copies])

    def were_hashed(self, files: Sequence[FileEntry], store: str) -> bool:
        """Whether the copies that the last look found were read back there, and are in no doubt."""
        copies = (self._sound.get(file.sha256) for file in files if file.bytes)
        return all(c and store in c.hashed_in and not (c.unfit or c.id in self._read_wrong) for c in copies)

    async def confirms(self, copy: StoredCopy, haste: Haste = Haste.USUAL) -> bool:
        """Reads one copy in full, and marks it if it is damaged."""
        is_sound = not copy.bytes or await self._is_sound(copy, True, False, set(), _How(Ask(haste)))
        if not is_sound and self._may_mark:
            await self._mark(copy)
        return is_sound

    async def _examine(
        self,
        file: FileEntry,
        copies: list[StoredCopy],
        read: bool,
        known: Damage | None,
        proved: Proved,
        how: _How,
    ) -> Damage | None:
        marked, trouble = True, None
        for copy in copies:
            doubted = known is not None and not (known.newest and copy.id > known.newest and not copy.unfit)
            try:
                if await self._is_sound(copy, read, doubted, proved, how):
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

    async def _is_sound(self, copy: StoredCopy, read: bool, doubted: bool, proved: Proved, how: _How) -> bool:
        try:
            if how.closely and copy.kind is Kind.LINKED:
                await self._copies.record(copy)
            place, is_suspect = await self._copies.place(copy), copy.unfit or doubted
            reads_right = partial(self._reads_right, copy, place, proved, how.ask)
            read &= not (how.closely and place.bucket.checks_itself)
            if copy.key in how.intact and copy.kind is Kind.INLINE:  # That look has read all of it.
                self._read_wrong.discard(copy.id)
                return True
            if copy.key in how.intact and not is_suspect:
                return not read or await reads_right((how.intact[copy.key], None))
            if copy.kind is Kind.INLINE and (read or how.closely) and not is_suspect:
                return await self._reads_right(copy, place, set(), how.ask)
            served = asyncio.ensure_future(self._check_served(copy, place))
            is_compared = how.closely and copy.kind is Kind.STORED and not read
            recorded = asyncio.ensure_future(self._dated_record(copy)) if is_compared else None
            await together(*filter(None, (served, recorded)))
            etag, written_at = stamp = served.result()
            if recorded:
                record, recorded_at = recorded.result()
                is_suspect |= not is_as_recorded(copy, record, etag, written_at > recorded_at)
            if not is_suspect:
                return not read or await reads_right(stamp)
            read_as, was_right = self._verdicts.get(copy.id, (None, False))
            if read or read_as != stamp or (doubted and was_right):
                self._verdicts[copy.id] = stamp, await reads_right(stamp)
            return self._verdicts[copy.id][1]
        except Gone:
            return False

    async def _check_served(self, copy: StoredCopy, place: Place) -> tuple[str | None, datetime]:
        """Returns its ETag and date."""
        meta = await self._copies.check_served(place, copy.bytes)
        await self.on_read(1)
        return meta["e_tag"], meta["last_modified"]

    async def _dated_record(self, copy: StoredCopy) -> tuple[Record, datetime]:
        """Raises Gone unless the copy's chunk list is intact."""
        content, written_at = await self._bucket.get_dated(copy.key)
        if (record := Record.read(copy.digest, content)) is None:
            raise Gone("has a damaged chunk list")
        return record, written_at

    async def _reads_right(
        self, copy: StoredCopy, place: Place, done: Proved, ask: Ask, stamp: _Stamp = (None, None)
    ) -> bool:
        """Raises Gone for what is missing, which unlike wrong bytes may be back at the next look."""
        state = copy.id, stamp

        def unread() -> Iterator[int]:
            return (start for start in range(0, copy.bytes, _RANGE_BYTES) if (state, start) not in done)

        def compare(hashes: bytes, start: int) -> None:
            if not chunk_list.startswith(hashes, start // copy.chunk_bytes * HASH_BYTES):
                raise _WrongBytes

        async def have_hashed(start: int) -> None:
            """It leaves the rest unread if the store does not hash."""
            while start < copy.bytes:
                async with asyncio.timeout(_RANGE_S):
                    if not (hashes := await self.checks.hashes(place.key, copy, start, ask)):
                        return
                compare(hashes, start)
                stop = min(start + len(hashes) // HASH_BYTES * copy.chunk_bytes, copy.bytes)
                begun = range(start - start % _RANGE_BYTES, stop, _RANGE_BYTES)
                done.update((state, each) for each in begun if min(each + _RANGE_BYTES, copy.bytes) <= stop)
                await (self.on_hashed or self.on_read)(stop - start)
                start = stop

        async def check(start: int) -> None:
            length = min(_RANGE_BYTES, copy.bytes - start)
            async with self._reading[place.bucket.access.url].turn(length, ask.haste is Haste.START):
                data = await self._read_range(place, start, length, copy.bytes)
                hashes = await asyncio.to_thread(hash_chunks, data, copy.chunk_bytes)
            compare(hashes, start)
            done.add((state, start))

        try:
            async with asyncio.timeout(_RANGE_S):
                chunk_list = (record := await self._copies.record(copy)).chunk_list
            if place.bucket is self._bucket:
                await have_hashed(next(unread(), copy.bytes))
            await in_parallel(check, unread(), self._ranges_at_once)
        except _WrongBytes:
            self._read_wrong.add(copy.id)
            return False
        except TimeoutError:
            message = f"{place.bucket.access.url} sends too slowly to be checked"
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message) from None
        except WeightlineError:
            # A reply that breaks off says nothing of why. The next one may.
            await self._check_served(copy, place)
            raise
        self._read_wrong.discard(copy.id)
        if self.records_etags and copy.kind is Kind.STORED and (mark := missing_mark(copy, record, stamp[0])):
            with suppress(Gone, WeightlineError):  # That costs only another read.
                await self._bucket.put(mark, b"")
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
