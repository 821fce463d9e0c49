"""Chunks that travel in fewer bytes than they have. Hashes and files are always of the plain bytes."""

from typing import Protocol

from weightline.common.chunks import Buffer
from weightline.transfer.frames import Frame, Kind, ProtocolError


class Codec(Protocol):
    """Packs one chunk at a time. It is called from many threads at once."""

    name: str
    """A sender packs only for a receiver whose codec has the same name."""

    def pack(self, plain: Buffer, into: memoryview) -> int:
        """Returns the packed length, or 0 if the result would not fit or packing is not worth it."""

    def unpack(self, packed: Buffer, into: memoryview) -> None:
        """Fills `into` exactly, or raises ValueError. `packed` comes from a peer, and may be anything."""


def frame_for(plain: Buffer, codec: Codec | None, room: memoryview) -> Frame:
    """The chunk packed into `room` if that makes it shorter, and otherwise as it is."""
    if codec and (size := codec.pack(plain, room[: len(plain) - 1])):
        return Frame(Kind.PACKED_PIECE, room[:size])
    return Frame(Kind.PIECE, plain)


def unpack(frame: Frame, codec: Codec | None, into: memoryview) -> memoryview:
    """`into` has the chunk's size."""
    if codec is None or len(frame.body) >= len(into):
        raise ProtocolError(f"unexpected packed frame of {len(frame.body)} bytes")
    try:
        codec.unpack(frame.body, into)
    except ValueError as error:
        raise ProtocolError(f"a packed frame is damaged: {error}") from None
    return into
