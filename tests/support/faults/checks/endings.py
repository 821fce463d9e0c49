"""A start ends only for a cause, and the reason that it gives is true."""

import re
from collections.abc import Iterator

from tests.support.faults.checks.history import (
    CLOCK_ERROR_S,
    ENDED,
    SETTLING_S,
    TRUSTED_FOR_S,
    History,
    Sighting,
    Violation,
)
from tests.support.faults.record import Entry

RESTARTED = {"kill", "wipe", "old_disk", "kill_child"}
# These may fail a launch, but a server that already runs outlasts them.
SPARE_SERVERS = {"crash", "upgrade", "full_disk"}
DISK_FAULTS = {"flip", "lie", "full_disk", "stall-disk", "slow-disk", "wipe", "old_disk"}
# A full fleet, or a client's own request, is cause enough for these.
NEED_NO_FAULT = {"no_capacity", "no_disk_space", "version_retired", "origin_changed"}
ROLL_S = 30
# No request of the suite's can earn these.
NEVER_TRUE = {"unknown_runtime", "unknown_param", "model_too_large", "internal"}


def _ends(history: History) -> Iterator[Sighting]:
    for sightings in history.sightings.values():
        if end := next((one for one in sightings if one.stage == ENDED), None):
            yield end


def _code(end: Sighting) -> str | None:
    return (end.start["reason"] or {}).get("code")


def ended_without_cause(history: History) -> Iterator[Violation]:
    """A placed start ends only by a request, its server's own doing, or trouble on its own machine."""
    sigterms = {one["start"]: one["at"] for one in history.of["sigterm"]}
    for end in _ends(history):
        name, machine = end.start["id"], end.start["machine"]
        known_from = history.known_from(name)
        if end.state == "lost":
            excused = history.may_be_dead(machine, known_from, end.at) and _was_lost_in_time(history, end)
        elif end.state == "stopped":
            # Only a request stops a queued start; a drain moves it.
            placed = end.start["placed_at"] is not None
            latest = min(end.at, sigterms.get(history.server_of(name), end.at) + CLOCK_ERROR_S)
            excused = (
                (end.start["deployment"] and _may_be_replaced(history, end))
                or (end.start.get("preemptible") and (end.start["reason"] or {}).get("cause") == "preempted")
                or history.stop_sent.get(name, end.at)
                < (end.at if _is_mute(end) or name in history.unwell else latest)
                or (placed and history.suffered(machine, known_from - SETTLING_S, end.at, {"drain"}))
            )
        else:
            excused = end.start["placed_at"] is None or _may_fail(history, end)
        if not excused:
            yield Violation("ended_without_cause", str(end))


def _was_lost_in_time(history: History, end: Sighting) -> bool:
    """A silence or an operator's word explains no loss that comes well after it."""
    name, machine = end.start["id"], end.start["machine"]
    # A catalog that has lost the end shows the start as live again, which says nothing of when it ended.
    live = [
        one.sent
        for one in history.sightings[name]
        if one.stage != ENDED and not (end.at < one.at and history.may_be_undone(end.at, one.at))
    ]
    since = max([history.known_from(name), *live]) - SETTLING_S
    declared = history.suffered(machine, since, end.at, {"declare-dead"})
    return declared or history.may_be_long_silent(machine, since, end.at)


def _may_be_replaced(history: History, end: Sighting) -> bool:
    """A deployment stops a replica for a write, or for trouble of a machine. A controller's is no cause."""
    name, path = end.start["id"], f"/v1/deployments/{end.start['deployment']}"
    # A roll, or its rollback, goes on well after the write that began it.
    since = history.known_from(name) - ROLL_S
    writes = (call for call in history.exchanges if call["method"] != "GET" and call["path"].startswith(path))
    machines = history.troubles.keys() - history.controllers - {"origin", "catalog"}
    return (
        name in history.unwell
        or name in history.doubtful
        or history.had_trouble(machines, since, end.at)
        or any(call["sent"] < end.at and since < call["at"] for call in writes)
    )


def _is_mute(end: Sighting) -> bool:
    return end.start["runtime"] == "mute"


def _outlasts_damage(start: Entry) -> bool:
    return not start["deployment"] and (start["runtime"] == "pin" or start.get("keep_if_damaged", False))


def kept_on_damage(history: History) -> Iterator[Violation]:
    """A server runs on over a copy that is known to be damaged only if its start asked for that."""
    if any(fault["action"] == "upgrade" for fault in history.faults):
        return  # An agent of the last release lets it.
    for name, sightings in history.sightings.items():
        shown = (one.start for one in sightings if one.start["reason"] and "keep_if_damaged" in one.start)
        kept = (start for start in shown if "may be wrong" in start["reason"].get("message", ""))
        if not all(map(_outlasts_damage, kept)):
            yield Violation("kept_on_damage", name)


def _may_fail(history: History, end: Sighting) -> bool:
    name, machine = end.start["id"], end.start["machine"]
    known_from = history.known_from(name)
    if _is_mute(end) or end.start["runtime"] == "quitter":
        return True
    if _code(end) == "not_ready" and name in history.unwell:
        return True
    asked = name in history.stop_sent or history.suffered(machine, known_from, end.at, {"drain"})
    if name in history.doubtful and (asked or end.start["deployment"]):
        return True  # Its stop may have been carried out, and then forgotten.
    ended_by = end.at + history.fault_clock_error_s
    has_run = any(one.state == "running" for one in history.sightings[name])
    if not (has_run and _outlasts_damage(end.start)) and _had_wrong_bytes(history, end):
        return True
    if has_run and end.start["runtime"] == "pin":
        return history.suffered(machine, known_from, ended_by, RESTARTED)
    if has_run and history.server_of(name) in history.launches:
        return _was_killed(history, end, ended_by)
    causes = RESTARTED | SPARE_SERVERS
    if _code(end) == "disk_error":
        causes |= {"flip"}
        # Rot lies hidden while the copy counts as verified, and may come to light before the launch.
        if history.suffered(machine, known_from - TRUSTED_FOR_S, end.at, {"lie"}):
            return True
    return history.suffered(machine, known_from - SETTLING_S, ended_by, causes)


def _was_killed(history: History, end: Sighting, ended_by: float) -> bool:
    """The death of one of an agent's children may end only the servers that ran under it."""
    name, machine = history.server_of(end.start["id"]), end.start["machine"]
    launched_at = history.launches[name][0]["at"]
    # On separate machines the record does not say which those were.
    causes = RESTARTED if history.of["boot"] else RESTARTED - {"kill_child"}
    return history.suffered(machine, launched_at, ended_by, causes) or any(
        name in fault.get("starts", ()) and fault["began"] <= ended_by for fault in history.troubles[machine]
    )


def _had_wrong_bytes(history: History, end: Sighting) -> bool:
    """Its reason names a damaged copy, and the suite did damage that copy on that machine in its lifetime."""
    reason = end.start["reason"] or {}
    named = reason.get("cause") == "copy_damaged" and re.search(r"its copy of (\S+)", reason["message"])
    begin = history.known_from(end.start["id"]) - SETTLING_S
    # A copy that was still staged is not named in the suite's note.
    return bool(named) and any(
        one["machine"] == end.start["machine"]
        and begin <= one["at"] <= end.at + SETTLING_S
        and (not one.get("copies") or named[1] in one["copies"])
        for one in history.of["damage"]
    )


def false_reason(history: History) -> Iterator[Violation]:
    """A fault may delay a start, but must not get it turned down for something that is not so."""
    retired_from: dict[str, float] = {}
    for call in history.calls("POST /v1/versions/"):
        *_, version, verb = call["path"].split("/")
        if verb == "retire":
            retired_from[version] = min(call["sent"], retired_from.get(version, call["sent"]))
    for end in _ends(history):
        code, retired = _code(end), retired_from.get(end.start["version"], end.at) < end.at
        changed = retired or _origin_may_differ(history, end)
        if (
            code in NEVER_TRUE
            or (code == "version_retired" and not retired)
            or (code == "origin_changed" and not changed)
            or (
                end.state == "failed" and end.start["placed_at"] is None and not _may_not_arrive(history, end)
            )
        ):
            yield Violation("false_reason", str(end))
    for call in history.calls("", 429):
        full = call["reply"]["reason"].get("cause") == "catalog_full"
        if full and not history.suffered("catalog", 0, call["at"], {"fill"}):
            yield Violation("false_reason", str(call))


def _origin_may_differ(history: History, end: Sighting) -> bool:
    """The origin was changed lately, or earlier and the version was still shown as broken afterwards."""
    since = history.known_from(end.start["id"]) - TRUSTED_FOR_S
    if history.suffered("origin", since, end.at, {"change_origin"}):
        return True
    return history.suffered("origin", 0, end.at, {"change_origin"}) and any(
        view["version"] == end.start["version"] and view.get("origin_broken")
        for call in history.calls("GET /v1/versions", 200)
        if call["at"] > since
        for view in call["reply"].get("items", [call["reply"]])
    )


def _may_not_arrive(history: History, end: Sighting) -> bool:
    """Whether some fault explains why a queued start failed."""
    code, since = _code(end), history.known_from(end.start["id"]) - SETTLING_S
    if code == "disk_error":
        # Damage lies hidden until the copy is next read.
        return history.suffered(end.start["machine"], 0, end.at, DISK_FAULTS)
    return code in NEED_NO_FAULT or history.had_trouble(list(history.troubles), since, end.at)


CHECKS = [ended_without_cause, kept_on_damage, false_reason]
