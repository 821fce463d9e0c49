"""Plays a start that an `update` names as a deployment, whose replicas all reload at once."""

import math
import os
import threading
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from weightline.client import Client, WeightlineError
from weightline.lab.bench.replicas import PlayedReplica
from weightline.lab.workloads.model import StartEvent, UpdateEvent
from weightline.lab.workloads.updates import UpdateWaits
from weightline.records.reasons import Code, Reason
from weightline.records.starts import State
from weightline.records.views import StartView

_BUSY_S, _IDLE_S = 0.02, 0.25
"""Between two looks at its replicas."""


class PlayedDeployment:
    """It is deleted `hold_s` after its replicas were all ready, or once nothing waits if that is later."""

    def __init__(
        self,
        client: Client,
        event: StartEvent,
        replicas: list[PlayedReplica],
        tag: str,
        now_s: Callable[[], float],
    ) -> None:
        self.event, self.site, self.count = event, replicas[0].site, len(replicas)
        self.held: dict[str, PlayedReplica] = {}
        self.changed_s = 0.0
        self._client, self._tag, self._now_s = client, tag, now_s
        self._name = f"bench-{os.urandom(6).hex()}"
        self._unready = list(replicas)
        self._updates = UpdateWaits[PlayedReplica]()
        self._until_s = math.inf
        self._lock = threading.Lock()
        self._woken = threading.Event()

    @property
    def is_awaited(self) -> bool:
        return bool(self.count and (self._unready or self._updates.open))

    def create(self, runtime: str) -> None:
        event, asked_s = self.event, self._now_s()
        reply = self._client.scale(
            self._name,
            event.version + self._tag,
            self.count,
            runtime=runtime,
            max_unavailable=self.count,
            drain_s=0,
            priority=event.priority,
            preemptible=event.preemptible,
        )
        for replica in self._unready:
            replica.answer_s = self._now_s() - asked_s
        if reply.reason and (admitted := sum(reply.counts.values())) < self.count:
            # A start does not wait for room.
            self._client.update_deployment(self._name, replicas=admitted)
            self.refuse(admitted, reply.reason)

    def refuse(self, admitted: int, reason: Reason) -> None:
        for replica in self._unready[admitted:]:
            replica.refusal = reason
        self.count, self._unready = admitted, self._unready[:admitted]

    def update(self, event: UpdateEvent, waits: list[PlayedReplica]) -> None:
        with self._lock:
            if not self.count:
                raise WeightlineError(Code.NOT_FOUND, f"no replica of {event.of} runs")
            if not self._updates.is_superseded(event):
                self._client.update_deployment(self._name, version=event.version + self._tag, reload=True)
            self._updates.add(event, waits)
        self._woken.set()

    def follow(self, over: threading.Event, on_loss: Callable[[PlayedReplica], None]) -> None:
        """Returns once its hold is over. `on_loss` gets the wait for each replacement."""
        while not over.is_set() and self.count and (self.is_awaited or self._now_s() < self._until_s):
            with suppress(WeightlineError):
                live = list(self._client.starts(deployment=self._name, state="live"))
                with self._lock:
                    self._see(live, on_loss)
            self._woken.wait(_BUSY_S if self.is_awaited else _IDLE_S)
            self._woken.clear()

    def delete(self) -> None:
        with self._lock:
            self.count, self.held = 0, {}
        try:
            self._client.delete_deployment(self._name)
        except WeightlineError as error:
            if error.reason.code is not Code.UNKNOWN_DEPLOYMENT:
                raise

    def _see(self, live: list[StartView], on_loss: Callable[[PlayedReplica], None]) -> None:
        now_s = self._now_s()
        serving = {start.id: start for start in live if start.state is State.RUNNING and not start.reason}
        staying = {start.id for start in live if start.state is State.RUNNING}
        for gone in self.held.keys() - staying:
            self.held.pop(gone).until_s = now_s
            self._unready.append(PlayedReplica(self.event, now_s, self.site, replaces=True))
            on_loss(self._unready[-1])
        for start in serving.values():
            if start.id not in self.held and self._unready:
                replica = self.held[start.id] = self._unready.pop(0)
                replica.settled, replica.ready_s, self.changed_s = start, now_s, now_s
        if not self._unready:
            self._until_s = min(self._until_s, now_s + self.event.hold_s)
        versions = {name: start.version.removesuffix(self._tag) for name, start in serving.items()}
        for wait, name in self._updates.ended_by(versions):
            # The times and the fetch of its start are no part of this wait.
            wait.settled = replace(serving[name], placed_at=None, fetched=wait.lacked_copy)
            wait.ready_s = self.changed_s = now_s
