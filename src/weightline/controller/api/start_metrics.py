"""How long starts wait, and why they fail. Only the controller that commits a change counts it."""

from collections.abc import Iterable

from prometheus_client import Counter, Histogram

from weightline.policy.state import Transition
from weightline.records.reasons import Code
from weightline.records.starts import PREEMPTED, CopySource, Start, State

_BUCKETS = (0.05, 0.1, 0.25, 0.5, 1, 2, 3, 5, 7.5, 10, 15, 20, 30, 45, 60, 90, 120, 180, 300, 600, 1200)
_UNSERVED = (State.REFUSED, State.FAILED, State.LOST)

WAIT = Histogram(
    "weightline_start_wait_seconds", "From a request until its server is ready.", ["source"], buckets=_BUCKETS
)
PHASES = Histogram("weightline_start_phase_seconds", "The parts of that wait.", ["phase"], buckets=_BUCKETS)
UNSERVED = Counter(
    "weightline_starts_unserved", "Starts that were refused, failed or lost.", ["state", "code"]
)
PREEMPTIONS = Counter("weightline_starts_preempted", "Replicas that were stopped for a higher priority.")
RELOADS = Counter("weightline_starts_reloaded", "Replicas that took another release in place.")

# Prometheus sees no increase in a series that begins above zero, so it would miss the first burst.
_WAIT_BY_SOURCE = {source: WAIT.labels(source) for source in CopySource}
_PHASE_BY_NAME = {phase: PHASES.labels(phase) for phase in ("fetching", "verifying", "pinning", "starting")}
for _state in _UNSERVED:
    for _code in Code:
        UNSERVED.labels(_state, _code)


def count(transitions: Iterable[Transition], ended: Iterable[Start]) -> None:
    for old, new in transitions:
        # A start with no source was adopted.
        if (
            type(new) is Start
            and new.running_at
            and new.source in _WAIT_BY_SOURCE
            and type(old) is Start
            and not (old.running_at or new.member)
        ):
            _WAIT_BY_SOURCE[new.source].observe(max(0.0, new.running_at - new.created_at))
            for phase, seconds in new.seconds(new.running_at).items():
                if phase != "running":
                    _PHASE_BY_NAME[phase].observe(seconds)
        elif type(new) is Start and new.reloaded and type(old) is Start and not new.member:
            RELOADS.inc(new.reloaded != old.reloaded)
    for start in ended:
        if start.state in _UNSERVED and start.reason and not (start.member or start.shown):
            UNSERVED.labels(start.state, start.reason.code).inc()
        elif start.reason and start.reason.cause == PREEMPTED and not start.member:
            PREEMPTIONS.inc()
