"""The memory file that an agent and a keeper share. It holds a pin, or a launch spec and the notes on it.

Everything in it is stored with marshal. Keepers outlive upgrades, so its parts only ever gain fields.
"""

import io
import marshal
import os
from types import SimpleNamespace

from weightline.agent import kernel

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from weightline.agent.launcher.checksum import Entry

LOG, OLDER_LOG, EXIT = ".log", ".older", ".exit="
"""Suffixes of a start's files. The exit marker is empty and so takes no block: the status ends its name."""
REASON = ".reason"
"""The suffix of the file in which an agent leaves the note `stop_reason` before the keeper exits."""
PIN_BOOK = b"pins"
"""The record of a keeper whose notes are a `PinBook`."""
CANNOT_LAUNCH = 127
_SPARE_BYTES = 1 << 20
DIR_VARIABLE = "WEIGHTLINE_AGENT_DIR"
SHARED_MEMORY = "/dev/shm"
SERVER_HOME = f"{SHARED_MEMORY}/weightline"
"""Where a server finds its folders on every machine."""
SCRATCH, MODELS, OWN_CACHE, HUB = (f"{SERVER_HOME}/{name}" for name in ("scratch", "models", "cache", "hub"))

Bind = tuple[tuple[str, ...], str, bool]
"""A folder of the machine, where the server sees it, and whether the server may write to it.

The folder is at the first of the paths that exists, since a staged copy may be committed at any moment.
"""
Mount = tuple[str, str]
"""A copy's name under MODELS, and its folder on the machine."""
Key = tuple[str, str, int]
"""A load's name, version and serial. The name of the server's own weights is empty."""
Call = dict[str, "Any"]
"""One run of a hook, as `ServerHooks.call` gives it."""


class Stage:
    """How far a keeper has taken a load. STAGED, LOADED and GONE are also the goals."""

    STAGED, LOADING, LOADED, UNLOADING, GONE = "staged", "loading", "loaded", "unloading", "gone"
    SWAPPING, FREEING = "swapping", "freeing"
    """It waits for the server to let go: of the weights that this load replaces, or of its own copy."""
    UNGIVEN = "ungiven"
    """It is gone, because its copy could not be mounted."""
    BROKEN = "broken"
    """Nobody knows what the server has, so it gets no further hook."""


class Request(SimpleNamespace):
    """What an agent last asked for a load."""

    turn: int
    goal: str
    copy: Mount
    unwritten: "tuple[str, list[Entry]] | None" = None
    """Where the copy lies and its files, if its write-back has not ended. The server gets a private one."""
    load: "Call | None" = None
    unload: "Call | None" = None
    failure: bytes = b"null"
    """The `Reason` why an agent has taken it back, for the next agent."""
    has_served: bool = False
    """An agent has found the server ready after this reload."""
    awaits_head: bool = False
    hub: "dict[str, str] | None" = None
    """The copy's entries, if the server has a Hugging Face cache."""


class Progress:
    def __init__(self, stage: str, failure: str | None, is_overdue: bool) -> None:
        self.stage, self.failure = stage, failure
        self.is_overdue = is_overdue
        """The server should have let go by now."""


class Exposure(SimpleNamespace):
    """What a server's root is made from."""

    store: str
    own: list[str]
    """What else the nodes on this machine keep."""
    secrets: list[str]
    """No folder above one of these, the store or what the nodes keep is shown whole."""
    binds: list[Bind]
    scratch_bytes: int
    named: list[str]
    """The runtime's own words, in which no start has had a say."""
    expose: list[str]
    has_daemon: bool
    home: str = ""
    """The agent's HOME."""
    kernels: "tuple[str, tuple[str, ...]]" = "", ()
    """The server's cache folder, and those of KERNELS that lie in it."""
    hub: "dict[str, str] | None" = None
    """The first entries of its Hugging Face cache, if it has one."""
    cards: "list[str] | None" = None
    """The devices of its own GPUs. None if it has some, and the agent cannot tell which they are."""
    program: str = ""
    """The first word of its command."""
    mounted: "tuple[str, ...]" = ()
    """What a daemon mounts for its container, besides its copies and its cache."""


class LaunchSpec(SimpleNamespace):
    """Everything that a keeper needs in order to run one server."""

    adoption: bytes
    """For the next agent."""
    command: list[str]
    """An agent of release 0.6.0 leaves it empty for a pin with no server."""
    environment: dict[str, str]
    stdin: bytes
    exposure: "dict[str, Any] | None" = None
    """The fields of its `Exposure`, unless it is not confined."""
    holds_direct_reads: bool = False
    """For as long as the notes say `must_hold`."""
    refuses_loop_rings: bool = False
    """An event loop's io_uring fails instead of being held."""
    main_copy: Mount | None = None
    """None for a prestarted process, which gets all its copies with its first load."""
    further_copies: tuple[Mount, ...] = ()
    hub: "list[dict[str, str]] | None" = None
    """The entries of those copies in its Hugging Face cache, the main one first."""
    has_hooks: bool = False
    has_posts: bool = False
    """Some of its hooks are HTTP calls."""
    summary_mark: bytes = b""
    """Random bytes, which stand before each summary of the notes."""
    ready_text: bytes
    stop_grace_s: float
    files: str
    """The path of its log and exit marker, less the suffix."""
    log_bytes: int
    stale_files: list[str]
    """Old logs that must be deleted before this one has room."""
    needs_clean_up: bool
    """The keeper stays after the server has gone, until an agent has cleaned up after it."""
    private_copy: "tuple[str, str, list[Entry]] | None" = None
    """The arguments of `PrivateCopy`, if the main version's write-back has not ended."""


class Notes(SimpleNamespace):
    """What a keeper has said of its server so far, and what agents have."""

    parent: int | None = None
    """The process id of the server's parent, as the agent sees it."""
    ready: bool = False
    """The server has printed its `ready_text`, or has begun to run if it has none."""
    has_served: bool = False
    """An agent has found the server ready. Agents write only this note and the next ten."""
    unconfirmed: bool | None = None
    """The disk beneath its copies has yet to be read. An agent of 0.6.0 did not say."""
    unhealthy: bool = False
    """Its latest health check failed."""
    stop_reason: bytes | None = None
    """Why an agent stopped it, if that fails its start."""
    start_up_s: float | None = None
    """How long a prestarted process took until it could be given weights."""
    launched: bytes | None = None
    """For a prestarted process: what takes the place of its `adoption` from its first load on."""
    reloads: tuple[str, ...] = ()
    """The first two versions that it or another server has reloaded on its cache. They may have written."""
    requests: "dict[Key, dict[str, Any]]"
    """The fields of each load's `Request`."""
    unread: dict[Key, bool]
    """The loads beneath whose copies the disk has yet to be read."""
    pauses: dict[Key | None, bool]
    """The server stands still while any of these loads is unread. None stands for its launch's copies."""
    ties: dict[Key | None, int]
    """The byte of each one's tie, or 0 once that is undone. Otherwise its end adds the pause."""
    progress: dict[Key, tuple[str, str | None, bool]]
    """The arguments of each load's `Progress`. An agent deletes it along with the request."""
    skipped: dict[str, Key]
    """By name, the latest load whose POST was left out because the server did not listen."""
    awaits_head: bool = False
    """The server takes no POST, so its keeper waits for rank 0 to return from the hook."""
    serves: str | None = None
    """The copy that the latest `on_load` has left the server with."""
    freed: str | None = None
    """The name of the folder whose private copy was the latest to leave memory."""
    doubted: tuple[str, float] | None = None
    """The name of a folder whose private copy stays since the disk gave other bytes, and which try it was."""
    has_ring: bool = False
    """The server has asked for an io_uring, through which it could open any later copy unseen."""
    reads_wait: bool = False
    """A direct read of the server's is being held."""
    pins: "dict[str, tuple[bytes, bool, bool] | None]"
    """The entries of a pin book, by start. Agents write these too."""
    wish: bytes = b"null"
    is_draining: bool = False
    role: bytes = b"{}"
    attached: dict[str, bytes]
    """What was asked of its deployment and of its attachments. Only agents write and read these."""
    stopped: bool = False
    """The keeper was told to stop the server, by an agent or by the machine's shutdown."""
    status: int | None = None
    """How the server's main process ended. Others may still live."""
    output: bytes = b""
    """The end of its output, once it has ended."""
    killed: bool = False
    """One of the keeper's own processes was killed."""
    view: str = ""
    """What the server sees of the machine besides the system, and why."""
    never_ran: bool = False
    """Its program could not be run, so no daemon has been asked for anything."""
    write_error: str | None = None
    """The copy failed to reach the disk, so the server never started."""

    def __init__(self) -> None:
        super().__init__(
            requests={}, unread={}, pauses={}, ties={}, progress={}, skipped={}, pins={}, attached={}
        )

    @property
    def must_hold(self) -> bool:
        return self.unconfirmed is not False or bool(self.unread)

    @property
    def is_paused(self) -> bool:
        return any(map(self.is_unread, self.pauses))

    @property
    def is_held(self) -> bool:
        return self.is_paused or (self.reads_wait and self.must_hold)

    def is_unread(self, key: Key | None) -> bool:
        return key in self.unread if key else bool(self.unconfirmed)

    def stage_of(self, key: Key) -> str | None:
        return self.progress[key][0] if key in self.progress else None


def add_notes(descriptor: int, **notes: object) -> None:
    os.write(descriptor, marshal.dumps(notes))


class Reader:
    """Follows a record, and reads each note on a launch only once, since a long-lived server gets many."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._record: LaunchSpec | bytes | None = None
        self._offset = self._notes_at = 0
        self._sum_up_at = _SPARE_BYTES
        self._notes = Notes()

    def read(self) -> tuple[LaunchSpec | bytes | None, Notes]:
        """The record is plain bytes for a pin, and None if it is empty or half written."""
        if not isinstance(self._record, LaunchSpec):  # Nothing else is sure to stay as it is.
            self._record, self._offset, self._notes_at, self._notes = None, 0, 0, Notes()
        while (begun_at := self._offset) < (size := os.fstat(self._descriptor).st_size):
            end = _seek(self._descriptor, begun_at, os.SEEK_HOLE, size)
            content = io.BytesIO(os.pread(self._descriptor, end - begun_at, begun_at))
            if end != _seek(self._descriptor, begun_at, os.SEEK_HOLE, size):
                continue  # Some of it was freed during the read.
            try:
                while True:
                    self._take(marshal.load(content))
                    self._offset = begun_at + content.tell()
                    self._notes_at = self._notes_at or self._offset
            except EOFError:
                if end == size:
                    break
            except ValueError:
                pass  # Zeros, at the edge of a hole.
            rest_at = self._offset if end == size else _seek(self._descriptor, end, os.SEEK_DATA, size)
            self._take_summary(rest_at, size)
        return self._record, self._notes

    def sum_up(self) -> None:
        """Once the notes are mostly outdated, adds a summary and frees their memory. Raises OSError."""
        if isinstance(self._record, LaunchSpec) and self._offset >= self._sum_up_at:
            summary = self._record.summary_mark + marshal.dumps((self._offset, vars(self._notes)))
            add_notes(self._descriptor, summary=summary)
            kernel.punch_hole(self._descriptor, self._notes_at, self._offset - self._notes_at)
            self._sum_up_at = self._offset + 3 * len(summary) + _SPARE_BYTES

    def _take_summary(self, offset: int, size: int) -> None:
        rest = os.pread(self._descriptor, size - offset, offset)
        mark = self._record.summary_mark if isinstance(self._record, LaunchSpec) else b""
        if size == os.fstat(self._descriptor).st_size:  # Or else a later summary may have freed this one.
            self._offset, fields = marshal.loads(rest[rest.rindex(mark) + len(mark) :])
            vars(self._notes).update(fields)

    def _take(self, part: "Any") -> None:
        if self._record is None:
            self._record = LaunchSpec(**part) if isinstance(part, dict) else part
            return
        part.pop("summary", None)
        for name, value in part.items():
            if isinstance(value, dict):
                (entries := vars(self._notes).setdefault(name, {})).update(value)
                for key in (key for key, entry in value.items() if entry is None):
                    del entries[key]
            else:
                setattr(self._notes, name, value)


def _seek(descriptor: int, offset: int, what: int, size: int) -> int:
    try:
        return min(size, os.lseek(descriptor, offset, what))
    except OSError:
        return size  # The record has just been emptied.


def read_record(descriptor: int) -> tuple[LaunchSpec | bytes | None, Notes]:
    return Reader(descriptor).read()
