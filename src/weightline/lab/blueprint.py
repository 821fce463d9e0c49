"""What a local cluster consists of, and where its parts live."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct, field

from weightline.common.documents import read_json
from weightline.lab.workloads.model import Count, Fleet, Index
from weightline.records.reasons import Code, WeightlineError

Policy = Literal["weightline", "kubernetes"]
FORMAT = 1


class Options(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    machines: Annotated[int, Meta(ge=0, le=5_000)] = 4
    controllers: Annotated[int, Meta(ge=1, le=9)] = 3
    racks: Count = 2
    gpus: Index = 8
    disk_bytes: Count = 4_000_000_000
    memory_bytes: Index | None = None
    """For each machine. By default they share what one agent would count on."""
    link_bytes_per_s: Count | None = None
    origin_bytes_per_s: Count | None = None
    far_origin: bool = False
    rack_bytes_per_s: Count | None = None
    disk_bytes_per_s: Count | None = None
    slow: dict[Index, Count] = {}
    """The real link rate of slow machines, by index. The controllers are not told."""
    runtimes: str | None = None
    dead_after_s: Annotated[float, Meta(gt=0)] = 300.0
    policy: Policy = "weightline"


def options_of_fleet(fleet: Fleet) -> dict[str, object]:
    rates = ("link_bytes_per_s", "origin_bytes_per_s", "rack_bytes_per_s", "disk_bytes_per_s")
    return {
        **{name: getattr(fleet, name) for name in ("machines", "racks", "gpus", "disk_bytes", "far_origin")},
        **{name: round(rate) for name in rates if (rate := getattr(fleet, name))},
        **({"memory_bytes": fleet.page_cache_bytes} if fleet.page_cache_bytes else {}),
        "slow": {slow.machine: round(slow.link_bytes_per_s) for slow in fleet.slow},
    }


def load_fleet(path: Path) -> Fleet:
    """Reads a workload file, or a file that holds just its `fleet` object."""
    return read_json(path, Fleet, "fleet", within="fleet")


class Kind(StrEnum):
    ORIGIN = "origin"
    CONTROLLER = "controller"
    AGENT = "agent"
    SWITCH = "switch"
    """The lab's own forwarder for etcd. It stands for the network, so no fault can name it."""


class Node(Struct, frozen=True, omit_defaults=True):
    """One process of a local cluster: an agent, a controller or the origin."""

    name: str
    role: Kind
    addresses: dict[str, str] = field(default_factory=dict)
    """By purpose. `http` is the one that clients and metrics use."""
    rack: str | None = None

    @property
    def url(self) -> str:
        return f"http://{self.addresses['http']}"


class Blueprint(Struct, frozen=True):
    """Stored in the cluster's folder, so that the same cluster comes back."""

    root: str
    options: Options
    nodes: tuple[Node, ...]
    format: int = FORMAT

    def of(self, *roles: Kind) -> list[Node]:
        return [node for node in self.nodes if node.role in roles]


class Layout:
    """The files of a cluster's folder. Only `disk` is the node's own; the rest outlives a lost disk."""

    def __init__(self, root: Path | str) -> None:
        self.root = Path(root).expanduser().resolve()
        self.cluster_file = self.root / "cluster.json"
        self.disks = self.root / "disks"
        self.lab = self.root / "lab"
        self.blueprint = self.lab / "blueprint.json"
        self.run = self.lab / "run"
        self.logs = self.lab / "logs"
        self.configs = self.lab / "config"

    def disk(self, node: str) -> Path:
        return self.disks / node

    def config(self, node: str) -> Path:
        return self.configs / node / "config.toml"

    def log(self, node: str) -> Path:
        return self.logs / f"{node}.log"

    def pid(self, node: str) -> Path:
        return self.run / f"{node}.pid"

    def gate_file(self, node: str) -> Path:
        return self.run / f"{node}.gate"

    def rack_link(self, rack: str) -> Path:
        return self.run / f"{rack}.link"

    def read_blueprint(self) -> Blueprint:
        try:
            blueprint = msgspec.json.decode(self.blueprint.read_bytes(), type=Blueprint)
        except (FileNotFoundError, NotADirectoryError):
            raise WeightlineError(
                Code.NOT_FOUND, f"{self.root} holds no cluster; make one with `weightline up --dir`"
            ) from None
        except (OSError, msgspec.DecodeError) as error:
            raise WeightlineError(Code.BAD_CONFIG, f"cannot read {self.blueprint}: {error}") from None
        if blueprint.format != FORMAT:
            raise WeightlineError(Code.BAD_CONFIG, f"{self.root} was made by another release of Weightline")
        return blueprint
