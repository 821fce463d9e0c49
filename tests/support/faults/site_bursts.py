"""Bursts in six sites, each with one fault in its middle that lasts until all the other sites run.

    python -m tests.support.faults.site_bursts --seed 1 [--only FAULT ...]

It checks every replica's bytes, and by the lab's links, that no weights pass where they may not.
"""

import argparse
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from random import Random
from tempfile import gettempdir

from tests.support.clusters.local import PATIENCE_S, eventually, sha256_of_files, write_model
from tests.support.clusters.sites import await_state, crossed, leader_of, machines_of
from weightline.client import State, WeightlineError
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.policy.sites.desk import planner_of
from weightline.records.views import StartView

SITES = (
    {"name": "paris", "region": "eu", "gateways": 1},
    {"name": "oslo", "region": "eu"},
    {"name": "rome", "region": "eu"},
    {"name": "cellar", "region": "eu", "gateways": 0},
    {"name": "ohio", "region": "us"},
    {"name": "rented", "region": "us", "guest": True},
)
NAMES = [site["name"] for site in SITES]
TRUSTED = NAMES[:-1]
LINKS = {"wan_bytes_per_s": 1_000_000, "flow_bytes_per_s": 100_000, "round_trip_s": 0.06}
SIZE = 8_000_000
FAULTS = (
    *(f"{action}:feeder" for action in ("cut", "cut-in", "cut-out", "pause", "kill")),
    *(f"{action}:gateway" for action in ("cut", "pause", "kill")),
    *(f"{action}:planner" for action in ("cut", "pause", "kill")),
)
"""The feeder is the site that has sent most, and the gateway one of its machines. The planner is a leader."""
_UNDO = {"pause": "resume", "kill": "restart"}


def burst(lab: LocalCluster, folder: Path, fault: str, rng: Random) -> Iterator[str]:
    """Yields the violations."""
    for one in NAMES:
        for other in TRUSTED:
            await_state(lab, one, other, "reachable")
    version, only_in = f"model:{rng.randrange(10**9)}", rng.choice(([], ["eu"]))
    allowed = [site for site in NAMES if not (only_in and site == "ohio")]
    source = write_model(folder / version, {"a.bin": SIZE // 4, "b.bin": SIZE * 3 // 4}, version)
    with lab.client("paris") as client:
        client.publish(version, source, warm=0, only_in=only_in, allow_guest=["rented"])
    starts, began_at = {}, time.monotonic()
    for site in allowed:
        with lab.client(site) as client:
            (starts[site],) = client.start(version, gpus=0)
    eventually(lambda: crossed(lab, version).total() > SIZE / 2)
    [((feeder, _), _)] = crossed(lab, version).most_common(1)
    action, role = fault.split(":")
    hit = planner_of(version, TRUSTED) if role == "planner" else feeder
    target = {"feeder": f"site:{hit}", "gateway": machines_of(lab, hit)[0], "planner": leader_of(lab, hit)}[
        role
    ]
    lab.fault(action, target)
    for site in (site for site in allowed if site != hit):
        if problem := _trouble_with(lab, site, starts[site], source):
            yield f"{fault} of {hit}: {problem}"
    print(f"{fault} of {hit}: the others ran after {time.monotonic() - began_at:.1f} s", flush=True)
    lab.fault(_UNDO.get(action, "heal"), target)
    if hit not in allowed:
        # A site may plan for a version that it may not hold.
        await_state(lab, hit, "paris", "reachable")
        if _start_anew(lab, hit, version):
            yield f"{hit} accepted a start of {version}, which is for {allowed}"
    elif problem := _trouble_with(lab, hit, eventually(lambda: _start_anew(lab, hit, version)), source):
        yield f"after {fault}: {problem}"
    for sender, receiver in crossed(lab, version):
        if sender == "rented" or not {sender, receiver} <= {*allowed}:
            yield f"{version}, which is for {allowed}, went from {sender} to {receiver}"


def _start_anew(lab: LocalCluster, site: str, version: str) -> StartView | None:
    try:
        with lab.client(site) as client:
            (start,) = client.start(version, gpus=0)
    except WeightlineError:
        return None
    return None if start.state is State.REFUSED else start


def _trouble_with(lab: LocalCluster, site: str, asked: StartView, source: Path) -> str | None:
    with lab.client(site) as client:
        try:
            (start,) = client.wait([asked], PATIENCE_S)
        except TimeoutError:
            start = client.get_start(asked.id)
    if start.state is not State.RUNNING:
        return f"the start in {site} is {start.state}: {start.reason}"
    return (
        None if sha256_of_files(start.model_dir) == sha256_of_files(source) else f"{site} runs on wrong bytes"
    )


def run(seed: int, faults: tuple[str, ...]) -> list[str]:
    rng = Random(seed)
    with scratch_folder(Path(gettempdir())) as folder:
        lab = LocalCluster(folder)
        lab.up(sites=SITES, machines=2, controllers=1, **LINKS)
        return [violation for fault in faults for violation in burst(lab, folder / "models", fault, rng)]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="+", choices=FAULTS, default=FAULTS)
    options = parser.parse_args()
    violations = run(options.seed, options.only)
    print(*(f"VIOLATION: {each}" for each in violations), f"violations: {len(violations)}", sep="\n")
    sys.exit(bool(violations))
