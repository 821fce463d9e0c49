"""Short stories of simulated sites, one of which is asked for work that another does."""

import asyncio
from collections.abc import Sequence
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock

from msgspec import msgpack

from tests.support.simulation import fleet_stories
from tests.support.simulation.fleet_stories import Story, _cause_of, _lose_everything, _view
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.names import SharedNames
from weightline.controller.api import sites, starts, stops, teams, versions
from weightline.controller.api.across.forwarding import Forwarder
from weightline.controller.api.context import Api
from weightline.records import commands
from weightline.records.starts import State
from weightline.records.teams import Principal, TeamBody
from weightline.records.views import LookupBody, StartsBody, StartView, StopBody, VersionBody
from weightline.sites import shares
from weightline.sites.forwarded_calls import HttpCall, Pull
from weightline.sites.names import FIND, Search

STORIES: dict[str, Story] = {}


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str) -> None:
    fleet_stories.story(STORIES[name])
    fleet_stories.tell(name)


async def _sites(world: SharedNames, names: str, version: str = "m:1") -> list[SimulatedSite]:
    """Each has one machine of two GPUs, and `g` is a guest."""
    added = [await world.fleet.add(name, guest=name == "g") for name in names]
    await asyncio.sleep(5)
    await _save(world, added[0], version)
    return added


async def _save(world: SharedNames, site: SimulatedSite, version: str) -> None:
    body = VersionBody((world._upload("x", b"x"),), warm=0, allow_guest=("g",))
    await site.call(lambda api: versions.save_version(api, version, body, None))


async def _ask(site: SimulatedSite, replicas: int, *regions: str, **more: Any) -> list[str]:
    body = StartsBody(**{"version": "m:1", "anywhere": True} | more, replicas=replicas, regions=regions)
    page = await site.call(lambda api: starts.create_starts(api, body, None, 0))
    return [view.id for view in page.items]


async def _read(site: SimulatedSite, ids: Sequence[str]) -> list[StartView]:
    return (await site.call(lambda api: starts.look_up_starts(api, LookupBody(tuple(ids))))).items


async def _states(site: SimulatedSite, ids: Sequence[str], after_s: float = 15) -> list[State]:
    await asyncio.sleep(after_s)
    return [view.state for view in await _read(site, ids)]


async def _stop(site: SimulatedSite, ids: Sequence[str]) -> list[StartView]:
    return (await site.call(lambda api: stops.stop_starts(api, StopBody(tuple(ids)), None))).items


async def _remove(site: SimulatedSite, name: str, force: bool = False) -> None:
    await site.call(lambda api: sites.remove_site(api, name, versions.ForceQuery(force), None))


def _delay(site: SimulatedSite, call: shares.Call[Any, Any], seconds: float, only: str = "") -> None:
    """Holds up that call in the site, or those of its messages that have the field `only`."""
    for controller in site.controllers:
        handlers = controller.core.sites._calls._handlers

        async def late(sender: object, message: object, answer: Any = handlers[call.name][1]) -> object:
            await asyncio.sleep(seconds * (not only or only in msgpack.decode(msgpack.encode(message))))
            return await answer(sender, message)

        handlers[call.name] = call, late


@story
async def no_read_goes_back_on_what_the_other_site_has_shown(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    there, here = await _ask(a, 2, "b")
    assert await _states(a, [there, here]) == ["running"] * 2
    _delay(b, shares.WATCH, 2.5)
    _delay(b, shares.LOOK, 1, only="stop")
    await asyncio.sleep(5)
    await _stop(a, [here])
    assert await _states(b, [here], after_s=0) != ["running"]
    while here in a.state.remote_starts:
        await asyncio.sleep(0.01)
    await _stop(b, [there])
    assert await _states(a, [there], after_s=0) != ["running"]


@story
async def no_question_overtakes_a_stop_or_a_share(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    _delay(b, shares.TAKE, 4.5)
    _delay(b, shares.LOOK, 4.5, only="stop")
    [id] = await _ask(a, 1, "b")
    assert await _cause_of(a.call(lambda api: api.remotes.site_of(id, True))) == "site_unreachable"
    assert await _states(a, [id]) == ["running"]
    assert await a.call(lambda api: api.remotes.site_of(id, True)) == "b"
    await _stop(a, [id])
    assert await _cause_of(a.call(lambda api: api.remotes.require_stops_taken("b"))) == "site_unreachable"
    assert await _states(a, [id]) == ["stopped"]
    await a.call(lambda api: api.remotes.require_stops_taken("b"))


@story
async def a_burst_is_neither_refused_nor_preempts_beside_idle_sites(world: SharedNames) -> None:
    a, *_ = await _sites(world, "abc")
    batch = await _ask(a, 1, anywhere=False, preemptible=True)
    assert await _states(a, batch) == ["running"]
    ids = [id for [id] in await asyncio.gather(*(_ask(a, 1, priority=5) for _ in range(5)))]
    assert await _states(a, batch + ids, after_s=60) == ["running"] * 6


@story
async def a_site_that_is_slow_to_import_is_waited_for(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    for controller in b.controllers:

        async def slowly(name: str, import_: Any = controller.core.names._import) -> None:
            await asyncio.sleep(6)
            await import_(name)

        controller.core.names._import = slowly
    assert await _states(a, await _ask(a, 1, "b"), after_s=30) == ["running"]


@story
async def a_site_never_shows_what_it_gave_back(world: SharedNames) -> None:
    a, b, c = await _sites(world, "abc")
    for site in b, c:
        _delay(site, shares.TAKE, 4)
    [view] = await _read(a, await _ask(a, 1, "b", "c"))
    await _ask(first := world.fleet.sites[view.site], 2, anywhere=False)
    assert await _states(a, [view.id], after_s=30) == ["running"]
    refused = await first.call(lambda api: starts.list_starts(api, starts.StartsQuery(state="refused")))
    assert refused.items == await _read(first, [view.id]) == []


@story
async def a_lost_start_is_stopped_once_its_site_has_joined_again(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    early, late, spared = ids = await _ask(a, 3, "b", gpus=0)
    await asyncio.sleep(10)
    await world.fleet.remove("b", by="a")
    assert await _states(a, ids) == ["lost"] * 3
    await _stop(a, [early])
    await world.fleet.join(b, await world.fleet.invite("a", "b"))
    await _stop(a, [late])
    assert await _states(b, [early, late, spared]) == ["stopped", "stopped", "running"]
    assert not a.state.dealings["b"].unstopped


@story
async def a_lost_server_elsewhere_may_still_run_until_its_site_says_otherwise(world: SharedNames) -> None:
    async def may_still_run() -> object:
        return (await _read(a, ids))[0].may_still_run

    a, b = await _sites(world, "ab")
    ids = await _ask(a, 1, "b")
    assert await _states(a, ids) == ["running"]
    world.fleet.network.kill(b.machines[0].process, with_goodbye=False)
    await b.command(commands.DeclareDead(("m0",)))
    assert await _states(a, ids) == ["lost"] and await may_still_run() is True
    b.machines[0].lose_power()
    b.machines[0].boot()
    assert await _states(a, ids) == ["lost"] and await may_still_run() is False
    world.fleet.cut("b")
    assert await may_still_run() is True


@story
async def after_a_power_cut_elsewhere_no_read_shows_a_dead_server_as_well(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    ids = await _ask(a, 1, "b")
    assert await _states(a, ids) == ["running"]
    b.kill()
    world.fleet.network.kill(b.machines[0].process, with_goodbye=False)
    await asyncio.sleep(12)
    for controller in b.controllers:
        controller.boot()
    for _ in range(200):
        await asyncio.sleep(0.1)
        assert (await _read(a, ids))[0].reason


@story
async def a_stop_by_version_reaches_its_lost_starts_too(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    await _save(world, a, "m:2")
    stopped, spared = await _ask(a, 1, "b") + await _ask(a, 1, "b", version="m:2")
    await asyncio.sleep(10)
    await world.fleet.remove("b", by="a")
    await a.call(lambda api: stops.stop_starts(api, StopBody(version="m:1"), None))
    await world.fleet.join(b, await world.fleet.invite("a", "b"))
    assert await _states(b, [stopped, spared]) == ["stopped", "running"]
    assert list(a.state.dealings["b"].lost) == [spared] and not a.state.dealings["b"].unstopped


@story
async def a_site_that_is_restored_from_before_a_guests_join_recalls_its_keys(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    backup = await a.back_up()
    await world.fleet.add("g", guest=True)
    await asyncio.sleep(5)
    ids = await _ask(a, 1, "g", key="once")
    assert await _states(a, ids) == ["running"]
    await _lose_everything(a, backup)
    assert await _ask(a, 1, "g", key="once") == ids


@story
async def a_key_outlasts_the_restores_of_both_sites_in_turn(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    backups = {site: await site.back_up() for site in (b, a)}
    ids = await _ask(a, 1, "b", key="once")
    assert await _states(a, ids) == ["running"]
    for site, backup in backups.items():
        await _lose_everything(site, backup)
        await asyncio.sleep(10)
    assert await _ask(a, 1, "b", key="once") == ids


@story
async def a_start_whose_key_every_site_has_lost_is_still_found(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    backups = {site: await site.back_up() for site in (a, b)}
    ids = await _ask(a, 1, "b")
    assert await _states(a, ids) == ["running"]
    world.fleet.cut("a", origin=False)
    for site, backup in backups.items():
        await _lose_everything(site, backup)
    world.fleet.heal()
    assert await _states(a, ids, after_s=30) == ["running"]
    await _stop(a, ids)
    assert await _states(b, ids) == ["stopped"] and not a.state.splits


@story
async def a_guest_keeps_to_the_latest_quota_of_each_team_whose_work_it_has(world: SharedNames) -> None:
    async def set_quota(team: str, gpus: int) -> None:
        await a.call(lambda api: teams.set_team(api, team, TeamBody(gpus), None))

    a, g = await _sites(world, "ag", "ads/m:1")
    await set_quota("ads", 1)
    await set_quota("secret", 1)
    first = await _ask(a, 1, "g", version="ads/m:1")
    second = await _ask(g, 1, version="ads/m:1", anywhere=False)
    assert await _states(g, first + second) == ["running", "refused"]
    await set_quota("ads", 2)
    assert await _states(a, await _ask(a, 1, "g", version="ads/m:1")) == ["running"]
    await set_quota("ads", 0)
    await asyncio.sleep(10)
    assert {name: team.gpus for name, team in g.state.teams.items()} == {"ads": 0}
    assert len((await g.command(commands.StopStarts(version="ads/m:1", team="ads"))).starts) == 2
    await world.fleet.remove("g", by="a")
    await set_quota("ads", 5)
    await asyncio.sleep(10)
    assert g.state.teams["ads"].gpus is None
    await world.fleet.join(g, await world.fleet.invite("a", "g", guest=True))
    await asyncio.sleep(10)
    assert g.state.teams["ads"].gpus == 5


def _withdrawing(call: Any, version: str, force: bool = False) -> Any:
    return lambda api: call(api, version, versions.ForceQuery(force), None)


@story
async def a_retirement_is_not_acknowledged_before_a_guest_has_heard(world: SharedNames) -> None:
    a, g = await _sites(world, "ag")
    await _view(g, "m:1")
    world.fleet.cut("g")
    cause = await _cause_of(a.call(_withdrawing(versions.retire_version, "m:1")))
    assert cause in ("site_unreachable", "outcome_unknown")
    assert not (await _view(a, "m:1")).retired and a.state.consents_by_version
    assert (await a.call(_withdrawing(versions.retire_version, "m:1", force=True))).unheard == ("g",)
    await world.fleet.remove("g", by="a")
    await a.call(_withdrawing(versions.retire_version, "m:1"))


@story
async def no_site_denies_a_version_of_which_it_has_heard(world: SharedNames) -> None:
    async def notice_for(version: str) -> object:
        return (await b.call(lambda api: starts.list_starts(api, starts.StartsQuery(version=version)))).notice

    a, b = await _sites(world, "ab")
    assert not await notice_for("m:1") and await notice_for("m:2")
    await world.fleet.remove("b", by="a")
    await asyncio.sleep(5)
    await world.save(a, "m:2", b"later")
    assert [await _cause_of(_view(b, name)) for name in ("m:1", "m:2")] == [None, "unknown_version"]
    assert await _states(b, await _ask(b, 1, anywhere=False)) == ["running"]


@story
async def a_site_that_has_not_heard_of_its_removal_rules_only_for_itself(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    await _view(b, "m:1")
    world.fleet.cut("b")
    await asyncio.sleep(30)
    await world.fleet.remove("b", by="a")
    calls = [_withdrawing(call, "m:1", True) for call in (versions.retire_version, versions.purge_version)]
    assert all([await _cause_of(b.call(call)) for call in calls])
    world.fleet.heal()
    world.fleet.cut("b", origin=False)
    assert not any(
        [await _cause_of(b.insist(lambda core, call=call: call(b.api_of(core)))) for call in calls]
    )
    world.fleet.heal()
    await world.fleet.join(b, await world.fleet.invite("a", "b"))
    await asyncio.sleep(15)
    assert (await _view(b, "m:1")).purged and not (await _view(a, "m:1")).retired


@story
async def what_a_site_has_acknowledged_outlasts_its_removal(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    await a.confirm(commands.SetRetention("m", 1))
    await asyncio.sleep(10)
    world.fleet.cut("b", origin=False)
    await asyncio.sleep(30)
    await b.confirm(commands.SetRetention("m", 0))
    await b.call(_withdrawing(versions.retire_version, "m:1", force=True))
    await _remove(a, "b")
    assert a.state.retention["m"].last == 0 and (await _view(a, "m:1")).retired


@story
async def no_site_is_removed_unheard_but_by_force(world: SharedNames) -> None:
    a, b, _ = await _sites(world, "abc")
    for name in "bc":
        world.fleet.cut(name, origin=False)
    await asyncio.sleep(30)
    await b.call(_withdrawing(versions.retire_version, "m:1", force=True))
    world.store.is_away = True
    assert await _cause_of(_remove(a, "b")) == "site_unheard" and not a.state.sites["b"].removed
    assert await _cause_of(_remove(a, "c", force=True)) == "not_yet_lasting" and a.state.sites["c"].removed
    world.store.is_away = False
    await _remove(a, "b")
    assert (await _view(a, "m:1")).retired


@story
async def a_site_that_answers_is_removed_while_the_origin_is_away(world: SharedNames) -> None:
    a, _ = await _sites(world, "ab")
    world.store.is_away = True
    assert await _cause_of(_remove(a, "b")) == "not_yet_lasting" and a.state.sites["b"].removed


@story
async def a_site_that_leaves_hands_over_what_only_it_knew(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    world.fleet.cut("b", origin=False)
    await asyncio.sleep(30)
    await b.call(_withdrawing(versions.retire_version, "m:1", force=True))
    assert await _cause_of(_remove(b, "b")) == "site_unheard" and not b.state.sites["b"].removed
    world.fleet.heal()
    while not world.fleet.is_linked("b", "a"):
        await asyncio.sleep(0.01)
    await _remove(b, "b")
    assert (await _view(a, "m:1")).retired


@story
async def a_guest_knows_its_versions_teams_before_it_answers_another_team(world: SharedNames) -> None:
    async def known_at_a_call(api: Api) -> set[str]:
        tunnels = SimpleNamespace(pull=AsyncMock(side_effect=lambda *_: {*api.state.teams}))
        call = HttpCall(Principal("read", "reader", "ml"), "GET", "/v1/copies", {}, b"")
        return await Forwarder(api, tunnels)._answer(api.state.sites["a"], Pull("id", 0, call))

    a, g = await _sites(world, "ag", "ads/m:1")
    await _view(g, "ads/m:1")
    for name in ("search", "skunkworks"):
        await a.call(lambda api, name=name: teams.set_team(api, name, TeamBody(), None))
    await _save(world, a, "search/m:1")
    await _view(g, "search/m:1")
    assert {*g.state.teams} == {"search"}
    await a.submit(commands.SetTeam("ads", None, a.leader.core.catalog.cluster))
    assert await g.call(known_at_a_call) == {"ads", "search"}


@story
async def a_guest_that_reads_no_owner_is_told_the_team_before_the_version(world: SharedNames) -> None:
    """It asks as one of release 0.8.0 does, which hides from a team only the teams that it knows."""
    a, g = await _sites(world, "ag")
    await a.call(lambda api: teams.set_team(api, "search", TeamBody(), None))
    await _save(world, a, "search/m:1")
    found = await g.on_one(lambda core: core.sites.ask("a", FIND, Search("search/m:1")))
    assert found.claim and {*g.leader.core.catalog.state.teams} == {"search"}
