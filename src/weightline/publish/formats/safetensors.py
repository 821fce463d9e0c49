"""Safetensors: the length of a JSON header, the header, and the tensors end to end."""

import msgspec

from weightline.publish.formats.base import BrokenFile, Contents, Reader

MAX_HEADER_BYTES = 100_000_000
"""The format's own limit."""


class _Tensor(msgspec.Struct):
    data_offsets: tuple[int, int]


def begins(head: bytes) -> bool:
    return (
        len(head) >= 8 and head[8:9] in (b"{", b"") and int.from_bytes(head[:8], "little") <= MAX_HEADER_BYTES
    )


def has_traces(head: bytes) -> bool:
    """Whether it has a header's words, though its first bytes are wrong."""
    return b'"data_offsets"' in head or b'"__metadata__"' in head


def read(file: Reader) -> Contents:
    text = file.take(int.from_bytes(file.take(8), "little"))
    try:
        header = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
        header.pop("__metadata__", None)
        ends = [msgspec.json.decode(tensor, type=_Tensor).data_offsets[1] for tensor in header.values()]
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise BrokenFile("has a damaged safetensors header") from None
    end = file.tell() + max(ends, default=0)
    file.check_reaches(end)
    if file.size > end:
        raise BrokenFile(f"is too long: it has {file.size} bytes, and its header says {end}")
    return Contents(tensors=frozenset(header))
