"""Stories of clusters that purge, on an origin that they share, before and after they are sites."""

import asyncio
from unittest.mock import patch

from msgspec.structs import replace

from tests.support.simulation.fleet_stories import STORIES, Story, _cause_of
from tests.support.simulation.fleet_stories import tell as tell_any
from tests.support.simulation.fleets import SimulatedSite
from tests.support.simulation.names import SharedNames
from weightline.controller.api import retention, saving, versions
from weightline.etcd import lasting
from weightline.origin import layout
from weightline.policy.retention import ORDER_UNKNOWN
from weightline.policy.scheduler import versions as scheduling
from weightline.records import commands
from weightline.records.retention import RetentionBody
from weightline.records.views import VersionBody

QUIET_S = 12.0


def tell(name: str) -> None:
    STORIES.update(PURGES)
    tell_any(name)


async def _cluster(world: SharedNames, name: str) -> SimulatedSite:
    await (site := SimulatedSite(name, world.fleet)).open()
    return site


async def _found(world: SharedNames, site: SimulatedSite) -> SimulatedSite:
    blank = site.leader.core.sites.home.blank_record()
    await site.confirm(commands.DescribeSite(blank, site.name, "", None, False))
    world.fleet.sites[site.name] = site
    return site


async def _join(world: SharedNames, site: SimulatedSite, inviter: str) -> None:
    await world.fleet.join(site, await world.fleet.invite(inviter, site.name))
    await asyncio.sleep(QUIET_S)


async def _save(world: SharedNames, site: SimulatedSite, name: str, like: str = "") -> None:
    body = VersionBody((world._upload("w", (like or name).encode()),), warm=0)
    await site.insist(lambda core: versions.save_version(site.api_of(core), name, body, None))


async def _purge(site: SimulatedSite, name: str) -> None:
    for call in (versions.retire_version, versions.purge_version):
        await site.insist(lambda core, call=call: call(site.api_of(core), name, versions.ForceQuery(), None))


async def _retain(site: SimulatedSite, last: int) -> None:
    await site.insist(lambda core: retention.set_retention(site.api_of(core), "m", RetentionBody(last), None))
    await asyncio.sleep(QUIET_S)


def _is_deleted(world: SharedNames, name: str) -> bool:
    return layout.purged_key(name) in world.store.objects


async def _pair(world: SharedNames) -> tuple[SimulatedSite, SimulatedSite]:
    """The founder has saved `m:1`, which the other has yet to import."""
    a, b = await _found(world, await _cluster(world, "a")), await _cluster(world, "b")
    await _save(world, a, "m:1")
    await _join(world, b, "a")
    return a, b


async def _remove(world: SharedNames, name: str, by: str) -> None:
    await world.fleet.remove(name, by)
    await asyncio.sleep(QUIET_S)


def _keys_in(world: SharedNames, folder: str) -> set[str]:
    return {key for key in world.store.objects if key.startswith(folder)}


async def a_rule_does_not_spread_what_its_site_purged_before_it_joined(world: SharedNames) -> None:
    a, b = await _found(world, await _cluster(world, "a")), await _cluster(world, "b")
    for site in (a, b):
        await _save(world, site, "m:1")
    await _purge(b, "m:1")
    await _join(world, b, "a")
    await _retain(b, 100)
    assert not (a.state.versions["m:1"].retired or _is_deleted(world, "m:1"))


async def a_fleet_keeps_what_its_removed_founder_saved_before_it_had_a_name(world: SharedNames) -> None:
    a, b = await _cluster(world, "a"), await _cluster(world, "b")
    await _save(world, a, "m:1")
    await _found(world, a)
    await _join(world, b, "a")
    await world.fleet.remove("a", by="b")
    await asyncio.sleep(QUIET_S)
    await _save(world, a, "own:1")
    for name in ("m:1", "own:1"):
        await _purge(a, name)
    assert _is_deleted(world, "own:1") and not _is_deleted(world, "m:1")
    await _join(world, a, "b")
    assert "m:1" not in b.state.rulings


async def a_fleet_keeps_what_a_site_purges_after_it_has_moved_to_another(world: SharedNames) -> None:
    a, b, c = [await _cluster(world, name) for name in "abc"]
    for founder in (a, c):
        await _found(world, founder)
    await _join(world, b, "a")
    await _save(world, b, "m:1")
    await world.fleet.remove("b", by="a")
    await asyncio.sleep(QUIET_S)
    await _join(world, b, "c")
    await _save(world, b, "later:1")
    for name in ("m:1", "later:1"):
        await _purge(b, name)
    assert _is_deleted(world, "later:1") and not _is_deleted(world, "m:1")


async def a_tag_is_as_new_as_its_publish_even_if_a_neighbour_saved_it_earlier(world: SharedNames) -> None:
    staging, live = await _cluster(world, "a"), await _cluster(world, "b")
    for site, name in ((staging, "m:a"), (staging, "m:b"), (live, "m:b"), (live, "m:a")):
        await _save(world, site, name)
    await _retain(live, 1)
    assert [name for name, version in live.state.versions.items() if version.purged] == ["m:b"]


async def _staged(world: SharedNames) -> None:
    """A neighbour saves `m:a` and then `m:b`."""
    staging = await _cluster(world, "staging")
    for name in ("m:a", "m:b"):
        await _save(world, staging, name)


def _purged_in(site: SimulatedSite) -> list[str]:
    return sorted(name for name, version in site.state.versions.items() if version.purged)


async def a_restore_keeps_the_order_in_which_a_neighbours_tags_were_published(world: SharedNames) -> None:
    await _staged(world)
    live = await _cluster(world, "b")
    backup = await live.back_up()
    for name in ("m:b", "m:a"):
        await _save(world, live, name)
    await asyncio.sleep(1)
    await live.restore(backup)
    await asyncio.sleep(QUIET_S)
    await _retain(live, 1)
    assert _purged_in(live) == ["m:b"]


async def tags_whose_order_is_lost_stay_until_a_later_one_is_saved(world: SharedNames) -> None:
    await _staged(world)
    live = await _cluster(world, "b")
    backup = await live.back_up()
    with patch.object(lasting, "place_of", return_value=0.0):
        for name in ("m:b", "m:a"):
            await _save(world, live, name)
        await live.restore(backup)
    await asyncio.sleep(QUIET_S)
    await _retain(live, 1)
    (view,) = await live.leader.core.retainer.look([live.state.retention["m"]])
    assert _purged_in(live) == [] and view.spared == {"m:a": ORDER_UNKNOWN}
    await _save(world, live, "m:c")
    await asyncio.sleep(QUIET_S)
    assert _purged_in(live) == ["m:a", "m:b"]


async def a_fleet_orders_a_neighbours_tags_by_its_own_publishes(world: SharedNames) -> None:
    await _staged(world)
    a, b = await _found(world, await _cluster(world, "a")), await _cluster(world, "b")
    await _join(world, b, "a")
    for name in ("m:b", "m:a"):
        await _save(world, b, name)
    await _retain(a, 1)
    assert _purged_in(b) == ["m:b"]


async def a_neighbours_tag_that_is_only_read_displaces_none(world: SharedNames) -> None:
    a, _ = await _pair(world)
    await _retain(a, 1)
    await _save(world, await _cluster(world, "staging"), "m:2")
    await a.insist(lambda core: core.names.make_known(["m:2"]))
    await asyncio.sleep(QUIET_S)
    assert "m:2" in a.state.versions and _purged_in(a) == []


async def _publish_last_what_was_looked_up(world: SharedNames, loses_writes: bool = False) -> None:
    """The neighbour has the name of one of the fleet's sites."""
    a, _ = await _pair(world)
    blank = (staging := await _cluster(world, "staging")).leader.core.sites.home.blank_record()
    await staging.confirm(commands.DescribeSite(blank, "b", "", None, False))
    await _save(world, staging, "m:2")
    await a.insist(lambda core: core.names.make_known(["m:2"]))
    backup = await a.back_up()
    for name in ("m:3", "m:2"):
        await _save(world, a, name)
    if loses_writes:
        await a.restore(backup)
        await asyncio.sleep(QUIET_S)
    await _retain(a, 1)
    assert "m:1" in _purged_in(a) and "m:2" not in _purged_in(a)


async def a_publish_places_a_tag_that_was_looked_up_before(world: SharedNames) -> None:
    await _publish_last_what_was_looked_up(world)


async def a_publish_keeps_its_place_if_the_backup_has_only_the_look(world: SharedNames) -> None:
    await _publish_last_what_was_looked_up(world, loses_writes=True)


async def a_publish_places_a_tag_that_the_last_release_looked_up(world: SharedNames) -> None:
    save = scheduling.save
    with patch.object(scheduling, "save", lambda cache, asked: save(cache, replace(asked, taken_in_at=0.0))):
        await _publish_last_what_was_looked_up(world)


async def a_repeat_in_another_site_does_not_make_a_removed_sites_tag_the_newest(world: SharedNames) -> None:
    _, b = await _pair(world)
    for name in ("m:2", "m:1"):
        await _save(world, b, name)
    await _remove(world, "a", by="b")
    await _retain(b, 1)
    assert not b.state.versions["m:2"].retired


async def a_repeat_of_the_last_releases_publish_displaces_no_tag(world: SharedNames) -> None:
    staging, live = await _cluster(world, "a"), await _cluster(world, "b")
    await _save(world, staging, "m:1")
    save, undated = scheduling.save, {"taken_in_at": 0.0, "republished_at": 0.0}
    with patch.object(scheduling, "save", lambda cache, asked: save(cache, replace(asked, **undated))):
        for name in ("m:1", "m:2"):
            await _save(world, live, name)
    await _save(world, live, "m:1")
    await _retain(live, 1)
    assert not live.state.versions["m:2"].retired


async def a_purge_can_be_repeated_while_a_site_is_away(world: SharedNames) -> None:
    a, _ = await _pair(world)
    await _purge(a, "m:1")
    world.fleet.cut("b")
    await asyncio.sleep(QUIET_S)
    again = await a.call(lambda api: versions.purge_version(api, "m:1", versions.ForceQuery(), None))
    assert again.unheard == ("b",)


async def publishing_a_tag_again_in_another_site_displaces_none(world: SharedNames) -> None:
    a, b = await _pair(world)
    await _save(world, a, "m:2")
    await _save(world, b, "m:1")
    await _retain(a, 1)
    assert _purged_in(a) == []
    await _save(world, b, "m:3")
    await asyncio.sleep(QUIET_S)
    assert _purged_in(a) == ["m:1", "m:2"]


async def a_fleets_purge_does_not_follow_a_site_into_another_fleet(world: SharedNames) -> None:
    (a, b), c = await _pair(world), await _found(world, await _cluster(world, "c"))
    await _save(world, c, "m:1")
    await _save(world, b, "gone:1")
    for name in ("m:1", "gone:1"):
        await _purge(a, name)
    backup = await b.back_up()
    await _remove(world, "b", by="a")
    await _join(world, b, "c")
    assert set(c.state.rulings) == {"gone:1"}
    b.lose_disks(b.controllers)
    await asyncio.sleep(1)
    await b.restore(backup)
    await asyncio.sleep(QUIET_S)
    assert world.fleet.is_linked("b", "c") and set(b.state.rulings) == set(c.state.rulings) == {"gone:1"}
    assert not (c.state.versions["m:1"].retired or _is_deleted(world, "m:1"))


async def a_founder_that_returns_under_another_name_no_longer_retires_for_all(world: SharedNames) -> None:
    a, b = await _pair(world)
    await _remove(world, "a", by="b")
    await _purge(a, "m:1")
    await world.fleet.join(a, await world.fleet.invite("b", "z"))
    await _join(world, await _cluster(world, "c"), "z")
    assert "c" in b.state.sites and not b.state.rulings


async def a_purge_spares_the_files_of_a_claim_whose_hold_is_lost(world: SharedNames) -> None:
    a, b = await _cluster(world, "a"), await _cluster(world, "b")
    await _save(world, a, "m:1")
    files = _keys_in(world, layout.FILES)
    for hold in _keys_in(world, layout.HOLDS):
        del world.store.objects[hold]
    await _save(world, b, "twin:1", like="m:1")
    await _purge(b, "twin:1")
    assert files and files <= _keys_in(world, layout.FILES)
    await _purge(a, "m:1")
    assert not _keys_in(world, layout.FILES)


async def a_purged_copy_is_not_kept_for_a_site_that_has_yet_to_hear(world: SharedNames) -> None:
    a, b = await _pair(world)
    await _save(world, b, "m:2")
    await _save(world, b, "m:3")
    await _save(world, b, "twin:1", like="m:3")
    for name, is_shared in (("m:2", False), ("m:3", True)):
        await a.insist(
            lambda core, name=name: versions.retire_version(a.api_of(core), name, versions.ForceQuery(), None)
        )
        core = a.leader.core
        await core.submit(commands.PurgeVersion(name, True))
        held = core.catalog.state.versions[name]
        assert held.purged and not b.state.versions[name].purged
        files = b.state.versions[name].manifest.files
        needed = await core.shared_files._holders.needed_among({file.sha256 for file in files}, held)
        assert needed == (files if is_shared else ()), name


async def a_site_that_has_closed_keeps_no_files_once_the_last_other_has_moved(world: SharedNames) -> None:
    (a, b), c = await _pair(world), await _found(world, await _cluster(world, "c"))
    b.kill()
    await _remove(world, "b", by="a")
    await _join(world, a, "c")
    await _save(world, a, "m:2")
    await _retain(c, 1)
    assert _is_deleted(world, "m:1")


async def a_rule_lets_an_older_tag_go_that_a_site_has_purged_for_itself(world: SharedNames) -> None:
    a, b = await _found(world, await _cluster(world, "a")), await _cluster(world, "b")
    for site, name in ((b, "m:1"), (a, "m:1"), (a, "m:2"), (a, "m:3"), (b, "m:3")):
        await _save(world, site, name)
    for name in ("m:1", "m:3"):
        await _purge(b, name)
    await _join(world, b, "a")
    await _retain(b, 1)
    assert [name for name, version in a.state.versions.items() if version.retired] == ["m:1"]
    assert _is_deleted(world, "m:1")


async def a_slow_clock_does_not_age_a_tag_that_is_published_again(world: SharedNames) -> None:
    a, b = await _found(world, await _cluster(world, "a")), await _cluster(world, "b")
    for name in ("m:1", "m:2"):
        await _save(world, a, name)
    with patch.object(saving, "time_of_save", return_value=a.state.versions["m:1"].claimant.at - 60):
        await _save(world, b, "m:2")
    await _join(world, b, "a")
    await _retain(a, 1)
    assert [name for name, version in a.state.versions.items() if version.retired] == ["m:1"]


async def a_refused_purge_gets_the_same_refusal_under_its_key(world: SharedNames) -> None:
    a, _ = await _pair(world)

    async def refusal(call) -> str | None:
        return await _cause_of(a.call(lambda api: call(api, "m:1", versions.ForceQuery(), "key")))

    assert (first := await refusal(versions.purge_version))
    await a.call(lambda api: versions.retire_version(api, "m:1", versions.ForceQuery(), None))
    assert await refusal(versions.purge_version) == first != "key_conflict"
    assert await refusal(versions.retire_version) == "key_conflict"
    assert not a.state.versions["m:1"].purged


PURGES: dict[str, Story] = {
    story.__name__: story
    for story in (
        a_repeat_in_another_site_does_not_make_a_removed_sites_tag_the_newest,
        a_repeat_of_the_last_releases_publish_displaces_no_tag,
        a_refused_purge_gets_the_same_refusal_under_its_key,
        a_rule_does_not_spread_what_its_site_purged_before_it_joined,
        a_fleet_keeps_what_its_removed_founder_saved_before_it_had_a_name,
        a_fleet_keeps_what_a_site_purges_after_it_has_moved_to_another,
        a_tag_is_as_new_as_its_publish_even_if_a_neighbour_saved_it_earlier,
        a_restore_keeps_the_order_in_which_a_neighbours_tags_were_published,
        tags_whose_order_is_lost_stay_until_a_later_one_is_saved,
        a_fleet_orders_a_neighbours_tags_by_its_own_publishes,
        a_neighbours_tag_that_is_only_read_displaces_none,
        a_publish_places_a_tag_that_was_looked_up_before,
        a_publish_keeps_its_place_if_the_backup_has_only_the_look,
        a_publish_places_a_tag_that_the_last_release_looked_up,
        a_purge_can_be_repeated_while_a_site_is_away,
        publishing_a_tag_again_in_another_site_displaces_none,
        a_fleets_purge_does_not_follow_a_site_into_another_fleet,
        a_founder_that_returns_under_another_name_no_longer_retires_for_all,
        a_purge_spares_the_files_of_a_claim_whose_hold_is_lost,
        a_purged_copy_is_not_kept_for_a_site_that_has_yet_to_hear,
        a_site_that_has_closed_keeps_no_files_once_the_last_other_has_moved,
        a_rule_lets_an_older_tag_go_that_a_site_has_purged_for_itself,
        a_slow_clock_does_not_age_a_tag_that_is_published_again,
    )
}
