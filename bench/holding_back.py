"""What holding back one machine for a replica of 8 GPUs costs starts of 1 GPU, which come and go at random.

Each turn ends one small start and asks for as many as keep the load. Run it from the project's root as
`python -m bench.holding_back`.
"""

import argparse
from random import Random
from statistics import median

from tests.support.planning import Bench
from weightline.records.starts import Start, StartSpec

SEEDS = range(10)
MOST_LIFETIMES = 20
SMALL, LARGE = StartSpec("small:1", 1), StartSpec("large:1", 8)


def run(machines: int, load: float, hold: bool, seed: int) -> tuple[float, float]:
    """The large replica's wait in lifetimes of a small start, and the mean share of small ones missing."""
    bench, rng = Bench(machines), Random(seed)
    for spec in (SMALL, LARGE):
        bench.publish(spec.version)
    live = [start for start in bench.start(SMALL.version, 8 * machines, gpus=1) if isinstance(start, Start)]
    wanted = round(load * len(live))
    rng.shuffle(live)
    while len(live) > wanted:
        bench.stop(live.pop())
    turns = missing = 0
    while turns < MOST_LIFETIMES * wanted and not isinstance(bench.place(LARGE, "large"), Start):
        if hold:
            bench.wait_for_room("large", LARGE)
        bench.stop(live.pop(rng.randrange(len(live))))
        while len(live) < wanted and isinstance(start := bench.place(SMALL), Start):
            live.append(start)
        turns, missing = turns + 1, missing + wanted - len(live)
    return turns / wanted, missing / max(1, turns) / wanted


def main() -> None:
    print("machines  load  held back  median wait  longest wait  small starts missing, worst")
    for machines, load in ((4, 0.9), (40, 0.9), (40, 0.99)):
        for hold in (False, True):
            waits, missing = zip(*(run(machines, load, hold, seed) for seed in SEEDS), strict=True)
            figures = f"{median(waits):11.2f}  {max(waits):12.2f}  {max(missing):.1%}"
            print(f"{machines:8}  {load:4}  {hold!s:9}  {figures}")


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    main()
