"""Trust between sites without TLS: an authority is a word, and `shake_hands` compares words."""

import ssl
from typing import NamedTuple

from msgspec import msgpack

from weightline.net.pki.identity import Identity, Signed
from weightline.net.pki.site_trust import visitor


class Visit(NamedTuple):
    """Stands for a caller's TLS context."""

    caller: str
    vouched_by: str
    expects: str


class FakeTrust:
    def __init__(self, authority: str) -> None:
        self.authority = authority
        self.admitted: dict[str, str] = {}

    def own_authority(self) -> str:
        return self.authority

    def admit(self, authorities: dict[str, str]) -> None:
        self.admitted = authorities

    def context_for(self, caller: str, authority: str) -> Visit:
        return Visit(caller, self.authority, authority)

    def authority_of(self, secret: bytes) -> str:
        return f"whoever knows {secret.hex()}"

    def context_with(self, secret: bytes, caller: str, authority: str) -> Visit:
        return Visit(caller, self.authority_of(secret), authority)

    def sign(self, content: bytes) -> bytes:
        return msgpack.encode(Signed(content, self.authority.encode(), b""))

    def read_own(self, signed: bytes) -> bytes:
        opened = msgpack.decode(signed, type=Signed)
        if opened.certificate != self.authority.encode():
            raise ValueError
        return opened.content

    def shake_hands(self, visit: Visit) -> Identity:
        if visit.expects != self.authority:
            raise ssl.SSLCertVerificationError
        if self.admitted.get(visit.caller) != visit.vouched_by:
            raise ConnectionResetError
        return visitor(visit.caller, visit.vouched_by)
