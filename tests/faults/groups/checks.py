"""Judges the record of a run with groups, by what clients were told and what the servers noted."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from tests.faults.record import Entry

ENDED = ("stopped", "failed", "lost", "refused")
ON_GPUS = ("queued", "placed", "running", "stopping")
STOP_WITHIN_S = 12.0
"""`stop_grace`, and time for the orders."""
PLACE_WITHIN_S = 60.0
AFTERMATH_S = 10.0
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
        self.restores = [fault for fault in self.of["fault"] if fault["action"] == "restore"]

    def calm_s(self, since: float, until: float, machines: list[str] | None = None) -> float:
        """How much of that time had no fault of a controller or of these machines, nor its aftermath."""
        calm_s = 0.0
        for fault in sorted(self.of["fault"], key=lambda fault: fault["began"]):
            if machines is None or not all(n[0] == "m" and n not in machines for n in fault["nodes"] or "c"):
                calm_s += max(0.0, min(until, fault["began"]) - since)
                since = max(since, fault["at"] + AFTERMATH_S / 5)
        return calm_s + max(0.0, until - since)

    def was_restored(self, since: float, until: float) -> bool:
        return any(each["began"] < until and since < each["at"] + AFTERMATH_S for each in self.restores)


def launches(run: Run) -> Iterator[Violation]:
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
            if member["machine"] not in seen["whole_on"] and not any(
                fault["action"] in ("wipe", "old_disk")
                and member["machine"] in fault["nodes"]
                and fault["began"] < seen["looked_at"]
                and start["created_at"] < fault["at"]
                for fault in run.of["fault"]
            ):
                yield "launched_before_all_were_pinned", f"{start['id']} had no copy on {member['machine']}"


def servers(run: Run) -> Iterator[Violation]:
    saved = {e["version"]: {file["path"]: file["sha256"] for file in e["files"]} for e in run.of["publish"]}
    for entry in run.of["member_shares_gpu"]:
        yield "gpu_shared", f"GPU {entry['gpu']} of {entry['machine']}, by {entry['start']}"
    for entry in run.of["member_read"]:
        if entry["files"] != saved[entry["version"]]:
            yield "wrong_bytes", f"rank {entry['rank']} of {entry['start']}"
    for entry in run.of["member_met"]:
        # One that was killed as it connected has said nothing.
        if not set(entry["peers"]) <= {"", *(f"{entry['start']} {r}" for r in range(1, entry["size"]))}:
            yield "met_a_stranger", f"{entry['start']} met {entry['peers']}"


def wholeness(run: Run) -> Iterator[Violation]:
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
    for call in run.of["call"]:
        if (call["method"], call["path"], call["status"]) == ("POST", "/v1/starts", 200):
            ids = [start["id"] for start in call["reply"]["items"]]
            is_changed = first.setdefault(call["body"]["key"], ids) != ids and not run.restores
            if is_changed or len(ids) != call["body"]["replicas"]:
                yield "key_broken", call["body"]["key"]
    for census in () if run.restores else run.of["census"]:
        for missing in {id for ids in first.values() for id in ids}.difference(census["ids"]):
            yield "start_forgotten", missing
    yield from (("no_recovery", goal["goal"]) for goal in run.of["goal"] if not goal["reached"])
    if not run.of["end"]:
        yield "no_recovery", "the run did not end"


def judge(record: list[Entry]) -> tuple[list[Violation], dict[str, object]]:
    """The violations, and what the run has covered."""
    run = Run(record)
    found = [
        each for check in (launches, servers, wholeness, bookings, waits, answers) for each in check(run)
    ]
    groups = {start["id"]: start for _, _, start in sorted(run.views, key=lambda v: v[1]) if start["members"]}
    return list(dict.fromkeys(found)), {
        "groups": Counter(start["state"] for start in groups.values()),
        "groups that ran": sum(start["running_at"] is not None for start in groups.values()),
        "launches witnessed": sum(bool(seen["start"].get("members")) for seen in run.of["launch_seen"]),
        "faults by step": Counter(f"{each['at_a']} {each['step']}" for each in run.of["aimed"]),
        "faults by kind": Counter(fault["action"] for fault in run.of["fault"]),
    }
