"""Short stories of simulated sites that lose their catalogs, or their place in the fleet."""

import asyncio
from collections.abc import Awaitable
from random import Random
from unittest.mock import patch

import pytest

from tests.support.simulation import fleet_stories
from tests.support.simulation.asking_stories import _ask, _delay, _read, _save, _sites, _states, _stop
from tests.support.simulation.disasters import Bystander
from tests.support.simulation.fleet_stories import Story, _cause_of, _lose_everything, _view
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.names import SharedNames
from tests.support.simulation.nodes import Machine
from weightline.controller.api import deployments, starts, stops, tokens
from weightline.controller.api.paging import PageQuery
from weightline.etcd import lasting
from weightline.etcd.lasting import Lasting
from weightline.origin import layout
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.joining import DAY_S
from weightline.records.machines import Duty
from weightline.records.reasons import Code, WeightlineError
from weightline.records.teams import TokenBody, hash_of
from weightline.records.versions import Damage
from weightline.records.views import StartsBody, StopBody
from weightline.sites import shares

STORIES: dict[str, Story] = {}


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str) -> None:
    fleet_stories.story(STORIES[name])
    fleet_stories.tell(name)


@story
async def a_key_that_every_site_has_lost_starts_nothing_twice(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    backups = {site: await site.back_up() for site in (a, b)}
    ids = await _ask(a, 4, key="once")
    assert await _states(a, ids) == ["running"] * 4
    await _stop(a, ids[:1])
    await asyncio.sleep(10)
    world.fleet.cut("a", origin=False)
    for site, backup in backups.items():
        await _lose_everything(site, backup)
    world.fleet.heal()
    again = await _ask(a, 4, key="once")
    assert again[:3] == ids[1:] and await _states(a, again) == ["running"] * 3 + ["refused"]
    assert await _ask(a, 4, key="once") == again


@story
async def a_stop_by_version_reaches_lost_starts(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    ids = await _ask(a, 1, "b")
    await asyncio.sleep(10)
    await world.fleet.remove("b", by="a")
    assert await _states(a, ids) == ["lost"]
    await a.call(lambda api: stops.stop_starts(api, StopBody(version="m:1"), None))
    await world.fleet.join(b, await world.fleet.invite("a", "b"))
    assert await _states(b, ids) == ["stopped"]


@story
async def a_removed_guest_calls_no_saved_version_unknown(world: SharedNames) -> None:
    _, g = await _sites(world, "ag")
    await world.fleet.remove("g", by="a")
    await asyncio.sleep(15)
    with pytest.raises(WeightlineError) as refusal:
        await _view(g, "m:1")
    assert refusal.value.reason.code is Code.FORBIDDEN


async def _forget_and_restore(world: SharedNames, do_agents_restart: bool) -> None:
    (a,) = await _sites(world, "a")
    await a.add_machine()
    await asyncio.sleep(10)
    backup, key = await a.back_up(), a.state.enrolments["m1"].credential
    # It does not hear that it was forgotten, and so goes on calling.
    (process := a.machines[1].process).paused = True
    await a.submit(commands.DeclareDead(("m1",)))
    await a.confirm(commands.ForgetMachines(("m1",)))
    await asyncio.sleep(5)
    world.fleet.cut("a")
    a.lose_disks(a.controllers)
    if do_agents_restart:
        await a.lose_power(1)
    else:
        process.resume()
    await asyncio.sleep(1)
    await a.restore(backup)
    await asyncio.sleep(30)
    assert a.state.deleted_deployments.awaits_facts
    assert a.state.enrolments["m1"].revoked == (key,) and list(a.state.machines) == ["m0"]


@story
async def machines_tell_old_folders_which_of_them_was_forgotten(world: SharedNames) -> None:
    await _forget_and_restore(world, do_agents_restart=False)


@story
async def a_forgotten_machine_stays_out_after_a_power_cut_too(world: SharedNames) -> None:
    await _forget_and_restore(world, do_agents_restart=True)


@story
async def a_cordon_and_a_drain_since_the_backup_keep_work_away(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    await a.add_machine()
    await asyncio.sleep(10)
    backup = await a.back_up()
    await a.add_machine()
    await asyncio.sleep(10)
    for names, duty in ((("m0", "m1"), Duty.CORDONED), (("m1",), Duty.ACTIVE), (("m2",), Duty.DRAINING)):
        await a.confirm(commands.SetDuty(names, duty))
    await _lose_everything(a, backup)
    await asyncio.sleep(10)
    duties = {name: machine.duty for name, machine in a.state.machines.items()}
    assert duties == {"m0": "cordoned", "m1": "active", "m2": "cordoned"}


@story
async def a_cordon_outlasts_a_restore_onto_empty_disks_while_the_origin_is_away(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    await asyncio.sleep(10)
    backup = await a.back_up()
    await a.confirm(commands.SetDuty(("m0",), Duty.CORDONED))
    world.fleet.cut("a")
    a.lose_disks(a.controllers)
    await asyncio.sleep(1)
    await a.restore(backup)
    await asyncio.sleep(30)
    assert await _cause_of(_ask(a, 1, anywhere=False)) == "recovering_retirements"
    world.fleet.heal()
    while a.state.deleted_deployments.awaits_facts:
        await asyncio.sleep(0.001)
    assert a.state.machines["m0"].duty is Duty.CORDONED
    await a.confirm(commands.SetDuty(("m0",), Duty.ACTIVE))
    await asyncio.sleep(30)
    assert a.state.machines["m0"].duty is Duty.ACTIVE


@story
async def so_does_that_of_a_machine_that_the_backup_lacks_and_that_reports_late(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    backup = await a.back_up()
    await a.add_machine()
    await asyncio.sleep(10)
    await a.confirm(commands.SetDuty(("m1",), Duty.CORDONED))
    (process := a.machines[1].process).paused = True
    world.fleet.cut("a")
    a.lose_disks(a.controllers)
    await asyncio.sleep(1)
    await a.restore(backup)
    await asyncio.sleep(30)
    world.fleet.heal()
    await asyncio.sleep(60)
    assert not a.state.deleted_deployments.awaits_facts and "m1" not in a.state.machines
    process.resume()
    await asyncio.sleep(30)
    assert a.state.machines["m1"].duty is Duty.CORDONED


@story
async def what_was_undone_while_a_controller_was_down_stays_so_in_its_list(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    (file,), absent = a.state.versions["m:1"].manifest.files, a.controllers[0]
    damage = (Damage(file.path, file.sha256),)
    await a.confirm(commands.SetDuty(("m0",), Duty.CORDONED))
    await a.confirm(commands.RecordDamage("m:1", (), damage))
    await asyncio.sleep(1)
    before = lasting.recall(absent.core.config)
    assert before.cordoned and before.findings["m:1"].hashes
    await a.confirm(commands.SetDuty(("m0",), Duty.ACTIVE))
    await a.confirm(commands.RecordDamage("m:1", damage, ()))
    await asyncio.sleep(1)
    a.kill()
    lasting.remember(absent.core.config, before)
    world.fleet.cut("a")
    for each in a.controllers:
        each.boot()
    await asyncio.sleep(10)
    after = lasting.recall(absent.core.config)
    assert not (after.cordoned or after.findings["m:1"].hashes)


@story
async def a_late_copy_of_a_start_that_was_refused_for_its_digest_starts_nothing(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    body = StartsBody("later:1", 1, digest=a.state.versions["m:1"].digest, key="own")

    def ask(key: str) -> Awaitable[object]:
        return a.call(lambda api: starts.create_starts(api, body, key, 0))

    assert await _cause_of(ask("call")) == "unknown_version"
    await _save(world, a, "later:1")
    assert await _cause_of(ask("call")) == "unknown_version" and not a.state.starts
    assert await _cause_of(ask("another call")) is None and a.state.starts


@story
async def a_release_that_is_known_to_be_outdated_is_not_read(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    await a.submit(commands.ChangeDeployment("d", DeploymentChanges("m:1", 1), create=True))
    await asyncio.sleep(15)
    backup = await a.back_up()
    await a.confirm(commands.ChangeDeployment("d", DeploymentChanges(gpus=0)))
    await asyncio.sleep(30)
    (process := a.machines[0].process).paused = True
    a.lose_disks(a.controllers)
    await asyncio.sleep(1)
    await a.restore(backup)
    await asyncio.sleep(5)
    with pytest.raises(WeightlineError, match="has yet to hear the release"):
        await a.call(lambda api: deployments.get_deployment(api, "d"))
    with pytest.raises(WeightlineError, match="has yet to hear the release"):
        await a.call(lambda api: deployments.list_deployments(api, PageQuery()))
    process.resume()
    await asyncio.sleep(8)
    assert (await a.call(lambda api: deployments.get_deployment(api, "d"))).gpus == 0


@story
async def the_origin_is_still_awaited_after_a_second_restore(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    backup = await a.back_up()
    await a.confirm(commands.RetireVersion("m:1"))
    world.fleet.cut("a")
    a.lose_disks(a.controllers)
    for _ in range(2):
        await asyncio.sleep(5)
        await a.restore(backup)
    await asyncio.sleep(10)
    assert await _cause_of(_ask(a, 1, anywhere=False)) == "recovering_retirements"


@story
async def the_origin_is_awaited_after_the_loss_of_most_disks_is_accepted(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    world.fleet.cut("a")
    a.lose_disks(a.controllers)
    await asyncio.sleep(1)
    await a.accept_loss()
    await asyncio.sleep(10)
    assert a.state.deleted_deployments.awaits_facts


@story
async def a_start_on_a_late_machine_that_the_backup_lacks_is_not_given_up(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    await b.submit(commands.SetDuty(("m0",), Duty.CORDONED))
    backup = await b.back_up()
    await b.add_machine()
    await asyncio.sleep(10)
    ids = await _ask(a, 1, "b")
    assert await _states(a, ids) == ["running"]
    (process := b.machines[1].process).paused = True
    await _lose_everything(b, backup)
    await asyncio.sleep(90)
    process.resume()
    assert await _states(a, ids, after_s=30) == ["running"]


@story
async def a_key_that_a_guest_and_its_asker_have_lost_starts_nothing_twice(world: SharedNames) -> None:
    a, g = await _sites(world, "ag")
    backups = {site: await site.back_up() for site in (a, g)}
    await a.submit(commands.SetDuty(("m0",), Duty.CORDONED))
    ids = await _ask(a, 1, key="once") + await _ask(a, 1, key="other")
    assert await _states(g, ids) == ["running"] * 2
    await a.confirm(commands.SetDuty(("m0",), Duty.ACTIVE))
    world.fleet.cut("g", origin=False)
    for site, backup in backups.items():
        await _lose_everything(site, backup)
    world.fleet.heal()
    await asyncio.sleep(40)
    assert await _states(a, await _ask(a, 1, key="once")) == ["refused"]
    assert [*a.state.starts, *g.state.starts] == ids
    # Its word counts for no other key, and for no request that it could not have been given.
    later = await _ask(a, 1, key="new") + await _ask(a, 1, "a", key="other")
    assert await _states(a, later) == ["running"] * 2


async def _restore_guest_from_before_its_join(
    world: SharedNames, has_origin: bool, begins_anew: bool = False
) -> None:
    async def is_accepted() -> bool:
        return bool(await guest.call(lambda api: api.principals.look_up("ci")))

    await _sites(world, "a")
    await (guest := SimulatedSite("g", world.fleet, has_origin)).open()
    await guest.call(lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("ci")), None))
    backup = await guest.back_up()
    await world.fleet.join(guest, await world.fleet.invite("a", "g", guest=True))
    await guest.insist(lambda core: tokens.revoke_token(guest.api_of(core), "ci", None))
    world.fleet.cut("a")
    guest.lose_disks(guest.controllers)
    await (guest.open() if begins_anew else asyncio.sleep(1))
    await guest.restore(backup)
    await asyncio.sleep(60)
    assert await _cause_of(is_accepted()) == "recovering_tokens"
    world.fleet.heal()
    await asyncio.sleep(40)
    assert not await is_accepted()


@story
async def a_guest_from_before_its_join_takes_no_named_token_until_it_is_reminded(world: SharedNames) -> None:
    await _restore_guest_from_before_its_join(world, has_origin=False)


@story
async def nor_does_a_guest_that_was_made_with_an_origin_of_its_own(world: SharedNames) -> None:
    await _restore_guest_from_before_its_join(world, has_origin=True)


@story
async def nor_does_one_whose_controllers_had_begun_a_new_catalog(world: SharedNames) -> None:
    await _restore_guest_from_before_its_join(world, has_origin=False, begins_anew=True)


@story
async def nor_does_one_on_folders_from_before_its_join_even_after_a_restore(world: SharedNames) -> None:
    async def is_accepted() -> bool:
        return bool(await guest.call(lambda api: api.principals.look_up("ci")))

    await _sites(world, "a")
    await (guest := SimulatedSite("g", world.fleet, has_origin=False)).open()
    await guest.call(lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("ci")), None))
    await asyncio.sleep(2)
    catalog = guest.disks.snapshot()
    lists = {path: path.read_bytes() for path in guest.folder.glob("*/lasting.json")}
    await world.fleet.join(guest, await world.fleet.invite("a", "g", guest=True))
    assert await is_accepted()
    backup = await guest.back_up()
    await guest.insist(lambda core: tokens.revoke_token(guest.api_of(core), "ci", None))
    world.fleet.cut("a")
    guest.kill()
    guest.disks.begin_with(catalog)
    for path, content in lists.items():
        path.write_bytes(content)
    for controller in guest.controllers:
        controller.boot()
    await asyncio.sleep(30)
    assert await _cause_of(is_accepted()) == "recovering_tokens"
    await guest.restore(backup)
    await asyncio.sleep(30)
    assert await _cause_of(is_accepted()) == "recovering_tokens"
    world.fleet.heal()
    await asyncio.sleep(40)
    assert not await is_accepted()


@story
async def old_copies_of_all_folders_learn_from_the_origin_what_was_revoked_since(world: SharedNames) -> None:
    async def is_accepted() -> bool:
        return bool(await a.call(lambda api: api.principals.look_up("ci")))

    (a,) = await _sites(world, "a")
    await a.call(lambda api: tokens.make_token(api, TokenBody("ci", "admin", sha256=hash_of("ci")), None))
    await world.save(a, "old:1", b"old")
    await asyncio.sleep(2)
    catalog = a.disks.snapshot()
    lists = {path: path.read_bytes() for path in a.folder.glob("*/lasting.json")}
    await a.insist(lambda core: tokens.revoke_token(a.api_of(core), "ci", None))
    await a.confirm(commands.RetireVersion("old:1"))
    world.fleet.cut("a")
    a.kill()
    a.disks.begin_with(catalog)
    for path, content in lists.items():
        path.write_bytes(content)
    for controller in a.controllers:
        controller.boot()
    await asyncio.sleep(30)
    assert await is_accepted(), "with no origin, it looks like a power cut"
    world.fleet.heal()
    await asyncio.sleep(15)
    assert not await is_accepted() and a.state.versions["old:1"].retired


@story
async def a_read_that_waits_for_another_site_shows_no_dead_server_as_well(world: SharedNames) -> None:
    a, b = await _sites(world, "ab")
    here, there = await _ask(a, 1, "a"), await _ask(a, 1, "b")
    assert await _states(a, here + there) == ["running"] * 2
    _delay(b, shares.LOOK, 1.2)
    await a.lose_power(12)
    reads = []
    for _ in range(200):
        reads.append(asyncio.create_task(_read(a, here + there)))
        await asyncio.sleep(0.05)
    pages = [each for each in await asyncio.gather(*reads, return_exceptions=True) if isinstance(each, list)]
    assert len(pages) > 50
    assert all(page[0].reason for page in pages)


async def _add_machine(site: SimulatedSite, name: str) -> Machine:
    """With a credential as long as a real one, since only those are packed."""
    await site.submit(commands.EnrolMachine(name, key := name.encode().hex().ljust(32, "0")))
    site.machines.append(Machine(name, Random(name), Bystander(), site.members, key))
    await asyncio.sleep(10)
    return site.machines[-1]


async def _forget(site: SimulatedSite, machine: Machine) -> None:
    machine.process.paused = True
    await site.submit(commands.DeclareDead((machine.name,)))
    await site.confirm(commands.ForgetMachines((machine.name,)))


async def _set_clocks(site: SimulatedSite, days: float) -> None:
    for controller in site.controllers:
        controller.clock_error_s = days * DAY_S
    await asyncio.sleep(20)


@story
async def a_machine_whose_record_has_lapsed_stays_out_and_one_that_was_away_returns(
    world: SharedNames,
) -> None:
    (a,) = await _sites(world, "a")
    gone, away, last = [await _add_machine(a, name) for name in ("gone", "away", "last")]
    backup, away.process.paused = await a.back_up(), True
    await _forget(a, gone)
    await _set_clocks(a, 403)
    await _forget(a, last)
    await asyncio.sleep(5)
    assert "gone" not in a.state.enrolments and a.machines[0].link.revoked == {last.credential}
    # The clocks were wrong, so its certificate is still good.
    await _set_clocks(a, 0)
    gone.process.resume()
    away.process.resume()
    for _ in range(300):
        await asyncio.sleep(0.1)
        assert "gone" not in a.state.machines
    assert away.link.welcomed
    for is_cut_off in (False, True):
        a.lose_disks(a.controllers[: 1 if is_cut_off else 3])
        if is_cut_off:
            world.fleet.cut("a")
        await asyncio.sleep(1)
        await a.restore(backup)
        await asyncio.sleep(30)
        assert sorted(a.state.machines) == ["away", "m0"] and a.state.enrolments["gone"].is_forgotten


@story
async def a_new_machine_can_vouch_for_a_packed_list(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    a.machines[0].process.paused = True
    await _forget(a, a.machines[0])
    await _set_clocks(a, 401)
    gone, backup = await _add_machine(a, "gone"), await a.back_up()
    await _forget(a, gone)
    witness = await _add_machine(a, "witness")
    assert witness.link.revoked == {gone.credential} and b"packed_keys" in witness.link.proofs[0]
    world.fleet.cut("a")
    a.lose_disks(a.controllers)
    await asyncio.sleep(1)
    await a.restore(backup)
    await asyncio.sleep(30)
    assert a.state.enrolments["gone"].revoked == (gone.credential,)


@story
async def a_long_list_is_supplemented_and_a_restore_reads_it_all(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    machines = [await _add_machine(a, f"n{number}") for number in range(3)]
    backup = await a.back_up()
    for controller in a.controllers:
        controller.core.recovery.remember(Lasting(retired=frozenset(f"old:{n}" for n in range(2000))))
    await asyncio.sleep(10)
    objects = world.fleet.store.objects
    long = {key for key in objects if key.startswith(layout.CATALOGS)}
    for machine in machines:
        await _forget(a, machine)
    await a.confirm(commands.RetireVersion("m:1"))
    await asyncio.sleep(10)
    lists = {key for key in objects if key.startswith(layout.CATALOGS)}
    assert long < lists and len(lists) == 2 * len(long)
    # The origin is put back to before the supplements, and gets them again.
    for key in lists - long:
        del objects[key]
    await asyncio.sleep(15)
    a.lose_disks(a.controllers)
    await asyncio.sleep(1)
    await a.restore(backup)
    await asyncio.sleep(30)
    assert list(a.state.machines) == ["m0"] and a.state.versions["m:1"].retired


@story
async def a_machine_that_runs_for_years_keeps_few_proofs(world: SharedNames) -> None:
    (a,) = await _sites(world, "a")
    link, most = a.machines[0].link, 0
    with patch("weightline.protocol.controller_connection.MOST_PROOFS", 5):
        for number in range(120):
            await a.submit(commands.EnrolMachine(f"n{number}", f"{number:032x}"))
            await a.submit(commands.ForgetMachines((f"n{number}",)))
            await asyncio.sleep(0.3)
            most = max(most, len(link.proofs))
    assert len(link.revoked) == 120 and 5 < most <= 11 and a.machines[0].link is link
