"""One wrong wall clock must change nothing."""

from dataclasses import dataclass

import pytest

from weightline.controller.clock import TICK_S, Clock

TRUE_S = 1_800_000_000.0
DAY_S = 86_400.0


@dataclass
class Host:
    elapsed_s: float = 0.0
    error_s: float = 0.0

    def monotonic(self) -> float:
        return self.elapsed_s

    def time(self) -> float:
        return TRUE_S + self.elapsed_s + self.error_s


@pytest.fixture
def host():
    return Host()


def error_after(seconds: float, clock: Clock, host, others: list[float]) -> float:
    for _ in range(round(seconds / TICK_S)):
        host.elapsed_s += TICK_S
        clock.tick()
        for number, error_s in enumerate(others):
            clock.hear(f"c{number}", TRUE_S + host.elapsed_s + error_s, 1000 + host.elapsed_s)
        clock.agree(at_once=False)
    return round(clock.now() - TRUE_S - host.elapsed_s)


@pytest.mark.parametrize("error_s", [-DAY_S, DAY_S])
@pytest.mark.parametrize("others", [[0.0], [0.0, 0.0], [0.0, 0.0, DAY_S, 0.0]])
def test_a_controller_that_starts_with_a_wrong_clock_takes_the_others_time(host, error_s, others):
    host.error_s = error_s
    assert error_after(3, Clock(host=host), host, others) == 0


def test_neither_one_wrong_peer_nor_delayed_readings_move_it(host):
    clock = Clock(host=host)
    assert error_after(10, clock, host, [DAY_S, 0.0]) == 0
    assert error_after(1, clock, host, [-60.0, -60.0]) == 0


def test_it_follows_when_all_clocks_are_put_right(host):
    host.error_s = DAY_S
    clock = Clock(host=host)
    assert error_after(3, clock, host, [DAY_S, DAY_S]) == DAY_S
    host.error_s = 0.0
    assert error_after(3, clock, host, [0.0, 0.0]) == 0


def test_readings_that_keep_arriving_late_do_not_move_it(host):
    clock, sent_s = Clock(host=host), 0.0
    for _ in range(round(20 / TICK_S)):
        host.elapsed_s += TICK_S
        clock.tick()
        # They come at half the pace at which they were sent, so each is later than the last.
        sent_s += TICK_S / 2
        for name in ("c1", "c2"):
            clock.hear(name, TRUE_S + sent_s, 1000 + sent_s)
        assert not clock.agree(at_once=False)


@pytest.mark.parametrize(("denied_share", "awake_s"), [(0.0, 10.0), (0.6, 4.0), (1.0, 1.0)])
def test_time_spent_waiting_for_a_core_is_not_held_against_others_but_some_time_always_is(
    host, denied_share, awake_s
):
    clock = Clock(lambda: 50 + denied_share * host.elapsed_s, host)
    assert error_after(10, clock, host, [0.0, 0.0]) == 0
    assert clock.awake_s == pytest.approx(awake_s)
    error_after(30, clock, host, [0.0, 0.0])
    assert clock.stretch == pytest.approx(10 / awake_s, rel=0.01)
