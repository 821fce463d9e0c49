"""Which chunks of a version make up each stripe, and which of them this machine still has to ask for."""

import math
import threading
import time
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Mapping
from itertools import accumulate, compress
from typing import NamedTuple

from weightline.records.manifests import FileEntry, Manifest
from weightline.transfer.files import ArrivingFile

_HUGE_BYTES, _LONG_RUN_BYTES = 2 * 1024 * 1024, 4 * 1024 * 1024
"""As in pages.c: a run of the second size takes the whole of the huge page in which it ends."""


def cut(manifest: Manifest, count: int) -> dict[str, list[int]]:
    """For each file, the first chunk of each stripe and then the end. Every machine cuts alike.

    A stripe has one contiguous share of every file: the origin is read in long ranges, and the stripes stay
    even on a machine that has some of the files already.
    """
    loads = [0] * count
    bounds = {}
    for digest, file in manifest.distinct_files().items():
        each, extra = divmod(-(-file.bytes // file.chunk_bytes), count)
        shares = [each] * count
        for stripe in sorted(range(count), key=loads.__getitem__)[:extra]:
            shares[stripe] += 1
        edges = bounds[digest] = [0, *accumulate(shares)]
        for stripe in range(count):
            loads[stripe] += _share_bytes(file, edges, stripe)
    return bounds


def file_order(manifest: Manifest, stripe: int, count: int) -> list[str]:
    """The order in which a stripe takes the files.

    Each stripe begins in a different file, since a file takes only one write at a time.
    """
    files = manifest.distinct_files()
    ends = [0, *accumulate(file.bytes for file in files.values())]
    first = bisect_right(ends, ends[-1] * stripe // count) - 1
    return [*files][first:] + [*files][:first]


class Piece(NamedTuple):
    order: int
    stripe: int
    file: ArrivingFile
    chunk: int
    size: int


class Allowance:
    """How much a fetch may write while the rest of its room is being made.

    Its stripes have even shares, since it ends no sooner than the one that got least.
    """

    def __init__(self, left_bytes: float = math.inf) -> None:
        self.left_bytes = left_bytes
        self.page_bytes = 1
        """What the file system takes for a write, however short."""
        self.spent_at = math.inf
        """When a stripe first had nothing left to wait for."""
        self._granted: defaultdict[ArrivingFile, set[int]] = defaultdict(set)
        """Chunks. One that is given back keeps its room."""
        self._taken = Counter[int]()
        """Bytes, by stripe."""
        self._lock = threading.Lock()

    def grants(self, piece: Piece, stripes: int, is_idle: bool = False) -> bool:
        if self.left_bytes == math.inf:
            return True
        file, step = piece.file, piece.file.entry.chunk_bytes
        with self._lock:
            granted, start = self._granted[file], piece.chunk * step
            may_end_long_run = piece.chunk + 1 - -(-_LONG_RUN_BYTES // step) in granted
            page = max(self.page_bytes, _HUGE_BYTES * may_end_long_run)
            end = min(start + piece.size + -(start + piece.size) % page, file.entry.bytes)
            new = {*range((start - start % page) // step, -(-end // step))} - granted
            size, taken = sum(map(file.piece_bytes, new)), self._taken
            has_had_share = taken[piece.stripe] * stripes >= taken.total() + self.left_bytes
            if size and (size > self.left_bytes or has_had_share):
                self.spent_at = min(self.spent_at, time.monotonic() if is_idle else math.inf)
                return False
            self.left_bytes -= size
            taken[piece.stripe] += size
            granted |= new
            return True

    def lift(self) -> None:
        with self._lock:
            self.left_bytes = self.spent_at = math.inf


class _Stripe:
    def __init__(self, number: int, bounds: Mapping[ArrivingFile, list[int]], lanes: int) -> None:
        self.number = number
        self.runs = [(file, edges[number]) for file, edges in bounds.items()]
        self.starts = [0, *accumulate(edges[number + 1] - edges[number] for edges in bounds.values())]
        self.claimed = bytearray(self.starts[-1])
        self.front = 0
        self.backs = [len(self.claimed) - 1] * lanes

    def unclaimed(self, order: int) -> Piece | None:
        run = bisect_right(self.starts, order) - 1
        file, first = self.runs[run]
        chunk = first + order - self.starts[run]
        if self.claimed[order] or file.held[chunk]:
            return None
        return Piece(order, self.number, file, chunk, file.piece_bytes(chunk))


class Stripes:
    """Hands each lacking chunk to one fetcher at a time, in the order in which every machine takes them."""

    def __init__(
        self,
        manifest: Manifest,
        files: Mapping[str, ArrivingFile],
        count: int,
        allowance: Allowance | None = None,
    ) -> None:
        self.count = count
        self._allowance = allowance or Allowance()
        self._bounds = {
            files[digest]: edges for digest, edges in cut(manifest, count).items() if digest in files
        }
        self._stripes = []
        for number in range(self.count):
            ordered = (files[digest] for digest in file_order(manifest, number, count) if digest in files)
            self._stripes.append(_Stripe(number, {f: self._bounds[f] for f in ordered}, max(count - 1, 1)))
        self._lock = threading.Lock()
        self.lacking_bytes = [
            sum(_share_bytes(file.entry, edges, stripe) for file, edges in self._bounds.items())
            for stripe in range(self.count)
        ]
        for file in self._bounds:
            for chunk in compress(range(file.chunk_count), file.held):
                self.lacking_bytes[self.stripe_of(file, chunk)] -= file.piece_bytes(chunk)

    def stripe_of(self, file: ArrivingFile, chunk: int) -> int:
        return bisect_right(self._bounds[file], max(chunk, 0)) - 1

    def sharing(self, file: ArrivingFile) -> list[int]:
        """The stripes that have chunks of that file."""
        edges = self._bounds[file]
        return [stripe for stripe in range(self.count) if edges[stripe] < edges[stripe + 1]]

    def claim(self, number: int, is_idle: bool = True) -> Piece | None:
        """`is_idle`: none of the pieces that it has claimed is still on its way."""
        stripe = self._stripes[number]
        with self._lock:
            while stripe.front < len(stripe.claimed):
                piece = stripe.unclaimed(stripe.front)
                if piece and not self._allowance.grants(piece, self.count, is_idle):
                    return None
                stripe.front += 1
                if piece:
                    stripe.claimed[piece.order] = True
                    return piece
            return None

    def claim_last(self, number: int, helper: int, margin_bytes: float) -> Piece | None:
        """Claims a chunk from the end of stripe `number` for `helper`, a stripe that is done.

        A late stripe's chunks are dealt in turn to the other stripes, and each one's share is its lane. Every
        machine deals alike, so these chunks flow down the helper's tree just as its own did.

        What lies within `margin_bytes` of the front is left to the stripe's fetcher. That always includes a
        chunk that was given back, or a helper whose source lacks it could claim it for ever.
        """
        stripe, lanes = self._stripes[number], self.count - 1
        lane = (helper - number - 1) % self.count
        with self._lock:
            while (order := stripe.backs[lane]) >= stripe.front:
                piece = stripe.unclaimed(order)
                if piece and piece.chunk % lanes == lane:
                    near = (order - stripe.front) * piece.file.entry.chunk_bytes <= margin_bytes
                    if near or piece.file.chunk_list is None or not self._allowance.grants(piece, self.count):
                        return None
                    stripe.claimed[order] = True
                    return piece
                stripe.backs[lane] -= 1
            return None

    def give_back(self, piece: Piece) -> None:
        stripe = self._stripes[piece.stripe]
        with self._lock:
            stripe.claimed[piece.order] = False
            stripe.front = min(stripe.front, piece.order)
            lane = piece.chunk % len(stripe.backs)
            stripe.backs[lane] = max(stripe.backs[lane], piece.order)

    def has_unclaimed(self, stripe: int) -> bool:
        if piece := self.claim(stripe):
            self.give_back(piece)
        return piece is not None

    def hold(self, file: ArrivingFile, chunk: int) -> bool:
        """Returns whether the chunk was lacking."""
        with self._lock:
            if file.held[chunk]:
                return False
            file.held[chunk], file.held_at[chunk] = True, time.monotonic()
            self.lacking_bytes[self.stripe_of(file, chunk)] -= file.piece_bytes(chunk)
            return True


def _share_bytes(file: FileEntry, edges: list[int], stripe: int) -> int:
    start, end = (min(edge * file.chunk_bytes, file.bytes) for edge in edges[stripe : stripe + 2])
    return end - start
