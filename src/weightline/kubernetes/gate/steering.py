"""Takes each gated Pod from its creation to the lifting of its gate."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice

from httpx2 import HTTPError, TransportError
from msgspec.structs import replace

from weightline.client.kubernetes import KubernetesCalls
from weightline.kubernetes.events import Notice
from weightline.kubernetes.gate import verdicts
from weightline.kubernetes.gate.cluster import Cluster
from weightline.kubernetes.gate.constraints import Constraints
from weightline.kubernetes.gate.settings import Settings
from weightline.kubernetes.gate.transport import Connection
from weightline.kubernetes.gate.verdicts import Verdict
from weightline.kubernetes.objects import Pod
from weightline.kubernetes.pods import GATE, has_ended, mounts_a_copy, owner_of, rank_label_of, spec_of
from weightline.records.names import copy_name
from weightline.records.pods import AWAITS_REPAIR, MAX_PODS_A_CALL, PodRequest, PodStarts
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import ENDED_STATES, Owner, State
from weightline.records.views import StartView

POLL_S = 0.2
RETRY_S = 0.5
FIRST_PAUSE_S = 1.0
MOST_PAUSE_S = 30.0
"""A Pod that was refused is asked for again after a pause that doubles up to this."""
EXPLAIN_AFTER_S = 4.0
PROGRESS_EVERY_S = 5.0
PREFERRED_HOLDERS = 32
URGENT_PATCHES = 48
PROGRESS_PATCHES = 4
"""How many of each may be under way. They are apart so that a burst's progress holds up no Pod."""
_BARRED = (Code.VERSION_RETIRED, Code.FORBIDDEN)

log = logging.getLogger(__name__)


@dataclass(eq=False)
class _Gated:
    pod: Pod
    request: PodRequest | None = None
    """None if there is nothing to ask the catalog."""
    start_id: str | None = None
    ask_at: float = 0.0
    pause_s: float = FIRST_PAUSE_S
    answered_at: float = field(default_factory=time.monotonic)
    verdict: Verdict | None = None
    holders: Sequence[str] = ()
    shown: Verdict | None = None
    shown_at: float = 0.0
    patching: bool = False
    denial: str | None = None
    """Why the API server last refused to lift the gate. The condition shows this instead of the verdict."""
    refused_by: str | None = None
    """The machine that turned down its latest start to end, if that was for a damaged copy."""
    barred: bool = False
    """Whether its latest start was refused because no machine may run it."""

    @property
    def lifted(self) -> bool:
        return self.verdict is not None and self.verdict.lift

    @property
    def waiting(self) -> bool:
        return self.request is not None and not self.lifted

    def pause(self, now: float) -> None:
        self.ask_at, self.pause_s = now + self.pause_s, min(MOST_PAUSE_S, 2 * self.pause_s)


class Steering:
    """Finds each gated Pod a node, and lifts its gate.

    Every replica follows the gated Pods, and the one that leads calls `run`.
    """

    def __init__(
        self,
        connection: Connection,
        calls: KubernetesCalls,
        cluster: Cluster,
        settings: Callable[[], Settings],
    ) -> None:
        self._connection = connection
        self._calls = calls
        self._cluster = cluster
        self._settings = settings
        self._gated: dict[str, _Gated] = {}
        self._expected: set[str] = set()
        """The UIDs of Pods that are on a node or may yet reach one, and are not being deleted."""
        self._released: set[str] = set()
        self._woken = asyncio.Event()
        self._tasks: asyncio.TaskGroup | None = None
        self._urgent = asyncio.Semaphore(URGENT_PATCHES)
        self._routine = asyncio.Semaphore(PROGRESS_PATCHES)
        self._complaint = "it has not answered"

    @property
    def groups(self) -> set[str]:
        return {group for each in self._gated.values() if each.request for group in each.request.spec.labels}

    def set_pod(self, pod: Pod) -> None:
        uid, gates = owner_of(pod).uid, [gate.name for gate in pod.spec.schedulingGates or ()]
        if pod.metadata.deletionTimestamp or _cannot_start(pod):
            return self.remove_pod(uid)
        self._expected.add(uid)
        if pod.spec.nodeName:
            self._released.discard(uid)
        if GATE not in gates:
            self._gated.pop(uid, None)
        elif uid in self._gated and _asks_alike(self._gated[uid].pod, pod):
            self._gated[uid].pod = pod
        elif not (uid in self._gated and self._gated[uid].lifted):
            self._gated[uid] = self._examined(pod, gates)
            self._patch_soon(self._gated[uid])
            self._woken.set()
        return None

    def remove_pod(self, uid: str) -> None:
        self._expected.discard(uid)
        if (gated := self._gated.pop(uid, None)) and gated.start_id:
            self.release_unexpected([uid])

    def free_gpus_of(self, uid: str) -> None:
        """Kubernetes counts this Pod's GPUs as free, although its start lasts until it is unmounted."""
        if self._tasks:
            self._released.add(uid)
            self._woken.set()

    def release_unexpected(self, uids: Sequence[str]) -> None:
        """Cancels those of these unclaimed starts whose Pods are not coming. No mount depends on one."""
        self._released.update(uid for uid in uids if uid not in self._expected)
        self._woken.set()

    def ask_again(self) -> None:
        """Asks again about every gated Pod, after a change that may end refusals."""
        now = time.monotonic()
        for gated in self._gated.values():
            gated.ask_at = min(gated.ask_at, now)
        self._woken.set()

    def refused_by(self, uid: str) -> str | None:
        return self._gated[uid].refused_by if uid in self._gated else None

    def is_barred(self, uid: str) -> bool:
        return uid in self._gated and self._gated[uid].barred

    def notices(self) -> dict[Owner, Notice]:
        """What each gated Pod waits for."""
        waiting = ((each.pod, each.verdict, each.denial) for each in self._gated.values())
        return {
            owner_of(pod): verdicts.notice(verdicts.denied(verdict, denial) if denial else verdict)
            for pod, verdict, denial in waiting
            if verdict and (denial or not verdict.lift)
        }

    async def run(self, describe_nodes: Callable[[], Awaitable[None]]) -> None:
        try:
            async with asyncio.TaskGroup() as self._tasks:
                for gated in self._gated.values():
                    gated.answered_at, gated.patching = time.monotonic(), False
                    self._patch_soon(gated)
                self._tasks.create_task(self._keep_asking(describe_nodes))
                self._tasks.create_task(self._keep_polling())
                self._tasks.create_task(self._keep_deadlines())
        finally:
            self._tasks = None

    def _examined(self, pod: Pod, gates: list[str]) -> _Gated:
        try:
            spec = spec_of(pod)
        except WeightlineError as error:
            return _Gated(pod, verdict=verdicts.refusal(error.reason))
        if spec is None:
            return _Gated(pod, verdict=Verdict(True, "NoVolume", "the Pod has no Weightline volume"))
        if not mounts_a_copy(pod):
            return _Gated(pod, verdict=Verdict(True, "NoVolume", "no container mounts a Weightline volume"))
        if others := [gate for gate in gates if gate != GATE]:
            # A queue such as Kueue may hold it for hours, and may yet change its selectors.
            return _Gated(pod, verdict=Verdict(False, "OtherGates", f"waiting for {', '.join(others)} first"))
        group = self._cluster.group_for(Constraints.of(pod.spec))
        return _Gated(pod, PodRequest(owner_of(pod), replace(spec, labels={group: ""})))

    async def _keep_asking(self, describe_nodes: Callable[[], Awaitable[None]]) -> None:
        """Asks the controllers about Pods, one call at a time. Pods that arrive meanwhile share the next."""
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(POLL_S):
                    await self._woken.wait()
            self._woken.clear()
            now = time.monotonic()
            due = (e for e in self._gated.values() if e.waiting and e.start_id is None and e.ask_at <= now)
            batch = list(islice(due, MAX_PODS_A_CALL))
            released = list(islice(self._released, MAX_PODS_A_CALL))
            try:
                await describe_nodes()
                if batch or released:
                    requests = [each.request for each in batch if each.request]
                    self._take(batch, await asyncio.to_thread(self._calls.steer, requests, released))
                    self._released.difference_update(released)
                    self._woken.set()
            except WeightlineError as error:
                await self._failed(error)

    async def _keep_polling(self) -> None:
        while True:
            await asyncio.sleep(POLL_S)
            fetching = [each for each in self._gated.values() if each.waiting and each.start_id]
            try:
                for first in range(0, len(fetching), MAX_PODS_A_CALL):
                    batch = fetching[first : first + MAX_PODS_A_CALL]
                    ids = [each.start_id for each in batch if each.start_id]
                    self._take(batch, await asyncio.to_thread(self._calls.progress, ids))
            except WeightlineError as error:
                await self._failed(error)

    async def _keep_deadlines(self) -> None:
        while True:
            await asyncio.sleep(RETRY_S)
            now, limit_s = time.monotonic(), self._settings().lift_after_seconds
            for gated in self._gated.values():
                silent_s = now - max(gated.answered_at, gated.ask_at)
                if gated.waiting and silent_s >= min(EXPLAIN_AFTER_S, limit_s):
                    message = f"the catalog is away ({self._complaint}); gates are lifted after {limit_s:g} s"
                    machine = gated.verdict and gated.verdict.machine
                    gated.verdict = Verdict(silent_s >= limit_s, "CatalogUnavailable", message, machine)
                    self._patch_soon(gated)

    async def _failed(self, error: WeightlineError) -> None:
        if self._complaint != str(error):
            log.warning("cannot steer Pods: %s", error)
        self._complaint = str(error)
        await asyncio.sleep(RETRY_S)

    def _take(self, batch: list[_Gated], answer: PodStarts) -> None:
        now = time.monotonic()
        lead_s = verdicts.lead_s(sum(each.waiting for each in self._gated.values()))
        for gated in batch:
            if not (gated.waiting and gated.request):
                continue
            gated.answered_at, gated.start_id = now, None
            # A restored catalog may have lost the start. The Pod is then asked for again.
            start = answer.starts.get(gated.request.owner.uid)
            if start and self._is_stranded(gated.request, start):
                self._released.add(gated.request.owner.uid)
                gated.ask_at = now + RETRY_S
            elif start:
                if start.state in ENDED_STATES:
                    failed = start.reason and start.reason.cause == AWAITS_REPAIR
                    gated.refused_by = start.machine if failed else None
                gated.barred = start.reason is not None and start.reason.code in _BARRED
                gated.verdict = verdicts.verdict_on(
                    start, lead_s, answer.lacking.get(gated.request.owner.uid, ())
                )
                gated.holders = answer.holders.get(copy_name(start.version, start.part), ())
                if gated.verdict.machine:
                    gated.start_id = start.id
                else:
                    gated.pause(now)
                self._patch_soon(gated)
            elif doubt := answer.undecided.get(gated.request.owner.uid):
                gated.verdict = verdicts.refusal(doubt)
                gated.pause(now)
                self._patch_soon(gated)

    def _is_stranded(self, request: PodRequest, start: StartView) -> bool:
        """Whether it is fetched to a node that the Pod cannot use. The catalog then chooses afresh."""
        (group,) = request.spec.labels
        if start.state is not State.QUEUED or start.machine is None:
            return False
        silent = start.reason is not None and start.reason.code is Code.MACHINE_SILENT
        return silent or not self._cluster.suits(start.machine, group)

    def _patch_soon(self, gated: _Gated) -> None:
        if self._tasks and not gated.patching and (_is_urgent(gated) or _progress_is_due(gated)):
            gated.patching = True
            self._tasks.create_task(self._patch(gated))

    async def _patch(self, gated: _Gated) -> None:
        owner = owner_of(gated.pod)
        while self._gated.get(owner.uid) is gated and (_is_urgent(gated) or _progress_is_due(gated)):
            try:
                async with self._urgent if _is_urgent(gated) else self._routine:
                    await self._show(gated)
            except HTTPError as error:
                log.warning("cannot patch Pod %s/%s: %r", owner.namespace, owner.name, error)
                await asyncio.sleep(RETRY_S)
        gated.patching = False

    async def _show(self, gated: _Gated) -> None:
        """The nomination goes first, since the scheduler acts as soon as the gate is lifted."""
        verdict = gated.verdict
        assert verdict
        if gated.denial is None:
            await self._write_status(gated.pod, verdict)
        if verdict.lift:
            await self._lift(gated, verdict)
        gated.shown, gated.shown_at = verdict, time.monotonic()

    async def _lift(self, gated: _Gated, verdict: Verdict) -> None:
        """Lifts a Pod's gate. If an admission policy refuses, the Pod says so until a later try succeeds."""
        lift = verdicts.lift_patch(gated.pod, self._preferred(gated), self._settings().strict)
        try:
            await self._connection.patch_pod(owner_of(gated.pod), lift)
        except HTTPError as error:
            if not isinstance(error, TransportError) and gated.denial != str(error):
                await self._write_status(gated.pod, verdicts.denied(verdict, str(error)))
                gated.denial = str(error)
            raise
        if gated.denial is not None:
            await self._write_status(gated.pod, verdict)

    async def _write_status(self, pod: Pod, verdict: Verdict) -> None:
        node = self._cluster.nodes.get(verdict.machine or "")
        status = verdicts.status_patch(pod, verdict, node.name if node else None)
        await self._connection.patch_pod(owner_of(pod), status, "/status")

    def _preferred(self, gated: _Gated) -> list[str]:
        """The chosen machine, then other holders in case Kubernetes passes the nomination over."""
        chosen = gated.verdict and gated.verdict.machine
        if not (chosen and gated.request):
            return []
        spec = gated.request.spec
        (group,) = spec.labels
        others = (m for m in gated.holders if m != chosen and self._cluster.fits(m, group, spec.gpus or 0))
        return [chosen, *islice(others, PREFERRED_HOLDERS - 1)]


def _asks_alike(before: Pod, after: Pod) -> bool:
    return before.spec == after.spec and rank_label_of(before) == rank_label_of(after)


def _is_urgent(gated: _Gated) -> bool:
    """Whether more than the message has changed."""
    verdict, shown = gated.verdict, gated.shown
    return verdict is not None and (shown is None or verdict._replace(message=shown.message) != shown)


def _progress_is_due(gated: _Gated) -> bool:
    return gated.verdict != gated.shown and time.monotonic() - gated.shown_at >= PROGRESS_EVERY_S


def _cannot_start(pod: Pod) -> bool:
    """Whether the Pod has ended, or the Kubernetes scheduler found no node for it."""
    return pod.status is not None and (
        has_ended(pod)
        or any(
            (each.type, each.reason) == ("PodScheduled", "Unschedulable")
            for each in pod.status.conditions or ()
        )
    )
