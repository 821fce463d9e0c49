"""One seeded run in which sites save a stream of releases under a changing rule of `retain`, amid faults."""

import asyncio
import math
import tempfile
from collections import Counter
from pathlib import Path

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.names import GUEST, REGIONS, SharedNames
from tests.support.simulation.world import play
from weightline.controller import purging
from weightline.controller.api import retention, versions
from weightline.origin import layout
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.retention import Retention, RetentionBody
from weightline.records.starts import StartSpec
from weightline.records.views import VersionBody

ROUNDS, ROUND_S = 3, 25.0


class Stream(SharedNames):
    """It has the same faults. Releases are saved one after another, so their order is known."""

    async def run(self) -> None:
        simulate_surroundings(self.rng)
        self.now = asyncio.get_running_loop().time
        self.names, self.saved, self.own_files, self.deployed = ["none:0"], [], {}, {}
        self.kept: float = math.inf
        """The fewest that a rule may be keeping."""
        self.may_go: set[str] = set()
        await self.fleet.add("a", REGIONS["a"])
        for name in ("b", "c", GUEST):
            await self._join(name)
        for _ in range(ROUNDS):
            await self._deploy_one()
            backups = {name: await site.back_up() for name, site in self.fleet.sites.items()}
            self.until = self.now() + ROUND_S
            doubts = self._doubts()
            await asyncio.gather(self._disturb(backups), self._keep_calling())
            self.may_be_told = self._doubts() > doubts
            await self._insist(lambda site: self.set_rule(site, 2))
            await self._until(self._backlog, lambda: self._try(self._set_again_if_told(), "looked"))
            self._check_catalogs()
        self.counts["purged by a rule"] += len(self.saved) - len(self._unpurged())
        await self._withdraw_unheard()
        await self._withdraw_from_a_guest()
        await self._set_on_both_sides_of_a_cut()

    async def _withdraw_unheard(self) -> None:
        """One site acts on a rule that another has just withdrawn. The version is retired already."""
        a, c, name = self.fleet.sites["a"], self.fleet.sites["c"], "other:1"
        body = VersionBody((self._upload("weights", b"other"),), warm=0)
        await self._insist(lambda _: a.call(lambda api: versions.save_version(api, name, body, None)))
        await self._insist(lambda _: a.call(lambda api: purging.retire(api.core, name, False)))
        await self._insist(lambda _: c.command(commands.SetRetention("other", 0)))
        await self._try(self._let_go(a, name, Retention("other", 1.0, 1)), "late")
        assert not a.state.versions[name].purged, "a rule takes too much once it has been withdrawn"

    async def _withdraw_from_a_guest(self) -> None:
        """A guest comes to need a tag after the rule has looked, and before it acts."""
        a, guest, name = self.fleet.sites["a"], self.fleet.sites[GUEST], "late:1"
        body = VersionBody((self._upload("weights", b"late"),), warm=0, allow_guest=(GUEST,))
        await self._insist(lambda _: a.call(lambda api: versions.save_version(api, name, body, None)))
        await self._insist(lambda _: a.command(commands.SetRetention("late", 1)))
        command = commands.SetDeployment("late", StartSpec(name, 0), 0, RollLimits())
        await self._insist(lambda _: guest.command(command))
        await self._try(self._let_go(a, name, a.state.retention["late"]), "late")
        assert not a.state.versions[name].retired, "a rule takes too much from a guest"

    async def _let_go(self, site: SimulatedSite, name: str, rule: Retention) -> None:
        await site.call(lambda api: api.core.retainer.let_go([name], rule, list(api.core.sites.others())))

    async def _set_on_both_sides_of_a_cut(self) -> None:
        """The later setting counts, whichever site's clock is ahead."""
        self.fleet.cut("c", origin=False)
        await asyncio.sleep(15)
        then, first = sorted(map(self.fleet.sites.get, "ac"), key=lambda site: site.leader.core.now())
        await first.call(lambda api: retention.set_retention(api, "raced", RetentionBody(1), None))
        await then.call(lambda api: retention.delete_retention(api, "raced", None))
        assert then.state.retention["raced"] > first.state.retention["raced"], "a withdrawn rule stands"

    async def _insist(self, step) -> None:
        before = self.counts["done"]
        await self._until(
            lambda: self.counts["done"] == before and "a call never succeeds",
            lambda: self._try(step(self.fleet.sites[self.rng.choice("ac")]), "done"),
        )

    async def _deploy_one(self) -> None:
        """It has no replica, so only the deployment's record protects its version."""
        await self._release()
        site, name = self.rng.choice([*self._trusted(), GUEST]), self.saved[-1]
        command = commands.SetDeployment(name.replace(":", "-"), StartSpec(name, 0), 0, RollLimits())
        await self._insist(lambda _: self.fleet.sites[site].command(command))
        self.deployed[name] = site

    async def _keep_calling(self) -> None:
        while self.now() < self.until:
            if self.rng.random() < 0.75:
                await self._release()
            else:
                last = self.rng.choice([1, 2, 5, math.inf])
                await self._insist(lambda site, last=last: self.set_rule(site, last))
            self._check_catalogs()
            await asyncio.sleep(0.5 + self.rng.expovariate(1))

    async def _release(self) -> None:
        name = f"policy:{self.rng.randbytes(4).hex()}"
        self.saved.append(name)
        self._allow()

        async def save(site: SimulatedSite) -> None:
            files = self._upload("weights", name.encode()), self._upload("config", b"shared")
            self.own_files[name], body = files[0].sha256, VersionBody(files, warm=0, allow_guest=(GUEST,))
            await site.call(lambda api: versions.save_version(api, name, body, None))

        await self._insist(save)

    async def set_rule(self, site: SimulatedSite, last: float) -> None:
        self.kept = min(self.kept, last)
        self._allow()
        if last == math.inf:
            await site.call(lambda api: retention.delete_retention(api, "policy", None))
        else:
            await site.call(lambda api: retention.set_retention(api, "policy", RetentionBody(last), None))
        self.kept = last

    def _doubts(self) -> int:
        return self.counts["restore"] + self.counts["join"] + self.counts["removal"]

    async def _set_again_if_told(self) -> None:
        """A site may set a rule before it has heard of a restore elsewhere."""
        site = self.fleet.sites["a"]
        rules = await site.call(lambda api: retention.list_retention(api, retention.RuleQuery()))
        is_told = any("set the rule again" in why for rule in rules.items for why in rule.spared.values())
        if is_told and self.may_be_told:
            await self.set_rule(site, 2)

    def _allow(self) -> None:
        if self.kept < math.inf:
            self.may_go.update(self.saved[: -self.kept])

    def _needed(self) -> set[str]:
        return {name for name, site in self.deployed.items() if site not in self.removed}

    def _unpurged(self) -> set[str]:
        stored = layout.copies_in({key: len(value) for key, value in self.store.objects.items()})
        return {name for name, hashed in self.own_files.items() if stored.get(hashed)}

    def _backlog(self) -> str | None:
        """A removed site may have any version that was saved before, and their files are spared for it."""
        theirs = {name for site in self.removed for name in self.fleet.sites[site].state.versions}
        for site in map(self.fleet.sites.get, self.removed):
            # It notes one that it reads for a site that is cut off, too, and can import that at any time.
            cluster = site.controllers[0].core.recovery.cluster
            notes = {layout.saver_key(name, cluster): name for name in site.state.taken}
            theirs |= {notes[key] for key in notes.keys() & self.store.objects.keys()}
        unpurged = self._unpurged()
        # An earlier rule may have kept fewer, so the last two that remain need not be the last two saved.
        records = [v for site in self._trusted() for v in self.fleet.sites[site].state.versions.values()]
        usable = unpurged - {each.name for each in records if each.retired}
        # A tag that one site claimed and only another saved, in a retry, displaces none.
        sure = usable & {each.name for each in records if not (each.republished_at and each.taken_in_at)}
        counted = [name for name in self.saved if name in sure][-2:]
        since = self.saved.index(counted[0]) if len(counted) == 2 else 0
        newest = [name for name in self.saved[since:] if name in usable]
        late = unpurged - {*newest, *self.deployed, *theirs}
        return f"a rule leaves old releases: {sorted(late)}" if late else None

    def _check_catalogs(self) -> None:
        kept = self.own_files.keys() - self.may_go | self._needed()
        assert kept <= self._unpurged(), f"a rule takes too much: the files of {kept - self._unpurged()}"
        for site in (*self._trusted(), GUEST):
            records = filter(None, map(self.fleet.sites[site].state.versions.get, kept))
            assert not (taken := [v.name for v in records if v.retired]), f"a rule takes too much: {taken}"


def simulate_retention(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-retention-") as folder:
        return play(Stream(seed, Path(folder)), f"--retention --first {seed} --seeds 1")
