"""A fleet's record, divided by site, so that the checks of a lone cluster can judge each."""

import math
import re
from collections.abc import Callable, Iterator
from functools import cached_property
from urllib.parse import unquote

from tests.support.faults.checks.history import ENDED, History, Sighting, by, contents, starts_in
from tests.support.faults.fleet.plan import ADMIN, QUOTAS
from tests.support.faults.groups.checks import Run
from tests.support.faults.record import Entry

_SINCE_0_6_0 = {"members": [], "attachments": {}, "priority": 0, "preemptible": False}
_SINCE_0_6_0 |= dict.fromkeys(("site", "team", "launched_as", "next_version", "reloaded_at"))
_SERVERS = {"process_began", "load_began", "load_ended", "member_alive", "shares_gpu", "sigterm"}


def seats(start: Entry) -> list[Entry]:
    return start["members"] or [start | {"rank": 0}]


def machines_of(start: Entry) -> list[str]:
    return [seat["machine"] for seat in seats(start)]


def server_of(start: Entry) -> str:
    return start["launched_as"] or start["id"]


def cause_of(answer: Entry) -> str | None:
    reason = answer.get("reason") or {}
    return reason.get("cause") or reason.get("code")


def _with_starts(entries: list[Entry], change: Callable[[Entry], Entry | None]) -> list[Entry]:
    """Each start that a client was shown is changed, or left out."""
    changed = []
    for entry in entries:
        if entry["kind"] == "event":
            changed += [entry | {"start": start} for start in [change(entry["start"])] if start]
        elif "path" in entry and (starts := starts_in(entry)):
            changed.append(entry | {"reply": {"items": list(filter(None, map(change, starts)))}})
        else:
            changed.append(entry)
    return changed


def _as_if_alone(call: Entry) -> Iterator[Entry]:
    """A call that was passed on says nothing of this site's controllers, and a team's list is partial."""
    path, _, attached = re.sub(r"[?&]site=\w+$", "", call["path"]).partition("?attached=")
    call = call | {"path": unquote(path), "attached": attached}
    call["kind"] = "call" if call["via"] == call["site"] else "client_call"
    if path.endswith("/explanation"):
        reply = call["reply"]["start"] if call["status"] == 200 else call["reply"]
        # The site that runs a start explains it, and may be ahead of the one that was asked.
        if call["status"] != 200 or reply.get("site") in (call["site"], None):
            yield call | {"path": path.removesuffix("/explanation"), "reply": reply}
    elif call["status"] == 409 and call["reply"]["reason"]["code"] != "key_conflict":
        yield call | {"status": 400}  # The checks of a lone cluster take any 409 to be about the key.
    elif not path.startswith("/v1/starts/") and (
        call["who"] == ADMIN or (call["who"] in QUOTAS and call["method"] != "GET")
    ):
        yield call


def _what_lasts(entries: list[Entry], site: str) -> list[Entry]:
    """A reload changes a replica's tag. A start that is stopped from afar may yet get its machine there."""
    events = (entry["start"] for entry in entries if entry["kind"] == "event")
    early = {s["id"] for s in events if s["site"] != site and s["state"] == "stopping" and not s["placed_at"]}

    def lasting(start: Entry) -> Entry:
        if start["id"] in early:
            return start | {"machine": None, "gpus": [], "attempt": 0}
        return start | {"version": start["version"].partition(":")[0]} if start["deployment"] else start

    return _with_starts(entries, lasting)


class Site:
    def __init__(self, about: Entry, entries: list[Entry]) -> None:
        self.about, self.name = about, (name := about["name"])
        own = [
            each
            for entry in entries
            if entry.get("site") == name or entry["kind"] in ("stall", "end")
            for each in (_as_if_alone(entry) if entry["kind"] == "call" else [entry])
        ]
        own += (e for e in entries if e["kind"] in _SERVERS and e["machine"] in about["machines"])
        own = _with_starts(sorted(own, key=lambda entry: entry["at"]), lambda start: _SINCE_0_6_0 | start)
        here = _with_starts(own, lambda start: start if start["site"] in (name, None) else None)
        self.told = History(_what_lasts(own, name))
        """Also has the starts that it has given to other sites."""
        self.here, self.run = History(here), Run(here)
        """Only the starts on its own machines."""
        self.here.reads = by(
            [n | {"began": n["at"], "files": {}} for n in self.here.of["member_alive"]], "start"
        )

    def reads(self) -> Iterator[Sighting]:
        return (one for sightings in self.here.sightings.values() for one in sightings if one.sent > 0)

    def ends(self) -> Iterator[Sighting]:
        for sightings in self.here.sightings.values():
            yield from [one for one in sightings if one.stage == ENDED][:1]


class FleetRecord:
    def __init__(self, entries: list[Entry]) -> None:
        self.of = by(entries, "kind")
        self.sites = {name: Site(about, entries) for name, about in self.of["fleet"][0]["sites"].items()}
        self.site_of = {machine: site for site in self.sites.values() for machine in site.about["machines"]}
        self.saved = {each["version"]: each for each in reversed(self.of["publish"]) if each["saved"]}
        asked_at = {id: at for site in self.sites.values() for id, at in site.told.asked_at.items()}
        stop_sent = {id: at for site in self.sites.values() for id, at in site.told.stop_sent.items()}
        for site in self.sites.values():
            site.told.asked_at, site.here.stop_sent = asked_at, stop_sent
        upgrades = [fault["at"] for fault in self.of["fault"] if fault["action"] == "upgrade"]
        self.upgraded_at = max(upgrades, default=-math.inf)

    @cached_property
    def asked(self) -> dict[str, Entry]:
        """The call that made each start."""
        posts = (call for site in self.sites.values() for call in site.told.calls("POST /v1/starts"))
        return {start["id"]: call for call in posts for start in starts_in(call)}

    @cached_property
    def deaths(self) -> dict[str, list[Entry]]:
        """By server, the crashes that the run has asked for."""
        return by(self.of["died"], "start")

    def files_of(self, version: str) -> dict[str, str]:
        """A publish that got no answer may have saved its files all the same."""
        listed = (one for census in self.of["census"] for one in census["versions"])
        offered = (one for one in (*listed, *self.of["offer"]) if one["version"] == version)
        return contents((self.saved.get(version) or next(offered, {"files": []}))["files"])

    def had_trouble(self, start: Entry, begin: float, end: float) -> bool:
        """Whether a fault or a drain was on any of its machines in between."""
        machines = list(filter(None, machines_of(start)))
        return any(self.site_of[machine].here.had_trouble([machine], begin, end) for machine in machines)
