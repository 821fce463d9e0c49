"""Judges a record against the promises. It shares no code with Weightline."""

import json
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass

from tests.support.faults.checks import (
    answers,
    bystanders,
    canaries,
    delays,
    endings,
    notices,
    operations,
    pins,
    placements,
    preemption,
    serving,
    slowness,
    storms,
    versions,
)
from tests.support.faults.checks.history import History, Violation
from tests.support.faults.record import Entry

PARTS = (
    pins,
    versions,
    placements,
    endings,
    answers,
    delays,
    slowness,
    serving,
    canaries,
    preemption,
    notices,
    operations,
    bystanders,
    storms,
)
CHECKS = [check for part in PARTS for check in part.CHECKS]
EXAMPLES = 3


@dataclass(frozen=True)
class Verdict:
    violations: list[Violation]
    coverage: Entry

    def __str__(self) -> str:
        lines = [f"{name}: {json.dumps(value)}" for name, value in self.coverage.items()]
        found = defaultdict(list)
        for violation in self.violations:
            found[violation.check].append(violation.evidence)
        for check, evidence in found.items():
            lines += [
                f"VIOLATION {check} ({len(evidence)})",
                *(f"  {one[:900]}" for one in evidence[:EXAMPLES]),
            ]
        return "\n".join([*lines, f"violations: {len(self.violations)}"])


def judge(entries: list[Entry]) -> Verdict:
    history = History(entries)
    return Verdict([violation for check in CHECKS for violation in check(history)], _coverage(history))


def _coverage(history: History) -> Entry:
    """What the run exercised, so that a pass can be told from a run in which nothing happened."""
    last = [sightings[-1] for sightings in history.sightings.values()]
    ends = Counter(f"{one.state} {(one.start['reason'] or {}).get('code', '')}".strip() for one in last)
    fill = [
        machine["used_bytes"] / machine["disk_bytes"]
        for call in history.answers("GET /v1/machines")
        for machine in call["reply"]["items"]
    ]
    stalls = [stall["seconds"] for stall in history.of["stall"]]
    outages = [seconds for seconds, _ in delays.outages_with_majority(history)]
    beside_slow = [seconds for seconds, *_ in slowness.waits_beside_slow_minority(history)]
    returns = [seconds for seconds, _ in slowness.returns(history)]
    recoveries = [goal["at"] - goal["began"] for goal in history.of["goal"]]
    return {
        "faults": len(history.faults),
        "faults by kind": Counter(f"{fault['nodes'][0][0]}:{fault['action']}" for fault in history.faults),
        "faults on a machine that was fetching": _faults_in_fetches(history),
        "procedures": Counter(one["name"] for one in history.of["procedure"]),
        "starts": len(last),
        "starts in doubt after a loss": len(history.doubtful),
        "servers adopted after a loss": sum(len(one["adopted"]) for one in history.of["adoption"]),
        "servers": len(history.launches),
        "servers that began before the write-back": sum(
            bool(reads[0].get("private")) for reads in history.reads.values() if reads
        ),
        "runs of several chunks from peers": len(history.of["long_run"]),
        "servers that snooped": len(history.of["snoop"]),
        "servers adopted after a death": sum(history.server_of(one) != one for one in history.sightings),
        "restarts with no catalog": len(history.of["launch"]) - len(history.launches),
        "servers that fell ill": len(history.of["unwell"]),
        "stuck rolls, by whether the count was seen kept": Counter(
            one["kept"] for one in history.of["stuck_roll"]
        ),
        "moves of a canary's deployment that settled": Counter(
            one["move"] for one in history.of["move"] if one["settled"]
        ),
        "starts that gave way": preemption.coverage(history),
        "reads": len(history.of["read"]),
        "starts by end": dict(ends.most_common()),
        "starts that fetched": sum(bool(one.start["fetched"]) for one in last),
        "starts that moved": sum(one.start["attempt"] > 1 for one in last),
        "median disk fill": round(statistics.median(fill or [0]), 2),
        "versions": len(versions.saved_contents(history)),
        "calls through the Python client": len(history.of["client_call"]),
        "calls by status": Counter(str(call["status"]) for call in history.of["call"]),
        "longest silence, s": round(max((one[0] for one in answers.silences(history)), default=0), 1),
        "longest outage with a majority, s": round(max(outages, default=0), 1),
        "calls timed beside a slow minority": len(beside_slow),
        "longest wait beside a slow minority, s": round(max(beside_slow, default=0), 1),
        "longest wait of a Python client after a fault, s": round(max(returns, default=0), 1),
        "longest crawl of a fetch, s": round(max((one[0] for one in slowness.crawls(history)), default=0), 1),
        "reopenings, s": [round(seconds, 1) for seconds in slowness.reopenings(history)],
        "longest stall of the client itself, s": round(max(stalls, default=0), 1),
        "longest recovery, s": round(max(recoveries, default=0), 1),
    }


def _faults_in_fetches(history: History) -> int:
    fetching = {
        (one.start["machine"], int(one.at))
        for sightings in history.sightings.values()
        for one in sightings
        if one.state == "queued" and (one.start["progress"] or {}).get("phase") == "fetching"
    }
    return sum((fault["nodes"][0], int(fault["began"])) in fetching for fault in history.faults)
