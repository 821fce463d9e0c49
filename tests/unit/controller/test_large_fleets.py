"""In a large fleet, calls are still done whole and in time."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.controller.api.fleet import SLICE, cordon
from weightline.controller.leader.term import HOLD_IN_RESTART_S, HOLD_S, Term
from weightline.controller.messages import Submit
from weightline.etcd.supervisor.upkeep import Limits
from weightline.policy.scheduler.scheduler import Step
from weightline.policy.state import CatalogState
from weightline.records.catalog import Fence
from weightline.records.commands import (
    AdoptServers,
    CreateStarts,
    EnrolMachine,
    Outcome,
    RegisterAgent,
    StopStarts,
)
from weightline.records.levels import LEVEL
from weightline.records.reasons import WeightlineError
from weightline.records.starts import StartSpec
from weightline.records.views import CordonBody

SPEC = Fleet(0).spec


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


def slow_term(command_s: float, step_s: float) -> tuple[Term, SimpleNamespace]:
    """Its clock is simulated."""
    host = SimpleNamespace(now=0.0)

    def taking(seconds: float, result: object):
        def work(*_):
            host.now += seconds
            return result

        return work

    scheduler = SimpleNamespace(
        state=CatalogState(),
        liveness=SimpleNamespace(settled=True),
        submit=taking(command_s, Outcome()),
        step=taking(step_s, Step([], {}, False)),
    )
    catalog = SimpleNamespace(generation=1, format=LEVEL, limits=Limits(), shortage=None)
    term = Term(Fence("c0", 1, 0), SimpleNamespace(now=lambda: host.now), catalog, scheduler, lambda _: None)
    term._monotonic = lambda: host.now
    return term, host


def registration(number: int) -> RegisterAgent:
    return RegisterAgent(f"m{number}", "key", "new", 0, 0, SPEC)


def start(number: int) -> CreateStarts:
    return CreateStarts(f"k{number}", StartSpec("m:1"), 1)


@pytest.mark.parametrize("count", [2_000, 10_000])
@pytest.mark.parametrize(
    ("crowd", "single"),
    [
        (registration, start(-1)),
        (registration, StopStarts(("s-1",))),
        (lambda number: EnrolMachine(f"m{number}", "key"), start(-1)),
        (lambda number: AdoptServers(f"m{number}", ()), start(-1)),
        (start, registration(-1)),
    ],
)
async def test_a_crowd_of_machines_or_of_callers_holds_the_other_up_for_no_step(crowd, single, count: int):
    """A command takes 1 ms, and a step 0.5 s, as when all agents restart during a burst."""
    term, _ = slow_term(0.001, 0.5)
    for number in range(count):
        term.submit(Submit(number, f"crowd-{number}", crowd(number)), lambda *_: None)
    for _ in range(12):
        term._decide(term._take_commands(), {})
    for number in range(count, 2 * count):
        term.submit(Submit(number, f"crowd-{number}", crowd(number)), lambda *_: None)
    term.submit(Submit(-1, "single", single), lambda *_: None)
    outcomes, _ = term._decide(taken := term._take_commands(), {})
    decided = {waiting.submit.key: outcome for waiting, outcome in zip(taken, outcomes, strict=True)}
    assert decided.get("single") == Outcome()


@pytest.mark.parametrize(("expected", "held_s"), [((), HOLD_S), (("m0", "m1", "m2"), HOLD_IN_RESTART_S)])
async def test_a_start_is_held_only_briefly_for_machines_that_are_about_to_report(expected, held_s: float):
    term, host = slow_term(0, 0)
    usable, restart = set() if expected else {"m3"}, SimpleNamespace(expected=expected)
    term._scheduler.liveness = SimpleNamespace(settled=False, usable=usable, restart=restart)
    term.submit(Submit(0, "start", start(0)), lambda *_: None)
    host.now = held_s - 0.1
    assert not term._take_commands()
    host.now = held_s + 0.1
    assert term._take_commands()
