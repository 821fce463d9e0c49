"""Open bugs: in a large fleet, calls are still done whole and in time."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.controller.api.fleet import SLICE, cordon
from weightline.controller.leader.term import Term
from weightline.controller.messages import Submit
from weightline.etcd.supervisor.upkeep import Limits
from weightline.policy.scheduler.scheduler import Step
from weightline.policy.state import CatalogState
from weightline.records.catalog import Fence
from weightline.records.commands import CreateStarts, Outcome, RegisterAgent
from weightline.records.levels import LEVEL
from weightline.records.reasons import WeightlineError
from weightline.records.starts import StartSpec
from weightline.records.views import CordonBody


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="GPUs are checked one slice at a time")
async def test_a_large_cordon_of_a_gpu_that_its_last_machine_lacks_is_not_left_half_done():
    fleet = Fleet(SLICE, 8)
    fleet.spec = replace(fleet.spec, gpus=1)
    fleet.join("small")
    machines = fleet.catalog.machines

    async def submit(command, _key) -> None:
        if refusal := fleet.submit(command).refusal:
            raise WeightlineError.of(refusal)

    catalog = SimpleNamespace(read=AsyncMock(return_value={}), format=LEVEL, state=fleet.catalog)
    core = SimpleNamespace(submit=submit, catalog=catalog)
    api = AsyncMock(core=core, state=fleet.catalog, machine=machines.__getitem__)
    with pytest.raises(WeightlineError, match="small has no GPU 7"):
        await cordon(api, CordonBody(tuple(machines), gpus=(7,)), "key")
    assert not any(machine.cordoned_gpus for machine in machines.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it waits in one line with the registrations")
async def test_a_start_is_taken_within_10_s_while_all_agents_register_during_a_burst():
    """The leader's clock is simulated. A command takes 1 ms, and a step 0.5 s, as in such a burst."""
    host, spec = SimpleNamespace(now=0.0), Fleet(0).spec

    def taking(seconds: float, result: object):
        def work(*_):
            host.now += seconds
            return result

        return work

    scheduler = SimpleNamespace(
        state=CatalogState(),
        liveness=SimpleNamespace(settled=True),
        submit=taking(0.001, Outcome()),
        step=taking(0.5, Step([], {}, False)),
    )
    catalog = SimpleNamespace(generation=1, format=LEVEL, limits=Limits(), shortage=None)
    term = Term(Fence("c0", 1, 0), SimpleNamespace(now=lambda: host.now), catalog, scheduler, lambda _: None)
    term._monotonic = lambda: host.now
    for n in range(2000):
        term.submit(
            Submit(n, f"agent-{n}", RegisterAgent(f"m{n}", "key", "new", 0, 0, spec)), lambda *_: None
        )
    is_taken, tries, is_waiting = False, 2000, False
    while not is_taken and host.now < 10:
        if not is_waiting:
            tries, is_waiting = tries + 1, True
            term.submit(Submit(tries, "start", CreateStarts("k", StartSpec("m:1"), 1)), lambda *_: None)
        taken = term._take_commands()
        outcomes, _ = term._decide(taken, {})
        for waiting, outcome in zip(taken, outcomes, strict=True):
            if waiting.submit.key == "start":
                is_taken, is_waiting = outcome.refusal is None, False
    assert is_taken
