"""Copying a version into a store, and checking a store that is to be a mirror.

A copy follows the protocol of a publish: a hold, then objects under fresh ids, and then a look for a purge's
mark. A purge leaves that mark before it looks for objects, so whichever comes second deletes them.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Sequence
from contextlib import suppress
from functools import partial
from weakref import WeakKeyDictionary

from msgspec import msgpack

from weightline.common.chunks import HASH_BYTES, MAX_CHUNK_BYTES, Buffer, digest_of, hash_chunks
from weightline.origin import layout
from weightline.origin.bucket import Gone
from weightline.origin.checks import Checks, Haste
from weightline.origin.errors import TooSlow
from weightline.origin.examiner import Examiner
from weightline.origin.layout import Claim, Kind, Record, StoredCopy
from weightline.origin.listing import exists, leave_witness, whole_sizes
from weightline.origin.reading import read_range
from weightline.origin.store import Origin
from weightline.origin.stores import MirrorStore
from weightline.origin.tasks import in_parallel
from weightline.records.deltas import all_stored
from weightline.records.manifests import FileEntry
from weightline.records.mirrors import Unmarked
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError

Source = Callable[[FileEntry, int, int], Awaitable[Buffer]]
"""Gives a file's bytes at an offset, which may be wrong."""

PART_BYTES = 8 * 1024 * 1024
_MAX_PARTS = 9_000
_FILES_AT_ONCE, _PARTS_AT_ONCE = 4, 4
_SENDING_BYTES = 128 * 1024 * 1024
"""The parts of a huge file are larger, so fewer of them are sent at once."""
_LOOKED_UP_TOGETHER = 512
_NARROW_S = 600.0


class _Link:
    """The way to a store. Uploads that time out together have shown it to be narrow, and go one by one."""

    def __init__(self) -> None:
        self._alone, self._narrow_until = asyncio.Lock(), 0.0

    async def send(self, file: FileEntry, upload: Callable[[bool], Awaitable[None]]) -> None:
        """`upload` hears whether the link is narrow."""
        if time.monotonic() >= self._narrow_until or file.bytes <= file.chunk_bytes:
            with suppress(TooSlow):
                return await upload(False)
            self._narrow_until = time.monotonic() + _NARROW_S
        async with self._alone:
            return await upload(True)


_links = WeakKeyDictionary[Origin, _Link]()


def files_of(claim: Claim) -> list[FileEntry]:
    """Each of its contents once, with those of its delta."""
    return list({file.sha256: file for file in all_stored(claim.manifest, claim.delta).files}.values())


async def sound_copies(
    store: Origin,
    files: Sequence[FileEntry],
    read: Collection[str] = (),
    on_read: Callable[[int], Awaitable[None]] | None = None,
    unmarked: set[Unmarked] | None = None,
    surely: bool = True,
) -> dict[str, StoredCopy]:
    """By SHA-256. Sizes are compared, and those in `read` are hashed, which marks a damaged copy.

    It keeps in `unmarked` the damaged copies that it cannot mark, and tries again to mark those it is given.
    With `surely` off, a gateway's page may pass for a store that lacks files.
    """
    known = set() if unmarked is None else unmarked
    found, examiner = (
        await store.copies.find([file.sha256 for file in files], surely or bool(known)),
        Examiner(store.bucket, store.copies, may_mark=False),
    )
    examiner.on_read, examiner.records_etags = on_read or examiner.on_read, True

    # An entry must not outlast its copy, or the store would never count as whole again.
    listed = {copy.id for copies in found.values() for copy in copies}
    known -= {e for e in known if e[0] == store.hashed_as and e[1] in found and e[2] not in listed}

    async def mark(copy: StoredCopy) -> None:
        known.add(entry := (store.hashed_as, copy.sha256, copy.id))
        with suppress(Gone, WeightlineError):
            await store.bucket.put(copy.mark_key, b"")
            known.discard(entry)

    async def choose(file: FileEntry) -> StoredCopy | None:
        # A link that a provider has replicated leads to the same object as the origin's.
        is_mirror = isinstance(store, MirrorStore)
        copies = [
            c
            for c in found[file.sha256]
            if c.digest == file.digest and not (is_mirror and c.kind is Kind.LINKED)
        ]
        for damaged in [each for each in copies if (store.hashed_as, each.sha256, each.id) in known]:
            await mark(damaged)
            copies.remove(damaged)
        while copy := await store.copies.dependable(copies):
            if file.sha256 not in read or await examiner.confirms(copy, Haste.AHEAD):
                return copy
            await mark(copy)
            copies.remove(copy)
        return None

    return {copy.sha256: copy for copy in await in_parallel(choose, files, 8) if copy}


async def hash_once(store: Origin, files: Sequence[FileEntry]) -> None:
    """Reads back the copies that have never been read, and leaves a mark beside each that is right."""
    copies = await sound_copies(store, files)
    unread = {sha256 for sha256, copy in copies.items() if not is_hashed(store, copy)}
    # The own origin reads many files of one chunk in a single look.
    small = {sha256 for sha256 in unread if copies[sha256].kind is Kind.INLINE}
    intact = seen[1] if small and (seen := await Checks(store.bucket).look(small)) else {}

    async def read(file: FileEntry) -> None:
        copy: StoredCopy | None = copies[file.sha256]
        if copies[file.sha256].key not in intact:
            copy = (await sound_copies(store, [file], unread)).get(file.sha256)
        if copy:
            await store.bucket.put(copy.hashed_key(store.hashed_as), b"")

    await in_parallel(read, (file for file in files if file.sha256 in unread), _FILES_AT_ONCE)


def is_hashed(store: Origin, copy: StoredCopy) -> bool:
    """Or it lies in somebody else's bucket, where that would count for nothing."""
    return copy.kind is Kind.LINKED or store.hashed_as in copy.hashed_in


async def copy_in(
    store: Origin,
    claim: Claim,
    stores: Sequence[Origin],
    holders: Sequence[Source],
    unmarked: Iterable[Unmarked] = (),
) -> bool:
    """Gives the store the files that it lacks. False if it is being purged there; look afterwards too."""
    if not await store.hold_again(claim):
        return False
    files = files_of(claim)
    sound = await sound_copies(store, files, unmarked={*unmarked}, surely=False)
    lacking, troubles = [file for file in files if file.sha256 not in sound], list[WeightlineError]()

    async def copy(file: FileEntry) -> None:
        try:
            await _copy_file(store, file, stores, holders)
        except _NoSource as error:
            troubles.append(error)

    for first in range(0, len(lacking), _LOOKED_UP_TOGETHER):
        some = lacking[first : first + _LOOKED_UP_TOGETHER]
        if stores and stores[0].bucket.is_own:
            with suppress(Gone, WeightlineError):
                await stores[0].expect_reads(some)
        await in_parallel(copy, some, _FILES_AT_ONCE)
    if troubles:
        raise troubles[0]
    return True


class _NoSource(WeightlineError):
    """It keeps no other file from being copied."""


async def _copy_file(
    store: Origin, file: FileEntry, stores: Sequence[Origin], holders: Sequence[Source]
) -> None:
    """A store that gives wrong bytes has its copy examined, or it would go on counting as sound."""
    readers: dict[Source, Origin] = {partial(read_range, each): each for each in stores}
    sources, wrong = [*readers, *holders], set[Source]()
    chunk_list, is_copied, link = None, False, _links.get(store) or _links.setdefault(store, _Link())
    for each in stores:
        with suppress(WeightlineError):
            chunk_list = chunk_list or await each.chunk_list(file)
    # Without a chunk list only a whole file can be checked, so sources cannot make up for each other.
    for some in [sources] if chunk_list is not None else [[each] for each in sources]:
        with suppress(_NoSource):
            await link.send(file, partial(_upload, store, file, some, chunk_list, wrong))
            is_copied = True
            break
    for source in (each for each in readers if each in wrong):
        with suppress(Gone, WeightlineError):
            await sound_copies(readers[source], [file], [file.sha256])
    if not is_copied:
        raise _no_source(file)


async def _upload(
    store: Origin,
    file: FileEntry,
    sources: list[Source],
    chunk_list: bytes | None,
    wrong: set[Source],
    is_narrow: bool,
) -> None:
    """It adds to `wrong` the sources that give bytes which the chunk list rules out."""
    part_bytes = max(PART_BYTES, (file.bytes // _MAX_PARTS // MAX_CHUNK_BYTES + 1) * MAX_CHUNK_BYTES)
    copy_id, hashes = layout.new_id(), bytearray()

    async def read(offset: int) -> tuple[Buffer, bytes] | None:
        length, size = min(PART_BYTES, file.bytes - offset), file.chunk_bytes
        at, right = offset // size * HASH_BYTES, dict[int, Buffer]()
        for source in [*sources]:
            with suppress(WeightlineError):
                if len(data := await source(file, offset, length)) == length:
                    found = await asyncio.to_thread(hash_chunks, data, size)
                    if chunk_list is None or chunk_list.startswith(found, at):
                        return data, found
                    wrong.add(source)
                    for n in range(count := len(found) // HASH_BYTES):
                        if chunk_list.startswith(found[n * HASH_BYTES :][:HASH_BYTES], at + n * HASH_BYTES):
                            right[n] = data[n * size : (n + 1) * size]
                    if len(right) == count:
                        return b"".join(map(right.__getitem__, range(count))), chunk_list[at:][: len(found)]
            sources.sort(key=lambda each: each is source)
        return None

    async def parts() -> AsyncIterator[Buffer]:
        offsets = range(0, file.bytes, PART_BYTES)
        for first in range(0, len(offsets), _PARTS_AT_ONCE):
            for part in await in_parallel(read, offsets[first : first + _PARTS_AT_ONCE]):
                if part is None:
                    raise _no_source(file)
                hashes.extend(part[1])
                yield part[0]
        if digest_of(hashes) != file.digest:
            raise _no_source(file)

    is_inline, key = file.bytes <= file.chunk_bytes, layout.data_key(copy_id)
    if file.bytes > part_bytes:
        width = 1 if is_narrow else max(1, min(_PARTS_AT_ONCE, _SENDING_BYTES // part_bytes))
        await store.bucket.put_parts(key, parts(), part_bytes, width)
    else:
        data = b"".join([part async for part in parts()])
        if not is_inline:
            await store.bucket.put(key, data, is_narrow)
    kind, stated = (Kind.INLINE, hashes.hex()) if is_inline else (Kind.STORED, file.digest)
    copy = StoredCopy(file.sha256, kind, copy_id, file.bytes, file.chunk_bytes, stated)
    await store.bucket.put(copy.key, data if is_inline else msgpack.encode(Record(bytes(hashes))), is_narrow)


def _no_source(file: FileEntry) -> _NoSource:
    return _NoSource(Code.ORIGIN_CHANGED, f"no store or machine that answers has {shown(file.path)} right")


async def check_mirror(mirror: MirrorStore, stores: Sequence[Origin], clusters: Collection[str]) -> None:
    """Raises unless it takes writes, is no other fleet's, and is none of `stores`, the origin first."""
    url, probe = mirror.record.url, _new_probe()
    try:
        theirs, ours = await in_parallel(_clusters_in, (mirror, stores[0]))
        if theirs and theirs.isdisjoint({*ours, *clusters}):
            raise WeightlineError(Code.CONFLICT, f"{url} is another fleet's store; choose a new prefix")
        await mirror.bucket.put(probe, content := probe.encode())
        try:
            if await mirror.bucket.get(probe) != content:
                raise WeightlineError(Code.BAD_REQUEST, f"{url} does not keep what is written to it")
            for store in stores:
                if store.id != mirror.id and await exists(store.bucket, probe):
                    same = f"mirror {store.record.name}" if isinstance(store, MirrorStore) else "the origin"
                    raise WeightlineError(Code.CONFLICT, f"{url} is {same} itself, and not a further store")
        finally:
            await mirror.bucket.delete(probe)
        await in_parallel(
            lambda cluster: mirror.bucket.put(f"{layout.MIRRORS}/{cluster}/added", b""), clusters
        )
        await leave_witness(mirror.bucket)
    except Gone:
        raise WeightlineError(Code.BAD_REQUEST, f"{url} answers 404; check that it exists") from None


async def check_writable(mirror: MirrorStore) -> None:
    try:
        await mirror.bucket.put(probe := _new_probe(), b"")
    except Gone:
        raise WeightlineError(Code.ORIGIN_UNAVAILABLE, f"{mirror.record.url} answers 404") from None
    await mirror.bucket.delete(probe)


def _new_probe() -> str:
    return f"{layout.FORMAT}/probes/{layout.new_id()}"


async def _clusters_in(store: Origin) -> set[str]:
    listings = await in_parallel(partial(whole_sizes, store.bucket), (layout.CATALOGS, layout.MIRRORS))
    return {key.split("/")[2] for keys in listings for key in keys}
