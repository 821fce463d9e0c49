"""Promise 2 across sites: one content for a name, only where its terms allow, and while it is needed."""

import json
import re
from collections.abc import Iterator
from urllib.parse import unquote

from tests.support.faults.checks.history import ENDED, Violation, by, contents
from tests.support.faults.fleet.checks.index import FleetRecord, Site
from tests.support.faults.fleet.plan import STREAMS, admits
from tests.support.faults.record import Entry

_HANDSHAKES_BYTES = 50_000
_VERSION = re.compile(r"[a-z][\w/]*:[\w-]+")


def shown(record: FleetRecord) -> Iterator[tuple[Site, Entry, Entry]]:
    for site in record.sites.values():
        for call in site.told.calls("GET /v1/versions", 200):
            yield from ((site, call, view) for view in call["reply"].get("items", [call["reply"]]))


def first_shown(record: FleetRecord, state: str) -> dict[str, float]:
    times = sorted((call["at"], view["version"]) for _, call, view in shown(record) if view[state])
    return {version: at for at, version in reversed(times)}


def _content(files: list[Entry], terms: Entry) -> object:
    return contents(files), list(terms.get("only_in", ())), list(terms.get("allow_guest", ()))


def version_changed(record: FleetRecord) -> Iterator[Violation]:
    offers, first = by(record.of["offer"], "version"), {}
    told = [
        (one["version"], _content(one["files"], one["options"]))
        for one in record.of["publish"]
        if one["saved"]
    ]
    told += (
        (view["version"], _content(view["files"], view)) for _, _, view in shown(record) if view["files"]
    )
    for version, content in told:
        offered = (_content(offer["files"], offer["options"]) for offer in offers[version])
        if first.setdefault(version, content) != content or content not in offered:
            yield Violation("version_changed", f"{version} was {first[version]}, and {content}")


def version_lost(record: FleetRecord) -> Iterator[Violation]:
    for site in record.sites.values():
        for call in site.told.calls("", 404):
            name = (call["body"] or {}).get("version") or call["path"].removeprefix("/v1/versions/")
            saved = record.saved.get(name)
            is_due = saved and saved["at"] < call["sent"]
            is_due = is_due and (admits(saved["options"], site.about) or not site.about.get("guest"))
            if is_due and call["reply"]["reason"]["code"] == "unknown_version":
                yield Violation("version_lost", str(call))


def held_where_not_allowed(record: FleetRecord) -> Iterator[Violation]:
    """By the servers, the lists of copies, and the bytes that the links between sites have carried."""
    loads = record.of["load_began"] + record.of["attach_began"]
    held = {(record.site_of[note["machine"]].name, note["version"], "a server") for note in loads}
    for site in record.sites.values():
        lists = site.told.answers("GET /v1/copies")
        held |= {(site.name, copy["version"], "a copy") for call in lists for copy in call["reply"]["items"]}
    for _, receiver, subject, size in (count for note in record.of["crossed"] for count in note["counts"]):
        if subject and size > _HANDSHAKES_BYTES:
            held |= {(receiver, version, "bytes") for version in _VERSION.findall(subject)}
    for name, version, what in sorted(held):
        if version in record.saved and not admits(record.saved[version]["options"], record.sites[name].about):
            yield Violation("held_where_not_allowed", f"{name} had {what} of {version}")


def guest_learnt(record: FleetRecord) -> Iterator[Violation]:
    guests = {name: site.about for name, site in record.sites.items() if site.about.get("guest")}
    for call in (call for call in record.of["call"] if call["via"] in guests):
        asked = _VERSION.findall(f"{unquote(call['path']).removeprefix('/v1/versions/')} {call['body']}")
        for version in (
            set(_VERSION.findall(json.dumps(call["reply"]))).difference(asked) & record.saved.keys()
        ):
            if not admits(record.saved[version]["options"], guests[call["via"]]):
                yield Violation("guest_learnt", f"{version} by {call['method']} {call['path']}")


def retired_while_needed(record: FleetRecord) -> Iterator[Violation]:
    """Only the rules of `retain` retire anything in a run."""
    retired_at, purged_at = first_shown(record, "retired"), first_shown(record, "purged")
    offered_at = {offer["version"]: offer["at"] for offer in reversed(record.of["offer"])}
    for version, at in retired_at.items():
        name, _, tag = version.partition(":")
        if name not in STREAMS or offered_at.get(f"{name}:{int(tag) + STREAMS[name]}", at) >= at:
            yield Violation("retired_while_needed", f"{version} was among the latest tags at {at:.2f}")
    for site in record.sites.values():
        for call in site.told.answers("GET /v1/deployments"):
            for view in call["reply"]["items"]:
                if retired_at.get(view["version"], call["sent"]) < call["sent"]:
                    yield Violation(
                        "retired_while_needed", f"{view['version']} by {view['name']} in {site.name}"
                    )
        for one in site.reads():
            for version in (one.start["version"], one.start["next_version"]) if one.stage < ENDED else ():
                if purged_at.get(version, one.sent) < one.sent:
                    yield Violation("purged_while_used", f"{version} by {one.start['id']} in {site.name}")


def purge_undone(record: FleetRecord) -> Iterator[Violation]:
    since: dict[tuple[str, str, str], float] = {}
    for site, call, view in shown(record):
        for key in ((site.name, view["version"], state) for state in ("retired", "purged")):
            if view[key[2]]:
                since.setdefault(key, call["at"])
            elif since.get(key, call["sent"]) < call["sent"]:
                yield Violation("purge_undone", f"{key} from {since[key]:.2f}, but not at {call['sent']:.2f}")


CHECKS = [
    version_changed,
    version_lost,
    held_where_not_allowed,
    guest_learnt,
    retired_while_needed,
    purge_undone,
]
