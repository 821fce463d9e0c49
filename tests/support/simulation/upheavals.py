"""One seeded run in which a rule of `retain` stands through restores, removals, joins and wrong clocks.

The judge keeps its own list of what is needed, since the catalogs lose theirs.
"""

import asyncio
import tempfile
from collections import Counter
from pathlib import Path

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.names import GUEST, SharedNames
from tests.support.simulation.world import play
from weightline.controller.api import retention, teams, versions
from weightline.origin import layout
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.pods import PodAccess, PodNeeds
from weightline.records.retention import RetentionBody
from weightline.records.starts import StartSpec
from weightline.records.teams import TeamBody
from weightline.records.views import VersionBody

QUIET_S = 12.0


class Upheavals(SharedNames):
    async def run(self) -> None:
        simulate_surroundings(self.rng)
        self.now = asyncio.get_running_loop().time
        self.files, self.needed = dict[str, str](), set[str]()
        self.a, self.b, self.c = [await self.fleet.add(name, machines=0) for name in "abc"]
        self.guest = await self.fleet.add(GUEST, guest=True, machines=0)
        for site in self.fleet.sites.values():
            error_s = self.rng.uniform(-600, 600)
            for controller in site.controllers:
                controller.clock_error_s = error_s
        await asyncio.sleep(QUIET_S)
        await self._set_rule(self.a)
        steps = [self.restore, self.guests_restore, self.pods, self.settings_apart, self.saves_apart]
        for step in (*self.rng.sample(steps, len(steps)), self.removal, self.join):
            await step()
            await self._check_that_only_later_tags_go()
            self.needed.clear()
            await self._set_rule(self.rng.choice([self.a, self.c]))
            await self._await_purge(*[name for name in self.files if name.startswith("m:")][-4:-1])
            self.counts[step.__name__] += 1

    async def restore(self) -> None:
        await self._lose_a_deployment(self.rng.choice([self.a, self.b, self.c]))

    async def guests_restore(self) -> None:
        await self._lose_a_deployment(self.guest)

    async def pods(self) -> None:
        """A Pod comes to name a tag while the gate controller is away, and never gets a start."""
        site, name = self.rng.choice([self.a, self.b, self.guest]), await self._save(self.a)
        await site.submit(commands.AllowVersions(PodAccess({"*": (name,)})))
        self.needed.add(name)
        await self._check_that_only_later_tags_go()
        for named in ((name,), ()):
            self.needed = set(named)
            for _ in range(round(QUIET_S)):
                needs = PodNeeds(named, answered=site.state.pod_needs.question)
                await site.submit(commands.DescribeNodes({}, needs=needs))
                await asyncio.sleep(1)
            self._check_catalogs()
        await self._await_purge(name)

    async def settings_apart(self) -> None:
        """The later of two holds, although the clock of the earlier is ahead."""
        first, second = sorted([self.a, self.c], key=lambda site: -site.leader.core.now())
        self.fleet.cut("c", origin=False)
        await asyncio.sleep(QUIET_S)
        for site, last, gpus in ((first, 1, 1), (second, 1000, 8)):
            await self._set_rule(site, last)
            await self._insist(site, lambda api, gpus=gpus: teams.set_team(api, "t", TeamBody(gpus), None))
        self.fleet.heal()
        await asyncio.sleep(QUIET_S)
        self.needed.update([await self._save(first), await self._save(second)])
        await asyncio.sleep(QUIET_S)
        self._check_catalogs()
        assert first.state.teams["t"].gpus == 8, "an earlier quota comes back"
        self.needed.clear()
        await self._set_rule(second)

    async def saves_apart(self) -> None:
        """The two savers never hear each other, and the clock of the first is ahead."""
        first, second = sorted([self.a, self.c], key=lambda site: -site.leader.core.now())
        self.fleet.cut(second.name, origin=False)
        await asyncio.sleep(QUIET_S)
        older = await self._save(first)
        saving = asyncio.create_task(self._save(second))
        await asyncio.sleep(QUIET_S)
        self.fleet.heal()
        self.fleet.cut(first.name, origin=False)
        newer = await saving
        self.fleet.heal()
        self.needed.add(newer)
        await self._await_purge(older)
        self.needed.clear()

    async def removal(self) -> None:
        """The site may be about to come back, as after a takeover."""
        await self._deploy(self.b)
        await self.fleet.remove("b", by="a")

    async def join(self) -> None:
        """Each side has tags of a name for which the other has a rule."""
        await self._set_rule(self.b, model="theirs")
        await self._set_rule(self.a, model="ours")
        self.needed.add(await self._save(self.a, "ours"))
        for _ in range(2):
            self.needed.update([await self._save(self.a, "theirs"), await self._save(self.b, "ours")])
        await self.fleet.join(self.b, await self.fleet.invite("a", self.rng.choice(["b", "renamed"])))

    async def _lose_a_deployment(self, site: SimulatedSite) -> None:
        backup = await site.back_up()
        await self._deploy(site)
        site.lose_disks([])
        await asyncio.sleep(1)
        await site.restore(backup)

    async def _deploy(self, site: SimulatedSite) -> None:
        self.needed.add(name := await self._save(self.a))
        await self._insist(site, lambda api: api.core.submit(_deployment_of(name)))
        await self._save(self.c)

    async def _check_that_only_later_tags_go(self) -> None:
        await asyncio.sleep(QUIET_S)
        older, newer = [await self._save(site) for site in self.rng.sample([self.a, self.c], 2)]
        await self._await_purge(older)
        assert not self._is_purged(newer), "a rule takes too much: the newest tag"

    async def _await_purge(self, *names: str) -> None:
        def left() -> str | None:
            self._check_catalogs()
            late = [name for name in names if not self._is_purged(name)]
            return f"a rule leaves old releases: {late}" if late else None

        await self._until(left)

    def _is_purged(self, name: str) -> bool:
        return name in self.a.state.rulings and self.a.state.rulings[name].purged

    def _check_catalogs(self) -> None:
        stored = layout.copies_in({key: len(value) for key, value in self.store.objects.items()})
        for name in self.needed:
            records = filter(None, (site.state.versions.get(name) for site in self.fleet.sites.values()))
            is_whole = stored.get(self.files[name]) and not any(each.retired for each in records)
            assert is_whole, f"a rule takes too much: {name}"

    async def _save(self, site: SimulatedSite, model: str = "m") -> str:
        name = f"{model}:{self.rng.randbytes(4).hex()}"
        body = VersionBody(
            (self._upload("weights", name.encode()),), warm=0, allow_guest=(GUEST,) * (model == "m")
        )
        await self._insist(site, lambda api: versions.save_version(api, name, body, None))
        self.files[name] = body.files[0].sha256
        return name

    async def _set_rule(self, site: SimulatedSite, last: int = 1, model: str = "m") -> None:
        await self._insist(site, lambda api: retention.set_retention(api, model, RetentionBody(last), None))

    async def _insist(self, site: SimulatedSite, handler) -> None:
        before = self.counts["done"]
        await self._until(
            lambda: self.counts["done"] == before and "a call never succeeds",
            lambda: self._try(site.call(handler), "done"),
        )


def _deployment_of(name: str) -> commands.SetDeployment:
    return commands.SetDeployment(name.replace(":", "-"), StartSpec(name, 0), 0, RollLimits())


def simulate_upheavals(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-upheavals-") as folder:
        return play(Upheavals(seed, Path(folder)), f"--upheavals --first {seed} --seeds 1")
