"""Promise 4: nothing hangs silently, and the cluster converges once faults stop."""

import bisect
import itertools
from collections.abc import Iterator

from tests.support.faults.checks.history import RESTARTS, RETURN_S, History, Sighting, Violation, by, route
from tests.support.faults.checks.spans import gaps
from tests.support.faults.record import Entry

LIMIT_S = 10
STOPPED = RESTARTS | {"torn_log", "lose_a_write"}
# A raw call to that controller crosses the same link, so its time is not the controller's alone.
SLOW_ON_THE_WAY = {"delay", "loss", "slow-link"}


def has_deadline(call: Entry) -> bool:
    return not (
        call["path"].endswith(("/purge", "/verifications")) or route(call).startswith("PUT /v1/versions")
    )


def slow_answer(history: History) -> Iterator[Violation]:
    """A controller that is running answers in time, even if it is cut off or has no majority."""
    for call in history.of["call"]:
        node, sent, at = call["controller"], call["sent"], call["at"]
        pauses = [(one["began"], one["at"]) for one in history.troubles[node] if one["action"] == "pause"]
        late = at - sent > LIMIT_S and sum(gaps(sent, at, pauses)) > LIMIT_S
        if late and has_deadline(call) and not history.suffered(node, sent, at, STOPPED | SLOW_ON_THE_WAY):
            yield Violation("slow_answer", str(call)[:600])


def no_answer(history: History) -> Iterator[Violation]:
    """Nor does it refuse or reset every connection for longer than that."""
    for node, calls in by(history.of["call"], "controller").items():
        away = [(one["began"], one["at"] + RETURN_S) for one in history.troubles[node]]
        away += [(loss["began"], loss["at"] + RETURN_S) for loss in history.of["loss"]]
        for unanswered, run in itertools.groupby(filter(has_deadline, calls), lambda one: not one["status"]):
            first, *later = run
            if unanswered and later and max(gaps(first["at"], later[-1]["sent"], away)) > LIMIT_S:
                yield Violation("no_answer", f"from {str(first)[:300]} until {later[-1]['sent']:.2f}")


def bad_answer(history: History) -> Iterator[Violation]:
    """The suite sends nothing malformed or unauthorised, and every error names a cause."""
    for call in history.of["call"]:
        if call["status"] not in (None, 200):
            reason = call["reply"].get("reason", {})
            if call["status"] not in (404, 409, 410, 429, 503) or not (
                reason.get("code") and reason.get("message")
            ):
                yield Violation("bad_answer", str(call))
    for call in history.of["flood"]:
        if call["status"] not in (None, 200, 413, 429, 503):
            yield Violation("bad_answer", str(call))
    for publish in history.of["publish"]:
        if "Traceback" in publish["output"]:
            yield Violation("bad_answer", str(publish))


def no_reason(history: History) -> Iterator[Violation]:
    for sightings in history.sightings.values():
        last = sightings[-1]
        if last.state in ("refused", "failed", "lost") and not (last.start["reason"] or {}).get("code"):
            yield Violation("no_reason", str(last))


def silences(history: History) -> Iterator[tuple[float, Sighting, Sighting]]:
    """For each queued or placed start, the longest time in which it surely showed no change and no reason.

    When no controller can answer, the 503 is the reason, and the count begins again.
    """
    answered = sorted(call["at"] for call in history.calls("GET /v1/starts", 200))
    refusals = sorted(call["at"] for call in history.calls("", 503))
    outages = [
        after
        for before, after in itertools.pairwise(answered)
        if after - before > 3 and (after - before > LIMIT_S or _any_between(refusals, before, after))
    ]
    for sightings in history.sightings.values():
        longest, since = None, None
        for one in sightings:
            if one.state not in ("queued", "placed") or one.sent < 0:
                continue
            if one.start["reason"]:
                since = None
            elif (
                since is None or _progress(since) != _progress(one) or _any_between(outages, since.at, one.at)
            ):
                since = one
            elif longest is None or one.sent - since.at > longest[0]:
                longest = (one.sent - since.at, since, one)
        if longest:
            yield longest


def _any_between(moments: list[float], begin: float, end: float) -> bool:
    return bisect.bisect(moments, begin) < bisect.bisect(moments, end)


def _progress(sighting: Sighting) -> object:
    progress = sighting.start["progress"] or {}
    return progress.get("done_bytes"), progress.get("phase"), sighting.start["machine"], sighting.state


def silent_start(history: History) -> Iterator[Violation]:
    for seconds, first, last in silences(history):
        if seconds > LIMIT_S:
            yield Violation("silent_start", f"{seconds:.1f} s at {_progress(first)}, from {first} to {last}")


def no_convergence(history: History) -> Iterator[Violation]:
    for goal in history.of["goal"]:
        if not goal["reached"]:
            yield Violation("no_convergence", f"not true from {goal['began']:.2f} on: {goal['goal']}")
    for departure in history.of["exit"]:
        yield Violation("no_convergence", f"a node exited by itself: {departure}")
    if not history.of["end"]:
        yield Violation("no_convergence", "the run did not come to its end")
    for census in history.of["census"]:
        for reads in history.reads.values():
            if reads[-1]["began"] > census["began"] + 0.2:
                yield Violation("no_convergence", f"a server outlived every start: {reads[-1]}")


CHECKS = [slow_answer, no_answer, bad_answer, no_reason, silent_start, no_convergence]
