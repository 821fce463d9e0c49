"""NumPy's .npy format: a header that is a Python dictionary, and then the elements."""

import math
import re

HEAD_BYTES = 4096

_MAGIC = b"\x93NUMPY"
_HEADER = re.compile(
    re.escape(_MAGIC) + rb"(?:\x01\0..|[\x02\x03]\0....)"
    rb"\{'descr': '[<>|=](?P<kind>[biufcmMSUV])(?P<width>\d{1,18})(?:\[\w+\])?', "
    rb"'fortran_order': \w+, 'shape': \((?P<shape>[\d, ]{0,200})\)[^\n]*\n",
    re.DOTALL,
)
_CHARACTER_BYTES = 4


def least_bytes(head: bytes) -> int:
    """How long an array with these first bytes is at least. That of objects or records is not worked out."""
    if not (header := _HEADER.match(head)):
        return len(_MAGIC)
    width = int(header["width"]) * (_CHARACTER_BYTES if header["kind"] == b"U" else 1)
    return header.end() + width * math.prod(map(int, re.findall(rb"\d+", header["shape"])))
