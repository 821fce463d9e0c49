"""Who campaigns while a controller is slow, or decides a very large request."""

import asyncio
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest

from weightline.controller.clock import Clock
from weightline.controller.leader.leadership import Leadership
from weightline.controller.leader.term import Term
from weightline.controller.mesh import Mesh
from weightline.controller.messages import PeerHeartbeat, Submit
from weightline.etcd.supervisor.upkeep import Limits
from weightline.records.catalog import Fence
from weightline.records.commands import CreateStarts
from weightline.records.limits import MAX_REPLICAS
from weightline.records.starts import StartSpec


@pytest.mark.parametrize(
    ("slow", "is_busy", "fence_still_s", "campaigns"),
    [
        ((), False, 0.1, False),
        (("leader",), False, 0.1, True),
        ((), False, 5.0, True),
        (("standby",), False, 5.0, False),
        ((), True, 5.0, False),
        (("leader",), True, 0.1, True),
    ],
)
def test_the_lead_leaves_a_slow_controller_and_never_goes_to_one(
    monkeypatch: pytest.MonkeyPatch,
    slow: tuple[str, ...],
    is_busy: bool,
    fence_still_s: float,
    campaigns: bool,
) -> None:
    monkeypatch.setattr("weightline.controller.leader.leadership.Scheduler", Mock())
    catalog = Mock(fence=Fence("leader", 1, 0), slow=slow, members=())
    mesh = Mock(is_isolated=lambda _: False, has_hung_up=lambda _: False, is_busy=lambda _: is_busy)
    mesh.name = "standby"
    leadership = Leadership(
        Mock(wan_bytes_per_s=None), Mock(awake_s=fence_still_s), catalog, mesh, Mock(), Mock(), Random(0)
    )
    assert leadership._is_time_to_campaign() == campaigns


@pytest.mark.parametrize(("replicas", "warnings"), [(300, []), (MAX_REPLICAS, [2.5])])
async def test_standbys_are_warned_before_the_keys_are_read(replicas, warnings):
    catalog = Mock(generation=1, limits=Limits(), fence=None)
    catalog.read, warned = AsyncMock(side_effect=asyncio.CancelledError), []
    term = Term(Fence("c0", 1, 0), Clock(), catalog, Mock(), Mock())
    term._history, term.on_long_step = AsyncMock(), warned.append
    term.submit(Submit(0, "key", CreateStarts("key", StartSpec("a:1"), replicas)), Mock())
    with pytest.raises(asyncio.CancelledError):
        await term.run()
    assert warned == warnings


@pytest.mark.parametrize(
    ("busy_s", "hangs_up", "quiet_s", "campaigns"),
    [(0.0, False, 2.0, True), (2.5, False, 2.0, False), (2.5, False, 2.6, True), (2.5, True, 0.5, True)],
)
def test_a_standby_waits_that_long_unless_the_leader_has_gone(busy_s, hangs_up, quiet_s, campaigns):
    clock, catalog = Mock(awake_s=0.0), Mock(fence=Fence("c0", 1, 1), slow=(), members=())
    mesh, channel = Mesh("c1", Mock(), Mock(), clock, Mock(barred=()), catalog), Mock()
    channel.peer.name = "c0"
    mesh.accept(channel)
    channel.on_message(PeerHeartbeat(1, ("c1",), Mock(), True, busy_s=busy_s))
    if hangs_up:
        channel.on_close()
    config = Mock(link_bytes_per_s=None, origin_bytes_per_s=None, wan_bytes_per_s=None)
    standby = Leadership(config, clock, catalog, mesh, Mock(), Mock(), Random(0))
    clock.awake_s = quiet_s
    assert standby._is_time_to_campaign() == campaigns
