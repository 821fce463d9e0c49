"""A fetch lets the store free evicted files' blocks before it fills new ones."""

from tests.support.transfer import Model, Rig, via


async def test_a_fetch_takes_its_blocks_before_it_writes_them(rig: Rig, model: Model) -> None:
    holder, machine, counts = await rig.machine(), await rig.machine(), []
    holder.hold(model)
    machine.transfers.context.take_blocks = counts.append
    await machine.get(model, via(holder))
    distinct = {file.digest: file.bytes for file in model.manifest.files}
    assert counts[0] > 0 and sum(counts) >= sum(distinct.values())
