"""What an agent's shell is asked to do. Paths are relative to the agent's directory.

The shell performs each `StoreAction` only after all earlier ones have finished, so space that one frees may
be promised to the next. A fetch or a flush only begins in its turn, and then runs beside the others. After a
job that `frees` space has failed, the shell skips every job up to the next `ScanDisk`. All other actions take
effect at once.
"""

from weightline.policy.agent.events import PodPin
from weightline.records.attachments import Attachment
from weightline.records.base import Data
from weightline.records.deadlines import Deadline
from weightline.records.deployments import Wish
from weightline.records.loads import LoadKey, Wanted
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.plans import FetchPlan, Recipe
from weightline.records.reasons import Reason
from weightline.records.starts import Owner, Role, Start, StartSpec


class Write(Data):
    path: str
    content: bytes


class MakeFolder(Data):
    """Leaves a folder that everyone can read, in place of anything else that was there."""

    path: str


class MakeInMemory(Data):
    """Leaves a link to an empty folder in memory. It fails unless there is room for so many bytes."""

    path: str
    bytes: int


class FreeMemory(Data):
    """Deletes the folder in memory to which a link of this name led. A `Remove` takes only the link."""

    name: str


class Prune(Data):
    """Removes for good everything inside a folder, if it is there, except these files and these folders."""

    path: str
    files: frozenset[str]
    folders: frozenset[str]


class Link(Data):
    """Makes `path` a hard link to `existing`. It fails if anything is there."""

    existing: str
    path: str


class RemoveSpare(Data):
    """Removes a file for good. It fails if that may be right while `twin` is neither the same nor right."""

    path: str
    twin: str
    file: FileEntry


class OwnFile(Data):
    """Leaves a file with one link, which is safe to write. It keeps up to `bytes` of what was there."""

    path: str
    bytes: int


class Rename(Data):
    existing: str
    path: str
    optional: bool = False
    """Carry on if it is missing or cannot be renamed."""


class MoveFiles(Data):
    """Moves the files of a folder, if it is there, to the same places in another, and then removes it."""

    existing: str
    path: str


class Remove(Data):
    """Removes a file or a whole folder, if it is there."""

    path: str


class Touch(Data):
    """Sets a file's modification time to the present, if that can be done."""

    path: str


class Sync(Data):
    """Makes the entries of these folders survive a loss of power."""

    paths: tuple[str, ...]


Step = (
    Write
    | MakeFolder
    | MakeInMemory
    | FreeMemory
    | Prune
    | Link
    | RemoveSpare
    | OwnFile
    | Rename
    | MoveFiles
    | Remove
    | Touch
    | Sync
)


class DiskJob(Data):
    """Steps in order. Answered by DiskDone or Failed."""

    job: int
    steps: tuple[Step, ...]
    watched: tuple[str, ...] = ()
    """Files whose links the steps change, and whose stamps are therefore wanted from before and after."""
    folder: str | None = None
    """The staged folder that it works on, if any."""
    frees: bool = False


class ScanDisk(Data):
    """Lists the whole store. Answered by DiskScanned or Failed."""

    job: int


class Source(Data):
    """A whole, verified file on this machine."""

    file: FileEntry
    paths: tuple[str, ...]
    """To be tried in order, since a staged folder may be committed at any moment."""


class BeginFetch(Data):
    """Fills files in a staged folder, keeping the chunks that are right. Answered by Fetched or Failed."""

    job: int
    manifest: Manifest
    folder: str
    files: tuple[FileEntry, ...]
    local: tuple[Source, ...]
    """Files with the same bytes, to copy from before anything is downloaded."""
    plan: FetchPlan | None
    urgent: bool
    mappings: dict[str, int] = {}
    """By path in the copy: the numbers of the files to keep in memory."""
    recipe: Recipe | None = None
    """The files that it reads are on offer."""
    short_bytes: int = 0
    """Until GiveRoom, so many of the files' bytes have no room on the disk."""


class GiveRoom(Data):
    """The removals before it have made all the room that a fetch needs."""

    job: int


class BeginFlush(Data):
    """Makes a staged copy survive a loss of power. Answered by Flushed or Failed."""

    job: int
    folder: str
    files: tuple[FileEntry, ...]
    records: tuple[str, ...]
    """The other files and the folders that belong to it."""
    read_back: bool = False
    """Hash the disk's bytes afterwards, since a failed write may have been reported to another process."""


class EndJob(Data):
    """Ends a fetch or a flush, and follows every one. Once it has finished, that job touches no file."""

    job: int


class Offer(Data):
    """Lets peers read these files. It replaces any earlier offer of the same digest."""

    sources: tuple[Source, ...]


class Withdraw(Data):
    digests: tuple[str, ...]


class Expect(Data):
    """Has peers wait for these files, which are about to be rebuilt. It replaces the last."""

    digests: frozenset[str]


class Unmap(Data):
    """Lets go of files that were kept in memory or leased. It comes before they are deleted or repaired."""

    numbers: tuple[int, ...]
    uncache: bool = False
    """Also drop their pages from the page cache."""


class LockPages(Data):
    """Locks the pages of these resident files in memory. Answered by PagesLocked, and perhaps LocksLost."""

    job: int
    numbers: tuple[int, ...]


class UnlockPages(Data):
    """Follows every LockPages, which outlasts Unmap. It comes before the files are deleted."""

    job: int


class CallOffConfirmation(Data):
    """Has a ConfirmElsewhere answered at once."""

    version: str


class ConfirmElsewhere(Data):
    """Asks whether the origin has a version's files.

    Answered by any number of Confirming, and in the end always by LookedElsewhere.
    """

    version: str
    manifest: Manifest | None
    ahead: bool = False
    """It is for the reserve, and no start waits for it."""
    only_look: bool = False
    """It is enough that the files are there, so no large one is read."""
    alone: bool = False
    """The disk cannot wait for a controller to say which files of a purged version are needed."""
    doubted: tuple[str, ...] = ()
    """The SHA-256s of its files that this machine has lately found damaged in a store."""
    is_shared: bool = False
    """Another custodian may read its copy sooner, so a download gives way to fetches."""


StoreAction = (
    DiskJob
    | ScanDisk
    | BeginFetch
    | GiveRoom
    | BeginFlush
    | EndJob
    | Offer
    | Withdraw
    | Expect
    | Unmap
    | UnlockPages
)


class SteerFetch(Data):
    """Updates a fetch's plan and priority. It may overtake its BeginFetch, whose plan it then replaces."""

    job: int
    plan: FetchPlan | None
    urgent: bool


class ReadBack(Data):
    """From now on, a fetch writes these files past the page cache, and reads each chunk back."""

    job: int
    leases: dict[str, int]
    """By path in the copy: the numbers under which an Inspect finds what was read back."""
    always: bool
    """Otherwise only if the copy is larger than the memory that the machine has to spare."""


class Inspect(Data):
    """Hashes `files`, then stamps every file of the copies. Answered by Inspected or InspectionFailed."""

    job: int
    copies: dict[str, Manifest]
    """By folder."""
    files: dict[str, FileEntry]
    """By path."""
    mappings: dict[str, int] = {}
    """The numbers of those to keep in memory. What has provably stayed there since its hash is not read."""
    from_disk: bool = False
    """Do not trust the page cache."""
    gently: bool = False
    """Nobody waits for it: leave the disk and the cores to others."""
    disk_age_s: float | None = None
    """With `from_disk`: leave out the blocks that others have read from there since so long ago."""
    leases: dict[str, int] = {}
    """The numbers of those to keep a lease on. What was hashed under an unbroken one is not read."""
    counts_writes: bool = False
    """With `disk_age_s`: also leave out those that a fetch has written since. They have no finite age."""


class CancelInspection(Data):
    job: int


class PrepareServer(Data):
    """A launch is likely: do what can be done without running the server. Launch or DiscardServer follows."""

    start: Start


class RecordPin(Data):
    """Records a pin with a keeper, before the pin is reported. `start.incarnation` is this agent's.

    A later agent must find the record, in Booted, only if neither Launch nor DiscardServer has followed.
    """

    start: Start


class PrepareLaunch(Data):
    """Does all that a launch may have to wait for, so that nothing comes between the last check and Launch.

    Answered by LaunchPrepared, unless DiscardServer comes first.
    """

    start: Start


class DiscardServer(Data):
    start_id: str


class Launch(Data):
    """Launches a server. Answered by ServerLaunched, perhaps ServerReady, and in the end always ServerExited.

    The server must be found again, as an Adoption, by an agent that starts while it lives.
    """

    start: Start
    unconfirmed: bool = False
    """The disk beneath its copies has yet to be read. Its direct reads should be held until ReleaseReads."""


class ReleaseReads(Data):
    """The disk beneath an unconfirmed launch has been found right. A later agent must learn that too."""

    start_id: str
    load: LoadKey | None = None
    """If it is this load's copy, and not those of the launch."""


class TieServer(Data):
    """Has a server's keeper pause it if the lock `job` ends before the ReleaseReads with the same fields."""

    start_id: str
    load: LoadKey | None
    job: int


class PauseServer(Data):
    """Makes a server stand still until the ReleaseReads with the same fields, whichever agent sends that."""

    start_id: str
    load: LoadKey | None = None


class MoveLoad(Data):
    """Has a server's keeper take a load to a goal. Answered by LoadMoved, unless the server ends first.

    An agent that starts while the server lives must find the load, until ForgetLoad.
    """

    start_id: str
    wanted: Wanted
    unconfirmed: bool = False
    """As for a Launch."""
    failure: Reason | None = None
    """Why it is to go, although it is wanted."""
    is_unwritten: bool = False
    """Its copy's write-back has not ended."""


class FollowHead(Data):
    """The load no longer `awaits_head`."""

    start_id: str
    load: LoadKey


class ForgetLoad(Data):
    start_id: str
    load: LoadKey


class NoteWishes(Data):
    """An agent that starts while the server lives must find these."""

    start_id: str
    wish: Wish | None
    attached: dict[str, Attachment | None]
    """Those that have changed, by the name that the server knows. None is for one that has gone."""
    is_draining: bool = False
    role: Role = Role()


class BeginPrestart(Data):
    """Begins a start's process with no weights. It takes the place of PrepareLaunch.

    Answered by Prestarted, perhaps, and in the end always by PrestartEnded, unless Launch comes first.
    """

    start: Start


class EndPrestart(Data):
    start_id: str


class StopServer(Data):
    start_id: str
    reason: Reason | None = None
    """Why its start fails, unless it was told to stop."""


class KillServer(Data):
    """Follows StopServer for a standby, or if the server cannot be given its whole `stop_grace`."""

    start_id: str
    is_standby: bool = False


class AnnounceLeave(Data):
    deadline: Deadline
    """In seconds from now."""


class ClaimStart(Data):
    """Asks the leader for a Pod's start on this machine. Answered by Orders, or by ClaimRefused."""

    owner: Owner
    spec: StartSpec


class SavePodPin(Data):
    """Replaces the Pod's pin file, or with None removes it. The file is not synced."""

    uid: str
    pin: PodPin | None


class AnswerVolume(Data):
    """Answers the CSI driver. Without a refusal, the copy is verified and pinned, and may be mounted."""

    target: str
    refusal: Reason | None = None


class ScanMounts(Data):
    """Looks for the copies that any process has mounted. Answered by MountsScanned."""

    job: int


PodAction = ClaimStart | SavePodPin | AnswerVolume | ScanMounts


class AnswerVerify(Data):
    question: int
    checked: tuple[str, ...]
    damaged: tuple[str, ...]
    refusal: Reason | None = None


class Note(Data):
    """A line for the agent's log."""

    text: str
    alarming: bool = False


Action = (
    StoreAction
    | ConfirmElsewhere
    | CallOffConfirmation
    | SteerFetch
    | ReadBack
    | Inspect
    | CancelInspection
    | LockPages
    | PrepareServer
    | RecordPin
    | PrepareLaunch
    | DiscardServer
    | Launch
    | ReleaseReads
    | TieServer
    | PauseServer
    | MoveLoad
    | FollowHead
    | ForgetLoad
    | NoteWishes
    | BeginPrestart
    | EndPrestart
    | StopServer
    | KillServer
    | AnnounceLeave
    | PodAction
    | AnswerVerify
    | Note
)


class ActionQueue:
    """Collects the actions that one event causes, and numbers jobs."""

    def __init__(self) -> None:
        self._actions: list[Action] = []
        self._last_job = 0

    def add(self, action: Action) -> None:
        self._actions.append(action)

    def new_job(self) -> int:
        self._last_job += 1
        return self._last_job

    def on_disk(
        self, steps: list[Step], watched: tuple[str, ...] = (), folder: str | None = None, frees: bool = False
    ) -> int:
        job = self.new_job()
        self.add(DiskJob(job, tuple(steps), watched, folder, frees))
        return job

    def take(self) -> list[Action]:
        actions, self._actions = self._actions, []
        return actions
