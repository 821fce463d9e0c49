"""Getting files into the origin, unless they are there."""

import asyncio
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator, Sequence
from contextlib import aclosing, nullcontext, suppress
from functools import partial
from typing import Protocol, TypeVar

import msgspec

from weightline.common.chunks import MAX_CHUNK_BYTES, Buffer, chunk_bytes_for, digest_of
from weightline.common.waiting import within
from weightline.origin import layout
from weightline.origin.errors import Denied, Gone, Passing, TooSlow
from weightline.origin.examiner import Examiner
from weightline.origin.layout import Kind, ObjectLink, Record, StoredCopy
from weightline.origin.listing import exists
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel, together
from weightline.publish.hashing import Hasher, Hashes, hash_whole
from weightline.publish.hints import Hints
from weightline.publish.sources.base import Source, SourceFile, bad_file
from weightline.publish.tee import Tee
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, WeightlineError

T = TypeVar("T")

SMALL_BYTES = 1024 * 1024
"""Small files are hashed first and looked up together. A local one counts as small up to a whole part."""
PART_BYTES = 8 * 1024 * 1024
_MAX_PARTS = 9_000
_BATCHES_AT_ONCE = 4
_BATCH_BYTES = 16 * 1024 * 1024
_LARGE_AT_ONCE = 8
_PARTS_AT_ONCE = 12
_ATTEMPTS = 5
_CLEAN_UP_S = 5.0
_SILENCE_S = 120.0
_SLOWEST_CHECK_BYTES_PER_S = 10e6
"""The own origin reads a publisher's file before it accepts the record, and is silent meanwhile."""


class Companion(Protocol):
    """Further work on large files, which shares the one pass over their bytes."""

    def tap(self, file: SourceFile, parts: AsyncGenerator[Buffer]) -> AsyncGenerator[Buffer]:
        """Yields the same parts. A pass may be cut short, and then begun again."""

    async def stored(self, entry: FileEntry, chunk_list: bytes) -> None:
        """Follows a whole pass."""


class Storing:
    """One attempt at one version's files."""

    def __init__(
        self,
        source: Source,
        stores: Stores,
        on_bytes: Callable[[str, int], None],
        *,
        in_place: bool,
        repair: bool,
        companion: Companion | None = None,
    ) -> None:
        self._source, origin = source, stores.origin
        self._bucket = origin.bucket
        self._uploads = Tee(stores)
        self._copies = origin.copies
        self._hints = Hints(origin)
        self._examiner = Examiner(origin.bucket, origin.copies, ranges_at_once=_PARTS_AT_ONCE)
        self._tell_of_bytes = on_bytes
        self._moved_at = time.monotonic()
        self._in_place = in_place
        self._repair = repair
        self._companion = companion
        self._width = 2
        self._alone = asyncio.Lock()
        self._copy_of: dict[str, StoredCopy] = {}

    async def store(self, files: Sequence[SourceFile]) -> list[FileEntry]:
        limit = PART_BYTES if self._source.local else SMALL_BYTES
        large = sorted((file for file in files if file.bytes > limit), key=lambda file: -file.bytes)
        small = [file for file in files if file.bytes <= limit]
        self._width = max(2, _PARTS_AT_ONCE // max(1, len(large)))
        await together(
            in_parallel(partial(self._persist, self._store_large), large, _LARGE_AT_ONCE),
            in_parallel(partial(self._persist, self._store_small), _batches(small), _BATCHES_AT_ONCE),
        )
        return [self._copy_of[file.path].entry(file.path) for file in files]

    async def _persist(self, store: Callable[[T], Awaitable[None]], item: T) -> None:
        """Requests are retried one by one further down. This is for faults that end a whole file's upload."""
        attempt = 0
        while True:
            attempt += 1
            crowded = self._width > 1
            try:
                async with nullcontext() if crowded else self._alone:
                    return await store(item)
            except TooSlow:
                # The link may be too narrow to carry so many parts in time, so they now go one by one.
                self._width = 1
                if not crowded:
                    raise
                await self._await_origin()
            except (Gone, Passing) as error:
                if attempt < _ATTEMPTS:
                    await asyncio.sleep(0.1 * 2**attempt)
                    continue
                if isinstance(error, Passing):
                    raise
                message = "the origin keeps answering 404; check its URL and bucket"
                raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message) from None

    async def _await_origin(self) -> None:
        """Tells a narrow link from an origin that is silent, with which another attempt would be in vain."""
        try:
            async with asyncio.timeout(max(_CLEAN_UP_S, self._moved_at + _SILENCE_S - time.monotonic())):
                await exists(self._bucket, layout.WITNESS)
        except TimeoutError:
            message = f"cannot use {self._bucket.access.url}: it does not answer"
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message) from None

    def _on_bytes(self, path: str, done: int) -> None:
        self._moved_at = time.monotonic()
        self._tell_of_bytes(path, done)

    async def hash(self, file: SourceFile, companion: Companion | None = None) -> Hashes:
        hasher = Hasher(file.bytes, lambda done: self._on_bytes(file.path, done))
        async with aclosing(hasher.tap(self._read(file, PART_BYTES, companion))) as parts:
            async for _ in parts:
                pass
        return _as_stated(file, await hasher.result())

    def _read(self, file: SourceFile, part_bytes: int, companion: Companion | None) -> AsyncGenerator[Buffer]:
        parts = self._source.parts(file, part_bytes, ahead=2 if self._source.local else self._width)
        return companion.tap(file, parts) if companion else parts

    async def _store_small(self, files: list[SourceFile]) -> None:
        contents = await self._source.read_whole(files)
        hashed = await asyncio.to_thread(lambda: [hash_whole(data) for data in contents])
        alike: dict[str, list[int]] = {}
        for index, (file, hashes) in enumerate(zip(files, hashed, strict=True)):
            alike.setdefault(_as_stated(file, hashes).sha256, []).append(index)
        found = await self._copies.find(alike, surely=False)

        async def store_one(sha256: str) -> None:
            first = alike[sha256][0]
            copy = await self._reusable(found[sha256]) or await self._put_whole(
                contents[first], hashed[first]
            )
            for index in alike[sha256]:
                self._finish(files[index], copy)

        await in_parallel(store_one, alike, 32 if self._width > 1 else 1)

    async def _put_whole(self, data: Buffer, hashes: Hashes) -> StoredCopy:
        size = len(data)
        if size <= chunk_bytes_for(size):
            copy = StoredCopy(
                hashes.sha256,
                Kind.INLINE,
                layout.new_id(),
                size,
                chunk_bytes_for(size),
                hashes.chunk_list.hex(),
            )
            await self._uploads.put(copy.key, data)
            return copy
        copy_id = layout.new_id()
        # In this order, since an examination takes a record with no data for a lost copy.
        etags = await self._uploads.put(layout.data_key(copy_id), data)
        return await self._put_record(copy_id, size, hashes, etags=etags)

    async def _store_large(self, file: SourceFile) -> None:
        fingerprint = await self._source.fingerprint(file)
        hint = self._hints.key_for(fingerprint) if fingerprint else None
        link = await self._source.link(file) if self._in_place else None
        if (copy := await self._recognise(file, hint, link)) is None:
            if link:
                hashes = await self.hash(file, self._companion)
                copy = await self._put_record(layout.new_id(), file.bytes, hashes, hint, link)
            else:
                copy, hashes = await self._stream(file, hint)
            if self._companion:
                await self._companion.stored(copy.entry(file.path), hashes.chunk_list)
        self._finish(file, copy)

    async def _recognise(
        self, file: SourceFile, hint: str | None, link: ObjectLink | None
    ) -> StoredCopy | None:
        """The copy that an earlier or interrupted publish left, found without uploading."""
        sha256 = file.sha256
        if sha256 is None and hint is not None and not self._repair:
            sha256 = await self._hints.read(hint)
            if sha256 and self._source.local:
                sha256 = (await self.hash(file)).sha256
        copy = await self._look_up(sha256, link) if sha256 else None
        return copy if copy and copy.bytes == file.bytes else None

    async def _stream(self, file: SourceFile, hint: str | None) -> tuple[StoredCopy, Hashes]:
        copy_id = layout.new_id()
        key = layout.data_key(copy_id)
        part_bytes = max(PART_BYTES, (file.bytes // _MAX_PARTS // MAX_CHUNK_BYTES + 1) * MAX_CHUNK_BYTES)
        hasher = Hasher(file.bytes, lambda done: self._on_bytes(file.path, done))
        async with aclosing(hasher.tap(self._read(file, part_bytes, self._companion))) as parts:
            if file.bytes <= part_bytes:
                etags = await self._uploads.put(key, await anext(parts))
            else:
                etags = await self._uploads.put_parts(key, parts, part_bytes, self._width)
        try:
            hashes = _as_stated(file, await hasher.result())
            twin = await self._look_up(hashes.sha256)
        except BaseException:
            # Whatever this leaves, the sweep clears.
            with suppress(WeightlineError, TimeoutError):
                await within(self._uploads.delete(key), _CLEAN_UP_S)
            raise
        if twin is None:
            return await self._put_record(copy_id, file.bytes, hashes, hint, etags=etags), hashes
        await together(self._drop_duplicate(key), self._leave_hint(hint, hashes))
        return twin, hashes

    async def _drop_duplicate(self, key: str) -> None:
        """An own origin that has restarted no longer knows whose it is, so the sweep clears it."""
        with suppress(Denied):
            await self._uploads.delete(key)

    async def _put_record(
        self,
        copy_id: str,
        size: int,
        hashes: Hashes,
        hint: str | None = None,
        link: ObjectLink | None = None,
        etags: tuple[str, ...] = (),
    ) -> StoredCopy:
        kind = Kind.LINKED if link else Kind.STORED
        copy = StoredCopy(
            hashes.sha256, kind, copy_id, size, chunk_bytes_for(size), digest_of(hashes.chunk_list)
        )
        record = msgspec.msgpack.encode(Record(hashes.chunk_list, link, (hint,) if hint else (), etags))
        await together(self._put_patiently(copy, record), self._leave_hint(hint, hashes))
        return copy

    async def _put_patiently(self, copy: StoredCopy, record: bytes) -> None:
        give_up_at = time.monotonic() + copy.bytes / _SLOWEST_CHECK_BYTES_PER_S
        while True:
            try:
                await (self._bucket if copy.kind is Kind.LINKED else self._uploads).put(copy.key, record)
                return
            except TooSlow:
                if time.monotonic() > give_up_at:
                    raise
                await self._await_origin()

    async def _leave_hint(self, hint: str | None, hashes: Hashes) -> None:
        if hint is not None:
            await self._hints.leave(hint, hashes.sha256)

    async def _look_up(self, sha256: str, link: ObjectLink | None = None) -> StoredCopy | None:
        return await self._reusable((await self._copies.find([sha256], surely=False))[sha256], link)

    async def _reusable(self, copies: list[StoredCopy], link: ObjectLink | None = None) -> StoredCopy | None:
        """A stored copy that this publish can use.

        An object that another publish left in place does not count, since its owner may delete it.
        One of the origin's own is read first, since this publisher may have the only sound bytes.
        """
        if self._repair:
            return None
        usable = [copy for copy in copies if copy.kind is not Kind.LINKED]
        for copy in copies:
            with suppress(Gone):
                if link and copy.kind is Kind.LINKED and (await self._copies.record(copy)).link == link:
                    usable.append(copy)
        found = await self._copies.dependable(usable)
        return (
            None
            if found and found.kind is not Kind.LINKED and not await self._examiner.confirms(found)
            else found
        )

    def _finish(self, file: SourceFile, copy: StoredCopy) -> None:
        self._copy_of[file.path] = copy
        self._on_bytes(file.path, file.bytes)


def _as_stated(file: SourceFile, hashes: Hashes) -> Hashes:
    if file.sha256 not in (None, hashes.sha256):
        raise bad_file(file.path, f"should have the SHA-256 {file.sha256}, but came with {hashes.sha256}")
    return hashes


def _batches(files: Sequence[SourceFile]) -> Iterator[list[SourceFile]]:
    batch: list[SourceFile] = []
    size = 0
    for file in files:
        if size + file.bytes > _BATCH_BYTES:
            yield batch
            batch, size = [], 0
        batch.append(file)
        size += file.bytes
    if batch:
        yield batch
