"""The course of a run: load under faults, then calm, in which the cluster must converge."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path
from random import Random

from tests.support.faults.caller import Caller
from tests.support.faults.load import Load
from tests.support.faults.observers import follow_events, note_stalls, poll
from tests.support.faults.record import Recorder

# How long each step of recovery may take once nothing is broken.
RECOVERY_S = 90


class NoRecovery(Exception):
    """Ends a run early. The record already says what did not recover."""


@asynccontextmanager
async def expecting(recorder: Recorder, goal: str) -> AsyncIterator[None]:
    began = time.time()
    try:
        async with asyncio.timeout(RECOVERY_S):
            yield
    except TimeoutError:
        recorder.note("goal", goal=goal, began=began, reached=False)
        raise NoRecovery(goal) from None
    recorder.note("goal", goal=goal, began=began, reached=True)


async def until(condition: Callable[[], Awaitable[bool]]) -> None:
    while not await condition():
        await asyncio.sleep(0.25)


async def all_controllers_vote(caller: Caller) -> None:
    async def voting() -> bool:
        calls = await asyncio.gather(
            *(caller.call(name, "GET", "/v1/cluster") for name in caller.controllers)
        )
        return all(
            call["status"] == 200 and all(one["state"] == "voting" for one in call["reply"]["controllers"])
            for call in calls
        )

    async with expecting(caller.recorder, "every controller votes"):
        await until(voting)


async def converge(load: Load) -> None:
    caller, recorder = load.caller, load.caller.recorder

    async def machines_ready() -> bool:
        return all(machine["state"] == "ready" for machine in await caller.list_all("/v1/machines?"))

    async def deployments_full() -> bool:
        live = await caller.list_all("/v1/starts?state=live&")
        wanted = [
            (deployment["name"], deployment["version"], "running")
            for deployment in await caller.list_all("/v1/deployments?")
            for _ in range(deployment["replicas"])
        ]
        return sorted(wanted) == sorted(
            (one["deployment"] or "", one["version"], one["state"]) for one in live
        )

    async def nothing_held() -> bool:
        return (
            not await caller.list_all("/v1/starts?state=live&")
            and not any(copy["pins"] for copy in await caller.list_all("/v1/copies?"))
            and all(one["free_gpus"] == one["gpus"] for one in await caller.list_all("/v1/machines?"))
        )

    async def serves(version: str) -> bool:
        body = {"version": version, "replicas": 1, "runtime": "plain", "key": load.new_key()}
        call = await caller.insist("POST", "/v1/starts", body)
        if call["status"] != 200:
            return False
        start = call["reply"]["items"][0]["id"]
        load.held.add(start)
        await load.wait_until_served([start], RECOVERY_S)
        served = (await caller.insist("GET", f"/v1/starts/{start}"))["reply"].get("state") == "running"
        await caller.insist("DELETE", f"/v1/starts/{start}")
        load.held.remove(start)
        return served

    async def serve_each(versions: Iterator[str]) -> None:
        for version in versions:
            await until(partial(serves, version))

    async with expecting(recorder, "every machine is ready"):
        await until(machines_ready)
    async with expecting(recorder, "deployments are at their count, and nothing else is live"):
        await until(deployments_full)
    async with expecting(recorder, "every version runs"):
        for deployment in await caller.list_all("/v1/deployments?"):
            await caller.insist("DELETE", f"/v1/deployments/{deployment['name']}", key=load.new_key())
        waiting = iter(load.models)
        await asyncio.gather(*(serve_each(waiting) for _ in range(3)))
    async with expecting(recorder, "no start, pin or GPU is held"):
        await until(nothing_held)
    async with expecting(recorder, "the catalog can be listed"):
        began = time.time()
        starts = await caller.list_all("/v1/starts?")
        versions = await caller.list_all("/v1/versions?")
        recorder.note("census", began=began, ids=[start["id"] for start in starts], versions=versions)
    await asyncio.sleep(1.5)  # The last events, and any server that outlived its start, reach the record.


async def play(
    cluster_file: Path,
    folder: Path,
    seed: int,
    disturb: Callable[[Load], Awaitable[None]],
    inspect: Callable[[Load], Awaitable[None]] | None = None,
    make_load: Callable[[Caller, Path, int], Load] = Load,
) -> None:
    """`disturb` returns when the faults are over. `inspect` looks at the cluster once it has converged."""
    recorder = Recorder(folder / "record" / "clients.jsonl")
    caller = Caller(cluster_file, recorder, Random(seed))
    load = make_load(caller, folder / "models", seed)
    try:
        await load.prepare()
        async with asyncio.TaskGroup() as tasks:
            observers = [tasks.create_task(poll(caller, place)) for place in range(len(caller.urls))]
            observers.append(tasks.create_task(follow_events(caller, load.states)))
            observers.append(tasks.create_task(note_stalls(caller)))
            observers.append(tasks.create_task(load.stop_strays()))
            playing = tasks.create_task(load.play())
            await disturb(load)
            load.running = False
            await all_controllers_vote(caller)
            async with expecting(recorder, "every request is settled"):
                await playing
                await load.repair_origin()
            await converge(load)
            if inspect:
                await inspect(load)
            for observer in observers:
                observer.cancel()
        recorder.note("end")
    except* NoRecovery:
        recorder.note("end")
    finally:
        await caller.close()
