"""What two agents say to each other.

The receiver says Hello and then asks for pieces of files, a few ahead. The sender answers each piece in
order, as soon as it holds it, and sends a Note whenever it has been quiet, so silence always means a fault.
"""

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
        self._buffer = memoryview(bytearray(HEADER.size))

    def body(self, size: int) -> memoryview:
        """Room for one frame's body, valid until the next frame."""
        if len(self._buffer) < HEADER.size + size:
            self._buffer = memoryview(bytearray(HEADER.size + size))
        return self._buffer[HEADER.size : HEADER.size + size]

    def send_body(self, kind: Kind, size: int, starved_s: float) -> None:
        """Sends what the caller has put in `body(size)`."""
        HEADER.pack_into(self._buffer, 0, kind, size, starved_s)
        self.stream.write(self._buffer[: HEADER.size + size])

    def send_header(self, kind: Kind, size: int, starved_s: float) -> None:
        """The caller writes the body to the stream."""
        self.stream.write(HEADER.pack(kind, size, starved_s))

    def send(self, *messages: Message, starved_s: float = 0.0) -> None:
        bodies = map(_encode, messages)
        self.stream.write(b"".join(HEADER.pack(Kind.MESSAGE, len(b), starved_s) + b for b in bodies))

    def receive(self, piece_bytes: int | None = None) -> tuple[Message | memoryview | None, float]:
        """The next message, piece or lack of one (None), and the time for which the sender was starved."""
        self.stream.read_into(self._header)
        kind, size, starved_s = HEADER.unpack(self._header)
        if kind == Kind.LACK and piece_bytes is not None:
            return None, starved_s
        is_piece = kind == Kind.PIECE and size == piece_bytes
        if not is_piece and (kind != Kind.MESSAGE or size > MAX_MESSAGE_BYTES):
            raise ProtocolError(f"unexpected frame of kind {kind} and {size} bytes")
        body = self.body(size)
        self.stream.read_into(body)
        try:
            return (body if is_piece else _decode(body)), starved_s
        except (DecodeError, UnicodeDecodeError) as error:
            raise ProtocolError(str(error)) from None
