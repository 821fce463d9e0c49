"""Forwarding chunks as they arrive, and the limit on cores."""

import ctypes
import logging
import os
import threading
import time
from collections.abc import Sequence

import pytest

from tests.support.origin.stand_in import noise
from tests.support.transfer.rig import CHUNK, NO_SOURCE, SHARE, Machine, Model, Rig, half_packing, until, via
from weightline.lab.weights import weights
from weightline.records.plans import FetchPlan
from weightline.transfer import link
from weightline.transfer.codec import FloatCodec
from weightline.transfer.fetch import Fetch
from weightline.transfer.files import NativeFile, Place, StoredFile
from weightline.transfer.outlet import Outlet
from weightline.transfer.stripe_machine import StripeMachine


@pytest.fixture
async def model(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> Model:
    """Its runs have several chunks."""
    monkeypatch.setattr(link, "RUNS_PER_S", 5)
    return await rig.publish({"w": half_packing()})


async def followed(relay: Machine, children: Sequence[Machine], model: Model) -> tuple[Fetch, list[Fetch]]:
    """The relay's fetch has no source yet, and its children are waiting on both stripes."""
    fetch = relay.fetch(model, NO_SOURCE)
    below = [child.fetch(model, via(relay)) for child in children]
    await until(lambda: relay.transfers.context.served.exchange.waiting == 2 * len(children))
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


async def test_a_fetch_accounts_for_every_chunk_by_stripe_and_source(rig: Rig, model: Model) -> None:
    relay, child = await rig.machine(), await rig.machine()
    fetch, [below] = await followed(relay, [child], model)
    fetch.update(FetchPlan(), True)
    await child.finish(below, model)
    stripes, names, chunks, first_ago_s, last_ago_s = zip(*below.sources(), strict=True)
    assert (stripes, {*names}) == ((0, 1), {relay.transfers.context.config.name})
    assert sum(chunks) == sum(-(-file.bytes // file.chunk_bytes) for file in model.manifest.files)
    assert min(first_ago_s) >= min(last_ago_s) >= 0


async def test_a_write_that_hangs_is_named_and_loses_nothing(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    holder, relay, child = [await rig.machine(codec=FloatCodec()) for _ in range(3)]
    holder.hold(model)
    fetch, [below] = await followed(relay, [child], model)
    (file,) = fetch._copy.files.values()
    fetch._copy.learn(file, holder.transfers.context.served.whole[file.entry.digest].chunk_list_bytes())
    libc, one_write = ctypes.CDLL(None), ctypes.c_void_p(file.native.address + ctypes.sizeof(NativeFile))
    libc.pthread_mutex_lock(one_write)
    try:
        fetch.update(via(holder), True)
        await until(lambda: (reason := fetch.work().reason) and reason.cause == "slow_disk")
        assert fetch.work().done_bytes == below.work().done_bytes == 0
    finally:
        libc.pthread_mutex_unlock(one_write)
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
    misled, reject = set(), StripeMachine._reject
    monkeypatch.setattr(
        StripeMachine, "_reject", lambda it, *more: misled.add(it.router._machine) or reject(it, *more)
    )
    fetch, below = await followed(relay, children, model)
    fetch.update(via(bad, good), True)
    for child, each in zip([relay, *children], [fetch, *below], strict=True):
        await child.finish(each, model)
    assert misled == {relay.peer.name}


async def test_a_child_that_keeps_up_gets_frames_as_they_came(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The relay's file cannot be read, and each stripe is too short for its child to fall behind."""
    model = await rig.publish({"w": noise(5 * CHUNK) + weights("bf16", 7 * CHUNK, 1)})
    holder, relay, child = [await rig.machine(codec=FloatCodec()) for _ in range(3)]
    holder.hold(model)
    chunk_list = holder.transfers.context.served.whole[model.digest("w")].chunk_list_bytes()
    fetch, below = relay.fetch(model, NO_SOURCE), child.fetch(model, NO_SOURCE)
    for each in (fetch, below):
        each._copy.learn(each._copy.files[model.digest("w")], chunk_list)
    file: StoredFile = fetch._copy.files[model.digest("w")]
    monkeypatch.setattr(file, "read_with", lambda read: read(Place(os.devnull)))
    monkeypatch.setattr("weightline.transfer.routing.SILENCE_S", 600.0)
    monkeypatch.setattr("weightline.transfer.stripes.Stripes.claim_last", lambda *_: None)
    below.update(via(relay), True)
    await until(lambda: relay.transfers.context.served.exchange.waiting == 2)
    fetch.update(via(holder), True)
    await child.finish(below, model)
    assert relay.transfers.context.served.exchange.handed == 12


@pytest.mark.parametrize("limited", ["sender", "receiver"])
async def test_keeping_to_a_share_of_the_cores_is_not_reported_as_a_slow_link(rig: Rig, limited: str) -> None:
    model = await rig.publish({"w": noise(32 * 2**20)})
    holder, machine = [
        await rig.machine(transfer_cores=0.02 if role == limited else None) for role in ("sender", "receiver")
    ]
    holder.hold(model)
    began_at, fetch = time.monotonic(), machine.fetch(model, via(holder))

    def is_explained() -> bool:
        feeds = fetch.work().detail.stripes
        return any(feed.starved > 0.5 if limited == "sender" else feed.lacks_processor for feed in feeds)

    await until(is_explained)
    await machine.finish(fetch, model)
    assert time.monotonic() - began_at > 0.25  # No core moves these bytes in 5 ms.


@pytest.mark.parametrize("limited", [0, 1], ids=["sender", "receiver"])
async def test_all_threads_draw_on_one_share_of_the_cores(rig: Rig, limited: int) -> None:
    model = await rig.publish({"w": noise(32 * 2**20)})
    holder, machine = machines = [await rig.machine(transfer_cores=0.5) for _ in range(2)]
    holder.hold(model)
    began_at = time.monotonic()
    machines[limited].transfers.context.cores.book(10**9)
    await machine.get(model, via(holder))
    assert time.monotonic() - began_at > 1.9


async def test_a_peer_keeps_its_source_when_the_staged_file_moves(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    caplog.set_level(logging.INFO)
    model = await rig.publish({"w": bytes(range(256)) * 8192})
    relay, child = await rig.machine(), await rig.machine()
    sending, moved, send = threading.Event(), threading.Event(), Outlet.send

    def send_late(outlet: Outlet, file: StoredFile, end: int) -> bool:
        sending.set()
        assert moved.wait(60)
        file.native.is_withdrawn = False  # As if it had looked just before the file was.
        return send(outlet, file, end)

    monkeypatch.setattr(Outlet, "send", send_late)
    fetch = relay.fetch(model, FetchPlan())
    (chunk_list,) = (await fetch.wait()).values()
    behind = child.fetch(model, via(relay))
    await until(sending.is_set)
    staged = relay.path(model.digest("w"))
    listed = staged.with_name("listed")
    relay.transfers.offer(model.manifest.files[0], [str(staged), str(listed)], lambda: chunk_list)
    await fetch.close()
    staged.rename(listed)
    moved.set()

    await child.finish(behind, model)
    assert "the connection was closed" not in caplog.text
