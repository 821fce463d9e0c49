"""Flushes of real files."""

import ctypes
import errno
import os
from types import SimpleNamespace

import pytest

from weightline.agent import kernel
from weightline.agent.store import flushing
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.policy.agent.actions import BeginFlush
from weightline.records.manifests import FileEntry

SIZES = {"large": 5 * flushing.STEP_BYTES + 1, "small": 10, "empty": 0}


@pytest.fixture
def flush(tmp_path):
    disk = Disk(Directory(str(tmp_path)))
    for name, size in SIZES.items():
        (tmp_path / "staging" / name).write_bytes(bytes(size))
    files = tuple(FileEntry(name, size, "", 65_536, "") for name, size in SIZES.items())
    return flushing.Flush(disk, BeginFlush(1, "staging", files, ("staging",)))


def test_a_large_file_is_counted_as_it_goes_and_every_path_is_synced(flush, monkeypatch):
    counts = {}

    def note(descriptor: int) -> None:
        counts[os.path.basename(os.readlink(f"/proc/self/fd/{descriptor}"))] = flush.done_bytes

    monkeypatch.setattr(flushing, "THREADS", 1)
    monkeypatch.setattr(os, "fsync", note)
    flush.run()
    assert counts.keys() == {*SIZES, "staging"} and counts["large"] == 5 * flushing.STEP_BYTES
    assert flush.done_bytes == sum(SIZES.values())


def test_a_write_that_failed_on_its_way_to_the_disk_fails_the_flush(flush, monkeypatch):
    monkeypatch.setattr(kernel.libc, "sync_file_range", lambda *_: ctypes.set_errno(errno.EIO) * 0 - 1)
    with pytest.raises(OSError, match="Input/output"):
        flush.run()


@pytest.mark.parametrize(("dirty_bytes", "whole", "single"), [(0, 1, 1), (2**40, 0, 1 + flushing.MANY_FILES)])
def test_many_small_files_share_one_sync_unless_others_have_much_to_write(
    tmp_path, monkeypatch, dirty_bytes, whole, single
):
    disk, calls = Disk(Directory(str(tmp_path))), []
    files = tuple(FileEntry(str(index), 1, "", 65_536, "") for index in range(flushing.MANY_FILES))
    for file in files:
        (tmp_path / "staging" / file.path).write_bytes(b"x")
    monkeypatch.setattr(kernel, "dirty_bytes", lambda: dirty_bytes)
    monkeypatch.setattr(kernel, "sync_file_system", lambda _: calls.append("whole"))
    monkeypatch.setattr(os, "fsync", lambda _: calls.append("single"))
    flush = flushing.Flush(disk, BeginFlush(1, "staging", files, ("staging",)))
    flush.run()
    assert (calls.count("whole"), calls.count("single"), flush.done_bytes) == (whole, single, len(files))


@pytest.mark.parametrize(("step_s", "steps_ahead"), [(1.0, 1), (0.001, flushing.STEPS_AHEAD)])
def test_a_slow_disk_is_given_less_at_a_time(request, monkeypatch, step_s, steps_ahead):
    lengths = []
    monkeypatch.setattr(flushing, "time", SimpleNamespace(monotonic=lambda: len(lengths) * step_s))
    monkeypatch.setattr(kernel, "write_back", lambda _file, _offset, length, _how: lengths.append(length))
    request.getfixturevalue("flush").run()
    assert max(lengths) == (1 + steps_ahead) * flushing.STEP_BYTES
