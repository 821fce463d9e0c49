"""Reading from, writing to, copying into and clearing a second store."""

import asyncio
import errno
import shutil
import tempfile
import time
from contextlib import nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from tests.support.origin.audits import rot
from tests.support.origin.fake_bucket import fake_bucket, refusal
from tests.support.origin.pauses import Pauses
from tests.support.origin.stand_in import (
    StandInOrigin,
    noise,
    origin_in_loop,
    read_all,
    read_range,
    save,
    write_folder,
)
from tests.support.transfer.rig import until
from weightline.common.config import OriginAccess
from weightline.controller.store_risks import _look_at
from weightline.lab.cuts.switch import CUT_INBOUND
from weightline.net.network import HOST_NETWORK
from weightline.origin import disk, mirroring, multipart
from weightline.origin.addresses import check_options
from weightline.origin.evidence import Evidence
from weightline.origin.layout import Claim
from weightline.origin.process import serve
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.publish import tee
from weightline.publish.sources.folder import Folder
from weightline.records.mirrors import SECOND_FOLDER, Mirror
from weightline.records.reasons import Code, WeightlineError

FILES = {"large": noise(20_000_000), "small": noise(200_000), "tiny": b"tiny", "empty": b""}


@dataclass
class Pair:
    origin: StandInOrigin
    mirror: StandInOrigin
    folder: Path

    def stores(self, as_node: bool = False, first: str = "") -> Stores:
        network = HOST_NETWORK if as_node else None
        stores = Stores(Origin(OriginAccess(url=self.origin.url), network, token=self.origin.admin_token))
        stores.follow([Mirror("second", self.mirror.url)], first)
        return stores

    async def save(
        self, name: str = "m:1", files: dict[str, bytes] = FILES, only_origin: bool = False
    ) -> Claim:
        writer = self.origin.writer() if only_origin else self.stores()
        return Claim(await save(writer, name, write_folder(self.folder / name, files)), 1)

    async def sent(self) -> list[float]:
        return [await asyncio.to_thread(each.counter, "sent") for each in (self.origin, self.mirror)]


async def needs_only_a_look(stores: Stores, files) -> bool:
    with suppress(WeightlineError), patch("weightline.origin.evidence.ANSWER_S", 600):
        reads = []
        return not await Evidence(stores).damage_in(files, on_reading=lambda: reads.append(1)) and not reads
    return False


@pytest.fixture
async def pair(request, tmp_path):
    async with (
        origin_in_loop(tmp_path / "origin", **getattr(request, "param", {})) as origin,
        origin_in_loop(tmp_path / "mirror", tokens_file=origin.config.tokens_file) as mirror,
    ):
        mirror.admin_token = origin.admin_token
        yield Pair(origin, mirror, tmp_path)


async def test_a_publish_reads_its_source_once_for_both_stores(pair, monkeypatch):
    reads, parts = [], Folder.parts
    monkeypatch.setattr(
        Folder, "parts", lambda self, file, *a, **k: reads.append(file) or parts(self, file, *a, **k)
    )
    await save(
        pair.origin.writer(), "alone:1", write_folder(pair.folder / "a", {"large": noise(20_000_000, 1)})
    )
    alone = len(reads)
    files = (await pair.save(files={"large": FILES["large"]})).manifest.files
    assert len(reads) == 2 * alone
    assert await read_all(pair.mirror.writer(), files) == {"large": FILES["large"]}


@pytest.mark.parametrize("fault", ["full", "silent"])
async def test_a_mirror_that_fails_costs_no_publish_and_gets_no_record_without_bytes(
    pair, monkeypatch, fault
):
    write, ended = disk.Draft.write, []

    def write_or_fail(draft, offset, block):
        if "mirror" in draft.path.parts[-4] and offset > 10_000_000:
            while fault == "silent" and not ended:
                time.sleep(0.01)
            raise OSError(errno.ENOSPC, "the disk is full")
        write(draft, offset, block)

    monkeypatch.setattr(disk.Draft, "write", write_or_fail)
    monkeypatch.setattr(tee, "LAG_S", 0.5)
    try:
        claim = await pair.save()
    finally:
        ended.append(True)
    assert await read_all(pair.origin.writer(), claim.manifest.files) == FILES
    (large,) = (file for file in claim.manifest.files if file.path == "large")
    assert (await pair.mirror.writer().copies.find([large.sha256]))[large.sha256] == []


async def test_only_the_first_store_is_read_while_it_is_well(pair, monkeypatch):
    monkeypatch.setattr("weightline.origin.reading.LATE_S", 60.0)
    files = (await pair.save()).manifest.files
    for first, idle in (("", 1), ("second", 0)):
        before = await pair.sent()
        assert await read_all(pair.stores(True, first), files) == FILES
        assert (await pair.sent())[idle] == before[idle]


@pytest.mark.parametrize("pair", [{"bytes_per_s": 100_000}], indirect=True)
async def test_a_slow_origin_is_left_for_the_mirror(pair):
    files = (await pair.save()).manifest.files
    assert await read_all(pair.stores(True), files) == FILES
    assert (await pair.sent())[0] < len(FILES["large"]) / 2


async def test_a_silent_origin_is_left_and_then_returned_to(pair, monkeypatch):
    monkeypatch.setattr("weightline.origin.reading.RACE_EVERY_S", 0.0)
    files, stores = (await pair.save()).manifest.files, pair.stores(True)
    (small,) = (file for file in files if file.path == "small")
    pair.origin.set_switch(CUT_INBOUND)
    assert await read_all(stores, files) == FILES and await stores.chunk_list(small)
    pair.origin.set_switch(0)
    async with asyncio.timeout(60):
        while (before := await pair.sent()) and await read_range(stores, small, 0, 1000):
            if (await pair.sent())[1] == before[1]:
                break


async def test_a_file_is_lost_only_if_every_store_says_so(pair):
    (file,) = (await pair.save(files={"small": FILES["small"]})).manifest.files
    stores, heard = pair.stores(True), []
    stores.on_lost = heard.append
    pair.origin.holding(FILES["small"]).unlink()
    assert await read_all(stores, [file]) == {"small": FILES["small"]} and heard == [file.sha256]
    pair.mirror.holding(FILES["small"]).unlink()
    for url, code in (
        (pair.mirror.url, Code.ORIGIN_CHANGED),
        ("http://127.0.0.1:1", Code.ORIGIN_UNAVAILABLE),
    ):
        stores.follow([Mirror("second", url)])
        with pytest.raises(WeightlineError) as failed:
            await read_all(stores, [file])
        assert failed.value.reason.code is code


def _flip(store: StandInOrigin, at: int) -> None:
    with store.holding(FILES["large"]).open("r+b") as file:
        file.seek(at)
        file.write(bytes([FILES["large"][at] ^ 1]))


async def _has_large(store: Origin, claim: Claim) -> bool:
    return bool(await mirroring.sound_copies(store, [claim.manifest.files[1]]))


@pytest.mark.parametrize("has_holder", [False, True])
async def test_a_copy_that_meets_rot_in_its_source_marks_that(pair, has_holder):
    async def holder(file, offset, length):
        return FILES[file.path][offset : offset + length]

    claim, stores = await pair.save(), pair.stores()
    _flip(pair.mirror, 100)
    pair.origin.holding(FILES["large"]).unlink()
    with nullcontext() if has_holder else pytest.raises(WeightlineError, match="no store or machine"):
        await mirroring.copy_in(stores.origin, claim, stores.every[::-1], [holder] * has_holder)
    assert [await _has_large(each, claim) for each in stores.every] == [has_holder, False]


async def test_stores_that_are_rotten_in_neighbouring_chunks_mend_each_other(pair):
    claim, stores = await pair.save(), pair.stores()
    _flip(pair.mirror, 100)
    _flip(pair.origin, 100 + (large := claim.manifest.files[1]).chunk_bytes)
    assert not await mirroring.sound_copies(stores.origin, [large], [large.sha256])
    for store in stores.every:
        await mirroring.copy_in(store, claim, stores.every, [])
    for store in (pair.origin, pair.mirror):
        assert await read_all(store.writer(), claim.manifest.files) == FILES


async def test_two_stores_that_are_rotten_in_different_places_mend_each_other(pair):
    claim, stores = await pair.save(), pair.stores()
    rot(pair.origin.holding(FILES["large"]))
    with pair.mirror.holding(FILES["large"]).open("r+b") as file:
        file.write(b"rot")
    for store in stores.every:
        await mirroring.hash_once(store, claim.manifest.files)
    assert not await needs_only_a_look(stores, claim.manifest.files)
    for store in stores.every:
        assert await mirroring.copy_in(store, claim, stores.every, [])
        await mirroring.hash_once(store, claim.manifest.files)
    for each in (pair.origin, pair.mirror):
        assert await read_all(each.writer(), claim.manifest.files) == FILES
    assert await needs_only_a_look(stores, claim.manifest.files)


@pytest.mark.parametrize("path", ["large", "small", "tiny"])
async def test_wrong_bytes_from_a_holder_are_never_recorded(pair, path):
    claim, mirror = await pair.save(files={path: FILES[path]}, only_origin=True), pair.stores().mirrors[0]

    async def wrong(file, offset, length):
        return bytes(length)

    async def right(file, offset, length):
        return FILES[path][offset : offset + length]

    with pytest.raises(WeightlineError, match="no store or machine"):
        await mirroring.copy_in(mirror, claim, [], [wrong])
    assert pair.mirror.objects("files") == pair.mirror.objects("data") == []
    await mirroring.copy_in(mirror, claim, [], [wrong, right])
    assert await read_all(mirror, claim.manifest.files) == {path: FILES[path]}


@pytest.mark.parametrize("step", range(12))
async def test_a_fill_that_pauses_anywhere_keeps_its_files_from_another_versions_purge(pair, step):
    files = {"small": FILES["small"]}
    purged, kept = await pair.save("old:1", files), await pair.save("new:1", files)
    stores, purger = pair.stores(), pair.stores().mirrors[0]
    pauses = Pauses(purger.bucket, step)
    clearing = await pauses.run_until_paused(purger.clear(purged.manifest, ()))
    assert await mirroring.copy_in(stores.mirrors[0], kept, [stores.origin], [])
    pauses.resume.set()
    await clearing
    assert await read_all(pair.mirror.writer(), kept.manifest.files) == files


async def test_a_mirror_deletes_only_the_purged_versions_files_and_takes_them_no_more(pair):
    unheld, purged = await pair.save("unheld:1", {"a": noise(100_000)}), await pair.save()
    stores = pair.stores()
    await stores.mirrors[0].clear(purged.manifest, ())
    assert not await mirroring.copy_in(stores.mirrors[0], purged, [stores.origin], [])
    assert len(pair.mirror.objects("files")) == 1 and await read_all(stores.mirrors[0], unheld.manifest.files)


async def test_a_second_folder_outlives_the_first_but_is_no_other_device(origin, tmp_path):
    config = replace(origin.config, dir=str(tmp_path / "one"), mirror_dir=str(tmp_path / "two"))

    def stores_at(url: str) -> Stores:
        stores = Stores(Origin(OriginAccess(url=url), HOST_NETWORK, token=origin.admin_token))
        stores.follow([Mirror("mirror", url + SECOND_FOLDER)])
        return stores

    async with serve(config) as url:
        stores = stores_at(url)
        files = (await save(stores, "m:1", write_folder(tmp_path / "m", FILES))).files
        for store in stores.every:
            await mirroring.hash_once(store, files)
        assert not await needs_only_a_look(stores, files)
        for store in stores.every:
            assert store.id in (await store.copies.find([files[1].sha256]))[files[1].sha256][0].hashed_in
    shutil.rmtree(tmp_path / "one" / "objects")
    async with serve(config) as url:
        assert await read_all(stores_at(url), files) == FILES
        with pytest.raises(WeightlineError, match="mount its disk"):
            await read_all(Origin(OriginAccess(url=url), HOST_NETWORK, token=origin.admin_token), files)


@pytest.mark.parametrize(
    ("option", "words"),
    [
        ({"endpoint": "https://me:hunter2@gateway:9000"}, "would reach every node"),
        ({"timeout": "30s"}, "is not an option"),
    ],
)
def test_an_option_with_a_password_or_for_the_http_client_is_refused(option, words):
    check_options("mirror", "s3://spare", {"endpoint": "https://gateway:9000/a@b"})
    with pytest.raises(WeightlineError, match=words) as refused:
        check_options("mirror", "s3://spare", option)
    assert "hunter2" not in str(refused.value)


async def test_a_folder_whose_disk_has_turned_read_only_is_still_served(pair, monkeypatch):
    files = (await pair.save()).manifest.files
    monkeypatch.setattr(tempfile, "TemporaryFile", Mock(side_effect=OSError(errno.EROFS, "read-only")))
    async with serve(replace(pair.mirror.config, listen="127.0.0.1:0")) as url:
        store = Origin(OriginAccess(url=url), token=pair.origin.admin_token)
        assert await read_all(store, files) == FILES


def _drafts(store: StandInOrigin) -> list[Path]:
    return list(Path(store.config.dir, "drafts").iterdir())


async def test_a_publish_whose_source_fails_leaves_no_parts_in_the_mirror(pair):
    async def parts():
        for _ in range(3):
            yield bytes(mirroring.PART_BYTES)
        await until(lambda: _drafts(pair.mirror))
        raise WeightlineError(Code.BAD_REQUEST, "the source has changed")

    with pytest.raises(WeightlineError, match="the source has changed"):
        await tee.Tee(pair.stores()).put_parts("v1/data/x", parts(), mirroring.PART_BYTES, 4)
    await until(lambda: not _drafts(pair.mirror))
    assert pair.mirror.objects("data") == []


async def test_an_upload_that_was_given_up_on_a_full_disk_does_not_keep_it_full(pair, monkeypatch):
    def write_or_fail(draft, offset, block):
        if "mirror" in draft.path.parts[-4] and offset > 10_000_000:
            raise OSError(errno.ENOSPC, "the disk is full")
        write(draft, offset, block)

    write = disk.Draft.write
    monkeypatch.setattr(disk.Draft, "write", write_or_fail)
    monkeypatch.setattr(tee, "LAG_S", 0.5)
    await pair.save(files={"large": FILES["large"]})
    assert _drafts(pair.mirror)
    monkeypatch.setattr(multipart, "time", Mock(monotonic=lambda: time.monotonic() + 60))
    await pair.mirror.writer().bucket.sizes("v1/data")
    assert not _drafts(pair.mirror)


def test_no_later_part_gives_such_an_upload_its_hour_back_until_the_failed_one_is_written(monkeypatch):
    monkeypatch.setattr(multipart, "time", Mock(monotonic=(now := Mock(return_value=0.0))))
    draft = Mock(write=Mock(side_effect=[OSError(errno.ENOSPC, "the disk is full"), None, None]))
    upload, block = multipart.MultipartUpload("key", draft), memoryview(bytes(5))
    upload.offset_of(1, 10)
    with pytest.raises(OSError, match="full"):
        upload.write(upload.offset_of(2, 10) + 5, block)
    now.return_value = 20.0
    upload.write(again_at := upload.offset_of(2, 10), block)
    assert 40 < upload.ends_at < 60
    upload.write(again_at + 5, block)
    assert upload.ends_at > 3600


async def test_a_buckets_device_is_known_without_the_right_to_read_its_versioning():
    async def deny(request):
        return refusal(403, "AccessDenied") if "versioning" in request.query else None

    async with fake_bucket() as server:
        server.fault, store = deny, Origin(OriginAccess(url="s3://origin", options=server.options))
        assert await _look_at(store) == (await store.device(), False)
