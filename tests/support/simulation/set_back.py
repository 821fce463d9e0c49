"""Seeded runs in which the origin is restored from a backup, so that only the sites can keep a name."""

import asyncio
import math
import tempfile
from collections import Counter
from pathlib import Path

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.names import REGIONS, SharedNames
from tests.support.simulation.world import play
from weightline.controller.sealing import Sealer
from weightline.origin import layout

ROUNDS = 7
LATE = [f"late-{number}" for number in range(ROUNDS)]


class SetBack(SharedNames):
    """Each side of a cut saves the same name, with a join, a removal or a restore in between."""

    async def run(self) -> None:
        simulate_surroundings(self.rng)
        # The saver would write its claim again within seconds, and the votes would never be put to the test.
        Sealer.tend = lambda *_: asyncio.sleep(0)
        self.now, fleet = asyncio.get_running_loop().time, self.fleet
        for name in "abc":
            await fleet.add(name, REGIONS[name], machines=0)
        for number in range(ROUNDS):
            await self._play_round(f"m:{number}", ["nothing", "restore", "join", "removal"][number % 4])
            fleet.heal()
            await self._until(self._is_apart)
            for site in self._trusted():
                await self._try(self.show(fleet.sites[site], f"m:{number}"), "show")
            self._check_catalogs()
        await asyncio.sleep(5)
        away, *others = self.rng.sample(self._trusted(), len(self._trusted()))
        fleet.cut(away)
        await self.save(fleet.sites[others[0]], "last:1", b"first")

    async def _play_round(self, name: str, change: str) -> None:
        rng, fleet, trusted = self.rng, self.fleet, self._trusted()
        await asyncio.sleep(5)
        backups = {each: await fleet.sites[each].back_up() for each in trusted}
        side, backup = self._split(rng.choice([1, 2, 2, len(trusted) - 1])), dict(self.store.objects)
        await self._save_in(side[:1], name, b"first")
        lists = {key: value for key, value in self.store.objects.items() if key.startswith(layout.CATALOGS)}
        self.store.objects = backup | lists
        if change == "restore":
            for each in side[1:]:
                fleet.sites[each].lose_disks([])
                fleet.cut(each, origin=False)
                await asyncio.sleep(1)
                await fleet.sites[each].restore(backups[each])
        others = [each for each in trusted if each not in side]
        if change == "join":
            await fleet.add(late := f"late-{name[-1]}", invited_by=others[0], machines=0)
            others.append(late)
        elif change == "removal" and side[1:]:
            self.removed.add(side[0])
            self.stories[name].saved_at = math.inf  # Its manifest has left the fleet, but not its name.
            await fleet.remove(side[0], by=others[0])
        elif change == "restore":
            fleet.heal()
            self._sever(side[:1], others := others + side[1:])
        self.counts[change] += 1
        await asyncio.sleep(8)
        await self._save_in(others, name, b"other")
        for each in others:
            await self._try(self.show(fleet.sites[each], name), "show")

    async def _save_in(self, sites: list[str], name: str, content: bytes) -> None:
        for site in sites:
            await self._try(self.save(self.fleet.sites[site], name, content), content.decode())

    def _split(self, count: int) -> list[str]:
        side = self.rng.sample(self._trusted(), count)
        self._sever(side, [name for name in (*self.fleet.sites, *LATE) if name not in side])
        return side

    def _sever(self, some: list[str], others: list[str]) -> None:
        self.network.severed_sites.update(way for a in some for b in others for way in ((a, b), (b, a)))

    def _is_apart(self) -> str | None:
        trusted = self._trusted()
        return None if all(self.fleet.is_linked(each, trusted) for each in trusted) else "no link"


def simulate_set_back(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-names-") as folder:
        return play(SetBack(seed, Path(folder)), f"--set-back --first {seed} --seeds 1")
