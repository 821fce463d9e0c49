"""What two agents say to each other.

The receiver says Hello and then asks for pieces of files, a few ahead. The sender answers each piece in
order, as soon as it holds it, and sends a Keepalive whenever it has been quiet, so silence always means a
fault.
"""

from msgspec import DecodeError, field, msgpack

from weightline.records.base import Data
from weightline.records.crossings import Visit
from weightline.records.reasons import Reason
from weightline.transfer.frames import Frame, Kind, ProtocolError

CHUNK_LIST = -1
"""The index of the piece that is a file's chunk list. The other pieces are its chunks."""
KEEPALIVE_S = 0.25
MAX_MESSAGE_BYTES = 64 * 1024


class Hello(Data, tag="hello"):
    rack: str
    encodings: tuple[str, ...] = ()
    """The encodings that it decodes. If it gives any, each chunk's frame names its own."""


class ChunkRequest(Data, tag="want"):
    digest: str
    first: int
    count: int
    awaited: bool
    """Some start waits for these bytes, and so for all that were asked for before. The count may be 0."""
    blocking: bool = field(name="patient")
    """Whether to wait for the pieces. If not, one that takes over KEEPALIVE_S gets NOT_AVAILABLE."""
    longest_run: int = 0
    """How many bytes the sender may send before it checks its priorities again.

    On a slow link it is 0.
    """


class Complaint(Data, tag="complaint"):
    """A piece failed its hash. The sender checks for itself."""

    digest: str
    index: int


class Keepalive(Data, tag="note"):
    """Why the next piece has not come yet."""

    absent: bool = False
    """The sender neither holds the file nor is fetching it."""
    upstream: tuple[str, ...] = ()
    """The machines that the sender is waiting on, nearest first."""
    advancing: bool = False
    """Chunks are arriving at the sender or above it, so this one will."""
    reason: Reason | None = None
    """A hold-up that another source would not cure."""
    slow: bool = False
    """The delay is the sender's own, such as its link's or its disk's, so another source may do better."""


Message = Visit | Hello | ChunkRequest | Complaint | Keepalive
_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder[Message](Message).decode


def frame_of(message: Message, starved_s: float = 0.0) -> Frame:
    return Frame(Kind.MESSAGE, _encode(message), starved_s)


def message_in(frame: Frame) -> Message:
    if frame.kind != Kind.MESSAGE:
        raise ProtocolError(f"unexpected frame of kind {frame.kind} and {len(frame.body)} bytes")
    try:
        return _decode(frame.body)
    except (DecodeError, UnicodeDecodeError) as error:
        raise ProtocolError(str(error)) from None
