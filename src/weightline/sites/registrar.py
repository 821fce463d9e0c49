"""Keeping the fleet's register of names at the origin, and writing it again from all sites' word."""

import asyncio
from contextlib import suppress
from functools import cache

from weightline.origin.bucket import Bucket
from weightline.origin.register import SHELVES, Shelf, shelf_of
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.reasons import WeightlineError
from weightline.records.rulings import Taken
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.peers import ask_each, nearest_trusted, shares_names

LOOK_S = 5.0
TEND_EVERY_S = 600.0
ANSWER_S = 10.0
SHELVES_AT_ONCE = 4

SHELVED = Call("shelved_names", int, list[Taken])


class Registrar:
    def __init__(self, sites: Sites, stores: Stores) -> None:
        self._sites = sites
        self._home = sites.home
        self._stores, self._shelves = stores, cache(Shelf)
        self._is_lost = False
        sites.serve(SHELVED, lambda _, number: self._known_on(number))
        sites.joining.begin_register = self.tend

    async def contents_of(self, name: str) -> tuple[str, ...] | None:
        """Empty if the name is free, and None if the origin cannot show whether it is."""
        contents = await self._shelf(shelf_of(name)).contents_of(name)
        self._is_lost |= contents is None
        return contents

    async def enter(self, taken: Taken) -> None:
        """A shelf that is lost needs no entry: it frees no name, and this site is asked for the next."""
        await self._shelf(shelf_of(taken.name)).enter([taken])

    async def run(self) -> None:
        sites, now = self._sites, self._home.monotonic
        due_at = now() + TEND_EVERY_S
        while True:
            await asyncio.sleep(LOOK_S)
            can_mend = self._is_lost and all(map(sites.is_reachable, nearest_trusted(sites)))
            is_due = can_mend or (self._home.leads and now() >= due_at)
            if is_due and shares_names(sites) and sites.me and not sites.me.guest:
                due_at, self._is_lost = now() + TEND_EVERY_S, False
                with suppress(WeightlineError):
                    await self.tend()

    async def tend(self) -> None:
        """Enters all that this site knows, and begins each missing shelf if every trusted site answers."""
        await in_parallel(self._tend, range(SHELVES), SHELVES_AT_ONCE)

    async def copy_to(self, mirror: Bucket) -> bool:
        """Without a register, a promoted mirror would take no new name until every site answers."""
        fleet = self._sites.me.fleet if self._sites.me else ""
        return all(
            await in_parallel(lambda n: self._shelf(n).copy_to(Shelf(mirror, fleet, n)), range(SHELVES))
        )

    async def _tend(self, number: int) -> None:
        shelf, known = self._shelf(number), await self._known_on(number)
        if not await shelf.enter(known):
            told, silent = await ask_each(
                self._sites, nearest_trusted(self._sites), SHELVED, number, ANSWER_S
            )
            self._is_lost |= bool(silent)
            await shelf.enter({*known}.union(*told.values()), are_all=not silent)

    async def _known_on(self, number: int) -> list[Taken]:
        catalog, state = self._home.catalog, self._home.catalog.state
        await catalog.barrier(ANSWER_S)
        if catalog.recovering:
            raise WeightlineError.of(STILL_RECOVERING)
        names = (name for name in {**state.taken, **state.versions} if shelf_of(name) == number)
        known = (state.taken.get(name) or Taken.by(state.versions[name]) for name in names)
        return [taken for taken in known if not taken.tentative]

    def _shelf(self, number: int) -> Shelf:
        return self._shelves(
            self._stores.origin.bucket, self._sites.me.fleet if self._sites.me else "", number
        )
