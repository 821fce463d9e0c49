"""A machine reads nothing more from a peer that has been forgotten."""

from tests.support.transfer.rig import CHUNK, Model, Rig, credential_of, holder_of, until, via


async def test_revoking_the_source_ends_a_transfer_under_way(rig: Rig, model: Model) -> None:
    holder, machine = await holder_of(rig, model, link_bytes_per_s=200_000), await rig.machine()
    fetch = machine.fetch(model, via(holder))
    await until(lambda: fetch.work().done_bytes > CHUNK)
    machine.transfers.set_revoked([credential_of(holder)])
    await until(lambda: fetch.work().reason or fetch.work().done_bytes == model.manifest.bytes)
    assert fetch.work().done_bytes < model.manifest.bytes
