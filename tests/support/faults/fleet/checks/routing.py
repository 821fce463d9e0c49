"""What a router is told is so, and stays so for a whole drain."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from tests.support.faults.checks.history import SETTLING_S, Violation, by
from tests.support.faults.checks.serving import SILENCE_SHOWN_S, SILENCING
from tests.support.faults.fleet.checks.index import FleetRecord, Site, machines_of, seats, server_of
from tests.support.faults.fleet.checks.servers import launches
from tests.support.faults.record import Entry
from tests.support.faults.reloads.checks import CLOCKS_S
from tests.support.faults.reloads.load import DRAIN_S

RESTART_S = 10
MOST_RESTARTS = 5


def _attached_spans(record: FleetRecord) -> dict[tuple[str, int, str, str], list[list[float]]]:
    """By server, rank, name and version. One that is restarted has lost what the one before it had."""
    spans, open_spans = defaultdict(list), defaultdict(dict)
    notes = record.of["attach_ended"] + record.of["detached"] + launches(record)
    for note in sorted(notes, key=lambda note: note["at"]):
        loaded = open_spans[note["start"], note["rank"]]
        if note["kind"] == "attach_ended":
            loaded[note["name"]] = [note["at"], math.inf]
            spans[note["start"], note["rank"], note["name"], note["version"]].append(loaded[note["name"]])
        else:
            for name in loaded.keys() & ([note["name"]] if "name" in note else loaded):
                loaded.pop(name)[1] = note["at"]
    return spans


def _offered(start: Entry) -> dict[str, str]:
    """The version under each name for which it should get requests."""
    shown = start["attachments"].items() if start["state"] == "running" and not start["reason"] else ()
    return {name: one["version"] for name, one in shown if one["state"] == "attached"}


def _is_lone_change(site: Site, start: Entry, name: str, at: float) -> bool:
    """A name changes its version with no drain if no other replica could take its requests."""
    path = f"/v1/deployments/{start['deployment']}/attachments/{name}"
    asked = {
        call["key"]: call["body"]["version"] for call in site.here.calls(f"PUT {path}") if call["sent"] < at
    }
    *_, last = (one.start for one in site.here.sightings[start["id"]] if one.at < at or one.start is start)
    if last["state"] != "running" or last["reason"]:
        return False  # It had left the endpoints, so its drain would have cost nothing.
    for sightings in site.here.sightings.values():
        near = [one for one in sightings if abs(one.at - at) < DRAIN_S]
        if (
            near
            and near[0].at < at < near[-1].sent
            and all(
                one.start["deployment"] == start["deployment"] and name in _offered(one.start) for one in near
            )
        ):
            return False
    return bool({*list(asked.values())[-2:]} - {_offered(start)[name]})


def attachments(record: FleetRecord) -> Iterator[Violation]:
    spans = _attached_spans(record)
    for site in record.sites.values():
        for one in site.reads():
            start, drained_at = one.start, one.sent + DRAIN_S - CLOCKS_S
            for (name, version), seat in itertools.product(_offered(start).items(), seats(start)):
                had = spans[server_of(start), seat["rank"], name, version]
                until = max((end for began, end in had if began <= one.at), default=-math.inf)
                what = f"rank {seat['rank']} of {start['id']} had {name}={version} until {until:.2f}"
                if until < one.sent:
                    yield Violation("attached_but_not_loaded", what)
                elif (
                    start["deployment"]
                    and until < drained_at
                    and not _is_lone_change(site, start, name, until)
                ):
                    yield Violation("detached_without_drain", what)


def lists_of_endpoints(record: FleetRecord) -> Iterator[Violation]:
    terminated = by(record.of["sigterm"], "start")
    for site in record.sites.values():
        for call in site.here.calls("GET /v1/deployments/", 200):
            for start in call["reply"]["items"] if call["path"].endswith("/endpoints") else ():
                attached = start["attachments"].get(call["attached"], {}).get("state") == "attached"
                if start["state"] != "running" or start["reason"] or attached != bool(call["attached"]):
                    yield Violation("wrongly_listed", f"{start['id']} at {call['sent']:.2f}")
                for note in terminated[server_of(start)][:1]:
                    is_broken = start["members"] and (
                        record.deaths[server_of(start)]
                        or record.had_trouble(start, note["at"] - SETTLING_S, note["at"])
                    )
                    if note["at"] < call["sent"] + DRAIN_S - CLOCKS_S and not is_broken:
                        yield Violation("stopped_without_drain", str(note))


def silent_offered(record: FleetRecord) -> Iterator[Violation]:
    for site in record.sites.values():
        silences = [
            fault for fault in site.here.faults if fault["action"] in SILENCING and "mending" in fault
        ]
        for one in (one for one in site.reads() if one.state == "running" and not one.start["reason"]):
            for fault in silences:
                if (
                    fault["in_effect"] + SILENCE_SHOWN_S < one.sent < one.at < fault["mending"]
                    and set(fault["nodes"]) & set(machines_of(one.start))
                    and not site.here.had_trouble(
                        site.about["controllers"], one.sent - SILENCE_SHOWN_S - SETTLING_S, one.at
                    )
                ):
                    yield Violation("silent_offered", f"{one.start['id']} in {fault}")


def due_restarts(record: FleetRecord) -> Iterator[tuple[str, bool]]:
    """Each replica that crashed with no catalog and had to come back, and whether it did."""
    runs = by(launches(record), "start")
    for outage in record.of["no_catalog"]:
        site = record.sites[outage["site"]]
        for id in outage["starts"]:
            seen = [one.start for one in site.here.sightings[id] if outage["asked"] < one.at < outage["at"]]
            start = seen[0]
            if (
                start["deployment"]
                and not (
                    start["members"] or start["runtime"] == "prestarted" or start["machine"] in outage["old"]
                )
                and all(
                    one["state"] == "running" and not (one["reason"] or one["next_version"]) for one in seen
                )
                and not any(one["attachments"] for one in seen)
                and not record.had_trouble(start, outage["asked"] - SETTLING_S, outage["at"])
            ):
                for death in (one for one in record.deaths[server_of(start)][:MOST_RESTARTS]):
                    if outage["asked"] < death["at"] < outage["at"]:
                        yield (
                            id,
                            any(0 < run["at"] - death["at"] < RESTART_S for run in runs[server_of(start)]),
                        )


def not_restarted(record: FleetRecord) -> Iterator[Violation]:
    return (Violation("not_restarted", id) for id, is_back in due_restarts(record) if not is_back)


def restarted_without_attachments(record: FleetRecord) -> Iterator[Violation]:
    """Routers would send the new server requests for what only the old one had."""
    runs, spans = by(launches(record), "start"), _attached_spans(record)
    for outage in record.of["no_catalog"]:
        sightings = record.sites[outage["site"]].here.sightings
        for id in outage["starts"]:
            start = next(one.start for one in sightings[id] if one.at > outage["asked"])
            ends = {end for each in _offered(start).items() for _, end in spans[server_of(start), 0, *each]}
            again = (
                run["at"] for run in runs[server_of(start)] if outage["asked"] < run["at"] < outage["at"]
            )
            if start["machine"] not in outage["old"] and not ends.isdisjoint(again):
                yield Violation("restarted_without_attachments", id)


def deadline_missed(record: FleetRecord) -> Iterator[Violation]:
    alive = by(record.of["member_alive"], "machine")
    for drain in record.of["deadline"]:
        late = [note for note in alive[drain["machine"]] if drain["by"] < note["at"] < drain["at"]]
        site = record.sites[drain["site"]]
        may_not_know = drain["meanwhile"] and site.here.had_trouble(
            site.about["controllers"], drain["shown"] - SETTLING_S, drain["shown"] + 2
        )
        if late and not may_not_know:
            yield Violation("deadline_missed", f"{drain}, but {late[-1]}")


CHECKS = [
    attachments,
    lists_of_endpoints,
    silent_offered,
    not_restarted,
    restarted_without_attachments,
    deadline_missed,
]
