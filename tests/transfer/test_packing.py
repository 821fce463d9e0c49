"""Chunks that travel packed, with zlib for a codec."""

import zlib

import pytest

from tests.support.origin import noise
from tests.support.transfer import Model, Rig, until, via
from weightline.common.chunks import Buffer


class Zlib:
    name = "zlib"

    def pack_one(self, plain: Buffer, into: memoryview) -> int:
        packed = zlib.compress(plain, 1)
        if len(packed) > len(into):
            return 0
        into[: len(packed)] = packed
        return len(packed)

    def pack(self, chunks: list[Buffer], into: memoryview) -> list[int]:
        sizes = []
        for chunk in chunks:
            sizes.append(self.pack_one(chunk, into[: len(chunk) - 1]))
            into = into[sizes[-1] or len(chunk) :]
        return sizes

    def unpack(self, jobs: list[tuple[Buffer, memoryview]]) -> None:
        try:
            for packed, into in jobs:
                into[:] = zlib.decompress(packed)
        except zlib.error as error:
            raise ValueError(str(error)) from None


class OtherCodec(Zlib):
    name = "other"


@pytest.fixture
async def model(rig: Rig) -> Model:
    """Half of it packs to nearly nothing, and the rest not at all."""
    return await rig.publish(
        {"w": b"".join(noise(65536, n) + bytes([n]) * 65536 for n in range(60)), "c": b"1"}
    )


@pytest.mark.parametrize(
    ("sender", "receiver"), [(Zlib, Zlib), (Zlib, None), (None, Zlib), (Zlib, OtherCodec)]
)
async def test_chunks_are_packed_only_between_like_codecs(
    rig: Rig, model: Model, sender: type, receiver: type
) -> None:
    holder, machine = [await rig.machine(codec=codec and codec()) for codec in (sender, receiver)]
    holder.hold(model)
    await machine.get(model, via(holder))
    for traffic in (holder.transfers.context.outbound, machine.transfers.context.inbound):
        assert traffic.plain_bytes >= model.manifest.bytes
        assert traffic.wire_bytes / traffic.plain_bytes == pytest.approx(
            0.5 if sender is receiver else 1, abs=0.05
        )


async def test_progress_counts_plain_bytes_and_the_planner_hears_of_wire_bytes(
    rig: Rig, model: Model
) -> None:
    holder, machine = (
        await rig.machine(codec=Zlib()),
        await rig.machine(codec=Zlib(), link_bytes_per_s=1_000_000),
    )
    holder.hold(model)
    fetch = machine.fetch(model, via(holder))

    def progress_outruns_the_link() -> bool:
        work = fetch.work()
        return 0 < 1.5 * sum(stripe.bytes_per_s for stripe in work.detail.stripes) < work.bytes_per_s

    await until(progress_outruns_the_link)
    await machine.finish(fetch, model)


@pytest.mark.parametrize(
    "packed", [b"rubbish", zlib.compress(b"short"), zlib.compress(bytes(65536))], ids=range(3)
)
async def test_a_source_that_packs_wrongly_costs_only_time(rig: Rig, model: Model, packed: bytes) -> None:
    class Broken(Zlib):
        def pack_one(self, plain: Buffer, into: memoryview) -> int:
            into[: len(packed)] = packed[: len(into)]
            return len(packed) if len(packed) <= len(into) else 0

    bad, good, machine = [await rig.machine(codec=codec()) for codec in (Broken, Zlib, Zlib)]
    bad.hold(model)
    good.hold(model)
    await machine.get(model, via(bad, good))
