"""Promise 1: servers run only on a pinned, verified copy, which does not change under them."""

import itertools
from collections.abc import Iterator

from tests.support.faults.checks.history import (
    CLOCK_ERROR_S,
    SETTLING_S,
    TRUSTED_FOR_S,
    History,
    Sighting,
    Violation,
    by,
)
from tests.support.faults.checks.spans import gaps
from tests.support.faults.checks.versions import saved_contents
from tests.support.faults.record import Entry

# From the agent's last check until the server notes its launch.
LAUNCH_TAKES_S = 2


def wrong_bytes(history: History) -> Iterator[Violation]:
    saved = saved_contents(history)
    damage = by(history.of["damage"], "digest")
    for start, reads in history.reads.items():
        first, *restarts = history.launches[start]
        right = saved.get(first["version"], {})
        for read in reads:
            launch = [first, *(one for one in restarts if one["at"] <= read["began"])][-1]
            wrong = {
                path: digest
                for path in right.keys() | read["files"].keys()
                if (digest := read["files"].get(path)) != right.get(path)
                and not any(_could_not_be_known(history, launch, one) for one in damage[digest])
            }
            if wrong:
                check = "wrong_bytes" if read is reads[0] else "pinned_copy_changed"
                planted = [one for digest in wrong.values() for one in damage[digest]]
                yield Violation(check, f"{launch} read {wrong} at {read['began']:.2f}; planted: {planted}")
                break


def repaired_under_server(history: History) -> Iterator[Violation]:
    """Even a damaged file is left as it is while a server has it."""
    saved = saved_contents(history)
    for start, reads in history.reads.items():
        right = saved.get(history.launches[start][0]["version"], {})
        for before, after in itertools.pairwise(reads):
            if any(
                before["files"].get(path) != good == after["files"].get(path) for path, good in right.items()
            ):
                yield Violation("pinned_copy_changed", f"{before}, and then {after}")
                break


def _could_not_be_known(history: History, launch: Entry, damage: Entry) -> bool:
    """The suite's own damage on this very machine, done too late for the agent's check to see it."""
    if damage["machine"] != launch["machine"]:
        return False
    queued = [one for one in history.sightings.get(launch["start"], []) if one.state == "queued"]
    # A deployment's replica may be seen only in events, which can lag.
    checked_after = max((one.sent for one in queued if one.sent > 0), default=launch["at"] - 2)
    troubles = history.troubles[launch["machine"]]
    held_up = [(one["began"], one["at"]) for one in troubles if one["action"] not in ("flip", "lie")]
    held_up += [(stall["at"] - stall["seconds"], stall["at"]) for stall in history.of["stall"]]
    return damage["at"] >= checked_after and sum(gaps(damage["at"], launch["at"], held_up)) <= SETTLING_S


def saw_other_copy(history: History) -> Iterator[Violation]:
    for snoop in history.of["snoop"]:
        if snoop["found"]:
            yield Violation("saw_other_copy", str(snoop))


def launch_without_placement(history: History) -> Iterator[Violation]:
    """A server ran where, and on the GPUs that, the catalog placed it, and only after that decision."""
    for start, (launch, *_) in history.launches.items():
        sightings = history.sightings.get(start, [])
        if not sightings and history.of["census"]:
            yield Violation("launch_without_placement", f"no client ever saw {launch}")
        for sighting in sightings:
            seen = sighting.start
            if sighting.sent > launch["at"] + CLOCK_ERROR_S and (
                seen["placed_at"] is None
                or any(seen[key] != launch[key] for key in ("machine", "gpus", "version"))
            ):
                yield Violation("launch_without_placement", f"{launch}, but later {sighting}")
                break


def running_without_server(history: History) -> Iterator[Violation]:
    for start, sightings in history.sightings.items():
        running = next((one for one in sightings if one.state == "running"), None)
        reads = history.reads.get(history.server_of(start))
        if running and running.start["runtime"] == "pin":
            continue
        if running and (not reads or reads[0]["at"] > running.at + CLOCK_ERROR_S):
            yield Violation("running_without_server", f"{running}, before any server had read its files")


def running_unpinned(history: History) -> Iterator[Violation]:
    """A list of copies has a pin for each start that was running both before and after it."""
    lists = history.answers("GET /v1/copies")
    pins = [
        {(copy["machine"], pin) for copy in one["reply"]["items"] for pin in copy["pins"]} for one in lists
    ]
    for start, sightings in history.certain.items():
        running = [one for one in sightings if one.state == "running"]
        if len(running) < 2:
            continue
        begin, end, machine = running[0].at, max(one.sent for one in running), running[0].start["machine"]
        for call, pinned in zip(lists, pins, strict=True):
            missing = begin < call["sent"] and call["at"] < end and (machine, start) not in pinned
            if missing and not (
                history.suffered(machine, begin, call["at"], {"wipe", "old_disk", "kill"})
                or _may_be_damaged(history, running[0], call["at"])
            ):
                yield Violation("running_unpinned", f"{running[0]} has no pin at {call['sent']:.2f}")
                break


def _may_be_damaged(history: History, running: Sighting, at: float) -> bool:
    """Its machine had damage, and its server's next read does not show that this copy was spared."""
    reads = history.reads.get(server := history.server_of(running.start["id"]), [])
    later = [read for read in reads if read["began"] > at + CLOCK_ERROR_S]
    if later and later[0].get("private"):
        # Its server reads a private copy, so only the suite's own note shows whether this one was hit.
        return any(
            one["machine"] == running.start["machine"]
            and running.start["version"] in one.get("copies", ())
            and history.launches[server][0]["at"] - LAUNCH_TAKES_S < one["at"] < at + CLOCK_ERROR_S
            for one in history.of["damage"]
        )
    if later and not any(one["digest"] in later[0]["files"].values() for one in history.of["damage"]):
        return False
    return history.suffered(running.start["machine"], running.at - TRUSTED_FOR_S, at, {"flip", "lie"})


def freed_while_alive(history: History) -> Iterator[Violation]:
    """Only `lost` may be said of a start whose server still runs."""
    for start, sightings in history.sightings.items():
        reads = history.reads.get(history.server_of(start))
        ended = next((one for one in sightings if one.state in ("stopped", "failed")), None)
        if ended and reads and reads[-1]["began"] > ended.at + CLOCK_ERROR_S:
            yield Violation("freed_while_alive", f"{ended}, but its server read at {reads[-1]['began']:.2f}")


def disk_over_cap(history: History) -> Iterator[Violation]:
    for sample in history.of["disks"]:
        if max(sample["used"].values()) > sample["cap"]:
            yield Violation("disk_over_cap", str(sample))
    for call in history.answers("GET /v1/machines"):
        for machine in call["reply"]["items"]:
            if machine["used_bytes"] > machine["disk_bytes"]:
                yield Violation("disk_over_cap", f"{machine} at {call['at']:.2f}")


CHECKS = [
    wrong_bytes,
    repaired_under_server,
    saw_other_copy,
    launch_without_placement,
    running_without_server,
    running_unpinned,
    freed_while_alive,
    disk_over_cap,
]
