"""What can happen to an agent. The answer to a `job` that was since abandoned is ignored."""

from typing import NamedTuple

from weightline.records.base import Data
from weightline.records.guidance import Guidance
from weightline.records.manifests import Manifest
from weightline.records.orders import Orders
from weightline.records.reasons import Reason
from weightline.records.reports import CopyWork
from weightline.records.starts import Start


class Stamp(NamedTuple):
    """Changes whenever a file is written to or replaced through the file system."""

    inode: int
    bytes: int
    modified_ns: int
    changed_ns: int


Stamps = dict[str, Stamp]
"""Of blobs, by digest. A missing blob has no entry."""


class Adoption(Data):
    """A server that an earlier agent process launched, and that still lives."""

    start: Start
    endpoint: str | None
    ready_timeout_s: float
    runtime_digest: str | None = None
    cache_dir: str | None = None


class Booted(Data):
    """The first event."""

    adopted: tuple[Adoption, ...] = ()
    ended: dict[str, Reason] = {}
    """By start id: how earlier servers ended, as far as is known."""
    pins: tuple[Start, ...] = ()
    """As earlier agent processes recorded them. None of these has been launched."""


class Welcomed(Data):
    """A controller has accepted this process, perhaps not for the first time."""

    generation: int
    incarnation: int


class ManifestsArrived(Data):
    manifests: tuple[Manifest, ...]


class VerifyAsked(Data):
    question: int
    version: str | None


class Tick(Data):
    """About twice a second. Progress enters only here, which bounds how often it is reported."""

    fetches: dict[int, CopyWork] = {}
    """By job."""
    read_bytes: dict[int, int] = {}
    """By job: how far each inspection has come."""
    fetched_bytes: int = 0


class Surveyed(Data):
    """Everything under the agent's directory but its logs, by relative path."""

    files: dict[str, Stamp]
    folders: tuple[str, ...]
    manifests: tuple[Manifest, ...]
    """Those in the manifests folder that could be decoded."""


class DiskDone(Data):
    job: int
    stamps: tuple[Stamps, ...] = ()
    """One for each Stat step."""


class DiskFailed(Data):
    """A disk job or a survey failed part-way."""

    message: str
    full: bool = False
    """The file system had no room, which leaves what it holds as good as before."""


class Fetched(Data):
    job: int
    chunk_lists: dict[str, bytes]
    stamps: Stamps
    """Only of blobs that nothing but the fetch wrote to. The others are read again before a pin."""


class FetchFailed(Data):
    job: int
    reason: Reason
    shortfall_bytes: int = 0
    """If the file system itself is full: how much must be freed for this fetch to finish."""


class Inspected(Data):
    job: int
    sound: Stamps
    """The files that hashed right, as they were before the first byte was read."""
    stamps: Stamps
    """Every file of the copy, after the last byte was read."""
    folder_fault: str | None = None
    """Set unless the folder holds the manifest's paths, each linked to its blob, and nothing else."""


class InspectionFailed(Data):
    """For a cause that says nothing about the files, such as a lack of descriptors."""

    job: int
    message: str


class CapRaised(Data):
    cap_bytes: int


class DamageSuspected(Data):
    digest: str


class ServerLaunched(Data):
    start_id: str
    endpoint: str | None
    ready_timeout_s: float
    runtime_digest: str | None = None
    cache_dir: str | None = None


class ServerReady(Data):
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


Event = (
    Booted
    | Welcomed
    | ManifestsArrived
    | Orders
    | Guidance
    | VerifyAsked
    | Tick
    | Surveyed
    | DiskDone
    | DiskFailed
    | Fetched
    | FetchFailed
    | Inspected
    | InspectionFailed
    | CapRaised
    | DamageSuspected
    | ServerLaunched
    | ServerReady
    | ServerTrouble
    | ServerExited
)
