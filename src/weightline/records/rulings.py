"""What all the sites of a fleet record of each version: that its name is taken, and that it is retired."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from hashlib import sha256

from msgspec import msgpack
from msgspec.structs import astuple, replace

from weightline.records.base import Data
from weightline.records.retention import Retention
from weightline.records.teams import EVERY_TOKEN, NamedToken, Revocation, Team, latest_of
from weightline.records.versions import Archived, Terms, Version

MOST_RULINGS = 500
"""In one command."""


class Ruling(Data, tag="ruling"):
    """The version of this name has been retired. Each site keeps this, whether or not it has the version.

    No field is ever taken back, so rulings may be heard twice and in any order.
    """

    name: str
    binding: bool = False
    """Otherwise a cluster retired it before any other had it, which affects those that import it later."""
    forced: bool = False
    """It is retired even where a deployment needs it."""
    purged: bool = False
    guests: tuple[str, ...] = ()
    """Those that may hear of it."""
    by_rule: bool = False
    """A rule of `retain` has let it go, so its purge is due even if that rule has changed since."""
    consented: bool = False
    """Every site has given a standing consent, so none starts the version even before it hears of this."""

    def merged(self, other: "Ruling | None") -> "Ruling":
        if other is None:
            return self
        return Ruling(
            self.name,
            self.binding or other.binding,
            self.forced or other.forced,
            self.purged or other.purged,
            tuple(sorted({*self.guests, *other.guests})),
            self.by_rule or other.by_rule,
            self.consented or other.consented,
        )


class Taken(Data, tag="taken"):
    """This name has been claimed. Each trusted site keeps this, so that no loss at the origin frees it."""

    name: str
    contents: tuple[str, ...]
    """A hash of its files and terms. There can be two only if the origin was set back."""
    site: str = ""
    """The name of the one that saved it. Another cluster may have that name, or have taken it since."""
    at: float = 0.0
    tentative: bool = False
    """It is only this site's vote. The version is saved once a majority has voted for the same contents."""

    @property
    def place(self) -> float:
        return self.at

    @classmethod
    def of(cls, name: str, files: Archived, terms: Terms, site: str, at: float) -> "Taken":
        # Without the defaults, so that a later release's further terms change no hash.
        fields = zip(terms.__struct_fields__, astuple(terms), astuple(Terms()), strict=True)
        given = {field: value for field, value, default in fields if value != default}
        return cls(name, (sha256(msgpack.encode((files.identity, given))).hexdigest()[:24],), site, at)

    @classmethod
    def by(cls, saved: Version) -> "Taken":
        files = Archived(saved.bytes, saved.digest)
        return cls.of(saved.name, files, saved.terms, saved.claimant.site, saved.claimant.at)

    @property
    def is_contested(self) -> bool:
        """Clusters that did not ask each other, as before a join, have saved it differently."""
        return len(self.contents) > 1 and not self.tentative

    def merged(self, other: "Taken | None") -> "Taken":
        if other is None:
            return self
        if self.tentative != other.tentative:
            return other if self.tentative else self
        contents = tuple(sorted({*self.contents, *other.contents}))
        return Taken(self.name, contents, *max((self.site, self.at), (other.site, other.at)), self.tentative)

    def agrees_with(self, known: "Taken") -> bool:
        return {*self.contents} <= {*known.contents}


Fact = Taken | Retention | Team | NamedToken
"""What trusted sites tell each other beside rulings. It too may be heard twice and in any order."""


def with_revocations(
    facts: Sequence[Fact], known: Mapping[str, NamedToken], scopes: Collection[str]
) -> Sequence[Fact]:
    """Adds that each token, known or among them, is revoked if it was made unaware of a revocation.

    A token of 0.7.0 has no scope, and counts as one of `scopes`. With none of those, any is its own.
    """
    if not (heard := {f.name: f.merged(known.get(f.name)) for f in facts if isinstance(f, NamedToken)}):
        return facts
    tokens = list({**known, **heard}.values())
    timed_at, revocations = defaultdict[str, float](float), defaultdict[str, list[Revocation]](list)
    for revocation in latest_of(each for token in tokens for each in token.revocations):
        revocations[revocation.principal].append(revocation)
    for token in tokens:
        timed_at[token.principal] = max(timed_at[token.principal], token.revoked_by_clock_at)
    for token in (token for token in tokens if not token.revoked):
        concerning = (*revocations[token.principal], *revocations[EVERY_TOKEN])
        # Of a revocation by 0.7.0, only the time is on record.
        if token.made_at < timed_at[token.principal] or any(token.is_ended_by(r, scopes) for r in concerning):
            heard[token.name] = replace(token, revoked=True)
    return [*(fact for fact in facts if not isinstance(fact, NamedToken)), *heard.values()]
