"""What can happen to an agent. The answer to a `job` that was since abandoned is ignored."""

from enum import IntEnum, auto
from math import inf
from typing import NamedTuple

from weightline.policy.footprint import BLOCK_BYTES, Room
from weightline.records.attachments import Attachment
from weightline.records.base import Data
from weightline.records.crossings import Flow
from weightline.records.deadlines import Deadline
from weightline.records.deployments import Wish
from weightline.records.guidance import Guidance
from weightline.records.loads import Load, Step, Wanted
from weightline.records.manifests import Manifest
from weightline.records.orders import Orders
from weightline.records.reasons import Reason
from weightline.records.reports import CopyWork, Meeting
from weightline.records.starts import Owner, Role, Start, StartSpec


class Stamp(NamedTuple):
    """A file's metadata, which changes whenever it is written to or replaced through the file system."""

    inode: int
    bytes: int
    modified_ns: int
    changed_ns: int
    links: int


Stamps = dict[str, Stamp]
"""By path under the agent's directory. A missing file has no entry."""


class Loading(IntEnum):
    """How a server gets at its files, which decides what is checked first. Later ones ask for more."""

    EARLY = auto()
    """Through the page cache, under a keeper that can give it a private copy in memory."""
    CACHED = auto()
    DIRECT = auto()
    """By direct I/O, so a proof about the pages in memory does not cover what it reads."""


class Reading(Data):
    """How a server reads. It is settled when its process begins, whatever becomes of its runtime."""

    loading: Loading = Loading.CACHED
    can_shield: bool = False
    """It does not read past the page cache before ReleaseReads, and its keeper can pause it."""
    checks_itself: bool = False
    """It hashes every byte that it reads."""


class RuntimesLoaded(Data):
    readings: dict[str | None, Reading]
    """By the runtime's name. None stands for the default."""
    prestarting: frozenset[str | None] = frozenset()


class CachesFound(Data):
    caches: tuple[tuple[str, str], ...]
    """The runtime and version of each `{cache_dir}` that has something in it."""


class FoundLoad(Data):
    asked: Wanted
    """As in the last MoveLoad."""
    step: Step
    reason: Reason | None = None
    unconfirmed: bool = False


class Adoption(Data):
    """A server that an earlier agent process launched, and that still lives."""

    start: Start
    endpoint: str | None
    ready_timeout_s: float
    runtime_digest: str | None = None
    cache_dir: str | None = None
    trouble: Reason | None = None
    unconfirmed: bool = False
    """It was launched so, and no ReleaseReads has followed."""
    loads: tuple[FoundLoad, ...] = ()
    """Oldest first."""
    reading: Reading = Reading()
    wish: Wish | None = None
    attached: tuple[Attachment, ...] = ()
    is_draining: bool = False
    role: Role = Role()
    """These four are what NoteWishes has left."""
    ports: dict[str, int] = {}


class Booted(Data):
    """The first event."""

    adopted: tuple[Adoption, ...] = ()
    ended: dict[str, Reason] = {}
    """By start id: how earlier servers ended, as far as is known."""
    pins: tuple[Start, ...] = ()
    """As earlier agent processes recorded them. None of these has been launched."""
    prestarted: tuple[Start, ...] = ()
    """As in each BeginPrestart whose process still lives, and has had no Launch."""


class KeptBefore(Data):
    """The copies that an earlier agent was last told never to evict."""

    versions: tuple[str, ...]


class DeadlineFound(Data):
    """From `weightline leave`, or from the orders of an earlier agent."""

    deadline: Deadline
    was_ordered: bool = False


class Welcomed(Data):
    """A controller has accepted this process, perhaps not for the first time."""

    generation: int
    incarnation: int


class ManifestsArrived(Data):
    manifests: tuple[Manifest, ...]


class VerifyAsked(Data):
    question: int
    version: str | None
    vouch_for: str | None = None
    """The identity of the saved files, if another copy will be given up on the strength of the answer."""


class Tick(Data):
    """Comes about twice a second. Progress enters only here, which bounds how often it is reported."""

    fetches: dict[int, CopyWork] = {}
    """By job."""
    done_bytes: dict[int, int] = {}
    """By job: how far each inspection and each flush has come."""
    fetched_bytes: int = 0
    disk_delay_s: float = 0.0
    """The longest that one small disk operation which is under way has been seen to wait for the disk."""
    shortage: str | None = None
    """What disk work is waiting for, if the system is short of something such as descriptors."""
    wire_bytes: int = 0
    """What `fetched_bytes` took on the link."""
    orders_age_s: float = inf
    """How long ago a controller that follows the catalog last showed that it had no newer orders."""
    disk_is_idle: bool = False
    """Disk work has lately been seen to wait for the agent's own processor time, and not for the disk."""
    memory_is_short: bool = False
    """The machine needs the pages that are locked."""
    flows: tuple[Flow, ...] = ()
    found_bytes: dict[int, int] = {}
    """By job: how much of each fetch's progress was in its files already."""
    origin_refuses: bool = False


class DiskScanned(Data):
    """Everything under the agent's directory but its logs."""

    job: int
    files: Stamps
    folders: tuple[str, ...]
    manifests: tuple[Manifest, ...]
    """Those in the manifests folder that could be decoded."""
    in_memory: frozenset[str] = frozenset()
    """The names of the folders in memory. A link to one counts as that folder, which a reboot has emptied."""
    unit_bytes: int = BLOCK_BYTES


class StoreReplaced(Data):
    """The directory is not as surveyed: it was emptied, a disk was mounted on it, or its drive died."""


class DiskDone(Data):
    job: int
    before: Stamps = {}
    after: Stamps = {}
    """The watched files' stamps, except of those that another program may have written meanwhile."""


class Fetched(Data):
    job: int
    stamps: Stamps = {}
    """The stamps of the files that nothing but the fetch wrote to."""
    spare_memory_bytes: int = 0
    """The machine's available memory, if so much is still to be written back that a pin should not wait."""
    resident: tuple[int, ...] = ()
    """The numbers of the files whose pages are proven. The others are read before a pin."""
    downloaded: bool = False
    """Not all of it could be made from this machine's own files."""
    read_back: tuple[int, ...] = ()
    """The numbers from ReadBack that now have a lease."""


class Flushed(Data):
    job: int


class Failed(Data):
    """A survey, a disk job, a fetch or a flush failed part-way."""

    job: int
    reason: Reason
    """Its code is NO_DISK_SPACE if the file system was full in any way."""
    available: Room | None = None
    """If it was full: what the file system has free, plus what the job's staged folder already takes."""


class Inspected(Data):
    job: int
    sound: Stamps
    """The files that hashed right, as they were before the first byte was read."""
    stamps: Stamps
    """Every file of the copies, after the last byte was read."""
    folder_faults: dict[str, str] = {}
    """By version, for each folder that holds more or less than its manifest says."""
    free: Room | None = None
    """What the file system has free, if it says."""
    read_bytes: int = 0
    unmappable: tuple[str, ...] = ()
    """The files that were to be kept in memory, if the kernel or the file system does not allow it."""
    shadowed: tuple[str, ...] = ()
    """The files that were to be read from the disk, and of which only the cached pages could be."""
    disk_ages: dict[str, float] = {}
    """By path: every block has come from the disk, at most so long before the order. With `from_disk`, 0."""
    carried: tuple[str, ...] = ()
    """The files of which it took any part from an earlier read under their leases."""


class MemoryLost(Data):
    """These mapped files, by their numbers, have been opened for writing or have largely left memory."""

    numbers: tuple[int, ...]
    holed: tuple[int, ...] = ()
    """These have lost only a few pages, as when the kernel compacts its memory."""


class PagesLocked(Data):
    job: int
    numbers: tuple[int, ...]
    """The files of which every page is locked, and is one that was hashed."""


class LocksLost(Data):
    """The pages that these jobs locked are no longer safe, as when the mapper has died."""

    jobs: tuple[int, ...]


class InspectionFailed(Data):
    """An inspection failed for a cause that says nothing about the files, such as a killed worker."""

    job: int
    message: str


class CapChanged(Data):
    cap_bytes: int


class ForeignFilesMeasured(Data):
    """What the files take that others keep in the directory, outside the agent's folders."""

    bytes: int


class DamageSuspected(Data):
    digest: str


class StoreLacked(Data):
    """A fetch found this file lost or wrong in a store, and turned to another."""

    sha256: str


class Confirming(Data):
    """A ConfirmElsewhere is still under way."""

    version: str
    read_bytes: int = 0
    """It grows while the origin is being read."""
    ranges: int = 0
    """How many have been read right at the origin. A later try does not repeat them."""
    awaits_controller: bool = False
    """The origin has not been asked yet."""
    is_hashed: bool = False
    """The own origin hashes it, in one queue with all other versions."""


class LookedElsewhere(Data):
    """With none of `lost`, `problem` and `called_off`, the copy may be given up."""

    version: str
    lost: tuple[str, ...] = ()
    """The SHA-256s that the origin lacks."""
    problem: str | None = None
    """Why it could not be found out."""
    saved: Manifest | None = None
    """The catalog's, if the question had none."""
    called_off: bool = False
    """It says nothing."""
    age_s: float = 0.0
    """Every file has been seen within this time."""


class MeetingChosen(Data):
    """Answers the RecordPin of a group's member."""

    start_id: str
    attempt: int
    outcome: Meeting | Reason


class LaunchPrepared(Data):
    start_id: str
    failure: Reason | None = None


class ServerLaunched(Data):
    start_id: str
    endpoint: str | None
    ready_timeout_s: float
    runtime_digest: str | None = None
    cache_dir: str | None = None
    reading: Reading = Reading()
    ports: dict[str, int] = {}


class ReadsWaiting(Data):
    """A server stands still until ReleaseReads."""

    start_id: str


class RingMade(Data):
    """A server or a prestarted process can now read past the page cache in a way that cannot be held."""

    start_id: str


class PrivateCopyFreed(Data):
    """A server has let go of the private copy that it was given before a write-back."""

    start_id: str
    folder: str


class LoadMoved(Data):
    start_id: str
    load: Load
    is_freeing: bool = False
    """Its hook has ended, and the keeper turns to other loads until the server has let go of the copy."""


class Prestarted(Data):
    """The process can take `on_load`."""

    start_id: str
    took_s: float
    reading: Reading = Reading()


class PrestartEnded(Data):
    """The process and all its descendants are gone, or it could not be begun."""

    start_id: str
    reason: Reason


class ServerReady(Data):
    start_id: str
    unchecked: bool = False
    """Its first health check is still to come, and ServerChecked follows that."""


class ServerChecked(Data):
    start_id: str


class ServerTrouble(Data):
    """What is wrong with a live server, such as a failing probe, or None once nothing is."""

    start_id: str
    reason: Reason | None
    fatal: bool = False
    """The server is to be stopped, and its start fails with this reason."""


class ServerExited(Data):
    """The server and all its descendants are gone, or it could not be launched."""

    start_id: str
    reason: Reason


class PodPin(Data):
    """What a pin file holds."""

    start: Start
    targets: tuple[str, ...]
    """The paths at which the kubelet has asked for the Pod's volumes, and has not given them back."""


class PodsFound(Data):
    """The Pods' pins that an earlier agent left. It comes before Booted, on a machine that serves Pods."""

    pins: tuple[PodPin, ...]
    mounted: frozenset[str]
    deleted: frozenset[str] = frozenset()
    """The versions whose folders were deleted from this store while they were mounted."""
    unmounted: frozenset[str] = frozenset()
    """The targets at which nothing is mounted, as after a reboot."""


class VolumeAsked(Data):
    """The kubelet wants one of a Pod's volumes. `spec` has the versions of them all."""

    target: str
    owner: Owner
    spec: StartSpec
    direct_io: bool = False


class VolumeMounted(Data):
    target: str


class ContainerStarting(Data):
    """A container of the Pod that has this target mounted is about to start. Answered by AnswerVolume."""

    target: str
    direct_io: bool = False
    request: str = ""
    """The same each time that this is asked for one container. Without it, each asking counts as new."""


class MountStrayed(Data):
    """The target shows another folder than the store's copy, so no check covers it."""

    target: str


class CopyMissed(Data):
    """A moment ago, a Pod's folder was not in the store, or the disk beneath a private copy was wrong."""

    version: str


class WrongBytesServed(Data):
    """A server has a wrong file in a folder of this version that is no longer the store's."""

    version: str
    path: str


class MountsDeleted(Data):
    """These targets show none of the store's folders, and those of these versions were deleted in use."""

    targets: frozenset[str]
    versions: frozenset[str]


class VolumeReleased(Data):
    """The kubelet has unmounted one of a Pod's volumes. A container may still have it."""

    target: str


class MountsScanned(Data):
    job: int
    versions: frozenset[str]
    """Those whose copy some process on the machine has mounted."""


class ClaimRefused(Data):
    uid: str
    reason: Reason


PodEvent = (
    PodsFound
    | VolumeAsked
    | VolumeMounted
    | ContainerStarting
    | MountStrayed
    | MountsDeleted
    | VolumeReleased
    | MountsScanned
    | ClaimRefused
)

Event = (
    Booted
    | KeptBefore
    | DeadlineFound
    | Welcomed
    | ManifestsArrived
    | Orders
    | Guidance
    | VerifyAsked
    | Tick
    | DiskScanned
    | DiskDone
    | StoreReplaced
    | Fetched
    | Flushed
    | Failed
    | Inspected
    | InspectionFailed
    | MemoryLost
    | PagesLocked
    | LocksLost
    | RuntimesLoaded
    | CachesFound
    | CapChanged
    | ForeignFilesMeasured
    | DamageSuspected
    | StoreLacked
    | CopyMissed
    | WrongBytesServed
    | Confirming
    | LookedElsewhere
    | MeetingChosen
    | LaunchPrepared
    | ServerLaunched
    | ReadsWaiting
    | RingMade
    | PrivateCopyFreed
    | LoadMoved
    | Prestarted
    | PrestartEnded
    | ServerReady
    | ServerChecked
    | ServerTrouble
    | ServerExited
    | PodEvent
)
