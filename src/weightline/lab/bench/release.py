"""The release that a run times."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

from weightline.client import Client
from weightline.lab.bench import preloading
from weightline.lab.cluster import LocalCluster
from weightline.lab.workloads.model import Model


class Release:
    """This one. A subclass runs another checkout's nodes under the same player, servers and disks."""

    def cluster(self, folder: Path) -> LocalCluster:
        return LocalCluster(folder)

    def publish(
        self, client: Client, cluster_file: Path, name: str, source: Path, model: Model, **delta: Any
    ) -> None:
        """`delta` is `base` and `base_dir`, or nothing. A release without deltas ignores it."""
        client.publish(
            name,
            str(source),
            gpus=model.gpus,
            warm=model.warm,
            only_in=model.only_in,
            machines=model.machines,
            parts=dict(enumerate(model.parts)) or None,
            whole=not model.parts,
            allow_incomplete=True,  # Random bytes may look like a broken file of a real format.
            **delta,
        )

    def fill_disks(self, disks: Mapping[Path, list[preloading.Original]]) -> None:
        preloading.fill_disks(disks)
