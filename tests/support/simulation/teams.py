"""One seeded run in which sites make teams, and make and revoke tokens, amid cuts, failovers and restores."""

import asyncio
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.names import GUEST, REGIONS, SharedNames
from tests.support.simulation.world import play
from weightline.controller.api import teams, tokens
from weightline.controller.api.context import Api
from weightline.records.teams import TeamBody, TokenBody, hash_of

ROUNDS, ROUND_S, CALLERS = 4, 15.0, 3


class Tenants(SharedNames):
    """It has the same faults. A token's name is also its secret."""

    async def run(self) -> None:
        simulate_surroundings(self.rng)
        self.now = asyncio.get_running_loop().time
        self.names, self.made, self.doomed, self.shared = ["none:0"], list[str](), set[str](), set[str]()
        self.revoked, self.teams = defaultdict[str, set[str]](set), defaultdict[str, set[str]](set)
        """By site: what callers have been told holds there."""
        await self.fleet.add("a", REGIONS["a"])
        for name in ("b", "c", GUEST):
            await self._join(name)
        for _ in range(ROUNDS):
            for step in (self.make_team, *[self.make_token] * 5):
                await self._try(step(self.fleet.sites["a"]), step.__name__)
            backups = {name: await site.back_up() for name, site in self.fleet.sites.items()}
            self.until = self.now() + ROUND_S
            self.disturbing = asyncio.create_task(self._disturb_and_restore(backups))
            await asyncio.gather(self.disturbing, *(self._keep_calling() for _ in range(CALLERS)))
            await self._until(self._disagreement)
            self.shared = {each.principal for each in self.fleet.sites["a"].state.tokens.values()}
            self.settled = self._trusted()

    async def _disturb_and_restore(self, backups: dict[str, bytes]) -> None:
        """The last site to be restored is cut off, so that no other can tell it what it has lost."""
        await self._disturb(backups)
        site = self.fleet.sites[self.rng.choice("ac")]
        self.fleet.cut(site.name, origin=False)
        site.lose_disks(self.rng.sample(site.controllers, self.rng.randrange(3)))
        await asyncio.sleep(1)
        await site.restore(backups[site.name])
        await asyncio.sleep(5)
        self.fleet.heal()

    async def _keep_calling(self) -> None:
        steps = [self.make_team, self.make_token, self.revoke, self.revoke] * 3 + [self.use] * 100
        while not self.disturbing.done():
            step, site = self.rng.choice(steps), self.fleet.sites[self.rng.choice(self._trusted())]
            await self._try(step(site), step.__name__)
            await asyncio.sleep(self.rng.expovariate(5))

    async def make_team(self, site: SimulatedSite) -> None:
        name = self.rng.randbytes(4).hex()
        await site.call(lambda api: teams.set_team(api, name, TeamBody(), None))
        self.teams[site.name].add(name)

    async def make_token(self, site: SimulatedSite) -> None:
        self.made.append(name := self.rng.randbytes(4).hex())
        body = TokenBody(
            name, "start", self.rng.choice([None, *sorted(self.teams[site.name])]), None, hash_of(name)
        )
        await site.call(lambda api: tokens.make_token(api, body, None))

    async def revoke(self, site: SimulatedSite) -> None:
        self.doomed.add(name := self.rng.choice(self.made))
        members = {*self._trusted()} & {"a", "c"} if site.name in ("a", "c") else {site.name}
        view = await site.call(lambda api: tokens.revoke_token(api, name, None))
        for each in members.difference(view.unheard):
            self.revoked[each].add(name)

    async def use(self, site: SimulatedSite) -> None:
        revoked, owners = set(self.revoked[site.name]), set(self.teams[site.name])
        due = set(self.shared) if self.shared and site.name in self.settled else set()

        async def try_all(api: Api) -> None:
            for name in self.rng.sample(self.made, 5):
                if await api.principals.look_up(name):
                    assert name not in revoked, f"a revoked token works: {name} in {site.name}"
                    assert owners <= api.state.teams.keys(), f"a team loses its names: in {site.name}"
                else:
                    assert name not in due - self.doomed, f"a valid token is refused: {name} in {site.name}"

        await site.call(try_all)

    def _disagreement(self) -> str | None:
        guest = self.fleet.sites[GUEST].state
        assert not (guest.tokens or guest.teams), "a guest hears of tokens"
        first, *others = sites = [self.fleet.sites[name] for name in self._trusted()]
        if not all(site.is_whole for site in sites):
            return "a recovery does not end"
        is_alike = all(
            (s.state.tokens, s.state.teams) == (first.state.tokens, first.state.teams) for s in others
        )
        return None if is_alike else "a site never hears of a token or a team"


def simulate_teams(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-teams-") as folder:
        return play(Tenants(seed, Path(folder)), f"--teams --first {seed} --seeds 1")
