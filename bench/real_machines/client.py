"""The trial's client, which runs on the origin's host: it publishes, asks for a burst and times it."""

import shutil
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Event

import msgspec

from bench.real_machines.plan import Plan
from weightline.client import Client, WeightlineError
from weightline.lab.bench.runtimes import RUNTIME
from weightline.lab.bench.server import digest_of
from weightline.lab.workloads.model import Model
from weightline.records.starts import State
from weightline.records.views import MachineView, StartView

QUIET_S = 15.0
"""A burst begins this long after its version was saved. That is how other hosts know when to strike."""
PATIENCE_S = 180.0
MOST_LOST_SITES = 3


class Replica(msgspec.Struct):
    site: str
    machine: str | None
    state: str
    attempt: int
    wait_s: float | None
    """By the client's clock, until it heard that the server was ready."""
    placed_at: float | None
    running_at: float | None
    reason: str | None


class Burst(msgspec.Struct):
    name: str
    bytes: int
    at: float
    replicas: list[Replica]
    troubles: dict[str, str]
    """The sites that did not finish."""
    used_share: float
    """How full the disks were."""


def client_of(setup: Path, site: str, timeout_s: float = 30) -> Client:
    return Client.from_file(setup / site / "cluster.json", timeout_s=timeout_s)


def until(what: str, is_so: Callable[[], object]) -> None:
    deadline, trouble = time.monotonic() + PATIENCE_S, None
    while time.monotonic() < deadline:
        try:
            if is_so():
                return
        except WeightlineError as error:
            trouble = error
        time.sleep(1)
    raise SystemExit(f"gave up waiting for {what}: {trouble}")


def stop_all(client: Client) -> bool:
    """Whether nothing was left to stop."""
    live = [start.id for start in client.starts(state="queued,placed,running")]
    client.stop(live)
    return not live


class Caller:
    def __init__(self, plan: Plan, setup: Path, work: Path) -> None:
        self._plan, self._setup, self._work = plan, setup, work
        self._clients = {site: client_of(setup, site) for site in plan.replicas}
        self._first = next(iter(self._clients.values()))

    def prepare(self) -> None:
        """Waits for every node, and publishes the versions that will fill the disks."""
        self._await_machines(lambda machine: True)
        if len(self._clients) > 1:
            self._in_each(
                lambda site, client: until(
                    f"{site} to reach all", lambda: all(each.state == "reachable" for each in client.sites())
                )
            )
            self._first.invite_site()  # A fleet's register of names begins with its first invitation.
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self._publish, self._plan.workload.models[:-1]))
        self._in_each(self._import_held)

    def _import_held(self, site: str, client: Client) -> None:
        """As the starts would have done that brought those copies."""
        machines = {node.name for node in self._plan.of("agent", site)}
        disks = (disk for disk in self._plan.workload.preload if f"m{disk.machine}" in machines)
        for version in sorted({version for disk in disks for version in disk.versions}):
            until(f"{site} to import {version}", lambda version=version: client.get_version(version))

    def burst(self, name: str, size: int | None, limit_s: float, loses_a_site: bool) -> Burst:
        model = self._plan.newcomer(name, size)
        self._await_machines(lambda machine: machine.copies and machine.fetched_bytes < model.bytes / 2)
        digest, saved_at = self._publish(model)
        at, over = saved_at + QUIET_S, Event()
        time.sleep(max(0, at - 5 - time.time()))
        machines = [each for listed in self._in_each(lambda _, c: list(c.machines())) for each in listed]
        used_share = sum(each.used_bytes for each in machines) / sum(each.disk_bytes for each in machines)
        latest: dict[tuple[str, str], StartView] = {}
        ready_at: dict[tuple[str, str], float] = {}
        troubles, pending = {}, set(self._clients)

        def play(site: str, client: Client) -> None:
            def note(start: StartView) -> None:
                if not over.is_set():
                    latest[site, start.id] = start
                    if start.state is State.RUNNING:
                        ready_at.setdefault((site, start.id), time.time())

            try:
                with client.tracker(note) as tracker:
                    time.sleep(max(0, at - time.time()))
                    options = {"runtime": RUNTIME, "params": {"digest": digest}}
                    starts = client.start(model.version, self._plan.replicas[site], **options)
                    while not over.is_set():
                        with suppress(TimeoutError):
                            tracker.wait(starts, timeout_s=1)
                            break
            except WeightlineError as error:
                troubles[site] = str(error)
            pending.discard(site)

        with ThreadPoolExecutor(len(self._clients)) as pool:
            plays = [pool.submit(play, *each) for each in self._clients.items()]
            while left := sorted(pending.copy()):
                if time.time() > at + limit_s:
                    troubles |= dict.fromkeys(left, "unfinished")
                    break
                if loses_a_site and len(left) <= MOST_LOST_SITES and not any(map(self._answers, left)):
                    troubles |= dict.fromkeys(left, "lost")
                    break
                time.sleep(0.5)
            over.set()
        for each in plays:
            each.result()
        answering = (site for site in self._clients if troubles.get(site) != "lost")
        self._in_each(lambda site, client: until(f"{site} to stop", lambda: stop_all(client)), answering)
        with suppress(WeightlineError):
            self._first.retire(model.version, force=True)  # Or it would be warmed during the next run.
        replicas = [
            _replica(key[0], s, ready_at[key] - at if key in ready_at else None) for key, s in latest.items()
        ]
        return Burst(name, model.bytes, at, replicas, troubles, used_share)

    def _answers(self, site: str) -> bool:
        with suppress(WeightlineError), client_of(self._setup, site, timeout_s=4) as client:
            return bool(client.cluster())
        return False

    def _publish(self, model: Model) -> tuple[str, float]:
        """The digest that its servers expect, and when it was saved."""
        folder, began = self._plan.write(model, self._work / "publishing" / model.version), time.time()
        saved = self._first.publish(model.version, folder, gpus=model.gpus, warm=0)
        if (late_s := time.time() - saved.published_at) > QUIET_S / 2:
            print(f"{model.version} took {time.time() - began:.0f} s, and was dated {late_s:.0f} s ago")
        digest = digest_of(str(folder))
        shutil.rmtree(folder)
        return digest, saved.published_at

    def _await_machines(self, is_fit: Callable[[MachineView], object]) -> None:
        def wait(site: str, client: Client) -> None:
            def are_fit() -> bool:
                fit = sum(bool(each.state == "ready" and is_fit(each)) for each in client.machines())
                voting = sum(each.state == "voting" for each in client.cluster().controllers)
                return (fit, voting) == tuple(len(self._plan.of(r, site)) for r in ("agent", "controller"))

            until(f"the nodes of {site}", are_fit)

        self._in_each(wait)

    def _in_each(self, call: Callable[[str, Client], object], sites: Iterable[str] | None = None) -> list:
        with ThreadPoolExecutor(len(self._clients)) as pool:
            return list(pool.map(lambda site: call(site, self._clients[site]), sites or self._clients))


def _replica(site: str, start: StartView, wait_s: float | None) -> Replica:
    reason, times = start.reason and start.reason.message, (start.placed_at, start.running_at)
    return Replica(site, start.machine, start.state.value, start.attempt, wait_s, *times, reason)
