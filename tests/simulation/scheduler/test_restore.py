"""A restored catalog meets a machine whose life went on. The agent's and the scheduler's code are real."""

from collections import deque
from random import Random

import pytest

from tests.support.agent.fake_agent import FakeAgent
from tests.support.policy.scheduling import manifest
from weightline.policy.agent import events
from weightline.policy.orders import adoption_for, orders_for
from weightline.policy.scheduler import Scheduler, SchedulerSettings
from weightline.policy.scheduler.scheduler import SWEEP_S
from weightline.policy.state import CatalogState
from weightline.records import commands
from weightline.records.catalog import LiveRecord
from weightline.records.machines import Inventory, MachineSpec
from weightline.records.reports import Presence, Report
from weightline.records.starts import EndedStart, Start, StartSpec, State

SPEC = MachineSpec("r0", 3, 10**9, 10**9, "127.0.0.1:1", {"checksum": ()}, "checksum")
MODEL = manifest("a:1")
COMMIT_S = 0.01


class World:
    """Reports and adoptions travel to the leader apart, and either may be late."""

    def __init__(self, rng: Random) -> None:
        self.rng = rng
        self.now = 1_000_000.0
        self.generation = self.incarnation = 0
        self.news: deque[Report | Inventory] = deque()
        self.adoptions: deque[commands.AdoptServers] = deque()
        self.backups: list[list[LiveRecord]] = [[]]
        self.orders = None
        self.agent = FakeAgent("m0", 10**9, lambda: self.now, self._hear, 0.0)
        self.restore()
        self.submit(commands.SaveVersion(MODEL, gpus=1, warm=0))
        self.backups.clear()
        self.back_up()

    def back_up(self) -> None:
        records = [record for table in self.catalog.tables.values() for record in table.values()]
        self.backups.append([r for r in records if not (isinstance(r, Start) and r.state is State.QUEUED)])

    def restore(self) -> None:
        self.generation += 1
        self.revision, self.catalog = 1, CatalogState()
        for record in self.rng.choice(self.backups):
            self.catalog.apply(record)
        self.news.clear()
        self.scheduler = Scheduler(SchedulerSettings(), self.rng)
        self.scheduler.committed(self.generation, self.revision, self.now)
        self.scheduler.follow(self.catalog, self.now)
        self.scheduler.lead(self.generation, self.now)
        hello = commands.RegisterAgent("m0", "key", "process", self.incarnation, self.generation - 1, SPEC)
        self.submit(hello)
        self.incarnation = self.catalog.machines["m0"].incarnation
        self.scheduler.set_presence("m0", Presence.HEARD, self.now)
        self.agent.tell(events.Welcomed(self.generation, self.incarnation))

    def start(self) -> None:
        self.submit(commands.CreateStarts("key", StartSpec("a:1", self.rng.randint(1, 2)), 1))

    def stop(self) -> None:
        if self.catalog.starts:
            self.submit(commands.StopStarts((self.rng.choice(list(self.catalog.starts)),)))

    def order(self) -> None:
        self.orders = orders_for(self.catalog, self.catalog.machines["m0"], self.generation, self.revision)
        self.agent.tell(events.ManifestsArrived((MODEL,)))
        self.agent.tell(self.orders)

    def work(self) -> None:
        for _ in range(10):
            if chores := self.agent.chores():
                self.rng.choice(chores)()

    def relay(self) -> None:
        while self.news:
            self.scheduler.hear(self.news.popleft(), self.now)
        self.commit()

    def adopt(self) -> None:
        for _ in range(self.rng.randint(0, len(self.adoptions))):
            self.submit(self.adoptions.popleft())

    def submit(self, command: commands.Command) -> None:
        self.scheduler.submit(command, self.now)
        self.commit()

    def commit(self) -> None:
        self.now += COMMIT_S
        for change in self.scheduler.step(self.now).changes:
            self.catalog.apply(change)
            assert not (isinstance(change, EndedStart) and change.name in self.agent.servers)
        self.revision += 1
        self.scheduler.committed(self.generation, self.revision, self.now)
        gpus = [gpu for start in self.catalog.starts.values() for gpu in start.gpus]
        assert len(gpus) == len(set(gpus)), list(self.catalog.starts.values())

    def _hear(self, news: Report | Inventory) -> None:
        self.news.append(news)
        if isinstance(news, Report) and self.orders and (adoption := adoption_for(news, self.orders)):
            self.adoptions.append(adoption)


@pytest.mark.parametrize("seed", range(30))
def test_no_commit_books_a_gpu_twice_and_every_server_is_adopted(seed):
    rng = Random(seed)
    world = World(rng)
    shares = {world.order: 20, world.work: 20, world.relay: 20, world.start: 10, world.stop: 4}
    shares |= {world.adopt: 3, world.back_up: 1, world.restore: 1}
    for step in rng.choices(list(shares), list(shares.values()), k=1000):
        step()
    # A start that gave up its GPUs finds others at the next sweep.
    for step in round(2 * SWEEP_S / COMMIT_S) * [world.order, world.work, world.relay, world.adopt]:
        step()
    placed = {name for name, start in world.catalog.starts.items() if start.state is not State.QUEUED}
    assert placed == set(world.agent.servers)
