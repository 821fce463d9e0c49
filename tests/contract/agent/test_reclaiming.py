"""Deleted files are freed bit by bit, and never under someone who can still see them."""

import asyncio
import os
import time
from unittest.mock import Mock

from tests.support.agent.open_files import MIB, held_bytes
from tests.support.clusters.local import eventually
from weightline.agent.store import reclaiming
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.agent.store.reclaiming import Reclaimer
from weightline.agent.store.storage import Storage
from weightline.policy.agent.actions import DiskJob, Remove, Rename, ScanDisk, Withdraw
from weightline.policy.agent.events import DiskDone, DiskScanned, Failed


def test_the_name_goes_at_once_and_the_blocks_ahead_of_the_link(tmp_path):
    (tmp_path / "blob").write_bytes(bytes(8 * MIB))
    reclaimer = Reclaimer(3 * MIB)
    reclaimer.unlink(f"{tmp_path}/blob")
    assert (os.listdir(tmp_path), held_bytes(tmp_path)) == ([], 8 * MIB)
    reclaimer.get_ahead()
    assert held_bytes(tmp_path) <= 5 * MIB
    eventually(lambda: held_bytes(tmp_path) == 0)


def test_with_no_cap_on_the_link_a_victim_is_still_freed_beside_the_fetch(tmp_path, monkeypatch):
    threads = []
    monkeypatch.setattr(reclaiming, "STEP_BYTES", 2 * MIB)
    monkeypatch.setattr(reclaiming, "try_to_start", lambda _, work: threads.append(work) or True)
    monkeypatch.setattr(reclaiming, "time", Mock(monotonic=lambda: 0.0))
    (tmp_path / "blob").write_bytes(bytes(16 * MIB))
    reclaimer = Reclaimer(float("inf"))
    reclaimer.unlink(f"{tmp_path}/blob")
    reclaimer.get_ahead()
    assert held_bytes(tmp_path) == 14 * MIB
    reclaimer.take(7 * MIB)
    assert 0 < held_bytes(tmp_path) <= 9 * MIB
    threads.pop()()
    assert held_bytes(tmp_path) == 0 and not reclaiming.time.sleep.called


def test_a_file_that_is_open_or_linked_elsewhere_keeps_its_bytes(tmp_path):
    for name in ("open", "linked"):
        (tmp_path / name).write_bytes(bytes(2 * MIB))
    os.link(tmp_path / "linked", tmp_path / "backup")
    reclaimer = Reclaimer(100 * MIB)
    with open(tmp_path / "open", "rb") as reader:
        for name in ("open", "linked"):
            reclaimer.unlink(f"{tmp_path}/{name}")
        reclaimer.get_ahead()
        assert len(reader.read()) == (tmp_path / "backup").stat().st_size == 2 * MIB


def test_the_blocks_stay_ahead_of_the_writes_on_a_disk_that_slows_down_later(tmp_path, monkeypatch):
    (tmp_path / "blob").write_bytes(bytes(8 * MIB))
    truncate, reclaimer = os.ftruncate, Reclaimer(MIB)
    reclaimer.unlink(f"{tmp_path}/blob")
    reclaimer.get_ahead()
    monkeypatch.setattr(os, "ftruncate", lambda *where: time.sleep(0.05) or truncate(*where))
    for written in range(1, 9):
        reclaimer.take(MIB)
        assert held_bytes(tmp_path) + written * MIB <= 8 * MIB


def test_a_write_that_has_its_blocks_waits_for_no_freeing(tmp_path):
    (tmp_path / "blob").write_bytes(bytes(8 * MIB))
    reclaimer = Reclaimer(2 * MIB)
    reclaimer.unlink(f"{tmp_path}/blob")
    reclaimer.get_ahead()
    with reclaimer._lock:
        for count in (2 * MIB, -MIB, MIB):
            reclaimer.take(count)


async def answers_to(disk: Disk, actions: list, count: int) -> list:
    """The first so many events, when the actions are ordered in one step."""
    events = asyncio.Queue()
    async with asyncio.TaskGroup() as tasks, asyncio.timeout(30):
        storage = Storage(Mock(disk_bytes_per_s=None), disk, Mock(), tasks, events.put_nowait)
        for action in actions:
            storage.enqueue(action)
        running = tasks.create_task(storage.run())
        answers = [await events.get() for _ in range(count)]
        running.cancel()
    return answers


async def test_many_small_victims_hold_a_fetch_back_no_longer_than_one_large_one(tmp_path, monkeypatch):
    monkeypatch.setattr(reclaiming, "try_to_start", lambda *_: True)
    monkeypatch.setattr(reclaiming, "time", Mock(monotonic=lambda: 0.0))
    disk, actions = Disk(Directory(str(tmp_path)), 2 * MIB), []
    for job in range(8):
        (tmp_path / f"victim-{job}").write_bytes(bytes(2 * MIB))
        actions += Withdraw((f"digest-{job}",)), DiskJob(job, (Remove(f"victim-{job}"),), frees=True)
    assert await answers_to(disk, actions, 8) == [DiskDone(job, {}, {}) for job in range(8)]
    assert not list(tmp_path.glob("victim-*"))
    assert held_bytes(tmp_path / "victim-") == 14 * MIB
    disk.reclaimer.finish()


async def test_nothing_more_is_deleted_or_written_once_an_eviction_has_failed(tmp_path):
    disk = Disk(Directory(str(tmp_path)))
    for name in ("first", "later", "staged"):
        (tmp_path / name).touch()
    actions = [
        DiskJob(1, (Remove("first"),), frees=True),
        DiskJob(2, (Rename("absent", "gone"),), frees=True),
        DiskJob(3, (Remove("later"),), frees=True),
        DiskJob(4, (Remove("staged"),), folder="staging/m@1"),
        ScanDisk(5),
    ]
    answers = [(type(each), each.job) for each in await answers_to(disk, actions, 3)]
    assert answers == [(DiskDone, 1), (Failed, 2), (DiskScanned, 5)]
    assert [(tmp_path / name).exists() for name in ("first", "later", "staged")] == [False, True, True]
