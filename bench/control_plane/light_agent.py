"""Agents that speak the real protocol over real TLS, but have no disk, transfers or servers."""

import asyncio
import gc
import itertools
import logging
import time
from dataclasses import dataclass
from multiprocessing.synchronize import Barrier
from pathlib import Path
from random import Random

import uvloop
from msgspec.structs import replace

from weightline.lab.cuts.network import network_of
from weightline.net.network import Network
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.protocol.controller_connection import ControllerConnection
from weightline.protocol.messages import HEARTBEAT_S, Manifests, ToAgent, Welcome
from weightline.records.custody import CustodyOrders, CustodyReport
from weightline.records.guidance import Guidance, Wants
from weightline.records.levels import LEVEL
from weightline.records.loads import Ability, Goal, Load, Step, Wanted
from weightline.records.machines import Inventory, MachineSpec
from weightline.records.orders import Orders
from weightline.records.plans import FetchDetail, FetchPlan, StripeState, stripe_count
from weightline.records.reports import CopyWork, Holding, Phase, Report
from weightline.records.starts import Start, State

DISK_BYTES = 5 * 10**12
LINK_BYTES_PER_S = 3 * 10**9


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
    reserve_bytes: int = 0
    """An agent names victims to make this much room, as a real one with a full disk does."""


class LightAgent:
    def __init__(self, index: int, share: Share, authority: Authority, network: Network) -> None:
        self._name = name = f"m{index}"
        self._sizes, self._reserve_bytes = share.sizes, share.reserve_bytes
        self._copies = dict.fromkeys(share.copies[index])
        self._used_bytes = sum(map(self._sizes.__getitem__, self._copies))
        self._fetching: dict[str, float] = {}
        self._wants = Wants()
        self._plans: dict[str, FetchPlan] = {}
        self._orders: Orders | None = None
        self._incarnation = 0
        self._sequence = itertools.count(1)
        self._beat_at = time.monotonic()
        rack = f"r{index // share.rack_size}"
        spec = MachineSpec(rack, 8, DISK_BYTES, DISK_BYTES, "127.0.0.1:1", {"checksum": ()}, "checksum")
        spec = replace(
            spec, kubernetes=share.kubernetes, level=LEVEL, abilities={"checksum": (Ability.ATTACH,)}
        )
        context = authority.issue(share.configs / name, Role.AGENT, name).client_context()
        self.link = ControllerConnection(
            share.controllers, context, network, spec, self._hear, Random(), self._advance
        )

    @property
    def _custody(self) -> CustodyOrders:
        return (self._orders and self._orders.custody) or CustodyOrders()

    def _hear(self, message: ToAgent) -> None:
        match message:
            case Welcome():
                self._incarnation = message.incarnation
                self._send_inventory()
            case Manifests():
                pass
            case Guidance():
                self._wants, self._plans = message.wants, message.plans
                wanted = (version for version in message.wants.fetch if version not in self._copies)
                self._fetching = {version: self._fetching.get(version, 0.0) for version in wanted}
            case Orders():
                self._orders = message
                self._report()

    def _advance(self) -> None:
        now = time.monotonic()
        elapsed_s, self._beat_at = now - self._beat_at, now
        if not self._fetching:
            return
        share = LINK_BYTES_PER_S * elapsed_s / len(self._fetching)
        for version in list(self._fetching):
            self._fetching[version] += share
            if self._fetching[version] >= self._sizes[version]:
                del self._fetching[version]
                self._store(version)
        self._report()

    def _store(self, version: str) -> None:
        pinned = self._pinned().union(self._custody.held)
        self._used_bytes += self._sizes[version]
        for victim in (*self._wants.evict, *self._copies):
            if self._used_bytes > DISK_BYTES and victim in self._copies and victim not in pinned:
                del self._copies[victim]
                self._used_bytes -= self._sizes[victim]
        self._copies[version] = None
        self._send_inventory()

    def _pinned(self) -> set[str]:
        if not (orders := self._orders):
            return set()
        loads = (each for wanted in orders.attachments.values() for each in wanted)
        return {*(start.spec.version for start in orders.starts), *(each.version for each in loads)}

    def _victims(self) -> tuple[str, ...]:
        lacking, victims = self._used_bytes + self._reserve_bytes - DISK_BYTES, []
        if self._reserve_bytes and self._orders and sum(len(each.gpus) for each in self._orders.starts) < 8:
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
        self.link.send(
            Inventory(self._name, self._incarnation, next(self._sequence), tuple(self._copies), "/w")
        )

    def _report(self) -> None:
        if orders := self._orders:
            rate = LINK_BYTES_PER_S / max(len(self._fetching), 1)
            work = tuple(self._work(version, int(done), rate) for version, done in self._fetching.items())
            holdings = tuple(
                Holding(
                    start.name,
                    start.attempt,
                    start.spec,
                    start.gpus,
                    self._phase(start),
                    self._endpoint(start),
                    loads=tuple(map(self._load, orders.attachments.get(start.name, ()))),
                )
                for start in orders.starts
            )
            position = self._incarnation, next(self._sequence), orders.generation, orders.revision
            custody = CustodyReport(
                read={version: read.number for version, read in self._custody.reads.items()},
                spare=self._victims(),
            )
            self.link.send(
                Report(
                    self._name,
                    *position,
                    holdings,
                    work,
                    used_bytes=self._used_bytes,
                    remains=(),
                    custody=custody,
                )
            )

    def _work(self, version: str, done_bytes: int, rate: float) -> CopyWork:
        """As detailed as a real agent's: every stripe flows evenly from its planned source."""
        size, routes = self._sizes[version], self._plans.get(version, FetchPlan()).routes
        count = stripe_count(size)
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

    def _phase(self, start: Start) -> Phase:
        if start.state is State.QUEUED:
            return Phase.PINNED if start.spec.version in self._copies else Phase.FETCHING
        return Phase.EXITED if start.state is State.STOPPING else Phase.READY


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
        together.wait()
        await asyncio.gather(*(agent.link.run() for agent in agents))

    logging.disable(logging.WARNING)
    uvloop.run(run())
