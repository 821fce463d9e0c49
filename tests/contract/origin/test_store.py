"""Reading from the origin, completing manifests and claiming names."""

import hashlib
import os

import pytest

from tests.support.origin.stand_in import listing, noise, read_all, read_range, save, write_folder
from weightline.common.chunks import digest_of, hash_chunks
from weightline.origin import layout
from weightline.origin.layout import Claim
from weightline.publish.upload import upload
from weightline.records.reasons import Code, WeightlineError

MIB = 1024 * 1024
SIZES = [0, 1, 65_536, 65_537, MIB, MIB + 1, 8 * MIB, 8 * MIB + 1, 16 * MIB, 25 * MIB + 7]


async def test_every_size_comes_back_with_its_hashes(origin, tmp_path):
    files = {f"sub/{size}.dat": noise(size) for size in SIZES} | {"twin.dat": noise(MIB + 1)}
    manifest = await save(origin.writer(), "m:1", write_folder(tmp_path / "m", files))
    reader = origin.reader()
    assert [file.path for file in manifest.files] == sorted(files)
    assert await read_all(reader, manifest.files) == files
    for file in manifest.files:
        content = files[file.path]
        assert file.sha256 == hashlib.sha256(content).hexdigest()
        assert await reader.chunk_list(file) == hash_chunks(content, file.chunk_bytes)
        assert file.digest == digest_of(hash_chunks(content, file.chunk_bytes))
        at = file.bytes // 3
        assert await read_range(reader, file, at, at) == content[at : 2 * at]
        whole = [bytes(piece) async for piece in reader.read(file, at, at, at_once=True)]
        assert whole == ([content[at : 2 * at]] if at else [])


@pytest.mark.parametrize("size", [1000, 3 * MIB])
@pytest.mark.parametrize("damage", ["cut", "removed"])
async def test_a_damaged_file_is_named_and_a_new_publish_restores_it(origin, tmp_path, size, damage):
    source = write_folder(tmp_path / "m", {"shard-3.dat": noise(size)})
    (file,) = (await save(origin.writer(), "m:1", source)).files
    reader = origin.reader()
    await read_range(reader, file, 0, 10)
    stored = origin.holding(noise(size))
    os.truncate(stored, size // 2) if damage == "cut" else stored.unlink()
    for offset in (0, size - 10):
        with pytest.raises(WeightlineError, match=r"shard-3\.dat") as refusal:
            await read_range(reader, file, offset, 10)
        assert refusal.value.reason.code is Code.ORIGIN_CHANGED
    with pytest.raises(WeightlineError, match=r"no file with the SHA-256 of 'shard-3\.dat'"):
        await origin.writer().complete_manifest("m:2", listing([file]))
    await upload(source, origin.writer())
    assert await read_range(reader, file, 0, size) == noise(size)


async def test_repair_replaces_bytes_that_rotted_in_place(origin, tmp_path):
    source = write_folder(tmp_path / "m", {"w": noise(2 * MIB)})
    manifest = await save(origin.writer(), "m:1", source)
    origin.holding(noise(2 * MIB)).write_bytes(bytes(2 * MIB))
    assert await save(origin.writer(), "m:1", source, repair=True) == manifest
    assert await read_all(origin.reader(), manifest.files) == {"w": noise(2 * MIB)}


async def test_a_wrong_chunk_list_is_never_returned(origin, tmp_path):
    (file,) = await upload(write_folder(tmp_path / "m", {"w": noise(MIB)}), origin.writer())
    (record,) = origin.objects("files")
    right = await origin.reader().chunk_list(file)
    record.write_bytes(record.read_bytes().replace(right, right[:-1] + bytes([right[-1] ^ 1])))
    with pytest.raises(WeightlineError, match="damaged chunk list"):
        await origin.reader().chunk_list(file)


async def test_a_wrong_hash_or_size_leaves_nothing_behind(origin, tmp_path):
    writer = origin.writer()
    (file,) = await upload(write_folder(tmp_path / "m", {"w": noise(MIB)}), writer)
    later = hashlib.sha256(b"later").hexdigest()
    before = origin.objects()
    with pytest.raises(WeightlineError, match="no file with"):
        await writer.complete_manifest("bad:1", [("w", 5, later)])
    with pytest.raises(WeightlineError, match="has 1048576 bytes, not 5"):
        await writer.complete_manifest("bad:1", [("w", 5, file.sha256)])
    assert origin.objects() == before
    manifest = await save(writer, "good:1", write_folder(tmp_path / "n", {"w": b"later"}))
    assert await read_all(origin.reader(), manifest.files) == {"w": b"later"}


async def test_a_name_keeps_its_bytes_even_after_a_purge(origin, tmp_path):
    writer = origin.writer()
    manifest = await save(writer, "org/m:1", write_folder(tmp_path / "a", {"w": b"first"}))
    await writer.claim(Claim(manifest, 1))
    await writer.purge(manifest, [])
    with pytest.raises(WeightlineError) as refusal:
        await save(writer, "org/m:1", write_folder(tmp_path / "b", {"w": b"other"}))
    assert refusal.value.reason.code is Code.VERSION_CONFLICT


@pytest.mark.usefixtures("either_listing")
async def test_many_hashes_are_found_among_many_more(origin, tmp_path, monkeypatch):
    for module in ("bucket", "copies", "server"):
        monkeypatch.setattr(f"weightline.origin.{module}.PAGE_KEYS", 3)
    writer = origin.writer()
    entries = await upload(write_folder(tmp_path / "m", {f"{n}": b"%d" % n for n in range(300)}), writer)
    await upload(write_folder(tmp_path / "n", {f"{n}": b"%d" % n for n in range(100)}), writer, repair=True)
    everything = layout.copies_in(await writer.bucket.sizes(layout.FILES))
    wanted = [entry.sha256 for entry in entries[::4]]
    absent = ["0" * 64, "8" * 64, "f" * 64]
    found = await writer.copies.find(wanted + absent)
    assert found == {sha256: everything[sha256] for sha256 in wanted} | {sha256: [] for sha256 in absent}


async def test_the_first_claim_fixes_the_folders(origin, tmp_path):
    writer = origin.writer()
    first = await save(writer, "m:1", write_folder(tmp_path / "m", {"w": b"w"}))
    second = await writer.complete_manifest("m:1", listing(first.files), ["new"])
    assert (await writer.claim(Claim(second, 1))).manifest == first
