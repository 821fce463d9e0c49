"""Clients that ask for plain starts: here, there or anywhere, alone or in groups, for a team or for none."""

import asyncio
import time
from random import Random

from tests.support.faults.fleet.callers import Callers
from tests.support.faults.fleet.plan import ADMIN, team_of
from tests.support.faults.fleet.publishers import ADAPTERS, SHELF, Publishers
from tests.support.faults.record import Entry


class Starters:
    def __init__(self, callers: Callers, publishers: Publishers) -> None:
        self._callers, self._publishers, self._fleet = callers, publishers, callers.fleet
        self.states: dict[str, str] = {}
        """As the streams of events have them."""

    async def play(self) -> None:
        """The first site has most clients, and a guest has one."""
        counts = zip(self._fleet.sites, (6, 2, 1, 1), strict=False)
        await asyncio.gather(
            *(
                self._ask(site, self._callers.random(f"{site} {n}"))
                for site, most in counts
                for n in range(most)
            )
        )

    async def wait_until_served(self, ids: list[str], patience_s: float) -> None:
        deadline = time.monotonic() + patience_s
        while time.monotonic() < deadline and {self.states.get(id) for id in ids} & {
            None,
            "queued",
            "placed",
        }:
            await asyncio.sleep(0.1)

    def _request(self, who: str, rng: Random) -> Entry:
        """Popularity is uneven, and drifts."""
        recent = list(self._publishers.saved)[-12:]
        own = [
            name
            for name in rng.choice([SHELF, SHELF, recent])
            if who == ADMIN or team_of(name) in (None, who)
        ]
        rank = rng.choices(range(len(SHELF)), [1 / (rank + 1) for rank in range(len(SHELF))])[0]
        body = {
            "version": own[(rank + int(time.monotonic() / 7)) % len(own)] if own else SHELF[0],
            "replicas": rng.choices([1, 2, 4, 10], [55, 30, 12, 3])[0],
            "gpus": rng.choices([1, 2, 4], [70, 25, 5])[0],
            "runtime": rng.choice(["plain", "hooked", "prestarted"]),
            "key": self._callers.new_key(),
        }
        if rng.random() < 0.15:
            body |= {"machines": rng.choice([1, 2, 3]), "replicas": 1}
        if rng.random() < 0.4:
            body |= {"priority": rng.randint(0, 2), "preemptible": rng.random() < 0.6}
        return body | ({"params": {"manner": "deaf"}} if rng.random() < 0.03 else {})

    async def _ask(self, home: str, rng: Random) -> None:
        callers, sites, earlier = self._callers, list(self._fleet.sites), []
        is_linked = home in self._fleet.trusted and len(sites) > 1
        while callers.running:
            who = rng.choice([ADMIN, *callers.teams]) if home in self._fleet.trusted else ADMIN
            body, site = self._request(who, rng), home
            if is_linked and rng.random() < 0.2:
                site = rng.choice(sites)
            if is_linked and site in self._fleet.trusted and rng.random() < 0.45:
                body |= {"anywhere": True, "regions": rng.choice([[], [], ["eu"], ["us"], [sites[-1]]])}
            caller = callers.at(site, who, home)
            starts = (await caller.insist("POST", "/v1/starts", body))["reply"].get("items", [])
            earlier += [(caller, body)] * bool(starts)
            if ids := [start["id"] for start in starts if start["state"] != "refused"]:
                await self.wait_until_served(ids, rng.choices([0.05, 3, 25], [1, 6, 3])[0])
                if body["runtime"] != "plain" and rng.random() < 0.3:
                    path, adapter = f"/v1/starts/{ids[0]}/attachments/own", {"version": rng.choice(ADAPTERS)}
                    caller.spawn(caller.call(caller.anyone(), "PUT", path, adapter, callers.new_key()))
                caller.spawn(caller.call(caller.anyone(), "GET", f"/v1/starts/{ids[0]}/explanation"))
                await asyncio.sleep(rng.choices([0.1, 2, 6, 20], [25, 45, 25, 5])[0])
                await caller.insist("POST", "/v1/stops", {"ids": ids})
                caller.spawn(caller.call(caller.anyone(), "POST", "/v1/lookups", {"ids": ids}))
            else:
                await asyncio.sleep(0.4)
            if earlier and rng.random() < 0.3:
                caller, body = rng.choice(earlier)
                body = body | {"replicas": body["replicas"] + (rng.random() < 0.3)}
                caller.spawn(caller.call(caller.anyone(), "POST", "/v1/starts", body))
