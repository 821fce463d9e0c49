"""Plays a workload as Kubernetes Pods, and times each from its creation until its container may start.

    unshare -m python -m bench.kubernetes.pods standard-burst
    unshare -m python -m bench.kubernetes.pods mixed-lab --no-gate

The API server, scheduler and controller manager are real and have their default limits. The agents, the
gate controllers and each node's CSI driver are real too. One process stands in for the kubelets. A large
start is a Deployment, scaled with kubectl, and a small one is single Pods. It prints one line of JSON.
The drivers really mount, so run it as root in a mount namespace of its own, as above.
To time another checkout, run this with that checkout's `.venv/bin/python`.
"""

import argparse
import asyncio
import json
import re
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import pairwise
from pathlib import Path
from statistics import fmean

import uvloop
from blake3 import blake3
from lightkube import ApiError
from lightkube.resources.apps_v1 import Deployment
from lightkube.resources.core_v1 import Pod

from bench.bursts.breakdown import steps_in
from tests.support.kubernetes.control_plane import ControlPlane, control_plane, pod, pod_spec
from tests.support.kubernetes.gates import join_kubernetes, running_gates
from tests.support.kubernetes.kubelets import Kubelets, running_kubelets
from weightline.client import Client, ClusterFile
from weightline.kubernetes.pods import GATE
from weightline.lab.bench.meters import Meters
from weightline.lab.bench.preloading import preloading
from weightline.lab.blueprint import options_of_fleet
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import roomy_folder, scratch_folder
from weightline.lab.synthetic import write_models
from weightline.lab.workloads.model import Event, PublishEvent, RetireEvent, StartEvent, Workload, load
from weightline.lab.workloads.named import generate
from weightline.lab.workloads.summary import floor_s, percentile

DEPLOYMENT_FROM = 20
PATIENCE_S = 150.0
SAMPLE_EVERY_S = 2.0
_began = time.monotonic()


def say(text: str) -> None:
    print(f"{time.monotonic() - _began:6.1f} s  {text}", file=sys.stderr, flush=True)


def digest_of(folder: Path) -> str:
    digest = blake3()
    for path in sorted(path for path in folder.rglob("*") if path.is_file()):
        digest.update(str(path.relative_to(folder)).encode())
        digest.update_mmap(path)
    return digest.hexdigest()


class Player:
    """Sends events on schedule, checks the bytes under each mount, and deletes Pods after their time."""

    def __init__(
        self, workload: Workload, client: Client, plane: ControlPlane, folder: Path, gated: bool
    ) -> None:
        self.waits: list[float] = []
        self.origin_bytes: list[int] = []
        self.waits_by_gate: dict[str, list[float]] = defaultdict(list)
        self.steps: list[tuple[str, str, list[float]]] = []
        """Each measured Pod's node and version, and when it was created, bound, mounted and let start."""
        self.wrong = self.missing = 0
        self._workload = workload
        self._models = {model.version: model for model in workload.models}
        self._client = client
        self._plane = plane
        self._kube = plane.async_client()
        self._gated = gated
        self._sources = write_models(workload.models, folder / "models")
        self._digests = {version: digest_of(source) for version, source in self._sources.items()}
        self._published = {version: asyncio.Event() for version in self._models}
        self._mounted: dict[str, asyncio.Queue[tuple[Pod, Path, float]]] = {}
        self._ending: set[asyncio.Task[None]] = set()
        self._checkers = ThreadPoolExecutor(4)
        self._calls = asyncio.Semaphore(16)

    def fill_disks(self, cluster: LocalCluster) -> None:
        """It restarts the agents. Call it before the kubelets run: a fork aborts once gRPC has begun."""
        with preloading(cluster, self._workload, self._sources):
            for model in self._workload.published_at_outset():
                self._save(model.version)
                self._published[model.version].set()

    async def play(self, kubelets: Kubelets, meters: Meters) -> None:
        workload = self._workload
        self._kubelets, kubelets.on_mounted = kubelets, self._on_mounted
        schedule = workload.schedule()
        if preparation := [event for event in schedule if event.at_s < workload.prepared_by_s]:
            await self._prepare(preparation)
        say("playing")
        zero = time.monotonic() - workload.prepared_by_s
        sampling = asyncio.create_task(self._sample_origin(meters))
        async with asyncio.TaskGroup() as self._tasks:
            if workload.measure_from_s <= workload.prepared_by_s:
                await asyncio.to_thread(meters.begin)
            else:
                self._tasks.create_task(self._begin_at(zero + workload.measure_from_s, meters))
            for index, event in enumerate(schedule[len(preparation) :]):
                await asyncio.sleep(zero + event.at_s - time.monotonic())
                self._tasks.create_task(self._do(f"e{index}", event))
        await asyncio.sleep(1)
        sampling.cancel()
        await asyncio.to_thread(meters.read)

    async def _sample_origin(self, meters: Meters) -> None:
        """Shows when the origin sent more than one copy needs."""
        while True:
            await asyncio.sleep(SAMPLE_EVERY_S)
            await asyncio.to_thread(meters.read_origin)
            self.origin_bytes.append(meters.origin_bytes)

    async def _prepare(self, events: list[Event]) -> None:
        """Fills the disks by `warm`, since Pods would take minutes at Kubernetes' default rates."""
        copies = Counter[str]()
        for event in events:
            if isinstance(event, StartEvent):
                copies[event.version] += event.replicas
        machines = self._workload.fleet.machines
        copies = Counter({version: min(count, machines) for version, count in copies.items()})
        say(f"filling the disks: {dict(copies)}")
        for version, count in copies.items():
            await asyncio.to_thread(self._client.warm, version, count, keep=True)
        while any(self._client.get_version(version).copies < count for version, count in copies.items()):
            await asyncio.sleep(0.5)
        for version in copies:
            await asyncio.to_thread(self._client.warm, version, 0)
        status = self._client.status()
        say(f"the disks are {status.used_bytes / status.disk_bytes:.0%} full")
        await asyncio.sleep(1)

    async def _begin_at(self, at: float, meters: Meters) -> None:
        await asyncio.sleep(at - time.monotonic())
        await asyncio.to_thread(meters.begin)

    def _save(self, version: str) -> None:
        model, source = self._models[version], self._sources[version]
        self._client.publish(version, source, gpus=model.gpus, warm=model.warm, allow_incomplete=True)

    async def _do(self, name: str, event: Event) -> None:
        match event:
            case PublishEvent():
                await asyncio.to_thread(self._save, event.version)
                self._published[event.version].set()
            case RetireEvent():
                await asyncio.to_thread(self._client.retire, event.version)
            case StartEvent():
                await self._published[event.version].wait()
                await self._start(name, event)
            case _:
                raise SystemExit("this benchmark plays no faults")

    async def _start(self, name: str, event: StartEvent) -> None:
        mounted = self._mounted[name] = asyncio.Queue()
        wishes = {"gpus": self._models[event.version].gpus, "gated": self._gated}
        as_deployment = event.replicas >= DEPLOYMENT_FROM
        if as_deployment:
            template = {"metadata": {"labels": {"app": name}}, "spec": pod_spec(event.version, **wishes)}
            spec = {"replicas": 0, "selector": {"matchLabels": {"app": name}}, "template": template}
            await self._kube.create(Deployment.from_dict({"metadata": {"name": name}, "spec": spec}))
            await asyncio.to_thread(
                self._plane.kubectl, "scale", f"deployment/{name}", f"--replicas={event.replicas}"
            )
        else:
            for index in range(event.replicas):
                async with self._calls:
                    await self._kube.create(pod(f"{name}-{index}", event.version, **wishes))
        arrived = []
        with suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                while len(arrived) < event.replicas:
                    arrived.append(await mounted.get())
                    if not as_deployment:
                        self._tasks.create_task(self._serve(event, *arrived[-1], delete=True))
        self.missing += event.replicas - len(arrived)
        # A burst's bytes are read afterwards, since all of these machines share one host's cores.
        for each in arrived if as_deployment else ():
            self._tasks.create_task(self._serve(event, *each, delete=False))
        if as_deployment and event is not self._workload.schedule()[-1]:
            await asyncio.sleep(event.hold_s)
            await self._kube.delete(Deployment, name)

    def _on_mounted(self, mounted: Pod, folders: dict[str, Path]) -> None:
        (folder,) = folders.values()
        wait_s = time.monotonic() - self._kubelets.seen_at[mounted.metadata.uid]
        self._mounted[mounted.metadata.name.partition("-")[0]].put_nowait((mounted, folder, wait_s))

    async def _serve(
        self, event: StartEvent, mounted: Pod, folder: Path, wait_s: float, delete: bool
    ) -> None:
        ends_at = time.monotonic() + event.hold_s
        if event.at_s >= self._workload.measure_from_s:
            self.waits.append(wait_s)
            kubelets, uid = self._kubelets, mounted.metadata.uid
            times = [each[uid] for each in (kubelets.seen_at, kubelets.bound_at, kubelets.mounted_at)]
            self.steps.append((mounted.spec.nodeName, event.version, [*times, times[0] + wait_s]))
            reasons = (each.reason for each in mounted.status.conditions if each.type == GATE)
            self.waits_by_gate[next(reasons, "NoGate")].append(wait_s)
        found = await asyncio.get_running_loop().run_in_executor(self._checkers, digest_of, folder)
        self.wrong += found != self._digests[event.version]
        if delete:
            # Outside the task group: the run ends when the last Pod has mounted, not when it has served.
            asyncio.get_running_loop().call_later(
                ends_at - time.monotonic(),
                lambda: self._ending.add(asyncio.create_task(self._delete(mounted))),
            )

    async def _delete(self, ended: Pod) -> None:
        async with self._calls:
            with suppress(ApiError):
                await self._kube.delete(Pod, ended.metadata.name)


async def measure(
    workload: Workload, cluster: LocalCluster, plane: ControlPlane, gated: bool
) -> dict[str, object]:
    cluster_file = cluster.layout.cluster_file
    with cluster.client() as client, running_gates(cluster_file, plane):
        meters = Meters(client, ClusterFile.load(cluster_file))
        player = Player(workload, client, plane, cluster.layout.root, gated)
        nodes = join_kubernetes(cluster, plane, partial(player.fill_disks, cluster))
        say(f"{len(nodes)} agents serve Pods")
        async with running_kubelets(cluster, plane, nodes) as kubelets:
            say("the drivers are up")
            await player.play(kubelets, meters)
        moved = sum("where Kubernetes put" in client.explain(s.id).decisions[-1] for s in _sample(client))
    waits, floor = sorted(player.waits), floor_s(workload)
    mean = fmean(waits)
    return {
        "workload": workload.name,
        "gated": gated,
        "pods": len(waits),
        "never_mounted": player.missing,
        "wrong_bytes": player.wrong,
        "failed_calls": len(kubelets.failures),
        "first_failure": kubelets.failures[:1],
        "count_and_mean_s_by_gate": {
            reason: (len(some), round(fmean(some), 3)) for reason, some in player.waits_by_gate.items()
        },
        "on_another_node_of_100": moved,
        "origin_copies": round(meters.origin_bytes / workload.models[-1].bytes, 2),
        "origin_mb_by_period": [round((b - a) / 1e6) for a, b in pairwise([0, *player.origin_bytes[:20]])],
        "sources_left": _sources_left(cluster),
        "fetched_bytes": meters.fetched_bytes,
        "half_90_last_s": _phases(cluster, player.steps),
        "floor_s": round(floor, 2),
        "wait_p50_s": round(percentile(waits, 0.5), 3),
        "wait_p99_s": round(percentile(waits, 0.99), 3),
        "wait_mean_s": round(mean, 3),
        "p99_over_floor": round(percentile(waits, 0.99) / floor, 3),
        "mean_over_floor": round(mean / floor, 3),
    }


def _phases(cluster: LocalCluster, steps: list[tuple[str, str, list[float]]]) -> dict[str, list[float]]:
    """When the Pods had got how far, counted from the first one's creation. It suits a single burst."""
    zero, to_monotonic = min(times[0] for *_, times in steps), time.monotonic() - time.time()
    phases = defaultdict(list)
    for node, version, (created, bound, mounted, started) in steps:
        logged = {k: at + to_monotonic for k, at in steps_in(cluster.layout.log(node))[version].items()}
        found = {"created": created, **logged, "bound": bound, "mounted": mounted, "checked": started}
        for phase, at in found.items():
            phases[phase].append(at - zero)
    return {name: [round(percentile(at, share), 2) for share in (0.5, 0.9, 1)] for name, at in phases.items()}


def _sources_left(cluster: LocalCluster) -> dict[str, int]:
    """Why agents gave up a source, which is how they come to read the origin unplanned."""
    text = "".join(log.read_text(errors="replace") for log in cluster.layout.logs.glob("*.log"))
    return dict(Counter(re.findall(r"leaving source .*?: ([a-z ]+)", text)))


def _sample(client: Client) -> list:
    placed = [start for start in client.starts() if start.placed_at]
    return placed[:: max(1, len(placed) // 100)][:100]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workload", help="a file, or a name that `weightline workload` knows")
    parser.add_argument("--machines", type=int)
    parser.add_argument("--days", type=float)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--no-gate", action="store_true")
    options = parser.parse_args()
    if Path(options.workload).is_file():
        workload = load(options.workload)
    else:
        workload = generate(options.workload, options.seed, options.machines, options.days)
    with scratch_folder(roomy_folder(workload.fleet.machines * workload.fleet.disk_bytes, say)) as folder:
        cluster = LocalCluster(folder)
        cluster.up(**options_of_fleet(workload.fleet))
        say("the cluster is up")
        with control_plane(folder / "plane") as plane:
            print(json.dumps(uvloop.run(measure(workload, cluster, plane, not options.no_gate))), flush=True)


if __name__ == "__main__":
    main()
