"""The memory file that an agent and a keeper share. It holds a pin, or a launch spec and the notes on it.

Everything in it is stored with marshal. Keepers outlive upgrades, so its parts only ever gain fields.
"""

import io
import marshal
import os
from types import SimpleNamespace

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from weightline.agent.launcher.checksum import Entry

LOG, OLDER_LOG, EXIT = ".log", ".older", ".exit="
"""Suffixes of a start's files. The exit marker is empty and so takes no block: the status ends its name."""
PIN_BOOK = b"pins"
"""The record of a keeper whose notes are a `PinBook`."""
CANNOT_LAUNCH = 127
DIR_VARIABLE = "WEIGHTLINE_AGENT_DIR"
SHARED_MEMORY = "/dev/shm"
SERVER_HOME = f"{SHARED_MEMORY}/weightline"
"""Where a server finds its folders on every machine."""
SCRATCH, MODELS = f"{SERVER_HOME}/scratch", f"{SERVER_HOME}/models"

Bind = tuple[tuple[str, ...], str, bool]
"""A folder of the machine, where the server sees it, and whether the server may write to it.

The folder is at the first of the paths that exists, since a staged copy may be committed at any moment.
"""


class Exposure(SimpleNamespace):
    """What a server's root is made from."""

    store: str
    own: list[str]
    """What else the nodes on this machine keep. It is covered wherever it lies in a folder that is shown."""
    secrets: list[str]
    """What others may replace at any time. No folder that holds one is shown whole."""
    binds: list[Bind]
    scratch_bytes: int
    named: list[str]
    """The runtime's own words, in which no start has had a say."""
    expose: list[str]
    has_daemon: bool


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
    confinement: "tuple[str, list[str], list[Bind], int] | None" = None
    """What an agent of release 0.6.0 gives instead: the store, hidden paths, binds and scratch limit."""
    holds_direct_reads: bool = False
    """Until the note `unconfirmed` is False."""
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
    """An agent has found the server ready. Agents write only this note and the next four."""
    unconfirmed: bool | None = None
    """The disk beneath its copies has yet to be read. An agent of 0.6.0 did not say."""
    unhealthy: bool = False
    """Its latest health check failed."""
    stop_reason: bytes | None = None
    """Why an agent stopped it, if that fails its start."""
    requests: dict[str, tuple[int, str, bool]]
    """By a copy's name under MODELS: a serial number, its folder, and whether it is to be there."""
    answers: dict[str, tuple[int, str | None]]
    """By the same name: the last request that is done with, and why it failed if it did."""
    reads_wait: bool = False
    """A direct read of the server's has been held."""
    pins: "dict[str, tuple[bytes, bool, bool] | None]"
    """The entries of a pin book, by start. Agents write these too."""
    stopped: bool = False
    """The keeper was told to stop the server, by an agent or by the machine's shutdown."""
    status: int | None = None
    """How the server's main process ended. Others may still live."""
    output: bytes = b""
    """The end of its output, once it has ended."""
    killed: bool = False
    """One of the keeper's own processes was killed."""
    write_error: str | None = None
    """The copy failed to reach the disk, so the server never started."""


def add_notes(descriptor: int, **notes: object) -> None:
    os.write(descriptor, marshal.dumps(notes))


class Reader:
    """Follows a record, and reads each note on a launch only once, since a long-lived server gets many."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._record: LaunchSpec | bytes | None = None
        self._offset = 0
        self._notes = Notes()

    def read(self) -> tuple[LaunchSpec | bytes | None, Notes]:
        """The record is plain bytes for a pin, and None if it is empty or half written."""
        if not isinstance(self._record, LaunchSpec):  # Nothing else is sure to stay as it is.
            self._record, self._offset, self._notes = None, 0, Notes(requests={}, answers={}, pins={})
        begun_at, size = self._offset, os.fstat(self._descriptor).st_size
        content = io.BytesIO(os.pread(self._descriptor, max(0, size - begun_at), begun_at))
        try:
            while True:
                self._take(marshal.load(content))
                self._offset = begun_at + content.tell()
        except EOFError:
            return self._record, self._notes

    def _take(self, part: "Any") -> None:
        if self._record is None:
            self._record = LaunchSpec(**part) if isinstance(part, dict) else part
            return
        for name, value in part.items():
            if isinstance(value, dict):
                vars(self._notes).setdefault(name, {}).update(value)
            else:
                setattr(self._notes, name, value)


def read_record(descriptor: int) -> tuple[LaunchSpec | bytes | None, Notes]:
    return Reader(descriptor).read()
