"""How long starts wait, and why they fail. Only the controller that commits a change counts it."""

from bisect import bisect_left
from collections.abc import Iterable
from functools import partial
from itertools import accumulate

from prometheus_client import REGISTRY, Counter
from prometheus_client.core import HistogramMetricFamily
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from weightline.policy.state import Transition
from weightline.records.reasons import Code
from weightline.records.starts import PREEMPTED, CopySource, Start, State

_BUCKETS = (0.05, 0.1, 0.25, 0.5, 1, 2, 3, 5, 7.5, 10, 15, 20, 30, 45, 60, 90, 120, 180, 300, 600, 1200)
_UNSERVED = (State.REFUSED, State.FAILED, State.LOST)
_PHASES = ("fetching", "verifying", "pinning", "starting")


class _Waits(Collector):
    """A histogram with one label. The library's own takes several times as long for each value."""

    def __init__(self, name: str, meaning: str, label: str, kinds: Iterable[str]) -> None:
        self._family = partial(HistogramMetricFamily, name, meaning, labels=[label])
        self._counts = {kind: [0] * (len(_BUCKETS) + 1) for kind in kinds}
        self._sums = dict.fromkeys(self._counts, 0.0)
        REGISTRY.register(self)

    def observe(self, kind: str, seconds: float) -> None:
        if counts := self._counts.get(kind):
            counts[bisect_left(_BUCKETS, seconds)] += 1
            self._sums[kind] += seconds

    def collect(self) -> list[HistogramMetricFamily]:
        family, bounds = self._family(), [*map(floatToGoString, _BUCKETS), "+Inf"]
        for kind, counts in self._counts.items():
            family.add_metric([kind], list(zip(bounds, accumulate(counts), strict=True)), self._sums[kind])
        return [family]


WAIT = _Waits(
    "weightline_start_wait_seconds", "From a request until its server is ready.", "source", CopySource
)
PHASES = _Waits("weightline_start_phase_seconds", "The parts of that wait.", "phase", _PHASES)
UNSERVED = Counter(
    "weightline_starts_unserved", "Starts that were refused, failed or lost.", ["state", "code"]
)
PREEMPTIONS = Counter("weightline_starts_preempted", "Replicas that were stopped for a higher priority.")
RELOADS = Counter("weightline_starts_reloaded", "Replicas that took another release in place.")

# Prometheus sees no increase in a series that begins above zero, so it would miss the first burst.
for _state in _UNSERVED:
    for _code in Code:
        UNSERVED.labels(_state, _code)


def count(transitions: Iterable[Transition], ended: Iterable[Start]) -> None:
    for old, new in transitions:
        # A start with no source was adopted.
        if (
            type(new) is Start
            and new.running_at
            and new.source
            and type(old) is Start
            and not (old.running_at or new.member)
        ):
            WAIT.observe(new.source, max(0.0, new.running_at - new.created_at))
            for phase, seconds in new.seconds(new.running_at).items():
                PHASES.observe(phase, seconds)
        elif type(new) is Start and new.reloaded and type(old) is Start and not new.member:
            RELOADS.inc(new.reloaded != old.reloaded)
    for start in ended:
        if start.state in _UNSERVED and start.reason and not (start.member or start.shown):
            UNSERVED.labels(start.state, start.reason.code).inc()
        elif start.reason and start.reason.cause == PREEMPTED and not start.member:
            PREEMPTIONS.inc()
