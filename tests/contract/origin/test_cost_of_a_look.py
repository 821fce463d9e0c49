"""A look for one name costs the origin a few keys, however many versions it has."""

import asyncio
import threading
from unittest.mock import AsyncMock, MagicMock, Mock
from urllib.parse import urlsplit

import pytest

from tests.support.clusters.local import eventually
from tests.support.origin.purges import vouch_for_index
from tests.support.origin.stand_in import configure_origin, noise, save, write_folder
from weightline.controller.lasting_lists import LastingLists
from weightline.controller.mirrors import WATCH_EVERY_S, Mirrors
from weightline.etcd.lasting import Lasting
from weightline.origin import layout, neighbours
from weightline.origin.disk import ObjectFiles
from weightline.origin.listing import leave_witness, whole_sizes
from weightline.origin.process import serve
from weightline.origin.server import LONG_LISTINGS_AT_ONCE, SHORT_LISTING, StandIn
from weightline.origin.stores import Stores

VERSIONS = 3_000


@pytest.fixture(name="crowded")
async def crowded_fixture(tmp_path):
    origin = configure_origin(tmp_path)
    (objects := tmp_path / "disk/objects").mkdir(parents=True)
    for number in range(VERSIONS):
        name = f"other:{number}"
        for key in layout.version_key(name), f"{layout.holds_folder(name)}/1", layout.data_key(f"{number}"):
            (objects / key.replace("/", ",")).touch()
    async with serve(origin.config, StandIn) as origin.url:
        await leave_witness(origin.writer().bucket)
        yield origin


def count_listed(monkeypatch) -> list:
    def counting(*arguments):
        listed.extend(page := list_keys(*arguments))
        return page

    listed, list_keys = [], ObjectFiles.list
    monkeypatch.setattr(ObjectFiles, "list", counting)
    return listed


async def test_a_purge_lists_few_keys(crowded, tmp_path, monkeypatch):
    await vouch_for_index(writer := crowded.writer())
    old = await save(writer, "m:1", write_folder(tmp_path / "1", {"own": noise(10), "shared": noise(20)}))
    await save(writer, "m:2", write_folder(tmp_path / "2", {"shared": noise(20)}))
    listed = count_listed(monkeypatch)
    assert await writer.purge(old, []) == 10 and len(listed) < 500


async def test_the_versions_with_a_file_are_found_by_few_keys(crowded, tmp_path, monkeypatch):
    await vouch_for_index(writer := crowded.writer())
    saved = await save(writer, "m:1", write_folder(tmp_path / "m", {"w": noise(10)}))
    listed = count_listed(monkeypatch)
    assert await writer.claims_beyond([], having=[saved.files[0].sha256]) == [(saved, 1)]
    assert len(listed) < 500


@pytest.mark.usefixtures("either_listing")
async def test_many_files_among_far_more_are_looked_up_one_by_one(tmp_path, monkeypatch):
    origin, hashes = configure_origin(tmp_path), [f"{number:05x}".ljust(64, "0") for number in range(20_000)]
    (objects := tmp_path / "disk/objects").mkdir(parents=True)
    for each in hashes:
        copy = layout.StoredCopy(each, layout.Kind.INLINE, "0" * 28, 0, 1, "")
        (objects / copy.key.replace("/", ",")).touch()
    async with serve(origin.config, StandIn) as origin.url:
        listed = count_listed(monkeypatch)
        assert all((await origin.writer().copies.find(hashes[::400])).values()) and len(listed) < 2_000


async def test_everyday_looks_list_few_keys(crowded, tmp_path, monkeypatch):
    writer = crowded.writer()
    manifest = await save(writer, "m:1", write_folder(tmp_path / "m", {"w": noise(10)}))
    await writer.bucket.delete(key := layout.version_key("m:1"))
    await writer.bucket.put(key, b"rotten")
    listed = count_listed(monkeypatch)
    assert await writer.sure_claim_of("new:1") == (None, False)
    assert not await neighbours.read(writer.bucket, "cluster")
    await writer.mend_claim(layout.Claim(manifest, 1))
    assert (await writer.claim_of("m:1")).manifest == manifest and len(listed) < 50


async def test_a_whole_listing_goes_on_after_its_short_first_page(crowded):
    assert len(await whole_sizes(crowded.writer().bucket, layout.VERSIONS)) == VERSIONS


async def test_a_site_lists_few_keys_for_its_own_facts_among_many_sites(crowded, monkeypatch):
    lists = LastingLists(Stores(crowded.writer()), Mock())
    await asyncio.gather(*(lists.write("c0", Lasting(f"{number:016x}")) for number in range(100)))
    listed = count_listed(monkeypatch)
    assert await lists.read([own := f"{50:016x}"]) == {own: Lasting(own)} and len(listed) < 50


async def test_long_listings_hold_up_no_short_one_and_end_with_their_callers(crowded, monkeypatch):
    def held(disk, prefix, after, count):
        (begun if count <= SHORT_LISTING else continued).append(prefix)
        if count > SHORT_LISTING:
            free.wait()
        return list_keys(disk, prefix, after, count)

    def counted(*arguments):
        try:
            return answer(*arguments)
        finally:
            ended.append(1)

    begun, continued, ended, free = [], [], [], threading.Event()
    list_keys, answer, callers = ObjectFiles.list, StandIn._list, []
    monkeypatch.setattr(ObjectFiles, "list", held)
    monkeypatch.setattr(StandIn, "_list", counted)
    request = f"GET /weightline?prefix=v1/ HTTP/1.1\r\nauthorization: Bearer {crowded.admin_token}\r\n\r\n"
    try:
        for _ in range(40):
            callers.append((await asyncio.open_connection("127.0.0.1", urlsplit(crowded.url).port))[1])
            callers[-1].write(request.encode())
        await asyncio.to_thread(eventually, lambda: len(begun) == 40)
        assert not await neighbours.read(crowded.writer().bucket, "cluster")
        for each in callers:
            each.close()
            await each.wait_closed()
    finally:
        free.set()
    await asyncio.to_thread(eventually, lambda: len(ended) > 40)
    assert len(continued) <= LONG_LISTINGS_AT_ONCE
    assert len(await whole_sizes(crowded.writer().bucket, layout.VERSIONS)) == VERSIONS


async def test_a_fleet_compares_a_mirrors_suspensions_as_often_as_two_sites_would(monkeypatch):
    names, mirror = [f"s{number:02}" for number in range(30)], Mock(bucket=AsyncMock())
    mirror.bucket.sizes.return_value = {}
    monkeypatch.setattr("weightline.controller.mirrors.whole_sizes", listing := AsyncMock(return_value={}))

    async def compares(name: str, now: float) -> bool:
        core = MagicMock(now=lambda: now, monotonic=lambda: now, recovery=AsyncMock())
        core.sites.me.name, core.sites.round_trip_s = name, lambda _: 0.1
        core.sites.others.return_value = dict.fromkeys({*names} - {name}, Mock(guest=False))
        mirrors, before = Mirrors(core), listing.await_count
        mirrors.site_in_charge = lambda _: None if name == names[0] else names[0]
        await mirrors._copy_records(mirror)
        return listing.await_count > before

    turns = [{name for name in names if await compares(name, turn * WATCH_EVERY_S)} for turn in range(30)]
    assert all(names[0] in each and len(each) <= 2 for each in turns)
    assert set().union(*turns) == {*names}, "one site may be the only one that reaches the mirror"


async def test_a_listing_of_a_middling_folder_runs_on_for_few_keys(crowded, monkeypatch):
    bucket = crowded.writer().bucket
    await asyncio.gather(*(bucket.put(f"{layout.CATALOGS}/one/{number}", b"") for number in range(100)))
    listed = count_listed(monkeypatch)
    assert len(await whole_sizes(bucket, f"{layout.CATALOGS}/one")) == 100 and len(listed) < 150
