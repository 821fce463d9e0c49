"""The unit that crosses a connection: a header, a body and, if the connection is encrypted, a tag."""

import struct
from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from weightline.common.chunks import Buffer

HEADER = struct.Struct("!BIf")
"""The kind, the body's length and `starved_s`. pump.c reads the length too."""
TAG_BYTES = 16
KEY_BYTES = 16
RUN_BYTES = 16 * 1024 * 1024
"""The most that one frame joins. Longer runs take fewer turns at the GIL, but more memory and cache."""
ALL_RUNS_BYTES = 128 * 1024 * 1024
"""What the runs of all an agent's connections may add up to, in each direction."""
MAX_PIECES = 64
MAX_TABLE_BYTES = 1 + 4 * MAX_PIECES


class Kind(IntEnum):
    MESSAGE = 0
    PIECE = 1
    """One piece, plain. It is all that an agent of 0.3.0 knows."""
    NOT_AVAILABLE = 2
    """Answers a piece that the receiver did not want to wait for."""
    PIECES = 3
    """One or more pieces, each plain or packed. A table after the header gives their count and lengths."""


class Frame(NamedTuple):
    kind: int
    body: Buffer
    starved_s: float = 0.0
    """How long the sender has had nothing to send since its last frame."""
    sizes: Sequence[int] = ()
    """For PIECES, how the body divides."""


class ProtocolError(ConnectionError):
    """The other end sent something that makes no sense."""


def head_of(frame: Frame) -> bytes:
    """The header and any table. The header's length counts the table too."""
    count = len(frame.sizes)
    table = struct.pack(f"!B{count}I", count, *frame.sizes) if frame.kind == Kind.PIECES else b""
    return HEADER.pack(frame.kind, len(table) + len(frame.body), frame.starved_s) + table


def read_table(rest: memoryview) -> tuple[Sequence[int], int]:
    """Given all that follows the header of PIECES, up to any tag: the sizes, and the table's own length."""
    count = rest[0] if rest else 0
    if 0 < count <= MAX_PIECES and len(rest) >= (table_bytes := 1 + 4 * count):
        sizes = struct.unpack_from(f"!{count}I", rest, 1)
        if table_bytes + sum(sizes) == len(rest):
            return sizes, table_bytes
    raise ProtocolError("a frame's lengths do not add up")


class FrameCipher:
    """AES-GCM for one direction of one connection, which has a key of its own.

    The nonce is the frame's number, so a frame that is dropped, repeated or reordered fails to open. The
    header and the table travel in the clear, and the tag covers them.
    """

    def __init__(self, key: bytes) -> None:
        self._cipher = AESGCM(key)
        self._frames = 0

    def seal(self, header: Buffer, body: Buffer, into: memoryview) -> None:
        self._cipher.encrypt_into(self._next_nonce(), body, header, into)

    def open(self, header: Buffer, sealed: Buffer, into: memoryview) -> None:
        try:
            self._cipher.decrypt_into(self._next_nonce(), sealed, header, into)
        except InvalidTag:
            raise ProtocolError("a frame was changed on its way") from None

    def _next_nonce(self) -> bytes:
        self._frames += 1
        return self._frames.to_bytes(12)
