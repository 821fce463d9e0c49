"""Simulates workloads with a slow engine, and prints a line for each way of keeping standbys.

`none` keeps none. `equal` and `demand` share the idle GPUs in those ways. `rival` is the Kubernetes-like
policy with spare replicas at fixed counts, which add up to the GPUs that `demand` has held on average. It is
a strong one: its counts fit the warm-up's traffic, and its spare replicas give way as standbys do.

A workload is a name from `weightline workload`, or a file, such as one that `traces.py` wrote.

    python -m bench.simulated.standbys WORKLOAD... [--seeds N...] [--hours WARM_UP MEASURED]
"""

import argparse
import gc
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path

from msgspec.structs import replace

from weightline.lab.baseline import Baseline
from weightline.lab.simulator import simulate
from weightline.lab.workloads.model import StartEvent, Workload, load
from weightline.lab.workloads.named import RECIPES, generate
from weightline.policy.planner import Feature, PlannerSettings
from weightline.records.names import model_of

WAYS = {
    "demand": PlannerSettings(),
    "equal": PlannerSettings(without=frozenset({Feature.DEMAND})),
    "none": PlannerSettings(),
}
HEADINGS = "workload, seed, standbys, wait s, p99 s, starts, refused, launches a start, standbys' GPUs, TB"


def workload_for(name: str, seed: int, options: argparse.Namespace) -> Workload:
    workload = generate(name, seed, days=1) if name in RECIPES else load(Path(name))
    fleet = replace(workload.fleet, startup_s=options.startup, exit_s=options.exit, standby=options.standby)
    if options.hours:
        events = tuple(event for event in workload.events if event.at_s < 3600 * sum(options.hours))
        workload = replace(workload, events=events, measure_from_s=3600 * options.hours[0])
    return replace(workload, fleet=fleet)


def fixed_counts(workload: Workload, gpus: float) -> dict[str, int]:
    """Ranks spare replicas as the planner does, but once, by the starts of the warm-up."""
    widths = {model_of(model.version): model.gpus * model.machines for model in workload.models}
    starts, counts = Counter[str](), Counter[str]()
    for event in workload.events:
        if isinstance(event, StartEvent) and event.at_s < workload.measure_from_s:
            starts[model_of(event.version)] += event.replicas
    places = product(widths, range(1, workload.fleet.standby + 1))
    for model, _ in sorted(places, key=lambda p: -(starts[p[0]] + 0.5) / widths[p[0]] / p[1] ** 2):
        if (gpus := gpus - widths[model]) >= 0:
            counts[model] += 1
    return dict(counts)


def play(name: str, seed: int, way: str, workload: Workload, settings: PlannerSettings) -> float:
    result = simulate(workload, settings, seed)
    summary = result.summary
    if summary.violations or summary.failed:
        raise RuntimeError(f"{name}, seed {seed}: {summary.violations} violations, {summary.failed} failed")
    figures = (
        f"{summary.wait_mean_s:.1f} | {summary.wait_p99_s:.0f} | {summary.starts} | {summary.refused}",
        f"{result.launches / (summary.starts - summary.refused):.2f} | {result.standby_gpus:.0f}",
        f"{(summary.fetched_bytes + result.proof_bytes) / 1e12:.0f}",
    )
    print(f"| {Path(name).stem} | {seed} | {way} | {' | '.join(figures)} |", flush=True)
    return result.standby_gpus


def run(name: str, seed: int, way: str, options: argparse.Namespace) -> None:
    gc.disable()
    workload = workload_for(name, seed, options)
    if way == "none":
        workload = replace(workload, fleet=replace(workload.fleet, standby=0))
    gpus = play(name, seed, way, workload, WAYS[way])
    if way == "demand":
        gc.collect()
        play(name, seed, "rival", workload, Baseline(spare_replicas=fixed_counts(workload, gpus)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--seeds", nargs="+", type=int, default=(7102, 7103, 7104))
    parser.add_argument(
        "--ways", nargs="+", choices=WAYS, default=list(WAYS), help="the rival follows demand"
    )
    parser.add_argument("--hours", nargs=2, type=float, help="of warm-up and of measurement")
    parser.add_argument("--standby", type=int, default=4)
    parser.add_argument("--startup", type=float, default=60.0, help="seconds")
    parser.add_argument("--exit", type=float, default=2.0, help="seconds")
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    print("| " + HEADINGS.replace(", ", " | ") + " |\n" + "|---" * (HEADINGS.count(",") + 1) + "|")
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        runs = product(options.seeds, options.ways, options.workloads)
        for finished in [pool.submit(run, name, seed, way, options) for seed, way, name in runs]:
            finished.result()


if __name__ == "__main__":
    main()
