"""Standbys fill a fleet, while starts of every shape and priority ask for its GPUs. The agents are scripted.

An oracle that does not see standbys says which requests must be booked. `CommitChecker` sees to it that a
standby is killed at once, and that no GPU is shared.
"""

from collections import Counter
from random import Random

from tests.support.policy.queueing import QueueFleet
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.machines import Duty
from weightline.records.starts import Start, State

STEPS = 60
QUOTA = 4
DEPLOYMENTS = ("d0", "d1", "red/d2")


class Crowd:
    def __init__(self, seed: int) -> None:
        rng = self.rng = Random(seed)
        self.machines, self.gpus = rng.randint(2, 8), rng.choice([1, 2, 4, 8])
        fleet = self.fleet = QueueFleet(self.machines, self.gpus, rng.randint(1, 2))
        for name in fleet.catalog.machines:
            fleet._copies[name] = dict.fromkeys(rng.sample(["a:1", "b:1", "c:1"], 2))
            fleet._list_copies(name)
        fleet.fetch_s = rng.choice([0, 2])
        fleet.submit(commands.SetTeam("red", gpus=QUOTA))
        self.counts: Counter[str] = Counter()
        self._until: dict[str, float] = {}
        self._known: set[str] = set()

    def play(self) -> Counter[str]:
        fleet, rng = self.fleet, self.rng
        for name in DEPLOYMENTS:
            version, limit = rng.choice(["a:1", "b:1"]), rng.randint(1, 8)
            self._change(name, version=version, replicas=0, standby=limit, drain_s=0.5, **self._shape())
        for _ in range(STEPS):
            self._fault()
            fleet.run(rng.choice([0.25, 1, 3]), self._check)
            live = fleet.catalog.starts
            fleet.stop(*(live[name] for name, at in self._until.items() if at <= fleet.now and name in live))
            rng.choice([self._ask, self._ask, self._scale])()
            self._check()
        fleet.slow_to_end.clear()
        for name in list(fleet.silent):
            fleet.restore(name)
        fleet.run(15, self._check)
        assert not any(each.awaited_gpus for each in fleet.catalog.starts.values()), "a start waits for ever"
        self.counts["gave way"] = sum(bool(s.standby and s.yields_to) for s in fleet.ended.values())
        self.counts["activated"] = sum(each.activations for each in fleet.catalog.deployments.values())
        return self.counts

    def _shape(self) -> dict[str, int]:
        rng = self.rng
        ranks = {"priority": rng.randint(-1, 1), "preemptible": rng.random() < 0.3}
        return {"gpus": rng.randint(1, self.gpus), "machines": rng.choice([1, 1, 1, 2]), **ranks}

    def _change(self, name: str, **changes: object) -> None:
        self.fleet.submit(commands.ChangeDeployment(name, DeploymentChanges(**changes), create=True))

    def _scale(self) -> None:
        self._change(self.rng.choice(DEPLOYMENTS), replicas=self.rng.choice([0, 0, 1, 3]))

    def _ask(self) -> None:
        fleet, shape = self.fleet, self._shape()
        roomy = [name for name, gpus in self._free().items() if gpus >= shape["gpus"]]
        roomy = [name for name in roomy if name not in self._reserved()]
        (start,) = fleet.ask(self.rng.choice(["a:1", "b:1", "c:1"]), **shape)
        self._until[start.name] = fleet.now + self.rng.uniform(1, 15)
        self.counts[str(start.state)] += 1
        assert start.state is State.QUEUED or len(roomy) < shape["machines"], (
            f"a start was refused because of standbys: {start.reason}"
        )

    def _fault(self) -> None:
        fleet, rng = self.fleet, self.rng
        machine, luck = rng.choice(list(fleet.catalog.machines)), rng.random()
        if luck < 0.05:
            fleet.fail_over()
        elif luck < 0.1 and not fleet.silent:
            fleet.silence(machine)
        elif luck < 0.3 and fleet.silent:
            fleet.restore(*fleet.silent)
        elif luck < 0.45:
            fleet.submit(commands.SetDuty((machine,), Duty.CORDONED if luck < 0.33 else Duty.ACTIVE))
        fleet.slow_to_end = {name for name in fleet.catalog.starts if rng.random() < 0.3}

    def _free(self) -> dict[str, int]:
        """By machine that takes starts: its GPUs, but for those of starts that are no standbys."""
        fleet, catalog = self.fleet, self.fleet.catalog
        return {
            name: self.gpus
            - len({gpu for s in catalog.starts_on[name].values() if not s.standby for gpu in s.booked_gpus})
            for name, machine in catalog.machines.items()
            if name not in fleet.silent and machine.duty is Duty.ACTIVE
        }

    def _reserved(self) -> set[str]:
        deployments = self.fleet.catalog.deployments.values()
        return {name for each in deployments for name in (*each.room_due, *each.room_awaited)}

    def _check(self) -> None:
        fleet, catalog = self.fleet, self.fleet.catalog
        assert fleet.scheduler.planner.free_gpus == sum(self._free().values()), "standbys' GPUs are not free"
        for name in catalog.starts.keys() - self._known:
            self._check_new(catalog.starts[name])
        self._known = set(catalog.starts)
        serving = (s for s in catalog.starts_of_deployment["red/d2"].values() if s.is_serving)
        if not catalog.deployments["red/d2"].spec.preemptible:
            assert sum(s.spec.replica_gpus for s in serving) <= QUOTA, "an activation passed the quota"

    def _check_new(self, start: Start) -> None:
        if start.standby and start.machine:
            self.counts["standbys"] += 1
            assert not start.fetched, "a standby waits for a fetch"


def simulate_giving_way(seed: int) -> Counter[str]:
    try:
        return Crowd(seed).play()
    except Exception as error:
        error.add_note(f"python -m tests.simulation --giving-way --first {seed} --seeds 1")
        raise
