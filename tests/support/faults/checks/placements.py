"""Promise 3: what was acknowledged stays, and no two decisions conflict."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from tests.support.faults.checks.history import (
    CLOCK_ERROR_S,
    ENDED,
    SETTLING_S,
    STAGE,
    UNHEARD,
    History,
    Sighting,
    Violation,
    by,
    ids_named,
    starts_in,
)
from tests.support.faults.record import Entry

LIVE = "GET /v1/starts?state=live"
MOST_RESTARTS = 5
STALL_S = 0.5
WRONG_CLOCKS = {"clock_jump", "set_clock"}


def _may_follow(earlier: Sighting, later: Sighting) -> bool:
    if earlier.stage == ENDED and later.state != earlier.state:
        return False
    if earlier.state != "queued" and any(
        earlier.start[key] != later.start[key] for key in ("machine", "gpus", "attempt")
    ):
        return False
    return (
        later.stage >= earlier.stage
        and later.start["attempt"] >= earlier.start["attempt"]
        and later.start["version"] == earlier.start["version"]
    )


def went_backwards(history: History) -> Iterator[Violation]:
    """Any read that was sent after an answer arrived agrees with it, on whichever controller."""
    for sightings in history.certain.values():
        firsts: dict[object, Sighting] = {}
        for one in sightings:
            firsts.setdefault(
                (one.state, one.start["attempt"], one.start["machine"], *one.start["gpus"]), one
            )
        for first, other in itertools.product(firsts.values(), sightings):
            if not _may_follow(first, other) and (first.at < other.sent or not _may_follow(other, first)):
                yield Violation("went_backwards", f"{first}, and {other}")
                break


def _may_be_gone(history: History, start: str, at: float) -> bool:
    return start in history.doubtful or history.may_have_expired(start, at)


def start_lost(history: History) -> Iterator[Violation]:
    """A start that a client was shown is in every later answer that should have it."""
    known_at = {start: sightings[0].at for start, sightings in history.certain.items()}
    for call in history.exchanges:
        if call["status"] == 404 and call["reply"]["reason"]["code"] == "unknown_start":
            if not any(_may_be_gone(history, start, call["at"]) for start in ids_named(call)):
                yield Violation("start_lost", str(call))
        elif call["status"] == 200 and call["path"] == "/v1/lookups":
            for start in set(call["body"]["ids"]) - {one["id"] for one in starts_in(call)}:
                if not _may_be_gone(history, start, call["at"]):
                    yield Violation("start_lost", f"{start} is left out of a lookup at {call['sent']:.2f}")
    for census in history.of["census"]:
        for start in known_at.keys() - set(census["ids"]):
            if not history.may_have_expired(start, census["at"]):
                yield Violation("start_lost", f"{history.sightings[start][-1]} is not listed at the end")
    lists = sorted(history.answers(LIVE), key=lambda call: call["sent"])
    sent = [call["sent"] for call in lists]
    listed = [{one["id"] for one in starts_in(call)} for call in lists]
    for start, sightings in history.certain.items():
        live_until = max((one.sent for one in sightings if one.stage < ENDED), default=0)
        for index in range(bisect.bisect(sent, known_at[start]), bisect.bisect(sent, live_until)):
            if lists[index]["at"] < live_until and start not in listed[index]:
                yield Violation("start_lost", f"{sightings[0]} is not in the list sent at {sent[index]:.2f}")
                break


def refusal_had_effect(history: History) -> Iterator[Violation]:
    """A request that got 429 made no start, so none is seen before another try is sent."""
    for tries in history.requests.values():
        accepted_from = next((call["sent"] for call in tries if call["status"] != 429), 0)
        for start in {start["id"] for call in tries for start in starts_in(call)}:
            if (first := history.sightings[start][0]).at < accepted_from:
                yield Violation("key_broken", f"{first}, when every try had got 429: {tries[0]}")


def key_broken(history: History) -> Iterator[Violation]:
    """A key makes its starts once, whole, and for one body. Only keys and deployments make starts."""
    for key, tries in history.requests.items():
        if any(one["id"] in history.doubtful for call in tries for one in starts_in(call)):
            continue
        body = tries[0]["body"]
        answers = set()
        for call in tries:
            ids = tuple(sorted(one["id"] for one in starts_in(call)))
            if call["status"] == 200:
                answers.add(ids)
            same = call["body"] == body
            whole = same and len(set(ids)) == body["replicas"]
            expired = call["status"] == 410 and any(
                history.may_have_expired(one["id"], call["at"]) for other in tries for one in starts_in(other)
            )
            if (call["status"] == 200 and not whole) or (
                call["status"] in (409, 410) and same and not expired
            ):
                yield Violation("key_broken", f"first {body}, and then {call}")
        if len(answers) > 1:
            yield Violation("key_broken", f"{key} gave {sorted(answers)}")
    for key, tries in by([one for one in history.of["flood"] if one["status"] == 200], "key").items():
        if {(one["ids"], one["count"]) for one in tries} != {(tries[0]["ids"], tries[0]["replicas"])}:
            yield Violation("key_broken", f"{key} gave {tries}")
    for _ in history.of["census"]:
        for start, (first, *_) in history.certain.items():
            if start not in history.asked_at and first.start["deployment"] is None:
                yield Violation("key_broken", f"no request was ever told of {first}")


def launched_twice(history: History) -> Iterator[Violation]:
    for launches in history.launches.values():
        restarts = list(itertools.pairwise(launches))
        if len(restarts) > MOST_RESTARTS or not all(_may_restart(history, *pair) for pair in restarts):
            yield Violation("launched_twice", str(launches))


def _may_restart(history: History, before: Entry, launch: Entry) -> bool:
    """Only a running replica that was killed, in its place. `gpu_used_twice` finds an overlap."""
    server, machine = launch["start"], launch["machine"]
    seen = (
        one.start
        for start, sightings in history.sightings.items()
        if history.server_of(start) == server
        for one in sightings
    )
    clocks = (one["action"] for node in history.controllers for one in history.troubles[node])
    ran_by = launch["at"] + CLOCK_ERROR_S if WRONG_CLOCKS.isdisjoint(clocks) else math.inf
    kills = (
        fault["began"]
        for fault in history.troubles[machine]
        # On separate machines the record does not say which servers a kill hit.
        if fault["action"] == "kill_child" and (server in fault.get("starts", ()) or history.of["boot"])
        if before["at"] < fault["at"] and fault["began"] < launch["at"]
    )
    reboots = (one for one in history.troubles[machine] if one["action"] in ("kill", "wipe", "old_disk"))
    return (
        any(one["deployment"] and (one.get("running_at") or math.inf) < ran_by for one in seen)
        and all(before[key] == launch[key] for key in ("machine", "gpus", "version"))
        and not any(before["at"] < one["began"] < launch["at"] for one in reboots)
        and any(_may_have_had_no_answer(history, machine, began, launch["at"]) for began in kills)
    )


def _may_have_had_no_answer(history: History, machine: str, begin: float, end: float) -> bool:
    """A busy host stalls the catalog with no fault, which the clients then notice too."""
    stalls = [(one["at"] - one["seconds"], one["at"]) for one in history.of["stall"]]
    stalls += [(c["sent"], c["at"]) for c in history.of["call"] if c["method"] != "GET" and _has_stalled(c)]
    return (
        history.had_trouble([*history.controllers, "catalog"], begin - SETTLING_S, end)
        or history.suffered(machine, begin - SETTLING_S, end, UNHEARD | {"delay", "spoil-link"})
        or any(since < end and begin - SETTLING_S < until for since, until in stalls)
    )


def _has_stalled(write: Entry) -> bool:
    return write["path"].startswith(("/v1/starts", "/v1/stops")) and write["at"] - write["sent"] > STALL_S


def adopted_wrongly(history: History) -> Iterator[Violation]:
    """Only a deployment's lost server gets a new start, and that is where the server runs."""
    for start, (first, *_) in history.certain.items():
        earlier = history.certain.get(server, []) if (server := history.server_of(start)) != start else []
        for one in (one for one in earlier if one.stage == ENDED or one.sent > first.at):
            is_same = all(one.start[key] == first.start[key] for key in ("machine", "gpus", "deployment"))
            if not (is_same and one.state == "lost" and first.start["deployment"]):
                yield Violation("adopted_wrongly", f"{first} has the server of {one}")
                break


def gpu_used_twice(history: History) -> Iterator[Violation]:
    for launch in history.of["launch"]:
        if launch["clashes"]:
            yield Violation("gpu_used_twice", str(launch))


def gpu_booked_twice(history: History) -> Iterator[Violation]:
    """In any one list, and after each transaction of the event stream."""
    for call in history.answers(LIVE):
        yield from _clashes(starts_in(call), f"in a list at {call['sent']:.2f}")
    live: dict[str, Entry] = {}
    stream = sorted(history.of["event"] + history.of["stream_began"], key=lambda entry: entry["at"])
    for transaction, events in itertools.groupby(stream, lambda one: one.get("id", "").rpartition("-")[0]):
        if not transaction:
            live.clear()
            continue
        for event in events:
            live[event["start"]["id"]] = event["start"]
        live = {name: start for name, start in live.items() if start["state"] in STAGE}
        yield from _clashes(list(live.values()), f"after event {transaction}")


def _clashes(starts: list[Entry], when: str) -> Iterator[Violation]:
    holders = defaultdict(list)
    for start in starts:
        for gpu in start["gpus"] if start["state"] in STAGE else []:
            holders[start["machine"], gpu].append(start["id"])
    for gpu, ids in holders.items():
        if len(ids) > 1:
            yield Violation("gpu_booked_twice", f"{gpu} is held by {ids} {when}")


def stream_broken(history: History) -> Iterator[Violation]:
    """Across resumptions, events come in order, once each, and none is missing."""
    latest: dict[str, Sighting] = {}
    ids: set[str] = set()
    for event in history.of["event"]:
        now = Sighting(0, event["at"], f"{event['controller']} event {event['id']}", event["start"])
        before = latest.get(now.start["id"])
        backwards = before and now.start["id"] in history.certain and not _may_follow(before, now)
        if event["id"] in ids or backwards:
            yield Violation("stream_broken", f"{before}, and then {now}")
        ids.add(event["id"])
        latest[now.start["id"]] = now
    if history.of["census"]:
        unbroken_from = history.of["stream_began"][-1]["at"]
        for sightings in history.certain.values():
            streamed = {one.state for one in sightings if one.sent < 0}
            for one in sightings:
                if one.state not in streamed and _came_after(history, one, unbroken_from):
                    yield Violation("stream_broken", f"no event told of {one}")
                    break


def _came_after(history: History, shown: Sighting, moment: float) -> bool:
    """Whether the start reached this state after the moment."""
    start = shown.start["id"]
    sightings = history.sightings[start]
    if history.asked_at.get(start, 0) > moment:
        return True
    if any(one.sent > moment and one.stage < shown.stage for one in sightings):
        return True
    # A replica that nobody saw alive may first be listed long after its end.
    was_over = all(one.stage == ENDED and one.start["ended_at"] < moment for one in sightings)
    ran_on = any(one["at"] > moment for one in history.launches.get(start, []) + history.reads.get(start, []))
    return history.known_from(start) > moment + SETTLING_S and (ran_on or not was_over)


def stop_ignored(history: History) -> Iterator[Violation]:
    """A stop holds for the server, so also under any start that adopts it."""
    stopped_at: dict[str, float] = {}
    for call in history.calls("DELETE /v1/starts/", 200) + history.calls("POST /v1/stops", 200):
        for start in starts_in(call):
            if start["state"] in ("queued", "placed", "running"):
                yield Violation("stop_ignored", str(call))
            elif start["id"] in history.certain:
                stopped_at.setdefault(history.server_of(start["id"]), call["at"])
    for start, sightings in history.certain.items():
        if (server := history.server_of(start)) != start:
            later = (one for one in sightings if one.sent > stopped_at.get(server, math.inf))
            if undone := next((one for one in later if one.stage < STAGE["stopping"]), None):
                yield Violation("stop_ignored", f"{undone} has the server of {server}, which was stopped")


def deployment_reverted(history: History) -> Iterator[Violation]:
    """A read shows the last acknowledged setting, or a later one. Settings are made one after another."""
    for path, calls in by(history.calls("PUT /v1/deployments/"), "path").items():
        settings = sorted(
            (
                min(call["sent"] for call in tries),
                min((call["at"] for call in tries if call["status"] == 200), default=float("inf")),
                (tries[0]["body"]["version"], tries[0]["body"]["replicas"]),
            )
            for tries in by(calls, "key").values()
        )
        deleted_at = min((call["sent"] for call in history.calls(f"DELETE {path}")), default=float("inf"))
        for read in history.answers("GET /v1/deployments"):
            settled = [index for index, (_, acked, _) in enumerate(settings) if acked < read["sent"]]
            if (
                settled
                and read["at"] < deleted_at
                and not history.may_be_undone(settings[settled[-1]][1], read["at"])
            ):
                allowed = [setting for sent, _, setting in settings[settled[-1] :] if sent < read["at"]]
                shown = {f"/v1/deployments/{one['name']}": one for one in read["reply"]["items"]}.get(
                    path, {}
                )
                if (shown.get("version"), shown.get("replicas")) not in allowed:
                    yield Violation("deployment_reverted", f"{shown} at {read['sent']:.2f}, not {allowed}")


CHECKS = [
    went_backwards,
    start_lost,
    key_broken,
    refusal_had_effect,
    launched_twice,
    adopted_wrongly,
    gpu_used_twice,
    gpu_booked_twice,
    stream_broken,
    stop_ignored,
    deployment_reverted,
]
