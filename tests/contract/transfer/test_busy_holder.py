"""One holder feeds more connections than it can send on at once."""

import asyncio

import pytest

from tests.support.origin.stand_in import noise
from tests.support.transfer.rig import CHUNK, Rig
from weightline.records.plans import FetchPlan, Route
from weightline.transfer import stripe_machine, upload
from weightline.transfer.outlet import Outlet


async def feed_from_one_holder(rig: Rig, count: int, stripes: int, is_lost: bool, bytes_per_s: float) -> None:
    model = await rig.publish({"w": noise(96 * CHUNK)})
    holder = await rig.machine(link_bytes_per_s=bytes_per_s)
    holder.hold(model)
    for path in rig.origin.objects("data") if is_lost else ():
        path.unlink()
    machines = [await rig.machine() for _ in range(count)]
    plan = FetchPlan((Route((holder.peer,), 1.0),) * stripes, stripes=stripes)
    await asyncio.gather(*(machine.get(model, plan) for machine in machines))


@pytest.mark.parametrize("is_lost", [True, False])
async def test_six_large_fetches_take_turns(rig: Rig, monkeypatch: pytest.MonkeyPatch, is_lost: bool) -> None:
    monkeypatch.setattr(stripe_machine, "HOLDER_WAIT_S", 2.0)
    monkeypatch.setattr("weightline.transfer.routing.SILENCE_S", 30.0)
    await feed_from_one_holder(rig, 6, 24, is_lost, 6e6)
    assert await rig.origin_sent() < CHUNK


async def test_no_more_connections_hold_chunks_than_the_limit_allows(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    def sending(outlet: Outlet, *arguments) -> bool:
        holding.add(id(outlet))
        counts.append(len(holding))
        return send(outlet, *arguments)

    def giving_up(name: str):
        proper = getattr(Outlet, name)
        return lambda outlet: holding.discard(id(outlet)) or proper(outlet)

    holding, counts, send = set(), [], Outlet.send
    monkeypatch.setattr(Outlet, "send", sending)
    for name in ("shrink", "close"):
        monkeypatch.setattr(Outlet, name, giving_up(name))
    monkeypatch.setattr("weightline.transfer.routing.SILENCE_S", 30.0)
    monkeypatch.setattr(upload, "MAX_SENDERS", 3)
    await feed_from_one_holder(rig, 2, 12, True, 12e6)
    assert 0 < max(counts) <= 3


async def test_a_crowded_holder_gives_each_machine_a_connection_and_that_is_enough(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(stripe_machine, "HOLDER_WAIT_S", 8.0)
    monkeypatch.setattr("weightline.transfer.routing.SILENCE_S", 30.0)
    monkeypatch.setattr("weightline.transfer.routing.MAX_PROBE_PAUSE_S", 0.5)
    monkeypatch.setattr(stripe_machine, "MAX_ORIGIN_BACK_OFF_S", 0.5)
    monkeypatch.setattr(upload, "CROWD", 1)
    await feed_from_one_holder(rig, 3, 3, True, 1.3e6)
