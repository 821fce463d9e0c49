"""A fetch that writes past the page cache and reads each chunk back, on real file systems."""

import asyncio
import ctypes
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path
from random import Random

import pytest

from tests.support.agent.loop_disk import can_mount, loop_disk
from tests.support.transfer.rig import CHUNK, NO_SOURCE, Machine, Model, Rig, until, via
from weightline.agent import kernel
from weightline.agent.store.leases import Lease
from weightline.common.chunks import MAX_CHUNK_BYTES
from weightline.records.manifests import FileEntry
from weightline.records.plans import FetchPlan
from weightline.records.reasons import WeightlineError
from weightline.transfer.fetch import Fetch
from weightline.transfer.files import ArrivingFile
from weightline.transfer.native import Room, library, pointer
from weightline.transfer.wire import Keepalive

CONTENT = Random(1).randbytes(40 * CHUNK + 1234)


@pytest.fixture(params=["ext4", "xfs"])
def path(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Path]:
    if not can_mount(request.param):
        pytest.skip(f"it needs root, loop devices and mkfs.{request.param}")
    with loop_disk(tmp_path / "mount", 320 * 2**20, request.param) as disk:
        (disk.folder / "weights").touch()
        yield disk.folder / "weights"


@pytest.fixture
async def model(rig: Rig) -> Model:
    return await rig.publish({"w": CONTENT})


def begin(machine: Machine, model: Model, path: Path) -> tuple[Fetch, ArrivingFile, Lease]:
    (digest,), lease = model.content, Lease(str(path), writing=True)
    fetch = machine.transfers.fetch(model.manifest, {digest: path}, NO_SOURCE, True, {digest: lease})
    return fetch, fetch.files[digest], lease


@pytest.mark.parametrize("source", ["peer", "origin"])
async def test_every_chunk_is_read_back_and_peers_are_served_in_step_or_late(
    rig: Rig, model: Model, path: Path, source: str
) -> None:
    holder, relay, early, late = [await rig.machine() for _ in range(4)]
    holder.hold(model)
    fetch, file, lease = begin(relay, model, path)
    file.begin_reading_back()
    following = early.fetch(model, via(relay))
    await until(lambda: relay.transfers.context.served.exchange.waiting == 2)
    fetch.update(via(holder) if source == "peer" else FetchPlan(), True)
    await asyncio.wait_for(fetch.wait(), 45)
    await early.finish(following, model)
    await late.get(model, via(relay))
    assert relay.transfers.context.served.exchange.handed > 0
    assert all(file.read_back[-1]) and lease.intact and kernel.bypass_cache(lease.fileno())
    assert file.read(file.chunk_count - 1, Room()) == CONTENT[-1234:]
    assert 1 not in kernel.cached_pages(lease.fileno(), 0, 40 * CHUNK)
    lease.abandon()
    assert path.read_bytes() == CONTENT


async def test_only_what_arrives_after_the_latest_request_counts(rig: Rig, model: Model, path: Path) -> None:
    relay, child = await rig.machine(link_bytes_per_s=len(CONTENT) // 2), await rig.machine()
    fetch, file, lease = begin(relay, model, path)
    following = child.fetch(model, via(relay))
    fetch.update(FetchPlan(), True)
    for share in (0.1, 0.3):
        await until(lambda share=share: sum(file.held) > share * file.chunk_count)
        before = bytes(file.held)
        file.begin_reading_back()
    await asyncio.wait_for(fetch.wait(), 45)
    await child.finish(following, model)
    assert not any(map(min, before, file.read_back[-1]))
    lease.abandon()
    assert path.read_bytes() == CONTENT


async def test_a_write_that_went_elsewhere_fails_the_fetch(rig: Rig, model: Model, path: Path) -> None:
    machine = await rig.machine()
    fetch, file, lease = begin(machine, model, path)
    file.begin_reading_back()
    await until(lambda: os.fstat(lease.fileno()).st_size == len(CONTENT))
    write_first_chunk(file)
    # With O_APPEND, Linux ignores the offset of a write.
    os.ftruncate(lease.fileno(), 41 * CHUNK)
    fcntl.fcntl(lease.fileno(), fcntl.F_SETFL, os.O_DIRECT | os.O_APPEND)
    fetch.update(FetchPlan(), True)
    with pytest.raises(WeightlineError, match="did not read back"):
        await asyncio.wait_for(fetch.wait(), 45)
    assert not any(file.read_back[-1][1:]) and not any(file.held[1:])


@pytest.mark.parametrize("chunk_bytes", [1000, 4 * MAX_CHUNK_BYTES])
def test_chunks_of_a_size_that_a_publisher_made_up_are_not_written_directly(
    path: Path, chunk_bytes: int
) -> None:
    """The thread's room for a chunk has a fixed size."""
    content = bytes(2 * chunk_bytes)
    file = ArrivingFile(FileEntry("w", len(content), "", chunk_bytes, "0" * 64), path, lambda *_: Keepalive())
    file.handle = Lease(str(path), writing=True)
    file.begin_reading_back()
    assert not file.read_back
    write_first_chunk(file, content)


def write_first_chunk(file: ArrivingFile, content: bytes = CONTENT) -> None:
    """That makes its descriptor direct."""
    place = file.place()
    addresses = file.native.address, place.address, 0, pointer(content)
    assert library().chunk_write(*map(ctypes.c_void_p, addresses)) == 0
