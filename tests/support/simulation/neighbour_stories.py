"""Separate clusters on one origin and mirror, whose stores are promoted, refilled, set back or lose keys."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial, wraps
from hashlib import sha256
from unittest.mock import patch

import pytest

from tests.support.simulation import store_stories
from tests.support.simulation.fleet_stories import _cause_of
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.mirrors import URL, WithMirror, _has
from tests.support.simulation.purge_stories import _cluster, _join, _purge, _remove, _retain, _save
from tests.support.simulation.storage import MemoryStore
from weightline.controller import roll_call, sweeping
from weightline.controller.api import mirrors, retention, versions
from weightline.controller.sealing import Sealer
from weightline.origin import layout, neighbours, purge
from weightline.records.mirrors import MirrorBody
from weightline.records.reasons import WeightlineError

STORIES: dict[str, store_stories.Story] = {}
SETTLED_S = 45.0
Loss = Callable[[WithMirror, SimulatedSite, dict[str, bytes]], Awaitable[MemoryStore]]
"""It is given an earlier state of the origin, and returns the store that is the origin afterwards."""


def story(told: store_stories.Story) -> store_stories.Story:
    STORIES[told.__name__] = told
    return told


def by_records_alone(told: Callable[..., Awaitable[None]]) -> Callable[..., Awaitable[None]]:
    """As once an operator has given up on the silent. Otherwise their silence would hide any other fault."""

    @wraps(told)
    async def unasked(*arguments: object) -> None:
        with patch.object(roll_call, "question", lambda *_: asyncio.sleep(0, {})):
            await told(*arguments)

    return unasked


def tell(name: str) -> None:
    store_stories.tell(name, STORIES)


async def _promote(world: WithMirror, site: SimulatedSite, _: object = None) -> MemoryStore:
    world.store.is_away = True
    await asyncio.sleep(15)
    await site.insist(lambda core: core.promotion.promote("mirror", force=False))
    await asyncio.sleep(SETTLED_S)
    return world.mirror


async def _set_back(world: WithMirror, _: SimulatedSite, earlier: dict[str, bytes]) -> MemoryStore:
    world.store.objects.clear()
    world.store.objects.update(earlier)
    await asyncio.sleep(SETTLED_S)
    return world.store


async def _refill(world: WithMirror, site: SimulatedSite, _: object = None) -> MemoryStore:
    return await _set_back(world, site, {})


async def _add(site: SimulatedSite, name: str, url: str) -> None:
    body = MirrorBody(url, {"checks_itself": "false"})
    await site.insist(lambda core: mirrors.add_mirror(site.api_of(core), name, body, None))


async def _neighbour(world: WithMirror, a: SimulatedSite, has_mirror: bool = True) -> SimulatedSite:
    """`a` has saved `m:1`, and both stores have it."""
    b = await _cluster(world, "b")
    for each in (a, b) if has_mirror else (a,):
        await _add(each, "mirror", URL)
    await _save(world, a, "m:1")
    await asyncio.sleep(SETTLED_S)
    return b


async def _stop(site: SimulatedSite) -> None:
    await asyncio.sleep(SETTLED_S)
    site.kill()


async def _restart(site: SimulatedSite) -> None:
    for each in site.controllers:
        each.boot()
    await asyncio.sleep(SETTLED_S)


async def _force(site: SimulatedSite, name: str) -> None:
    await site.call(lambda api: versions.purge_version(api, name, versions.ForceQuery(True), None))


def _keeps(store: MemoryStore, name: str = "m:1") -> bool:
    return _has(store, sha256(name.encode()).hexdigest())


def _lose(store: MemoryStore, *folders: str, having: str = "") -> None:
    lost = [key for key in store.objects if key.startswith(folders) and having in key]
    assert lost
    for key in lost:
        del store.objects[key]


@by_records_alone
async def _keeps_what_is_saved(loss: Loss, name: str, has_mirror: bool, world: WithMirror, a: SimulatedSite):
    b = await _neighbour(world, a, has_mirror)
    earlier = dict(world.store.objects)
    await _save(world, b, name, like="m:1")
    await _stop(b)
    origin = await loss(world, a, earlier)
    assert _keeps(origin)
    await _cause_of(_purge(a, "m:1"))
    await asyncio.sleep(SETTLED_S)
    assert a.state.versions["m:1"].purged and _keeps(origin) and _keeps(world.mirror)


async def _frees_it_once_heard(loss: Loss, world: WithMirror, a: SimulatedSite) -> None:
    b = await _neighbour(world, a)
    earlier = dict(world.store.objects)
    await _save(world, a, "m:2")
    await _save(world, b, "m:2")
    await _stop(b)
    origin = await loss(world, a, earlier)
    with pytest.raises(WeightlineError, match=b.leader.core.catalog.cluster):
        await _purge(a, "m:1")
    await _restart(b)
    for name in ("m:1", "m:2"):
        await _purge(a, name)
    assert not (_keeps(origin) or _keeps(world.mirror)) and _keeps(origin, "m:2")
    if origin is world.mirror:
        await _promote(world, b)
    await _purge(b, "m:2")
    assert not (_keeps(origin, "m:2") or _keeps(world.mirror, "m:2"))


for _event, _loss in {"a_promotion": _promote, "a_refill": _refill, "a_rollback": _set_back}.items():
    STORIES[f"a_purge_after_{_event}_waits_until_the_neighbour_is_heard"] = partial(
        _frees_it_once_heard, _loss
    )
    for _what, _name in {"the_same_version": "m:1", "a_shared_file": "twin:1"}.items():
        for _who, _mirrored in {"a_neighbour": True, "a_neighbour_with_no_mirror": False}.items():
            STORIES[f"{_who}_keeps_{_what}_after_{_event}"] = partial(
                _keeps_what_is_saved, _loss, _name, _mirrored
            )


async def _keeps_it_unsealed(loss: Loss, world: WithMirror, a: SimulatedSite) -> None:
    """The neighbour is at work, and writes its list again at once, but not its notes."""

    async def tend(sealer: Sealer, *arguments) -> None:
        if any(sealer._core is each.core for each in a.controllers):
            await sealing(sealer, *arguments)

    sealing = Sealer.tend
    with patch.object(Sealer, "tend", tend):
        b = await _neighbour(world, a)
        for each in b.controllers:
            each.core.audit.mend_record = lambda _: asyncio.sleep(0)
        await _save(world, a, "own:1")
        await _purge(a, "own:1")
        assert not _keeps(world.store, "own:1")
        earlier = dict(world.store.objects)
        await _save(world, b, "m:1")
        await _save(world, a, "later:1")
        await asyncio.sleep(SETTLED_S)
        origin = await loss(world, a, earlier)
        assert await _cause_of(_purge(a, "m:1")) == "cluster_unheard" and _keeps(origin)


STORIES["a_neighbour_of_the_last_release_is_unheard_after_a_refill"] = partial(_keeps_it_unsealed, _refill)
STORIES["a_neighbour_of_the_last_release_is_unheard_after_a_rollback"] = partial(
    _keeps_it_unsealed, _set_back
)


async def _keeps_an_unseen_save(name: str, is_first: bool, world: WithMirror, a: SimulatedSite) -> None:
    """The neighbour dies at once, so nothing that is left shows the save."""
    b = await _neighbour(world, a)
    if not is_first:
        await _save(world, b, "own:1")
    earlier = dict(world.store.objects), dict(world.mirror.objects)
    await _save(world, b, name, like="m:1")
    b.kill()
    world.store.objects, world.mirror.objects = earlier
    await _cause_of(_purge(a, "m:1"))
    await asyncio.sleep(SETTLED_S)
    assert _keeps(world.store) and _keeps(world.mirror), "a purge takes what a neighbour has saved"
    await _restart(b)
    await _purge(a, "m:1")
    assert _keeps(world.store)
    await _purge(b, name)
    assert not _keeps(world.store)


for _what, _name in {"the_same_version": "m:1", "a_shared_file": "twin:1"}.items():
    for _who, _is_first in {"a_neighbour": False, "a_new_neighbour": True}.items():
        STORIES[f"{_who}_keeps_{_what}_after_a_rollback_of_a_second"] = partial(
            _keeps_an_unseen_save, _name, _is_first
        )


async def _loses_no_unwitnessed_save(is_first: bool, world: WithMirror, a: SimulatedSite) -> None:
    """`a` is down meanwhile, and then sees a neighbour that is blank, or has been silent all along."""
    b = await _neighbour(world, a)
    if not is_first:
        await _save(world, b, "own:1")
        await _stop(b)
        await _cause_of(_purge(a, "m:1"))
    await _save(world, a, "m:2")
    await _stop(a)
    earlier = dict(world.store.objects), dict(world.mirror.objects)
    if not is_first:
        await _restart(b)
    await _save(world, b, "twin:1", like="m:2")
    b.kill()
    world.store.objects, world.mirror.objects = earlier
    await _restart(a)
    await _cause_of(_purge(a, "m:2"))
    assert _keeps(world.store, "m:2"), UNWITNESSED


UNWITNESSED = "a purge takes a file whose save nobody could have seen"
OPEN = {
    "a_first_save_survives_a_rollback_while_both_clusters_are_down": True,
    "a_save_survives_a_rollback_to_before_a_silent_neighbours_return": False,
}
STORIES |= {name: partial(_loses_no_unwitnessed_save, is_first) for name, is_first in OPEN.items()}


@story
async def a_neighbour_that_has_saved_nothing_delays_nothing(world: WithMirror, a: SimulatedSite) -> None:
    await _stop(await _neighbour(world, a))
    await _purge(a, "m:1")
    assert not (_keeps(world.store) or _keeps(world.mirror))


@story
async def a_neighbour_that_is_down_delays_only_older_versions(world: WithMirror, a: SimulatedSite) -> None:
    await _save(world, b := await _neighbour(world, a), "own:1")
    await _stop(b)
    assert await _cause_of(_purge(a, "m:1")) == "cluster_unheard"
    await _save(world, a, "new:1")
    await _purge(a, "new:1")
    assert _keeps(world.store) and not _keeps(world.store, "new:1")
    await _restart(b)
    await _purge(a, "m:1")
    assert not (_keeps(world.store) or _keeps(world.mirror))
    await asyncio.sleep(SETTLED_S)
    assert not [key for key in world.store.objects if "/asked." in key or "/answered." in key]


@story
async def one_forced_purge_gives_up_on_a_silent_neighbour_until_it_returns(
    world: WithMirror, a: SimulatedSite
) -> None:
    b = await _neighbour(world, a)
    for name in ("m:2", "m:3", "m:4"):
        await _save(world, a, name)
    await _save(world, b, "m:3")
    await _stop(b)
    assert await _cause_of(_purge(a, "m:1")) == "cluster_unheard"
    await _force(a, "m:1")
    for name in ("m:2", "m:3"):
        await _purge(a, name)
    assert not (_keeps(world.store) or _keeps(world.store, "m:2")) and _keeps(world.store, "m:3")
    await _restart(b)
    await _stop(b)
    assert await _cause_of(_purge(a, "m:4")) == "cluster_unheard"


@story
async def a_neighbour_that_never_returns_keeps_only_the_old(world: WithMirror, a: SimulatedSite) -> None:
    await _stop(await _neighbour(world, a))
    await _refill(world, a)
    with patch.object(roll_call, "CLOCKS_APART_S", 1.0):
        await _save(world, a, "new:1")
        await _purge(a, "new:1")
        assert await _cause_of(_purge(a, "m:1")) == "cluster_unheard"
    assert _keeps(world.store) and not (_keeps(world.store, "new:1") or _keeps(world.mirror, "new:1"))
    await _force(a, "m:1")
    assert not (_keeps(world.store) or _keeps(world.mirror))


@story
async def a_rule_says_for_whom_it_waits_and_then_finishes(world: WithMirror, a: SimulatedSite) -> None:
    await _stop(b := await _neighbour(world, a))
    await _refill(world, a)
    await _save(world, a, "m:2")
    await _retain(a, 1)
    view = await a.call(lambda api: retention.apply_retention(api, "m"))
    assert b.leader.core.catalog.cluster in view.problem and _keeps(world.store)
    await _restart(b)
    assert not (_keeps(world.store) or _keeps(world.mirror))


@story
@by_records_alone
async def a_sweep_spares_what_an_unheard_neighbour_may_have(world: WithMirror, a: SimulatedSite) -> None:
    b = await _neighbour(world, a, has_mirror=False)
    await _save(world, b, "theirs:1")
    await _stop(b)
    files = {key: data for key, data in world.store.objects.items() if key.startswith(layout.FILES)}
    await _set_back(world, a, files)
    with patch.object(purge, "ABANDONED_S", -1e12), patch.object(sweeping, "DAY_S", SETTLED_S):
        await asyncio.sleep(2 * SETTLED_S)
    assert _keeps(world.store, "theirs:1")


@story
@by_records_alone
async def a_lost_entry_of_the_index_frees_no_shared_file(world: WithMirror, a: SimulatedSite) -> None:
    b = await _neighbour(world, a)
    await _save(world, b, "twin:1", like="m:1")
    await _stop(b)
    for store in (world.store, world.mirror):
        _lose(store, layout.USES, having=layout.hashed("twin:1"))
    await _purge(a, "m:1")
    assert _keeps(world.store) and _keeps(world.mirror)


@story
@by_records_alone
async def a_lost_note_frees_no_version(world: WithMirror, a: SimulatedSite) -> None:
    b = await _neighbour(world, a)
    await _save(world, b, "m:1")
    await _stop(b)
    _lose(world.store, layout.saver_key("m:1", b.leader.core.catalog.cluster))
    await _purge(a, "m:1")
    assert _keeps(world.store)


@story
async def a_mirror_keeps_the_version_of_a_cluster_whose_origin_it_is(
    world: WithMirror, a: SimulatedSite
) -> None:
    """That cluster comes after the promotion, so the new origin knows nothing of it."""
    await world._add_mirror(a)
    await _save(world, a, "m:1")
    await asyncio.sleep(SETTLED_S)
    await _promote(world, a)
    world.store.is_away = False
    await _save(world, b := await _cluster(world, "b"), "m:1")
    with patch.object(type(a.leader.core.mirrors), "_check_host", lambda *_: asyncio.sleep(0)):
        await _add(a, "old", world.fleet.origin_url)
    with patch.object(roll_call, "CLOCKS_APART_S", -1e12):
        await asyncio.sleep(SETTLED_S)
        await _purge(a, "m:1")
        await asyncio.sleep(SETTLED_S)
        assert _keeps(world.store)
        assert not _keeps(world.mirror)
        assert b.leader.core.catalog.cluster in a.state.stored["m:1"].problem
        await _purge(b, "m:1")
    assert not _keeps(world.store)


@story
async def a_refilled_origin_learns_of_a_takeover_again(world: WithMirror, a: SimulatedSite) -> None:
    lost, heir = await _cluster(world, "lost"), await _cluster(world, "heir")
    await _save(world, lost, "m:1")
    backup = await lost.back_up()
    await _stop(lost)
    await heir.restore(backup, take_over=True)
    await asyncio.sleep(SETTLED_S)
    key = neighbours.key_of(
        lost.leader.core.catalog.cluster, neighbours.TAKEN_OVER, heir.leader.core.catalog.cluster
    )
    assert key in world.store.objects
    await _refill(world, a)
    assert key in world.store.objects


@story
@by_records_alone
async def an_heir_remembers_that_its_predecessor_is_at_work(world: WithMirror, a: SimulatedSite) -> None:
    lost, heir = await _cluster(world, "lost"), await _cluster(world, "heir")
    await _save(world, lost, "m:1")
    backup = await lost.back_up()
    await _stop(lost)
    await heir.restore(backup, take_over=True)
    await asyncio.sleep(SETTLED_S)
    earlier = dict(world.store.objects)
    await _restart(lost)
    await _stop(lost)
    await _set_back(world, a, earlier)
    await _cause_of(_purge(heir, "m:1"))
    assert heir.state.versions["m:1"].purged and _keeps(world.store)


@story
async def a_removed_sites_version_keeps_its_files_without_the_index(
    world: WithMirror, a: SimulatedSite
) -> None:
    await _join(world, b := await _cluster(world, "b"), "a")
    await _save(world, a, "m:1")
    await _save(world, b, "twin:1", like="m:1")
    await _stop(b)
    await _remove(world, "b", by="a")
    await asyncio.sleep(SETTLED_S)
    _lose(world.store, layout.USES, having=layout.hashed("twin:1"))
    await _purge(a, "m:1")
    assert layout.purged_key("m:1") in world.store.objects and _keeps(world.store)


@story
async def a_promoted_store_that_is_set_back_gets_its_mark_again(world: WithMirror, a: SimulatedSite) -> None:
    await world._add_mirror(a)
    await _promote(world, a)
    _lose(world.mirror, layout.PROMOTED)
    await asyncio.sleep(SETTLED_S)
    assert any(key.startswith(layout.PROMOTED) for key in world.mirror.objects)
