"""A delta file, which rebuilds one file of a version from the files of its base.

It holds the length of its index in 8 bytes, the index in MessagePack, and then a record of delta.c for each
chunk of the file, end to end. So a receiver needs to know no model's format.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import accumulate
from typing import Annotated, NamedTuple

from msgspec import DecodeError, Meta, msgpack

from weightline.common.chunks import Buffer, digest_of
from weightline.records.manifests import FileEntry

ZEROS = ""
"""In place of a digest, for bytes that have no counterpart in the base."""
_LENGTH_BYTES = 8

_Size = Annotated[int, Meta(ge=0)]


class Span(NamedTuple):
    """A range of the base's file with that digest."""

    digest: str
    offset: _Size
    length: _Size


class Recipe(NamedTuple):
    """Join the spans, and apply the record in that range of the delta file."""

    spans: list[Span]
    offset: int
    length: int


class Counterpart:
    """For each byte of a file, the byte of the base that it is coded against."""

    def __init__(self, spans: Iterable[Span]) -> None:
        self.spans = [span for span in spans if span.length]
        self._starts = [0, *accumulate(span.length for span in self.spans)]
        self.bytes = self._starts[-1]

    def of(self, start: int, length: int) -> list[Span]:
        """The spans for that range of the file, as far as the file goes."""
        found, end, at = [], min(start + length, self.bytes), bisect_right(self._starts, start) - 1
        while start < end:
            (digest, offset, _), stop = self.spans[at], min(end, self._starts[at + 1])
            found.append(Span(digest, offset + start - self._starts[at], stop - start))
            start, at = stop, at + 1
        return found


def head_of(counterpart: Counterpart, record_lengths: Sequence[int], chunk_list: bytes) -> bytes:
    """All that comes before the records. The chunk list is the rebuilt file's."""
    index = msgpack.encode((counterpart.spans, record_lengths, chunk_list))
    return len(index).to_bytes(_LENGTH_BYTES, "little") + index


class DeltaIndex(NamedTuple):
    counterpart: Counterpart
    offsets: list[int]
    """Of each record in the delta file, and of its end."""
    chunk_bytes: int
    chunk_list: bytes
    """The rebuilt file's, which matches its digest."""

    @classmethod
    def read(
        cls,
        read: Callable[[int, int], Buffer],
        delta_bytes: int,
        target: FileEntry,
        bases: Mapping[str, FileEntry],
    ) -> "DeltaIndex":
        """`read` takes an offset in the delta file and a length. `bases` are by digest.

        Raises ValueError unless every range that the index names lies within its file.
        """
        first = _LENGTH_BYTES + int.from_bytes(read(0, min(_LENGTH_BYTES, delta_bytes)), "little")
        if first > delta_bytes:
            raise ValueError("the delta's index is longer than its file")
        try:
            index = read(_LENGTH_BYTES, first - _LENGTH_BYTES)
            spans, lengths, chunk_list = msgpack.decode(index, type=tuple[list[Span], list[_Size], bytes])
        except DecodeError as error:
            raise ValueError(f"the delta's index is malformed: {error}") from None
        counterpart, offsets = Counterpart(spans), list(accumulate(lengths, initial=first))
        chunks = -(-target.bytes // target.chunk_bytes)
        if (counterpart.bytes, len(lengths), offsets[-1]) != (target.bytes, chunks, delta_bytes):
            raise ValueError("the delta is for a file of another size")
        if digest_of(chunk_list) != target.digest:
            raise ValueError("the delta is for another file")
        if max(lengths, default=0) > 2 * target.chunk_bytes:
            raise ValueError("a record of the delta is longer than any chunk needs")
        for digest, offset, length in spans:
            if digest != ZEROS and (digest not in bases or offset + length > bases[digest].bytes):
                raise ValueError("the delta needs bytes that its base does not have")
        return cls(counterpart, offsets, target.chunk_bytes, chunk_list)

    def recipe(self, chunk: int) -> Recipe:
        start, end = self.offsets[chunk : chunk + 2]
        return Recipe(self.counterpart.of(chunk * self.chunk_bytes, self.chunk_bytes), start, end - start)
