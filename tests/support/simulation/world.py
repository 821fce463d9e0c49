"""One seeded run: clients and faults for a while, then calm, in which the cluster must converge."""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import Any

from tests.support.agent.fake_agent import manifest_of
from tests.support.simulation.catalog import Consensus
from tests.support.simulation.network import Network, NetworkLoop
from tests.support.simulation.nodes import MEMBERS, Controller, Machine
from tests.support.simulation.referee import Referee
from weightline.controller.api.render import Renderer
from weightline.policy.orders import custody_for
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.machines import Duty
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import StartSpec, State
from weightline.records.versions import Terms

MB = 1_000_000
MACHINES = 5
STORM_S = 30.0
CALM_S = 150.0
HEDGE_S = 1.0
MANIFESTS = [
    manifest_of("a:1", shared=60 * MB, a1=50 * MB),
    manifest_of("a:2", shared=60 * MB, a2=50 * MB),
    manifest_of("b:1", b=150 * MB),
    manifest_of("c:1", c1=70 * MB, c2=70 * MB),
    manifest_of("d:1", d=30 * MB),
]


class World:
    def __init__(self, seed: int, referee: Referee | None = None) -> None:
        self.rng = Random(seed)
        self.counts: Counter[str] = Counter()
        self.referee = referee or Referee()
        self.network = Network(self.rng)
        self.consensus = Consensus(self.network, self.referee.committed)
        self._answers: dict[str, tuple[str, ...]] = {}
        self._afflicted: set[str] = set()
        self._wanted_replicas = 0
        self.storm: asyncio.TaskGroup | None = None

    async def run(self) -> None:
        self.controllers = [Controller(member.name, self.rng, self.consensus) for member in MEMBERS]
        self.machines = [Machine(f"m{index}", self.rng, self.referee) for index in range(MACHINES)]
        for manifest in MANIFESTS:
            await self._insist(commands.SaveVersion(manifest, gpus=1, terms=self._terms_of(manifest)))
        await self._until("all machines join", lambda: len(self.referee.state.machines) == MACHINES)
        async with asyncio.TaskGroup() as storm:
            storm.create_task(self._autoscale())
            storm.create_task(self._repeat(storm, self._race_to_publish, 8.0))
            storm.create_task(self._repeat(storm, self._read, 0.2))
            storm.create_task(self._repeat(storm, self._request, self.rng.uniform(0.1, 0.6)))
            storm.create_task(self._repeat(storm, self._fault, self.rng.uniform(0.5, 3.0)))
            self.storm = storm
            await asyncio.sleep(STORM_S)
            self.storm = None
        self.consensus.is_flaky = False
        await self._converge()

    async def _repeat(self, group: asyncio.TaskGroup, work: Callable, mean_gap_s: float) -> None:
        elapsed_s = 0.0
        while elapsed_s < STORM_S:
            group.create_task(work())
            elapsed_s += (gap_s := self.rng.expovariate(1 / mean_gap_s))
            await asyncio.sleep(min(gap_s, STORM_S))

    async def _insist(self, command: commands.Command) -> commands.Outcome | None:
        """As the client does: the same key to another controller each second, leaving earlier tries open."""
        key, answer = self.rng.randbytes(8).hex(), asyncio.get_running_loop().create_future()

        async def attempt(controller: Controller) -> None:
            try:
                outcome = await controller.core.submit(command, key)
            except WeightlineError as error:
                if error.reason.code in (Code.CATALOG_UNAVAILABLE, Code.OVERLOADED):
                    self.counts["shed"] += error.reason.code is Code.OVERLOADED
                    return
                outcome = None
            if outcome and isinstance(command, commands.CreateStarts):
                self._check_answer(command, outcome)
            if not answer.done():
                answer.set_result(outcome)

        for _ in range(round(CALM_S / HEDGE_S)):
            controller = self.rng.choice(self.controllers)
            controller.process.spawn(attempt(controller)).add_done_callback(asyncio.Task.result)
            if (await asyncio.wait([answer], timeout=HEDGE_S))[0]:
                return answer.result()
        raise AssertionError(f"no answer to {command}")

    def _check_answer(self, command: commands.CreateStarts, outcome: commands.Outcome) -> None:
        ids = tuple(start.name for start in outcome.starts)
        assert len(ids) == command.replicas
        assert self._answers.setdefault(command.key, ids) == ids, "one key gave two answers"
        known = self.referee.state.starts.keys() | self.referee.ended.keys()
        assert known >= set(ids), "an acknowledged start is not in the catalog"

    def _terms_of(self, manifest: Manifest) -> Terms:
        return Terms()

    def _requested(self) -> StartSpec:
        return StartSpec(self.rng.choice(MANIFESTS).version, self.rng.choice([1, 1, 2]))

    def _deployed(self) -> tuple[StartSpec, int]:
        return StartSpec(self.rng.choice(["a:1", "a:2"])), self.rng.randint(0, 3)

    async def _request(self) -> None:
        rng, spec = self.rng, self._requested()
        outcome = await self._insist(commands.CreateStarts(rng.randbytes(8).hex(), spec, rng.randint(1, 3)))
        await asyncio.sleep(rng.expovariate(1 / 1.5))
        if rng.random() < 0.97:
            await self._insist(commands.StopStarts(tuple(start.name for start in outcome.starts)))

    async def _race_to_publish(self) -> None:
        name = f"raced:{self.rng.getrandbits(32)}"
        rivals = [manifest_of(name, **{f"{name}-{side}": MB}) for side in "xy"]
        outcomes = await asyncio.gather(*(self._insist(commands.SaveVersion(each, 1, 0)) for each in rivals))
        winners = [manifest for manifest, outcome in zip(rivals, outcomes, strict=True) if outcome]
        assert winners == [self.referee.state.versions[name].manifest], f"{name} was saved for {winners}"

    async def _read(self) -> None:
        """What a controller would show behind its barrier is current, and explains every wait."""
        controller = self.rng.choice(self.controllers)
        core, process, committed = controller.core, controller.process, len(self.consensus.log)

        async def read() -> None:
            with suppress(WeightlineError):
                await core.barrier()
                assert core.catalog.revision >= committed, f"{controller.name} answered from a stale image"
                for start in (each for each in core.catalog.state.starts.values() if not each.member):
                    self.referee.shown(process, start, *Renderer(core).progress(start))

        process.spawn(read()).add_done_callback(asyncio.Task.result)

    async def _autoscale(self) -> None:
        for _ in range(4):
            spec, self._wanted_replicas = self._deployed()
            await self._insist(
                commands.SetDeployment("chat", spec, self._wanted_replicas, RollLimits(drain_s=1.0))
            )
            await asyncio.sleep(self.rng.uniform(0, STORM_S / 2))

    async def _fault(self, node: Machine | Controller | None = None) -> None:
        rng = self.rng
        leader = [each for each in self.controllers if each.name == self.consensus.fence.leader]
        node = node or rng.choice(rng.choice([self.machines, self.machines, self.controllers, leader]))
        kinds = ["crash", "power", "pause", "cut", "sever", "reset", "no quorum"]
        kind = rng.choice(
            kinds + (["rot", "exit", "disk", "drain", "declare"] if node in self.machines else [])
        )
        if node.name in self._afflicted:
            return
        self._afflicted.add(node.name)
        self.counts["faults"] += 1
        with self.referee.fault(node.name, harms=kind in ("crash", "power", "disk")):
            await self._suffer(kind, node)
        self._afflicted.remove(node.name)

    async def _suffer(self, kind: str, node: Machine | Controller) -> None:
        rng, network = self.rng, self.network
        process, lasting = (
            node.process,
            asyncio.sleep(rng.choice([0.1, 1.0, 3.0, 9.0]) * rng.uniform(0.5, 1.5)),
        )
        match kind:
            case "crash" | "power":
                network.kill(process, with_goodbye=kind == "crash")
                if kind == "power" and isinstance(node, Machine):
                    node.lose_power()
                await lasting
                node.boot()
            case "pause":
                process.paused = True
                await lasting
                process.resume()
            case "cut":
                process.can_send, process.can_receive = rng.choice(
                    [(False, False), (True, False), (False, True)]
                )
                await lasting
                process.can_send = process.can_receive = True
            case "sever":
                other = rng.choice([*(member.name for member in MEMBERS), "catalog"])
                pairs = {(node.name, other), (other, node.name)}
                network.severed |= pairs
                await lasting
                network.severed -= pairs
            case "no quorum":
                self.consensus.has_quorum = False
                await lasting
                self.consensus.has_quorum = True
            case "disk":
                node.agent.disk_fails = lambda: rng.random() < 0.2
                await lasting
                node.agent.disk_fails = lambda: False
            case "drain":
                await self._insist(commands.SetDuty((node.name,), Duty.DRAINING))
                await lasting
                await self._insist(commands.SetDuty((node.name,), Duty.ACTIVE))
            case _:
                await self._strike(kind, node)
                await lasting

    async def _strike(self, kind: str, node: Machine) -> None:
        match kind:
            case "reset":
                self.network.reset_one()
            case "rot":
                self.referee.rotten.add(node.name)
                node.agent.corrupt(
                    self.rng.choice(self.rng.choice(MANIFESTS).files).digest, self.rng.random() < 0.5
                )
            case "exit" if node.agent.servers:
                self.referee.harmed.add(server := self.rng.choice(list(node.agent.servers)))
                node.process.context.run(node.agent.end_server, server)
            case "declare":
                await self._insist(commands.DeclareDead((node.name,)))

    async def _converge(self) -> None:
        state, ended = self.referee.state, self.referee.ended
        await self._until(
            "no start waits", lambda: all(s.state is State.RUNNING for s in state.starts.values())
        )
        await self._until("catalog, servers and disks agree", self._agree)
        plain = [s for s in (*state.starts.values(), *ended.values()) if not (s.deployment or s.member)]
        assert {start.name for start in plain} == {name for ids in self._answers.values() for name in ids}

        await self._insist(commands.StopStarts(tuple(start.name for start in plain)))
        deployment = state.deployments["chat"]
        assert deployment.replicas == self._wanted_replicas, "a late copy of a command undid a newer one"
        running = [State.RUNNING] * deployment.replicas
        await self._until(
            "only the deployment runs",
            lambda: [s.state for s in state.starts.values() if not s.member] == running,
        )
        await self._insist(commands.DeleteDeployment("chat"))
        await self._until("everything stops", lambda: not state.starts and self._agree())
        self.counts += Counter(str(start.state) for start in ended.values())
        self.counts["launches"] += sum(len(machine.agent.launches) for machine in self.machines)
        self.counts["terms"] += self.consensus.fence.epoch

    def _agree(self) -> bool:
        state = self.referee.state
        for machine in self.machines:
            name, agent = machine.name, machine.agent
            copies = {copy.version for copy in agent.state.store.listed_copies()}
            listed = name in state.inventories and set(state.inventories[name].versions) == copies
            if (
                state.machines[name].dead
                or sorted(s.server_id for s in state.starts_on[name].values()) != sorted(agent.servers)
                or not listed
                or not self._knows_its_leases(machine)
            ):
                return False
        return True

    def _knows_its_leases(self, machine: Machine) -> bool:
        """And whether each of its copies is in custody or marked."""
        told = machine.agent.state.store.leases.orders
        settled = {*told.held, *told.evictable} >= {*self.referee.state.inventories[machine.name].versions}
        return settled and told == custody_for(self.referee.state, machine.name, 1, told.room_bytes)

    async def _until(self, goal: str, reached: Callable[[], bool]) -> None:
        for _ in range(round(CALM_S / 0.25)):
            if reached():
                return
            await asyncio.sleep(0.25)
        state = self.referee.state
        raise AssertionError(f"never reached: {goal}; {list(state.starts.values())}; {state.deployments}")


def simulate(seed: int) -> Counter[str]:
    """Raises on the first broken invariant or logged error. Returns counts of what happened."""
    return play(World(seed), f"--first {seed} --seeds 1")


def _was_closed(error: BaseException | None) -> bool:
    return error is not None and (isinstance(error, GeneratorExit) or _was_closed(error.__context__))


def play(world: Any, options: str) -> Counter[str]:
    """Runs anything with a `network`, `counts` and a `run`. `options` are those that repeat this run."""
    loop = NetworkLoop(world.network)
    failures: list[BaseException] = []

    def fail(error: BaseException) -> None:
        failures.append(error)
        loop.stop()

    class Errors(logging.Handler):
        def emit(self, record: logging.LogRecord) -> None:
            error = record.exc_info[1] if record.exc_info else AssertionError(record.getMessage())
            # The collector may close what an earlier seed has left suspended, at any moment.
            if not _was_closed(error):
                fail(error)

    # The only complaints without an exception are about the tasks of killed processes.
    loop.set_exception_handler(lambda _, context: context.get("exception") and fail(context["exception"]))
    logger, handler = logging.getLogger("weightline"), Errors(logging.ERROR)
    logger.addHandler(handler)
    main = loop.create_task(world.run())
    main.add_done_callback(lambda _: loop.stop())
    try:
        loop.run_forever()
        if failures:
            raise failures[0]
        main.result()
    except BaseException as error:
        error.add_note(f"at {loop.time():.3f} s of: python -m tests.simulation {options}")
        raise
    finally:
        logger.removeHandler(handler)
        main.get_coro().close()
    return world.counts
