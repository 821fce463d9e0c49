"""Judges a run with standbys, by what clients and routers were told and what the servers noted."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from tests.support.faults.groups.checks import Run, Violation
from tests.support.faults.record import Entry
from tests.support.faults.reloads.checks import CLOCKS_S, loads, prestarts, recovery, routing
from tests.support.faults.reloads.load import DRAIN_S
from tests.support.faults.standbys.load import NAPPER


def _listings(run: Run) -> Iterator[tuple[Entry, Entry]]:
    for call in run.of["call"]:
        if call["path"].endswith("/endpoints") and call["status"] == 200:
            yield from ((call, each) for each in (*call["reply"]["items"], *call["reply"]["unconfirmed"]))


def out_of_service(run: Run) -> Iterator[Violation]:
    """A standby is offered to no router, and was last offered a whole drain ago."""
    listed: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
    for call, start in _listings(run):
        listed[start["id"]].append((call["at"], call["sent"]))
        if start["standby"]:
            yield "standby_listed", f"{start['id']} at {call['at']:.2f}"
    for _, _, start in run.views:
        if start["standby"] and start["state"] == "running" and not start["reason"]:
            yield "standby_listed", f"{start['id']} ran with no reason"
    for sent, at, start in (read for read in run.reads if read[2]["standby"]):
        calls = sorted(listed[start["id"]])
        last = max((asked for _, asked in calls[: bisect_left(calls, (sent,))]), default=-inf)
        if at < last + DRAIN_S - CLOCKS_S:
            yield "standby_undrained", f"{start['id']} stood by {at - last:.2f} s after it was listed"


def activations(run: Run) -> Iterator[Violation]:
    """Between two writes of a release, only the first one's is activated."""
    tries: defaultdict[str, list[Entry]] = defaultdict(list)
    for call in run.of["call"]:
        if call["path"].endswith(f"/{NAPPER}") and "version" in (call["body"] or {}):
            tries[call["key"]].append(call)
    writes = sorted(
        (min(c["sent"] for c in calls), min((c["at"] for c in calls if c["status"] == 200), default=inf), key)
        for key, calls in tries.items()
    )
    for _, start in _listings(run):
        at = start["activated_at"]
        if at and start["deployment"] == NAPPER:
            _, acked, key = [write for write in writes if write[0] < at][-1]
            is_sure = acked < at - CLOCKS_S and not run.was_restored(acked, at)
            if is_sure and start["version"] != (version := tries[key][0]["body"]["version"]):
                yield "old_release_activated", f"{start['id']} serves {start['version']}, and not {version}"


def launches(run: Run) -> Iterator[Violation]:
    """One that has never been anything else is launched once, also while the catalog is away."""
    views: defaultdict[str, list[bool]] = defaultdict(list)
    for _, _, start in run.views:
        views[start["id"]].append(start["standby"] and not start["activated_at"])
    first_loads = Counter((n["start"], n["rank"]) for n in run.of["load_began"] if n["is_first"])
    for (start, _), count in first_loads.items():
        if count > 1 and views[start] and all(views[start]):
            yield "standby_launched_again", start


def judge(record: list[Entry]) -> tuple[list[Violation], dict[str, object]]:
    """The violations, and what the run has covered."""
    run = Run(record)
    checks = out_of_service, activations, launches, routing, loads, prestarts, recovery
    starts = [start for _, _, start in run.views]
    causes = {(start["id"], start["reason"].get("cause")) for start in starts if start["reason"]}
    standbys = {start["id"] for start in starts if start["standby"]}
    activated = {
        (s["id"], s["activated_at"], s["deployment"]) for _, s in _listings(run) if s["activated_at"]
    }
    return list(dict.fromkeys(each for check in checks for each in check(run))), {
        "standbys": len(standbys),
        "activations that routers saw": Counter(deployment for *_, deployment in activated),
        "replicas that stood down": sum(cause == "standing_down" for _, cause in causes),
        "standbys that gave way": sum(cause == "preempted" and id in standbys for id, cause in causes),
        "requests": len(run.of["routed"]),
        "faults by kind": Counter(fault["action"] for fault in run.of["fault"]),
    }
