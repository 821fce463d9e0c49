"""The own origin gives no false answer when its disk fails, is missing, or is mended by hand."""

import errno
import os
import shutil
import threading
from pathlib import Path
from unittest.mock import Mock

import pytest

from tests.support.clusters.local import eventually
from tests.support.origin.stand_in import configure_origin, noise, read_all, save, write_folder
from weightline.origin import disk
from weightline.origin.examiner import Examiner
from weightline.origin.process import serve
from weightline.records.reasons import WeightlineError


def failing_once(monkeypatch, owner: object, name: str) -> None:
    real = getattr(owner, name)

    def fail(*_: object) -> None:
        monkeypatch.setattr(owner, name, real)
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(owner, name, fail)


async def test_a_file_is_sent_again_whole_after_the_sync_of_one_part_has_failed(
    origin, tmp_path, monkeypatch
):
    monkeypatch.setattr("weightline.publish.storing.PART_BYTES", 5 * 1024**2)
    files, real, failed = {"w": noise(20_000_000)}, os.fdatasync, []

    def lose_every_page_once(descriptor: int) -> None:
        if not failed and (size := os.fstat(descriptor).st_size) > 10_000_000:
            failed.append(os.pwrite(descriptor, bytes(size), 0))
            raise OSError(errno.EIO, "Input/output error")
        real(descriptor)

    monkeypatch.setattr(os, "fdatasync", lose_every_page_once)
    manifest = await save(origin.writer(), "m:1", write_folder(tmp_path / "m", files))
    is_right = await read_all(origin.reader(), manifest.files) == files
    assert failed and is_right


def test_a_link_whose_sync_has_failed_is_made_anew(tmp_path, monkeypatch):
    objects = disk.ObjectFiles(tmp_path / "origin")
    failing_once(monkeypatch, disk, "sync")
    with pytest.raises(OSError, match="Input/output"):
        objects.keep("v1/a", objects.draft())
    assert not objects.has("v1/a")
    assert objects.keep("v1/a", objects.draft()) is True


@pytest.mark.parametrize("is_read_whole", [False, True])
async def test_a_file_is_lost_for_as_long_as_the_disk_cannot_read_it(
    origin, tmp_path, monkeypatch, request, is_read_whole
):
    if is_read_whole:
        request.getfixturevalue("whole_reads")
    writer = origin.writer()
    manifest = await save(writer, "m:1", write_folder(tmp_path / "m", {"w": noise(3_000_000)}))
    sendfile, pread, preadv = os.sendfile, os.pread, os.preadv

    def check(offset: int, count: int) -> None:
        if offset <= 2_000_000 < offset + count:
            raise OSError(errno.EIO, "Input/output error")

    async def damage() -> list:
        reader = origin.reader()
        examiner = Examiner(reader.bucket, reader.copies, may_mark=False)
        return await examiner.damage_in(manifest.files, [manifest.files[0].sha256])

    with monkeypatch.context() as bad:
        bad.setattr(os, "sendfile", lambda to, fd, at, count: check(at, count) or sendfile(to, fd, at, count))
        bad.setattr(os, "pread", lambda fd, count, at: check(at, count) or pread(fd, count, at))
        bad.setattr(os, "preadv", lambda fd, into, at: check(at, len(into[0])) or preadv(fd, into, at))
        assert await damage()
    assert not await damage()


async def test_the_origin_does_not_start_without_the_disk_that_it_has_served_from(tmp_path):
    settings = configure_origin(tmp_path / "origin").config
    async with serve(settings):
        pass
    shutil.rmtree(settings.dir)
    with pytest.raises(WeightlineError, match="mount its disk"):
        async with serve(settings):
            pass
    os.makedirs(f"{settings.dir}/objects")
    async with serve(settings):
        pass


def test_a_file_that_is_put_back_is_served_without_a_restart(tmp_path):
    objects = disk.ObjectFiles(tmp_path / "origin")
    Path(objects.path("v1/a")).write_bytes(b"a")
    os.utime(tmp_path / "origin/objects", (1, 1))
    assert [key for key, _ in objects.list("v1/", "", 10)] == ["v1/a"] and objects.has("v1/a")


def test_no_listing_of_a_large_store_waits_for_that_search(tmp_path, monkeypatch):
    objects, may_end = disk.ObjectFiles(tmp_path / "origin"), threading.Event()
    monkeypatch.setattr(disk, "_SCANNED_AT_ONCE", 0)
    objects.keys_on_disk = lambda: (may_end.wait(30), {"v1/a"})[1]
    Path(objects.path("v1/a")).write_bytes(b"a")
    os.utime(tmp_path / "origin/objects", (1, 1))
    assert not objects.list("v1/", "", 10)
    may_end.set()
    eventually(lambda: objects.has("v1/a"))


def test_an_object_that_was_read_lately_is_not_served_once_it_cannot_be_opened(tmp_path, monkeypatch):
    objects = disk.ObjectFiles(tmp_path / "origin")
    objects.keep("v1/a", objects.draft())
    assert objects.open("v1/a")[0] is objects.open("v1/a")[0]
    os.chmod(objects.path("v1/a"), 0)
    # Root may open any file.
    monkeypatch.setattr(disk, "SharedFile", Mock(side_effect=PermissionError))
    with pytest.raises(PermissionError):
        objects.open("v1/a")


def test_a_listing_shows_an_object_or_the_one_that_has_replaced_it_meanwhile(tmp_path):
    objects = disk.ObjectFiles(tmp_path / "origin")
    for key in ("v1/list/1", "v1/witness"):
        objects.keep(key, objects.draft())

    def replace_first(key: str) -> str:
        del objects.path
        objects.keep("v1/list/2", objects.draft())
        objects.delete("v1/list/1")
        return objects.path(key)

    objects.path = replace_first
    assert [key for key, _ in objects.list("v1/", "", 10)] == ["v1/list/2", "v1/witness"]


def test_a_restart_deletes_its_own_drafts_and_nothing_that_others_keep_beside_them(tmp_path):
    drafts = disk.ObjectFiles(tmp_path).draft().path.parent
    (drafts / "paper.txt").touch()
    (drafts / ("a" * 24)).mkdir()
    disk.ObjectFiles(tmp_path)
    assert {path.name for path in drafts.iterdir()} == {"paper.txt", "a" * 24}
