"""The lab's disk charges each written block once, when it is sent to the disk."""

import os
import time

import pytest

from weightline.lab.disk_writes import SlowDisk

MIB = 2**20


@pytest.fixture
def disk():
    made = SlowDisk(MIB / 1000)
    # A file's time may lag the clock by a tick.
    time.sleep(0.02)
    return made


def sent(disk, path, *place):
    """In thousands of seconds from now, which is MiB."""
    with open(path) as file:
        return max(0, round((disk.send(file.fileno(), *place) - time.monotonic()) / 1000, 1))


def test_ranges_queue_and_are_not_written_again(tmp_path, disk):
    (path := tmp_path / "a").write_bytes(bytes(3 * MIB))
    assert [sent(disk, path, MIB, MIB), sent(disk, path, 0, MIB), sent(disk, path, MIB, MIB)] == [1, 2, 1]
    assert sent(disk, path) == sent(disk, path.rename(tmp_path / "committed")) == 3


def test_a_file_that_takes_a_deleted_ones_inode_is_written(tmp_path, disk):
    for turn in (1, 2, 3):
        (path := tmp_path / "a").write_bytes(bytes(MIB))
        assert sent(disk, path) == turn
        path.unlink()


def test_records_and_files_that_were_there_before_cost_nothing(tmp_path, disk):
    (tmp_path / "record").write_bytes(bytes(1000))
    (tmp_path / "old").write_bytes(bytes(MIB))
    os.utime(tmp_path / "old", (0, 0))
    assert sent(disk, tmp_path / "record") == sent(disk, tmp_path / "old") == 0
