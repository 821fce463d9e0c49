"""Faults that are aimed: each waits for some group to reach a step, and hits a member or the leader there."""

import asyncio
import time
from itertools import cycle
from random import Random

from tests.support.faults.load import Load
from tests.support.faults.local import Local
from tests.support.faults.nemesis import Lane
from tests.support.faults.record import Entry
from tests.support.faults.scenario import all_controllers_vote

STEPS = ("queued", "placed", "running", "stopping")
OF_MEMBERS = ("kill", "kill", "crash", "pause", "cut", "cut_out", "wipe", "old_disk", "kill_keeper")
OF_LEADERS = ("kill", "kill", "pause", "cut", "depose", "wipe")


async def disturb(local: Local, load: Load, *, seed: int, seconds: float, disasters: bool) -> None:
    """It goes on past its time until each lane has struck at every step."""
    deadline = time.monotonic() + seconds

    async def group_at(step: str, nodes: list[str]) -> tuple[Entry, list[str]]:
        while True:
            for start in await load.caller.list_all(f"/v1/starts?state={step}&"):
                hit = [each["machine"] for each in start["members"] if each["machine"] in nodes]
                if hit or (start["members"] and nodes is local.controllers):
                    return start, hit
            await asyncio.sleep(0.05)

    async def strike(nodes: list[str], kinds: tuple[str, ...]) -> None:
        rng = Random(f"{seed} {nodes}")
        lane = Lane(local, load, nodes, {}, rng)
        for count, step in enumerate(cycle(rng.sample(STEPS, len(STEPS)))):
            if count >= len(STEPS) and time.monotonic() > deadline:
                return
            await asyncio.sleep(rng.uniform(0, 4))
            leader = await lane._leader()
            start, hit = await group_at(step, nodes)
            load.caller.recorder.note(
                "aimed", step=step, start=start["id"], at_a="member" if hit else "leader"
            )
            await getattr(lane, rng.choice(kinds))(rng.choice(hit or [leader]))
            if not hit:
                await all_controllers_vote(load.caller)

    await asyncio.gather(
        strike(local.controllers, OF_LEADERS + ("restore",) * 4 * disasters),
        strike(local.machines[0::2], OF_MEMBERS),
        strike(local.machines[1::2], OF_MEMBERS),
    )
