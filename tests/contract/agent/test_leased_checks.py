"""A check that a lease carries, against the real kernel."""

import mmap
import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from random import Random

import pytest

from tests.support.agent.loop_disk import can_mount, loop_disk
from weightline.agent import kernel
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.agent.store.leased_files import LeasedFile
from weightline.agent.store.leases import Lease
from weightline.agent.store.rereading import Pass, _inspect
from weightline.agent.store.residency import BLOCK_BYTES
from weightline.common.chunks import chunk_bytes_for, digest_of, hash_chunks
from weightline.common.files import sync
from weightline.common.rate_limiter import RateLimiter
from weightline.policy.agent.actions import Inspect
from weightline.records.manifests import FileEntry

SIZE, PATH = 9_000_001, "copies/weights"
CONTENT = Random(1).randbytes(SIZE)
CHUNK_BYTES = chunk_bytes_for(SIZE)
ENTRY = FileEntry("weights", SIZE, "", CHUNK_BYTES, digest_of(hash_chunks(CONTENT, CHUNK_BYTES)))
READ, CARRIED, WRONG = (True, SIZE, ()), (True, 0, (PATH,)), (False, SIZE, ())


class Subject:
    def __init__(self, folder: Path, from_disk: bool) -> None:
        self.disk, self.path, self.from_disk = Disk(Directory(str(folder))), folder / PATH, from_disk
        self.path.write_bytes(CONTENT)
        sync(self.path)
        self.leased = LeasedFile(ENTRY)

    def check(self, kind: type[Pass] = Pass) -> tuple[bool, int, tuple[str, ...]]:
        order = Inspect(1, {}, {PATH: ENTRY}, from_disk=self.from_disk, leases={PATH: 1})
        found = _inspect(self.disk, order, kind(RateLimiter(None), self.from_disk), {PATH: self.leased})
        return PATH in found.sound, found.read_bytes, found.carried


@pytest.fixture(params=[False, True], ids=["cached", "direct"])
def subject(request, tmp_path):
    made = Subject(tmp_path, request.param)
    with open(made.path) as file:
        if not kernel.is_local(file.fileno()):
            pytest.skip("a lease proves nothing on this file system")
    before = signal.signal(kernel.LEASE_SIGNAL, lambda *_: made.leased.admit_intruders())
    yield made
    signal.signal(kernel.LEASE_SIGNAL, before)
    made.leased.close()


def test_a_file_is_not_read_again_whoever_reads_or_links_it_until_the_check_has_ended(subject):
    assert subject.check() == READ
    assert subject.path.read_bytes() == CONTENT
    os.link(subject.path, subject.path.with_name("link"))
    assert subject.check() == CARRIED
    subject.leased.close()
    assert [subject.check(), subject.check()] == [READ, READ]


@pytest.mark.parametrize("how", ["write", "mapping", "replace"])
def test_a_change_is_found_whatever_becomes_of_the_time_stamps(subject, how):
    subject.check()
    before = subject.path.stat()
    if how == "replace":
        subject.path.with_name("new").write_bytes(b"!" + CONTENT[1:])
        subject.path.with_name("new").replace(subject.path)
    else:
        with open(subject.path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as pages:
            (pages if how == "mapping" else file).write(b"!")
    os.utime(subject.path, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert subject.check() == WRONG


def test_a_file_that_somebody_has_mapped_for_writing_is_read_at_every_check(subject):
    with open(subject.path, "r+b") as file:
        pages = mmap.mmap(file.fileno(), 0)
    with pages:
        pages[0] = CONTENT[0]
        assert subject.check() == READ
        pages[0] ^= 1
        assert subject.check() == WRONG


def test_a_right_file_that_stood_in_during_the_read_proves_nothing_of_the_leased_one(subject):
    aside = subject.path.with_name("aside")
    subject.path.write_bytes(b"!" + CONTENT[1:])

    class Swapped(Pass):
        def chunk_lists(self, *arguments):
            subject.path.rename(aside)
            subject.path.write_bytes(CONTENT)
            lists = super().chunk_lists(*arguments)
            aside.rename(subject.path)
            return lists

    subject.check(Swapped)
    assert subject.check() == WRONG


def adopt(subject: Subject, written: Lease, missed: tuple[int, ...] = ()) -> bool:
    chunks = bytearray(chunk not in missed for chunk in range(-(-SIZE // CHUNK_BYTES)))
    is_adopted = subject.leased.adopt(str(subject.path), written, hash_chunks(CONTENT, CHUNK_BYTES), chunks)
    written.abandon()
    return is_adopted


@pytest.mark.parametrize(
    ("missed", "read_bytes"),
    [((), 0), ((0, 40), 2 * BLOCK_BYTES), ((SIZE // CHUNK_BYTES,), SIZE % BLOCK_BYTES)],
)
def test_only_the_blocks_that_a_fetch_has_not_read_back_are_read(subject, missed, read_bytes):
    assert adopt(subject, Lease(str(subject.path), writing=True), missed)
    assert [subject.check(), subject.check()] == [(True, read_bytes, (PATH,)), CARRIED]


@pytest.mark.parametrize("how", ["opened", "replaced"])
def test_a_fetch_proves_nothing_of_a_file_that_another_program_has_touched(subject, how):
    written = Lease(str(subject.path), writing=True)
    if how == "opened":
        with suppress(BlockingIOError):
            os.open(subject.path, os.O_RDWR | os.O_NONBLOCK)
        os.pwrite(written.fileno(), b"!", 0)
    else:
        subject.path.with_name("new").write_bytes(b"!" + CONTENT[1:])
        subject.path.with_name("new").replace(subject.path)
    assert not adopt(subject, written) and subject.check() == WRONG


@pytest.mark.skipif(not can_mount(), reason="it needs root and loop devices")
def test_nothing_is_carried_on_an_overlay_and_the_agent_says_so(tmp_path, caplog):
    with loop_disk(tmp_path / "mount", 64 << 20) as disk:
        layers = {name: disk.folder / name for name in ("lowerdir", "upperdir", "workdir")}
        for folder in (*layers.values(), merged := tmp_path / "merged"):
            folder.mkdir()
        options = ",".join(f"{name}={folder}" for name, folder in layers.items())
        subprocess.run(["mount", "-t", "overlay", "overlay", "-o", options, merged], check=True)
        try:
            subject = Subject(merged, from_disk=False)
            assert subject.check() == READ and "every start reads its copy twice" in caplog.text
            with open(layers["upperdir"] / PATH, "r+b") as file:
                file.write(b"!")
            assert subject.check() == WRONG
        finally:
            subprocess.run(["umount", "--lazy", merged], check=True)


@pytest.mark.parametrize(
    ("kind", "release", "warns"),
    [("xfs", "5.15.0-91", False), ("ext4", "6.8-rc1", True), ("ext4", "6.16.2", False)],
)
def test_ext4_is_said_to_cost_speed_only_on_older_kernels(
    tmp_path, caplog, monkeypatch, kind, release, warns
):
    if not can_mount(kind):
        pytest.skip(f"it needs root, loop devices and mkfs.{kind}")
    monkeypatch.setattr(os, "uname", lambda: os.uname_result(("Linux", "m0", release, "", "")))
    with loop_disk(tmp_path / "mount", 320 << 20, kind) as disk:
        Directory(str(disk.folder))
    assert ("costs speed" in caplog.text) == warns
