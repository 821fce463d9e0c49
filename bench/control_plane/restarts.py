"""A cold burst on a busy site of light agents, with a fault of many machines when it is nearly half done.

    python -m bench.control_plane.restarts [--machines 2000] [CASE...]

Light agents move no bytes, so this shows what the leader adds. `bursts.mass_faults` has real ones.
"""

import re
import time
from collections import Counter
from collections.abc import Callable
from contextlib import nullcontext
from math import inf

from bench.bursts.mass_faults import Singles
from bench.control_plane.busy_site import VERSIONS, BusyFleet, background
from bench.control_plane.fleet import WORKERS, light_fleet
from bench.control_plane.measuring import Figures, parse_options, profile, show, watch_usage

SIZE, FAULT_AT_S, SINGLES_A_SECOND = 40_000_000, 9.0, 5
_STEPS = re.compile(rb'weightline_scheduler_decide_seconds_bucket{le="(\S+)"} (\S+)')


def steps(fleet: BusyFleet) -> Counter[float]:
    """How many of any leader's steps have taken at most so many seconds."""
    counts = Counter[float]()
    for url in fleet.urls():
        for bound, count in _STEPS.findall(fleet.metrics(url)):
            counts[float(bound)] += round(float(count))
    return counts


def burst_with(fleet: BusyFleet, fault: Callable[[], Figures], share: float) -> Figures:
    version, floor_s = fleet.publish(SIZE, gpus=8), SIZE / fleet.hardware.link_bytes_per_s
    singles, began = Singles(fleet.client, fleet.most_popular, SINGLES_A_SECOND), time.monotonic()
    with watch_usage(fleet) as usage, fleet.client.tracker() as tracker:
        starts = fleet.client.start(version, round(share * fleet.machines))
        time.sleep(began + FAULT_AT_S - time.monotonic())
        before = steps(fleet)
        figures = fault()
        starts = tracker.wait(starts, timeout_s=120)
    floors = sorted(round((each.running_at - each.created_at) / floor_s, 2) for each in starts)
    during = steps(fleet) - before
    figures["steps_over_s"] = {bound: during[inf] - during[bound] for bound in (0.1, 0.25, 0.5, 1.0)}
    fleet.client.stop(each.id for each in starts)
    figures["floors"] = [floors[len(floors) * tenths // 10 - 1] for tenths in (5, 9, 10)]
    figures["moves"] = sum(each.attempt - 1 for each in starts)
    return figures | singles.finish() | {name: usage[name] for name in ("same_leader", "cpu_s")}


def restart(fleet: BusyFleet) -> Figures:
    """Every agent is away for one to two seconds."""

    def fault() -> Figures:
        fleet.restart_agents()
        time.sleep(2)
        return {"ready_after_s": round(2 + fleet.wait_until_ready(), 1)}

    return burst_with(fleet, fault, 0.3)


def cut(fleet: BusyFleet) -> Figures:
    """Nearly a third of the machines are cut off until the burst has ended."""
    third = range(WORKERS // 3)
    figures = burst_with(fleet, lambda: fleet.cut(third, True) or {}, 0.2)
    fleet.cut(third, False)
    return figures | {"ready_after_s": round(fleet.wait_until_ready(), 1)}


CASES = {"restart": restart, "cut": cut}


def main() -> None:
    options = parse_options(__doc__, CASES, machines=2_000, controllers=5, versions=VERSIONS)
    settings = options.machines, options.versions, options.controllers, options.seed, options.logs
    with light_fleet(*settings, kind=BusyFleet) as fleet, background(fleet) as errors:
        for name in options.cases or CASES:
            with profile(fleet, options.profile / name) if options.profile else nullcontext():
                show(name, CASES[name](fleet) | {"errors": errors})


if __name__ == "__main__":
    main()
