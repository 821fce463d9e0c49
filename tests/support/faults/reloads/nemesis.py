"""Faults that wait for a step of a reload or a prestart, and hit an agent, a keeper or the leader."""

import asyncio
import json
import os
import time
from itertools import cycle
from random import Random

from tests.support.faults.load import Load
from tests.support.faults.local import Local
from tests.support.faults.nemesis import Lane
from tests.support.faults.scenario import all_controllers_vote

STEPS = ("prestart", "first hook", "fetch", "drain", "hook")
FAULTS = {
    "leader": ("kill", "kill", "pause", "cut", "depose"),
    "agent": ("crash", "crash", "crash", "kill", "pause", "cut", "old_disk"),
    "keeper": ("kill_keeper",),
}


async def machine_in(step: str, load: Load, machines: list[str]) -> str:
    """One on which that step has just begun."""
    with (load.caller.recorder.folder / "engines.jsonl").open("a+") as notes:
        notes.seek(0, os.SEEK_END)
        before = None
        while True:
            if step in ("fetch", "drain"):
                now = {
                    seat["machine"]
                    for start in await load.caller.list_all("/v1/starts?state=running&")
                    if start["next_version"] and bool(start["reason"]) == (step == "drain")
                    for seat in start["members"] or [start]
                }
                found, before = sorted(now - before) if before is not None else [], now
            else:
                found = [
                    each["machine"] for each in map(json.loads, notes.readlines()) if _step(each) == step
                ]
            if hit := next(filter(machines.__contains__, found), None):
                return hit
            await asyncio.sleep(0.05)


def _step(note: dict) -> str | None:
    if note["kind"] == "load_began":
        return "first hook" if note["is_first"] else "hook"
    return "prestart" if note["kind"] == "process_began" and not note["start"] else None


async def disturb(local: Local, load: Load, *, seed: int, seconds: float, disasters: bool) -> None:
    """It goes on past its time until each lane has struck at every step."""
    deadline = time.monotonic() + seconds

    async def strike(who: str, nodes: list[str]) -> None:
        rng = Random(f"{seed} {who}")
        lane, leads = Lane(local, load, nodes, {}, rng), who == "leader"
        for count, step in enumerate(cycle(rng.sample(STEPS, len(STEPS)))):
            if count >= len(STEPS) and time.monotonic() > deadline:
                return
            await asyncio.sleep(rng.uniform(0, 4))
            leader = await lane._leader()
            machine = await machine_in(step, load, local.machines if leads else nodes)
            load.caller.recorder.note("aimed", step=step, at_a=who)
            kind = rng.choice(FAULTS[who] + ("restore",) * 3 * (disasters and leads))
            await getattr(lane, kind)(leader if leads else machine)
            if leads:
                await all_controllers_vote(load.caller)

    async def stop_replicas() -> None:
        """So that there are prestarts to aim at, whatever the faults leave alive."""
        rng = Random(seed)
        while True:
            await asyncio.sleep(5)
            if running := await load.caller.list_all("/v1/starts?state=running&"):
                await load.caller.insist("DELETE", f"/v1/starts/{rng.choice(running)['id']}")

    stopping = asyncio.create_task(stop_replicas())
    await asyncio.gather(
        strike("leader", local.controllers),
        strike("agent", local.machines[0::2]),
        strike("keeper", local.machines[1::2]),
    )
    stopping.cancel()
