"""What an agent says of its present state. Each report replaces the last, so none has to arrive."""

from enum import StrEnum

from weightline.records.attachments import Attachment
from weightline.records.base import Data, Stamp
from weightline.records.crossings import Flow
from weightline.records.custody import CustodyReport
from weightline.records.deployments import Wish
from weightline.records.loads import MAIN, Load, Prestart, Step
from weightline.records.plans import FetchDetail
from weightline.records.reasons import Reason
from weightline.records.starts import IN_SERVICE, Member, Owner, Role, StartSpec


class Phase(StrEnum):
    WAITING = "waiting"
    FETCHING = "fetching"
    VERIFYING = "verifying"
    PINNED = "pinned"
    STARTING = "starting"
    READY = "ready"
    STOPPING = "stopping"
    EXITED = "exited"
    """Its processes are gone, or were never launched and never will be. Pin and GPUs are free."""
    REJECTED = "rejected"
    """This machine cannot serve the attempt, which was never pinned or has been unpinned."""


UP = frozenset({Phase.STARTING, Phase.READY})
"""Launched, and not yet on its way out."""
ALIVE = UP | {Phase.STOPPING}


class Meeting(Data):
    """Where the other members of a group reach this one."""

    host: str
    port: int = 0
    """Only rank 0 sets one aside."""


class Holding(Data):
    """One attempt of one start, as the agent sees it."""

    start_id: str
    attempt: int
    spec: StartSpec
    """After a reload, it names the version that was loaded."""
    gpus: tuple[int, ...]
    phase: Phase
    endpoint: str | None = None
    model_dir: str | None = None
    reason: Reason | None = None
    deployment: str | None = None
    owner: Owner | None = None
    cache_dir: str | None = None
    runtime_digest: str | None = None
    """Of the runtime's definition when its server was launched. Release 0.3.0 recorded none."""
    unchecked: bool = False
    """Its server is ready, but the first health check since then has yet to end."""
    member: Member | None = None
    """As launched, so that a catalog that has lost the group can adopt it."""
    meeting: Meeting | None = None
    """Of a member that is pinned."""
    loads: tuple[Load, ...] = ()
    """They all end with the server."""
    prestart: Prestart | None = None
    """It changes no `phase`: the start is still `PINNED` until it is placed."""
    deployment_id: Stamp = ()
    attachments: tuple[Attachment, ...] = ()
    """What was asked of its loads, where the orders show that the catalog has lost that."""
    request: str = ""
    was_draining: bool = False
    """Earlier orders had begun its drain, and the present ones show that the catalog has lost that."""
    role: Role = IN_SERVICE
    """The latest that any orders have given it."""
    ports: dict[str, int] = {}

    @property
    def is_reloading(self) -> bool:
        return any(load.name == MAIN and load.step is Step.LOADING for load in self.loads)


class CopyWork(Data):
    """A fetch or re-read under way, shared by every start of that version."""

    version: str
    phase: Phase
    done_bytes: int
    total_bytes: int
    bytes_per_s: float = 0.0
    reason: Reason | None = None
    """Why it is not advancing."""
    detail: FetchDetail | None = None
    proof_bytes: int = 0
    """It grows while the origin's files of a copy that has to make room are being read."""
    shares: "tuple[CopyWork, ...]" = ()
    """For a part: the fetch of each of its shares. The sums above include them, but `detail` does not.

    For a copy that is being rebuilt, also the fetches of its deltas.
    """
    base: str = ""
    """The copy from which it is being rebuilt."""
    falls_back: bool = False
    """It was advised to rebuild, and needs whole chunks all the same."""
    head_start: bool = False
    """It has begun in the free space, and the rest of its room is still in doubt."""

    @property
    def eta_s(self) -> float | None:
        return round((self.total_bytes - self.done_bytes) / self.bytes_per_s, 1) if self.bytes_per_s else None


class Report(Data, tag="report"):
    machine: str
    incarnation: int
    sequence: int
    generation: int
    revision: int
    """Of the newest orders that it reflects."""
    holdings: tuple[Holding, ...] = ()
    work: tuple[CopyWork, ...] = ()
    resident: tuple[str, ...] = ()
    """Copies whose hashed pages are still in memory, so that a pin needs no re-read, however old they are."""
    caches: tuple[tuple[str, str], ...] = ()
    """The runtime and version of each `{cache_dir}` that a server has filled here.

    One that later releases may inherit is also listed under the version's name with no tag.
    """
    used_bytes: int = 0
    fetched_bytes: int = 0
    """Received since this agent process began."""
    wire_bytes: int = 0
    written_bytes: int = 0
    """What `fetched_bytes` took on the link."""
    read_bytes_per_s: float = 0.0
    """How fast its re-reads have been."""
    slow_disk: bool = False
    """Its disk has lately been so slow that starts should go elsewhere if they can."""
    origin_refuses: bool = False
    """Its last try to read the origin failed. It tries again every few seconds, with or without a fetch."""
    lost_at_origin: tuple[str, ...] = ()
    """Copies that it was about to evict, and kept because the origin lacks their files."""
    lost_files: tuple[str, ...] = ()
    """The SHA-256s that it has lately found missing or wrong at the origin, in a fetch or in a look."""
    remains: tuple[str, ...] | None = None
    """Versions of which it may have good files but no listed copy. A controller of 0.8.0 refuses None."""
    protected: tuple[str, ...] = ()
    """The copies that it was last told never to evict, so that every controller knows the leader's choice."""
    roomless: tuple[str, ...] = ()
    """The UIDs of the Pods that wait here, and whose last start failed for lack of disk room."""
    awaiting_repair: tuple[str, ...] = ()
    """The same for those whose last start failed because other Pods still use a damaged copy."""
    wrong_bytes: tuple[str, ...] = ()
    """The versions that its Pods use although their copies are known to differ from their manifests."""
    custody: CustodyReport | None = None
    """None from an agent of level 2."""
    flows: tuple[Flow, ...] = ()
    """What has crossed the site's border here since this agent process began."""
    wishes: tuple[Wish, ...] = ()
    """Those of its servers' deployments from before a restore, until the orders show that they were heard."""


class Presence(StrEnum):
    HEARD = "heard"
    UNKNOWN = "unknown"
    """Its controller has stopped relaying, or it is between controllers."""
    SILENT = "silent"
