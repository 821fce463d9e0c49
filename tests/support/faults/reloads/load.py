"""Deployments that get release after release by reloading, each with a router that asks every endpoint."""

import asyncio
import json
import sys
from contextlib import suppress
from pathlib import Path
from random import Random

import aiohttp

from tests.support.faults.load import Load
from tests.support.faults.local import Local
from tests.support.faults.record import Entry

DRAIN_S = 1.5
DEPLOYMENTS = {
    "lone": {"runtime": "prestarted", "replicas": 5, "max_unavailable": 3},
    "helped": {"runtime": "launched", "replicas": 2},
    "pairs": {"runtime": "prestarted", "replicas": 2, "machines": 2, "max_unavailable": 2},
}
RELEASES = 4
"""So that what one machine serves and what it is about to load fit on its disk, as a rule."""


def runtimes(record: Path) -> Entry:
    server = str(Path(__file__).with_name("server.py"))
    body = {"start": "{start_id}", "version": "{version}", "dir": "{dir}", "rank": "{rank}"}
    launched = {
        "command": [sys.executable, "-I", server, str(record), "{host}", "{port}", "worker"],
        "ready": {"http": "/", "ranks": "all"},
        "on_load": {"http": "/load", "json": body},
    }
    return {"launched": launched, "prestarted": launched | {"prestart": True}}


class ReloadLoad(Load):
    deployments = tuple(DEPLOYMENTS)

    def __init__(self, _: Local, *arguments: object) -> None:
        super().__init__(*arguments)

    async def play(self) -> None:
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=2)) as session:
            await asyncio.gather(
                *(self._deploy(name, self._random(name)) for name in self.deployments),
                *(self._route(name, session) for name in self.deployments),
            )

    async def _deploy(self, name: str, rng: Random) -> None:
        sizes = {
            version: sum(file["bytes"] for file in model.files) for version, model in self.models.items()
        }
        releases, path = sorted(sizes, key=sizes.get)[:RELEASES], f"/v1/deployments/{name}"
        body = DEPLOYMENTS[name] | {"gpus": 1, "drain_s": DRAIN_S, "reload": True}
        while self.running:
            if (
                move := rng.choices(["release", "canary", "promote", "rollback"], [6, 1, 1, 1])[0]
            ) == "release":
                await self.caller.insist(
                    "PUT", path, body | {"version": rng.choice(releases)}, self.new_key()
                )
            elif move == "canary":
                canary = {"version": rng.choice(releases), "reload": True, "canary": 1}
                await self.caller.insist("PATCH", path, canary, self.new_key())
            else:
                await self.caller.insist("POST", f"{path}/{move}", key=self.new_key())
            await asyncio.sleep(rng.choice([1, 4, 8, 12]))
        # Two releases in a row, since the first may be that of a canary, which it would keep.
        for version in releases[:2]:
            await self.caller.insist("PUT", path, body | {"version": version}, self.new_key())

    async def _route(self, name: str, session: aiohttp.ClientSession) -> None:
        async def ask(start: Entry, listed: float) -> None:
            with suppress(aiohttp.ClientError, TimeoutError, json.JSONDecodeError):
                async with session.get(f"http://{start['endpoint'].removeprefix('http://')}/") as response:
                    answer = json.loads(await response.read())
                asked = {"start": start["launched_as"] or start["id"], "version": start["version"]}
                self.caller.recorder.note("routed", listed=listed, asked=asked, answer=answer)

        async def look() -> None:
            call = await self.caller.call(self.caller.anyone(), "GET", f"/v1/deployments/{name}/endpoints")
            if call["status"] == 200:
                await asyncio.gather(*(ask(start, call["sent"]) for start in call["reply"]["items"]))

        while self.running:
            self.caller.spawn(look())
            await asyncio.sleep(0.1)
