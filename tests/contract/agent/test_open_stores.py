"""Open bugs: a fault costs only the copy or cache that has it, and files take the room that is booked."""

import errno
import os
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import pytest

from tests.support.agent.confined import shell, write
from tests.support.agent.launcher import kill_servers, launcher
from tests.support.agent.loop_disk import can_mount, loop_disk
from weightline.agent.launcher.shared_caches import SharedCaches
from weightline.agent.store import importing
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.agent.store.rereading import Pass
from weightline.common.chunks import chunk_bytes_for, digest_of, hash_chunks
from weightline.common.rate_limiter import RateLimiter
from weightline.policy.agent.events import ServerExited
from weightline.records.manifests import FileEntry


@pytest.fixture
def home(tmp_path):
    yield tmp_path
    kill_servers(tmp_path)


def weights(path: Path, size: int) -> FileEntry:
    content, chunk_bytes = bytes(size), chunk_bytes_for(size)
    path.write_bytes(content)
    return FileEntry(path.name, size, "", chunk_bytes, digest_of(hash_chunks(content, chunk_bytes)))


@pytest.mark.skipif(not can_mount(), reason="it needs root and a loop device")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="EIO counts as a wrong checksum")
def test_a_read_of_a_dead_drive_does_not_call_a_sound_file_damaged(tmp_path):
    """That verdict stops the servers that have loaded it. A read that raises gives none."""
    with loop_disk(tmp_path / "drive", 16 * 2**20) as drive:
        entry, damaged = weights(path := drive.folder / "w", 100_000), False
        drive.shut_down()
        with suppress(OSError):
            damaged = str(path) not in Pass(RateLimiter(None), True).chunk_lists([(str(path), entry)])
    assert not damaged


@pytest.mark.xfail(strict=True, raises=OSError, reason="only an error inside a copy's folder is excused")
@pytest.mark.parametrize("bad", ["manifests/idle@1", "chunks/digest", "copies/idle@1"])
def test_one_bad_inode_does_not_keep_the_survey_from_the_other_copies(tmp_path, monkeypatch, bad):
    disk, lstat = Disk(Directory(str(tmp_path / "store"))), os.lstat
    for path in ("copies/idle@1/w", "copies/chat@1/w", "manifests/idle@1", "chunks/digest"):
        os.makedirs(os.path.dirname(disk.path(path)), exist_ok=True)
        Path(disk.path(path)).touch()

    def fail_or_stat(path, **options):
        if str(path).endswith(bad):
            raise OSError(errno.EBADMSG, os.strerror(errno.EBADMSG), path)
        return lstat(path, **options)

    monkeypatch.setattr(os, "lstat", fail_or_stat)
    assert "copies/chat@1/w" in disk.survey(1).files


@pytest.mark.skipif(not can_mount("xfs"), reason="it needs root, a loop device and mkfs.xfs")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="XFS keeps blocks beyond an appended file")
def test_a_file_that_is_imported_onto_xfs_takes_no_more_than_its_size(tmp_path, monkeypatch):
    for limit in ("SEARCH_S", "PATIENCE_S"):
        monkeypatch.setattr(importing, limit, 600.0)
    (downloads := tmp_path / "downloads").mkdir()
    entry = weights(downloads / "w", 68_000_000)
    with loop_disk(tmp_path / "drive", 2**31, "xfs") as drive:
        (target := drive.folder / "w").touch()
        importing.import_files([str(downloads)], {str(target): entry}, lambda _: True)
        assert target.stat().st_blocks * 512 == pytest.approx(entry.bytes, rel=0.05)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a folder is trusted once its server is ready")
async def test_after_a_ready_server_crashes_on_a_shared_cache_the_next_begins_without_it(home, monkeypatch):
    async def fetch(_self, _cache, files: Path, _patience_s) -> bool:
        write(files / "shared", "kernel")
        return True

    monkeypatch.setattr(SharedCaches, "_fetch", fetch)
    async with launcher(home, {"r": shell('ls "$0"', "{cache_dir}")}) as agent:
        agent.servers._caches._shared = SharedCaches(Mock(), Mock(), Mock(), 1000)
        first = await agent.run("r")
        agent.server(first).kill()
        await agent.next(first, ServerExited)
        agent.servers._caches._shared = None  # As when the cache's version has been retired.
        listing = await agent.output(await agent.run("r"))
    assert listing == "ready\n"
