"""Traffic on 1,000 real agents while one leading controller after another is killed, paused and cut off.

    python -m bench.control_plane.real_fleet [--machines 1000] [mixed] [burst-300] [burst-all]

One cluster serves all cases. Each is played and checked as `weightline bench --cluster` would.
"""

import argparse
import multiprocessing
import os
import signal
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from pathlib import Path
from random import Random

from msgspec.structs import replace

from bench.bursts.play import threads_on_host
from weightline.client import Client, WeightlineError
from weightline.common.priority import raise_priority
from weightline.lab.bench.run import bench_existing_cluster
from weightline.lab.blueprint import Kind, options_of_fleet
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.lab.workloads.mixed import MixedTraffic
from weightline.lab.workloads.model import FaultEvent, StartEvent, Workload
from weightline.lab.workloads.parts import make_model

LINK_BYTES_PER_S = 1.25e6
MODEL_BYTES = 50 * 10**6
FLOOR_S = MODEL_BYTES / LINK_BYTES_PER_S
MIXED_S = 60.0
FAULT_S = 5.0
KINDS = ("kill", "pause", "cut")


def mixed(machines: int, rng: Random) -> Workload:
    traffic = MixedTraffic(
        "",
        machines=machines,
        disk_bytes=MODEL_BYTES * 5 // 4,
        link_bytes_per_s=LINK_BYTES_PER_S,
        origin_links=4,
        models=40,
        smallest_bytes=400_000,
        day_s=2 * MIXED_S,
        warm_up_days=0,
        days=0.5,
        starts_per_machine_day=6,
        load=0.5,
        burst_sizes=(10, max(11, machines * 3 // 10)),
        burst_spread_s=(2, 8),
        releases_per_day=6,
        preloaded=False,
    )
    workload = traffic.generate("mixed", rng)
    return with_faults(
        workload, [workload.measure_from_s + MIXED_S * share for share in (0.3, 0.55, 0.8)], rng
    )


def burst(like: Workload, replicas: int, rng: Random) -> Workload:
    """The faults come as the fetches begin, halfway, and as they end and the replicas are being placed."""
    model = make_model("cold:1", MODEL_BYTES, like.fleet.gpus, rng, 0)
    workload = Workload(f"burst-{replicas}", like.fleet, (model,), (StartEvent(0, "cold:1", replicas, 600),))
    return with_faults(workload, [1.0, FLOOR_S / 2, FLOOR_S * 1.06], rng)


def with_faults(workload: Workload, times_s: list[float], rng: Random) -> Workload:
    kinds = rng.sample(KINDS, len(KINDS))
    faults = (
        FaultEvent(at_s, kind, "catalog:leader", FAULT_S) for at_s, kind in zip(times_s, kinds, strict=True)
    )
    return replace(workload, events=(*workload.events, *faults))


@contextmanager
def probing(cluster: LocalCluster, filling: bool) -> Iterator[list[Counter[str]]]:
    """Gives the worst figures, once it has ended. If disks are filled first, that time has its own."""
    spawn, worst = multiprocessing.get_context("spawn"), list[Counter[str]]()
    ours, theirs = spawn.Pipe()
    spawn.Process(target=probe, args=(cluster.layout.cluster_file, filling, theirs)).start()
    theirs.close()
    with ours:
        yield worst
        ours.send("stop")
        worst += ours.recv()


def probe(cluster_file: Path, filling: bool, pipe: Connection) -> None:
    """Keeps asking for something that the leader has to commit, and watches the machines' states."""
    # A client that waits for a core among a thousand agents would time itself.
    os.setsid()
    raise_priority()
    worst = [Counter[str]()]

    def note(name: str, value: float) -> None:
        worst[-1][name] = max(worst[-1][name], round(value, 2))

    with Client.from_file(cluster_file) as client:
        while not pipe.poll(0.1):
            began = time.monotonic()
            try:
                client.manage("uncordon", ["m0"])
            except WeightlineError:
                worst[-1]["errors"] += 1
            note("longest_answer_s", time.monotonic() - began)
            note("process_ids", threads_on_host())
            with suppress(WeightlineError):
                status = client.status()
                for state in ("silent", "dead"):
                    note(state, status.machines.get(state, 0))
                note("live_starts", live := sum(status.starts.values()))
                if filling and len(worst) == 1 and worst[0]["live_starts"] and not live:
                    worst.append(Counter())
    with suppress(BrokenPipeError):
        pipe.send(worst)


def count_terms(cluster: LocalCluster) -> int:
    logs = (cluster.layout.log(node.name) for node in cluster.nodes(Kind.CONTROLLER))
    return sum(log.read_bytes().count(b'"message":"leading"') for log in logs)


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*")
    parser.add_argument("--machines", type=int, default=1_000)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"), help="needs 65 MB a machine")
    parser.add_argument("--keep", action="store_true", help="keep the cluster's folder, with its logs")
    options = parser.parse_args()
    rng = Random(options.seed)
    traffic = mixed(options.machines, rng)
    cases = {
        "mixed": traffic,
        "burst-300": burst(traffic, options.machines * 3 // 10, rng),
        "burst-all": burst(traffic, options.machines, rng),
    }
    chosen = [cases[name] for name in options.cases or cases]
    with scratch_folder(options.dir, options.keep) as folder:
        cluster, began = LocalCluster(folder), time.monotonic()
        cluster.up(**options_of_fleet(traffic.fleet))
        print(f"seed {options.seed}: up in {time.monotonic() - began:.0f} s, in {folder}", flush=True)
        for workload in chosen:
            terms = count_terms(cluster)
            with probing(cluster, workload.prepared_by_s > 0) as worst:
                report = bench_existing_cluster(
                    workload, cluster.layout.cluster_file, options.dir, lambda _: None
                )
            faults = [f"{e.kind} at {e.at_s:g} s" for e in workload.events if isinstance(e, FaultEvent)]
            faults.append(f"{count_terms(cluster) - terms} changes of leader")
            print(time.strftime("%T"), ", ".join(faults), *map(dict, worst), report.summary, sep="\n  ")
            print(" ", report.details.not_ready, report.details.violation_details, flush=True)


if __name__ == "__main__":
    main()
