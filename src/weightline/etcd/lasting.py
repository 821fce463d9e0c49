"""Facts that a restore must not undo: the cluster's id, what became of versions, and nodes' keys.

They only ever accumulate, so any two lists can be merged. Each controller keeps its list beside its
credentials, where it outlasts the catalog's disk, and at the origin, where it outlasts the host.
"""

import logging
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

from weightline.common import checked_json
from weightline.common.config import ControllerConfig
from weightline.common.files import write_secret
from weightline.records.base import Data
from weightline.records.machines import Enrolment
from weightline.records.versions import Version

log = logging.getLogger(__name__)


class Enrolled(Data):
    name: str
    for_pods: bool


class Kept(Data, order=True):
    """The latest request to keep copies of a version, or to release them."""

    at: float
    copies: int

    @classmethod
    def of(cls, version: Version) -> "Kept | None":
        """None if it is as it was saved, which a restore may have done anew."""
        if version.keep_set_at is not None:
            return cls(version.keep_set_at, version.keep)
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


_Dated = TypeVar("_Dated", Kept, Serial, float)


class Lasting(Data):
    """The facts that are kept outside the catalog too, so that a restore can repeat them."""

    cluster: str = ""
    """Empty until the catalog has an id."""
    retired: frozenset[str] = frozenset()
    revoked: frozenset[tuple[str, str]] = frozenset()
    """Pairs of a machine's name and a credential."""
    purged: frozenset[str] = frozenset()
    took_over: dict[str, float] = {}
    """When it took over from each lost cluster, by id. Those had other authorities, and other keys."""
    enrolled: dict[str, Enrolled] = {}
    """By credential. A key that the catalog has lost still works, and could not be revoked."""
    kept: dict[str, Kept] = {}
    serials: dict[str, Serial] = {}
    lost_keys: dict[str, str] = {}
    """By credential, the machines of a lost cluster that have neither enrolled again nor been forgotten."""
    replaced_keys: dict[str, str] = {}
    """The same for those that have enrolled again. An older list still has these keys."""
    former_keys: frozenset[str] = frozenset()
    """Those of the revoked keys that were enrolled in this cluster, and not in a lost one."""

    def has_taken_over(self, cluster: str) -> bool:
        """Of a backup's cluster. A backup that names none is older than any cluster that has taken over."""
        return cluster in self.took_over and cluster != self.cluster if cluster else bool(self.took_over)

    @property
    def last_takeover(self) -> float:
        return max(self.took_over.values(), default=0.0)

    @property
    def has_had_machines(self) -> bool:
        return bool(self.enrolled or self.former_keys)

    def merged(self, newer: "Lasting") -> "Lasting":
        """If the two are of different clusters, only `newer` counts."""
        if self.cluster and newer.cluster and self.cluster != newer.cluster:
            return newer
        revoked, enrolled = self.revoked | newer.revoked, self.enrolled | newer.enrolled
        former = {key for key, each in enrolled.items() if (each.name, key) in revoked}
        lost = self.lost_keys | newer.lost_keys
        back = {each.name for each in enrolled.values()} if lost else set()
        replaced = self.replaced_keys | newer.replaced_keys
        replaced |= {key: name for key, name in lost.items() if name in back}
        retired = self.retired | newer.retired
        return Lasting(
            newer.cluster or self.cluster,
            retired,
            revoked,
            self.purged | newer.purged,
            _latest(self.took_over, newer.took_over),
            {key: each for key, each in enrolled.items() if key not in former},
            {name: each for name, each in _latest(self.kept, newer.kept).items() if name not in retired},
            _latest(self.serials, newer.serials),
            {key: name for key, name in lost.items() if name not in back and (name, key) not in revoked},
            {key: name for key, name in replaced.items() if (name, key) not in revoked},
            self.former_keys | newer.former_keys | former,
        )


def _latest(some: dict[str, _Dated], others: dict[str, _Dated]) -> dict[str, _Dated]:
    return some | {name: max(each, some.get(name, each)) for name, each in others.items()}


def facts_in(cluster: str, records: Iterable[object]) -> Lasting:
    enrolled: dict[str, Enrolled] = {}
    kept: dict[str, Kept] = {}
    lost: dict[str, str] = {}
    retired, purged, revoked = set[str](), set[str](), set[tuple[str, str]]()
    for record in records:
        if type(record) is Version and record.retired:
            retired.add(record.name)
            if record.purged:
                purged.add(record.name)
        elif type(record) is Version and (request := Kept.of(record)):
            kept[record.name] = request
        elif type(record) is Enrolment:
            revoked.update((record.name, credential) for credential in record.revoked)
            if record.credential:
                enrolled[record.credential] = Enrolled(record.name, record.for_pods)
            elif record.is_locked_out:
                lost[record.lost_key] = record.name
    return Lasting(
        cluster, frozenset(retired), frozenset(revoked), frozenset(purged), {}, enrolled, kept, lost_keys=lost
    )


def recall(config: ControllerConfig) -> Lasting:
    """Blocks."""
    try:
        lasting = checked_json.decode(text := _path(config).read_bytes(), Lasting)
        if not checked_json.has_checksum(text):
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
