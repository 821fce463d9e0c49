"""The agent's handles on keepers, both those that it starts and those that it adopts."""

import asyncio
import fcntl
import marshal
import os
import select
import signal
import subprocess
from collections.abc import Callable
from contextlib import suppress
from io import FileIO
from pathlib import Path
from typing import Any

from weightline.agent import kernel
from weightline.agent.launcher import ties
from weightline.agent.launcher.keeper_record import (
    DIR_VARIABLE,
    Key,
    LaunchSpec,
    Notes,
    Reader,
    add_notes,
    read_record,
)
from weightline.agent.launcher.processes import OWNER_VARIABLE, RECORD_VARIABLE, session_of
from weightline.common.light_python import light_python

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
        self._reader = Reader(record)
        self._wakeups = wakeups
        self._stopping = self._killing = self._has_asked = False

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
        record, self.notes = self._reader.read()
        return record

    def own_session(self) -> int | None:
        """None if the session has emptied, and its number has gone to another process."""
        ended = select.poll()
        ended.register(self._handles[0])
        return None if ended.poll(0) and session_of(self.session) is not None else self.session

    def tell_next_agent(self, **notes: bool | bytes | float) -> None:
        with suppress(OSError):
            add_notes(self._record, **notes)

    def sum_up(self) -> None:
        with suppress(OSError):  # The long notes are as good.
            self._reader.sum_up()

    def add_notes(self, **notes: object) -> None:
        add_notes(self._record, **notes)

    def ask(self, **notes: object) -> None:
        """Adds notes that the keeper acts on. One that has yet to launch reads them then. Raises OSError."""
        self.add_notes(**notes)
        self._has_asked = True
        if self.parent:
            _send(self._handles[-1], signal.SIGUSR1)

    def tie(self, key: Key | None) -> tuple[FileIO, bytes]:
        """Returns the tie's file, and the note that undoes the tie. Raises OSError."""
        file, byte = ties.make(self._record)
        self.ask(ties={key: byte})
        return file, marshal.dumps({"ties": {key: 0}})

    def stop(self) -> None:
        self._stopping = True
        _send(self._handles[-1], signal.SIGTERM)
        self.resume()

    def resume(self) -> None:
        """In case somebody has paused the keeper. Its server stays as it is."""
        for handle in self._handles:
            _send(handle, signal.SIGCONT)

    def kill(self) -> None:
        """The kernel ends the server's processes with their parent, even while the log's writer hangs."""
        self._killing = True
        for handle in reversed(self._handles):
            _send(handle, signal.SIGKILL)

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
                self.notes.killed = True  # Both its processes were killed, so neither could note it.
            on_news()
            if self.notes.status is not None and not self.notes.parent:
                break
            if await readable(self._handles[-1], *watched) == self._wakeups:
                with suppress(BlockingIOError):
                    watched = watched if os.read(self._wakeups, 4096) else []
            elif self.parent or not read_record(self._record)[1].parent:
                break
        self.read()

    async def ended(self) -> None:
        await readable(self._handles[0])

    async def close(self) -> None:
        """Lets a keeper whose server has gone exit, and waits for that."""
        _send(self._handles[0], signal.SIGTERM)
        self.resume()
        await self.ended()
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
        if self._has_asked:
            _send(self._handles[-1], signal.SIGUSR1)
        if self._killing:
            self.kill()
        elif self._stopping:
            self.stop()
        return True


class NewKeeper(Keeper):
    """A keeper that this agent starts. It runs nothing until it is given a launch spec."""

    def __init__(self, root: Path, owner: str) -> None:
        marks = {DIR_VARIABLE: str(root), OWNER_VARIABLE: owner}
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
                # It does not inherit the agent's output, whose reader must see the end when the agent exits.
                stderr=subprocess.DEVNULL,
                pass_fds=[record],
                cwd="/",
                env={**marks, RECORD_VARIABLE: str(record), **_interpreter_needs()},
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
        """A pin, or a launch spec's fields. A spec is the longer, so one write puts it in the pin's place."""
        if not content:
            os.ftruncate(self._record, 0)
            return
        # Opened anew, since the descriptor that the keeper shares can only append.
        with open(f"/proc/self/fd/{self._record}", "r+b") as file:
            file.write(marshal.dumps(content))

    def release(self, content: LaunchSpec | bytes | None) -> None:
        """Lets the keeper launch a server, keep a record, or with None exit. Raises OSError if it has not."""
        self.record(vars(content) if isinstance(content, LaunchSpec) else content)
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


def _send(handle: int, number: signal.Signals) -> None:
    with suppress(ProcessLookupError):
        kernel.pidfd_send_signal(handle, number)


def _interpreter_needs() -> dict[str, str]:
    return {name: os.environ[name] for name in ("LD_LIBRARY_PATH", "LANG", "LC_ALL") if name in os.environ}
