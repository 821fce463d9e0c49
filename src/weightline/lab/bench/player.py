"""Sends a workload's events on schedule, whether or not earlier ones have finished."""

import math
import os
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress
from functools import partial
from heapq import heappop, heappush
from typing import Protocol, TypeVar

from msgspec.structs import replace

from weightline.client import Client
from weightline.lab.bench.replicas import PlayedReplica
from weightline.lab.bench.roster import Roster
from weightline.lab.bench.runtimes import RELOADING_RUNTIME, RUNTIME
from weightline.lab.bench.updating import PlayedDeployment
from weightline.lab.bench.versions import Versions
from weightline.lab.bench.widening import do_widening
from weightline.lab.workloads.bases import bases_first
from weightline.lab.workloads.expectations import ANSWER_WITHIN_S, Outcome, Played
from weightline.lab.workloads.model import (
    AttachEvent,
    DeleteEvent,
    Event,
    FaultEvent,
    Model,
    PublishEvent,
    RetireEvent,
    StartEvent,
    UpdateEvent,
    Workload,
)
from weightline.lab.workloads.summary import floor_s
from weightline.records.attachments import START_ENDED
from weightline.records.reasons import PASSING, Code, Reason, WeightlineError
from weightline.records.starts import ENDED_STATES, PREEMPTED, State
from weightline.records.views import StartView

T = TypeVar("T")

_MOST_IN_FLIGHT = 1024
_SMALL_BYTES = 8 * 10**6
_RETRY_FOR_S = 330.0
_TICK_S = 0.02
_SETTLE_S = 1.0
_LOSS_SHOWS_WITHIN_S = 10.0
"""After a machine has been started again."""
_WATCHED_FOR_S = ANSWER_WITHIN_S + 3
"""How long the run goes on for a start that needs only an answer, so that a silent one is noticed."""
_RETRIED = (*PASSING, Code.ORIGIN_UNAVAILABLE)


class DoFault(Protocol):
    def __call__(self, alike: list[FaultEvent], over: threading.Event) -> list[str]:
        """Returns the nodes that were hit, once the fault has been undone."""


class Player:
    """Plays a workload's events.

    Its threads mostly sleep in calls, and one event stream for each site tells it of every start.
    """

    def __init__(
        self,
        clients: Mapping[str, Client],
        workload: Workload,
        versions: Versions,
        do_fault: DoFault,
        has_runtime: bool,
    ) -> None:
        """`clients` are by site. Without RUNTIME, the servers are the agents' built-in `checksum`."""
        self.replicas: list[PlayedReplica] = []
        self.lateness_s = 0.0
        """The furthest that a request left behind its schedule."""
        self.copyable_from_s = dict.fromkeys(workload.preloaded(), -math.inf)
        """The earliest time at which a machine can have begun to fetch each version."""
        self.refused_calls: list[str] = []
        """Deletions, and saves in further sites, that were refused although that was not expected."""
        self._clients = clients
        self._workload = workload
        self._models = {model.version: model for model in workload.models}
        self._versions = versions
        self._do_fault = do_fault
        self._has_runtime = has_runtime
        self._origin = time.monotonic()
        names = workload.models_by_name()
        self._saved = {name: Future[float]() for name in names}
        """When each name was first saved, or its last try failed."""
        self._publishes_left = Counter(e.saved_as for e in workload.events if isinstance(e, PublishEvent))
        self._publishes: defaultdict[str, list[Future[None]]] = defaultdict(list)
        """Those that have begun, by model."""
        self._outcomes: dict[int, Outcome] = {}
        """By the `id` of an event that is not a start."""
        self._calls: set[Future[None]] = set()
        """Those that the run must wait for."""
        self._requests: defaultdict[str | None, list[Future[None]]] = defaultdict(list)
        """The calls for replicas, by label."""
        self._detach_at: list[tuple[float, str, str, str]] = []
        self._attached: Counter[str] = Counter()
        self._roster = Roster()
        self._watching = {e.of: threading.Lock() for e in workload.events if isinstance(e, AttachEvent)}
        """By label. Of the attachments that wait for its first replica, only one keeps looking."""
        self._updated = workload.updated_labels()
        self._deployments: list[PlayedDeployment] = []
        self._lock = threading.Lock()
        self._over = threading.Event()
        self._failure: BaseException | None = None
        self._last_change_s = 0.0

    def now_s(self) -> float:
        return time.monotonic() - self._origin

    def publish_at_outset(self) -> None:
        workload, (home, *_) = self._workload, self._clients
        models = bases_first(workload.published_at_outset())

        def publish(model: Model) -> None:
            self._publish(home, model.version, model, self._insist)

        # A base must be saved before its successor.
        width, small_bytes = (1, -1) if self._versions.bases else (4, _SMALL_BYTES)
        with ThreadPoolExecutor(width) as pool:
            list(pool.map(publish, (model for model in models if model.bytes > small_bytes)))
        do_widening(publish, (model for model in models if model.bytes <= small_bytes))
        # A site whose disks hold a version has used it before. Any other imports it within its first wait.
        used = {
            (site.name, version)
            for site in workload.fleet.sites
            for disk in workload.preload
            if disk.machine in site.indexes
            for version in disk.versions
        }
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self._insist, (partial(self._versions.show, *each) for each in sorted(used))))

    def play(self, on_measuring: Callable[[], None]) -> None:
        """Returns once every replica is ready or has ended. Those that still run are left running."""
        self._set_clock(0.0)
        schedule, prepared_by_s = self._workload.schedule(), self._workload.prepared_by_s
        for model in self._workload.published_at_outset():
            self._saved[model.version].set_result(0.0)
        with ExitStack() as exits:
            self._pool = exits.enter_context(ThreadPoolExecutor(_MOST_IN_FLIGHT))
            self._trackers = {
                site: exits.enter_context(client.tracker(partial(self._on_change, site)))
                for site, client in self._clients.items()
            }
            try:
                if preparation := [event for event in schedule if event.at_s < prepared_by_s]:
                    self._play(preparation)
                    self._stop_all()
                    self._set_clock(prepared_by_s)
                self._submit(self._stop_when_due)
                self._submit(partial(self._call_at, self._workload.measure_from_s, on_measuring))
                self._play(schedule[len(preparation) :])
            finally:
                self._over.set()
                for saved in self._saved.values():
                    saved.cancel()
        if self._failure:
            raise self._failure

    def played(self) -> list[Played]:
        """What became of each event that has `expect`."""
        replicas = defaultdict(list)
        for replica in self.replicas:
            replicas[id(replica.event)].append(replica)
        outcomes = self._outcomes | {event: _outcome_of(group) for event, group in replicas.items()}
        return [(e, outcomes.get(id(e), Outcome.SILENT)) for e in self._workload.schedule() if e.expect]

    def _set_clock(self, now_s: float) -> None:
        step_s = now_s - self.now_s()
        self._origin -= step_s
        self.copyable_from_s = {version: at_s + step_s for version, at_s in self.copyable_from_s.items()}
        for replica in self.replicas:
            replica.due_s += step_s
            replica.ready_s = None if replica.ready_s is None else replica.ready_s + step_s

    def _play(self, events: list[Event]) -> None:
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
                    self._request(event.label, partial(self._start, event))
                case AttachEvent():
                    self._await(partial(self._attach, event))
                case UpdateEvent():
                    self._await(partial(self._update, event, list(self._requests[event.of])))
                case PublishEvent():
                    base = self._versions.bases.get(event.version)
                    of_base = list(self._publishes[base.version]) if base else []
                    self._publishes[event.version].append(
                        self._await(partial(self._publish_now, event, of_base))
                    )
                case RetireEvent() | DeleteEvent():
                    self._await(partial(self._remove, event))
                case FaultEvent() if faults := alike.pop((event.at_s, event.kind, event.for_s), None):
                    outlasting = any(r.until_s > event.at_s + event.for_s for r in self._all_held())
                    (self._await if event.kills and outlasting else self._submit)(
                        partial(self._fault, faults)
                    )
        # Longer than the cluster's own deadline for a start that is stuck.
        patience_s = _RETRY_FOR_S + 5 * floor_s(self._workload)
        self._last_change_s = self.now_s()
        while not self._over.wait(_TICK_S) and self.now_s() < self._last_change_s + patience_s:
            with self._lock:
                self._last_change_s = max(
                    [self._last_change_s, *(each.changed_s for each in self._deployments)]
                )
                is_busy = self._calls or any(each.is_awaited for each in self._deployments)
                if not is_busy and not any(map(self._is_awaited, self._roster.unsettled())):
                    return

    def _all_held(self, label: str | None = None) -> list[PlayedReplica]:
        deployments = (each for each in list(self._deployments) if label in (None, each.event.label))
        return [*self._roster.held(label), *(r for each in deployments for r in list(each.held.values()))]

    def _is_awaited(self, replica: PlayedReplica) -> bool:
        return replica.event.expect != "answered" or self.now_s() < replica.due_s + _WATCHED_FOR_S

    def _submit(self, work: Callable[[], None]) -> Future[None]:
        def guarded() -> None:
            try:
                work()
            except BaseException as error:
                if not self._over.is_set():
                    self._failure = error
                    self._over.set()

        return self._pool.submit(guarded)

    def _await(self, work: Callable[[], None]) -> Future[None]:
        """Submits work that the run must not end without."""
        self._calls.add(call := self._submit(work))
        call.add_done_callback(self._calls.discard)
        return call

    def _request(self, label: str | None, ask: Callable[[], None]) -> None:
        self._roster.count_request(label, 1)
        self._requests[label].append(call := self._await(ask))
        call.add_done_callback(lambda _: self._roster.count_request(label, -1))

    def _call_at(self, at_s: float, call: Callable[[], None]) -> None:
        if at_s > 0 and not self._over.wait(max(0.0, at_s - self.now_s())):
            call()

    def _site_of(self, event: Event) -> str:
        return self._workload.fleet.site(event.site).name

    def _aim(self, event: FaultEvent) -> FaultEvent | None:
        """Gives `member:LABEL` the lowest-numbered machine of that start. None if it has no machine now."""
        kind, _, label = event.target.partition(":")
        if kind != "member":
            return event
        replicas = (each for each in list(self.replicas) if each.event.label == label)
        indexes = [
            int(name[1:]) for each in replicas if each.until_s > self.now_s() for name in each.machines
        ]
        return replace(event, target=f"machine:{min(indexes)}") if indexes else None

    def _fault(self, alike: list[FaultEvent]) -> None:
        began_s = self.now_s()
        aimed = list(filter(None, map(self._aim, alike)))
        hit = self._do_fault(aimed, self._over) if aimed else []
        give_up_s = self.now_s() + _LOSS_SHOWS_WITHIN_S

        def is_lost(replica: PlayedReplica) -> bool:
            return (replica.ready_s or 0.0) < began_s and not replica.machines.isdisjoint(hit)

        while alike[0].kills and any(map(is_lost, self._all_held())) and self.now_s() < give_up_s:
            if self._over.wait(_TICK_S):
                return

    # Versions

    def _publish(
        self, site: str, name: str, model: Model, attempt: Callable[[Callable[[], None]], object]
    ) -> None:
        if model.warm != 0:
            self.copyable_from_s.setdefault(name, self.now_s())
        attempt(partial(self._versions.publish, site, name, model))
        for version in self._versions.read_to_publish(model.version):
            self._versions.used(version)

    def _publish_now(self, event: PublishEvent, of_base: list[Future[None]]) -> None:
        wait(of_base)
        home, name, model = self._site_of(event), event.saved_as, self._models[event.version]
        self._publish(home, name, model, partial(self._attempt, event))
        saved_s, is_saved = self.now_s(), self._outcomes[id(event)] is Outcome.DONE
        with self._lock:
            self._publishes_left[name] -= 1
            if not self._saved[name].done() and (is_saved or self._publishes_left[name] == 0):
                self._saved[name].set_result(saved_s)

    def _remove(self, event: RetireEvent | DeleteEvent) -> None:
        site = self._site_of(event)
        self._saved[event.version].result()
        remove = self._versions.delete if isinstance(event, DeleteEvent) else self._versions.retire
        try:
            self._attempt(event, partial(remove, site, event.version))
        except WeightlineError as error:
            if error.reason.code is not Code.CONFLICT:
                raise
            self.refused_calls.append(str(error))

    def _attempt(self, event: Event, call: Callable[[], None]) -> None:
        """An event with `expect` gets one try, and may be refused."""
        try:
            call() if event.expect else self._insist(call)
        except WeightlineError:
            if not event.expect:
                raise
            self._outcomes[id(event)] = Outcome.REFUSED
        else:
            self._outcomes[id(event)] = Outcome.DONE

    # Replicas

    def _start(self, event: StartEvent) -> None:
        site = self._site_of(event)
        due_s = max(event.at_s, self._saved[event.version].result())
        if event.label in self._updated:
            self._deploy(event, due_s)
        else:
            self._ask_for([PlayedReplica(event, due_s, site) for _ in range(event.replicas)])

    def _ask_for(self, replicas: list[PlayedReplica]) -> None:
        event, due_s, site = replicas[0].event, replicas[0].due_s, replicas[0].site
        assert isinstance(event, StartEvent)
        with self._lock:
            self.replicas += replicas
            self.lateness_s = max(self.lateness_s, self.now_s() - due_s)
            self.copyable_from_s.setdefault(event.version, due_s)
        start = partial(
            self._clients[site].start,
            event.version + self._versions.tag,
            len(replicas),
            runtime=RUNTIME if self._has_runtime else "checksum",
            params={"digest": self._versions.digests.get(event.version, "")} if self._has_runtime else None,
            key=os.urandom(16).hex(),
            priority=event.priority,
            preemptible=event.preemptible,
            anywhere=event.anywhere,
        )
        asked_s = self.now_s()
        try:
            starts = start() if event.expect else self._insist(start)
        except WeightlineError as error:
            if not event.expect and error.reason.code is not Code.NOT_FOUND:
                raise
            starts = []
            for replica in replicas:
                replica.refusal = error.reason
        for replica in replicas:
            replica.answer_s = self.now_s() - asked_s
        for replica, first in zip(replicas, starts, strict=False):
            replica.first = first
            self._roster.add((site, first.id), replica)
        self._trackers[site].follow(starts)

    def _on_change(self, site: str, start: StartView) -> None:
        self._last_change_s = now_s = self.now_s()
        if start.state in (State.QUEUED, State.PLACED):
            return
        with self._lock:
            if replica := self._roster.unsettled_one(key := (site, start.id)):
                replica.settled = start
                if start.running_at is not None:
                    replica.ready_s = now_s
                    replica.until_s = min(replica.until_s, now_s + replica.event.hold_s)
                self._roster.settle(key)
            ended = self._roster.release(key) if start.state in ENDED_STATES else None
            gave_way = start.reason is not None and start.reason.cause == PREEMPTED
            if ended and now_s < ended.until_s and not (gave_way or self._over.is_set()):
                again = PlayedReplica(ended.event, now_s, site, until_s=ended.until_s, replaces=True)
                self._request(again.event.label, partial(self._ask_for, [again]))

    def _stop_all(self) -> None:
        for site, ids in self._roster.release_until(math.inf).items():
            stopping = self._insist(partial(self._clients[site].stop, ids))
            self._trackers[site].wait(stopping, until=(), timeout_s=_RETRY_FOR_S)
        self._over.wait(_SETTLE_S)

    def _stop_when_due(self) -> None:
        while not self._over.wait(_TICK_S):
            for site, ids in self._roster.release_until(self.now_s()).items():
                self._submit(partial(self._stop, site, ids))
            while self._detach_at and self._detach_at[0][0] <= self.now_s():
                with self._lock:
                    _, site, start_id, name = heappop(self._detach_at)
                    self._attached[start_id] -= 1
                self._submit(partial(self._detach, site, start_id, name))

    def _stop(self, site: str, ids: list[str]) -> None:
        self._trackers[site].forget(ids)
        self._insist(partial(self._clients[site].stop, ids))

    # Updates

    def _deploy(self, event: StartEvent, due_s: float) -> None:
        home, tag = self._site_of(event), self._versions.tag
        shares = Counter[str]()
        if event.anywhere:
            ask = partial(self._clients[home].estimate, event.version + tag, event.replicas, anywhere=True)
            for estimate in self._insist(ask):
                shares[estimate.site or home] += estimate.replicas * (not estimate.reason)
        shares[home] += event.replicas - shares.total()
        for site, count in (+shares).items():
            replicas = [PlayedReplica(event, due_s, site) for _ in range(count)]
            deployment = PlayedDeployment(self._clients[site], event, replicas, tag, self.now_s)
            with self._lock:
                self.replicas += replicas
                self._deployments.append(deployment)
                self.copyable_from_s.setdefault(event.version, due_s)
            try:
                self._insist(
                    partial(deployment.create, RELOADING_RUNTIME if self._has_runtime else "checksum")
                )
            except WeightlineError as error:
                deployment.refuse(0, error.reason)
            self._submit(partial(self._keep, deployment))

    def _keep(self, deployment: PlayedDeployment) -> None:
        deployment.follow(self._over, self.replicas.append)
        if not self._over.is_set():
            self._insist(deployment.delete)

    def _update(self, event: UpdateEvent, requests: list[Future[None]]) -> None:
        due_s = max(event.at_s, self._saved[event.version].result())
        wait(requests)
        self._outcomes[id(event)] = Outcome.REFUSED
        self.copyable_from_s.setdefault(event.version, due_s)
        for deployment in [each for each in self._deployments if each.event.label == event.of]:
            self._await(partial(self._reload, deployment, event, due_s))

    def _reload(self, deployment: PlayedDeployment, event: UpdateEvent, due_s: float) -> None:
        is_cold = event.version not in self._workload.preloaded()
        waits = [
            PlayedReplica(event, due_s, deployment.site, lacked_copy=is_cold) for _ in range(deployment.count)
        ]
        with self._lock:
            self.replicas += waits
        try:
            self._insist(partial(deployment.update, event, waits))
        except WeightlineError as error:
            for replica in waits:
                replica.refusal = error.reason
        for replica in waits:
            replica.answer_s = self.now_s() - due_s

    # Attachments

    def _attach(self, event: AttachEvent) -> None:
        played = PlayedReplica(
            event, max(event.at_s, self._saved[event.version].result()), self._site_of(event)
        )
        with self._lock:
            self.replicas.append(played)
            self.copyable_from_s.setdefault(event.version, played.due_s)
        tried: set[str] = set()
        played.refusal = Reason(Code.NOT_FOUND, f"no replica of {event.of} runs")
        while running := self._running(event.of, tried):
            try:
                return self._attach_to_one(played, running, tried)
            except WeightlineError as error:
                played.refusal = error.reason
                if error.reason.cause != START_ENDED:
                    break
        played.answer_s = min(played.answer_s, self.now_s() - played.due_s)
        return None

    def _running(self, label: str, tried: set[str]) -> list[StartView]:
        """Waits for as long as one may yet come to run."""

        def look() -> list[StartView] | None:
            is_coming = self._roster.is_coming(label)
            is_coming |= any(each.is_awaited and each.event.label == label for each in self._deployments)
            held = (each.settled for each in self._all_held(label))
            running = [start for start in held if start and start.id not in tried]
            return running if running or not is_coming else None

        if (running := look()) is None:
            with self._watching[label]:
                while (running := look()) is None and not self._over.wait(_TICK_S):
                    pass
        return running or []

    def _attach_to_one(self, played: PlayedReplica, running: list[StartView], tried: set[str]) -> None:
        """Chooses as `--replicas` would: a replica that holds the copy, and then the emptiest."""
        event, sites = (
            played.event,
            [start.site if start.site in self._clients else played.site for start in running],
        )
        site = played.site = played.site if played.site in sites else sites[0] or ""
        client, version = self._clients[site], event.version + self._versions.tag
        holders = self._insist(lambda: {copy.machine for copy in client.copies(version=version)})
        with self._lock:
            near = (start for start, its_site in zip(running, sites, strict=True) if its_site == site)
            start = min(near, key=lambda each: (each.machine not in holders, self._attached[each.id]))
            self._attached[start.id] += 1
        tried.add(start.id)
        name = f"{self._versions.digests.get(event.version, 'a').replace(',', '.')}-{os.urandom(6).hex()}"
        reply = self._insist(partial(client.attach, start.id, name, version))
        played.answer_s, played.lacked_copy = self.now_s() - played.due_s, start.machine not in holders
        with suppress(TimeoutError):
            played.refusal = None
            client.wait_for_attachment(start.id, reply, _RETRY_FOR_S)
            played.ready_s = self._last_change_s = self.now_s()
        with self._lock:
            heappush(self._detach_at, (self.now_s() + event.hold_s, site, start.id, name))

    def _detach(self, site: str, start_id: str, name: str) -> None:
        with suppress(WeightlineError):  # Its replica may have ended.
            self._insist(partial(self._clients[site].detach, start_id, name))

    def _insist(self, call: Callable[[], T]) -> T:
        """Repeats a call through the workload's own faults, as an autoscaler would."""
        deadline_s = self.now_s() + _RETRY_FOR_S
        while True:
            try:
                return call()
            except WeightlineError as error:
                if error.reason.code not in _RETRIED or self.now_s() > deadline_s or self._over.wait(0.2):
                    raise


def _outcome_of(replicas: list[PlayedReplica]) -> Outcome:
    asked = [replica for replica in replicas if not replica.replaces]
    if asked[0].answer_s > ANSWER_WITHIN_S and asked[0].event.expect == "answered":
        return Outcome.SILENT
    if any(replica.ready_s is not None for replica in asked):
        return Outcome.DONE
    return (
        Outcome.REFUSED if all(replica.refusal or replica.settled for replica in asked) else Outcome.WAITING
    )
