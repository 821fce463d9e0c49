"""Only preemptible work gives way, only to a higher priority that is ready, and only after its drain."""

import math
import re
from collections.abc import Iterator

from tests.support.faults.checks.history import CLOCK_ERROR_S, ENDED, SETTLING_S, History, Sighting, Violation

DRAIN_S = 5.0
BATCH_DRAIN_S = 1.0
# A controller's picture of a fetch may be this much behind the leader's.
PROGRESS_LAG_S = 1.0


def _giving_way(history: History) -> Iterator[tuple[Sighting, list[Sighting]]]:
    """Each sighting of a start that says that it is preempted, with the sightings of the winner."""
    for sightings in history.certain.values():
        for one in sightings:
            if (reason := one.start["reason"]) and reason.get("cause") == "preempted":
                named = re.search(r"gives way to ([^\s,]+)", reason["message"])
                yield one, history.certain.get(named[1] if named else "", [])


def _was_stopped_anyway(history: History, loser: Sighting) -> bool:
    name = loser.start["id"]
    drained = history.suffered(loser.start["machine"], history.known_from(name), loser.at, {"drain"})
    return drained or history.stop_sent.get(name, math.inf) < loser.at


def preempted_wrongly(history: History) -> Iterator[Violation]:
    for loser, winner in _giving_way(history):
        # A deployment's priority may have been changed since.
        lowest = min(one.start["priority"] for one in history.sightings[loser.start["id"]])
        highest = max((one.start["priority"] for one in winner), default=math.inf)
        if not loser.start["preemptible"] or lowest >= highest:
            yield Violation("preempted_wrongly", str(loser))


def left_drained(history: History) -> Iterator[Violation]:
    """A loser serves again as soon as its winner has gone."""
    for loser, winner in _giving_way(history):
        if loser.state == "running" and any(one.stage == ENDED and one.at < loser.sent for one in winner):
            yield Violation("left_drained", str(loser))


def preempted_early(history: History) -> Iterator[Violation]:
    """No loser is stopped while its winner still fetches."""
    for loser, winner in _giving_way(history):
        if loser.state == "running" or loser.start["deployment"] or _was_stopped_anyway(history, loser):
            continue
        nodes = [loser.start["machine"], *history.controllers]
        attempt = max((one.start["attempt"] for one in winner if one.at <= loser.at), default=0)
        for one in winner:
            if (
                one.sent > loser.at + PROGRESS_LAG_S
                and (one.start["machine"], one.start["attempt"]) == (loser.start["machine"], attempt)
                and (one.start["progress"] or {}).get("phase") == "fetching"
                and not history.had_trouble(nodes, loser.at - SETTLING_S, one.at)
            ):
                yield Violation("preempted_early", f"{loser} came before {one}")


def preempted_undrained(history: History) -> Iterator[Violation]:
    """A loser is out of the endpoints for its whole drain before it gets SIGTERM."""
    sigterms = {one["start"]: one["at"] for one in history.of["sigterm"]}
    ends = {
        loser.start["id"]: loser for loser, _ in reversed(list(_giving_way(history))) if loser.stage == ENDED
    }
    for name in ends.keys() & sigterms.keys():
        offers = (
            one.sent for one in history.sightings[name] if one.state == "running" and not one.start["reason"]
        )
        drain_s = BATCH_DRAIN_S if ends[name].start["deployment"] else DRAIN_S
        drained_s = sigterms[name] - max(offers, default=-math.inf)
        if drained_s < drain_s - CLOCK_ERROR_S and not _was_stopped_anyway(history, ends[name]):
            yield Violation(
                "preempted_undrained", f"{ends[name]} was offered {drained_s:.2f} s before SIGTERM"
            )


def coverage(history: History) -> dict[str, int]:
    drained = {loser.start["id"]: loser for loser, _ in _giving_way(history)}
    spared = sum(
        any(one.state == "running" and not one.start["reason"] and one.sent > last.at for one in seen)
        for name, last in drained.items()
        for seen in [history.sightings[name]]
    )
    return {"stopped": sum(last.stage == ENDED for last in drained.values()), "served again": spared}


CHECKS = [preempted_wrongly, left_drained, preempted_early, preempted_undrained]
