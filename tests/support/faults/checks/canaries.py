"""What a pipeline relies on: a canary stays small, and `promote` and `rollback` go where they should."""

from collections.abc import Iterator
from itertools import pairwise

from tests.support.faults.checks.history import SETTLING_S, TRIED_DEPLOYMENT, History, Violation, starts_in
from tests.support.faults.record import Entry

PATH = f"/v1/deployments/{TRIED_DEPLOYMENT}"
# How long before a move the pipeline may have seen the release that it takes for the good one.
LOOK_S = 30


def _is_certain(history: History, move: Entry) -> bool:
    """A restore gives up the latest writes, and stops no replica until the deployment is set again."""
    began = move["sent"] - 3 * LOOK_S
    return not any(loss["began"] < move["at"] and began < loss["at"] for loss in history.of["loss"])


def _reads(history: History, move: Entry, route: str) -> list[Entry]:
    """The answers from between the move's acknowledgement and the next move."""
    return [
        one for one in history.answers(route) if move["call"]["at"] < one["sent"] < one["at"] < move["at"]
    ]


def _was_well(history: History, start: Entry, began: float, ended: float) -> bool:
    """A replica on a machine that is silent or being drained is rightly replaced while it still runs."""
    return not history.had_trouble([start["machine"]], began - SETTLING_S, ended)


def move_undone(history: History) -> Iterator[Violation]:
    """Each move is applied once, and neither a failover nor a change of the count undoes it."""
    for move in history.of["move"]:
        call = move["call"]
        if not _is_certain(history, move):
            continue
        if call["status"] != 200:
            # Only a canary can be the first to meet an unfinished upgrade, or a release that has just halted.
            if move["move"] != "canary" and call["reply"]["reason"].get("cause") != "halted":
                yield Violation("move_undone", f"refused: {move}")
            continue
        for read in (call, *_reads(history, move, f"GET {PATH}")):
            if {field: read["reply"].get(field) for field in move["wanted"]} != move["wanted"]:
                yield Violation("move_undone", f"{move['move']} to {move['wanted']} left {read}")


def canary_exceeded(history: History) -> Iterator[Violation]:
    for move in history.of["move"]:
        if move["move"] != "canary" or move["call"]["status"] != 200 or not _is_certain(history, move):
            continue
        for read in _reads(history, move, f"GET {PATH}/endpoints"):
            moved = [
                start["id"]
                for start in starts_in(read)
                if start["version"] == move["wanted"]["version"]
                and _was_well(history, start, move["sent"], read["at"])
            ]
            if len(moved) > move["wanted"]["canary"]:
                yield Violation("canary_exceeded", f"{moved} served at {read['sent']:.2f}, in {move}")


def canary_replaced(history: History) -> Iterator[Violation]:
    """`promote` keeps the canary's server."""
    for canary, move in pairwise(history.of["move"]):
        if move["move"] != "promote" or not (move["settled"] and _is_certain(history, move)):
            continue
        for read in _reads(history, canary, f"GET {PATH}/endpoints")[-1:]:
            for start in starts_in(read):
                seen = history.sightings[start["id"]]
                if (
                    start["version"] == canary["wanted"]["version"]
                    and any(one.state == "stopping" and one.at < move["at"] for one in seen)
                    and not any(one.state == "failed" or one.start["reason"] for one in seen)
                    and _was_well(history, start, canary["sent"], move["at"])
                ):
                    yield Violation("canary_replaced", f"{start['id']} was stopped in {move}")


CHECKS = [move_undone, canary_exceeded, canary_replaced]
