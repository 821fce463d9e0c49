"""The credentials that agents must refuse to their peers, and the changes to that list."""

from collections.abc import Callable, Iterable
from contextlib import suppress

from blake3 import blake3
from msgspec import msgpack

from weightline.protocol.messages import INCOMPLETE, PackedKeys, Revoked
from weightline.records.base import Data
from weightline.records.joining import DAY_S
from weightline.records.machines import REVOCATION_KEPT_S, Enrolment
from weightline.records.reasons import WeightlineError


class _Proved(Data, tag="revoked_keys"):
    keys: tuple[tuple[str, str], ...]
    """Pairs of a machine's name and a credential."""


def proved_by(proofs: Iterable[bytes], read_own: Callable[[bytes], bytes]) -> frozenset[tuple[str, str]]:
    """The revocations that some controller of this cluster has told an agent of."""
    keys = set[tuple[str, str]]()
    for proof in proofs:
        with suppress(OSError, ValueError):
            keys.update(msgpack.decode(read_own(proof), type=_Proved | PackedKeys).keys)
    return frozenset(keys)


class Revocations:
    """The revoked credentials whose certificates may still be valid.

    An agent gets the whole list only if its digest differs, and from then on only what is added.
    """

    def __init__(self, sign: Callable[[bytes], bytes] = lambda _: b"") -> None:
        self.sign = sign
        self._names: dict[str, str] = {}
        self._whole: Revoked | None = None
        self.listed: dict[str, None] = {}
        self.is_incomplete = False
        self._hash = 0
        self._revoked_at: dict[str, float | None] = {}
        """Release 0.3.0 noted no time, so its revocations stay listed."""
        self._unlisted: list[str] = []
        self._dropped: set[str] = set()
        self._day = 0

    @property
    def digest(self) -> int:
        return INCOMPLETE if self.is_incomplete else self._hash

    def note(self, enrolment: Enrolment) -> None:
        self._dropped.difference_update(enrolment.revoked)
        for credential in enrolment.revoked:
            if credential not in self._revoked_at:
                self._revoked_at[credential] = enrolment.revoked_at.get(credential)
                self._names[credential] = enrolment.name
                self._unlisted.append(credential)

    def drop(self, credentials: Iterable[str]) -> None:
        """The catalog no longer has them. They stay until they expire, since a restore may have lost them."""
        self._dropped.update(credentials)

    def whole(self) -> Revoked:
        self._whole = self._whole or self._packed()
        self._whole = self._whole or Revoked(
            self.digest, (*self.listed,), whole=True, proof=self._proof(self.listed)
        )
        return self._whole

    def _packed(self) -> Revoked | None:
        with suppress(ValueError, WeightlineError):
            keys = PackedKeys.of({each: self._names[each] for each in self.listed})
            if proof := self.sign(msgpack.encode(keys)):
                return Revoked(self.digest, whole=True, proof=proof, packed=True)
        return None

    def _proof(self, credentials: Iterable[str]) -> bytes:
        try:
            return self.sign(
                msgpack.encode(_Proved(tuple((self._names[each], each) for each in credentials)))
            )
        except (ValueError, WeightlineError):
            return b""

    def update(self, now: float, is_incomplete: bool = False) -> Revoked | None:
        """Returns the change since the last call. Entries expire by whole days, so controllers agree."""
        expired: list[str] = []
        if (day := int(now // DAY_S)) != self._day:
            self._day = day
            expired = [each for each in self.listed if not self._matters(each)]
            for each in [each for each in self._dropped if not self._matters(each)]:
                self._dropped.remove(each)
                del self._revoked_at[each], self._names[each]
            self._unlisted = list(self._revoked_at)
        added = [each for each in self._unlisted if each not in self.listed and self._matters(each)]
        self._unlisted.clear()
        for credential in expired:
            del self.listed[credential]
        self.listed |= dict.fromkeys(added)
        for credential in (*added, *expired):
            self._hash ^= int.from_bytes(blake3(credential.encode()).digest(8))
        if is_incomplete != self.is_incomplete:
            self.is_incomplete, self._whole = is_incomplete, None
            return self.whole()
        if not (added or expired):
            return None
        self._whole = None
        return Revoked(self.digest, tuple(added), tuple(expired), proof=self._proof(added) if added else b"")

    def _matters(self, credential: str) -> bool:
        revoked_at = self._revoked_at[credential]
        return revoked_at is None or self._day * DAY_S - revoked_at < REVOCATION_KEPT_S
