"""Re-reads of real files, in threads and in worker processes."""

import mmap
import os
import resource
import time
from random import Random

import pytest

from tests.support.threads import no_new_threads
from weightline.agent.store import rereading
from weightline.agent.store.disk_blocks import DiskBlocks
from weightline.agent.store.files import uncache
from weightline.agent.store.residency import BLOCK_BYTES
from weightline.common.chunks import chunk_bytes_for, digest_of, hash_chunks
from weightline.common.files import sync
from weightline.common.rate_limiter import RateLimiter
from weightline.lab.disks import flip_byte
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
    found = rereading.Pass(RateLimiter(None), from_disk).chunk_lists(files)
    assert list(found) == [path for path, _ in files[:-3]]


@pytest.mark.parametrize("counts_writes", [False, True])
@pytest.mark.parametrize("is_read_back", [False, True])
def test_a_fetchs_late_blocks_are_left_out_only_if_writes_count_or_they_were_read_back(
    files, counts_writes, is_read_back
):
    path, entry = files[-2]
    chunk_list = rereading.Pass(RateLimiter(None)).chunk_lists([(path, entry)])[path]
    now, blocks = time.monotonic(), DiskBlocks(entry)
    times = [now - 100 * (at < BLOCK_BYTES) for at in range(0, entry.bytes, entry.chunk_bytes)]
    blocks.fetched(chunk_list, times, b"\1" * len(times) * is_read_back)
    reading = rereading.Pass(RateLimiter(None), True, disk_age_s=50, counts_writes=counts_writes)
    assert reading.chunk_lists([(path, entry)], on_disk={path: blocks})
    assert reading.done_bytes == (BLOCK_BYTES if counts_writes or is_read_back else entry.bytes)
    assert (blocks.right_since() >= now) == (is_read_back or not counts_writes)


def bytes_from_the_disk(read) -> int:
    before = resource.getrusage(resource.RUSAGE_SELF).ru_inblock
    read()
    return (resource.getrusage(resource.RUSAGE_SELF).ru_inblock - before) * 512


@pytest.fixture
def cached(files):
    """A file that is both on a disk and in the page cache."""
    path, entry = files[-2]
    sync(path)
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if not bytes_from_the_disk(file.read):
            pytest.skip("the temporary folder has no disk beneath it")
    return path, entry


def test_a_verification_reads_the_disk_under_a_server_that_maps_the_file(cached):
    path, entry = cached
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as pages:
        assert len(pages[:]) == entry.bytes
        verification = rereading.Pass(RateLimiter(None), from_disk=True)
        assert bytes_from_the_disk(lambda: verification.chunk_lists([cached])) >= entry.bytes


def test_a_verification_reads_the_disk_where_direct_reads_use_the_cache(cached, monkeypatch):
    monkeypatch.setattr(os, "O_DIRECT", 0)
    verification = rereading.Pass(RateLimiter(None), from_disk=True)
    assert bytes_from_the_disk(lambda: verification.chunk_lists([cached])) >= cached[1].bytes


def test_a_repair_reads_what_the_disk_holds(cached, tmp_path):
    path, entry = cached
    for each in (f"{tmp_path}/absent", path):
        uncache(each)
    with open(path, "rb") as file:
        assert bytes_from_the_disk(file.read) >= entry.bytes


def test_the_disk_rate_is_never_beaten(files):
    began = time.monotonic()
    assert len(rereading.Pass(RateLimiter(100e6)).chunk_lists(files)) == len(SIZES)
    assert time.monotonic() - began >= sum(SIZES) / 100e6 - 0.02


def test_it_needs_neither_a_new_thread_nor_a_new_process(files, monkeypatch):
    def refuse(*_, **__):
        raise BlockingIOError

    monkeypatch.setattr(rereading, "WORKERS", 6)
    monkeypatch.setattr(rereading, "BYTES_PER_WORKER", 1)
    monkeypatch.setattr(rereading.subprocess, "Popen", refuse)
    with no_new_threads():
        assert len(rereading.Pass(RateLimiter(None)).chunk_lists(files)) == len(SIZES)
