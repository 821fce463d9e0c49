"""Fetching when nothing goes wrong."""

import asyncio
import math
import os
import time
import tracemalloc
from collections.abc import AsyncIterator

import pytest
from msgspec import msgpack

from tests.support.origin.stand_in import noise
from tests.support.transfer.rig import Machine, Model, Rig, until, via
from weightline.common.chunks import MAX_CHUNK_BYTES, MIN_CHUNK_BYTES, Buffer, digest_of, hash_chunks
from weightline.policy.fanout import Fanout, Receiver
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.plans import FetchPlan, Route, stripe_count
from weightline.records.reasons import WeightlineError
from weightline.records.versions import Version
from weightline.transfer.origin_source import AHEAD_ANSWERS, LEAST_SPAN_S
from weightline.transfer.requests import MIN_WINDOW_CHUNKS
from weightline.transfer.stripes import Allowance

ORIGIN = FetchPlan()


async def test_from_the_origin(rig: Rig, model: Model) -> None:
    machine = await rig.machine()
    fetch = machine.fetch(model, ORIGIN)
    await machine.finish(fetch, model)
    assert fetch.work().done_bytes == fetch.work().total_bytes == model.manifest.bytes


async def test_reads_of_the_origin_run_ahead_only_in_proportion_to_what_has_arrived(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    machine = await rig.machine()
    origin = machine.transfers.context.stores.origin
    read, asked, arrived, excess, growth = origin.read, 0, 0, 0, 0.0

    async def counted(file: FileEntry, offset: int, length: int, *more: object) -> AsyncIterator[Buffer]:
        nonlocal asked, arrived, excess, growth
        asked += length
        growth = max(growth, AHEAD_ANSWERS * origin.bucket.answer_s / LEAST_SPAN_S)
        excess = max(excess, asked - (1 + growth) * arrived)
        async for part in read(file, offset, length, *more):
            arrived += len(part)
            yield part

    monkeypatch.setattr(origin, "read", counted)
    await machine.get(model, ORIGIN)
    assert 0 < excess <= stripe_count(model.manifest.bytes) * (MIN_WINDOW_CHUNKS + 1) * MIN_CHUNK_BYTES


@pytest.mark.parametrize("encrypting", [(True, True), (True, False), (False, True), (False, False)])
async def test_from_a_holder(rig: Rig, model: Model, encrypting: tuple[bool, bool]) -> None:
    holder, machine = [await rig.machine(encrypt_transfers=each) for each in encrypting]
    holder.hold(model)
    before = await rig.origin_sent()
    await machine.get(model, via(holder))
    assert await rig.origin_sent() == before


async def test_chunks_are_forwarded_before_the_relay_has_them_all(rig: Rig, model: Model) -> None:
    relay, machine = await rig.machine(link_bytes_per_s=100_000), await rig.machine()
    downstream = machine.fetch(model, via(relay))
    upstream = relay.fetch(model, ORIGIN)
    await until(lambda: downstream.work().done_bytes > 65536)
    assert upstream.work().done_bytes < model.manifest.bytes
    assert downstream.work().detail.sources == (relay.peer.name,)


@pytest.mark.parametrize("stand_ins", [True, False], ids=["as planned", "first sources only"])
async def test_a_planned_burst_takes_one_copy_from_the_origin(
    rig: Rig, model: Model, stand_ins: bool
) -> None:
    machines = [await rig.machine(rack=f"r{index % 3}") for index in range(10)]
    receivers = {machine.peer.name: Receiver(machine.peer, True) for machine in machines}
    plans = Fanout().plan(Version("model:1", model.manifest, 1, 0.0), receivers, {}, 0.0)
    before = await rig.origin_sent()

    async def follow(machine: Machine) -> None:
        plan = plans[machine.peer.name]
        if not stand_ins:
            plan = FetchPlan(tuple(Route(r.peers[:1], 600.0 * bool(r.peers)) for r in plan.routes))
        await machine.get(model, plan)

    await asyncio.gather(*map(follow, machines))
    assert await rig.origin_sent() - before < 1.2 * model.manifest.bytes


async def test_only_the_targets_are_fetched(rig: Rig, model: Model) -> None:
    machine, digest = await rig.machine(), model.digest("b.bin")
    await machine.transfers.fetch(model.manifest, {digest: machine.path(digest)}, ORIGIN, True).wait()
    assert os.listdir(machine.config.dir) == [digest]
    assert machine.path(digest).read_bytes() == model.content[digest]
    assert await machine.transfers.fetch(model.manifest, {}, None, True).wait() == {}


async def test_many_small_files(rig: Rig) -> None:
    model = await rig.publish({f"f{index}": noise(index) for index in range(400)})
    relay, machine = await rig.machine(), await rig.machine()
    await asyncio.gather(relay.get(model, ORIGIN), machine.get(model, via(relay)))


async def test_an_800_gb_version_is_tracked_in_little_memory(rig: Rig) -> None:
    holder, machine = await rig.machine(), await rig.machine(link_bytes_per_s=100_000_000)
    zeros = hash_chunks(bytes(MAX_CHUNK_BYTES), MAX_CHUNK_BYTES)
    files = []
    for index, chunks in enumerate(range(3_715, 3_915)):
        file = FileEntry(
            f"f{index}", chunks * MAX_CHUNK_BYTES, "", MAX_CHUNK_BYTES, digest_of(zeros * chunks)
        )
        with open(holder.path(file.digest), "wb") as sparse:
            sparse.truncate(file.bytes)
        holder.transfers.offer(file, [str(holder.path(file.digest))], lambda chunks=chunks: zeros * chunks)
        files.append(file)
    tracemalloc.start()
    try:
        targets = {file.digest: machine.path(file.digest) for file in files}
        fetch = machine.transfers.fetch(Manifest(1, "huge:1", tuple(files)), targets, via(holder), True)
        await until(lambda: fetch.work().done_bytes > 100_000_000)
        await fetch.close()
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert fetch.work().total_bytes > 799 * 10**9
    assert len(msgpack.encode(fetch.work())) < 500
    assert peak_bytes < 50_000_000


async def test_with_no_plan_it_turns_to_the_origin_in_the_end(rig: Rig, model: Model) -> None:
    await (await rig.machine()).get(model, None)


async def test_a_new_plan_takes_over_midway(rig: Rig, model: Model) -> None:
    slow, fast, machine = await rig.machine(link_bytes_per_s=60_000), await rig.machine(), await rig.machine()
    slow.hold(model)
    fast.hold(model)
    fetch = machine.fetch(model, via(slow))
    await until(lambda: fetch.work().done_bytes > 65536)
    fetch.update(via(fast), True)
    await machine.finish(fetch, model)
    assert machine.transfers.fetched_bytes < 1.02 * model.manifest.bytes


async def test_another_source_takes_over_the_stripe_of_a_slow_one(rig: Rig) -> None:
    model = await rig.publish({"w": noise(16_000_000)})
    holders = [await rig.machine(link_bytes_per_s=rate) for rate in (200_000, None)]
    for holder in holders:
        holder.hold(model)
    await (await rig.machine()).get(model, FetchPlan(tuple(via(holder).routes[0] for holder in holders)))
    assert holders[0].transfers.sent_bytes < model.manifest.bytes / 8


@pytest.mark.parametrize("capped", ["sender", "receiver", "rack"])
async def test_no_copy_beats_a_cap(rig: Rig, model: Model, capped: str) -> None:
    rate = 8_000_000
    caps = {capped: {"link_bytes_per_s": rate}}
    if capped == "rack":
        caps["receiver"] = {"rack": "r1", "rack_bytes_per_s": rate, "rack_link_file": str(rig.folder / "r1")}
    holder = await rig.machine(**caps.get("sender", {}))
    machines = [await rig.machine(**caps.get("receiver", {})) for _ in range(1 + (capped != "receiver"))]
    holder.hold(model)
    began = time.monotonic()
    await asyncio.gather(*(machine.get(model, via(holder)) for machine in machines))
    assert time.monotonic() - began > len(machines) * model.manifest.bytes / rate - 0.021


async def test_a_background_fetch_yields_to_an_urgent_one(rig: Rig, model: Model) -> None:
    other = await rig.publish({"w": noise(4_000_000)}, "other:1")
    machine = await rig.machine(link_bytes_per_s=4_000_000)
    urgent = machine.fetch(model, ORIGIN)
    background = machine.fetch(other, ORIGIN, urgent=False)
    await machine.finish(urgent, model)
    assert background.work().done_bytes < other.manifest.bytes / 2
    await machine.finish(background, other)


async def test_a_holder_serves_an_urgent_reader_first(rig: Rig, model: Model) -> None:
    holder, urgent, idle = (
        await rig.machine(link_bytes_per_s=4_000_000),
        await rig.machine(),
        await rig.machine(),
    )
    holder.hold(model)
    first, second = urgent.fetch(model, via(holder)), idle.fetch(model, via(holder), urgent=False)
    await urgent.finish(first, model)
    assert second.work().done_bytes < model.manifest.bytes / 2
    await idle.finish(second, model)


async def test_nothing_is_written_after_close(rig: Rig, model: Model) -> None:
    machine = await rig.machine(link_bytes_per_s=1_000_000)
    fetch = machine.fetch(model, ORIGIN)
    await until(lambda: fetch.work().done_bytes > 200_000)
    await fetch.close()
    before = {digest: machine.path(digest).read_bytes() for digest in model.content}
    await asyncio.sleep(0.3)
    assert {digest: machine.path(digest).read_bytes() for digest in model.content} == before
    with pytest.raises(WeightlineError, match="cancelled"):
        await fetch.wait()


async def test_an_offered_file_can_be_renamed_while_peers_read(rig: Rig) -> None:
    model = await rig.publish({"w": (content := noise(2_000_000))})
    holder, machine = await rig.machine(link_bytes_per_s=2_000_000), await rig.machine()
    [file], staged, listed = model.manifest.files, holder.path("staged"), holder.path("listed")
    staged.write_bytes(content)
    holder.transfers.offer(file, [str(staged), str(listed)], lambda: hash_chunks(content, file.chunk_bytes))
    fetch = machine.fetch(model, via(holder))
    await until(lambda: machine.transfers.fetched_bytes > 65536)
    staged.rename(listed)
    await machine.finish(fetch, model)
    assert not holder.damaged


@pytest.mark.parametrize("closed", [0, 1])
async def test_of_two_fetches_of_one_file_either_serves_it(rig: Rig, closed: int) -> None:
    model = await rig.publish({"w": noise(200_000)})
    relay, machine = await rig.machine(), await rig.machine()
    targets = [{model.digest("w"): relay.path(name)} for name in "ab"]
    fetches = [relay.transfers.fetch(model.manifest, each, ORIGIN, True) for each in targets]
    await asyncio.gather(*(fetch.wait() for fetch in fetches))
    await fetches[closed].close()
    await machine.get(model, via(relay))


@pytest.mark.parametrize("stripes", [1, 3, 16])
async def test_the_plan_gives_the_number_of_stripes_also_midway(rig: Rig, model: Model, stripes: int) -> None:
    holder, machine = await rig.machine(), await rig.machine(link_bytes_per_s=4_000_000)
    holder.hold(model)
    fetch = machine.fetch(model, via(holder))
    await until(lambda: machine.transfers.fetched_bytes > 500_000)
    fetch.update(FetchPlan(via(holder).routes, stripes=stripes), True)
    await machine.finish(fetch, model)
    assert [stripe.lacking_bytes for stripe in fetch.work().detail.stripes] == [0] * stripes
    assert fetch.work().done_bytes == model.manifest.bytes
    assert machine.transfers.fetched_bytes < 1.05 * model.manifest.bytes


async def test_a_head_start_that_is_spent_says_so_before_the_fetch_counts_as_stalled(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("weightline.transfer.fetch.REASON_AFTER_S", math.inf)
    machine, allowance = await rig.machine(), Allowance(model.manifest.bytes // 2)
    targets = {digest: machine.path(digest) for digest in model.content}
    fetch = machine.transfers.fetch(model.manifest, targets, ORIGIN, True, allowance=allowance)
    await until(lambda: (reason := fetch.work().reason) and "free space" in reason.message)
    allowance.lift()
    assert fetch.work().reason is None
    await machine.finish(fetch, model)
