"""On a real disk that rots: locked pages stay whatever happens, and no block is read from the disk twice."""

import errno
import mmap
import os
import signal
import time
from contextlib import suppress
from io import FileIO
from pathlib import Path
from random import Random

import psutil
import pytest

from tests.support.agent.loop_disk import can_mount, drop_cache, held_in_memory, loop_disk, page_out
from tests.support.clusters.local import eventually
from weightline.agent import kernel
from weightline.agent.store import files, mapper, page_references, rereading
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.agent.store.page_locks import PageLock
from weightline.agent.store.rereading import Pass, _inspect
from weightline.agent.store.residency import BLOCK_BYTES, Residency
from weightline.common.chunks import chunk_bytes_for, digest_of, hash_chunks
from weightline.common.files import sync
from weightline.common.rate_limiter import RateLimiter
from weightline.policy.agent.actions import Inspect
from weightline.policy.agent.events import Inspected
from weightline.records.manifests import FileEntry

SIZE = 24 * BLOCK_BYTES + 5000
CONTENT = Random(1).randbytes(SIZE)
MADV_DONTNEED_LOCKED = 24
PATH = "copies/weights"


class Subject:
    def __init__(self, loop) -> None:
        self.loop, self.disk = loop, Disk(Directory(str(loop.folder / "store")))
        self.path = Path(self.disk.path(PATH))
        self.path.write_bytes(CONTENT)
        sync(self.path)
        chunk_bytes = chunk_bytes_for(SIZE)
        self.entry = FileEntry("weights", SIZE, "", chunk_bytes, digest_of(hash_chunks(CONTENT, chunk_bytes)))
        self.residency = Residency()
        self.mapped = self.residency.file(1, self.entry)
        self.mapper = psutil.Process(self.residency.new_place()[0]._process.pid)

    def check(self) -> Inspected:
        order = Inspect(1, {}, {PATH: self.entry}, {PATH: 1})
        return _inspect(self.disk, order, Pass(RateLimiter(None)), {PATH: self.mapped})

    def lock(self, job: int = 1) -> PageLock:
        lock = PageLock(job, {1: self.mapped})
        assert self.check().sound and lock.take() == (1,)
        return lock

    def read_disk(self, since: float, reading: Pass | None = None) -> Inspected:
        reading = reading or Pass(RateLimiter(None), True, disk_age_s=time.monotonic() - since)
        return _inspect(self.disk, Inspect(2, {}, {PATH: self.entry}, from_disk=True), reading, {})

    def rot(self, block: int = 20) -> None:
        self.loop.rot(CONTENT[block * BLOCK_BYTES :][:64])

    def is_right_under_pressure(self) -> bool:
        if not self.mapper_has_ended():
            page_out(self.mapper.pid, "weights")
        drop_cache(self.path)
        return self.path.read_bytes() == CONTENT

    def mapper_has_ended(self) -> bool:
        return not self.mapper.is_running()

    def lockers_have_ended(self) -> bool:
        return not any(each.alive for each in self.residency._mappers.values())


@pytest.fixture(params=["ext4", "xfs"])
def subject(request, tmp_path):
    if not can_mount(request.param):
        pytest.skip(f"it needs root, loop devices and mkfs.{request.param}")
    with loop_disk(tmp_path / "mount", 320 * 2**20, request.param) as loop:
        made = Subject(loop)
        yield made
        made.residency.close()
        made.path.unlink(missing_ok=True)
        eventually(made.lockers_have_ended)


def test_pages_stay_until_their_last_lock_ends_also_once_the_proof_has(subject):
    first, second = subject.lock(1), subject.lock(2)
    subject.rot()
    assert subject.is_right_under_pressure() and not subject.read_disk(time.monotonic()).sound
    first.release()
    subject.mapped.close(uncache=True)
    assert subject.is_right_under_pressure()
    second.release()
    assert not subject.is_right_under_pressure()


@pytest.mark.parametrize("is_hashed_again", [False, True])
def test_a_file_of_which_a_page_left_before_the_lock_does_not_count_as_locked(subject, is_hashed_again):
    subject.check()
    subject.rot()
    assert not subject.is_right_under_pressure()
    assert not (is_hashed_again and subject.check().sound)
    assert PageLock(1, {1: subject.mapped}).take() == ()


def test_a_page_that_was_only_moved_before_the_lock_is_proved_again(subject):
    subject.check()
    page_out(subject.mapper.pid, "weights")
    # Pages that no process maps may leave memory at any time, and then the lock is rightly refused.
    with held_in_memory(subject.path):
        assert subject.mapped.refresh() and subject.mapped.lost_bytes
        assert PageLock(1, {1: subject.mapped}).take() == (1,)
    subject.rot()
    assert subject.is_right_under_pressure()


def test_a_lock_that_has_been_released_takes_nothing(subject):
    subject.check()
    (lock := PageLock(1, {1: subject.mapped})).release()
    assert lock.take() == ()


@pytest.mark.parametrize("is_reclaimed", [False, True])
def test_a_page_that_the_kernel_unmaps_despite_its_lock_is_locked_again_or_else_reported(
    subject, monkeypatch, is_reclaimed
):
    monkeypatch.setattr(page_references, "are_needed", lambda: False)
    with open(subject.path, "rb") as file:
        held = mapper._MappedFile(os.dup(file.fileno()), kernel.READ_LEASE)
        held.fill(0, SIZE)
        held.lock(1)
        subject.rot()
        assert kernel.libc.madvise(held._address + 20 * BLOCK_BYTES, BLOCK_BYTES, MADV_DONTNEED_LOCKED) == 0
        if is_reclaimed:
            drop_cache(subject.path)
        assert held.lock_again() is not is_reclaimed
        page_out(os.getpid(), "weights")
        assert subject.is_right_under_pressure() is not is_reclaimed
        assert held.holes(0, SIZE), "the proof must still show the hole"
        held.unlock(1)
        del held


def test_a_page_that_the_kernel_splits_is_never_read_from_the_disk(subject, monkeypatch):
    monkeypatch.setattr(page_references, "are_needed", lambda: True)  # As on a host that allows it.
    with open(subject.path, "rb") as file:
        held = mapper._MappedFile(os.dup(file.fileno()), kernel.READ_LEASE)
        held.fill(0, SIZE)
        held.lock(1)
        subject.rot()
        kernel.libc.madvise(held._address + 20 * BLOCK_BYTES, BLOCK_BYTES, MADV_DONTNEED_LOCKED)
        is_right = subject.is_right_under_pressure()
        held.unlock(1)
        del held
    assert is_right


@pytest.mark.parametrize("setting", ["0\n", "1\n", None])
def test_without_references_a_lock_counts_only_if_the_host_forbids_compaction_to_move_it(
    subject, monkeypatch, tmp_path, setting
):
    monkeypatch.setattr(page_references, "COMPACTION_SETTING", str(file := tmp_path / "setting"))
    monkeypatch.setattr(page_references, "_SPARE_DESCRIPTORS", 1 << 40)
    if setting:
        file.write_text(setting)
    held = mapper._MappedFile(os.open(subject.path, os.O_RDONLY), kernel.READ_LEASE)
    with suppress(OSError):
        held.lock(1)
    assert bool(held.lockers) == (setting == "0\n")
    del held


def test_a_file_that_the_twin_could_not_map_whole_does_not_count_as_locked(subject, monkeypatch):
    subject.check()
    twin = subject.residency.new_place(mapper.TWIN_NAME)[0]
    call = twin.call
    monkeypatch.setattr(twin, "call", lambda *asked: [False] if asked[0][0] == "populate" else call(*asked))
    assert PageLock(1, {1: subject.mapped}).take() == ()


def test_pages_that_could_not_be_locked_again_never_count_as_locked(subject, monkeypatch):
    def over_the_limit(address: int, size: int) -> None:
        raise OSError(errno.ENOMEM, "RLIMIT_MEMLOCK has room for one mapping only")

    with open(subject.path, "rb") as file:
        held = mapper._MappedFile(os.dup(file.fileno()), kernel.READ_LEASE)
        held.fill(0, SIZE)
        held.lock(1)
        monkeypatch.setattr(kernel, "lock_mapping", over_the_limit)
        for job in (2, 3):
            held.fill(0, SIZE)
            held.lock(job)
            assert kernel.libc.madvise(held._address, BLOCK_BYTES, MADV_DONTNEED_LOCKED) == 0
            with pytest.raises(OSError):
                held.lock_again()
        for job in (1, 2, 3):
            held.unlock(job)
        del held


def test_a_mapper_with_no_descriptor_left_to_watch_its_locks_gives_them_up(subject):
    limits = subject.mapper.rlimit(psutil.RLIMIT_NOFILE)
    for job in (1, 2):
        lock = subject.lock(job)
        subject.mapper.rlimit(psutil.RLIMIT_NOFILE, (3, limits[1]))
        eventually(lambda lock=lock: lock.is_lost, 20)
        subject.mapper.rlimit(psutil.RLIMIT_NOFILE, limits)


@pytest.mark.parametrize("name", [mapper.PROCESS_NAME, mapper.TWIN_NAME])
def test_the_death_of_one_locker_is_told_and_unlocks_nothing(subject, name):
    lock, told = subject.lock(), []
    victim = subject.residency.new_place(name)[0]
    victim._on_loss = lambda: told.append(lock.is_lost)
    assert not lock.is_lost
    subject.rot()
    victim.kill()
    assert eventually(lambda: told) == [True] and subject.is_right_under_pressure()


@pytest.mark.parametrize("end", ["both lockers die", "they find the disk right with no agent"])
def test_a_tie_lasts_as_long_as_any_locker_and_is_undone_only_for_a_disk_that_is_right(subject, end):
    heard, told = os.pipe2(os.O_NONBLOCK)
    with open(heard, "rb", buffering=0) as keeper:
        subject.lock().tie(FileIO(told, "wb"), b".")
        if end == "both lockers die":
            for locker in list(subject.residency._mappers.values()):
                assert keeper.read() is None
                locker.kill()
                eventually(lambda locker=locker: not locker.alive)
        else:
            subject.residency.close()
        os.set_blocking(heard, True)
        assert keeper.read() == (b"" if end == "both lockers die" else b"..")


def test_a_mapper_outlives_its_agent_only_until_it_has_found_the_disk_right(subject):
    subject.lock()
    subject.residency.close()
    eventually(subject.lockers_have_ended)


@pytest.mark.parametrize("end", ["repair", "deletion"])
def test_over_a_rotten_disk_it_stays_until_the_file_is_repaired_or_deleted(subject, end):
    subject.lock()
    subject.rot()
    subject.mapper.send_signal(signal.SIGTERM)
    subject.residency.close()
    time.sleep(1)
    assert not subject.mapper_has_ended() and subject.is_right_under_pressure()
    assert subject.mapper.num_threads() < 50
    if end == "deletion":
        subject.path.unlink()
    else:
        files.uncache(str(subject.path))
        assert subject.path.read_bytes() != CONTENT, "the repair must see what is on the disk"
    eventually(subject.lockers_have_ended)


def test_pages_that_another_program_maps_are_written_over_the_rot_that_they_would_hide_from_a_repair(subject):
    with open(subject.path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as pages:
        assert pages[:] == CONTENT
        subject.rot()
        files.uncache(str(subject.path))
        seen = subject.path.read_bytes()
        sync(subject.path)
    drop_cache(subject.path)
    assert subject.path.read_bytes() == seen


def test_what_a_check_found_absent_is_not_read_again_and_what_was_cached_is(subject):
    since = time.monotonic()
    with files.open_file(str(subject.path)) as file:
        os.posix_fadvise(file.fileno(), 0, 16 * BLOCK_BYTES, os.POSIX_FADV_DONTNEED)
    subject.rot(20)
    found = subject.check()
    assert found.sound and found.disk_ages[PATH] == float("inf")
    found = subject.read_disk(since)
    assert not found.sound and found.read_bytes == SIZE - 16 * BLOCK_BYTES


def test_a_check_of_a_cold_file_counts_as_a_read_of_its_disk_but_not_for_a_later_start(subject):
    drop_cache(subject.path)
    assert subject.check().disk_ages == {PATH: 0}
    subject.rot()
    assert not subject.read_disk(time.monotonic()).sound


def test_a_later_start_needs_only_the_blocks_that_were_read_before_it_came(subject, monkeypatch):
    hash_span, came_at = rereading.hash_span, []

    def watched(span, buffer):
        if span[2] == 6 * BLOCK_BYTES:
            came_at.append(time.monotonic())
        return hash_span(span, buffer)

    monkeypatch.setattr(rereading, "hash_span", watched)
    assert subject.read_disk(0, Pass(RateLimiter(None), True, gently=True, disk_age_s=0)).read_bytes == SIZE
    subject.rot(20)
    found = subject.read_disk(came_at[0])
    assert found.sound and found.read_bytes == 6 * BLOCK_BYTES
    subject.rot(3)
    assert not subject.read_disk(time.monotonic()).sound


def test_the_mapper_has_room_for_its_pipes_before_the_first_lock(subject):
    """Growing the table later would keep the first warm start waiting."""
    subject.check()
    with open(f"/proc/{subject.residency.new_place()[0]._process.pid}/status") as status:
        assert int(status.read().partition("FDSize:")[2].split()[0]) >= 1024
