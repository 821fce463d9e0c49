"""The course of a run: all the load under all the faults, then calm, in which the fleet must converge."""

import asyncio
import os
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import msgspec

from tests.support.faults.caller import Caller
from tests.support.faults.checks.history import is_flood
from tests.support.faults.fleet import teams
from tests.support.faults.fleet.callers import Callers
from tests.support.faults.fleet.cluster import Fleet
from tests.support.faults.fleet.deployers import DEPLOYMENTS, Deployer
from tests.support.faults.fleet.nemesis import Nemesis
from tests.support.faults.fleet.plan import STREAMS, admits
from tests.support.faults.fleet.publishers import SHELF, Publishers
from tests.support.faults.fleet.starters import Starters
from tests.support.faults.observers import follow_events, note_stalls, poll
from tests.support.faults.record import Recorder
from tests.support.faults.scenario import RECOVERY_S, NoRecovery, expecting, until


class Scenario:
    def __init__(self, fleet: Fleet, seed: int) -> None:
        self._fleet, self._callers = fleet, (callers := Callers(fleet, seed))
        self._publishers = Publishers(callers)
        self._starters = Starters(callers, self._publishers)
        self._deployers = {
            site: [Deployer(callers, self._publishers, site, name) for name in DEPLOYMENTS]
            for site in fleet.sites
        }

    async def play(self, seconds: float, only: list[str]) -> None:
        callers, fleet, recorder = self._callers, self._fleet, self._callers.recorder
        recorder.note("fleet", sites=fleet.sites, is_upgraded=bool(fleet.not_upgraded))
        try:
            async with asyncio.TaskGroup() as tasks:
                async with expecting(recorder, "the first versions are saved"):
                    await self._publishers.prepare()
                watching = tasks.create_task(self._watch())
                loading = tasks.create_task(self._load())
                await Nemesis(callers, seconds, only).run()
                callers.running = False
                async with expecting(recorder, "every request is settled"):
                    await loading
                for step in (self._come_to_rest, self._run_everything, self._take_census):
                    await asyncio.gather(*map(step, fleet.sites))
                recorder.note(
                    "crossed", counts=msgspec.to_builtins(await asyncio.to_thread(fleet.lab.crossed))
                )
                await asyncio.sleep(1.5)  # The last events, and any server that outlived its start.
                watching.cancel()
        except* NoRecovery:
            pass
        finally:
            await callers.close()
        recorder.note("end")

    async def _watch(self) -> None:
        async def list_versions(caller: Caller) -> None:
            while True:
                await caller.call(caller.anyone(), "GET", "/v1/versions")
                await asyncio.sleep(3)

        admins = [self._callers.at(site) for site in self._fleet.sites]
        await asyncio.gather(
            *(poll(caller, place) for caller in admins for place in range(len(caller.urls))),
            *(follow_events(caller, self._starters.states) for caller in admins),
            *map(list_versions, admins),
            note_stalls(self._callers),
            self._fleet.measure_disks(self._callers.recorder),
        )

    async def _load(self) -> None:
        async def be_teams(callers: Callers) -> None:
            await teams.found(callers)
            rotating = teams.rotate_tokens(callers, callers.random("tokens"))
            await asyncio.gather(rotating, teams.look_around(callers, callers.random("looks")))

        deploying = (deployer.play() for site in self._deployers.values() for deployer in site)
        await asyncio.gather(
            be_teams(self._callers), self._publishers.play(), self._starters.play(), *deploying
        )

    async def _come_to_rest(self, site: str) -> None:
        caller = self._callers.at(site)

        async def all_is_back() -> bool:
            views = await caller.list_all("/v1/machines?") + await caller.list_all("/v1/sites?")
            return all(each["state"] in ("ready", "reachable") for each in views)

        async def only_deployments_run() -> bool:
            return all(start["deployment"] for start in await caller.list_all("/v1/starts?state=live&"))

        async with expecting(caller.recorder, "every machine is ready, and every site reachable"):
            await until(all_is_back)
        async with expecting(caller.recorder, "every start that was stopped has ended"):
            await asyncio.gather(*(deployer.come_to_rest() for deployer in self._deployers[site]))
            await until(only_deployments_run)
        for name, deployer in zip(DEPLOYMENTS, self._deployers[site], strict=True):
            with suppress(NoRecovery):
                async with expecting(caller.recorder, f"{name} serves its count, release and attachments"):
                    await until(deployer.serves_as_set)
        for deployer in self._deployers[site]:
            await deployer.delete()

    async def _run_everything(self, site: str) -> None:
        caller, saved = self._callers.at(site), self._publishers.saved
        tags = {name: self._publishers.tags_of(name) for name in STREAMS}
        kept = [*SHELF, *(version for name, last in STREAMS.items() for version in tags[name][-last:])]
        waiting = (version for version in kept if admits(saved[version], self._fleet.sites[site]))

        async def serves(version: str) -> bool:
            body = {"version": version, "replicas": 1, "runtime": "hooked", "key": self._callers.new_key()}
            made = await caller.insist("POST", "/v1/starts", body)
            ids = [start["id"] for start in made["reply"].get("items", ())]
            await self._starters.wait_until_served(ids, RECOVERY_S)
            stopped = (
                (await caller.insist("POST", "/v1/stops", {"ids": ids}))["reply"]["items"] if ids else []
            )
            return any(start["running_at"] for start in stopped)

        async def serve_each() -> None:
            for version in waiting:
                await until(partial(serves, version))

        async def older_tags_are_purged() -> bool:
            due = {version for name, last in STREAMS.items() for version in tags[name][:-last]}
            return all(
                one["purged"] for one in await caller.list_all("/v1/versions?") if one["version"] in due
            )

        async with expecting(caller.recorder, "every version that is kept runs"):
            await asyncio.gather(*(serve_each() for _ in range(4)))
        async with expecting(caller.recorder, "the older tags are purged"):
            await until(older_tags_are_purged)

    async def _take_census(self, site: str) -> None:
        caller = self._callers.at(site)

        async def nothing_held() -> bool:
            return (
                not await caller.list_all("/v1/starts?state=live&")
                and not any(copy["pins"] for copy in await caller.list_all("/v1/copies?"))
                and all(one["free_gpus"] == one["gpus"] for one in await caller.list_all("/v1/machines?"))
            )

        async with expecting(caller.recorder, "no start, pin or GPU is held"):
            await until(nothing_held)
        # The floods' starts would swell the record.
        unrecorded = Caller(caller.cluster_file, Recorder(Path(os.devnull)), self._callers.random(site))
        began, starts = time.time(), await unrecorded.list_all("/v1/starts?")
        await unrecorded.close()
        caller.recorder.note(
            "census",
            began=began,
            ids=[start["id"] for start in starts if not is_flood(start)],
            flood_ids=[start["id"] for start in starts if is_flood(start)],
            versions=await caller.list_all("/v1/versions?"),
        )
        await self._fleet.inspect(SimpleNamespace(caller=caller))
