"""How soon each gate is answered on a large cluster: `python -m bench.kubernetes.gates`.

The controllers, the gate controllers, the API server and the scheduler are real, the last with its limit on
calls lifted. The agents are those of `bench.control_plane.load`, and no kubelet runs, so no start is claimed.
A Pod's time runs from just before its creation until a watch shows its gate lifted or, if it must wait for
a fetch, its nomination. Pods arrive at random, with popular versions more likely, and are deleted later.
"""

import argparse
import asyncio
import gc
import json
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil
import uvloop
from lightkube import KubeConfig
from lightkube.resources.core_v1 import Pod

from bench.control_plane.fleet import Fleet, light_fleet
from tests.support.kubernetes.control_plane import ControlPlane, control_plane, node, pod
from tests.support.kubernetes.gates import running_gates
from weightline.client.kubernetes import KubernetesCalls
from weightline.kubernetes.gate.transport import Connection
from weightline.kubernetes.gate.watching import follow
from weightline.kubernetes.pods import GATE
from weightline.lab.workloads.summary import percentile

HOLD_S = 15.0
SETTLE_S = 10.0
PERIOD_S = 2.0


class Traffic:
    """Creates and deletes the Pods, and notes what becomes of each."""

    def __init__(self, fleet: Fleet, plane: ControlPlane) -> None:
        self._fleet = fleet
        self._kube = Connection(KubeConfig.from_file(plane.kubeconfig)).client
        self._calls = asyncio.Semaphore(24)
        self._sent_at: dict[str, float] = {}
        self._creations: dict[str, float] = {}
        self._answers: dict[str, tuple[float, str]] = {}
        self._nominated: dict[str, str] = {}
        self._bound: dict[str, str] = {}

    async def add_nodes(self) -> None:
        async def add(index: int) -> None:
            async with self._calls:
                await self._kube.create(node(f"m{index}"))

        await asyncio.gather(*map(add, range(self._fleet.machines)))

    async def run(self, rate: float, seconds: float) -> dict[str, object]:
        listed, rng = asyncio.Event(), self._fleet.rng
        watch = asyncio.create_task(follow(self._kube, Pod, self._see, lambda *_: None, listed))
        await listed.wait()
        lives, due = [], time.monotonic()
        for index in range(round(rate * seconds)):
            due += rng.expovariate(rate)
            await asyncio.sleep(due - time.monotonic())
            self._sent_at[f"p{index}"] = due
            lives.append(asyncio.create_task(self._live(f"p{index}", rng.choice((1, 1, 2, 4)))))
        until = time.monotonic() + SETTLE_S
        while len(self._answers) < len(lives) and time.monotonic() < until:
            await asyncio.sleep(0.1)
        for task in (watch, *lives):
            task.cancel()
        await self._kube.close()
        times = sorted(seconds for seconds, _ in self._answers.values())
        began, by_period = min(self._sent_at.values()), defaultdict(list)
        for name, (seconds, _) in self._answers.items():
            by_period[int((self._sent_at[name] - began) / PERIOD_S)].append(seconds)
        return {
            "worst_ms_by_period": [round(1000 * max(by_period[period])) for period in sorted(by_period)],
            "pods": len(lives),
            "unanswered": len(lives) - len(times),
            "answers": dict(Counter(reason for _, reason in self._answers.values())),
            "bound": len(self._bound),
            "bound_as_nominated": sum(self._nominated.get(name) == on for name, on in self._bound.items()),
            "creation_p99_ms": round(1000 * percentile(sorted(self._creations.values()), 0.99)),
            "answer_p50_ms": round(1000 * percentile(times, 0.5)),
            "answer_max_ms": round(1000 * times[-1]),
            "answer_p99_ms": round(1000 * percentile(times, 0.99)),
        }

    async def _live(self, name: str, gpus: int) -> None:
        async with self._calls:
            await self._kube.create(pod(name, self._fleet.popular_version(), gpus=gpus))
        await asyncio.sleep(HOLD_S)
        async with self._calls:
            await self._kube.delete(Pod, name)

    def _see(self, seen: Pod) -> None:
        name = seen.metadata.name
        self._creations.setdefault(name, time.monotonic() - self._sent_at[name])
        if seen.status.nominatedNodeName:
            self._nominated[name] = seen.status.nominatedNodeName
        if seen.spec.nodeName:
            self._bound[name] = seen.spec.nodeName
        for condition in seen.status.conditions or ():
            if condition.type == GATE and (condition.status == "False" or not seen.spec.schedulingGates):
                self._answers.setdefault(name, (time.monotonic() - self._sent_at[name], condition.reason))


async def measure(fleet: Fleet, plane: ControlPlane, rate: float, seconds: float) -> dict[str, object]:
    traffic = Traffic(fleet, plane)
    await traffic.add_nodes()
    with running_gates(fleet.cluster.layout.cluster_file, plane) as gates:
        while not all(KubernetesCalls(fleet.client).read().nodes.values()):
            await asyncio.sleep(0.5)
        gc.freeze()
        gc.disable()
        leader = psutil.Process(gates.leader().pid)
        leader.cpu_percent()
        figures = await traffic.run(rate, seconds)
        return {"gate_cpu_percent": leader.cpu_percent(), "gate_mb": leader.memory_info().rss >> 20} | figures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--machines", type=int, default=2_000)
    parser.add_argument("--rate", type=float, default=200.0, help="Pods a second")
    parser.add_argument("--seconds", type=float, default=30.0)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    options = parser.parse_args()
    with (
        light_fleet(options.machines, 1_000, 5, options.seed, None, kubernetes=True) as fleet,
        tempfile.TemporaryDirectory() as folder,
        control_plane(Path(folder), qps=5_000) as plane,
    ):
        print(json.dumps(uvloop.run(measure(fleet, plane, options.rate, options.seconds))), flush=True)


if __name__ == "__main__":
    main()
