"""Sites that save and purge the same names beside a mirror, while either store is away, slow or loses files.

The judge reads the two stores' objects, and uses none of the product's code for copying or clearing.
"""

import asyncio
import logging
import math
import random
import tempfile
from collections import Counter
from hashlib import sha256
from pathlib import Path
from typing import Any

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.names import CALLERS, GUEST, REGIONS, ROUND_S, ROUNDS, SharedNames
from tests.support.simulation.storage import MemoryStore
from tests.support.simulation.world import play
from weightline.controller.api import mirrors as calls
from weightline.controller.leader import scrub
from weightline.origin import layout
from weightline.origin.bucket import Bucket
from weightline.publish import abandoned
from weightline.publish.sources import bucket_requests
from weightline.records.mirrors import MirrorBody
from weightline.records.views import FileView

URL, REGION = "s3://mirror", "eu"
MENDED_WITHIN_S = 400.0


class WithMirror(SharedNames):
    def __init__(self, seed: int, folder: Path) -> None:
        super().__init__(seed, folder)
        self.mirror = MemoryStore(lambda *_: None)
        self.mirror.is_cut_off = self.store.is_cut_off
        self.mirror.delay_s = lambda: self.rng.uniform(0.5, 3) if self.rng.random() < 0.05 else 0.002
        self.fleet.on_controller = self._booted
        self.harmed: set[str] = set()
        self.uploaded: set[str] = set()
        """The keys that publishers wrote to the mirror, perhaps for a version that was then refused."""
        self.round = 0
        random.seed(seed)
        # With no keys, a real client of the mirror's URL would ask the cloud's metadata address.
        abandoned.list_uploads = lambda *_: asyncio.sleep(0, [])
        bucket_requests._request = _leave_the_simulation
        self.by_url = {self.fleet.origin_url: self.store, URL: self.mirror}
        Bucket._connect = lambda bucket, *_: self.by_url.get(bucket.access.url) or _leave_the_simulation()
        Bucket.hedged = lambda _, request, *__: request()

    def _booted(self, controller: Any) -> None:
        core = controller.core
        del core.origin.bucket._connect
        for work in (
            core.mirrors.run,
            core.keep_up_stores,
            core.audit.run,
            core.origin_probe.run,
            core.promotion.run,
            core.election.run,
        ):
            controller.process.spawn(work()).add_done_callback(asyncio.Task.result)

    async def run(self) -> None:
        simulate_surroundings(self.rng)
        scrub.SCRUB_AFTER_S, scrub.REST_S, self.now = 0.0, 20.0, asyncio.get_running_loop().time
        await self._begin_alone(await self.fleet.add("a", REGIONS["a"]))
        for name in ("b", "c", GUEST):
            await self._join(name)
        backups = {name: await site.back_up() for name, site in self.fleet.sites.items()}
        await self._add_mirror(self.fleet.sites[self.rng.choice("abc")])
        for self.round in range(ROUNDS):
            self.names = [f"m{index}:{self.round}" for index in range(5)]
            self.names += self.rng.sample(sorted(self.stories), min(3, len(self.stories)))
            self.until = self.now() + ROUND_S
            callers = (self._keep_calling() for _ in range(CALLERS))
            await asyncio.gather(self._disturb(backups), self._disturb_mirror(), *callers)
            await self._await_stores()
            await self._settle()
            backups = {name: await site.back_up() for name, site in self.fleet.sites.items()}
            self._harm(self.rng.choice([self.store, self.mirror]))
        await self._await_stores()
        assert not self.fleet.sites[GUEST].state.mirrors, "a guest learns of the mirror"

    async def _add_mirror(self, site: SimulatedSite) -> None:
        body = MirrorBody(URL, {"checks_itself": "false"}, region=REGION)
        await site.insist(lambda core: calls.add_mirror(site.api_of(core), "mirror", body, None))

    async def add_store(self, site: SimulatedSite, name: str) -> MemoryStore:
        """As a further mirror."""
        store = self.by_url[url := f"s3://{name}"] = MemoryStore(lambda *_: None)
        body = MirrorBody(url, {"checks_itself": "false"})
        await site.insist(lambda core: calls.add_mirror(site.api_of(core), name, body, None))
        return store

    def origin_of(self, site: SimulatedSite) -> MemoryStore:
        """As one of its controllers would tell a publisher."""
        return self.by_url[self.rng.choice(site.controllers).core.origin.bucket.access.url]

    async def _disturb_mirror(self) -> None:
        await asyncio.sleep(self.rng.uniform(0, ROUND_S))
        self.mirror.is_away = True
        await asyncio.sleep(self.rng.uniform(0, ROUND_S))
        self.mirror.is_away = False

    def _harm(self, store: MemoryStore) -> None:
        """Only what the other store has right, and what is not yet known to be harmed."""
        other, share = self.mirror if store is self.store else self.store, self.rng.choice([0.2, 1])
        held = {each for name in self._living() if self._admits_mirror(name) for each in self._hashes(name)}
        self.harmed = set()
        for key in sorted(store.objects):
            copy = layout.copy_at(key)
            if copy and copy.sha256 in held and _has(other, copy.sha256) and self.rng.random() < share:
                self.harmed.add(copy.sha256)
                content = store.objects.pop(key)
                if self.rng.random() < 0.5:
                    store.objects[key] = bytes(len(content))
                self.counts["harmed files"] += 1

    async def _await_stores(self) -> None:
        until = self.now() + MENDED_WITHIN_S
        while problem := self._fault_in_stores():
            assert self.now() < until, problem
            await self._clear_all()
            await asyncio.sleep(2)
        self.harmed = set()
        self.counts["cleared"] += sum(key.endswith(".purged") for key in self.mirror.objects)

    def _fault_in_stores(self) -> str | None:
        for name in self._living():
            stores = [self.store, self.mirror] if self._admits_mirror(name) else [self.store]
            if not all(_has(store, each) for store in stores for each in self._hashes(name)):
                return f"a store is not filled or mended: {name}"
        claims = [
            layout.Claim.read(key, data) for key, data in self.store.objects.items() if key.endswith(".json")
        ]
        claimed = [each.manifest for each in claims if each]
        needed = {
            file.sha256 for each in claimed if not self._is_deleted(each.version) for file in each.files
        }
        for key in self.mirror.objects:
            if (copy := layout.copy_at(key)) and copy.sha256 not in needed and key not in self.uploaded:
                return f"a purged file stays in the mirror: {key}"
        for name in filter(self._is_deleted, self.stories):
            if self._is_the_fleets(name) and layout.purged_key(name) not in self.mirror.objects:
                return f"a purge never reaches the mirror: {name}"
        return None

    def _check_catalogs(self) -> None:
        super()._check_catalogs()
        for name, story in self.stories.items():
            if layout.purged_key(name) in self.mirror.objects:
                assert story.may_be["purged"], f"the mirror clears what nobody has purged: {name}"
            if layout.version_key(name) in self.mirror.objects and story.content:
                assert self._admits_mirror(name), f"the mirror has what its region may not: {name}"
        for site in self._trusted():
            for name, stored in self.fleet.sites[site].state.stored.items():
                if (
                    len(stored.whole_in) > 1
                    and self.stories[name].content
                    and not self.stories[name].may_be["purged"]
                ):
                    is_there = all(
                        each in self.harmed or _has(self.mirror, each) for each in self._hashes(name)
                    )
                    assert is_there, f"a version that is called mirrored is not: {name}"

    def _living(self) -> list[str]:
        saved = (name for name, story in self.stories.items() if story.saved_at < math.inf)
        return [
            name for name in saved if not self.stories[name].may_be["purged"] and self._is_the_fleets(name)
        ]

    def _is_the_fleets(self, name: str) -> bool:
        return any(name in self.fleet.sites[each].state.taken for each in self._trusted())

    def _is_deleted(self, name: str) -> bool:
        return layout.purged_key(name) in self.store.objects

    def _hashes(self, name: str) -> list[str]:
        return [hashed for _, _, hashed in self.stories[name].content[0]]

    def _admits_mirror(self, name: str) -> bool:
        return not (only_in := self.stories[name].content[1]) or REGION in only_in

    def _upload(self, path: str, content: bytes) -> FileView:
        """One file is shared more rarely, so that purges have something to delete."""
        before = set(self.store.objects)
        file = super()._upload(path, content + b"%d %d" % (self.round, self.rng.randrange(3)) * (path == "y"))
        for key in self.store.objects.keys() - before if self.rng.random() < 0.5 else ():
            self.mirror.objects[key] = self.store.objects[key]
            self.uploaded.add(key)
        return file


def _leave_the_simulation(*_: object) -> None:
    logging.getLogger("weightline").error("a real client of a store is used")
    raise AssertionError


def _has(store: MemoryStore, hashed: str) -> bool:
    copies = (
        data for key, data in store.objects.items() if key.startswith(f"{layout.FILES}/{hashed}/inline.")
    )
    return any(sha256(data).hexdigest() == hashed for data in copies)


def simulate_mirrors(seed: int) -> Counter[str]:
    with tempfile.TemporaryDirectory(prefix="weightline-mirrors-") as folder:
        return play(WithMirror(seed, Path(folder)), f"--mirrors --first {seed} --seeds 1")
