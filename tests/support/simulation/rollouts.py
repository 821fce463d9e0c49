"""One seeded run of a deployment under requests and faults, held to the invariants in `rollout.py`.

The judge sees only commits and what really happens on the machines, never the scheduler's memory.
With `controls`, the operator also uses canaries, `promote`, `rollback` and `min_ready_s`.
With `restarts`, the deployment is also restarted.
"""

from collections import Counter
from random import Random

from tests.support.policy.scheduling import Fleet, manifest
from weightline.policy.scheduler.deployments.failures import MAX_PAUSE_S
from weightline.records import commands
from weightline.records.catalog import Change
from weightline.records.deployments import CRASH_LOOP, Deployment, DeploymentChanges, RollLimits
from weightline.records.machines import Duty
from weightline.records.reasons import Code
from weightline.records.starts import Start, StartSpec, State

MB = 1_000_000
STORM_S = 240.0
SLACK_S = 2.0
KINDS = ("good", "good", "slow", "wide", "large", "broken", "crashing", "mistyped")
"""Of releases. A wide one needs two GPUs, and a large one shares no disk with another version."""


def kind_of(spec: StartSpec) -> str:
    return spec.version.partition(":")[0]


class JudgedFleet(Fleet):
    """A fleet that checks the invariants after each commit."""

    def __init__(self, machines: int, gpus: int) -> None:
        self.counts: Counter[str] = Counter()
        self.stopped_by_hand: set[str] = set()
        self.disturbed_s = self.raised_s = self.failed_over_s = 0.0
        self.linger_s = 0.0
        """How long a stopped server's workers outlive it."""
        self._unhealthy_as_reported: set[str] = set()
        self._drains: dict[str, tuple[float, float]] = {}
        self._room_made_s: float | None = None
        self._explained_s = self._tried_s = 0.0
        self._ready_s: dict[str, float] = {}
        self._before_halt: set[str] = set()
        self.proven: list[StartSpec] = []
        """The releases of which some replica has come to run."""
        self.rolled_back: tuple[StartSpec | None, float | None] = None, None
        """The release that the last rollback left, unless that ended a canary or a halt, and when."""
        super().__init__(machines, gpus, racks=2, disk_bytes=100 * MB)
        self.breaks = lambda start: (
            kind_of(start.spec) == "broken" or (kind_of(start.spec) == "crashing" and self.age_s(start) > 20)
        )
        self.loads = lambda start: kind_of(start.spec) == "slow" and self.age_s(start) < 25

    @property
    def replicas(self) -> list[Start]:
        return list(self.catalog.starts_of_deployment["chat"].values())

    @property
    def min_ready_s(self) -> float:
        return self.catalog.deployments["chat"].limits.min_ready_s or 0.0

    def serves(self, start: Start) -> bool:
        troubled = start.machine in self.silent or start.name in self._unhealthy_as_reported
        return start.state is State.RUNNING and not troubled

    def is_absent(self, start: Start) -> bool:
        return start.machine in self.silent

    def may_halt(self, deployment: Deployment) -> bool:
        return kind_of(deployment.spec) in ("broken", "crashing")

    def keeps_count(self, deployment: Deployment) -> bool:
        """Whether just the count serves, apart from one retry."""
        serving = list(filter(self.serves, self.replicas))
        if not deployment.halted:
            return len(serving) == deployment.replicas
        good = sum(start.spec == deployment.last_good for start in serving)
        tried = [s for s in self.replicas if s.spec == deployment.spec and not self.is_absent(s)]
        return len(tried) <= 1 and good == deployment.replicas

    def report(self, name, *holdings, incarnation=None) -> None:
        for held in holdings:
            (self._unhealthy_as_reported.add if held.reason else self._unhealthy_as_reported.discard)(
                held.start_id
            )
        super().report(name, *holdings, incarnation=incarnation)

    def commit(self) -> list[Change]:
        before, earlier = {start.name: start for start in self.replicas}, self.catalog.deployments.get("chat")
        changes = super().commit()
        if before.keys() != {start.name for start in self.replicas}:
            self._tried_s = self.elapsed_s
        if deployment := self.catalog.deployments.get("chat"):
            for start in (start for start in self.replicas if start.state is State.RUNNING):
                self._ready_s.setdefault(start.name, self.elapsed_s)
                self.proven += [start.spec] * (start.spec not in self.proven)
            if deployment.halted and not (earlier and earlier.halted):
                self._before_halt = set(before)
            self._check_stops(deployment, before)
            self._check_starts(deployment, [start for start in self.replicas if start.name not in before])
            self._check_drains(deployment, before)
            self._check_record(deployment, earlier or deployment)
        return changes

    def _check_stops(self, deployment: Deployment, before: dict[str, Start]) -> None:
        serving = sum(map(self.serves, self.replicas))
        for start in self.replicas:
            was = before.get(start.name, start)
            if (
                start.state is was.state
                or start.state is not State.STOPPING
                or start.name in self.stopped_by_hand
            ):
                continue
            if self.serves(was):
                assert serving >= deployment.replicas - deployment.limits.max_unavailable, "availability"
                self._check_min_ready(deployment, start, serving)
                drained = self.catalog.machines[start.machine].duty is Duty.DRAINING
                if serving < deployment.replicas and not drained and self._room_made_s is None:
                    self.counts["dips"] += 1
                    self._room_made_s = self.elapsed_s
            elif start.machine in self.silent:
                unheard = sum(
                    other.machine in self.silent and other.state in (State.PLACED, State.RUNNING)
                    for other in self.replicas
                )
                assert serving + unheard >= deployment.replicas, "silence"

    def _check_min_ready(self, deployment: Deployment, stopped: Start, serving: int) -> None:
        new = [start for start in self.replicas if start.spec == deployment.spec and self.serves(start)]
        if stopped.spec != deployment.spec and not deployment.halted:
            young = sum(self.elapsed_s - self._ready_s[s.name] < self.min_ready_s - 1 for s in new)
            self.counts["awaited"] += bool(self.min_ready_s)
            assert serving - young >= deployment.replicas - deployment.limits.max_unavailable, "min ready"

    def _check_share(self, deployment: Deployment) -> None:
        """Call it when a replica of the new release has been added."""
        new = [
            start
            for start in self.replicas
            if start.spec == deployment.spec
            and start.state is not State.STOPPING
            and not (self.is_absent(start) or self.catalog.machines[start.machine].duty is Duty.DRAINING)
        ]
        if deployment.halted:
            self.counts["retries"] += 1
            retries = [each for each in new if each.name not in self._before_halt]
            assert len(retries) <= 1, "more than one retry"
        elif deployment.canary:
            self.counts["canaries"] += 1
            assert len(new) <= deployment.canary, "canary"

    def _check_starts(self, deployment: Deployment, created: list[Start]) -> None:
        count, surge = deployment.replicas, deployment.limits.max_surge
        if created:
            live = sum(s.state is not State.STOPPING and not self.is_absent(s) for s in self.replicas)
            assert live <= count + (-(-count // 4) if surge is None else surge), "surge"
        for start in created:
            assert not self.catalog.versions[start.spec.version].retired, "retirement"
            assert start.spec in (deployment.spec, deployment.last_good), "a release that nobody asked for"
            self.counts["stand-ins"] += start.spec != deployment.target
        if any(start.spec == deployment.spec for start in created):
            self._check_share(deployment)
        if self._room_made_s is None:
            return
        failing = deployment.failures or deployment.crashes or deployment.halted
        used = any(start.spec == deployment.target or deployment.canary for start in created)
        if used or failing or self.disturbed_s >= self._room_made_s:
            self._room_made_s = None
        else:
            waited_s = self.elapsed_s - self._room_made_s
            assert waited_s <= deployment.limits.drain_s + self.linger_s + SLACK_S, "a stop made no room"

    def _check_drains(self, deployment: Deployment, before: dict[str, Start]) -> None:
        for start in self.replicas:
            if start.state is State.STOPPING and before[start.name].state is State.RUNNING:
                self._drains[start.name] = self.elapsed_s, deployment.limits.drain_s
            if start.name not in self._drains:
                continue
            began_s, length_s = self._drains[start.name]
            if start.stop_at is None:
                del self._drains[start.name]
                shortened = length_s > 5 and self.raised_s >= began_s
                assert self.elapsed_s - began_s >= length_s or shortened, "a drain was cut short"
            else:
                assert self.elapsed_s <= max(began_s, self.failed_over_s) + length_s + SLACK_S, "a long drain"

    def _check_record(self, deployment: Deployment, earlier: Deployment) -> None:
        if deployment.halted and not earlier.halted:
            self.counts["halts"] += 1
            assert self.may_halt(deployment), "blame"
            assert not self.catalog.versions[deployment.last_good.version].retired, "retirement"
        up_to_date = sum(self.serves(s) and s.spec == deployment.spec for s in self.replicas)
        if deployment.canary and up_to_date >= deployment.canary:
            up_to_date = sum(map(self.serves, self.replicas))
        young_s = 30 + self.min_ready_s
        patient = self.min_ready_s and self.elapsed_s - self.disturbed_s < young_s
        under_way = patient or any(
            s.state is not State.RUNNING or self.age_s(s) < young_s for s in self.replicas
        )
        # Failures explain only the pause that follows them.
        blames_servers = deployment.reason and deployment.reason.code is Code.SERVER_EXITED
        is_idle = (
            blames_servers and self.elapsed_s - max(self._tried_s, self.disturbed_s) > MAX_PAUSE_S + SLACK_S
        )
        if (deployment.reason and not is_idle) or under_way or up_to_date >= deployment.replicas:
            self._explained_s = self.elapsed_s
        assert self.elapsed_s - self._explained_s < 10, "no reason"


class Run:
    def __init__(self, seed: int, controls: bool, restarts: bool = False) -> None:
        self._controls, self._restarts = controls, restarts
        self.rng = rng = Random(seed)
        self.fleet = JudgedFleet(rng.randint(3, 6), rng.choice([2, 4]))
        self._slots = len(self.fleet.catalog.machines) * self.fleet.spec.gpus
        self._others: list[Start] = []
        self._restarted: set[str] = set()

    def play(self) -> Counter[str]:
        fleet, rng = self.fleet, self.rng
        limits = rng.choice([(None, 0), (1, 0), (0, 1), (0, 3), (2, 2)])
        self._publish("good")
        command = commands.SetDeployment(
            "chat", StartSpec("good:0"), self._count(), RollLimits(*limits, rng.choice([0.0, 3.0, 12.0]))
        )
        fleet.submit(command)
        events = [self._roll, self._scale, self._silence, self._silence, self._sicken, self._drain]
        events += [self._retire, self._set_clock, self._fail_over, self._stop_replica, self._compete]
        if self._controls:
            events += [self._canary, self._canary, self._promote, self._roll_back, self._min_ready]
        events += [self._restart] * 3 * self._restarts
        while fleet.elapsed_s < STORM_S:
            fleet.run(rng.choice([0.25, 1, 4, 20]))
            fleet.disturbed_s = fleet.elapsed_s
            rng.choice(events)()
        self._calm()
        return fleet.counts

    def _count(self) -> int:
        return self.rng.choice([0, 1, 2, 3, self._slots // 2, self._slots - 1, self._slots])

    def _publish(self, kind: str) -> str:
        version = f"{kind}:{len(self.fleet.catalog.versions)}"
        size = 95 * MB if kind == "large" else 10 * MB
        self.fleet.submit(commands.SaveVersion(manifest(version, size=size), 2 if kind == "wide" else 1, 0))
        return version

    def _change(self, **changes: object) -> None:
        self.fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(**changes)))

    def _roll(self, **more: object) -> None:
        kind = self.rng.choice(KINDS)
        runtime = "typo" if kind == "mistyped" else None
        self._change(version=self._publish(kind), gpus=None, runtime=runtime, **more)

    def _canary(self) -> None:
        self.rng.choice([self._roll, self._roll, self._change])(canary=self.rng.choice([1, 1, 2, 5]))

    def _promote(self) -> None:
        self.fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(), move="promote"))

    def _restart(self) -> None:
        before = {start.server_id for start in self.fleet.replicas}
        if not self.fleet.submit(
            commands.ChangeDeployment("chat", DeploymentChanges(), restart=True)
        ).refusal:
            self._restarted |= before
            self.fleet.counts["restarted"] += len(before)

    def _roll_back(self) -> None:
        roll_back(self.fleet)

    def _min_ready(self) -> None:
        self._change(min_ready_s=self.rng.choice([0, 10, 25]))

    def _scale(self) -> None:
        count = self._count()
        if count > self.fleet.catalog.deployments["chat"].replicas:
            self.fleet.raised_s = self.fleet.elapsed_s
        self._change(replicas=count)

    def _silence(self) -> None:
        fleet = self.fleet
        if fleet.silent:
            for name in sorted(fleet.silent):
                fleet.restore(name)
        else:
            fleet.silence(*self.rng.sample(list(fleet.catalog.machines), self.rng.choice([1, 1, 3])))

    def _sicken(self) -> None:
        fleet = self.fleet
        fleet.unhealthy = set() if fleet.unhealthy else {start.name for start in fleet.running()[:2]}

    def _drain(self) -> None:
        duty = self.rng.choice([Duty.DRAINING, Duty.ACTIVE])
        self.fleet.submit(commands.SetDuty(("m0",), duty))

    def _retire(self) -> None:
        version = self.rng.choice(list(self.fleet.catalog.versions)[-3:])
        self.fleet.submit(commands.RetireVersion(version, force=self.rng.random() < 0.3))
        self.fleet.counts["purges"] += self.fleet.submit(commands.PurgeVersion(version)).refusal is None

    def _set_clock(self) -> None:
        self.fleet.now += self.rng.choice([-18_000.0, 18_000.0])
        self.fleet.fail_over(rebuilt=True)

    def _fail_over(self) -> None:
        self.fleet.failed_over_s = self.fleet.elapsed_s
        self.fleet.fail_over()

    def _stop_replica(self) -> None:
        ids = tuple(start.name for start in self.fleet.replicas[:1])
        self.fleet.stopped_by_hand.update(ids)
        self.fleet.submit(commands.StopStarts(ids))

    def _compete(self) -> None:
        self.fleet.submit(commands.StopStarts(tuple(start.name for start in self._others)))
        self._others = list(self.fleet.start(self._publish("other"), self.rng.randint(1, 2)))

    def _calm(self) -> None:
        """With the faults over, a good release keeps the count, and then a roll to a new one finishes."""
        fleet = self.fleet
        fleet.disturbed_s = fleet.elapsed_s
        fleet.unhealthy.clear()
        for name in sorted(fleet.silent):
            fleet.restore(name)
        fleet.submit(commands.SetDuty(("m0",), Duty.ACTIVE))
        fleet.submit(commands.StopStarts(tuple(start.name for start in self._others)))
        self._change(replicas=min(2, fleet.catalog.deployments["chat"].replicas))
        fleet.run(150)
        deployment = fleet.catalog.deployments["chat"]
        usable = [spec for spec in (deployment.spec, deployment.last_good) if spec and self._works(spec)]
        if deployment.target in usable or (usable and kind_of(deployment.spec) == "mistyped"):
            is_beside_a_dud = deployment.canary and deployment.last_good not in usable
            assert fleet.keeps_count(deployment) or is_beside_a_dud, "count"
        if usable and all(spec in usable for spec in (deployment.spec, deployment.last_good) if spec):
            assert self._restarted.isdisjoint(s.server_id for s in fleet.replicas), (
                "the restart did not finish"
            )
        if deployment.canary and len(usable) == 2:
            moved = sum(start.spec == deployment.spec for start in fleet.running())
            assert moved == min(deployment.canary, deployment.replicas), "the canary did not settle"
        version = self._publish("good")
        fleet.disturbed_s = fleet.raised_s = fleet.elapsed_s
        self._change(version=version, replicas=2, gpus=None, runtime=None, min_ready_s=0)
        fleet.run(90)
        assert len(fleet.running(version)) == len(fleet.catalog.starts) == 2, "the last roll did not finish"
        assert fleet.catalog.deployments["chat"].reason is None

    def _works(self, spec: StartSpec) -> bool:
        retired = self.fleet.catalog.versions[spec.version].retired
        return kind_of(spec) not in ("broken", "crashing", "mistyped") and not retired


def roll_back(fleet: JudgedFleet) -> None:
    before = fleet.catalog.deployments["chat"]
    if not fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(), move="rollback")).refusal:
        after = fleet.catalog.deployments["chat"]
        fleet.counts["rollbacks"] += 1
        left, at = fleet.rolled_back
        if at == before.released_at and left and not (before.halted or before.canary):
            assert after.spec == left.as_of(after.spec), "a second rollback did not undo the first"
        else:
            proven = [spec.as_of(after.spec) for spec in fleet.proven]
            assert before.spec != after.spec in proven, "a rollback to a release that never served"
        is_looping = before.reason and before.reason.cause == CRASH_LOOP
        is_given_up = before.canary or before.needs_operator or is_looping
        fleet.rolled_back = None if is_given_up else before.spec, after.released_at
        assert not (after.halted or after.canary)


def simulate_rollouts(seed: int, controls: bool = False, restarts: bool = False) -> Counter[str]:
    """Raises on the first broken invariant. Returns counts of what happened."""
    run = Run(seed, controls, restarts)
    try:
        return run.play()
    except Exception as error:
        error.add_note(
            f"seed {seed}, at {run.fleet.elapsed_s} s, {run.fleet.catalog.deployments.get('chat')}: "
            f"python -m tests.simulation --{'restarts' if restarts else 'rollouts'} --first {seed} --seeds 1"
            + " --controls"
            * controls
        )
        raise


def simulate_restarts(seed: int, controls: bool = False) -> Counter[str]:
    return simulate_rollouts(seed, controls, restarts=True)
