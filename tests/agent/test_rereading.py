"""Re-reads of real files, in threads and in worker processes."""

import time
from random import Random

import pytest

from tests.support.threads import no_new_threads
from weightline.agent import rereading
from weightline.chunks import chunk_bytes_for, digest_of, hash_chunks
from weightline.lab.disks import flip_byte
from weightline.protocol.limiter import Limiter
from weightline.records.manifests import FileEntry

SIZES = [0, 1, 65_536, 65_537, 4 * 2**20, 9_000_001, 9_000_002, 9_000_003, 5]


@pytest.fixture
def files(tmp_path):
    entries = []
    for size in SIZES:
        content, chunk_bytes = Random(size).randbytes(size), chunk_bytes_for(size)
        (tmp_path / str(size)).write_bytes(content)
        entry = FileEntry(str(size), size, "", chunk_bytes, digest_of(hash_chunks(content, chunk_bytes)))
        entries.append((str(tmp_path / entry.path), entry))
    return entries


@pytest.mark.parametrize("workers", [0, 6])
@pytest.mark.parametrize("from_disk", [False, True])
def test_exactly_the_sound_files_pass(files, tmp_path, monkeypatch, workers, from_disk):
    monkeypatch.setattr(rereading, "WORKERS", workers)
    monkeypatch.setattr(rereading, "BYTES_PER_WORKER", 1)
    flip_byte(tmp_path / "9000002")
    (tmp_path / "9000003").write_bytes((tmp_path / "9000003").read_bytes()[:-1])
    (tmp_path / "5").unlink()
    found = rereading.Pass(Limiter(None), from_disk).chunk_lists(files)
    assert list(found) == [entry.digest for _, entry in files[:-3]]


def test_the_disk_rate_is_never_beaten(files):
    began = time.monotonic()
    assert len(rereading.Pass(Limiter(100e6)).chunk_lists(files)) == len(SIZES)
    assert time.monotonic() - began >= sum(SIZES) / 100e6 - 0.02


def test_it_needs_neither_a_new_thread_nor_a_new_process(files, monkeypatch):
    def refuse(*_, **__):
        raise BlockingIOError

    monkeypatch.setattr(rereading, "WORKERS", 6)
    monkeypatch.setattr(rereading, "BYTES_PER_WORKER", 1)
    monkeypatch.setattr(rereading.subprocess, "Popen", refuse)
    with no_new_threads():
        assert len(rereading.Pass(Limiter(None)).chunk_lists(files)) == len(SIZES)
