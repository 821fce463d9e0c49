"""Agents that speak the real protocol over real TLS, but have no disk, transfers or servers.

They send what real agents were recorded to send: a report for each step of a start, for all new orders, for
each read of a copy, and at each heartbeat during a fetch. A fetch runs at the link's rate from the moment
that guidance asks for it, whatever its sources have.
"""

import asyncio
import gc
import itertools
import logging
import signal
import time
from collections.abc import Coroutine
from dataclasses import dataclass, field
from multiprocessing.synchronize import Barrier
from pathlib import Path
from random import Random, uniform

import uvloop
from msgspec.structs import replace

from weightline.lab.cuts.network import network_of
from weightline.net.network import Network
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.protocol.controller_connection import ControllerConnection
from weightline.protocol.messages import (
    HEARTBEAT_S,
    Answer,
    Manifests,
    Question,
    ToAgent,
    VerifyCopies,
    Welcome,
)
from weightline.records.custody import CustodyOrders, CustodyReport
from weightline.records.guidance import Guidance, Wants
from weightline.records.levels import LEVEL
from weightline.records.loads import Ability, Goal, Load, Step, Wanted
from weightline.records.machines import Inventory, MachineSpec, copy_folder
from weightline.records.orders import Orders
from weightline.records.plans import FetchDetail, FetchPlan, StripeState
from weightline.records.reports import ALIVE, CopyWork, Holding, Phase, Report
from weightline.records.starts import Start, State

DISK_BYTES = 5 * 10**12
LINK_BYTES_PER_S = 3 * 10**9
DOWNTIME_S = (1.0, 2.0)
RUNTIME_DIGEST = "0" * 12
COPIES_DIR = "/var/lib/weightline/copies"


@dataclass(frozen=True)
class Hardware:
    disk_bytes: int = DISK_BYTES
    link_bytes_per_s: int = LINK_BYTES_PER_S
    memory_bytes: int = 0
    read_bytes_per_s: float = 0.0
    """With 0, a read takes no time."""
    launch_s: float = 0.0
    """Each other step of a start takes a tenth of this."""
    reserve_bytes: int = 0
    """An agent names victims to make this much room, as a real one with a full disk does."""


@dataclass(frozen=True)
class Share:
    """The machines of one worker process."""

    copies: dict[int, list[str]]
    sizes: dict[str, int]
    controllers: list[str]
    rack_size: int
    configs: Path
    gate_file: str
    first_rack_gate_file: str
    kubernetes: bool = False
    hardware: Hardware = Hardware()


@dataclass
class _Hold:
    start: Start
    phase: Phase = Phase.READY
    task: asyncio.Task[None] | None = None
    is_stopping: bool = False
    news: asyncio.Event = field(default_factory=asyncio.Event)


class LightAgent:
    def __init__(self, index: int, share: Share, authority: Authority, network: Network) -> None:
        self._name = name = f"m{index}"
        self._sizes, self._hardware = share.sizes, share.hardware
        self._copies = dict.fromkeys(share.copies[index])
        """The least recently used comes first, here and in `_resident`."""
        self._resident: dict[str, None] = {}
        self._used_bytes = sum(map(self._sizes.__getitem__, self._copies))
        self._fetching: dict[str, float] = {}
        self._reading: dict[str, asyncio.Task[None]] = {}
        self._holds: dict[tuple[str, int], _Hold] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._guidance = Guidance(0, 0, Wants(), {})
        self._orders: Orders | None = None
        self._reported: Report | None = None
        self._incarnation = self._fetched_bytes = 0
        self._read_bytes_per_s = 0.0
        self._sequence = itertools.count(1)
        self._advanced_at = time.monotonic()
        self._next_fetched: asyncio.TimerHandle | None = None
        disk, rack = share.hardware.disk_bytes, f"r{index // share.rack_size}"
        spec = MachineSpec(rack, 8, disk, disk, "127.0.0.1:1", {"checksum": ()}, "checksum", level=LEVEL)
        spec = replace(
            spec,
            kubernetes=share.kubernetes,
            memory_bytes=share.hardware.memory_bytes,
            runtime_digests={"checksum": RUNTIME_DIGEST},
            abilities={"checksum": (Ability.ATTACH,)},
        )
        context = authority.issue(share.configs / name, Role.AGENT, name).client_context()
        self._connect = lambda: ControllerConnection(
            share.controllers, context, network, spec, self._hear, Random(), self._beat
        )
        self._link = self._connect()

    async def run(self) -> None:
        """Ends with the link's error. Only `restart` cancels the link."""
        while True:
            self._linked = asyncio.create_task(self._link.run())
            await asyncio.wait([self._linked])
            if not self._linked.cancelled():
                self._linked.result()
            self._link, self._orders, self._resident = self._connect(), None, {}
            self._guidance = Guidance(0, 0, Wants(), {})
            await asyncio.sleep(uniform(*DOWNTIME_S))

    def restart(self) -> None:
        """A new process follows, which keeps the copies and servers, and resumes fetches when told to."""
        self._linked.cancel()

    @property
    def _custody(self) -> CustodyOrders:
        return (self._orders and self._orders.custody) or CustodyOrders()

    def _spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task

    def _hear(self, message: ToAgent) -> None:
        match message:
            case Welcome():
                self._incarnation, self._reported = message.incarnation, None
                self._send_inventory()
                self._report()
            case Guidance():
                self._follow(message)
            case Orders():
                self._obey(message)
            case Question(ask=VerifyCopies(version)):
                self._spawn(self._verify(message.id, version))
            case Question():
                self._link.send(Answer(message.id))
            case Manifests():
                self._sizes |= {each.version: each.bytes for each in message.manifests}

    def _obey(self, orders: Orders) -> None:
        self._orders, before, self._holds = orders, self._holds, {}
        for start in orders.starts:
            key = start.name, start.attempt
            if (hold := before.pop(key, None)) is None:
                hold = _Hold(start)
                if start.state in (State.QUEUED, State.PLACED):
                    hold.phase = Phase.WAITING if start.spec.version in self._copies else Phase.FETCHING
                    hold.task = self._spawn(self._launch(hold))
            self._holds[key], hold.start = hold, start
            hold.news.set()
            if start.state is State.STOPPING and not hold.is_stopping:
                if hold.task:
                    hold.task.cancel()
                hold.is_stopping = True
                hold.phase = Phase.STOPPING if hold.phase in ALIVE else Phase.EXITED
                hold.task = self._spawn(self._move(hold, Phase.EXITED))
        for hold in before.values():
            if hold.task:
                hold.task.cancel()
        self._report()

    async def _launch(self, hold: _Hold) -> None:
        version = hold.start.spec.version
        while version not in self._copies:
            hold.news.clear()
            await hold.news.wait()
        self._copies[version] = self._copies.pop(version)
        if version not in self._resident:
            await asyncio.shield(self._read(version))
        await self._move(hold, Phase.PINNED)
        while hold.start.state is State.QUEUED:
            hold.news.clear()
            await hold.news.wait()
        await self._move(hold, Phase.STARTING)
        await self._move(hold, Phase.READY, 1.0)

    async def _move(self, hold: _Hold, phase: Phase, share_of_launch: float = 0.1) -> None:
        await asyncio.sleep(share_of_launch * self._hardware.launch_s)
        hold.phase = phase
        self._report()

    def _read(self, version: str, loads: bool = True) -> asyncio.Task[None]:
        async def read() -> None:
            if rate := self._hardware.read_bytes_per_s * uniform(0.8, 1.2):
                self._report()
                await asyncio.sleep(self._sizes[version] / rate)
            del self._reading[version]
            if loads:
                self._read_bytes_per_s = rate
                self._keep_resident(version)
                self._report()

        if version not in self._reading:
            self._reading[version] = self._spawn(read())
        return self._reading[version]

    def _keep_resident(self, version: str) -> None:
        if version in self._copies and self._sizes[version] <= self._hardware.memory_bytes:
            lacking = sum(map(self._sizes.__getitem__, {*self._resident, version}))
            lacking -= self._hardware.memory_bytes
            for victim in (*self._guidance.wants.unload, *self._resident):
                if lacking > 0 and victim in self._resident:
                    del self._resident[victim]
                    lacking -= self._sizes[victim]
            self._resident[version] = None

    async def _verify(self, question: int, only: str | None) -> None:
        checked = tuple(version for version in self._copies if only in (None, version))
        for version in checked:
            await self._read(version, loads=False)
        self._report()
        self._link.send(Answer(question, checked=checked))

    def _follow(self, guidance: Guidance) -> None:
        self._advance()
        self._guidance = guidance
        wanted = [version for version in guidance.wants.fetch if version not in self._copies]
        begun, self._fetching = self._fetching, {v: self._fetching.get(v, 0.0) for v in wanted}
        self._used_bytes += sum(map(self._sizes.__getitem__, wanted))
        self._used_bytes -= sum(map(self._sizes.__getitem__, begun))
        self._make_room()
        self._advance()
        for version in guidance.wants.reread:
            if version in self._copies and version not in self._resident:
                self._read(version)
        if self._fetching.keys() != begun.keys() or guidance.wants.protect:
            self._report()

    def _make_room(self) -> None:
        if self._used_bytes <= self._hardware.disk_bytes:
            return
        pinned = self._pinned().union(self._custody.held)
        for victim in (*self._guidance.wants.evict, *self._copies):
            if self._used_bytes > self._hardware.disk_bytes and victim in self._copies.keys() - pinned:
                del self._copies[victim]
                self._resident.pop(victim, None)
                self._used_bytes -= self._sizes[victim]
        self._send_inventory()

    def _beat(self) -> None:
        if self._fetching:
            self._advance()
            self._report()

    def _advance(self) -> None:
        """Shares the link's time since the last call among the fetches."""
        now, link = time.monotonic(), self._hardware.link_bytes_per_s
        elapsed_s, self._advanced_at = now - self._advanced_at, now
        if self._next_fetched:
            self._next_fetched.cancel()
        if not (self._fetching and self._guidance.wants.fetch):
            return
        share = link * elapsed_s / len(self._fetching)
        self._fetched_bytes += int(link * elapsed_s)
        for version in list(self._fetching):
            self._fetching[version] += share
            if self._fetching[version] >= self._sizes[version]:
                del self._fetching[version]
                self._store(version)
        if left := [self._sizes[version] - done for version, done in self._fetching.items()]:
            left_s = min(left) * len(left) / link + 0.001
            self._next_fetched = asyncio.get_running_loop().call_later(left_s, self._beat)

    def _store(self, version: str) -> None:
        self._copies[version] = None
        self._keep_resident(version)
        self._send_inventory()
        for hold in self._holds.values():
            if hold.phase is Phase.FETCHING and hold.start.spec.version == version:
                hold.phase = Phase.WAITING
                hold.news.set()

    def _pinned(self) -> set[str]:
        if not (orders := self._orders):
            return set()
        loads = (each for wanted in orders.attachments.values() for each in wanted)
        return {*(start.spec.version for start in orders.starts), *(each.version for each in loads)}

    def _victims(self) -> tuple[str, ...]:
        reserve_bytes = self._hardware.reserve_bytes
        lacking, victims = self._used_bytes + reserve_bytes - self._hardware.disk_bytes, []
        if reserve_bytes and self._orders and sum(len(each.gpus) for each in self._orders.starts) < 8:
            for version in itertools.filterfalse(self._pinned().__contains__, self._copies):
                if lacking <= 0:
                    break
                victims.append(version)
                lacking -= self._sizes[version]
        return tuple(victims)

    def _load(self, wanted: Wanted) -> Load:
        steps = {Goal.GONE: Step.GONE}
        if wanted.version in self._copies:
            steps |= {Goal.STAGED: Step.STAGED, Goal.LOADED: Step.LOADED}
        return Load(*wanted.key, steps.get(wanted.goal, Step.WAITING))

    def _send_inventory(self) -> None:
        orders, advice = self._orders, self._guidance
        inventory = Inventory(
            *(self._name, self._incarnation, next(self._sequence), tuple(sorted(self._copies)), COPIES_DIR),
            coming=tuple(sorted({*advice.wants.fetch, *self._pinned().difference(self._copies)})),
            ordered_until=(orders.generation, orders.revision) if orders else (0, 0),
            advised_until=(orders.generation if orders else 0, advice.epoch, advice.sequence),
        )
        self._link.send(inventory)

    def _report(self) -> None:
        if not (orders := self._orders):
            return
        rate = self._hardware.link_bytes_per_s / max(len(self._fetching), 1)
        work = [self._work(version, int(done), rate) for version, done in self._fetching.items()]
        work += [CopyWork(version, Phase.VERIFYING, 0, self._sizes[version]) for version in self._reading]
        report = Report(
            *(self._name, self._incarnation, 0, orders.generation, orders.revision),
            tuple(self._holding(hold, orders) for hold in self._holds.values()),
            tuple(work),
            resident=tuple(self._resident),
            used_bytes=self._used_bytes,
            fetched_bytes=self._fetched_bytes,
            wire_bytes=self._fetched_bytes,
            written_bytes=self._fetched_bytes,
            read_bytes_per_s=self._read_bytes_per_s,
            remains=(),
            protected=self._guidance.wants.protect,
            custody=CustodyReport(
                read={version: read.number for version, read in self._custody.reads.items()},
                spare=self._victims(),
            ),
        )
        if report != self._reported:
            self._reported = report
            self._link.send(replace(report, sequence=next(self._sequence)))

    def _holding(self, hold: _Hold, orders: Orders) -> Holding:
        start, is_alive = hold.start, hold.phase in ALIVE
        is_pinned = is_alive or hold.phase is Phase.PINNED
        return Holding(
            *(start.name, start.attempt, start.spec, start.gpus, hold.phase, self._endpoint(start)),
            model_dir=f"{COPIES_DIR}/{copy_folder(start.spec.version)}" if is_pinned else None,
            deployment=start.deployment,
            runtime_digest=RUNTIME_DIGEST if is_alive else None,
            loads=tuple(map(self._load, orders.attachments.get(start.name, ()))),
        )

    def _work(self, version: str, done_bytes: int, rate: float) -> CopyWork:
        """As detailed as a real agent's: every stripe flows evenly from its planned source."""
        size, plan = self._sizes[version], self._guidance.plans.get(version, FetchPlan())
        count, routes = plan.stripes_for(size), plan.routes
        sources = [route.peers[0].name if route.peers else None for route in (routes * count)[:count]]
        stripes = tuple(
            StripeState((size - done_bytes) // count, source, int(rate / count), 0.0, HEARTBEAT_S)
            for source in sources
        )
        detail = FetchDetail(tuple(dict.fromkeys(source or "origin" for source in sources)), stripes)
        return CopyWork(version, Phase.FETCHING, done_bytes, size, rate, detail=detail)

    def _endpoint(self, start: Start) -> str | None:
        """Nothing listens there."""
        index, has_one = int(self._name[1:]), start.deployment and start.gpus
        return f"127.1.{index // 256}.{index % 256}:{10_000 + start.gpus[0]}" if has_one else None


def run_share(share: Share, together: Barrier) -> None:
    async def run() -> None:
        authority = Authority(share.configs / "authorities" / "nodes")
        network = network_of(share.gate_file)
        first_rack = network_of(share.first_rack_gate_file)
        agents = [
            LightAgent(index, share, authority, network if index >= share.rack_size else first_rack)
            for index in share.copies
        ]
        gc.freeze()
        # The collector's pauses would be those of hundreds of agents at once.
        gc.set_threshold(100_000, 50, 1_000)
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, lambda: [a.restart() for a in agents])
        together.wait()
        await asyncio.gather(*(agent.run() for agent in agents))

    logging.disable(logging.WARNING)
    uvloop.run(run())
