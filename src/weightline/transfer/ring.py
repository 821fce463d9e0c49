"""Verified frames that stay in memory until the peers below have taken them.

A relay forwards from here, so a chunk need not wait for its write, be read back or be packed again. A peer
that comes late or falls far behind is served from the file.
"""

import threading
from collections.abc import Hashable
from itertools import accumulate

from weightline.transfer.frames import Frame

RING_BYTES = 64 * 1024 * 1024


class KeptFrame:
    """A frame of neighbouring chunks, all of which have passed their hashes."""

    def __init__(self, first: int, frame: Frame, is_packed: bool, by_chunk: dict[int, "KeptFrame"]) -> None:
        """`by_chunk` is where its file lists it while it is kept."""
        self.chunks = range(first, first + len(frame.sizes))
        self.frame = frame
        self.is_packed = is_packed
        self.by_chunk = by_chunk

    def part(self, first: int, end: int) -> Frame:
        """Those of its chunks, as far as it has them."""
        frame, start = self.frame, self.chunks.start
        if first == start and end >= self.chunks.stop:
            return frame
        offsets = [0, *accumulate(frame.sizes)]
        first, end = first - start, min(end, self.chunks.stop) - start
        return Frame(frame.kind, frame.body[offsets[first] : offsets[end]], 0.0, frame.sizes[first:end])


class Ring:
    """One agent's kept frames, oldest first, and the connections that follow each stripe. Thread-safe."""

    def __init__(self) -> None:
        self.bytes = 0
        self._owed_to: dict[KeptFrame, set[object]] = {}
        self._followers: dict[Hashable, set[object]] = {}
        self._followed: dict[object, Hashable] = {}
        self._lock = threading.Lock()

    def follow(self, follower: object, stripe: Hashable | None) -> None:
        """From now on that stripe's frames are kept for it. None ends that."""
        if (before := self._followed.get(follower)) == stripe:
            return
        with self._lock:
            if before is not None:
                del self._followed[follower]
                self._followers[before].discard(follower)
                if not self._followers[before]:
                    del self._followers[before]
                for kept in tuple(self._owed_to):
                    self._settle(kept, follower)
            if stripe is not None:
                self._followed[follower] = stripe
                self._followers.setdefault(stripe, set()).add(follower)

    def is_followed(self, stripe: Hashable) -> bool:
        return stripe in self._followers

    def keep(self, stripe: Hashable, kept: KeptFrame) -> None:
        with self._lock:
            if followers := self._followers.get(stripe):
                self._owed_to[kept] = followers.copy()
                self.bytes += len(kept.frame.body)
                kept.by_chunk.update(dict.fromkeys(kept.chunks, kept))
                while self.bytes > RING_BYTES:
                    self._drop(next(iter(self._owed_to)))

    def taken(self, kept: KeptFrame, follower: object) -> None:
        """Once every follower has a frame, its buffer is reused while it is still in the cache."""
        with self._lock:
            if kept in self._owed_to:
                self._settle(kept, follower)

    def _settle(self, kept: KeptFrame, follower: object) -> None:
        self._owed_to[kept].discard(follower)
        if not self._owed_to[kept]:
            self._drop(kept)

    def _drop(self, kept: KeptFrame) -> None:
        del self._owed_to[kept]
        self.bytes -= len(kept.frame.body)
        for chunk in kept.chunks:
            kept.by_chunk.pop(chunk, None)
