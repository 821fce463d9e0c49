"""Stores what a release wrote: `python -m tests.system.install.stored.make 0.6.0`.

Run it once for each release.
The archive has a backup of the catalog, the origin's data, the machines' stores, and what the release listed.
It has no keys or tokens.
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

from tests.support.clusters.local import sha256_of_files
from tests.support.clusters.releases import MACHINES, build, cluster_of, end_servers, source_of, stored

FILES = {"a.bin": 3_000, "shards/b.bin": 2_000, "notes.txt": 100, "empty": 0, ".hidden/key": 40}


def make(release: str) -> None:
    with tempfile.TemporaryDirectory() as folder, cluster_of(build(release, Path(folder)), FILES) as cluster:
        end_servers(cluster)
        cluster.run("catalog", "backup", cluster.root / "backup")
        listed = stored(cluster)
        hashes = {name: sha256_of_files(source_of(cluster, name)) for name, *_ in listed["versions"]}
        (cluster.root / "listed.json").write_text(json.dumps(listed | {"hashes": hashes}))
        for name in (*MACHINES, *cluster.controllers, "origin"):
            cluster.stop(name)
        with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz"), "w:xz") as archive:
            for name in ("backup", "listed.json", "origin/data", *(f"{each}/store" for each in MACHINES)):
                archive.add(cluster.root / name, name)


if __name__ == "__main__":
    make(sys.argv[1])
