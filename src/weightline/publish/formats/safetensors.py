"""Safetensors: the length of a JSON header, the header, and the tensors end to end."""

import msgspec

from weightline.publish.formats.base import BrokenFile, Contents, Reader, Tensor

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


def tensors(file: Reader) -> list[Tensor]:
    text = file.take(int.from_bytes(file.take(8), "little"))
    try:
        header = msgspec.json.decode(text, type=dict[str, msgspec.Raw])
        header.pop("__metadata__", None)
        places = {name: msgspec.json.decode(each, type=_Tensor).data_offsets for name, each in header.items()}
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise BrokenFile("has a damaged safetensors header") from None
    first = file.tell()
    return [Tensor(name, first + start, first + end) for name, (start, end) in places.items()]


def read(file: Reader) -> Contents:
    listed = tensors(file)
    end = max((tensor.end for tensor in listed), default=file.tell())
    file.check_reaches(end)
    if file.size > end:
        raise BrokenFile(f"is too long: it has {file.size} bytes, and its header says {end}")
    return Contents(tensors=frozenset(tensor.name for tensor in listed))
