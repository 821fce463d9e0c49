"""Troubles that only an operator can end must be named in `weightline status`."""

import re
from collections.abc import Iterator

from tests.support.faults.checks.delays import closed
from tests.support.faults.checks.history import SETTLING_S, History, Violation
from tests.support.faults.record import Entry


def _says(notices: list[str], *words: str) -> bool:
    return any(all(re.search(rf"\b{re.escape(word)}\b", one) for word in words) for one in notices)


def _was_calm(history: History, fault: Entry, nodes: set[str]) -> bool:
    """Nothing else happened to these nodes or the catalog, which could explain or erase what was seen."""
    since, until = fault["began"] - 2 * SETTLING_S, fault["at"]
    others = [one for node in nodes | history.controllers for one in history.troubles[node]]
    spans = [(one["began"], one["at"]) for one in others if one["action"] not in ("cordon", fault["action"])]
    return not any(begin < until and since < end for begin, end in spans + closed(history))


def no_notice(history: History) -> Iterator[Violation]:
    for loss in history.of["origin_loss"]:
        undone = history.may_be_undone(loss["began"], loss["at"])
        if not (undone or _says(loss["notices"], loss["version"])):
            yield Violation("no_notice", f"of the origin's damage: {loss}")
    for fault in history.faults:
        if "notices" not in fault:
            continue
        if fault["action"] == "fill":
            told = _says(fault["notices"], "full")
        elif fault["action"] == "clone":
            told = fault["took_over"] or _says(fault["notices"], fault["address"])
            told = told or not _was_calm(history, fault, set(fault["nodes"]))
        else:
            machines = {node for node in history.troubles if node.startswith("m")}
            told = not fault["dialled"] or _says(fault["notices"], "cannot reach")
            told = told or not _was_calm(history, fault, machines)
        if not told:
            yield Violation("no_notice", str(fault))


CHECKS = [no_notice]
