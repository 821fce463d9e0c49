"""What the HTTP API takes and gives. Outside programs rely on these names."""

from typing import Annotated, Generic, Literal, TypeVar, dataclass_transform

from msgspec import UNSET, Meta, Struct, UnsetType, field

from weightline.records.base import OpenEnum
from weightline.records.deadlines import MAX_WITHIN_S
from weightline.records.limits import MAX_FILES, MAX_GPUS, MAX_PAGE_ITEMS, MAX_PLACES, MAX_REPLICAS
from weightline.records.reasons import Reason
from weightline.records.shared_caches import MOST_SPANS, Span
from weightline.records.starts import MAX_MEMBERS, CopySource, Delay, Owner, State

Item = TypeVar("Item")

Name = Annotated[str, Meta(min_length=1, max_length=256)]
Gpus = Annotated[int, Meta(ge=0, le=MAX_GPUS)]
Machines = Annotated[int, Meta(ge=1, le=MAX_MEMBERS)]
Same = Literal["rack"]
Priority = Annotated[int, Meta(ge=-(2**31), lt=2**31)]
Count = Annotated[int, Meta(ge=0, le=1_000_000)]
Size = Annotated[int, Meta(ge=0, le=2**60)]
Names = Annotated[tuple[Name, ...], Meta(max_length=MAX_PAGE_ITEMS)]
ItsSite = str | UnsetType | None
"""Sent for `site=all`."""


@dataclass_transform(frozen_default=True, field_specifiers=(field,))
class View(Struct, frozen=True, gc=False):
    """A reply. Every field is always sent, and readers ignore fields that they don't know."""


@dataclass_transform(frozen_default=True, field_specifiers=(field,))
class Body(Struct, frozen=True, gc=False, omit_defaults=True, forbid_unknown_fields=True):
    """A request. A misspelt field is refused instead of being silently dropped."""


class Failure(View):
    """The body of every reply whose status is not 200."""

    reason: Reason


class Page(View, Generic[Item]):
    """One page of a list."""

    items: list[Item]
    next: str | None = None
    """Pass it as `cursor` to get the next page. It is null on the last one."""
    notice: str | UnsetType = UNSET
    """Sent if a filter names nothing, the list may lack something, or a `with` is not used."""
    unanswered: tuple[str, ...] | UnsetType = UNSET
    """Sent for `site=all`: the sites whose items are missing."""
    unconfirmed: list[Item] | UnsetType = UNSET
    """Sent for endpoints: the replicas on silent machines. They count towards `limit`."""
    incomplete: bool | UnsetType = UNSET
    """Sent for deployments after a restore, while a machine may yet report some, or newer settings."""


class Standing(OpenEnum):
    """What a replica is to a router."""

    SERVING = "serving"
    UNCONFIRMED = "unconfirmed"
    GONE = "gone"


class AttachmentState(OpenEnum):
    ATTACHING = "attaching"
    ATTACHED = "attached"
    DETACHING = "detaching"
    DETACHED = "detached"
    FAILED = "failed"


class AttachedView(View):
    """One attachment of one replica. The state `attached` means that the server has loaded it."""

    version: str
    state: AttachmentState
    reason: Reason | None


class ProgressView(View):
    """How far a start has come, summed over all its versions."""

    phase: str
    done_bytes: int
    total_bytes: int
    eta_s: float | None
    """The seconds that the fetch still needs, or null if that cannot be told."""
    sources: tuple[str, ...] = ()
    """Where its bytes are coming from."""
    base: str | None = None
    """The copy on its machine from which it is being rebuilt."""


class MemberView(View):
    """One machine of a replica that spans several."""

    rank: int
    machine: str | None
    gpus: tuple[int, ...]
    state: State
    progress: ProgressView | None
    model_dir: str | None


class StartView(View):
    """One replica of a version. Times are Unix seconds, by the leader's clock.

    A replica of several machines has `members`. Its `machine`, `gpus` and `endpoint` are then rank 0's.
    """

    id: str
    version: str
    state: State
    """It goes from `queued` through `placed`, `running` and `stopping`. The other four states are final."""
    machine: str | None
    """Like `attempt` and `gpus`, it changes only while the start is `queued`."""
    attempt: int
    """It rises each time that the start moves to another machine."""
    gpus: tuple[int, ...]
    """Indexes into its agent's list of GPUs. A Pod's start has none, nor has one that is still preempting."""
    endpoint: str | None
    """The server's `host:port`, if its runtime uses `{port}`."""
    progress: ProgressView | None
    """It is given until the server runs."""
    reason: Reason | None
    """Why it was refused, has failed or makes no progress. A `running` start with one gets no traffic."""
    runtime: str | None
    deployment: str | None
    model_dir: str | None
    """The verified folder on its machine."""
    fetched: bool
    """Whether it waited for bytes to reach a machine."""
    created_at: float
    fetched_at: float | None
    placed_at: float | None
    running_at: float | None
    ended_at: float | None
    cache_dir: str | None = None
    """Once it runs, the folder on its machine that its runtime uses as `{cache_dir}`."""
    with_versions: dict[str, str] = field(name="with", default_factory=dict)
    """The further versions that are pinned for it, by the names that its runtime uses."""
    owner: Owner | None = None
    """The Pod that holds its pin. It cannot be stopped while that Pod has the copy mounted."""
    source: CopySource | None = None
    """The nearest place that had a whole copy when it was given its machine."""
    part: int | None = None
    """The rank, if a Pod mounts only that part of `version`."""
    members: tuple[MemberView, ...] = ()
    priority: int = 0
    preemptible: bool = False
    site: str | None = None
    """The site that runs it. It is null in a cluster that has no name."""
    launched_as: str | None = None
    """The `lost` start whose server it has adopted."""
    next_version: str | None = None
    """What its server is to reload. It becomes `version` once the server serves it."""
    reloaded_at: float | None = None
    """When its server last reloaded."""
    attachments: dict[str, AttachedView] = {}
    team: str | None = None
    wanted_at: float | None = None
    """When its deployment first lacked it, if that was before `created_at`. Its wait counts from then."""
    may_still_run: bool | UnsetType = UNSET
    """For a `lost` start: false once its machine has shown that the server has gone, or is forgotten.

    One in another site counts as true while that site cannot be asked.
    """
    keep_if_damaged: bool = False
    standby: bool = False
    """It is in no list of endpoints, and gives way to any other start. Its activation keeps its id."""
    activated_at: float | None = None
    """When it last ceased to be a standby. Its wait counts from then."""
    ports: dict[str, int] = {}
    """The further ports on the host of `endpoint`, by the name in its runtime's `{port.NAME}`."""
    may_still_have: tuple[str, ...] | UnsetType = UNSET
    """A `lost` start's attachments, until its machine answers or an operator declares that dead."""


class StartsBody(Body):
    """What to start."""

    version: Name
    """The version, as NAME:TAG."""
    replicas: Annotated[int, Meta(ge=1, le=MAX_REPLICAS)]
    gpus: Gpus | None = None
    """The GPUs on each machine of a replica. The default is the version's."""
    runtime: Name | None = None
    """A runtime from the agents' configuration. The default is each machine's own."""
    params: dict[str, str | int | float] | None = None
    """Values for the runtime's params."""
    labels: dict[str, str] | None = None
    """The labels that a machine must carry."""
    key: Name | None = None
    """For a day, the same key returns the same starts. Without one, the call cannot be retried safely."""
    with_versions: dict[str, Name] | None = field(name="with", default=None)
    """Further versions, by the names that the runtime uses. All are pinned with the first, or none is."""
    machine: Name | None = None
    """The only machine that may be used."""
    machines: Machines | None = None
    """How many machines each replica spans. The default is the version's."""
    same: Same | None = None
    """What all machines of one replica must share."""
    priority: Priority = 0
    """A higher number goes first, and may stop preemptible starts of a lower one."""
    preemptible: bool = False
    """Whether it gives way to any start of a higher priority."""
    anywhere: bool = False
    """Whether the replicas may go to whichever sites will have them ready soonest."""
    regions: Annotated[tuple[Name, ...], Meta(max_length=1_000)] = ()
    """With `anywhere`: only these regions or sites."""
    digest: Annotated[str, Meta(pattern="^[0-9a-f]{64}$", max_length=64)] | None = None
    """The `digest` that the version must have. With any other, the call gets 409 and starts nothing."""
    keep_if_damaged: bool = False
    """Whether its server runs on if its copy is found damaged, although its answers may then be wrong."""


class Estimate(View):
    """So many replicas would be ready at that site within `ready_in_s`, or be refused for `reason`."""

    site: str | None
    replicas: int
    source: CopySource | None
    ready_in_s: float | None
    reason: Reason | None = None


class StopBody(Body):
    """Stops the listed starts, and every live start of `version`."""

    ids: Names = ()
    version: Name | None = None


class LookupBody(Body):
    ids: Names


class RuledOut(View):
    """Machines that cannot take a start now, or would have to fetch first, for the same reason."""

    why: str
    count: int
    machines: tuple[str, ...]


class Explanation(View):
    """`decisions` says why each of the latest attempts went where it did; `seconds`, what took the time."""

    start: StartView
    decisions: tuple[str, ...]
    seconds: dict[str, float]
    others: tuple[RuledOut, ...]
    delays: tuple[Delay, ...] = ()
    """The longest things that held it up, such as an origin that was away."""


class Logs(View):
    id: str
    machine: str
    text: str


class CacheListing(View):
    """The regular files of a server's cache."""

    seal: str
    """It changes with any write to them."""
    files: dict[str, int]
    """The size of each path."""


class CacheReadBody(Body):
    spans: Annotated[tuple[Span, ...], Meta(min_length=1, max_length=MOST_SPANS)]


class CacheBytes(View):
    data: bytes


class SharedCacheBody(Body):
    version: Name
    """It must belong to the deployment's own team, or like the deployment to none."""
    made_for: Name
    """The version whose replicas get it."""
    runtime: Name | None = None
    """Their runtime, as the deployment gives it."""


class FileView(View):
    path: Annotated[str, Meta(min_length=1, max_length=4096)]
    bytes: Size
    sha256: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]


class VersionView(View):
    """A saved version of a model."""

    version: str
    bytes: int
    gpus: int
    """The GPUs on each machine of a replica, unless a start says otherwise."""
    files: tuple[FileView, ...]
    published_at: float
    copies: int
    keep: int
    """How many copies stay on disk while they are idle."""
    retired: bool
    purged: bool
    origin_broken: bool
    """Whether the origin has lost or damaged one of its files, and no mirror is known to have that."""
    folders: tuple[str, ...] = ()
    """The empty ones."""
    only_in: tuple[str, ...] = ()
    """The sites and regions that may hold it. If there are none, every trusted site may."""
    allow_guest: tuple[str, ...] = ()
    """The guests that may hold it too."""
    machines: int = 1
    parts: tuple[tuple[str, ...], ...] = ()
    """By rank, its own paths. Each rank also gets the files that none has."""
    part_copies: tuple[int, ...] = ()
    """By rank. One of each counts as one of `copies`."""
    base: str | None = None
    """The version from which its delta rebuilds it, if it has one."""
    delta_bytes: int | None = None
    """What a machine that holds the base has to fetch."""
    in_memory: bool = False
    """Machines that rebuild it need not write it to their disks."""
    last_used_at: float | None = None
    """In this site. It is the present while a start has the version."""
    digest: str | None = None
    """A hash of its paths, sizes and SHA-256s, sent along with `files`. A start can state it."""
    mirrored: bool = False
    """Whether two stores have all of it."""
    keep_labels: dict[str, str] = {}
    """Only the copies on machines that carry these count towards `keep`."""
    published_from: str | None = None
    """Its first publisher's source, with the hub's commit or the image's digest. It is that client's word."""
    published_by: str | None = None
    """The name of that publisher's token, or the role of one of `tokens.toml`."""
    unheard: tuple[str, ...] | UnsetType = UNSET
    """Sent only if a forced retirement has yet to reach these sites."""
    site: ItsSite = UNSET


class PatchBody(Body):
    """A delta file at the origin, which rebuilds the version's file with this path."""

    path: Annotated[str, Meta(min_length=1, max_length=4096)]
    bytes: Size
    sha256: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
    bases: Annotated[tuple[str, ...], Meta(max_length=MAX_FILES)]
    """The paths of the base's files that it reads."""


class VersionBody(Body):
    """Files already uploaded to the origin.

    The fields from `published_at` on are ignored. They are allowed so that a reply can be put back.
    """

    files: Annotated[tuple[FileView, ...], Meta(min_length=1, max_length=MAX_FILES)]
    version: Name | None = None
    bytes: Size | None = None
    gpus: Gpus = 1
    warm: Count | None = None
    folders: Annotated[tuple[str, ...], Meta(max_length=MAX_FILES)] = ()
    only_in: Annotated[tuple[Name, ...], Meta(max_length=MAX_PLACES)] = ()
    allow_guest: Annotated[tuple[Name, ...], Meta(max_length=MAX_PLACES)] = ()
    machines: Annotated[int, Meta(ge=1, le=MAX_MEMBERS)] = 1
    parts: tuple[tuple[str, ...], ...] = ()
    base: Name | None = None
    patches: Annotated[tuple[PatchBody, ...], Meta(max_length=MAX_FILES)] = ()
    in_memory: bool = False
    published_from: str | None = None
    """A URL is kept without its user, password and query."""
    published_at: float = 0.0
    published_by: str | None = None
    delta_bytes: int | None = None
    copies: int = 0
    part_copies: tuple[int, ...] = ()
    keep: int = 0
    keep_labels: dict[str, str] = {}
    retired: bool = False
    purged: bool = False
    origin_broken: bool = False
    mirrored: bool = False
    last_used_at: float | None = None
    digest: str | None = None
    unheard: tuple[str, ...] = ()
    site: str | None = None


class WarmBody(Body):
    copies: Count
    """How many there should be. 0 withdraws an earlier request."""
    keep: bool = False
    labels: dict[str, str] | None = None


class Purged(View):
    version: str
    freed_bytes: int
    spared_for: tuple[str, ...] = ()
    """The other clusters on the origin that still have the version, for which its files were left."""
    unheard: tuple[str, ...] = ()
    """The sites that have yet to hear of it."""
    uncleared: tuple[str, ...] = ()
    """The mirrors that will delete its files once they answer."""


class MachineState(OpenEnum):
    READY = "ready"
    SILENT = "silent"
    DEAD = "dead"
    CORDONED = "cordoned"
    DRAINING = "draining"


class MachineView(View):
    name: str
    rack: str
    state: MachineState
    gpus: int
    free_gpus: int
    disk_bytes: int
    """The cap on its store."""
    used_bytes: int
    fetched_bytes: int
    """What it has received since its agent started."""
    copies: int
    starts: int
    labels: dict[str, str]
    runtimes: tuple[str, ...]
    set_aside: bool
    """Whether it is passed over because starts keep failing on it, or because its store has failed."""
    wire_bytes: int = 0
    """What `fetched_bytes` took on the link, which is less when weights travel packed."""
    default_runtime: str | None = None
    custody: int = 0
    """How many of its copies are in custody."""
    room_ready: bool = True
    """Whether a fetch would begin at once, since the machine has its reserve."""
    written_bytes: int = 0
    """The bytes of copies and deltas that have reached its disk since its agent started."""
    drain_by: float | None = None
    """The deadline of its drain, in Unix seconds."""
    cordoned_gpus: tuple[int, ...] = ()
    """The device numbers of the GPUs that an operator has taken out of service."""
    set_aside_gpus: tuple[int, ...] = ()
    """Those of the GPUs on which servers kept failing. Neither kind is among `free_gpus`."""
    store_failure: str | None = None
    """The error with which its store answers everything, if it does."""
    site: ItsSite = UNSET


class MachinesBody(Body):
    machines: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=MAX_PAGE_ITEMS)]


class CordonBody(MachinesBody):
    gpus: Annotated[tuple[Gpus, ...], Meta(min_length=1, max_length=MAX_GPUS)] | None = None
    """Only these GPUs of each machine, by their device numbers."""


class DrainBody(MachinesBody):
    within_s: Annotated[float, Meta(ge=0, le=MAX_WITHIN_S)] | None = None
    """A deadline, in seconds from now, by which their servers have gone."""


class CopyView(View):
    """A verified copy of a version on one machine."""

    version: str
    machine: str
    path: str
    pins: tuple[str, ...]
    """The `placed`, `running` and `stopping` starts that use it."""
    synced: bool = True
    """False for a copy that is verified, but would not yet survive a loss of power."""
    kept: bool = False
    """Whether it stays because of `warm` with `keep`."""
    custody: bool = False
    """The fleet relies on it, so it goes only once its bytes are confirmed to be elsewhere."""
    evictable: bool = False
    """It has no lease, and goes at once when its room is needed."""
    part: int | None = None
    """The rank, if the copy is not whole."""
    in_memory: bool = False
    """Its files are in a tmpfs: it is a version in memory, or its room on the disk was not ready."""
    site: ItsSite = UNSET


class VerifyBody(Body):
    """With no `machines`, every machine that holds a copy."""

    machines: Names = ()
    version: Name | None = None


LATE_HEADER = "Weightline-Late"
"""In a call, it lets a long reply begin early. In a reply, it says that the body has the real status."""
LEADING_HEADER = "Weightline-Leading"
"""In a reply: this controller leads a large fleet, so later calls are better sent to another."""
RETRY_HEADER = "Weightline-Retry"
"""On a write: the whole milliseconds since an earlier try of it was sent, whose outcome is unknown."""
PUBLISHING_HEADER = "Weightline-Publishing"
"""On a publisher's first call. It uploads to the origin by itself, so a drill must refuse it before that."""
ORIGIN = "(origin)"
"""Stands in the place of a machine's name, which has no brackets."""


class Verified(View):
    """`reason` is set if the machine could not be asked. `(origin)` and `(mirror NAME)` are listed only
    if they have a problem.
    """

    machine: str
    checked: tuple[str, ...]
    damaged: tuple[str, ...]
    reason: Reason | None


MinReady = Annotated[float, Meta(ge=0, le=86_400)]
Standby = Annotated[int, Meta(ge=0, le=MAX_REPLICAS)]
Canary = Annotated[int, Meta(ge=1, le=MAX_REPLICAS)]


class DeploymentBody(Body):
    """A deployment's whole desired state. The fields that a request for starts also has mean the same."""

    version: Name
    replicas: Annotated[int, Meta(ge=0, le=MAX_REPLICAS)]
    gpus: Gpus | None = None
    runtime: Name | None = None
    params: dict[str, str | int | float] | None = None
    labels: dict[str, str] | None = None
    key: Name | None = None
    max_surge: Count | None = None
    """How many replicas there may be above the count during a roll. The default is a quarter of it."""
    max_unavailable: Count = 0
    """How many replicas there may be below the count during a roll."""
    drain_s: Annotated[float, Meta(ge=0, le=3600)] = 5.0
    """How long a replica gets no new traffic before its SIGTERM or reload."""
    with_versions: dict[str, Name] | None = field(name="with", default=None)
    min_ready_s: MinReady | None = None
    """How long a new replica must serve before an old one goes."""
    canary: Canary | UnsetType | None = UNSET
    """Only this many replicas move to the release. Left out, it stays with its release, and null ends it."""
    machines: Machines | None = None
    same: Same | None = None
    priority: Priority = 0
    preemptible: bool = False
    reload: bool | UnsetType = UNSET
    """Whether the servers get the version through `on_load`. Left out, it stays with its release."""
    standby: Standby | UnsetType = UNSET
    """The most further replicas to keep ready on idle GPUs. Left out, it stays as it is, and begins at 0."""


class DeploymentPatch(Body):
    """What is left out stays, and null gives the default. `params`, `labels` and `with` change by name."""

    version: Name | UnsetType = UNSET
    replicas: Annotated[int, Meta(ge=0, le=MAX_REPLICAS)] | UnsetType = UNSET
    gpus: Gpus | UnsetType | None = UNSET
    runtime: Name | UnsetType | None = UNSET
    params: dict[str, str | int | float | None] | UnsetType | None = UNSET
    labels: dict[str, str | None] | UnsetType | None = UNSET
    key: Name | None = None
    max_surge: Count | UnsetType | None = UNSET
    max_unavailable: Count | UnsetType | None = UNSET
    drain_s: Annotated[float, Meta(ge=0, le=3600)] | UnsetType | None = UNSET
    with_versions: dict[str, Name | None] | UnsetType | None = field(name="with", default=UNSET)
    min_ready_s: MinReady | UnsetType | None = UNSET
    canary: Canary | UnsetType | None = UNSET
    machines: Machines | UnsetType | None = UNSET
    same: Same | UnsetType | None = UNSET
    priority: Priority | UnsetType | None = UNSET
    preemptible: bool | UnsetType | None = UNSET
    reload: bool | UnsetType | None = UNSET
    restart: bool = False
    """Whether to replace every present replica, so that all run their runtime as it now stands."""
    standby: Standby | UnsetType | None = UNSET


class DeploymentView(View):
    """`counts` covers its live starts by state, and `serving` those that should get traffic.

    `up_to_date` counts those that serve as now specified, under the present definition of their runtime.
    `settled` says that the last change is complete. `etag` is the value for If-Match.
    """

    name: str
    version: str
    replicas: int
    gpus: int | None
    runtime: str | None
    params: dict[str, str]
    labels: dict[str, str]
    max_surge: int | None
    max_unavailable: int
    drain_s: float
    counts: dict[str, int]
    up_to_date: int
    halted: bool
    reason: Reason | None
    updated_at: float
    serving: int = 0
    settled: bool = False
    etag: str = ""
    with_versions: dict[str, str] = field(name="with", default_factory=dict)
    notice: str | UnsetType = UNSET
    """Sent in a write's reply if the runtime does not use a name under `with`."""
    min_ready_s: float = 0.0
    canary: int | None = None
    serving_version: str | None = None
    """The good release's while any of that serves, and otherwise that of most replicas. None if none has."""
    previous_version: str | None = None
    """Where `rollback` goes."""
    machines: int = 1
    same: str | None = None
    priority: int = 0
    preemptible: bool = False
    attachments: int = 0
    unconfirmed: int = 0
    """Replicas that served until their machines fell silent."""
    site: ItsSite = UNSET
    reload: bool = False
    reloading: int = 0
    """How many replicas are out of the endpoints for their turn to reload."""
    standby: int = 0
    standing_by: int = 0
    """How many standbys are ready. No other count includes them."""
    standby_reason: Reason | None = None
    """Why it has fewer standbys than `standby`, counting those that are starting."""
    activations: int = 0
    """How often a standby has taken the place of a new replica."""
    saved_s: float = 0.0
    """The time that those standbys had already spent on starting, in all."""
    shared_cache: str | None = None
    """The version that `share-cache` last gave it. Only replicas like the one that made it begin with it."""
    restored: bool = False
    """The catalog was restored, and nobody has set this deployment again."""
    given: dict[str, int | str] = {}
    """The `gpus`, `machines` and `same` that a write has set. They stay when the version changes."""


class ReleaseView(View):
    """`served` says that it came to serve and was not fallen back from. `serving` counts its replicas now."""

    version: str
    gpus: int | None
    runtime: str | None
    params: dict[str, str]
    labels: dict[str, str]
    set_at: float | None
    served: bool
    serving: int
    current: bool
    previous: bool
    """`rollback` goes to it."""
    retired: bool
    """One of its versions is, so it can never be set again."""
    with_versions: dict[str, str] = field(name="with", default_factory=dict)
    machines: int = 1
    same: str | None = None
    site: ItsSite = UNSET


class ScrapeTarget(View):
    """In the form that Prometheus's `http_sd_configs` reads."""

    targets: tuple[str, ...]
    labels: dict[str, str]


class ControllerView(View):
    name: str
    state: str
    api: str


class ClusterView(View):
    """`leader` is null, and `notices` says why, when this controller cannot reach a catalog majority."""

    leader: str | None
    controllers: tuple[ControllerView, ...]
    notices: tuple[str, ...]


class StatusView(ClusterView):
    """Machines and live starts are counted by state."""

    machines: dict[str, int]
    starts: dict[str, int]
    gpus: int
    free_gpus: int
    disk_bytes: int
    used_bytes: int
    versions: int
    copies: int
    deployments: int
    backup_age_s: float | None = None
    """That of the catalog's newest backup at the origin, or null if none is known."""
    cordoned_gpus: int = 0
    set_aside_gpus: int = 0
    failed_stores: int = 0
    risks: tuple[str, ...] = ()
    """What could lose a version, such as having only one store, although nothing is wrong yet."""
