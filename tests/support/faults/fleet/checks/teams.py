"""Teams are kept apart and within their quotas, and a token works from its making until its revocation."""

import json
import math
from collections.abc import Iterator

from tests.support.faults.checks.history import Violation, by
from tests.support.faults.checks.placements import LIVE
from tests.support.faults.fleet.checks.index import FleetRecord, seats
from tests.support.faults.fleet.plan import ADMIN, QUOTAS, team_of
from tests.support.faults.groups.checks import ON_GPUS
from tests.support.faults.record import Entry


def teams_mixed(record: FleetRecord) -> Iterator[Violation]:
    for call in record.of["call"]:
        if call["who"].endswith("-astray") and call["status"] not in (None, 403, 404, 429, 503):
            yield Violation("teams_mixed", str(call))
        elif call["who"] in QUOTAS:
            text = json.dumps(call["reply"])
            for other in QUOTAS.keys() - {call["who"]}:
                for at in {text.find(f"{other}/"), text.find(f'"team": "{other}"')} - {-1}:
                    yield Violation(
                        "teams_mixed", f"{call['who']} by {call['path']}: {text[:at][-200:]}{other}"
                    )
    for site in record.sites.values():
        for id, (first, *_) in site.told.sightings.items():
            if first.start["deployment"] or id in record.asked:
                who = ADMIN if first.start["deployment"] else record.asked[id]["who"]
                team = who if who != ADMIN else team_of(first.start["deployment"] or first.start["version"])
                # An admin's start may be older than its version's team, or be in a guest that knows no teams.
                if first.start["team"] not in (team, None if who == ADMIN else team):
                    yield Violation("teams_mixed", f"{first} belongs to {first.start['team']}, not to {team}")


def over_quota(record: FleetRecord) -> Iterator[Violation]:
    """A roll may exceed a quota, but no plain start may. In a guest each giver counts apart."""
    founded_at = min((note["at"] for note in record.of["founded"]), default=math.inf)
    for site in record.sites.values():
        for call in site.here.answers(LIVE):
            starts = [
                start
                for start in call["reply"]["items"]
                if not (start["preemptible"] or start["launched_as"])
            ]
            if site.about.get("guest"):
                asked = ((start, record.asked.get(start["id"])) for start in starts)
                starts = [
                    s | {"giver": made["site"]} for s, made in asked if made and made["body"].get("anywhere")
                ]
            for share in by([s | {"share": (s["team"], s.get("giver"))} for s in starts], "share").values():
                newest = max((start["created_at"] for start in share if not start["deployment"]), default=0)
                held = {start["id"]: _gpus_of(start) for start in share if start["created_at"] <= newest}
                if newest > founded_at and sum(held.values()) > (QUOTAS.get(share[0]["team"]) or math.inf):
                    yield Violation("over_quota", f"{share[0]['team']} in {site.name}: {held}")


def _gpus_of(start: Entry) -> int:
    return sum(len(seat["gpus"]) for seat in seats(start) if seat["state"] in ON_GPUS)


def tokens(record: FleetRecord) -> Iterator[Violation]:
    made, revoked, revoking = {}, {}, {}
    for call in (call for call in record.of["call"] if call["path"].startswith("/v1/tokens")):
        name = call["body"]["name"] if call["body"] else call["path"].split("/")[-1]
        if call["status"] == 200:
            (made if call["body"] else revoked).setdefault(name, call)
        if not call["body"]:
            revoking[name] = min(call["sent"], revoking.get(name, math.inf))

    def has_heard(write: Entry | None, call: Entry) -> bool:
        return (
            bool(write)
            and write["at"] < call["sent"]
            and call["via"] not in write["reply"].get("unheard", ())
        )

    for call in record.of["call"]:
        if call["status"] == 200 and has_heard(revoked.get(call["who"]), call):
            yield Violation("revocation_undone", str(call)[:400])
        is_known = call["who"] not in made or has_heard(made[call["who"]], call)
        if call["status"] == 401 and is_known and call["at"] < revoking.get(call["who"], math.inf):
            yield Violation("token_lost", str(call))


CHECKS = [teams_mixed, over_quota, tokens]
