"""Runs transfer designs in turn on the same bursts. Other options go to bench/transfer/fanout.py.

python -m bench.transfer.compare trees,swarm,libtorrent standard-burst,slow-machines --rounds 3
python -m bench.transfer.compare doubling standard-burst --set model_bytes=33554432
"""

import argparse
import json
import subprocess
import sys
from itertools import product

DESIGNS = {
    "trees": "",
    "swarm": "--engine bench.rivals.swarm:Swarm --planner bench.rivals.swarm:Tracker",
    "doubling": "--planner bench.rivals.planners:Doubling --limit 20",
    "origin": "--planner bench.rivals.planners:OriginOnly --limit 400",
    "libtorrent": "--engine bench.rivals.torrent:Torrent --planner bench.rivals.torrent:Tracker"
    " --fleet bench.rivals.torrent:Fleet --limit 6",
}
FIGURES = ("starts_p99", "healthy_p50", "healthy_p99", "origin_copies", "copies_into_a_rack", "cpu_s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("designs", help=", ".join(DESIGNS))
    parser.add_argument("workloads")
    parser.add_argument("--rounds", type=int, default=1)
    options, others = parser.parse_known_args()
    harness = [sys.executable, "-m", "bench.transfer.fanout"]
    for seed, workload, design in product(
        range(options.rounds), options.workloads.split(","), options.designs.split(",")
    ):
        command = [*harness, workload, f"--seed={seed}", *DESIGNS[design].split(), *others]
        *trace, last = subprocess.run(
            command, stdout=subprocess.PIPE, text=True, check=True
        ).stdout.splitlines()
        result = json.loads(last)
        if result["wrong_files"]:
            raise SystemExit(f"{design} stored wrong bytes: {last}")
        print(*trace, sep="\n", end="\n" * bool(trace))
        print(f"{workload:15} {design:11}", *(f"{name} {result[name]:g}" for name in FIGURES), flush=True)


if __name__ == "__main__":
    main()
