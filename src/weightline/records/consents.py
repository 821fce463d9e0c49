"""A site's standing request to retire or purge a version, and the other sites' word on it."""

from msgspec.structs import replace

from weightline.records.base import Data, Stamp
from weightline.records.reasons import Reason
from weightline.records.retention import Retention
from weightline.records.rulings import Ruling


class Consent(Data, tag="consent"):
    """This site has agreed to let a version go, so it takes that up no more.

    It stands until it hears how the proposal has ended. Then it stays as `ended`, as a refusal does, so that
    no restore, old disk or late message brings the proposal back. The ruling that was asked for replaces it.
    """

    name: str
    version: str
    by_rule: bool = False
    """It covers the purge too. The asker gives it back to a site that wants the version again in time."""
    asker: str = ""
    """A seat. Without one it is a brief consent, which lapses, as release 0.9.0 asks for and gives."""
    number: Stamp = ()
    """That of the proposal."""
    guests: tuple[str, ...] = ()
    ended: bool = False
    purge: bool = False
    """It is to the purge of a retired version."""

    def is_settled_by(self, ruling: Ruling | None) -> bool:
        return ruling is not None and (ruling.purged if self.purge else ruling.binding)

    def merged(self, other: "Consent | None") -> "Consent":
        return other if other and (other.number, other.ended) > (self.number, self.ended) else self

    def as_ended(self) -> "Consent":
        return replace(self, ended=True)


class Proposal(Data, tag="proposal"):
    """This site wants the version of this name retired, and collects the sites' consents as they appear."""

    name: str
    number: Stamp
    at: float
    """When a caller last attended to it, or when it was decided."""
    guests: tuple[str, ...] = ()
    """Those that may hold the version."""
    purge: bool = False
    """The version is retired, and is to be purged."""
    rule: Retention | None = None
    """The setting that lets it go, without its upheavals. Then the purge follows the retirement."""
    agreed: frozenset[str] = frozenset()
    """The names and tenures of the sites that have consented."""
    is_carried: bool = False
    """The version is purged, and its files have yet to be deleted."""
    refusal: Reason | None = None
    """It has ended for this reason."""
    asker: str = ""
    """The seat that first asked, if this one goes on from a consent after that was restored or removed."""
    generation: int = 0
    """Of the catalog in which `agreed` was collected."""

    @property
    def is_open(self) -> bool:
        return not (self.is_carried or self.refusal)

    def consent_for(self, seat: str) -> Consent:
        """`seat` is that of the site which has this proposal."""
        asker = self.asker or seat
        name = f"{self.name}@{asker}{'/purge' * self.purge}"
        return Consent(name, self.name, bool(self.rule), asker, self.number, self.guests, purge=self.purge)
