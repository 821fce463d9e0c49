"""Stories of stores and sites that end badly today. Once one ends well, it moves to those of its subject."""

import asyncio
from contextlib import suppress
from functools import partial
from typing import Any
from unittest.mock import AsyncMock, patch

from obstore.exceptions import GenericError

from tests.support.simulation import store_stories
from tests.support.simulation.asking_stories import _ask, _read, _states, _stop
from tests.support.simulation.fleet_stories import _cause_of, _view
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.mirrors import REGION, URL, WithMirror, _has
from tests.support.simulation.names import SharedNames
from tests.support.simulation.purge_stories import _cluster, _save
from tests.support.simulation.store_stories import Story, _copies, _save_in_both
from tests.support.simulation.upkeep_stories import _publish, _take_files
from weightline.controller import sweeping
from weightline.controller.api import mirrors, starts, tokens, versions
from weightline.controller.backups import Backups
from weightline.controller.pass_holders import give_pass
from weightline.origin import layout
from weightline.origin.evidence import Evidence
from weightline.records.commands import RecordStores
from weightline.records.mirrors import Mirror, MirrorBody
from weightline.records.reasons import WeightlineError
from weightline.records.teams import TokenBody, hash_of
from weightline.records.views import PatchBody

STORIES: dict[str, Story] = {}
FAULTS: dict[str, str] = {}
"""By story, why it ends badly."""


class BrokenPromiseError(AssertionError):
    """Any other failure is one of the story's set-up."""


def promise(is_kept: object, otherwise: object) -> None:
    if not is_kept:
        raise BrokenPromiseError(otherwise)


def fails_since(fault: str) -> Any:
    def add(told: Story) -> Story:
        STORIES[told.__name__], FAULTS[told.__name__] = told, fault
        return told

    return add


def tell(name: str) -> None:
    async def with_a_prompt_mirror(world: WithMirror, a: SimulatedSite) -> None:
        world.mirror.delay_s = lambda: 0.002
        world._upload = partial(SharedNames._upload, world)  # Only to the origin.
        await STORIES[name](world, a)

    store_stories.tell(name, {name: with_a_prompt_mirror})


async def _publish_with_delta(world: WithMirror, site: SimulatedSite, **terms: Any) -> str:
    """Saves `m:2` as a delta from `base:1`, which admits no guest, and returns the delta's SHA-256."""
    await _save(world, site, "base:1")
    delta = world._upload("w", b"delta")
    patches = (PatchBody(delta.path, delta.bytes, delta.sha256, ("w",)),)
    await _publish(site, "m:2", world._upload("w", bytes(100)), base="base:1", patches=patches, **terms)
    assert (await _view(site, "m:2")).base == "base:1"
    return delta.sha256


async def _add(site: SimulatedSite) -> None:
    body = MirrorBody(URL, {"checks_itself": "false"})
    await site.call(lambda api: mirrors.add_mirror(api, "mirror", body, None))


async def _remove(site: SimulatedSite, key: str | None = None) -> None:
    await site.call(lambda api: mirrors.remove_mirror(api, "mirror", key))


@fails_since("a guest is sent the whole claim, with its delta")
async def a_guest_is_not_told_of_a_base_that_it_may_not_hold(world: WithMirror, a: SimulatedSite) -> None:
    guest = await world.fleet.add("g", guest=True, machines=0)
    await asyncio.sleep(5)
    await _publish_with_delta(world, a, allow_guest=("g",))
    listed = await guest.call(lambda api: versions.list_versions(api, versions.VersionsQuery()))
    told = [*listed.items, await _view(guest, "m:2")]
    assert [each.version for each in told] == ["m:2"] * 2
    promise("base:1" not in str(told), told)


@fails_since("the sweep deletes only at the origin")
async def the_sweep_clears_an_interrupted_publish_from_a_mirror(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    with patch.object(layout.time, "time_ns", return_value=int((a.leader.core.now() - 9 * 86_400) * 1e9)):
        left = world._upload("keys", b"never saved").sha256
    world.mirror.objects |= {key: data for key, data in world.store.objects.items() if left in key}
    assert _has(world.mirror, left)
    await a.call(lambda api: sweeping.sweep(api.core))
    await asyncio.sleep(60)
    assert not _has(world.store, left)
    promise(not _has(world.mirror, left), "the mirror keeps a file that no purge can reach")


@fails_since("only random versions are sampled, and a rollback takes the newest")
async def a_mirror_that_is_rolled_back_is_noticed_in_a_minute(world: WithMirror, a: SimulatedSite) -> None:
    await world._add_mirror(a)
    for number in range(100):
        await _save(world, a, f"old:{number}")
    await asyncio.sleep(30)
    for name in (f"new:{number}" for number in range(5)):  # A sample may meet one by chance.
        snapshot = dict(world.mirror.objects)
        await _save(world, a, name)
        await asyncio.sleep(10)
        assert (await _view(a, name)).mirrored
        world.mirror.is_away = True
        await asyncio.sleep(10)
        world.mirror.objects, world.mirror.is_away = snapshot, False
        await asyncio.sleep(60)
        view = await _view(a, name)
        promise(_has(world.mirror, view.files[0].sha256) or not view.mirrored, f"{name} shows as mirrored")


@fails_since("the refusal of an unknown name does not use the key up")
async def a_late_copy_of_a_refused_removal_removes_no_mirror(world: WithMirror, a: SimulatedSite) -> None:
    assert await _cause_of(_remove(a, "key")) == "not_found"
    await _add(a)
    with suppress(WeightlineError):
        await _remove(a, "key")
    promise(not a.state.mirrors["mirror"].removed, "the mirror is removed")


@fails_since("only trusted sites are asked for a copy")
async def a_notice_does_not_deny_a_copy_that_a_guest_holds(world: WithMirror, a: SimulatedSite) -> None:
    guest = await world.fleet.add("g", guest=True)
    await asyncio.sleep(5)
    await _publish(a, "m:1", world._upload("w", b"w"), allow_guest=("g",))
    assert await _states(guest, await _ask(guest, 1, anywhere=False), after_s=30) == ["running"]
    _take_files(world.store)
    await asyncio.sleep(60)
    (notice,) = a.leader.core.audit.notices()
    assert guest.state.holders["m:1"]
    promise("no machine has a copy" not in notice, notice)


@fails_since("only `mirror add` checks that a mirror is not the origin")
async def a_takeover_on_the_mirror_counts_that_store_once(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    backup = await a.back_up()
    a.kill()
    world.store.is_away, world.store, world.fleet.origin_url = True, world.mirror, URL
    await (heir := await _cluster(world, "heir")).restore(backup, take_over=True)
    await asyncio.sleep(60)
    promise(not (await _view(heir, "m:1")).mirrored, "a version in one store shows as mirrored")


@fails_since("a delta's files count like the version's own")
async def a_version_whose_delta_is_lost_is_mirrored(world: WithMirror, a: SimulatedSite) -> None:
    delta = await _publish_with_delta(world, a)
    del world.store.objects[next(key for key in _copies(world.store) if delta in key)]
    await world._add_mirror(a)
    await asyncio.sleep(60)
    assert (await _view(a, "base:1")).mirrored
    promise((await _view(a, "m:2")).mirrored, a.leader.core.mirrors.notices())


@fails_since("a record of a mirror does not say in which fleet it was decided")
async def a_site_that_joins_again_leaves_the_fleet_its_mirror(world: WithMirror, a: SimulatedSite) -> None:
    b = await world.fleet.add("b", REGION, machines=0)
    await _save_in_both(world, a)
    await world.fleet.remove("b", by="a")
    await asyncio.sleep(10)
    await _remove(b)
    await asyncio.sleep(10)
    assert not a.state.mirrors["mirror"].removed
    await world.fleet.join(b, await world.fleet.invite("a", "b", REGION))
    await asyncio.sleep(30)
    promise(not a.state.mirrors["mirror"].removed, "the fleet has lost its mirror")


@fails_since("a pass is given only once the origin has a note of its holder")
async def a_named_token_gets_a_pass_while_only_a_mirror_answers(world: WithMirror, a: SimulatedSite) -> None:
    async def get_pass(api: Any) -> None:
        api.core.origin_tokens.pass_for = lambda *_: "sealed"  # Simulated stores have no tokens.
        assert await give_pass(api.core, hash_of("ci"), None)

    world.by_url["https://mirror"] = world.mirror
    await a.confirm(RecordStores((Mirror("mirror", "https://mirror"),)))
    await a.call(lambda api: tokens.make_token(api, TokenBody("ci", "publish", sha256=hash_of("ci")), None))
    await a.call(get_pass)
    world.store.is_away = True
    await asyncio.sleep(30)
    promise(not (refusal := await _cause_of(a.call(get_pass))), refusal)


@fails_since("a recovery awaits every mirror, whatever the replaced catalog knew")
async def restoring_an_open_catalog_needs_no_mirror(world: WithMirror, a: SimulatedSite) -> None:
    await _save_in_both(world, a)
    backup, world.mirror.is_away = await a.back_up(), True
    await asyncio.sleep(10)
    with suppress(WeightlineError):  # A refusal is as good, if the cluster goes on.
        await a.restore(backup)
    await asyncio.sleep(60)
    refusal = await _cause_of(a.call(lambda api: versions.list_versions(api, versions.VersionsQuery())))
    promise(not refusal, refusal)


@fails_since("only the origin's list of controllers is read")
async def a_sole_controller_may_open_by_a_mirrors_list(world: WithMirror, a: SimulatedSite) -> None:
    """Simulated replicas have no supervisor, so this takes the step for which a sole one waits."""

    async def may_open(api: Any) -> bool:
        replica = api.core.catalog.replica
        replica.awaits_origin, replica.disk.label = True, None
        replica.hear_of = lambda _: setattr(replica, "awaits_origin", False)
        await replica.before_opening_alone()
        return not replica.awaits_origin

    await _save_in_both(world, a)
    assert await a.call(may_open)
    world.store.is_away = True
    promise(await a.call(may_open), "it waits for the origin")


@fails_since("nothing names a mirror to controllers whose catalog is closed")
async def an_added_mirrors_backups_can_be_listed_on_new_hosts(world: WithMirror, a: SimulatedSite) -> None:
    async def listed(api: Any) -> list[str]:
        return [*(await api.core.backups.readable())[0]]

    Backups._secret = AsyncMock(return_value=bytes(32))  # Simulated controllers have no authority's key.
    await _save_in_both(world, a)
    for _ in range(3):
        await a.leader.process.spawn(a.leader.core.backups.look())
        await asyncio.sleep(5)
    world.store.is_away = True
    assert await a.call(listed)
    a.lose_disks(a.controllers)
    await asyncio.sleep(5)
    refusal = await _cause_of(_add(a))
    promise(not await _cause_of(a.call(listed)) and await a.call(listed), refusal)


@fails_since("one request that uses up its tries fails the check of all files, and the next begins anew")
async def many_files_are_proved_although_the_origin_often_fails(world: WithMirror, a: SimulatedSite) -> None:
    """A machine with a last copy is forgotten only after such a proof."""
    await _publish(a, "m:1", *(world._upload(f"w{n}", b"%d" % n) for n in range(400)))
    files = a.state.versions["m:1"].manifest.files
    assert len(files) == 400
    evidence, travel = Evidence(a.leader.core.stores), world.store._travel

    async def fail_at_times() -> None:
        await travel()
        if world.rng.random() < 0.3:
            raise GenericError("status code: 500 Internal Server Error: <Code>InternalError</Code>")

    assert await a.leader.process.spawn(evidence.damage_in(files)) == []
    world.store._travel = fail_at_times
    for _ in range(10):
        if not (refusal := await _cause_of(a.leader.process.spawn(evidence.damage_in(files)))):
            break
    promise(not refusal, refusal)


@fails_since("the asked site keeps the machine that the start had when it was stopped")
async def no_read_shows_an_earlier_attempt_than_explain(world: WithMirror, a: SimulatedSite) -> None:
    b = await world.fleet.add("b", REGION, machines=2)
    await asyncio.sleep(5)
    await _save(world, a, "m:1")
    for machine in b.machines:
        machine.agent.fetch_chores = list  # The start stays queued.
    (id,) = await _ask(a, 1, "b")
    await asyncio.sleep(5)
    (first,) = await _read(a, [id])
    world.fleet.cut("b", origin=False)
    await _stop(a, [id])
    world.network.kill(next(e for e in b.machines if e.name == first.machine).process, with_goodbye=True)
    await world._until(lambda: first.machine in b.state.starts[id].machines and "the start does not move")
    world.fleet.heal()
    assert await _states(a, [id]) == ["stopped"]
    site = world.fleet.sites[await a.call(lambda api: api.remotes.site_of(id, False)) or "a"]
    explained = (await site.call(lambda api: starts.explain_start(api, id))).start
    (later,) = await _read(a, [id])
    promise(later.attempt >= explained.attempt, (explained.attempt, later.attempt))
