"""Random faults on a cluster whose machines are Kubernetes nodes, and on Kubernetes' side of it."""

import asyncio
import shutil
import signal
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from random import Random

from tests.support.faults import nemesis
from tests.support.faults.local import Local
from tests.support.faults.pods.load import PodLoad
from tests.support.kubernetes.control_plane import ControlPlane
from tests.support.kubernetes.gates import Gates

# An agent's disk is lost only in a reboot here, since no disk can be replaced under a running container.
NODE = {"kill": 1, "crash": 3, "pause": 2, "cut": 2, "cut_in": 1, "cut_out": 1, "full_disk": 1}
NODE |= {"relapse": 1, "clock_jump": 1, "kill_child": 1, "flip": 1, "flip_arriving": 1}
NODE |= {"crash_driver": 3, "pause_driver": 1, "lose_pin_files": 2, "reboot": 2, "wipe": 1}
NODE |= {"crash_runtime": 1, "rot": 1, "rot_unwatched": 2}
CONTROLLER = {"kill": 2, "pause": 2, "cut": 1, "wipe": 1, "depose": 2, "kill_most": 1, "kill_all": 1}
DISASTERS = {"restore": 4, "accept_loss": 2}
ORIGIN = {"kill": 2, "pause": 2, "cut": 1, "stutter": 1, "change_origin": 2}
KUBERNETES = {"crash_gate": 3, "pause_gate": 2, "crash_api_server": 1, "pause_api_server": 1}


class NodeLane(nemesis.Lane):
    """Adds the faults that only a Kubernetes node has."""

    load: PodLoad

    async def crash_driver(self, node: str) -> None:
        with self._noted("crash_driver", node):
            self.load.kubelets.kill_driver(node)
            await self._a_while()
            await self.load.kubelets.start_driver(node)

    async def pause_driver(self, node: str) -> None:
        with self._noted("pause_driver", node):
            self.load.kubelets.drivers[node].send_signal(signal.SIGSTOP)
            await self._a_while()
            self.load.kubelets.drivers[node].send_signal(signal.SIGCONT)

    async def crash_runtime(self, node: str) -> None:
        """While the driver holds it, for want of the agent."""
        with self._noted("crash_runtime", node):
            async with self._killed("kill", node):
                self.load.kubelets.crash_containers(node)
                await self._a_while()
                self.load.kubelets.kill_runtime(node)

    async def rot(self, node: str) -> None:
        """Every copy is damaged, and then every container crashes."""
        with self._noted("flip", node):
            for path in sorted(self.local.disks[node].glob("copies/*/shard-0.bin")):
                await self._plant("flip", node, path, 0.5)
            await asyncio.sleep(0.3)
            self.load.kubelets.crash_containers(node)

    async def rot_unwatched(self, node: str) -> None:
        """The same while the driver and the agent are both down, as in an upgrade."""
        with self._noted("crash_driver", node):
            self.load.kubelets.kill_driver(node)
            async with self._killed("kill", node):
                await self.rot(node)
                await self._a_while()
            await self.load.kubelets.start_driver(node)

    async def lose_pin_files(self, node: str) -> None:
        """They are not synced. The containers run on, so only their mounts keep the copies."""
        with self._noted("lose_pin_files", node):
            async with self._killed("kill", node):
                shutil.rmtree(self.local.disks[node] / "pins", ignore_errors=True)

    async def reboot(self, node: str) -> None:
        async with self._powered_off(node):
            await self._a_while()

    async def wipe(self, node: str) -> None:
        async with self._powered_off(node):
            self.local.wipe(node)

    @asynccontextmanager
    async def _powered_off(self, node: str) -> AsyncIterator[None]:
        with self._noted("reboot", node):
            async with self.load.kubelets.powered_off(node), self._killed("kill", node):
                yield


async def _disturb_kubernetes(
    plane: ControlPlane, gates: Gates, load: PodLoad, kinds: dict[str, int], rng: Random, deadline: float
) -> None:
    while time.monotonic() < deadline:
        await asyncio.sleep(rng.uniform(4, 20))
        kind, seconds = rng.choices(list(kinds), list(kinds.values()))[0], nemesis.a_while_s(rng)
        process = gates.leader() if kind.endswith("gate") else plane.processes["kube-apiserver"]
        if process is None:
            continue
        with load.caller.recorder.fault(kind, "kubernetes"):
            if kind.startswith("pause"):
                process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(seconds)
                process.send_signal(signal.SIGCONT)
            elif kind == "crash_gate":
                process.kill()
                gates.add()
            else:
                plane.restart("kube-apiserver")
                while not await asyncio.to_thread(plane.answers, "get", "--raw", "/readyz"):
                    await asyncio.sleep(0.3)


async def disturb(
    local: Local,
    plane: ControlPlane,
    gates: Gates,
    load: PodLoad,
    seed: int,
    seconds: float,
    only: list[str],
    disasters: bool,
) -> None:
    def drawn(kinds: dict[str, int]) -> dict[str, int]:
        return {kind: share for kind, share in kinds.items() if kind in (only or kinds)}

    deadline = time.monotonic() + seconds
    lanes = [
        (nemesis.Lane, local.controllers, CONTROLLER | (DISASTERS if disasters else {}), 7.0),
        (NodeLane, local.machines[0::2], NODE, 2.0),
        (NodeLane, local.machines[1::2], NODE, 2.0),
        (nemesis.Lane, ["origin"], ORIGIN, 8.0),
    ]
    async with asyncio.TaskGroup() as tasks:
        for lane, nodes, kinds, rest_s in lanes:
            if allowed := drawn(kinds):
                rng = Random(f"{seed} {nodes}")
                tasks.create_task(lane(local, load, nodes, allowed, rng).run(deadline, rest_s))
        if allowed := drawn(KUBERNETES):
            rng = Random(f"{seed} kubernetes")
            tasks.create_task(_disturb_kubernetes(plane, gates, load, allowed, rng, deadline))
        tasks.create_task(asyncio.sleep(seconds))
