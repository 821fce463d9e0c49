"""Who campaigns while a controller is slow, or decides a very large request."""

import asyncio
from random import Random
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from weightline.controller.clock import Clock
from weightline.controller.leader.leadership import Leadership
from weightline.controller.leader.term import Term
from weightline.controller.mesh import Mesh
from weightline.controller.messages import PeerHeartbeat, Submit
from weightline.etcd.supervisor.upkeep import Limits
from weightline.policy.scheduler.scheduler import Step
from weightline.records.catalog import Fence
from weightline.records.commands import CreateStarts, StopStarts
from weightline.records.levels import LEVEL
from weightline.records.limits import MAX_REPLICAS
from weightline.records.reasons import Code
from weightline.records.starts import StartSpec


@pytest.mark.parametrize(
    ("slow", "is_busy", "fence_still_s", "campaigns"),
    [
        ((), False, 0.1, False),
        (("leader",), False, 0.1, True),
        ((), False, 5.0, True),
        (("follower",), False, 5.0, False),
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
    mesh.name = "follower"
    leadership = Leadership(
        Mock(wan_bytes_per_s=None), Mock(awake_s=fence_still_s), catalog, mesh, Mock(), Mock(), Random(0)
    )
    assert leadership._is_time_to_campaign() == campaigns


@pytest.mark.parametrize(("replicas", "warnings"), [(300, []), (MAX_REPLICAS, [2.5])])
async def test_followers_are_warned_before_the_keys_are_read(replicas, warnings):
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
def test_a_follower_waits_that_long_unless_the_leader_has_gone(busy_s, hangs_up, quiet_s, campaigns):
    clock, catalog = Mock(awake_s=0.0), Mock(fence=Fence("c0", 1, 1), slow=(), members=())
    mesh, channel = Mesh("c1", Mock(), Mock(), clock, Mock(barred=()), catalog), Mock()
    channel.peer.name = "c0"
    mesh.accept(channel)
    channel.on_message(PeerHeartbeat(1, ("c1",), Mock(level=LEVEL), True, busy_s=busy_s))
    if hangs_up:
        channel.on_close()
    config = Mock(link_bytes_per_s=None, origin_bytes_per_s=None, wan_bytes_per_s=None)
    follower = Leadership(config, clock, catalog, mesh, Mock(), Mock(), Random(0))
    clock.awake_s = quiet_s
    assert follower._is_time_to_campaign() == campaigns


async def test_a_leader_that_lost_its_term_over_a_long_step_warns_before_it_meets_that_again(monkeypatch):
    def step(*_: object) -> Step:
        host.now += 5
        return Step([], {}, False)

    host = Mock(now=0.0)
    monkeypatch.setattr("time.thread_time", lambda: host.now)
    monkeypatch.setattr("weightline.controller.leader.leadership.Scheduler", MagicMock())
    history = AsyncMock(upkeep=lambda _: [])
    monkeypatch.setattr("weightline.controller.leader.term.History", lambda *_: history)
    catalog, mesh = MagicMock(generation=1, limits=Limits(), fence=None), Mock()
    catalog.commit = catalog.barrier = AsyncMock(return_value=None)
    clock = Mock(monotonic=lambda: host.now, now=lambda: host.now)
    leadership = Leadership(Mock(wan_bytes_per_s=None), clock, catalog, mesh, Mock(), Mock(), Random(0))
    leadership.scheduler.step = step
    await leadership._lead(Fence("c0", 1, 0))
    assert not mesh.pulse.called
    await leadership._lead(Fence("c0", 3, 0))
    assert mesh.pulse.call_args.args[0] > 5


async def test_a_command_on_which_the_scheduler_fails_is_answered_and_so_not_sent_to_the_next_leader():
    catalog, reply = Mock(generation=1, limits=Limits(), fence=None, shortage=None), Mock()
    catalog.read = AsyncMock(return_value={})
    term = Term(Fence("c0", 1, 0), Clock(), catalog, Mock(submit=Mock(side_effect=KeyError)), Mock())
    term._history = AsyncMock(has_room_for_call=lambda _: True)
    term.submit(Submit(0, "key", StopStarts(("s-1",))), reply)
    with pytest.raises(KeyError):
        await term.run()
    assert reply.call_args.args[0].refusal.code is Code.INTERNAL
