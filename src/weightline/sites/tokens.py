"""An invitation as an operator carries it from one site to another."""

import base64
import hashlib
import zlib
from typing import Self

from msgspec import DecodeError, msgpack

from weightline.records.base import Data
from weightline.records.reasons import Code, WeightlineError

_PREFIX = "site."
_MOST_BYTES = 20_000


class InvitationToken(Data):
    """It has the inviter's authority, so that the joining site knows whom it is talking to."""

    secret: bytes
    expires_at: float
    fleet: str
    inviter: str
    addresses: tuple[str, ...]
    authority: str
    origin: str
    site: str = ""
    region: str = ""
    guest: bool = False

    @property
    def name(self) -> str:
        """Of the invitation's record. No site can have it."""
        return "+" + hashlib.sha256(self.secret).hexdigest()[:24]

    def __str__(self) -> str:
        return _PREFIX + base64.urlsafe_b64encode(zlib.compress(msgpack.encode(self))).decode().rstrip("=")

    @classmethod
    def parse(cls, text: str) -> Self:
        """Line breaks and quotes that it has gained on its way do no harm."""
        text = "".join(text.split()).strip("\"'`\ufeff")
        if not text.startswith(_PREFIX):
            what = "a machine's join token" if text.startswith("join.") else "not an invitation"
            raise _wrong(f"that is {what}; `weightline site invite` prints an invitation")
        try:
            unpacker = zlib.decompressobj()
            packed = unpacker.decompress(
                base64.urlsafe_b64decode(text.removeprefix(_PREFIX) + "==="), _MOST_BYTES
            )
            if unpacker.eof:
                return msgpack.decode(packed, type=cls)
        except (ValueError, zlib.error, DecodeError):
            pass
        raise _wrong("the invitation is damaged or cut short; copy all of it")


def _wrong(message: str) -> WeightlineError:
    return WeightlineError(Code.BAD_REQUEST, message, "invitation_wrong")
