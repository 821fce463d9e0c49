"""Groups a version's starts into bursts: starts that waited at the same time."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from weightline.controller.api.index import StartSummary
from weightline.records.deployments import Deployment
from weightline.records.starts import State


@dataclass
class Burst:
    """Starts of one version that waited together, less those that were stopped."""

    version: str
    since: float
    until: float = 0.0
    ready: int = 0
    """Those that serve now."""
    doubted: int = 0
    last_failure: tuple[float, str] = (0.0, "")
    """Its time and its start."""
    waiting: list[str] = field(default_factory=list)
    failed: list[str] = field(default_factory=list)


class Bursts:
    """Keeps, for each version, the burst that is under way and the sum of those that ended with failures."""

    def __init__(self) -> None:
        self._latest: dict[str, Burst] = {}
        self._failed: dict[str, Burst] = {}

    def add(self, id: str, start: StartSummary, in_doubt: bool = False) -> None:
        """Starts must come oldest first."""
        burst = self._latest.get(start.version)
        if burst is None or start.created_at > burst.until:
            self._close([burst] if burst else ())
            burst = self._latest[start.version] = Burst(start.version, start.created_at)
        burst.until = max(burst.until, math.inf if start.wait_s is None else start.waits_from + start.wait_s)
        if start.failed_at:
            burst.failed.append(id)
            burst.last_failure = max(burst.last_failure, (start.failed_at, id))
        elif start.state in (State.QUEUED, State.PLACED):
            burst.waiting.append(id)
        elif start.state is State.RUNNING:
            burst.ready += not in_doubt
            burst.doubted += in_doubt

    def finish(self) -> Iterator[Burst]:
        self._close(burst for burst in self._latest.values() if not burst.waiting)
        yield from (burst for burst in self._latest.values() if burst.waiting)
        yield from self._failed.values()

    def _close(self, bursts: Iterable[Burst]) -> None:
        for burst in bursts:
            if burst.failed and (total := self._failed.setdefault(burst.version, burst)) is not burst:
                total.since = burst.since
                total.last_failure = max(total.last_failure, burst.last_failure)
                total.ready += burst.ready
                total.doubted += burst.doubted
                total.failed += burst.failed


def without_failures_made_good(
    starts: Sequence[tuple[str, StartSummary]], deployments: Mapping[str, Deployment]
) -> Iterator[tuple[str, StartSummary] | None]:
    """Leaves out each replica's failure that says nothing of its deployment today. None is a place to pause.

    That is one from before the latest change, or before a later replica of its version came to run. A halt
    outlasts a change of the count, and so do its failures.
    """
    ran_since: dict[tuple[str | None, str], float] = {}
    for _, start in starts:
        if start.deployment and start.ready and not start.failed_at:
            key = start.deployment, start.version
            ran_since[key] = max(ran_since.get(key, 0), start.created_at)
        yield None

    def is_past(start: StartSummary) -> bool:
        if not (start.deployment and start.failed_at):
            return False
        if (record := deployments.get(start.deployment)) is None:
            return True
        changed_at = (record.released_at or 0) if record.needs_operator else record.updated_at
        return start.failed_at < changed_at or start.failed_at <= ran_since.get(
            (record.name, start.version), 0
        )

    yield from (None if is_past(each[1]) else each for each in starts)
