"""The origin loses a file for good, so that the machines' copies are the last, while eviction goes on."""

import asyncio
import math
import os
import time
from pathlib import Path
from random import Random

from tests.support.faults.caller import must
from tests.support.faults.load import Load
from tests.support.faults.local import Local, flip_byte
from tests.support.faults.scenario import expecting, until

# No other version has this file.
OWN_FILE = "more/shard-1.bin"
DAMAGED_FOR_S = 25
# A machine's look at the origin lets it evict a last copy for this long.
CONFIRMED_FOR_S = 10
UNTOLD_FOR_S = 20


def damage(path: Path, how: str) -> None:
    middle = path.stat().st_size // 2
    if how == "alter":
        flip_byte(path, middle, quietly=False)
    else:
        os.truncate(path, middle) if how == "shorten" else path.unlink()


async def lose_at_origin(local: Local, load: Load, rng: Random) -> None:
    """`verify` must find it, a copy must stay until it is published again, and that must mend it."""
    caller, how = load.caller, rng.choice(["alter", "shorten", "delete"])
    held = sorted({copy["version"] for copy in await caller.list_all("/v1/copies?")} & load.models.keys())
    version = Random(rng.random()).choice(held or list(load.models))
    model, disk = load.models[version], local.disks["origin"]
    data = (model.folder / OWN_FILE).read_bytes()

    async def is_broken() -> bool:
        return (await caller.insist("GET", f"/v1/versions/{version}"))["reply"].get("origin_broken", False)

    async def is_found() -> bool:
        await caller.call(caller.anyone(), "POST", "/v1/verifications", {"version": version})
        return await is_broken()

    async def is_mended() -> bool:
        return await load.publish(version, model) and not await is_broken()

    with caller.recorder.fault("change_origin", "origin", how=how):
        for path in disk.rglob("*data*"):
            if path.is_file() and path.stat().st_size == len(data) and path.read_bytes() == data:
                damage(path, how)
        await must("sync", "--file-system", disk)
        protected_from = math.inf
        # That look cannot see an altered file, whose size and date are as they were.
        if how != "alter" and not local.not_upgraded:
            protected_from = time.time() + CONFIRMED_FOR_S
            await asyncio.sleep(UNTOLD_FOR_S)
        async with expecting(caller.recorder, f"verify finds the origin's damage to {version}"):
            await until(is_found)
        found = time.time()
        await asyncio.sleep(DAMAGED_FOR_S)
        notices = (await caller.insist("GET", "/v1/status"))["reply"]["notices"]
        facts = {"began": found, "protected_from": min(protected_from, found), "notices": notices}
        caller.recorder.note("origin_loss", version=version, **facts)
        async with expecting(caller.recorder, f"publishing {version} again mends it"):
            await until(is_mended)
    caller.recorder.note("procedure", name="repair")
