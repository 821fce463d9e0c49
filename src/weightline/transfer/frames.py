"""The unit that crosses a connection: a header, a body and, if the connection is encrypted, a tag."""

import mmap
import struct
from enum import IntEnum
from typing import NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from weightline.common.chunks import Buffer

HEADER = struct.Struct("!BIf")
"""The kind, the body's length and `starved_s`. pump.c reads the length too."""
TAG_BYTES = 16
KEY_BYTES = 16
RUN_BYTES = 4 * 1024 * 1024
"""The most that is moved in one call. Longer runs take fewer turns at the GIL, but more memory and cache."""


class Kind(IntEnum):
    MESSAGE = 0
    PIECE = 1
    NOT_AVAILABLE = 2
    """Answers a piece that the receiver did not want to wait for."""
    PACKED_PIECE = 3


class Frame(NamedTuple):
    kind: int
    body: Buffer
    starved_s: float = 0.0
    """How long the sender has had nothing to send since its last frame."""


class ProtocolError(ConnectionError):
    """The other end sent something that makes no sense."""


class FrameCipher:
    """AES-GCM for one direction of one connection, which has a key of its own.

    The nonce is the frame's number, so a frame that is dropped, repeated or reordered fails to open. The
    header travels in the clear, and the tag covers it.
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


class Scratch:
    """A reusable buffer that grows on demand, and whose memory goes back to the system with it."""

    def __init__(self) -> None:
        self._view = memoryview(b"")

    def take(self, size: int, keep: int = 0) -> memoryview:
        """`size` bytes, of which the first `keep` are as they were."""
        if len(self._view) < size or self._view.readonly:
            grown = memoryview(mmap.mmap(-1, size + size // 8 + mmap.PAGESIZE, mmap.MAP_PRIVATE))
            grown[:keep] = self._view[:keep]
            self._view = grown
        return self._view[:size]
