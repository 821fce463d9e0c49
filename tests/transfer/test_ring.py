"""Forwarding from memory: the ring, the buffers beneath it, and the limit on cores."""

import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from tests.support.origin import noise
from tests.support.transfer import Machine, Model, Rig, until, via
from tests.transfer.test_packing import Zlib
from weightline.common.chunks import Buffer
from weightline.records.plans import FetchPlan, Route
from weightline.transfer import buffers, files, link, ring
from weightline.transfer.cores import STEP_BYTES, CoreBudget
from weightline.transfer.fetch import Fetch

NO_SOURCE = FetchPlan((Route(origin_after_s=600.0),))


class Counting(Zlib):
    packed = 0

    def pack_one(self, plain: Buffer, into: memoryview) -> int:
        self.packed += 1
        return super().pack_one(plain, into)


@pytest.fixture
async def model(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> Model:
    """Every other chunk packs, and frames join several."""
    monkeypatch.setattr(link, "RUNS_PER_S", 5)
    return await rig.publish({"w": b"".join(noise(65536, n) + bytes([n]) * 65536 for n in range(60))})


async def followed(relay: Machine, children: Sequence[Machine], model: Model) -> tuple[Fetch, list[Fetch]]:
    """The relay's fetch has no source yet, and its children are waiting on both stripes."""
    fetch = relay.fetch(model, NO_SOURCE)
    below = [child.fetch(model, via(relay)) for child in children]
    await until(lambda: len(relay.transfers.context.ring._followed) == 2 * len(children))
    return fetch, below


@pytest.mark.parametrize("source", ["peer", "origin"])
async def test_a_chunk_is_packed_once_however_many_peers_follow(rig: Rig, model: Model, source: str) -> None:
    holder, relay, *children = [await rig.machine(codec=Counting()) for _ in range(5)]
    holder.hold(model)
    fetch, below = await followed(relay, children, model)
    fetch.update(via(holder) if source == "peer" else FetchPlan(), True)
    for child, each in zip(children, below, strict=True):
        await child.finish(each, model)
        assert child.transfers.context.inbound.wire_bytes < 0.6 * model.manifest.bytes
    # A few may be tried again: those that one stripe takes over from the other, or that do not shrink.
    assert relay.transfers.context.codec.packed < (60 if source == "peer" else 120 + 3 * 60 + 60)


async def test_a_frame_is_forwarded_before_it_is_written(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    holder, relay, child = [await rig.machine(codec=Zlib()) for _ in range(3)]
    holder.hold(model)
    disk, write = threading.Event(), files.ArrivingFile.write

    def stuck(file: files.ArrivingFile, first: int, chunks: Sequence[Buffer]) -> None:
        assert file is not fetch._copy.files[model.digest("w")] or disk.wait(60)
        write(file, first, chunks)

    monkeypatch.setattr(files.ArrivingFile, "write", stuck)
    fetch, [below] = await followed(relay, [child], model)
    fetch.update(via(holder), True)
    await until(lambda: below.work().done_bytes)
    assert fetch.work().done_bytes == 0
    await until(lambda: (reason := fetch.work().reason) and reason.cause == "slow_disk")
    disk.set()
    await child.finish(below, model)


@pytest.mark.parametrize("ring_bytes", [0, 200_000, 1 << 30])
async def test_no_wrong_chunk_passes_a_relay_and_any_peer_can_follow(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch, ring_bytes: int
) -> None:
    monkeypatch.setattr(ring, "RING_BYTES", ring_bytes)
    bad, good, relay, packing = [await rig.machine(codec=Zlib()) for _ in range(4)]
    children = [packing, await rig.machine(), await rig.machine(codec=Zlib(), link_bytes_per_s=4_000_000)]
    bad.hold(model)
    good.hold(model)
    with open(bad.path(model.digest("w")), "r+b") as file:
        file.seek(17 * 65536)
        file.write(b"rot")
    checked, matches = [], files.StoredFile.has_hash

    def noted(file: files.StoredFile, index: int, data: Buffer) -> bool:
        checked.append((file, matches(file, index, data)))
        assert relay.transfers.context.ring.bytes <= ring_bytes + 8_000_000
        return checked[-1][1]

    monkeypatch.setattr(files.StoredFile, "has_hash", noted)
    fetch, below = await followed(relay, children, model)
    fetch.update(via(bad, good), True)
    for child, each in zip([relay, *children], [fetch, *below], strict=True):
        await child.finish(each, model)
    misled = {file for file, is_right in checked if not is_right and isinstance(file, files.ArrivingFile)}
    assert misled == {*fetch._copy.files.values()}
    await until(lambda: relay.transfers.context.ring.bytes == 0)


def test_a_buffer_is_not_lent_again_while_any_view_of_it_lives() -> None:
    pool, rng, held = buffers.shared_pool(), Random(0), []
    pool.spare.clear()  # An earlier test's connection may have kept the pool, and its blocks, alive.
    for mark in range(256):
        view = buffers.take(size := rng.choice([0, 100, 20_000, 65536 + 25, 2 << 20]))
        assert len(view) == size
        view[:] = bytes([mark]) * size
        held.append((mark, view[size // 2 :]))
        held = rng.sample(held, min(len(held), 8))
        assert all(bytes(view) == bytes([mark]) * len(view) for mark, view in held)
    held.clear()
    assert 0 < len(pool.spare[(2 << 20) + buffers.HEADROOM_BYTES]) <= 10


def test_threads_together_keep_to_their_cores() -> None:
    budget = CoreBudget(0.2)

    def work(_: int) -> None:
        for step in range(1, 21):
            while time.thread_time() < step * 0.002:
                pass
            budget.charge(STEP_BYTES)

    began = time.monotonic()
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(work, range(4)))
    assert time.monotonic() - began > 0.7
