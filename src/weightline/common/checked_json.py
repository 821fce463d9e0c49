"""JSON objects that end with a checksum, for files whose rot would be acted on.

Release 0.5.0 wrote none, and ignores the extra field.
"""

import re
import zlib
from typing import TypeVar

from msgspec import DecodeError, Struct, json

T = TypeVar("T")

_CHECKSUM = re.compile(rb',?"crc32":"(.{8})"}\s*\Z', re.DOTALL)


def encode(content: Struct) -> bytes:
    body = json.encode(content)[:-1]
    return b'%s%s"crc32":"%08x"}' % (body, b"," * (body != b"{"), zlib.crc32(body))


def has_checksum(text: bytes) -> bool:
    return _CHECKSUM.search(text) is not None


def decode(text: bytes, kind: type[T]) -> T:
    """Raises DecodeError, which is a ValueError."""
    if (found := _CHECKSUM.search(text)) and found[1] != b"%08x" % zlib.crc32(text[: found.start()]):
        raise DecodeError("the checksum is wrong")
    return json.decode(text, type=kind)
