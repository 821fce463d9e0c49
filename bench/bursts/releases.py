"""Plays a named workload on the nodes of any checkout, with this checkout's player, servers and disks.

    python -m bench.bursts.releases standard-burst --seed 7 --checkout ../start
    python -m bench.bursts.releases mixed-lab --seed 7 --figure mean

The checkout is a plain folder in which `make setup` has run: this release, or any back to the baseline
commit. It prints where the time went, and then the main figure.
The run fails if a replica was not served or a promise was broken.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from bench.bursts.breakdown import Breakdown
from weightline.client import Client
from weightline.lab import disk_writes
from weightline.lab.bench.preloading import Original
from weightline.lab.bench.release import Release
from weightline.lab.bench.report import RunReport
from weightline.lab.bench.run import bench_new_cluster
from weightline.lab.blueprint import Blueprint, Options
from weightline.lab.cluster import Action, LocalCluster
from weightline.lab.workloads.model import Model, load
from weightline.lab.workloads.named import RECIPES, generate
from weightline.policy.agent import layout
from weightline.records.reasons import Code, WeightlineError

THIS_CHECKOUT = Path(__file__).resolve().parents[2]
UP = """
from weightline.lab.blueprint import Options
from weightline.lab.cluster import LocalCluster
folder, options = given
options.update(slow={int(k): v for k, v in options["slow"].items()}) if "slow" in options else None
if "memory_bytes" not in Options.__struct_fields__:
    options.pop("memory_bytes", None)  # The baseline commit keeps no account of memory.
LocalCluster(folder).up(**options)
"""
SECOND_FOLDER = """
import time
from weightline.lab import cluster, provision
plain, folder = provision._settings, given[0]
def settings(layout, blueprint, node):
    (origin,) = blueprint.of("origin")
    more = {"origin": {"mirror_dir": str(layout.disk("origin") / "mirror-data")}}
    more["controller"] = {"mirror": provision.OriginAccess(url=origin.url + "/mirror")}
    return plain(layout, blueprint, node) | more.get(node.role, {})
provision._settings = settings
given[1]["slow"] = {int(k): v for k, v in given[1].get("slow", {}).items()}
for site in cluster.LocalCluster(folder).up(**given[1]).options.site_names:
    with cluster.LocalCluster(folder).client(site) as client:
        while cluster._without_mirror([client]):
            time.sleep(0.1)
"""
"""In place of UP, for the default installation on the lab of 0.9.0, which has no option for it."""
FAULT = "from weightline.lab.cluster import LocalCluster; LocalCluster(given[0]).fault(*given[1:])"
PUBLISH = """
from inspect import signature
from weightline.client import Client
cluster_file, name, source, options, delta = given
options.update(delta if "base" in signature(Client.publish).parameters else {})
options.update(parts={int(k): v for k, v in options["parts"].items()}) if "parts" in options else None
Client.from_file(cluster_file).publish(name, source, **options)
"""
SLOW_DISK = """
import sys
if "weightline.agent" in sys.orig_argv:
    import tomllib
    with open(sys.orig_argv[-1], "rb") as file:
        rate = tomllib.load(file).get("disk_bytes_per_s")
    if rate:
        from disk_writes import hold_writes
        hold_writes(rate)
"""
"""A `sitecustomize` for the agents of a release whose lab throttles only reads."""
OUTSIDE = """
import sys
if {"weightline.origin", "weightline.lab.wan.carrier"} & {*sys.orig_argv}:
    from weightline.common.priority import raise_priority
    raise_priority()
if "weightline.origin" in sys.orig_argv:
    from weightline.lab.cuts.origin import SwitchedOrigin
    begin, disk = SwitchedOrigin.__init__, {}
    def on_one_disk(self, *given):
        begin(self, *given)
        self._device, self._limiter = disk.setdefault("shared", (self._device, self._limiter))
    SwitchedOrigin.__init__ = on_one_disk
"""
"""A `sitecustomize` that makes the origin and the carriers of 0.9.0's lab behave as this checkout's do."""


class Checkout(Release):
    """Its own code starts its nodes and publishes. Everything else is this checkout's."""

    def __init__(self, folder: Path, scratch: Path) -> None:
        self._python = folder.absolute() / ".venv/bin/python"
        if not self._python.exists():
            raise SystemExit(f"{folder} has no .venv; run `make setup` in it")
        self._has_deltas = (folder / "src/weightline/publish/deltas").exists()
        self._environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
        lab = folder / "src/weightline/lab"
        has_mirrors = (folder / "src/weightline/records/mirrors.py").exists()
        self.is_0_9 = has_mirrors and "same-device" not in (lab / "provision.py").read_text()
        if self.is_0_9 or not (lab / "disk_writes.py").exists():
            shutil.copy(disk_writes.__file__, scratch)
            (scratch / "sitecustomize.py").write_text(OUTSIDE if self.is_0_9 else SLOW_DISK)
            self._environment["PYTHONPATH"] = str(scratch)

    def run(self, code: str, *given: object) -> None:
        program = f"import json, sys; given = json.load(sys.stdin)\n{code}"
        arguments = msgspec.json.encode(given, enc_hook=str)
        done = subprocess.run(
            [self._python, "-c", program],
            input=arguments,
            env=self._environment,
            capture_output=True,
            cwd="/",
        )
        if done.returncode:
            raise WeightlineError(Code.BAD_CONFIG, f"{self._python}: {done.stderr.decode()[-500:]}")

    def cluster(self, folder: Path) -> LocalCluster:
        return _CheckoutsCluster(folder, self)

    def publish(
        self, client: Client, cluster_file: Path, name: str, source: Path, model: Model, **delta: object
    ) -> None:
        options: dict[str, object] = {"gpus": model.gpus, "warm": model.warm}
        options |= delta | {"allow_incomplete": True} if self._has_deltas else {}
        if model.parts:
            options |= {"machines": model.machines, "parts": dict(enumerate(model.parts))}
        self.run(PUBLISH, cluster_file, name, source, options, delta)

    def fill_disks(self, disks: Mapping[Path, list[Original]]) -> None:
        super().fill_disks(disks)
        for disk, originals in disks.items():
            if (disk / "blobs").exists():
                _lay_out_as_format_1(disk, originals)


class _CheckoutsCluster(LocalCluster):
    def __init__(self, root: Path, checkout: Checkout) -> None:
        super().__init__(root)
        self._checkout = checkout

    def up(self, **options: object) -> Blueprint:
        # An older release refuses options that it does not know, even at their defaults.
        defaults = msgspec.structs.asdict(Options())
        given, program = {k: v for k, v in options.items() if v != defaults[k]}, UP
        if self._checkout.is_0_9 and given.get("mirror") == "same-device":
            del given["mirror"]
            program = SECOND_FOLDER
        self._checkout.run(program, self.layout.root, given)
        return self.layout.read_blueprint()

    def fault(self, action: Action, *targets: str) -> None:
        if action == "restart":
            self._checkout.run(FAULT, self.layout.root, action, *targets)
        else:
            super().fault(action, *targets)


def _lay_out_as_format_1(disk: Path, originals: list[Original]) -> None:
    """As the baseline commit does: each file under its digest too, and with its chunk list."""
    for manifest, _, chunk_lists in originals:
        (disk / layout.manifest_path(manifest.version)).write_bytes(msgspec.json.encode(manifest))
        for file in manifest.files:
            path, blob = disk / layout.copy_path(manifest.version) / file.path, disk / "blobs" / file.digest
            if blob.exists():
                path.unlink()
                os.link(blob, path)
            else:
                os.link(path, blob)
            (disk / layout.chunk_list_path(file.digest)).write_bytes(chunk_lists[file.digest])


def figures(report: RunReport) -> dict[str, float]:
    """A burst is judged by its worst label, over that label's own floor."""
    summary, details = report.summary, report.details
    bursts = [each.wait_p99_s / each.floor_s for name, each in summary.labels.items() if name != "steady"]
    means = [each.wait_mean_s / each.floor_s for name, each in summary.labels.items() if name != "steady"]
    return {
        "p99": max(bursts, default=summary.wait_p99_s / summary.floor_s),
        "mean-floors": max(means, default=summary.wait_mean_s / summary.floor_s),
        "mean": summary.wait_mean_s,
        "origin": details.origin_copies or 0.0,
        "reads": details.disk_read_copies or 0.0,
    }


def say(text: str) -> None:
    print(time.strftime("%T"), text, file=sys.stderr, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("workload", help="a name as in `weightline workload`, or a file")
    add("--seed", type=int, required=True)
    add("--checkout", type=Path, default=THIS_CHECKOUT, help="what to time. Default: this one")
    add("--machines", type=int, help="another size of fleet")
    add("--sites", type=int, help="another number of sites")
    add(
        "--figure",
        choices=("p99", "mean-floors", "mean", "origin", "reads"),
        help="the p99 or the mean wait in floors, the mean wait in seconds, or copies sent by the origin or\n"
        "read from disks. Default: p99 if the starts have labels, as bursts do, and otherwise mean",
    )
    add(
        "--mirror",
        nargs="?",
        const=True,
        choices=["same-device"],
        help="give the fleet a mirror, which 0.8.0 cannot have: on a device of its own, or, as in the\n"
        "default installation, on the origin's",
    )
    add("--out", type=Path, help="for the whole result, as JSON")
    add("--keep", action="store_true", help="keep the run's folder, with the nodes' logs")
    options = parser.parse_args()
    name = options.workload
    with tempfile.TemporaryDirectory() as scratch:
        try:
            workload = (
                generate(name, options.seed, options.machines, sites=options.sites)
                if name in RECIPES
                else load(name)
            )
            is_this = options.checkout.resolve() == THIS_CHECKOUT
            checkout = Release() if is_this else Checkout(options.checkout, Path(scratch))
            if options.mirror:
                workload = replace(workload, fleet=replace(workload.fleet, mirror=options.mirror))
            with (breakdown := Breakdown(workload)).sampling():
                report = bench_new_cluster(
                    workload, "weightline", None, options.keep, say, checkout, breakdown.read
                )
        except WeightlineError as error:
            raise SystemExit(str(error)) from None
    summary, details, found = report.summary, report.details, figures(report)
    if options.out:
        options.out.write_bytes(msgspec.json.encode(report.flat()))
    shown: dict[str, Any] = {"floor_s": summary.floor_s, "p99_s": summary.wait_p99_s, **found}
    print(f"{workload.name} seed {options.seed} on {options.checkout}: {summary.starts} replicas")
    for label, each in list(summary.labels.items())[:10]:
        print(
            f"  {label}: mean {each.wait_mean_s:.2f}, p99 {each.wait_p99_s:.2f}, floor {each.floor_s:.2f} s"
        )
    print(*breakdown.lines, sep="\n")
    if sites := workload.fleet.sites:
        size = workload.models[-1].bytes
        entered = (f"{summary.sites[site.name].received_bytes / size:.3f}" for site in sites[:10])
        print("copies' worth into each site, counting every byte:", *entered)
    print(*(f"{key} {value:.3f}" for key, value in shown.items()), sep=", ", end="")
    print(f", fetched {summary.fetched_bytes / 1e9:.2f} GB, not ready {json.dumps(details.not_ready)}")
    # Mixed traffic may ask for more GPUs than there are. A burst never does.
    if summary.violations or summary.failed or (summary.refused and summary.labels):
        raise SystemExit(f"FAILED: {details.not_ready} {details.violation_details[:3]}")
    figure = options.figure or ("p99" if summary.labels else "mean")
    print(f"figure {figure} = {found[figure]:.4f}")


if __name__ == "__main__":
    main()
