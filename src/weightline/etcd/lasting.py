"""Facts that a restore must not undo: what became of versions, deployments, sites and nodes' keys.

Each list belongs to one cluster, whose id never changes. A fact is never taken back, so a cluster's lists are
merged by union, in any order. Each controller keeps its list beside its credentials, where it outlasts the
catalog's disk, and at the origin, where it outlasts the host.
"""

import logging
import secrets
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from blake3 import blake3
from msgspec import json
from msgspec.structs import asdict, replace

from weightline.common import checked_json
from weightline.common.config import ControllerConfig
from weightline.common.files import write_secret
from weightline.policy.sites import membership
from weightline.records.anywhere import Dealings
from weightline.records.base import Data, Stamp
from weightline.records.consents import Consent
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
LONG_LIST = 16 * 1024
"""A shorter one is always written whole, which costs no more."""
LONGEST_SUPPLEMENT = 128 * 1024
SUPPLEMENTS_A_LIST = 8
"""A supplement may have this many bytes, and this fraction of its list's. Then the list is written anew."""
MOST_EXTRA = 16_384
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


_Dated = TypeVar("_Dated", Kept, Serial, Finding, Setting, Detached, Cordon, float, int)
_Item = TypeVar("_Item")
_Merging = TypeVar("_Merging", Consent, Ruling, Retention, Team, NamedToken, Mirror)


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
    """The last round of usage markers under release 0.9.0."""
    consents: dict[str, Consent] = {}
    """The standing and the ended ones, until their versions have the rulings that were asked for."""
    neighbours: dict[str, int] = {}
    """The clusters that the stores have named, each with a serial that it has reached: see origin/roll.py."""
    neighbours_facts: frozenset[tuple[str, str, str]] = frozenset()
    """Those of origin/neighbours.py whose loss would make a cluster that is at work seem to be gone."""
    lapsed: frozenset[str] = frozenset()
    """Revoked credentials whose certificates have expired. Only an older backup still has a record of one."""
    replaced: frozenset[str] = frozenset()
    """The controllers that have been, and that machines refuse for good."""

    @property
    def keys(self) -> set[tuple[str, str]]:
        """The keys that are not revoked, in pairs as those that are."""
        return {(each.name, key) for key, each in self.enrolled.items()}

    def revoked_among(self, enrolments: Iterable[Enrolment]) -> frozenset[tuple[str, str]]:
        """`revoked`, and those of `lapsed` that would still admit a machine."""
        keys = ((each.name, key) for each in enrolments for key in (each.credential, each.released_key))
        return self.revoked | {(name, key) for name, key in keys if key and key in self.lapsed}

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
            _union(self.retired, newer.retired),
            _union(self.revoked, newer.revoked),
            _union(self.purged, newer.purged),
        )
        lapsed = _union(self.lapsed, newer.lapsed)
        # Neither list has a pair that it knows to have lapsed.
        stale = _pairs_of(self.revoked, newer.lapsed) | _pairs_of(newer.revoked, self.lapsed)
        enrolled, kept = self.enrolled | newer.enrolled, _latest(self.kept, newer.kept)
        findings = _latest(self.findings, newer.findings)
        rulings = _joined(self.rulings_among(newer.sites), newer.rulings_among(self.sites))
        return Lasting(
            cluster=newer.cluster or self.cluster,
            retired=retired,
            revoked=revoked - stale if stale else revoked,
            lapsed=lapsed,
            purged=purged,
            enrolled={
                key: each
                for key, each in enrolled.items()
                if (each.name, key) not in revoked and key not in lapsed
            },
            kept={name: each for name, each in kept.items() if name not in retired},
            serials=_latest(self.serials, newer.serials),
            findings={name: each for name, each in findings.items() if name not in purged},
            settings=_latest(self.settings, newer.settings),
            cordons=_latest(self.cordons, newer.cordons),
            detached=latest_detaches(_latest(self.detached, newer.detached), DETACHES_KEPT),
            places={
                name: at for name, at in _latest(self.places, newer.places).items() if name not in purged
            },
            released=frozenset(
                each
                for each in self.released | newer.released
                if each not in revoked and each[1] not in lapsed
            ),
            predecessors=self.predecessors | newer.predecessors,
            has_noted_all=self.has_noted_all or newer.has_noted_all,
            import_round=max(self.import_round, newer.import_round),
            claimants=self.claimants | newer.claimants,
            neighbours=_latest(self.neighbours, newer.neighbours),
            neighbours_facts=self.neighbours_facts | newer.neighbours_facts,
            replaced=self.replaced | newer.replaced,
            seals=self.seals | newer.seals,
            sites=membership.merged(self.sites, newer.sites) if newer.sites else self.sites,
            rulings=rulings,
            consents={
                name: each
                for name, each in _joined(self.consents, newer.consents).items()
                if not each.is_settled_by(rulings.get(each.version))
            },
            retention=_joined(self.retention, newer.retention),
            teams=_joined(self.teams, newer.teams),
            mirrors=_joined(self.mirrors, newer.mirrors),
            revoked_tokens=_joined(self.revoked_tokens, newer.revoked_tokens),
        )

    def beyond(self, earlier: "Lasting") -> "Lasting":
        """The facts that an earlier list of the same cluster lacks. Rulings need the sites beside them."""
        changed: dict[str, Any] = {"cluster": self.cluster}
        for field, now in asdict(self).items():
            if now is not (before := getattr(earlier, field)) and now != before:
                if isinstance(now, dict) and field != "sites":
                    now = {name: each for name, each in now.items() if before.get(name) != each}
                changed[field] = _difference(now, before) if isinstance(now, frozenset) else now
        return replace(Lasting(**changed), sites=self.sites) if "rulings" in changed else Lasting(**changed)

    def without_keys(self) -> "Lasting":
        """What a cluster with other authorities can inherit."""
        return replace(self, cluster="", enrolled={}, serials={}, released=frozenset(), replaced=frozenset())


class Written(NamedTuple):
    """A list as it was last written whole. Until that is worth doing again, a supplement has the rest."""

    facts: Lasting = Lasting()
    size: int = 0

    def supplement(self, facts: Lasting) -> bytes | None:
        """None if the list should be written anew."""
        if self.size < LONG_LIST or facts.cluster != self.facts.cluster or facts.sites != self.facts.sites:
            return None
        text = checked_json.encode(facts.beyond(self.facts))
        return text if len(text) <= min(LONGEST_SUPPLEMENT, self.size / SUPPLEMENTS_A_LIST) else None


class _Grown(frozenset[_Item]):
    """It is `base` and `extra`, which share nothing. So two with one base differ only as their extras do."""

    base: frozenset[_Item]
    extra: frozenset[_Item]


def _split(items: frozenset[_Item]) -> tuple[frozenset[_Item], frozenset[_Item]]:
    return (items.base, items.extra) if isinstance(items, _Grown) else (items, frozenset())


def _union(some: frozenset[_Item], others: frozenset[_Item]) -> frozenset[_Item]:
    """A long list is not copied unless it changes."""
    if not (new := others - some):
        return some
    base, extra = _split(some)
    if len(extra) + len(new) > min(len(base), MOST_EXTRA):
        return some | new
    grown = _Grown(some | new)
    grown.base, grown.extra = base, extra | new
    return grown


def _difference(some: frozenset[_Item], others: frozenset[_Item]) -> frozenset[_Item]:
    (base, extra), (other_base, other_extra) = _split(some), _split(others)
    return extra - other_extra if base is other_base else some - others


def _pairs_of(pairs: frozenset[tuple[str, str]], credentials: frozenset[str]) -> set[tuple[str, str]]:
    return {each for each in pairs if each[1] in credentials} if credentials else set()


def _latest(some: dict[str, _Dated], others: dict[str, _Dated]) -> dict[str, _Dated]:
    return some | {name: max(each, some.get(name, each)) for name, each in others.items()} if others else some


def latest_detaches(detached: dict[str, Detached], most: int) -> dict[str, Detached]:
    if len(detached) <= most:
        return detached
    return dict(sorted(detached.items(), key=lambda each: (each[1].seen, each[0]))[-most:])


def _joined(some: dict[str, _Merging], others: dict[str, _Merging]) -> dict[str, _Merging]:
    return some | {name: each.merged(some.get(name)) for name, each in others.items()} if others else some


def place_of(version: Version) -> float:
    return 0.0 if version.purged else version.republished_at


def facts_in(cluster: str, records: Iterable[object]) -> Lasting:
    enrolled: dict[str, Enrolled] = {}
    kept: dict[str, Kept] = {}
    places: dict[str, float] = {}
    rulings: dict[str, Ruling] = {}
    consents: dict[str, Consent] = {}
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
        elif type(record) is Consent and record.asker:
            consents[record.name] = record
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
        consents=consents,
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
    # The supplement comes first, since it is deleted once the list has been written anew.
    (recent, _), (lasting, text) = map(_read, reversed(_paths(config)))
    if lasting.cluster and lasting.cluster == recent.cluster:
        lasting = lasting.merged(recent)
    if text and (not checked_json.has_checksum(text) or json.decode(text, type=_Inferred).took_over):
        remember(config, lasting)
    return lasting


def _read(path: Path) -> tuple[Lasting, bytes]:
    try:
        return decode(text := path.read_bytes()), text
    except FileNotFoundError:
        pass
    except (ValueError, OSError):
        log.error("%s is damaged or unreadable, and counts as missing", path)
    return Lasting(), b""


def remember(config: ControllerConfig, lasting: Lasting, written: Written | None = None) -> Written | None:
    """Blocks. `written` is what the last call returned, and allows a supplement."""
    whole, recent = _paths(config)
    try:
        if written and whole.exists() and (text := written.supplement(lasting)):
            write_secret(recent, text, durable=True)
            return written
        write_secret(whole, text := checked_json.encode(lasting), durable=True)
        recent.unlink(missing_ok=True)
        return Written(lasting, len(text))
    except OSError as error:
        log.error("cannot write %s: %s", whole, error.strerror)
        return None


def _paths(config: ControllerConfig) -> tuple[Path, Path]:
    return Path(config.etcd_credentials) / "lasting.json", Path(
        config.etcd_credentials
    ) / "lasting-recent.json"
