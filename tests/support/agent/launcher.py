"""An agent's launcher by itself: real keepers and servers, and the list of events that they cause."""

import asyncio
import sys
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import psutil
import tomli_w
from msgspec import convert

from tests.support.processes import all_processes
from weightline.agent.launcher.keeper_record import MODELS
from weightline.agent.launcher.launch_specs import LaunchSpecBuilder
from weightline.agent.launcher.runtimes import RuntimesWatcher
from weightline.agent.launcher.servers import Servers
from weightline.common.chunks import digest_of, hash_chunks
from weightline.common.config import AgentConfig, OriginAccess
from weightline.policy.agent import actions, events, layout
from weightline.policy.agent.hub_layout import hub_entries
from weightline.records.loads import Goal, Load, Step, Wanted
from weightline.records.machines import copy_folder
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.reasons import WeightlineError
from weightline.records.starts import Start, StartSpec, State

PATIENCE_S = 60.0
T = TypeVar("T")


class Launcher:
    """It launches a prepared start, and stops a server on fatal trouble, as the state machine does."""

    def __init__(self, home: Path, tasks: asyncio.TaskGroup, **settings: Any) -> None:
        self.root = home / "store"
        self.events: list[events.Event] = []
        self.mirrors: list[OriginAccess] = []
        self.hub_sources: dict[str, str] = {}
        self._starts: dict[str, Start] = {}
        self._unconfirmed: set[str] = set()
        self._staged: dict[str, Manifest] = {}
        (self.root / layout.LOGS).mkdir(parents=True, exist_ok=True)
        table = {
            "name": "m0",
            "dir": str(self.root),
            "credentials": str(home / "credentials"),
            "controllers": ["127.0.0.1:1"],
            "rack": "r0",
            "gpus": 8,
            "disk_bytes": 10**9,
            "peer_address": "127.0.0.1:2",
            "host": "127.0.0.1",
            "origin": {"url": "http://127.0.0.1:3"},
        }
        config = convert(table | settings, AgentConfig)
        builder, watcher = (
            LaunchSpecBuilder(config, self.root, None, lambda: self.mirrors),
            RuntimesWatcher(str(home / "runtimes.toml")),
        )
        self.servers = Servers(
            config,
            self.root,
            builder,
            watcher,
            tasks,
            self._hear,
            hub_entries=lambda copy: hub_entries(copy, self.hub_sources),
        )

    def add_copy(self, version: str, **files: str) -> Path:
        folder = self.root / layout.copy_path(version)
        folder.mkdir(parents=True, exist_ok=True)
        for name, text in files.items():
            (folder / name).write_text(text)
        return folder

    def stage_copy(self, version: str, **files: str) -> None:
        """As a fetch leaves it, before the write-back."""
        (staged := self.root / layout.staged_path(version)).parent.mkdir(exist_ok=True)
        self.add_copy(version, **files).rename(staged)
        digests = {name: digest_of(hash_chunks(text.encode(), 4096)) for name, text in files.items()}
        entries = (FileEntry(name, len(files[name]), "", 4096, digest) for name, digest in digests.items())
        self._staged[version] = Manifest(1, version, tuple(entries))

    def commit_copy(self, version: str) -> None:
        del self._staged[version]
        (self.root / layout.staged_path(version)).rename(self.root / layout.copy_path(version))

    def launch(
        self,
        runtime: str,
        version: str = "m:1",
        gpus: tuple[int, ...] = (),
        deployment: str | None = None,
        unconfirmed: bool = False,
        cache_from: str | None = None,
        **spec: Any,
    ) -> str:
        name = f"s-{time.time_ns():x}"
        if version not in self._staged:
            self.add_copy(version)
        wanted = StartSpec(version, len(gpus), runtime, **spec)
        start = Start(
            name, wanted, State.PLACED, 0.0, gpus=gpus, deployment=deployment, cache_from=cache_from
        )
        if unconfirmed:
            self._unconfirmed.add(name)
        self.prepare(start)
        return name

    def prepare(self, start: Start) -> None:
        self._starts[start.name] = start
        self.servers.prepare_launch(start)

    async def run(self, runtime: str, *arguments: Any, **options: Any) -> str:
        """Launches a server, and waits until it is ready."""
        start = self.launch(runtime, *arguments, **options)
        await until(lambda: self.seen(start, events.ServerReady) or self.seen(start, events.ServerExited))
        assert not self.seen(start, events.ServerExited)
        return start

    async def stop(self, start: str) -> None:
        while not self.seen(start, events.LaunchPrepared) and start in self._starts:
            await asyncio.sleep(0)
        self.servers.stop(start)
        await self.next(start, events.ServerExited)

    async def move(self, start: str, wanted: Wanted, unconfirmed: bool = False) -> Load | None:
        staged = self._staged.get(wanted.version)
        self.servers.move_load(actions.MoveLoad(start, wanted, unconfirmed, None, bool(staged)), staged)
        return await self.moved(start, wanted)

    async def moved(self, start: str, wanted: Wanted) -> Load | None:
        """Waits until the load has reached its goal or failed. None if the server ends first."""

        def reached() -> Load | None:
            loads = (event.load for event in self.seen(start, events.LoadMoved))
            return next(
                (x for x in loads if x.key == wanted.key and x.step in (wanted.goal, Step.GONE)), None
            )

        await until(lambda: reached() or self.seen(start, events.ServerExited))
        return reached()

    async def attach(self, start: str, version: str, serial: int = 1) -> str:
        """Returns where the server sees the copy."""
        if reason := (await self.move(start, Wanted(copy_folder(version), version, serial))).reason:
            raise WeightlineError.of(reason)
        return f"{MODELS}/{copy_folder(version)}"

    async def detach(self, start: str, version: str, serial: int = 1) -> None:
        await self.move(start, Wanted(copy_folder(version), version, serial, Goal.GONE))

    def seen(self, start: str, kind: type[T]) -> list[T]:
        return [event for event in self.events if isinstance(event, kind) and event.start_id == start]

    async def next(self, start: str, kind: type[T]) -> T:
        return (await until(lambda: self.seen(start, kind)))[0]

    def trouble(self, start: str) -> str:
        """The message of its present trouble."""
        reasons = [event.reason for event in self.seen(start, events.ServerTrouble)]
        return reasons[-1].message if reasons and reasons[-1] else ""

    async def output(self, start: str) -> str:
        return await self.servers.logs.read(start, 10_000)

    def server(self, start: str) -> psutil.Process:
        found = marked("WEIGHTLINE_START_ID", start)
        return next(process for process in found if process.parent() not in found)

    def _hear(self, event: events.Event) -> None:
        self.events.append(event)
        if isinstance(event, events.LaunchPrepared) and event.failure:
            self.servers.discard(event.start_id)
            self.events.append(events.ServerExited(event.start_id, event.failure))
        elif isinstance(event, events.LaunchPrepared):
            start = self._starts[event.start_id]
            staged = self._staged.get(start.spec.version)
            manifest = staged or Manifest(1, start.spec.version, ())
            self.servers.launch(start, manifest, bool(staged), start.name in self._unconfirmed)
        if getattr(event, "fatal", False):
            self.servers.stop(event.start_id)


class _Crash(Exception):
    pass


@asynccontextmanager
async def launcher(home: Path, runtimes: dict[str, Any], **settings: Any) -> AsyncIterator[Launcher]:
    """Its servers outlive it, as they outlive an agent."""
    (home / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": runtimes}))
    try:
        async with asyncio.TaskGroup() as tasks:
            made = Launcher(home, tasks, **settings)
            await made.servers.boot()
            yield made
            raise _Crash
    except* _Crash:
        pass


def marked(variable: str, value: object) -> list[psutil.Process]:
    everyone = all_processes("environ")
    return [process for process in everyone if (process.info["environ"] or {}).get(variable) == str(value)]


def kill_servers(home: Path) -> None:
    for process in marked("WEIGHTLINE_AGENT_DIR", home / "store"):
        with suppress(psutil.NoSuchProcess):
            process.kill()


async def until(probe: Callable[[], T]) -> T:
    async with asyncio.timeout(PATIENCE_S):
        while not (result := probe()):
            await asyncio.sleep(0.01)
    return result


def web(folder: Path, host: str = "{host}", **settings: object) -> dict[str, object]:
    command = [sys.executable, "-m", "http.server", "-b", host, "-d", str(folder), "{port}"]
    return {"command": command, "ready": {"http": "/health"}, **settings}


def is_gone(process: psutil.Process) -> bool:
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True
