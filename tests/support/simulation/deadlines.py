"""Machines that get notice of their end, with faults aimed at them and at the leader while it runs."""

import asyncio
from collections import Counter
from contextlib import suppress

from tests.support.simulation.groups import GroupWorld
from tests.support.simulation.nodes import EPOCH_S, Machine
from tests.support.simulation.world import play
from weightline.policy.agent import events
from weightline.records import commands
from weightline.records.deadlines import Deadline
from weightline.records.machines import Duty
from weightline.records.starts import State

SKEW_S = 4.0
"""How far the simulated controllers' clocks may be apart."""
AWAIT_ORDERS_S = 10.0


class DeadlineWorld(GroupWorld):
    async def _autoscale(self) -> None:
        await asyncio.gather(super()._autoscale(), *map(self._take_away, self.rng.sample(self.machines, 3)))

    async def _insist(self, command: commands.Command) -> commands.Outcome | None:
        """The operator who drains machines for a while must not call a deadline off."""
        if isinstance(command, commands.SetDuty) and command.machines[0] in self.referee.out_of_time:
            return None
        return await super()._insist(command)

    async def _take_away(self, machine: Machine) -> None:
        rng, name, agent = self.rng, machine.name, machine.agent
        await asyncio.sleep(rng.uniform(1, 20))
        with suppress(TimeoutError):
            await asyncio.wait_for(self._until("it has a server", lambda: bool(agent.servers)), 5)
        await self._until("no operator is at it", lambda: name not in self._afflicted)
        within_s, is_own = rng.choice([3, 8, 20]), rng.random() < 0.6
        deadline = Deadline(name, _now() + within_s, within_s)
        self.referee.out_of_time[name] = deadline.at - deadline.sigterm_s(0) - SKEW_S - EPOCH_S
        self.counts["servers under notice"] += len(agent.servers)
        agent.ignores_sigterm = rng.random() < 0.3
        if is_own:
            machine.leave(events.DeadlineFound(deadline))
        else:
            await self._insist(commands.DrainBy((name,), deadline))
        due = deadline.at + (0 if is_own else SKEW_S)
        await asyncio.gather(self._disturb(machine, within_s), self._expect_no_servers(machine, due))
        agent.ignores_sigterm = False
        await self._expect_no_endpoints(name, deadline.at + SKEW_S)
        await super()._insist(commands.SetDuty((name,), Duty.ACTIVE))
        await self._until("its agent drops the deadline", lambda: not agent.state.deadlines.earliest)
        del self.referee.out_of_time[name]

    async def _disturb(self, machine: Machine, within_s: float) -> None:
        await asyncio.sleep(self.rng.uniform(0, within_s))
        leader = [each for each in self.controllers if each.name == self.consensus.fence.leader]
        await self._fault(self.rng.choice([machine, machine, *leader]))

    async def _expect_no_servers(self, machine: Machine, due: float) -> None:
        """An agent that knows of the deadline needs only to have run for its last second.

        One that was away at the deadline first waits up to 10 s for orders, unless the deadline is its own.
        """
        able_since = back_at = _now()
        while _now() < max(due, able_since + 1):
            await asyncio.sleep(0.02)
            known, own = machine.agent.state.deadlines.earliest, machine.agent.state.deadlines.unheard
            if machine.process.dead or machine.process.paused or not known:
                able_since = back_at = _now()
            elif (
                known.id not in own
                and known.at <= back_at
                and _now() - back_at < min(AWAIT_ORDERS_S, machine.link.orders_age_s)
            ):
                able_since = _now()
            assert _now() < due + 100, f"{machine.name} never learnt of its deadline"
        self.counts["deadlines met on time"] += able_since + 1 <= due
        assert not machine.agent.servers, f"{machine.name} has servers past its deadline"

    async def _expect_no_endpoints(self, name: str, due: float) -> None:
        state = self.referee.state
        await self._until("the catalog has it", lambda: bool(state.machines[name].deadline) and _now() > due)
        commits = len(self.consensus.log)
        await self._until("a leader works", lambda: len(self.consensus.log) > commits + 10)
        assert all(start.state is State.STOPPING for start in state.starts_on[name].values()), (
            f"{name} has endpoints past its deadline"
        )


def _now() -> float:
    return EPOCH_S + asyncio.get_running_loop().time()


def simulate_deadlines(seed: int) -> Counter[str]:
    return play(DeadlineWorld(seed), f"--deadlines --first {seed} --seeds 1")
