"""Cases without a fault."""

import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import islice

from bench.control_plane.fleet import Fleet
from bench.control_plane.measuring import STARTS_PER_S, Figures, hold_s, time_ms, watch_silence, watch_usage
from bench.control_plane.traffic import send
from weightline.records.limits import MAX_REPLICAS

PEAK_PER_S = 10_000


def balance(fleet: Fleet) -> Figures:
    """Until no more agents move between controllers."""
    began = moved_at = time.monotonic()
    first = last = fleet.agents()
    with watch_silence(fleet) as silence:
        while time.monotonic() < moved_at + 5:
            time.sleep(0.5)
            if (now := fleet.agents()) != last:
                last, moved_at = now, time.monotonic()
    return {
        "from": [*first.values()],
        "to": [*last.values()],
        "after_s": round(moved_at - began, 1),
    } | silence


def idle(fleet: Fleet) -> Figures:
    # Agents make their spare connections in the first seconds.
    time.sleep(4)
    with watch_usage(fleet) as usage:
        time.sleep(5)
    return usage


def steady(fleet: Fleet) -> Figures:
    with watch_usage(fleet) as usage:
        answers = send(fleet, STARTS_PER_S, 1, 15, hold_s=hold_s(fleet))
    return answers.summary() | usage


def throughput(fleet: Fleet, asked_per_s: int = 5_000) -> Figures:
    """Fills half the GPUs with requests of 25, and times the first 90%."""
    count, others = 4 * fleet.machines, fleet.client.status().starts.get("queued", 0)
    with watch_usage(fleet) as usage:
        answers = send(fleet, asked_per_s / 25, 25, count / asked_per_s, hold_s=None)
        fleet.wait_until(lambda status: status.starts.get("queued", 0) < others + count / 10)
    starts = fleet.client.lookup(answers.ids)
    placed = sorted(start.placed_at for start in starts if start.placed_at)[: len(starts) * 9 // 10]
    rate = len(placed) / (placed[-1] - min(start.created_at for start in starts))
    return (
        {"placed_per_s": round(rate), "fetched": sum(s.fetched for s in starts)} | answers.summary() | usage
    )


def burst(fleet: Fleet) -> Figures:
    """300 warm replicas in one request, until the last is placed."""
    began = time.time()
    starts = fleet.client.wait(fleet.client.start(fleet.most_popular, min(300, fleet.machines)))
    return {"placed_ms": round(1000 * (max(start.placed_at for start in starts) - began))}


def lists(fleet: Fleet) -> Figures:
    client = fleet.client
    client.start(fleet.most_popular, min(1000, fleet.machines))
    calls: dict[str, Callable[[], object]] = {
        "status": client.status,
        "machines_100": lambda: client.call("GET", "/v1/machines?limit=100", dict),
        "dead_machines": lambda: list(client.machines(state="dead")),
        "copies_100": lambda: client.call("GET", "/v1/copies?limit=100", dict),
        "starts_100": lambda: client.call("GET", "/v1/starts?limit=100", dict),
        "versions_100": lambda: client.call("GET", "/v1/versions?limit=100", dict),
        "copies_of_machine": lambda: list(client.copies(machine="m7")),
        "all_machines": lambda: list(client.machines()),
        "explain": lambda: client.explain(next(islice(client.starts(), 1)).id),
    }
    return {f"{name}_ms": sorted(time_ms(call) for _ in range(5))[2] for name, call in calls.items()}


def warm(fleet: Fleet) -> Figures:
    """One start at a time, until the client sees it running."""
    with fleet.client.tracker() as tracker:
        waits = sorted(
            time_ms(lambda: tracker.wait(fleet.client.start(fleet.most_popular))) for _ in range(100)
        )
    return {"p50_ms": waits[49], "p99_ms": waits[98]}


def weeks(fleet: Fleet) -> Figures:
    """Three weeks of 30,000 starts a day, as fast as they go. Sizes are taken after each half week."""
    client, sizes = fleet.client, {"etcd_in_use_mb": [], "etcd_file_mb": [], "controller_mb": []}

    def start_and_stop(_: int) -> None:
        client.stop(start.id for start in client.wait(client.start(fleet.most_popular, 100)))

    for _ in range(6):
        with watch_usage(fleet) as usage, ThreadPoolExecutor(4) as threads:
            list(threads.map(start_and_stop, range(1_050)))
        statuses = fleet.etcd_statuses().values()
        sizes["etcd_in_use_mb"].append(max(status.dbSizeInUse for status in statuses) // 10**6)
        sizes["etcd_file_mb"].append(max(status.dbSize for status in statuses) // 10**6)
        sizes["controller_mb"].append(max(usage["memory_mb"]))
        print(time.strftime("%T"), sizes, file=sys.stderr)
    return {**sizes}


def cold(fleet: Fleet) -> Figures:
    """The steady load, while three bursts fetch onto 1,000 machines each and report their progress."""
    leader, slowest_ms = fleet.client.cluster().leader, begin_cold_bursts(fleet)
    return steady(fleet) | {
        "burst_answer_ms": slowest_ms,
        "same_leader": fleet.client.cluster().leader == leader,
    }


def largest(fleet: Fleet) -> Figures:
    """The steady load, and in the middle of it the largest request that is allowed, for a cold version."""
    version = fleet.rng.choice([name for name, size in fleet.sizes.items() if size > 100 * 10**9])
    replicas = min(MAX_REPLICAS, fleet.machines // 2)
    threading.Timer(5, fleet.client.start, (version, replicas), {"gpus": 8}).start()
    return steady(fleet)


def overload(fleet: Fleet) -> Figures:
    """`peak` while the three cold bursts are still fetching, and then the steady load's first seconds."""
    begin_cold_bursts(fleet)
    send(fleet, STARTS_PER_S, 1, 3, hold_s=None)
    figures = throughput(fleet, PEAK_PER_S)
    return figures | {"p99_ms_after": send(fleet, STARTS_PER_S, 1, 5, hold_s=None).summary()["p99_ms"]}


def begin_cold_bursts(fleet: Fleet) -> float:
    """Returns the slowest answer's milliseconds."""
    replicas = min(1000, fleet.machines // 4)
    versions = fleet.rng.sample([name for name, size in fleet.sizes.items() if size > 100 * 10**9], 3)
    return max(time_ms(partial(fleet.client.start, version, replicas, gpus=8)) for version in versions)
