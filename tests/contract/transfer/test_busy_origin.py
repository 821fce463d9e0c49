"""A fetch spares a healthy origin, and does not blame it for the time that a long list or a chunk takes."""

import asyncio
import threading

from msgspec.structs import replace

from tests.support.origin.proxy import trickling
from tests.support.origin.stand_in import noise
from tests.support.transfer.rig import Model, Rig, holder_of, until, via
from weightline.records.plans import FetchPlan
from weightline.records.reasons import Code
from weightline.transfer import fetch as fetching
from weightline.transfer import origin_source, stripe_machine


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


async def test_the_origin_is_neither_given_up_nor_blamed_while_it_sends_a_long_list(rig: Rig, monkeypatch):
    model, machine = await rig.publish({"w": noise(4_000_000)}), await rig.machine(link_bytes_per_s=10**8)
    copies = type(machine.transfers.context.origin_reader.stores.origin.copies)
    record, may_end, reads = copies.record, threading.Event(), []

    async def record_slowly(self, copy):
        reads.append(copy)
        await until(may_end.is_set)
        return await record(self, copy)

    monkeypatch.setattr(copies, "record", record_slowly)
    # At this rate, its list is as long as that of a terabyte is at the real one.
    monkeypatch.setattr(origin_source, "LIST_BYTES_PER_S", 30)
    monkeypatch.setattr(stripe_machine, "PATIENCE_S", 0.2)
    fetch = machine.fetch(model, FetchPlan(stripes=2))
    await until(lambda: reads and fetch.work().reason)
    reason, count = fetch.work().reason, len(reads)
    may_end.set()
    await machine.finish(fetch, model)
    assert (reason.code, "gave up" in reason.message, count) == (Code.STALLED, False, 1)


async def test_the_origin_is_not_called_unavailable_while_its_bytes_arrive(rig: Rig, model: Model):
    scheme, _, origin = rig.origin.url.partition("//")
    async with trickling(origin, 8_000, 10_000, 1000) as address:
        machine = await rig.machine(origin=replace(rig.origin.access, url=f"{scheme}//{address}"))
        fetch = machine.fetch(model, FetchPlan())
        await until(lambda: fetch.work().reason == fetching._ARRIVING)
        await fetch.close()


async def test_a_fetch_waits_longer_for_its_plan_while_there_is_a_leader(rig: Rig, model: Model, monkeypatch):
    monkeypatch.setattr(fetching, "PLAN_WAIT_S", (1.5, 1.5))
    holder, patient, alone = await holder_of(rig, model), await rig.machine(), await rig.machine()
    patient.transfers.context.has_leader = lambda: True
    fetch = patient.fetch(model, None)
    await alone.get(model, None)
    fetch.update(via(holder), True)
    await patient.finish(fetch, model)
    assert not patient.transfers.flows()


async def test_a_leader_that_never_gives_a_plan_does_not_hold_a_fetch_up(rig: Rig, model: Model, monkeypatch):
    monkeypatch.setattr(fetching, "PLAN_WAIT_S", (0.3, 0.3))
    monkeypatch.setattr(fetching, "LATE_PLAN_S", 0.5)
    machine = await rig.machine()
    machine.transfers.context.has_leader = lambda: True
    await machine.get(model, None)
