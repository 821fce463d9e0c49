"""The earlier version's bytes, from a folder where that has them right, and otherwise from the origin."""

import logging
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import ExitStack, suppress
from functools import cache, lru_cache, partial
from itertools import groupby
from typing import TypeVar

from blake3 import blake3

from weightline.common.chunks import HASH_BYTES, Buffer
from weightline.origin.layout import Claim
from weightline.origin.store import Origin
from weightline.origin.tasks import SharedCalls, in_parallel
from weightline.publish.deltas.coding import Bench, Workers
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer.delta_files import ZEROS, Span

T = TypeVar("T")
_Chunk = tuple[str, int]
"""A file's digest, and an index in it."""
Join = Callable[[list[Span]], Buffer]
"""Gives those bytes end to end, verified. They last until its next call."""

_ATTEMPTS = 3
_RANGES_AT_ONCE = 8

log = logging.getLogger(__name__)


class BaseUnreadable(Exception):
    """The origin does not give the base's right bytes."""


class _NotInFolder(Exception):
    pass


class Base:
    def __init__(self, origin: Origin, claim: Claim, folder: str | None, workers: Workers) -> None:
        self.name = claim.manifest.version
        self.files = claim.manifest.distinct_files()
        self._origin, self._folder, self._workers = origin, folder, workers
        self._chunk_lists: dict[str, bytes] = {}
        self._chunk_list = SharedCalls(origin.chunk_list)
        is_one_file = os.path.isfile(folder or "")
        self._paths = {d: f"{folder}" if is_one_file else f"{folder}/{f.path}" for d, f in self.files.items()}
        self._in_folder = set(self.files if folder else ())

    async def using(self, spans: list[Span], work: Callable[[Bench, Join], T]) -> T:
        """Runs `work` on a thread, where it may join any ranges within `spans`."""
        chunks = sorted({chunk for chunk, _ in self._pieces(spans) if chunk[0] != ZEROS})
        while True:
            with suppress(_NotInFolder):
                return await self._workers.run(partial(self._work_on, await self._fetch(chunks), work))

    async def read(self, digest: str, start: int, end: int) -> bytes:
        spans = [Span(digest, start, end - start)]
        return await self.using(spans, lambda _, join: bytes(join(spans)))

    def tell_of_wrong_files(self) -> None:
        wrong = [file.path for digest, file in self.files.items() if digest not in self._in_folder]
        if self._folder and wrong:
            named = shown(min(wrong)) + (f" and {len(wrong) - 1} more" if wrong[1:] else "")
            log.warning(
                "--base-dir does not have %s as saved in %s, so the origin was read.", named, self.name
            )

    def _pieces(self, spans: Iterable[Span]) -> Iterator[tuple[_Chunk, slice]]:
        for digest, start, length in spans:
            step = length if digest == ZEROS else self.files[digest].chunk_bytes
            for at in range(start - start % step, start + length, step):
                yield (digest, at // step), slice(max(0, start - at), min(step, start + length - at))

    async def _fetch(self, chunks: list[_Chunk]) -> dict[_Chunk, memoryview]:
        """Those that the folder cannot give, in as few requests as they allow. All get their chunk lists."""
        fetched: dict[_Chunk, memoryview] = {}

        async def fetch_run(run: list[_Chunk]) -> None:
            step = (file := self.files[run[0][0]]).chunk_bytes
            length = min(len(run) * step, file.bytes - (start := run[0][1] * step))
            pieces = [piece async for piece in self._origin.read(file, start, length, at_once=True)]
            data = memoryview(pieces[0] if len(pieces) == 1 else b"".join(pieces))
            fetched.update((chunk, data[n * step : (n + 1) * step]) for n, chunk in enumerate(run))

        absent = enumerate(chunk for chunk in chunks if chunk[0] not in self._in_folder)
        runs = [[c for _, c in run] for _, run in groupby(absent, lambda at: (at[1][0], at[1][1] - at[0]))]
        for attempts_left in reversed(range(_ATTEMPTS)):
            try:
                for digest in {digest for digest, _ in chunks} - self._chunk_lists.keys():
                    self._chunk_lists[digest] = await self._chunk_list(self.files[digest])
                await in_parallel(fetch_run, runs, _RANGES_AT_ONCE)
                break
            except WeightlineError as error:
                if error.reason.code is Code.ORIGIN_CHANGED or not attempts_left:
                    raise BaseUnreadable(f"{self.name} cannot be read: {error}") from None
        return fetched

    def _work_on(
        self, fetched: Mapping[_Chunk, memoryview], work: Callable[[Bench, Join], T], bench: Bench
    ) -> T:
        @cache
        def descriptor(digest: str) -> int:
            # Opening a pipe would wait for its writer.
            closing.callback(os.close, opened := os.open(self._paths[digest], os.O_RDONLY | os.O_NONBLOCK))
            return opened

        @lru_cache(maxsize=1)
        def verified(digest: str, index: int) -> memoryview:
            file, start = self.files[digest], index * self.files[digest].chunk_bytes
            expected = self._chunk_lists[digest][index * HASH_BYTES : (index + 1) * HASH_BYTES]
            if (data := fetched.get((digest, index))) is not None:
                if blake3(data).digest() != expected:
                    raise BaseUnreadable(f"{shown(file.path)} of {self.name} is damaged at the origin")
                return data
            data = bench.chunk.reserve(size := min(file.chunk_bytes, file.bytes - start))
            with suppress(OSError):
                if os.preadv(descriptor(digest), [data], start) == size and blake3(data).digest() == expected:
                    return data
            self._in_folder.discard(digest)
            raise _NotInFolder

        def piece(chunk: _Chunk, within: slice) -> Buffer:
            return bytes(within.stop - within.start) if chunk[0] == ZEROS else verified(*chunk)[within]

        def join(spans: list[Span]) -> Buffer:
            if len(pieces := list(self._pieces(spans))) == 1:
                return piece(*pieces[0])
            joined, at = bench.joined.reserve(sum(span.length for span in spans)), 0
            for chunk, within in pieces:
                joined[at : (at := at + within.stop - within.start)] = piece(chunk, within)
            return joined

        with ExitStack() as closing:
            return work(bench, join)
