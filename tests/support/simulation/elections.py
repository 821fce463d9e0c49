"""Operators in several sites promote rival mirrors, while publishers save and the origin flaps.

Publishers write only to the store that their site calls the origin, so the product alone fills the others.
The judge reads the stores' objects and the catalogs.
"""

import asyncio
import tempfile
from collections import Counter
from contextlib import suppress
from functools import partial
from itertools import count, cycle
from pathlib import Path

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.mirrors import WithMirror, _has
from tests.support.simulation.storage import MemoryStore
from tests.support.simulation.world import play
from weightline.controller.api import mirrors as calls
from weightline.controller.api.versions import ForceQuery
from weightline.origin import layout
from weightline.records.reasons import WeightlineError

MIRRORS, TRIES = ("first", "second", "third"), 4


class Elections(WithMirror):
    async def run(self) -> None:
        simulate_surroundings(self.rng)
        self.now, rng, fleet = asyncio.get_running_loop().time, self.rng, self.fleet
        self.winners: dict[int, str] = {}
        self.may_win = Counter[str]()
        """By mirror, the calls that have not been refused."""
        self.tags = count()
        self.sites = [await fleet.add(name, machines=0) for name in "abc"[: rng.choice([1, 2, 3, 3])]]
        for name in MIRRORS:
            await self.add_store(self.sites[0], name)
        for _ in range(TRIES):
            await self._fill()
            if len(self.winners) < 2:
                await self._contest()
        await self._fill()
        self.origin.is_away = True
        await self._promote(rng.choice(self.sites), self._candidates()[0], must=True)
        await self._fill()

    @property
    def origin(self) -> MemoryStore:
        name = self.winners.get(max(self.winners, default=0))
        return self.by_url[f"s3://{name}"] if name else self.fleet.store

    def _candidates(self) -> list[str]:
        return [name for name in MIRRORS if name not in self.winners.values()]

    async def _fill(self) -> None:
        """With no fault left, every vote ends, every site saves, and the mirrors catch up."""
        self.fleet.heal()
        for store in self.by_url.values():
            store.is_away, store.delay_s = False, lambda: 0.002

        def wrong() -> object:
            self._judge()
            for core in (each.core for site in self.sites for each in site.controllers):
                if not core.catalog.loaded or core.catalog.state.bids:
                    return "a vote never ends"
                if core.stores.epoch != max(self.winners, default=0) or core.promotion.notices():
                    return "a promotion is not followed"
            names = [each.name for each in self.sites]
            return not all(self.fleet.is_linked(each, set(names) - {each}) for each in names) and "no link"

        await self._until(wrong)
        # As their publishers would. A name that has its votes is as good as saved, but is not mirrored yet.
        for name in sorted({name for site in self.sites for name in site.state.taken}):
            if self.stories[name].saved_at > self.now():
                await self._save(self.rng.choice(self.sites), name)
        for site in self.sites:
            await self._save(site, f"m:{next(self.tags)}")
        await asyncio.sleep(15)

    async def _contest(self) -> None:
        """With force nobody saves meanwhile, so that the filled mirrors lack nothing even then."""
        rng, origin, self.is_over = self.rng, self.origin, False
        hangs, force, awaits_bid = (rng.random() < share for share in (0.7, 0.3, 0.6))
        for store in self.by_url.values():
            store.delay_s = partial(float, 0.002 if store is origin else rng.choice([0.002, 0.1, 0.3]))

        def take_away(is_gone: bool) -> None:
            origin.is_away, origin.is_cut_off = is_gone, lambda: is_gone and hangs

        async def operate(site: SimulatedSite, name: str) -> None:
            await asyncio.sleep(rng.choice([0.01, 0.01, 0.1, 2]))
            await self._promote(site, name, force)

        async def publish(site: SimulatedSite) -> None:
            with suppress(WeightlineError):
                await self._save(site, f"m:{next(self.tags)}")

        async def flap() -> None:
            """The origin is back for a moment, in which each site tries to save."""
            publishing = []
            while not (self.is_over or force):
                while awaits_bid and not (self.is_over or any(site.state.bids for site in self.sites)):
                    await asyncio.sleep(0.05)
                await asyncio.sleep(rng.uniform(0.1, 1) if awaits_bid else rng.uniform(0.2, 8))
                take_away(False)
                publishing += [asyncio.create_task(publish(site)) for site in self.sites]
                await asyncio.sleep(rng.uniform(0.05, 0.3))
                take_away(True)
            await asyncio.gather(*publishing)

        async def disturb() -> None:
            await asyncio.sleep(rng.choice([0, rng.uniform(0, 3)]))
            site, fault = (
                rng.choice(self.sites),
                rng.choice(["cut", "cut", "power cut", "mirror away", "none"]),
            )
            self.counts[fault] += 1
            if fault == "cut":
                self.fleet.cut(site.name, origin=False)
            elif fault == "power cut":
                await site.lose_power(rng.uniform(0.2, 3))
            elif fault == "mirror away":
                self.by_url[f"s3://{rng.choice(self._candidates())}"].is_away = True

        take_away(True)
        troubles = asyncio.gather(disturb(), flap())
        sites, rivals = cycle(rng.sample(self.sites, len(self.sites))), cycle(self._candidates()[:2])
        await asyncio.gather(*(operate(next(sites), next(rivals)) for _ in range(rng.choice([1, 2, 3, 3]))))
        await asyncio.sleep(1)
        self.is_over = True
        await troubles
        take_away(False)

    async def _promote(self, site: SimulatedSite, name: str, force: bool = False, must: bool = False) -> None:
        self.may_win[name] += 1
        try:
            view = await site.call(lambda api: calls.promote_mirror(api, name, ForceQuery(force)))
        except WeightlineError as error:
            assert not must, f"a promotion is refused with no cause: {error}"
            self.may_win[name] -= error.reason.cause == "not_promoted"
            self.counts[error.reason.cause or error.reason.code.value] += 1
        else:
            self._note_winner(view.epoch, name)
            self.counts["promoted"] += 1
        self._judge()

    async def _save(self, site: SimulatedSite, name: str) -> None:
        self.store = self.origin_of(site)
        await self.save(site, name, name.encode())
        self.counts["saved"] += 1
        self._judge()

    def _upload(self, path: str, content: bytes):
        return super(WithMirror, self)._upload(path, content)

    def _note_winner(self, epoch: int, name: str) -> None:
        assert self.winners.setdefault(epoch, name) == name, (
            f"an epoch has two origins: {self.winners}, {name}"
        )
        assert self.may_win[name], f"a refused promotion holds: {name}"

    def _judge(self) -> None:
        for site in self.sites:
            for mirror in (each.core.stores.promoted for each in site.controllers):
                if mirror:
                    self._note_winner(mirror.epoch, mirror.name)
        for name, story in self.stories.items():
            if story.saved_at <= self.now():
                is_whole = all(_has(self.origin, each) for each in self._hashes(name))
                is_claimed = layout.version_key(name) in self.origin.objects
                assert is_whole and is_claimed, f"the origin lacks an acknowledged version: {name}"


def simulate_elections(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-elections-") as folder:
        return play(Elections(seed, Path(folder)), f"--elections --first {seed} --seeds 1")
