"""A look for one name costs the origin a few keys, however many versions it has."""

import pytest

from tests.support.origin.purges import vouch_for_index
from tests.support.origin.stand_in import configure_origin, noise, save, write_folder
from weightline.origin import layout, neighbours
from weightline.origin.disk import ObjectFiles
from weightline.origin.listing import leave_witness, whole_sizes
from weightline.origin.process import serve
from weightline.origin.server import StandIn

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
