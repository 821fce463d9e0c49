"""Open bug: a file's chunk list, which may have many megabytes, is not read anew for each stripe."""

import asyncio

import pytest

from tests.support.origin.stand_in import noise
from tests.support.transfer.rig import Rig
from weightline.records.plans import FetchPlan


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stripes do not share the read of a list")
async def test_the_stripes_of_a_fetch_do_not_each_read_a_files_chunk_list(rig: Rig, monkeypatch):
    model, reads = await rig.publish({"w": noise(4_000_000)}), []
    machine = await rig.machine()
    copies = type(machine.transfers.context.origin_reader.stores.origin.copies)
    record = copies.record

    async def record_slowly(self, copy):
        """As with a long list, the other stripes begin while the first read is under way."""
        reads.append(copy)
        for _ in range(300):
            await asyncio.sleep(0.01 * (len(reads) <= 2))
        return await record(self, copy)

    monkeypatch.setattr(copies, "record", record_slowly)
    await machine.get(model, FetchPlan(stripes=8))
    assert len(reads) <= 2
