"""Forwarding chunks as they arrive, and the limit on cores."""

import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from tests.support.transfer import Machine, Model, Rig, until, via
from tests.transfer.test_packing import SHARE, half_packing
from weightline.records.plans import FetchPlan, Route
from weightline.transfer import link
from weightline.transfer.chunks import Run
from weightline.transfer.codec import FloatCodec
from weightline.transfer.cores import CoreBudget
from weightline.transfer.fetch import Fetch
from weightline.transfer.files import ArrivingFile

NO_SOURCE = FetchPlan((Route(origin_after_s=600.0),))


@pytest.fixture
async def model(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> Model:
    """Its runs have several chunks."""
    monkeypatch.setattr(link, "RUNS_PER_S", 5)
    return await rig.publish({"w": half_packing()})


async def followed(relay: Machine, children: Sequence[Machine], model: Model) -> tuple[Fetch, list[Fetch]]:
    """The relay's fetch has no source yet, and its children are waiting on both stripes."""
    fetch = relay.fetch(model, NO_SOURCE)
    below = [child.fetch(model, via(relay)) for child in children]
    waiting = relay.transfers.context.served._waiting
    await until(lambda: sum(map(len, [*waiting.values()])) == 2 * len(children))
    return fetch, below


@pytest.mark.parametrize("source", ["peer", "origin"])
async def test_a_relay_sends_packed_chunks_however_it_got_them(rig: Rig, model: Model, source: str) -> None:
    holder, relay, *children = [await rig.machine(codec=FloatCodec()) for _ in range(5)]
    holder.hold(model)
    fetch, below = await followed(relay, children, model)
    fetch.update(via(holder) if source == "peer" else FetchPlan(), True)
    for child, each in zip(children, below, strict=True):
        await child.finish(each, model)
        assert child.transfers.context.inbound.wire_bytes < (SHARE + 0.03) * model.manifest.bytes


async def test_a_write_that_hangs_is_named_and_loses_nothing(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    holder, relay, child = [await rig.machine(codec=FloatCodec()) for _ in range(3)]
    holder.hold(model)
    disk, store = threading.Event(), ArrivingFile.store

    def stuck(file: ArrivingFile, *arguments: Any) -> None:
        assert file is not fetch._copy.files[model.digest("w")] or disk.wait(60)
        store(file, *arguments)

    monkeypatch.setattr(ArrivingFile, "store", stuck)
    fetch, [below] = await followed(relay, [child], model)
    fetch.update(via(holder), True)
    await until(lambda: (reason := fetch.work().reason) and reason.cause == "slow_disk")
    assert fetch.work().done_bytes == 0
    disk.set()
    await child.finish(below, model)


async def test_no_wrong_chunk_passes_a_relay_and_any_peer_can_follow(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    bad, good, relay, packing = [await rig.machine(codec=FloatCodec()) for _ in range(4)]
    children = [
        packing,
        await rig.machine(),
        await rig.machine(codec=FloatCodec(), link_bytes_per_s=4_000_000),
    ]
    bad.hold(model)
    good.hold(model)
    with open(bad.path(model.digest("w")), "r+b") as file:
        file.seek(17 * 65536)
        file.write(b"rot")
    misled, store = set(), ArrivingFile.store

    def noted(file: ArrivingFile, run: Run, *arguments: Any) -> None:
        store(file, run, *arguments)
        if run.is_wrong:
            misled.add(file)

    monkeypatch.setattr(ArrivingFile, "store", noted)
    fetch, below = await followed(relay, children, model)
    fetch.update(via(bad, good), True)
    for child, each in zip([relay, *children], [fetch, *below], strict=True):
        await child.finish(each, model)
    assert misled == {*fetch._copy.files.values()}


def test_threads_together_keep_to_their_cores() -> None:
    budget = CoreBudget(0.2)

    def work(_: int) -> None:
        for step in range(1, 21):
            while time.thread_time() < step * 0.002:
                pass
            budget.charge(time.thread_time_ns())

    began = time.monotonic()
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(work, range(4)))
    assert time.monotonic() - began > 0.7
