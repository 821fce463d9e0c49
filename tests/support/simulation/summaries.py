"""One seeded run of power cuts and pauses, after each of which every controller has each site's summary."""

import asyncio
import math
import tempfile
from collections import Counter
from pathlib import Path
from random import Random

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import Fleet
from tests.support.simulation.world import play
from weightline.sites import summaries
from weightline.sites.capacity import CAPACITY

ROUNDS, CALM_S = 6, 10.0


class Summarising:
    def __init__(self, seed: int, folder: Path) -> None:
        self.rng, self.counts = Random(seed), Counter[str]()
        self.fleet = Fleet(self.rng, folder)
        self.network = self.fleet.network

    async def run(self) -> None:
        simulate_surroundings(rng := self.rng)
        summaries.REPEAT_BEATS = math.inf  # A repeat would hide the loss of a part.
        sites = [await self.fleet.add(name) for name in "ab"]
        for _ in range(ROUNDS):
            struck = rng.choice(sites)
            await struck.lose_power(rng.uniform(0.2, 4))
            for controller in (struck.leader, *rng.choices(struck.controllers, k=rng.randrange(3))):
                await asyncio.sleep(rng.expovariate(10))
                process = controller.process
                process.paused = True
                await asyncio.sleep(rng.uniform(0.1, 3))
                process.resume()
            await asyncio.sleep(CALM_S)
            for site in sites:
                said = site.leader.core.sites.summary(site.name, CAPACITY)
                heard = [
                    c.core.sites.summary(site.name, CAPACITY) for each in sites for c in each.controllers
                ]
                assert said.ready_machines == 1 and heard == [said] * len(heard), (
                    f"a summary is wrong: {heard}"
                )


def simulate_summaries(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-summaries-") as folder:
        return play(Summarising(seed, Path(folder)), f"--summaries --first {seed} --seeds 1")
