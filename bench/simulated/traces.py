"""Turns two public production traces into workloads for `weightline simulate`. Get the data yourself.

servegen: the `data/language` folder of github.com/alibaba/ServeGen (Apache-2.0; Xiang et al.,
arXiv:2505.09999). It has each client's request rate in windows of ten minutes. A client stands for a model.

genai: `cluster-trace-v2026-GenAI/lora_request_trace.csv` of github.com/alibaba/clusterdata (for research
and study; Lin et al., SoCC 2025). It has single requests to image models.

Only the times and the models come from the traces. The sizes, the autoscalers and the fleet are assumptions.

Usage: python -m bench.simulated.traces {servegen,genai} PATH [--seed N] [--disk SIZE] > workload.json
"""

import argparse
import csv
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from random import Random
from typing import NamedTuple

import msgspec

from weightline.lab.workloads.model import Fleet, Model, ModelFile, StartEvent, Workload
from weightline.records.units import parse_disk

DAY_S = 86_400
WARM_UP_S = 2 * DAY_S
BUSY_SHARE = 0.7


class Replica(NamedTuple):
    model: str
    from_s: float
    until_s: float


def servegen(folder: Path, rng: Random) -> Iterator[Replica]:
    """A week. Every 15 s, one replica for each 4 requests a second. One stops after 30 minutes unneeded."""
    for file in sorted(folder.glob("*/chunk-*-trace.csv")):
        rates = [float(row[1]) for row in csv.reader(file.read_text().splitlines())]
        model, offset_s = f"{file.parent.name}-{file.name.split('-')[1]}", rng.uniform(0, 600)
        running: list[list[float]] = []  # Each replica's start, and when it was last needed.
        for at_s in range(0, 7 * DAY_S, 15):
            before, after = rates[at_s // 600 : at_s // 600 + 2]
            needed = math.ceil((before + (after - before) * (at_s % 600) / 600) / 4)
            running += [[at_s, at_s] for _ in range(needed - len(running))]
            for replica in running[:needed]:
                replica[1] = at_s
            while running and running[-1][1] <= at_s - 1_800:
                yield Replica(model, offset_s + running.pop()[0], offset_s + at_s)
        yield from (Replica(model, offset_s + from_s, 8 * DAY_S) for from_s, _ in running)


def genai(file: Path, rng: Random) -> Iterator[Replica]:
    """Five days. A replica serves one request at a time, and stops after ten idle minutes.

    The trace fills only a few machines, so 19 tenants each play its 18 busy days from a different point.
    """
    tenants, length_s, first_day = 19, 18 * DAY_S, datetime(2024, 11, 20)
    pools: defaultdict[str, list[list[float]]] = defaultdict(
        list
    )  # Each replica's start, and when it is free.
    for row in sorted(csv.DictReader(file.read_text().splitlines()), key=lambda row: row["gmt_create"]):
        at_s = (datetime.fromisoformat(row["gmt_create"]) - first_day).total_seconds()
        if (model := row["checkpoint_model_version_id"].lower()) and 0 <= at_s < length_s:
            idle = next((replica for replica in pools[model] if 0 <= at_s - replica[1] < 600), None)
            if idle is None:
                pools[model].append(idle := [at_s, at_s])
            idle[1] = at_s + float(row["exec_time_seconds"] or 0)
    for tenant in range(tenants):
        shift_s = tenant * length_s / tenants + rng.uniform(0, 600)
        for model, pool in pools.items():
            for from_s, free_s in pool:
                if (at_s := (from_s + shift_s) % length_s) < 5 * DAY_S:
                    yield Replica(f"t{tenant}-{model}", at_s, at_s + free_s + 600 - from_s)


TRACES = {"servegen": servegen, "genai": genai}


def workload(trace: str, path: Path, disk_bytes: int, seed: int) -> Workload:
    """Models of 8 to 140 GB, on a fleet sized for the mean load. Disks begin full of superseded versions."""
    rng = Random(seed)
    replicas = list(TRACES[trace](path, rng))
    if not replicas:
        raise SystemExit(f"{path} holds no {trace} trace")
    shapes = {}
    for name in sorted({replica.model for replica in replicas}):
        rank = rng.random()
        shapes[name] = int(8e9 * 17.5**rank), 2 ** sum(rank >= step for step in (0.35, 0.6, 0.8))
    end_s = max(replica.from_s for replica in replicas)
    gpu_s = sum(
        shapes[r.model][1] * max(0, min(r.until_s, end_s) - max(r.from_s, WARM_UP_S)) for r in replicas
    )
    machines = math.ceil(gpu_s / (end_s - WARM_UP_S) / 8 / BUSY_SHARE)
    reads = {"disk_bytes_per_s": 5e9, "page_cache_bytes_per_s": 20e9, "page_cache_bytes": 475 * 10**9}
    fleet = Fleet(machines, math.ceil(machines / 40), 8, disk_bytes, 5e9, 25e9, **reads)
    old_copies = min(machines, math.ceil(machines * disk_bytes / sum(size for size, _ in shapes.values())))
    models = [
        Model(f"{name}:{tag}", gpus, (ModelFile("weights", size, 2 * number + tag),), copies=copies)
        for number, (name, (size, gpus)) in enumerate(shapes.items())
        for tag, copies in enumerate((old_copies, 0))
    ]
    requests = Counter((round(r.from_s, 3), f"{r.model}:1", round(r.until_s - r.from_s, 3)) for r in replicas)
    events = [
        StartEvent(at_s, name, count, hold_s) for (at_s, name, hold_s), count in sorted(requests.items())
    ]
    return Workload(trace, fleet, tuple(models), tuple(events), WARM_UP_S)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trace", choices=TRACES)
    parser.add_argument("path", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--disk", type=parse_disk, default="3800GB")
    options = parser.parse_args()
    sys.stdout.buffer.write(
        msgspec.json.encode(workload(options.trace, options.path, options.disk, options.seed))
    )
