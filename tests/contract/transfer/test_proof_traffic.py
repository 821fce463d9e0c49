"""What a machine reads only to prove the origin gives way to fetches, on its link and at the origin."""

import asyncio
import time
from typing import Any

import pytest

from tests.support.origin.stand_in import noise, whole_reads_fixture
from tests.support.transfer.rig import Model, Rig
from weightline.origin import examiner
from weightline.origin.read_window import ReadWindow

__all__ = ["whole_reads_fixture"]
pytestmark = pytest.mark.usefixtures("whole_reads")


async def test_a_proof_is_charged_to_the_link(rig: Rig, model: Model) -> None:
    transfers = (await rig.machine(link_bytes_per_s=4_000_000)).transfers
    context, began_at = transfers.context, time.monotonic()
    assert not await context.origin_reader.lost_among(model.manifest.files, read=True)
    assert context.inbound.wire_bytes >= context.origin_reader.proof_bytes > 4_000_000
    assert transfers.wire_bytes == transfers.fetched_bytes == 0
    assert time.monotonic() - began_at > 0.9


@pytest.mark.parametrize(("ahead", "width"), [(True, 1), (False, 16)])
async def test_a_proof_has_one_range_in_flight_while_its_machine_fetches_unless_a_start_waits(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, ahead: bool, width: int
) -> None:
    monkeypatch.setattr(examiner, "_RANGE_BYTES", 65536)
    model, out, most = await rig.publish({"w": noise(40 * 65536)}), [], []
    read_range = examiner.Examiner._read_range

    async def counted(*arguments: Any) -> Any:
        out.append(None)
        most.append(len(out))
        await asyncio.sleep(0)
        out.pop()
        return await read_range(*arguments)

    monkeypatch.setattr(examiner.Examiner, "_read_range", counted)
    context = (await rig.machine()).transfers.context
    context.inbound.readers.add("a stripe")
    assert not await context.origin_reader.lost_among(model.manifest.files, read=True, ahead=ahead)
    assert len(most) == 40 and max(most) == max(most[:width]) == width


@pytest.mark.parametrize(
    ("origin_ranges_per_s", "connection_ranges_per_s", "least", "most"),
    [(1000, 6, 16, 16), (1000, 0.5, 16, 16), (3, 1000, 1, 3)],
    ids=["far", "slow connections", "saturated"],
)
def test_proofs_widen_only_while_the_origin_has_room(
    origin_ranges_per_s: float, connection_ranges_per_s: float, least: int, most: int
) -> None:
    """Four proofs and four connections of a fetch share the origin evenly."""
    windows, widths = [ReadWindow(100, 16, lambda: False) for _ in range(4)], []
    for _ in range(100):
        connections = 4 + sum(int(window.ranges) for window in windows)
        for window in windows:
            for _ in range(int(window.ranges)):
                window.learn(100, max(connections / origin_ranges_per_s, 1 / connection_ranges_per_s))
        widths.append(int(windows[0].ranges))
    assert least <= sum(widths[50:]) / 50 <= most
