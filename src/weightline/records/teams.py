"""Who may do what in a fleet that several teams share."""

import secrets
from collections.abc import Collection, Container, Iterable
from hashlib import sha256
from typing import Annotated, Literal

from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from weightline.records.base import Data
from weightline.records.ordering import Seen, joined, later_of
from weightline.records.starts import Start, StartSpec
from weightline.records.views import Body, Count, ItsSite, Name, View

Role = Literal["metrics", "read", "publish", "start", "gate", "admin"]
TOKEN_UNKNOWN_AT_ORIGIN = "the token is not valid at the origin"
TOKEN_PREFIX = "wl_"
EVERY_TOKEN = "*"
"""Stands for all principals in a revocation. No token can have this name."""
OVER_QUOTA = "over_quota"
MAX_TEAMS = 1_000
MAX_LIVE_TOKENS = 10_000


class Team(Data, tag="team"):
    """It owns the versions and deployments whose names begin with its own and a slash.

    All trusted sites keep it, for good. The quota that was set last counts.
    """

    name: str
    gpus: int | None = None
    """Its quota in each site. None is no limit."""
    set_at: float = 0.0
    seen: Seen = ()

    def merged(self, other: "Team | None") -> "Team":
        """Of two quotas that were set apart, the lower holds."""
        if other is None:
            return self
        gpus = min((team.gpus for team in (self, other) if team.gpus is not None), default=None)
        of_both = Team(self.name, gpus, max(self.set_at, other.set_at), joined(self.seen, other.seen))
        return later_of(self, other) or of_both


class Revocation(Data, order=True):
    """It ends each token of its principal and scope that was made without knowledge of it, in any site."""

    principal: str
    scope: str
    by: str
    """The cluster's id and its catalog's generation."""
    count: int
    """One more than that of the last with the same other fields."""


Revocations = tuple[Revocation, ...]


def latest_of(revocations: Iterable[Revocation]) -> Revocations:
    return tuple({(each.principal, each.scope, each.by): each for each in sorted(revocations)}.values())


class NamedToken(Data, tag="token"):
    """A token that was made through the API. All trusted sites keep it, and no revocation is taken back."""

    name: str
    """The SHA-256 of its secret."""
    principal: str
    """What its maker called it. The name is free again once the token is revoked or has expired."""
    role: Role
    team: str = ""
    made_at: float = 0.0
    expires_at: float | None = None
    revoked: bool = False
    revoked_at: float = 0.0
    """When its principal was last revoked. Only a revocation by 0.7.0 goes by these times."""
    scope: str | None = None
    """The fleet, or the cluster on its own, in which it was made. 0.7.0 does not say."""
    seen: Revocations = ()
    """Those that were known when it was made, and so do not end it."""
    revocations: Revocations = ()
    timed_at: float = 0.0
    """Keeps `revoked_by_clock_at` once the record has `revocations` too."""

    @property
    def revoked_by_clock_at(self) -> float:
        """When 0.7.0 last revoked its principal. Nothing else is on record of such a revocation."""
        return self.timed_at if self.revocations else self.revoked_at

    def merged(self, other: "NamedToken | None") -> "NamedToken":
        both = self, other or self
        later = max(both, key=lambda token: (token.revoked, token.revoked_at, -token.made_at))
        fuller = max(both, key=lambda token: (token.scope is not None, token.scope, token.seen))
        revocations = latest_of(each for token in both for each in token.revocations)
        timed_at = max(token.revoked_by_clock_at for token in both) if revocations else 0.0
        return replace(
            later, scope=fuller.scope, seen=fuller.seen, revocations=revocations, timed_at=timed_at
        )

    def is_ended_by(self, revocation: Revocation, scopes: Collection[str]) -> bool:
        """Of two calls that were made apart, nothing shows which came first, so the revocation wins."""
        own = (self.scope,) if self.scope is not None else scopes or filter(None, [revocation.scope])
        is_meant = revocation.principal in (self.principal, EVERY_TOKEN) and revocation.scope in own
        return is_meant and latest_of((*self.seen, revocation)) != self.seen

    def state(self, now: float) -> Literal["valid", "expired", "revoked"]:
        if self.revoked:
            return "revoked"
        return "valid" if self.expires_at is None or now < self.expires_at else "expired"


class Principal(Data):
    """Who makes a call."""

    role: Role
    name: str = ""
    """Its token's. One of `tokens.toml` has none."""
    team: str = ""


def new_secret() -> str:
    return TOKEN_PREFIX + secrets.token_hex(32)


def hash_of(secret: str) -> str:
    return sha256(secret.encode(errors="replace")).hexdigest()


def owner_of(name: str, teams: Container[str]) -> str:
    """The team that owns a version, a copy, a model or a deployment. It is empty if none does."""
    prefix, slash, _ = name.partition("/")
    return prefix if slash and prefix in teams else ""


def owners_of(spec: StartSpec, teams: Container[str]) -> list[str]:
    """The teams that own its versions. A Pod counts against the quota of each."""
    return list(dict.fromkeys(team for version in spec.versions if (team := owner_of(version, teams))))


def team_of_pod(spec: StartSpec, teams: Container[str]) -> str:
    """One that has several teams' versions is no team's, since it would show each the others' names."""
    owners = owners_of(spec, teams)
    return owners[0] if len(owners) == 1 else ""


def claimant(spec: StartSpec, deployment: str | None) -> str:
    """A replica is its deployment's team's. Any other start is that of its token, or else of its version."""
    prefix, slash, _ = (deployment or spec.version).partition("/")
    return spec.team or (prefix if slash else "")


def claimant_of(start: Start) -> str:
    if start.owner and not start.spec.team:
        prefixes = {version.partition("/")[0] for version in start.spec.versions if "/" in version}
        return prefixes.pop() if len(prefixes) == 1 else ""
    return claimant(start.spec, start.deployment)


def team_of(start: Start, teams: Container[str]) -> str:
    """Its claimant, if there is such a team. A Pod's follows from its versions."""
    if start.owner:
        return team_of_pod(start.spec, teams)
    return start.spec.team or (name if (name := claimant_of(start)) in teams else "")


def team_asking(spec: StartSpec, teams: Container[str]) -> str:
    """The team that a start of no deployment will have."""
    return spec.team or owner_of(spec.version, teams)


def own_key(key: str, team: str) -> str:
    """A key's time stands at its beginning, and no team's name has a tab."""
    return f"{key}\t{team}" if team else key


def team_of_key(key: str, teams: Container[str]) -> str:
    """The keys of a call's steps go on after a slash."""
    _, tab, rest = key.rpartition("\t")
    return team if tab and (team := rest.partition("/")[0]) in teams else ""


class TeamBody(Body):
    """Without `gpus`, the quota stays as it is. Null is no limit."""

    gpus: Count | UnsetType | None = UNSET


class TeamView(View):
    name: str
    gpus: int | None
    used_gpus: int = 0
    """Those that count against that quota in this site."""
    preemptible_gpus: int = 0
    site: ItsSite = UNSET
    unheard: tuple[str, ...] | UnsetType = UNSET
    """In a write's reply: the trusted sites that have yet to hear of it, if there are any."""


class TokenBody(Body):
    """A caller that makes the secret itself, and sends its `sha256`, can repeat the call safely."""

    name: Name
    role: Role
    team: Name | None = None
    days: Annotated[float, Meta(gt=0, le=36_500)] | None = None
    sha256: Annotated[str, Meta(pattern="^[0-9a-f]{64}$", max_length=64)] | None = None


class TokenView(View):
    name: str
    role: str
    team: str | None
    state: str
    """`valid`, `expired` or `revoked`."""
    made_at: float
    expires_at: float | None
    token: str | UnsetType = UNSET
    """The secret. Only the call that makes it gives it."""
    unheard: tuple[str, ...] | UnsetType = UNSET
    """In a write's reply: the trusted sites that have yet to hear of it."""


class RevokedTokens(View):
    names: tuple[str, ...]
    unheard: tuple[str, ...]
    """The trusted sites that have yet to hear of it."""


class OriginPass(View):
    token: str | None
    """Null for object storage, which takes its own credentials, and for a token of `tokens.toml`."""
