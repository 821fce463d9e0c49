"""The earlier version's bytes, from a folder where that has them right, and otherwise from the origin."""

import asyncio
import logging
import os
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, suppress
from functools import partial

from blake3 import blake3

from weightline.common.chunks import HASH_BYTES, Buffer, digest_of, hash_chunks
from weightline.origin.download import read_right
from weightline.origin.layout import Claim
from weightline.origin.stores import Stores
from weightline.origin.tasks import SharedCalls, in_parallel
from weightline.publish.deltas.coding import Workers
from weightline.records.manifests import FileEntry
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer.delta_batch import BatchMaker, Excerpt, Records, WrongChunk
from weightline.transfer.delta_files import ZEROS, Counterpart, Span
from weightline.transfer.native import pointer

_ATTEMPTS = 3
_RANGES_AT_ONCE = 8

log = logging.getLogger(__name__)


class BaseUnreadable(Exception):
    """The origin does not give the base's right bytes."""


class Base:
    """A chunk of one of its files is named by its `Span`."""

    def __init__(self, stores: Stores, claim: Claim, folder: str | None, workers: Workers) -> None:
        self.name = claim.manifest.version
        self.files = claim.manifest.distinct_files()
        self._stores, self._folder, self._workers = stores, folder, workers
        self._chunk_lists: dict[str, memoryview] = {}
        self._chunk_list = SharedCalls(stores.chunk_list)
        self._paths: dict[str, str] = {}
        """By digest, the files in the folder that have not been found wrong."""
        for digest, file in self.files.items() if folder else ():
            self._paths[digest] = f"{folder}/{file.path}" if os.path.isdir(str(folder)) else str(folder)

    def hash_in_folder(self, files: list[FileEntry]) -> None:
        """For small files, that is quicker than asking the origin for their chunk lists."""
        for file in files:
            chunk_list = hash_chunks(self._from_folder(Span(file.digest, 0, file.bytes)), file.chunk_bytes)
            if digest_of(chunk_list) == file.digest:
                self._chunk_lists.setdefault(file.digest, memoryview(chunk_list))

    async def records(self, counterpart: Counterpart, start: int, data: Buffer, step: int) -> Records:
        """For the chunks in `data`, which lies at `start` in its file."""
        end = start + len(data)
        ranges = [
            list(self._split(counterpart.of(at, min(step, end - at)))) for at in range(start, end, step)
        ]
        chunks = [chunk for each in ranges for chunk, _, _ in each]

        def make(fetched: Mapping[Span, memoryview], maker: BatchMaker) -> Records:
            def excerpt(chunk: Span, first: int, length: int) -> Excerpt:
                if chunk.digest == ZEROS:
                    return Excerpt(0, length)
                addresses = pointer(self._hash_of(chunk)), pointer(fetched[chunk]) if chunk in fetched else 0
                return Excerpt(
                    first, length, *addresses, chunk.length, opened.get(chunk.digest, -1), chunk.offset
                )

            with ExitStack() as closing:
                opened = self._open(chunks, closing)
                return maker.make([[excerpt(*one) for one in each] for each in ranges], data, step)

        while True:
            fetched = await self._fetch(chunks)
            try:
                return await self._workers.run(partial(make, fetched))
            except WrongChunk as wrong:
                self._distrust(chunks[wrong.args[0]], fetched)

    async def read(self, digest: str, start: int, end: int) -> bytes:
        ranges = self._split([Span(digest, start, end - start)])
        return b"".join([(await self._verified(chunk))[at : at + length] for chunk, at, length in ranges])

    def tell_of_wrong_files(self) -> None:
        wrong = [file.path for digest, file in self.files.items() if digest not in self._paths]
        if self._folder and wrong:
            named = shown(min(wrong)) + (f" and {len(wrong) - 1} more" if wrong[1:] else "")
            log.warning(
                "--base-dir does not have %s as saved in %s, so the origin was read.", named, self.name
            )

    def _from_folder(self, span: Span) -> bytes:
        with ExitStack() as closing, suppress(OSError, KeyError):
            return os.pread(self._open([span], closing)[span.digest], span.length, span.offset)
        return b""

    async def _verified(self, chunk: Span) -> Buffer:
        while True:
            fetched = await self._fetch([chunk])
            data: Buffer = fetched.get(chunk) or await asyncio.to_thread(self._from_folder, chunk)
            if blake3(data).digest() == self._hash_of(chunk):
                return data
            self._distrust(chunk, fetched)

    def _distrust(self, chunk: Span, fetched: Mapping[Span, memoryview]) -> None:
        if chunk in fetched:
            raise BaseUnreadable(
                f"{shown(self.files[chunk.digest].path)} of {self.name} is damaged at the origin"
            )
        self._paths.pop(chunk.digest, None)

    def _split(self, spans: Iterable[Span]) -> Iterator[tuple[Span, int, int]]:
        """Each chunk that they touch, with a start and a length within it."""
        for span in spans:
            if span.digest == ZEROS:
                yield span, 0, span.length
                continue
            file, end = self.files[span.digest], span.offset + span.length
            for at in range(span.offset - span.offset % file.chunk_bytes, end, file.chunk_bytes):
                chunk, first = (
                    Span(span.digest, at, min(file.chunk_bytes, file.bytes - at)),
                    max(at, span.offset),
                )
                yield chunk, first - at, min(end, at + chunk.length) - first

    def _hash_of(self, chunk: Span) -> memoryview:
        at = chunk.offset // self.files[chunk.digest].chunk_bytes * HASH_BYTES
        return self._chunk_lists[chunk.digest][at : at + HASH_BYTES]

    def _open(self, chunks: Iterable[Span], closing: ExitStack) -> dict[str, int]:
        """The descriptors of their files in the folder, by digest."""
        opened = {}
        for digest in {chunk.digest for chunk in chunks}:
            with suppress(OSError, KeyError):
                # Opening a pipe would wait for its writer.
                opened[digest] = os.open(self._paths[digest], os.O_RDONLY | os.O_NONBLOCK)
                closing.callback(os.close, opened[digest])
        return opened

    async def _fetch(self, chunks: list[Span]) -> dict[Span, memoryview]:
        """Those that the folder cannot give, in as few requests as they allow. All get their chunk lists."""
        fetched: dict[Span, memoryview] = {}
        runs: list[list[Span]] = []
        for chunk in sorted(
            {each for each in chunks if each.digest != ZEROS and each.digest not in self._paths}
        ):
            last = runs[-1][-1] if runs else None
            if not last or (last.digest, last.offset + last.length) != (chunk.digest, chunk.offset):
                runs.append([])
            runs[-1].append(chunk)

        async def fetch_run(run: list[Span]) -> None:
            file, start, length = self.files[run[0].digest], run[0].offset, sum(each.length for each in run)
            data = memoryview(
                await read_right(self._stores, file, self._chunk_lists[file.digest], start, length)
            )
            fetched.update((chunk, data[chunk.offset - start :][: chunk.length]) for chunk in run)

        for attempts_left in reversed(range(_ATTEMPTS)):
            try:
                for digest in {each.digest for each in chunks if each.digest not in self._chunk_lists} - {
                    ZEROS
                }:
                    # A thread may be reading the one that another call has fetched meanwhile.
                    self._chunk_lists.setdefault(
                        digest, memoryview(await self._chunk_list(self.files[digest]))
                    )
                await in_parallel(fetch_run, runs, _RANGES_AT_ONCE)
                break
            except WeightlineError as error:
                if error.reason.code is Code.ORIGIN_CHANGED or not attempts_left:
                    raise BaseUnreadable(f"{self.name} cannot be read: {error}") from None
        return fetched
