"""A start ends only for a cause, and the reason that it gives is true."""

import re
from collections.abc import Iterator

from tests.faults.checks.history import (
    CLOCK_ERROR_S,
    ENDED,
    SETTLING_S,
    TRUSTED_FOR_S,
    History,
    Sighting,
    Violation,
)

RESTARTED = {"kill", "wipe", "old_disk", "kill_child"}
# These may fail a launch, but a server that already runs outlasts them.
SPARE_SERVERS = {"crash", "upgrade", "full_disk"}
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
            excused = history.may_be_dead(machine, known_from, end.at)
        elif end.state == "stopped":
            # Only a request stops a queued start; a drain moves it.
            placed = end.start["placed_at"] is not None
            latest = min(end.at, sigterms.get(name, end.at) + CLOCK_ERROR_S)
            excused = (
                end.start["deployment"]
                or history.stop_sent.get(name, end.at)
                < (end.at if _is_mute(end) or name in history.unwell else latest)
                or (placed and history.suffered(machine, known_from - SETTLING_S, end.at, {"drain"}))
            )
        else:
            excused = end.start["placed_at"] is None or _may_fail(history, end)
        if not excused:
            yield Violation("ended_without_cause", str(end))


def _is_mute(end: Sighting) -> bool:
    return end.start["runtime"] == "mute"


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
    if (end.start["deployment"] or not has_run) and _had_wrong_bytes(history, end):
        return True
    if has_run and name in history.launches:
        return history.suffered(machine, history.launches[name][0]["at"], ended_by, RESTARTED)
    causes = RESTARTED | SPARE_SERVERS
    if _code(end) == "disk_error":
        causes |= {"flip"}
        # Rot lies hidden while the copy counts as verified, and may come to light before the launch.
        if history.suffered(machine, known_from - TRUSTED_FOR_S, end.at, {"lie"}):
            return True
    return history.suffered(machine, known_from - SETTLING_S, ended_by, causes)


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
        changed = retired or history.suffered("origin", 0, end.at, {"change_origin"})
        if (
            code in NEVER_TRUE
            or (code == "version_retired" and not retired)
            or (code == "origin_changed" and not changed)
        ):
            yield Violation("false_reason", str(end))
    for call in history.calls("", 429):
        full = call["reply"]["reason"].get("cause") == "catalog_full"
        if full and not history.suffered("catalog", 0, call["at"], {"fill"}):
            yield Violation("false_reason", str(call))


CHECKS = [ended_without_cause, false_reason]
