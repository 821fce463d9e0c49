"""A workload: a fleet, its models and what happens when. `bench` and `simulate` both play it."""

from collections import Counter
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta

from weightline.common.documents import read_json
from weightline.records.base import Data

Count = Annotated[int, Meta(ge=1)]
Index = Annotated[int, Meta(ge=0)]
Rate = Annotated[float, Meta(gt=0)]
Seconds = Annotated[float, Meta(ge=0)]
Target = Annotated[str, Meta(pattern=r"^((machine|rack|catalog):\d+|catalog:leader|origin)$")]
Values = Literal["random", "bf16", "f16", "f32", "fp8"]


class SlowMachine(Data):
    machine: Index
    link_bytes_per_s: Rate


class Fleet(Data):
    """A workload's machines and links. Machine `i` is `m<i>`, in rack `r<i mod racks>`."""

    machines: Count
    racks: Count
    gpus: Count
    disk_bytes: Count
    link_bytes_per_s: Rate
    origin_bytes_per_s: Rate
    rack_bytes_per_s: Rate | None = None
    disk_bytes_per_s: Rate | None = None
    slow: tuple[SlowMachine, ...] = ()
    page_cache_bytes_per_s: Rate | None = None
    """Simulator only: how fast a server reads files that are in memory. None takes no time."""
    page_cache_bytes: Count | None = None
    """The memory that a machine has for copies. In the simulator, None is an eighth of the disk."""
    far_origin: bool = False
    """The origin answers late and limits each connection, like a bucket. The simulator ignores it."""

    def __post_init__(self) -> None:
        for slow in self.slow:
            if slow.machine >= self.machines:
                raise ValueError(f"slow machine {slow.machine} is not among the {self.machines} machines")

    def link_of(self, machine: int) -> float:
        return next((s.link_bytes_per_s for s in self.slow if s.machine == machine), self.link_bytes_per_s)


class ModelFile(Data):
    """Files with the same content and size are the same file."""

    path: str
    bytes: Index
    content: int
    values: Values = "random"
    """What `bench` fills it with. Only floating-point weights can travel packed."""


class Model(Data):
    """One version in a workload."""

    version: str
    gpus: Count
    files: Annotated[tuple[ModelFile, ...], Meta(min_length=1)]
    warm: Index | None = None
    """As `publish --warm`."""
    copies: Index = 0
    """Simulator only: how many machines hold it at the outset, standing in for weeks of warm-up."""

    @property
    def bytes(self) -> int:
        return sum(file.bytes for file in self.files)

    def distinct_files(self) -> dict[tuple[int, int], int]:
        """The size of each file that must be stored."""
        return {(file.content, file.bytes): file.bytes for file in self.files}


class _Event(Data, tag_field="do"):
    at_s: Seconds


class PublishEvent(_Event, tag="publish"):
    version: str


class RetireEvent(_Event, tag="retire"):
    version: str


class StartEvent(_Event, tag="start"):
    version: str
    replicas: Count
    hold_s: Seconds
    """How long a replica runs once ready."""
    expect: Literal["refused"] | None = None


class FaultEvent(_Event, tag="fault"):
    kind: Literal["kill", "pause", "cut", "wipe", "corrupt"]
    target: Target
    for_s: Seconds = 0.0


Event = PublishEvent | RetireEvent | StartEvent | FaultEvent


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

    def __post_init__(self) -> None:
        versions = Counter(model.version for model in self.models)
        for version, count in versions.items():
            if count > 1:
                raise ValueError(f"{version} is in `models` {count} times")
        sizes = {"machine": self.fleet.machines, "rack": self.fleet.racks}
        for event in self.events:
            if isinstance(event, FaultEvent):
                kind, _, index = event.target.partition(":")
                if kind in sizes and int(index) >= sizes[kind]:
                    raise ValueError(
                        f"the fault at {event.at_s} s names {event.target}, which the fleet lacks"
                    )
            elif event.version not in versions:
                raise ValueError(
                    f"the event at {event.at_s} s names {event.version}, which is not in `models`"
                )

    def schedule(self) -> list[Event]:
        """Events by time; those at the same time keep their order."""
        return sorted(self.events, key=lambda event: event.at_s)

    def published_at_outset(self) -> list[Model]:
        later = {event.version for event in self.events if isinstance(event, PublishEvent)}
        return [model for model in self.models if model.version not in later]


def load(path: Path | str) -> Workload:
    return read_json(path, Workload, "workload")
