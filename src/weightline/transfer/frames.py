"""The unit that crosses a connection: a header, a body and, if the frame is sealed, a tag.

Each direction of a connection has a key of its own. The nonce is the frame's number, so a frame that is
dropped, repeated or reordered fails to open. The header travels in the clear, and the tag covers it.
"""

import struct
from enum import IntEnum
from typing import NamedTuple

from weightline.common.chunks import Buffer

HEADER = struct.Struct("!BIf")
"""The kind, the body's length and `starved_s`. pump.h has these sizes too."""
TAG_BYTES = 32
KEY_BYTES = 16
ENCODINGS = PLAIN, EXPONENT_TIERS = "plain", "exponent-tiers-1"
"""By their numbers in encodings.h. Neither a name nor a number ever gets another meaning."""


class Kind(IntEnum):
    MESSAGE = 0
    PIECE = 1
    """One piece whose encoding is not named. It is packed if it is shorter than its plain bytes."""
    NOT_AVAILABLE = 2
    """Answers a piece that the receiver did not want to wait for."""
    ENCODED = 0x40
    """Added to the number of a chunk's encoding."""


class Frame(NamedTuple):
    kind: int
    body: Buffer
    starved_s: float = 0.0
    """How long the sender has had nothing to send since its last frame."""


class ProtocolError(ConnectionError):
    """The other end sent something that makes no sense."""
