"""The proof of residency, against the real kernel: writers, reclaim, and rot beneath the cache."""

import mmap
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import pytest

from tests.support.agent.loop_disk import can_mount, drop_cache, loop_disk, own_cgroup, page_out
from tests.support.clusters.local import eventually
from weightline.agent import kernel
from weightline.agent.store import residency
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.agent.store.leases import Lease
from weightline.agent.store.rereading import Pass, _inspect
from weightline.agent.store.residency import BLOCK_BYTES, FetchedFile, Residency
from weightline.common.chunks import chunk_bytes_for, digest_of, hash_chunks
from weightline.common.files import sync
from weightline.common.rate_limiter import RateLimiter
from weightline.policy.agent.actions import Inspect
from weightline.records.manifests import FileEntry

SIZE = 24 * BLOCK_BYTES + 5000
MARK = b"a block of weights"
CONTENT = b"".join(MARK + Random(n).randbytes(4096 - len(MARK)) for n in range(SIZE // 4096 + 1))[:SIZE]
PATH = "copies/weights"


class Subject:
    """One file that is checked as before a pin."""

    def __init__(self, folder: Path) -> None:
        self.disk, self.path = Disk(Directory(str(folder))), folder / PATH
        self.path.write_bytes(CONTENT)
        sync(self.path)
        drop_cache(self.path)
        chunk_bytes = chunk_bytes_for(SIZE)
        self.entry = FileEntry("weights", SIZE, "", chunk_bytes, digest_of(hash_chunks(CONTENT, chunk_bytes)))
        self.residency = Residency()
        self.mapped = self.residency.file(1, self.entry)

    @property
    def mapper(self) -> int:
        return self.residency.new_place()[0]._process.pid

    def fetch(self) -> Lease:
        """Writes the file as a fetch does, and lets it reach the disk."""
        lease = Lease(str(self.path), writing=True)
        os.pwrite(lease.fileno(), CONTENT, 0)
        os.fsync(lease.fileno())
        return lease

    def adopt(self, lease: Lease) -> bool:
        chunk_list = hash_chunks(CONTENT, self.entry.chunk_bytes)
        adopted = self.residency.adopt([FetchedFile(self.mapped, lease, chunk_list)])
        lease.release()
        lease.abandon()
        return bool(adopted)

    def check(self, reading: Pass | None = None, mappable: bool = True) -> tuple[bool, int]:
        """Whether it passed, and how many bytes were read."""
        order = Inspect(1, {}, {PATH: self.entry}, {PATH: 1})
        found = _inspect(self.disk, order, reading or Pass(RateLimiter(None)), {PATH: self.mapped})
        assert not (found.unmappable and mappable)
        return PATH in found.sound, found.read_bytes


@pytest.fixture(autouse=True)
def looks_in_parts(monkeypatch):
    monkeypatch.setattr(residency, "LOOK_BYTES", BLOCK_BYTES)


@pytest.fixture(params=[None, "/dev/shm"])
def subject(request, tmp_path):
    with TemporaryDirectory(dir=request.param or tmp_path) as folder:
        made = Subject(Path(folder))
        yield made
        made.residency.close()


@pytest.fixture(params=["ext4", "xfs"])
def on_loop(request, tmp_path):
    if not can_mount(request.param):
        pytest.skip(f"it needs root, loop devices and mkfs.{request.param}")
    with loop_disk(tmp_path / "mount", 320 * 2**20, request.param) as disk:
        made = Subject(disk.folder / "store")
        yield made, disk
        made.residency.close()


def test_pages_that_stayed_are_not_read_again_whoever_reads_links_or_renames_the_file(subject):
    assert subject.check() == (True, SIZE)
    assert subject.path.read_bytes() == CONTENT
    os.link(subject.path, subject.path.with_name("link"))
    subject.path.with_name("link").rename(subject.path.with_name("other"))
    passed, read_bytes = subject.check()
    assert passed and read_bytes < SIZE / 2  # The kernel may move a few pages at any time.


@pytest.mark.parametrize("how", ["write", "mapping", "truncate", "replace"])
def test_a_write_ends_the_proof_whatever_becomes_of_the_time_stamps(subject, how):
    subject.check()
    before = subject.path.stat()
    if how == "truncate":
        os.truncate(subject.path, SIZE - 1)
        os.truncate(subject.path, SIZE)
    elif how == "replace":
        subject.path.with_name("new").write_bytes(b"!" + CONTENT[1:])
        subject.path.with_name("new").replace(subject.path)
    else:
        with open(subject.path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as pages:
            (pages if how == "mapping" else file).write(b"!")
    os.utime(subject.path, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert subject.check() == (False, SIZE)


def test_a_file_that_somebody_has_mapped_for_writing_is_read_at_every_check(subject):
    with open(subject.path, "r+b") as file:
        pages = mmap.mmap(file.fileno(), 0)
    with pages:
        pages[0] = CONTENT[0]
        assert [subject.check(), subject.check()] == [(True, SIZE)] * 2
        pages[0] ^= 1
        assert subject.check() == (False, SIZE)


def test_a_write_behind_the_hash_is_caught_in_the_same_check(subject):
    class WrittenBehind(Pass):
        def _hash_lacking(self, readings):
            if (hashed := super()._hash_lacking(readings)) and self.done_bytes == SIZE:
                with open(subject.path, "r+b") as file:
                    file.write(b"!")
            return hashed

    assert subject.check(WrittenBehind(RateLimiter(None))) == (False, 2 * SIZE)


def test_a_mapper_that_died_is_noticed_and_costs_one_read(subject):
    subject.check()
    os.kill(subject.mapper, signal.SIGKILL)
    assert eventually(lambda: subject.residency.lost().numbers) == (1,)
    assert subject.check() == (True, SIZE) and subject.check()[1] < SIZE / 2


def test_a_closed_file_is_let_go_of(subject):
    subject.check()
    subject.mapped.close(uncache=False)
    os.close(os.open(subject.path, os.O_RDWR | os.O_NONBLOCK))
    assert "weights" not in Path(f"/proc/{subject.mapper}/maps").read_text()


@pytest.mark.parametrize("seed", range(5))
def test_filling_one_part_maps_nothing_beside_it_and_both_ways_of_looking_agree(subject, seed):
    pages = -(-SIZE // mmap.PAGESIZE)
    filled = Random(seed).sample(range(pages), 1500)
    subject.path.read_bytes()
    with open(subject.path, "rb") as file, open("/proc/self/pagemap", "rb") as pagemap:
        address = kernel.map_file(file.fileno(), SIZE)
        for page in filled:
            kernel.fill_mapping(address + page * mmap.PAGESIZE, mmap.PAGESIZE)
        for holes in (
            kernel.holes_in_mapping(address, SIZE),
            kernel._read_holes(pagemap.fileno(), address, SIZE),
        ):
            absent = {at // mmap.PAGESIZE for hole in holes for at in range(*hole, mmap.PAGESIZE)}
            present = {*range(pages)} - absent
            assert present <= {*filled} and len(present) > 1000
        kernel.unmap(address, SIZE)


def test_rot_beneath_the_cache_is_found_once_its_page_has_left_though_others_read_it_in_again(on_loop):
    subject, disk = on_loop
    assert subject.check() == (True, SIZE)
    disk.rot(CONTENT[5 * BLOCK_BYTES :][:64])
    page_out(subject.mapper, "weights")
    drop_cache(subject.path)
    assert subject.path.read_bytes() != CONTENT
    assert not subject.check()[0]


def test_a_fetched_file_is_proven_with_no_second_hash_until_it_is_written(subject):
    lease = subject.fetch()
    with lease.reading() as descriptor:
        assert os.pread(descriptor, SIZE, 0) == CONTENT
    assert subject.adopt(lease)
    passed, read_bytes = subject.check()
    assert passed and read_bytes < SIZE / 2
    with open(subject.path, "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        pages[0] ^= 1
    assert subject.check() == (False, SIZE)


@pytest.mark.parametrize("meanwhile", ["nothing", "rot", "rot that another program reads in"])
def test_a_block_that_left_the_cache_during_its_fetch_is_read_and_the_others_are_not(on_loop, meanwhile):
    subject, disk = on_loop
    lease = subject.fetch()
    if meanwhile != "nothing":
        disk.rot(CONTENT[5 * BLOCK_BYTES :][:64])
    os.posix_fadvise(lease.fileno(), 5 * BLOCK_BYTES, BLOCK_BYTES, os.POSIX_FADV_DONTNEED)
    assert 0 in kernel.cached_pages(lease.fileno(), 5 * BLOCK_BYTES, BLOCK_BYTES)
    assert subject.adopt(lease)
    if meanwhile == "rot that another program reads in":
        assert subject.path.read_bytes() != CONTENT
    passed, read_bytes = subject.check()
    assert passed == (meanwhile == "nothing") and BLOCK_BYTES <= read_bytes < SIZE / 2


def test_mending_one_block_of_a_fetched_file_hides_no_rot_in_the_next(on_loop):
    subject, disk = on_loop
    assert subject.adopt(subject.fetch())
    disk.rot(CONTENT[5 * BLOCK_BYTES :][:64])
    page_out(subject.mapper, "weights")
    drop_cache(subject.path)
    assert subject.path.read_bytes() != CONTENT
    subject.mapped.fill(4 * BLOCK_BYTES, 5 * BLOCK_BYTES)
    assert not subject.check()[0]


@pytest.mark.parametrize("reader", ["nobody", "a peer", "a peer that is still reading", "another program"])
def test_rot_during_a_fetch_is_found_whoever_reads_the_page_in_again(on_loop, reader):
    subject, disk = on_loop
    lease = subject.fetch()
    disk.rot(CONTENT[5 * BLOCK_BYTES :][:64])
    os.posix_fadvise(lease.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    with ExitStack() as reading:
        if reader == "another program":
            with pytest.raises(BlockingIOError):
                os.open(subject.path, os.O_RDONLY | os.O_NONBLOCK)
            lease.release()
            subject.path.read_bytes()
        elif reader != "nobody":
            peer = reading.enter_context(ThreadPoolExecutor(1))
            descriptor = peer.submit((read := lease.reading()).__enter__).result()
            reading.callback(peer.submit, read.__exit__, None, None, None)
            assert peer.submit(os.pread, descriptor, SIZE, 0).result() != CONTENT
            if reader == "a peer":
                reading.close()
        assert not subject.adopt(lease)
    assert not subject.check()[0]


@pytest.mark.skipif(not (shutil.which("bindfs") and can_mount()), reason="it needs root and bindfs")
def test_rot_during_a_fetch_is_found_on_a_file_system_whose_reads_are_not_counted(tmp_path):
    """The server of a FUSE file system reads the disk, so no count of ours moves."""
    beneath, folder = tmp_path / "beneath", tmp_path / "mount"
    with ExitStack() as cleanup:
        for each in (beneath, folder):
            each.mkdir()
        subprocess.run(["bindfs", "-o", "kernel_cache", beneath, folder], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", folder], check=True)
        subject = Subject(folder)
        cleanup.callback(subject.residency.close)
        lease, before = subject.fetch(), (beneath / PATH).stat()
        with open(beneath / PATH, "r+b") as file:
            os.pwrite(file.fileno(), b"rot", 5 * BLOCK_BYTES)
        os.utime(beneath / PATH, ns=(before.st_atime_ns, before.st_mtime_ns))
        os.utime(subject.path, ns=(before.st_atime_ns, before.st_mtime_ns))  # FUSE caches the stamps.
        os.posix_fadvise(lease.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        subject.adopt(lease)
        assert not subject.check(mappable=False)[0]


@pytest.mark.parametrize("limit_mb", [400, 110, 100, 90, 75])
def test_under_memory_pressure_every_page_that_went_bad_is_in_a_block_that_is_read_again(on_loop, limit_mb):
    subject, disk = on_loop
    with ExitStack() as cleanup:
        try:
            group = cleanup.enter_context(own_cgroup("memory"))
            limit = next(
                path for path in (group / "memory.limit_in_bytes", group / "memory.max") if path.exists()
            )
        except (OSError, StopIteration):
            pytest.skip("it needs a memory cgroup of its own")
        limit.write_text(str(limit_mb * 2**20))
        (group / "cgroup.procs").write_text(str(subject.mapper))
        assert subject.check() == (True, SIZE)
        disk.rot(MARK)
        hog = f"open('{group}/cgroup.procs', 'w').write('0'); b'x' * (64 << 20)"
        assert subprocess.run([sys.executable, "-c", hog]).returncode == 0, "the memory was not given back"
        read = subject.path.read_bytes()
        bad = {
            at // BLOCK_BYTES
            for at in range(0, SIZE, 4096)
            if read[at : at + 4096] != CONTENT[at : at + 4096]
        }
        assert subject.mapped.refresh() and not any(subject.mapped.proven.known[block] for block in bad)
        assert bad or limit_mb > 100
        assert not (bad and subject.check()[0])


@pytest.mark.skipif(not can_mount(), reason="needs to mount a file system")
def test_a_write_beneath_an_overlay_is_found(tmp_path):
    layers = {name: tmp_path / name for name in ("lowerdir", "upperdir", "workdir")}
    for folder in (*layers.values(), merged := tmp_path / "merged"):
        folder.mkdir()
    options = ",".join(f"{name}={folder}" for name, folder in layers.items())
    if subprocess.run(["mount", "-t", "overlay", "overlay", "-o", options, merged]).returncode:
        pytest.skip("an overlay cannot be mounted here")
    try:
        subject = Subject(merged)
        assert subject.check(mappable=False)[0]
        before = os.stat(beneath := layers["upperdir"] / PATH)
        with open(beneath, "r+b") as file:
            file.write(b"wrong")
        os.utime(beneath, ns=(before.st_atime_ns, before.st_mtime_ns))
        assert not subject.check(mappable=False)[0]
        subject.residency.close()
    finally:
        subprocess.run(["umount", "--lazy", merged], check=True)
