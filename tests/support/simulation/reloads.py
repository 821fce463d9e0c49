"""Reloads and prestarts: in the whole system with faults aimed at each step, and in one judged deployment."""

import asyncio
import contextvars
from collections import Counter

from msgspec.structs import replace

from tests.support.policy.reloading import ReloadingFleet
from tests.support.simulation.groups import PartsWorld
from tests.support.simulation.referee import Referee
from tests.support.simulation.rollouts import KINDS, JudgedFleet, Run, kind_of
from tests.support.simulation.world import STORM_S, World, play
from weightline.records import commands
from weightline.records.catalog import Change
from weightline.records.deployments import Deployment, RollLimits
from weightline.records.loads import MAIN, Goal, Step, Wanted
from weightline.records.starts import Start, StartSpec, State

STEPS = ("staged", "draining", "loading", "reloaded")


class ReloadReferee(Referee):
    def committed(self, changes: list[Change]) -> None:
        super().committed(changes)
        for machine in self.agents:
            self._check_endpoints(machine)

    def check_servers(self, machine: str) -> None:
        super().check_servers(machine)
        self._check_endpoints(machine)

    def check_start(self, old: Start | None, new: Start) -> None:
        super().check_start(old, new)
        if old and not new.member and (step := _step_of(new)) not in (None, _step_of(old)):
            self.on_reload(new, step)

    def hook_failed(self, machine: str) -> None:
        """Its agent may stop the server of the latest hook unasked."""
        server, _ = self.agents[machine].hooks[-1]
        self.harmed.add(server)
        self._told_to_stop.add(self.adopted.get(server, server))

    def _check_endpoints(self, machine: str) -> None:
        for start in self.state.starts_on[machine].values():
            replica, server = self.state.replica_of(start), self.agents[machine].servers.get(start.server_id)
            if server and replica.state is State.RUNNING and not replica.reason:
                hooks = (
                    x for x in server.loads.values() if (x.asked.name, x.asked.goal) == (MAIN, Goal.LOADED)
                )
                assert all(x.step is Step.LOADED for x in hooks), (
                    f"{start.name} is offered between two releases"
                )
                assert server.start.spec.version == replica.spec.version, (
                    f"{start.name} names another version"
                )


def _step_of(start: Start) -> str | None:
    if start.reload:
        return STEPS[start.has_turn + start.is_loading]
    return STEPS[-1] if start.reloaded else None


class ReloadWorld(World):
    """Its versions are in parts, which a replica of two machines gets."""

    _terms_of = PartsWorld._terms_of

    def __init__(self, seed: int) -> None:
        super().__init__(seed, ReloadReferee())
        self._aims = self.rng.choice([0.0, 0.1, 0.3])
        self.referee.on_reload = self._aim

    async def run(self) -> None:
        self._context = contextvars.copy_context()
        await super().run()

    def _requested(self) -> StartSpec:
        """Prestarts that move, preempt each other and form groups, mostly on GPUs of their own."""
        rng, spec = self.rng, replace(super()._requested(), runtime="prestart")
        return replace(spec, machines=rng.choice([1, 1, 2]), priority=-rng.randint(1, 2), preemptible=True)

    async def _autoscale(self) -> None:
        rng, until = self.rng, asyncio.get_running_loop().time() + STORM_S
        spec = StartSpec("", runtime=rng.choice([None, "prestart"]), machines=rng.choice([1, 1, 2]))
        limits = RollLimits(max_unavailable=rng.choice([0, 1, 3, 3]), drain_s=rng.choice([0.0, 0.5]))
        self._wanted_replicas = rng.randint(1, 4) // spec.machines or 1
        for machine in self.machines:
            machine.agent.hook_fails = lambda wanted, name=machine.name: self._hook_fails(name, wanted)
        while asyncio.get_running_loop().time() < until:
            release = replace(spec, version=rng.choice(["a:1", "a:2", "d:1"]))
            await self._insist(
                commands.SetDeployment("chat", release, self._wanted_replicas, limits, reload=True)
            )
            await asyncio.sleep(rng.choice([0.2, 1, 3, 6]))

    def _hook_fails(self, machine: str, _: Wanted) -> bool:
        if fails := self.storm is not None and self.rng.random() < 0.05:
            self.referee.hook_failed(machine)
            self.counts["failed hooks"] += 1
        return fails

    def _aim(self, replica: Start, step: str) -> None:
        self.counts[step] += 1
        if self.storm and self.rng.random() < self._aims:
            who = self.rng.choice(["agent", "leader"])
            name = self.rng.choice(replica.machines) if who == "agent" else self.consensus.fence.leader
            (node,) = (each for each in (*self.machines, *self.controllers) if each.name == name)
            self.counts[f"{who} hit {step}"] += 1
            self.storm.create_task(self._fault(node), context=self._context)


def simulate_reloads(seed: int) -> Counter[str]:
    return play(ReloadWorld(seed), f"--reloads --first {seed} --seeds 1")


class JudgedReloadingFleet(JudgedFleet, ReloadingFleet):
    """A turn is held to the limits of a stop, and a reload to those of a start."""

    def __init__(self, machines: int, gpus: int) -> None:
        super().__init__(machines, gpus)
        self.hook_fails = lambda start: start.reload.version.startswith("broken:")
        self.hook_s = lambda start: 8 if start.reload.version.startswith("slow:") else 0.5

    def serves(self, start: Start) -> bool:
        return super().serves(start) and not start.has_turn

    def _check_stops(self, deployment: Deployment, before: dict[str, Start]) -> None:
        super()._check_stops(deployment, before)
        turns = sum(s.has_turn and s.state is State.RUNNING and not self.is_absent(s) for s in self.replicas)
        if turns:
            # A turn is under way like a start, and one that is stopped beside it may be plain surplus.
            self._explained_s = self.elapsed_s
            is_just_stopped = self._room_made_s == self.elapsed_s
            if is_just_stopped and turns + sum(map(self.serves, self.replicas)) >= deployment.replicas:
                self._room_made_s = None
        for start in self.replicas:
            was = before.get(start.name, start)
            if start.has_turn > was.has_turn or start.is_loading > was.is_loading:
                serving = sum(map(self.serves, self.replicas))
                assert serving >= deployment.replicas - deployment.limits.max_unavailable, "availability"
                self._check_min_ready(deployment, start, serving)
                release = replace(start.spec, version=start.reload.version)
                assert release in (deployment.target, deployment.last_good), "a release that nobody asked for"
                assert not self.catalog.versions[release.version].retired, "retirement"
                self._check_canary(deployment, release)
            if start.spec != was.spec:
                self.counts[f"reloads to {kind_of(start.spec)}"] += 1
                self._ready_s[start.name] = self.elapsed_s

    def _check_canary(self, deployment: Deployment, release: StartSpec) -> None:
        if deployment.canary and release == deployment.spec:
            having = [s for s in self.replicas if self.serves(s) and s.spec == release]
            turning = [s for s in self.replicas if s.has_turn and s.next_version == release.version]
            staying = [s for s in (*having, *turning) if self.catalog.machines[s.machine].duty == "active"]
            assert sum(not self.is_absent(start) for start in staying) <= deployment.canary, "canary"


class ReloadingRun(Run):
    def __init__(self, seed: int) -> None:
        super().__init__(seed, controls=True)
        self.fleet = JudgedReloadingFleet(len(self.fleet.catalog.machines), self.fleet.spec.gpus)

    def _roll(self, **more: object) -> None:
        if self.rng.random() < 0.15:
            super()._roll(**more)
        else:
            kind = self.rng.choice([kind for kind in KINDS if kind not in ("wide", "large", "mistyped")])
            self._change(version=self._publish(kind), gpus=None, runtime=None, reload=True, **more)


def simulate_reloading_rolls(seed: int) -> Counter[str]:
    run = ReloadingRun(seed)
    try:
        return run.play()
    except Exception as error:
        error.add_note(f"in: python -m tests.simulation --reloading-rolls --first {seed} --seeds 1")
        raise
