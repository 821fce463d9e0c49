"""Judges a record of Pods against what a Pod is promised. It shares no code with Weightline."""

import itertools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from fnmatch import fnmatchcase

from tests.support.faults.checks import Verdict, answers, pins
from tests.support.faults.checks.answers import LIMIT_S
from tests.support.faults.checks.history import ADOPTION_S, SETTLING_S, UNHEARD, History, Violation, by
from tests.support.faults.checks.spans import Span, gaps
from tests.support.faults.checks.versions import saved_contents
from tests.support.faults.record import Entry

EVENT_EVERY_S = 5
API_SERVER_AWAY = {"crash_api_server", "pause_api_server"}
TAKEOVER_S = 7


class PodHistory(History):
    """A record, indexed by the UID of each Pod too."""

    def __init__(self, entries: list[Entry]) -> None:
        super().__init__(entries)
        calls = by(self.of["csi"], "method")
        self.publishes, self.unpublishes = calls["NodePublishVolume"], calls["NodeUnpublishVolume"]
        self.publishes_of = by(self.publishes, "uid")
        self.mounts = [call for call in self.publishes if call["status"] == "OK" and not call["repeated"]]
        self.saved = saved_contents(self)
        self.starts_of: dict[str, list[Entry]] = defaultdict(list)
        """Every view that any client had of the Pod's starts."""
        for one in itertools.chain.from_iterable(self.sightings.values()):
            if owner := one.start.get("owner"):
                self.starts_of[owner["uid"]].append(one.start)
        deleting = {one["name"]: one["at"] for one in self.of["pod_deleting"]}
        self.deleted_at = {one["uid"]: deleting.get(one["name"], math.inf) for one in self.of["pod_seen"]}
        for one in self.of["pod_gone"]:
            self.deleted_at[one["uid"]] = min(one["at"], self.deleted_at.get(one["uid"], math.inf))

    def is_allowed(self, call: Entry) -> bool:
        """Whether the namespace may mount all the versions of the Pod that made this call."""
        patterns = self.of["allowed"][0]["namespaces"].get(call["namespace"], [])
        return all(any(fnmatchcase(version, each) for each in patterns) for version in self.versions(call))

    def versions(self, call: Entry) -> set[str]:
        return {one["version"] for one in self.publishes_of[call["uid"]]}

    def spans(self, node: str, actions: set[str], settling_s: float = 0) -> list[Span]:
        faults = (one for one in self.troubles[node] if one["action"] in actions)
        return [(one["began"], one["at"] + settling_s) for one in faults]

    def lost_writes(self, begin: float, end: float) -> bool:
        return any(loss["began"] < end and begin < loss["reopened"] for loss in self.of["loss"])

    def asked_from(self, mount: Entry) -> float:
        """When the call that made this mount was sent. It may have been one whose answer was lost."""
        earlier = (one for one in self.publishes_of[mount["uid"]] if one["target"] == mount["target"])
        calls = [one for one in earlier if one["at"] <= mount["at"] and one["status"] != "UNAVAILABLE"]
        return calls[-2:][0]["sent"] if calls[-2:][0]["status"] != "OK" else mount["sent"]


def wrong_bytes(history: PodHistory) -> Iterator[Violation]:
    """Only the suite's own damage, done on that node after the container was asked for, may be seen."""
    damage, mounts = by(history.of["damage"], "digest"), by(history.mounts, "target")
    for target, reads in by(history.of["pod_read"], "target").items():
        before: dict[float, Entry] = {}
        for read in reads:
            mount = [one for one in mounts[target] if one["at"] <= read["began"]][-1]
            right, last = history.saved.get(mount["version"], {}), before.get(mount["at"])
            asked_at = max(history.asked_from(mount), read["asked_at"])
            wrong = {
                path: digest
                for path in right.keys() | read["files"].keys()
                if (digest := read["files"].get(path)) != right.get(path)
                and not any(
                    one["machine"] == mount["node"] and one["at"] >= asked_at for one in damage[digest]
                )
            }
            repaired = last and any(
                last["files"].get(p) != d == read["files"].get(p) for p, d in right.items()
            )
            if wrong or repaired:
                check = "pinned_copy_changed" if last else "wrong_bytes"
                yield Violation(check, f"{mount} gave {wrong or 'a repaired file'} at {read['began']:.2f}")
                break
            before[mount["at"]] = read
        if any(read["writable"] for read in reads):
            yield Violation("mount_writable", target)


def unchecked_container(history: PodHistory) -> Iterator[Violation]:
    """No container is created wholly within a time in which its node has no driver."""
    for attempt in (one for one in history.of["container"] if one["ran"]):
        for gone in history.of["driver_gone"]:
            if (
                gone["node"] == attempt["node"]
                and gone["began"] < attempt["sent"] < attempt["at"] < gone["at"]
            ):
                yield Violation("unchecked_container", str(attempt))


def mount_not_allowed(history: PodHistory) -> Iterator[Violation]:
    for call in history.publishes:
        if (call["status"] == "OK" or call["bound"]) and not history.is_allowed(call):
            yield Violation("mount_not_allowed", str(call))


def mount_without_placement(history: PodHistory) -> Iterator[Violation]:
    """One start, on that node and with all the Pod's versions, was placed before each mount."""
    for mount in history.mounts:
        placed = any(
            start["machine"] == mount["node"]
            and (start["placed_at"] or math.inf) <= mount["at"]
            and {start["version"], *start["with"].values()} >= history.versions(mount)
            for start in history.starts_of[mount["uid"]]
        )
        # `placed_at` is the leader's clock, which the faults of this suite leave alone.
        if not placed and not history.lost_writes(history.publishes_of[mount["uid"]][0]["sent"], mount["at"]):
            yield Violation("mount_without_placement", str(mount))


def pinned_twice(history: PodHistory) -> Iterator[Violation]:
    for call in history.answers("GET /v1/starts?state=live"):
        counts = Counter(start["owner"]["uid"] for start in call["reply"]["items"] if start.get("owner"))
        for uid in (uid for uid, count in counts.items() if count > 1):
            yield Violation("pinned_twice", f"Pod {uid} has two live starts at {call['at']:.2f}")


def running_unpinned(history: PodHistory) -> Iterator[Violation]:
    """From its mount until its first Unpublish, every list of live starts has one of the Pod's."""
    lists = history.answers("GET /v1/starts?state=live")
    owners = [{(one.get("owner") or {}).get("uid") for one in call["reply"]["items"]} for call in lists]
    unpublishes = by(history.unpublishes, "uid")
    for mounted in history.of["pod_mounted"]:
        uid, node = mounted["uid"], mounted["node"]
        until = min((call["sent"] for call in unpublishes[uid]), default=math.inf)
        for call, uids in zip(lists, owners, strict=True):
            if uid in uids or not (mounted["at"] < call["sent"] and call["at"] < until):
                continue
            # Adoption follows once the node has been heard again.
            recently = call["sent"] - ADOPTION_S, call["at"]
            if not (
                history.suffered(node, mounted["began"], call["at"], {"reboot"})
                or (
                    _lost_pin_file(history, mounted, call["at"])
                    and _driver_cannot_help(history, mounted, recently)
                )
                or history.may_be_dead(node, *recently)
                or history.lost_writes(*recently)
            ):
                yield Violation("running_unpinned", f"{mounted} has no live start at {call['sent']:.2f}")
                break


def _driver_cannot_help(history: PodHistory, mounted: Entry, recently: Span) -> bool:
    """It stands in for a lost pin file, unless it has had no chance yet."""
    delays = UNHEARD | {"lose_pin_files", "pause_driver", "crash_driver"}
    return history.suffered(mounted["node"], *recently, delays)


def _lost_pin_file(history: PodHistory, mounted: Entry, at: float) -> bool:
    node = mounted["node"]
    if history.suffered(node, mounted["began"], at, {"lose_pin_files"}):
        return True
    full = history.suffered(node, mounted["began"], mounted["at"], {"full_disk"})
    return full and history.suffered(node, mounted["began"], at, {"kill", "crash"})


def bad_status(history: PodHistory) -> Iterator[Violation]:
    """A refusal is true, and leaves no mount. A running Pod's repeated Publish never fails."""
    for call in history.publishes + history.unpublishes:
        away = history.suffered(call["node"], call["sent"], call["at"], {"crash_driver", "reboot"})
        if call["status"] == "OK":
            right = call["bound"] == (call["method"] == "NodePublishVolume") or away
        elif call["status"] == "ABORTED":
            right = not (call["bound"] or call["repeated"]) and _is_true(history, call)
        else:
            hurried = call["method"] == "NodePublishVolume" and not call["repeated"]
            right = away or (hurried and call["status"] in ("DEADLINE_EXCEEDED", "CANCELLED"))
        if not right:
            yield Violation("bad_status", str(call))


def _is_true(history: PodHistory, refusal: Entry) -> bool:
    match re.findall(r"\[(\w+)\]$", refusal["message"]):
        case ["forbidden"]:
            return not history.is_allowed(refusal) and "allowedVersions" in refusal["message"]
        case ["unknown_version"]:
            return history.is_allowed(refusal) and not history.versions(refusal) <= history.saved.keys()
        case ["disk_error"] if "found damaged" in refusal["message"]:
            # Its other volumes were mounted in time, so the Pod stands in the way of the repair.
            # Damage from before it asked for them would have been repaired first.
            calls = history.publishes_of[refusal["uid"]]
            mounted = any(one["bound"] and one["sent"] < refusal["at"] for one in calls)
            asked_at = min(one["sent"] for one in calls)
            return mounted and any(
                one["machine"] == refusal["node"]
                and asked_at <= one["at"] < refusal["at"]
                and history.versions(refusal).intersection(one["copies"])
                for one in history.of["damage"]
            )
        case ["not_found"]:
            # The watch that shows an eviction may lag behind the driver's own read.
            return history.deleted_at[refusal["uid"]] < refusal["at"] + 1
    return False


def silences(history: PodHistory) -> Iterator[tuple[float, str]]:
    """How long each Pod on a node went with no new event. The kubelet makes one of each failed call."""
    events, mounted = by(history.of["pod_event"], "uid"), by(history.of["pod_mounted"], "uid")
    for wait in history.of["pod_waits"]:
        uid, node = wait["uid"], wait["node"]
        end = min([history.deleted_at[uid], *(one["at"] for one in mounted[uid] if one["at"] > wait["at"])])
        if end == math.inf or end < wait["at"]:
            continue
        signs = [(one["at"], one["at"]) for one in events[uid] + history.publishes_of[uid]]
        signs += history.spans(node, {"pause_driver", "reboot"})
        signs += history.spans("kubernetes", API_SERVER_AWAY, SETTLING_S)
        yield max(gaps(wait["at"], end, signs)), str(wait)


def silent_pod(history: PodHistory) -> Iterator[Violation]:
    for seconds, wait in silences(history):
        if seconds > LIMIT_S:
            yield Violation("silent_pod", f"no event for {seconds:.1f} s: {wait}")
    for uid, events in by(history.of["pod_event"], "uid").items():
        for (kind, message), same in itertools.groupby(events, lambda one: (one["type"], one["message"])):
            times, node = [one["at"] for one in same], history.publishes_of[uid][:1]
            breaks = history.spans("kubernetes", API_SERVER_AWAY, SETTLING_S)
            breaks += history.spans(node[0]["node"], UNHEARD | {"pause_driver"}) if node else []
            if kind == "Normal" and max(gaps(times[0], times[-1], breaks)) > LIMIT_S + EVENT_EVERY_S / 2:
                yield Violation("silent_pod", f"{uid} showed only `{message}` from {times[0]:.2f} on")


def silent_gate(history: PodHistory) -> Iterator[Violation]:
    breaks = history.spans("kubernetes", API_SERVER_AWAY | {"crash_gate", "pause_gate"}, TAKEOVER_S)
    for uid, views in by(history.of["pod_seen"], "uid").items():
        told = [one["at"] for one in views if one["condition"] or not one["gated"]]
        if max(gaps(views[0]["at"], min([*told, history.deleted_at[uid]]), breaks)) > LIMIT_S:
            yield Violation("silent_gate", f"no condition on {views[0]}")


def server_on_node(history: PodHistory) -> Iterator[Violation]:
    for sightings in history.sightings.values():
        for one in [one for one in sightings if one.start["machine"] and not one.start.get("owner")][:1]:
            yield Violation("server_on_node", str(one))


CHECKS = [
    *(wrong_bytes, mount_not_allowed, mount_without_placement, pinned_twice, running_unpinned),
    *(unchecked_container, bad_status, silent_pod, silent_gate, server_on_node, pins.disk_over_cap),
    *(answers.slow_answer, answers.bad_answer, answers.no_reason, answers.no_convergence),
]


def judge(entries: list[Entry]) -> Verdict:
    history = PodHistory(entries)
    return Verdict([violation for check in CHECKS for violation in check(history)], _coverage(history))


def _coverage(history: PodHistory) -> Entry:
    """What the run exercised, so that a pass can be told from a run in which nothing happened."""
    last = [sightings[-1] for sightings in history.sightings.values()]
    ends = Counter(f"{one.state} {(one.start['reason'] or {}).get('code', '')}".strip() for one in last)
    unpublished = {call["target"]: call["at"] for call in history.unpublishes if call["status"] == "OK"}
    reads = history.of["pod_read"]
    return {
        "faults": len(history.faults),
        "faults by kind": Counter(f"{fault['nodes'][0][0]}:{fault['action']}" for fault in history.faults),
        "operator's actions": Counter(one["action"] for one in history.of["operation"]),
        "procedures": Counter(one["name"] for one in history.of["procedure"]),
        "pods": len(history.deleted_at),
        "pods mounted": len(history.of["pod_mounted"]),
        "containers that ran": sum(one["ran"] for one in history.of["container"]),
        "containers that did not": sum(not one["ran"] for one in history.of["container"]),
        "reads": len(reads),
        "reads after Unpublish": sum(
            one["began"] > unpublished.get(one["target"], math.inf) for one in reads
        ),
        "repeated calls": sum(call["repeated"] for call in history.publishes),
        "Publish calls by status": Counter(call["status"] for call in history.publishes),
        "starts by end": dict(ends.most_common()),
        "starts that fetched": sum(bool(one.start["fetched"]) for one in last),
        "events": len(history.of["pod_event"]),
        "longest silence, s": round(max((one[0] for one in silences(history)), default=0), 1),
        "longest stall of the client itself, s": round(
            max((stall["seconds"] for stall in history.of["stall"]), default=0), 1
        ),
    }
