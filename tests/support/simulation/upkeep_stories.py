"""The upkeep of the stores with many versions, a narrow link or a full mirror."""

import asyncio
from functools import partial
from hashlib import sha256
from typing import Any

from msgspec import msgpack
from obstore.exceptions import GenericError

from tests.support.simulation import store_stories
from tests.support.simulation.fleet_stories import _view
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.mirrors import WithMirror
from tests.support.simulation.names import SharedNames
from tests.support.simulation.purge_stories import _save
from tests.support.simulation.storage import MemoryStore
from tests.support.simulation.store_stories import Story, _copies
from weightline.common.chunks import digest_of, hash_chunks
from weightline.controller.api import versions
from weightline.controller.leader import audit
from weightline.origin import bucket, layout
from weightline.records.commands import RecordDamage
from weightline.records.versions import Damage
from weightline.records.views import FileView, VersionBody

STORIES: dict[str, Story] = {}


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str) -> None:
    async def with_a_prompt_mirror(world: WithMirror, a: SimulatedSite) -> None:
        world.mirror.delay_s = lambda: 0.002
        world._upload = partial(SharedNames._upload, world)  # Only to the origin.
        await STORIES[name](world, a)

    store_stories.tell(name, {name: with_a_prompt_mirror})


async def _publish(site: SimulatedSite, name: str, *files: FileView, **terms: Any) -> None:
    body = VersionBody(files, warm=0, **terms)
    await site.insist(lambda core: versions.save_version(site.api_of(core), name, body, None))


def _take_files(store: MemoryStore) -> dict[str, bytes]:
    return {key: store.objects.pop(key) for key in _copies(store)}


@story
async def damage_is_cleared_soon_after_the_files_are_back(world: WithMirror, a: SimulatedSite) -> None:
    def broken() -> list[str]:
        return [name for name, each in a.state.versions.items() if each.origin_broken]

    for tag in range(12):
        await _publish(a, f"m:{tag}", *(world._upload(f"w{n}", b"%d %d" % (tag, n)) for n in range(40)))
    files = _take_files(world.store)
    await world._until(lambda: len(broken()) < 12 and "the loss is not found")
    await asyncio.sleep(20)
    world.store.objects |= files
    await asyncio.sleep(40)
    assert not broken()


def _upload_large(store: MemoryStore, path: str, content: bytes) -> FileView:
    hashes, hashed, copy_id = hash_chunks(content, 2**20), sha256(content).hexdigest(), layout.new_id()
    copy = layout.StoredCopy(hashed, layout.Kind.STORED, copy_id, len(content), 2**20, digest_of(hashes))
    store.objects |= {layout.data_key(copy_id): content, copy.key: msgpack.encode(layout.Record(hashes))}
    return FileView(path, len(content), hashed)


def _narrow(store: MemoryStore, bytes_per_s: float) -> None:
    """Uploads share the link, and obstore gives one up if no answer has come within a node's limit."""
    put, sending = store.put_async, [0]

    async def put_slowly(key: str, data: bytes, **more: Any) -> Any:
        left, sending[0] = len(data), sending[0] + 1
        try:
            async with asyncio.timeout(bucket._NODE_SILENCE_S):
                while (left := left - 0.05 * bytes_per_s / sending[0]) > 0:
                    await asyncio.sleep(0.05)
        finally:
            sending[0] -= 1
        return await put(key, data, **more)

    store.put_async = put_slowly


@story
async def a_mirror_is_filled_over_a_slow_link(world: WithMirror, a: SimulatedSite) -> None:
    await _publish(a, "m:1", *(_upload_large(world.store, f"w{n}", bytes([n]) * 8_000_000) for n in range(4)))
    _narrow(world.mirror, 4e6)
    await world._add_mirror(a)
    await asyncio.sleep(60)
    assert (await _view(a, "m:1")).mirrored, a.leader.core.mirrors.notices()


async def _save_many(world: WithMirror, site: SimulatedSite, count: int) -> None:
    await asyncio.gather(*(_save(world, site, f"m:{tag}") for tag in range(count)))
    await asyncio.sleep(5)


def _broken(site: SimulatedSite) -> int:
    return sum(each.origin_broken for each in site.state.versions.values())


@story
async def an_emptied_origin_is_flagged_in_few_round_trips(world: WithMirror, a: SimulatedSite) -> None:
    """One version after another, with its record mended at once, would take over 4,000 of them."""
    await _save_many(world, a, 300)
    world.store.delay_s = lambda: 0.1
    saved, world.store.objects = world.store.objects, {layout.WITNESS: b""}
    await world._until(lambda: _broken(a) < 10 and "the loss is not found")
    await asyncio.sleep(10)
    assert _broken(a) == 300
    await asyncio.sleep(60)
    assert all(layout.version_key(name) in world.store.objects for name in a.state.versions)
    world.store.objects |= saved
    await asyncio.sleep(40)
    assert not _broken(a)


@story
async def clearing_does_not_wait_for_a_survey(world: WithMirror, a: SimulatedSite) -> None:
    audit.SURVEY_BATCH = 16
    await _save_many(world, a, 80)
    files = _take_files(world.store)
    await world._until(lambda: _broken(a) < 80 and f"only {_broken(a)} are flagged")
    await asyncio.gather(*(_save(world, a, f"sound:{tag}") for tag in range(400)))
    await asyncio.sleep(10)
    world.store.delay_s = lambda: 1.0
    a.leader.core.audit.examine_soon(f"sound:{tag}" for tag in range(400))
    world.store.objects |= files
    await asyncio.sleep(80)
    assert not _broken(a)


@story
async def a_report_of_damage_does_not_wait_for_a_survey(world: WithMirror, a: SimulatedSite) -> None:
    audit.ROUND_PAUSE_S = 3600.0
    await _save_many(world, a, 300)
    await asyncio.sleep(30)
    world.store.delay_s = lambda: 1.0
    a.leader.core.audit.examine_soon(a.state.versions)
    await asyncio.sleep(2)
    (file,) = a.state.versions["m:99"].manifest.files
    await a.confirm(RecordDamage("m:99", (), (Damage(file.path, file.sha256),)))
    await asyncio.sleep(7)
    assert not _broken(a)


@story
async def small_versions_are_mirrored_side_by_side(world: WithMirror, a: SimulatedSite) -> None:
    """One after another would take over 2,000 round trips."""
    await _save_many(world, a, 100)
    await world._add_mirror(a)
    world.store.delay_s = world.mirror.delay_s = lambda: 0.1
    await asyncio.sleep(60)
    assert not a.leader.core.mirrors.view(a.state.mirrors["mirror"]).lacking_versions


@story
async def a_full_mirror_is_offered_few_versions(world: WithMirror, a: SimulatedSite) -> None:
    async def refuse(key: str, data: bytes, **more: Any) -> Any:
        if layout.copy_at(key):
            refused.append(key)
            raise GenericError("status code: 403 Forbidden: <Message>over its quota</Message>")
        return await put(key, data, **more)

    await _save_many(world, a, 100)
    put, world.mirror.put_async, refused = world.mirror.put_async, refuse, list[str]()
    await world._add_mirror(a)
    await asyncio.sleep(400)
    notices = a.leader.core.mirrors.notices()
    assert 0 < len(refused) < 60 and "over its quota" in "".join(notices), (len(refused), notices)
    world.mirror.put_async = put
    await asyncio.sleep(90)
    assert not a.leader.core.mirrors.view(a.state.mirrors["mirror"]).lacking_versions
