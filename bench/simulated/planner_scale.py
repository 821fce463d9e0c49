"""Times the planner alone at 10,000 machines, 500,000 copies and 20,000 versions.

Usage: python -m bench.simulated.planner_scale [SECONDS_OF_TRAFFIC]
"""

import argparse
import gc
import time
from collections import defaultdict, deque
from itertools import accumulate
from operator import itemgetter
from random import Random

from msgspec.structs import replace

from weightline.lab.workloads.summary import percentile
from weightline.policy.planner import Assignment, Planner, PlannerSettings
from weightline.policy.state import CatalogState
from weightline.records.catalog import Deletion
from weightline.records.machines import Inventory, Machine, MachineSpec
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.reports import Report
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Version

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("seconds", type=int, nargs="?", default=150, help="of traffic")
SECONDS = parser.parse_args().seconds

MACHINES, VERSIONS, COPIES_EACH = 10_000, 20_000, 50
STARTS_PER_S, BATCHES_PER_S, LIVE_STARTS = 200, 10, 14_000
FETCH_S = 25.0

rng = Random(0)
state = CatalogState()
planner = Planner(state, PlannerSettings(link_bytes_per_s=3e9, origin_bytes_per_s=25e9), rng)
timings = defaultdict(list)
now = 1e6


def timed(label, action, *arguments):
    """Garbage collection strikes in any call, so it is timed apart."""
    began, collections = time.thread_time(), timings["garbage collection"]
    earlier = len(collections)
    result = action(*arguments)
    timings[label].append(time.thread_time() - began - sum(collections[earlier:]))
    return result


def time_collection(phase, info):
    collections = timings["garbage collection"]
    collections.append(time.thread_time() - (collections.pop() if phase == "stop" else 0.0))


def apply(change):
    planner.changed(*state.apply(change), now)


def place(spec, name):
    spot = planner.place(spec, now)
    if isinstance(spot, Assignment):
        apply(Start(name, spec, State.QUEUED, now, spot.machine, 1, spot.gpus))
        live.append(name)


def load():
    for index, name in enumerate(names):
        files = tuple(FileEntry(str(n), 75 * 10**9 // 8, "", 1 << 20, f"{name}-{n}") for n in range(8))
        apply(Version(name, Manifest(1, name, files), 1 << index % 4, 0.0))
    for index in range(MACHINES):
        spec = MachineSpec(f"r{index % 250}", 8, 3_800 * 10**9, 3_800 * 10**9, "", {"serve": ()}, "serve")
        apply(Machine(f"m{index}", spec, 1, ""))
        held = dict.fromkeys(rng.choices(names, cum_weights=weights, k=3 * COPIES_EACH))
        apply(Inventory(f"m{index}", 1, 1, tuple(held)[:COPIES_EACH], ""))
        planner.heard(Report(f"m{index}", 1, 1, 0, 0, read_bytes_per_s=5e9), now)
        planner.set_usable(f"m{index}", True)


def finish_fetches():
    while fetches and next(iter(fetches.values())) <= now:
        machine, version = key = next(iter(fetches))
        del fetches[key]
        inventory, wants = state.inventories[machine], latest[machine]
        if version in wants.fetch:
            kept = [name for name in inventory.versions if name not in wants.evict[:1]]
            timed("changed (inventory)", apply, replace(inventory, versions=(*kept, version)))


names = [f"model-{index}:1" for index in range(VERSIONS)]
weights = list(accumulate(1 / (rank + 1) for rank in range(VERSIONS)))
live, fetches, latest = deque(), {}, {}
timed("load everything", load)
# As in a controller.
gc.freeze()
gc.set_threshold(50_000, 20, 100)
gc.callbacks.append(time_collection)
timed("lead", planner.lead, now)
for batch in range(BATCHES_PER_S * SECONDS):
    now += 1 / BATCHES_PER_S
    requests = [
        (name, 1) for name in rng.choices(names, cum_weights=weights, k=STARTS_PER_S // BATCHES_PER_S)
    ]
    if batch % 400 == 200:
        requests += [(rng.choice(names), 1_000) for _ in range(3)]
    for number, (version, replicas) in enumerate(requests):
        spec = StartSpec(version, state.versions[version].gpus)
        timed("requested", planner.requested, spec, replicas, now)
        for replica in range(replicas):
            timed("place + changed", place, spec, f"{batch}-{number}-{replica}")
    while len(live) > LIVE_STARTS:
        timed("changed (start ends)", apply, Deletion(Start, live.popleft()))
    finish_fetches()
    moves = planner.moves(now)
    while move := timed("moves (each)", next, moves, None):
        apply(replace(move[0], machine=move[1].machine, gpus=move[1].gpus))
    for machine, wants in timed("wants", planner.wants, now).items():
        latest[machine] = wants
        for version in wants.fetch:
            fetches.setdefault((machine, version), now + FETCH_S)
timed("demand", planner.demand, now)
gc.disable()

print(f"{'CPU microseconds':22}{'calls':>8}{'mean':>10}{'p99':>10}{'max':>10}")
for label, seconds in filter(itemgetter(1), timings.items()):
    figures = sum(seconds) / len(seconds), percentile(seconds, 0.99), max(seconds)
    print(f"{label:22}{len(seconds):8}" + "".join(f"{1e6 * figure:10.0f}" for figure in figures))
