"""Promise 4 when nodes are slow and not dead, and when every client comes back at once."""

import itertools
import math
from collections.abc import Iterator

from tests.support.faults.checks.answers import has_deadline
from tests.support.faults.checks.delays import closed, without_majority
from tests.support.faults.checks.history import (
    RETURN_S,
    SETTLING_S,
    History,
    Sighting,
    Violation,
    by,
    is_turned_away,
)
from tests.support.faults.checks.spans import Span, gaps
from tests.support.faults.record import Entry

SLOW = {"delay", "loss", "slow-link", "slow-disk", "spoil-link", "stall-disk"}
SLOW_MINORITY_S = 3
AWAITING_FACTS = "recovering_retirements"
FIRST_S = 5
# A trickle gives 45 kB in this time. The slowest link that the suite uses gives 4 MB.
FETCH_WINDOW_S, FETCH_BYTES = 15, 100_000
# These leave a machine's own fetches at full speed.
SPARE_FETCHES = {"cordon", "clock_jump", "set_clock", "trickle", "firewall"}


def _controller_faults(history: History) -> list[Entry]:
    return [one for node, faults in history.troubles.items() if node in history.controllers for one in faults]


def waits_beside_slow_minority(history: History) -> Iterator[tuple[float, Entry, Entry]]:
    """For each call to a well controller or through the Python client, its wait during a slow fault."""
    faults = _controller_faults(history)
    excused = without_majority(history) + [(one["began"], _in_effect(one) + FIRST_S) for one in faults]
    for fault in (one for one in history.faults if one["action"] in SLOW and one in faults):
        since, until = _in_effect(fault) + FIRST_S, fault.get("mending", fault["at"])
        for call, sent, at in _waits(history, since, until):
            if not any(
                one["began"] < at and sent < one["at"] for one in history.troubles[call["controller"]]
            ):
                yield max(gaps(max(sent, since), min(at, until), excused)), call, fault


def _in_effect(fault: Entry) -> float:
    return fault.get("in_effect", fault["began"])


def _waits(history: History, since: float, until: float) -> Iterator[tuple[Entry, float, float]]:
    """A refusal is no answer, so the wait lasts until its controller next gives one to that kind of call."""
    calls = [one for one in history.exchanges if one["sent"] < until and since < one["at"]]
    unanswered: dict[tuple[str, bool], float] = {}
    for call in filter(has_deadline, calls):
        kind = call["controller"], call["method"] == "GET"
        if is_turned_away(call):
            yield call, min(call["sent"], unanswered.setdefault(kind, call["sent"])), call["at"]
        else:
            unanswered.pop(kind, None)
            yield call, call["sent"], call["at"]


def slow_minority(history: History) -> Iterator[Violation]:
    """After a fault's first 5 s, a slow minority of controllers keeps no call waiting for over 3 s."""
    for seconds, call, fault in waits_beside_slow_minority(history):
        if seconds > SLOW_MINORITY_S:
            shown = {key: call[key] for key in ("controller", "method", "path", "sent", "at", "status")}
            yield Violation("slow_minority", f"{seconds:.1f} s for {shown} during {fault}")


def _awaiting_origin(history: History) -> list[Span]:
    """A restored catalog starts nothing until it has read the origin. It must say so meanwhile."""
    told = [one["at"] for one in history.of["call"] if AWAITING_FACTS in str(one["status"] and one["reply"])]
    return [
        (max(fault["began"], loss["reopened"]), min(fault["at"], max(during)))
        for loss in history.of["loss"]
        for fault in history.troubles["origin"]
        if fault["began"] < loss["reopened"] < fault["at"]
        and (during := [at for at in told if loss["reopened"] < at < loss["at"]])
    ]


def returns(history: History) -> Iterator[tuple[float, Entry]]:
    """For each stretch in which a Python client was not served, its longest part with no controller fault."""
    excused = [(one["began"], one["at"]) for one in _controller_faults(history) + history.troubles["catalog"]]
    excused += [(loss["began"], loss["reopened"]) for loss in history.of["loss"]]
    for calls in by(history.of["client_call"], "controller").values():
        since = math.inf
        for call in calls:
            since = min(since, call["sent"])
            if call["status"] or call is calls[-1]:
                if call["at"] - since > 1:
                    is_start = call["method"] == "POST" and call["path"] == "/v1/starts"
                    yield max(gaps(since, call["at"], excused + _awaiting_origin(history) * is_start)), call
                since = math.inf


def slow_return(history: History) -> Iterator[Violation]:
    for seconds, call in returns(history):
        if seconds > RETURN_S:
            yield Violation("slow_return", f"unserved for {seconds:.1f} s with no fault, until {call}")


def slow_rejoin(history: History) -> Iterator[Violation]:
    """A controller that was cut off for long answers again soon after."""
    for cut in (one for one in history.faults if one.get("long")):
        reads = (call for call in history.calls("GET /v1/starts", 200) if call["controller"] in cut["nodes"])
        back_at = next((call["at"] for call in reads if call["at"] > cut["at"]), math.inf)
        again = min(
            (one["began"] for one in _controller_faults(history) if one["began"] > cut["at"]), default=back_at
        )
        if min(back_at, again) - cut["at"] > RETURN_S:
            yield Violation("slow_rejoin", f"no answer until {back_at:.2f} after {cut}")


def reopenings(history: History) -> Iterator[float]:
    """From the restart of the last controller, after all were down at once, to the first answered read."""
    reads = history.calls("GET /v1/starts", 200)
    kills = [
        one for one in history.faults if one["action"] == "kill" and one["nodes"][0] in history.controllers
    ]
    for last in kills:
        down = [one for one in kills if one["began"] <= last["began"] < _back_at(one)]
        if len({node for one in down for node in one["nodes"]}) == history.size > 1:
            back_at = max(map(_back_at, down))
            answered = next((call["at"] for call in reads if call["at"] > back_at), math.inf)
            if not any(one["began"] < answered and last["began"] < one["at"] for one in history.of["loss"]):
                yield answered - back_at


def _back_at(kill: Entry) -> float:
    return kill.get("booted", kill["at"])


def crawls(history: History) -> Iterator[tuple[float, Sighting, Sighting]]:
    """For each fetch, the longest time in which it hardly advanced, with its machine and origin well."""
    origin = [(one["began"], one["at"] + SETTLING_S) for one in history.troubles["origin"]]
    anywhere = origin + closed(history)
    for sightings in history.sightings.values():
        listed = [one for one in sightings if one.sent > 0]
        for machine, run in itertools.groupby(listed, _fetching_on):
            shown = list(run)
            if machine and shown[-1].sent - shown[0].at > 2:
                own = [one for one in history.troubles[machine] if one["action"] not in SPARE_FETCHES]
                excused = anywhere + [(one["began"], one["at"] + SETTLING_S) for one in own]
                yield max(_crawls(shown, excused), key=lambda crawl: crawl[0])


def _fetching_on(one: Sighting) -> str | None:
    fetching = one.state == "queued" and (one.start["progress"] or {}).get("phase") == "fetching"
    return one.start["machine"] if fetching else None


def _crawls(shown: list[Sighting], excused: list[Span]) -> Iterator[tuple[float, Sighting, Sighting]]:
    for first in shown:
        done = first.start["progress"]["done_bytes"]
        *_, last = (one for one in shown if abs(one.start["progress"]["done_bytes"] - done) < FETCH_BYTES)
        yield max(gaps(first.at, last.sent, excused)), first, last


def slow_fetch(history: History) -> Iterator[Violation]:
    """While the origin is well, no peer that trickles or cannot be reached holds up a well machine."""
    for seconds, first, last in crawls(history):
        if seconds > FETCH_WINDOW_S:
            yield Violation(
                "slow_fetch", f"{seconds:.1f} s at {first.start['progress']}, from {first} to {last}"
            )


CHECKS = [slow_minority, slow_return, slow_rejoin, slow_fetch]
