"""Deployments with standbys whose counts move all the time, beside starts that take the idle GPUs."""

import asyncio
import time
from random import Random

from tests.support.faults.load import Load
from tests.support.faults.local import Local
from tests.support.faults.nemesis import Lane
from tests.support.faults.reloads.load import DRAIN_S, ReloadLoad
from tests.support.faults.scenario import expecting, until

NAPPER = "napper"
"""It gets each release at a count of 0, so no earlier one may ever stand in."""
DEPLOYMENTS = {
    "lone": {"runtime": "prestarted", "standby": 3},
    NAPPER: {"runtime": "launched", "standby": 2},
    "pairs": {"runtime": "launched", "standby": 1, "machines": 2},
}
RELEASES = 3
AGENT = {"crash": 3, "kill": 1, "pause": 1, "cut": 1, "kill_keeper": 4}
CONTROLLER = {"kill": 2, "pause": 1, "cut": 1, "depose": 1, "kill_all": 1}


class StandbyLoad(ReloadLoad):
    deployments = tuple(DEPLOYMENTS)

    async def play(self) -> None:
        sizes = {name: sum(file["bytes"] for file in model.files) for name, model in self.models.items()}
        self._releases = sorted(sizes, key=sizes.get)[:RELEASES]
        await asyncio.gather(super().play(), self._compete(self._random("rival")))

    async def _deploy(self, name: str, rng: Random) -> None:
        async def write(method: str, **body: object) -> None:
            await self.caller.insist(method, path, body, self.new_key())

        async def has_its_standbys() -> bool:
            view = (await self.caller.insist("GET", path))["reply"]
            return view["settled"] and view["standing_by"] == view["standby"] == 1

        path, settings = f"/v1/deployments/{name}", DEPLOYMENTS[name] | {"gpus": 1, "drain_s": DRAIN_S}
        await write("PUT", version=self._releases[0], replicas=1, **settings)
        while self.running:
            await asyncio.sleep(rng.choice([0.5, 2, 4]))
            if rng.random() < 0.8:
                await write("PATCH", replicas=rng.randint(0, 2 if "machines" in settings else 3))
            elif name == NAPPER:
                await write("PATCH", version=rng.choice(self._releases), replicas=0)
            else:
                how = rng.choice([{}, {"canary": 1}, {"reload": True}])
                await write("PATCH", version=rng.choice(self._releases), **how)
        await write("PUT", version=self._releases[0], replicas=0, canary=None, **settings)
        await write("PATCH", replicas=1, standby=1)
        async with expecting(self.caller.recorder, f"{name} has its standby"):
            await until(has_its_standbys)
        await write("PATCH", standby=0)

    async def _compete(self, rng: Random) -> None:
        while self.running:
            body = {"version": self._releases[0], "replicas": rng.choice([2, 8]), "gpus": 2}
            body |= {"runtime": "launched", "priority": -1, "key": self.new_key()}
            made = (await self.caller.insist("POST", "/v1/starts", body))["reply"].get("items", [])
            self.held.update(ids := [start["id"] for start in made if start["state"] != "refused"])
            await self.wait_until_served(ids, patience_s=5)
            if ids:
                await self.caller.insist("POST", "/v1/stops", {"ids": ids})
            self.held.difference_update(ids)
            await asyncio.sleep(rng.uniform(3, 9))


async def disturb(local: Local, load: Load, *, seed: int, seconds: float, disasters: bool) -> None:
    deadline = time.monotonic() + seconds
    lanes = [(local.controllers, CONTROLLER | {"restore": 6} if disasters else CONTROLLER, 5.0)]
    lanes.append((local.machines, AGENT, 2.0))
    await asyncio.gather(
        *(
            Lane(local, load, nodes, kinds, Random(f"{seed} {nodes}")).run(deadline, rest_s)
            for nodes, kinds, rest_s in lanes
        )
    )
