"""A purge that goes by the index spares all that a listing of every hold and claim would."""

import time
from types import SimpleNamespace

import pytest

from tests.support.origin.purges import sweep, vouch_for_index
from tests.support.origin.stand_in import noise, read_all, save, write_folder
from weightline.origin import layout, uses
from weightline.publish.upload import upload

FILES = {"a": noise(10), "b": noise(100_000), "c": noise(30)}


@pytest.fixture(name="twins")
async def twins_fixture(origin, tmp_path):
    source = write_folder(tmp_path / "m", FILES)
    return [await save(origin.writer(), name, source) for name in ("ours:1", "theirs:1")]


async def lose(writer, folder: str, most: int | None = None) -> None:
    """Of the version that is not purged."""
    name = layout.name_hash_in(layout.version_key("theirs:1"))
    for key in [key for key in await writer.bucket.sizes(folder) if name in key][:most]:
        await writer.bucket.delete(key)


async def test_a_cluster_that_writes_no_entries_keeps_its_files(origin, twins):
    await vouch_for_index(writer := origin.writer())
    await writer.bucket.put(f"{layout.CATALOGS}/older/c0/1.json", b"{}")
    await lose(writer, layout.USES)
    assert await writer.purge(twins[0], []) == 0


@pytest.mark.parametrize("beside", [None, [layout.hashed("theirs:1")]], ids=["any", "a site's"])
async def test_a_lost_entry_frees_no_file_of_a_version_that_is_read_anyway(origin, twins, beside):
    await vouch_for_index(writer := origin.writer())
    await lose(writer, layout.USES)
    assert await writer.purge(twins[0], [], beside=beside) == 0


@pytest.mark.parametrize("change", [uses.put_hold, uses.drop_hold])
async def test_a_hold_is_never_without_its_entries(change):
    hold, hashes = f"{layout.holds_folder('m:1')}/1", ["a" * 64, "b" * 64]
    every = {hold, *uses.entries(hold, hashes)}
    there = set() if change is uses.put_hold else set(every)

    async def toggle(key: str, *_: bytes) -> None:
        there.symmetric_difference_update({key})
        assert hold not in there or there == every

    await change(SimpleNamespace(put=toggle, delete=toggle), hold, hashes)
    assert there == (every if change is uses.put_hold else set())


async def test_a_claim_whose_hold_is_lost_keeps_its_files(origin, twins):
    await vouch_for_index(writer := origin.writer())
    await lose(writer, layout.HOLDS)
    assert await writer.purge(twins[0], []) == 0


@pytest.mark.parametrize(("entries", "holds"), [(1, 0), (3, 0), (3, 1)])
async def test_the_index_is_completed_from_holds_and_claims(origin, twins, entries, holds):
    await lose(writer := origin.writer(), layout.USES, entries)
    await lose(writer, layout.HOLDS, holds)
    await writer.complete_index()
    assert len(await writer.bucket.sizes(layout.USES)) == len(twins) * len(FILES)
    await vouch_for_index(writer)
    assert await writer.purge(twins[0], []) == 0


async def test_a_hold_on_very_many_files_has_one_entry_and_keeps_them_all(origin, tmp_path, monkeypatch):
    monkeypatch.setattr(uses, "MOST_ENTRIES", 2)
    await vouch_for_index(writer := origin.writer())
    wide = await save(writer, "wide:1", write_folder(tmp_path / "wide", FILES))
    assert len(await writer.bucket.sizes(layout.USES)) == 2
    narrow = await save(writer, "narrow:1", write_folder(tmp_path / "narrow", {"a": FILES["a"]}))
    assert await writer.purge(narrow, []) == 0
    assert await writer.purge(wide, []) == wide.bytes and len(await writer.bucket.sizes(layout.USES)) == 1


async def test_a_sweep_spares_what_only_another_site_remembers(origin, tmp_path):
    async def needed_among(files):
        return {file.sha256 for file in files if file.bytes > 10}

    entries = await upload(write_folder(tmp_path / "m", FILES), writer := origin.writer())
    assert await writer.sweep([], week_on := time.time() + 8 * 86_400, needed_among) == 10
    assert await read_all(origin.reader(), entries[1:]) == {"b": FILES["b"], "c": FILES["c"]}
    assert await sweep(writer, [], week_on) == 100_030
