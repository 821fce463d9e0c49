"""A site in everyday use: `python -m bench.control_plane.busy_site [--machines 2000] [CASE...]`.

Sizes and rates are those of a real site over 5,000, so the versions can really be published. The light
agents' disks are 90% full. Every case runs on top of the background: deployments on 40% of the GPUs, one of
them rescaled every 2 s, three single starts a second, a new version every 8 s, and an operator's polling.
"""

import itertools
import os
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from functools import cached_property
from pathlib import Path
from random import Random

from bench.control_plane.fleet import Fleet, light_fleet
from bench.control_plane.light_agent import Hardware
from bench.control_plane.measuring import Figures, parse_options, profile, show, watch_silence, watch_usage
from weightline.client import State
from weightline.records.reasons import WeightlineError
from weightline.records.views import Verified

LEAST_BYTES, MOST_BYTES = 1_600_000, 28_000_000
VERSIONS, DEPLOYMENTS, RESCALED = 400, 100, 30
DEPLOYED_SHARE = 0.4
STARTS_PER_S = 3
WARM_UP_S, MEASURED_S = 8, 20


class BusyFleet(Fleet):
    hardware = Hardware(760_000_000, 2_000_000, 200_000_000, read_bytes_per_s=2e8, launch_s=0.1)

    @staticmethod
    def size_of(rng: Random) -> int:
        return int(LEAST_BYTES * (MOST_BYTES / LEAST_BYTES) ** rng.random())

    def __post_init__(self) -> None:
        super().__post_init__()
        self.ranked = list(self.sizes)
        self.most_popular = self.ranked[0]
        self._zipf = list(itertools.accumulate(1 / rank for rank in range(1, len(self.ranked) + 1)))
        self._numbers, self._noise = itertools.count(), os.urandom(MOST_BYTES)

    def gpus_of(self, version: str) -> int:
        share = self.sizes[version] / MOST_BYTES
        return 1 if share < 0.2 else 2 if share < 0.45 else 4 if share < 0.8 else 8

    def popular_version(self, among: int = VERSIONS) -> str:
        """The first three quarters are warm."""
        return self.rng.choices(self.ranked[:among], cum_weights=self._zipf[:among])[0]

    @cached_property
    def _rare_holders(self) -> dict[str, list[int]]:
        rare = self.ranked[len(self.ranked) * 75 // 100 : len(self.ranked) * 85 // 100]
        return {name: self.rng.sample(range(self.machines), 1 + n % 2) for n, name in enumerate(rare)}

    def initial_copies(self, machine: int) -> list[str]:
        """Three quarters of the versions go by popularity, a tenth have one or two copies, the rest none."""
        copies = [name for name, holders in self._rare_holders.items() if machine in holders]
        room = 0.9 * self.hardware.disk_bytes - sum(map(self.sizes.__getitem__, copies))
        ranks = range(len(self.ranked) * 75 // 100)
        for rank in sorted(ranks, key=lambda rank: self.rng.expovariate(1 / (rank + 1))):
            if (size := self.sizes[self.ranked[rank]]) <= room:
                room -= size
                copies.append(self.ranked[rank])
        return copies[::-1]

    def before_machines_join(self) -> None:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda name: self.publish(self.sizes[name], version=name), self.ranked))

    def publish(self, size: int, gpus: int | None = None, version: str = "") -> str:
        """By default under a new name."""
        version = version or f"new-{next(self._numbers)}:v1"
        self.sizes[version] = size
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "model.bin").write_bytes(os.urandom(16) + self._noise[16:size].ljust(size - 16))
            self.client.publish(version, folder, gpus=gpus or self.gpus_of(version), warm=0)
        return version

    def deploy(self) -> None:
        chosen = dict(enumerate(self.ranked[:DEPLOYMENTS], 1))
        unit = DEPLOYED_SHARE * 8 * self.machines / sum(self.gpus_of(v) / rank for rank, v in chosen.items())
        for rank, version in chosen.items():
            self.client.scale(f"d{rank}", version, round(unit / rank))
        while not all(each.settled for each in self.client.deployments()):
            time.sleep(0.5)


@contextmanager
def background(fleet: BusyFleet) -> Iterator[Counter[str]]:
    """Deploys, keeps the everyday traffic going, and counts its errors by their codes."""
    client, rng, done, errors = fleet.client, fleet.rng, threading.Event(), Counter[str]()
    ends: dict[str, float] = {}

    def start(version: str) -> None:
        ends[client.start(version)[0].id] = time.time() + 30 + rng.expovariate(1 / 15)

    def stop_due() -> None:
        if due := [id for id, at in list(ends.items()) if at < time.time()]:
            client.stop(due)
            for id in due:
                del ends[id]

    def rescale() -> None:
        now = client.get_deployment(f"d{rng.randint(1, RESCALED)}")
        replicas = max(1, now.replicas + rng.choice((-3, -1, 1, 3)))
        client.update_deployment(now.name, if_match=now.etag, replicas=replicas)

    def attempt(action: Callable[[], object]) -> None:
        try:
            action()
        except WeightlineError as error:
            errors[error.reason.code] += 1

    def every(pause_s: Callable[[], float], action: Callable[[], object]) -> None:
        while not done.wait(pause_s()):
            pool.submit(attempt, action)

    loops = (
        (lambda: rng.expovariate(STARTS_PER_S), lambda: start(fleet.popular_version())),
        (lambda: 8, lambda: start(fleet.publish(fleet.size_of(rng)))),
        (lambda: 2, rescale),
        (lambda: 1, stop_due),
        (lambda: 1, lambda: [list(client.machines(state=state)) for state in ("silent", "dead")]),
        (lambda: 2, lambda: (list(client.starts(state="queued,placed")), client.status())),
    )
    fleet.deploy()
    with ThreadPoolExecutor(100) as pool, client.tracker():
        for loop in loops:
            pool.submit(every, *loop)
        try:
            time.sleep(WARM_UP_S)
            yield errors
        finally:
            done.set()


def calm(fleet: BusyFleet) -> Figures:
    """The background alone."""
    with watch_usage(fleet) as usage:
        time.sleep(MEASURED_S)
    return usage | {"running": fleet.client.status().starts.get("running")}


def verify(fleet: BusyFleet) -> Figures:
    """Of every machine. The figures are of its first seconds, in which the machines read their copies."""
    results: list[Verified] = []
    call = threading.Thread(target=lambda: results.extend(fleet.client.verify()), daemon=True)
    with watch_usage(fleet) as usage, watch_silence(fleet) as silence:
        call.start()
        time.sleep(MEASURED_S)
    checked, unanswered = sum(len(r.checked) for r in results), sum(bool(r.reason) for r in results)
    return {"has_ended": not call.is_alive(), "checked": checked, "unanswered": unanswered} | silence | usage


def burst(fleet: BusyFleet, replicas: int = 300) -> Figures:
    """Of the largest cold version, until a client has heard of the last server."""
    version = fleet.publish(MOST_BYTES, gpus=8)
    with watch_usage(fleet) as usage, fleet.client.tracker() as tracker:
        began = time.monotonic()
        starts = tracker.wait(fleet.client.start(version, replicas), timeout_s=120)
        floors = (time.monotonic() - began) * fleet.hardware.link_bytes_per_s / MOST_BYTES
    with suppress(WeightlineError):
        fleet.client.stop(each.id for each in starts)
    return {"floors": round(floors, 2), "ran": sum(each.state is State.RUNNING for each in starts)} | usage


CASES: dict[str, Callable[[BusyFleet], Figures]] = {"calm": calm, "burst": burst, "verify": verify}


def main() -> None:
    options = parse_options(__doc__, CASES, machines=2_000, controllers=5)
    settings = options.machines, VERSIONS, options.controllers, options.seed, options.logs
    with light_fleet(*settings, kind=BusyFleet) as fleet, background(fleet) as errors:
        show("up", {"all_ready_after_s": round(fleet.up_s, 1), "copies": fleet.client.status().copies})
        for name in options.cases or CASES:
            with profile(fleet, options.profile / name) if options.profile else nullcontext():
                show(name, CASES[name](fleet) | {"errors": errors})


if __name__ == "__main__":
    main()
