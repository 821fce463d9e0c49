"""What routers and autoscalers rely on: who should get traffic, and a deployment's count and release."""

import math
from collections.abc import Iterator

from tests.support.faults.checks.answers import LIMIT_S
from tests.support.faults.checks.delays import HARMLESS, closed
from tests.support.faults.checks.history import SETTLING_S, TRIED_DEPLOYMENT, History, Violation, by
from tests.support.faults.checks.spans import Span, gaps

# The manual says about 2 s. This must stay below the suite's `dead_after_s`, which ends the start anyway.
SILENCE_SHOWN_S = 5
SILENCING = {"kill", "crash", "pause", "cut", "cut-out"}
REPLACED_WITHIN_S = 30


def _offered(history: History, start: str) -> list[float]:
    """When calls were sent that showed this start as fit for traffic."""
    return [
        one.sent
        for one in history.sightings.get(start, [])
        if one.state == "running" and (not one.start["reason"] or one.source.endswith("/endpoints"))
    ]


def _unsure(history: History) -> list[Span]:
    """A fault of any controller may make machines unknown, which is not silent."""
    faults = [one for node in history.controllers for one in history.troubles[node]]
    return closed(history) + [(one["began"], one["at"] + SETTLING_S) for one in faults]


def unwell_offered(history: History) -> Iterator[Violation]:
    """A server that hangs or answers 503 is not offered for traffic 10 s later."""
    unsure = _unsure(history)
    for unwell in history.of["unwell"]:
        faults = [one for one in history.troubles[unwell["machine"]] if one["action"] not in HARMLESS]
        excused = unsure + [(one["began"], one["at"] + SETTLING_S) for one in faults]
        last = max(_offered(history, unwell["start"]), default=0)
        if max(gaps(unwell["at"], last, excused)) > LIMIT_S:
            yield Violation("unwell_offered", f"{unwell} was still offered at {last:.2f}")


def silent_offered(history: History) -> Iterator[Violation]:
    """Nor is a server whose machine is off, frozen or cut off."""
    unsure = _unsure(history)
    launches = by(history.of["launch"], "machine")
    for fault in history.faults:
        machine = fault["nodes"][0]
        since, until = fault.get("in_effect", math.inf), fault.get("mending", 0)
        if fault["action"] not in SILENCING or until - since < SILENCE_SHOWN_S:
            continue
        for launch in launches[machine]:
            last = max((sent for sent in _offered(history, launch["start"]) if sent < until), default=0)
            if max(gaps(since, last, unsure)) > SILENCE_SHOWN_S:
                yield Violation("silent_offered", f"{launch} was still offered at {last:.2f}, in {fault}")


def field_reverted(history: History) -> Iterator[Violation]:
    """A change to one field of a deployment undoes no other. Each field has one writer at a time."""
    patches = [
        call | {"path": call["path"].split("?")[0]} for call in history.calls("PATCH /v1/deployments/")
    ]
    for path, calls in by(patches, "path").items():
        if path.endswith(f"/{TRIED_DEPLOYMENT}"):
            continue  # It is also set in other ways, and canaries.py judges it.
        reads = [call for call in history.calls(f"GET {path}", 200) + calls if call["path"] == path]
        for field in ("version", "replicas", "runtime"):
            settings = sorted(
                (
                    min(call["sent"] for call in tries),
                    min((call["at"] for call in tries if call["status"] == 200), default=math.inf),
                    tries[0]["body"][field],
                )
                for tries in by([call for call in calls if field in call["body"]], "key").values()
            )
            for read in reads:
                done = [index for index, (_, acked, _) in enumerate(settings) if acked < read["sent"]]
                # A repeated key may be answered as it was the first time.
                repeated = read["key"] and any(
                    call["key"] == read["key"] and call is not read for call in calls
                )
                if read["status"] != 200 or not done or repeated:
                    continue
                allowed = [value for sent, _, value in settings[done[-1] :] if sent < read["at"]]
                shown = read["reply"][field]
                if shown not in allowed and not history.may_be_undone(settings[done[-1]][1], read["at"]):
                    evidence = f"{path} has {field} {shown} at {read['sent']:.2f}, not {allowed}"
                    yield Violation("deployment_reverted", evidence)


def count_not_kept(history: History) -> Iterator[Violation]:
    """A roll that no machine can run shows as halted, and the last good release replaces replicas."""
    for roll in history.of["stuck_roll"]:
        lost = any(loss["began"] < roll["at"] for loss in history.of["loss"] if roll["began"] < loss["at"])
        under_way = roll["waiting"] and roll["view"].get("halted")
        excused = closed(history) + [(one["began"], one["at"]) for one in history.troubles["catalog"]]
        overdue = sum(gaps(roll["stopped"], roll["at"], excused)) > REPLACED_WITHIN_S
        if overdue and not (roll["kept"] or lost or under_way):
            yield Violation("count_not_kept", str(roll))


CHECKS = [unwell_offered, silent_offered, field_reverted, count_not_kept]
