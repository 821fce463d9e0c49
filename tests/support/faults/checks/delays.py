"""Promise 4, for the waits that a 503 or a client's own stop would hide."""

import itertools
import math
from collections.abc import Callable, Iterator

from tests.support.faults.checks.answers import LIMIT_S
from tests.support.faults.checks.history import (
    SETTLING_S,
    History,
    Sighting,
    Violation,
    is_turned_away,
    route,
)
from tests.support.faults.checks.spans import Span, gaps, merged
from tests.support.faults.record import Entry

STOPS = ("POST /v1/stops", "DELETE /v1/starts/")
WRITES = ("POST /v1/starts", "PUT /v1/deployments/", *STOPS)
READS = ("GET /v1/starts", "GET /v1/machines", "GET /v1/copies", "GET /v1/deployments", "POST /v1/lookups")
# A machine that has only these keeps its starts' states up to date, or gives a reason.
HARMLESS = {"cordon", "drain", "clock_jump", "set_clock", "slow-disk", "trickle", "firewall"}
READ_PERIOD_S = 2
# A drain's notice and a deaf server's grace.
STOPPING_S = 5 + 10


def outages(history: History, routes: tuple[str, ...], is_refused: Callable[[Entry], bool]) -> Iterator[Span]:
    """Stretches in which such calls were turned away, and none was served."""
    answered = [call for call in history.of["call"] if route(call).startswith(routes) and call["status"]]
    for refused, run in itertools.groupby(answered, is_refused):
        if refused:
            calls = list(run)
            yield calls[0]["at"], max(call["sent"] for call in calls)


def closed(history: History) -> list[Span]:
    """The outages of writes, each with the time before it was seen and the time to catch up after it."""
    spans = outages(history, WRITES, lambda call: call["status"] == 503)
    return [(begin - LIMIT_S, end + SETTLING_S) for begin, end in spans if end - begin > 1]


def without_majority(history: History) -> list[Span]:
    """A controller counts as out from a fault's beginning until it says that it votes, or is unlisted."""
    views = history.answers("GET /v1/cluster")

    def back_at(node: str, mended_at: float) -> float:
        for view in views:
            state = {one["name"]: one["state"] for one in view["reply"]["controllers"]}.get(node)
            if view["sent"] > mended_at and (not state or (state == "voting" and view["controller"] == node)):
                return view["at"]
        return math.inf

    steps = [
        step
        for node, faults in history.troubles.items()
        if node in history.controllers
        for begin, end in merged((fault["began"], back_at(node, fault["at"])) for fault in faults)
        for step in ((begin, 1), (end, -1))
    ]
    out, spans = 0, []
    for (begin, change), (end, _) in itertools.pairwise(sorted(steps)):
        out += change
        if out > history.size // 2:
            spans.append((begin, end))
    return spans + [(loss["began"], loss["reopened"]) for loss in history.of["loss"]]


def outages_with_majority(history: History) -> list[tuple[float, Span]]:
    """Each outage of writes, stops or reads, with its longest part in which most controllers were well."""
    spared = without_majority(history)
    spans = set(outages(history, WRITES, is_turned_away))
    for routes in (STOPS, READS):  # Even a full catalog must serve these.
        spans.update(outages(history, routes, lambda call: call["status"] in (503, 429)))
    return [(max(gaps(*span, spared)), span) for span in sorted(spans)]


def needless_outage(history: History) -> Iterator[Violation]:
    for seconds, (begin, end) in outages_with_majority(history):
        if seconds > LIMIT_S:
            yield Violation("needless_outage", f"{begin:.2f} to {end:.2f}; {seconds:.1f} s had a majority")


def _is_explained(history: History, sighting: Sighting) -> bool:
    """Nothing holds up a launch on a machine that is well, so no reason for that can be true."""
    start = sighting.start
    if not start["reason"] or sighting.state != "placed":
        return bool(start["reason"])
    since = history.known_from(start["id"]) - SETTLING_S
    return history.had_trouble([start["machine"], *history.controllers], since, sighting.at)


def stuck_start(history: History) -> Iterator[Violation]:
    """While the catalog and its machine are well, a start's state keeps up with its server."""

    def stage(one: Sighting) -> tuple[object, int]:
        """A restore shows a start as the backup had it, although it may have moved on in between."""
        losses_before = sum(loss["closed"] < one.sent for loss in history.of["loss"])
        return not _is_explained(history, one) and one.state, losses_before

    unavailable = closed(history)
    for name, sightings in history.sightings.items():
        listed = [one for one in sightings if one.sent > 0]
        for (state, _), run in itertools.groupby(listed, stage):
            if state not in ("placed", "running", "stopping"):
                continue
            shown = list(run)
            due, last = shown[0].at + (STOPPING_S if state == "stopping" else 0), shown[-1]
            if state == "running" and (reads := history.reads.get(history.server_of(name))):
                due = max(due, reads[-1]["at"] + READ_PERIOD_S)
            faults = [one for one in history.troubles[last.start["machine"]] if one["action"] not in HARMLESS]
            troubled = unavailable + [(one["began"], one["at"] + SETTLING_S) for one in faults]
            if last.sent - due > LIMIT_S and max(gaps(due, last.sent, troubled)) > LIMIT_S:
                yield Violation("stuck_start", f"due to move on from {due:.2f}, but {last}")


CHECKS = [needless_outage, stuck_start]
