"""Chunks that travel packed."""

from pathlib import Path

import pytest

from tests.support.transfer.rig import CHUNK, SHARE, Model, Rig, half_packing, until, via
from weightline.lab.weights import weights
from weightline.transfer.codec import FloatCodec
from weightline.transfer.files import StoredFile
from weightline.transfer.frames import Frame, Kind
from weightline.transfer.outlet import Outlet


class OtherCodec(FloatCodec):
    name = "other"


@pytest.fixture
async def model(rig: Rig) -> Model:
    return await rig.publish({"w": half_packing(), "c": b"1"})


@pytest.mark.parametrize(
    ("sender", "receiver"),
    [(FloatCodec, FloatCodec), (FloatCodec, None), (None, FloatCodec), (FloatCodec, OtherCodec)],
)
async def test_chunks_are_packed_only_between_like_codecs(
    rig: Rig, model: Model, sender: type, receiver: type
) -> None:
    holder, machine = [await rig.machine(codec=codec and codec()) for codec in (sender, receiver)]
    holder.hold(model)
    await machine.get(model, via(holder))
    await until(lambda: holder.transfers.sent_bytes >= model.manifest.bytes)
    for traffic in (holder.transfers.context.outbound, machine.transfers.context.inbound):
        assert traffic.plain_bytes >= model.manifest.bytes
        assert traffic.wire_bytes / traffic.plain_bytes == pytest.approx(
            SHARE if sender is receiver else 1, abs=0.02
        )


async def test_progress_counts_plain_bytes_and_the_planner_hears_of_wire_bytes(rig: Rig) -> None:
    model = await rig.publish({"w": weights("bf16", 60 * CHUNK, 1)})
    holder = await rig.machine(codec=FloatCodec())
    machine = await rig.machine(codec=FloatCodec(), link_bytes_per_s=1_000_000)
    holder.hold(model)
    fetch = machine.fetch(model, via(holder))

    def progress_outruns_the_link() -> bool:
        work = fetch.work()
        return 0 < 1.4 * sum(stripe.bytes_per_s for stripe in work.detail.stripes) < work.bytes_per_s

    await until(progress_outruns_the_link)
    await machine.finish(fetch, model)


def packed(plain: bytes) -> bytes:
    room = memoryview(bytearray(len(plain)))
    return room[: FloatCodec().pack(plain, room)].tobytes()


@pytest.mark.parametrize(
    "body",
    [b"", b"rubbish", packed(bytes(CHUNK // 2)), packed(bytes(CHUNK)), bytes(CHUNK + 1)],
    ids=["empty", "rubbish", "short", "other", "long"],
)
async def test_a_source_that_packs_wrongly_costs_only_time(
    rig: Rig, model: Model, body: bytes, monkeypatch: pytest.MonkeyPatch
) -> None:
    bad, good, machine = [await rig.machine(codec=FloatCodec()) for _ in range(3)]
    bad.hold(model)
    good.hold(model)
    send, lies = Outlet.send, []

    def send_and_lie(outlet: Outlet, file: StoredFile, end: int) -> None:
        if Path(file.paths[0]) != bad.path(model.digest("w")):
            send(outlet, file, end)
        else:
            send(outlet, file, outlet.index + 1)
            lies.append(outlet._flow.queue(Frame(Kind.PIECE, body)))

    monkeypatch.setattr(Outlet, "send", send_and_lie)
    await machine.get(model, via(bad, good))
    assert lies and good.transfers.sent_bytes > model.manifest.bytes / 2
