"""Sources that die, hang, lie or loop, and files that hold bytes already."""

import asyncio
import gc
import socket
import weakref
from pathlib import Path

import pytest

from tests.support.transfer.rig import CHUNK, Model, Rig, credential_of, holder_of, until, via
from weightline.agent.store.leases import Lease
from weightline.lab.cuts.switch import CUT_INBOUND, CUT_OUTBOUND
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Role
from weightline.records.plans import FetchPlan, Peer, Route
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer.routing import DOUBT_S

ORIGIN = FetchPlan()


def flip(path: Path, offset: int) -> None:
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


async def test_stale_holders_are_passed_over(rig: Rig, model: Model) -> None:
    silent, evicted, good = [await holder_of(rig, model) for _ in range(3)]
    silent.set_switch(CUT_INBOUND | CUT_OUTBOUND)
    for digest in model.content:
        evicted.transfers.withdraw(digest)
    await (await rig.machine()).get(model, via(silent, evicted, good))
    assert silent.transfers.sent_bytes == evicted.transfers.sent_bytes == 0


@pytest.mark.parametrize("fault", ["closes", "cannot send", "cannot receive"])
async def test_a_source_fails_midway(rig: Rig, model: Model, fault: str) -> None:
    first, second = await holder_of(rig, model, link_bytes_per_s=500_000), await holder_of(rig, model)
    machine = await rig.machine()
    fetch = machine.fetch(model, via(first, second))
    await until(lambda: fetch.work().done_bytes > 4 * CHUNK)
    if fault == "closes":
        await first.transfers.close()
    else:
        first.set_switch(CUT_OUTBOUND if fault == "cannot send" else CUT_INBOUND)
    await machine.finish(fetch, model)
    assert second.transfers.sent_bytes > 0
    assert machine.transfers.fetched_bytes < 1.02 * model.manifest.bytes


async def test_with_every_peer_gone_it_reads_the_origin(rig: Rig, model: Model) -> None:
    dead = await rig.machine()
    await dead.transfers.close()
    await (await rig.machine()).get(model, via(dead, origin_after_s=0.2))


async def test_a_cut_machine_says_why_and_carries_on_when_healed(rig: Rig, model: Model) -> None:
    holder, machine = await holder_of(rig, model), await rig.machine()
    machine.set_switch(CUT_INBOUND | CUT_OUTBOUND)
    fetch = machine.fetch(model, via(holder))
    await until(lambda: fetch.work().reason)
    assert holder.peer.name in fetch.work().reason.message
    assert machine.transfers.fetched_bytes == 0
    machine.set_switch(0)
    await machine.finish(fetch, model)


async def test_machines_that_wait_on_each_other_break_the_loop(rig: Rig, model: Model) -> None:
    holder, ring = await holder_of(rig, model), [await rig.machine() for _ in range(3)]
    await asyncio.gather(*(machine.get(model, via(ring[i - 1], holder)) for i, machine in enumerate(ring)))


async def test_a_wrong_chunk_is_never_written_and_its_holder_finds_out(rig: Rig, model: Model) -> None:
    bad, good, machine = await holder_of(rig, model), await holder_of(rig, model), await rig.machine()
    flip(bad.path(model.digest("a.bin")), 1_000_000)
    await machine.get(model, via(bad, good))
    await until(lambda: bad.damaged)
    assert bad.damaged == [model.digest("a.bin")]
    assert not good.damaged


@pytest.mark.parametrize("harm", ["short", "missing", "wrong list"])
async def test_a_holder_notices_a_file_that_it_cannot_serve(rig: Rig, model: Model, harm: str) -> None:
    bad, good, machine = await holder_of(rig, model), await holder_of(rig, model), await rig.machine()
    digest = model.digest("a.bin")
    file = model.manifest.distinct_files()[digest]
    if harm == "short":
        bad.path(digest).write_bytes(model.content[digest][:100_000])
    elif harm == "missing":
        bad.path(digest).unlink()
    else:
        bad.transfers.offer(file, [str(bad.path(digest))], lambda: bytes(32 * -(-file.bytes // CHUNK)))
    await machine.get(model, via(bad, good))
    await until(lambda: bad.damaged)
    assert bad.damaged == [digest]


async def test_only_damaged_chunks_are_fetched_again(rig: Rig, model: Model) -> None:
    holder, machine = await holder_of(rig, model), await rig.machine()
    for digest, content in model.content.items():
        machine.path(digest).write_bytes(content + b"too long")
    flip(machine.path(model.digest("a.bin")), 2_000_000)
    machine.path(model.digest("b.bin")).write_bytes(model.content[model.digest("b.bin")][: -CHUNK - 1])
    await machine.get(model, via(holder))
    assert 3 * CHUNK <= machine.transfers.fetched_bytes < 4 * CHUNK


async def test_a_cancelled_fetch_resumes(rig: Rig, model: Model) -> None:
    machine = await rig.machine(link_bytes_per_s=4_000_000)
    fetch = machine.fetch(model, ORIGIN)
    await until(lambda: fetch.work().done_bytes > model.manifest.bytes * 0.4)
    await fetch.close()
    await machine.get(model, ORIGIN)
    assert machine.transfers.fetched_bytes < 1.1 * model.manifest.bytes


async def test_complete_leftovers_need_no_source(rig: Rig, model: Model) -> None:
    machine = await rig.machine()
    for digest, content in model.content.items():
        machine.path(digest).write_bytes(content)
    machine.set_switch(CUT_INBOUND | CUT_OUTBOUND)
    await machine.get(model, None)


@pytest.mark.parametrize("harm", ["flipped", "short", "missing"])
async def test_a_changed_origin_ends_the_fetch_naming_the_file(rig: Rig, model: Model, harm: str) -> None:
    stored = rig.origin.holding(model.content[model.digest("a.bin")])
    if harm == "flipped":
        flip(stored, 2_000_000)
    elif harm == "short":
        stored.write_bytes(stored.read_bytes()[:-1000])
    else:
        stored.unlink()
    with pytest.raises(WeightlineError, match=r"a\.bin") as caught:
        await (await rig.machine()).fetch(model, ORIGIN).wait()
    assert caught.value.reason.code == Code.ORIGIN_CHANGED


async def test_a_changed_origin_ends_the_fetches_downstream_too(rig: Rig, model: Model) -> None:
    rig.origin.holding(model.content[model.digest("a.bin")]).unlink()
    chain = [await rig.machine() for _ in range(5)]
    fetches = [machine.fetch(model, via(chain[i - 1]) if i else ORIGIN) for i, machine in enumerate(chain)]
    for fetch in fetches:
        with pytest.raises(WeightlineError, match=r"a\.bin"):
            await asyncio.wait_for(fetch.wait(), 30)


async def test_a_fetch_that_a_changed_origin_ended_tells_a_peer_that_asks_late(
    rig: Rig, model: Model
) -> None:
    rig.origin.holding(model.content[model.digest("a.bin")]).unlink()
    root, relay, late = [await rig.machine() for _ in range(3)]
    for fetch in root.fetch(model, ORIGIN), relay.fetch(model, via(root)):
        with pytest.raises(WeightlineError, match=r"a\.bin"):
            await asyncio.wait_for(fetch.wait(), 30)
    await asyncio.sleep(DOUBT_S)  # Any longer would do as well.
    with pytest.raises(WeightlineError, match=r"a\.bin"):
        await asyncio.wait_for(late.fetch(model, via(relay)).wait(), 30)


async def test_an_origin_outage_is_explained_downstream_and_causes_no_stampede(
    rig: Rig, model: Model
) -> None:
    token_file = Path(rig.origin.config.read_token_file)
    own_token = rig.folder / "token"
    own_token.write_text("an expired token of some length")
    access = type(rig.origin.access)(url=rig.origin.url, token_file=str(own_token))
    root, child = await rig.machine(origin=access), await rig.machine()
    before = await rig.origin_sent()
    first, second = root.fetch(model, ORIGIN), child.fetch(model, via(root, origin_after_s=0.5))
    await until(lambda: (reason := second.work().reason) and reason.code == Code.ORIGIN_UNAVAILABLE)
    own_token.write_text(token_file.read_text())
    await asyncio.gather(root.finish(first, model), child.finish(second, model))
    assert await rig.origin_sent() - before < 1.2 * model.manifest.bytes


async def test_a_closed_fetch_holds_no_file_open_after_reads_that_failed(rig: Rig, model: Model) -> None:
    machine, digest = await rig.machine(), model.digest("a.bin")
    rig.origin.holding(model.content[digest]).unlink()
    (path := machine.path(digest)).touch()
    handles = {digest: Lease(str(path), writing=True)}
    still_open = weakref.ref(handles[digest])
    gc.disable()  # An idle agent never collects its oldest objects.
    try:
        fetch = machine.transfers.fetch(model.manifest, {digest: path}, ORIGIN, True, handles)
        handles.clear()
        with pytest.raises(WeightlineError, match=r"a\.bin"):
            await fetch.wait()
        await fetch.close()
        await until(lambda: still_open() is None)
    finally:
        gc.enable()


async def test_a_disk_that_cannot_be_written_ends_the_fetch(rig: Rig, model: Model) -> None:
    machine = await rig.machine()
    Path(machine.config.dir).rmdir()
    with pytest.raises(WeightlineError, match=machine.config.dir) as caught:
        await machine.fetch(model, ORIGIN).wait()
    assert caught.value.reason.code == Code.DISK_ERROR


@pytest.mark.parametrize("outsider", ["other cluster", "controller", "revoked"])
async def test_only_this_clusters_agents_may_read(rig: Rig, model: Model, outsider: str) -> None:
    holder = await holder_of(rig, model)
    foreign = Authority.create(rig.folder / "foreign") if outsider == "other cluster" else None
    machine = await rig.machine(foreign, Role.CONTROLLER if outsider == "controller" else Role.AGENT)
    if outsider == "revoked":
        holder.transfers.set_revoked([credential_of(machine)])
    fetch = machine.fetch(model, via(holder))
    await until(lambda: fetch.work().reason)
    assert holder.transfers.sent_bytes == 0


async def test_revoking_ends_a_transfer_under_way(rig: Rig, model: Model) -> None:
    holder, machine = await holder_of(rig, model, link_bytes_per_s=200_000), await rig.machine()
    fetch = machine.fetch(model, via(holder))
    await until(lambda: fetch.work().done_bytes > CHUNK)
    holder.transfers.set_revoked([credential_of(machine)])
    await until(lambda: fetch.work().reason)
    assert fetch.work().done_bytes < model.manifest.bytes


async def test_something_else_on_a_peers_port_harms_neither_side(rig: Rig, model: Model) -> None:
    holder, machine = await holder_of(rig, model), await rig.machine()
    with socket.create_connection(("127.0.0.1", int(holder.peer.address.rpartition(":")[2]))) as stray:
        stray.sendall(b"GET / HTTP/1.0\r\n\r\n")
        web_server = Peer("web", "r0", rig.origin.url.partition("//")[2])
        await machine.get(model, FetchPlan((Route((web_server, holder.peer), 600.0),)))


async def test_revoking_the_source_ends_a_transfer_under_way(rig: Rig, model: Model) -> None:
    holder, machine = await holder_of(rig, model, link_bytes_per_s=200_000), await rig.machine()
    fetch = machine.fetch(model, via(holder))
    await until(lambda: fetch.work().done_bytes > CHUNK)
    machine.transfers.set_revoked([credential_of(holder)])
    await until(lambda: fetch.work().reason or fetch.work().done_bytes == model.manifest.bytes)
    assert fetch.work().done_bytes < model.manifest.bytes
