"""A step of a call that reaches the leader only after the call was given up."""

import asyncio
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest

from weightline.controller.api.fleet import forget
from weightline.controller.api.kubernetes import forget_node
from weightline.controller.clock import Clock
from weightline.controller.leader.term import Term
from weightline.controller.messages import Decided
from weightline.controller.submitter import Submitter
from weightline.etcd.supervisor.upkeep import Limits
from weightline.policy.scheduler.scheduler import Step
from weightline.records.catalog import Fence
from weightline.records.commands import Outcome, SetDuty
from weightline.records.reasons import WeightlineError
from weightline.records.starts import Request
from weightline.records.views import MachinesBody


async def test_a_forget_whose_key_was_used_up_meanwhile_drains_nothing():
    async def confirm(machines, drain_first):
        await drain_first(machines)

    async def read(kind, names):
        return {name: Request(name, "another write", ()) for name in names if name == "once/key"}

    def send(_, submit):
        term.submit(submit, lambda *decided: submitter.decided(Decided(submit.id, *decided)))

    fence = Fence("c0", 1, 0)
    catalog = AsyncMock(generation=1, format=2, limits=Limits(), shortage=None, fence=fence, read=read)
    scheduler = Mock(submit=Mock(return_value=Outcome()), step=lambda *_, **__: Step([], {}, False))
    catalog.commit.return_value, catalog.scan.return_value = 1, []
    term = Term(fence, Clock(), catalog, scheduler, lambda _: None)
    submitter = Submitter(Clock(), catalog, Mock(send=send), Mock(hold_calls_s=60), Random(0))
    api = AsyncMock(machine=Mock(), state=Mock(starts_on={}, enrolments={}))
    # Its own look at the key came too early.
    api.core.catalog.read.return_value = {}
    api.core.departures.confirm, api.core.submit = confirm, submitter.submit
    leading = asyncio.create_task(term.run())
    try:
        with pytest.raises(WeightlineError, match="already used"):
            await forget(api, MachinesBody(("m0",)), "key")
    finally:
        leading.cancel()
    assert not any(isinstance(call.args[0], SetDuty) for call in scheduler.submit.call_args_list)


async def test_the_leader_voids_the_first_step_of_a_nodes_removal_too():
    api = AsyncMock(machine=Mock(), state=Mock(enrolments={}))
    api.core.catalog.read.return_value = {}
    await forget_node(api, "node", "key")
    assert api.core.submit.call_args_list[0].kwargs == {"unless_used": "key"}
