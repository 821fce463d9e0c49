"""Changes of custody amend a machine's orders, and those that can wait are sent a few machines at a time."""

from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.support.agent.scene import SPEC
from tests.support.policy.scheduling import manifest
from weightline.controller.sessions import agents
from weightline.net.channel import frame
from weightline.policy.orders import custody_for
from weightline.policy.state import CatalogState
from weightline.protocol.messages import Heartbeat
from weightline.records.catalog import Deletion
from weightline.records.custody import Custodian, Custody, Read
from weightline.records.levels import LEVEL
from weightline.records.machines import Inventory, Machine
from weightline.records.orders import Orders
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Version

A_TICK = 40
MACHINES = [f"m{number}" for number in range(5 * A_TICK)]
VERSIONS = [f"v:{number}" for number in range(10)]
MARKED = Custody("v:0", 1, tuple(Custodian(name, sound=True) for name in MACHINES[:3]), covered=True)


class Fleet:
    """One controller's sessions. Every machine but the last has a copy of every version."""

    def __init__(self) -> None:
        self.state, self.clock = CatalogState(), SimpleNamespace(awake_s=0.0, listening_s=0.0, now=float)
        replica = SimpleNamespace(barred=())
        image = SimpleNamespace(
            state=self.state, generation=1, revision=1, members=(), replica=replica, format=LEVEL
        )
        self.sessions = agents.AgentSessions(self.clock, image, Mock(still_s=0.0), Mock(), Mock())
        self.orders: dict[str, Orders] = {}
        self.sent = 0
        self.commit(*(Version(name, manifest(name, size=1), 1, 0.0) for name in VERSIONS))
        for name in MACHINES:
            self.sessions._sessions[name] = agents._Session(name, Mock(send=self._receive), incarnation=1)
            copies = VERSIONS[: 1 if name == MACHINES[-1] else None]
            self.commit(Machine(name, SPEC, 1, "process"), Inventory(name, 1, 1, tuple(copies), "/w"))
        self.sent = 0

    def _receive(self, *messages) -> None:
        for orders in (each for each in messages if isinstance(each, Orders)):
            self.orders[orders.machine.name], self.sent = orders, self.sent + 1

    def commit(self, *changes) -> None:
        self.sessions.catalog_changed([pair for pair in map(self.state.apply, changes) if any(pair)])

    def behind(self) -> list[str]:
        told = ((name, each.custody) for name, each in self.orders.items())
        return [name for name, each in told if each != custody_for(self.state, name, 1, each.room_bytes)]

    def catch_up(self) -> None:
        for _ in range(len(MACHINES) // A_TICK):
            self.sessions.tick()


def test_many_changes_that_can_wait_reach_each_machine_in_about_one_message():
    fleet = Fleet()
    for name in VERSIONS:
        fleet.commit(replace(MARKED, name=name))
    assert fleet.sent == A_TICK
    fleet.catch_up()
    assert not fleet.behind() and fleet.sent == len(MACHINES) + A_TICK


def test_a_machine_that_waits_long_for_its_turn_is_told_that_its_orders_are_stale():
    fleet = Fleet()
    fleet.commit(MARKED)
    fleet.clock.awake_s += agents.STALE_AFTER_S + 0.1
    echoes = {name: fleet.sessions._echo_for(each, True) for name, each in fleet.sessions._sessions.items()}
    assert [name for name in MACHINES if echoes[name] == frame(Heartbeat(stale=True))] == fleet.behind() != []


@pytest.mark.parametrize(
    "change",
    [
        Deletion(Custody, "v:0"),
        replace(MARKED, covered=False),
        replace(MARKED, thin=True),
        replace(MARKED, proving=(MACHINES[-1],)),
        replace(MARKED, custodians=(Custodian(MACHINES[-1], read=Read(2, "identity", urgent=True)),)),
    ],
)
def test_a_mark_that_is_taken_back_and_an_order_that_is_awaited_never_wait(change):
    fleet = Fleet()
    fleet.commit(MARKED)
    fleet.catch_up()
    fleet.commit(replace(MARKED, name="v:1"))
    fleet.commit(change)
    assert MACHINES[-1] not in fleet.behind()
    assert all("v:0" not in each.custody.evictable for each in fleet.orders.values()) or change.marks_others


def test_a_machine_with_a_queued_start_gets_its_marks_at_once():
    fleet = Fleet()
    fleet.commit(Start("s", StartSpec("v:9"), State.QUEUED, 0.0, MACHINES[-1]))
    fleet.commit(MARKED)
    assert MACHINES[-2] in fleet.behind() and MACHINES[-1] not in fleet.behind()


@pytest.mark.parametrize("seed", range(3))
def test_amended_orders_are_those_that_would_be_worked_out_anew(seed):
    fleet, rng, few = Fleet(), Random(seed), MACHINES[-5:]
    for _ in range(20):
        for name in rng.sample(VERSIONS, 3):
            reads = None, Read(rng.randrange(9), "identity")
            custodians = (
                Custodian(each, True, rng.choice(reads)) for each in rng.sample(few, rng.randint(1, 3))
            )
            covered, sole, thin = rng.choices([False, True], k=3)
            proving = tuple(rng.sample(few, rng.randrange(2)))
            record = Custody(name, rng.choice([0, 1, 1]), tuple(custodians), covered, proving, sole, thin)
            fleet.commit(rng.choice([record, record, Deletion(Custody, name)]))
        fleet.catch_up()
        assert not fleet.behind()
