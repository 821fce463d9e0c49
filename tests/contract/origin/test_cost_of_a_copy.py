"""Copying, hashing and examining a version take few more requests than it has objects, and little memory."""

from collections import Counter
from unittest.mock import Mock

import pytest

from tests.support.origin.audits import rot
from tests.support.origin.stand_in import noise, origin_in_loop, read_all, save, write_folder
from weightline.origin import mirroring, server
from weightline.origin.bucket import Bucket
from weightline.origin.examiner import Examiner
from weightline.origin.layout import Claim
from weightline.origin.server import StandIn
from weightline.records.reasons import WeightlineError

FILES = {f"{number}.dat": noise(100, number) for number in range(20)}


@pytest.fixture
async def mirror(tmp_path):
    async with origin_in_loop(tmp_path / "mirror") as running:
        yield running


@pytest.fixture
async def claim(origin, tmp_path) -> Claim:
    return Claim(await save(origin.writer(), "m:1", write_folder(tmp_path / "m", FILES)), 1)


@pytest.fixture
def requests(claim, monkeypatch) -> Counter[str]:
    def counting(stand_in, request, holder):
        counts["listings" if request.query else request.command] += 1
        return route(stand_in, request, holder)

    counts, route = Counter[str](), StandIn._route
    monkeypatch.setattr(StandIn, "_route", counting)
    return counts


async def test_a_copy_reads_and_writes_each_file_once(origin, mirror, claim, requests):
    assert await mirroring.copy_in(mirror.writer(), claim, [origin.writer()], [])
    assert requests == {"PUT": 2 * len(FILES) + 1, "GET": len(FILES) + 2, "HEAD": 4, "listings": 1}
    assert await read_all(mirror.writer(), claim.manifest.files) == FILES


async def test_small_files_are_read_back_together_and_rot_is_still_found(origin, claim, requests):
    rot(origin.holding(FILES["7.dat"]))
    await mirroring.hash_once(store := origin.writer(), claim.manifest.files)
    assert requests["PUT"] == len(FILES) and requests.total() < len(FILES) + 8
    sound = await mirroring.sound_copies(store, claim.manifest.files)
    assert [file.path for file in claim.manifest.files if file.sha256 not in sound] == ["7.dat"]
    assert all(mirroring.is_hashed(store, copy) for copy in sound.values())


async def test_one_request_finds_files_gone_and_one_finds_them_back(origin, claim, requests):
    store, kept = origin.writer(), {path: path.read_bytes() for path in origin.objects("files")}
    examiner, files = Examiner(store.bucket, store.copies), claim.manifest.files
    for path in kept:
        path.unlink()
    known = {each.sha256: each for each in await examiner.damage_in(files)}
    assert len(known) == len(FILES) and requests.total() == 1
    for path, content in kept.items():
        path.write_bytes(content)
    assert not await examiner.damage_in(files, known=known) and requests.total() == 2
    rot(origin.holding(FILES["7.dat"]))
    assert [each.path for each in await examiner.damage_in(files, known=known)] == ["7.dat"]


async def test_an_origin_of_release_0_9_0_is_listed_file_by_file(origin, claim, monkeypatch):
    hashes = [*(file.sha256 for file in claim.manifest.files), "0" * 64]
    found = await origin.writer().copies.find(hashes)
    monkeypatch.setattr(server, "LIST", "no key")
    assert await origin.writer().copies.find(hashes) == found and sum(map(len, found.values())) == len(FILES)


@pytest.mark.parametrize("page", [b"", b"<html>Back soon</html>"])
async def test_a_gateways_page_does_not_pass_for_absent_files(origin, monkeypatch, page):
    monkeypatch.setattr(StandIn, "_list_files", lambda *_: server.Reply(200, page))
    with pytest.raises(WeightlineError, match="gateway"):
        await origin.writer().copies.find(["0" * 64, "1" * 64])


async def test_a_huge_file_is_read_in_small_ranges_and_sent_a_part_at_a_time(origin, claim, monkeypatch):
    async def holder(file, offset, length):
        lengths.append(length)
        return bytes(min(length, mirroring.PART_BYTES))

    async def put_parts(bucket, key, parts, part_bytes, width):
        sending.append(part_bytes * width)
        await anext(parts)
        raise InterruptedError

    lengths, sending = [], []
    monkeypatch.setattr(Bucket, "put_parts", put_parts)
    huge = Mock(bytes=1600 * 10**9, chunk_bytes=2**21, sha256="0" * 64)
    with pytest.raises(InterruptedError):
        await mirroring._copy_file(origin.writer(), huge, [], [holder])
    assert sum(lengths) + sum(sending) < 250e6


async def test_a_huge_files_ranges_make_up_its_larger_parts(origin, mirror, tmp_path, monkeypatch):
    monkeypatch.setattr(mirroring, "_MAX_PARTS", 3)
    files = {"w": noise(31_000_000)}
    claim = Claim(await save(origin.writer(), "m:1", write_folder(tmp_path / "m", files)), 1)
    assert await mirroring.copy_in(mirror.writer(), claim, [origin.writer()], [])
    is_right = await read_all(mirror.writer(), claim.manifest.files) == files
    assert is_right
