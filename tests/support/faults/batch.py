"""Preemptible work that takes every GPU that it can get, so that all other load has to preempt."""

import asyncio
from random import Random

from tests.support.faults.checks.preemption import BATCH_DRAIN_S
from tests.support.faults.load import Load

PATH = "/v1/deployments/batch"


class BatchLoad(Load):
    async def play(self) -> None:
        await asyncio.gather(
            super().play(), _fill(self, self._random("fill")), _deploy(self, self._random("batch"))
        )


async def _fill(load: Load, rng: Random) -> None:
    mine: set[str] = set()
    while load.running:
        body = {
            "version": rng.choice(list(load.models)[:2]),
            "replicas": 8,
            "gpus": rng.choice([1, 1, 2, 4]),
            "runtime": "plain",
            "priority": rng.choice([-3, -3, -3, -2]),
            "preemptible": True,
            "key": load.new_key(),
        }
        call = await load.caller.insist("POST", "/v1/starts", body)
        mine.update(start["id"] for start in call["reply"].get("items", []) if start["state"] != "refused")
        load.held.update(mine)
        await asyncio.sleep(0.3)
    await load.caller.insist("POST", "/v1/stops", {"ids": sorted(mine)})
    load.held.difference_update(mine)


async def _deploy(load: Load, rng: Random) -> None:
    body = {"version": next(iter(load.models)), "replicas": 6, "runtime": "plain", "drain_s": BATCH_DRAIN_S}
    while True:
        ranks = {"priority": rng.choice([-3, -1]), "preemptible": True}
        await load.caller.insist("PUT", PATH, body | ranks, key=load.new_key())
        if not load.running:
            return
        await asyncio.sleep(rng.uniform(1, 6))
