"""Callers that start replicas anywhere and forward calls, and the checks of what they were told.

What really ran is taken from the agents' logs.
"""

import re
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from random import Random

from tests.support.clusters.local import PATIENCE_S, eventually, write_model
from tests.support.clusters.sites import machines_of
from tests.support.faults.record import Entry
from tests.support.faults.sites.load import RESIDENT, SITES, TRUSTED, Load

VERSION = "roaming:1"
_ENDED = ("stopped", "failed", "lost", "refused")


def publish(load: Load, folder: Path) -> None:
    source = write_model(folder / "roaming", {"weights.bin": 100_000})
    for version in (VERSION, RESIDENT):
        load.clients[TRUSTED[0]].publish(version, source, warm=0, allow_guest=["rented"])
    # A site imports nothing once it has been removed.
    for site in SITES:
        eventually(
            lambda s=site: "reply" in load.call(s, "import", RESIDENT, lambda c: c.get_version(RESIDENT))
        )


def keep_asking(load: Load, site: str, seed: str) -> None:
    rng, requests = Random(seed), list[Entry]()
    while not load.over.wait(rng.expovariate(4)):
        if not requests or rng.random() < 0.5:
            options = {"replicas": rng.choice([1, 2, 4]), "gpus": 3, "key": rng.randbytes(8).hex()}
            requests.append(options | {"regions": rng.choice([[], ["eu"], ["us"]]), "anywhere": True})
        _ask(load, site, rng.choice(TRUSTED), rng.choice(requests[-6:]), stops=rng.random() < 0.7)


def _ask(load: Load, site: str, through: str, options: Entry, stops: bool) -> None:
    def call(what: str, make: object) -> Entry:
        return load.call(site, what, VERSION, make, **options)

    client = load.clients[through].at(site)
    ids = [
        view["id"] for view in call("anywhere", lambda _: client.start(VERSION, **options)).get("reply", ())
    ]
    if ids and not load.over.wait(0.3):
        call("anywhere look", lambda _: client.lookup(ids))
        if stops:
            call("anywhere stop", lambda _: client.stop(ids))


def note_launches(load: Load) -> None:
    for site in SITES:
        for machine in machines_of(load.lab, site):
            for id in re.findall(rf"launched (\S+): {VERSION}", load.lab.layout.log(machine).read_text()):
                load.note("launch", site=site, id=id)


def await_agreement(load: Load, members: list[str]) -> None:
    """Once the faults are over, each site shows its starts as the sites that run them do."""

    def disagreement() -> object:
        live = {}
        for site in members:
            listed = load.call(site, "list", "", lambda c: list(c.starts(version=VERSION, state="live")))
            if "reply" not in listed:
                return listed
            live[site] = {(view["id"], view["site"], view["state"]) for view in listed["reply"]}
        return [each for site in members for each in live[site] if each not in live.get(each[1], ())]

    until = time.monotonic() + PATIENCE_S
    while (problem := disagreement()) and time.monotonic() < until:
        time.sleep(0.2)
    if problem:
        load.note("unsettled", site="a site", problem=f"a wrong view of starts elsewhere: {problem}")


def never_twice(calls: dict[str, list[Entry]]) -> Iterator[str]:
    def was_restored(site: str, since: float, until: float) -> bool:
        return any(f["site"] == site and f["at"] > since and f["began"] < until for f in calls["restore"])

    ran_in = {launch["id"]: launch["site"] for launch in calls["launch"]}
    yield from (
        f"{id} ran twice" for id, n in Counter(each["id"] for each in calls["launch"]).items() if n > 1
    )
    by_key = defaultdict(list)
    for call in (*calls["anywhere"], *calls["anywhere look"], *calls["anywhere stop"]):
        if call["what"] == "anywhere" and "reply" in call:
            by_key[call["key"]].append(call)
        for view in call.get("reply", ()):
            site = ran_in.get(view["id"])
            if site and SITES[site]["region"] not in (call["regions"] or ["eu", "us"]):
                yield f"{view['id']} ran outside its regions"
            if site and (view["state"] == "refused" or (view["running_at"] and view["site"] != site)):
                yield f"{view['id']} ran in {site}, but was shown {view['state']} in {view['site']}"
            if view["state"] == "queued" and not (view["reason"] or view["progress"]):
                yield f"{view['id']} waited in silence"
            if call["what"] == "anywhere stop" and view["state"] not in ("stopping", *_ENDED):
                yield f"{view['id']} was {view['state']} after its stop"
    for key, (first, *later) in by_key.items():
        for call in later:
            is_same = [view["id"] for view in first["reply"]] == [view["id"] for view in call["reply"]]
            holders = {view["site"] for view in first["reply"] if view["machine"]} - {first["site"]}
            holders -= {fault["site"] for fault in calls["removal"] if fault["began"] < call["at"]}
            is_out = any(f["site"] == first["site"] and f["began"] < call["at"] for f in calls["removal"])
            keepers = [first["site"], *(() if is_out else holders)]
            if not is_same and not all(was_restored(each, first["began"], call["at"]) for each in keepers):
                yield f"the key {key} gave other starts, although a site still had it"
            first = first if is_same else call
