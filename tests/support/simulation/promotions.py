"""The origin goes, and its mirror is promoted, beside publishes, purges, restores and sites that are cut off.

The old origin may come back. The checks of names, retirements and purges are those of the other runs.
"""

import asyncio
import math
import tempfile
from collections import Counter
from contextlib import suppress
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import Any

from tests.support.simulation.clockwork import PROCESS
from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.mirrors import URL, WithMirror, _has
from tests.support.simulation.names import CALLERS, GUEST, REGIONS, ROUND_S, SharedNames
from tests.support.simulation.world import play
from weightline.controller import sweeping
from weightline.controller.api import mirrors as calls
from weightline.controller.api import versions
from weightline.controller.api.versions import ForceQuery
from weightline.controller.election import own_seat
from weightline.origin import layout
from weightline.origin.register import SHELVES
from weightline.records.reasons import WeightlineError
from weightline.records.views import FileView, VersionBody


class Promoting(WithMirror):
    async def run(self) -> None:
        simulate_surroundings(self.rng)
        self.now, rng, fleet = asyncio.get_running_loop().time, self.rng, self.fleet
        self.old, self.mirror.delay_s = self.store, lambda: 0.002
        self.contents: dict[str, bytes] = {}
        self.target = self.store
        await self._begin_alone(await fleet.add("a", REGIONS["a"]))
        for name in ("b", "c", GUEST):
            await self._join(name)
        await self._add_mirror(fleet.sites[rng.choice("abc")])
        await self._until(lambda: not all(fleet.sites[each].state.mirrors for each in "abc") and "no mirror")
        backups = {name: await site.back_up() for name, site in fleet.sites.items()}
        await self._play_round(self._disturb_mirror())
        await self._until(
            lambda: (
                len({k.split("/")[4] for k in self.mirror.objects if "/names/" in k}) < SHELVES
                and "no register"
            )
        )
        apart, promoter, _ = (fleet.sites[name] for name in rng.sample("abc", 3))
        await self._play_round(self._promote(promoter, apart))
        await self._save_apart(promoter, apart)
        await self._settle()
        await self._play_round(self._disturb(backups))
        await self._settle()
        await self._restore_beside_the_old_origin(
            rng.choice(sorted(backups.keys() & self._trusted())), backups
        )
        await self._settle()

    async def _play_round(self, trouble) -> None:
        self.round += 1
        self.names = [f"m{index}:{self.round}" for index in range(5)] + self.rng.sample(
            sorted(self.stories), 2
        )
        self.until = self.now() + ROUND_S
        await asyncio.gather(trouble, *(self._keep_calling() for _ in range(CALLERS)))

    async def _promote(self, promoter: SimulatedSite, apart: SimulatedSite) -> None:
        """The site that is apart reaches neither the others nor the mirror, but still the origin."""
        await asyncio.sleep(self.rng.uniform(0, ROUND_S / 2))
        is_cut_off = self.mirror.is_cut_off
        self.fleet.cut(apart.name, origin=False)
        self.mirror.is_cut_off = lambda: is_cut_off() or _site() == apart.name
        self.old.is_cut_off = lambda: _site() != apart.name
        self.reconnect = partial(setattr, self.mirror, "is_cut_off", is_cut_off)
        self.mirrored = {
            name for name in self._living() if all(_has(self.mirror, each) for each in self._hashes(name))
        }
        with suppress(WeightlineError):
            await apart.call(lambda api: calls.promote_mirror(api, "mirror", ForceQuery(True)))
            raise AssertionError("a site that is cut off promotes a mirror")
        await promoter.insist(
            lambda core: calls.promote_mirror(promoter.api_of(core), "mirror", ForceQuery(True))
        )
        self.fleet.origin_url = URL
        self.store, self.before = self.mirror, set(filter(layout.copy_at, self.mirror.objects))

    async def _save_apart(self, promoter: SimulatedSite, apart: SimulatedSite) -> None:
        """It gets its links back, and saves before a summary or the mirror's mark has told it anything."""
        unheld = layout.StoredCopy("f" * 64, layout.Kind.INLINE, "0" * 28, 1, 1 << 20, "f" * 64)
        self.mirror.objects[unheld.key] = b"x"  # An old upload, whose version only the absent site knows.
        promotions = [each.core.promotion for each in promoter.controllers]
        await self._until(
            lambda: any(own_seat(p._sites) in p._behind() for p in promotions) and "a promoter stays behind"
        )
        await promoter.insist(lambda _: self.save(promoter, "swept:1", b"swept"))
        self.before |= set(filter(layout.copy_at, self.mirror.objects))
        self.stories["swept:1"].may_be.update(["retired", "purged", "forced"])
        for call in (versions.retire_version, versions.purge_version):
            with suppress(WeightlineError):
                await promoter.call(lambda api, call=call: call(api, "swept:1", ForceQuery(True), None))
        with suppress(WeightlineError):
            await promoter.call(lambda api: sweeping.sweep(api.core))
        is_kept = self.before | {unheld.key} <= self.mirror.objects.keys()
        assert is_kept, "a file is deleted before every site has written its records"
        hear, cores = {}, [each.core for each in apart.controllers]
        for core in cores:
            hear[core], core.mirrors._hear_other_sites = (
                core.mirrors._hear_other_sites,
                partial(asyncio.sleep, 0),
            )
        self.fleet.heal()
        await self._until(lambda: not self.fleet.is_linked(apart.name, self._trusted()) and "no link")
        with suppress(WeightlineError):
            await self.save(apart, "stale:1", b"only at the old origin")
            raise AssertionError("a site saves at the old origin after a promotion")
        for core in cores:
            core.mirrors._hear_other_sites = hear[core]
        self.reconnect()
        self.old.is_cut_off = self.mirror.is_cut_off
        await self._until(lambda: promoter.leader.core.promotion.notices() and "a promotion does not end")
        await self._publish_again(promoter)
        for name in self._living():
            assert layout.version_key(name) in self.mirror.objects, f"the new origin lacks a claim: {name}"

    async def _restore_beside_the_old_origin(self, name: str, backups: dict[str, bytes]) -> None:
        """Neither its disks, its backup, its settings nor any other site tell it of the promotion."""
        site = self.fleet.sites[name]
        await site.insist(lambda core: self._retire_anew(site))
        self.fleet.cut(name, origin=False)
        self.restored.add(name)
        site.lose_disks(site.controllers)
        await asyncio.sleep(1)
        await site.restore(backups[name])
        await self._until(lambda: not site.is_whole and "a recovery does not end")
        known = site.state.versions.get(self.last)
        assert known and known.retired, "a restore from the old origin undoes what came after the promotion"
        self.fleet.heal()

    async def _retire_anew(self, site: SimulatedSite) -> None:
        self.last = "last:1"
        await self.save(site, self.last, b"last")
        await self.retire(site, self.last, forcing=1)

    async def _publish_again(self, site: SimulatedSite) -> None:
        """What a forced promotion has left behind, through the API. That of another region is given up."""

        async def give_up(call: Any, what: str, name: str) -> None:
            await self._clear_all()
            self.stories[name].may_be.update([what, "forced"])
            knower = next(each for each in self.fleet.sites.values() if name in each.state.versions)
            await self._try(knower.call(lambda api: call(api, name, ForceQuery(True), None)), "given up")

        for name, story in sorted(self.stories.items()):
            if story.saved_at == math.inf or all(_has(self.mirror, each) for each in self._hashes(name)):
                continue
            assert story.may_be["purged"] or name not in self.mirrored, f"a promotion loses a file: {name}"
            files, only_in, guests = story.content
            self.counts["left behind"] += 1
            if not self._admits_mirror(name):
                for call, what in ((versions.retire_version, "retired"), (versions.purge_version, "purged")):
                    await self._until(
                        partial(self._is_not_yet, name, what), partial(give_up, call, what, name)
                    )
                continue
            again = tuple(SharedNames._upload(self, path, self.contents[hashed]) for path, _, hashed in files)
            body = VersionBody(again, warm=0, only_in=only_in, allow_guest=guests)
            await site.insist(
                lambda core, n=name, b=body: versions.save_version(site.api_of(core), n, b, None)
            )

    def _is_not_yet(self, name: str, what: str) -> object:
        records = (self.fleet.sites[each].state.versions.get(name) for each in self._trusted())
        return not any(getattr(each, what, False) for each in records) and f"a lost version is not {what}"

    async def publish(self, site: SimulatedSite, name: str) -> None:
        self.target = self.origin_of(site)
        await super().publish(site, name)

    async def save(self, site: SimulatedSite, name: str, content: bytes) -> None:
        self.target = self.origin_of(site)
        await super().save(site, name, content)

    def _upload(self, path: str, content: bytes) -> FileView:
        """The publisher writes to the store that its site takes for the origin, and perhaps to a mirror."""
        latest, self.store = self.store, self.target
        before = set(self.store.objects)
        file = super()._upload(path, content)
        self.contents |= {sha256(v).hexdigest(): v for k, v in self.store.objects.items() if k not in before}
        self.store = latest
        return file

    def _check_catalogs(self) -> None:
        """With one store left, there is nothing to say of a mirror."""
        (super() if self.round < 2 else super(WithMirror, self))._check_catalogs()


def _site() -> str:
    return PROCESS.get().site


def simulate_promotions(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-promotions-") as folder:
        return play(Promoting(seed, Path(folder)), f"--promotions --first {seed} --seeds 1")
