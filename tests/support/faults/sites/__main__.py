"""The fault suite for sites. docs/concepts/promises.md says what it checks."""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from cyclopts import App

from tests.support.clusters.local import PATIENCE_S
from tests.support.clusters.sites import MIXED, states_seen_by
from tests.support.faults.record import Recorder, read_record
from tests.support.faults.sites import anywhere
from tests.support.faults.sites.checks import History, admits, judge
from tests.support.faults.sites.load import DISK_BYTES, SITES, TRUSTED, Load
from tests.support.faults.sites.nemesis import FAULTS, REMOVED, disturb
from weightline.lab.bench.origin_disk import OriginDisk
from weightline.lab.cluster import LocalCluster
from weightline.lab.disks import remove_tree

app = App(name="python -m tests.support.faults.sites", help=__doc__)


@app.command
def run(
    *,
    seed: int = 1,
    rounds: int = 1,
    controllers: int = 1,
    callers: int = 2,
    only: tuple[str, ...] = FAULTS,
    dir: Path | None = None,
) -> int:
    """Start three trusted sites and a guest, call them all under random faults, and judge.

    Args:
        rounds: Each has every kind of fault once, and takes about a minute.
        callers: In each site.
        only: Draw only this kind of fault. Repeats.
        dir: A new folder for the record and the logs. Without it they are kept only after a violation.
    """
    folder = dir.resolve() if dir else Path(tempfile.mkdtemp(prefix="weightline-sites-"))
    (folder / "record").mkdir(parents=True)
    folder.chmod(0o755)
    print(f"seed {seed}, in {folder}", flush=True)
    lab = LocalCluster(folder / "lab")
    try:
        lab.up(sites=MIXED, machines=1, controllers=controllers, disk_bytes=DISK_BYTES, round_trip_s=0.02)
        load = Load(lab, Recorder(folder / "record" / "calls.jsonl", time.monotonic), folder / "sources")
        anywhere.publish(load, folder)
        with ThreadPoolExecutor(len(TRUSTED) + callers * len(SITES) + 1) as pool:
            work = [
                pool.submit(load.keep_calling, s, f"{seed} {s} {n}") for s in SITES for n in range(callers)
            ]
            work.append(pool.submit(load.watch_disks))
            work += [pool.submit(anywhere.keep_asking, load, site, f"{seed} {site}") for site in TRUSTED]
            try:
                disturb(load, folder, Random(seed), rounds, only)
            finally:
                load.over.set()
            for each in work:
                each.result()
            names = sorted(
                {call["version"] for call in History(read_record(folder / "record")).calls["publish"]}
            )
            members = [site for site in SITES if site != REMOVED or "removal" not in only]
            anywhere.await_agreement(load, members)
            list(pool.map(partial(_settle, load, names), members))
            anywhere.note_launches(load)
            load.note(
                "stored", hashes=[copy.sha256 for copy in OriginDisk(lab.layout.disk("origin")).copies()]
            )
    finally:
        lab.down()
    status = check(folder / "record")
    if status == 0 and dir is None:
        remove_tree(folder)
    return status


def _settle(load: Load, names: list[str], site: str) -> None:
    def leftovers() -> str | None:
        """Calls that were cut short, and restores, leave deployments and starts behind."""
        deployments = load.call(
            site, "list", "", lambda c: [c.delete_deployment(d.name) for d in c.deployments()]
        )
        starts = load.call(site, "list", "", lambda c: [c.stop([s.id]) for s in c.starts(state="live")])
        return None if deployments.get("reply") == starts.get("reply") == [] else "starts that do not stop"

    def trouble_with(name: str) -> str | None:
        here, there = (load.show(each, name) for each in (site, "paris"))
        if "reply" not in there:
            return None if there["refusal"]["code"] == "unknown_version" else f"no word of {name} in paris"
        if not admits(view := there["reply"], site):
            return None
        if any(here.get("reply", {}).get(state) != view[state] for state in ("retired", "purged")):
            return f"another state of {name} than paris: {here}"
        start = {} if view["retired"] else load.start(site, name, Random(0), PATIENCE_S)
        return (
            f"no run of {name}: {start}"
            if start and start.get("reply", {}).get("state") != "running"
            else None
        )

    def wrong_sites() -> str | None:
        seen, agreed = (states_seen_by(load.lab, each) for each in (site, "paris"))
        is_right = seen == agreed and set(seen.values()) == {"reachable"}
        return None if is_right else f"the sites {seen}, where paris has {agreed}"

    for wrong in (leftovers, wrong_sites, *(partial(trouble_with, name) for name in names)):
        until = time.monotonic() + PATIENCE_S
        while (problem := wrong()) and time.monotonic() < until:
            time.sleep(0.2)
        if problem:
            load.note("unsettled", site=site, problem=problem)
            return


@app.command
def check(record: Path) -> int:
    """Judge a record. Exits 1 on any violation."""
    violations, counts = judge(read_record(record))
    print(*(f"{what}: {count}" for what, count in sorted(counts.items())), sep="\n")
    print(*(f"VIOLATION: {each}" for each in violations), f"violations: {len(violations)}", sep="\n")
    return 1 if violations else 0


sys.exit(app())
