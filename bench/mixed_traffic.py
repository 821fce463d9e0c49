"""Simulates named workloads under both policies, or with one lever off, and prints a Markdown table.

Usage: python bench/mixed_traffic.py [--levers] [--seeds N...] [--days N] [--jobs N] WORKLOAD...
"""

import argparse
import gc
from concurrent.futures import ProcessPoolExecutor
from statistics import fmean

from weightline.lab.baseline import Baseline
from weightline.lab.simulator import simulate
from weightline.lab.workloads.named import generate
from weightline.policy.planner import Feature, PlannerSettings

POLICIES = {"weightline": PlannerSettings(), "kubernetes": Baseline()}
LEVERS = {f"without {lever}": PlannerSettings(without=frozenset({lever})) for lever in Feature} | {
    "only seconds": PlannerSettings(without=frozenset(Feature) - {Feature.SECONDS}),
    "only seconds, value": PlannerSettings(without=frozenset(Feature) - {Feature.SECONDS, Feature.VALUE}),
    "without release, standing": PlannerSettings(without=frozenset({Feature.RELEASE, Feature.STANDING})),
}


def run(name: str, seed: int, days: float | None, settings: PlannerSettings) -> dict[str, float]:
    gc.disable()
    result = simulate(generate(name, seed, days=days), settings, seed)
    summary = result.summary
    if summary.violations:
        raise RuntimeError(f"{name}, seed {seed}: {summary.violations} violations")
    return {
        "fetch wait s": summary.fetch_wait_mean_s,
        "wait s": summary.wait_mean_s,
        "p99 s": summary.wait_p99_s,
        "longest s": summary.wait_max_s,
        "waited %": 100 * summary.waited_share,
        "refused %": 100 * (summary.refused + summary.failed) / summary.starts,
        "GB": summary.fetched_bytes / 1e9,
        "writes a day": result.drive_writes_per_day,
    }


def cell(figure: float) -> str:
    return f"{figure:,.0f}" if figure >= 100 else f"{figure:.3g}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--levers", nargs="*", choices=LEVERS, help="default: all")
    parser.add_argument("--seeds", nargs="+", type=int, default=range(1001, 1013))
    parser.add_argument("--days", type=float, help="measured, after the warm-up")
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    variants = POLICIES if options.levers is None else {key: LEVERS[key] for key in options.levers or LEVERS}
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        rows = {
            (name, label): [pool.submit(run, name, seed, options.days, settings) for seed in options.seeds]
            for name in options.workloads
            for label, settings in variants.items()
        }
        for index, (labels, futures) in enumerate(rows.items()):
            runs = [future.result() for future in futures]
            if index == 0:
                print("| workload | policy |", " | ".join(runs[0]), "| fetch wait by seed | GB by seed |")
                print("|---" * (len(runs[0]) + 4) + "|")
            means = [fmean(each[figure] for each in runs) for figure in runs[0]]
            by_seed = ["; ".join(cell(each[figure]) for each in runs) for figure in ("fetch wait s", "GB")]
            print("|", " | ".join((*labels, *map(cell, means), *by_seed)), "|", flush=True)


if __name__ == "__main__":
    main()
