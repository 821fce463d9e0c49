"""Single orders in which a site is away during a retirement. The judge is that of `absences.py`."""

import asyncio
import tempfile
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.simulation.absences import QUIET_S, Absences
from tests.support.simulation.clockwork import PROCESS
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.names import GUEST
from tests.support.simulation.world import play
from weightline.common.checked_json import encode
from weightline.controller.api import retention, versions
from weightline.origin import layout
from weightline.records import commands
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import Ruling
from weightline.records.starts import StartSpec

Story = Callable[[Absences], Awaitable[None]]
STORIES: dict[str, Story] = {}


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str, stories: dict[str, Story] = STORIES) -> None:
    class World(Absences):
        async def run(self) -> None:
            await self.open()
            await stories[name](self)
            self._check_catalogs()

    with tempfile.TemporaryDirectory(prefix="weightline-story-") as folder:
        play(World(0, Path(folder)), name)


async def _heal(w: Absences) -> None:
    w.fleet.heal()
    await asyncio.sleep(2 * QUIET_S)


async def _two_tags(w: Absences) -> tuple[str, str]:
    return await w.publish_one(), await w.publish_one()


@story
async def a_retirement_stands_and_acts_wherever_it_is_heard(w: Absences) -> None:
    name = await w.publish_one(guests=[GUEST])
    await w.away(w.e)
    await w.stays(name, "site e")
    await w.stays(name, "stands")
    assert any(name in each and "site e" in each for each in w.b.leader.core.proposals.notices())
    for site in (w.a, w.b, w.g):
        with pytest.raises(WeightlineError, match="has asked to retire"):
            await site.command(commands.CreateStarts("key", StartSpec(name, 0), 1))
    await w.b.lose_power(3)
    await w.away(w.d)
    await w._until(lambda: not w.is_retired(name) and "a retirement waits for all sites at once")
    await w.retire(w.c, name)
    await w.refuses(w.d, name)


@story
async def a_purge_stands_until_the_last_site_has_been_heard(w: Absences) -> None:
    await w.retire(w.b, name := await w.publish_one())
    await w.away(w.e)
    await w.stays(name, "site e")
    await w.b.lose_power(3)
    await w.away(w.a)
    await w._until(lambda: w.has_files(name) and "a purge waits for all sites at once")
    purged = await w.b.call(lambda api: versions.purge_version(api, name, versions.ForceQuery(), None))
    assert not purged.spared_for


@story
async def a_site_far_from_the_origin_retires_at_its_first_try(w: Absences) -> None:
    name = await w.publish_one()
    await w.b.call(lambda api: api.core.names.make_known([name]))
    await asyncio.sleep(QUIET_S)
    w.store.delay_s = lambda: 0.65 if PROCESS.get().site == "b" else 0.01
    await w.retire(w.b, name)


@story
async def a_client_is_told_to_retry_only_while_a_site_is_merely_slow(w: Absences) -> None:
    async def cause() -> str | None:
        with pytest.raises(WeightlineError, match="site e") as caught:
            await w.retire(w.b, name)
        return caught.value.reason.cause

    name = await w.publish_one()
    w.cut_from_stores(w.e)
    assert await cause() == "site_unreachable"
    await w.away(w.e)
    assert await cause() == "outcome_unknown"


@story
async def a_refusal_ends_a_standing_request_everywhere_and_for_good(w: Absences) -> None:
    await w.deploy(w.e, name := await w.publish_one())
    await w.away(w.e)
    await w.stays(name, "site e")
    backup = await w.b.back_up()
    await w.away(w.d)
    await w.undeploy(w.e, name)
    await w.deploy(w.c, name)
    await w.restore(w.b, backup)
    await w.away(w.c)
    await asyncio.sleep(2 * QUIET_S)
    w._check_catalogs()
    for site in (w.b, w.d):
        await w.deploy(site, name)


@story
async def a_repeat_of_a_refused_call_begins_nothing(w: Absences) -> None:
    async def code_of_the_call() -> Code:
        with pytest.raises(WeightlineError) as caught:
            await w.b.call(lambda api: versions.retire_version(api, name, versions.ForceQuery(), "key"))
        return caught.value.reason.code

    await w.deploy(w.e, name := await w.publish_one())
    await w.away(w.e)
    assert await code_of_the_call() is Code.CATALOG_UNAVAILABLE
    await _heal(w)
    await w.undeploy(w.e, name)
    assert [await code_of_the_call() for _ in range(2)] == [Code.CONFLICT] * 2
    await asyncio.sleep(2 * QUIET_S)


@story
async def a_refused_retirement_blocks_nothing_while_a_mirror_is_down(w: Absences) -> None:
    await w._add_mirror(w.a)
    await w.deploy(w.b, name := await w.publish_one())
    await w.away(w.e)
    await w.stays(name, "needs")
    w.mirror.is_away = True
    await _heal(w)
    await w.deploy(w.e, name)


@story
async def a_consent_outlasts_a_restore_from_before_it(w: Absences) -> None:
    name, backup = await w.publish_one(), await w.d.back_up()
    await w.away(w.e)
    await w.stays(name)
    await w.away(w.d, keeps_origin=True)
    w.d.lose_disks(w.d.controllers)
    await asyncio.sleep(1)
    await w.d.restore(backup)
    await w._until(lambda: not (w.d.is_whole and w.is_retired(name)) and "no retirement")
    await w.refuses(w.d, name)


@story
async def a_rules_consent_ends_once_its_asker_is_removed(w: Absences) -> None:
    name, _ = await w.publish_one(guests=[GUEST]), await w.publish_one()
    await w.away(w.e)
    await w.retain(w.b, 1)
    await w._until(lambda: not (w.c.state.consents and w.g.state.consents) and "no consent")
    w.b.kill()
    await w.fleet.remove("b", by="a")
    await asyncio.sleep(QUIET_S)
    for site in (w.c, w.g):
        await w.deploy(site, name)


@story
async def a_set_back_of_seconds_hides_no_use(w: Absences) -> None:
    name = await w.publish_one()
    await w.away(w.e, keeps_origin=True)
    for _ in range(2):  # One of these lies between any writes that come every 15 s.
        copy = dict(w.store.objects)
        await w.deploy(w.e, name)
        w.store.objects = copy
        await w.stays(name)
        name = await w.publish_one()
    await _heal(w)


@story
async def a_retirement_counts_from_the_first_moment_after_a_set_back(w: Absences) -> None:
    name = await w.publish_one()
    await w.away(w.e, keeps_origin=True)
    copy = dict(w.store.objects)
    with suppress(WeightlineError):
        await w.retire(w.b, name)
    w.store.objects = copy
    await w.deploy(w.e, name)
    await _heal(w)


@story
async def a_guest_keeps_what_it_needs_until_it_is_overruled(w: Absences) -> None:
    await w.deploy(w.g, name := await w.publish_one(guests=[GUEST]))
    await w.stays(name, "in site g")
    await w.away(w.g)
    await w.stays(name, "site g")
    await w.remove(w.b, await w.publish_one())
    w.needed.clear()
    for call in (versions.retire_version, versions.purge_version):
        await w.b.call(lambda api, call=call: call(api, name, versions.ForceQuery(True), None))
        w.unrefused[call.__name__, name] += 1
    assert not w.has_files(name)


@story
async def a_guest_under_a_removed_name_changes_nothing(w: Absences) -> None:
    name = await w.publish_one()
    w.cut_from_stores(w.e)
    await w.deploy(w.e, name)
    await w.away(w.e)
    await w.fleet.remove("a", by="b")
    w.a.kill()
    del w.fleet.sites["a"]
    await w.fleet.add("a", guest=True, machines=0)
    await asyncio.sleep(QUIET_S)
    await w.stays(name)


async def _leave(w: Absences, site: SimulatedSite) -> None:
    await w.away(site, keeps_origin=True)
    await w.fleet.remove(site.name, by=site.name)
    w.removed.add(site.name)
    await asyncio.sleep(QUIET_S)


@story
async def a_site_that_has_left_behind_a_cut_keeps_its_files(w: Absences) -> None:
    name = await w.publish_one()
    await _leave(w, w.e)
    await w.deploy(w.e, name)
    await w.stays(name)
    await _heal(w)
    await w.stays(name)
    assert w.is_retired(name)


@story
async def a_site_that_has_left_after_its_consent_keeps_its_files(w: Absences) -> None:
    old, _ = await _two_tags(w)
    await w.away(w.d)
    await w.retain(w.b, 1)
    await asyncio.sleep(QUIET_S)
    w.fleet.cut("e", origin=False)
    await w.fleet.remove("e", by="e")
    w.removed.add("e")
    await asyncio.sleep(QUIET_S)
    await w.deploy(w.e, old)
    await w.away(w.e, keeps_origin=True)
    await w._until(lambda: not w.is_retired(old) and "no retirement")
    await asyncio.sleep(QUIET_S)


@story
async def a_site_that_an_absent_one_lets_in_is_bound_by_its_consent(w: Absences) -> None:
    name = await w.publish_one()
    await w.away(w.d)
    await w.stays(name)
    await w.away(w.e, keeps_origin=True)
    w.network.severed_sites |= {way for site in "abcdg" for way in ((site, "f"), ("f", site))}
    await w.refuses(await w.fleet.add("f", machines=0, invited_by="e"), name)


@story
async def a_site_that_an_absent_one_has_let_in_is_asked(w: Absences) -> None:
    name = await w.publish_one()
    await w.away(w.e, keeps_origin=True)
    await w.stays(name)
    w.network.severed_sites |= {way for site in "abcdg" for way in ((site, "f"), ("f", site))}
    await w.deploy(await w.fleet.add("f", machines=0, invited_by="e"), name)
    await w.away(w.fleet.sites["f"])
    await asyncio.sleep(QUIET_S)
    w._check_catalogs()
    await _heal(w)


@story
async def a_rule_spares_what_a_waiting_pod_names_in_an_absent_site(w: Absences) -> None:
    old, _ = await _two_tags(w)
    await w.name_in_a_pod(w.e, old)
    await w.away(w.e)
    await w.retain(w.b, 1)
    await asyncio.sleep(2 * QUIET_S)
    w._check_catalogs()
    await _heal(w)
    await w.deploy(w.c, old)


@story
async def a_rule_takes_a_backlog_although_some_site_is_always_away(w: Absences) -> None:
    """Its site is far from the stores."""
    names = [await w.publish_one(guests=[GUEST]) for _ in range(150)]
    await w.deploy(w.d, names[0])
    await w.deploy(w.g, names[1])
    w.store.delay_s = lambda: 0.2
    await w.away(w.e)
    await w.retain(w.b, 2)
    await asyncio.sleep(3 * QUIET_S)
    view = await w.b.call(lambda api: retention.apply_retention(api, "m"))
    assert "site e" in view.problem and "site d" in view.spared[names[0]] and all(map(w.has_files, names))
    await w.away(w.a)
    await w._until(lambda: sum(map(w.has_files, names)) > 4 and "a rule waits for all sites at once")
    assert list(filter(w.has_files, names)) == [*names[:2], *names[-2:]]


@story
async def a_tag_that_a_rule_waits_for_can_be_taken_up_again(w: Absences) -> None:
    """As when the deployment of a site that has failed is moved to another."""
    old, _ = await _two_tags(w)
    await w.deploy(w.e, old)
    await w.away(w.e)
    await w.retain(w.b, 1)
    await w._until(lambda: not w.c.state.consents_by_version and "no consent")
    await w.deploy(w.c, old)
    await asyncio.sleep(QUIET_S)
    assert not any(site.state.consents_by_version for site in w.fleet.sites.values())


@story
async def a_rule_asks_nobody_to_give_up_what_an_absent_site_was_using(w: Absences) -> None:
    old, _ = await _two_tags(w)
    await w.deploy(w.e, old)
    await w.c.call(lambda api: api.core.names.make_known([old]))
    await w.retain(w.b, 1)
    await asyncio.sleep(QUIET_S)
    await w.away(w.e)
    await w.away(w.c)
    await w.deploy(w.c, old)


@story
async def a_rule_goes_on_while_the_site_that_set_it_is_away(w: Absences) -> None:
    await w.deploy(w.e, used := await w.publish_one())
    await w.retain(w.e, 1)
    await w.away(w.e)
    old, new = await _two_tags(w)
    await asyncio.sleep(QUIET_S)
    await w.away(w.d)
    await w._until(lambda: w.has_files(old) and "a rule waits for all sites at once")
    assert w.has_files(used) and w.has_files(new)


@story
async def a_rule_goes_on_after_a_join_although_some_site_is_always_away(w: Absences) -> None:
    await _two_tags(w)
    await w.deploy(w.c, "m:0")
    await w.retain(w.b, 1)
    await w.away(w.e)
    await w.fleet.add("f", machines=0)
    await asyncio.sleep(QUIET_S)
    await w.away(w.d)
    old, _ = await _two_tags(w)
    await asyncio.sleep(QUIET_S)
    await w.away(w.e)
    await w._until(lambda: w.has_files(old) and "a rule waits for all sites at once")


async def _changed_apart(w: Absences, change: Callable[[str], Awaitable[object]]) -> None:
    """The saver applies the rule. `change` is given the newest tag."""
    await w.retain(w.a, 1)
    await w.deploy(w.a, old := await w.publish_one())
    new = await w.publish_one()
    await w.away(w.e, keeps_origin=True)
    await change(new)
    await w.undeploy(w.a, old)
    await asyncio.sleep(QUIET_S)
    await _heal(w)
    assert w.has_files(old), "a rule takes too much"
    await w.deploy(w.c, old)


@story
async def a_rule_that_an_absent_site_has_withdrawn_takes_nothing(w: Absences) -> None:
    await _changed_apart(w, lambda _: w.e.call(lambda api: retention.delete_retention(api, "m", None)))


@story
async def a_tag_that_an_absent_site_has_retired_displaces_none(w: Absences) -> None:
    force = versions.ForceQuery(True)
    await _changed_apart(w, lambda new: w.e.call(lambda api: versions.retire_version(api, new, force, None)))


@story
async def a_rule_that_a_site_has_withdrawn_since_its_consent_takes_nothing(w: Absences) -> None:
    old, _ = await _two_tags(w)
    await w.away(w.d)
    await w.retain(w.a, 1)
    await asyncio.sleep(QUIET_S)
    w.fleet.cut("e", origin=False)
    await asyncio.sleep(QUIET_S)
    await w.e.call(lambda api: retention.delete_retention(api, "m", None))
    await w.away(w.e, keeps_origin=True)
    await asyncio.sleep(2 * QUIET_S)
    await w.deploy(w.c, old)


@story
async def a_tag_that_a_site_has_retired_since_its_consent_displaces_none(w: Absences) -> None:
    old, new = await _two_tags(w)
    await w.away(w.d)
    await w.retain(w.a, 1)
    await asyncio.sleep(QUIET_S)
    w.fleet.cut("e", origin=False)
    await asyncio.sleep(QUIET_S)
    await w.e.call(lambda api: versions.retire_version(api, new, versions.ForceQuery(True), None))
    await w.away(w.e, keeps_origin=True)
    await asyncio.sleep(2 * QUIET_S)
    await w.deploy(w.c, old)


@story
async def an_askers_old_disk_revives_no_consent_that_was_given_back(w: Absences) -> None:
    old, _ = await _two_tags(w)
    await w.away(w.d)
    await w.retain(w.a, 1)
    await asyncio.sleep(QUIET_S)
    catalog = w.a.disks.snapshot()
    lists = {path: path.read_bytes() for path in w.a.folder.glob("*/lasting.json")}
    for site in "bc":  # Or they would hear that the proposal has ended, and say so.
        w.fleet.cut(site)
    await w.deploy(w.e, old)
    await asyncio.sleep(QUIET_S)
    w.a.kill()
    await w.away(w.e, keeps_origin=True)
    w.a.disks.begin_with(catalog)
    for path, content in lists.items():
        path.write_bytes(content)
    for controller in w.a.controllers:
        controller.boot()
    await asyncio.sleep(4 * QUIET_S)
    assert w.has_files(old), "a rule takes what a site serves"


@story
async def a_rule_spares_what_an_absent_site_has_used_lately(w: Absences) -> None:
    used, unused = await _two_tags(w)
    await w.publish_one()
    await w.e.add_machine()
    await asyncio.sleep(90)
    await w.e.command(commands.CreateStarts("key", StartSpec(used, 0), 1))
    await w.e.command(commands.StopStarts(version=used))
    await w.away(w.e)
    await w.retain(w.a, 1, used_within_s=80)
    await asyncio.sleep(QUIET_S)
    await _heal(w)
    assert w.has_files(used) and not w.has_files(unused)


@story
async def a_drill_is_free_of_its_sites_consents_and_an_heir_is_not(w: Absences) -> None:
    name = await w.publish_one()
    await w.away(w.d)
    await w.stays(name)
    backup = await w.e.back_up()
    await (drill := SimulatedSite("drill", w.fleet)).open()
    await drill.restore(backup, drill=True)
    await asyncio.sleep(QUIET_S)
    await w.deploy(drill, name)
    w.needed.clear()
    w.e.kill()
    await (heir := SimulatedSite("heir", w.fleet)).open()
    await heir.restore(backup, take_over=True)
    await w.refuses(heir, name)


@story
async def a_ruling_that_only_a_present_sites_list_still_has_is_heard(w: Absences) -> None:
    """As when all of that site's disks were put back."""
    name, facts = await w.publish_one(), w.d.leader.core.recovery.facts
    lost = replace(facts, rulings={name: Ruling(name, binding=True)})
    w.store.objects[f"{layout.CATALOGS}/{facts.cluster}/earlier/{layout.new_id()}.json"] = encode(lost)
    await w.d.lose_power(1)
    await asyncio.sleep(2 * QUIET_S)
    leader = w.e.leader
    assert w.fleet.is_linked("e", "abcd") and name not in w.d.state.rulings
    heard = await leader.process.spawn(leader.core.names.hearsay.ruled_elsewhere(4))
    assert [each.name for each in heard] == [name]


@story
async def a_restore_imports_again_what_an_adopted_deployment_serves(w: Absences) -> None:
    await w.e.add_machine()
    await asyncio.sleep(QUIET_S)
    name, backup = await w.publish_one(), await w.e.back_up()
    w.cut_from_stores(w.e)
    await w.scale(w.e, name)
    await asyncio.sleep(10)
    assert w.e.state.starts
    w.e.lose_disks(w.e.controllers)
    await asyncio.sleep(1)
    await w.e.restore(backup)
    await asyncio.sleep(12)
    w.fleet.heal()
    await asyncio.sleep(40)
    assert w.e.state.deployments and name in w.e.state.versions
    await w.stays(name, "in site e")


@story
async def a_site_that_is_cut_off_uses_what_it_knows_and_writes_to_no_store(w: Absences) -> None:
    name = await w.publish_one()
    await w.e.call(lambda api: api.core.names.make_known([name]))
    await w.away(w.e)
    began = w.now()
    await w.deploy(w.e, name)
    assert w.now() - began < 0.7
    await _heal(w)
    before = set(w.store.objects)
    await asyncio.sleep(60)
    assert set(w.store.objects) == before, "idle sites write to the origin"
