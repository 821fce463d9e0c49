"""Deployments of all shapes and priorities, waiting on a fleet whose every free GPU small starts ask for.

The agents are scripted. Each deployment is deleted once it has served, and all must get their turn.
"""

from collections import Counter
from random import Random

from tests.support.policy.queueing import QueueFleet
from weightline.records import commands
from weightline.records.starts import Start, StartSpec, State

LONGEST_HOLD_S = 20
TURN_S = 90
"""What one replica may take: two holds, a fetch, a drain, and a fault or two."""


class Contention:
    def __init__(self, seed: int) -> None:
        rng = self.rng = Random(seed)
        self.machines, self.gpus, self.racks = rng.randint(3, 12), rng.choice([1, 2, 4]), rng.randint(1, 3)
        self.fleet = QueueFleet(self.machines, self.gpus, self.racks)
        self.fleet.fetch_s = rng.choice([0, 3, 8])
        self.counts: Counter[str] = Counter()
        self._until: dict[str, float] = {}

    def play(self) -> Counter[str]:
        fleet, rng = self.fleet, self.rng
        for _ in range(3):
            self._small_starts()
        for index in range(waiting := rng.randint(2, 5)):
            same = rng.choice([None, None, "rack"])
            size = rng.randint(1, self.machines // self.racks if same else self.machines)
            spec = StartSpec("b:1", rng.randint(1, self.gpus), machines=size, same=same, **self._ranks(2))
            fleet.deploy(f"d{index}", spec, 1, drain_s=rng.choice([0, 3]))
        while fleet.catalog.deployments:
            assert fleet.elapsed_s < waiting * TURN_S, f"starved: {fleet.catalog.deployments}"
            self._fault()
            fleet.run(1, self._check_whole)
            self._small_starts()
            for name in [name for name in fleet.catalog.deployments if fleet.serving(name)]:
                fleet.submit(commands.DeleteDeployment(name))
                self.counts["served"] += 1
        self.counts.update(
            start.reason.cause for start in fleet.ended.values() if start.reason and start.reason.cause
        )
        return self.counts

    def _ranks(self, highest: int) -> dict[str, int]:
        return {"priority": self.rng.randint(highest - 2, highest), "preemptible": self.rng.random() < 0.3}

    def _small_starts(self) -> None:
        fleet, rng = self.fleet, self.rng
        live = fleet.catalog.starts
        fleet.stop(*(live[name] for name, at in self._until.items() if at <= fleet.now and name in live))
        starts: tuple[Start, ...] = fleet.ask("a:1", self.machines * self.gpus // 2, **self._ranks(0))
        self._until |= {s.name: fleet.now + rng.uniform(1, LONGEST_HOLD_S) for s in starts if s.machine}

    def _fault(self) -> None:
        fleet, rng = self.fleet, self.rng
        if rng.random() < 0.02:
            fleet.fail_over()
        if fleet.silent and rng.random() < 0.3:
            fleet.restore(*fleet.silent)
        elif not fleet.silent and rng.random() < 0.02:
            fleet.silence(rng.choice(list(fleet.catalog.machines)))

    def _check_whole(self) -> None:
        catalog = self.fleet.catalog
        for replica in catalog.starts.values():
            if replica.group and replica.state is not State.STOPPING:
                machines = {member.machine for member in catalog.bookings(replica)}
                is_whole = None not in machines and len(machines) == replica.spec.machines
                assert is_whole or machines == {None}, f"{replica.name} is booked in part"
                assert not (is_whole and replica.spec.same) or len(self.fleet.racks_of(replica)) == 1


def simulate_queue(seed: int) -> Counter[str]:
    try:
        return Contention(seed).play()
    except Exception as error:
        error.add_note(f"python -m tests.simulation --queues --first {seed} --seeds 1")
        raise
