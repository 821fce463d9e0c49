"""Plays named workloads live with `weightline bench`, and prints one line for each.

    python -m bench.bursts.play standard-burst slow-machines --seed 7
    python -m bench.bursts.play ramp+mixed-lab --seed 7

Workloads joined by + run side by side. All data stays in memory, and a run that does not end is stopped and
reported. releases.py times another checkout.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import psutil

from weightline.lab.scratch import scratch_folder

PID_SHARE = 0.9
"""A run is stopped when it has this share of the host's process ids, threads included."""


def threads_on_host() -> int:
    return int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])


def play(name: str, folder: Path, options: argparse.Namespace) -> str:
    workload, result, notes = folder / "workload.json", folder / "result.json", folder / "notes"
    weightline = [sys.executable, "-m", "weightline"]
    make = [*weightline, "workload", name, f"--seed={options.seed}"]
    workload.write_bytes(subprocess.check_output([*make, *options.generator]))
    command = [*weightline, "bench", workload, "--json", "--dir", folder]
    most_threads = PID_SHARE * int(Path("/proc/sys/kernel/pid_max").read_text())
    began, stolen_s, peak, trouble = time.monotonic(), psutil.cpu_times().steal, 0, ""
    with open(result, "w") as stdout, open(notes, "w") as stderr:
        bench = subprocess.Popen(command, stdout=stdout, stderr=stderr)
    try:
        while bench.poll() is None and not trouble:
            time.sleep(0.1)
            if (peak := max(peak, threads_on_host())) > most_threads:
                trouble = "was using up the process ids"
            elif time.monotonic() > began + options.limit:
                trouble = "reached the time limit"
    finally:
        if bench.poll() is None:
            bench.terminate()
            bench.wait()
    took_s = time.monotonic() - began
    stolen = (psutil.cpu_times().steal - stolen_s) / took_s / os.cpu_count()
    line = f"{name} seed {options.seed} [{took_s:.0f} s, {peak} threads, {stolen:.0%} stolen]"
    if result.stat().st_size:
        line += " " + figures(json.loads(result.read_text()))
    if bench.returncode:
        line += f" FAILED: {trouble or 'exited'} after {notes.read_text().strip().splitlines()[-1:]}"[:240]
    return line


def figures(result: dict[str, Any]) -> str:
    ready = result["starts"] - result["refused"] - result["failed"]
    parts = [
        f"ready {ready}/{result['starts']} violations {result['violations']}",
        f"p99/floor {result['p99_over_floor'] or 0:.3f} origin {result['origin_copies'] or 0:.2f}",
        "mean {wait_mean_s:.3f} p99 {wait_p99_s:.2f} max {wait_max_s:.2f} waited {waited_share:.1%}".format(
            **result
        ),
        f"GB {result['fetched_bytes'] / 1e9:.1f}",
        *(
            f"{label} " + "+".join(f"{seconds:.2f}" for seconds in result["seconds"][key].values())
            for label, key in (("phases", "mean"), ("slowest", "slowest"))
        ),
    ]
    bursts = {version: waits for version, waits in result["versions"].items() if version.startswith("cold-")}
    groups = {name: waits for name, waits in result["groups"].items() if name != "cold"}
    for name, waits in (groups | (bursts if len(bursts) > 1 else {})).items():
        if waits["starts"] < result["starts"]:
            parts.append("{} {starts} p50 {p50_s:.2f} p99 {p99_s:.2f} max {max_s:.2f}".format(name, **waits))
    parts += (f"{reason} {count}" for reason, count in result["not_ready"].items())
    return "; ".join(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("workloads", nargs="+", help="names as in `weightline workload`, whose options may follow")
    add("--seed", type=int, required=True)
    add("--limit", type=float, default=420.0, help="seconds for one run, with its set-up")
    options, generator = parser.parse_known_args()
    options.generator = generator
    for together in options.workloads:
        names = together.split("+")
        with ExitStack() as exits:
            folders = [exits.enter_context(scratch_folder(Path("/dev/shm"))) for _ in names]
            with ThreadPoolExecutor(len(names)) as pool:
                for line in pool.map(play, names, folders, [options] * len(names)):
                    print(line, flush=True)


if __name__ == "__main__":
    main()
