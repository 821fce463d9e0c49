"""One seeded run of a rule of `retain` among very many sites, of which some are away at every moment."""

import asyncio
import tempfile
from collections import Counter
from pathlib import Path
from unittest.mock import patch

from tests.support.simulation import clusters
from tests.support.simulation.absences import QUIET_S, Absences
from tests.support.simulation.nodes import members_of
from tests.support.simulation.world import play

SITES, AWAY, TAGS = 100, 5, 12
AWAY_S = 20.0
MOST_TURNS = 4


class ManySites(Absences):
    async def run(self) -> None:
        clusters.simulate_surroundings(self.rng)
        self.now = asyncio.get_running_loop().time
        self.a = await self.fleet.add("a", machines=0)
        others = await asyncio.gather(*(self.fleet.add(f"s{n}", machines=0) for n in range(1, SITES)))
        await self._until(lambda: not self.fleet.is_linked("a", self.fleet.sites) and "no links")
        await asyncio.sleep(QUIET_S)
        names = [await self.publish_one() for _ in range(TAGS)]
        absent, present = others[:AWAY], others[AWAY:]
        await self.deploy(absent[0], names[0])
        await self.name_in_a_pod(absent[1], names[1])
        await self.deploy(present[-1], names[2])
        kept = [*names[:3], *names[-2:]]
        for turn in range(MOST_TURNS):
            self.fleet.heal()
            for site in absent:
                self.fleet.cut(site.name, origin=self.rng.random() < 0.5)
            if not turn:
                await self.retain(self.a, 2)
            await asyncio.sleep(AWAY_S)
            self._check_catalogs()
            left = list(filter(self.has_files, names))
            assert turn or left == names, "a version is purged without a site's word"
            self.counts["turns"] += 1
            if left == kept:
                self.counts["purged"] += TAGS - len(kept)
                return
            absent = self.rng.sample([site for site in others if site not in absent], AWAY)
        raise AssertionError(f"a rule waits for all sites at once: {left}")


def simulate_many_sites(seed: int) -> Counter[str]:
    """Each site has one controller."""
    with (
        tempfile.TemporaryDirectory(prefix="weightline-many-") as folder,
        patch.object(clusters, "members_of", lambda number: members_of(number)[:1]),
    ):
        return play(ManySites(seed, Path(folder)), f"--many-sites --first {seed} --seeds 1")
