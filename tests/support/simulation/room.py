"""Random lives of small, full fleets, judged by an oracle that tries every placement.

The oracle reads only the catalog, and shares no code with the planner.
"""

import math
from collections import Counter
from collections.abc import Collection
from itertools import combinations
from random import Random
from typing import Any

from tests.support.policy.queueing import QueueFleet
from weightline.policy.state import CatalogState
from weightline.records import commands
from weightline.records.deployments import Deployment, DeploymentChanges, RollLimits
from weightline.records.machines import Duty
from weightline.records.starts import StartSpec, State

GPUS = 4
QUIET_S = 20.0
"""Longer than any timer that these fleets have, other than a reservation's patience."""
NAMES = ("one", "two", "three", "team/four")


class Oracle:
    def __init__(self, catalog: CatalogState, silent: Collection[str]) -> None:
        self._catalog, self._silent = catalog, silent

    def fits(
        self, spec: StartSpec, own: str = "", gone: Collection[str] = (), ceiling: float = math.inf
    ) -> bool:
        """Whether one replica has a place without `gone`, and with no loser of a priority above `ceiling`."""
        machines = self._catalog.machines.values()
        ready = [m for m in machines if m.duty is Duty.ACTIVE and not m.dead and m.name not in self._silent]
        return any(
            all(self._room(spec, each.name, own, gone, ceiling) >= spec.gpus for each in chosen)
            for chosen in combinations(ready, spec.machines or 1)
            if not spec.same or len({each.spec.rack for each in chosen}) == 1
        )

    def _room(self, spec: StartSpec, machine: str, own: str, gone: Collection[str], ceiling: float) -> int:
        held = sum(
            len(start.booked_gpus)
            for start in self._catalog.starts_on[machine].values()
            if start.replica_id not in gone
            if not (start.spec.gives_way_to(spec) and start.spec.priority <= ceiling)
        )
        turn = self._catalog.deployments[own].turn if own else None
        reserved = sum(
            each.room_awaited.get(machine, 0)
            for each in self._catalog.deployments.values()
            if (-each.spec.priority, each.turn or math.inf) < (-spec.priority, turn or math.inf)
            if not spec.gives_way_to(each.spec)
        )
        return GPUS - held - reserved


class Life:
    def __init__(self, seed: int) -> None:
        rng = self._rng = Random(seed)
        self._fleet = QueueFleet(rng.randint(2, 6), GPUS, racks=rng.randint(1, 2), dead_after_s=10**6)
        self._catalog = self._fleet.catalog
        self._oracle = Oracle(self._catalog, self._fleet.silent)
        self.seen: Counter[str] = Counter()

    def run(self, rounds: int) -> None:
        acts = self._deploy, self._deploy, self._change, self._change, self._stop, self._upset, self._limit
        for _ in range(rounds):
            for act in self._rng.choices(acts, k=self._rng.randint(1, 3)):
                act()
                self._fleet.run(self._rng.choice((0.25, 1, 4)))
            self._come_to_rest()
            for deployment in self._catalog.deployments.values():
                self._check(deployment)
            self._ask()

    def _come_to_rest(self) -> None:
        for _ in range(20):
            before = {name: start.state for name, start in self._catalog.starts.items()}
            ended = len(self._fleet.ended)
            self._fleet.run(QUIET_S)
            if len(self._fleet.ended) == ended and before == {
                n: s.state for n, s in self._catalog.starts.items()
            }:
                queued = (
                    s for s in self._catalog.starts.values() if s.state is State.QUEUED and not s.member
                )
                booked = [s for s in queued if s.machines and self._fleet.silent.isdisjoint(s.machines)]
                assert not booked, "a start that has its machines is queued for good"
                return
        raise AssertionError("the fleet never comes to rest")

    def _check(self, deployment: Deployment) -> None:
        name, fits = deployment.name, self._oracle.fits
        if deployment.needs_operator:
            return
        count = self._catalog.quotas.count_for(deployment)[0]
        serving, machines = self._fleet.serving(name), self._catalog.machines
        staying = [s for s in serving if all(machines[each].duty is not Duty.DRAINING for each in s.machines)]
        new = [start for start in staying if start.spec == deployment.spec]
        if len(new) < min(count, deployment.canary or count):
            self.seen["waits"] += 1
            assert deployment.reason, f"{name} waits with no reason"
            assert not fits(deployment.spec, name), f"{name} waits although it has a place"
            old = [] if deployment.canary else [start.name for start in serving if start not in new]
            budget = max(0, len(serving) - count + deployment.limits.max_unavailable)
            for gone in combinations(old, min(budget, len(old))):
                assert not fits(deployment.spec, name, gone), f"{name} could roll on by stopping {gone}"
        elif len(staying) < count:
            assert not fits(deployment.last_good, name), f"{name} is short although it has a place"

    def _ask(self) -> None:
        spec, fits = StartSpec("a:1", **self._shape(), **self._rank()), self._oracle.fits
        is_open = not any(each.room_awaited for each in self._catalog.deployments.values())
        least = next((each for each in (-math.inf, -1, 0, 1) if fits(spec, ceiling=each)), None)
        (start,) = self._fleet.submit(commands.CreateStarts("key", spec, 1)).starts
        if start.state is State.REFUSED:
            self.seen["refused"] += 1
            assert least is None, f"{spec} is refused although it has a place: {start.reason}"
        elif is_open:
            members = self._catalog.fellows(self._fleet.latest(start))
            losers = [
                each.spec.priority for member in members for each in self._catalog.holders_of_awaited(member)
            ]
            self.seen["preempted"] += bool(losers)
            assert max(losers, default=-math.inf) == least, f"{spec} preempts {losers}, and {least} would do"

    def _shape(self) -> dict[str, Any]:
        size, same = self._rng.choice(((None, None), (None, None), (2, None), (2, "rack"), (3, None)))
        return {"gpus": self._rng.choice((1, 2, GPUS)), "machines": size, "same": same}

    def _rank(self) -> dict[str, Any]:
        return {"priority": self._rng.randint(-1, 2), "preemptible": self._rng.random() < 0.5}

    def _deploy(self) -> None:
        rng, spec = self._rng, StartSpec(self._rng.choice(("a:1", "b:1")), **self._shape(), **self._rank())
        limits = RollLimits(max_unavailable=rng.randint(0, 2), drain_s=rng.choice((0, 3)))
        self._fleet.submit(commands.SetDeployment(rng.choice(NAMES), spec, rng.randint(1, 3), limits))

    def _change(self) -> None:
        rng = self._rng
        count, canary = {"replicas": rng.randint(0, 4)}, self._shape() | {"canary": 1}
        changes = rng.choice((count, canary, self._shape(), self._rank(), {"version": "c:1"}))
        self._fleet.submit(commands.ChangeDeployment(rng.choice(NAMES), DeploymentChanges(**changes)))

    def _stop(self) -> None:
        if live := [start for start in self._catalog.starts.values() if not start.member]:
            self._fleet.stop(self._rng.choice(live))

    def _limit(self) -> None:
        self._fleet.submit(commands.SetTeam("team", self._rng.choice((2, 6, 12))))

    def _upset(self) -> None:
        fleet, name = self._fleet, self._rng.choice(list(self._catalog.machines))
        if name in fleet.silent:
            fleet.restore(name)
        elif (kind := self._rng.choice(("silence", "failover", *Duty))) == "failover":
            fleet.fail_over()
        elif kind != "silence":
            fleet.submit(commands.SetDuty((name,), kind))
        elif not fleet.silent:
            fleet.silence(name)
