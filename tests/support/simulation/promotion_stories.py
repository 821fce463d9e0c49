"""Single orders of events around a promotion."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from tests.support.simulation import store_stories
from tests.support.simulation.clockwork import PROCESS
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.mirrors import REGION, URL, WithMirror
from tests.support.simulation.purge_stories import _cluster, _save
from tests.support.simulation.store_stories import Story, _copies, _promote, _retire, _save_in_both
from weightline.controller import election, promotion
from weightline.controller.api import versions
from weightline.controller.beacon import beacons_of
from weightline.controller.submitter import Submitter
from weightline.origin import layout
from weightline.records.commands import SaveVersion, Vote
from weightline.records.mirrors import MirrorBody
from weightline.records.reasons import WeightlineError
from weightline.records.views import VersionBody

STORIES: dict[str, Story] = {}


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str) -> None:
    store_stories.tell(name, STORIES)


def _origins(*sites: SimulatedSite) -> set[str]:
    promoted = (each.core.stores.promoted for site in sites for each in site.controllers)
    return {each.name if each else "origin" for each in promoted}


async def _sites(world: WithMirror, a: SimulatedSite, names: str) -> list[SimulatedSite]:
    sites = [await world.fleet.add(name, REGION, machines=0, invited_by="a") for name in names]
    world.mirror.delay_s = lambda: 0.002
    await _save_in_both(world, a)
    return sites


async def _save_only_at_the_origin(world: WithMirror, site: SimulatedSite, name: str) -> None:
    body = VersionBody((super(WithMirror, world)._upload("w", name.encode()),), warm=0, only_in=(site.name,))
    await site.call(lambda api: versions.save_version(api, name, body, None))


def _before(step: str, event):
    """Has the event happen just before a site commits that step of its own bid."""
    plain_win = election.Election.win

    async def win(self, mirror, check):
        async def after_event(command, *more):
            if type(command) is Vote and command.step == step:
                await event()
            return await Submitter.submit(self._core._submitter, command, *more)

        with patch.object(self._core, "submit", after_event):
            await plain_win(self, mirror, check)

    return patch.object(election.Election, "win", win)


@story
async def any_controller_that_reaches_the_origin_refuses(world: WithMirror, a: SimulatedSite) -> None:
    (b,) = await _sites(world, a, "b")
    for reaching in (*a.controllers, *b.controllers):
        world.store.is_cut_off = lambda reaching=reaching: PROCESS.get() is not reaching.process
        for force in (False, True):
            with pytest.raises(WeightlineError, match=f"the origin answers {reaching.name}"):
                await _promote(a, force)
    assert _origins(a, b) == {"origin"}


@story
async def a_save_after_the_first_count_is_counted(world: WithMirror, a: SimulatedSite) -> None:
    (b,) = await _sites(world, a, "b")

    async def save() -> None:
        world.store.is_away = False
        await _save_only_at_the_origin(world, b, "late:1")
        world.store.is_away = True

    world.store.is_away = True
    with _before("cast", save), pytest.raises(WeightlineError, match="lacks 1 versions"):
        await _promote(a)
    world.store.is_away = False
    await asyncio.sleep(2)
    await _save(world, b, "after:1")


@story
async def a_site_that_has_not_voted_cannot_save_after_the_vote(world: WithMirror, a: SimulatedSite) -> None:
    _, c = await _sites(world, a, "bc")

    async def save() -> None:
        world.fleet.heal()
        await world._until(lambda: not world.fleet.is_linked("c", "ab") and "no link")
        world.store.is_away = False
        with pytest.raises(WeightlineError):
            await _save_only_at_the_origin(world, c, "late:1")

    world.fleet.cut("c", origin=False)
    world.store.is_away = True
    with _before("win", save):
        await _promote(a)


@story
async def a_save_that_was_held_up_through_a_promotion_is_refused(world: WithMirror, a: SimulatedSite) -> None:
    """Its last write to the origin has been made, and only its commit is left."""
    await _sites(world, a, "")
    submit, is_held, may_go = Submitter.submit, asyncio.Event(), asyncio.Event()

    async def held(self, command, *more, **named):
        if type(command) is SaveVersion:
            is_held.set()
            await may_go.wait()
        return await submit(self, command, *more, **named)

    with patch.multiple(a.leader.core, submit=lambda *given: held(a.leader.core._submitter, *given)):
        body = VersionBody((super(WithMirror, world)._upload("w", b"late"),), warm=0)
        saving = a.leader.process.spawn(versions.save_version(a.api_of(a.leader.core), "late:1", body, None))
        await is_held.wait()
        world.store.is_away = True
        await _promote(a)
        may_go.set()
        with pytest.raises(WeightlineError, match="is being made the origin"):
            await saving
    assert "late:1" not in a.state.versions


@story
async def a_name_that_a_silent_site_may_have_saved_counts(world: WithMirror, a: SimulatedSite) -> None:
    """The others have voted for it, and were never told that it is saved."""
    _, c = await _sites(world, a, "bc")

    async def lose_touch(*_) -> set[str]:
        world.fleet.cut("c", origin=False)
        return set()

    for each in c.controllers:
        each.core.names.announce = lose_touch
    await _save_only_at_the_origin(world, c, "late:1")
    world.store.is_away = True
    assert a.state.taken["late:1"].tentative
    with pytest.raises(WeightlineError, match="lacks 1 versions"):
        await _promote(a)


@story
async def a_rival_is_refused_while_a_vote_stands(world: WithMirror, a: SimulatedSite) -> None:
    _, c = await _sites(world, a, "bc")
    await world.add_store(a, "spare")
    await asyncio.sleep(30)

    async def rival() -> None:
        if PROCESS.get().site == "a":
            world.fleet.heal()
            await world._until(lambda: not world.fleet.is_linked("c", "ab") and "no link")
            with pytest.raises(WeightlineError, match="a promotion of mirror is under way"):
                await _promote(c, force=True, name="spare")

    world.fleet.cut("c", origin=False)
    world.store.is_away = True
    with _before("win", rival):
        await _promote(a)
    await asyncio.sleep(10)
    assert _origins(*world.fleet.sites.values()) == {"mirror"}


@story
async def a_promotion_that_failed_never_comes_alive(world: WithMirror, a: SimulatedSite) -> None:
    """The mirror carries out a write long after its sender has given up."""
    await _sites(world, a, "")
    spare, waiting = await world.add_store(a, "spare"), dict[str, bytes]()

    async def hang(key: str, data: bytes, **_: object) -> None:
        waiting[key] = bytes(data)
        raise ConnectionResetError

    world.store.is_away = True
    with patch.object(spare, "put_async", hang), pytest.raises(WeightlineError):
        await _promote(a, force=True, name="spare")
    await _promote(a)
    spare.objects |= waiting
    await asyncio.sleep(30)
    assert _origins(a) == {"mirror"}


@story
async def a_bid_whose_site_lost_power_is_withdrawn(world: WithMirror, a: SimulatedSite) -> None:
    b, _ = await _sites(world, a, "bc")
    is_cast = asyncio.Event()

    async def stall() -> None:
        is_cast.set()
        await asyncio.Future()

    world.store.is_away = True
    with _before("win", stall):
        a.leader.process.spawn(a.leader.core.promotion.promote("mirror", False))
        await is_cast.wait()
    world.store.is_away = False
    assert "until a has ended its vote" in str(b.leader.core.election.notices())
    await a.lose_power(5)
    await asyncio.sleep(election.BID_S + 15)
    await _save(world, b, "after:1")
    assert _origins(a, b) == {"origin"}


async def _leaves_and_promotes(world: WithMirror, a: SimulatedSite, leaver: SimulatedSite) -> None:
    world.store.is_cut_off = lambda: PROCESS.get().site == leaver.name
    await asyncio.sleep(10)
    await _promote(leaver, force=True)
    await asyncio.sleep(30)
    assert _origins(a) == {"origin"} and _origins(leaver) == {"mirror"}
    await _purge_by_force(a)
    await asyncio.sleep(30)
    assert _copies(world.mirror), "the fleet deletes in another cluster's origin"
    assert "its origin" in str(await a.call(lambda api: api.core.mirrors.views()))


async def _purge_by_force(site: SimulatedSite) -> None:
    for call in (versions.retire_version, versions.purge_version):
        await site.insist(
            lambda core, call=call: call(site.api_of(core), "m:1", versions.ForceQuery(True), None)
        )


@story
async def a_removed_sites_promotion_is_its_own(world: WithMirror, a: SimulatedSite) -> None:
    (b,) = await _sites(world, a, "b")
    await world.fleet.remove("b", by="a")
    await _leaves_and_promotes(world, a, b)


@story
async def so_is_that_of_a_senior_site_that_does_not_know_of_its_removal(
    world: WithMirror, a: SimulatedSite
) -> None:
    (b,) = await _sites(world, a, "b")
    world.fleet.cut("a", origin=False)
    await world.fleet.remove("a", by="b")
    await _leaves_and_promotes(world, b, a)


@story
async def and_that_of_a_separate_cluster(world: WithMirror, a: SimulatedSite) -> None:
    await _sites(world, a, "")
    await _save(world, other := await _cluster(world, "other"), "other:1")
    await other.call(lambda api: api.core.mirrors.add("mirror", MirrorBody(URL, {"checks_itself": "false"})))
    await _leaves_and_promotes(world, a, other)


@story
async def a_mark_of_release_0_9_0_is_followed_but_wins_no_tie(world: WithMirror, a: SimulatedSite) -> None:
    await _sites(world, a, "")
    spare = await world.add_store(a, "spare")
    world.store.is_away = True
    for store, name in ((world.mirror, "mirror"), (spare, "spare")):
        store.objects[f"{layout.PROMOTED}/{a.state.mirrors[name].id}/1"] = b""
        await asyncio.sleep(30)
        assert _origins(a) == {"mirror"}
    world.store = world.mirror
    await _save(world, a, "new:1")


@story
async def a_site_of_release_0_9_0_gets_no_majority_for_a_promotion(
    world: WithMirror, a: SimulatedSite
) -> None:
    (b,) = await _sites(world, a, "b")
    with pytest.raises(WeightlineError, match="upgraded"):
        await b.call(lambda api: api.core.sites.ask("a", promotion.HEAR, b.state.mirrors["mirror"]))


async def _goes_on_elsewhere(world: WithMirror, a: SimulatedSite, **purpose: bool) -> None:
    """The backup and the new cluster's settings know only the old origin, which stays away."""
    await _sites(world, a, "")
    backup, world.store.is_away = await a.back_up(), True
    await _promote(a)
    world.store = world.mirror
    await asyncio.sleep(10)
    await _save(world, a, "new:1")
    await _retire(a, "m:1")
    a.kill()
    await (heir := await _cluster(world, "heir")).restore(backup, **purpose)
    await asyncio.sleep(30)
    assert heir.is_whole and heir.state.versions["m:1"].retired and "new:1" in heir.state.versions


@story
async def a_takeover_finds_the_promotion(world: WithMirror, a: SimulatedSite) -> None:
    await _goes_on_elsewhere(world, a, take_over=True)


@story
async def a_drill_finds_the_promotion(world: WithMirror, a: SimulatedSite) -> None:
    await _goes_on_elsewhere(world, a, drill=True)


@story
async def a_promoted_mirror_takes_no_version_of_another_region(world: WithMirror, a: SimulatedSite) -> None:
    await world.fleet.add("far", "elsewhere", machines=0, invited_by="a")
    await _sites(world, a, "")
    world.store.is_away, world.store = True, world.mirror
    await _promote(a)
    await asyncio.sleep(10)
    body = VersionBody((world._upload("w", b"bound"),), warm=0, only_in=("far",))
    with pytest.raises(WeightlineError, match="only for far"):
        await a.call(lambda api: versions.save_version(api, "bound:1", body, None))
    await a.call(lambda api: versions.save_version(api, "bound:1", replace(body, only_in=(REGION,)), None))


@story
async def a_mirror_knows_the_clusters_controllers(world: WithMirror, a: SimulatedSite) -> None:
    """Otherwise an old folder of a sole controller would open on it once it is the origin."""
    await _sites(world, a, "")
    await a.restore(await a.back_up())
    await asyncio.sleep(10)
    core = a.leader.core
    a.leader.process.spawn(core.recovery.beacon.tell())
    await asyncio.sleep(5)
    found = await a.leader.process.spawn(beacons_of(core.stores.mirrors[0].bucket, core.catalog.cluster))
    assert [each.generation for each in found.values()] == [core.catalog.generation]
