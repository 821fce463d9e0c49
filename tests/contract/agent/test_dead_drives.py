"""A store fails only if its drive neither takes a write nor gives a read."""

import errno
import os
import subprocess
from contextlib import nullcontext, suppress
from glob import glob

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.loop_disk import can_mount, loop_disk
from tests.support.agent.scene import MB, Scene
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.policy.agent import events
from weightline.records.machines import Inventory


@pytest.mark.skipif(not can_mount(), reason="it needs root and a loop device")
@pytest.mark.parametrize("fault", ["full", "read-only", "shut down"])
def test_only_a_drive_that_answers_nothing_fails_its_probe_and_its_survey(tmp_path, fault):
    with loop_disk(tmp_path / "drive", 16 * 2**20) as drive:
        disk = Disk(Directory(str(drive.folder)))
        (drive.folder / "manifests" / "m@1").write_bytes(b"a record")
        disk.probe()
        if fault == "full":
            with suppress(OSError), open(drive.folder / "other", "wb", buffering=0) as file:
                while file.write(bytes(4096)):
                    pass
        elif fault == "read-only":
            subprocess.run(["mount", "-o", "remount,ro", drive.folder], check=True)
        else:
            drive.shut_down()
        for work in disk.probe, lambda: disk.survey(1):
            with (
                pytest.raises(OSError, match=f"Errno {errno.EIO}") if fault == "shut down" else nullcontext()
            ):
                work()
        holds_it = any(os.path.realpath(each) == str(drive.folder) for each in glob("/proc/self/fd/*"))
        assert holds_it == (fault != "shut down"), "a dead file system must be free to be mounted anew"


@pytest.mark.parametrize("is_full", [False, True])
def test_the_catalog_hears_of_a_failed_store_until_it_works_again_with_its_copies(is_full):
    scene = Scene()
    scene.cache(manifest_of("m:1", w=MB))
    scene.agent.send = (sent := []).append
    scene.agent.disk_is_full = lambda: is_full
    scene.agent.disk_fails = lambda: True
    scene.agent.tell(events.StoreReplaced())
    for fails in (True, True, False):
        scene.settle()
        scene.agent.disk_fails = lambda fails=fails: fails
        scene.wait(6)
    scene.settle()
    told = [(each.versions, each.failure) for each in sent if isinstance(each, Inventory)]
    assert told == [((), "" if is_full else "the disk failed"), (("m:1",), "")]


def test_a_removal_that_failed_with_the_whole_drive_is_tried_again_as_soon_as_that_is_back():
    scene = Scene()
    scene.cache(manifest_of("old:1", old=600 * MB))
    scene.agent.disk_fails = lambda: True
    start = scene.queue(wanted := manifest_of("new:1", new=600 * MB))
    scene.settle()
    scene.drop(start)
    scene.agent.disk_fails = lambda: False
    scene.wait(40)
    scene.run(wanted)
