"""Puts a workload's `preload` on the disks of agents that are not running.

The copies are laid out as a fetch leaves them. So the cluster finds them as after a restart: on the disk and
not in memory, with no trace of demand.
"""

import os
import shutil
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from weightline.common.chunks import hash_chunks
from weightline.lab.bench.origin_disk import OriginDisk
from weightline.lab.blueprint import Kind
from weightline.lab.cluster import LocalCluster
from weightline.lab.workloads.model import Workload
from weightline.policy.agent import layout
from weightline.policy.footprint import shareable_files, stored_list_bytes
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.reasons import Code, WeightlineError

_LISTED_WITHIN_S = 60.0
_APART_S = 60.0
"""The time between the uses of two copies on a disk."""


class Original(NamedTuple):
    """A saved version, with its files."""

    manifest: Manifest
    folder: Path
    chunk_lists: dict[str, bytes]
    """By digest."""

    @classmethod
    def of(cls, manifest: Manifest, folder: Path) -> "Original":
        return cls(manifest, folder, {f.digest: _chunk_list(folder / f.path, f) for f in manifest.files})


def fill_disks(disks: Mapping[Path, list[Original]]) -> None:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(_fill, disks, disks.values()))


@contextmanager
def preloading(
    cluster: LocalCluster,
    workload: Workload,
    sources: Mapping[str, Path],
    fill: Callable[[Mapping[Path, list[Original]]], None] = fill_disks,
) -> Iterator[None]:
    """Publish inside it. Meanwhile no agent runs, so that nothing else gets onto the disks."""
    agents = cluster.nodes(Kind.AGENT)
    cluster.fault("kill", *(node.name for node in agents))
    yield
    origin = OriginDisk(cluster.layout.disk("origin"))
    originals = {
        version: Original.of(origin.manifest(version), sources[version]) for version in workload.preloaded()
    }
    held = {f"m{disk.machine}": [originals[v] for v in disk.versions] for disk in workload.preload}
    fill({cluster.layout.disk(name): copies for name, copies in held.items()})
    cluster.up()
    for site in dict.fromkeys(node.site for node in agents):
        unlisted = {node.name for node in agents if node.site == site and held.get(node.name)}
        deadline = time.monotonic() + _LISTED_WITHIN_S
        with cluster.client(site) as client:
            while unlisted := unlisted - {copy.machine for copy in client.copies()}:
                if time.monotonic() > deadline:
                    message = f"{min(unlisted)} lists none of its `preload`, which may not fit under its cap"
                    raise WeightlineError(Code.STALLED, message)
                time.sleep(0.2)


def _fill(disk: Path, originals: list[Original]) -> None:
    shared: dict[str, Path] = {}
    for age, (manifest, folder, chunk_lists) in zip(range(len(originals), 0, -1), originals, strict=True):
        used_at, shareable = time.time() - age * _APART_S, shareable_files(manifest)
        record = disk / layout.manifest_path(manifest.version)
        record.write_bytes(layout.encode_manifest(manifest))
        written = [record]
        for file in manifest.files:
            target = disk / layout.copy_path(manifest.version) / file.path
            target.parent.mkdir(parents=True, exist_ok=True)
            if file.digest in shareable and shared.setdefault(file.digest, target) != target:
                os.link(shared[file.digest], target)
                continue
            written.append(Path(shutil.copyfile(folder / file.path, target)))
            if stored_list_bytes(file):
                (disk / layout.chunk_list_path(file.digest)).write_bytes(chunk_lists[file.digest])
        _date(written, used_at)


def _date(paths: Iterable[Path], at: float) -> None:
    for path in paths:
        path.chmod(0o644)
        os.utime(path, (at, at))


def _chunk_list(path: Path, entry: FileEntry) -> bytes:
    with open(path, "rb") as file:
        chunks = iter(lambda: file.read(entry.chunk_bytes), b"")
        return b"".join(hash_chunks(chunk, entry.chunk_bytes) for chunk in chunks)
