"""Single orders in which a site is away during a retirement. The judge is that of `absences.py`."""

import asyncio
import tempfile
from collections.abc import Awaitable, Callable
from copy import deepcopy
from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock, patch

import pytest
from msgspec.structs import replace

from tests.support.simulation.absences import IDLE_S, QUIET_S, Absences
from tests.support.simulation.clockwork import PROCESS
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.storage import MemoryStore
from tests.support.simulation.world import play
from weightline.common.checked_json import encode
from weightline.controller import imports
from weightline.controller.api import retention, versions
from weightline.origin import layout
from weightline.origin.imports import Ledger
from weightline.policy.scheduler import versions as saving
from weightline.policy.scheduler.rulings import CONSENT_S
from weightline.records.commands import WarmVersion
from weightline.records.machines import Inventory
from weightline.records.names import delta_name
from weightline.records.reasons import WeightlineError
from weightline.records.retention import USE_GRAIN_S
from weightline.records.rulings import Ruling
from weightline.records.sites import ORIGIN
from weightline.sites.names import SharedNames

Story = Callable[[Absences], Awaitable[None]]
STORIES: dict[str, Story] = {}


def story(told: Story) -> Story:
    STORIES[told.__name__] = told
    return told


def tell(name: str) -> None:
    class World(Absences):
        async def run(self) -> None:
            await self.open()
            imports.ROUND_S = 1e6
            await (STORIES.get(name) or OPEN[name][0])(self)

    with tempfile.TemporaryDirectory(prefix="weightline-story-") as folder:
        play(World(0, Path(folder)), name)


async def _age(world: Absences) -> None:
    """Every site begins rounds for long enough to end the marks of what it does not use."""
    with patch.multiple(imports, ROUND_S=1.0, LOOK_S=2.0):
        await asyncio.sleep(IDLE_S + USE_GRAIN_S + 4)
    await asyncio.sleep(1)


@story
async def an_absent_site_blocks_only_what_it_has(w: Absences) -> None:
    used, unused = await w.publish_one(), await w.publish_one()
    await w.deploy(w.e, used)
    await w.away(w.e, keeps_origin=True)
    await w.stays(used, "site e has imported it")
    await w.goes(unused)
    await w.refuses(w.e, unused)


@story
async def a_retirement_outlasts_the_round_of_its_bar(w: Absences) -> None:
    name = await w.publish_one()
    await w.away(w.e, keeps_origin=True)
    await w.retire(w.b, name)
    await _age(w)
    await w.refuses(w.e, name)
    assert not any("/e/0/marks/" in key for key in w.store.objects), "marks grow without bound"


def _note_reads_of_lists(w: Absences) -> list[tuple[str, str]]:
    """Pairs of a site and the cluster whose list at the origin it has downloaded."""

    async def noting(key: str, **options: dict) -> object:
        if key.startswith(layout.CATALOGS):
            reads.append((PROCESS.get().site, key.split("/")[2]))
        return await get(key, **options)

    reads, get, w.store.get_async = list[tuple[str, str]](), w.store.get_async, noting
    return reads


@story
async def sites_that_begin_rounds_together_download_only_an_absent_sites_list(w: Absences) -> None:
    owners = {site.leader.core.catalog.cluster: name for name, site in w.fleet.sites.items()}
    await w.retire(w.b, await w.publish_one())
    await w.away(w.e)
    reads = _note_reads_of_lists(w)
    await w._add_mirror(w.a)
    await asyncio.sleep(3 * QUIET_S)
    await w.retain(w.b, 5)
    assert all(any(f"/{site}/0/rounds/" in key for key in w.mirror.objects) for site in "abcd")
    assert {(site, owners[of]) for site, of in reads if owners[of] != site} == {(s, "e") for s in "abcd"}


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
async def a_mark_ends_with_its_use_and_a_restore_does_not_revive_it(w: Absences) -> None:
    name, kept = await w.publish_one(), await w.publish_one()
    for each in (name, kept):
        await w.deploy(w.e, each)
    await w.undeploy(w.e, name)
    backup = await w.e.back_up()
    await _age(w)
    await w.away(w.e, keeps_origin=True)
    await w.stays(kept, "site e has imported it")
    await w.retire(w.b, name)
    w.cut_from_stores(w.e)
    await w.e.restore(backup)
    await w.refuses(w.e, name)
    w.fleet.heal()
    w.fleet.cut("e", origin=False)
    await w._until(lambda: not w.e.is_whole and "no recovery")
    await w.refuses(w.e, name)


@story
async def a_backup_from_before_the_upgrade_revives_no_mark(w: Absences) -> None:
    await w.deploy(w.e, name := await w.publish_one())
    await w.undeploy(w.e, name)
    backup = await w.e.back_up()
    await _age(w)
    await w.away(w.e, keeps_origin=True)
    await w.retire(w.b, name)
    imports.IMPORTS_LEVEL += 1  # Such a catalog has the old format until after its recovery.
    await w.e.restore(backup)
    await w._until(lambda: not w.e.is_whole and "no recovery")
    await w.refuses(w.e, name)


@story
async def a_version_is_marked_again_before_its_next_use(w: Absences) -> None:
    await w.deploy(w.e, name := await w.publish_one())
    await w.undeploy(w.e, name)
    await _age(w)
    await w.deploy(w.e, name)
    await w.away(w.e)
    await w.stays(name, "site e has imported it")


@story
async def a_mark_outlasts_a_restore_from_before_it(w: Absences) -> None:
    name, backup = await w.publish_one(), await w.e.back_up()
    await w.deploy(w.e, name)
    await asyncio.sleep(1)
    await w.restore(w.e, backup)
    await asyncio.sleep(QUIET_S)
    await w.away(w.e)
    await w.stays(name, "site e has imported it")


async def _borrow(w: Absences) -> str:
    """The site `e` reaches no store, and only the saver."""
    name = await w.publish_one()
    w.fleet.cut("e")
    w.network.severed_sites -= {("a", "e"), ("e", "a")}
    await asyncio.sleep(QUIET_S)
    await w.deploy(w.e, name)
    await w.away(w.e)
    return name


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
    await w.away(w.e)
    await w.stays(name, "site e has imported it")


@story
async def a_site_with_no_store_borrows_a_mark(w: Absences) -> None:
    await w.stays(await _borrow(w))
    await w.goes(await w.publish_one())


@story
async def a_loan_outlasts_the_lenders_restore(w: Absences) -> None:
    backup = await w.a.back_up()
    name = await _borrow(w)
    await w.restore(w.a, backup)
    await asyncio.sleep(QUIET_S)
    await w.stays(name)


@story
async def a_loan_outlasts_the_lenders_removal(w: Absences) -> None:
    name = await _borrow(w)
    await w.fleet.remove("a", by="b")
    await asyncio.sleep(QUIET_S)
    await w.stays(name)


@story
async def a_lender_keeps_its_mark_until_the_borrower_has_its_own(w: Absences) -> None:
    await w.deploy(w.d, name := await w.publish_one())
    w.isolate(w.d, w.e)
    await asyncio.sleep(QUIET_S)
    await w.deploy(w.e, name)
    await w.undeploy(w.d, name)
    w.fleet.heal()
    w.fleet.cut("e")
    await _age(w)
    await w.away(w.d)
    await w.stays(name, "has imported it")
    w.fleet.heal()
    await asyncio.sleep(QUIET_S)
    await w.undeploy(w.e, name)
    await _age(w)
    w.isolate(w.d, w.e)
    await asyncio.sleep(QUIET_S)
    await w.goes(name)


@story
async def a_site_that_reaches_only_a_mirror_marks_there(w: Absences) -> None:
    await w._add_mirror(w.a)
    used, retired = await w.publish_one(), await w.publish_one()
    await asyncio.sleep(QUIET_S)
    w.mirror.is_cut_off = lambda: False
    await w.away(w.e)
    await w.retire(w.b, retired)
    await w.refuses(w.e, retired)
    await w.deploy(w.e, used)
    await w.stays(used, "site e has imported it")


@story
async def a_promotion_loses_no_mark(w: Absences) -> None:
    await w._add_mirror(w.a)
    used, unused = await w.publish_one(), await w.publish_one()
    await asyncio.sleep(QUIET_S)
    await w.deploy(w.e, used)
    await w.away(w.e)
    await w.promote()
    await w.stays(used)
    w.fleet.heal()
    await asyncio.sleep(2 * QUIET_S)
    await w.away(w.e)
    await w.stays(used, "site e has imported it")
    await w.goes(unused)


@story
async def an_origin_that_has_lost_the_marks_excuses_nobody(w: Absences) -> None:
    await w.deploy(w.e, name := await w.publish_one())
    await w.away(w.e)
    for key in [key for key in w.store.objects if key.startswith(layout.IMPORTS)]:
        del w.store.objects[key]
    await w.stays(name, "has yet to record its imports")


async def _set_back(w: Absences, store: MemoryStore, use: Callable[[str], Awaitable[None]]) -> str:
    """The store's copy is from before `e` took up the version, and that site is gone when it is put back."""
    name = await w.publish_one()
    await asyncio.sleep(QUIET_S)
    copy = dict(store.objects)
    await use(name)
    w.e.kill()
    store.objects = copy
    return name


def _unheard(w: Absences, keeps_origin: bool = True) -> Callable[[str], Awaitable[None]]:
    async def use(name: str) -> None:
        await w.away(w.e, keeps_origin)
        await w.deploy(w.e, name)
        await asyncio.sleep(imports.LOOK_S - QUIET_S + 1)

    return use


@story
async def an_origin_that_is_set_back_loses_no_mark_that_was_reported(w: Absences) -> None:
    async def use(name: str) -> None:
        await w.deploy(w.e, name)
        await asyncio.sleep(2)

    imports.LOOK_S = 1e6  # So the copy has every pulse.
    name = await _set_back(w, w.store, use)
    await asyncio.sleep(QUIET_S)
    await w.stays(name, "site e has imported it")


@story
async def an_origin_that_is_set_back_loses_no_round_that_was_reported(w: Absences) -> None:
    async def use(name: str) -> None:
        await w.deploy(w.e, name)
        await w.e.leader.process.spawn(w.e.leader.core.imports._begin_round())
        await asyncio.sleep(2)

    imports.LOOK_S = 1e6
    name = await _set_back(w, w.store, use)
    await asyncio.sleep(QUIET_S)
    await w.stays(name, "has yet to record its imports")


@story
async def an_origin_that_is_set_back_excuses_nobody_from_the_first_moment(w: Absences) -> None:
    """The purger has not reached the origin since the copy, and no other site has looked again."""

    async def use(name: str) -> None:
        w.cut_from_stores(w.b)
        await _unheard(w)(name)
        w.cut_from_stores(w.a, w.c, w.d)

    name = await _set_back(w, w.store, use)
    w.network.severed_sites.remove(("b", ORIGIN))
    await w.stays(name, "set back")


@story
async def an_origin_that_is_set_back_in_a_power_cut_excuses_only_who_has_been_back(w: Absences) -> None:
    await w._add_mirror(w.a)
    unused, name = await w.publish_one(), await _set_back(w, w.store, _unheard(w))
    await asyncio.gather(*(site.lose_power(5) for site in (w.a, w.b, w.c, w.d)))
    await asyncio.sleep(2 * imports.LOOK_S + QUIET_S)
    await w.stays(name, "has yet to record its imports")
    w.fleet.heal()
    await w.e.lose_power(1)
    await asyncio.sleep(imports.LOOK_S + QUIET_S)
    await w.away(w.e)
    await w.stays(name, "site e has imported it")
    await w.goes(unused)
    assert sum("/pulses/" in key for key in w.store.objects) <= 5 * 3, "pulses pile up"


@story
async def a_mirror_that_is_set_back_excuses_nobody(w: Absences) -> None:
    await w._add_mirror(w.a)
    w.mirror.is_cut_off = lambda: False
    await w.stays(await _set_back(w, w.mirror, _unheard(w, keeps_origin=False)))


@story
async def a_retirement_outlasts_an_origin_that_is_set_back(w: Absences) -> None:
    name = await w.publish_one()
    await w.away(w.e, keeps_origin=True)
    copy = dict(w.store.objects)
    await w.retire(w.b, name)
    await asyncio.sleep(imports.LOOK_S + 1)
    w.store.objects = copy
    await asyncio.sleep(2 * imports.LOOK_S + QUIET_S)
    await w.refuses(w.e, name)


@story
async def a_site_that_is_taken_back_to_a_release_without_marks_counts_as_having_all(w: Absences) -> None:
    """That takes a restore. This one happens behind a cut, so only the origin can show it."""
    name, backup = await w.publish_one(), await w.e.back_up()
    await w.away(w.e, keeps_origin=True)
    without_marks = dict.fromkeys(("end_round", "_begin_round", "_try_to_mark"), AsyncMock(return_value=None))
    with patch.multiple(imports.Imports, **without_marks), patch.object(saving, "round_of", lambda _: None):
        await w.restore(w.e, backup)
        await w._until(lambda: not w.e.is_whole and "no recovery")
        await w.deploy(w.e, name)
        await w.stays(name, "has been restored")


async def a_mark_that_is_lost_in_a_set_back_of_seconds_still_counts(w: Absences) -> None:
    """Open: the store and every present site are just as if nothing had been marked."""
    name = await w.publish_one()
    await w.away(w.e, keeps_origin=True)
    imports.LOOK_S = 1e6  # So the copy has every pulse.
    await asyncio.sleep(CONSENT_S + 1)
    copy = dict(w.store.objects)
    await w.deploy(w.e, name)
    w.store.objects = copy
    await w.stays(name)


async def a_retirement_counts_from_the_first_moment_after_a_set_back(w: Absences) -> None:
    """Open: the store and the absent site are just as if nothing had been retired."""
    name = await w.publish_one()
    await w.away(w.e, keeps_origin=True)
    copy = dict(w.store.objects)
    await w.retire(w.b, name)
    w.store.objects = copy
    await w.refuses(w.e, name)


OPEN: dict[str, tuple[Story, str]] = {
    told.__name__: (told, verdict)
    for told, verdict in (
        (a_mark_that_is_lost_in_a_set_back_of_seconds_still_counts, "a version in use is purged"),
        (a_retirement_counts_from_the_first_moment_after_a_set_back, "a retired version is taken up"),
    )
}
"""The stories that end badly, each with what the judge then says."""


@story
async def a_site_that_an_absent_one_has_let_in_counts(w: Absences) -> None:
    used, retired = await w.publish_one(), await w.publish_one()
    await w.away(w.e, keeps_origin=True)
    await w.retire(w.b, retired)
    w.network.severed_sites |= {way for name in "abcd" for way in ((name, "f"), ("f", name))}
    late = await w.fleet.add("f", machines=0, invited_by="e")
    await w.refuses(late, retired)
    await w.deploy(late, used)
    await w.stays(used, "f has joined")


@story
async def a_bar_of_a_retirement_that_was_given_up_ends(w: Absences) -> None:
    name = await w.publish_one()
    await w.away(w.e, keeps_origin=True)
    await w.b.call(lambda api: api.core.absentees.excuse(["e"], name, None))
    with pytest.raises(WeightlineError, match="deciding whether to retire"):
        await w.deploy(w.e, name)
    await asyncio.sleep(2 * imports.LOOK_S + 3)
    await w.deploy(w.e, name)


@story
async def a_rule_takes_all_that_the_absent_sites_have_not_imported(w: Absences) -> None:
    names = [await w.publish_one() for _ in range(6)]
    await w.deploy(w.d, names[0])
    await w.deploy(w.e, names[2])
    w.isolate(w.d, w.e)
    await asyncio.sleep(QUIET_S)
    await w.retain(w.b, 2)
    await w.b.call(lambda api: api.core.names.make_known(names))
    await asyncio.sleep(2 * QUIET_S)
    assert list(filter(w.has_files, names)) == [names[0], names[2], *names[-2:]]
    view = await w.b.call(lambda api: retention.apply_retention(api, "m"))
    assert not view.problem and "site e" in view.spared[names[2]]
    w.fleet.heal()
    w.fleet.cut("c")
    await asyncio.sleep(QUIET_S)
    await w.undeploy(w.e, names[2])
    await w._until(lambda: w.has_files(names[2]) and "a rule waits for all sites at once")


@story
async def a_rule_goes_on_while_the_site_that_set_it_is_away(w: Absences) -> None:
    await w.deploy(w.e, used := await w.publish_one())
    await w.retain(w.e, 1)
    await w.away(w.e)
    old, new = await w.publish_one(), await w.publish_one()
    await w._until(lambda: w.has_files(old) and "a rule waits for the site that set it")
    assert w.has_files(used) and w.has_files(new)


async def _withdrawn_apart(w: Absences, change: Callable[[str], Awaitable[object]]) -> None:
    """The saver applies the rule. `change` is given the newest tag."""
    await w.retain(w.a, 1)
    old = await w.publish_one()
    await w.deploy(w.a, old)
    new = await w.publish_one()
    await w.away(w.e, keeps_origin=True)
    await change(new)
    await w.undeploy(w.a, old)
    await asyncio.sleep(2 * QUIET_S)
    assert w.has_files(old), "a rule takes too much"


@story
async def a_rule_that_an_absent_site_has_withdrawn_takes_nothing(w: Absences) -> None:
    await _withdrawn_apart(w, lambda _: w.e.call(lambda api: retention.delete_retention(api, "m", None)))


@story
async def a_tag_that_an_absent_site_has_retired_displaces_none(w: Absences) -> None:
    force = versions.ForceQuery(True)
    await _withdrawn_apart(
        w, lambda new: w.e.call(lambda api: versions.retire_version(api, new, force, None))
    )


@story
async def a_rule_spares_what_an_absent_site_has_used_lately(w: Absences) -> None:
    used, unused = await w.publish_one(), await w.publish_one()
    await w.publish_one()
    await asyncio.sleep(30)
    await w.deploy(w.e, used)
    await w.undeploy(w.e, used)
    await _age(w)
    await w.away(w.e)
    await w.retain(w.a, 1, used_within_s=45)
    await asyncio.sleep(QUIET_S)
    assert w.has_files(used) and not w.has_files(unused)


@story
async def a_drill_and_an_heir_use_what_the_site_had_not_marked(w: Absences) -> None:
    name, backup = await w.publish_one(), await w.e.back_up()
    await (drill := SimulatedSite("drill", w.fleet)).open()
    await drill.restore(backup, drill=True)
    await w.deploy(drill, name)
    await w.e.call(lambda api: api.core.origin.leave_note(name, api.core.catalog.cluster))
    w.e.kill()
    await (heir := SimulatedSite("heir", w.fleet)).open()
    await heir.restore(backup, take_over=True)
    await w.deploy(heir, name)


@story
async def a_site_that_is_cut_off_can_use_what_it_has_long_held(w: Absences) -> None:
    await w.e.add_machine()
    await w.e.submit(WarmVersion(name := await w.publish_one(), 1, keep=False))
    await w._until(lambda: not w.e.state.holders.get(name) and "no copy")
    await _age(w)
    await w.away(w.e)
    await w.stays(name, "site e has imported it")
    await w.deploy(w.e, name)


async def _bring_a_disk(w: Absences, *names: str) -> None:
    """A machine of `e` comes up with copies that the site has never fetched."""
    await asyncio.gather(w.a.add_machine(), w.e.add_machine())
    for name in names:
        await w.a.submit(WarmVersion(name, 1, keep=False))
        await w._until(lambda name=name: not w.a.state.holders.get(name) and "no copy")
    w.network.kill((machine := w.e.machines[0]).process, with_goodbye=True)
    machine.agent.disk = deepcopy(w.a.machines[0].agent.disk)
    machine.boot()
    async with asyncio.timeout(QUIET_S):
        while not w.e.state.holders.get(name):
            await asyncio.sleep(0.01)


@story
async def a_disk_full_of_copies_does_not_flood_a_slow_origin(w: Absences) -> None:
    async def slowly(ledger: Ledger, number: int, name: str) -> object:
        under_way.append(name)
        try:
            await asyncio.sleep(3.5 * ("/e/" in ledger._folder))
            seen.append((len({*under_way}), under_way.count(name)))
            return await mark(ledger, number, name)
        finally:
            under_way.remove(name)

    for more in "fgh":
        await w.fleet.add(more, machines=0)
    names, mark, under_way, seen = [await w.publish_one() for _ in range(12)], Ledger.mark, [], []
    wanted = imports.Wanted
    no_loans = patch.object(imports, "Wanted", lambda name, number, _: wanted(name, number, False))
    with no_loans, patch.object(Ledger, "mark", slowly):
        await _bring_a_disk(w, *names)
        await w._until(lambda: {*names}.difference(w.e.state.import_marks) and "a copy has no mark")
    # The tries of the turn before may still be running in the peers.
    assert max(seen)[0] <= 2 * imports.UNAWAITED_AT_ONCE and max(tries for _, tries in seen) <= 4, seen


@story
async def a_site_that_is_cut_off_can_use_what_it_holds_and_has_just_shown(w: Absences) -> None:
    await _bring_a_disk(w, name := await w.publish_one())
    settle = Ledger.settle

    async def settle_late(*arguments: Any) -> bool:
        await asyncio.sleep(0.5)
        return await settle(*arguments)

    with patch.object(Ledger, "settle", settle_late):
        await w.e.call(lambda api: api.core.names.make_known([name]))
        await w.away(w.e)
    await w.stays(name, "site e has imported it")
    await w.deploy(w.e, name)


@story
async def a_site_that_is_cut_off_can_use_what_it_imported_as_its_first_round_began(w: Absences) -> None:
    name = await w.publish_one()
    with patch.object(imports.Imports, "_has_older_peer", lambda _: True):
        w.e = await w.fleet.add("f", machines=0)
    leader, find = w.e.leader, SharedNames._find_surely

    async def find_late(*arguments: Any) -> object:
        await w._until(lambda: not w.e.state.import_rounds and "no round")
        return await find(*arguments)

    assert not w.e.state.import_rounds
    with patch.object(SharedNames, "_find_surely", find_late):
        await leader.process.spawn(leader.core.names.make_known([name]))
    await asyncio.sleep(1)
    await w.away(w.e)  # A machine may list a copy at this very moment.
    await w.deploy(w.e, name)


@story
async def a_site_that_is_cut_off_can_use_a_copy_that_came_after_its_mark_ended(w: Absences) -> None:
    await w.deploy(w.e, name := await w.publish_one())
    await w.undeploy(w.e, name)
    await _age(w)
    await _bring_a_disk(w, name)
    await asyncio.sleep(0.5)
    await w.away(w.e)
    await w.stays(name, "site e has imported it")
    await w.deploy(w.e, name)


@story
async def a_mark_lasts_while_a_machine_has_the_delta(w: Absences) -> None:
    await w.deploy(w.e, name := await w.publish_one())
    await w.undeploy(w.e, name)
    await w.e.add_machine()
    send, deltas = (agent := w.e.machines[0].agent).send, (delta_name(name),)
    agent.send = lambda told: send(replace(told, deltas=deltas) if isinstance(told, Inventory) else told)
    w.network.kill(w.e.machines[0].process, with_goodbye=True)
    w.e.machines[0].boot()
    await w._until(lambda: not w.e.state.delta_holders and "no delta")
    with patch.object(imports.Imports, "begin"):  # Or the next look would hide that it had ended.
        await _age(w)
        await w.away(w.e)
    await w.deploy(w.e, name)


@story
async def a_mark_that_a_new_round_overtakes_is_made_again(w: Absences) -> None:
    name, leader, mark = await w.publish_one(), w.e.leader, Ledger.mark

    async def overtaken(*arguments: Any) -> object:
        verdict, Ledger.mark = await mark(*arguments), mark
        await leader.core.imports._begin_round()
        return verdict

    Ledger.mark, imports.ORIGIN_ALONE_S = overtaken, QUIET_S
    await leader.process.spawn(leader.core.names.make_known([name]))
    await asyncio.sleep(3)
    await w.away(w.e)
    await w.deploy(w.e, name)


@story
async def tries_at_a_round_do_not_pile_up_beside_a_full_mirror(w: Absences) -> None:
    async def refuse(*_: object, **__: object) -> None:
        await asyncio.sleep(0.2)
        raise PermissionError("the mirror is full")

    await w._add_mirror(w.a)
    w.mirror.put_async = refuse
    await asyncio.sleep(3 * QUIET_S)
    assert 0 < sum("/e/0/rounds/" in key for key in w.store.objects) <= 4
    await w.deploy(w.e, await w.publish_one())


@story
async def a_mark_puts_no_round_trip_before_a_first_use(w: Absences) -> None:
    w.network.delay_s = lambda: 0.002  # Its rare delays are as long as a round trip to the store.
    names, took_s = [await w.publish_one() for _ in range(5)], []
    w.store.delay_s = lambda: 0.6
    for name in names:
        began = w.now()
        await w.deploy(w.e, name)
        took_s.append(w.now() - began)
    assert all(0.6 < each < 0.7 for each in took_s), took_s
