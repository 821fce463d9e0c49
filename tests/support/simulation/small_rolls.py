"""One seeded roll of a few replicas, often on a full fleet beside a deployment that waits for room.

The storms of `rollouts.py` seldom stay still for long enough to show that something never happens. Here a few
faults strike one roll, at any of its steps, and the fleet is then left alone until it must have settled.
"""

import re
from collections import Counter
from random import Random

from msgspec.structs import replace

from tests.support.policy.scheduling import holding
from tests.support.simulation.rollouts import JudgedFleet, kind_of, roll_back
from weightline.records import commands
from weightline.records.catalog import Change
from weightline.records.deployments import Deployment, DeploymentChanges, RollLimits
from weightline.records.levels import LEVEL
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import Start, StartSpec, State

SETTLE_S = 100.0
MENDED_WITHIN_S = 1_000.0
REPLACED_WITHIN_S = 8.0
UNKILLABLE = Reason(Code.STALLED, "a process has outlived SIGKILL", "unkillable")
LINGERING = Reason(Code.SERVER_EXITED, "some of its processes have not ended yet", "processes_remain")
KINDS = ("good", "good", "slow", "slow", "endless", "mistyped", "broken", "crashing")
"""Of releases. An endless one never gets ready, and a crashing one dies as soon as it gets traffic."""


class RivalledFleet(JudgedFleet):
    """Adds workers that are slow or stuck, a broken machine, and the invariants that concern a rival."""

    def __init__(self, machines: int, gpus: int) -> None:
        self.roomy = self.traffic = self.mended = False
        self.broken_machine: str | None = None
        self.crashed: set[str] = set()
        self.hung: set[str] = set()
        self._signalled_s: dict[str, float] = {}
        self._kept_s = 0.0
        super().__init__(machines, gpus)
        self.breaks = self._breaks
        self.loads = lambda start: (
            self.age_s(start) < {"slow": 25, "endless": 1e9}.get(kind_of(start.spec), 0)
        )

    def join(self, name: str, process_id: str = "first") -> None:
        self.spec = replace(self.spec, level=LEVEL)
        super().join(name, process_id)

    def is_absent(self, start: Start) -> bool:
        return start.name in self.hung or super().is_absent(start)

    def is_drained(self, start: Start) -> bool:
        return start.machine is not None and self.catalog.machines[start.machine].duty is Duty.DRAINING

    def may_halt(self, deployment: Deployment) -> bool:
        """Or it has been tried on a broken machine, and has no other room that is free and untried."""
        machines = self.catalog.machines.values()
        untried = (m.name for m in machines if m.duty is Duty.ACTIVE and m.name not in deployment.failed_on)
        used = {name: sum(len(s.gpus) for s in self.catalog.starts_on[name].values()) for name in untried}
        is_full = all(self.spec.gpus - gpus < deployment.spec.gpus for gpus in used.values())
        return super().may_halt(deployment) or (is_full and self.broken_machine in deployment.failed_on)

    def _breaks(self, start: Start) -> bool:
        kind = kind_of(start.spec)
        if self.mended:
            return False
        dies = kind == "crashing" and self.traffic and start.state is State.RUNNING
        return dies or kind == "broken" or start.name in self.crashed or start.machine == self.broken_machine

    def _holding(self, start: Start) -> Holding:
        if start.name in self.hung:
            return holding(start, Phase.READY, UNKILLABLE)
        signalled = start.state is State.STOPPING and start.stop_at is None
        if (
            signalled
            and self.elapsed_s - self._signalled_s.setdefault(start.name, self.elapsed_s) < self.linger_s
        ):
            return holding(start, Phase.STOPPING, LINGERING)
        return super()._holding(start)

    def commit(self) -> list[Change]:
        before = dict(self.catalog.starts)
        changes = super().commit()
        if deployment := self.catalog.deployments.get("chat"):
            created = [start for start in self.catalog.starts.values() if start.name not in before]
            self._check_room(deployment, before, created)
            self._check_surge(deployment, created)
            self._check_stand_ins(deployment)
        return changes

    def _check_room(self, deployment: Deployment, before: dict[str, Start], created: list[Start]) -> None:
        ended = [start for start in before.values() if start.name not in self.catalog.starts]
        freed = {(s.machine, gpu) for s in ended if s.state is State.STOPPING for gpu in s.gpus}
        self.counts["freed"] += bool(freed) and not self.roomy
        staying = sum(s.state is not State.STOPPING and not self.is_absent(s) for s in self.replicas)
        for start in created if staying < deployment.replicas else ():
            assert start.deployment == "chat" or freed.isdisjoint((start.machine, g) for g in start.gpus), (
                "room"
            )

    def _check_surge(self, deployment: Deployment, created: list[Start]) -> None:
        live = [start for start in self.replicas if not self.is_absent(start)]
        if any(start.deployment == "chat" for start in created):
            counted = sum(s.state is not State.STOPPING or s.spec != deployment.target for s in live)
            assert counted <= deployment.replicas + deployment.limits.max_surge, "surge with draining ones"

    def _check_stand_ins(self, deployment: Deployment) -> None:
        live = [start for start in self.replicas if not self.is_absent(start)]
        good = sum(start.spec != deployment.target for start in live)
        awaited = kind_of(deployment.target) in ("endless", "mistyped")
        awaited = awaited and kind_of(deployment.last_good) != "crashing"
        if not (awaited and self.roomy) or good >= deployment.replicas - deployment.limits.max_unavailable:
            self._kept_s = self.elapsed_s
        assert self.elapsed_s - self._kept_s < REPLACED_WITHIN_S + self.linger_s, "a loss was not replaced"


class SmallRoll:
    def __init__(self, seed: int, controls: bool) -> None:
        self._controls = controls
        self.rng = rng = Random(seed)
        self.count, self.width = rng.choice([1, 1, 2, 2, 3, 4]), rng.choice([1, 2])
        roomy, per_machine = rng.random() < 0.5, rng.choice([1, 2])
        machines = 2 * self.count + 4 if roomy else self.count + rng.randint(0, 1)
        self.fleet = fleet = RivalledFleet(machines, per_machine * self.width)
        fleet.roomy, fleet.linger_s = roomy, rng.choice([0.0, 4.0])
        self._spare = machines * per_machine - self.count
        self.limits = RollLimits(*rng.choice([(1, 0), (2, 0), (0, 1), (1, 1)]), rng.choice([0.0, 2.0]))
        if controls:
            self.limits = replace(self.limits, min_ready_s=rng.choice([None, None, 10]))
        self._room_lost = False

    def play(self) -> Counter[str]:
        fleet, rng = self.fleet, self.rng
        self._fill(rng.random() < 0.3)
        self._roll()
        faults = [self._fail_over, self._fail_over, self._crash, self._crash_in_failover, self._stop]
        faults += [self._hang, self._drain, self._roll]
        faults += [self._promote, self._promote, lambda: roll_back(fleet)] * self._controls
        for fault in rng.sample(faults, rng.randint(0, 3)):
            fleet.run(rng.choice([0.25, 0.5, 1, 2, 3, 5, 12]))
            fleet.disturbed_s = fleet.elapsed_s
            fault()
        settle_s = SETTLE_S + self.count * fleet.min_ready_s
        fleet.run(settle_s)
        fleet.traffic = True
        fleet.run(settle_s)
        self._check_end()
        self._check_that_the_halt_clears()
        return fleet.counts

    def _fill(self, with_broken_machine: bool) -> None:
        fleet = self.fleet
        fleet.publish("good:0", "other:0")
        # A leader takes the deployments in the order of their creation.
        for name in self.rng.sample(["batch", "chat"], 2):
            self._set(name, 0)
        self._set("chat", self.count)
        fleet.run(5)
        idle = [name for name in fleet.catalog.machines if not fleet.catalog.starts_on[name]]
        if with_broken_machine and idle:
            # With no rival, since on a small fleet it is the only room that the roll has.
            fleet.broken_machine, self._room_lost = self.rng.choice(idle), True
        elif not fleet.roomy:
            self._set("batch", self._spare + 2)
        fleet.run(5)

    def _set(self, name: str, replicas: int) -> None:
        spec = StartSpec("good:0" if name == "chat" else "other:0", self.width)
        self.fleet.submit(commands.SetDeployment(name, spec, replicas, self.limits))

    def _roll(self) -> None:
        fleet, kind = self.fleet, self.rng.choice((*KINDS, "adapter"))
        version = f"{kind}:{len(fleet.catalog.versions)}"
        fleet.publish(version)
        if kind == "adapter":
            changes = DeploymentChanges("good:0", runtime=None, with_versions={"adapter": version})
        else:
            changes = DeploymentChanges(version, runtime="typo" if kind == "mistyped" else None)
        if self._controls and self.rng.random() < 0.6:
            changes = replace(changes, canary=self.rng.choice([1, 1, 2]))
        command = commands.ChangeDeployment("chat", replace(changes, gpus=self.width))
        assert fleet.submit(command).refusal is None

    def _promote(self) -> None:
        self.fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(), move="promote"))

    def _serving(self) -> list[Start]:
        """One replica that serves, if there is one."""
        fleet = self.fleet
        return [start for start in fleet.replicas if fleet.serves(start) and start.name not in fleet.hung][:1]

    def _fail_over(self) -> None:
        self.fleet.failed_over_s = self.fleet.elapsed_s
        self.fleet.fail_over()

    def _crash(self) -> None:
        # On a full fleet, the pause after a crash rightly lets the rival in.
        self._room_lost = True
        self.fleet.crashed.update(start.name for start in self._serving())

    def _crash_in_failover(self) -> None:
        self._crash()
        self._fail_over()

    def _stop(self) -> None:
        ids = tuple(start.name for start in self._serving())
        self.fleet.stopped_by_hand.update(ids)
        self.fleet.submit(commands.StopStarts(ids))

    def _hang(self) -> None:
        self._room_lost = True
        self.fleet.hung.update(start.name for start in self._serving())

    def _drain(self) -> None:
        self._room_lost = True
        self.fleet.submit(commands.SetDuty(tuple(s.machine for s in self._serving()), Duty.DRAINING))

    def _check_end(self) -> None:
        fleet = self.fleet
        deployment = fleet.catalog.deployments["chat"]
        kind, serving = kind_of(deployment.spec), list(filter(fleet.serves, fleet.replicas))
        live = [start for start in fleet.replicas if start.name not in fleet.hung]
        if not fleet.roomy:
            if len(live) < self.count and kind_of(deployment.target) == "good":
                assert re.search("free GPU|is taking work", deployment.reason.message), "no word of room"
            if self._room_lost or kind in ("broken", "crashing") or not self.limits.max_unavailable:
                return
        if kind in ("broken", "crashing") and kind_of(deployment.last_good) != "crashing":
            assert deployment.halted, "no rollback"
        assert kind != "crashing" or deployment.last_good != deployment.spec, "no rollback"
        if kind == "endless" or kind_of(deployment.last_good) == "crashing":
            return
        assert fleet.keeps_count(deployment), "count"
        assert not any(map(fleet.is_drained, live)), "a drain did not end"
        if deployment.halted:
            assert kind in ("broken", "crashing"), "a sound release stayed halted"
            serving = [start for start in serving if start.spec != deployment.spec]
            assert all(start.spec in (deployment.last_good, deployment.spec) for start in live)
        elif kind != "mistyped":
            moved = min(self.count, deployment.canary or self.count)
            specs = moved * [deployment.spec] + (self.count - moved) * [deployment.last_good]
            assert sorted((s.spec for s in live), key=deployment.spec.__ne__) == specs, (
                "the roll did not finish"
            )
        if fleet.roomy and not deployment.canary:
            assert max(Counter(s.machine for s in serving).values()) <= -(-self.count // 2), "spread"

    def _check_that_the_halt_clears(self) -> None:
        """Once nothing fails any more, it does wherever the limits and the fleet leave room for a retry."""
        fleet = self.fleet
        fleet.mended, began_s = True, fleet.elapsed_s
        needs_room = not (self._room_lost or fleet.roomy or self.limits.max_unavailable)
        if fleet.catalog.deployments["chat"].halted and needs_room:
            self._set("batch", 0)
        has_room = fleet.roomy or (not self._room_lost and (self._spare or self.limits.max_unavailable))
        while has_room and fleet.catalog.deployments["chat"].halted:
            assert fleet.elapsed_s - began_s < MENDED_WITHIN_S, "a halt was final"
            fleet.run(5)
        fleet.counts["cleared"] += fleet.elapsed_s > began_s


def simulate_small_roll(seed: int, controls: bool = False) -> Counter[str]:
    """Raises on the first broken invariant. Returns counts of what happened."""
    run = SmallRoll(seed, controls)
    try:
        return run.play()
    except Exception as error:
        error.add_note(
            f"seed {seed}, at {run.fleet.elapsed_s} s, {run.fleet.catalog.deployments.get('chat')}: "
            f"python -m tests.simulation --small-rolls --first {seed} --seeds 1{' --controls' * controls}"
        )
        raise
