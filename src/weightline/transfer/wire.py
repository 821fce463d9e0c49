"""What two agents say to each other.

The receiver says Hello and then asks for pieces of files, a few ahead. The sender answers each piece in
order, as soon as it holds it, and sends a Note whenever it has been quiet, so silence always means a fault.
"""

import mmap
import struct
from enum import IntEnum

from msgspec import DecodeError, msgpack

from weightline.records.base import Data
from weightline.records.reasons import Reason
from weightline.transfer.stream import Stream

CHUNK_LIST = -1
"""The index of the piece that is a file's chunk list. The other pieces are its chunks."""
NOTE_S = 0.25
MAX_MESSAGE_BYTES = 64 * 1024

HEADER = struct.Struct("!BIf")
"""Kind, length of the body, and how long the sender has had nothing to send since its last frame."""
_KIND_AND_LENGTH = struct.Struct("!BI")


class Kind(IntEnum):
    MESSAGE = 0
    PIECE = 1
    LACK = 2
    """Answers a piece that the receiver did not want to wait for."""


class Hello(Data, tag="hello"):
    rack: str
    plain: bool = False
    """Offers to go on without encryption, and expects a Terms."""


class Terms(Data, tag="terms"):
    plain: bool


class Want(Data, tag="want"):
    digest: str
    first: int
    count: int
    awaited: bool
    """Some start waits for these bytes."""
    patient: bool
    """If not, a piece that does not come within NOTE_S is answered with LACK."""


class Complaint(Data, tag="complaint"):
    """A piece failed its hash. The sender checks for itself."""

    digest: str
    index: int


class Note(Data, tag="note"):
    """Why the next piece has not come yet."""

    absent: bool = False
    """The sender neither holds the file nor is fetching it."""
    upstream: tuple[str, ...] = ()
    """The machines that the sender is waiting on, nearest first."""
    advancing: bool = False
    """Chunks are arriving up there, so this one will."""
    reason: Reason | None = None
    """A hold-up that another source would not cure."""


Message = Hello | Terms | Want | Complaint | Note
_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder[Message](Message).decode


class ProtocolError(ConnectionError):
    """The other end said something that makes no sense."""


class Wire:
    """Frames over a stream."""

    def __init__(self, stream: Stream) -> None:
        self.stream = stream
        self._header = memoryview(bytearray(HEADER.size))
        self._piece = memoryview(b"")

    def send_lack(self, starved_s: float) -> None:
        self.stream.write(HEADER.pack(Kind.LACK, 0, starved_s))

    def send_piece(self, data: bytearray, starved_s: float) -> None:
        self.stream.write(HEADER.pack(Kind.PIECE, len(data), starved_s) + data)

    def send_chunk(self, descriptor: int, offset: int, size: int, starved_s: float) -> None:
        self.stream.write_file(HEADER.pack(Kind.PIECE, size, starved_s), descriptor, offset, size)

    def send(self, *messages: Message, starved_s: float = 0.0) -> None:
        bodies = map(_encode, messages)
        self.stream.write(b"".join(HEADER.pack(Kind.MESSAGE, len(b), starved_s) + b for b in bodies))

    def receive(self, piece_bytes: int | None = None) -> tuple[Message | memoryview | None, float]:
        """The next message, piece or lack of one (None), and the time for which the sender was starved.

        A piece is valid until the next call.
        """
        if piece_bytes is None:
            self.stream.read_into(self._header)
        else:
            if len(self._piece) < piece_bytes:
                self._piece = memoryview(mmap.mmap(-1, piece_bytes, mmap.MAP_PRIVATE))
            expected = _KIND_AND_LENGTH.pack(Kind.PIECE, piece_bytes)
            self.stream.read_frame(self._header, expected, self._piece[:piece_bytes])
        kind, size, starved_s = HEADER.unpack(self._header)
        if kind == Kind.PIECE and size == piece_bytes:
            return self._piece[:size], starved_s
        if kind == Kind.LACK and piece_bytes is not None:
            return None, starved_s
        if kind != Kind.MESSAGE or size > MAX_MESSAGE_BYTES:
            raise ProtocolError(f"unexpected frame of kind {kind} and {size} bytes")
        self.stream.read_into(body := memoryview(bytearray(size)))
        try:
            return _decode(body), starved_s
        except (DecodeError, UnicodeDecodeError) as error:
            raise ProtocolError(str(error)) from None
