"""The memory file that an agent and a keeper share. It holds a pin, or a launch spec and the keeper's notes.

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
    from weightline.agent.launcher.confinement import Bind

LOG, OLDER_LOG, EXIT = ".log", ".older", ".exit="
"""Suffixes of a start's files. The exit marker is empty and so takes no block: the status ends its name."""
CANNOT_LAUNCH = 127
DIR_VARIABLE = "WEIGHTLINE_AGENT_DIR"


class LaunchSpec(SimpleNamespace):
    """Everything that a keeper needs in order to run one server."""

    adoption: bytes
    """For the next agent."""
    command: list[str]
    """Empty for a pin with no server."""
    environment: dict[str, str]
    stdin: bytes
    confinement: "tuple[str, list[str], list[Bind], int] | None"
    """The arguments of `confinement.confine`."""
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
    """What a keeper has said of its server so far. A keeper of release 0.3.0 says nothing."""

    parent: int | None = None
    """The process id of the server's parent, as the agent sees it."""
    ready: bool = False
    """The server has printed its `ready_text`, or has begun to run if it has none."""
    has_served: bool = False
    """An agent has found the server ready. Agents write only this note and the next three."""
    unconfirmed: bool | None = None
    """The disk beneath its copies has yet to be read. An agent of 0.6.0 did not say."""
    unhealthy: bool = False
    """Its latest health check failed."""
    stop_reason: bytes | None = None
    """Why an agent stopped it, if that fails its start."""
    stopped: bool = False
    """The keeper was told to stop the server, by an agent or by the machine's shutdown."""
    status: int | None = None
    """How the server's main process ended. Others may still live."""
    output: bytes = b""
    """The end of its output, once it has ended."""
    killed: bool = False
    """One of the keeper's own processes was killed."""
    write_error: str | None = None
    """The copy failed to reach the disk, so the server never started. An older keeper may have killed it."""


def add_notes(descriptor: int, **notes: object) -> None:
    os.write(descriptor, marshal.dumps(notes))


def read_record(descriptor: int) -> tuple[LaunchSpec | bytes | None, Notes]:
    """Reads a keeper's record, which is plain bytes for a pin.

    Returns None if it is empty or half written.
    """
    content = io.BytesIO(os.pread(descriptor, os.fstat(descriptor).st_size, 0))
    parts: list[Any] = []
    try:
        while True:
            parts.append(marshal.load(content))
    except EOFError:
        first, *notes = parts or [None]
    record = LaunchSpec(**first) if isinstance(first, dict) else first
    return record, Notes(**{name: value for note in notes for name, value in note.items()})
