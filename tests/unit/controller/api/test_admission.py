"""Sharing an overloaded controller among its callers."""

import asyncio
from collections import Counter
from contextlib import ExitStack

import pytest

from weightline.controller.api.admission import (
    REFUSALS_A_TURN,
    Caller,
    ConcurrencyLimiter,
    Programs,
    RejectionPacer,
)


def flood(places: ConcurrencyLimiter, calls: ExitStack, callers: list[Caller]) -> list[tuple[Caller, int]]:
    """Those that got a place, each with its backlog."""
    return [
        (each, calls.enter_context(places.held_by(each))) for each in callers if places.has_room_for(each)
    ]


def test_flooding_sources_share_alike_and_leave_room_for_a_newcomer():
    places, callers = ConcurrencyLimiter(120), [Caller(source, "curl") for source in "abc"]
    with ExitStack() as calls:
        admitted = [caller for caller, _ in flood(places, calls, callers * 200)]
        assert list(map(admitted.count, callers)) == [30, 30, 30]
        assert places.has_room_for(Caller("newcomer", "curl"))
    assert places.taken == 0 and places.has_room_for(callers[0])


@pytest.mark.parametrize("programs", [1, 7, 30, 600])
def test_posing_as_many_programs_gains_no_places_and_no_precedence(programs):
    places = ConcurrencyLimiter(120)
    with ExitStack() as calls:
        admitted = flood(places, calls, [Caller("a", number % programs) for number in range(600)])
        assert 50 <= len(admitted) <= 60
        assert all(backlog >= earlier for earlier, (_, backlog) in enumerate(admitted))
        assert flood(places, calls, [Caller("b", 0)]) == [(Caller("b", 0), 0)]


def test_small_neighbours_cost_a_busy_program_only_the_places_that_they_hold():
    places = ConcurrencyLimiter(120)
    with ExitStack() as calls:
        flood(places, calls, [Caller("a", number) for number in range(20)])
        assert [backlog for _, backlog in flood(places, calls, [Caller("a", "busy")] * 600)] == [
            *range(20, 60)
        ]


def test_a_modest_program_passes_a_flood_from_its_own_source():
    places, modest = ConcurrencyLimiter(120), Caller("a", "modest")
    with ExitStack() as calls:
        flood(places, calls, [Caller("a", "runaway")] * 600)
        assert flood(places, calls, [modest]) == [(modest, 1)]


async def test_refusals_pass_in_order_a_few_in_each_turn_also_when_callers_hang_up():
    rejections, passed = RejectionPacer(), []

    async def refuse(number: int) -> None:
        await rejections.pass_through()
        passed.append(number)

    refusals = [asyncio.create_task(refuse(number)) for number in range(5 * REFUSALS_A_TURN)]
    await asyncio.sleep(0)
    refusals.pop().cancel()
    seen = 0
    while seen < len(refusals):
        assert len(passed) - seen <= REFUSALS_A_TURN
        seen = len(passed)
        await asyncio.sleep(0)
    assert passed == list(range(len(refusals)))


def test_a_team_gets_one_share_however_many_addresses_and_tokens_it_has():
    places = ConcurrencyLimiter(120)
    callers = [each for n in range(600) for each in (Caller.of("many", n, ""), Caller.of("one", 0, ""))]
    with ExitStack() as calls:
        admitted = Counter(caller.source for caller, _ in flood(places, calls, callers))
        assert admitted == {"many": 40, "one": 40}
        assert flood(places, calls, [modest := Caller.of("modest", 0, "")]) == [(modest, 0)]


def test_a_token_of_its_own_lets_a_program_pass_a_flood_that_poses_as_many():
    limiter, programs = ConcurrencyLimiter(100), Programs()
    callers = [Caller(("host", "token"), f"flood {number}") for number in range(100)]
    with ExitStack() as calls:
        for caller in [programs.identify(caller) for caller in callers * 2][len(callers) :]:
            if limiter.has_room_for(caller):
                calls.enter_context(limiter.held_by(caller))
        assert not limiter.has_room_for(callers[-1])
        assert limiter.has_room_for(programs.identify(Caller(("host", "other token"), "modest")))
