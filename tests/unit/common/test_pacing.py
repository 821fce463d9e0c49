"""Costly work keeps to its share of the time, but not at the cost of a lone request."""

from types import SimpleNamespace

import pytest

from weightline.common import pacing


def test_a_few_runs_follow_at_once_and_a_flood_keeps_to_its_share(monkeypatch: pytest.MonkeyPatch) -> None:
    clock, timers, runs = SimpleNamespace(now=100.0), [], []
    times = SimpleNamespace(monotonic=lambda: clock.now, thread_time=lambda: clock.now)
    loop = SimpleNamespace(call_later=lambda delay_s, _: timers.append(delay_s))
    monkeypatch.setattr(pacing, "time", times)
    monkeypatch.setattr(pacing, "asyncio", SimpleNamespace(get_running_loop=lambda: loop))

    def work() -> None:
        runs.append(clock.now)
        clock.now += 0.01

    paced = pacing.Paced(work, rest_ratio=3)
    while len(runs) < 200:
        paced.soon()
        if timers:
            clock.now += timers.pop()
            paced.now()
    assert runs[10] - runs[0] == pytest.approx(0.1)
    assert runs[199] - runs[99] == pytest.approx(4.0)


def test_a_wait_for_a_core_during_a_run_does_not_count_as_rest(monkeypatch: pytest.MonkeyPatch) -> None:
    clock, timers = SimpleNamespace(now=100.0, used=0.0), []
    times = SimpleNamespace(monotonic=lambda: clock.now, thread_time=lambda: clock.used)
    loop = SimpleNamespace(call_later=lambda delay_s, _: timers.append(delay_s))
    monkeypatch.setattr(pacing, "time", times)
    monkeypatch.setattr(pacing, "asyncio", SimpleNamespace(get_running_loop=lambda: loop))

    def work() -> None:
        clock.now, clock.used = clock.now + 0.05, clock.used + 0.01

    paced = pacing.Paced(work, rest_ratio=3)
    for _ in range(30):
        paced.soon()
    assert timers
