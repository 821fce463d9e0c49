"""A stripe takes as many connections as it needs, where each is capped."""

import math
import socket

import pytest

from tests.support.origin.stand_in import noise
from tests.support.transfer.rig import Model, Rig, until, via
from weightline.records.plans import StripeState
from weightline.transfer import width
from weightline.transfer.context import FURTHER_CONNECTIONS
from weightline.transfer.width import Width

MB = 1_000_000
SO_MAX_PACING_RATE = 47


def widths(connection: int, link: int, share: float = math.inf, starved: float = 0.0) -> list[int]:
    """One stripe's number of connections over a minute, beside a stripe that has one."""
    it, found = Width(0), []
    for step in range(600):
        each = min(connection, link // (it.connections + 1))
        feeds = [StripeState(10**12, "m", each * count, starved, 0.8) for count in (it.connections, 1)]
        it.review(feeds, share, step / 10)
        found.append(it.connections)
    return found


def test_connections_double_until_the_link_is_full() -> None:
    found = widths(50 * MB, 450 * MB)
    assert found[25] == 8 and found.count(8) > 560


def test_what_is_only_taken_from_another_stripe_is_given_back() -> None:
    assert widths(500 * MB, 200 * MB).count(1) > 570


@pytest.mark.parametrize(
    "found",
    [widths(50 * MB, 450 * MB, share=50 * MB), widths(50 * MB, 450 * MB, starved=0.5), widths(MB, 9 * MB)],
    ids=["it has its share", "its source has no more", "a slow link"],
)
def test_no_connection_is_tried_that_could_not_help(found: list[int]) -> None:
    assert set(found) == {1}


async def test_capped_connections_are_joined_by_more(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(width, "LEAST_BYTES_PER_S", 1)
    model = await rig.publish({"w": noise(12 * MB)})
    holder, machine = await rig.machine(), await rig.machine()
    holder.hold(model)
    holder.transfers._uploads._listener.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, MB // 2)
    fetch = machine.fetch(model, via(holder))
    await until(lambda: len(machine.transfers.context.source_streams) > 2)
    await machine.finish(fetch, model)


@pytest.mark.parametrize("fault", ["none", "rot", "death"])
async def test_connections_may_come_and_go_at_any_moment(
    rig: Rig, model: Model, monkeypatch: pytest.MonkeyPatch, fault: str
) -> None:
    def restless(it: Width, *_: object) -> bool:
        it.connections = it.connections * 3 % 7
        return True

    monkeypatch.setattr(Width, "review", restless)
    first, second = await rig.machine(), await rig.machine()
    relay, child = await rig.machine(link_bytes_per_s=2 * MB), await rig.machine()
    first.hold(model)
    second.hold(model)
    if fault == "rot":
        with open(first.path(model.digest("a.bin")), "r+b") as file:
            file.seek(1_000_000)
            file.write(b"rot")
    fetch, below = relay.fetch(model, via(first, second)), child.fetch(model, via(relay))
    if fault == "death":
        await until(lambda: relay.transfers.fetched_bytes > MB)
        await first.transfers.close()
    await relay.finish(fetch, model)
    await child.finish(below, model)
    context = relay.transfers.context
    await until(lambda: context.further_connections._value == FURTHER_CONNECTIONS)
    assert not context.source_streams
