"""Safetensors: the length of a JSON header, the header, and the tensors end to end."""

import math
import re
import zlib

import msgspec

from weightline.publish.formats.base import BrokenFile, Contents, Reader, Tensor

MAX_HEADER_BYTES = 100_000_000
"""The format's own limit."""
_DAMAGED = "has a damaged safetensors header"
_TYPE = re.compile(r"BOOL|[A-Z]+(\d{1,3})(_\w+)?")
"""The number is that of a value's bits."""


class _Tensor(msgspec.Struct):
    dtype: str
    shape: list[int]
    data_offsets: tuple[int, int]

    @property
    def fills_its_place(self) -> bool:
        kind, (start, end) = _TYPE.fullmatch(self.dtype), self.data_offsets
        return kind is not None and math.prod(self.shape) * int(kind[1] or 8) == 8 * (end - start)


def begins(head: bytes) -> bool:
    return (
        len(head) >= 8 and head[8:9] in (b"{", b"") and int.from_bytes(head[:8], "little") <= MAX_HEADER_BYTES
    )


def has_traces(head: bytes) -> bool:
    """Whether it has a header's words, though its first bytes are wrong."""
    return b'"data_offsets"' in head or b'"__metadata__"' in head


def is_overwritten(head: bytes, file: Reader) -> bool:
    """Whether only its first block is noise. A synthetic or encrypted model is noise throughout."""
    file.seek(len(head))
    return _is_noise(head) and not _is_noise(file.read(len(head)))


def _is_noise(block: bytes) -> bool:
    return len(zlib.compress(block)) >= len(block)


def _header(file: Reader) -> dict[str, _Tensor]:
    text = file.take(int.from_bytes(file.take(8), "little"))
    try:
        header = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
        header.pop("__metadata__", None)
        return {name: msgspec.json.decode(each, type=_Tensor) for name, each in header.items()}
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise BrokenFile(_DAMAGED) from None


def tensors(file: Reader) -> list[Tensor]:
    header, first = _header(file), file.tell()
    return [Tensor(name, *(first + at for at in each.data_offsets)) for name, each in header.items()]


def read(file: Reader) -> Contents:
    header, size = _header(file), 0
    for tensor in sorted(header.values(), key=lambda each: each.data_offsets):
        if tensor.data_offsets[0] != size or not tensor.fills_its_place:
            raise BrokenFile(_DAMAGED)
        size = tensor.data_offsets[1]
    file.check_reaches(end := file.tell() + size)
    if file.size > end:
        raise BrokenFile(f"is too long: it has {file.size} bytes, and its header says {end}")
    # A save that is not gathered keeps small tensors whole, and a sound model may have a few empty ones.
    weights = [math.prod(each.shape) for name, each in header.items() if name.endswith("weight")]
    return Contents(tensors=frozenset(header), has_values=size > 0 and 2 * weights.count(0) <= len(weights))
