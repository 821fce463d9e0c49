"""Promise 3: a start goes where it was asked to, ends only for a cause, and gives a true reason."""

import math
from collections.abc import Iterator

from tests.support.faults.checks.endings import DISK_FAULTS, NEVER_TRUE, RESTARTED, SPARE_SERVERS
from tests.support.faults.checks.history import SETTLING_S, UNHEARD, Sighting, Violation, by
from tests.support.faults.fleet.checks.index import FleetRecord, Site, cause_of, machines_of, server_of
from tests.support.faults.fleet.checks.servers import launches
from tests.support.faults.fleet.plan import STREAMS, admits


def not_as_asked(record: FleetRecord) -> Iterator[Violation]:
    for load in (note for note in record.of["load_began"] if note["start"] in record.asked):
        call, site = record.asked[load["start"]], record.site_of[load["machine"]].about
        body = call["body"]
        places = (body["regions"] or [site["name"]]) if body.get("anywhere") else [call["site"]]
        wanted = body["version"], body.get("gpus", 1), body.get("machines", load["size"])
        if wanted != (load["version"], len(load["gpus"]), load["size"]) or not (
            {site["name"], site.get("region")} & set(places)
        ):
            yield Violation("not_as_asked", f"{load} in {site['name']}, for {body}")


def ended_without_cause(record: FleetRecord) -> Iterator[Violation]:
    launched_at = {note["start"]: note["at"] for note in reversed(launches(record))}
    for site in record.sites.values():
        for end in (end for end in site.ends() if end.state != "refused"):
            since = min(end.start["created_at"], launched_at.get(server_of(end.start), math.inf))
            if not _has_cause(record, site, end, since):
                yield Violation("ended_without_cause", str(end))


def _has_cause(record: FleetRecord, site: Site, end: Sighting, since: float) -> bool:
    """No fault of a controller, the origin, another site or another machine is one."""
    start, history = end.start, site.here

    def suffered(actions: set[str]) -> bool:
        return any(
            history.suffered(machine, since - SETTLING_S, end.at, actions) for machine in machines_of(start)
        )

    if end.state == "lost":
        return any(history.may_be_dead(machine, since, end.at) for machine in machines_of(start))
    if end.state == "stopped":
        is_preempted = start["preemptible"] and cause_of(start) == "preempted"
        is_asked = history.stop_sent.get(start["id"], math.inf) < end.at
        return bool(start["deployment"]) or is_preempted or is_asked or suffered({"drain"})
    code = start["reason"]["code"]
    if not start["placed_at"]:
        return code in ("no_capacity", "no_disk_space", "version_retired") or suffered(DISK_FAULTS)
    if start["members"] and code == "machine_silent":
        return suffered(UNHEARD)
    crashed = any(death["at"] < end.at for death in record.deaths[server_of(start)])
    return crashed or suffered(RESTARTED if start["running_at"] else RESTARTED | SPARE_SERVERS)


def false_reason(record: FleetRecord) -> Iterator[Violation]:
    for site in record.sites.values():
        for *_, last in site.told.sightings.values():
            start, cause = last.start, cause_of(last.start)
            code, saved = (start["reason"] or {}).get("code"), record.saved.get(start["version"])
            is_anywhere = record.asked.get(start["id"], {"body": {}})["body"].get("anywhere")
            if (
                (
                    code in (*NEVER_TRUE, "origin_changed")
                    and start["created_at"] > record.upgraded_at + SETTLING_S
                )
                or (code == "version_retired" and start["version"].partition(":")[0] not in STREAMS)
                or (cause == "over_quota" and (start["preemptible"] or not start["team"]))
                or (
                    cause == "not_allowed_here"
                    and not is_anywhere
                    and saved
                    and admits(saved["options"], site.about)
                )
            ):
                yield Violation("false_reason", str(last))


def attachment_reverted(record: FleetRecord) -> Iterator[Violation]:
    """A read shows a name's last acknowledged version, or a later one. Each has one writer."""
    for site in record.sites.values():
        writes = site.told.calls("PUT /v1/deployments/") + site.told.calls("DELETE /v1/deployments/")
        for path, calls in by([call for call in writes if "/attachments/" in call["path"]], "path").items():
            listing, _, name = path.rpartition("/")
            settings = sorted(
                (
                    min(call["sent"] for call in tries),
                    min((call["at"] for call in tries if call["status"] == 200), default=math.inf),
                    (tries[0]["body"] or {}).get("version"),
                )
                for tries in by(calls, "key").values()
            )
            settings.insert(0, (-math.inf, -math.inf, None))
            for read in site.told.answers(f"GET {listing}"):
                last = max(index for index, (_, acked, _) in enumerate(settings) if acked < read["sent"])
                allowed = [version for sent, _, version in settings[last:] if sent < read["at"]]
                shown = {one["name"]: one["version"] for one in read["reply"]["items"]}.get(name)
                if shown not in allowed:
                    evidence = f"{path} in {site.name} is {shown} at {read['sent']:.2f}, not {allowed}"
                    yield Violation("attachment_reverted", evidence)


CHECKS = [not_as_asked, ended_without_cause, false_reason, attachment_reverted]
