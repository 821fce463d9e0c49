"""A fetch lets the store free evicted files' blocks before it fills new ones."""

import threading

from tests.support.transfer import Model, Rig, via
from weightline.transfer.copy import ArrivingCopy


async def test_a_fetch_takes_its_blocks_before_it_writes_them(rig: Rig, model: Model, monkeypatch) -> None:
    holder, machine, counts = await rig.machine(), await rig.machine(), []
    store, taken, spare = ArrivingCopy.store, threading.local(), []

    def take(count: int) -> None:
        counts.append(count)
        taken.bytes = count

    def store_and_compare(copy, file, run, *more) -> None:
        before = vars(taken).pop("bytes", 0)
        store(copy, file, run, *more)
        spare.append(before - run.plain_bytes)

    monkeypatch.setattr(ArrivingCopy, "store", store_and_compare)
    holder.hold(model)
    machine.transfers.context.take_blocks = take
    await machine.get(model, via(holder))
    distinct = {file.digest: file.bytes for file in model.manifest.files}
    assert counts[0] > 0 and sum(counts) >= sum(distinct.values())
    assert min(spare) >= 0
