"""A record, indexed for the checks. It knows the public interface and nothing of Weightline's code."""

import math
import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from tests.support.faults.checks.spans import merged
from tests.support.faults.checks.witnessed import interrupted_faults, witnessed_faults
from tests.support.faults.record import Entry

STAGE = {"queued": 0, "placed": 1, "running": 2, "stopping": 3}
ENDED = 4
# Hosts' clocks differ by less than this. It is applied only between a node's clock and a client's.
CLOCK_ERROR_S = 0.2
# Rot may take this long to come to light.
TRUSTED_FOR_S = 60 + 2
RESTARTS = {"kill", "crash", "wipe", "old_disk", "upgrade"}
UNHEARD = RESTARTS | {"pause", "cut", "cut-in", "cut-out", "stall-disk", "loss", "slow-link"}
DEAD_AFTER_S = 8
# A restarted agent, or a healed link, may take this long to be heard again.
SETTLING_S = 5
# A starved agent may take this long to start.
SLOWEST_START_S = 30
# A start whose answer was lost with the catalog comes to light within this time, once its agent is heard.
UNTOLD_FOR_S = 60
ADOPTION_S = 20
# A load that was served before a restart or a pause is served again within this time.
RETURN_S = 15
UNDEFINED_RUNTIME = "undefined"
TRIED_DEPLOYMENT = "tried"


@dataclass(frozen=True)
class Violation:
    check: str
    evidence: str


@dataclass(frozen=True, slots=True)
class Sighting:
    """A start as a client was shown it, true at some moment from `sent` to `at`."""

    sent: float
    at: float
    source: str
    start: Entry

    @property
    def state(self) -> str:
        return self.start["state"]

    @property
    def stage(self) -> int:
        return STAGE.get(self.state, ENDED)

    def __str__(self) -> str:
        start = self.start
        return (
            f"[{start['id']} {self.state} on {start['machine']}{start['gpus']}, attempt {start['attempt']}, "
            f"reason {start['reason']}, by {self.source} at {self.sent:.2f}..{self.at:.2f}]"
        )


def route(call: Entry) -> str:
    return f"{call['method']} {call['path']}"


def is_flood(start: Entry) -> bool:
    """The starts of floods.py are judged only by their number and their key."""
    return start["runtime"] == UNDEFINED_RUNTIME and not start["deployment"]


def is_mild(fault: Entry) -> bool:
    """Such a link costs a call or a new connection only a second or two, so it excuses no missed limit."""
    return (
        fault.get("round_trip_ms", math.inf) <= 300
        or fault.get("percent", 100) <= 2
        or fault.get("rate", 0) >= 1_000_000
    )


def is_turned_away(call: Entry) -> bool:
    """The caller has to try again. A full catalog's refusal is an answer, though."""
    if call["status"] == 429:
        return call["reply"]["reason"].get("cause") != "catalog_full"
    return call["status"] == 503


def starts_in(call: Entry) -> list[Entry]:
    path = call["path"]
    has_starts = path.startswith(("/v1/starts", "/v1/stops", "/v1/lookups")) or path.endswith("/endpoints")
    if call["status"] != 200 or not has_starts:
        return []
    return [start for start in call["reply"].get("items", [call["reply"]]) if not is_flood(start)]


def ids_named(call: Entry) -> list[str]:
    return call["body"]["ids"] if call["body"] else [call["path"].split("/")[-1]]


def contents(files: list[Entry]) -> dict[str, str]:
    """A manifest in the form in which servers note what they read."""
    return {file["path"]: file["sha256"][:16] for file in files}


def by(entries: list[Entry], field: str) -> dict[str, list[Entry]]:
    groups = defaultdict(list)
    for entry in entries:
        groups[entry[field]].append(entry)
    return groups


class History:
    def __init__(self, entries: list[Entry]) -> None:
        self.of = by(entries, "kind")
        self.exchanges = sorted(self.of["call"] + self.of["client_call"], key=lambda call: call["at"])
        """Raw HTTP calls, and those through the Python client, which tries any controller."""
        self.fault_clock_error_s = CLOCK_ERROR_S if self.of["boot"] else 0
        """On separate machines a fault is noted by its own host's clock, and otherwise by the client's."""
        self.faults = self.of["fault"] + witnessed_faults(self.of["boot"], self.of["pulse"])
        self.faults += interrupted_faults(self.of["fault_began"], self.of["fault"], self.of["boot"])
        self.troubles: dict[str, list[Entry]] = defaultdict(list)
        """Each node's faults, and what an operator did to it."""
        for trouble in sorted(self.faults + self.of["operation"], key=lambda one: one["began"]):
            for node in trouble["nodes"]:
                self.troubles[node].append(trouble)
        self.controllers = {node for node in self.troubles if re.fullmatch(r"c\d+", node)}
        """Those that had any fault."""
        views = self.answers("GET /v1/cluster")
        self.size = min((len(view["reply"]["controllers"]) for view in views), default=1)
        self.launches = by(self.of["launch"], "start")
        self._launches_on = by(self.of["launch"], "machine")
        self.unwell = {one["start"] for one in self.of["unwell"]}
        """The starts whose servers stopped passing their health check."""
        self.reads = by(self.of["read"], "start")
        self.sightings: dict[str, list[Sighting]] = defaultdict(list)
        for call in self.exchanges:
            source = f"{call['controller']} {route(call)}"
            for start in starts_in(call):
                self.sightings[start["id"]].append(Sighting(call["sent"], call["at"], source, start))
        for event in self.of["event"]:
            # A stream may lag, so an event says nothing about how recent it is.
            source = f"{event['controller']} event {event['id']}"
            self.sightings[event["start"]["id"]].append(
                Sighting(-math.inf, event["at"], source, event["start"])
            )
        for sightings in self.sightings.values():
            sightings.sort(key=lambda sighting: sighting.at)
        self.sightings = dict(self.sightings)
        self.unwell |= {start for start in self.sightings if self.server_of(start) in self.unwell}
        posts = sorted(self.calls("POST /v1/starts"), key=lambda call: call["sent"])
        self.requests = by([call | {"key": call["body"]["key"]} for call in posts], "key")
        self.asked_at = {
            start["id"]: tries[0]["sent"]
            for tries in self.requests.values()
            for call in tries
            for start in starts_in(call)
        }
        self.stop_sent: dict[str, float] = {}
        for call in self.calls("DELETE /v1/starts/") + self.calls("POST /v1/stops"):
            for start in ids_named(call):
                self.stop_sent[start] = min(call["sent"], self.stop_sent.get(start, math.inf))
        self.doubtful = set(filter(self._outlived_a_lost_write, self.sightings))
        """The starts for which `restore` or `accept-loss` gave up promise 3."""
        self.certain = {start: seen for start, seen in self.sightings.items() if start not in self.doubtful}

    def server_of(self, start: str) -> str:
        """The id under which its server makes its notes."""
        return self.sightings[start][0].start.get("launched_as") or start

    def _outlived_a_lost_write(self, start: str) -> bool:
        sightings = self.sightings[start]
        born = self.asked_at.get(
            start, sightings[0].at - (0 if sightings[0].start["deployment"] else UNTOLD_FOR_S)
        )
        ended = next((one.at for one in sightings if one.stage == ENDED), math.inf)
        return any(born < loss["reopened"] and loss["began"] < ended for loss in self.of["loss"])

    def may_have_expired(self, start: str, at: float) -> bool:
        """A catalog that has been filled keeps few ended starts. An expired one is never shown again."""
        seen = self.sightings.get(start, [])
        ended = next((one for one in seen if one.stage == ENDED), None)
        if not ended or any(one.sent > at for one in seen):
            return False
        # Under a small quota, the largest request alone pushes out the starts that ended before it.
        pushed_out = bool(self.of["small_quota"]) and any(
            flood["status"] != 413 and flood["sent"] < at and ended.at < flood["at"]
            for flood in self.of["flood"]
        )
        return pushed_out or self.had_trouble(["catalog"], ended.at - SETTLING_S, at)

    def known_from(self, start: str) -> float:
        """When the first call that showed this start was sent, or else its first event came."""
        return min(one.sent if one.sent > 0 else one.at for one in self.sightings[start])

    def may_be_undone(self, acknowledged: float, read: float) -> bool:
        return any(
            loss["began"] < acknowledged < loss["reopened"] and loss["closed"] < read
            for loss in self.of["loss"]
        )

    def calls(self, prefix: str, status: int | None = None) -> list[Entry]:
        return [
            call
            for call in self.exchanges
            if route(call).startswith(prefix) and status in (None, call["status"])
        ]

    def answers(self, exactly: str) -> list[Entry]:
        return [call for call in self.calls(exactly, 200) if route(call) == exactly]

    def suffered(self, node: str, begin: float, end: float, actions: set[str]) -> bool:
        """Whether one of these faults or operator's actions was on the node in between, and was not mild."""
        return any(
            fault["action"] in actions
            and fault["began"] <= end
            and begin <= fault["at"]
            and not is_mild(fault)
            for fault in self.troubles[node]
        )

    def may_be_dead(self, machine: str, begin: float, end: float) -> bool:
        """Whether an operator's word, or a silence that was long enough, may have had it declared dead."""
        if self.suffered(machine, begin - SETTLING_S, end, {"declare-dead"}):
            return True
        faults = filter(self._may_silence, self.troubles[machine])
        lately = any(fault["began"] <= end and begin - SETTLING_S <= fault["at"] for fault in faults)
        return lately and self.may_be_long_silent(machine, begin, end)

    def may_be_long_silent(self, machine: str, begin: float, end: float) -> bool:
        faults = filter(self._may_silence, self.troubles[machine])
        silences = merged((fault["began"], self._heard_by(machine, fault)) for fault in faults)
        return any(since + DEAD_AFTER_S <= min(until, end) and begin <= until for since, until in silences)

    def _may_silence(self, fault: Entry) -> bool:
        """Delay does so only if the agent must connect again, which takes several round trips."""
        if is_mild(fault):
            return False
        if fault["action"] != "delay":
            return fault["action"] in UNHEARD
        return any(
            one["began"] < fault["at"] and fault["began"] < one["at"]
            for node in self.controllers
            for one in self.troubles[node]
        )

    def _heard_by(self, machine: str, fault: Entry) -> float:
        """A starved agent takes long to start, and its next launch shows that it has."""
        settled = fault["at"] + SETTLING_S
        if fault["action"] not in RESTARTS:
            return settled
        launches = (one["at"] for one in self._launches_on[machine] if one["at"] > fault["at"])
        return max(settled, min(next(launches, settled), fault["at"] + SLOWEST_START_S))

    def had_trouble(self, nodes: Iterable[str], begin: float, end: float) -> bool:
        """Whether any fault or operator's action was on one of these nodes in between."""
        troubles = (one for node in nodes for one in self.troubles.get(node, ()))
        return any(one["began"] <= end and begin <= one["at"] for one in troubles)
