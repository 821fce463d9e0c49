"""One fake agent and a stand-in for the scheduler, for tests that read as stories."""

from collections.abc import Callable, Sequence
from typing import Any

from msgspec.structs import replace

from tests.support.agent.fake_agent import Chore, FakeAgent
from weightline.policy.agent import events
from weightline.records.custody import CustodyOrders
from weightline.records.guidance import Guidance, Wants
from weightline.records.levels import LEVEL
from weightline.records.loads import MAIN, Goal, Wanted
from weightline.records.machines import Inventory, Machine, MachineSpec
from weightline.records.manifests import Manifest
from weightline.records.orders import Orders
from weightline.records.reasons import Reason
from weightline.records.reports import Holding, Phase, Report
from weightline.records.starts import Start, StartSpec, State

MB = 1_000_000
SPEC = MachineSpec("r0", 8, 0, 0, "", {}, level=LEVEL)


class Scene:
    def __init__(
        self, cap_bytes: int = 1000 * MB, scrub_period_s: float = 0.0, memory_bytes: int = 0
    ) -> None:
        self.now = 1000.0
        self.starts: dict[str, Start] = {}
        self.manifests: dict[str, Manifest] = {}
        self.lost: tuple[str, ...] = ()
        self.unmountable: dict[str, Reason] = {}
        self.attachments: dict[str, tuple[Wanted, ...]] = {}
        self.wants = Wants()
        self.custody: CustodyOrders | None = None
        self.inventory: tuple[str, ...] = ()
        self.report = Report("m0", 0, 0, 0, 0)
        self.generation = 1
        self.incarnation = self._revision = self._count = 0
        self.agent = FakeAgent("m0", cap_bytes, lambda: self.now, self._hear, scrub_period_s, memory_bytes)
        self.welcome()
        self.settle()

    def welcome(self) -> None:
        self.incarnation += 1
        self.agent.tell(events.Welcomed(self.generation, self.incarnation))
        self.send_orders()
        self.want()

    def crash(self) -> None:
        self.agent.restart()
        self.welcome()

    def restore(self) -> None:
        self.generation += 1
        self.agent.tell(events.Welcomed(self.generation, self.incarnation))

    def send_orders(self) -> None:
        self._revision += 1
        self.agent.tell(events.ManifestsArrived(tuple(self.manifests.values())))
        machine = Machine("m0", SPEC, self.incarnation, "", lost=self.lost)
        starts = tuple(self.starts.values())
        self.agent.tell(
            Orders(
                self.generation,
                self._revision,
                machine,
                starts,
                self.unmountable,
                custody=self.custody,
                attachments=self.attachments,
            )
        )

    def want(self, *fetch: Manifest, **wants: object) -> None:
        self.manifests |= {manifest.version: manifest for manifest in fetch}
        self.wants = Wants(tuple(manifest.version for manifest in fetch), **wants)
        self._revision += 1
        self.agent.tell(events.ManifestsArrived(fetch))
        self.agent.tell(Guidance(1, self._revision, self.wants, {}))

    def queue(
        self,
        manifest: Manifest,
        gpus: tuple[int, ...] = (),
        also: Sequence[Manifest] = (),
        runtime: str | None = None,
        keep_if_damaged: bool = False,
    ) -> str:
        self._count += 1
        name = f"s{self._count}"
        self.manifests |= {each.version: each for each in (manifest, *also)}
        further = {f"w{i}": m.version for i, m in enumerate(also)}
        spec = StartSpec(
            manifest.version, None, runtime, with_versions=further, keep_if_damaged=keep_if_damaged
        )
        self.starts[name] = Start(name, spec, State.QUEUED, self.now, "m0", 1, gpus)
        self.send_orders()
        return name

    def change(self, name: str, **fields: object) -> None:
        self.starts[name] = replace(self.starts[name], **fields)
        self.send_orders()

    def place(self, name: str) -> None:
        self.change(name, state=State.PLACED, incarnation=self.incarnation)

    def drop(self, name: str) -> None:
        del self.starts[name]
        self.send_orders()

    def run(self, manifest: Manifest, gpus: tuple[int, ...] = (), **options: Any) -> str:
        name = self.queue(manifest, gpus, **options)
        self.settle()
        assert self.phase(name) is Phase.PINNED, self.holding(name)
        self.place(name)
        self.settle()
        self.change(name, state=State.RUNNING)
        return name

    def stop(self, name: str) -> None:
        self.change(name, state=State.STOPPING)
        self.settle()
        assert self.phase(name) is Phase.EXITED
        self.drop(name)

    def cache(self, *manifests: Manifest) -> None:
        for manifest in manifests:
            self.stop(self.run(manifest))
            self.wait(1)

    def wait(self, seconds: float) -> None:
        self.now += seconds
        self.agent.tell(events.Tick())

    def settle(self, chores: Callable[[], list[Chore]] | None = None) -> None:
        for _ in range(10_000):
            if not (pending := (chores or self.agent.chores)()):
                return
            pending[0]()
        raise AssertionError("the agent never comes to rest")

    def holding(self, name: str) -> Holding | None:
        return next((holding for holding in self.report.holdings if holding.start_id == name), None)

    def phase(self, name: str) -> Phase | None:
        holding = self.holding(name)
        return holding and holding.phase

    def _hear(self, message: Inventory | Report) -> None:
        if isinstance(message, Inventory):
            self.inventory = message.versions
            return
        self.report = message
        for holding in message.holdings:
            if holding.phase is Phase.PINNED and (unlisted := {*holding.spec.versions} - {*self.inventory}):
                assert self.agent.disk_is_slow and unlisted == {holding.spec.version}


def order(
    scene: Scene, start: str, name: str, manifest: Manifest, goal: Goal = Goal.LOADED, serial=1
) -> Wanted:
    scene.manifests[manifest.version] = manifest
    wanted = Wanted(name, manifest.version, serial, goal)
    if name == MAIN:
        scene.change(start, reload=wanted)
    else:
        others = (each for each in scene.attachments.get(start, ()) if each.key != wanted.key)
        scene.attachments[start] = (*others, wanted)
        scene.send_orders()
    return wanted
