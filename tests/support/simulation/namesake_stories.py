"""Stories of a site's name that two clusters have had, one after the other or in different fleets."""

from tests.support.simulation.fleet_stories import STORIES, Story
from tests.support.simulation.fleet_stories import tell as tell_any
from tests.support.simulation.names import SharedNames
from tests.support.simulation.purge_stories import _cluster, _found, _join, _purge, _remove, _save
from weightline.controller.api.version_lists import page_of_versions


def tell(name: str) -> None:
    STORIES.update(NAMESAKES)
    tell_any(name)


async def a_list_has_the_versions_of_a_site_that_was_replaced(world: SharedNames) -> None:
    a, b, c, heir = [await _cluster(world, name) for name in "abcb"]
    await _found(world, a)
    for site in (b, c):
        await _join(world, site, "a")
    await _save(world, b, "m:1")
    await a.insist(lambda core: core.names.make_known(["m:1"]))
    await _remove(world, "b", by="a")
    await _join(world, heir, "a")
    page = await c.call(lambda api: page_of_versions(api, "", 10, False, False))
    assert [view.version for view in page.items] == ["m:1"]


async def a_fleet_sees_the_purge_of_a_neighbour_that_has_a_members_name(world: SharedNames) -> None:
    neighbour = await _found(world, await _cluster(world, "b"))
    await _save(world, neighbour, "m:1")
    await _purge(neighbour, "m:1")
    a = await _found(world, await _cluster(world, "a"))
    await _join(world, await _cluster(world, "b"), "a")
    await a.insist(lambda core: core.names.make_known(["m:1"]))
    assert a.state.versions["m:1"].purged


NAMESAKES: dict[str, Story] = {
    story.__name__: story
    for story in (
        a_list_has_the_versions_of_a_site_that_was_replaced,
        a_fleet_sees_the_purge_of_a_neighbour_that_has_a_members_name,
    )
}
