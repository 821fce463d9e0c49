"""The simulations of all features, each with standbys, while drives die, GPUs break and a model is bad.

The seed chooses the simulation. `CommitChecker` sees to it that no start gets what is out of service.
"""

import asyncio
from collections import Counter
from collections.abc import Callable

from tests.support.agent.fake_agent import manifest_of
from tests.support.simulation.nodes import GPUS, Machine
from tests.support.simulation.standbys import WORLDS, with_standbys
from tests.support.simulation.world import MB, STORM_S, World
from weightline.policy.agent import events
from weightline.records import commands
from weightline.records.machines import Duty
from weightline.records.starts import Start, StartSpec, State

BAD, GOOD, OTHER = (manifest_of(f"{name}:1", **{name: MB}) for name in ("bad", "good", "other"))


def _with_hardware(kind: type[World]) -> type[World]:
    class WithHardware(kind):
        async def _autoscale(self) -> None:
            for manifest in (BAD, GOOD, OTHER):
                await self._insist(commands.SaveVersion(manifest, gpus=1, warm=0))
            self._bad_gpus: set[tuple[str, int]] = set()
            self._bad_model_fails: Callable[[Start], bool] = lambda _: True
            for machine in self.machines:
                machine.agent.breaks = self._breaks
            faults = map(self._now_and_then, (self._break_gpu, self._cordon_gpu, self._kill_drive))
            await asyncio.gather(super()._autoscale(), *faults)

        def _breaks(self, start: Start) -> bool:
            is_on_bad_gpu = any((start.machine, gpu) in self._bad_gpus for gpu in start.gpus)
            if breaks := is_on_bad_gpu or (
                start.spec.version == BAD.version and self._bad_model_fails(start)
            ):
                self.referee.harmed.add(start.name)
            return breaks

        async def _now_and_then(self, fault) -> None:
            for _ in range(2):
                await asyncio.sleep(self.rng.uniform(0, STORM_S / 6))
                machine, lasts_s = self.rng.choice(self.machines), self.rng.uniform(1, STORM_S / 3)
                await fault(machine, self.rng.randrange(GPUS), lambda s=lasts_s: asyncio.sleep(s))

        async def _break_gpu(self, machine: Machine, gpu: int, lasting) -> None:
            self._bad_gpus.add((machine.name, gpu))
            await lasting()
            self._bad_gpus.clear()

        async def _cordon_gpu(self, machine: Machine, gpu: int, lasting) -> None:
            await World._insist(self, commands.SetDuty((machine.name,), Duty.CORDONED, gpus=(gpu,)))
            await lasting()
            cordoned = self.referee.state.machines[machine.name].cordoned_gpus
            assert cordoned == (gpu,), "a GPU's cordon was lost"
            await World._insist(self, commands.SetDuty((machine.name,), Duty.ACTIVE, gpus=(gpu,)))

        async def _kill_drive(self, machine: Machine, gpu: int, lasting) -> None:
            if machine.name in self._afflicted:
                return
            self._afflicted.add(machine.name)
            with self.referee.fault(machine.name, harms=True):
                machine.agent.disk_fails = lambda: True
                machine.process.context.run(machine.tell, events.StoreReplaced())
                await lasting()
            self.counts["failed stores"] += bool(self.referee.state.store_failure(machine.name))
            machine.agent.disk_fails = lambda: False
            self._afflicted.remove(machine.name)

        async def _uncordon(self) -> None:
            await self._insist(commands.SetDuty(tuple(each.name for each in self.machines), Duty.ACTIVE))

        async def _converge(self) -> None:
            await self._uncordon()
            await super()._converge()
            await self._uncordon()
            # A flaky disk may have left others with no room, until their failed removals are tried again.
            roomy = [each for each in self.machines if not each.agent.state.store.evictor.stuck]
            machine, gpu = self.rng.choice(roomy), self.rng.randrange(GPUS)
            await self._try_bad_models(machine.name, gpu)
            in_turn = GOOD.version, OTHER.version, GOOD.version, OTHER.version, GOOD.version
            await self._break_gpu(machine, gpu, lambda: self._fill(*in_turn))
            assert self._set_aside() == [(machine.name, gpu)], "the bad GPU alone was not set aside"
            await self._kill_drive(machine, gpu, lambda: self._await_its_custody(machine.name))
            state = self.referee.state
            await self._until("the store is back", lambda: not state.is_set_aside(machine.name))
            await self._until("its copies are back", self._agree)

        async def _try_bad_models(self, name: str, gpu: int) -> None:
            """One fails everywhere, and the others leave the very history that bad hardware would."""
            for self._bad_model_fails in (
                lambda _: True,
                lambda start: start.machine == name and gpu in start.gpus,
                lambda start: start.machine == name,
            ):
                for _ in range(4):
                    await self._fill(BAD.version)
                    assert not self._set_aside(), "a bad model got good hardware set aside"
                await self._uncordon()

        def _set_aside(self) -> list[tuple[str, int | None]]:
            """What is closed to any model but the bad one."""
            machines = self.referee.state.machines.values()
            whole = [(m.name, None) for m in machines if m.set_aside_until and m.set_aside_for != ("bad",)]
            return [*whole, *((each.name, gpu) for each in machines for gpu in each.set_aside_gpus)]

        async def _fill(self, *versions: str) -> None:
            state = self.referee.state
            for spec in (StartSpec(version, 1) for version in versions):
                key, count = self.rng.randbytes(8).hex(), GPUS * len(self.machines)
                starts = (await self._insist(commands.CreateStarts(key, spec, count))).starts
                await self._until(
                    "they settle", lambda: {s.state for s in state.starts.values()} <= {State.RUNNING}
                )
                await asyncio.sleep(1)
                await self._insist(commands.StopStarts(tuple(start.name for start in starts)))
                await self._until("they stop", lambda: not state.starts)

        async def _await_its_custody(self, name: str) -> None:
            state = self.referee.state
            await self._until("the store is set aside", lambda: state.is_set_aside(name))
            await self._fill(GOOD.version)
            await self._until("its custody moves", lambda: not state.custody_on.get(name))

    return WithHardware


def simulate_hardware(seed: int) -> Counter[str]:
    return with_standbys(_with_hardware(WORLDS[seed % len(WORLDS)]), seed, "--hardware")
