"""One site's deployments, each with a pipeline that releases, an autoscaler, adapters and a router."""

import asyncio
import json
from contextlib import suppress
from random import Random
from urllib.parse import quote

import aiohttp

from tests.support.faults.fleet.callers import Callers
from tests.support.faults.fleet.plan import ADMIN, admits, team_of
from tests.support.faults.fleet.publishers import ADAPTERS, SHELF, Publishers
from tests.support.faults.record import Entry
from tests.support.faults.reloads.load import DRAIN_S

DEPLOYMENTS = {
    "shop": (None, (1, 3), {"runtime": "plain"}),
    "search/chat": ("search/policy", (2, 4), {"runtime": "hooked", "max_unavailable": 2}),
    "wide": ("big", (1, 2), {"runtime": "prestarted", "max_unavailable": 1, "priority": 1}),
    "ads/batch": (
        "ads/ranker",
        (2, 16),
        {"runtime": "prestarted", "max_unavailable": 6, "priority": -1, "preemptible": True},
    ),
}
"""The stream that each follows, its least and its most replicas, and its other settings."""
NAMES = ("sql", "tone")


async def ask_server(start: Entry, path: str = "", body: Entry | None = None) -> Entry | None:
    with suppress(aiohttp.ClientError, TimeoutError):
        method, limit = "GET" if body is None else "POST", aiohttp.ClientTimeout(total=2)
        async with aiohttp.request(
            method, f"http://{start['endpoint']}/{path}", json=body, timeout=limit
        ) as got:
            return json.loads(await got.read())
    return None


class Deployer:
    def __init__(self, callers: Callers, publishers: Publishers, site: str, name: str) -> None:
        self._callers, self._publishers, self._site, self._name = callers, publishers, site, name
        self._stream, self._counts, self._settings = DEPLOYMENTS[name]
        self._path = f"/v1/deployments/{quote(name, safe='')}"

    async def play(self) -> None:
        while not self._versions():
            await asyncio.sleep(0.2)
        rng = self._callers.random(f"{self._site} {self._name}")
        body = self._settings | {"replicas": self._counts[1], "gpus": 1, "drain_s": DRAIN_S}
        while not await self._write("PATCH", "?create=true", body | {"version": self._versions()[-1]}):
            await asyncio.sleep(1)
        work = [self._release, self._scale, self._route, *([self._attach] if self._stream else [])]
        await asyncio.gather(*(each(Random(rng.random())) for each in work))

    async def come_to_rest(self) -> None:
        await self._write("PATCH", "", {"replicas": self._counts[0]})
        await self._write("PATCH", "", {"version": self._versions()[-1]})

    async def delete(self) -> None:
        await self._write("DELETE", "")

    async def serves_as_set(self) -> bool:
        """By the word of the servers themselves."""
        caller = self._callers.at(self._site)
        view = (await caller.insist("GET", self._path))["reply"]
        attached = await caller.list_all(f"{self._path}/attachments?")
        starts = (await caller.insist("GET", f"{self._path}/endpoints"))["reply"]["items"]
        loaded = [((await ask_server(start)) or {}).get("loaded", {}) for start in starts]
        wanted = [("", view["version"])] * view["replicas"]
        for each in attached:
            count = min(each["replicas"] or view["replicas"], view["replicas"])
            wanted += [(each["name"], each["version"] or "")] * count
        return view["settled"] and sorted(pair for one in loaded for pair in one.items()) == sorted(wanted)

    def _versions(self) -> list[str]:
        if self._stream:
            return self._publishers.tags_of(self._stream)
        site = self._callers.fleet.sites[self._site]
        return [name for name in SHELF if not team_of(name) and admits(self._publishers.saved[name], site)]

    async def _write(self, method: str, more: str, body: Entry | None = None) -> bool:
        caller = self._callers.at(self._site, team_of(self._name) or ADMIN)
        return (await caller.insist(method, self._path + more, body, self._callers.new_key()))[
            "status"
        ] == 200

    async def _release(self, rng: Random) -> None:
        """An older tag may be just about to be purged."""
        while self._callers.running:
            if self._stream:
                version = rng.choice(self._versions()[-rng.choice([1, 1, 1, 4]) :])
                await self._write("PATCH", "", {"version": version, "reload": rng.random() < 0.8})
            else:
                await self._write("PATCH", "", {"version": rng.choice(self._versions())})
            await asyncio.sleep(rng.choice([1, 5, 10, 15]))

    async def _scale(self, rng: Random) -> None:
        while self._callers.running:
            await self._write("PATCH", "", {"replicas": max(rng.randint(*self._counts) for _ in range(2))})
            await asyncio.sleep(rng.uniform(3, 15))

    async def _attach(self, rng: Random) -> None:
        while self._callers.running:
            path = f"/attachments/{rng.choice(NAMES)}"
            if rng.random() < 0.25:
                await self._write("DELETE", path)
            else:
                await self._write(
                    "PUT", path, {"version": rng.choice(ADAPTERS), "replicas": rng.choice([1, None])}
                )
            await asyncio.sleep(rng.uniform(0.5, 10))

    async def _route(self, rng: Random) -> None:
        caller = self._callers.at(self._site)
        paths = ["/endpoints"] * 4 + [""]
        if self._stream:
            paths += ["/attachments", *(f"/endpoints?attached={name}" for name in NAMES)]
        while self._callers.running:
            caller.spawn(caller.call(caller.anyone(), "GET", self._path + rng.choice(paths)))
            await asyncio.sleep(0.35)
