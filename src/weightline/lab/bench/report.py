"""The figures of a live run."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from statistics import fmean
from typing import TypeVar

import msgspec
from msgspec import Struct

from weightline.lab.bench.replicas import PlayedReplica
from weightline.lab.workloads.model import Workload
from weightline.lab.workloads.summary import Summary, percentile

Key = TypeVar("Key")

_MOST_LISTED = 20


class Waits(Struct, frozen=True):
    """The waits of one group of starts."""

    starts: int
    ready: int
    mean_s: float
    p50_s: float
    p99_s: float
    max_s: float

    @classmethod
    def of(cls, replicas: Sequence[PlayedReplica]) -> "Waits":
        waits = [replica.wait_s for replica in replicas if replica.wait_s is not None]
        shares = (percentile(waits, share) for share in (0.5, 0.99, 1.0))
        return cls(len(replicas), len(waits), fmean(waits or [0.0]), *shares)


class EventFigures(Struct, frozen=True):
    at_s: float
    version: str
    all: Waits
    unmoved: Waits
    moved: Waits


class Details(Struct, frozen=True):
    """What only a live run can tell."""

    p99_over_floor: float | None
    origin_copies: float | None
    """What the origin sent, over the bytes of the measured versions that no disk held at the outset."""
    disk_read_bytes: int
    """What agents read back from their disks, to check it. It is 0 for a cluster that is not local."""
    disk_read_copies: float | None
    """The same, in the unit of `origin_copies`."""
    wire_bytes: int
    """What `fetched_bytes` took on the links."""
    groups: dict[str, Waits]
    versions: dict[str, Waits]
    events: list[EventFigures]
    """Those of several replicas."""
    seconds: dict[str, dict[str, float]]
    """Where the wait went: each phase's mean, and its mean among the slowest 1% of replicas."""
    not_ready: dict[str, int]
    """By reason."""
    unexpectedly_served: int
    player_lateness_s: float
    violation_details: list[str]


class RunReport(Struct, frozen=True):
    """The result of `weightline bench`: the summary that `simulate` also gives, and further details."""

    summary: Summary
    details: Details

    def flat(self) -> dict[str, object]:
        return msgspec.structs.asdict(self.summary) | msgspec.structs.asdict(self.details)


def describe(
    workload: Workload,
    summary: Summary,
    replicas: Iterable[PlayedReplica],
    lateness_s: float,
    violations: Sequence[str],
    wire_bytes: int,
    disk_read_bytes: int,
) -> RunReport:
    measured = [replica for replica in replicas if replica.at_s >= workload.measure_from_s]
    ready = sorted((r for r in measured if r.wait_s is not None), key=lambda r: r.wait_s or 0.0)
    served = {replica.event.version for replica in ready}
    models, new = workload.models_by_name(), served - workload.preloaded() or served
    files = {file: size for version in new for file, size in models[version].distinct_files().items()}
    model_bytes = sum(files.values())
    groups = _group(measured, lambda r: "moved" if r.moved else "unmoved") | _group(
        measured, lambda r: "cold" if r.fetched else "warm"
    )
    details = Details(
        p99_over_floor=summary.wait_p99_s / summary.floor_s if summary.floor_s and ready else None,
        origin_copies=summary.origin_bytes / model_bytes if model_bytes else None,
        disk_read_bytes=disk_read_bytes,
        disk_read_copies=disk_read_bytes / model_bytes if model_bytes else None,
        wire_bytes=wire_bytes,
        groups={name: Waits.of(group) for name, group in groups.items()},
        versions={v: Waits.of(group) for v, group in _group(measured, lambda r: r.event.version).items()},
        events=[_event(group) for group in _group(measured, lambda r: id(r.event)).values() if group[1:]],
        seconds={"mean": _phases(ready), "slowest": _phases(ready[int(0.99 * len(ready)) :])},
        not_ready=Counter(_why_not_ready(replica) for replica in measured if replica.wait_s is None),
        unexpectedly_served=sum(replica.event.expect == "refused" for replica in ready),
        player_lateness_s=lateness_s,
        violation_details=list(violations[:_MOST_LISTED]),
    )
    return RunReport(summary, details)


def _group(
    replicas: Iterable[PlayedReplica], key: Callable[[PlayedReplica], Key]
) -> dict[Key, list[PlayedReplica]]:
    groups = defaultdict(list)
    for replica in replicas:
        groups[key(replica)].append(replica)
    return groups


def _event(replicas: list[PlayedReplica]) -> EventFigures:
    moved = _group(replicas, lambda replica: replica.moved)
    event = replicas[0].event
    return EventFigures(
        event.at_s, event.version, Waits.of(replicas), Waits.of(moved[False]), Waits.of(moved[True])
    )


def _phases(replicas: Sequence[PlayedReplica]) -> dict[str, float]:
    timed = list(filter(None, (replica.phases() for replica in replicas)))
    return {name: fmean(phases[name] for phases in timed) for name in timed[0]} if timed else {}


def _why_not_ready(replica: PlayedReplica) -> str:
    start = replica.settled
    if replica.refusal:
        return str(replica.refusal.code)
    if start is None:
        return "waiting" if replica.event.expect == "answered" else "hung"
    return str(start.reason.code if start.reason else start.state)
