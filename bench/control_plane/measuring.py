"""What the cases share."""

import argparse
import json
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from http.client import HTTPException
from itertools import chain, cycle
from pathlib import Path
from urllib.error import HTTPError

from bench.control_plane.fleet import Fleet

Figures = dict[str, object]
STARTS_PER_S = 200
SCRAPE_S = 2.0


def parse_options(description: str, cases: Iterable[str], **sizes: int) -> argparse.Namespace:
    """It also lets SIGTERM unwind the run, so that the cluster is taken down."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("cases", nargs="*", help=", ".join(cases))
    for name, default in (sizes | {"seed": int(time.time())}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--logs", type=Path, help="keep the nodes' logs in this folder")
    parser.add_argument("--profile", type=Path, help="leave each case's profiles in this folder")
    return parser.parse_args()


def show(case: str, figures: Figures) -> None:
    print(case, json.dumps(figures, separators=(" ", "=")).replace('"', "")[1:-1], flush=True)


def hold_s(fleet: Fleet) -> float:
    return min(5.0, 2 * fleet.machines / STARTS_PER_S)


def time_ms(call: Callable[[], object]) -> float:
    began = time.monotonic()
    call()
    return round(1000 * (time.monotonic() - began), 1)


@contextmanager
def watch_usage(fleet: Fleet) -> Iterator[Figures]:
    """Each controller's share of a core and its memory, the leader first."""
    leader = fleet.client.cluster().leader
    controllers = dict(sorted(fleet.controllers().items(), key=lambda each: each[0] != leader))
    processes = list(controllers.values())
    proxies = [[child for child in each.children() if "etcd" not in child.name()] for each in processes]
    for process in chain(processes, *proxies):
        process.cpu_percent()
    usage: Figures = {}
    spent_s = [sum(process.cpu_times()[:2]) for process in processes]
    with watch_metrics(fleet) as scrapes:
        yield usage
    usage |= scrapes | {"same_leader": fleet.client.cluster().leader == leader}
    usage["cpu_s"] = [round(sum(p.cpu_times()[:2]) - s, 1) for p, s in zip(processes, spent_s, strict=True)]
    usage["cpu_percent"] = [round(process.cpu_percent()) for process in processes]
    usage["proxies_cpu_percent"] = [round(sum(each.cpu_percent() for each in some)) for some in proxies]
    usage["agents"] = list(map(fleet.agents().get, controllers))
    usage["memory_mb"] = [
        sum(each.memory_info().rss for each in (process, *some)) // 10**6
        for process, some in zip(processes, proxies, strict=True)
    ]


@contextmanager
def watch_metrics(fleet: Fleet) -> Iterator[Figures]:
    """Reads every controller's metrics in turn, as Prometheus would."""
    seen, done = {"refused_scrapes": 0, "unanswered_scrapes": 0, "slowest_scrape_ms": 0}, threading.Event()

    def scrape() -> None:
        for url in cycle(fleet.urls()):
            if done.wait(SCRAPE_S):
                return
            try:
                took_ms = round(time_ms(partial(fleet.metrics, url)))
                seen["slowest_scrape_ms"] = max(seen["slowest_scrape_ms"], took_ms)
            except HTTPError:
                seen["refused_scrapes"] += 1
            except (OSError, HTTPException):
                seen["unanswered_scrapes"] += 1

    with ThreadPoolExecutor(1) as thread:
        scraping = thread.submit(scrape)
        try:
            yield seen
        finally:
            done.set()
        scraping.result()


@contextmanager
def profile(fleet: Fleet, stem: Path) -> Iterator[None]:
    """Leaves the stacks of the leader and of one follower, folded, as py-spy saw them."""
    leader, controllers = fleet.client.cluster().leader, fleet.controllers()
    chosen = {"leader": controllers.pop(leader), "follower": controllers.popitem()[1]}
    record = [
        Path(sys.executable).with_name("py-spy"),
        "record",
        "--nonblocking",
        "--gil",
        "--rate=400",
        "--format=raw",
    ]
    spies = [
        subprocess.Popen(
            [*record, f"--pid={process.pid}", f"--output={stem}-{role}.txt"], stdout=subprocess.DEVNULL
        )
        for role, process in chosen.items()
    ]
    try:
        yield
    finally:
        for spy in spies:
            spy.send_signal(signal.SIGINT)
            spy.wait()


@contextmanager
def watch_silence(fleet: Fleet) -> Iterator[Figures]:
    worst = {"most_silent": 0, "most_dead": 0}
    done = threading.Event()

    def note(status) -> bool:
        for state in ("silent", "dead"):
            worst[f"most_{state}"] = max(worst[f"most_{state}"], status.machines.get(state, 0))
        return done.is_set()

    watcher = threading.Thread(target=fleet.wait_until, args=(note,))
    watcher.start()
    try:
        yield worst
    finally:
        done.set()
        watcher.join()
