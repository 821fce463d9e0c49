"""What starts cost the controllers: `python -m bench.control_plane.starts [--machines 2000] CASE...`.

singles-N  N single starts a second on a busy site, each stopped 5 s after its answer
burst-N    A cold burst of N replicas, each on a whole machine. A small one has the busy site's background

The site is that of `busy_site`. A light agent's fetch takes exactly its floor from when it has its plan, so
all the rest of a burst's time is the controllers', but for the 0.12 s of a pin and a launch.
"""

import multiprocessing
import threading
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

from bench.control_plane import busy_site
from bench.control_plane.busy_site import MOST_BYTES, BusyFleet
from bench.control_plane.fleet import Fleet, light_fleet
from bench.control_plane.measuring import Figures, parse_options, profile, show, watch_usage
from weightline.client import Client, State
from weightline.records.reasons import WeightlineError

PROCESSES, THREADS = 5, 200
LEAD_S, HOLD_S, STOP_EVERY_S = 2.0, 5.0, 0.25
SECONDS = 15
VERSIONS = 300
"""The most popular ones, which some machine with a free GPU nearly always has."""


@contextmanager
def hearing(fleet: Fleet) -> Iterator[dict[str, float]]:
    """When a client heard that each start runs."""
    heard_at: dict[str, float] = {}

    def listen() -> None:
        for start in events:
            heard_at.setdefault(start.id, time.time())

    with fleet.client.events(state=State.RUNNING) as events:
        threading.Thread(target=listen, daemon=True).start()
        yield heard_at


def burst(fleet: BusyFleet, replicas: int) -> Figures:
    """Gives the seconds beyond the floor until half, 90% and all of the replicas had taken each step."""
    version, floor_s = fleet.publish(MOST_BYTES, gpus=8), MOST_BYTES / fleet.hardware.link_bytes_per_s
    with hearing(fleet) as heard_at, watch_usage(fleet) as usage:
        began = time.time()
        ids = [start.id for start in fleet.client.start(version, replicas)]
        answer_s = time.time() - began
        while not all(map(heard_at.get, ids)) and time.time() < began + 4 * floor_s:
            time.sleep(0.1)
    starts = [start for start in fleet.client.lookup(ids) if start.id in heard_at]
    fleet.client.stop(ids)
    steps = {
        "placed_s": [start.placed_at for start in starts],
        "running_s": [start.running_at for start in starts],
        "heard_s": [heard_at[start.id] for start in starts],
    }
    beyond = {
        name: [
            round(sorted(times)[int(share * (len(times) - 1))] - began - floor_s, 2)
            for share in (0.5, 0.9, 1)
        ]
        for name, times in steps.items()
    }
    floors = round(1 + beyond["heard_s"][-1] / floor_s, 3)
    return {
        "floors": floors,
        "ran": len(starts),
        "answer_s": round(answer_s, 2),
        **beyond,
        "cpu_s": usage["cpu_s"],
    }


def singles(fleet: Fleet, per_s: int) -> Figures:
    """A wait runs from when the request was due. A start that fails or never runs waits for ever."""
    began = time.time() + LEAD_S
    schedule, due = [], began
    while (due := due + fleet.rng.expovariate(per_s)) < began + SECONDS:
        schedule.append((due, fleet.popular_version(VERSIONS)))
    cluster_file, spawn = fleet.cluster.layout.cluster_file, multiprocessing.get_context("spawn")
    with hearing(fleet) as heard_at, ProcessPoolExecutor(PROCESSES, spawn) as pool:
        shares = [pool.submit(_ask, cluster_file, schedule[i::PROCESSES]) for i in range(PROCESSES)]
        time.sleep(LEAD_S + HOLD_S)
        with watch_usage(fleet) as usage:
            time.sleep(began + SECONDS - time.time())
        asked = [each for share in shares for each in share.result()]
    waits = sorted(heard_at[id] - due for due, _, id in asked if id in heard_at)
    answers = sorted(answered_at - due for due, answered_at, _ in asked)
    served_s = max(answered_at for _, answered_at, _ in asked) - began

    def ms(times: list[float], share: float) -> int | None:
        place = round(share * (len(asked) - 1))
        return round(1000 * times[place]) if place < len(times) else None

    return {
        "served_per_s": round(len(waits) / served_s),
        "wait_ms": [ms(waits, share) for share in (0.5, 0.9, 0.99, 1.0)],
        "answer_ms": [ms(answers, share) for share in (0.5, 0.9, 0.99, 1.0)],
        "never_ran": len(asked) - len(waits),
        "cpu_percent": usage["cpu_percent"],
        "same_leader": usage["same_leader"],
    }


def _ask(cluster_file: Path, schedule: list[tuple[float, str]]) -> list[tuple[float, float, str]]:
    """For each request: when it was due and answered, and its start's id, or nothing after an error."""
    asked: list[tuple[float, float, str]] = []
    held: deque[tuple[float, str]] = deque()

    def start(due: float, version: str) -> None:
        try:
            id = client.start(version, gpus=1)[0].id
            held.append((time.time() + HOLD_S, id))
        except WeightlineError:
            id = ""
        asked.append((due, time.time(), id))

    def stop() -> None:
        while held or len(asked) < len(schedule):
            time.sleep(STOP_EVERY_S)
            ids = []
            while held and held[0][0] < time.time():
                ids.append(held.popleft()[1])
            threads.submit(client.stop, ids)

    with Client.from_file(cluster_file) as client, ThreadPoolExecutor(THREADS) as threads:
        (stopper := threading.Thread(target=stop)).start()
        for due, version in schedule:
            time.sleep(max(0.0, due - time.time()))
            threads.submit(start, due, version)
        stopper.join()
    return asked


def main() -> None:
    options = parse_options(__doc__, ("singles-N", "burst-N"), machines=2_000, controllers=5)
    cases = [(kind, int(count)) for kind, count in (name.split("-") for name in options.cases)]
    settings = options.machines, busy_site.VERSIONS, options.controllers, options.seed, options.logs
    with light_fleet(*settings, kind=BusyFleet) as fleet, ExitStack() as stack:
        is_busy = False
        for name, (kind, count) in zip(options.cases, cases, strict=True):
            if not is_busy and (kind == "singles" or 2 * count < fleet.machines):
                stack.enter_context(busy_site.background(fleet))
                is_busy = True
            with profile(fleet, options.profile / name) if options.profile else nullcontext():
                show(name, {"singles": singles, "burst": burst}[kind](fleet, count))


if __name__ == "__main__":
    main()
