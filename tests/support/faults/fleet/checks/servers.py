"""Promise 1, by what the servers were given."""

import itertools
from collections.abc import Iterator

from tests.support.faults.checks.history import SETTLING_S, Violation, by
from tests.support.faults.fleet.checks.index import FleetRecord, seats, server_of
from tests.support.faults.groups.parts import copies_of, suffix_for
from tests.support.faults.record import Entry


def launches(record: FleetRecord) -> list[Entry]:
    return [note for note in record.of["load_began"] if note["is_first"]]


def wrong_bytes(record: FleetRecord) -> Iterator[Violation]:
    for note in record.of["load_ended"] + record.of["attach_ended"]:
        files = record.files_of(note["version"])
        if note["files"] != copies_of(files)[suffix_for(files, note["size"], note["rank"])]:
            yield Violation("wrong_bytes", str(note))
    yield from (Violation("pinned_copy_changed", str(note)) for note in record.of["copy_changed"])


def launch_without_placement(record: FleetRecord) -> Iterator[Violation]:
    for launch in launches(record):
        sightings = record.site_of[launch["machine"]].here.sightings.get(launch["start"], [])
        if not sightings and record.of["census"]:
            yield Violation("launch_without_placement", f"its site never showed {launch}")
        for one in (one for one in sightings if one.sent > launch["at"] or one.start["placed_at"]):
            places = [[seat[key] for key in ("rank", "machine", "gpus")] for seat in seats(one.start)]
            if (
                not one.start["placed_at"]
                or [launch["rank"], launch["machine"], launch["gpus"]] not in places
            ):
                yield Violation("launch_without_placement", f"{launch}, but {one}")
                break


def running_without_server(record: FleetRecord) -> Iterator[Violation]:
    """Also where one site speaks of a start that runs in another."""
    loaded_at = {(n["start"], n["rank"]): n["at"] for n in reversed(record.of["load_ended"])}
    for site in record.sites.values():
        for sightings in site.told.sightings.values():
            for one in [one for one in sightings if one.state == "running"][:1]:
                probed = seats(one.start)[: 1 if one.start["runtime"] == "plain" else None]
                places = ((server_of(one.start), seat["rank"]) for seat in probed)
                if not all(loaded_at.get(place, one.at) < one.at for place in places):
                    yield Violation("running_without_server", str(one))


def launched_twice(record: FleetRecord) -> Iterator[Violation]:
    """In any site. Only a deployment's lone server that crashed with no catalog runs again, in its place."""
    for notes in by(launches(record), "start").values():
        for before, again in (
            pair for runs in by(notes, "rank").values() for pair in itertools.pairwise(runs)
        ):
            site, server = record.site_of[again["machine"]], again["start"]
            crashes = [one["at"] for one in record.deaths[server] if one["process"] == before["process"]]
            crashes += (
                fault["began"]
                for fault in site.here.troubles[again["machine"]]
                if fault["action"] == "kill_child"
                and before["at"] < fault["at"]
                and fault["began"] < again["at"]
            )
            nodes = [again["machine"], *site.about["controllers"]]
            if not (
                any(one.start["deployment"] for one in site.here.sightings.get(server, ()))
                and (again["machine"], again["gpus"], again["size"]) == (before["machine"], before["gpus"], 1)
                and any(site.here.had_trouble(nodes, at - SETTLING_S, again["at"]) for at in crashes)
            ):
                yield Violation("launched_twice", f"{before}, and {again}")


def hook_ran_twice(record: FleetRecord) -> Iterator[Violation]:
    for loads in by(record.of["load_began"], "process").values():
        for before, again in itertools.pairwise(loads):
            if before["version"] == again["version"] or before["start"] != again["start"]:
                yield Violation("hook_ran_twice", f"{before}, and {again}")
    for note in record.of["attach_began"] + record.of["detached"]:
        if note["had"] == (note["kind"] == "attach_began"):
            yield Violation("hook_ran_twice", str(note))


def freed_while_alive(record: FleetRecord) -> Iterator[Violation]:
    last = {note["start"]: note for note in record.of["member_alive"]}
    for site in record.sites.values():
        for sightings in site.told.sightings.values():
            # A group that has failed does not wait for its silent members.
            ends = (
                ("stopped", "refused") if sightings[-1].start["members"] else ("stopped", "refused", "failed")
            )
            for end in [one for one in sightings if one.state in ends][:1]:
                note = last.get(server_of(end.start))
                # A replica that one site has refused may be given to another.
                is_final = (
                    end.state != "refused" or record.asked.get(end.start["id"], {}).get("site") == site.name
                )
                if note and note["at"] > end.at and (is_final or record.site_of[note["machine"]] is site):
                    yield Violation("freed_while_alive", f"{end}, but {note}")
        for census, note in itertools.product(site.here.of["census"], last.values()):
            if record.site_of[note["machine"]] is site and note["at"] > census["began"]:
                yield Violation("no_convergence", f"a server outlived every start: {note}")


CHECKS = [
    wrong_bytes,
    launch_without_placement,
    running_without_server,
    launched_twice,
    hook_ran_twice,
    freed_while_alive,
]
