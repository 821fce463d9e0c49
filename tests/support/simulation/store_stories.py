"""Single orders of damage to the origin and its mirror."""

import asyncio
import re
import tempfile
from collections.abc import Awaitable, Callable
from contextlib import suppress
from datetime import datetime
from functools import partial
from hashlib import sha256
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleet_stories import _view
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.mirrors import REGION, URL, WithMirror, _has
from tests.support.simulation.purge_stories import _cluster, _purge, _save
from tests.support.simulation.storage import MemoryStore
from tests.support.simulation.world import play
from weightline.common.chunks import digest_of, hash_chunks
from weightline.controller.api import caches, catalog, mirrors, versions
from weightline.controller.leader import scrub, upkeep
from weightline.controller.submitter import Submitter
from weightline.origin import layout
from weightline.records.catalog import AWAITING_FACTS
from weightline.records.commands import CreateStarts, HearRulings, RecordStores, SetDeployment, SetTeam
from weightline.records.deployments import RollLimits
from weightline.records.mirrors import MirrorBody
from weightline.records.reasons import Code, WeightlineError
from weightline.records.replicas import RecoverQuery
from weightline.records.starts import StartSpec
from weightline.records.views import FileView, SharedCacheBody, VersionBody

Story = Callable[[WithMirror, SimulatedSite], Awaitable[None]]
STORIES: dict[str, Story] = {}


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str, stories: dict[str, Story] = STORIES) -> None:
    class World(WithMirror):
        async def run(self) -> None:
            simulate_surroundings(self.rng)
            self.now = asyncio.get_running_loop().time
            site = await self.fleet.add("a", REGION, machines=0)
            await asyncio.sleep(5)
            await stories[name](self, site)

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


@story
async def a_purge_spares_in_the_mirror_what_another_sites_unmirrored_version_shares(
    world: WithMirror, a: SimulatedSite
) -> None:
    b = await world.fleet.add("b", "us", machines=0)
    await _save_in_both(world, a)
    body = VersionBody((world._upload("w", b"m:1"),), warm=0, only_in=("us",))
    await b.insist(lambda core: versions.save_version(b.api_of(core), "m:2", body, None))
    await asyncio.sleep(30)
    _rot(world.store)
    await _purge(a, "m:1")
    assert "m:2" not in a.state.versions and _has(world.mirror, body.files[0].sha256)
    scrub.SCRUB_AFTER_S = 0.0
    await asyncio.sleep(120)
    assert _has(world.store, body.files[0].sha256), "the origin is not mended"
    await _purge(b, "m:2")
    await asyncio.sleep(30)
    assert not _copies(world.mirror)


async def _promote(site: SimulatedSite, force: bool = False, name: str = "mirror") -> None:
    await site.call(lambda api: mirrors.promote_mirror(api, name, versions.ForceQuery(force)))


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
    promotion._complete = lambda _: asyncio.Future()
    await _promote(a)
    with pytest.raises(WeightlineError, match="nothing can be saved until it has"), promotion.one_origin():
        pass


@story
async def a_late_copier_deletes_nothing_while_a_site_is_behind(world: WithMirror, a: SimulatedSite) -> None:
    """It undoes its copy of a purged version, whose files the absent site's versions may have too."""
    await world.fleet.add("b", REGION, machines=0, invited_by="a")
    await _save_in_both(world, a)
    await _purge(a, "m:1")
    world.fleet.cut("b")
    world.store.is_away, world.mirror.delay_s = True, lambda: 0.002
    await _promote(a, force=True)
    await asyncio.sleep(10)
    world.store = world.mirror
    world._upload("w", b"m:1")
    claim = await a.call(lambda api: api.core.upkeep.claim_of("m:1"))
    with suppress(WeightlineError):
        await a.call(lambda api: api.core.upkeep._clear_in(api.core.origin, claim))
    assert _copies(world.mirror)


async def _retire(site: SimulatedSite, name: str) -> None:
    await site.call(lambda api: versions.retire_version(api, name, versions.ForceQuery(), None))


async def _restore_on_new_hosts(site: SimulatedSite, backup: bytes) -> None:
    site.lose_disks(site.controllers)
    await asyncio.sleep(1)
    await site.restore(backup)


async def _why_it_does_not_start(site: SimulatedSite, name: str) -> str:
    try:
        (start,) = (await site.command(CreateStarts(layout.new_id(), StartSpec(name, 1), 1))).starts
    except WeightlineError as error:
        return error.reason.cause or error.reason.code
    return start.reason.cause or start.reason.code


async def _promote_and_retire(world: WithMirror, a: SimulatedSite) -> bytes:
    """Returns a backup from before both. The old origin is then back, and the new one away."""
    await _save_in_both(world, a)
    backup, world.store.is_away = await a.back_up(), True
    await _promote(a)
    await asyncio.sleep(10)
    for is_last in (False, False, True):  # The new origin is slow at times, and the answer says to retry.
        try:
            await _retire(a, "m:1")
            break
        except WeightlineError as error:
            assert error.reason.cause == "not_yet_lasting" and not is_last, error
    world.store.is_away, world.mirror.is_away = False, True
    return backup


async def _waits_for_the_new_origin(world: WithMirror, site: SimulatedSite) -> None:
    await asyncio.sleep(30)
    assert await _why_it_does_not_start(site, "m:1") == AWAITING_FACTS.cause
    world.mirror.is_away = False
    await asyncio.sleep(30)
    assert site.is_whole and await _why_it_does_not_start(site, "m:1") == Code.VERSION_RETIRED


@story
async def a_restore_beside_the_old_origin_starts_nothing_retired(world: WithMirror, a: SimulatedSite) -> None:
    await _restore_on_new_hosts(a, await _promote_and_retire(world, a))
    await _waits_for_the_new_origin(world, a)


@story
async def nor_does_a_takeover_beside_the_old_origin(world: WithMirror, a: SimulatedSite) -> None:
    backup = await _promote_and_retire(world, a)
    a.kill()
    await (heir := await _cluster(world, "heir")).restore(backup, take_over=True)
    await _waits_for_the_new_origin(world, heir)


@story
async def a_refused_restore_follows_no_strangers_promotion(world: WithMirror, a: SimulatedSite) -> None:
    await _save(world, neighbour := await _cluster(world, "neighbour"), "n:1")
    backup = await _promote_and_retire(world, a)
    world.mirror.is_away = False
    with pytest.raises(WeightlineError, match="another cluster"):
        await neighbour.restore(backup)
    await asyncio.sleep(10)
    assert not any(each.core.stores.promoted for each in neighbour.controllers)


@story
async def a_mirror_has_a_retirement_once_that_is_acknowledged(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    backup, world.mirror.delay_s = await a.back_up(), lambda: 0.1
    await _retire(a, "m:1")
    world.store.is_away = True
    await _restore_on_new_hosts(a, backup)
    await _promote(a, force=True)
    await asyncio.sleep(30)
    assert a.is_whole and a.state.versions["m:1"].retired


@story
async def a_restored_catalog_says_what_a_promotion_may_undo(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    backup, world.mirror.is_away = await a.back_up(), True
    await asyncio.sleep(5)
    retired_at = a.leader.core.now()
    await _retire(a, "m:1")
    world.store.is_away = True
    await _restore_on_new_hosts(a, backup)
    world.mirror.objects[f"{layout.CATALOGS}/{a.leader.core.catalog.cluster}/stray"] = b""
    await a.submit(SetTeam("later", 1))  # The restored catalog's list is newer, but knows less.
    world.mirror.is_away = False
    await asyncio.sleep(20)
    with pytest.raises(WeightlineError, match="retired, purged or revoked after") as refusal:
        await _promote(a)
    since = datetime.fromisoformat(re.findall(r"after (\S+)", str(refusal.value))[0])
    assert retired_at - 60 < since.timestamp() <= retired_at


async def _recover(site: SimulatedSite, force: bool = False) -> None:
    await site.call(lambda api: catalog.recover_versions(api, RecoverQuery(force=force)))


async def _retire_past_the_mirror(world: WithMirror, site: SimulatedSite) -> tuple[bytes, float]:
    """Returns a backup from before, and the time. No other site hears of it, and the site is then lost."""
    await _save_in_both(world, site)
    backup, world.mirror.is_away = await site.back_up(), True
    world.fleet.cut(site.name, origin=False)
    await asyncio.sleep(15)
    retired_at = site.leader.core.now()
    await site.call(lambda api: versions.retire_version(api, "m:1", versions.ForceQuery(True), None))
    site.kill()
    world.fleet.heal()
    world.mirror.is_away, world.mirror.delay_s = False, lambda: 0.002
    return backup, retired_at


async def _waits_for_the_operator(site: SimulatedSite, backup: bytes, retired_at: float) -> None:
    for _ in range(2):  # What the first restore has written must not pass for the lost records.
        await _restore_on_new_hosts(site, backup)
        await asyncio.sleep(30)
        assert await _why_it_does_not_start(site, "m:1") == AWAITING_FACTS.cause
    assert "recover-versions --force" in str(site.leader.core.recovery.notices())
    with pytest.raises(WeightlineError, match="retired, purged or revoked after") as refusal:
        await _recover(site)
    since = datetime.fromisoformat(re.findall(r"after (\S+)", str(refusal.value))[0])
    assert retired_at - 60 < since.timestamp() <= retired_at
    await _recover(site, force=True)
    await asyncio.sleep(30)
    await _restore_on_new_hosts(site, backup)
    await asyncio.sleep(30)
    assert site.is_whole, "the operator is asked again"


@story
async def a_restore_on_an_emptied_origin_says_what_it_may_undo(world: WithMirror, a: SimulatedSite) -> None:
    lost = await _retire_past_the_mirror(world, a)
    world.store.objects.clear()
    await _waits_for_the_operator(a, *lost)


@story
async def so_does_a_site_that_is_restored_after_a_promotion(world: WithMirror, a: SimulatedSite) -> None:
    b, _ = [await world.fleet.add(name, REGION, machines=0, invited_by="a") for name in "bc"]
    lost = await _retire_past_the_mirror(world, b)
    world.store.is_away = True
    await asyncio.sleep(10)
    await _promote(a, force=True)
    await _waits_for_the_operator(b, *lost)


@story
async def a_restore_on_an_emptied_origin_learns_from_the_mirror(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    backup = await a.back_up()
    await _save(world, a, "later:1")
    await _retire(a, "m:1")
    await asyncio.sleep(30)
    a.kill()
    world.store.objects.clear()
    await _restore_on_new_hosts(a, backup)
    assert await _why_it_does_not_start(a, "m:1") == AWAITING_FACTS.cause and a.state.versions["m:1"].retired
    await _recover(a, force=True)
    assert await _why_it_does_not_start(a, "m:1") == Code.VERSION_RETIRED
    await asyncio.sleep(60)
    assert (await _view(a, "later:1")).mirrored


@story
async def a_backup_from_before_the_mirror_can_promote_it(world: WithMirror, a: SimulatedSite) -> None:
    await _save(world, a, "early:1")
    backup = await a.back_up()
    await _save_in_both(world, a)
    await _retire(a, "early:1")
    world.store.is_away = True
    await _restore_on_new_hosts(a, backup)
    await world._add_mirror(a)
    await _promote(a, force=True)
    await asyncio.sleep(30)
    assert a.is_whole and a.state.versions["early:1"].retired and not a.state.versions["m:1"].retired


async def _is_not_ready_once_emptied(world: WithMirror, site: SimulatedSite) -> None:
    async def states() -> list[str]:
        return [each.state for each in await site.call(lambda api: api.core.mirrors.views())]

    world.store.is_away, world.mirror.delay_s = True, lambda: 0.002
    await asyncio.sleep(30)
    assert await states() == ["ready"]
    world.mirror.objects.clear()
    await asyncio.sleep(60)
    assert await states() == ["filling"]


@story
async def an_emptied_mirror_is_noticed_while_the_origin_is_away(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    await _is_not_ready_once_emptied(world, a)


@story
async def so_is_one_that_had_only_other_sites_versions(world: WithMirror, a: SimulatedSite) -> None:
    b = await world.fleet.add("b", REGION, machines=0, invited_by="a")
    await _save_in_both(world, b)
    await _is_not_ready_once_emptied(world, b)


@story
async def a_promotion_looks_at_every_version_however_long_it_takes(
    world: WithMirror, a: SimulatedSite
) -> None:
    await _save_in_both(world, a)
    world.store.is_away, world.mirror.delay_s = True, lambda: 1.9
    world.mirror.objects.pop(*_copies(world.mirror))
    with patch.object(scrub, "SAMPLES", 0), pytest.raises(WeightlineError, match="lacks 1 versions"):
        await _promote(a)


@story
async def a_mirror_that_the_provider_fills_is_promoted(world: WithMirror, a: SimulatedSite) -> None:
    async def add(replicated: bool) -> None:
        body = MirrorBody(URL, {"checks_itself": "false"}, replicated=replicated)
        await a.call(lambda api: mirrors.add_mirror(api, "mirror", body, None))

    async def replicate() -> None:
        world.mirror.objects |= world.store.objects
        await asyncio.sleep(2 * upkeep.BACK_OFF_S[1])

    world._upload = super(WithMirror, world)._upload  # Publishers leave it alone.
    await add(replicated=True)
    for name in ("m:1", "purged:1"):
        await _save(world, a, name)
    await asyncio.sleep(30)
    assert not _copies(world.mirror) and not (await _view(a, "m:1")).mirrored
    await replicate()
    assert len(_copies(world.mirror)) == 2 and (await _view(a, "m:1")).mirrored
    await _purge(a, "purged:1")
    await replicate()
    assert len(_copies(world.mirror)) == 1
    world.store.is_away = True
    with pytest.raises(WeightlineError, match="end the provider's replication"):
        await _promote(a)
    await add(replicated=False)
    await _promote(a)
    world.store = world.mirror
    await asyncio.sleep(10)
    await _save(world, a, "new:1")
    assert a.state.versions["purged:1"].purged and not (await _view(a, "m:1")).origin_broken


@story
async def a_restore_finishes_no_import_of_a_retired_version(world: WithMirror, a: SimulatedSite) -> None:
    """A site that has just joined leaves its note at the origin before it asks what is retired."""
    await world.fleet.add("b", REGION, machines=0, invited_by="a")
    await _save(world, a, "m:1")
    await _retire(a, "m:1")
    submit = Submitter.submit

    def deaf(self, command, *more, **named):
        return submit(self, HearRulings(()) if type(command) is HearRulings else command, *more, **named)

    with patch.object(Submitter, "submit", deaf):
        late = await world.fleet.add("late", REGION, machines=0, invited_by="a")
        world.fleet.cut("late", origin=False)
    assert "m:1" not in late.state.rulings
    backup = await late.back_up()
    await late.call(lambda api: api.core.origin.note_saved("m:1", api.core.catalog.cluster))
    await _restore_on_new_hosts(late, backup)
    assert late.state.versions["m:1"].retired


@story
async def a_mirrors_unknown_scheme_is_a_bad_request(world: WithMirror, a: SimulatedSite) -> None:
    with pytest.raises(WeightlineError) as refusal:
        await a.call(lambda api: mirrors.add_mirror(api, "spare", MirrorBody("file:///srv/spare"), None))
    assert refusal.value.reason.code is Code.BAD_REQUEST and "origin" not in str(refusal.value)


@story
async def a_cache_that_another_site_saved_can_be_shared(world: WithMirror, a: SimulatedSite) -> None:
    b = await world.fleet.add("b", REGION, machines=0)
    await asyncio.sleep(5)
    for name in ("m:1", "cache:1"):
        await _save(world, a, name)
    await b.submit(SetDeployment("chat", StartSpec("m:1", 1), 0, RollLimits()))
    await b.call(lambda api: caches.share_cache(api, "chat", SharedCacheBody("cache:1", "m:1"), None))


@story
async def a_change_of_a_mirror_can_be_retried_under_its_key(world: WithMirror, a: SimulatedSite) -> None:
    """A site of 0.9.0 adds its seat to the record between the tries."""
    body = MirrorBody(URL, {"checks_itself": "false"})
    add, remove = partial(mirrors.add_mirror, body=body, key="add"), partial(mirrors.remove_mirror, key="rm")
    for call in (add, remove):
        for seat in ("f/b/0", "f/c/0"):
            view = await a.call(partial(call, name="mirror"))
            assert (view.state == "removed") == (call is remove)
            await a.submit(RecordStores((replace(a.state.mirrors["mirror"], seats={seat + view.state: 0}),)))
