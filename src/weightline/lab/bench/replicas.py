"""What the player records of each replica."""

import math
from dataclasses import dataclass

from weightline.lab.workloads.model import Awaited
from weightline.lab.workloads.summary import Sample
from weightline.records.reasons import Reason
from weightline.records.starts import State
from weightline.records.views import StartView


@dataclass(slots=True)
class PlayedReplica:
    """One replica, or one attachment to a replica. Times are seconds of the run, on the client's clock."""

    event: Awaited
    due_s: float
    """Waits count from here, so a player that falls behind cannot flatter the cluster."""
    site: str = ""
    first: StartView | None = None
    refusal: Reason | None = None
    """The error that the request got instead."""
    answer_s: float = math.inf
    """How long the request took."""
    settled: StartView | None = None
    """Its first form that was neither queued nor placed."""
    ready_s: float | None = None
    until_s: float = math.inf
    """When its hold ends."""
    lacked_copy: bool = False
    """For an attachment, which has no `first` or `settled`."""
    replaces: bool = False
    """It was asked for because another was lost."""

    @property
    def at_s(self) -> float:
        """Its time in the workload, which says whether it is measured."""
        return self.due_s if self.replaces else self.event.at_s

    @property
    def wait_s(self) -> float | None:
        return None if self.ready_s is None else self.ready_s - self.due_s

    @property
    def machines(self) -> set[str]:
        start = self.settled or self.first
        return set(filter(None, [start.machine, *(each.machine for each in start.members)] if start else ()))

    @property
    def moved(self) -> bool:
        return bool(self.first and self.settled and self.first.machine != self.settled.machine)

    @property
    def fetched(self) -> bool:
        start = self.settled or self.first
        return start.fetched if start else self.lacked_copy

    def phases(self) -> dict[str, float]:
        """Where the wait went. Only differences between the cluster's own times are used."""
        start, wait_s = self.settled, self.wait_s
        if start is None or wait_s is None or start.placed_at is None or start.running_at is None:
            return {}
        on_disk_at = (start.fetched_at or start.placed_at) if start.fetched else start.created_at
        return {
            "fetch": on_disk_at - start.created_at,
            "verify_and_pin": start.placed_at - on_disk_at,
            "server": start.running_at - start.placed_at,
            "request_and_reply": wait_s - (start.running_at - start.created_at),
        }

    def sample(self) -> Sample:
        return Sample(
            version=self.event.version,
            at_s=self.at_s,
            wait_s=self.wait_s,
            fetch_wait_s=self.phases().get("fetch", (self.wait_s or 0.0) * self.lacked_copy),
            fetched=self.fetched,
            refused=bool(self.refusal or (self.settled and self.settled.state is State.REFUSED)),
            moved=self.moved,
            label=self.event.label,
        )
