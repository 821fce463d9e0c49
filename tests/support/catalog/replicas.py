"""Replicas with real etcd processes, whose supervisors share the test's event loop."""

import asyncio
import random
import shutil
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import TypeVar

import pytest
from msgspec import msgpack

from weightline.catalog import operations
from weightline.catalog.catalog import Catalog
from weightline.common.config import ControllerConfig, MemberConfig, OriginAccess
from weightline.etcd.client import UnavailableError
from weightline.etcd.gossip import ReplicaNews
from weightline.etcd.supervisor.replica import Replica, allow_bootstrap
from weightline.etcd.supervisor.upkeep import Limits
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.records.catalog import Change, Fence
from weightline.records.demand import Demand
from weightline.records.reasons import WeightlineError

T = TypeVar("T")

PATIENCE_S = 60


async def until(condition: Callable[[], object], timeout_s: float = PATIENCE_S) -> None:
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.01)


async def retried(call: Callable[[], Awaitable[T]]) -> T:
    """As every caller of the catalog must."""
    async with asyncio.timeout(PATIENCE_S):
        while True:
            with suppress(UnavailableError):
                return await call()
            await asyncio.sleep(0.02)


def note(name: str) -> Demand:
    return Demand(name, 0.0, {})


class Replicas:
    def __init__(self, folder: Path, count: int, limits: Limits | None = None) -> None:
        self.limits = limits
        self.on_news: Callable[[str, ReplicaNews], object] = lambda *_: None
        self.folder = folder
        # An address of its own, so that no outgoing connection takes a port while its member is down.
        self.host = "127." + ".".join(str(random.SystemRandom().randrange(2, 250)) for _ in range(3))
        self._ports: set[int] = set()
        self.authority = Authority.create(folder / "authority")
        self.names = [f"c{i}" for i in range(count)]
        members = tuple(map(self.new_member, self.names))
        self.configs: dict[str, ControllerConfig] = {}
        self.catalogs: dict[str, Catalog] = {}
        self.tasks: dict[str, list[asyncio.Task[None]]] = {}
        self.muted: set[str] = set()
        for name in self.names:
            allow_bootstrap(self.configure(name, members))

    def new_member(self, name: str) -> MemberConfig:
        return MemberConfig(
            name=name,
            api=f"http://{self._address()}",
            address=self._address(),
            etcd_client=self._address(),
            etcd_peer=self._address(),
        )

    def configure(self, name: str, members: tuple[MemberConfig, ...]) -> ControllerConfig:
        credentials = self.folder / f"{name}-credentials"
        self.authority.issue(credentials, Role.CONTROLLER, name, [self.host, "127.0.0.1"])
        self.configs[name] = ControllerConfig(
            name=name,
            dir=str(self.folder / name),
            credentials=str(credentials),
            etcd_credentials=str(credentials),
            members=members,
            tokens_file="unused",
            origin=OriginAccess(url=f"file://{self.folder}/origin"),
        )
        return self.configs[name]

    def start(self, *names: str) -> None:
        for name in names:
            replica = Replica(self.configs[name], self.limits)
            replica.on_news = lambda name=name: self._broadcast(name)
            catalog = self.catalogs[name] = Catalog(replica)
            self.tasks[name] = [*map(asyncio.create_task, (replica.run(), catalog.run(), self._gossip(name)))]

    async def kill(self, *names: str) -> None:
        for name in names:
            if process := self.catalogs.pop(name).replica.process:
                process.kill()
        tasks = [task for name in names for task in self.tasks.pop(name)]
        for task in tasks:
            task.cancel()
        for outcome in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(outcome, Exception):
                raise outcome

    def wipe(self, name: str) -> None:
        shutil.rmtree(self.folder / name, ignore_errors=True)

    def save_disk(self, name: str) -> None:
        shutil.rmtree(self.folder / f"{name}-old", ignore_errors=True)
        shutil.copytree(self.folder / name, self.folder / f"{name}-old")

    def roll_back(self, name: str) -> None:
        self.wipe(name)
        shutil.copytree(self.folder / f"{name}-old", self.folder / name)

    async def settled(self) -> None:
        """Until every replica that runs votes and has its image."""

        def ready() -> bool:
            for task in (task for tasks in self.tasks.values() for task in tasks if task.done()):
                task.result()
            return all(c.loaded and c.replica.state == "voting" for c in self.catalogs.values())

        await until(ready)

    async def resumable(self) -> None:
        """Until every replica's disk would let its member be started again."""
        await self.settled()
        await until(lambda: all(c.replica.disk.survey()[1] for c in self.catalogs.values()))
        await self.write()

    def forbid_resuming(self) -> None:
        """The stopped replicas will have to found a new cluster."""
        for path in self.folder.glob("*/catalog/quorum"):
            path.unlink()

    async def write(self, *changes: Change, through: str | None = None) -> int:
        async with asyncio.timeout(PATIENCE_S):
            while True:
                with suppress(WeightlineError, IndexError):
                    name = through or random.choice(list(self.catalogs))
                    if revision := await self.try_write(name, *changes):
                        return revision
                await asyncio.sleep(0.02)

    async def try_write(self, name: str, *changes: Change) -> int | None:
        catalog = self.catalogs[name]
        await catalog.barrier()
        old = catalog.fence
        return await catalog.commit(old, Fence(name, 1, old.sequence + 1 if old else 0), changes)

    async def notes(self, name: str) -> set[str]:
        async with asyncio.timeout(PATIENCE_S):
            while True:
                with suppress(WeightlineError):
                    await self.catalogs[name].barrier()
                    return set(self.catalogs[name].state.demand)
                await asyncio.sleep(0.02)

    def raft_leader(self) -> str | None:
        return next((name for name, c in self.catalogs.items() if c.replica.describe().lead), None)

    async def _gossip(self, name: str) -> None:
        while True:
            self._broadcast(name)
            await asyncio.sleep(0.2)

    def _broadcast(self, name: str) -> None:
        if name in self.catalogs and name not in self.muted:
            news = msgpack.decode(msgpack.encode(self.catalogs[name].replica.describe()), type=ReplicaNews)
            self.on_news(name, news)
            for other, catalog in self.catalogs.items():
                if other not in self.muted:
                    catalog.replica.hear(name, news)

    def _address(self) -> str:
        while True:
            with socket.create_server((self.host, 0)) as probe:
                port = probe.getsockname()[1]
            if port not in self._ports:
                self._ports.add(port)
                return f"{self.host}:{port}"


@asynccontextmanager
async def running_replicas(
    folder: Path, count: int = 3, limits: Limits | None = None
) -> AsyncIterator[Replicas]:
    replicas = Replicas(folder, count, limits)
    try:
        replicas.start(*replicas.names)
        await replicas.settled()
        yield replicas
    finally:
        await replicas.kill(*replicas.catalogs)


def database(replicas: Replicas, name: str) -> Path:
    (path,) = (replicas.folder / name).glob("catalog/copy-*/member/snap/db")
    return path


def rot(path: Path, text: bytes) -> None:
    content, at = path.read_bytes(), -1
    assert text in content
    with open(path, "r+b") as file:
        while (at := content.find(text, at + 1)) >= 0:
            file.seek(at + len(text) - 1)
            file.write(bytes([text[-1] ^ 1]))


async def back_up(replicas: Replicas) -> Path:
    path = replicas.folder / "backup"
    await replicas.notes("c1")
    blocks = await retried(lambda: operations.back_up(replicas.catalogs["c1"]))
    path.write_bytes(b"".join([block async for block in blocks]))
    return path


async def is_compacted(replicas: Replicas, name: str, revision: int) -> bool:
    try:
        await replicas.catalogs[name].connection().get(b"any", revision)
    except UnavailableError as error:
        return "compacted" in str(error)
    return False


@pytest.fixture(name="replicas")
async def replicas_fixture(tmp_path: Path) -> AsyncIterator[Replicas]:
    async with running_replicas(tmp_path) as replicas:
        yield replicas


def copy_of(replicas: Replicas, name: str) -> Path:
    (copy,) = (replicas.folder / name / "catalog").glob("copy-*")
    return copy
