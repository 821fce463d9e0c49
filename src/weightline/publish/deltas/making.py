"""Making and storing a version's delta files while its own files are uploaded.

A delta only saves time, so a file whose delta cannot be made is saved without one, with a warning.
"""

import asyncio
import logging
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine, Sequence
from contextlib import aclosing, suppress
from functools import partial

from weightline.common.chunks import MIN_CHUNK_BYTES, Buffer, chunk_bytes_for, digest_of, hash_chunks
from weightline.common.threads import in_thread
from weightline.origin.layout import Claim
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.publish.deltas.base import Base, BaseUnreadable
from weightline.publish.deltas.coding import DeltaFile, DeltaSource, Workers
from weightline.publish.deltas.matching import Matcher
from weightline.publish.deltas.options import BaseOption
from weightline.publish.formats.base import Tensor
from weightline.publish.formats.tensors import tensors_in
from weightline.publish.sources.base import Source, SourceFile, changed
from weightline.publish.storing import PART_BYTES, SMALL_BYTES, Storing
from weightline.publish.threads import LoopCaller
from weightline.records.deltas import LARGEST_SHARE
from weightline.records.manifests import FileEntry
from weightline.records.names import shown
from weightline.records.parts import Parts
from weightline.records.views import PatchBody
from weightline.transfer.delta_batch import FailedTrial, Records
from weightline.transfer.delta_files import ZEROS

_SAMPLES, _SAMPLE_BYTES = 12, 32 * 1024
_SAMPLED_FROM_BYTES = 32 * 1024 * 1024
"""Coding a smaller file in vain costs little."""
_FILES_AT_ONCE = 8
_SPARE_PARTS = 4
"""Beyond one for each thread. These wait for their base's bytes."""

log = logging.getLogger(__name__)


class _TooDifferent(Exception):
    pass


_NO_DELTA = (_TooDifferent, BaseUnreadable, FailedTrial, OSError)


async def open_deltas(source: Source, stores: Stores, base: BaseOption, parts: Parts) -> "Deltas | None":
    if claim := await stores.origin.claim_of(base.version):
        return Deltas(source, stores, claim, base, parts)
    log.warning("No delta is saved, since the origin has no sound record of %s.", base.version)
    return None


class Deltas:
    """The `Companion` of one attempt at one version's files."""

    def __init__(self, source: Source, stores: Stores, base: Claim, option: BaseOption, parts: Parts) -> None:
        self._source, self._stores, self._workers = source, stores, Workers()
        self._base = Base(stores, base, option.folder, self._workers)
        self._repair = option.repair
        self._slots = asyncio.Semaphore(self._workers.count + _SPARE_PARTS)
        self._matcher = asyncio.create_task(self._survey(base, parts))
        self._coded: dict[str, DeltaFile | None] = {}
        """By path, for the files that have gone by whole."""
        self._unstored: dict[str, DeltaFile] = {}
        """By the digest of the file that it rebuilds. Small ones are looked up at the origin together."""
        self._stored: dict[str, tuple[FileEntry, set[str]]] = {}
        """Likewise, a delta file and the digests that it reads."""
        self._problems: dict[str, str] = {}

    async def tap(self, file: SourceFile, parts: AsyncGenerator[Buffer]) -> AsyncGenerator[Buffer]:
        self._coded.pop(file.path, None)
        self._problems.pop(file.path, None)
        coding = _Coding(file, asyncio.create_task(self._begin(file)), self._base, self._slots)
        async with aclosing(parts), aclosing(coding):
            async for part in parts:
                await coding.add(part)
                yield part
            self._coded[file.path] = await coding.result()
        if coding.problem:
            self._problems[file.path] = coding.problem

    async def stored(self, entry: FileEntry, chunk_list: bytes) -> None:
        if not (delta := self._coded.get(entry.path)):
            return
        if not self._lacks(entry):
            delta.close()
            return
        delta.finish(chunk_list)
        self._unstored[entry.digest] = delta
        if sum(each.bytes for each in self._unstored.values()) >= SMALL_BYTES:
            await self._store()

    async def finish(self, files: Sequence[SourceFile], entries: Sequence[FileEntry]) -> list[PatchBody]:
        """Also makes the deltas of files that did not go by: small ones, and those that the origin had."""
        pairs = zip(files, entries, strict=True)
        left = {e.digest: (f, e) for f, e in pairs if self._lacks(e) and f.path not in self._coded}
        await in_parallel(lambda pair: self._read_again(*pair), left.values(), _FILES_AT_ONCE)
        await self._store()
        matcher = await self._matcher
        for entry in entries:
            # Two ranks' files have the same bytes, but not the same base.
            if (made := self._stored.get(entry.digest)) and made[1] - matcher.usable_for(entry.path):
                del self._stored[entry.digest]
        self._base.tell_of_wrong_files()
        if self._problems:
            (path, problem), more = min(self._problems.items()), len(self._problems) - 1
            log.warning(
                "No delta was saved for %s%s: %s.", shown(path), f" and {more} more" * bool(more), problem
            )
        elif not self._stored and any(map(self._lacks, entries)):
            log.warning("No delta was saved, since too much differs from %s.", self._base.name)
        return [
            PatchBody(
                file.path, file.bytes, file.sha256, tuple(sorted(self._base.files[d].path for d in bases))
            )
            for file, bases in self._stored.values()
        ]

    async def close(self) -> None:
        self._matcher.cancel()
        await asyncio.gather(self._matcher, return_exceptions=True)
        self._workers.close()
        for delta in filter(None, (*self._coded.values(), *self._unstored.values())):
            delta.close()

    async def _store(self) -> None:
        deltas, self._unstored = self._unstored, {}
        source = DeltaSource(deltas.values())
        storing = Storing(source, self._stores, lambda *_: None, in_place=False, repair=self._repair)
        try:
            entries = await storing.store(await source.files())
        except BaseException:
            self._unstored |= deltas  # The caller may try again.
            raise
        for (digest, delta), entry in zip(deltas.items(), entries, strict=True):
            self._stored[digest] = entry, {span.digest for span in delta.counterpart.spans} - {ZEROS}
            delta.close()

    def _lacks(self, entry: FileEntry) -> bool:
        """Whether it needs a delta file, and has none yet."""
        is_known = any(entry.digest in each for each in (self._base.files, self._unstored, self._stored))
        # An earlier release may have stored these bytes in chunks of another size.
        is_codable = entry.bytes >= MIN_CHUNK_BYTES and entry.chunk_bytes == chunk_bytes_for(entry.bytes)
        return is_codable and not is_known

    async def _read_again(self, file: SourceFile, entry: FileEntry) -> None:
        chunk_list = bytearray()
        async with aclosing(self.tap(file, self._source.parts(file, PART_BYTES, _SPARE_PARTS))) as parts:
            async for part in parts:
                chunk_list += await asyncio.to_thread(hash_chunks, part, chunk_bytes_for(file.bytes))
        if digest_of(chunk_list) != entry.digest:
            raise changed(file.path)
        await self.stored(entry, bytes(chunk_list))

    async def _survey(self, base: Claim, parts: Parts) -> Matcher:
        async def tensors_of(file: FileEntry) -> tuple[str, list[Tensor]]:
            with suppress(BaseUnreadable):
                return file.digest, await _tensors(file.bytes, partial(self._base.read, file.digest))
            return file.digest, []

        large = [file for file in self._base.files.values() if file.bytes >= MIN_CHUNK_BYTES]
        await asyncio.to_thread(self._base.hash_in_folder, [f for f in large if f.bytes <= SMALL_BYTES])
        tensors = dict(await in_parallel(tensors_of, large, _FILES_AT_ONCE))
        return Matcher(base.manifest, tensors, base.terms.parts, parts)

    async def _begin(self, file: SourceFile) -> DeltaFile:
        """Chooses what to code the file against, by a sample of it where there is doubt."""
        tensors = await _tensors(file.bytes, partial(self._source.read, file))
        guesses = (await asyncio.shield(self._matcher)).guesses(file.path, file.bytes, tensors)
        if len(guesses) == 1 and file.bytes < _SAMPLED_FROM_BYTES:
            return DeltaFile(file.path, guesses[0])
        places = {(2 * n + 1) * (file.bytes // _SAMPLE_BYTES) // (2 * _SAMPLES) for n in range(_SAMPLES)}
        lengths = dict.fromkeys(guesses, 0)

        async def sample(start: int) -> None:
            data = await self._source.read(file, start, start + _SAMPLE_BYTES)
            for guess in guesses:
                records = await self._base.records(guess, start, data, _SAMPLE_BYTES)
                lengths[guess] += len(records.joined)

        await in_parallel(sample, [place * _SAMPLE_BYTES for place in places])
        if not guesses or min(lengths.values()) > LARGEST_SHARE * len(places) * _SAMPLE_BYTES:
            raise _TooDifferent
        return DeltaFile(file.path, min(guesses, key=lengths.__getitem__))


class _Coding:
    """One pass over one file. Its parts are coded side by side, and their records collected in order."""

    def __init__(
        self, file: SourceFile, begun: asyncio.Task[DeltaFile], base: Base, slots: asyncio.Semaphore
    ) -> None:
        self.problem: str | None = None
        """Why it has given up. It is empty if a delta would not pay."""
        self._file, self._begun, self._base, self._slots = file, begun, base, slots
        self._pending: deque[asyncio.Task[Records]] = deque()
        self._done = 0
        self._is_taken = False

    async def add(self, part: Buffer) -> None:
        if self.problem is None:
            await self._slots.acquire()
            self._pending.append(asyncio.create_task(self._code(self._done, part)))
            self._pending[-1].add_done_callback(lambda _: self._slots.release())
            self._done += len(part)
            await self._collect(wait=False)

    async def result(self) -> DeltaFile | None:
        await self._collect(wait=True)
        self._is_taken = self.problem is None
        return self._begun.result() if self._is_taken else None

    async def aclose(self) -> None:
        for task in (self._begun, *self._pending):
            task.cancel()
        delta, *_ = await asyncio.gather(self._begun, *self._pending, return_exceptions=True)
        if isinstance(delta, DeltaFile) and not self._is_taken:
            with suppress(OSError):
                delta.close()

    async def _code(self, start: int, part: Buffer) -> Records:
        counterpart = (await asyncio.shield(self._begun)).counterpart
        return await self._base.records(counterpart, start, part, chunk_bytes_for(self._file.bytes))

    async def _collect(self, wait: bool) -> None:
        try:
            while self.problem is None and self._pending and (wait or self._pending[0].done()):
                records = await self._pending.popleft()
                (delta := self._begun.result()).add(records)
                if delta.bytes > LARGEST_SHARE * self._file.bytes:
                    raise _TooDifferent
        except _NO_DELTA as error:
            self.problem = str(error)


async def _tensors(size: int, read: Callable[[int, int], Coroutine[None, None, Buffer]]) -> list[Tensor]:
    if size <= SMALL_BYTES:
        # Each trip between a thread and the loop costs more than reading all of it.
        whole = memoryview(await read(0, size))
        return tensors_in(size, lambda start, end: whole[start:end])
    with LoopCaller() as caller:
        return await in_thread("header", tensors_in, size, lambda *ends: caller.wait_for(read(*ends)))
