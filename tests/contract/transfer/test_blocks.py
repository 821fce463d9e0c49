"""A fetch lets the store free evicted files' blocks before it fills new ones."""

import threading

import pytest

from tests.support.transfer.rig import Model, Rig, via
from weightline.records.plans import FetchPlan


@pytest.mark.parametrize("source", ["peer", "origin"])
async def test_a_fetch_takes_its_blocks_before_it_writes_them(rig: Rig, model: Model, source: str) -> None:
    holder, machine, counts, spare = await rig.machine(), await rig.machine(), [], []
    counting = threading.Lock()

    def take(count: int) -> None:
        with counting:
            contents = (machine.path(digest).read_bytes() for digest in model.content)
            spare.append(sum(counts) - sum(len(each) - each.count(0) for each in contents))
            counts.append(count)

    holder.hold(model)
    machine.transfers.context.take_blocks = take
    await machine.get(model, via(holder) if source == "peer" else FetchPlan())
    assert counts[0] > 0 and sum(counts) >= sum(map(len, model.content.values()))
    assert min(spare) >= 0
