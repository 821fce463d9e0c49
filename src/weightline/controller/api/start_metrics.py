"""How long starts wait, and why they fail. Only the controller that commits a change counts it."""

from collections.abc import Iterable

from prometheus_client import REGISTRY, Counter

from weightline.controller.api import index
from weightline.controller.api.histograms import Waits
from weightline.controller.api.usage_metrics import UsageMetrics
from weightline.policy.state import Transition
from weightline.records.reasons import Code
from weightline.records.starts import PREEMPTED, CopySource, Start, State

_PHASES = ("waiting", "fetching", "verifying", "pinning", "starting")


WAIT = Waits(
    "weightline_start_wait_seconds",
    "From when a replica is wanted until its server is ready. The source is memory, disk, peer or origin.",
    "source",
    CopySource,
)
PHASES = Waits(
    "weightline_start_phase_seconds",
    "The parts of a start's wait: waiting for a machine, fetching, verifying, pinning and starting.",
    "phase",
    _PHASES,
)
REGISTRY.register(WAIT)
REGISTRY.register(PHASES)
UNSERVED = Counter(
    "weightline_starts_unserved", "Starts that were refused, failed or lost.", ["state", "code"]
)
PREEMPTIONS = Counter("weightline_starts_preempted", "Replicas that were stopped for a higher priority.")
RELOADS = Counter("weightline_starts_reloaded", "Replicas that took another release in place.")

# Prometheus sees no increase in a series that begins above zero, so it would miss the first burst.
for _state in index.UNSERVED:
    for _code in Code:
        UNSERVED.labels(_state, _code)


def count(transitions: Iterable[Transition], ended: Iterable[Start], usage: UsageMetrics) -> None:
    for old, new in transitions:
        # A start with no source was adopted.
        if (
            type(new) is Start
            and new.running_at
            and new.source
            and type(old) is Start
            and (old.standby or not old.running_at)
            and not (new.member or new.stands_aside)
        ):
            WAIT.observe(new.source, wait_s := max(0.0, (new.ready_at or 0.0) - new.waits_from))
            usage.waited(new, wait_s)
            for phase, seconds in () if new.activated_at else new.seconds(new.running_at).items():
                PHASES.observe(phase, seconds)
        elif type(new) is Start and new.reloaded and type(old) is Start and not new.member:
            RELOADS.inc(new.reloaded != old.reloaded)
    for start in ended:
        is_counted_elsewhere = start.shown and start.state is not State.REFUSED
        if start.state in index.UNSERVED and start.reason and not (start.is_hidden or is_counted_elsewhere):
            UNSERVED.labels(start.state, start.reason.code).inc()
        elif start.reason and start.reason.cause == PREEMPTED and not (start.member or start.standby):
            PREEMPTIONS.inc()
