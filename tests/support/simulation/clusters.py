"""Whole clusters that share an origin, and whose catalogs can be lost, backed up and founded anew.

The restore's checks, the founding and the recovery are the product's. Only etcd and its supervisor are not.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from random import Random
from types import SimpleNamespace
from typing import Any

from msgspec.structs import replace

from tests.support.simulation.catalog import Consensus, FakeCatalog
from tests.support.simulation.network import Network
from tests.support.simulation.nodes import EPOCH_S, Controller, IdleReplica, members_of
from tests.support.simulation.storage import MemoryEtcd, MemoryStore
from weightline.catalog import operations
from weightline.common.config import ControllerConfig, OriginAccess
from weightline.controller.api import catalog as api
from weightline.controller.api import paging
from weightline.controller.core import Core
from weightline.controller.neighbours import keep_telling_neighbours
from weightline.controller.sweeping import keep_sweeping
from weightline.etcd import codec, lasting
from weightline.etcd.client import UnavailableError
from weightline.etcd.gossip import Membership, Override, ReplicaNews, ReplicaPhase
from weightline.etcd.supervisor import founding
from weightline.etcd.supervisor.rejoin import Bootstrap
from weightline.origin import checks, copies, evidence, layout, mirroring, reading
from weightline.origin import store as origin_store
from weightline.policy.state import CatalogState
from weightline.records import commands
from weightline.records.catalog import Fence
from weightline.records.levels import LEVEL
from weightline.records.reasons import Code, WeightlineError
from weightline.records.replicas import AcceptLossBody, RestoreQuery
from weightline.records.sites import NO_ORIGIN


def simulate_surroundings(rng: Random) -> None:
    """These modules, of an operator's commands and of the stores, are given no clock and no randomness."""
    for module in (operations, api, founding):
        module.monotonic = lambda: asyncio.get_running_loop().time()
        module.time = lambda: EPOCH_S + asyncio.get_running_loop().time()
    # On a busy host, a listing would pause at other items in each run.
    paging.time = SimpleNamespace(monotonic=lambda: asyncio.get_running_loop().time())
    # And what a store's object remembers would lapse at other moments.
    for module in (origin_store, reading, checks, evidence, copies, mirroring):
        module.time = SimpleNamespace(monotonic=paging.time.monotonic, time=time.time)
    lasting.secrets = SimpleNamespace(token_hex=lambda count: rng.randbytes(count).hex())
    layout.time = SimpleNamespace(time_ns=lambda: int((EPOCH_S + asyncio.get_running_loop().time()) * 1e9))
    layout.os = SimpleNamespace(urandom=Random(0).randbytes)
    operations._knock = lambda *_: asyncio.sleep(0, {})


class Disks(Consensus):
    """The catalog on all of a cluster's disks."""

    def __init__(self, network: Network) -> None:
        super().__init__(network, lambda _: None)
        self.is_flaky = False
        self.header: codec.Header | None = None

    def wipe(self) -> None:
        self.header, self.fence, self.records = None, None, {}

    def snapshot(self) -> MemoryEtcd:
        pairs = dict(codec.write_of(each) for table in self.records.values() for each in table.values())
        for key, content in ((codec.HEADER_KEY, self.header), (codec.FENCE_KEY, self.fence)):
            if content:
                pairs[key] = codec.seal(key, content)
        etcd = MemoryEtcd(pairs, len(self.log))
        etcd.swap = self._swap_header
        return etcd

    def begin_with(self, etcd: MemoryEtcd) -> None:
        self.wipe()
        for key, value in etcd.pairs.items():
            kind, name = codec.parse_key(key)
            if kind:
                self.records.setdefault(kind, {})[name] = codec.decode(kind, key, value)
            elif key == codec.FENCE_KEY:
                self.fence = codec.decode_fence(value)
        self._set_header(etcd.pairs[codec.HEADER_KEY])

    def transact(self, expected: Fence | None, new: Fence, changes: Any) -> int | None:
        return super().transact(expected, new, changes) if self.header else None

    async def _swap_header(self, key: bytes, old: bytes, new: bytes) -> bool:
        if is_current := codec.decode_header(old) == self.header:
            self._set_header(new)
        return is_current

    def _set_header(self, stored: bytes) -> None:
        self.header = codec.decode_header(stored)
        self.log.append((self.fence, ()))
        for follower in self.followers:
            follower.set()


class RestorableCatalog(FakeCatalog):
    _consensus: Disks

    async def run(self) -> None:
        disks, news = self._consensus, asyncio.Event()
        disks.followers.append(news)
        news.set()
        while await news.wait():
            news.clear()
            await self._reach_quorum()
            if disks.header and disks.header.generation != self.generation:
                self.loaded = False
                await self._load(disks.snapshot())
                news.set()
            while (
                disks.header and disks.header.generation == self.generation and self.revision < len(disks.log)
            ):
                self._note(disks.header)
                self._advance(self.revision + 1, *disks.log[self.revision])

    def connection(self) -> MemoryEtcd:
        if not self.loaded:
            raise UnavailableError("this controller's replica is catching up")
        return self._consensus.snapshot()


class FoundingReplica(IdleReplica):
    """Stands for the supervisor and its `Rejoin`. All replicas agree at once to what one of them orders."""

    restoration, restored, is_replaced, waiting_for = None, 0, False, ()

    def __init__(self, cluster: "Cluster", config: ControllerConfig) -> None:
        self.rejoin, self.name, self.config, self.members = self, config.name, config, config.members
        self.disk = SimpleNamespace(folder=Path(config.etcd_credentials))
        self.own = ReplicaNews(
            ReplicaPhase.VOTING,
            "",
            Membership(0, config.members),
            serial=f"{cluster.number}-{config.name}",
            level=LEVEL,
            checks_copy=True,
        )
        self._cluster, self.generation_elsewhere = cluster, 0

    @property
    def lost_disks(self) -> tuple[str, ...]:
        return () if self._cluster.disks.header else tuple(member.name for member in self.members)

    def describe(self) -> ReplicaNews:
        return replace(self.own, generation=self.known_generation(0))

    def update(self, **fields: Any) -> None:
        self.own = replace(self.own, **fields)

    def recent(self, now: float) -> dict[str, ReplicaNews]:
        return {each.name: each.core.replica.own for each in self._cluster.controllers}

    audible = recent

    def known_generation(self, now: float) -> int:
        return header.generation if (header := self._cluster.disks.header) else 0

    def absent(self, now: float) -> tuple[str, ...]:
        return ()

    def learn(self, membership: Membership) -> None:
        pass

    def lack_of_room(self, size: int | None = None) -> None:
        pass

    async def obstacle_to_restoring(self, backup: Path) -> None:
        pass

    def order(self, absent: tuple[str, ...], restore: bool, now: float, wall_s: float) -> Override:
        self.update(override=Override(max(self.known_generation(now) + 1, int(wall_s) + 1)))
        self._founding = asyncio.create_task(self.found(self.own.override.generation, restore))
        self._founding.add_done_callback(asyncio.Task.result)
        return self.own.override

    async def found(self, generation: int, restore: bool = False, after_loss: bool = True) -> None:
        etcd, restoration = MemoryEtcd({}, 1), self.restoration if restore else None
        facts = restoration.lasting if restoration else lasting.recall(self.config)
        await founding.found(
            etcd, self, Bootstrap(1, generation, 2, None, after_loss, restore), restoration, facts
        )
        header = codec.decode_header(etcd.pairs[codec.HEADER_KEY])
        serials = {name: news.serial for name, news in self.recent(0).items()}
        etcd.pairs[codec.HEADER_KEY] = codec.seal(codec.HEADER_KEY, replace(header, serials=serials))
        self._cluster.disks.begin_with(etcd)
        self.restored = generation if restore else self.restored
        self.update(override=None)


class RecoveringController(Controller):
    def __init__(self, name: str, rng: Random, cluster: "Cluster") -> None:
        self._cluster = cluster
        self.folder = cluster.folder / name
        self.folder.mkdir(parents=True)
        super().__init__(name, rng, cluster.disks)

    def boot(self) -> None:
        super().boot()
        self.core.origin.bucket._connect = lambda *_: self._cluster.store
        self.core.origin.bucket.hedged = lambda request, *_: request()
        self.process.spawn(self.core.recovery.run()).add_done_callback(asyncio.Task.result)
        for work in (keep_telling_neighbours, keep_sweeping):
            self.process.spawn(work(self.core)).add_done_callback(asyncio.Task.result)
        self._cluster.booted(self)

    def _config(self) -> ControllerConfig:
        members, folder = self._cluster.members, str(self.folder)
        config = replace(super()._config(), members=members, etcd_credentials=folder, dead_after_s=300.0)
        url = self._cluster.origin_url if self._cluster.has_origin else NO_ORIGIN
        return replace(config, origin=OriginAccess(url=url))

    def _catalog(self) -> FakeCatalog:
        replica = FoundingReplica(self._cluster, self._config())
        return RestorableCatalog(self._cluster.disks, replica, self.process)


class Cluster:
    """What `init` makes: controllers with authorities of their own."""

    has_origin, origin_url = True, "https://origin"

    def __init__(self, number: int, rng: Random, network: Network, store: MemoryStore, folder: Path) -> None:
        self.number, self.store, self.folder = number, store, folder / str(number)
        self.members, self.disks = members_of(number), Disks(network)
        self._rng, self._network = rng, network
        self.controllers = [RecoveringController(member.name, rng, self) for member in self.members]

    def booted(self, controller: RecoveringController) -> None:
        """Called before each run of a controller takes its first step."""

    async def open(self) -> None:
        await self.on_one(lambda core: core.replica.found(1, after_loss=False))
        await self.submit(commands.StopStarts())

    @property
    def state(self) -> CatalogState:
        return max((each.core.catalog for each in self.controllers), key=lambda each: each.revision).state

    @property
    def is_whole(self) -> bool:
        return bool(self.disks.header) and not any(
            each.core.catalog.generation != self.disks.header.generation or each.core.catalog.recovering
            for each in self.controllers
        )

    def kill(self) -> None:
        for each in self.controllers:
            self._network.kill(each.process, with_goodbye=False)

    def lose_disks(self, lists_of: list[RecoveringController]) -> None:
        """The controllers come back with no catalog, and some also with no list of lasting facts."""
        self.kill()
        self.disks.wipe()
        for each in lists_of:
            (each.folder / "lasting.json").unlink(missing_ok=True)
        for each in self.controllers:
            each.boot()

    async def on_one(self, call: Callable[[Core], Awaitable[Any]]) -> Any:
        controller = self._rng.choice(self.controllers)
        return await controller.process.spawn(call(controller.core))

    async def insist(self, call: Callable[[Core], Awaitable[Any]]) -> Any:
        for _ in range(100):
            try:
                return await self.on_one(call)
            except WeightlineError as error:
                if (
                    error.reason.code is not Code.CATALOG_UNAVAILABLE
                    and error.reason.cause != "not_yet_lasting"
                ):
                    raise
            await asyncio.sleep(0.2)
        raise AssertionError("the catalog stays closed")

    async def submit(self, command: commands.Command) -> commands.Outcome:
        key = self._rng.randbytes(8).hex()
        return await self.insist(lambda core: core.submit(command, key))

    async def attempt(self, command: commands.Command) -> None:
        with suppress(WeightlineError):
            await self.submit(command)

    async def back_up(self) -> bytes:
        async def download(core: Core) -> bytes:
            return b"".join([block async for block in await operations.back_up(core.catalog)])

        return await self.insist(download)

    async def restore(self, backup: bytes, **purpose: bool) -> None:
        async def body():
            yield backup

        query = RestoreQuery(discard=self.disks.header and self.disks.header.generation, **purpose)
        request = SimpleNamespace(content=SimpleNamespace(iter_any=body))
        await self.on_one(lambda core: api.restore_catalog(_api_of(core), query, request.content, request))

    async def accept_loss(self) -> None:
        body = AcceptLossBody(tuple(member.name for member in self.members))
        await self.on_one(lambda core: api.accept_loss(_api_of(core), body))


def _api_of(core: Core) -> Any:
    return SimpleNamespace(core=core, state=core.catalog.state, role_of=lambda _: "admin")
