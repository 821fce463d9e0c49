"""Making the records of many chunks at once, from a base that is verified, and trying each."""

from array import array
from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

from weightline.common.chunks import Buffer
from weightline.transfer.native import Room, fastest, library, pointer

_FAILED_TRIAL = -2


class Excerpt(NamedTuple):
    """A range of one of the base's chunks, which is in memory or else in a file. By default it is zeros."""

    start: int
    length: int
    hash_address: int = 0
    address: int = 0
    chunk_bytes: int = 0
    descriptor: int = -1
    offset: int = 0


class Records(NamedTuple):
    joined: bytes
    lengths: list[int]


class WrongChunk(Exception):
    """The excerpt with this number is of a chunk that cannot be read, or does not match its hash."""


class FailedTrial(Exception):
    pass


class BatchMaker:
    """For one thread."""

    def __init__(self) -> None:
        self._scratch, self._chunks, self._records = Room(), Room(), Room()
        self._scratch.reserve(library().delta_scratch_bytes())

    def make(self, base: Sequence[Sequence[Excerpt]], target: Buffer, chunk_bytes: int) -> Records:
        """`base` has the excerpts for each chunk of `target`."""
        sizes = [min(chunk_bytes, len(target) - at) for at in range(0, len(target), chunk_bytes)]
        if sizes != [sum(excerpt.length for excerpt in each) for each in base]:
            raise ValueError("the excerpts do not add up to the chunks")
        excerpts = list(chain.from_iterable(base))
        table, lengths = memoryview(array("q", chain.from_iterable(excerpts))), memoryview(array("q", sizes))
        room = self._chunks.reserve(chunk_bytes + max(excerpt.chunk_bytes for excerpt in excerpts))
        records = self._records.reserve(len(sizes) * library(keep_gil=True).delta_room(chunk_bytes))
        given = fastest(), self._scratch.address, pointer(table), pointer(target), len(target), chunk_bytes
        outcome = library().delta_make_batch(*given, pointer(room), pointer(records), pointer(lengths))
        if outcome == _FAILED_TRIAL:
            raise FailedTrial("in its trial, it did not give back the file's bytes")
        if outcome >= 0:
            raise WrongChunk(outcome)
        return Records(bytes(records[: sum(lengths)]), list(lengths))
