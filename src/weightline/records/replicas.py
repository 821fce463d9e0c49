"""The catalog's replicas, as the API shows and changes them."""

from typing import Annotated

from msgspec import Meta

from weightline.records.views import Body, Name, Names, View

SEEMS_CUT_OFF = "seems_cut_off"


class ReplicaView(View):
    name: str
    state: str
    """voting, catching_up or down."""
    leaving: bool
    """Replaced, but holding a vote until its successor has caught up."""
    api: str
    address: str
    etcd_client: str
    etcd_peer: str


class CatalogView(View):
    """One controller's knowledge, given even without a majority."""

    controller: str
    open: bool
    generation: int
    revision: int
    replicas: tuple[ReplicaView, ...]
    waiting_for: tuple[str, ...]
    notices: tuple[str, ...]
    drill: bool = False
    """It has restored a backup with `drill`, so it only reads the origin."""
    cluster: str = ""
    """The cluster's id, if this controller knows it."""


class BackupView(View):
    """A backup that the leader has left at the origin."""

    name: str
    taken_at: float
    generation: int
    revision: int
    bytes: int


class NewGeneration(View):
    generation: int
    recovered_versions: tuple[str, ...]
    """Saved again from the origin's records."""
    notices: tuple[str, ...]


class RestoreQuery(Body):
    discard: int | None = None
    """The generation that the replicas hold now, if any."""
    without: str = ""
    """Controllers that are gone, separated by commas."""
    probed: bool = False
    """The caller has tried to reach each of `without` itself."""
    answered: str = ""
    """Those that answered it, separated by commas."""
    stopped: bool = False
    """The hosts of `without` refused the caller's connections, so nothing listens there."""
    drill: bool = False
    """Rehearse with another cluster's backup. From then on this cluster only reads the origin."""
    take_over: bool = False
    """Go on from the backup of another cluster, which is lost for good."""


class RecoverQuery(Body):
    all: bool = False
    """Also save the versions that only other clusters on this origin have saved."""
    force: bool = False
    """Go on although the origin's records were lost with the catalog, which may undo recent retirements."""


class AcceptLossBody(Body):
    without: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=100)]
    probed: bool = False
    """The caller has tried to reach each of `without` itself."""
    answered: Names = ()
    """Those that answered it."""
    stopped: bool = False
    """The hosts of `without` refused the caller's connections, so nothing listens there."""


class ReplacementBody(Body):
    name: Name
    api: Name
    address: Name
    etcd_client: Name
    etcd_peer: Name


class OriginPlace(View):
    url: str
    options: dict[str, str] = {}


class SharedSettings(View):
    """The keys of a controller's configuration that should be the same on all of them."""

    dead_after_s: float
    stall_timeout_s: float
    warming_writes_per_day: float
    warming_share: float
    origin: OriginPlace
    agent_origin: OriginPlace | None = None
    link_bytes_per_s: int | None = None
    rack_bytes_per_s: int | None = None
    backup_every_s: float = 3600.0
    origin_bytes_per_s: int | None = None
