"""One run of a workload, from making its data to its report."""

import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from weightline.client import Client, ClusterFile
from weightline.lab.bench.checks import Checks
from weightline.lab.bench.faults import Faults
from weightline.lab.bench.meters import Meters
from weightline.lab.bench.player import Player
from weightline.lab.bench.report import RunReport, describe
from weightline.lab.bench.watcher import Watcher
from weightline.lab.blueprint import Kind, Options, Policy, options_of_fleet
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import roomy_folder, scratch_folder
from weightline.lab.synthetic import write_models
from weightline.lab.workloads.model import FaultEvent, Workload
from weightline.lab.workloads.summary import summarize
from weightline.records.manifests import check_paths
from weightline.records.names import check_version
from weightline.records.reasons import Code, WeightlineError

Say = Callable[[str], None]

_LAST_REPORTS_S = 0.8
"""Long enough for each machine's final byte count to reach the API."""


def bench_new_cluster(
    workload: Workload, policy: Policy, parent: Path | None, keep: bool, say: Say
) -> RunReport:
    _check(workload, Options().controllers)
    fleet, data_bytes = workload.fleet, _data_bytes(workload)
    need_bytes = fleet.machines * min(fleet.disk_bytes, data_bytes) + 2 * data_bytes
    with scratch_folder(parent or roomy_folder(need_bytes, say), keep) as folder:
        say(f"starting {fleet.machines} machines in {folder}")
        cluster = LocalCluster(folder)
        cluster.up(**options_of_fleet(fleet), policy=policy)
        with cluster.client() as client:
            return _Run(workload, client, cluster.layout.cluster_file, cluster, folder, "", say).play(policy)


def bench_existing_cluster(
    workload: Workload, cluster_file: Path, parent: Path | None, say: Say
) -> RunReport:
    """Publishes under fresh names, and afterwards stops, retires and purges all that it made."""
    local = LocalCluster(cluster_file if cluster_file.is_dir() else cluster_file.parent)
    cluster = local if local.layout.blueprint.exists() else None
    _check(workload, len(cluster.nodes(Kind.CONTROLLER)) if cluster else None)
    policy = cluster.layout.read_blueprint().options.policy if cluster else "as configured"
    tag = f"-{os.urandom(4).hex()}"
    with (
        Client.from_file(cluster_file) as client,
        scratch_folder(parent or roomy_folder(_data_bytes(workload), say)) as folder,
    ):
        client.status()
        try:
            return _Run(workload, client, cluster_file, cluster, folder, tag, say).play(policy)
        finally:
            _remove_versions(client, [model.version + tag for model in workload.models], say)


class _Run:
    """One play of a workload on a live cluster, with its faults and its checks."""

    def __init__(
        self,
        workload: Workload,
        client: Client,
        cluster_file: Path,
        cluster: LocalCluster | None,
        folder: Path,
        tag: str,
        say: Say,
    ) -> None:
        self._workload = workload
        self._say = say
        self._checks = Checks()
        self._meters = Meters(client, ClusterFile.load(cluster_file))
        self._faults = cluster and Faults(cluster, client, self._before_kill)
        disks = {n.name: cluster.layout.disk(n.name) for n in cluster.nodes(Kind.AGENT)} if cluster else {}
        self._watcher = Watcher(client, self._checks, self._meters, disks)
        say(f"making {len(workload.models)} models")
        sources = write_models(workload.models, folder / "models")
        self._player = Player(client, workload, sources, tag, self._do_fault)

    def play(self, policy: str) -> RunReport:
        workload, player, meters, checks = self._workload, self._player, self._meters, self._checks
        self._say("publishing")
        player.publish_at_outset()
        self._say(f"playing {len(workload.events)} events")
        meters.begin()
        with self._watcher.watching():
            player.play(on_measuring=meters.begin)
            time.sleep(_LAST_REPORTS_S)
        meters.read()
        if all(event.at_s < workload.measure_from_s for event in workload.events):
            # The run ended within its warm-up.
            meters.begin()
        checks.see_waits(workload, player.replicas, player.copyable_from_s)
        summary = summarize(
            workload,
            [replica.sample() for replica in player.replicas],
            policy=policy,
            simulated=False,
            fetched_bytes=meters.fetched_bytes,
            origin_bytes=meters.origin_bytes,
            violations=len(checks.violations),
        )
        return describe(
            workload, summary, player.replicas, player.lateness_s, checks.violations, meters.wire_bytes
        )

    def _do_fault(self, events: list[FaultEvent], over: threading.Event) -> None:
        if self._faults:
            self._faults.do(events, over)

    def _before_kill(self, names: list[str]) -> None:
        if "origin" in names:
            self._meters.read_origin()
        self._meters.expect_restart(names)


def _check(workload: Workload, controllers: int | None) -> None:
    """Refuses early what would fail only in mid-run. `controllers` is None if we cannot inject faults."""
    for model in workload.models:
        check_version(model.version)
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
        for version in {saved.version for saved in client.versions()}.intersection(versions):
            client.retire(version)
            client.stop(version=version)
            with suppress(WeightlineError):
                client.purge(version)
    except WeightlineError as error:
        say(f"could not remove this run's versions, such as {versions[0]}: {error}")
