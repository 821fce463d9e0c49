"""One run of a workload, from making its data to its report."""

import os
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from weightline.client import Client, ClusterFile
from weightline.lab.bench.checks import Checks
from weightline.lab.bench.crossings import CrossingMeter
from weightline.lab.bench.faults import Faults
from weightline.lab.bench.meters import DiskReads, Meters
from weightline.lab.bench.player import Player
from weightline.lab.bench.preloading import preloading
from weightline.lab.bench.release import Release
from weightline.lab.bench.replicas import PlayedReplica
from weightline.lab.bench.report import RunReport, describe
from weightline.lab.bench.runtimes import write_runtimes
from weightline.lab.bench.versions import Versions
from weightline.lab.bench.watcher import Watcher
from weightline.lab.blueprint import Kind, Policy, options_of_fleet
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import roomy_folder, scratch_folder
from weightline.lab.workloads.expectations import breaches
from weightline.lab.workloads.fleet import ORIGIN
from weightline.lab.workloads.model import AttachEvent, FaultEvent, UpdateEvent, Workload
from weightline.lab.workloads.summary import Crossings, floor_s, summarize
from weightline.records.manifests import check_paths
from weightline.records.names import check_version
from weightline.records.reasons import Code, WeightlineError

Say = Callable[[str], None]

_CATALOG_BYTES = 130 * 10**6
"""What a new etcd member allocates for its log."""
_LAST_REPORTS_S = 0.8
"""Long enough for each machine's final byte count to reach the API."""


def bench_new_cluster(
    workload: Workload,
    policy: Policy,
    parent: Path | None,
    keep: bool,
    say: Say,
    release: Release | None = None,
    inspect: Callable[[LocalCluster, list[PlayedReplica]], None] = lambda *_: None,
) -> RunReport:
    """`inspect` is called after the play, while the cluster is still up."""
    fleet, data_bytes, release = workload.fleet, _data_bytes(workload), release or Release()
    _check(workload, fleet.controllers_per_site)
    need_bytes = fleet.machines * min(fleet.disk_bytes, data_bytes) + 2 * data_bytes
    need_bytes += len(fleet.every_site()) * fleet.controllers_per_site * _CATALOG_BYTES
    with scratch_folder(parent or roomy_folder(need_bytes, say), keep) as folder:
        say(f"starting {fleet.machines} machines in {folder}")
        cluster = release.cluster(folder)
        runtimes = write_runtimes(
            folder, any(isinstance(e, AttachEvent | UpdateEvent) for e in workload.events)
        )
        cluster.up(**options_of_fleet(fleet), policy=policy, runtimes=str(runtimes))
        files = {site.name: cluster.layout.cluster_file_of(site.name) for site in fleet.every_site()}
        with ExitStack() as exits:
            clients = {site: exits.enter_context(Client.from_file(path)) for site, path in files.items()}
            say(f"making {len(workload.models)} models")
            versions = Versions(workload, folder / "models", clients, files, release, "")
            run = _Run(workload, clients, files, cluster, versions, say, is_own=True)
            run.prepare(release)
            report = run.play(policy)
            inspect(cluster, run.replicas)
            return report


def bench_existing_cluster(
    workload: Workload, cluster_file: Path, parent: Path | None, say: Say
) -> RunReport:
    """Publishes under fresh names, and afterwards stops, retires and purges all that it made."""
    local = LocalCluster(cluster_file if cluster_file.is_dir() else cluster_file.parent)
    cluster = local if local.layout.blueprint.exists() else None
    options = cluster and cluster.layout.read_blueprint().options
    _check(workload, options.controllers if options else None)
    if workload.preload:
        message = "`preload` would overwrite the disks of a running cluster; leave out --cluster"
        raise WeightlineError(Code.BAD_REQUEST, message)
    files = {site.name: local.layout.cluster_file_of(site.name) for site in workload.fleet.sites}
    if lacking := files.keys() - set(options.site_names if options else ()):
        message = f"the workload has a site {min(lacking)}, which {cluster_file} lacks"
        raise WeightlineError(Code.BAD_REQUEST, message)
    files, tag = files or {"": cluster_file}, f"-{os.urandom(4).hex()}"
    with ExitStack() as exits:
        clients = {site: exits.enter_context(Client.from_file(path)) for site, path in files.items()}
        folder = exits.enter_context(scratch_folder(parent or roomy_folder(_data_bytes(workload), say)))
        for client in clients.values():
            client.status()
            exits.callback(_remove_versions, client, [name + tag for name in workload.models_by_name()], say)
        say(f"making {len(workload.models)} models")
        versions = Versions(workload, folder / "models", clients, files, Release(), tag)
        run = _Run(workload, clients, files, cluster, versions, say, is_own=False)
        run.prepare(Release())
        return run.play(options.policy if options else "as configured")


class _Run:
    """One play of a workload on a live cluster, with its faults and its checks. Dictionaries are by site."""

    def __init__(
        self,
        workload: Workload,
        clients: dict[str, Client],
        cluster_files: dict[str, Path],
        cluster: LocalCluster | None,
        versions: Versions,
        say: Say,
        is_own: bool,
    ) -> None:
        self._workload = workload
        self._clients = clients
        self._cluster = cluster
        self._versions = versions
        self._say = say
        agents = cluster.nodes(Kind.AGENT) if cluster else []
        self._checks = {site: Checks(site) for site in clients}
        self._meters = {
            site: Meters(client, ClusterFile.load(cluster_files[site]), of_origin=not index)
            for index, (site, client) in enumerate(clients.items())
        }
        self._disk_reads = DiskReads({node.name: node.url for node in agents})
        self._crossings = CrossingMeter(cluster, versions.tag) if cluster and workload.fleet.sites else None
        self._faults = cluster and Faults(cluster, clients, self._before_kill)
        self._watchers = []
        for site, client in clients.items():
            disks = {n.name: cluster.layout.disk(n.name) for n in agents if cluster and site in ("", n.site)}
            self._watchers.append(
                Watcher(client, self._checks[site], self._meters[site], disks, len(clients))
            )
        self._player = Player(clients, workload, versions, self._do_fault, has_runtime=is_own)
        self.replicas = self._player.replicas

    def prepare(self, release: Release) -> None:
        self._say("publishing")
        with ExitStack() as exits:
            if self._cluster and self._workload.preload:
                sources = self._versions.sources
                exits.enter_context(preloading(self._cluster, self._workload, sources, release.fill_disks))
                exits.callback(self._say, f"filling {len(self._workload.preload)} disks")
            self._player.publish_at_outset()
        for version in self._workload.preloaded():
            self._versions.used(version)

    def play(self, policy: str) -> RunReport:
        workload, player, meters = self._workload, self._player, self._meters.values()
        self._say(f"playing {len(workload.events)} events")
        self._begin_measuring()
        with ExitStack() as watching:
            for watcher in self._watchers:
                watching.enter_context(watcher.watching())
            player.play(on_measuring=self._begin_measuring)
            time.sleep(_LAST_REPORTS_S)
        for each in meters:
            each.read()
        if all(event.at_s < workload.measure_from_s for event in workload.events):
            # The run ended within its warm-up.
            self._begin_measuring()
        crossings = self._read_crossings()
        self._disk_reads.finish(patience_s=floor_s(workload))
        for site, checks in self._checks.items():
            checks.see_waits(workload, [r for r in player.replicas if r.site == site], player.copyable_from_s)
        violations = [
            f"{kind}: {subject}{site and f' in {site}'}: {detail}"
            for site, checks in self._checks.items()
            for (kind, subject), detail in checks.violations.items()
        ]
        violations += (f"unexpected: {subject}: {detail}" for subject, detail in breaches(player.played()))
        for refusal in player.refused_calls:
            self._say(f"refused: {refusal}")
        summary = summarize(
            workload,
            [replica.sample() for replica in player.replicas],
            policy=policy,
            simulated=False,
            fetched_bytes=sum(each.fetched_bytes for each in meters),
            origin_bytes=sum(each.origin_bytes for each in meters),
            violations=len(violations),
            crossings=crossings,
        )
        wire_bytes, read_bytes = sum(each.wire_bytes for each in meters), self._disk_reads.read_bytes
        return describe(
            workload, summary, player.replicas, player.lateness_s, violations, wire_bytes, read_bytes
        )

    def _begin_measuring(self) -> None:
        for meter in (self._crossings, *self._meters.values(), self._disk_reads):
            if meter:
                meter.begin()

    def _note_versions(self) -> None:
        if self._crossings:
            self._crossings.note_versions(list(self._versions.digests))

    def _read_crossings(self) -> Crossings:
        self._note_versions()
        started = {
            ((replica.settled and replica.settled.site) or replica.site, replica.event.version)
            for replica in self._player.replicas
        }
        return self._crossings.read(started) if self._crossings else Counter()

    def _do_fault(self, alike: list[FaultEvent], over: threading.Event) -> list[str]:
        return self._faults.do(alike, over) if self._faults else []

    def _before_kill(self, names: list[str]) -> None:
        if ORIGIN in names:
            self._note_versions()
        self._disk_reads.expect_restart(names)
        for meters in self._meters.values():
            if ORIGIN in names:
                meters.read_origin()
            meters.expect_restart(names)


def _check(workload: Workload, controllers: int | None) -> None:
    """Refuses early what would fail only in mid-run. `controllers` is None if we cannot inject faults."""
    for name, model in workload.models_by_name().items():
        check_version(name)
        check_paths([file.path for file in model.files])
    for event in workload.events:
        if not isinstance(event, FaultEvent):
            continue
        if controllers is None:
            raise WeightlineError(
                Code.BAD_REQUEST,
                "faults need a cluster made by `weightline up`; take them out of the workload",
            )
        kind, _, index = event.target.partition(":")
        if kind == "catalog" and index.isdecimal() and int(index) >= controllers:
            raise WeightlineError(
                Code.BAD_REQUEST, f"a fault names {event.target}, but there are {controllers} controllers"
            )


def _data_bytes(workload: Workload) -> int:
    return sum({f: size for model in workload.models for f, size in model.distinct_files().items()}.values())


def _remove_versions(client: Client, versions: list[str], say: Say) -> None:
    try:
        for deployment in [each for each in client.deployments() if each.version in versions]:
            client.delete_deployment(deployment.name)
        for version in {saved.version for saved in client.versions()}.intersection(versions):
            client.retire(version)
            client.stop(version=version)
            with suppress(WeightlineError):
                client.purge(version)
    except WeightlineError as error:
        say(f"could not remove this run's versions, such as {versions[0]}: {error}")
