"""Custody settles once the faults have ended, and a purged version's copies leave the disks."""

import asyncio
from collections import Counter
from random import Random

from tests.support.faults.load import Load
from tests.support.faults.local import Local
from tests.support.faults.models import make_model
from tests.support.faults.scenario import expecting, until

CUSTODIANS = 3
WARMING_S = 8


async def purge(local: Local, load: Load, rng: Random) -> None:
    """Half of the time the version shares a file with one that stays."""
    caller, version = load.caller, f"gone:{load.new_key()}"
    sibling = rng.choice([None, rng.choice(list(load.models.values()))])
    model = make_model(local.folder / version.replace(":", "-"), rng, 300_000, sibling)

    async def succeeds(action: str, body: dict | None = None) -> bool:
        call = await caller.insist("POST", f"/v1/versions/{version}/{action}", body, key=load.new_key())
        return call["status"] == 200

    async def has_left() -> bool:
        """An agent of 0.6.0 keeps its copy until it needs the room."""
        folder, upgraded = version.replace(":", "@"), {*local.machines} - {*local.not_upgraded}
        is_on_disk = await asyncio.to_thread(
            lambda: any(any(local.disks[name].glob(f"*/{folder}")) for name in upgraded)
        )
        copies = await caller.list_all(f"/v1/copies?version={version}&")
        return not is_on_disk and upgraded.isdisjoint(copy["machine"] for copy in copies)

    with caller.recorder.fault("purge", "origin"):
        async with expecting(caller.recorder, f"{version} is saved, copied and purged"):
            await until(lambda: load.publish(version, model))
            await until(lambda: succeeds("warm", {"copies": CUSTODIANS + 1, "keep": rng.random() < 0.5}))
            await asyncio.sleep(WARMING_S)
            await until(lambda: succeeds("retire"))
            await until(lambda: succeeds("purge"))
        async with expecting(caller.recorder, f"the copies of {version} leave the disks"):
            await until(has_left)
    caller.recorder.note("procedure", name="purge")


async def await_custody(load: Load) -> None:
    """No copy is marked unless another is in custody, and a version with many copies has three in it."""

    async def has_settled() -> bool:
        copies = await load.caller.list_all("/v1/copies?")
        held = Counter(copy["version"] for copy in copies)
        in_custody = Counter(copy["version"] for copy in copies if copy["custody"])
        marks_are_backed = all(in_custody[copy["version"]] for copy in copies if copy["evictable"])
        popular = (version for version, count in held.items() if count > CUSTODIANS)
        return marks_are_backed and all(in_custody[version] == CUSTODIANS for version in popular)

    async with expecting(load.caller.recorder, "custody has settled"):
        await until(has_settled)
