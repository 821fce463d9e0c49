"""An agent's threads and memory, whatever it is asked for and whatever the system refuses."""

import asyncio
import sys
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from subprocess import PIPE, check_output
from typing import Any

import msgspec
import psutil
import pytest

from tests.support.origin.stand_in import noise
from tests.support.threads import no_new_threads, thread_count
from tests.support.transfer.rig import Model, Rig, until, via
from weightline.common import chunks
from weightline.lab.cuts.switch import CUT_INBOUND, CUT_OUTBOUND
from weightline.records.plans import FetchPlan
from weightline.transfer import origin_reader, origin_source, pool, stripe_fetcher, upload
from weightline.transfer.wire import ChunkRequest, Hello, frame_of


def thread_names(pid: int) -> list[str]:
    names = []
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                names.append((task / "comm").read_text())
    return names


async def test_with_no_threads_to_be_had_both_ends_wait(
    rig: Rig, model: Model, caplog: pytest.LogCaptureFixture
) -> None:
    first, holder, machine = [await rig.machine() for _ in range(3)]
    holder.hold(model)
    with no_new_threads():
        fetch = machine.fetch(model, via(first))
        await until(lambda: "a fetch thread" in caplog.text and fetch.work().reason)
    await until(lambda: len(fetch.work().detail.sources) == 1)
    with no_new_threads():
        fetch.update(via(holder), True)
        await until(lambda: "upload thread" in caplog.text)
    await machine.finish(fetch, model)
    await until(lambda: thread_count("fetch") == thread_count("upload") == 0)


async def test_stalled_versions_share_few_threads_and_hold_up_no_other(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(pool, "MAX_THREADS", 3)
    monkeypatch.setattr(stripe_fetcher, "TURN_S", (0.05, 1.0))
    stalled = [await rig.publish({"w": noise(300_000 + i)}, f"stalled:{i}") for i in range(4)]
    cut, holder, machine = [await rig.machine() for _ in range(3)]
    holder.hold(model)
    for each in stalled:
        cut.hold(each)
    cut.set_switch(CUT_INBOUND | CUT_OUTBOUND)
    fetches = [machine.fetch(each, via(cut)) for each in stalled]
    working, most, take_turn = set(), [], stripe_fetcher.StripeFetcher.take_turn

    def counted(self: stripe_fetcher.StripeFetcher) -> None:
        working.add(self)
        most.append(len(working))
        take_turn(self)
        working.remove(self)

    monkeypatch.setattr(stripe_fetcher.StripeFetcher, "take_turn", counted)
    await machine.get(model, via(holder))
    await fetches.pop().close()
    cut.set_switch(0)
    await asyncio.gather(*map(machine.finish, fetches, stalled))
    assert max(most) == 3


@pytest.mark.parametrize("room", [0, 200_000])
async def test_reads_of_the_origin_keep_to_their_room_and_all_finish(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, room: int
) -> None:
    monkeypatch.setattr(origin_reader, "MEMORY_BYTES", room)
    models = [await rig.publish({"w": noise(2_000_000 + i)}, f"many:{i}") for i in range(3)]
    machine, lengths, most = await rig.machine(), [], []
    origin = machine.transfers.context.stores.origin
    read = origin.read

    async def counted(file: Any, offset: int, length: int, *more: Any) -> Any:
        lengths.append(length)
        most.append(sum(lengths))
        async for part in read(file, offset, length, *more):
            yield part
        lengths.remove(length)

    monkeypatch.setattr(origin, "read", counted)
    await asyncio.gather(*(machine.get(model, FetchPlan()) for model in models))
    assert max(most) <= room + 6 * 65536


@pytest.mark.parametrize(
    "link_bytes_per_s, answer_s, range_s, room_mib",
    [
        (2**20, 0.01, 0.02, 64),
        (2**29, 0.01, 0.02, 128),
        (2**29, 0.125, 0.3, 768),
        (2**29, 0.01, 0.5, 512),
        (None, 0.25, 0.3, 1200),
    ],
)
async def test_the_room_for_reads_is_what_the_link_needs_however_late_the_usual_answer(
    rig: Rig, link_bytes_per_s: int | None, answer_s: float, range_s: float, room_mib: int
) -> None:
    reader = (await rig.machine(link_bytes_per_s=link_bytes_per_s)).transfers.context.origin_reader
    for hedger, quickest_s in (reader.stores.origin.bucket._hedger, answer_s), (reader.bodies, range_s):
        hedger.usual_s = 5.0
        hedger._took_s.extend([quickest_s, 5.0, 5.0])
    assert sum(reader.book(8 * 2**20) for _ in range(200)) == room_mib * 2**20


async def test_a_read_of_the_origin_that_is_lost_is_made_again(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(origin_source, "LOST_S", 2.0)
    machine = await rig.machine()
    origin = machine.transfers.context.stores.origin

    async def never(file: Any) -> None:
        del origin.chunk_list
        await asyncio.Future()

    origin.chunk_list = never
    await machine.get(model, FetchPlan())


async def test_forty_versions_and_every_connection_stay_within_the_memory(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(chunks, "MIN_CHUNK_BYTES", chunks.MAX_CHUNK_BYTES)
    monkeypatch.setattr(chunks, "LARGE_FILE_BYTES", 0)
    model = await rig.publish({"w": noise(8 * chunks.MAX_CHUNK_BYTES)})
    holder, busy = await rig.machine(), await rig.machine(link_bytes_per_s=400_000_000)
    holder.hold(model)
    busy.hold(model)
    await busy.transfers.close()
    orders = msgspec.json.encode((busy.config, model.manifest, [FetchPlan(), FetchPlan(), via(holder)] * 14))
    command = sys.executable, "-m", "tests.contract.transfer.busy_machine", orders
    child = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE)
    with ExitStack() as cleanup:
        cleanup.callback(lambda: child.returncode is None and child.kill())
        assert await child.stdout.readline() == b"serving\n"
        for _ in range(upload.MAX_SENDERS):
            stream = holder.transfers.context.streams.connect(busy.peer, 60)
            cleanup.enter_context(closing(stream))
            stream.send([frame_of(Hello("r0")), frame_of(ChunkRequest(model.digest("w"), 0, 8, True, True))])
        finishing, threads = asyncio.create_task(child.communicate(b"\n")), []
        while not finishing.done():
            threads.append(thread_names(child.pid))
            await asyncio.sleep(0.05)
        peak_bytes = int((await finishing)[0]) * 1024
    # The origin's client starts one for each answer that waits for the interpreter. Each stripe has two, and
    # one that has just given up its turn may linger.
    ours = max(sum(not name.startswith("tokio") for name in names) for names in threads)
    theirs = max(sum(name.startswith("tokio") for name in names) for names in threads)
    assert 0 < ours - upload.MAX_SENDERS <= 2 + 3 * pool.MAX_THREADS
    assert theirs <= origin_reader.client_threads() + origin_reader.MAX_READS
    # A connection that waits holds one sealed chunk. A stripe holds at most its share of this file.
    sending_bytes = upload.MAX_SENDERS * chunks.MAX_CHUNK_BYTES
    fetching_bytes = pool.MAX_THREADS * 4 * chunks.MAX_CHUNK_BYTES
    assert peak_bytes < sending_bytes + fetching_bytes + 81e6
    for copy in Path(busy.config.dir).iterdir():
        assert copy.read_bytes() == model.content[model.digest("w")]
        copy.unlink()


def test_the_origins_client_has_its_threads_from_the_start() -> None:
    script = (
        "import os, weightline.transfer.origin_reader as it; it.start_origin_client();"
        "print(len(os.listdir('/proc/self/task')))"
    )
    assert check_output([sys.executable, "-c", script]) == b"%d\n" % (1 + origin_reader.client_threads())


async def test_a_peer_that_stops_reading_keeps_no_withdrawn_file_open(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(upload, "IDLE_S", 600.0)
    holder, reader = await rig.machine(), await rig.machine()
    holder.hold(model)
    digest = model.digest("a.bin")

    def is_open() -> bool:
        return str(holder.path(digest)) in {file.path for file in psutil.Process().open_files()}

    streams = reader.transfers.context.streams
    with closing(await asyncio.to_thread(streams.connect, holder.peer, 60)) as stream:
        stream.send([frame_of(Hello("r0")), *[frame_of(ChunkRequest(digest, 0, 38, True, True))] * 40])
        sent = -1
        while sent <= 0 or sent != holder.transfers.sent_bytes:
            sent = holder.transfers.sent_bytes
            await asyncio.sleep(0.3)
        holder.transfers.withdraw(digest)
        await until(lambda: not is_open())
    assert not holder.damaged
