"""Failures that hit many nodes at once. Each kind comes in turn, beside a deployment that nobody changes."""

import asyncio
import contextlib
import itertools
import time
from random import Random

import psutil

from tests.support.faults.checks.history import DEAD_AFTER_S, SETTLING_S
from tests.support.faults.checks.storms import DRAIN_S, RESTARTED_WITHIN_S, STEADY
from tests.support.faults.load import Load
from tests.support.faults.local import Local
from tests.support.faults.record import Entry
from tests.support.faults.scenario import all_controllers_vote, expecting, until

KINDS = ("no_catalog", "long_partition", "vanishing", "power_cut", "wiped_fleet")
BOOTS_OVER_S = 8


class Storms:
    def __init__(self, local: Local, load: Load, rng: Random) -> None:
        self._local, self._load, self._caller, self._rng = local, load, load.caller, rng
        self._noted = load.caller.recorder.fault

    async def run(self, seconds: float, only: list[str]) -> None:
        """Every kind comes at least once."""
        deadline, kinds = time.monotonic() + seconds, only or self._rng.sample(KINDS, len(KINDS))
        body = {"version": next(iter(self._load.models)), "replicas": len(self._local.machines)}
        body |= {"runtime": "http", "drain_s": DRAIN_S}
        await self._caller.insist("PUT", f"/v1/deployments/{STEADY}", body, key=self._load.new_key())
        for number, kind in enumerate(itertools.cycle(kinds)):
            await all_controllers_vote(self._caller)
            async with expecting(self._caller.recorder, "the steady deployment is whole"):
                await until(self._is_whole)
            if number >= len(kinds) and time.monotonic() > deadline:
                return
            await asyncio.sleep(3)
            await getattr(self, kind)()
            self._caller.recorder.note("procedure", name=kind)

    async def no_catalog(self) -> None:
        """Half the servers crash as the majority goes, and the rest once the agents know."""
        local, replicas = self._local, await self._replicas()
        majority = self._rng.sample(local.controllers, len(local.controllers) // 2 + 1)
        with self._noted("kill", *majority):
            await local.act("kill", *majority)
            for half, pause_s in ((replicas[::2], SETTLING_S), (replicas[1::2], RESTARTED_WITHIN_S)):
                for replica in half:
                    await asyncio.to_thread(self._crash, replica)
                await asyncio.sleep(pause_s)
            async with expecting(self._caller.recorder, "a crashed server runs again"):
                await until(lambda: asyncio.to_thread(lambda: any(map(self._servers, replicas))))
            await local.act("restart", *majority)

    async def long_partition(self) -> None:
        cut = self._rng.sample(self._local.machines, len(self._local.machines) // 2)

        async def are_dead() -> bool:
            machines = await self._caller.list_all("/v1/machines?")
            return all(one["state"] == "dead" for one in machines if one["name"] in cut)

        with self._noted("cut", *cut):
            await self._local.act("cut", *cut)
            began = time.time()
            await asyncio.sleep(DEAD_AFTER_S)
            async with expecting(self._caller.recorder, "machines that are cut off die"):
                await until(are_dead)
            self._caller.recorder.note("healing", began=began, machines=cut)
            await self._local.act("heal", *cut)
        await asyncio.sleep(SETTLING_S + DRAIN_S)

    async def vanishing(self) -> None:
        *first, last = self._rng.sample(self._local.machines, round(0.3 * len(self._local.machines)) + 1)
        with self._noted("kill", *first):
            await self._local.act("kill", *first)
            await asyncio.sleep(DEAD_AFTER_S)
            with self._noted("kill", last):
                await self._local.act("kill", last)
                await asyncio.sleep(DEAD_AFTER_S + SETTLING_S)
                await self._local.act("restart", *first, last)

    async def power_cut(self, action: str = "kill") -> None:
        local = self._local

        async def boot(after_s: float, *nodes: str) -> None:
            await asyncio.sleep(after_s)
            await local.act("restart", *nodes)

        with self._noted(action, *local.machines):
            with self._noted("kill", *local.controllers):
                await local.act("kill", *local.controllers, *local.machines)
                for machine in local.machines if action == "wipe" else ():
                    local.wipe(machine)
                boots = asyncio.gather(*(boot(self._rng.uniform(0, BOOTS_OVER_S), m) for m in local.machines))
                await boot(0, *local.controllers)
            await boots

    async def wiped_fleet(self) -> None:
        await self.power_cut("wipe")

    async def _replicas(self) -> list[Entry]:
        return await self._caller.list_all(f"/v1/deployments/{STEADY}/endpoints?")

    async def _is_whole(self) -> bool:
        machines = await self._caller.list_all("/v1/machines?")
        are_heard = all(one["state"] not in ("silent", "dead") for one in machines)
        return are_heard and len(await self._replicas()) == len(machines)

    def _crash(self, replica: Entry) -> None:
        for process in self._servers(replica):
            noted = self._noted("kill_child", replica["machine"], starts=[_server_id(replica)])
            with noted, contextlib.suppress(psutil.NoSuchProcess):
                self._caller.recorder.note("crash", start=replica["id"])
                process.kill()

    def _servers(self, replica: Entry) -> list[psutil.Process]:
        found = []
        for each in self._local.process(replica["machine"]).children(recursive=True):
            with contextlib.suppress(psutil.Error):
                if "http" in each.cmdline() and each.environ().get("WEIGHTLINE_START_ID") == _server_id(
                    replica
                ):
                    found.append(each)
        return found


def _server_id(replica: Entry) -> str:
    return replica.get("launched_as") or replica["id"]
