"""How long deployments' groups of 1 to 18 whole machines wait among small starts, and what that costs those.

It runs the planner alone, and copies take no time, so every wait is for GPUs. A small start that is refused
asks again at each end of another. Each row has the same load, of which groups make up a quarter or nothing.
Run it from the project's root as `python -m bench.simulated.queueing`.
"""

import argparse
import heapq
import math
from collections import deque
from concurrent.futures import ProcessPoolExecutor
from itertools import count, product
from random import Random
from statistics import fmean

from tests.support.policy.planning import Bench
from weightline.lab.workloads.summary import percentile
from weightline.records.catalog import Deletion
from weightline.records.deployments import Deployment
from weightline.records.levels import LEVEL
from weightline.records.reasons import Reason
from weightline.records.starts import Start, StartSpec, State

LIFETIME_S = 3_600.0
WARM_UP, LIFETIMES = 5, 25
SMALL_GPUS = (1, 1, 1, 2, 2, 4)
GROUP_MACHINES = (1, 2, 2, 4, 4, 8, 16, 18)
GROUPS_SHARE = 0.25
DESIGNS = ("no groups", "no reservations", "the queue")


class Traffic:
    def __init__(self, machines: int, design: str, seed: int) -> None:
        self._bench, self._rng, self._design = Bench(), Random(seed), design
        for index in range(machines):
            self._bench.add_machine(f"m{index}", rack=f"r{index // 40}", level=LEVEL)
            self._bench.hold(f"m{index}", "a:1")
        self._bench.publish("a:1")
        self._gpus, self._serial = 8 * machines, count()
        self._measures_from = self._bench.now + WARM_UP * LIFETIME_S
        self._ends: list[tuple[float, int, list[Start]]] = []
        self._small: dict[int, deque[float]] = {gpus: deque() for gpus in SMALL_GPUS}
        self._groups: dict[str, tuple[StartSpec, float]] = {}
        self.small_waits: list[float] = []
        self.group_waits: list[float] = []

    def play(self, load: float) -> None:
        bench, rng = self._bench, self._rng
        share, gpus_per_s = GROUPS_SHARE * (self._design != "no groups"), load * self._gpus / LIFETIME_S
        groups_per_s = share * gpus_per_s / (8 * fmean(GROUP_MACHINES))
        per_s = groups_per_s + (1 - share) * gpus_per_s / fmean(SMALL_GPUS)
        arrival, last = bench.now, bench.now + LIFETIMES * LIFETIME_S
        while (arrival := arrival + rng.expovariate(per_s)) < last:
            while self._ends and self._ends[0][0] < arrival:
                bench.now, _, starts = heapq.heappop(self._ends)
                for start in starts:
                    bench.stop(start)
                self._offer_room()
            bench.now = arrival
            if rng.random() < groups_per_s / per_s:
                spec = StartSpec("a:1", 8, machines=rng.choice(GROUP_MACHINES))
                self._groups[f"d{next(self._serial)}"] = spec, arrival
            else:
                self._small[rng.choice(SMALL_GPUS)].append(arrival)
            self._offer_room()
        # Those that still wait count with what they have waited so far.
        self.group_waits += [last - since for _, since in self._groups.values()]
        self.small_waits += [last - since for line in self._small.values() for since in line]

    def _offer_room(self) -> None:
        bench = self._bench
        for name, (spec, since) in list(self._groups.items()):
            if self._start(spec, since, self.group_waits, name):
                del self._groups[name]
                bench.apply(Deletion(Deployment, name))
            elif self._design == "the queue":
                bench.wait_for_room(name, spec)
        lines = {gpus: line for gpus, line in self._small.items() if line}
        while lines:
            gpus, line = min(lines.items(), key=lambda item: item[1][0])
            if is_started := self._start(StartSpec("a:1", gpus), line[0], self.small_waits):
                line.popleft()
            if not (is_started and line):
                del lines[gpus]

    def _start(
        self, spec: StartSpec, since: float, waits: list[float], deployment: str | None = None
    ) -> bool:
        bench = self._bench
        spots = bench.planner.place_replica(spec, bench.now, deployment=deployment)
        if isinstance(spots, Reason):
            return False
        starts = [
            Start(
                f"s{next(self._serial)}",
                spec,
                State.RUNNING,
                since,
                each.machine,
                1,
                each.gpus,
                deployment=deployment,
            )
            for each in spots
        ]
        for start in starts:
            bench.apply(start)
        lifetime_s = LIFETIME_S * self._rng.lognormvariate(0, 0.8) / math.exp(0.8**2 / 2)
        heapq.heappush(self._ends, (bench.now + lifetime_s, next(self._serial), starts))
        waits += [bench.now - since] * (since >= self._measures_from)
        return True


def row(machines: int, load: float, design: str, seeds: list[int]) -> str:
    runs = [Traffic(machines, design, seed) for seed in seeds]
    for run in runs:
        run.play(load)
    small = [wait for run in runs for wait in run.small_waits]
    groups = [wait for run in runs for wait in run.group_waits] or [0.0]
    return (
        f"| {machines} | {load:.0%} | {design} | {fmean(map(bool, small)):.2%} | {fmean(small):.1f} "
        f"| {fmean(groups):.0f} | {percentile(groups, 0.99):.0f} | {max(groups):.0f} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, nargs="+", default=[200, 2_000])
    parser.add_argument("--loads", type=float, nargs="+", default=[0.9])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    print("| machines | load | design | small that waited | mean of all small, s | groups' | p99 | max |")
    with ProcessPoolExecutor(options.jobs) as pool:
        cases = product(options.machines, options.loads, DESIGNS)
        for future in [pool.submit(row, *case, options.seeds) for case in cases]:
            print(future.result(), flush=True)


if __name__ == "__main__":
    main()
