"""One seeded run in which sites retire and purge while others are away, and those go on importing.

The judge knows nothing of consents. It keeps its own list of the deployments, Pods, retirements and refusals
that callers were told of, and reads the origin's files.
"""

import asyncio
import math
import tempfile
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.mirrors import REGION, WithMirror
from tests.support.simulation.names import GUEST
from tests.support.simulation.world import play
from weightline.controller.api import retention, versions
from weightline.origin import layout
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.pods import PodNeeds
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import RetentionBody
from weightline.records.sites import ORIGIN
from weightline.records.starts import StartSpec
from weightline.records.views import VersionBody

QUIET_S, CHAOS_S = 8.0, 70.0
FAULTS = ("cut", "cut from sites", "island", "no origin", "power cut", "restore", "set back")


class Absences(WithMirror):
    def __init__(self, seed: int, folder: Path) -> None:
        super().__init__(seed, folder)
        self.files: dict[str, str] = {}
        self.needed: set[tuple[str, str]] = set()
        """Pairs of a site and the version of a deployment or a Pod there."""
        self.retired_at = defaultdict[str, float](lambda: math.inf)
        self.unrefused = Counter[tuple[str, str]]()
        """The calls to retire or purge each version that have not been refused."""
        self.has_rule = False
        self.busy: set[tuple[str, str]] = set()

    async def open(self) -> None:
        simulate_surroundings(self.rng)
        self.now = asyncio.get_running_loop().time
        self.store.delay_s = self.mirror.delay_s = lambda: self.rng.uniform(0.001, 0.03)
        sites = [await self.fleet.add(name, REGION, machines=0) for name in "abcde"]
        self.a, self.b, self.c, self.d, self.e = sites
        self.g = await self.fleet.add(GUEST, REGION, guest=True, machines=0)
        await asyncio.sleep(QUIET_S)
        for each in (each for site in sites for each in site.controllers):
            # Otherwise its first import would read every site's rulings at the origin, which hides mistakes.
            await each.process.spawn(each.core.names.hearsay.catch_up())

    async def run(self) -> None:
        await self.open()
        if self.rng.random() < 0.5:
            await self._add_mirror(self.a)
        self.names = [await self.publish_one(guests=[GUEST] * (n % 2)) for n in range(16)]
        backups = {name: await site.back_up() for name, site in self.fleet.sites.items()}
        self.until = self.now() + CHAOS_S
        await asyncio.gather(self._disturb(backups), *(self._keep_calling() for _ in range(3)))
        await self.races()
        await self._under_a_rule()

    async def races(self) -> None:
        """A site takes up each version just as the others let it go."""
        await self._rest()
        site = self.rng.choice([self.d, self.e, self.g])

        async def deploy_soon(name: str) -> None:
            await asyncio.sleep(self.rng.uniform(0, 0.15))
            await self._try(self.deploy(site, name), "won a race")

        for name in [await self.publish_one(guests=[GUEST]) for _ in range(8)]:
            await self._try(site.call(lambda api, name=name: api.core.names.make_known([name])), "read")
            await asyncio.gather(deploy_soon(name), self._try(self.remove(self.b, name), "lost a race"))
            self._check_catalogs()

    async def _under_a_rule(self) -> None:
        """The same faults and uses. Once all is well, the rule has taken whatever nobody needs."""
        self.names = [await self.publish_one("r", [GUEST] * (n % 2)) for n in range(16)]
        backups = {name: await site.back_up() for name, site in self.fleet.sites.items()}
        for name in self.names[:12]:
            await self.deploy(self.rng.choice([self.c, self.d, self.e]), name)
        await self.away(self.rng.choice([self.c, self.d, self.e]), keeps_origin=True)
        await self.retain(self.rng.choice([self.a, self.b]), 1, model="r")
        self.until = self.now() + CHAOS_S / 2
        await asyncio.gather(self._disturb(backups), *(self._keep_calling() for _ in range(2)))
        await self._rest()
        for site in self.fleet.sites.values():
            for name in list(site.state.deployments):
                await site.submit(commands.DeleteDeployment(name))
        self.needed.clear()
        await self.retain(self.a, 1, model="r")
        is_usable = [name for name in self.names if not self.is_retired(name)]
        await self._until(lambda: [name for name in is_usable[:-1] if self.has_files(name)])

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
            first, second = rng.sample([self.b, self.c, self.d, self.e, self.g], 2)
            fault = rng.choice(FAULTS)
            if fault == "restore":
                await self.restore(first, backups[first.name])
            elif fault == "power cut":
                await first.lose_power(rng.uniform(5, 15))
            elif fault == "no origin":
                self.cut_from_stores(first)
            elif fault == "island":
                self.isolate(first, second)
            elif fault == "set back":
                fleet.cut(first.name, origin=False)
                copy = dict(self.store.objects)
                await asyncio.sleep(rng.uniform(1, 5))
                self.store.objects = copy
            else:
                fleet.cut(first.name, origin=fault == "cut")
            await asyncio.sleep(rng.uniform(3, 15))
            if rng.random() < 0.7:
                fleet.heal()
            self.counts[fault] += 1

    async def _rest(self) -> None:
        self.fleet.heal()
        await self._until(lambda: not all(s.is_whole for s in self.fleet.sites.values()) and "no recovery")
        await asyncio.sleep(3 * QUIET_S)
        self._check_catalogs()
        self.counts["retired after its call"] += sum(
            self.is_retired(name) and self.retired_at[name] == math.inf for name in self.names
        )

    async def publish_one(self, model: str = "m", guests: list[str] | None = None) -> str:
        name, site = f"{model}:{len(self.files)}", self.a
        body = VersionBody((self._upload("weights", name.encode()),), warm=0, allow_guest=(*(guests or ()),))
        await site.insist(lambda core: versions.save_version(site.api_of(core), name, body, None))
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

    async def name_in_a_pod(self, site: SimulatedSite, name: str) -> None:
        """The Pod waits for a node, so its site imports nothing."""
        await site.submit(commands.DescribeNodes({}, needs=PodNeeds((name,))))
        self.needed.add((site.name, name))

    async def retire(self, site: SimulatedSite, name: str, forcing: float = 0.0) -> None:
        await self._ask(site, versions.retire_version, name)
        self.retired_at[name] = min(self.retired_at[name], self.now())

    async def remove(self, site: SimulatedSite, name: str) -> None:
        await self.retire(site, name)
        await self._ask(site, versions.purge_version, name)

    async def _ask(self, site: SimulatedSite, call: Callable, name: str) -> None:
        self.unrefused[call.__name__, name] += 1
        try:
            await site.call(lambda api: call(api, name, versions.ForceQuery(), None))
        except WeightlineError as error:
            self.unrefused[call.__name__, name] -= error.reason.code in (Code.CONFLICT, Code.FORBIDDEN)
            raise

    async def restore(self, site: SimulatedSite, backup: bytes) -> None:
        """The deployments that it loses need nothing any more."""
        self.counts[f"restores of {site.name}"] += 1
        self.needed = {each for each in self.needed if each[0] != site.name}
        site.lose_disks(self.rng.sample(site.controllers, self.rng.randrange(3)))
        await asyncio.sleep(1)
        await site.restore(backup)
        self.counts[f"restores of {site.name}"] += 1

    async def away(self, site: SimulatedSite, keeps_origin: bool = False) -> None:
        """It is then the only one."""
        self.fleet.heal()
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

    def is_retired(self, name: str) -> bool:
        members = (site for site in self.fleet.sites.values() if site.name not in self.removed)
        return any(known.retired for site in members if (known := site.state.versions.get(name)))

    def _check_catalogs(self) -> None:
        for user, name in sorted(self.needed):
            assert self.has_files(name), f"a version in use is purged: {name} of {user}"
            is_member = user not in self.removed
            assert not (is_member and self.is_retired(name)), f"a version in use is retired: {name} of {user}"
        for name in () if self.has_rule else self.files:
            is_refused = not self.unrefused["retire_version", name]
            assert not (is_refused and self.is_retired(name)), f"a refused call takes effect: {name}"
            is_refused = not self.unrefused["purge_version", name]
            assert self.has_files(name) or not is_refused, f"a refused call takes effect: {name}"

    async def stays(self, name: str, why: str = "") -> None:
        """Only the judge's own list says whether that is wrong."""
        began, said = self.now(), ""
        try:
            await self.remove(self.b, name)
        except WeightlineError as error:
            said = str(error)
        self._check_catalogs()
        assert self.has_files(name), f"a version is purged without a site's word: {name}"
        assert why in said and self.now() - began < 10, said

    async def refuses(self, site: SimulatedSite, name: str) -> None:
        with suppress(WeightlineError):
            await self.deploy(site, name)
            raise AssertionError(f"a site takes up what it has given up: {name} in {site.name}")

    async def retain(
        self, site: SimulatedSite, last: int, used_within_s: float | None = None, model: str = "m"
    ) -> None:
        body, self.has_rule = RetentionBody(last, used_within_s), True
        await site.insist(lambda core: retention.set_retention(site.api_of(core), model, body, None))


def _deployment(name: str) -> str:
    return name.replace(":", "-")


def simulate_absences(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-absences-") as folder:
        return play(Absences(seed, Path(folder)), f"--absences --first {seed} --seeds 1")
