"""One seeded run in which sites retire and purge while others are away, and those go on importing.

The judge knows nothing of marks. It keeps its own list of the deployments and retirements that callers were
told of, and reads the origin's files.
"""

import asyncio
import math
import tempfile
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.mirrors import REGION, WithMirror
from tests.support.simulation.world import play
from weightline.controller import imports
from weightline.controller.api import mirrors, retention, versions
from weightline.origin import layout
from weightline.policy import imports as policy
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.reasons import WeightlineError
from weightline.records.retention import RetentionBody
from weightline.records.sites import ORIGIN
from weightline.records.starts import StartSpec
from weightline.records.views import VersionBody

QUIET_S, ROUND_S, IDLE_S, CHAOS_S = 8.0, 10.0, 2.0, 70.0


class Absences(WithMirror):
    def __init__(self, seed: int, folder: Path) -> None:
        super().__init__(seed, folder)
        self.files: dict[str, str] = {}
        self.needed: set[tuple[str, str]] = set()
        """Pairs of a site and the version of a deployment there."""
        self.retired_at = defaultdict[str, float](lambda: math.inf)
        self.busy: set[tuple[str, str]] = set()

    async def open(self) -> None:
        simulate_surroundings(self.rng)
        imports.ROUND_S, policy.IDLE_S, self.now = ROUND_S, IDLE_S, asyncio.get_running_loop().time
        self.store.delay_s = self.mirror.delay_s = lambda: self.rng.uniform(0.001, 0.03)
        sites = [await self.fleet.add(name, REGION, machines=0) for name in "abcde"]
        self.a, self.b, self.c, self.d, self.e = sites
        await asyncio.sleep(QUIET_S)
        for each in (each for site in sites for each in site.controllers):
            # Otherwise its first import would read every site's rulings at the origin, and need no bar.
            await each.process.spawn(each.core.names.hearsay.catch_up())

    async def run(self) -> None:
        await self.open()
        if self.rng.random() < 0.5:
            await self._add_mirror(self.a)
        self.names = [await self.publish_one() for _ in range(16)]
        backups = {name: await site.back_up() for name, site in self.fleet.sites.items()}
        self.until = self.now() + CHAOS_S
        await asyncio.gather(self._disturb(backups), *(self._keep_calling() for _ in range(3)))
        await self.races()

    async def races(self) -> None:
        """A site that only the origin hears takes up each version just as the others let it go."""
        await self._rest()
        names = [await self.publish_one() for _ in range(8)]
        await self.away(site := self.rng.choice([self.d, self.e]), keeps_origin=True)

        async def deploy_soon(name: str) -> None:
            await asyncio.sleep(self.rng.uniform(0, 0.4))
            await self._try(self.deploy(site, name), "won a race")

        for name in names:
            await asyncio.gather(deploy_soon(name), self._try(self.remove(self.b, name), "lost a race"))
            self._check_catalogs()

    async def _keep_calling(self) -> None:
        while self.now() < self.until:
            step = self.rng.choice([self.deploy, self.deploy, self.undeploy, self.undeploy, self.remove])
            site, name = self.rng.choice(list(self.fleet.sites.values())), self.rng.choice(self.names)
            if step == self.undeploy and self.needed:
                holder, name = self.rng.choice(sorted(self.needed))
                site = self.fleet.sites[holder]
            if (site.name, name) not in self.busy:
                self.busy.add((site.name, name))
                await self._try(step(site, name), step.__name__)
                self.busy.remove((site.name, name))
            self._check_catalogs()
            await asyncio.sleep(self.rng.expovariate(0.7))

    async def _disturb(self, backups: dict[str, bytes]) -> None:
        rng, fleet = self.rng, self.fleet
        while self.now() < self.until:
            first, second = rng.sample([self.b, self.c, self.d, self.e], 2)
            fault = rng.choice(["cut", "cut from sites", "island", "no origin", "power cut", "restore"])
            if fault == "restore":
                await self.restore(first, backups[first.name])
            elif fault == "power cut":
                await first.lose_power(rng.uniform(5, 15))
            elif fault == "no origin":
                self.cut_from_stores(first)
            elif fault == "island":
                self.isolate(first, second)
            else:
                fleet.cut(first.name, origin=fault == "cut")
            await asyncio.sleep(rng.uniform(3, 15))
            if rng.random() < 0.7:
                fleet.heal()
            self.counts[fault] += 1

    async def _rest(self) -> None:
        self.fleet.heal()
        await self._until(lambda: not all(s.is_whole for s in self.fleet.sites.values()) and "no recovery")
        await asyncio.sleep(imports.LOOK_S + QUIET_S)
        self._check_catalogs()

    async def publish_one(self, model: str = "m") -> str:
        name = f"{model}:{len(self.files)}"
        body = VersionBody((self._upload("weights", name.encode()),), warm=0)
        await self.a.insist(lambda core: versions.save_version(self.a.api_of(core), name, body, None))
        self.files[name] = body.files[0].sha256
        return name

    async def deploy(self, site: SimulatedSite, name: str) -> None:
        began, restores = self.now(), self.counts[f"restores of {site.name}"]
        await site.command(commands.SetDeployment(_deployment(name), StartSpec(name, 0), 0, RollLimits()))
        assert began < self.retired_at[name], f"a retired version is taken up: {name} in {site.name}"
        if restores == self.counts[f"restores of {site.name}"] and restores % 2 == 0:
            self.needed.add((site.name, name))

    async def undeploy(self, site: SimulatedSite, name: str) -> None:
        self.needed.discard((site.name, name))
        await site.command(commands.DeleteDeployment(_deployment(name)))

    async def retire(self, site: SimulatedSite, name: str, forcing: float = 0.0) -> None:
        await site.call(lambda api: versions.retire_version(api, name, versions.ForceQuery(), None))
        self.retired_at[name] = min(self.retired_at[name], self.now())

    async def remove(self, site: SimulatedSite, name: str) -> None:
        await self.retire(site, name)
        purged = await site.call(lambda api: versions.purge_version(api, name, versions.ForceQuery(), None))
        self.counts["purged past a site"] += bool(purged.unheard)

    async def restore(self, site: SimulatedSite, backup: bytes) -> None:
        """The deployments that it loses need nothing any more."""
        self.counts[f"restores of {site.name}"] += 1
        self.needed = {each for each in self.needed if each[0] != site.name}
        site.lose_disks(self.rng.sample(site.controllers, self.rng.randrange(3)))
        await asyncio.sleep(1)
        await site.restore(backup)
        self.counts[f"restores of {site.name}"] += 1

    async def away(self, site: SimulatedSite, keeps_origin: bool = False) -> None:
        self.fleet.cut(site.name, origin=not keeps_origin)
        await asyncio.sleep(QUIET_S)

    def cut_from_stores(self, *sites: SimulatedSite) -> None:
        self.network.severed_sites |= {(site.name, ORIGIN) for site in sites}

    def isolate(self, *island: SimulatedSite) -> None:
        for site in island:
            self.fleet.cut(site.name)
        self.network.severed_sites -= {(one.name, other.name) for one in island for other in island}

    def has_files(self, name: str) -> bool:
        sizes = {key: len(value) for key, value in self.store.objects.items()}
        return self.files[name] in layout.copies_in(sizes)

    def _check_catalogs(self) -> None:
        for user, name in sorted(self.needed):
            assert self.has_files(name), f"a version in use is purged: {name} of {user}"
            for site in self.fleet.sites.values():
                known = site.state.versions.get(name)
                assert not (known and known.retired), f"a version in use is retired: {name} of {user}"

    async def stays(self, name: str, why: str = "") -> None:
        """Only the judge's own list says whether that is wrong."""
        try:
            await self.remove(self.b, name)
        except WeightlineError as error:
            assert why in str(error), error
        self._check_catalogs()
        assert self.has_files(name), f"a version is purged although nothing shows it to be unused: {name}"

    async def goes(self, name: str) -> None:
        await self.remove(self.b, name)
        assert not self.has_files(name), f"an absent site blocks what it does not have: {name}"

    async def refuses(self, site: SimulatedSite, name: str) -> None:
        with suppress(WeightlineError):
            await self.deploy(site, name)

    async def retain(self, site: SimulatedSite, last: int, used_within_s: float | None = None) -> None:
        body = RetentionBody(last, used_within_s)
        await site.call(lambda api: retention.set_retention(api, "m", body, None))

    async def promote(self) -> None:
        self.store.is_away, self.store = True, self.mirror
        await self.a.call(lambda api: mirrors.promote_mirror(api, "mirror", versions.ForceQuery(True)))
        await asyncio.sleep(QUIET_S)


def _deployment(name: str) -> str:
    return name.replace(":", "-")


def simulate_absences(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-absences-") as folder:
        return play(Absences(seed, Path(folder)), f"--absences --first {seed} --seeds 1")
