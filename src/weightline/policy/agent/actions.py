"""What an agent's shell is asked to do. Paths are relative to the agent's directory.

The shell's duty: perform each `StoreAction` only after all earlier ones have finished, and after a
`DiskFailed`, skip every `DiskJob`, `BeginFetch` and `Offer` up to the next `Survey`. That is why space that
one action frees may be promised to the next. All other actions take effect at once.
"""

from weightline.records.base import Data
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.plans import FetchPlan
from weightline.records.reasons import Reason
from weightline.records.starts import Start


class Write(Data):
    path: str
    content: bytes


class MakeFolder(Data):
    path: str


class Link(Data):
    existing: str
    path: str


class Rename(Data):
    existing: str
    path: str
    missing_ok: bool = False


class Remove(Data):
    """A file or a whole folder, if it is there."""

    path: str


class Sync(Data):
    """Makes these files' contents, and these folders' entries, survive a loss of power."""

    paths: tuple[str, ...]


class Stat(Data):
    """One of a pair in a job. The second leaves out blobs that another program may have written since."""

    digests: tuple[str, ...]


Step = Write | MakeFolder | Link | Rename | Remove | Sync | Stat


class DiskJob(Data):
    """Steps in order. Answered by DiskDone or DiskFailed."""

    job: int
    steps: tuple[Step, ...]


class Survey(Data):
    """Answered by Surveyed or DiskFailed."""


class BeginFetch(Data):
    """Fills these blobs, keeping the chunks that are right. Answered later by Fetched or FetchFailed."""

    job: int
    manifest: Manifest
    digests: tuple[str, ...]
    plan: FetchPlan | None
    urgent: bool


class EndFetch(Data):
    """Follows every BeginFetch. Once it has finished, that fetch writes nothing more."""

    job: int


class Offer(Data):
    """Lets peers read these blobs."""

    files: tuple[FileEntry, ...]


class Withdraw(Data):
    digests: tuple[str, ...]


StoreAction = DiskJob | Survey | BeginFetch | EndFetch | Offer | Withdraw


class SteerFetch(Data):
    """May overtake its BeginFetch, whose plan it then replaces."""

    job: int
    plan: FetchPlan | None
    urgent: bool


class Inspect(Data):
    """Hashes `digests`, then stamps all the copy's files. Answered by Inspected or InspectionFailed."""

    job: int
    manifest: Manifest
    digests: tuple[str, ...]
    from_disk: bool = False
    """Do not trust the page cache."""
    gently: bool = False
    """Nobody waits for it: leave the disk and the page cache to others."""


class CancelInspection(Data):
    job: int


class PrepareServer(Data):
    """A launch is likely: do what can be done without running the server. Ends with Launch or Discard."""

    start: Start


class RecordPin(Data):
    """Comes before the report of the pin. `start.incarnation` is this agent's.

    A later agent must find the record, in Booted, only if neither Launch nor Discard has followed.
    """

    start: Start


class DiscardServer(Data):
    start_id: str


class Launch(Data):
    """Answered by ServerLaunched, perhaps ServerReady, and in the end always ServerExited.

    The server must be found again, as an Adoption, by an agent that starts while it lives.
    """

    start: Start


class StopServer(Data):
    start_id: str


class AnswerVerify(Data):
    question: int
    checked: tuple[str, ...]
    damaged: tuple[str, ...]
    refusal: Reason | None = None


class Note(Data):
    """For the agent's log."""

    text: str
    alarming: bool = False


Action = (
    StoreAction
    | SteerFetch
    | Inspect
    | CancelInspection
    | PrepareServer
    | RecordPin
    | DiscardServer
    | Launch
    | StopServer
    | AnswerVerify
    | Note
)


class Agenda:
    """Collects the actions that one event causes, and numbers jobs."""

    def __init__(self) -> None:
        self._actions: list[Action] = []
        self._last_job = 0

    def add(self, action: Action) -> None:
        self._actions.append(action)

    def new_job(self) -> int:
        self._last_job += 1
        return self._last_job

    def on_disk(self, steps: list[Step]) -> int:
        job = self.new_job()
        self.add(DiskJob(job, tuple(steps)))
        return job

    def take(self) -> list[Action]:
        actions, self._actions = self._actions, []
        return actions
