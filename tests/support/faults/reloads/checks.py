"""Judges a run with reloads and prestarts, by what routers were told and what the servers noted."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf

from tests.support.faults.groups.checks import Run, Violation, files_by_version
from tests.support.faults.record import Entry
from tests.support.faults.reloads.load import DRAIN_S

CLOCKS_S = 0.1
"""How far the leader's measure of a drain may be off."""


def routing(run: Run) -> Iterator[Violation]:
    """Every member of a listed replica has the version that is named, and keeps it for a whole drain."""
    spans: defaultdict[tuple[str, int, str], list[list[float]]] = defaultdict(list)
    latest: dict[str, list[float]] = {}
    for note in sorted(run.of["load_began"] + run.of["load_ended"], key=lambda note: note["at"]):
        if note["kind"] == "load_ended":
            latest[note["process"]] = [note["at"], inf]
            spans[note["start"], note["rank"], note["version"]].append(latest[note["process"]])
        elif span := latest.pop(note["process"], None):
            span[1] = note["at"]
    for call in run.of["call"]:
        is_list = call["path"].endswith("/endpoints") and call["status"] == 200
        for start in call["reply"]["items"] if is_list else ():
            for rank in range(len(start["members"]) or 1):
                served = spans[start["launched_as"] or start["id"], rank, start["version"]]
                until = max((end for began, end in served if began <= call["at"]), default=-inf)
                if until < call["sent"]:
                    yield "listed_with_another_version", f"rank {rank} of {start['id']} as {start['version']}"
                elif until < call["sent"] + DRAIN_S - CLOCKS_S:
                    yield "reloaded_without_drain", f"rank {rank} of {start['id']} from {start['version']}"
    for routed in run.of["routed"]:
        is_fresh = routed["at"] < routed["listed"] + DRAIN_S - CLOCKS_S
        # A dead server's port may have passed to another start.
        if (
            is_fresh
            and routed["answer"]["start"] == routed["asked"]["start"]
            and routed["answer"] != routed["asked"]
        ):
            yield "routed_between_releases", f"{routed['asked']} answered {routed['answer']}"


def loads(run: Run) -> Iterator[Violation]:
    saved, had = files_by_version(run), {}
    for note in run.of["load_ended"]:
        if note["files"] != saved[note["version"]]:
            yield "wrong_bytes", f"{note['start']} as {note['version']}"
    for note in run.of["load_began"]:
        if had.get(note["process"]) == note["version"]:
            yield "hook_ran_twice", f"{note['start']} for {note['version']}"
        had[note["process"]] = note["version"]


def prestarts(run: Run) -> Iterator[Violation]:
    yield from (("gpu_shared", f"GPU {each['gpu']} of {each['machine']}") for each in run.of["shares_gpu"])
    for note in run.of["process_began"]:
        if note["sees"] and not note["start"]:
            yield "weights_before_placed", f"a prestart on {note['machine']} sees {note['sees']}"
    loaded_at = {note["start"]: note["at"] for note in reversed(run.of["load_began"])}
    for sent, _, start in run.reads:
        if start["state"] == "queued" and loaded_at.get(start["id"], sent) < sent:
            yield "weights_before_placed", f"{start['id']} was still queued"


def recovery(run: Run) -> Iterator[Violation]:
    yield from (("no_recovery", goal["goal"]) for goal in run.of["goal"] if not goal["reached"])
    if not run.of["end"]:
        yield "no_recovery", "the run did not end"


def judge(record: list[Entry]) -> tuple[list[Violation], dict[str, object]]:
    """The violations, and what the run has covered."""
    run = Run(record)
    found = [each for check in (routing, loads, prestarts, recovery) for each in check(run)]
    return list(dict.fromkeys(found)), {
        "reloads by rank": Counter(note["rank"] for note in run.of["load_began"] if not note["is_first"]),
        "prestarts": sum(not note["start"] for note in run.of["process_began"]),
        "requests": len(run.of["routed"]),
        "faults by step": Counter(f"{each['at_a']} {each['step']}" for each in run.of["aimed"]),
        "faults by kind": Counter(fault["action"] for fault in run.of["fault"]),
    }
