"""Judges the record of a run by what callers sent and got, and by what lay on the disks."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import product

from tests.support.faults.record import Entry
from tests.support.faults.sites import anywhere
from tests.support.faults.sites.load import SITES, TRUSTED

_UNKNOWN_OUTCOME = ("catalog_unavailable", "origin_unavailable", "overloaded")


class History:
    def __init__(self, entries: list[Entry]) -> None:
        self.entries = entries
        self.calls = defaultdict[str, list[Entry]](list)
        for entry in entries:
            self.calls[entry.get("what") or entry.get("action") or entry["kind"]].append(entry)
        self.views = [*self.answered("publish"), *self.answered("show"), *self.answered("retire")]
        self.saved = {call["version"]: call["reply"] for call in self.views}

    def answered(self, what: str, version: str | None = None) -> list[Entry]:
        return [call for call in self.calls[what] if "reply" in call and version in (None, call["version"])]

    def is_member(self, call: Entry, until: float = 0.0) -> bool:
        """Whether its site was trusted, and not yet being removed."""
        removals = [fault for fault in self.calls["removal"] if fault["site"] == call["site"]]
        return call["site"] in TRUSTED and all(max(call["at"], until) < each["began"] for each in removals)

    def lasted_through(self, made: Entry, id: str, ending: str, other: Entry) -> bool:
        """Whether what one call made was surely there during all of another."""
        ends = [call["began"] for call in self.calls[ending] if call["id"] == id]
        faults = [*self.calls["restore"], *self.calls["power"]]
        ends += [f["began"] for f in faults if f["site"] == made["site"] and f["at"] > made["began"]]
        is_bound = self.is_member(made, other["at"]) and self.is_member(other)
        return is_bound and made["at"] < other["began"] and other["at"] < min(ends, default=math.inf)

    def may_have(self, what: str, version: str, forced: bool = False) -> bool:
        return any(
            "reply" in call or call["refusal"]["code"] in _UNKNOWN_OUTCOME
            for call in self.calls[what]
            if call["version"] == version and call["force"] >= forced
        )


def admits(view: Entry, site: str) -> bool:
    if site not in TRUSTED:
        return site in view["allow_guest"]
    return not view["only_in"] or bool({site, SITES[site]["region"]} & set(view["only_in"]))


def _content(view: Entry) -> tuple:
    return {file["path"]: file["sha256"] for file in view["files"]}, view["only_in"], view["allow_guest"]


def one_content(history: History) -> Iterator[str]:
    for call in history.views:
        if _content(call["reply"]) != _content(history.saved[call["version"]]):
            yield f"{call['version']} has two contents"
    for call in history.answered("publish"):
        if _content(call["reply"]) != (call["files"], call["only_in"], call["allow_guest"]):
            yield f"a publish of {call['version']} with other bytes or terms was accepted"
    for call in history.answered("read"):
        if (
            call["reply"]["state"] == "running"
            and call["files"] != _content(history.saved[call["version"]])[0]
        ):
            yield f"{call['reply']['id']} in {call['site']} runs on other bytes than {call['version']}'s"


def only_where_allowed(history: History) -> Iterator[str]:
    owners = {_content(view)[0]["own.bin"]: view for view in history.saved.values()}
    for file in history.calls["file"]:
        if (view := owners.get(file["sha256"])) and not admits(view, file["site"]):
            yield f"a file of {view['version']} lay in {file['site']}"
    for call in (*history.answered("start"), *history.answered("scale"), *history.answered("warm")):
        if call["reply"].get("state") != "refused" and not admits(
            history.saved[call["version"]], call["site"]
        ):
            yield f"{call['site']} accepted a {call['what']} of {call['version']}"
    for call in history.views:
        if call["site"] not in TRUSTED and (
            call["what"] != "show" or not admits(call["reply"], call["site"])
        ):
            yield f"a guest answered a {call['what']} of {call['version']}"


def retired_everywhere(history: History) -> Iterator[str]:
    for retire in filter(history.is_member, history.answered("retire")):
        for start in filter(history.is_member, history.answered("start", retire["version"])):
            has_heard = start["began"] > retire["at"] and start["site"] not in retire["reply"].get(
                "unheard", ()
            )
            if has_heard and start["reply"]["state"] != "refused":
                yield f"{start['site']} started {start['version']} after it was retired"


def only_with_consent(history: History) -> Iterator[str]:
    for name in history.saved:
        if history.may_have("retire", name, forced=True):
            continue
        for retire, scale in product(history.answered("retire", name), history.answered("scale", name)):
            if history.lasted_through(scale, scale["id"], "delete", retire):
                yield f"{name} was retired while a deployment in {scale['site']} needed it"
        for purge, read in product(history.answered("purge", name), history.answered("read", name)):
            if read["reply"]["state"] == "running" and history.lasted_through(
                read, read["reply"]["id"], "stop", purge
            ):
                yield f"{name} was purged while it ran in {read['site']}"
    for call, (what, state) in product(history.views, (("retire", "retired"), ("purge", "purged"))):
        if call["reply"][state] and not history.may_have(what, call["version"]):
            yield f"{call['version']} is {state} in {call['site']}, although every try at that was refused"


def nothing_lost(history: History) -> Iterator[str]:
    """Once the faults are over, the sites agree, and whatever is saved runs wherever it may."""
    yield from (f"{each['site']} ended with {each['problem']}" for each in history.calls["unsettled"])
    for entry in history.entries:
        if entry.get("refusal", {}).get("code") == "internal":
            yield f"a {entry['what']} in {entry['site']} failed unexpectedly"
    for publish in history.answered("publish"):
        for call in (*history.calls["show"], *history.calls["start"]):
            is_due = call["version"] == publish["version"] and call["began"] > publish["at"]
            if (
                is_due
                and history.is_member(call)
                and call.get("refusal", {}).get("code") == "unknown_version"
            ):
                yield f"{call['site']} did not know {call['version']} after it was saved"


def files_stay(history: History) -> Iterator[str]:
    """A copy on a disk would hide their loss from a start."""
    last_seen = {
        call["version"]: call["reply"] for call in filter(history.is_member, history.answered("show"))
    }
    for stored, (name, view) in product(history.calls["stored"], last_seen.items()):
        if not (view["purged"] or set(_content(view)[0].values()) <= set(stored["hashes"])):
            yield f"the origin lacks a file of {name}, which the fleet has not purged"


def cuts_stop_nothing(history: History) -> Iterator[str]:
    for call in history.answered("survivor"):
        if call["reply"]["state"] != "running":
            yield f"a cut left a server in {call['site']} {call['reply']['state']}"


def never_twice(history: History) -> Iterator[str]:
    return anywhere.never_twice(history.calls)


def judge(entries: list[Entry]) -> tuple[list[str], Counter[str]]:
    """The violations, and how often each thing happened."""
    history = History(entries)
    checks = (
        one_content,
        only_where_allowed,
        retired_everywhere,
        only_with_consent,
        never_twice,
        nothing_lost,
        files_stay,
        cuts_stop_nothing,
    )
    counts = Counter[str]()
    for call in (each for each in entries if each["kind"] == "call"):
        refusal = call.get("refusal", {"code": "answered"})
        counts[f"{call['what']} {refusal.get('cause') or refusal['code']}"] += 1
    return sorted({violation for check in checks for violation in check(history)}), counts
