"""An agent's reads of the origin: late answers, pacing, a client that panics, and a real S3 server."""

import asyncio
import threading
import time
from pathlib import Path
from typing import Any, NoReturn

import pytest
from msgspec.structs import replace

from tests.support.origin.seaweed import s3_server
from tests.support.origin.stand_in import noise, save, write_folder
from tests.support.transfer.rig import Model, Rig, until
from weightline.common.config import OriginAccess
from weightline.origin import bucket, layout
from weightline.origin.server import StandIn
from weightline.origin.store import Origin
from weightline.records.plans import FetchPlan, Route
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer import origin_refusal, stripe_machine
from weightline.transfer.origin_source import LEAST_PART_BYTES, PACED_AHEAD_S, PART_S, OriginSource


@pytest.mark.parametrize("stage", ["_list", "_get", "_send"])
async def test_a_request_that_hangs_is_made_again_without_an_error(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch, stage: str
) -> None:
    """Nothing else may end the wait, so the limits on silence and on slowness are out of the way."""
    monkeypatch.setattr(bucket, "_NODE_SILENCE_S", 600.0)
    monkeypatch.setattr(stripe_machine, "PATIENCE_S", 600.0)
    monkeypatch.setattr("weightline.transfer.origin_source.LOST_S", 600.0)
    proper, first, released = getattr(StandIn, stage), threading.Semaphore(1), threading.Event()

    def hang_once(stand_in: StandIn, request: Any, *arguments: Any) -> Any:
        if (stage == "_list" or "/data/" in request.path) and first.acquire(blocking=False):
            released.wait(60)
        return proper(stand_in, request, *arguments)

    monkeypatch.setattr(StandIn, stage, hang_once)
    await (await rig.machine()).get(model, FetchPlan())
    assert not first.acquire(blocking=False)
    assert await rig.origin_sent() < 1.25 * model.manifest.bytes
    released.set()


async def test_a_machine_learns_with_no_fetch_that_the_origin_answers_it_again(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(origin_refusal, "ASK_EVERY_S", 0.05)
    machine, refusals = await rig.machine(), []
    reader = machine.transfers.context.origin_reader

    def refuse(*arguments: Any, **options: Any) -> NoReturn:
        refusals.append(arguments)
        raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "Connection refused")

    with monkeypatch.context() as outage:
        outage.setattr(reader.stores, "read", refuse)
        fetch = machine.fetch(model, FetchPlan())
        await until(lambda: refusals)
        await fetch.close()
        by_the_fetch = len(refusals)
        await until(lambda: len(refusals) > by_the_fetch + 2 and reader.refusal.lasts)
    await until(lambda: not reader.refusal.lasts)


async def test_paced_reads_keep_to_their_rate_in_small_requests(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("weightline.common.chunks.MIN_CHUNK_BYTES", 2**20)
    model, bytes_per_s = await rig.publish({"w": noise(4 * 2**20 + 7)}), 2e6
    expect, request, asked = OriginSource.expect, OriginSource._request, []

    def noted(source: OriginSource, file: Any, offset: int, length: int) -> Any:
        asked.append((source, time.monotonic(), length))
        return request(source, file, offset, length)

    monkeypatch.setattr(OriginSource, "expect", lambda source, _: expect(source, bytes_per_s))
    monkeypatch.setattr(OriginSource, "_request", noted)
    began_at = time.monotonic()
    await (await rig.machine()).get(model, FetchPlan())
    assert max(length for *_, length in asked) <= 1.5 * max(bytes_per_s * PART_S, LEAST_PART_BYTES)
    own = [(at, length) for source, at, length in asked if source is asked[0][0]]
    assert own[-1][0] - began_at > 0.7 * sum(length for _, length in own) / bytes_per_s


async def test_a_pace_that_the_link_cannot_keep_piles_up_no_requests(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("weightline.common.chunks.MIN_CHUNK_BYTES", 2**20)
    monkeypatch.setattr("weightline.transfer.origin_source.PACED_AHEAD_ANSWERS", 0)
    model = await rig.publish({"w": noise(4 * 2**20)})
    expect, read_range, out, most = OriginSource.expect, OriginSource._read_range, [], []

    async def held_up(source: OriginSource, *arguments: Any) -> Any:
        out.append(source)
        most.append(out.count(source))
        await asyncio.sleep(0.8)
        out.remove(source)
        return await read_range(source, *arguments)

    monkeypatch.setattr(OriginSource, "expect", lambda source, _: expect(source, 2e6))
    monkeypatch.setattr(OriginSource, "_read_range", held_up)
    await (await rig.machine()).get(model, FetchPlan())
    assert max(most) <= PACED_AHEAD_S / PART_S + 1


async def test_the_readers_processor_time_counts_against_the_limit_on_cores(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("weightline.transfer.origin_reader.BOOK_EVERY_S", 0.0)
    machine, booked_ns = await rig.machine(), []
    monkeypatch.setattr(machine.transfers.context.cores, "book", booked_ns.append)
    await machine.get(model, FetchPlan())
    assert 0 < sum(booked_ns) < time.process_time_ns()


class RustPanic(Exception):
    pass


class PanicException(BaseException):
    pass


@pytest.mark.parametrize("panic", [RustPanic, PanicException])
async def test_a_client_that_panics_for_good_is_replaced(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch, panic: type[BaseException]
) -> None:
    class Poisoned:
        def __getattr__(self, name: str) -> Any:
            raise panic("rust future panicked")

    machine = await rig.machine()
    monkeypatch.setattr(machine.transfers.context.stores.origin.bucket, "_store", Poisoned())
    await machine.get(model, FetchPlan())


async def test_a_real_s3_server_is_read_alike_also_in_place(rig: Rig, tmp_path: Path) -> None:
    (tmp_path / "s3").mkdir()
    files = {"a": noise(30_000_000), "b": noise(3_000_001), "c": b"small"}
    with s3_server(tmp_path / "s3") as server:
        await asyncio.to_thread(server.make_bucket, "weights", versioned=True)
        access = OriginAccess(url="s3://weights/origin", options=server.options)
        for path, content in files.items():
            await asyncio.to_thread(server.put, f"weights/theirs/{path}", content)
        sources = {"s3://weights/theirs": True, write_folder(tmp_path / "m", files): False}
        for number, (source, in_place) in enumerate(sources.items()):
            manifest = await save(Origin(access), f"m:{number}", source, in_place=in_place)
            model = Model(manifest, {file.digest: files[file.path] for file in manifest.files})
            await (await rig.machine(origin=access)).get(model, FetchPlan())


@pytest.mark.parametrize("size", [30_000, 3_000_000])
@pytest.mark.parametrize("wrong", [0, 1])
async def test_a_right_copy_at_the_origin_is_read_whichever_seems_the_newer(
    rig: Rig, tmp_path: Path, size: int, wrong: int
) -> None:
    model, writer = await rig.publish({"w": noise(size, 1)}, "twice:1"), rig.origin.writer()
    (first,) = (await writer.copies.find([sha256 := model.manifest.files[0].sha256]))[sha256]
    copies = first, replace(first, id=layout.new_id())
    await writer.bucket.put(copies[1].key, await writer.bucket.get(first.key))
    for copy in copies:
        await writer.bucket.delete(key := (await writer.copies.place(copy)).key)
        await writer.bucket.put(key, noise(size, 2 if copy is copies[wrong] else 1))
    await (await rig.machine()).get(model, FetchPlan())


async def test_a_sites_configured_pace_eases_while_every_answer_is_late(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    model, expect, paces = await rig.publish({"w": noise(4 * 2**20)}), OriginSource.expect, []
    machine = await rig.machine()
    origin = machine.transfers.context.stores.origin
    read = origin.read

    async def behind_a_queue(file: Any, offset: int, *arguments: Any) -> Any:
        await asyncio.sleep(0.5 if offset > 2**20 and min(paces) > 0.9e6 else 0)
        async for buffer in read(file, offset, *arguments):
            yield buffer

    monkeypatch.setattr(origin, "read", behind_a_queue)
    monkeypatch.setattr(OriginSource, "expect", lambda it, pace: paces.append(pace) or expect(it, pace))
    await machine.get(model, FetchPlan((Route(site_bytes_per_s=10**6),), stripes=1))
    assert paces[0] == 1e6 and 0.85e6 < min(paces) < 0.9e6
