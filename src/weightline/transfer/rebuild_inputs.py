"""What a rebuild reads: the files that this machine serves, and those that their deltas make of them."""

import ctypes
import os
from array import array
from collections.abc import Iterable, Iterator, Mapping
from itertools import accumulate

from weightline.records.manifests import FileEntry, Hop
from weightline.transfer.delta_files import ZEROS, DeltaIndex
from weightline.transfer.files import StoredFile
from weightline.transfer.native import Shared, fields, pointer

Reading = tuple[StoredFile, int, int]
"""A file, an offset and a length."""


class Stretch(ctypes.Structure):
    _fields_ = fields("start offset source")


class Input(Shared):
    """rebuild.h describes it."""

    _fields_ = fields("path later_path bytes chunk_bytes records stretches stretch_count")

    def __init__(self, stored: StoredFile, entry: FileEntry) -> None:
        self.stored, self.entry = stored, entry
        self._paths = os.fsencode(stored.paths[0]), os.fsencode(stored.paths[-1])
        super().__init__(*map(pointer, self._paths), entry.bytes, entry.chunk_bytes)

    def readings(self, offset: int, length: int, seen: set[tuple[str, int]]) -> Iterator[Reading]:
        """What is read from the disk for that range, but for the chunks that have been `seen`."""
        yield self.stored, offset, length


class Made(Input):
    """A file that is not on the disk. `stored` is its delta file."""

    def __init__(self, stored: StoredFile, entry: FileEntry, bases: Mapping[str, Input]) -> None:
        """Raises ValueError or OSError."""
        super().__init__(stored, entry)
        entries = {digest: base.entry for digest, base in bases.items()}
        self.index = DeltaIndex.read(stored.read_range, stored.entry.bytes, entry, entries)
        spans, self._bases = self.index.counterpart.spans, bases
        starts = accumulate((span.length for span in spans), initial=0)
        self._records = array("q", self.index.offsets)
        self._stretches = (Stretch * (len(spans) + 1))(*map(Stretch, starts))
        for stretch, span in zip(self._stretches, spans, strict=False):
            if span.digest != ZEROS:
                stretch.offset, stretch.source = span.offset, bases[span.digest].address
        self.records, self.stretches = self._records.buffer_info()[0], ctypes.addressof(self._stretches)
        self.stretch_count = len(spans)

    def readings(self, offset: int, length: int, seen: set[tuple[str, int]]) -> Iterator[Reading]:
        for chunk in chunks_of(self.entry, offset, length):
            if (self.entry.digest, chunk) not in seen:
                seen.add((self.entry.digest, chunk))
                recipe = self.index.recipe(chunk)
                yield self.stored, recipe.offset, recipe.length
                for span in recipe.spans:
                    if span.digest != ZEROS:
                        yield from self._bases[span.digest].readings(span.offset, span.length, seen)


class Inputs:
    """Reads each delta file's index once."""

    def __init__(self, whole: Mapping[str, StoredFile], hops: Iterable[Hop]) -> None:
        self.hops = {hop.target.digest: hop for hop in hops}
        self.problems: dict[StoredFile, str] = {}
        """The delta files that are of no use."""
        self._whole = whole
        self._made: dict[str, Made | None] = {}

    def made(self, digest: str) -> Made | None:
        if digest not in self._made:
            # A release that goes back to earlier bytes makes a circle.
            self._made[digest] = None
            if (hop := self.hops.get(digest)) and (delta := self._whole.get(hop.delta)):
                bases = {base: found for base in hop.bases if (found := self._find(base)) is not None}
                try:
                    self._made[digest] = Made(delta, hop.target, bases)
                except (OSError, ValueError) as error:
                    self.problems[delta] = str(error)
        return self._made[digest]

    def _find(self, digest: str) -> Input | None:
        made, stored = self.made(digest), self._whole.get(digest)
        return Input(stored, stored.entry) if made is None and stored else made


def chunks_of(entry: FileEntry, offset: int, length: int) -> range:
    return range(offset // entry.chunk_bytes, -(-min(offset + length, entry.bytes) // entry.chunk_bytes))
