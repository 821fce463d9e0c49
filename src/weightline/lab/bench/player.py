"""Sends a workload's events on schedule, whether or not earlier ones have finished."""

import heapq
import os
import shutil
import threading
import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

from weightline.client import Client
from weightline.lab.bench.replicas import PlayedReplica
from weightline.lab.workloads.model import (
    Event,
    FaultEvent,
    Model,
    PublishEvent,
    RetireEvent,
    StartEvent,
    Workload,
)
from weightline.lab.workloads.summary import floor_s
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import ENDED_STATES, State
from weightline.records.views import StartView

T = TypeVar("T")
DoFault = Callable[[list[FaultEvent], threading.Event], None]

_MOST_IN_FLIGHT = 1024
_RETRY_FOR_S = 330.0
_TICK_S = 0.02
_SETTLE_S = 1.0


class Player:
    """Plays a workload's events.

    Its threads mostly sleep in calls, and one event stream tells it of every start.
    """

    def __init__(
        self, client: Client, workload: Workload, sources: Mapping[str, Path], tag: str, do_fault: DoFault
    ) -> None:
        """`tag` is added to each version's name, since a name can never be used for other bytes."""
        self.replicas: list[PlayedReplica] = []
        self.lateness_s = 0.0
        """The furthest that a request left behind its schedule."""
        self.copyable_from_s: dict[str, float] = {}
        """The earliest time at which a machine can have begun to fetch each version."""
        self._client = client
        self._workload = workload
        self._models = {model.version: model for model in workload.models}
        self._sources = sources
        self._tag = tag
        self._do_fault = do_fault
        self._origin = time.monotonic()
        self._published: dict[str, Future[float]] = {version: Future() for version in self._models}
        self._unsettled: dict[str, PlayedReplica] = {}
        self._stops: list[tuple[float, str]] = []
        self._lock = threading.Lock()
        self._over = threading.Event()
        self._failure: BaseException | None = None
        self._last_change_s = 0.0

    def now_s(self) -> float:
        return time.monotonic() - self._origin

    def publish_at_outset(self) -> None:
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self._publish, self._workload.published_at_outset()))

    def play(self, on_measuring: Callable[[], None]) -> None:
        """Returns once every replica is ready or has ended. Those that still run are left running."""
        self._set_clock(0.0)
        schedule, prepared_by_s = self._workload.schedule(), self._workload.prepared_by_s
        for model in self._workload.published_at_outset():
            self._published[model.version].set_result(0.0)
        with self._client.tracker(self._on_change) as tracker, ThreadPoolExecutor(_MOST_IN_FLIGHT) as pool:
            self._tracker, self._pool = tracker, pool
            try:
                if preparation := [event for event in schedule if event.at_s < prepared_by_s]:
                    self._wait_for(self._send(preparation))
                    self._stop_all()
                    self._set_clock(prepared_by_s)
                self._submit(self._stop_when_due)
                self._submit(partial(self._call_at, self._workload.measure_from_s, on_measuring))
                self._wait_for(self._send(schedule[len(preparation) :]))
            finally:
                self._over.set()
                for published in self._published.values():
                    published.cancel()
        if self._failure:
            raise self._failure

    def _set_clock(self, now_s: float) -> None:
        step_s = now_s - self.now_s()
        self._origin -= step_s
        self.copyable_from_s = {version: at_s + step_s for version, at_s in self.copyable_from_s.items()}
        for replica in self.replicas:
            replica.due_s += step_s
            replica.ready_s = None if replica.ready_s is None else replica.ready_s + step_s

    def _stop_all(self) -> None:
        running, self._stops = [start_id for _, start_id in self._stops], []
        stopping = self._insist(partial(self._client.stop, running))
        self._tracker.wait(stopping, until=(), timeout_s=_RETRY_FOR_S)
        self._over.wait(_SETTLE_S)

    def _send(self, events: list[Event]) -> list[Future[None]]:
        """Returns the calls that the run must wait for."""
        calls = []
        # Faults that differ only in their target are done as one, or they would not be simultaneous.
        alike: dict[object, list[FaultEvent]] = {}
        for event in events:
            if isinstance(event, FaultEvent):
                alike.setdefault((event.at_s, event.kind, event.for_s), []).append(event)
        for event in events:
            if self._over.wait(max(0.0, event.at_s - self.now_s())):
                break
            match event:
                case StartEvent():
                    calls.append(self._submit(partial(self._start, event)))
                case PublishEvent():
                    calls.append(self._submit(partial(self._publish_now, event)))
                case RetireEvent():
                    calls.append(self._submit(partial(self._retire, event)))
                case FaultEvent():
                    if faults := alike.pop((event.at_s, event.kind, event.for_s), None):
                        self._submit(partial(self._do_fault, faults, self._over))
        return calls

    def _wait_for(self, calls: list[Future[None]]) -> None:
        # Longer than the cluster's own deadline for a start that is stuck.
        patience_s = _RETRY_FOR_S + 5 * floor_s(self._workload)
        self._last_change_s = self.now_s()
        while not self._over.wait(_TICK_S) and self.now_s() < self._last_change_s + patience_s:
            calls = [call for call in calls if not call.done()]
            if not calls and not self._unsettled:
                return

    def _submit(self, work: Callable[[], None]) -> Future[None]:
        def guarded() -> None:
            try:
                work()
            except BaseException as error:
                if not self._over.is_set():
                    self._failure = error
                    self._over.set()

        return self._pool.submit(guarded)

    def _call_at(self, at_s: float, call: Callable[[], None]) -> None:
        if at_s > 0 and not self._over.wait(max(0.0, at_s - self.now_s())):
            call()

    def _publish(self, model: Model) -> None:
        if model.warm != 0:
            self.copyable_from_s[model.version] = self.now_s()
        source = str(self._sources[model.version])
        self._insist(
            lambda: self._client.publish(model.version + self._tag, source, gpus=model.gpus, warm=model.warm)
        )
        shutil.rmtree(source)

    def _publish_now(self, event: PublishEvent) -> None:
        with self._lock:
            published = self._published[event.version]
            if published.running() or published.done():
                return
            published.set_running_or_notify_cancel()
        try:
            self._publish(self._models[event.version])
        except BaseException as error:
            published.set_exception(error)
            raise
        published.set_result(self.now_s())

    def _retire(self, event: RetireEvent) -> None:
        self._published[event.version].result()
        self._insist(lambda: self._client.retire(event.version + self._tag))

    def _start(self, event: StartEvent) -> None:
        due_s = max(event.at_s, self._published[event.version].result())
        replicas = [PlayedReplica(event, due_s) for _ in range(event.replicas)]
        with self._lock:
            self.replicas += replicas
            self.lateness_s = max(self.lateness_s, self.now_s() - due_s)
            self.copyable_from_s.setdefault(event.version, due_s)
        version, key = event.version + self._tag, os.urandom(16).hex()
        starts = self._insist(
            lambda: self._client.start(version, event.replicas, runtime="checksum", key=key)
        )
        for replica, start in zip(replicas, starts, strict=True):
            replica.first = start
            self._unsettled[start.id] = replica
        self._tracker.follow(starts)

    def _on_change(self, start: StartView) -> None:
        self._last_change_s = now_s = self.now_s()
        replica = self._unsettled.get(start.id)
        if replica is None or start.state in (State.QUEUED, State.PLACED):
            return
        replica.settled = start
        if start.running_at is not None:
            replica.ready_s = now_s
        if start.state not in ENDED_STATES:
            with self._lock:
                heapq.heappush(self._stops, (now_s + replica.event.hold_s, start.id))
        del self._unsettled[start.id]

    def _stop_when_due(self) -> None:
        while not self._over.wait(_TICK_S):
            due = []
            with self._lock:
                while self._stops and self._stops[0][0] <= self.now_s():
                    due.append(heapq.heappop(self._stops)[1])
            if due:
                self._tracker.forget(due)
                self._insist(partial(self._client.stop, due))

    def _insist(self, call: Callable[[], T]) -> T:
        """Repeats a call through the workload's own faults, as an autoscaler would."""
        deadline_s = self.now_s() + _RETRY_FOR_S
        while True:
            try:
                return call()
            except WeightlineError as error:
                passing = (Code.CATALOG_UNAVAILABLE, Code.OVERLOADED, Code.ORIGIN_UNAVAILABLE)
                if error.reason.code not in passing or self.now_s() > deadline_s or self._over.wait(0.2):
                    raise
