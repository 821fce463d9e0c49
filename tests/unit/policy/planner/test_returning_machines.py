"""A machine that comes back draws a start only by what it is known to have fetched."""

import pytest

from tests.support.policy.planning import GB, LINK, Bench
from weightline.records.reports import CopyWork, Phase, Report

SIZE = 20 * GB


def say(bench: Bench, machine: str, incarnation: int, phase: Phase | None = None, share: float = 0) -> None:
    work = (CopyWork("a:1", phase, int(share * SIZE), SIZE, LINK * bool(share)),) if phase else ()
    bench.planner.heard(Report(machine, incarnation, 1, 0, 0, work=work), bench.now)


def after_an_absence(fetched_s: int, away_s: int) -> tuple[Bench, str, str]:
    """A start has moved from a machine that went away to a healthy one. The first is heard again."""
    bench = Bench(2)
    bench.publish("a:1", SIZE, warm=0)
    (start,) = bench.start("a:1")
    for second in range(fetched_s + 1):
        say(bench, start.machine, 1, Phase.FETCHING, second / 20)
        bench.step(second < fetched_s)
    bench.planner.set_silent(start.machine, True)
    bench.planner.set_usable(start.machine, False)
    moved = bench.place(start.spec)
    bench.stop(start)
    for second in range(1, away_s + 1):
        bench.step(1)
        say(bench, moved.machine, 1, Phase.FETCHING, second / 20)
    bench.planner.set_silent(start.machine, False)
    bench.planner.set_usable(start.machine, True)
    return bench, start.machine, moved.machine


def moves_soon(bench: Bench) -> list[tuple[str, str]]:
    """Any request for the version has its starts looked at again."""
    bench.planner.warm_on("a:1", ())
    return bench.step(0.01)


def test_the_time_for_which_it_was_cut_off_does_not_count_as_fetching():
    bench, _, _ = after_an_absence(9, 11)
    assert not moves_soon(bench)


@pytest.mark.parametrize(
    "reports",
    [
        [(None, 0)],
        [(Phase.FETCHING, 0), (Phase.VERIFYING, 0.5), (Phase.VERIFYING, 1)],
        [(Phase.FETCHING, 0), (Phase.FETCHING, 0.4)],
    ],
    ids=["has said nothing", "checks its leftovers", "has found some"],
)
def test_a_rebooted_one_is_not_taken_to_be_nearly_done(reports):
    bench, rebooted, _ = after_an_absence(9, 11)
    for phase, share in reports:
        say(bench, rebooted, 2, phase, share)
        assert not moves_soon(bench)


def test_one_that_has_kept_nearly_all_gets_the_start_back():
    bench, restarted, other = after_an_absence(17, 3)
    say(bench, restarted, 2, Phase.FETCHING, 0)
    say(bench, restarted, 2, Phase.FETCHING, 0.85)
    assert moves_soon(bench) == [(other, restarted)]
