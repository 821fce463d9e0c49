"""The clients' side of each scene, and the traffic that runs behind all but the last."""

import json
import time
import traceback
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from heapq import heappop, heappush
from multiprocessing import get_context
from pathlib import Path
from queue import SimpleQueue
from threading import Event, Thread

from bench.fleet import watching
from bench.fleet.caller import DIGESTS, Caller
from bench.fleet.notes import sleep_until
from bench.fleet.plan import GPUS, size_of
from bench.fleet.scenes import ASKED_AFTER_S, CHECKED_AFTER_S, Scene
from bench.real_machines.client import until
from bench.real_machines.reading import spread
from weightline.client import State, WeightlineError
from weightline.records.views import StartView

RAMP_S, RAMP_HELD_S = 10.0, 5.0
_BACKGROUND_STARTS_PER_S = 3.0
_DEPLOYED_SHARE = 0.25
"""Of the versions. The most popular have a deployment each."""
_MORE_THAN_FIT = 20
_PUBLISHERS, _THREADS = 6, 100
_caller: Caller
"""A worker process's own."""


class Loads:
    """Each load gets its scene's name, and when that begins and ends."""

    def __init__(self, caller: Caller, workers: Executor) -> None:
        self._caller, self._workers, self._client, self._plan = caller, workers, caller.client, caller.plan

    def rest(self, name: str, begins: float, ends: float) -> str:
        sleep_until(ends - 1)
        status = self._caller.insist("status", self._client.status)
        return f"{status.leader} leads; {status.machines}; {status.starts}; {status.copies} copies"

    def deploy(self, name: str, begins: float, ends: float, share_of_gpus: float) -> str:
        caller, chosen = self._caller, self._plan.catalog[: int(_DEPLOYED_SHARE * self._plan.versions)]
        unit_gpus = sum(self._plan.model(version).gpus / rank for rank, version in enumerate(chosen, 1))
        first = share_of_gpus * GPUS * len(self._plan.agents) / unit_gpus

        def scale(rank: int, version: str) -> None:
            replicas, options = round(first / (rank + 1)), caller.options(version)
            caller.insist("scale", lambda: self._client.scale(f"d{rank}", version, replicas, **options))

        def unsettled() -> list[str]:
            deployments = caller.insist("deployments", lambda: list(self._client.deployments()))
            return [each.name for each in deployments if not each.settled]

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(scale, range(len(chosen)), chosen))
        while (left := unsettled()) and time.time() < ends:
            time.sleep(0.5)
        return f"{len(left)} unsettled after {time.time() - begins:.1f} s"

    def burst(self, name: str, begins: float, ends: float, replicas: int, size: int) -> str:
        """With no replicas, it asks for more than fit."""
        caller, states, ready_at = self._caller, dict[str, State](), dict[str, float]()
        version = caller.publish_fresh(name, size, GPUS)
        replicas = round(self._plan.scaled(replicas)) or caller.free_machines() + _MORE_THAN_FIT

        def note(start: StartView) -> None:
            states[start.id] = start.state
            if start.state is State.RUNNING:
                ready_at.setdefault(start.id, time.time())

        with self._client.tracker(note) as tracker:
            sleep_until(begins + ASKED_AFTER_S)
            sent, starts = time.time(), caller.start(name, version, replicas, GPUS)
            tracker.follow(starts)
            while time.time() < ends and {states.get(s.id, s.state) for s in starts} & {
                State.QUEUED,
                State.PLACED,
            }:
                time.sleep(0.2)
        for last in sorted(
            starts, key=lambda start: ready_at.get(start.id, ends * (start.state != "refused"))
        )[-5:]:
            with suppress(WeightlineError):
                caller.notes.add("explained", label=name, explanation=self._client.explain(last.id))
        caller.stop([start.id for start in starts])
        floors = ((at - sent) * self._plan.link_bytes_per_s / size for at in ready_at.values())
        return f"{dict(Counter(state.value for state in states.values()))}; floors: {spread(floors, 2)}"

    def ramp(self, name: str, begins: float, ends: float, rate: float) -> str:
        count = self._plan.client_processes
        parts = [
            self._workers.submit(_ramp, name, begins, self._plan.scaled(rate) / count) for _ in range(count)
        ]
        took = [each for part in parts for each in part.result()]
        return f"{len(took)} answered: {spread(took, 2)}"

    def verify(self, name: str, begins: float, ends: float) -> str:
        results = self._client.verify()
        damaged = {each.machine: each.damaged for each in results if each.damaged}
        troubles = Counter(each.reason.message for each in results if each.reason)
        self._caller.notes.add("verified", machines=len(results), damaged=damaged, troubles=troubles)
        copies, took_s = sum(len(each.checked) for each in results), time.time() - begins
        return f"{copies} copies on {len(results)} machines in {took_s:.0f} s; {troubles.total()} troubles"

    def dump(self, name: str, begins: float, ends: float) -> str:
        """The catalog, before and after the hosts list their disks."""
        for at in (begins + CHECKED_AFTER_S - 12, begins + CHECKED_AFTER_S + 3):
            sleep_until(at)
            copies = defaultdict(list)
            for copy in self._caller.insist("copies", lambda: list(self._client.copies())):
                copies[copy.machine].append(copy.version)
            starts = self._caller.insist("starts", lambda: list(self._client.starts()))
            rows = [(each.id, each.state, each.machine, each.launched_as) for each in starts]
            unsettled = [each.name for each in self._client.deployments() if not each.settled]
            self._caller.notes.add("dumps", copies=copies, starts=rows, unsettled=unsettled)
        return f"{sum(map(len, copies.values()))} copies and {len(starts)} starts"


def publish_catalog(setup: Path, logs: Path) -> None:
    caller, began = Caller(setup, logs), time.time()
    until("a leader", lambda: caller.client.cluster().leader)
    with _workers(setup, logs, _PUBLISHERS) as workers:
        digests = dict(zip(caller.plan.catalog, workers.map(_publish, caller.plan.catalog), strict=True))
    (logs / DIGESTS).write_text(json.dumps(digests))
    print(f"{len(digests)} versions after {time.time() - began:.0f} s")


def play(setup: Path, logs: Path, table: Sequence[tuple[float, Scene]]) -> None:
    """A load that overruns its scene holds up no other."""
    caller, spawning = Caller(setup, logs), get_context("spawn")
    watchers = [spawning.Process(target=each, args=(setup, logs), daemon=True) for each in watching.WATCHERS]
    for watcher in watchers:
        watcher.start()
    quiet_at = next((at for at, scene in table if scene.load == "dump"), table[-1][0] + table[-1][1].lasts_s)
    with _workers(setup, logs, caller.plan.client_processes + 1) as workers, ThreadPoolExecutor(8) as pool:
        loads = Loads(caller, workers)

        def act(begins: float, scene: Scene) -> None:
            caller.notes.add("scenes", name=scene.name, begins=begins)
            outcome = getattr(loads, scene.load)(scene.name, begins, begins + scene.lasts_s, *scene.arguments)
            caller.notes.add("outcomes", name=scene.name, outcome=outcome)
            print(f"{scene.name}: {outcome}", flush=True)

        workers.submit(_background, table[0][0], quiet_at).add_done_callback(_show_failure)
        for begins, scene in table:
            sleep_until(begins)
            pool.submit(act, begins, scene).add_done_callback(_show_failure)


def _workers(setup: Path, logs: Path, count: int) -> Executor:
    """All have started by the time that a scene needs them."""
    workers = ProcessPoolExecutor(count, get_context("spawn"), _become_worker, (setup, logs))
    list(workers.map(time.sleep, [0.5] * count))
    return workers


def _become_worker(setup: Path, logs: Path) -> None:
    global _caller
    _caller = Caller(setup, logs)


def _show_failure(done: Future) -> None:
    if error := done.exception():
        traceback.print_exception(error)


def _publish(version: str) -> str:
    return _caller.publish(version)


@contextmanager
def _stopping() -> Iterator[Callable[[float, str], None]]:
    """Yields what has a start stopped so many seconds from now. Whatever is left is stopped at the end."""
    arriving, due, over = SimpleQueue[tuple[float, str]](), list[tuple[float, str]](), Event()

    def stop_due() -> None:
        is_last = False
        while not is_last:
            is_last, ids = over.wait(0.25), []
            while not arriving.empty():
                heappush(due, arriving.get())
            while due and (is_last or due[0][0] < time.time()):
                ids.append(heappop(due)[1])
            _caller.stop(ids)

    (stopper := Thread(target=stop_due)).start()
    try:
        yield lambda held_s, start_id: arriving.put((time.time() + held_s, start_id))
    finally:
        over.set()
        stopper.join()


def _ramp(label: str, at: float, rate: float) -> list[float]:
    """No request waits for an earlier one's answer. Every version is on many disks."""
    ends, took = at + RAMP_S, deque[float]()

    def start_one(due: float) -> None:
        stop_after(RAMP_HELD_S, _caller.start(label, _caller.popular(0.75), gpus=1, due=due)[0].id)
        took.append(time.time() - due)

    with _stopping() as stop_after:
        with ThreadPoolExecutor(_THREADS) as pool:
            while (at := at + _caller.rng.expovariate(rate)) < ends:
                sleep_until(at)
                pool.submit(start_one, at).add_done_callback(_show_failure)
        time.sleep(RAMP_HELD_S)
    return list(took)


def _background(begins: float, ends: float) -> None:
    """Single starts by Zipf's law, a new version every 8 s, and an autoscaler's change every 2 s."""
    caller, rng, client = _caller, _caller.rng, _caller.client

    def start_one(version: str | None = None) -> None:
        stop_after(30 + rng.expovariate(1 / 15), caller.start("single", version or caller.popular())[0].id)

    def start_new() -> None:
        start_one(caller.publish_fresh("new", size_of(rng.choice(caller.plan.catalog))))

    def rescale() -> None:
        with suppress(WeightlineError):
            now = client.get_deployment(
                f"d{rng.randrange(int(0.3 * _DEPLOYED_SHARE * caller.plan.versions))}"
            )
            if now.replicas:
                replicas = max(1, now.replicas + rng.choice((-3, -1, 1, 3)))
                client.update_deployment(now.name, if_match=now.etag, replicas=replicas)

    def repeat(action: Callable[[], None], pause_s: Callable[[], float]) -> None:
        at = begins
        while (at := at + pause_s()) < ends:
            sleep_until(at)
            pool.submit(action).add_done_callback(_show_failure)

    rate, slowing = caller.plan.scaled(_BACKGROUND_STARTS_PER_S), min(10, 1 / caller.plan.scaled(1))
    pauses = {
        start_one: lambda: rng.expovariate(rate),
        start_new: lambda: 8 * slowing,
        rescale: lambda: 2 * slowing,
    }
    with _stopping() as stop_after, ThreadPoolExecutor(4 * _THREADS) as pool:
        list(pool.map(repeat, pauses, pauses.values()))
