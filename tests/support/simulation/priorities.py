"""The world's faults on a fleet where starts, groups and deployments preempt each other."""

import asyncio
from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from tests.support.simulation.catalog import Consensus
from tests.support.simulation.referee import Referee
from tests.support.simulation.world import World, play
from weightline.records import commands
from weightline.records.catalog import Change
from weightline.records.machines import Duty
from weightline.records.starts import Start, StartSpec, State

DRAIN_S = 5.0


class PreemptionReferee(Referee):
    def __init__(self) -> None:
        super().__init__()
        self.counts: Counter[str] = Counter()
        self.excused: set[str] = set()
        """Starts that a client has asked to stop, and machines that have been drained."""
        self._drained_from: dict[str, float] = {}

    def committed(self, changes: Sequence[Change]) -> None:
        before = dict(self.state.starts)
        super().committed(changes)
        for start in self.state.starts.values():
            if start.machine and start.state is not State.QUEUED:
                assert len(start.gpus) == start.spec.gpus, f"{start.name} was placed without its GPUs"
            if start.machine:
                self._check_loser(before, before.get(start.name, start), start)

    def _check_loser(self, before: dict[str, Start], old: Start, new: Start) -> None:
        now = asyncio.get_running_loop().time()
        if new.yields_to is None:
            self.counts["spared"] += self._drained_from.pop(new.name, None) is not None
        elif new.state is State.RUNNING:
            self._drained_from.setdefault(new.name, now)
            assert new.reason, f"{new.name} is offered while it drains"
            winner = self.state.starts.get(new.yields_to)
            assert winner and winner.state is State.QUEUED, f"{new.name} is drained for nobody"
            self._check_ranks(new, winner)
        elif old.state is not new.state and not self._is_excused(new):
            self.counts["preempted"] += 1
            both = before | self.state.starts
            self._check_ranks(new, both[new.yields_to])
            for each in both.values():
                if each.replica_id == new.yields_to and not each.group:
                    pins = (pin for pin in self._pins if pin[0] == each.name)
                    assert any(pins), f"{new.name} was stopped before its winner was pinned"
            drained_s = now - self._drained_from.get(new.name, now)
            assert old.state is not State.RUNNING or drained_s >= DRAIN_S - 1e-6, (
                f"{new.name} was not drained: {drained_s:.3f} s"
            )

    def _is_excused(self, start: Start) -> bool:
        replica = self.state.replica_of(start)
        is_doomed = replica.group is not None and replica.group.fate is not None
        return bool(start.deployment or is_doomed or self.excused & {start.replica_id, *replica.machines})

    def _check_ranks(self, loser: Start, winner: Start) -> None:
        outranked = loser.spec.preemptible and loser.spec.priority < winner.spec.priority
        assert outranked, f"{loser.name} was preempted wrongly"


class PriorityWorld(World):
    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.referee = PreemptionReferee()
        self.consensus = Consensus(self.network, self.referee.committed)

    async def run(self) -> None:
        await super().run()
        self.counts += self.referee.counts

    async def _request(self) -> None:
        if self.rng.random() < 0.7:
            await super()._request()
            return
        spec = StartSpec(
            "d:1", self.rng.choice([1, 1, 2]), preemptible=True, priority=self.rng.choice([-2, -1])
        )
        spec = replace(spec, machines=self.rng.choice([None, None, None, 2]))
        outcome = await super()._insist(commands.CreateStarts(self.rng.randbytes(8).hex(), spec, 3))
        await asyncio.sleep(self.rng.uniform(5, 30))
        await self._insist(commands.StopStarts(tuple(start.name for start in outcome.starts)))

    async def _insist(self, command: commands.Command) -> commands.Outcome | None:
        match command:
            case commands.CreateStarts() | commands.SetDeployment():
                ranks = {"priority": self.rng.randint(-1, 2), "preemptible": self.rng.random() < 0.5}
                command = replace(command, spec=replace(command.spec, **ranks))
            case commands.StopStarts():
                # Most winners should outlast their losers' drains.
                await asyncio.sleep(self.rng.choice([0, 8]))
                self.referee.excused.update(command.ids)
            case commands.SetDuty(duty=Duty.DRAINING):
                self.referee.excused.update(command.machines)
        return await super()._insist(command)


def simulate_priorities(seed: int) -> Counter[str]:
    return play(PriorityWorld(seed), f"--priorities --first {seed} --seeds 1")
