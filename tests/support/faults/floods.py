"""Faults that clients cause: the largest legal request, a catalog filled to its quota, and a crowd."""

import asyncio
import hashlib
import json
import time
from random import Random

import aiohttp

from tests.support.faults.checks.history import RETURN_S, UNDEFINED_RUNTIME
from tests.support.faults.load import Load
from tests.support.faults.local import Local
from tests.support.faults.record import Entry
from tests.support.faults.scenario import all_controllers_vote, expecting, until

# Nearly the 2,048 bytes that a request may have.
LABELS = {f"k{index}": "x" * 93 for index in range(20)}
MOST_REPLICAS = 5000
FULL_FOR_S = 15
READERS_IN_A_PROCESS = 100


async def large_commit(local: Local, load: Load) -> None:
    """Every controller loses power just after the largest request. Its key must give the same starts."""
    key, replicas = load.new_key(), MOST_REPLICAS

    async def is_answered() -> bool:
        nonlocal replicas
        while (status := (await _ask(load, replicas, key))["status"]) == 413:
            replicas = replicas * 97 // 100
        return status == 200

    async with expecting(load.caller.recorder, "the largest request is answered"):
        await until(is_answered)
    with load.caller.recorder.fault("kill", *local.controllers):
        await local.act("kill", *local.controllers)
        await local.act("restart", *local.controllers)
    await all_controllers_vote(load.caller)
    if not local.quota_bytes:  # A small catalog keeps too few ended starts.
        async with expecting(load.caller.recorder, "the largest request is answered again"):
            await until(is_answered)


async def fill_catalog(local: Local, load: Load, rng: Random) -> None:
    """Refused starts go on arriving after the catalog has said that it is full. It may then lose power."""
    caller = load.caller

    async def is_full() -> bool:
        calls = await asyncio.gather(*(_ask(load, 300, load.new_key()) for _ in range(4)))
        return any((call["reason"] or {}).get("cause") == "catalog_full" for call in calls)

    async def has_room() -> bool:
        return (await _ask(load, 1, load.new_key()))["status"] == 200

    with caller.recorder.fault("fill", "catalog") as facts:
        async with expecting(caller.recorder, "a catalog that is being filled says that it is full"):
            await until(is_full)
        facts["notices"] = (await caller.insist("GET", "/v1/status"))["reply"]["notices"]
        deadline = time.monotonic() + FULL_FOR_S
        while time.monotonic() < deadline:
            await is_full()
            await asyncio.sleep(0.1)
        if rng.random() < 0.5:
            with caller.recorder.fault("kill", *local.controllers):
                await local.act("kill", *local.controllers)
                await local.act("restart", *local.controllers)
            await all_controllers_vote(caller)
        async with expecting(caller.recorder, "a full catalog makes room"):
            await until(has_room)


async def stampede(local: Local, load: Load, rng: Random) -> None:
    """Every controller is killed or paused under a crowd of clients, which then all come back at once."""
    action, undo = rng.choice([("kill", "restart"), ("pause", "resume")])
    async with load.stock_clients(in_processes(local.crowd)):
        await asyncio.sleep(10)
        with load.caller.recorder.fault(action, *local.controllers):
            await local.act(action, *local.controllers)
            await asyncio.sleep(12)
            await local.act(undo, *local.controllers)
        await asyncio.sleep(RETURN_S + 5)
    load.caller.recorder.note("procedure", name="stampede")


def in_processes(readers: int) -> list[int]:
    return [min(READERS_IN_A_PROCESS, left) for left in range(readers, 0, -READERS_IN_A_PROCESS)]


async def _ask(load: Load, replicas: int, key: str) -> Entry:
    """Asks for starts that must be refused. They are too many to record, so only their ids' hash is."""
    caller = load.caller
    body = {"version": next(iter(load.models)), "replicas": replicas, "key": key}
    body |= {"runtime": UNDEFINED_RUNTIME, "labels": LABELS}
    call = {"key": key, "replicas": replicas, "sent": time.time(), "status": None, "reason": None}
    try:
        async with caller.session.post(caller.urls[caller.anyone()] + "/v1/starts", json=body) as response:
            reply = json.loads(await response.read())
            ids = sorted(start["id"] for start in reply.get("items", []))
            call |= {"status": response.status, "reason": reply.get("reason"), "count": len(set(ids))}
            call["ids"] = hashlib.sha256(" ".join(ids).encode()).hexdigest()
    except (aiohttp.ClientError, TimeoutError):
        pass
    caller.recorder.note("flood", **call)
    return call
