"""The referee excuses only what a fault can have caused."""

import asyncio

import pytest

from tests.support.simulation.referee import AFTERMATH_S, Referee
from weightline.policy.telemetry import Progress
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import Start, StartSpec, State


class Clock:
    now = 0.0

    def time(self) -> float:
        return self.now


@pytest.fixture
def clock(monkeypatch) -> Clock:
    clock = Clock()
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: clock)
    return clock


def on_m0(name: str, state: State, reason: Reason | None = None) -> Start:
    return Start(name, StartSpec("a:1", 1), state, 0.0, "m0", 1, reason=reason, placed_at=1.0)


def test_a_fault_excuses_no_start_that_came_after_it(clock):
    referee, exited = Referee(), Reason(Code.SERVER_EXITED, "exit status 1")
    referee.state.apply(on_m0("before", State.PLACED))
    with referee.fault("m0", harms=True):
        clock.now += 1
    assert referee.may_fail(on_m0("before", State.FAILED, exited))
    assert not referee.may_fail(on_m0("after", State.FAILED, exited))


def test_to_say_that_a_start_has_stalled_excuses_it_only_during_a_fault(clock):
    referee, stalled = Referee(), Reason(Code.STALLED, "it has made no progress")

    def watch(seconds: float) -> None:
        for _ in range(round(seconds)):
            clock.now += 1
            referee.shown("c0", on_m0("s", State.QUEUED), Progress(Phase.WAITING, 0, 1), stalled)

    with referee.fault("m0"):
        watch(60)
    watch(AFTERMATH_S)
    with pytest.raises(AssertionError, match="no progress"):
        watch(10)
