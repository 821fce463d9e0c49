"""Stories of purges, sweeps, restores and saves that spare the origin a listing or a look."""

import asyncio
from functools import partial
from itertools import product
from types import SimpleNamespace
from unittest.mock import patch

from tests.support.simulation import fleet_stories
from tests.support.simulation.fleet_stories import Story, _cause_of, _lose_everything, _view
from tests.support.simulation.names import SharedNames
from tests.support.simulation.purge_stories import _cluster, _keys_in, _pair, _purge, _save
from weightline.common import checked_json
from weightline.controller import sweeping
from weightline.controller.api import versions
from weightline.etcd.gossip import Membership
from weightline.origin import layout, purge, store, uses
from weightline.records.headers import TERMS_HEADER
from weightline.records.views import PUBLISHING_HEADER, VersionBody

STORIES: dict[str, Story] = {}
SETTLED_S = 2 * sweeping.LOOK_EVERY_S


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str) -> None:
    fleet_stories.story(STORIES[name])
    fleet_stories.tell(name)


def _lose(world: SharedNames, *folders: str) -> None:
    for key in [key for key in world.store.objects if key.startswith(folders)]:
        del world.store.objects[key]


def _watch_reads(world: SharedNames) -> set[str]:
    def get(key: str, **options):
        read.add(key)
        return get_async(key, **options)

    read, get_async, world.store.get_async = set[str](), world.store.get_async, get
    return read


def _records_of(name: str, keys: set[str]) -> set[str]:
    hashed = layout.name_hash_in(layout.version_key(name))
    return {key for key in keys if hashed in key and not key.startswith(layout.FILES)}


@story
async def a_purge_reads_nothing_of_unrelated_versions(world: SharedNames) -> None:
    a, b = await _pair(world)
    await _save(world, a, "unrelated:1")
    await _save(world, b, "m:2")
    read, files = _watch_reads(world), _keys_in(world, layout.FILES)
    await _purge(b, "m:2")
    assert len(files - _keys_in(world, layout.FILES)) == 1 and not _records_of("unrelated:1", read)


@story
async def purges_beside_an_absent_site_list_no_names(world: SharedNames) -> None:
    a, b = await _pair(world)
    await _save(world, b, "theirs:1")
    for name, like in (("own:1", ""), ("twin:1", "theirs:1")):
        await _save(world, a, name, like)
    world.fleet.cut("b")
    await asyncio.sleep(SETTLED_S)
    files = _keys_in(world, layout.FILES)
    with patch.object(store, "whole_sizes", side_effect=AssertionError("the origin is listed")):
        for name, call in product(("own:1", "twin:1"), (versions.retire_version, versions.purge_version)):
            await a.call(partial(call, version=name, query=versions.ForceQuery(True), key=None))
    assert len(files - _keys_in(world, layout.FILES)) == 1


@story
async def a_neighbour_keeps_what_it_saved_before_there_was_an_index(world: SharedNames) -> None:
    await _save(world, await _cluster(world, "a"), "m:1")
    b, files = await _cluster(world, "b"), _keys_in(world, layout.FILES)
    _lose(world, layout.USES)
    for name, pause_s in (("before:1", 0.0), ("after:1", SETTLED_S)):
        await asyncio.sleep(pause_s)
        await _save(world, b, name, like="m:1")
        await _purge(b, name)
        assert _keys_in(world, layout.FILES) == files
    assert _records_of("m:1", _keys_in(world, layout.USES))


@story
async def a_neighbour_keeps_what_it_saved_after_going_back_to_an_earlier_release(world: SharedNames) -> None:
    a, b = await _cluster(world, "a"), await _cluster(world, "b")
    await asyncio.sleep(SETTLED_S)
    await _save(world, a, "m:1")
    files, catalog = _keys_in(world, layout.FILES), a.leader.core.catalog
    # This is what 0.8.0 leaves when it restores a backup and then saves the version.
    restored = checked_json.encode(Membership(0, (), generation=catalog.generation))
    key = f"{layout.CONTROLLERS}/{catalog.cluster}/{layout.new_id()}"
    await a.insist(lambda core: core.origin.bucket.put(key, restored))
    _lose(world, *_records_of("m:1", _keys_in(world, layout.USES)))
    for name, pause_s in (("before:1", 0.0), ("after:1", SETTLED_S)):
        await asyncio.sleep(pause_s)
        await _save(world, b, name, like="m:1")
        await _purge(b, name)
        assert _keys_in(world, layout.FILES) == files
    assert await a.insist(lambda core: uses.users_of(core.origin.bucket, ["0" * 64])) == set()


@story
async def the_daily_sweep_takes_only_what_no_site_has(world: SharedNames) -> None:
    _, b = await _pair(world)
    await _save(world, b, "m:2")
    files = _keys_in(world, layout.FILES)
    world._upload("w", b"abandoned")
    for key in _records_of("m:2", set(world.store.objects)):
        del world.store.objects[key]
    await asyncio.sleep(SETTLED_S)
    assert _keys_in(world, layout.FILES) > files
    with patch.object(purge, "ABANDONED_S", -1e12), patch.object(sweeping, "DAY_S", SETTLED_S):
        await asyncio.sleep(SETTLED_S)
    assert _keys_in(world, layout.FILES) == files


@story
async def a_sites_restore_reads_only_its_own_versions(world: SharedNames) -> None:
    a, b = await _pair(world)
    backup = await b.back_up()
    await _save(world, a, "unrelated:1")
    await _save(world, b, "m:2")
    await b.insist(lambda core: core.names.make_known(["m:1"]))
    await asyncio.sleep(1)
    read = _watch_reads(world)
    await _lose_everything(b, backup)
    assert set(b.state.versions) == {"m:1", "m:2"} and not _records_of("unrelated:1", read)


async def _restore_after_an_upgrade(world: SharedNames, pause_s: float) -> None:
    _, b = await _pair(world)
    backup = await b.back_up()
    await _save(world, b, "m:2")
    _lose(world, layout.SAVED)
    await _save(world, b, "m:3")
    await asyncio.sleep(pause_s)
    await _lose_everything(b, backup)
    assert set(b.state.versions) == {"m:2", "m:3"}


@story
async def a_site_that_has_yet_to_note_its_earlier_versions_finds_them(world: SharedNames) -> None:
    await _restore_after_an_upgrade(world, 0.0)


@story
async def a_site_notes_its_earlier_versions_for_its_restore(world: SharedNames) -> None:
    await _restore_after_an_upgrade(world, SETTLED_S)


@story
async def a_save_that_goes_by_its_publishers_look_gives_way_to_a_rival(world: SharedNames) -> None:
    async def publish(api) -> None:
        request = SimpleNamespace(headers={PUBLISHING_HEADER: "true", TERMS_HEADER: "{}"})
        assert await _cause_of(versions.get_version(api, "m:2", versions.LatestQuery(), request))
        world.fleet.cut("b", origin=False)
        await _save(world, a, "m:2")
        _lose(world, layout.VERSIONS, layout.SPARES, layout.FLEETS)
        body = VersionBody((world._upload("w", b"other bytes"),), warm=0)
        with patch.object(api.core.names, "_import", side_effect=AssertionError("it looks again")):
            assert await _cause_of(versions.save_version(api, "m:2", body, None)) == "no_majority"

    a, b = await _pair(world)
    await b.call(publish)
    world.fleet.heal()
    await asyncio.sleep(SETTLED_S)
    assert (await _view(b, "m:2")).files == (await _view(a, "m:2")).files
    assert len(b.state.taken["m:2"].contents) == len(a.state.taken["m:2"].contents) == 1
