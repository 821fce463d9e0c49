"""A pipeline that tries each release as a canary, and promotes it or goes back, beside an autoscaler."""

import asyncio
import itertools
import time
from collections.abc import Callable
from random import Random

from tests.support.faults.caller import Caller
from tests.support.faults.checks.history import TRIED_DEPLOYMENT
from tests.support.faults.record import Entry

PATH = f"/v1/deployments/{TRIED_DEPLOYMENT}"
PATIENCE_S = 30


class TriedDeployment:
    def __init__(
        self, caller: Caller, versions: list[str], new_key: Callable[[], str], running: Callable[[], bool]
    ) -> None:
        self._caller = caller
        self._first, self._later = versions[0], itertools.cycle(versions[1:])
        self._new_key = new_key
        self._running = running

    async def play(self, rng: Random) -> None:
        await self._reset()
        await asyncio.gather(self._scale(Random(rng.random())), self._release(rng))
        await self._reset()

    async def _reset(self) -> None:
        """No canary is ever of the first version, so setting that ends one."""
        body = {"version": self._first, "replicas": 2, "runtime": "plain", "drain_s": 0.5, "max_surge": 2}
        await self._caller.insist("PATCH", f"{PATH}?create=true", body, key=self._new_key())

    async def _scale(self, rng: Random) -> None:
        while self._running():
            await self._caller.insist("PATCH", PATH, {"replicas": rng.randint(2, 3)}, key=self._new_key())
            await asyncio.sleep(rng.uniform(4, 10))

    async def _await_upgrade(self) -> None:
        """A controller of 0.6.0 lists no releases, and takes a canary for a malformed request."""
        caller, upgraded = self._caller, set()
        while self._running() and (others := [name for name in caller.controllers if name not in upgraded]):
            calls = await asyncio.gather(*(caller.call(name, "GET", f"{PATH}/releases") for name in others))
            upgraded |= {call["controller"] for call in calls if call["status"] == 200}
            await asyncio.sleep(0.5)

    async def _release(self, rng: Random) -> None:
        await self._await_upgrade()
        while self._running():
            view = await self._watch()
            if not (view and not view.get("canary") and await self._try(view["version"], rng)):
                await self._reset()
                await asyncio.sleep(1)

    async def _try(self, good: str, rng: Random) -> bool:
        """Returns whether it is known which release is the good one afterwards."""
        new = next(self._later)
        ending = rng.choice([["rollback"], ["promote"], ["promote", "rollback"]])
        for move in ("canary", *ending):
            sent, key = time.time(), self._new_key()
            if move == "canary":
                call = await self._caller.insist("PATCH", PATH, {"version": new, "canary": 1}, key=key)
            else:
                call = await self._caller.insist("POST", f"{PATH}/{move}", key=key)
                # A second rollback would undo the first, so a repeat must not be applied.
                self._caller.spawn(self._caller.insist("POST", f"{PATH}/{move}", key=key))
            call = call | {"at": time.time()}
            settled = call["status"] == 200 and await self._watch()
            wanted = {
                "version": good if move == "rollback" else new,
                "canary": 1 if move == "canary" else None,
            }
            facts = {"move": move, "sent": sent, "call": call, "wanted": wanted, "settled": bool(settled)}
            self._caller.recorder.note("move", **facts)
            if not settled:
                return False
        return True

    async def _watch(self) -> Entry | None:
        """The deployment once it has settled, unless it halts or takes too long."""
        deadline = time.monotonic() + PATIENCE_S
        while self._running() and time.monotonic() < deadline:
            view = (await self._caller.insist("GET", PATH))["reply"]
            await self._caller.insist("GET", f"{PATH}/endpoints")
            if view.get("settled") or view.get("halted"):
                return view if view["settled"] else None
            await asyncio.sleep(0.4)
        return None
