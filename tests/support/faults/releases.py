"""A deployment that two programs change at once: an autoscaler sets its count, and a pipeline its release."""

import asyncio
import time
from collections.abc import Callable
from random import Random

from tests.support.faults.caller import Caller
from tests.support.faults.checks.history import UNDEFINED_RUNTIME
from tests.support.faults.record import Entry

NAME = "shop"
PATH = f"/v1/deployments/{NAME}"
PATIENCE_S = 45


class SharedDeployment:
    def __init__(
        self, caller: Caller, versions: list[str], new_key: Callable[[], str], running: Callable[[], bool]
    ) -> None:
        self._caller = caller
        self._versions = versions
        self._new_key = new_key
        self._running = running
        self._wanted = {"version": versions[0], "replicas": 2, "runtime": "plain", "drain_s": 0.5}
        self._scaling = asyncio.Lock()

    async def play(self, rng: Random) -> None:
        await self.set_again()
        await asyncio.gather(self._scale(Random(rng.random())), self._release(rng))

    async def set_again(self) -> None:
        await self._caller.insist("PATCH", f"{PATH}?create=true", dict(self._wanted), key=self._new_key())

    async def _change(self, **fields: object) -> None:
        self._wanted |= fields
        await self._caller.insist("PATCH", PATH, fields, key=self._new_key())

    async def _scale(self, rng: Random) -> None:
        while self._running():
            async with self._scaling:
                await self._change(replicas=rng.randint(1, 3))
            await asyncio.sleep(rng.uniform(0, 0.6))

    async def _release(self, rng: Random) -> None:
        while self._running():
            if rng.random() < 0.15:
                async with self._scaling:
                    await self._mistype()
            else:
                await self._change(version=rng.choice(self._versions))
            await asyncio.sleep(rng.uniform(0.2, 2))

    async def _mistype(self) -> None:
        """A replica is stopped during a roll that no machine can run. The old release must replace it."""
        began = time.time()
        if not await self._within_patience(lambda view, _: view.get("settled")):
            return
        await self._change(runtime=UNDEFINED_RUNTIME)
        if before := [start["id"] for start in await self._endpoints()]:
            await self._caller.insist("DELETE", f"/v1/starts/{before[0]}")
            stopped = time.time()
            kept = await self._within_patience(
                lambda view, serving: view.get("halted") and {one["id"] for one in serving} - set(before)
            )
            live = await self._caller.list_all(f"/v1/starts?state=live&deployment={NAME}&")
            waiting = [one["id"] for one in live if one["state"] in ("queued", "placed")]
            view = (await self._caller.insist("GET", PATH))["reply"]
            facts = {"began": began, "stopped": stopped, "kept": kept, "waiting": waiting, "view": view}
            self._caller.recorder.note("stuck_roll", **facts)
        await self._change(runtime="plain")

    async def _within_patience(self, holds: Callable[[Entry, list[Entry]], object]) -> bool:
        deadline = time.monotonic() + PATIENCE_S
        while self._running() and time.monotonic() < deadline:
            if holds((await self._caller.insist("GET", PATH))["reply"], await self._endpoints()):
                return True
            await asyncio.sleep(0.5)
        return False

    async def _endpoints(self) -> list[Entry]:
        return (await self._caller.insist("GET", f"{PATH}/endpoints"))["reply"].get("items", [])
