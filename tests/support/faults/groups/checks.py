"""Judges the record of a run with groups, by what clients were told and what the servers noted."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from tests.support.faults.groups.parts import copies_of, suffix_for
from tests.support.faults.record import Entry

ENDED = ("stopped", "failed", "lost", "refused")
ON_GPUS = ("queued", "placed", "running", "stopping")
STOP_WITHIN_S = 12.0
"""`stop_grace`, and time for the orders."""
PLACE_WITHIN_S = 60.0
AFTERMATH_S = 2.0
Violation = tuple[str, str]


class Run:
    def __init__(self, record: list[Entry]) -> None:
        self.of: defaultdict[str, list[Entry]] = defaultdict(list)
        for entry in record:
            self.of[entry["kind"]].append(entry)
        self.views = [(entry["at"], entry["at"], entry["start"]) for entry in self.of["event"]]
        """Each form of a start that a client got, with when it was asked for and when it came."""
        self.reads = [
            (call["sent"], call["at"], start)
            for call in self.of["call"]
            if call["status"] == 200 and call["method"] == "GET" and call["path"].startswith("/v1/starts")
            for start in call["reply"].get("items", [call["reply"]])
        ]
        self.views += self.reads
        self.made = [
            c for c in self.of["call"] if (c["method"], c["path"], c["status"]) == ("POST", "/v1/starts", 200)
        ]
        self.views += (
            (call["sent"], call["at"], start) for call in self.made for start in call["reply"]["items"]
        )

    def calm_s(
        self, since: float, until: float, machines: list[str] | None = None, controllers: bool = True
    ) -> float:
        """How much of that time had no fault of a controller or of these machines, nor its aftermath."""
        calm_s = 0.0
        for fault in sorted(self.of["fault"], key=lambda fault: fault["began"]):
            if machines is None or any(
                n in machines if n[0] == "m" else controllers for n in fault["nodes"] or "c"
            ):
                calm_s += max(0.0, min(until, fault["began"]) - since)
                since = max(since, fault["at"] + AFTERMATH_S)
        return calm_s + max(0.0, until - since)

    def was_restored(self, since: float, until: float) -> bool:
        """Whether a restore may have undone what was written in that time."""
        return any(each["began"] < until and since < each["reopened"] for each in self.of["loss"])


def files_by_version(run: Run) -> dict[str, dict[str, str]]:
    return {e["version"]: {file["path"]: file["sha256"] for file in e["files"]} for e in run.of["publish"]}


def launches(run: Run) -> Iterator[Violation]:
    saved = files_by_version(run)
    began_at: dict[str, float] = {}
    for entry in run.of["member_began"]:
        began_at.setdefault(entry["start"], entry["at"])
    for (start, rank), count in Counter((e["start"], e["rank"]) for e in run.of["member_began"]).items():
        if count > 1:
            yield "launched_twice", f"rank {rank} of {start}"
    for sent, _, start in run.reads:
        if start["state"] == "queued" and began_at.get(start["id"], sent) < sent:
            yield "launched_before_all_were_pinned", f"{start['id']} was still queued"
    for seen in run.of["launch_seen"]:
        start = seen["start"]
        for member in start["members"] if start.get("state") in ("placed", "running") else ():
            suffix = suffix_for(saved[start["version"]], len(start["members"]), member["rank"])
            if member["machine"] + suffix not in seen["whole_on"] and not any(
                fault["action"] in ("wipe", "old_disk")
                and member["machine"] in fault["nodes"]
                and fault["began"] < seen["looked_at"]
                and start["created_at"] < fault["at"]
                for fault in run.of["fault"]
            ):
                yield "launched_before_all_were_pinned", f"{start['id']} had no copy on {member['machine']}"


def servers(run: Run) -> Iterator[Violation]:
    saved = files_by_version(run)
    for entry in run.of["member_shares_gpu"]:
        yield "gpu_shared", f"GPU {entry['gpu']} of {entry['machine']}, by {entry['start']}"
    for entry in run.of["member_read"]:
        files = saved[entry["version"]]
        if entry["files"] != copies_of(files)[suffix_for(files, entry["size"], entry["rank"])]:
            yield "wrong_bytes", f"rank {entry['rank']} of {entry['start']}"


def wholeness(run: Run) -> Iterator[Violation]:
    for entry in run.of["forgotten"]:
        if not run.was_restored(entry["since"], entry["at"]):
            yield "start_forgotten", f"{entry['start']}, with no restore"
    broken_at: dict[str, float] = {}
    freed_at: dict[tuple[str, int], float] = {}
    for _, at, start in sorted(run.views, key=lambda view: view[1]):
        states = {member["state"] for member in start["members"]}
        if states and start["state"] in ("queued", "placed", "running") and states != {start["state"]}:
            yield "partial_group_offered", f"{start['id']} is {start['state']}, with {sorted(states)}"
        for member in start["members"]:
            if member["state"] in ENDED or start["state"] in ENDED:
                broken_at.setdefault(start["id"], at)
            if member["state"] in ("stopped", "failed"):
                freed_at.setdefault((start["id"], member["rank"]), at)
    for (start, rank), last in {(e["start"], e["rank"]): e for e in run.of["member_alive"]}.items():
        broken = broken_at.get(start, last["at"])
        if run.was_restored(broken, last["at"]):
            continue
        if run.calm_s(broken, last["at"], [last["machine"]]) > STOP_WITHIN_S:
            yield "partial_group_left", f"rank {rank} of {start} ran {last['at'] - broken:.0f} s longer"
        if freed_at.get((start, rank), last["at"]) < last["at"]:
            yield "freed_while_running", f"rank {rank} of {start}"


def bookings(run: Run) -> Iterator[Violation]:
    """The events of one commit come in the order of their ids, so it is judged as a whole."""
    live: dict[str, Entry] = {}
    stream = sorted(run.of["event"] + run.of["stream_began"], key=lambda entry: entry["at"])
    for entry, following in pairwise(stream):
        if entry["kind"] == "stream_began":
            live.clear()
            continue
        live[entry["start"]["id"]] = entry["start"]
        if entry["start"]["state"] in ENDED:
            del live[entry["start"]["id"]]
        if "id" in following and following["id"].split("-")[:2] != entry["id"].split("-")[:2]:
            holders = (
                m for start in live.values() for m in start["members"] or [start] if m["state"] in ON_GPUS
            )
            for (machine, gpu), count in Counter(
                (m["machine"], g) for m in holders for g in m["gpus"]
            ).items():
                if count > 1:
                    yield "gpu_shared", f"GPU {gpu} of {machine} is booked twice at {entry['id']}"


def waits(run: Run) -> Iterator[Violation]:
    """Two groups can wait for each other only if one holds some machines while it lacks others."""
    partial_since: dict[str, float] = {}
    for sent, at, start in sorted(run.reads, key=lambda read: read[0]):
        booked = {member["machine"] is not None for member in start["members"]}
        if start["state"] != "queued" or len(booked) < 2:
            partial_since.pop(start["id"], None)
        elif run.calm_s(partial_since.setdefault(start["id"], at), sent, []) > 15 + STOP_WITHIN_S:
            yield "holds_and_waits", start["id"]
        if booked and start["state"] == "queued" and run.calm_s(start["created_at"], sent) > PLACE_WITHIN_S:
            yield "never_placed", start["id"]


def answers(run: Run) -> Iterator[Violation]:
    first: dict[str, list[str]] = {}
    for call in run.made:
        key, ids = call["body"]["key"], [start["id"] for start in call["reply"]["items"]]
        if first.get(key, ids) != ids or len(ids) != call["body"]["replicas"]:
            yield "key_broken", key
        if not run.was_restored(call["sent"], call["at"]):
            first.setdefault(key, ids)
    for census in run.of["census"]:
        for missing in {id for ids in first.values() for id in ids}.difference(census["ids"]):
            # A restore drops the starts that its backup has as queued.
            views = [(at, start) for _, at, start in run.views if start["id"] == missing]
            until = min((at for at, start in views if start["state"] != "queued"), default=census["at"])
            if not (views and run.was_restored(views[0][1]["created_at"], until)):
                yield "start_forgotten", missing
    yield from (("no_recovery", goal["goal"]) for goal in run.of["goal"] if not goal["reached"])
    if not run.of["end"]:
        yield "no_recovery", "the run did not end"


def adoptions(run: Run) -> Iterator[Violation]:
    """A restore ends no group whose servers all ran on, on machines that had no fault."""
    last_alive = {(entry["start"], entry["rank"]): entry["at"] for entry in run.of["member_alive"]}
    for _, _, start in run.views:
        if start["members"] and start["state"] == "lost" and "was restored" in start["reason"]["message"]:
            rank = int(start["reason"]["message"].split(":")[0].removeprefix("rank "))
            machine, at = start["members"][rank]["machine"], start["ended_at"]
            is_calm = run.calm_s(at - STOP_WITHIN_S, at, [machine], controllers=False) >= STOP_WITHIN_S - 0.01
            declared = any(
                machine in each["nodes"] and each["began"] < at < each["at"] + 5
                for each in run.of["operation"]
            )
            if last_alive.get((start["id"], rank), 0) > at and is_calm and not declared:
                yield "not_adopted", f"rank {rank} of {start['id']}"


def preempted(run: Run) -> dict[str, Entry]:
    starts = (start for _, _, start in run.views)
    return {start["id"]: start for start in starts if (start["reason"] or {}).get("cause") == "preempted"}


def preemptions(run: Run) -> Iterator[Violation]:
    """By what the clients asked for, and not by what the starts say of themselves."""
    asked = {start["id"]: call["body"] for call in run.made for start in call["reply"]["items"]}
    for name, start in preempted(run).items():
        if loser := asked.get(name):
            winner = asked.get(re.findall(r"gives way to ([^\s,]+)", start["reason"]["message"])[0])
            if not loser.get("preemptible") or (winner and winner.get("priority", 0) <= loser["priority"]):
                yield "preempted_wrongly", name


def judge(record: list[Entry]) -> tuple[list[Violation], dict[str, object]]:
    """The violations, and what the run has covered."""
    run = Run(record)
    found = [
        each
        for check in (launches, servers, wholeness, bookings, waits, answers, adoptions, preemptions)
        for each in check(run)
    ]
    groups = {start["id"]: start for _, _, start in sorted(run.views, key=lambda v: v[1]) if start["members"]}
    return list(dict.fromkeys(found)), {
        "groups": Counter(start["state"] for start in groups.values()),
        "groups that ran": sum(start["running_at"] is not None for start in groups.values()),
        "groups adopted": sum(bool(start["running_at"] and not start["source"]) for start in groups.values()),
        "groups preempted": sum(
            groups[name]["state"] == "stopped" for name in groups.keys() & preempted(run)
        ),
        "launches witnessed": sum(bool(seen["start"].get("members")) for seen in run.of["launch_seen"]),
        "faults by step": Counter(f"{each['at_a']} {each['step']}" for each in run.of["aimed"]),
        "faults by kind": Counter(fault["action"] for fault in run.of["fault"]),
    }
