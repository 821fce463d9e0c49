"""A workload: a fleet, its models and what happens when. `bench` and `simulate` both play it."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta
from msgspec.structs import replace

from weightline.common.documents import read_json
from weightline.lab.workloads.fleet import Count, Index
from weightline.lab.workloads.fleet import Fleet as Fleet
from weightline.records.base import Data
from weightline.records.parts import Parts, in_order
from weightline.records.starts import MAX_MEMBERS
from weightline.records.units import format_bytes
from weightline.records.views import Priority

Seconds = Annotated[float, Meta(ge=0)]
Target = Annotated[
    str, Meta(pattern=r"^((machine|rack|catalog):\d+|catalog:leader|origin|mirror|(site|member):.+)$")
]
Values = Literal["random", "bf16", "f16", "f32", "fp8"]
Expectation = Literal["refused", "one-refused", "at-most-one", "answered"]


class ModelFile(Data):
    """Files with the same content and size are the same file."""

    path: str
    bytes: Index
    content: int
    values: Values = "random"
    """What `bench` fills it with. Only floating-point weights can travel packed."""
    base: int | None = None
    """An earlier content, from which this one differs in the low byte of some 16-bit values."""
    changed: Annotated[float, Meta(gt=0, le=1)] | None = None
    """The share of such values."""
    rank: Index | None = None
    """The only member of a replica that needs it."""

    def __post_init__(self) -> None:
        if (self.base is None) != (self.changed is None):
            raise ValueError(f"{self.path} needs both `base` and `changed`, or neither")


class Model(Data):
    """One version in a workload."""

    version: str
    gpus: Index
    """Only an adapter may need none."""
    files: Annotated[tuple[ModelFile, ...], Meta(min_length=1)]
    warm: Index | None = None
    """As `publish --warm`."""
    copies: Index = 0
    """Simulator only: how many machines hold it at the outset, standing in for weeks of warm-up."""
    machines: Count = 1
    only_in: tuple[str, ...] = ()
    adapter_of: str | None = None

    def __post_init__(self) -> None:
        ranks = {file.rank for file in self.files} - {None}
        if not (self.gpus or self.adapter_of):
            raise ValueError(f"{self.version} is no adapter, so it needs at least 1 of `gpus`")
        if self.machines > MAX_MEMBERS:
            raise ValueError(f"{self.version} has more `machines` than the limit of {MAX_MEMBERS}")
        if ranks and (self.machines == 1 or ranks != set(range(self.machines))):
            raise ValueError(f"{self.version} needs several `machines`, and files with the `rank` of each")

    @property
    def parts(self) -> Parts:
        if all(file.rank is None for file in self.files):
            return ()
        return in_order([f.path for f in self.files if f.rank == rank] for rank in range(self.machines))

    def of_members(self) -> list["Model"]:
        """What each rank needs of it. Without parts, that is only itself."""
        ranks = range(len(self.parts))
        files = (tuple(replace(f, rank=None) for f in self.files if f.rank in (rank, None)) for rank in ranks)
        return [replace(self, files=own) for own in files] or [self]

    @property
    def bytes(self) -> int:
        return sum(file.bytes for file in self.files)

    def distinct_files(self) -> dict[tuple[int, int], int]:
        """The size of each file that must be stored."""
        return {(file.content, file.bytes): file.bytes for file in self.files}


class Preload(Data):
    machine: Index
    versions: tuple[str, ...]
    """The least recently used comes first."""


class _Timed(Data, tag_field="do"):
    at_s: Seconds


class _Event(_Timed, kw_only=True):
    site: str | None = None
    """Where the request is made. Default: the first site."""
    label: str | None = None
    expect: Expectation | None = None


class PublishEvent(_Event, tag="publish"):
    version: str
    name: str | None = None
    """Saves the version's files under this name instead."""

    @property
    def saved_as(self) -> str:
        return self.name or self.version


class RetireEvent(_Event, tag="retire"):
    version: str


class DeleteEvent(_Event, tag="delete"):
    """Retires and purges a version."""

    version: str


class StartEvent(_Event, tag="start"):
    version: str
    replicas: Count
    hold_s: Seconds
    """How long a replica runs once it was first ready. One that is lost sooner is asked for again."""
    anywhere: bool = False
    priority: Priority = 0
    preemptible: bool = False
    """A replica that is preempted is not asked for again."""


class UpdateEvent(_Event, tag="update"):
    """Moves every replica of the starts with the label `of` to the version."""

    of: str
    version: str

    @property
    def hold_s(self) -> float:
        """It holds nothing of its own."""
        return 0.0


class AttachEvent(_Event, tag="attach"):
    """Attaches the version to one running replica of the start with the label `of`."""

    of: str
    version: str
    hold_s: Seconds

    @property
    def replicas(self) -> int:
        return 1


class FaultEvent(_Event, tag="fault"):
    kind: Literal["kill", "power", "pause", "cut", "cut-in", "cut-out", "wipe", "corrupt"]
    target: Target
    for_s: Seconds = 0.0

    @property
    def kills(self) -> bool:
        return self.kind in ("kill", "power", "wipe")


Awaited = StartEvent | AttachEvent | UpdateEvent
"""The events whose waits are measured."""
Event = PublishEvent | RetireEvent | DeleteEvent | StartEvent | UpdateEvent | AttachEvent | FaultEvent


class Workload(Data):
    """The contents of a workload file."""

    name: str
    fleet: Fleet
    models: tuple[Model, ...]
    events: tuple[Event, ...]
    measure_from_s: Seconds = 0.0
    """Earlier events are warm-up."""
    prepared_by_s: Seconds = 0.0
    """Earlier events only prepare the fleet. `bench` holds their replicas until all are ready, stops them,
    and then sets its clock to this time."""
    preload: tuple[Preload, ...] = ()
    """What the disks hold at time 0."""

    def __post_init__(self) -> None:
        for fault in (*self._faults_of_models(), *self._faults_of_events(), *self._faults_of_preload()):
            raise ValueError(fault)

    def schedule(self) -> list[Event]:
        """Events by time; those at the same time keep their order."""
        return sorted(self.events, key=lambda event: event.at_s)

    def published_at_outset(self) -> list[Model]:
        """All but those that an event saves under their own names, or that only lend their files to one."""
        publishes = [event for event in self.events if isinstance(event, PublishEvent)]
        later = {event.saved_as for event in publishes}
        if lent := {event.version for event in publishes} - later:
            used = {e.version for e in self.events if not isinstance(e, PublishEvent | FaultEvent)}
            later |= lent - used - self.preloaded()
        return [model for model in self.models if model.version not in later]

    def updated_labels(self) -> set[str]:
        return {event.of for event in self.events if isinstance(event, UpdateEvent)}

    def preloaded(self) -> set[str]:
        return {version for disk in self.preload for version in disk.versions}

    def models_by_name(self) -> dict[str, Model]:
        """By every name that events may use. A name that several publishes contend for gets the first's."""
        models = {model.version: model for model in self.models}
        named = [event for event in self.events if isinstance(event, PublishEvent) and event.name]
        return {event.saved_as: models[event.version] for event in reversed(named)} | models

    def _faults_of_models(self) -> Iterator[str]:
        versions = Counter(model.version for model in self.models)
        yield from (f"{v} is in `models` {count} times" for v, count in versions.items() if count > 1)
        bases: dict[tuple[int, int], int] = {}
        places = {place for site in self.fleet.sites for place in (site.name, site.region)}
        for model in self.models:
            if model.adapter_of and model.adapter_of not in versions:
                yield f"{model.version} is an adapter of {model.adapter_of}, which is not in `models`"
            for place in sorted(set(model.only_in) - places):
                yield f"{model.version} is `only_in` {place}, which is no site or region of `fleet.sites`"
            bases |= {(f.content, f.bytes): f.base for f in model.files if f.base is not None}
        for (content, size), base in bases.items():
            seen = {content}
            while base not in seen and (base, size) in bases:
                seen.add(base)
                base = bases[base, size]
            if base in seen:
                yield f"content {base} is its own `base`, directly or through others"
                return

    def _faults_of_events(self) -> Iterator[str]:
        versions = {model.version for model in self.models}
        names = versions | {event.saved_as for event in self.events if isinstance(event, PublishEvent)}
        sites = {site.name for site in self.fleet.sites}
        labels = {event.label for event in self.events if isinstance(event, StartEvent)}
        sizes = {"machine": self.fleet.machines, "rack": self.fleet.racks}
        for event in self.events:
            if event.site is not None and event.site not in sites:
                yield f"the event at {event.at_s} s is made in {event.site}, which is not in `fleet.sites`"
            if isinstance(event, FaultEvent):
                kind, _, which = event.target.partition(":")
                known = sites if kind == "site" else labels if kind == "member" else {which}
                known = set() if kind == "mirror" and self.fleet.mirror is not True else known
                if which not in known or (kind in sizes and int(which) >= sizes[kind]):
                    yield f"the fault at {event.at_s} s names {event.target}, which the fleet lacks"
                if event.expect:
                    yield f"the fault at {event.at_s} s has `expect`, which is for requests"
            elif event.version not in (versions if isinstance(event, PublishEvent) else names):
                yield f"the event at {event.at_s} s names {event.version}, which is not in `models`"
            elif isinstance(event, UpdateEvent | AttachEvent) and event.of not in labels:
                yield f"the event at {event.at_s} s is `of` {event.of}, which is no start's label"
        models = self.models_by_name() if self.updated_labels() else {}
        shapes = {(e.label, *_shape(models, e)) for e in self.events if models and isinstance(e, StartEvent)}
        for update in (event for event in self.events if isinstance(event, UpdateEvent)):
            if {each[1:] for each in shapes if each[0] == update.of} != {_shape(models, update)}:
                yield f"the update at {update.at_s} s would change a replica's `gpus` or `machines`"
        for expect, count in Counter(event.expect for event in self.events).items():
            if expect in ("one-refused", "at-most-one") and count % 2:
                yield f"`expect: {expect}` is for pairs of events, but {count} have it"

    def _faults_of_preload(self) -> Iterator[str]:
        if not self.preload:
            return
        files = {model.version: model.distinct_files() for model in self.published_at_outset()}
        for machine, count in Counter(disk.machine for disk in self.preload).items():
            if machine >= self.fleet.machines:
                yield f"`preload` names machine {machine}, which is not among the {self.fleet.machines}"
            if count > 1:
                yield f"machine {machine} is in `preload` {count} times"
        bound = {model.version: {*model.only_in} for model in self.models if model.only_in}
        for disk in self.preload:
            held: dict[tuple[int, int], int] = {}
            for version in disk.versions:
                if version not in files:
                    yield f"`preload` names {version}, which is not in `models` or is only published later"
                held |= files.get(version, {})
                for site in self.fleet.sites if version in bound else ():
                    if disk.machine in site.indexes and bound[version].isdisjoint((site.name, site.region)):
                        yield f"`preload` puts {version} in {site.name}, which its `only_in` forbids"
            if len(set(disk.versions)) < len(disk.versions):
                yield f"`preload` gives machine {disk.machine} a version twice"
            if (size := sum(held.values())) > self.fleet.disk_bytes:
                yield f"`preload` gives machine {disk.machine} {format_bytes(size)}, more than its disk holds"


def _shape(models: dict[str, Model], event: StartEvent | UpdateEvent) -> tuple[int, int]:
    return models[event.version].gpus, models[event.version].machines


def load(path: Path | str) -> Workload:
    return read_json(path, Workload, "workload")
