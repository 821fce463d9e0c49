"""Simulates workloads under Weightline and its rivals, or with one lever off, and prints a line for each run.

A workload is a name from `weightline workload`, or a file, such as one that `traces.py` wrote.
The avoidable wait is the mean wait less the server's own read from memory. The bytes include proofs.

    python -m bench.simulated.mixed_traffic WORKLOAD... [--policies NAME...] [--seeds N...] [--days N]
"""

import argparse
import gc
import math
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from statistics import fmean

from weightline.lab.baseline import POLICIES
from weightline.lab.simulator import simulate
from weightline.lab.workloads.model import load
from weightline.lab.workloads.named import RECIPES, generate
from weightline.policy.planner import Feature, PlannerSettings

VARIANTS = POLICIES | {f"without-{lever}": PlannerSettings(without=frozenset({lever})) for lever in Feature}
HEADINGS = "workload, seed, policy, wait s, avoidable s, fetch wait s, p99 s, refused %, TB, writes a day"


def run(name: str, seed: int, days: float | None, policy: str) -> str:
    gc.disable()
    workload = generate(name, seed, days=days) if name in RECIPES else load(Path(name))
    result = simulate(workload, VARIANTS[policy], seed)
    summary, sizes = result.summary, {model.version: model.bytes for model in workload.models}
    if summary.violations:
        raise RuntimeError(f"{name}, seed {seed}: {summary.violations} violations")
    read_bytes = fmean(sizes[sample.version] for sample in result.samples if sample.wait_s is not None)
    figures = (
        summary.wait_mean_s,
        summary.wait_mean_s - read_bytes / (workload.fleet.page_cache_bytes_per_s or math.inf),
        summary.fetch_wait_mean_s,
        summary.wait_p99_s,
        100 * (summary.refused + summary.failed) / summary.starts,
        (summary.fetched_bytes + result.proof_bytes) / 1e12,
        result.drive_writes_per_day,
    )
    return f"| {Path(name).stem} | {seed} | {policy} | " + " | ".join(f"{x:.4g}" for x in figures) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--policies", nargs="+", choices=VARIANTS, default=("weightline", "kubernetes"))
    parser.add_argument("--seeds", nargs="+", type=int, default=(1001, 1002, 1003))
    parser.add_argument("--days", type=float, help="measured, after the warm-up")
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    print("| " + HEADINGS.replace(", ", " | ") + " |\n" + "|---" * (HEADINGS.count(",") + 1) + "|")
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        runs = [
            pool.submit(run, name, seed, options.days, policy)
            for seed in options.seeds
            for name in options.workloads
            for policy in options.policies
        ]
        for finished in as_completed(runs):
            print(finished.result(), flush=True)


if __name__ == "__main__":
    main()
