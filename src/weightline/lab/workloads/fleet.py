"""The machines, sites and links that a workload is played on."""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import Annotated, Literal

from msgspec import Meta
from msgspec.structs import force_setattr, replace

from weightline.records.base import Data

Count = Annotated[int, Meta(ge=1)]
Index = Annotated[int, Meta(ge=0)]
Rate = Annotated[float, Meta(gt=0)]
SiteName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}\Z")]

ORIGIN = "origin"
"""Stands for the origin wherever sites are named. It lies outside every site."""
_MOST_SITES_WITH_FOLLOWERS = 8
OriginEvidence = Literal["look", "hash", "read"]
"""Nothing, as at S3 or with a mirror; its own hash of the files; or a whole read by the machine."""
Mirroring = bool | Literal["same-device"]
"""True is a node of its own. `same-device` is the origin's second folder, as `init` makes it by default."""


class SlowMachine(Data):
    machine: Index
    link_bytes_per_s: Rate


class Site(Data):
    name: SiteName
    machines: Count
    region: SiteName | None = None
    link_bytes_per_s: Rate | None = None
    """Each machine's. Default: the fleet's."""
    wan_bytes_per_s: Rate | None = None
    """Caps, each way, all its traffic with other sites and the origin."""
    first_machine: Index | None = None
    """Default: the one after the previous site's last."""
    gateways: Index | None = None
    """How many of its machines take connections from other sites. Default: all."""

    @property
    def indexes(self) -> range:
        return range(self.first_machine or 0, (self.first_machine or 0) + self.machines)


class RoundTrip(Data):
    between: tuple[str, str]
    ms: Annotated[float, Meta(ge=0, le=10_000)]


class Fleet(Data):
    """Machine `i` is `m<i>`, in rack `r<i mod racks>` of its site.

    The first six fields are required, except that `sites` can stand in for the machines, racks and links.
    """

    machines: Count = 0
    racks: Count = 0
    gpus: Count = 0
    disk_bytes: Count = 0
    link_bytes_per_s: Rate = 0.0
    origin_bytes_per_s: Rate = 0.0
    rack_bytes_per_s: Rate | None = None
    disk_bytes_per_s: Rate | None = None
    """For reads, and likewise for writes."""
    slow: tuple[SlowMachine, ...] = ()
    page_cache_bytes_per_s: Rate | None = None
    """Simulator only: how fast a server reads files that are in memory. None takes no time."""
    page_cache_bytes: Count | None = None
    """The memory that a machine has for copies. In the simulator, None is an eighth of the disk."""
    startup_s: Annotated[float, Meta(ge=0)] = 0.0
    """Simulator only: how long a server takes before it reads its files."""
    prestart: bool = False
    """Simulator only: that time runs beside the fetch. The rival policies cannot do that."""
    exit_s: Annotated[float, Meta(ge=0)] = 0.0
    """Simulator only: how long a server that is stopped or killed takes to leave its GPUs."""
    standby: Index = 0
    """Simulator only: each version is played as a deployment with this limit on its standbys."""
    origin_evidence: OriginEvidence = "hash"
    """Simulator only: what the origin needs beside a look, before a last copy goes."""
    far_origin: bool = False
    """The origin answers late and limits each connection, like a bucket. The simulator ignores it."""
    mirror: Mirroring = False
    """A second store lies beside the origin. The simulator ignores it."""
    sites: tuple[Site, ...] = ()
    flow_bytes_per_s: Rate | None = None
    """The cap on one connection that leaves a site."""
    round_trips: tuple[RoundTrip, ...] = ()
    """Pairs that are left out have no delay."""
    controllers: Annotated[int, Meta(ge=1, le=9)] | None = None
    """In each site."""

    def __post_init__(self) -> None:
        if self.sites:
            self._complete_sites()
        elif self.flow_bytes_per_s or self.round_trips:
            raise ValueError("`flow_bytes_per_s` and `round_trips` are for a fleet with `sites`")
        for name in self.__struct_fields__[:6]:
            if not getattr(self, name):
                raise ValueError(f"the fleet lacks `{name}`")
        for slow in self.slow:
            if slow.machine >= self.machines:
                raise ValueError(f"slow machine {slow.machine} is not among the {self.machines} machines")

    def _complete_sites(self) -> None:
        check_site_names([site.name for site in self.sites], self.round_trips)
        sites, following = [], 0
        for site in self.sites:
            if not (link := site.link_bytes_per_s or self.link_bytes_per_s):
                raise ValueError(f"neither the fleet nor its site {site.name} has `link_bytes_per_s`")
            first = following if site.first_machine is None else site.first_machine
            sites.append(replace(site, link_bytes_per_s=link, first_machine=first))
            following = first + site.machines
        total = 0
        for site in sorted(sites, key=lambda site: site.indexes.start):
            if site.first_machine != total:
                raise ValueError(
                    f"site {site.name} must have `first_machine` {total}, with no gap or overlap"
                )
            total += site.machines
        if self.machines not in (0, total):
            raise ValueError(f"the fleet has {self.machines} `machines`, but its sites have {total}")
        force_setattr(self, "sites", tuple(sites))
        force_setattr(self, "machines", total)
        force_setattr(self, "racks", self.racks or 1)
        force_setattr(self, "link_bytes_per_s", self.link_bytes_per_s or sites[0].link_bytes_per_s)

    @property
    def controllers_per_site(self) -> int:
        return self.controllers or (3 if len(self.sites) <= _MOST_SITES_WITH_FOLLOWERS else 1)

    def every_site(self) -> tuple[Site, ...]:
        """A fleet without sites is one site with an empty name."""
        return self.sites or (Site("", self.machines, link_bytes_per_s=self.link_bytes_per_s),)

    def site(self, name: str | None) -> Site:
        """None is the first."""
        return next(site for site in self.every_site() if name in (None, site.name))

    def site_of(self, machine: int) -> Site:
        return next(site for site in self.every_site() if machine in site.indexes)

    def link_of(self, machine: int) -> float:
        usual = self.site_of(machine).link_bytes_per_s or self.link_bytes_per_s
        return next((s.link_bytes_per_s for s in self.slow if s.machine == machine), usual)

    def path_bytes_per_s(self, site: str | None) -> float:
        """The slowest link between the origin and a healthy machine of that site."""
        place = self.site(site)
        return min(filter(None, (self.origin_bytes_per_s, place.wan_bytes_per_s, place.link_bytes_per_s)))


def check_site_names(names: Collection[str], round_trips: Iterable[RoundTrip]) -> None:
    for name, count in Counter(names).items():
        if name in ("all", ORIGIN):
            raise ValueError(f"a site cannot be called `{name}`")
        if count > 1:
            raise ValueError(f"{count} sites are called {name}")
    known = {*names, ORIGIN}
    for trip in round_trips:
        if unknown := set(trip.between) - known:
            raise ValueError(f"a round trip names {min(unknown)}, which is neither a site nor `{ORIGIN}`")


def round_trips_s(round_trips: Iterable[RoundTrip]) -> dict[frozenset[str], float]:
    return {frozenset(trip.between): trip.ms / 1000 for trip in round_trips}
