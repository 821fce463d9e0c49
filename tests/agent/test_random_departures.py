"""The seeded lives of `test_random_losses`, in which machines are also forgotten and their disks taken away.

The controllers' own check decides that, on the agents' own answers. Its event loop goes by the world's clock.
"""

import asyncio
from collections import Counter
from contextlib import suppress
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.agent.scene import SPEC, Scene
from tests.agent.test_random_losses import MODELS, STEPS, World
from weightline.controller.departures import COUNTS_FOR_S, Departures
from weightline.controller.sessions.holders import Holders
from weightline.policy.agent import events
from weightline.policy.scheduler import machines
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.protocol.messages import Answer, VerifyCopies
from weightline.records.commands import ForgetMachines
from weightline.records.machines import Duty, Inventory, Machine
from weightline.records.reasons import Code, WeightlineError
from weightline.records.reports import Presence
from weightline.records.versions import Damage, Version


class Fleet(World):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.loop = asyncio.SelectorEventLoop()
        self.loop.time = lambda: self.now
        self.cache, self.reports = SchedulerCache(), {}
        for version, manifest in MODELS.items():
            self.cache.write(Version(version, manifest, 1, 0.0))
        catalog = SimpleNamespace(state=self.cache.state, loaded=True, recovering=False, barrier=AsyncMock())
        holders = Holders(
            catalog, SimpleNamespace(reports=self.reports, presence=self.presence), self.vouch, None
        )
        audit = SimpleNamespace(look_into=AsyncMock())
        self.departures = Departures(catalog, holders, audit, self, self.reports, self.loop.time)
        self.cache.listen(Machine, lambda old, new: self.departures.catalog_changed([(old, new)]))
        self.forgetting: asyncio.Task[None] | None = None

    def presence(self, name: str) -> Presence:
        return Presence.SILENT if name in self.silent else Presence.HEARD

    async def vouch(self, name: str, question: VerifyCopies) -> Answer:
        self.questions = number = self.questions + 1
        agent = self.machines[name].agent
        agent.tell(events.VouchAsked(number, question.version, question.vouch_for, ""))
        while not (given := [each for each in agent.answers if each.question == number]):
            await asyncio.sleep(0.5)
        return Answer(0, checked=given[0].checked, damaged=given[0].damaged)

    @property
    def linked_in(self) -> dict[str, str]:
        return {}

    async def damage_in(self, files, read, closely, proved) -> list[Damage]:
        """It stands in for the examiner of the origin."""
        await asyncio.sleep(2 * bool(read))
        if self.origin_is_away:
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "it does not answer")
        return [Damage(file.path, file.sha256, True) for file in files if file.digest not in self.origin]

    async def drain(self, names: tuple[str, ...]) -> None:
        self.draining.update(names)
        self.commit()

    async def forget(self, name: str) -> None:
        while True:
            try:
                relying_on = await self.departures.confirm([name], self.drain)
                machines.forget(self.cache, ForgetMachines((name,), relying_on))
                break
            except WeightlineError as error:
                if error.reason.cause != "last_copy_unchecked":
                    self.seen["refused"] += 1
                    return
        self.seen["forgotten"] += bool(self.machines[name].inventory)
        now, self.machines[name] = self.now, (new := Scene())
        new.now, new.agent.name, new.agent.look_elsewhere = now, name, partial(self.ask, name)
        new.crash()
        self.draining.discard(name)

    def commit(self) -> None:
        for name, scene in self.machines.items():
            duty = Duty.DRAINING if name in self.draining else Duty.ACTIVE
            self.cache.write(Machine(name, SPEC, 1, "process", duty=duty))
            self.cache.write(Inventory(name, 1, 1, scene.inventory, "", remains=scene.report.remains or ()))
            self.reports[name] = scene.report

    def step(self) -> None:
        super().step()
        self.commit()
        if self.forgetting and self.forgetting.done():
            self.forgetting = self.forgetting.result()
        if not self.forgetting and self.rng.random() < 0.004:
            self.forgetting = self.loop.create_task(self.forget(self.rng.choice(list(self.machines))))
        for _ in range(3):
            self.loop.call_soon(self.loop.stop)
            self.loop.run_forever()
        if self.forgetting:
            # No check can see a fault that comes after its read.
            unsettled = self.settled_at.keys() - self.guarded
            self.settled_at |= dict.fromkeys(unsettled, self.now + 2 * COUNTS_FOR_S)

    def close(self) -> None:
        while tasks := asyncio.all_tasks(self.loop):
            for task in tasks:
                task.cancel()
            with suppress(asyncio.CancelledError):
                self.loop.run_until_complete(asyncio.wait(tasks))
        self.loop.close()


@pytest.mark.parametrize("seeds", [range(first, first + 10) for first in range(0, 30, 10)], ids=str)
def test_no_machine_is_forgotten_with_the_last_good_bytes_of_a_file(seeds):
    seen: Counter[str] = Counter()
    for seed in seeds:
        fleet = Fleet(seed)
        try:
            for _ in range(2 * STEPS):
                fleet.step()
        finally:
            fleet.close()
        seen += fleet.seen
    assert all(seen[what] >= 5 for what in ("guarded", "forgotten", "refused")), seen
