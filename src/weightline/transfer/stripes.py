"""Which chunks of a version make up each stripe, and which of them this machine still has to ask for."""

import heapq
import threading
from bisect import bisect_right
from collections.abc import Iterator, Mapping
from itertools import accumulate
from typing import NamedTuple

from weightline.records.manifests import Manifest
from weightline.records.plans import stripe_count
from weightline.transfer.files import ArrivingFile


def cut(manifest: Manifest) -> dict[str, list[int]]:
    """For each file, the first chunk of each stripe and then the end. Every machine cuts alike.

    A stripe has one contiguous share of every file: the origin is read in long ranges, and the stripes stay
    even on a machine that has some of the files already.
    """
    count = stripe_count(manifest.bytes)
    loads = [0] * count
    bounds = {}
    for digest, file in manifest.distinct_files().items():
        each, extra = divmod(-(-file.bytes // file.chunk_bytes), count)
        shares = [each] * count
        for stripe in sorted(range(count), key=loads.__getitem__)[:extra]:
            shares[stripe] += 1
        edges = bounds[digest] = [0, *accumulate(shares)]
        for stripe in range(count):
            start, end = (min(edge * file.chunk_bytes, file.bytes) for edge in edges[stripe : stripe + 2])
            loads[stripe] += end - start
    return bounds


class Piece(NamedTuple):
    order: int
    stripe: int
    file: ArrivingFile
    chunk: int
    size: int


class Stripes:
    """Hands each lacking chunk to one feed at a time, in the order in which every machine takes them."""

    def __init__(self, manifest: Manifest, files: Mapping[str, ArrivingFile]) -> None:
        self.count = stripe_count(manifest.bytes)
        self._bounds = {files[digest]: edges for digest, edges in cut(manifest).items() if digest in files}
        self._unclaimed = [self._walk(stripe) for stripe in range(self.count)]
        self._returned: list[list[Piece]] = [[] for _ in range(self.count)]
        self._lock = threading.Lock()
        self.lacking_bytes = [
            sum(
                min(edges[stripe + 1] * file.entry.chunk_bytes, file.entry.bytes)
                - min(edges[stripe] * file.entry.chunk_bytes, file.entry.bytes)
                for file, edges in self._bounds.items()
            )
            for stripe in range(self.count)
        ]

    def stripe_of(self, file: ArrivingFile, chunk: int) -> int:
        return bisect_right(self._bounds[file], max(chunk, 0)) - 1

    def claim(self, stripe: int) -> Piece | None:
        with self._lock:
            returned = self._returned[stripe]
            while piece := heapq.heappop(returned) if returned else next(self._unclaimed[stripe], None):
                if not piece.file.held[piece.chunk]:
                    return piece
            return None

    def give_back(self, piece: Piece) -> None:
        with self._lock:
            heapq.heappush(self._returned[piece.stripe], piece)

    def has_unclaimed(self, stripe: int) -> bool:
        if piece := self.claim(stripe):
            self.give_back(piece)
        return piece is not None

    def hold(self, file: ArrivingFile, chunk: int) -> None:
        with self._lock:
            if not file.held[chunk]:
                file.held[chunk] = True
                self.lacking_bytes[self.stripe_of(file, chunk)] -= file.piece_bytes(chunk)

    def _walk(self, stripe: int) -> Iterator[Piece]:
        chunks = ((f, c) for f, edges in self._bounds.items() for c in range(*edges[stripe : stripe + 2]))
        for order, (file, chunk) in enumerate(chunks):
            yield Piece(order, stripe, file, chunk, file.piece_bytes(chunk))
