"""GGUF: typed metadata, a table of tensors, and then their data at an aligned offset."""

import math
import re
from typing import Literal

from weightline.publish.formats.base import BrokenFile, Contents, Reader, Tensor

MAGIC = b"GGUF"
BEGINNING = re.compile(MAGIC + rb"([\x01-\x03]\0\0\0|\0\0\0[\x01-\x03])")

_STRING, _ARRAY = 8, 9
_VALUE_BYTES = {0: 1, 1: 1, 2: 2, 3: 2, 4: 4, 5: 4, 6: 4, 7: 1, 10: 8, 11: 8, 12: 8}
_BLOCKS = {
    0: (1, 4), 1: (1, 2), 2: (32, 18), 3: (32, 20), 6: (32, 22), 7: (32, 24), 8: (32, 34), 9: (32, 36),
    10: (256, 84), 11: (256, 110), 12: (256, 144), 13: (256, 176), 14: (256, 210), 15: (256, 292),
    16: (256, 66), 17: (256, 74), 18: (256, 98), 19: (256, 50), 20: (32, 18), 21: (256, 110),
    22: (256, 82), 23: (256, 136), 24: (1, 1), 25: (1, 2), 26: (1, 4), 27: (1, 8), 28: (1, 8),
    29: (256, 56), 30: (1, 2), 34: (256, 54), 35: (256, 66), 39: (32, 17), 40: (64, 36), 41: (128, 18),
}  # fmt: skip
"""By ggml's number for a tensor type: the weights in one block, and its bytes."""
_UNKNOWN_BLOCK = (8, 1)
"""A newer type takes at least one bit for each weight."""
_MAX_VERSION = 255
_MAX_NAME_BYTES = 65_535
_MAX_DIMENSIONS = 16
_MAX_NESTING = 8


def read(file: Reader) -> Contents:
    metadata, listed = _read_header(file)
    file.check_reaches(max((tensor.end for tensor in listed if tensor.end > tensor.start), default=0))
    parts = metadata.get(b"split.count") or 1
    return Contents(part=(metadata.get(b"split.no") or 0, parts) if parts > 1 else None)


def has_traces(head: bytes) -> bool:
    """Whether it has a header's first key, though its first bytes are wrong."""
    return b"general.architecture" in head


def tensors(file: Reader) -> list[Tensor]:
    return _read_header(file)[1]


def _read_header(file: Reader) -> tuple[dict[bytes, int | None], list[Tensor]]:
    file.skip(len(MAGIC))
    written = file.take(4)
    order: Literal["little", "big"] = "little" if written[0] else "big"
    version = int.from_bytes(written, order)
    if not 0 < version <= _MAX_VERSION:
        raise _damaged()
    if version > 3:
        return {}, []
    header = _Header(file, order, 4 if version == 1 else 8)
    count, pairs = header.count(), header.count()
    metadata = {header.name(): header.value(header.number(4)) for _ in range(pairs)}
    listed = [header.tensor() for _ in range(count)]
    first = file.tell() + -file.tell() % (metadata.get(b"general.alignment") or 32)
    return metadata, [Tensor(name, first + start, first + end) for name, start, end in listed]


class _Header:
    def __init__(self, file: Reader, order: Literal["little", "big"], count_bytes: int) -> None:
        self._file = file
        self._order = order
        self._count_bytes = count_bytes

    def number(self, size: int) -> int:
        return int.from_bytes(self._file.take(size), self._order)

    def count(self) -> int:
        return self.number(self._count_bytes)

    def name(self) -> bytes:
        if not 0 < (size := self.count()) <= _MAX_NAME_BYTES:
            raise _damaged()
        return self._file.take(size)

    def value(self, kind: int, depth: int = 0) -> int | None:
        """A scalar as an unsigned number. Strings and arrays are passed over."""
        if kind in _VALUE_BYTES:
            return self.number(_VALUE_BYTES[kind])
        if kind == _STRING:
            self._file.skip(self.count())
        elif kind == _ARRAY and depth < _MAX_NESTING:
            kind, count = self.number(4), self.count()
            if kind in _VALUE_BYTES:
                self._file.skip(count * _VALUE_BYTES[kind])
            else:
                for _ in range(count):
                    self.value(kind, depth + 1)
        else:
            raise _damaged()
        return None

    def tensor(self) -> Tensor:
        """Its place counts from the beginning of the data."""
        name = self.name().decode(errors="replace")
        if (dimensions := self.number(4)) > _MAX_DIMENSIONS:
            raise _damaged()
        weights = math.prod(self.count() for _ in range(dimensions))
        block_weights, block_bytes = _BLOCKS.get(self.number(4), _UNKNOWN_BLOCK)
        return Tensor(name, start := self.number(8), start + weights // block_weights * block_bytes)


def _damaged() -> BrokenFile:
    return BrokenFile("has a damaged GGUF header")
