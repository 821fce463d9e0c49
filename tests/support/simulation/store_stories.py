"""Single orders of damage to the origin and its mirror."""

import asyncio
import tempfile
from collections.abc import Awaitable, Callable
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import pytest
from msgspec import msgpack

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleet_stories import _view
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.mirrors import REGION, WithMirror
from tests.support.simulation.purge_stories import _purge, _save
from tests.support.simulation.storage import MemoryStore
from tests.support.simulation.world import play
from weightline.common.chunks import digest_of, hash_chunks
from weightline.controller.api import mirrors, versions
from weightline.controller.leader import scrub
from weightline.origin import layout
from weightline.records.reasons import WeightlineError
from weightline.records.views import FileView, VersionBody

Story = Callable[[WithMirror, SimulatedSite], Awaitable[None]]
STORIES: dict[str, Story] = {}


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str) -> None:
    class World(WithMirror):
        async def run(self) -> None:
            simulate_surroundings(self.rng)
            self.now = asyncio.get_running_loop().time
            site = await self.fleet.add("a", REGION, machines=0)
            await asyncio.sleep(5)
            await STORIES[name](self, site)

    with tempfile.TemporaryDirectory(prefix="weightline-story-") as folder:
        play(World(0, Path(folder)), name)


def _copies(store: MemoryStore) -> list[str]:
    return [key for key in store.objects if layout.copy_at(key)]


def _rot(store: MemoryStore) -> None:
    store.objects |= {key: bytes(len(store.objects[key])) for key in _copies(store)}


async def _save_in_both(world: WithMirror, site: SimulatedSite) -> None:
    await world._add_mirror(site)
    await _save(world, site, "m:1")
    await asyncio.sleep(30)
    assert (await _view(site, "m:1")).mirrored


@story
async def the_scrub_finds_rot_with_no_mirror_and_no_holder(world: WithMirror, a: SimulatedSite) -> None:
    await _save(world, a, "m:1")
    _rot(world.store)
    await asyncio.sleep(30)
    assert not (await _view(a, "m:1")).origin_broken
    scrub.SCRUB_AFTER_S = 0.0
    await asyncio.sleep(30)
    assert (await _view(a, "m:1")).origin_broken


@story
async def a_version_that_is_lost_here_and_rotten_there_is_named(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    _rot(world.mirror)
    for key in _copies(world.store):
        del world.store.objects[key]
    await asyncio.sleep(60)
    assert (await _view(a, "m:1")).origin_broken


@story
async def rot_that_a_new_mirrors_fill_meets_is_named(world: WithMirror, a: SimulatedSite) -> None:
    await _save(world, a, "m:1")
    await asyncio.sleep(5)
    world.mirror.objects.clear()
    _rot(world.store)
    a.leader.core.audit._uncached = lambda _: []  # Its round would come to the version after hours.
    await world._add_mirror(a)
    await asyncio.sleep(30)
    assert (await _view(a, "m:1")).origin_broken


@story
async def a_store_that_keeps_records_but_no_bytes_is_filled(world: WithMirror, a: SimulatedSite) -> None:
    """As after a bucket's rule for large objects."""
    hashes = hash_chunks(content := bytes(size := 2**21), 2**20)
    hashed, copy_id = sha256(content).hexdigest(), layout.new_id()
    copy = layout.StoredCopy(hashed, layout.Kind.STORED, copy_id, size, 2**20, digest_of(hashes))
    world.store.objects |= {
        layout.data_key(copy_id): content,
        copy.key: msgpack.encode(layout.Record(hashes)),
    }
    body = VersionBody((FileView("w", size, hashed),), warm=0)
    await a.call(lambda api: versions.save_version(api, "m:1", body, None))
    await world._add_mirror(a)
    await asyncio.sleep(30)
    (key,) = filter(layout.is_data, world.mirror.objects)
    del world.mirror.objects[key]
    await asyncio.sleep(60)
    assert content in world.mirror.objects.values()


@story
async def a_copy_that_somebody_else_has_marked_is_replaced(world: WithMirror, a: SimulatedSite) -> None:
    """A site of release 0.8.0 marks what it finds damaged, and asks nobody to mend it."""
    await _save_in_both(world, a)
    (key,) = _copies(world.mirror)
    world.mirror.objects[layout.copy_at(key).mark_key] = b""
    await asyncio.sleep(60)
    assert len(_copies(world.mirror)) == 2


@story
async def a_purge_reaches_a_late_mirror_after_the_origin_was_emptied(
    world: WithMirror, a: SimulatedSite
) -> None:
    await _save_in_both(world, a)
    world.mirror.is_away = True
    await _purge(a, "m:1")
    world.store.objects.clear()
    world.mirror.is_away = False
    await asyncio.sleep(60)
    assert not _copies(world.mirror)


async def _promote(site: SimulatedSite) -> None:
    await site.call(lambda api: mirrors.promote_mirror(api, "mirror", versions.ForceQuery()))


@story
async def a_restore_beside_the_old_origin_waits_for_the_new_one(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    backup, old = await a.back_up(), world.store
    old.is_away = True
    await _promote(a)
    world.store = world.mirror
    await asyncio.sleep(10)
    await _save(world, a, "new:1")
    world.store, old.is_away, world.mirror.is_away = old, False, True
    a.lose_disks(a.controllers)
    await asyncio.sleep(1)
    await a.restore(backup)
    await asyncio.sleep(30)
    body = VersionBody((world._upload("w", b"other"),), warm=0)
    with suppress(WeightlineError):
        await a.call(lambda api: versions.save_version(api, "new:1", body, None))
        raise AssertionError("a name takes other bytes")
    world.store, world.mirror.is_away = world.mirror, False
    await asyncio.sleep(30)
    assert a.is_whole and "new:1" in a.state.versions


@story
async def a_restore_ends_once_a_silent_mirror_is_removed(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    backup, world.mirror.is_away = await a.back_up(), True
    await _save(world, a, "before:1")
    a.lose_disks(a.controllers)
    await asyncio.sleep(1)
    await a.restore(backup)
    await asyncio.sleep(30)
    assert "before:1" in a.state.versions and "mirror remove" in str(a.leader.core.recovery.notices())
    await a.call(lambda api: api.core.mirrors.remove("mirror", None))
    await asyncio.sleep(15)
    await world.save(a, "after:1", b"after")


@story
async def an_emptied_mirror_is_promoted_only_by_force(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    world.store.is_away = True
    world.mirror.objects.clear()
    await asyncio.sleep(120)
    with suppress(WeightlineError):
        await _promote(a)
        raise AssertionError("an empty mirror is promoted")


@story
async def a_mirror_with_claims_but_no_files_needs_force(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    world.store.is_away = True
    for key in _copies(world.mirror):
        del world.mirror.objects[key]
    with pytest.raises(WeightlineError, match="lacks 1 versions"):
        await _promote(a)


@story
async def a_version_that_only_another_site_may_hold_counts(world: WithMirror, a: SimulatedSite) -> None:
    b = await world.fleet.add("b", "elsewhere", machines=0, invited_by="a")
    await _save_in_both(world, a)
    await _save(world, b, "purged:1")
    await _purge(b, "purged:1")
    body = VersionBody((world._upload("w", b"kept"),), warm=0, only_in=("b",))
    await b.insist(lambda core: versions.save_version(b.api_of(core), "kept:1", body, None))
    await asyncio.sleep(30)
    world.store.is_away = True
    with pytest.raises(WeightlineError, match="lacks 1 versions"):
        await _promote(a)


@story
async def a_save_just_after_a_promotion_is_told_to_wait(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    world.store.is_away, promotion = True, a.leader.core.promotion
    promotion._take_seats = lambda: asyncio.sleep(0)
    await _promote(a)
    with pytest.raises(WeightlineError, match="nothing can be saved until it has"), promotion.one_origin():
        pass
