"""The other simulations, each with a deployment that keeps standbys and whose count moves all the time.

Their own judges go on counting only the replicas, so a standby that counted for anything would trip them.
The seed chooses the simulation. What every commit must keep is in `CommitChecker`.
"""

import asyncio
from collections import Counter
from collections.abc import Sequence
from random import Random

from tests.support.simulation.attachments import AttachmentWorld
from tests.support.simulation.deadlines import DeadlineWorld
from tests.support.simulation.groups import GroupWorld
from tests.support.simulation.priorities import PriorityWorld
from tests.support.simulation.reloads import JudgedReloadingFleet, ReloadingRun, ReloadWorld
from tests.support.simulation.restores import Restores
from tests.support.simulation.rollouts import JudgedFleet, Run
from tests.support.simulation.storms import StormWorld
from tests.support.simulation.world import World, play
from weightline.policy.state import CatalogState
from weightline.records import commands
from weightline.records.catalog import Change
from weightline.records.deployments import Deployment, DeploymentChanges
from weightline.records.machines import Duty
from weightline.records.starts import Start, State


class Judge:
    """It sees the catalog after each commit, with the true time."""

    def __init__(self, counts: Counter[str], has_batches: bool = False) -> None:
        """In a batch, a higher count and then a new release may be two requests of one commit."""
        self._counts, self._has_batches = counts, has_batches
        self._earlier: Deployment | None = None
        self._before: dict[str, Start] = {}
        self._drained_at: dict[str, float] = {}
        self._active: set[str] = set()

    def committed(self, state: CatalogState, now: float) -> None:
        before, self._before = self._before, {s.name: s for s in state.with_standbys("chat")}
        # In a batch, a drain may follow an activation.
        was_active = self._active if self._has_batches else set()
        self._active = {name for name, each in state.machines.items() if each.duty is Duty.ACTIVE}
        if (deployment := state.deployments.get("chat")) is None:
            return
        earlier, self._earlier = self._earlier or deployment, deployment
        for start in self._before.values():
            old = before.get(start.name, start)
            if old.is_serving and not start.is_serving:
                self._drained_at[start.name] = now + deployment.limits.drain_s
            if start.standby and not old.standby:
                self._counts["stood down"] += 1
                assert now >= self._drained_at.get(start.name, now) - 1e-6, "it stands by with no drain"
            if old.stands_aside and not start.stands_aside and start.state is not State.STOPPING:
                self._counts[f"activated {old.state}"] += 1
                self._counts["activated groups"] += bool(start.group)
                came_first = self._has_batches and start.role_since < deployment.revision
                wanted = [deployment.target, deployment.last_good, *[earlier.target] * came_first]
                _check_activation(state, wanted, old, start)
                assert {*start.machines} <= self._active | was_active, "it passed a cordon"
        kept = [s for s in self._before.values() if s.standby and s.state is not State.STOPPING]
        assert len(kept) <= deployment.standby, "too many standbys"
        releases = deployment.spec, deployment.last_good
        assert all(s.spec in releases or s.reload for s in kept), "an old standby stays"
        self._counts["standbys reloaded"] += sum(s.spec != before.get(s.name, s).spec for s in kept)


def _check_activation(state: CatalogState, releases: list, old: Start, new: Start) -> None:
    assert new.spec in releases and not state.versions[new.spec.version].retired, "an old release serves"
    assert not (new.yields_to or old.yields_to), "it was activated while it gave way"
    assert old.state is not State.RUNNING or (new.is_serving, new.endpoint) == (True, old.endpoint), (
        "an activation took more than one commit"
    )


def with_standbys(kind: type[World], seed: int, option: str = "--standbys") -> Counter[str]:
    class WithStandbys(kind):
        async def run(self) -> None:
            judge, committed = Judge(self.counts, has_batches=True), self.referee.committed

            def judged(changes: Sequence[Change]) -> None:
                committed(changes)
                judge.committed(self.referee.state, asyncio.get_running_loop().time())
                self._check_servers()

            self.consensus._on_commit = judged
            self._launches: dict[str, int] = {}
            await super().run()

        def _check_servers(self) -> None:
            for start in self.referee.state.starts.values():
                agent = self.referee.agents.get(start.machine)
                server = agent and agent.servers.get(start.server_id)
                is_hurried = start.machine in self.referee.out_of_time
                assert not (server and server.killed) or start.standby or is_hurried, "a replica was killed"
                if server and start.standby and not start.role_since:
                    assert agent.launches.count(start.server_id) == 1, "a standby was launched again"

        async def _change(self, **changes: object) -> None:
            await self._insist(commands.ChangeDeployment("chat", DeploymentChanges(**changes)))

        async def _autoscale(self) -> None:
            await asyncio.gather(super()._autoscale(), self._move_the_count())
            await self._change(replicas=self._wanted_replicas)

        async def _move_the_count(self) -> None:
            await self._until("it is made", lambda: "chat" in self.referee.state.deployments)
            await self._change(standby=2)
            for _ in range(12):
                await asyncio.sleep(self.rng.choice([0.3, 2, 4]))
                field, most = self.rng.choice([("replicas", 2)] * 4 + [("standby", 4)])
                await self._change(**{field: self.rng.randint(0, most)})

        async def _converge(self) -> None:
            await self._change(standby=0)
            await super()._converge()

    return play(WithStandbys(seed), f"{option} --first {seed} --seeds 1")


def _of_rolls(reloads: bool, seed: int) -> Counter[str]:
    class Fleet(JudgedReloadingFleet if reloads else JudgedFleet):
        judge = None

        def join(self, name: str, process_id: str = "first") -> None:
            self.upgrade_agents()
            super().join(name, process_id)

        def _obey(self, name: str) -> None:
            """A standby waits for its copy to be fetched in the background."""
            copies = self._copies.setdefault(name, {})
            wanted = (v for machine, v in sorted(self.fetches()) if machine == name and v not in copies)
            for version in wanted:
                sizes = (self.catalog.versions[each].manifest.bytes for each in (version, *copies))
                if sum(sizes) <= self.spec.disk_bytes:
                    copies[version] = None
                    self._list_copies(name)
            super()._obey(name)

        def commit(self) -> list[Change]:
            served = {start.name for start in self.replicas if self.serves(start)}
            changes = super().commit()
            self.judge = self.judge or Judge(self.counts)
            self.judge.committed(self.catalog, self.elapsed_s)
            for start in self.catalog.standbys_of["chat"].values():
                self._ready_s.pop(start.name, None)
                if start.name in served:
                    serving, asked = sum(map(self.serves, self.replicas)), self.catalog.deployments["chat"]
                    assert serving >= asked.replicas - asked.limits.max_unavailable, "availability"
            return changes

        def _check_starts(self, deployment: Deployment, created: list[Start]) -> None:
            super()._check_starts(deployment, [s for s in created if s.state is not State.STOPPING])

        def _check_drains(self, deployment: Deployment, before: dict[str, Start]) -> None:
            """The `Judge` times the drains that began in order to stand by."""
            super()._check_drains(deployment, {start.name: start for start in self.replicas} | before)

    class WithStandbys(ReloadingRun if reloads else Run):
        def _scale(self) -> None:
            self._change(standby=self.rng.choice([1, 2, 2, 20]))
            super()._scale()

        def _compete(self) -> None:
            self.rng.choice([super()._compete, self._scale, self._scale])()

        def _calm(self) -> None:
            self._change(standby=0)
            super()._calm()
            self._change(replicas=1, standby=1)
            self.fleet.run(20)
            (standby,) = self.fleet.catalog.standbys_of["chat"].values()
            assert standby.standby and standby.state is State.RUNNING, "no standby is kept"

    run = WithStandbys(seed) if reloads else WithStandbys(seed, controls=True)
    run.fleet = Fleet(len(run.fleet.catalog.machines), run.fleet.spec.gpus)
    return run.play()


def _of_restores(seed: int) -> Counter[str]:
    """Whatever served before a restore serves after it, and no standby begins to."""
    rng, fleet, counts = Random(seed), Restores(seed=seed), Counter[str]()
    backups, settings = [fleet.back_up()], {"standby": 2, "drain_s": 3, "machines": rng.choice([1, 1, 2])}
    fleet.change(version="a:1", replicas=3, **settings)

    def serving() -> set[str]:
        return {s.name for s in fleet.catalog.starts.values() if s.is_serving and not s.member}

    for _ in range(6):
        backups.append(fleet.back_up())
        for _ in range(rng.randint(1, 3)):
            more = {"version": rng.choice(["a:1", "a:2"])} if rng.random() < 0.2 else {}
            fleet.change(replicas=rng.randint(0, 3), **more)
        before, servers, backup = serving(), fleet.servers(), rng.choice(backups[-2:] + backups[:1])
        asked = fleet.chat
        for name in rng.sample(sorted(fleet.agents), rng.randint(0, 3)):
            fleet.restart(name)
        fleet.restore(backup)
        for _ in range(60):
            fleet.run(0.5)
            is_known = "chat" in fleet.catalog.deployments and not fleet.chat.unknown_since
            assert not is_known or serving() <= before, "a standby serves after a restore"
        assert serving() == before and fleet.servers() == servers, "a restore has changed what runs"
        counts["restored activations"] += any(getattr(s, "standby", 0) and s.name in before for s in backup)
        fleet.change(version=asked.spec.version, replicas=asked.replicas, **settings)
    return counts


WORLDS = (World, PriorityWorld, AttachmentWorld, GroupWorld, ReloadWorld, StormWorld, DeadlineWorld)


def simulate_standbys(seed: int) -> Counter[str]:
    turn = seed % (len(WORLDS) + 5) - len(WORLDS)
    if turn < 0:
        return with_standbys(WORLDS[turn], seed)
    try:
        return _of_rolls(turn == 1, seed) if turn else _of_restores(seed)
    except Exception as error:
        error.add_note(f"in: python -m tests.simulation --standbys --first {seed} --seeds 1")
        raise
