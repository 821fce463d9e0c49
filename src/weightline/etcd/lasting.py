"""Facts that a restore must not undo: what became of versions, deployments, sites and nodes' keys.

Each list belongs to one cluster, whose id never changes. A fact is never taken back, so a cluster's lists are
merged by union, in any order. Each controller keeps its list beside its credentials, where it outlasts the
catalog's disk, and at the origin, where it outlasts the host.
"""

import logging
import secrets
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

from blake3 import blake3
from msgspec import json
from msgspec.structs import replace

from weightline.common import checked_json
from weightline.common.config import ControllerConfig
from weightline.common.files import write_secret
from weightline.policy.sites import membership
from weightline.records.anywhere import Dealings
from weightline.records.base import Data, Stamp
from weightline.records.deployments import Deployment
from weightline.records.imports import ImportRound
from weightline.records.machines import Enrolment
from weightline.records.mirrors import Mirror
from weightline.records.retention import Retention
from weightline.records.rulings import Fact, Ruling
from weightline.records.sites import Site
from weightline.records.teams import NamedToken, Team
from weightline.records.versions import Damage, Version

DETACHES_KEPT = 10_000
_DRILL = "drill-"
log = logging.getLogger(__name__)


def new_cluster_id(drill: bool = False) -> str:
    """A drill says so in its id, so that no catalog, list or backup of it can pass for another's."""
    return _DRILL * drill + secrets.token_hex(8)


def is_drill(cluster: str) -> bool:
    return cluster.startswith(_DRILL)


class Enrolled(Data):
    name: str
    for_pods: bool


class Kept(Data, order=True):
    """The latest request to keep copies of a version, or to release them."""

    at: float
    copies: int
    labels: tuple[tuple[str, str], ...] = ()

    @classmethod
    def of(cls, version: Version) -> "Kept | None":
        """None if it is as it was saved, which a restore may have done anew."""
        if version.keep_set_at is not None:
            return cls(version.keep_set_at, version.keep, tuple(version.keep_labels.items()))
        if version.warm != version.keep:
            # The time is that of a plain `warm`, which says nothing of keeping.
            return cls(0.0, version.keep) if version.keep else None
        asked = version.keep or version.warm_requested_at != version.published_at
        return cls(version.warm_requested_at, version.keep) if asked else None


class Serial(Data, order=True):
    """Of a controller's etcd certificate, which must be refused once that is replaced."""

    seen: tuple[int, int]
    """A generation and a revision at which the catalog had it."""
    number: str


class Finding(Data, order=True):
    """Which of a version's files were damaged at the origin. It has none once they are repaired."""

    seen: tuple[int, int]
    hashes: tuple[str, ...]

    def damage_of(self, version: Version) -> tuple[Damage, ...]:
        paths = {file.sha256: file.path for file in reversed(version.manifest.files)}
        return tuple(Damage(paths[each], each) for each in self.hashes if each in paths)


class Setting(Data, order=True):
    """Which release a deployment was last set to. Only a digest, since machines can read the origin."""

    seen: tuple[int, int]
    digest: str
    """Empty once the deployment is deleted."""
    id: Stamp = ()


class Detached(Data, order=True):
    """An attachment's name was given up. What was asked under it up to `revision` is void."""

    seen: tuple[int, int]
    revision: Stamp


class Cordon(Data, order=True):
    """Whether an operator's last word on a machine was a cordon or a drain."""

    seen: tuple[int, int]
    is_set: bool


def release_digest(deployment: Deployment | None) -> str:
    if deployment is None:
        return ""
    release = replace(deployment.spec, priority=0, preemptible=False)
    return blake3(json.encode((release, deployment.canary), order="sorted")).hexdigest(16)


_Dated = TypeVar("_Dated", Kept, Serial, Finding, Setting, Detached, Cordon, float)
_Merging = TypeVar("_Merging", Ruling, Retention, Team, NamedToken, Mirror)


class Lasting(Data):
    """The facts that are kept outside the catalog too, so that a restore can repeat them."""

    cluster: str = ""
    """Empty until the catalog has an id."""
    retired: frozenset[str] = frozenset()
    revoked: frozenset[tuple[str, str]] = frozenset()
    """Pairs of a machine's name and a credential."""
    purged: frozenset[str] = frozenset()
    enrolled: dict[str, Enrolled] = {}
    """By credential. A key that the catalog has lost still works, and could not be revoked."""
    kept: dict[str, Kept] = {}
    serials: dict[str, Serial] = {}
    findings: dict[str, Finding] = {}
    settings: dict[str, Setting] = {}
    cordons: dict[str, Cordon] = {}
    detached: dict[str, Detached] = {}
    """The latest `DETACHES_KEPT`."""
    places: dict[str, float] = {}
    """The `republished_at` of each version that has one, since the origin's claim is another cluster's."""
    released: frozenset[tuple[str, str]] = frozenset()
    """For each machine that it has taken over, the lost key by which it knows that machine."""
    predecessors: frozenset[str] = frozenset()
    """The clusters that an operator has told it to go on from, and those that they went on from."""
    claimants: frozenset[str] = frozenset()
    """Ids whose versions are its own, but not their facts: its interim ones, and 0.6.0's predecessors."""
    sites: dict[str, Site] = {}
    """If there are any, its own is among them."""
    rulings: dict[str, Ruling] = {}
    retention: dict[str, Retention] = {}
    teams: dict[str, Team] = {}
    mirrors: dict[str, Mirror] = {}
    revoked_tokens: dict[str, NamedToken] = {}
    """No valid one is kept, or whoever can write to the origin could give itself a token."""
    seals: frozenset[tuple[str, bytes]] = frozenset()
    """Pairs of a guest's name and a secret that seals its shares. No guest can read the origin."""
    has_noted_all: bool = False
    """The origin has a claim or a note for each of its versions. Release 0.6.0 left no notes."""
    import_round: int = 0
    """A catalog of an earlier round may have marks that have ended since."""

    @property
    def keys(self) -> set[tuple[str, str]]:
        """The keys that are not revoked, in pairs as those that are."""
        return {(each.name, key) for key, each in self.enrolled.items()}

    @property
    def standing(self) -> list[Fact]:
        """Those that are records of the catalog, as they are."""
        revoked = (replace(token, revoked=True) for token in self.revoked_tokens.values())
        return [*self.retention.values(), *self.teams.values(), *revoked]

    @property
    def cordoned(self) -> set[str]:
        return {name for name, each in self.cordons.items() if each.is_set}

    def rulings_among(self, sites: dict[str, Site]) -> dict[str, Ruling]:
        """Rulings are a fleet's. A list from after a move to another fleet has those that still hold."""
        return {} if membership.has_moved(self.sites, sites) else self.rulings

    def merged(self, newer: "Lasting") -> "Lasting":
        """If the two are of different clusters, only `newer` counts."""
        if self.cluster and newer.cluster and self.cluster != newer.cluster:
            return newer
        retired, revoked, purged = (
            self.retired | newer.retired,
            self.revoked | newer.revoked,
            self.purged | newer.purged,
        )
        enrolled, kept = self.enrolled | newer.enrolled, _latest(self.kept, newer.kept)
        findings = _latest(self.findings, newer.findings)
        return Lasting(
            cluster=newer.cluster or self.cluster,
            retired=retired,
            revoked=revoked,
            purged=purged,
            enrolled={key: each for key, each in enrolled.items() if (each.name, key) not in revoked},
            kept={name: each for name, each in kept.items() if name not in retired},
            serials=_latest(self.serials, newer.serials),
            findings={name: each for name, each in findings.items() if name not in purged},
            settings=_latest(self.settings, newer.settings),
            cordons=_latest(self.cordons, newer.cordons),
            detached=latest_detaches(_latest(self.detached, newer.detached), DETACHES_KEPT),
            places={
                name: at for name, at in _latest(self.places, newer.places).items() if name not in purged
            },
            released=(self.released | newer.released) - revoked,
            predecessors=self.predecessors | newer.predecessors,
            has_noted_all=self.has_noted_all or newer.has_noted_all,
            import_round=max(self.import_round, newer.import_round),
            claimants=self.claimants | newer.claimants,
            seals=self.seals | newer.seals,
            sites=membership.merged(self.sites, newer.sites) if newer.sites else self.sites,
            rulings=_joined(self.rulings_among(newer.sites), newer.rulings_among(self.sites)),
            retention=_joined(self.retention, newer.retention),
            teams=_joined(self.teams, newer.teams),
            mirrors=_joined(self.mirrors, newer.mirrors),
            revoked_tokens=_joined(self.revoked_tokens, newer.revoked_tokens),
        )

    def without_keys(self) -> "Lasting":
        """What a cluster with other authorities can inherit."""
        return replace(self, cluster="", enrolled={}, serials={}, released=frozenset())


def _latest(some: dict[str, _Dated], others: dict[str, _Dated]) -> dict[str, _Dated]:
    return some | {name: max(each, some.get(name, each)) for name, each in others.items()}


def latest_detaches(detached: dict[str, Detached], most: int) -> dict[str, Detached]:
    if len(detached) <= most:
        return detached
    return dict(sorted(detached.items(), key=lambda each: (each[1].seen, each[0]))[-most:])


def _joined(some: dict[str, _Merging], others: dict[str, _Merging]) -> dict[str, _Merging]:
    return some | {name: each.merged(some.get(name)) for name, each in others.items()}


def place_of(version: Version) -> float:
    return 0.0 if version.purged else version.republished_at


def facts_in(cluster: str, records: Iterable[object]) -> Lasting:
    enrolled: dict[str, Enrolled] = {}
    kept: dict[str, Kept] = {}
    places: dict[str, float] = {}
    rulings: dict[str, Ruling] = {}
    retention: dict[str, Retention] = {}
    teams: dict[str, Team] = {}
    mirrors: dict[str, Mirror] = {}
    tokens: dict[str, NamedToken] = {}
    seals: set[tuple[str, bytes]] = set()
    import_round = 0
    retired, purged = set[str](), set[str]()
    revoked, released = set[tuple[str, str]](), set[tuple[str, str]]()
    for record in records:
        if type(record) is Version and (place := place_of(record)):
            places[record.name] = place
        if type(record) is Version and record.retired:
            retired.add(record.name)
            if record.purged:
                purged.add(record.name)
        elif type(record) is Version and (request := Kept.of(record)):
            kept[record.name] = request
        elif type(record) is Ruling:
            rulings[record.name] = record
        elif type(record) is Retention:
            retention[record.name] = record
        elif type(record) is Mirror:
            mirrors[record.name] = record
        elif type(record) is ImportRound:
            import_round = max(import_round, record.number)
        elif type(record) is Team:
            teams[record.name] = record
        elif type(record) is NamedToken and record.revoked:
            tokens[record.name] = record
        elif type(record) is Dealings and record.secret:
            seals.add((record.name, record.secret))
        elif type(record) is Enrolment:
            revoked.update((record.name, credential) for credential in record.revoked)
            if record.credential:
                enrolled[record.credential] = Enrolled(record.name, record.for_pods)
            if record.released_key:
                released.add((record.name, record.released_key))
    return Lasting(
        cluster,
        frozenset(retired),
        frozenset(revoked),
        frozenset(purged),
        enrolled,
        kept,
        places=places,
        released=frozenset(released),
        rulings=rulings,
        retention=retention,
        teams=teams,
        mirrors=mirrors,
        revoked_tokens=tokens,
        seals=frozenset(seals),
        import_round=import_round,
    )


class _Inferred(Data):
    took_over: dict[str, float] = {}


def decode(text: bytes) -> Lasting:
    """Reads a list of any release. Raises ValueError.

    Release 0.6.0 could not tell a drill from a takeover, so what it noted makes no cluster a successor.
    """
    facts = checked_json.decode(text, Lasting)
    inferred = json.decode(text, type=_Inferred).took_over.keys() - {facts.cluster, ""}
    return replace(facts, claimants=facts.claimants | inferred)


def recall(config: ControllerConfig) -> Lasting:
    """Blocks. A list of an earlier release is written again in this one's form."""
    try:
        lasting = decode(text := _path(config).read_bytes())
        if not checked_json.has_checksum(text) or json.decode(text, type=_Inferred).took_over:
            remember(config, lasting)
        return lasting
    except FileNotFoundError:
        pass
    except (ValueError, OSError):
        log.error("%s is damaged or unreadable, and counts as missing", _path(config))
    return Lasting()


def remember(config: ControllerConfig, lasting: Lasting) -> None:
    """Blocks."""
    try:
        write_secret(_path(config), checked_json.encode(lasting), durable=True)
    except OSError as error:
        log.error("cannot write %s: %s", _path(config), error.strerror)


def _path(config: ControllerConfig) -> Path:
    return Path(config.etcd_credentials) / "lasting.json"
