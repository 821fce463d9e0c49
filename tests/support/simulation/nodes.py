"""The real controller and the real agent logic, each as a process of the simulation."""

import asyncio
import math
from copy import deepcopy
from functools import partial
from random import Random
from types import SimpleNamespace

from tests.support.agent.fake_agent import FakeAgent
from tests.support.agent.fake_disk import FakeDisk
from tests.support.simulation.catalog import Consensus, FakeCatalog
from tests.support.simulation.clockwork import Process
from tests.support.simulation.referee import Referee
from tests.support.simulation.trust import FakeTrust
from weightline.common.config import ControllerConfig, MemberConfig, OriginAccess
from weightline.controller.clock import Clock
from weightline.controller.core import Core
from weightline.controller.surroundings import Surroundings
from weightline.etcd.gossip import Membership, ReplicaNews, ReplicaPhase
from weightline.etcd.supervisor.upkeep import Limits
from weightline.lab.cuts.network import SwitchedNetwork
from weightline.policy.agent import events
from weightline.policy.agent.layout import DiskBudget
from weightline.protocol.controller_connection import ControllerConnection
from weightline.protocol.messages import (
    Answer,
    Leave,
    Manifests,
    Question,
    Revoked,
    ToAgent,
    VerifyCopies,
    Welcome,
)
from weightline.records.levels import LEVEL
from weightline.records.loads import Ability
from weightline.records.machines import Inventory, MachineSpec
from weightline.records.reasons import WeightlineError
from weightline.records.reports import Report

EPOCH_S = 1_800_000_000.0
DEAD_AFTER_S = 6.0
GPUS = 2
DISK_BYTES = 400_000_000


def members_of(cluster: int) -> tuple[MemberConfig, ...]:
    return tuple(
        MemberConfig(
            name=f"c{index}",
            api="https://api",
            address=f"10.0.{cluster}.{index}:1",
            etcd_client="etcd:1",
            etcd_peer="etcd:2",
        )
        for index in range(3)
    )


MEMBERS = members_of(0)


class IdleReplica:
    """Stands for the supervisor of an etcd member, of which the simulation has none."""

    members, barred, slow, limits = MEMBERS, (), frozenset(), Limits()
    is_passed_over, quorum = False, len(MEMBERS) // 2 + 1

    async def run(self) -> None:
        await asyncio.Event().wait()

    def describe(self) -> ReplicaNews:
        return ReplicaNews(
            next(iter(ReplicaPhase)), "", Membership(0, MEMBERS), level=LEVEL, checks_copy=True
        )

    def hear(self, name: str, news: ReplicaNews) -> None:
        pass

    def stretch_limits(self, factor: float) -> None:
        pass


class Controller:
    clock_error_s = 0.0

    def __init__(self, name: str, rng: Random, consensus: Consensus) -> None:
        self.name = name
        self._rng = rng
        self._consensus = consensus
        self.boot()

    def boot(self) -> None:
        config, self.process = self._config(), Process(self.name)
        self.core = self.process.context.run(Core, config, self._surroundings(config))
        self.process.spawn(self.core.run_scheduling()).add_done_callback(asyncio.Task.result)

    def _config(self) -> ControllerConfig:
        return ControllerConfig(
            name=self.name,
            dir="-",
            credentials="-",
            etcd_credentials="-",
            members=MEMBERS,
            tokens_file="-",
            origin=OriginAccess(url="https://origin"),
            dead_after_s=DEAD_AFTER_S,
            stall_timeout_s=20.0,
            link_bytes_per_s=200_000_000,
        )

    def _catalog(self) -> FakeCatalog:
        return FakeCatalog(self._consensus, IdleReplica(), self.process)

    def _surroundings(self, config: ControllerConfig) -> Surroundings:
        loop, rng = asyncio.get_running_loop(), self._rng
        host = SimpleNamespace(
            monotonic=loop.time, time=lambda: EPOCH_S + loop.time() + rng.uniform(-2, 2) + self.clock_error_s
        )
        return Surroundings(
            clock=Clock(host=host),
            rng=rng,
            catalog=self._catalog(),
            network=SwitchedNetwork(self.process),
            credentials=SimpleNamespace(client_context=object),
            listen=partial(self._consensus.network.serve, config.member.address),
            trust=FakeTrust("the cluster's"),
        )


class Machine:
    def __init__(
        self,
        name: str,
        rng: Random,
        referee: Referee,
        members: tuple[MemberConfig, ...] = MEMBERS,
        credential: str = "",
    ) -> None:
        self.name = name
        self.members, self.credential = members, credential
        """Where it enrolled, and with which key. A change takes effect at the next boot."""
        self.link: ControllerConnection | None = None
        self._rng = rng
        self._referee = referee
        self._working = False
        self._loop = asyncio.get_running_loop()
        self._old_disk = FakeDisk()
        self._proofs: tuple[bytes, ...] = ()
        """They lie beside its credentials, and not with its store."""
        self._deadline_files: list[events.DeadlineFound] = []
        self.agent = FakeAgent(name, DISK_BYTES, lambda: EPOCH_S + self._loop.time(), self._send)
        referee.agents[name] = self.agent
        self.boot()

    def boot(self) -> None:
        self.process, self.link, self._working = Process(self.name, self.credential), None, False
        self.agent.restart()
        self._follow_files()
        room = DiskBudget.of_cap(DISK_BYTES).store_bytes
        spec = MachineSpec(
            f"r{self.name[-1] in '024'}",
            GPUS,
            room,
            DISK_BYTES,
            "-",
            {"checksum": (), "prestart": ()},
            "checksum",
            level=LEVEL,
            abilities={"checksum": (Ability.ATTACH, Ability.RELOAD), "prestart": tuple(Ability)},
        )
        addresses = [member.address for member in self.members]
        self.link = ControllerConnection(
            addresses,
            None,
            SwitchedNetwork(self.process),
            spec,
            self._hear,
            Random(self._rng.random()),
            self._beat,
        )
        self.link.proofs = self._proofs
        self.process.spawn(self._run(self.link)).add_done_callback(asyncio.Task.result)

    def lose_power(self) -> None:
        self.link = None
        self.agent.lose_power(self._rng)
        match self._rng.choice(["same", "same", "old", "empty"]):
            case "same":
                self._old_disk = deepcopy(self.agent.disk)
            case "old":
                self.agent.disk = deepcopy(self._old_disk)
            case "empty":
                self.agent.disk = FakeDisk()

    def leave(self, notice: events.DeadlineFound) -> None:
        self._deadline_files.append(notice)
        self.agent.state.deadlines.found(notice)

    def _follow_files(self) -> None:
        for found in self._deadline_files:
            self.agent.tell(found)

    def tell(self, event: events.Event) -> None:
        self.agent.tell(event)
        self._keep_working()

    async def _run(self, link: ControllerConnection) -> None:
        try:
            await link.run()
        except WeightlineError:
            # As its service manager would.
            self.process.dead = True
            self._loop.call_soon(self.boot, context=Process(self.name).context)

    def _hear(self, message: ToAgent) -> None:
        match message:
            case Revoked() if self.link:
                self._proofs = self.link.proofs
            case Welcome():
                self.tell(events.Welcomed(message.generation, message.incarnation))
            case Manifests():
                self.tell(events.ManifestsArrived(message.manifests))
            case Question(ask=VerifyCopies(version, vouch_for)):
                self.tell(events.VerifyAsked(message.id, version, vouch_for))
            case _:
                self.tell(message)

    def _beat(self) -> None:
        self.tell(events.Tick(orders_age_s=self.link.orders_age_s if self.link else math.inf))

    def _send(self, message: Inventory | Report) -> None:
        if isinstance(message, Report):
            self._referee.reported(message)
        if self.link:
            self.link.send(message)

    def _keep_working(self) -> None:
        self._referee.check_servers(self.name)
        known = self.agent.state.deadlines
        on_file = filter(None, (known.ordered, *known.unheard.values()))
        self._deadline_files = [events.DeadlineFound(each, each is known.ordered) for each in on_file]
        while self.link and self.agent.notices:
            self.link.send(Leave(self.agent.notices.pop().deadline))
        while self.link and self.agent.answers:
            answer = self.agent.answers.pop()
            self.link.send(Answer(answer.question, checked=answer.checked, damaged=answer.damaged))
        if not self._working and self.agent.chores():
            self._working = True
            self._loop.call_later(self._rng.expovariate(60), self._work)

    def _work(self) -> None:
        self._working = False
        if chores := self.agent.chores():
            self._rng.choice(chores)()
        self._keep_working()
