"""What a run has exercised, so that a pass can be told from a run in which nothing happened."""

import statistics
from collections import Counter

from tests.support.faults.checks.history import by
from tests.support.faults.fleet.checks.index import FleetRecord, cause_of
from tests.support.faults.fleet.checks.routing import due_restarts
from tests.support.faults.fleet.checks.servers import launches
from tests.support.faults.fleet.checks.versions import first_shown
from tests.support.faults.record import Entry


def features(record: FleetRecord) -> dict[str, int]:
    """A whole run has each of these."""
    sites, of = record.sites.values(), record.of
    guests = {machine for machine, site in record.site_of.items() if site.about.get("guest")}
    starts = [sightings[-1].start for site in sites for sightings in site.here.sightings.values()]
    ran = [start for start in starts if start["running_at"]]
    reloads = [note for note in of["load_began"] if not note["is_first"]]
    first_attached = {note["process"]: note["at"] for note in reversed(of["attach_ended"])}
    copies = (
        one
        for site in sites
        for call in site.told.answers("GET /v1/copies")
        for one in call["reply"]["items"]
    )
    crossed = [
        size
        for note in of["crossed"]
        for sender, _, what, size in note["counts"]
        if what and sender in record.sites
    ]
    alone = {
        "servers": len(launches(record)),
        "prestarts": sum(not note["start"] for note in of["process_began"]),
        "members with a part": sum(
            note["size"] == 3 and note["version"][:4] == "big:" for note in launches(record)
        ),
        "reloads": len(reloads),
        "reloads of a group's member": sum(note["size"] > 1 for note in reloads),
        "reloads after an attach": sum(first_attached.get(n["process"], n["at"]) < n["at"] for n in reloads),
        "attaches": len(of["attach_ended"]),
        "attaches to a group's member": sum(note["size"] > 1 for note in of["attach_ended"]),
        "detaches": len(of["detached"]),
        "deltas published": sum(bool(note.get("delta_bytes")) for note in of["publish"]),
        "copies served from memory": len(
            {(c["machine"], c["version"]) for c in copies if c.get("in_memory") and c["pins"]}
        ),
        "tags purged by retention": len(first_shown(record, "purged")),
        "starts preempted": sum(cause_of(start) == "preempted" for start in starts),
        "starts refused for a quota": sum(cause_of(start) == "over_quota" for start in starts),
        "servers adopted after a death": sum(bool(start["launched_as"]) for start in starts),
        "restarts with no catalog": sum(is_back for _, is_back in due_restarts(record)),
        "drains with a deadline": len(of["deadline"]),
        "calls with a revoked token": sum(call["status"] == 401 for call in of["call"]),
        "calls for another team's": sum(call["who"].endswith("-astray") for call in of["call"]),
        "calls shed in a flood": sum(flood["statuses"].get("429", 0) for flood in of["flooded"]),
    }
    return alone | (
        {
            "replicas that ran in another site": sum(
                record.asked.get(s["id"], s)["site"] != s["site"] for s in ran
            ),
            "teams' servers in a guest": sum(
                bool(start["team"]) and start["machine"] in guests for start in ran
            ),
            "calls passed on": sum(
                call["via"] != call["site"] and call["status"] == 200 for call in of["call"]
            ),
            "publishes that lost a race": sum("version_conflict" in note["output"] for note in of["publish"]),
            "kB of weights between sites": sum(crossed) // 1000,
        }
        if guests
        else {}
    )


def coverage(record: FleetRecord) -> Entry:
    sites, counts = record.sites.values(), features(record)
    lists = [call for site in sites for call in site.told.answers("GET /v1/machines")]
    fill = [one["used_bytes"] / one["disk_bytes"] for call in lists for one in call["reply"]["items"]]
    ends = Counter(
        f"{end.state} {cause_of(end.start) or ''}".strip() for site in sites for end in site.ends()
    )
    return counts | {
        "faults": {card: len(notes) for card, notes in sorted(by(record.of["dealt"], "card").items())},
        "starts by end": dict(ends.most_common()),
        "calls by status": Counter(str(call["status"]) for call in record.of["call"]),
        "floods' calls by status": sum((Counter(one["statuses"]) for one in record.of["flooded"]), Counter()),
        "median disk fill": round(statistics.median(fill or [0]), 2),
        "longest stall of the client itself, s": round(
            max((one["seconds"] for one in record.of["stall"]), default=0), 1
        ),
        "longest recovery, s": round(
            max((one["at"] - one["began"] for one in record.of["goal"]), default=0), 1
        ),
        "never occurred": [name for name, count in counts.items() if not count],
    }
