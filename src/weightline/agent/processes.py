"""Starting keepers, and finding them again. The process table, not the disk, says what is running."""

import asyncio
import marshal
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import suppress
from importlib.util import find_spec
from pathlib import Path
from typing import Any

from weightline.agent import kernel
from weightline.agent.keeper import Charter, read_record
from weightline.protocol.threads import in_thread

DIR_VARIABLE = "WEIGHTLINE_AGENT_DIR"
START_VARIABLE = "WEIGHTLINE_START_ID"
_CHARTER_VARIABLE = "WEIGHTLINE_CHARTER_FD"


def light_python(module: str, *packages: str) -> list[str]:
    """Runs the module's `main` without site set-up, which would take longer than all the rest."""
    specs = filter(None, map(find_spec, ("weightline", *packages)))
    folders = [str(Path(spec.origin or "").parents[1]) for spec in specs]
    return [sys.executable, "-ISc", f"import sys; sys.path += {folders!r}; import {module} as m; m.main()"]


_KEEPER = light_python("weightline.agent.keeper")


class Process:
    """A handle that cannot come to mean another process when the id is reused."""

    def __init__(self, pid: int) -> None:
        self._handle: int | None = kernel.pidfd_open(pid)

    def send(self, number: signal.Signals) -> None:
        if self._handle is not None:
            with suppress(ProcessLookupError):
                kernel.pidfd_send_signal(self._handle, number)

    async def ended(self) -> None:
        if self._handle is not None:
            await readable(self._handle)
            os.close(self._handle)
            self._handle = None


class PinKeeper(Process):
    """Its agent died between the pin and the launch."""

    def __init__(self, pid: int, record_path: str, pin: bytes) -> None:
        super().__init__(pid)
        self.pin = pin
        self._record = open(record_path, "r+b", buffering=0)  # noqa: SIM115

    def void(self) -> None:
        """The record is gone on return, however long the process takes to die."""
        with self._record as file:
            file.truncate()
        self.send(signal.SIGKILL)


class NewKeeper(Process):
    """Starts at once, and runs nothing until it is given a charter."""

    def __init__(self, root: Path) -> None:
        self._record = open(kernel.memfd_create("charter"), "wb")  # noqa: SIM115
        descriptor = str(self._record.fileno())
        (go, self._go), (self.ready_pipe, ready) = os.pipe(), os.pipe()
        try:
            self._child = subprocess.Popen(
                [*_KEEPER, descriptor],
                stdin=go,
                stdout=ready,
                # Not the agent's: whoever reads that must see it end when the agent does.
                stderr=subprocess.DEVNULL,
                pass_fds=[int(descriptor)],
                cwd="/",
                env={DIR_VARIABLE: str(root), _CHARTER_VARIABLE: descriptor, **_interpreter_needs()},
                start_new_session=True,
            )
        except OSError:
            self.release(None)
            os.close(self.ready_pipe)
            raise
        finally:
            os.close(go)
            os.close(ready)
        super().__init__(self._child.pid)

    @property
    def alive(self) -> bool:
        return self._child.poll() is None

    def record(self, content: bytes | dict[str, Any] | None) -> None:
        """A pin, or a charter's fields. A crash halfway leaves neither."""
        self._record.seek(0)
        self._record.truncate()
        self._record.write(marshal.dumps(content) if content else b"")
        self._record.flush()

    def release(self, charter: Charter | None) -> None:
        """Launches the server, or with None lets the keeper exit."""
        try:
            with self._record:
                self.record(vars(charter) if charter else None)
        finally:
            os.close(self._go)

    async def ended(self) -> None:
        await super().ended()
        self._child.wait()


async def readable(descriptor: int) -> None:
    loop, event = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, event.set)
    try:
        await event.wait()
    finally:
        loop.remove_reader(descriptor)


def survivors(root: Path) -> tuple[list[tuple[Process, Charter]], list[PinKeeper], set[str]]:
    """The keepers of earlier agents on this directory, and the ids of all starts with a process left."""
    keepers, pins, starts = [], [], set()
    for pid, environment in _marked(root):
        if START_VARIABLE in environment:
            starts.add(environment[START_VARIABLE])
        elif _CHARTER_VARIABLE in environment:
            with suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                path = f"/proc/{pid}/fd/{environment[_CHARTER_VARIABLE]}"
                match read_record(path):
                    # Until its exec, a keeper's child looks the same, but leads no session.
                    case Charter() as charter if os.getsid(pid) == pid:
                        keepers.append((Process(pid), charter))
                    case bytes(pin):
                        pins.append(PinKeeper(pid, path, pin))
    return keepers, pins, starts


def has_servers(root: Path) -> bool:
    """Keepers count too: a start of the `pin` runtime has no other process."""
    keepers, _, starts = survivors(root)
    return bool(keepers or starts)


async def kill_strays(root: Path, start_id: str) -> None:
    """For when a keeper was itself killed. Returns once no process of that start is left."""

    def kill() -> bool:
        strays = [pid for pid, environment in _marked(root) if environment.get(START_VARIABLE) == start_id]
        for pid in strays:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return bool(strays)

    while await in_thread("kill", kill):
        await asyncio.sleep(0.05)


def _marked(root: Path) -> Iterator[tuple[int, dict[str, str]]]:
    mark = os.fsencode(f"\0{DIR_VARIABLE}={root}\0")
    for name in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{name}/environ", "rb", buffering=0) as file:
                block = file.read()
        except OSError:
            continue
        if mark in b"\0" + block:
            yield int(name), dict(os.fsdecode(entry).partition("=")[::2] for entry in block.split(b"\0"))


def _interpreter_needs() -> dict[str, str]:
    return {name: os.environ[name] for name in ("LD_LIBRARY_PATH", "LANG", "LC_ALL") if name in os.environ}
