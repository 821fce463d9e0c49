"""Plays a start that an `update` names as a deployment, whose replicas all reload at once."""

import math
from collections.abc import Callable

from weightline.lab.simulator.clock import VirtualClock
from weightline.lab.workloads.model import StartEvent, UpdateEvent
from weightline.lab.workloads.summary import Sample
from weightline.lab.workloads.updates import UpdateWaits
from weightline.records.commands import ChangeDeployment, Command, DeleteDeployment, Outcome, SetDeployment
from weightline.records.deployments import DeploymentChanges, RollLimits
from weightline.records.starts import Start, StartSpec

PATIENCE_S = 3600.0
"""Waits count as failed if none of them ends for so long, since a deployment never gives up."""


class SimulatedDeployment:
    """It is deleted `hold_s` after its replicas were all ready, or once nothing waits if that is later."""

    def __init__(
        self,
        name: str,
        event: StartEvent,
        clock: VirtualClock,
        submit: Callable[[Command], Outcome],
        on_end: Callable[[StartEvent | UpdateEvent, Sample], None],
    ) -> None:
        self.event, self.count, self.until_s = event, 0, math.inf
        self._name, self._clock, self._submit, self._on_end = name, clock, submit, on_end
        self._asked_at: list[float] = []
        """For each replica that has yet to be ready."""
        self._held: set[str] = set()
        self._updates = UpdateWaits[tuple[UpdateEvent, float, bool]]()
        self._changed_at = clock.now

    @property
    def waits(self) -> int:
        return len(self._asked_at) + len(self._updates.open)

    def create(self, spec: StartSpec, count: int, at_s: float) -> None:
        limits = RollLimits(max_unavailable=count, drain_s=0.0)
        if count and not self._submit(SetDeployment(self._name, spec, count, limits)).refusal:
            self.count, self._asked_at = count, [at_s] * count

    def update(self, event: UpdateEvent, is_cold: bool) -> bool:
        if self._submit(ChangeDeployment(self._name, DeploymentChanges(event.version, reload=True))).refusal:
            return False
        self._changed_at = self._clock.now
        self._updates.add(event, [(event, event.at_s, is_cold)] * self.count)
        return True

    def see(self, live: dict[str, Start]) -> None:
        now, event, before = self._clock.now, self.event, self.waits
        self._asked_at += [now] * len(self._held - live.keys())
        self._held &= live.keys()
        serving = {name: start.spec.version for name, start in live.items() if start.is_serving}
        for name in serving:
            if name not in self._held and self._asked_at:
                self._held.add(name)
                at_s, start = self._asked_at.pop(0), live[name]
                fetch_s = start.fetched_at - start.created_at if start.fetched_at else 0.0
                self._on_end(
                    event, Sample(event.version, at_s, now - at_s, fetch_s, start.fetched, label=event.label)
                )
        for (update, at_s, is_cold), _ in self._updates.ended_by(serving):
            self._on_end(
                update,
                Sample(update.version, at_s, now - at_s, (now - at_s) * is_cold, is_cold, label=update.label),
            )
        if self.waits != before:
            self._changed_at = now
            if not self.waits:
                self.until_s = max(now, min(self.until_s, now + event.hold_s))
                self._clock.at(self.until_s, self._end_hold)
        elif self.waits and now > self._changed_at + PATIENCE_S:
            self._give_up()

    def _give_up(self) -> None:
        unserved: list[tuple[StartEvent | UpdateEvent, float]] = [
            (self.event, at_s) for at_s in self._asked_at
        ]
        for event, at_s in unserved + [wait[:2] for wait in self._updates.open]:
            self._on_end(event, Sample(event.version, at_s, None, label=event.label))
        self._asked_at, self._updates = [], UpdateWaits()
        self._end_hold()

    def _end_hold(self) -> None:
        if self.count and not self.waits:
            self.count = 0
            self._submit(DeleteDeployment(self._name))
