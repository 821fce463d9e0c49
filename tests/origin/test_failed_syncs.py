"""The own origin acknowledges nothing that a failed sync may have kept from its disk."""

import errno
import os

import pytest

from tests.support.origin import noise, read_all, save, write_folder
from weightline.origin import disk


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
