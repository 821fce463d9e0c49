"""A second host boots from an image of a machine's disk, with its name and its key."""

import asyncio
import time
from random import Random

from tests.support.faults.hosts import Hosts
from tests.support.faults.load import Load
from tests.support.faults.scenario import expecting, until

LASTS_S = 15


async def clone(hosts: Hosts, load: Load, rng: Random, machine: str) -> None:
    """Half the time the original's agent restarts meanwhile, which is the clone's best chance."""
    caller, restarts = load.caller, rng.random() < 0.5
    with caller.recorder.fault("clone", machine) as facts:
        async with hosts.cloned(machine) as (address, has_served):
            facts |= {"address": address, "in_effect": time.time()}
            deadline = time.monotonic() + LASTS_S
            if restarts:
                with caller.recorder.fault("crash", machine):
                    await hosts.act("crash", machine)
                    await asyncio.sleep(rng.uniform(1, 4))
                    await hosts.act("restart", machine)
            await asyncio.sleep(deadline - time.monotonic())
            facts["notices"] = (await caller.insist("GET", "/v1/status"))["reply"]["notices"]
            ended = time.time()
        facts["took_over"] = has_served() or await hosts.restart_if_exited(machine)
    # A clone may take the name of a machine with no servers. Its end is then that machine's power loss.
    if facts["took_over"]:

        async def is_back() -> bool:
            await hosts.restart_if_exited(machine)
            await asyncio.sleep(4)
            state = (await caller.insist("GET", f"/v1/machines/{machine}"))["reply"].get("state")
            return state not in ("silent", "dead") and not await hosts.restart_if_exited(machine)

        try:
            async with expecting(caller.recorder, f"{machine} takes its name back"):
                await until(is_back)
        finally:
            caller.recorder.note("operation", action="kill", nodes=[machine], began=ended)
