"""Disks that are slow, shared or without direct reads, and the instant of a commit."""

import errno
import mmap
import os
import time

import pytest
from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.open_files import MIB, held_bytes
from tests.support.agent.scene import MB, Scene
from weightline.agent import kernel
from weightline.agent.store import files
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.agent.store.reclaiming import Reclaimer
from weightline.common.files import sync
from weightline.policy.agent import events

MODEL = manifest_of("m:1", a=300 * MB)


def test_mapped_pages_hide_a_disk_that_has_no_direct_reads(tmp_path, monkeypatch):
    (path := tmp_path / "w").write_bytes(os.urandom(MIB))
    sync(path)
    monkeypatch.setattr(kernel, "bypass_cache", lambda _: False)
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as pages:
        if kernel.is_on_tmpfs(file.fileno()):
            pytest.skip("there is no disk")
        assert pages[:]
        assert kernel.hides_disk(file.fileno())


def test_verify_does_not_call_a_copy_sound_whose_disk_it_could_not_read():
    scene = Scene()
    scene.run(MODEL)
    tell = scene.agent.tell
    scene.agent.tell = lambda e: tell(
        replace(e, shadowed=tuple(e.sound)) if isinstance(e, events.Inspected) else e
    )
    tell(events.VerifyAsked(1, None))
    scene.settle()
    (answer,) = scene.agent.answers
    assert answer.checked == () and "could not read the disk beneath m:1" in answer.refusal.message


def test_a_folder_takes_the_place_of_its_link_in_one_step(tmp_path, monkeypatch):
    (tmp_path / "staged").mkdir()
    (tmp_path / "staged/w").write_text("w")
    (tmp_path / "copy").symlink_to("staged")
    unlink, seen = os.unlink, []

    def look_meanwhile(path: str) -> None:
        with files.open_first([f"{tmp_path}/staged/w", f"{tmp_path}/copy/w"]) as file:
            seen.append(file.read())
        unlink(path)
        seen.append((tmp_path / "copy/w").read_bytes())

    monkeypatch.setattr(os, "unlink", look_meanwhile)
    files.rename(f"{tmp_path}/staged", f"{tmp_path}/copy")
    assert (seen, os.listdir(tmp_path)) == ([b"w", b"w"], ["copy"])


def test_a_disk_that_frees_slowly_frees_everything_before_the_fetch(tmp_path, monkeypatch):
    (tmp_path / "blob").write_bytes(bytes(30 * MIB))
    truncate = os.ftruncate
    monkeypatch.setattr(os, "ftruncate", lambda *where: time.sleep(0.8) or truncate(*where))
    reclaimer = Reclaimer(MIB)
    reclaimer.unlink(f"{tmp_path}/blob")
    reclaimer.get_ahead()
    assert held_bytes(tmp_path) == 0


def test_what_others_add_is_measured_by_its_blocks_and_counts_at_once(tmp_path):
    disk = Disk(Directory(str(tmp_path)))
    for name in ("theirs", "copies/ours"):
        (tmp_path / name).write_bytes(os.urandom(MIB))
    os.link(tmp_path / "theirs", tmp_path / "again")
    (tmp_path / "sparse").touch()
    os.truncate(tmp_path / "sparse", 100 * MIB)
    assert disk.foreign_bytes() == MIB and disk.survey(1).files["sparse"].bytes == 0

    scene = Scene()
    scene.cache(MODEL)
    for size, kept in ((600 * MB, ("m:1",)), (600 * MB, ("m:1",)), (800 * MB, ())):
        scene.agent.tell(events.ForeignFilesMeasured(size))
        scene.settle()
        assert scene.inventory == kept


def test_a_linked_file_keeps_its_bytes_if_there_is_no_room_to_copy_it(tmp_path, monkeypatch):
    (path := tmp_path / "w").write_bytes(content := os.urandom(MIB))
    os.link(path, tmp_path / "other")

    def fill_the_disk(*_) -> int:
        # This is also what a kill during the copy would leave.
        assert path.read_bytes() == content
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        patch.setattr(os, "sendfile", fill_the_disk)
        files.own_file(str(path), MIB, before_copying=lambda: None)
    assert sorted(os.listdir(tmp_path)) == ["other", "w"] and path.read_bytes() == content
    files.own_file(str(path), MIB, before_copying=lambda: None)
    assert sorted(os.listdir(tmp_path)) == ["other", "w"] and path.read_bytes() == content
    assert path.stat().st_nlink == 1


def test_a_failure_at_a_name_that_is_not_text_can_be_reported(tmp_path):
    error = PermissionError(errno.EACCES, "Permission denied", os.fsdecode(b"caf\xe9"))
    assert b"caf" in Disk(Directory(str(tmp_path))).failure(1, error, None).reason.message.encode()
