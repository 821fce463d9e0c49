"""Faults on whole sites, one at a time."""

import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from random import Random

from tests.support.clusters.local import PATIENCE_S, eventually
from tests.support.clusters.sites import leader_of, states_seen_by
from tests.support.faults.sites.load import RESIDENT, SITES, Load
from weightline.client import WeightlineError
from weightline.client.catalog import CatalogClient

FAULTS = ("cut", "cut-in", "cut-out", "power", "restore", "origin", "pause", "removal", "leader")
REMOVED = "oslo"


def disturb(load: Load, folder: Path, rng: Random, rounds: int, faults: tuple[str, ...]) -> None:
    """Each round has each kind once, in any order."""
    lab = load.lab
    for number in range(rounds):
        for site in SITES:
            with _catalog(load, site) as catalog:
                _insist(lambda catalog=catalog, path=folder / f"{site}-{number}": catalog.back_up(path))
        for fault in rng.sample(faults, len(faults)):
            time.sleep(rng.uniform(1, 4))
            site, began, for_s = rng.choice(list(SITES)), time.monotonic(), rng.uniform(1, 7)
            if fault == "restore":
                _restore(load, site, folder / f"{site}-{number}")
            elif fault == "removal":
                site = REMOVED
                _insist(
                    lambda: (
                        REMOVED not in eventually(lambda: states_seen_by(lab, "paris"))
                        or load.clients["paris"].remove_site(REMOVED)
                    )
                )
            elif fault == "leader":
                lab.fault("power", leader_of(lab, site))
            elif fault == "power":
                lab.fault("power", f"site:{site}")
            else:
                action, target = ("cut", "origin") if fault == "origin" else (fault, f"site:{site}")
                servers = [] if fault == "pause" else [_serve(load, site, "before a cut")]
                lab.fault(action, target)
                time.sleep(for_s)
                servers += [_serve(load, site, "during a cut") for _ in servers]
                lab.fault("resume" if fault == "pause" else "heal", target)
                for id in filter(None, servers):
                    _see_it_survive(load, site, id)
            load.note("fault", action=fault, site=site, began=began)


def _serve(load: Load, site: str, when: str) -> str | None:
    """Returns the id of a new server, once it runs."""
    key, until = secrets.token_hex(8), time.monotonic() + PATIENCE_S
    while True:
        made = load.call(site, "serve", RESIDENT, lambda client: client.start(RESIDENT, gpus=0, key=key)[0])
        if made.get("reply", {}).get("state") == "running":
            return made["reply"]["id"]
        if time.monotonic() > until:
            return load.note("unsettled", site=site, problem=f"no server {when}: {made}")
        time.sleep(0.1)


def _see_it_survive(load: Load, site: str, id: str) -> None:
    eventually(lambda: site == REMOVED or set(states_seen_by(load.lab, site).values()) == {"reachable"})
    eventually(lambda: "reply" in load.call(site, "survivor", RESIDENT, lambda client: client.get_start(id)))
    load.call(site, "stop", RESIDENT, lambda client: client.stop([id]), id=id)


def _restore(load: Load, site: str, backup: Path) -> None:
    with _catalog(load, site) as catalog:
        _insist(lambda: catalog.restore(backup, discard=catalog.catalog().generation))


def _catalog(load: Load, site: str) -> CatalogClient:
    return CatalogClient.from_file(load.lab.layout.cluster_file_of(site))


def _insist(call: Callable[[], object]) -> None:
    def succeeds() -> bool:
        with suppress(WeightlineError):
            call()
            return True
        return False

    eventually(succeeds)
