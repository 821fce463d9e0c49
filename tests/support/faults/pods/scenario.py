"""The course of a run with Pods: load under faults, then calm, in which every pin must be given back."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from random import Random

from tests.support.faults.caller import Caller
from tests.support.faults.local import Local
from tests.support.faults.observers import follow_events, note_stalls, poll
from tests.support.faults.pods.kubelets import RecordingKubelets
from tests.support.faults.pods.load import ALLOWED, PodLoad
from tests.support.faults.record import Recorder
from tests.support.faults.scenario import RECOVERY_S, NoRecovery, all_controllers_vote, expecting, until
from tests.support.kubernetes.control_plane import ControlPlane, pod
from weightline.lab.cluster import LocalCluster


async def play(
    local: Local, plane: ControlPlane, seed: int, disturb: Callable[[PodLoad], Awaitable[None]]
) -> None:
    recorder = Recorder(local.folder / "record" / "clients.jsonl")
    recorder.note("allowed", namespaces=ALLOWED)
    caller = Caller(local.cluster_file, recorder, Random(seed))

    async def is_allowed() -> bool:
        return (await caller.insist("GET", "/v1/kubernetes"))["reply"]["allowed"] == ALLOWED

    try:
        async with asyncio.TaskGroup() as tasks:
            kubelets = RecordingKubelets(LocalCluster(local.home), plane, tasks, recorder)
            load = PodLoad(caller, local.folder / "models", seed, plane.async_client(), kubelets)
            await asyncio.gather(
                load.prepare(), until(is_allowed), *map(kubelets.start_driver, local.machines)
            )
            watching = [poll(caller, place) for place in range(len(caller.urls))]
            watching += [follow_events(caller, load.states), note_stalls(caller), load.follow_pod_events()]
            watching += [kubelets.follow_pods(asyncio.Event()), local.measure_disks(recorder)]
            observers = list(map(tasks.create_task, watching))
            playing = tasks.create_task(load.play())
            await disturb(load)
            load.running = False
            await all_controllers_vote(caller)
            async with expecting(recorder, "every Pod is deleted"):
                await playing
                await load.repair_origin()
            await _converge(local, load)
            await local.inspect(load)
            for node in local.machines:
                kubelets.kill_driver(node)
            for observer in observers:
                observer.cancel()
        recorder.note("end")
    except* NoRecovery:
        recorder.note("end")
    finally:
        await caller.close()


async def _converge(local: Local, load: PodLoad) -> None:
    caller, recorder = load.caller, load.caller.recorder

    async def machines_ready() -> bool:
        return all(machine["state"] == "ready" for machine in await caller.list_all("/v1/machines?"))

    async def nothing_held() -> bool:
        return (
            not load.kubelets.pods
            and not await caller.list_all("/v1/starts?state=live&")
            and not any(copy["pins"] for copy in await caller.list_all("/v1/copies?"))
            and not any(any((local.disks[node] / "pins").glob("*")) for node in local.machines)
        )

    async def runs(version: str, **spec: object) -> bool:
        return await load.run_pod(pod(load.new_key(), version, gpus=1, **spec), RECOVERY_S, 0)

    async def run_each(versions: list[str], **spec: object) -> None:
        for version in versions:
            await until(partial(runs, version, **spec))

    async with expecting(recorder, "every machine is ready"):
        await until(machines_ready)
    async with expecting(recorder, "no start, pin or pin file is left of the deleted Pods"):
        await until(nothing_held)
    async with expecting(recorder, "every version runs in a gated Pod, and every node runs a Pod"):
        versions = list(load.models)
        await asyncio.gather(
            *(run_each(versions[first::4]) for first in range(4)),
            *(run_each(versions[:1], gated=False, nodeName=node) for node in local.machines),
        )
    async with expecting(recorder, "no start, pin or pin file is left"):
        await until(nothing_held)
        await caller.list_all("/v1/starts?")
