"""Simulates `anywhere` beside the rival that picks the site with the most free GPUs, or any burst."""

import argparse
import gc
import time
from collections import defaultdict

from weightline.lab.baseline import settings_of
from weightline.lab.simulator import simulate
from weightline.lab.workloads.named import generate
from weightline.lab.workloads.summary import Sample, percentile

_KINDS = {"under 1 s": 1.0, "1 to 10 s": 10.0, "longer": float("inf")}


def errors_by_wait(samples: list[Sample]) -> str:
    errors = defaultdict(list)
    for each in samples:
        if each.wait_s and each.estimate_s:
            kind = next(kind for kind, most_s in _KINDS.items() if each.wait_s < most_s)
            errors[kind].append(abs(each.estimate_s / each.wait_s - 1))
    return ", ".join(f"{kind}: {percentile(errors[kind], 0.9):.1%} of {len(errors[kind])}" for kind in _KINDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default="anywhere")
    parser.add_argument("--seeds", type=int, nargs="+", default=[41, 42, 43])
    parser.add_argument("--policies", nargs="+", default=["weightline", "roomiest"])
    parser.add_argument("--sites", type=int)
    options = parser.parse_args()
    gc.disable()
    for seed in options.seeds:
        workload = generate(options.workload, seed, sites=options.sites)
        for policy in options.policies:
            began = time.monotonic()
            result = simulate(workload, settings_of(policy), seed)
            summary = result.summary
            line = (
                f"seed {seed} {policy}: {summary.starts} starts, {summary.refused} refused, "
                f"{summary.failed} failed, {summary.violations} violations; "
                f"mean {summary.wait_mean_s:.3f} s, "
                f"p99 {summary.wait_p99_s:.2f} s; {summary.fetched_bytes:.3g} bytes fetched, "
                f"{summary.origin_bytes:.3g} from the origin"
            )
            if summary.estimate_error_p90 is not None:
                line += f"; p90 error {summary.estimate_error_p90:.1%} ({errors_by_wait(result.samples)})"
            if floors := sorted(each.wait_p99_s / each.floor_s for each in summary.labels.values()):
                line += "; each site's p99 in floors: " + " ".join(f"{each:.2f}" for each in floors)
            print(f"{line}; took {time.monotonic() - began:.0f} s", flush=True)
            gc.collect()


if __name__ == "__main__":
    main()
