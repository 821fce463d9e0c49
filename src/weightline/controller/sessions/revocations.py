"""The credentials that agents must refuse to their peers, and the changes to that list."""

from blake3 import blake3

from weightline.protocol.messages import Revoked
from weightline.records.joining import DAY_S
from weightline.records.machines import REVOCATION_KEPT_S, Enrolment


class Revocations:
    """The revoked credentials whose certificates may still be valid.

    An agent gets the whole list only if its digest differs, and from then on only what is added.
    """

    def __init__(self) -> None:
        self.listed: dict[str, None] = {}
        self.digest = 0
        self._revoked_at: dict[str, float | None] = {}
        """Release 0.3.0 noted no time, so its revocations stay listed."""
        self._unlisted: list[str] = []
        self._day = 0

    def note(self, enrolment: Enrolment) -> None:
        for credential in enrolment.revoked:
            if credential not in self._revoked_at:
                self._revoked_at[credential] = enrolment.revoked_at.get(credential)
                self._unlisted.append(credential)

    def whole(self) -> Revoked:
        return Revoked(self.digest, tuple(self.listed), whole=True)

    def update(self, now: float) -> Revoked | None:
        """Returns the change since the last call. Entries expire by whole days, so controllers agree."""
        expired: list[str] = []
        if (day := int(now // DAY_S)) != self._day:
            self._day, self._unlisted = day, list(self._revoked_at)
            expired = [each for each in self.listed if not self._matters(each)]
        added = [each for each in self._unlisted if each not in self.listed and self._matters(each)]
        self._unlisted.clear()
        for credential in expired:
            del self.listed[credential]
        self.listed |= dict.fromkeys(added)
        for credential in (*added, *expired):
            self.digest ^= int.from_bytes(blake3(credential.encode()).digest(8))
        return Revoked(self.digest, tuple(added), tuple(expired)) if added or expired else None

    def _matters(self, credential: str) -> bool:
        revoked_at = self._revoked_at[credential]
        return revoked_at is None or self._day * DAY_S - revoked_at < REVOCATION_KEPT_S
