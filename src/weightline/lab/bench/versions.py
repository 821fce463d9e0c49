"""Saves, retires and purges a workload's versions. Sites do not share their names, so each is told."""

import shutil
import threading
from collections import Counter
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from weightline.client import Client
from weightline.lab.bench.release import Release
from weightline.lab.bench.runtimes import write_digests
from weightline.lab.bench.server import digest_of
from weightline.lab.synthetic import write_models
from weightline.lab.workloads.bases import bases_of
from weightline.lab.workloads.model import Model, PublishEvent, Workload


class Versions:
    """A run's files, and the calls that make them versions. Each call is tried once."""

    def __init__(
        self,
        workload: Workload,
        folder: Path,
        clients: Mapping[str, Client],
        cluster_files: Mapping[str, Path],
        release: Release,
        tag: str,
    ) -> None:
        """`tag` is added to each name, since a name can never be used for other bytes."""
        self.tag = tag
        self.sources = write_models(workload.models, folder)
        self.digests: dict[str, str] = {}
        """By name, what a server must find."""
        self._run_folder = folder.parent
        self._clients = clients
        self._cluster_files = cluster_files
        self._release = release
        self.bases = bases_of(workload.models)
        publishes = [event.version for event in workload.events if isinstance(event, PublishEvent)]
        publishes += [model.version for model in workload.published_at_outset()]
        self._uses = Counter(each for version in publishes for each in self.read_to_publish(version))
        self._uses.update(workload.preloaded())
        self._saved_as: dict[str, str] = {}
        self._lock = threading.Lock()
        with ThreadPoolExecutor(4) as pool:
            digests = pool.map(self._digests_of, workload.models)
            self._source_digests = dict(
                zip((model.version for model in workload.models), digests, strict=True)
            )

    def _digests_of(self, model: Model) -> str:
        paths, source = frozenset(file.path for file in model.files), str(self.sources[model.version])
        return ",".join(
            digest_of(source, paths - {f.path for f in part.files}) for part in model.of_members()
        )

    def publish(self, site: str, name: str, model: Model) -> None:
        client, source = self._clients[site], self.sources[model.version]
        base, delta = self.bases.get(model.version), {}
        if base and (saved_as := self._saved_as.get(base.version, name)) != name:
            delta = {"base": saved_as + self.tag, "base_dir": self.sources[base.version]}
        self._release.publish(client, self._cluster_files[site], name + self.tag, source, model, **delta)
        self._saved_as.setdefault(model.version, name)
        self.digests.setdefault(name, self._source_digests[model.version])
        write_digests(self._run_folder, {name + self.tag: self.digests[name]})

    def read_to_publish(self, version: str) -> list[str]:
        return [version, self.bases[version].version] if version in self.bases else [version]

    def show(self, site: str, name: str) -> None:
        self._clients[site].get_version(name + self.tag)

    def used(self, version: str) -> None:
        """Frees its files after their last use, since they lie in the same memory as the machines' disks."""
        with self._lock:
            self._uses[version] -= 1
            if self._uses[version]:
                return
        shutil.rmtree(self.sources[version])

    def retire(self, site: str, name: str) -> None:
        self._clients[site].retire(name + self.tag)

    def delete(self, site: str, name: str) -> None:
        self.retire(site, name)
        self._clients[site].purge(name + self.tag)
