"""The real scheduler and real agents on fake disks, joined by queues that a test may hold up."""

from collections import deque
from collections.abc import Callable, Mapping
from functools import partial
from math import inf
from random import Random

from msgspec.structs import replace

from tests.support.agent.fake_agent import FakeAgent
from tests.support.agent.fake_disk import Weights
from weightline.controller.sessions.agents import SILENT_AFTER_S, STALE_AFTER_S
from weightline.policy.agent import events
from weightline.policy.agent.layout import DiskBudget
from weightline.policy.orders import (
    LargestVersion,
    custody_for,
    indirectly_changed,
    leases_changed,
    orders_for,
)
from weightline.policy.planner.settings import PlannerSettings
from weightline.policy.scheduler import Scheduler, SchedulerSettings
from weightline.policy.state import CatalogState, Transition, machines_in
from weightline.records import commands
from weightline.records.catalog import Deletion
from weightline.records.custody import Custody, CustodyOrders
from weightline.records.levels import LEVEL
from weightline.records.machines import Inventory, Machine, MachineSpec
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.names import part_of, version_of
from weightline.records.parts import Parts, part_manifests
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Presence, Report
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Terms

MB = 1_000_000
TICK_S = 0.5


class Node:
    def __init__(self, name: str, rack: str, cap_bytes: int, clock: Callable[[], float]) -> None:
        room = DiskBudget.of_cap(cap_bytes).store_bytes
        self.spec = MachineSpec(rack, 8, room, cap_bytes, "-", {"checksum": ()}, "checksum", level=LEVEL)
        self.up: deque[Inventory | Report] = deque()
        self.down: deque[events.Event | float] = deque()
        """A number is the echo of a heartbeat that was sent then."""
        self.agent = FakeAgent(name, cap_bytes, clock, self.up.append)
        self.custody: CustodyOrders | None = None
        self.orders_current_at = -inf
        self.cut_at = inf
        """Since then its messages wait, in both directions."""
        self.is_hung = False
        self.asked: list[str] = []
        """The versions for which it waits for the origin."""
        self.agent.look_elsewhere = self.asked.append

    @property
    def held(self) -> set[str]:
        return {copy.version for copy in self.agent.state.store.listed_copies()}

    def has_whole(self, file: FileEntry) -> bool:
        right = Weights(file.bytes, file.digest)
        return any(each.content == right for each in self.agent.disk.files().values())


class Cluster:
    def __init__(
        self,
        machines: int,
        *models: Manifest,
        racks: int = 1,
        cap_bytes: int = 1000 * MB,
        parts: Mapping[str, Parts] = {},
        memory_bytes: int = 0,
    ) -> None:
        self.now, self.generation, self.revision = 1_000_000.0, 1, 1
        self.memory_bytes, self.format = memory_bytes, LEVEL
        self.models = {manifest.version: manifest for manifest in models}
        self.lost: set[str] = set()
        """The digests that the origin lacks."""
        self.origin_is_away = self.catalog_is_away = False
        self.origin_reads: list[tuple[str, str]] = []
        self.origin_looks: list[tuple[str, str]] = []
        self.state, self.ended = CatalogState(), dict[str, Start]()
        self.reports: dict[str, Report] = {}
        self.on_change: Callable[[list[Transition]], None] = lambda _: None
        self.nodes: dict[str, Node] = {}
        self._cap_bytes, self._largest, self._committed_at = cap_bytes, LargestVersion(), self.now
        self._inventories: dict[str, Inventory] = {}
        self._epoch = self._count = 0
        self.fail_over()
        for manifest in models:
            own = parts.get(manifest.version, ())
            self.models |= {part.version: part for part in part_manifests(manifest, own)}
            self.submit(commands.SaveVersion(manifest, gpus=1, warm=0, terms=Terms(len(own) or 1, own)))
        for index in range(machines):
            self.add(f"m{index}", f"r{index % racks}")
        self.run(1)

    def add(self, name: str, rack: str = "r0") -> None:
        self._count += 1
        self.nodes[name] = Node(name, rack, self._cap_bytes, lambda: self.now)
        self.nodes[name].key = f"key{self._count}"
        self.restart(name)

    def restart(self, name: str) -> None:
        node, self._count = self.nodes[name], self._count + 1
        for queue in (node.up, node.down, node.asked):
            queue.clear()
        node.orders_current_at, node.cut_at = -inf, inf
        node.agent.memory_bytes = self.memory_bytes or node.agent.memory_bytes
        node.agent.restart()
        self.scheduler.set_presence(name, Presence.UNKNOWN, self.now)
        self.submit(commands.RegisterAgent(name, node.key, f"process{self._count}", 0, 0, node.spec))
        self._welcome(name)

    def fail_over(self) -> None:
        self._epoch += 1
        settings = SchedulerSettings(planner=PlannerSettings(warming_writes_per_day=0), dead_after_s=120.0)
        self.scheduler = Scheduler(settings, Random(self._epoch))
        self.scheduler.committed(self.generation, self.revision, self.now)
        self.scheduler.follow(self.state, self.now)
        for name in self.nodes:
            self.scheduler.set_presence(name, self.presence(name), self.now)
        for news in (*self._inventories.values(), *self.reports.values()):
            self.scheduler.hear(news, self.now)
        self.scheduler.lead(self._epoch, self.now)

    def restore(self, custody: dict[str, Custody]) -> None:
        """From a backup that has this custody and knows of no damage. The starts are as they are now."""
        self.generation += 1
        for change in (
            *(Deletion(Custody, name) for name in self.state.custody),
            *custody.values(),
            *(replace(each, sequence=0, partial=True) for each in self.state.inventories.values()),
            *(replace(each, origin_broken=False, damage=()) for each in self.state.versions.values()),
        ):
            self.state.apply(change)
        self.reports.clear()
        self._inventories.clear()
        self.fail_over()
        for name in self.nodes:
            self._welcome(name)

    def presence(self, name: str) -> Presence:
        return Presence.SILENT if self.now > self.nodes[name].cut_at + SILENT_AFTER_S else Presence.HEARD

    def submit(self, command: commands.Command) -> commands.Outcome:
        outcome = self.scheduler.submit(command, self.now)
        self.commit()
        return outcome

    def start(self, version: str, machine: str | None = None, gpus: int = 1) -> str:
        """Pins a version, or one part of it, on a single machine."""
        self._count += 1
        spec = StartSpec(version_of(version), gpus, machine=machine, machines=1, part=part_of(version))
        return self.submit(commands.CreateStarts(f"key{self._count}", spec, 1)).starts[0].name

    def latest(self, start: str) -> Start:
        return self.state.starts.get(start) or self.ended[start]

    def cache(self, version: str, *machines: str) -> None:
        for machine in machines:
            start = self.start(version, machine)
            self.run(1)
            assert self.latest(start).state is State.RUNNING, self.latest(start)
            self.submit(commands.StopStarts((start,)))
            self.run(0.5)

    def custodians(self, version: str) -> list[str]:
        record = self.state.custody.get(version)
        return sorted(record.machines) if record else []

    def holders(self, version: str) -> list[str]:
        return [name for name, node in self.nodes.items() if version in node.held]

    def run(self, seconds: float) -> None:
        for _ in range(round(seconds / TICK_S)):
            self.tick()
            for _ in range(1000):
                if not sum(map(self.attend, self.nodes)) + self.commit():
                    break
            else:
                raise AssertionError("the cluster never comes to rest")

    def attend(self, name: str) -> bool:
        """Lets a machine do all that it can, and says whether that was anything."""
        steps = 0
        while self.deliver(name) + self.work(name) + self.answer(name) + self.hear(name):
            steps += 1
            assert steps < 10_000, f"{name} never comes to rest"
        return steps > 0

    def tick(self) -> None:
        self.now += TICK_S
        for name, node in self.nodes.items():
            self.scheduler.set_presence(name, self.presence(name), self.now)
            if node.cut_at == inf and self.now < self._committed_at + STALE_AFTER_S:
                node.down.append(self.now)
            node.agent.tell(events.Tick(orders_age_s=self.now - node.orders_current_at))

    def deliver(self, name: str) -> bool:
        node = self.nodes[name]
        if not node.down or node.cut_at < inf:
            return False
        if isinstance(message := node.down.popleft(), float):
            node.orders_current_at = message
        else:
            node.agent.tell(message)
        return True

    def hear(self, name: str) -> bool:
        node = self.nodes[name]
        if not node.up or node.cut_at < inf:
            return False
        news = node.up.popleft()
        (self.reports if isinstance(news, Report) else self._inventories)[name] = news
        self.scheduler.hear(news, self.now)
        return True

    def work(
        self, name: str, choose: Callable[[list], Callable[[], object]] = lambda chores: chores[0]
    ) -> bool:
        node = self.nodes[name]
        if node.is_hung or not (chores := node.agent.chores()):
            return False
        wanted = (file for copy in node.agent.state.store.usage.copies.values() for file in copy.targets)
        gone = next(
            (file for file in wanted if file.digest in self.lost and not self._is_served(file, name)), None
        )
        node.agent.fetch_error = gone and Reason(Code.ORIGIN_CHANGED, f"'{gone.path}' is gone at the origin")
        choose(chores)()
        return True

    def answer(self, name: str) -> bool:
        """Answers a question to the origin, as a controller and the origin would together."""
        node = self.nodes[name]
        if not node.asked:
            return False
        version = node.asked.pop(0)
        live = [each.manifest for each in self.state.versions.values() if not each.purged]
        needed = [file for file in self.models[version].files if any(file in each.files for each in live)]
        lost = tuple(file.sha256 for file in needed if file.digest in self.lost)
        answer = events.LookedElsewhere(version, lost, saved=self.models[version])
        if needed and self.origin_is_away:
            answer = events.LookedElsewhere(version, problem="it does not answer")
        elif needed and version in node.agent.only_looked_for:
            self.origin_looks.append((name, version))
        elif needed:
            self.origin_reads.append((name, version))
        node.agent.tell(answer)
        return True

    def commit(self) -> bool:
        if self.catalog_is_away:
            return False
        step = self.scheduler.step(self.now)
        self.ended |= {each.name: each.start for each in step.changes if hasattr(each, "start")}
        transitions = [pair for pair in map(self.state.apply, step.changes) if any(pair)]
        self.revision, self._committed_at = self.revision + 1, self.now
        self.scheduler.committed(self.generation, self.revision, self.now)
        for name, guidance in step.guidance.items():
            self._send(name, guidance, guidance.wants.fetch)
        leased = (
            dict.fromkeys(self.nodes)
            if self._largest.follow(transitions)
            else leases_changed(self.state, transitions)
        )
        changed = (*machines_in(transitions, (Machine,)), *indirectly_changed(self.state, transitions))
        for name in dict.fromkeys(changed) | leased:
            self._send_orders(name, name in leased)
        self.on_change(transitions)
        return bool(step.changes or step.guidance)

    def _is_served(self, file: FileEntry, receiver: str) -> bool:
        others = (node for name, node in self.nodes.items() if name != receiver and not node.is_hung)
        return any(file.digest in node.agent.offered and node.has_whole(file) for node in others)

    def _welcome(self, name: str) -> None:
        self.nodes[name].down.append(events.Welcomed(self.generation, self.state.machines[name].incarnation))
        self.scheduler.set_presence(name, self.presence(name), self.now)
        self.scheduler.reconnected(name)
        self._send_orders(name, anew=True)

    def _send_orders(self, name: str, anew: bool) -> None:
        if (machine := self.state.machines.get(name)) and (node := self.nodes.get(name)):
            due = partial(custody_for, self.state, name, self.generation, self._largest.bytes)
            node.custody = due() if anew or node.custody is None else node.custody
            orders = orders_for(self.state, machine, self.generation, self.revision, node.custody)
            orders = replace(orders, format=self.format)
            self._send(name, orders, [version for start in orders.starts for version in start.spec.versions])

    def _send(self, name: str, message: events.Event, versions) -> None:
        if node := self.nodes.get(name):
            node.down.extend((events.ManifestsArrived(tuple(map(self.models.get, versions))), message))
