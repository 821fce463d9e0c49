"""A backup, an origin and machines' stores, as each release left them, open whole. No old program runs."""

import json
import shutil
import tarfile
from pathlib import Path

import psutil
import pytest

from tests.support.clusters.local import eventually, sha256_of_files
from tests.support.clusters.real import real_cluster
from tests.support.clusters.releases import MACHINES, RELEASES, inodes, start, stored
from weightline.origin.neighbours import LISTED


@pytest.mark.parametrize("release", RELEASES)
def test_a_new_cluster_takes_over_what_a_release_stored(release: str) -> None:
    with real_cluster(controllers=1) as cluster:
        cluster.stop("origin")
        shutil.rmtree(cluster.root / "origin/data")
        with tarfile.open(Path(__file__).with_name("stored") / f"{release}.tar.xz") as archive:
            archive.extractall(cluster.root, filter="tar")
        listed, files = json.loads((cluster.root / "listed.json").read_text()), inodes(cluster)
        cluster.start("origin", "origin")
        eventually(lambda: psutil.Process(cluster.processes["origin"].pid).net_connections("tcp"))
        # Until the new cluster has written to these files, it takes them for an origin that was emptied.
        eventually(lambda: any((cluster.root / "origin/data").rglob(f"*{LISTED}.*")))
        generation = json.loads(cluster.run("catalog", "backup", cluster.root / "empty", "--json"))[
            "generation"
        ]
        cluster.run("catalog", "restore", cluster.root / "backup", "--discard", generation, "--take-over")
        if release == "0.9.0":
            # As the runbook says of a mirror that is gone: the backup names one at the old origin's address.
            cluster.run("mirror", "remove", "mirror")
        for name in MACHINES:
            cluster.join(name, "--label", "site=a", gpus=4, rack=f"rack-{name}")
        cluster.await_ready(*MACHINES)

        kinds = ("versions", "machines", "deployments", "starts")
        eventually(lambda: [stored(cluster)[kind] for kind in kinds] == [listed[kind] for kind in kinds])
        assert len(files) == 8 and inodes(cluster) == files
        for version, is_held in (("idle:1", True), ("served:1", True), ("cold:1", False)):
            starts = start(cluster, version)
            assert [each["fetched"] for each in starts] == [not is_held] * 2
            assert [sha256_of_files(each["model_dir"]) for each in starts] == [listed["hashes"][version]] * 2
