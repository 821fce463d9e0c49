"""Short stories of what a guest, which shares no records with its fleet, must still get right."""

import asyncio
from typing import Any

from aiohttp.test_utils import make_mocked_request

from tests.support.simulation import fleet_stories
from tests.support.simulation.asking_stories import _save, _sites
from tests.support.simulation.fleet_stories import Story, _cause_of
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.names import SharedNames
from weightline.controller.api import teams, tokens, versions
from weightline.records.reasons import Code, WeightlineError
from weightline.records.teams import TeamBody, TokenBody, hash_of
from weightline.records.views import VersionBody

STORIES: dict[str, Story] = {}


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str) -> None:
    fleet_stories.story(STORIES[name])
    fleet_stories.tell(name)


async def _make(site: SimulatedSite, name: str) -> Any:
    return await site.call(
        lambda api: tokens.make_token(api, TokenBody(name, "admin", sha256=hash_of(name)), None)
    )


async def _revoke_all(site: SimulatedSite) -> tuple[str, ...]:
    return (await site.call(lambda api: tokens.revoke_all_tokens(api, None))).unheard


def _valid(site: SimulatedSite) -> set[str]:
    return {each.principal for each in site.state.tokens.values() if not each.revoked}


async def _newest(site: SimulatedSite, model: str) -> str | None:
    query, request = versions.LatestQuery(latest=True), make_mocked_request("GET", "/", loop=object())
    try:
        return (await site.call(lambda api: versions.get_version(api, model, query, request))).version
    except WeightlineError as error:
        if error.reason.code is not Code.UNKNOWN_VERSION:
            raise
        return None


@story
async def revoking_every_token_ends_a_guests_own(world: SharedNames) -> None:
    a, g = await _sites(world, "ag")
    await _make(g, "stolen")
    assert await _revoke_all(a) == ()
    assert _valid(g) == set()
    await _make(g, "new")
    await asyncio.sleep(20)
    assert _valid(g) == {"new"}


@story
async def a_guest_that_was_away_is_named_and_revokes_on_its_return(world: SharedNames) -> None:
    a, _, g = await _sites(world, "abg")
    await _make(g, "stolen")
    world.fleet.cut("g")
    await asyncio.sleep(20)
    assert await _revoke_all(a) == ("g",)
    await _make(g, "made-apart")
    world.fleet.heal()
    await asyncio.sleep(30)
    assert _valid(g) == set()


@story
async def a_guests_earlier_tokens_end_only_by_a_revocation_after_its_join(world: SharedNames) -> None:
    a, g = await _sites(world, "ag")
    await world.fleet.remove("g", by="a")
    await asyncio.sleep(10)
    await _make(g, "own")
    assert await _revoke_all(a) == ()
    await asyncio.sleep(10)
    await world.fleet.join(g, await world.fleet.invite("a", "g", guest=True))
    await asyncio.sleep(20)
    assert _valid(g) == {"own"}
    assert await _revoke_all(a) == ()
    assert _valid(g) == set()


@story
async def a_site_that_returns_as_a_guest_ends_the_fleets_revoked_tokens(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    await _make(a, "stolen")
    await world.fleet.remove("b", by="a")
    await asyncio.sleep(10)
    await _make(b, "own")
    await _revoke_all(a)
    await asyncio.sleep(10)
    assert _valid(b) == {"own", "stolen"}
    await world.fleet.join(b, await world.fleet.invite("a", "b", guest=True))
    await asyncio.sleep(20)
    assert _valid(b) == {"own"}


@story
async def a_guest_does_not_say_that_the_fleet_will_hear_of_its_settings(world: SharedNames) -> None:
    _, g = await _sites(world, "ag")
    assert not (await _make(g, "own")).unheard
    assert not (await g.call(lambda api: teams.set_team(api, "ads", TeamBody(1), None))).unheard


@story
async def a_guests_newest_tag_is_the_newest_that_admits_it(world: SharedNames) -> None:
    a, b, g = await _sites(world, "abg")
    assert await _newest(g, "m") == "m:1"
    await _save(world, b, "m:2")
    for hidden in ("m:3", "secret:1"):
        body = VersionBody((world._upload("x", b"x"),), warm=0)
        await a.call(lambda api, name=hidden, body=body: versions.save_version(api, name, body, None))
    assert [await _newest(g, model) for model in ("m", "secret", "none")] == ["m:2", None, None]
    assert await _newest(b, "m") == "m:3"
    await a.call(lambda api: versions.retire_version(api, "m:2", versions.ForceQuery(), None))
    assert await _newest(g, "m") == "m:1"


@story
async def a_site_that_is_cut_off_gives_no_old_tag_as_the_newest(world: SharedNames) -> None:
    a, _, c, g = await _sites(world, "abcg")
    assert await _newest(c, "m") == await _newest(g, "m") == "m:1"
    for away in "cg":
        world.fleet.cut(away)
    await asyncio.sleep(20)
    await _save(world, a, "m:2")
    assert await _newest(a, "m") == "m:2"
    assert all([await _cause_of(_newest(each, "m")) for each in (c, g)])
