"""What a local cluster consists of, and where its parts live."""

from collections.abc import Iterable, Mapping
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct, field
from msgspec.structs import asdict, replace

from weightline.common.documents import read_json
from weightline.lab.workloads.fleet import (
    Count,
    Fleet,
    Index,
    Mirroring,
    RoundTrip,
    SiteName,
    check_site_names,
)
from weightline.records.reasons import Code, WeightlineError

Policy = Literal["weightline", "kubernetes"]
FORMAT = 1
MOST_SITES = 200
SITES_PER_CARRIER = 4
_MOST_MACHINES = 5_000
_LONGEST_ROUND_TRIP_S = 10.0


class SiteOptions(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One site. What it leaves out is as in the cluster's `Options`."""

    name: SiteName
    region: SiteName | None = None
    guest: bool = False
    machines: Index | None = None
    first_machine: Index | None = None
    link_bytes_per_s: Count | None = None
    wan_bytes_per_s: Count | None = None
    gateways: Index | None = None


class Options(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """With sites, the numbers of machines, controllers and racks are those of each site."""

    machines: Annotated[int, Meta(ge=0, le=_MOST_MACHINES)] = 4
    controllers: Annotated[int, Meta(ge=1, le=9)] = 3
    racks: Count = 2
    gpus: Index = 8
    disk_bytes: Count = 4_000_000_000
    memory_bytes: Index | None = None
    """For each machine. By default they share what one agent would count on."""
    link_bytes_per_s: Count | None = None
    origin_bytes_per_s: Count | None = None
    far_origin: bool = False
    mirror: Mirroring = False
    rack_bytes_per_s: Count | None = None
    disk_bytes_per_s: Count | None = None
    slow: dict[Index, Count] = {}
    """The real link rate of slow machines, by index. The controllers are not told."""
    runtimes: str | None = None
    dead_after_s: Annotated[float, Meta(gt=0)] = 300.0
    policy: Policy = "weightline"
    sites: Annotated[tuple[SiteOptions, ...], Meta(max_length=MOST_SITES)] = ()
    wan_bytes_per_s: Count | None = None
    flow_bytes_per_s: Count | None = None
    round_trip_s: Annotated[float, Meta(ge=0)] = 0.0
    """Between any two places that `round_trips` leaves out."""
    round_trips: tuple[RoundTrip, ...] = ()

    def __post_init__(self) -> None:
        check_site_names([site.name for site in self.sites], self.round_trips)
        if not self.sites and (self.wan_bytes_per_s or self.flow_bytes_per_s or self.round_trip_s):
            raise ValueError("--wan, --flow and --round-trip are for the links between sites; add --sites")
        if self.sites and self.sites[0].guest:
            raise ValueError("the first site cannot be a guest")
        if self.round_trip_s > _LONGEST_ROUND_TRIP_S:
            raise ValueError(f"a round trip of {self.round_trip_s:g} s is too long; add a unit, as in 80ms")
        if (total := sum(map(self.machines_in, self.site_names))) > _MOST_MACHINES:
            raise ValueError(f"that makes {total} machines, and a lab has at most {_MOST_MACHINES}")

    @property
    def site_names(self) -> list[str | None]:
        """A lone cluster is one site, which has no name."""
        return [site.name for site in self.sites] or [None]

    def site(self, name: str | None) -> SiteOptions:
        return next((site for site in self.sites if site.name == name), SiteOptions(name=""))

    def machines_in(self, site: str | None) -> int:
        return self.machines if (own := self.site(site).machines) is None else own

    def link_in(self, site: str | None) -> int | None:
        return self.site(site).link_bytes_per_s or self.link_bytes_per_s

    def wan_of(self, site: str | None) -> int | None:
        return self.site(site).wan_bytes_per_s or self.wan_bytes_per_s

    def merged(self, given: Mapping[str, object]) -> "Options":
        """With these fields changed. One that sites have too then holds for all. `sites` may be a number."""
        table = msgspec.to_builtins(self) | dict(given)
        if isinstance(count := given.get("sites"), int):
            if not 1 <= count <= MOST_SITES:
                raise WeightlineError(Code.BAD_REQUEST, f"sites cannot be {count}: give 1 to {MOST_SITES}")
            numbered = [SiteOptions(name=f"s{index}") for index in range(count)]
            table["sites"] = self.sites if len(self.sites) == count else numbered
        sites = msgspec.to_builtins(table.get("sites", ()))
        for_all = dict.fromkeys(given.keys() & SiteOptions.__struct_fields__)
        table["sites"] = [site | for_all for site in sites]
        table["round_trips"] = msgspec.to_builtins(
            () if "round_trip_s" in given else table.get("round_trips", ())
        )
        try:
            return msgspec.convert(table, Options)
        except msgspec.ValidationError as error:
            problem, _, field = str(error).partition(" - at `$.")
            name = field.rstrip("`").partition("[")[0]
            cause = f"{name} cannot be {table[name]}: {problem.replace('`', '').lower()}" if name else problem
            raise WeightlineError(Code.BAD_REQUEST, cause) from None

    def with_more(self, machines: int, site: str | None) -> "Options":
        total = self.machines_in(site) + machines
        if site is None:
            return self.merged({"machines": total})
        return self.merged(
            {"sites": [replace(s, machines=total) if s.name == site else s for s in self.sites]}
        )


def options_of_fleet(fleet: Fleet) -> dict[str, object]:
    """Plain values, as in JSON."""
    rates = ("origin_bytes_per_s", "rack_bytes_per_s", "disk_bytes_per_s", "flow_bytes_per_s")
    options: dict[str, object] = {
        **{name: getattr(fleet, name) for name in ("racks", "gpus", "disk_bytes", "far_origin", "mirror")},
        **_whole_rates(fleet, rates),
        **({"memory_bytes": fleet.page_cache_bytes} if fleet.page_cache_bytes else {}),
        **({"controllers": fleet.controllers_per_site} if fleet.controllers or fleet.sites else {}),
        "slow": {slow.machine: round(slow.link_bytes_per_s) for slow in fleet.slow},
    }
    if not fleet.sites:
        return options | {"machines": fleet.machines} | _whole_rates(fleet, ["link_bytes_per_s"])
    sites = [
        asdict(site) | _whole_rates(site, ["link_bytes_per_s", "wan_bytes_per_s"]) for site in fleet.sites
    ]
    return options | {"sites": sites, "round_trips": msgspec.to_builtins(fleet.round_trips)}


def _whole_rates(source: object, names: Iterable[str]) -> dict[str, int]:
    return {name: round(rate) for name in names if (rate := getattr(source, name))}


def load_fleet(path: Path) -> Fleet:
    """Reads a workload file, or a file that holds just its `fleet` object."""
    return read_json(path, Fleet, "fleet", within="fleet")


class Kind(StrEnum):
    ORIGIN = "origin"
    CONTROLLER = "controller"
    AGENT = "agent"
    SWITCH = "switch"
    """The lab's forwarder for etcd, or a carrier between sites. No fault can name one."""


class Node(Struct, frozen=True, omit_defaults=True):
    """One process of a local cluster: an agent, a controller, the origin or its mirror."""

    name: str
    role: Kind
    addresses: dict[str, str] = field(default_factory=dict)
    """By purpose. `http` is the one that clients and metrics use."""
    rack: str | None = None
    site: str | None = None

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

    def in_site(self, site: str | None, *roles: Kind) -> list[Node]:
        return [node for node in self.nodes if node.role in roles and node.site == site]

    def carriers(self) -> list[Node]:
        return [node for node in self.nodes if "carrier" in node.addresses]

    def carrier_of(self, site: str) -> str:
        """The address of the carrier through which that site dials out."""
        return self.carriers()[self.options.site_names.index(site) // SITES_PER_CARRIER].addresses["carrier"]


class Layout:
    """The files of a cluster's folder. Only `disk` is the node's own; the rest outlives a lost disk."""

    def __init__(self, root: Path | str) -> None:
        self.root = Path(root).expanduser().resolve()
        self.cluster_file = self.root / "cluster.json"
        self.sites = self.root / "sites"
        self.disks = self.root / "disks"
        self.lab = self.root / "lab"
        self.blueprint = self.lab / "blueprint.json"
        self.run = self.lab / "run"
        self.logs = self.lab / "logs"
        self.configs = self.lab / "config"
        self.site_records = self.configs / "sites.json"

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

    def rack_link(self, rack: str, site: str | None = None) -> Path:
        return self.run / (f"{rack}@{site}.link" if site else f"{rack}.link")

    def site_gate_file(self, site: str) -> Path:
        return self.gate_file(f"site:{site}")

    def site_link(self, site: str) -> Path:
        return self.run / f"site:{site}.link"

    def cluster_file_of(self, site: str | None) -> Path:
        return self.sites / site / "cluster.json" if site else self.cluster_file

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
