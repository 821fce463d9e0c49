"""Starting keepers, and finding them again. The process table, not the disk, says what is running."""

import asyncio
import fcntl
import marshal
import os
import select
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from weightline.agent import kernel
from weightline.agent.launcher.keeper_record import LaunchSpec, Notes, add_notes, read_record
from weightline.common.light_python import light_python
from weightline.common.threads import in_thread

DIR_VARIABLE = "WEIGHTLINE_AGENT_DIR"
START_VARIABLE = "WEIGHTLINE_START_ID"
_CHARTER_VARIABLE = "WEIGHTLINE_CHARTER_FD"


_KEEPER = light_python("weightline.agent.launcher.keeper", "blake3")


class Keeper:
    """The agent's handle on a keeper. It holds pidfds, so a process id that is reused cannot mislead it."""

    def __init__(self, pid: int, session: int, record: int, wakeups: int) -> None:
        self.session = session
        """A keeper leads a session, which its server's processes inherit."""
        self.notes = Notes()
        self.parent: int | None = None
        """The process from which all the server's processes descend, once it is known."""
        self._handles = [kernel.pidfd_open(pid)]
        """The keeper's first process, and then the server's parent."""
        self._record = record
        self._wakeups = wakeups
        self._stopping = False

    @classmethod
    def find(cls, pid: int, record_number: str) -> "Keeper":
        """One that an earlier agent started. Raises OSError if it has gone."""
        opened: list[int] = []
        try:
            opened.append(os.open(f"/proc/{pid}/fd/{record_number}", os.O_RDWR | os.O_APPEND))
            opened.append(os.open(f"/proc/{pid}/fd/1", os.O_RDONLY | os.O_NONBLOCK))
            return cls(pid, os.getsid(pid), *opened)
        except OSError:
            for descriptor in opened:
                os.close(descriptor)
            raise

    def read(self) -> LaunchSpec | bytes | None:
        record, self.notes = read_record(self._record)
        return record

    def own_session(self) -> int | None:
        """None if the session has emptied, and its number has gone to another process."""
        ended = select.poll()
        ended.register(self._handles[0])
        return None if ended.poll(0) and _session_of(self.session) is not None else self.session

    def tell_next_agent(self, **notes: bool) -> None:
        with suppress(OSError):
            add_notes(self._record, **notes)

    def stop(self) -> None:
        self._stopping = True
        _send(self._handles[-1], signal.SIGTERM)

    def void(self) -> None:
        """Gives up a pin. The record is gone on return, however long the process takes to die."""
        os.ftruncate(self._record, 0)
        _send(self._handles[0], signal.SIGKILL)

    async def follow(self, on_news: Callable[[], None]) -> None:
        """Keeps `notes` current, and returns once the server's parent has ended."""
        watched = [self._wakeups]
        while True:
            self.read()
            if self.notes.parent and not self.parent and not self._attach(self.notes.parent):
                break
            if self.parent and not watched and self.notes.status is None:
                self.notes.killed = True  # Both its processes were, so neither could say so.
            on_news()
            if self.notes.status is not None and not self.notes.parent:
                break
            if await readable(self._handles[-1], *watched) == self._wakeups:
                with suppress(BlockingIOError):
                    watched = watched if os.read(self._wakeups, 4096) else []
            elif self.parent or not read_record(self._record)[1].parent:
                break
        self.read()

    async def close(self) -> None:
        """Lets a keeper whose server has gone exit, and waits for that."""
        _send(self._handles[0], signal.SIGTERM)
        await readable(self._handles[0])
        for descriptor in (*self._handles, self._record, self._wakeups):
            os.close(descriptor)

    def _attach(self, pid: int) -> bool:
        try:
            self._handles.append(kernel.pidfd_open(pid))
            if os.getsid(pid) != self.session:
                os.close(self._handles.pop())
                return False
        except ProcessLookupError:
            return False
        self.parent = pid
        if self._stopping:
            self.stop()
        return True


class NewKeeper(Keeper):
    """A keeper that this agent starts. It runs nothing until it is given a launch spec."""

    def __init__(self, root: Path) -> None:
        ours: list[int] = []
        theirs: list[int] = []
        try:
            ours.append(record := kernel.memfd_create("launch_spec"))
            fcntl.fcntl(record, fcntl.F_SETFL, os.O_APPEND)
            go, self._go = os.pipe()
            ours.append(self._go)
            theirs.append(go)
            wakeups, wake = os.pipe()
            ours.append(wakeups)
            theirs.append(wake)
            self._child = subprocess.Popen(
                [*_KEEPER, str(record)],
                stdin=go,
                stdout=wake,
                # Not the agent's: whoever reads that must see it end when the agent does.
                stderr=subprocess.DEVNULL,
                pass_fds=[record],
                cwd="/",
                env={DIR_VARIABLE: str(root), _CHARTER_VARIABLE: str(record), **_interpreter_needs()},
                start_new_session=True,
            )
            super().__init__(self._child.pid, self._child.pid, record, wakeups)
        except OSError:
            theirs += ours
            raise
        finally:
            for descriptor in theirs:
                os.close(descriptor)

    @property
    def alive(self) -> bool:
        return self._child.poll() is None

    def record(self, content: bytes | dict[str, Any] | None) -> None:
        """A pin, or a launch spec's fields. A crash halfway leaves neither."""
        with open(self._record, "wb", closefd=False) as file:
            file.seek(0)
            file.truncate()
            file.write(marshal.dumps(content) if content else b"")

    def release(self, launch_spec: LaunchSpec | None) -> None:
        """Launches the server, or with None lets the keeper exit. Raises OSError if it has done neither."""
        self.record(vars(launch_spec) if launch_spec else None)
        os.close(self._go)

    async def close(self) -> None:
        await super().close()
        self._child.wait()


async def readable(*descriptors: int) -> int:
    """Waits until one of them can be read, and returns it."""
    loop = asyncio.get_running_loop()
    first: asyncio.Future[int] = loop.create_future()

    def found(descriptor: int) -> None:
        if not first.done():
            first.set_result(descriptor)

    for descriptor in descriptors:
        loop.add_reader(descriptor, found, descriptor)
    try:
        return await first
    finally:
        for descriptor in descriptors:
            loop.remove_reader(descriptor)


class Survivors(NamedTuple):
    """What earlier agents on a directory left running."""

    keepers: dict[int, tuple[int, str]]
    """By session: a process of each keeper, and the number of its memory file."""
    starts: dict[str, str]
    """Every start with a process that still has its environment, and its CUDA_VISIBLE_DEVICES."""


def survivors(root: Path) -> Survivors:
    found = Survivors({}, {})
    for pid in _pids():
        environment = _environment(pid, root)
        if START_VARIABLE in environment:
            found.starts[environment[START_VARIABLE]] = environment.get("CUDA_VISIBLE_DEVICES", "")
        elif _CHARTER_VARIABLE in environment:
            with suppress(ProcessLookupError):
                if (session := os.getsid(pid)) == pid or session not in found.keepers:
                    found.keepers[session] = pid, environment[_CHARTER_VARIABLE]
    return found


def has_servers(root: Path) -> bool:
    """Keepers count too: a start of the `pin` runtime has no other process."""
    found = survivors(root)
    for pid, number in found.keepers.values():
        with suppress(OSError), open(f"/proc/{pid}/fd/{number}", "rb") as file:
            if isinstance(read_record(file.fileno())[0], LaunchSpec):
                return True
    return bool(found.starts)


async def kill_strays(root: Path, start_id: str, session: int | None = None) -> None:
    """For a keeper that was killed outside a PID namespace. Returns once nothing of that start is left."""

    def is_stray(pid: int) -> bool:
        # The session finds workers that have overwritten their environment, as vLLM's do.
        if pid == session or (its_session := _session_of(pid)) is None:
            return False
        return its_session == session or _environment(pid, root).get(START_VARIABLE) == start_id

    def kill() -> bool:
        strays = list(filter(is_stray, _pids()))
        for pid in strays:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return bool(strays)

    delay_s = 0.05
    while await in_thread("kill", kill):
        await asyncio.sleep(delay_s)
        delay_s = min(2 * delay_s, 2.0)


def descendants(pid: int) -> Iterator[int]:
    """Parents first."""
    family = [pid]
    for member in family:
        with suppress(FileNotFoundError, ProcessLookupError):
            for thread in os.listdir(f"/proc/{member}/task"):
                children = list(map(int, _read_proc(member, f"task/{thread}/children").split()))
                family += children
                yield from children


def _send(handle: int, number: signal.Signals) -> None:
    with suppress(ProcessLookupError):
        kernel.pidfd_send_signal(handle, number)


def _pids() -> Iterator[int]:
    return map(int, filter(str.isdigit, os.listdir("/proc")))


def _read_proc(pid: int, name: str) -> bytes:
    try:
        with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
            return file.read()
    except OSError:
        return b""


def _session_of(pid: int) -> int | None:
    """None if the process has ended. A zombie has not, as long as it has other threads."""
    fields = _read_proc(pid, "stat").rpartition(b")")[2].split()
    return None if not fields or (fields[0] in b"ZX" and int(fields[17]) <= 1) else int(fields[3])


def _environment(pid: int, root: Path) -> dict[str, str]:
    """Empty unless an agent on this directory started the process."""
    block = _read_proc(pid, "environ")
    if os.fsencode(f"\0{DIR_VARIABLE}={root}\0") not in b"\0" + block:
        return {}
    return dict(os.fsdecode(entry).partition("=")[::2] for entry in block.split(b"\0"))


def _interpreter_needs() -> dict[str, str]:
    return {name: os.environ[name] for name in ("LD_LIBRARY_PATH", "LANG", "LC_ALL") if name in os.environ}
