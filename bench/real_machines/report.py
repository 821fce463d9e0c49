"""Sums up the logs of host.sh, gathered into one folder for each host."""

import argparse
import json
import math
from collections import defaultdict
from pathlib import Path
from typing import Any

from weightline.lab.workloads.summary import percentile


def lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def spread(values: list[float]) -> str:
    shares = {"least": 0.0, "p50": 0.5, "p99": 0.99, "most": 1.0}
    return ", ".join(f"{name} {percentile(values, share):.2f}" for name, share in shares.items())


def report_network(logs: Path) -> None:
    rounds = defaultdict(list)
    for path in logs.glob("*/network.json"):
        for number, result in enumerate(lines(path), 1):
            rounds[number].append(result)
    for number, results in sorted(rounds.items()):
        print(f"network {number}: {len(results)} machines")
        print(f"  MB/s: {spread([result['bytes_per_s'] / 1e6 for result in results])}")
        print(f"  slowest connect, s: {spread([result['connect_s'] for result in results])}")


def report_burst(path: Path) -> None:
    run = json.loads(path.read_text())
    print(f"{path.stem}: floor {run['floor_s']:.1f} s, origin {run['origin_copies']:.2f} copies,", end=" ")
    print(f"not ready {run['not_ready']}, violations {run['violation_details']}")
    for name, waits in run["groups"].items():
        figures = ", ".join(f"{key} {waits[f'{key}_s']:.2f}" for key in ("p50", "p99", "max"))
        print(f"  {waits['starts']} {name}: {figures} s; p99 {waits['p99_s'] / run['floor_s']:.2f}x")


def report_torrent(logs: Path, name: str) -> None:
    ends = [(lines(path) or [{}])[-1] for path in logs.glob(f"*/{name}")]
    fetchers = [end for end in ends if not end.get("seed")]
    sent_bytes = sum(end["sent_bytes"] for end in ends if end.get("seed"))
    print(f"{name.split('.')[0]}: {len(fetchers)} machines, seed sent {sent_bytes / 1e6:.0f} MB")
    for key in ("wait_s", "late_s", "cpu_s"):
        print(f"  {key}: {spread([math.inf if end.get(key) is None else end[key] for end in fetchers])}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path)
    logs = parser.parse_args().logs
    report_network(logs)
    names = {path.name: path for path in logs.glob("*/*.json") if path.name != "network.json"}
    for name, path in sorted(names.items()):
        if name.endswith(".torrent.json"):
            report_torrent(logs, name)
        elif path.stat().st_size:
            report_burst(path)
        else:
            print(f"{path.stem}: no result")


if __name__ == "__main__":
    main()
