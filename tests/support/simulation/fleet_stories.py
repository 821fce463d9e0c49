"""Short stories of simulated sites, each with one order of faults that chance would seldom find."""

import asyncio
import tempfile
from collections.abc import Awaitable, Callable
from pathlib import Path
from types import SimpleNamespace

from tests.support.simulation.clusters import simulate_surroundings
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.names import SharedNames
from tests.support.simulation.world import play
from weightline.controller.api import access, teams, tokens
from weightline.controller.api import versions as calls
from weightline.controller.api.context import Api
from weightline.controller.api.sites import join_sites
from weightline.controller.api.viewer import Viewer
from weightline.controller.lasting_lists import KEEP
from weightline.controller.pass_holders import give_pass, review_holders
from weightline.origin import layout
from weightline.origin.passes import holder_of, suspension_key
from weightline.records import commands
from weightline.records.reasons import WeightlineError
from weightline.records.site_views import JoinBody
from weightline.records.teams import NamedToken, TeamBody, TokenBody, hash_of
from weightline.records.views import VersionBody, VersionView

Story = Callable[[SharedNames], Awaitable[None]]
STORIES: dict[str, Story] = {}


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str) -> None:
    class World(SharedNames):
        async def run(self) -> None:
            simulate_surroundings(self.rng)
            self.now = asyncio.get_running_loop().time
            await STORIES[name](self)

    with tempfile.TemporaryDirectory(prefix="weightline-story-") as folder:
        play(World(0, Path(folder)), name)


async def _sites(world: SharedNames, names: str) -> list[SimulatedSite]:
    sites = [await world.fleet.add(name, guest=name == "g", machines=0) for name in names]
    await asyncio.sleep(5)
    return sites


async def _cause_of(call: Awaitable[object]) -> str | None:
    try:
        await call
    except WeightlineError as error:
        return error.reason.cause or error.reason.code.value
    return None


async def _view(site: SimulatedSite, name: str) -> VersionView:
    return await site.call(
        lambda api: calls.get_version(api, name, calls.LatestQuery(), SimpleNamespace(headers={}))
    )


async def _lose_everything(site: SimulatedSite, backup: bytes) -> None:
    site.lose_disks(site.controllers)
    await asyncio.sleep(1)
    await site.restore(backup)
    await asyncio.sleep(10)
    assert site.is_whole


@story
async def what_a_removed_site_withdraws_stays_its_own(world: SharedNames) -> None:
    a, b, c = await _sites(world, "abc")
    await world.save(a, "m:1", b"the fleet's")
    await _view(c, "m:1")
    await world.fleet.remove("c", by="a")
    await asyncio.sleep(5)
    await world.save(c, "own:1", b"its own")
    await c.call(lambda api: calls.retire_version(api, "own:1", calls.ForceQuery(), None))
    await c.call(lambda api: calls.retire_version(api, "m:1", calls.ForceQuery(), None))
    await c.call(lambda api: calls.purge_version(api, "m:1", calls.ForceQuery(), None))
    await world.fleet.join(c, await world.fleet.invite("a", "c"))
    await asyncio.sleep(10)
    world.fleet.cut("a")
    world.store.is_away = True
    fleets, own = await _view(b, "m:1"), await _view(b, "own:1")
    assert (fleets.retired, fleets.purged, own.retired) == (False, False, True)


@story
async def a_nameless_guest_takes_no_name_that_a_claim_admits(world: SharedNames) -> None:
    _, b = await _sites(world, "ab")
    body = VersionBody((world._upload("x", b"x"),), warm=0, allow_guest=("partner",))
    await b.call(lambda api: calls.save_version(api, "m:1", body, None))
    await world.fleet.remove("b", by="a")
    await (guest := SimulatedSite("partner", world.fleet)).open()
    token = str(await world.fleet.invite("a", "", guest=True))
    joining = guest.call(lambda api: join_sites(api, JoinBody(token=token, name="partner")))
    assert await _cause_of(joining) == "invitation_differs"
    await guest.call(lambda api: join_sites(api, JoinBody(token=token, name="another")))


@story
async def a_revocation_is_acknowledged_only_once_it_would_last(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    await a.call(lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("ci")), None))
    backup, world.store.is_away = await a.back_up(), True
    assert await _cause_of(a.call(lambda api: tokens.revoke_token(api, "ci", None))) == "not_yet_lasting"
    assert not await a.call(lambda api: api.principals.look_up("ci"))
    world.store.is_away = False
    await a.insist(lambda core: tokens.revoke_token(a.api_of(core), "ci", None))
    await _lose_everything(a, backup)
    assert not await a.call(lambda api: api.principals.look_up("ci"))


@story
async def a_restarted_controller_knows_a_token_with_any_secret(world: SharedNames) -> None:
    async def identify(api: Api) -> str:
        api.principals._file = SimpleNamespace(role_of=lambda _: None)
        request = SimpleNamespace(headers={"Authorization": "Bearer home-made"}, protocol=None)
        return (await api.principals.identify(request)).name

    (a,) = await _sites(world, "a")
    body = TokenBody("ci", "admin", sha256=hash_of("home-made"))
    await a.call(lambda api: tokens.make_token(api, body, None))
    await a.lose_power(1)
    assert await _cause_of(a.call(identify)) != "unauthorized"


@story
async def a_guests_restore_repeats_what_it_has_forgotten(world: SharedNames) -> None:
    _, guest = await _sites(world, "ag")
    await guest.submit(commands.EnrolMachine("m0", "key"))
    backup = await guest.back_up()
    await guest.confirm(commands.ForgetMachines(("m0",)))
    await _lose_everything(guest, backup)
    assert guest.state.enrolments["m0"].revoked == ("key",)


@story
async def a_restored_guest_takes_no_named_token_until_a_trusted_site_answers(world: SharedNames) -> None:
    _, guest = await _sites(world, "ag")
    await guest.call(lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("ci")), None))
    backup = await guest.back_up()
    await guest.insist(lambda core: tokens.revoke_token(guest.api_of(core), "ci", None))
    world.fleet.cut("a")
    guest.lose_disks(guest.controllers)
    await asyncio.sleep(1)
    await guest.restore(backup)
    assert await _cause_of(guest.call(lambda api: api.principals.look_up("ci"))) == "recovering_tokens"
    world.fleet.heal()
    await asyncio.sleep(30)
    assert not await guest.call(lambda api: api.principals.look_up("ci"))


@story
async def a_guest_that_is_restored_from_before_its_join_is_reminded_of_it(world: SharedNames) -> None:
    await _sites(world, "a")
    await (guest := SimulatedSite("g", world.fleet)).open()
    await guest.submit(commands.EnrolMachine("m0", "key"))
    backup = await guest.back_up()
    await world.fleet.join(guest, await world.fleet.invite("a", "g", guest=True))
    await guest.confirm(commands.ForgetMachines(("m0",)))
    await _lose_everything(guest, backup)
    await asyncio.sleep(20)
    assert world.fleet.is_linked("g", "a") and guest.state.enrolments["m0"].revoked == ("key",)


@story
async def a_site_that_is_out_of_reach_can_be_invited_again_but_no_other_in_its_name(
    world: SharedNames,
) -> None:
    _, guest = await _sites(world, "ag")
    assert await _cause_of(world.fleet.invite("a", "g", guest=True)) == "name_in_use"
    world.fleet.cut("g")
    await asyncio.sleep(15)
    token = await world.fleet.invite("a", "g", guest=True)
    world.fleet.heal()
    await (other := SimulatedSite("g", world.fleet)).open()
    assert await _cause_of(world.fleet.join(other, token)) == "name_in_use"
    await world.fleet.join(guest, token)


@story
async def a_drill_has_the_fleets_versions_and_ends_the_tokens_that_it_revokes(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    await a.call(lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("ci")), None))
    await world.save(b, "m:1", b"saved elsewhere")
    await (drill := SimulatedSite("drill", world.fleet)).open()
    await asyncio.sleep(5)
    writers = set()
    world.store._on_write = lambda process, _: writers.add(process.site)
    await drill.restore(await a.back_up(), drill=True)
    assert [*drill.state.versions] == ["m:1"] and await drill.call(lambda api: api.principals.look_up("ci"))
    await a.insist(lambda core: tokens.revoke_token(a.api_of(core), "ci", None))
    await asyncio.sleep(20)
    assert not await drill.call(lambda api: api.principals.look_up("ci")) and "drill" not in writers


@story
async def an_heirs_restore_takes_on_nothing_that_its_predecessor_did_later(world: SharedNames) -> None:
    old, heir = (SimulatedSite(name, world.fleet) for name in ("old", "heir"))

    async def save(cluster: SimulatedSite, name: str) -> None:
        body = VersionBody((world._upload("x", name.encode()),), warm=0)
        await cluster.call(lambda api: calls.save_version(api, name, body, None))

    await old.open()
    first = await old.back_up()
    await save(old, "inherited:1")
    await heir.open()
    await asyncio.sleep(5)
    await heir.restore(first, take_over=True)
    await asyncio.sleep(15)
    second = await heir.back_up()
    for cluster, name in ((heir, "both:1"), (old, "both:1"), (old, "later:1")):
        await save(cluster, name)
    await old.confirm(commands.RetireVersion("both:1"))
    await old.call(lambda api: teams.set_team(api, "search", TeamBody(), None))
    for backup in (second, first):
        await heir.restore(backup, take_over=backup is first)
        await asyncio.sleep(10)
        assert {name: each.retired for name, each in heir.state.versions.items()} == {
            "inherited:1": False,
            "both:1": False,
        }
        assert not heir.state.teams


@story
async def a_version_that_is_published_again_outlasts_the_loss_of_its_records(world: SharedNames) -> None:
    (a,), objects = await _sites(world, "a"), world.store.objects
    backup = await a.back_up()
    await world.save(a, "m:1", b"weights")
    for key in [key for key in objects if key.startswith((layout.VERSIONS, layout.SPARES))]:
        del objects[key]
    await world.save(a, "m:1", b"weights")
    await _lose_everything(a, backup)
    assert [*a.state.versions] == ["m:1"]


@story
async def a_removed_site_revokes_only_its_own_passes(world: SharedNames) -> None:
    async def holder_at(api: Api) -> str:
        api.core.origin_tokens.pass_for = lambda holder, *_: holder
        return await give_pass(api.core, hash_of("ci"), None)

    a, b = await _sites(world, "ab")
    await a.call(lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("ci")), None))
    await world.fleet.remove("b", by="a")
    await asyncio.sleep(5)
    fleets, own = await a.call(holder_at), await b.call(holder_at)
    await b.insist(lambda core: tokens.revoke_token(b.api_of(core), "ci", None))
    await asyncio.sleep(1)
    revoked = b.leader.core.origin_tokens._revoked
    assert own in revoked and fleets not in revoked


@story
async def an_origin_that_is_away_is_not_blamed_on_the_catalog(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    await world.save(a, "m:1", b"weights")
    world.store.is_away = True
    retiring = a.call(lambda api: calls.retire_version(api, "m:1", calls.ForceQuery(), None))
    (error,) = await asyncio.gather(retiring, return_exceptions=True)
    assert (error.reason.code, error.reason.cause) == ("origin_unavailable", "not_yet_lasting")


@story
async def a_version_brings_its_team_to_a_site_that_is_cut_off(world: SharedNames) -> None:
    async def read_as_ads(api: Api) -> None:
        route = SimpleNamespace(takes=(), path="/v1/versions/", method="GET", role="read")
        await access.confine(api, route, Viewer("ads", api.state.teams), {"version": "search/m:1"})

    a, b = await _sites(world, "ab")
    world.fleet.cut("b", origin=False)
    assert (await a.call(lambda api: teams.set_team(api, "search", TeamBody(), None))).unheard == ("b",)
    await world.save(a, "search/m:1", b"secret")
    assert await _cause_of(b.call(read_as_ads)) == "not_its_own"


@story
async def a_restore_outlasts_the_loss_of_either_record_of_a_version(world: SharedNames) -> None:
    (a,), objects = await _sites(world, "a"), world.store.objects
    backup, names = await a.back_up(), ["gone:1", "rotten:1", "spare:1"]
    for name in names:
        await world.save(a, name, name.encode())
    gone, rotten, spare = map(layout.version_key, names)
    del objects[gone], objects[layout.spare_key(spare)]
    objects[rotten] = objects[rotten].replace(b'"x"', b'"y"')
    await _lose_everything(a, backup)
    assert sorted(a.state.versions) == names
    world._check_catalogs()


@story
async def a_claim_that_no_majority_has_recorded_is_shown_to_nobody(world: SharedNames) -> None:
    a, b, _ = await _sites(world, "abc")
    backup, claim = dict(world.store.objects), a.leader.core.origin.claim

    async def claim_and_lose_touch(wanted: layout.Claim) -> layout.Claim:
        world.fleet.cut("a", origin=False)
        return await claim(wanted)

    for controller in a.controllers:
        controller.core.origin.claim = claim_and_lose_touch
    assert await _cause_of(world.save(a, "m:1", b"first")) == "no_majority"
    assert await _cause_of(_view(a, "m:1")) == "import_failed"
    await _lose_everything(a, await a.back_up())
    assert await _cause_of(_view(a, "m:1")) == "import_failed"
    world.store.objects = backup
    await world.save(b, "m:1", b"other")
    world.fleet.heal()
    await asyncio.sleep(10)
    await world.show(a, "m:1")
    assert not a.state.taken["m:1"].is_contested


@story
async def a_name_that_clusters_saved_differently_before_they_joined_starts_nowhere(
    world: SharedNames,
) -> None:
    a, b = sites = await _sites(world, "ab")
    await a.add_machine()
    await world.fleet.remove("b", by="a")
    await asyncio.sleep(5)
    backup, world.names = dict(world.store.objects), ["m:1"]
    await world.save(a, "m:1", b"first")
    await world.start(a, "m:1")
    world.store.objects = backup
    del world.stories["m:1"]
    await world.save(b, "m:1", b"other")
    await world.fleet.join(b, await world.fleet.invite("a", "b"))
    await asyncio.sleep(10)
    for site in sites:
        assert "m:1" in str(site.leader.core._hearsay.notices())
        for call in (world.start, world.scale):
            assert await _cause_of(call(site, "m:1")) == "version_conflict"
    assert [start.state for start in a.state.starts.values()] == ["running"]
    await world.retire(a, "m:1", forcing=0)
    await world._until(lambda: [each for site in sites for each in site.leader.core._hearsay.notices()])


@story
async def an_origin_that_is_set_back_learns_the_revocations_again(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    await a.call(lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("ci")), None))
    backup, objects = await a.back_up(), dict(world.store.objects)
    await a.call(lambda api: tokens.revoke_token(api, "ci", None))
    await asyncio.sleep(5)
    world.store.objects = objects
    await asyncio.sleep(10)
    await _lose_everything(a, backup)
    assert not await a.call(lambda api: api.principals.look_up("ci"))


@story
async def a_retired_name_that_only_the_controllers_remember_is_not_saved_again(world: SharedNames) -> None:
    await (alone := SimulatedSite("alone", world.fleet)).open()
    backup, objects = await alone.back_up(), dict(world.store.objects)
    await world.save(alone, "m:1", b"first")
    await alone.call(lambda api: calls.retire_version(api, "m:1", calls.ForceQuery(), None))
    world.store.objects = objects
    await alone.restore(backup)
    await asyncio.sleep(5)
    assert await _cause_of(world.save(alone, "m:1", b"other")) == "version_retired"


@story
async def what_a_guest_revoked_spares_the_fleets_token_once_it_is_trusted(world: SharedNames) -> None:
    a, guest = await _sites(world, "ag")
    await guest.call(
        lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("own")), None)
    )
    await guest.call(lambda api: tokens.revoke_token(api, "ci", None))
    await guest.call(lambda api: tokens.revoke_all_tokens(api, None))
    await a.call(lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("ci")), None))
    await world.fleet.remove("g", by="a")
    await asyncio.sleep(5)
    await world.fleet.join(guest, await world.fleet.invite("a", "g"))
    await asyncio.sleep(10)
    for site in (a, guest):
        assert [site.state.tokens[hash_of(each)].revoked for each in ("own", "ci")] == [True, False]


@story
async def a_restore_suspends_no_pass_of_a_token_that_another_site_has(world: SharedNames) -> None:
    async def give_passes(api: Api) -> None:
        api.core.origin_tokens.pass_for = lambda *_: "sealed"
        for secret in keys:
            await give_pass(api.core, hash_of(secret), None)

    async def suspended(api: Api) -> list[str]:
        api.core.tokens = SimpleNamespace(admin_tokens=tuple)
        await review_holders(api.core)
        return [secret for secret, key in keys.items() if key in world.store.objects]

    keys = {secret: suspension_key(holder_of(hash_of(secret))) for secret in ("ci", "once in the file")}
    a, b = await _sites(world, "ab")
    backup = await b.back_up()
    await a.call(lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("ci")), None))
    await b.call(give_passes)
    world.fleet.cut("b", origin=False)
    await _lose_everything(b, backup)
    assert not b.state.tokens and await b.call(suspended) == ["once in the file"]
    world.store.objects[keys["ci"]] = b""
    world.fleet.heal()
    await asyncio.sleep(30)
    assert await b.call(suspended) == ["once in the file"]


@story
async def a_guest_forgets_before_any_trusted_site_can_keep_its_list(world: SharedNames) -> None:
    a, guest = await _sites(world, "ag")
    await guest.submit(commands.EnrolMachine("m0", "key"))
    backup, tables = (
        await guest.back_up(),
        [each.core.sites.serve.__self__._handlers for each in a.controllers],
    )
    handlers = [table.pop(KEEP.name) for table in tables]
    await guest.submit(commands.ForgetMachines(("m0",)))
    assert await _cause_of(guest.leader.core.recovery.secure()) == "not_yet_lasting"
    for table, handler in zip(tables, handlers, strict=True):
        table[KEEP.name] = handler
    await asyncio.sleep(10)
    await _lose_everything(guest, backup)
    assert guest.state.enrolments["m0"].revoked == ("key",)


@story
async def no_site_gives_other_bytes_to_a_name_that_a_restored_one_remembers(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    backup, objects = await a.back_up(), dict(world.store.objects)
    world.fleet.cut("b")
    await asyncio.sleep(10)
    await world.save(a, "m:1", b"first")
    world.store.objects = objects
    await a.restore(backup)
    await asyncio.sleep(5)
    world.fleet.heal()
    await asyncio.sleep(30)
    assert "m:1" not in a.state.taken
    assert await _cause_of(world.save(b, "m:1", b"other")) == "version_conflict"
    await world.save(b, "m:1", b"first")


@story
async def a_joiners_revocation_spares_a_token_from_before_the_upgrade(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    await a.submit(commands.MakeToken(NamedToken(hash_of("ci"), "ci", "admin"), None))
    backup = await a.back_up()
    await (b := SimulatedSite("b", world.fleet)).open()
    await asyncio.sleep(10)
    await b.call(lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("own")), None))
    await b.call(lambda api: tokens.revoke_token(api, "ci", None))
    await world.fleet.join(b, await world.fleet.invite("a", "b"))
    await asyncio.sleep(10)
    await _lose_everything(a, backup)
    for site in (a, b):
        assert [site.state.tokens[hash_of(each)].revoked for each in ("own", "ci")] == [True, False]
