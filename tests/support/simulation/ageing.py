"""A site whose machines, releases and adapters come and go, and a census of all that it keeps meanwhile.

The controllers, their API and the agents' decisions are the product's. After each round the clocks move on
without the fresh scheduler that a jump would bring, since that would hide what the scheduler leaks.
"""

import asyncio
import tempfile
from collections import Counter, deque
from collections.abc import Callable
from itertools import count
from pathlib import Path

from msgspec import Struct, structs

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.disasters import Bystander
from tests.support.simulation.names import SharedNames
from tests.support.simulation.nodes import Machine
from tests.support.simulation.world import play
from weightline.controller.api import versions as calls
from weightline.records import commands
from weightline.records.attachments import Stage, Target
from weightline.records.deployments import RollLimits
from weightline.records.joining import DAY_S
from weightline.records.starts import StartSpec, State

MACHINES = 4
_COLLECTIONS = (dict, list, set, frozenset, deque, tuple)


def census(root: object, label: str) -> Counter[str]:
    """The entries of every collection that the product's objects reach, by the shortest way there."""
    counts, seen, due = Counter[str](), set[int](), deque([(label, root)])
    while due:
        path, each = due.popleft()
        if id(each) in seen:
            continue
        seen.add(id(each))
        if isinstance(each, deque) and each.maxlen:
            continue
        if isinstance(each, _COLLECTIONS):
            counts[path] += len(each)
            due.extend((f"{path}[]", one) for one in (each.values() if isinstance(each, dict) else each))
        elif each is root or any(kind.__module__.startswith("weightline.") for kind in type(each).__mro__):
            slots = {name: getattr(each, name, None) for name in getattr(each, "__slots__", ())}
            fields = structs.asdict(each) if isinstance(each, Struct) else getattr(each, "__dict__", slots)
            kind = type(each).__name__
            owner = f"{label} {kind}" if not isinstance(each, Struct) else path
            due.extend((f"{owner}.{name}", one) for name, one in fields.items())
    return counts


class Ageing(SharedNames):
    """In each round one machine is replaced, one release is rolled out, and one adapter comes and goes."""

    def __init__(
        self, folder: Path, rounds: int, days: float, look: Callable[[int, Counter[str]], None]
    ) -> None:
        super().__init__(0, folder)
        self._rounds, self._days, self._look, self._numbers = rounds, days, look, count()

    async def run(self) -> None:
        simulate_surroundings(self.rng)
        self.now = asyncio.get_running_loop().time
        site = self.site = await self.fleet.add("a", machines=0)
        for _ in range(MACHINES):
            await self._add_machine()
        for number in range(self._rounds):
            await self._release(number)
            await self._adapter(number)
            await self._replace_machine()
            for controller in site.controllers:
                controller.core._clock.agree = lambda at_once: False
                controller.core._clock._wall_offset += self._days * DAY_S / self._rounds
            if (number + 1) % (self._rounds // 3) == 0:
                await asyncio.sleep(70)
                self._look(number + 1, self._census())

    def _census(self) -> Counter[str]:
        site, counts = self.site, Counter[str]()
        follower = next(each for each in site.controllers if each is not site.leader)
        for label, controller in (("leader", site.leader), ("follower", follower)):
            counts += census([controller.core, site.api_of(controller.core)], label)
        counts += census([site.machines[0].agent.state, site.machines[0].link], "agent")
        counts["agent's files"] = len(site.machines[0].agent.disk.files())
        counts += Counter(
            {f"catalog {kind.__name__}": len(each) for kind, each in site.disks.records.items()}
        )
        return counts + Counter(f"origin {key.split('/')[1]}" for key in self.store.objects)

    async def _wait(self, goal: str, reached: Callable[[], object]) -> None:
        for _ in range(1200):
            if reached():
                return
            await asyncio.sleep(0.05)
        raise AssertionError(f"never reached: {goal}")

    async def _add_machine(self) -> None:
        site, name, key = self.site, f"m{next(self._numbers)}", self.rng.randbytes(16).hex()
        await site.submit(commands.EnrolMachine(name, key))
        site.machines.append(Machine(name, self.rng, Bystander(), site.members, key))
        await self._wait(f"{name} has joined", lambda: name in site.state.inventories)

    async def _replace_machine(self) -> None:
        """The first machine stays for good, so that its agent ages too."""
        site = self.site
        await self._add_machine()
        gone = site.machines.pop(1)
        self.network.kill(gone.process, with_goodbye=True)
        await site.submit(commands.DeclareDead((gone.name,)))
        await self._wait("its starts have moved", lambda: not site.state.starts_on.get(gone.name))
        await site.confirm(commands.ForgetMachines((gone.name,)))

    async def _release(self, number: int) -> None:
        site, name = self.site, f"chat:{number}"
        await self.save(site, name, name.encode())
        await site.submit(commands.SetDeployment("chat", StartSpec(name, 1), MACHINES, RollLimits(drain_s=0)))
        running = [(name, State.RUNNING)] * MACHINES
        await self._wait(
            f"{name} runs", lambda: [(s.spec.version, s.state) for s in site.state.starts.values()] == running
        )
        if number >= 2:
            await self._purge(f"chat:{number - 2}")

    async def _adapter(self, number: int) -> None:
        site, name, target = self.site, f"adapter-{number}", Target("chat")
        await self.save(site, f"{name}:1", name.encode())
        await site.submit(commands.Attach(target, name, f"{name}:1"))
        attached = [Stage.ATTACHED] * MACHINES
        await self._wait(
            f"{name} serves", lambda: [b.stage for b in site.state.bindings.values()] == attached
        )
        await site.submit(commands.Detach(target, name))
        await self._wait(f"{name} has gone", lambda: not site.state.bindings)
        await self._purge(f"{name}:1")

    async def _purge(self, name: str) -> None:
        for call in (calls.retire_version, calls.purge_version):
            await self.site.call(lambda api, call=call: call(api, name, calls.ForceQuery(), None))


def growth(rounds: int, days: float = 1500) -> dict[str, float]:
    """Entries a round, for all that grows in both the second and the last third of the run."""
    looks: list[Counter[str]] = []
    with tempfile.TemporaryDirectory(prefix="weightline-ageing-") as folder:
        play(Ageing(Path(folder), rounds, days, lambda _, counts: looks.append(counts)), "ageing")
    first, second, last = looks
    rates = {
        path: min(second[path] - first[path], last[path] - second[path]) / (rounds // 3) for path in last
    }
    return {path: round(rate, 1) for path, rate in sorted(rates.items()) if rate >= 0.5}
