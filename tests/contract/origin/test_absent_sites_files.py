"""A purge spares the files of a site that is away, even for a version of which only the register knows."""

from unittest.mock import Mock

from weightline.controller.sessions.shared_files import SharedFiles
from weightline.origin.register import SHELVES, Shelf, shelf_of
from weightline.origin.stores import Stores
from weightline.policy.state import CatalogState
from weightline.records.manifests import FileEntry
from weightline.records.rulings import Taken
from weightline.records.sites import Site

FILE = FileEntry("w", 1, "a" * 64, 65_536, "b" * 64)


async def test_a_file_is_free_only_if_the_register_shows_that_no_name_is_unaccounted_for(origin):
    async def is_spared() -> bool:
        return any(each.needed for each in await shared.uses_of(frozenset({FILE.sha256}), (FILE,)))

    sites = Mock(me=Site("a", fleet="f", own=True), others=lambda: {"b": Site("b")})
    sites.home.catalog.state, sites.round_trip_s, sites.is_reachable = CatalogState(), {}.get, {}.get
    sites.home.catalog.state.sites.update(a=sites.me, b=Site("b", since=1))
    shared = SharedFiles(sites, Mock(), Stores(writer := origin.writer()))
    assert await is_spared()
    for number in range(SHELVES):
        await Shelf(writer.bucket, "f", number).enter([], are_all=True)
    assert not await is_spared()
    sites.home.catalog.state.sites["c"] = Site("c")
    assert await is_spared()
    del sites.home.catalog.state.sites["c"]
    await Shelf(writer.bucket, "f", shelf_of("unheard:1")).enter([Taken("unheard:1", ("0" * 24,))])
    assert await is_spared()
