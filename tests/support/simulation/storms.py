"""The whole system while many nodes fail at once, with the usual single faults on top."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack

from tests.support.agent.fake_agent import Server
from tests.support.simulation.groups import GroupWorld
from tests.support.simulation.nodes import DEAD_AFTER_S, Controller, Machine
from tests.support.simulation.world import play
from weightline.policy.scheduler.liveness import SUSPICION_PATIENCE
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.starts import StartSpec, State

RESTART_S = 2.5
"""Two seconds, and the simulated check and start-up."""


class StormWorld(GroupWorld):
    """In calm weather afterwards, the storms must also cost the deployment no more than is promised."""

    async def _autoscale(self) -> None:
        size = self.rng.choice([1, 1, 2])
        self._wanted_replicas = self.rng.randint(2, 6) // size
        spec = StartSpec("a:1", machines=size)
        await self._insist(
            commands.SetDeployment("chat", spec, self._wanted_replicas, RollLimits(drain_s=1.0))
        )
        for _ in range(2):
            await asyncio.sleep(self.rng.uniform(1, 8))
            storm = self.rng.choice([self._cut_power, self._cut_off, self._lose_catalog])
            pool = [*self.machines, *self.controllers] if storm == self._cut_power else self.machines
            nodes = [each for each in pool if each.name not in self._afflicted and self.rng.random() < 0.8]
            self._afflicted.update(node.name for node in nodes)
            with ExitStack() as faults:
                for node in nodes:
                    faults.enter_context(self.referee.fault(node.name, harms=storm == self._cut_power))
                await storm(nodes)
            self._afflicted.difference_update(node.name for node in nodes)

    async def _cut_power(self, nodes: Sequence[Machine | Controller]) -> None:
        async def reboot(node: Machine | Controller) -> None:
            self.network.kill(node.process, with_goodbye=False)
            if isinstance(node, Machine):
                node.lose_power()
            await asyncio.sleep(self.rng.uniform(1, 20))
            node.boot()

        self.counts["power cuts"] += 1
        await asyncio.gather(*map(reboot, nodes))

    async def _cut_off(self, machines: Sequence[Machine]) -> None:
        processes = [machine.process for machine in machines]
        for process in processes:
            process.can_send = process.can_receive = False
        await asyncio.sleep(SUSPICION_PATIENCE * DEAD_AFTER_S + 6)
        for process in processes:
            process.can_send = process.can_receive = True
            await asyncio.sleep(self.rng.uniform(0, 0.5))

    async def _lose_catalog(self, machines: Sequence[Machine]) -> None:
        self.consensus.has_quorum = False
        for machine in machines:
            await asyncio.sleep(self.rng.choice([0, 0, 2]))
            self.referee.harmed.update(machine.agent.servers)
            for name in list(machine.agent.servers):
                machine.process.context.run(machine.agent.end_server, name)
        await asyncio.sleep(RESTART_S)
        self.consensus.has_quorum = True

    def _servers(self) -> dict[str, Server]:
        """The deployment's that serve."""
        servers = (each for machine in self.machines for each in machine.agent.servers.items())
        return {name: s for name, s in servers if s.start.deployment and s.ready and not s.stopping}

    def _serving(self) -> int:
        return len(self._servers())

    def _replicas_by_server(self) -> dict[str, str]:
        servers = (each for machine in self.machines for each in machine.agent.servers.items())
        return {name: each.start.replica_id for name, each in servers}

    def _stopped_for_rot(self, replicas: dict[str, str]) -> int:
        """A replica must serve until an agent, with no order, stops one of its servers on wrong bytes."""
        adopted, distrusted = self.referee.adopted, self.referee.distrusted
        found = {each for name, each in replicas.items() if distrusted & {name, adopted.get(name)}}
        return sum(each in found for each in replicas.values())

    async def _settle(self) -> None:
        state = self.referee.state

        def is_whole() -> bool:
            replicas = [(s.state, s.reason) for s in state.starts.values() if not s.member]
            return replicas == [(State.RUNNING, None)] * self._wanted_replicas and self._agree()

        for _ in range(2):
            await self._until("only the deployment runs", is_whole)
            await asyncio.sleep(DEAD_AFTER_S)

    async def _converge(self) -> None:
        state = self.referee.state
        await self._insist(
            commands.StopStarts(tuple(s.name for s in state.starts.values() if not s.deployment))
        )
        await self._settle()
        count, has_groups = self._serving(), bool(state.members)
        if not has_groups:
            sound = {name for name, each in self._servers().items() if not each.has_wrong_bytes}
            await self._lose_catalog(self.machines)
            is_back = sound <= self._servers().keys() and self._serving() <= count
            assert is_back, "a replica was not restarted"
            await self._settle()
        cut = self.machines if has_groups else self.rng.sample(self.machines, self.rng.randint(2, 5))
        replicas = self._replicas_by_server()
        healing = asyncio.create_task(self._cut_off(cut))
        for _ in range(1000):
            assert self._serving() >= count - self._stopped_for_rot(replicas), (
                "fewer replicas serve than before the cut"
            )
            await asyncio.sleep(0.05)
        await healing
        launches = [name for machine in self.machines for name in machine.agent.launches]
        self.counts += Counter(
            restarted=len(launches) - len(set(launches)), adopted=len(self.referee.adopted)
        )
        await super()._converge()


def simulate_storms(seed: int) -> Counter[str]:
    return play(StormWorld(seed), f"--storms --first {seed} --seeds 1")
