"""Deleted files are freed bit by bit, and never under someone who can still see them."""

import os
import time

from tests.support.clusters import eventually
from weightline.agent.store.reclaiming import Reclaimer

MIB = 2**20


def held_bytes(folder) -> int:
    total = 0
    for name in os.listdir("/proc/self/fd"):
        try:
            if os.readlink(f"/proc/self/fd/{name}").startswith(str(folder)):
                total += os.stat(f"/proc/self/fd/{name}").st_size
        except FileNotFoundError:
            continue
    return total


def test_the_name_goes_at_once_and_the_blocks_ahead_of_the_link(tmp_path):
    (tmp_path / "blob").write_bytes(bytes(8 * MIB))
    reclaimer = Reclaimer(3 * MIB)
    reclaimer.unlink(f"{tmp_path}/blob")
    assert (os.listdir(tmp_path), held_bytes(tmp_path)) == ([], 8 * MIB)
    reclaimer.get_ahead()
    assert held_bytes(tmp_path) <= 5 * MIB
    eventually(lambda: held_bytes(tmp_path) == 0)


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
