"""What is left of a version that the origin has lost is made a copy again, where it lies."""

import pytest
from msgspec.structs import replace

from tests.support.policy.planning import Bench
from weightline.records.machines import Duty, Inventory
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase, Report


def with_remains(*, origin_broken: bool = True) -> Bench:
    bench = Bench(4)
    bench.publish("a:1", origin_broken=origin_broken, warm=0)
    bench.step()
    report_remains(bench, incarnation=1)
    return bench


def report_remains(bench: Bench, incarnation: int) -> None:
    bench.apply(Inventory("m2", incarnation, 1, (), "", remains=("a:1",)))
    bench.step()


@pytest.mark.parametrize("draining", [False, True])
def test_the_machine_with_the_remains_fetches_first_and_the_rescue_follows(draining):
    bench = with_remains(origin_broken=False)
    assert not bench.fetching("a:1")
    if draining:
        bench.apply(replace(bench.state.machines["m2"], duty=Duty.DRAINING))
        bench.planner.set_usable("m2", False)
    bench.amend("a:1", origin_broken=True)
    bench.step()
    bench.step(5)
    assert bench.fetching("a:1") == {"m2"}
    bench.finish("a:1")
    assert len(bench.fetching("a:1") - {"m2"}) == 2 + draining


def test_remains_that_lack_the_file_are_read_only_once_for_each_start_of_the_agent():
    bench = with_remains()
    assert bench.fetching("a:1") == {"m2"}
    failed = CopyWork("a:1", Phase.WAITING, 0, 1, reason=Reason(Code.ORIGIN_CHANGED, ""))
    bench.planner.heard(Report("m2", 1, 1, 0, 0, work=(failed,)), bench.now)
    for _ in range(3):
        bench.step(60)
        assert not bench.fetching("a:1")
        bench.planner.demand(bench.now)
    report_remains(bench, incarnation=2)
    assert bench.fetching("a:1") == {"m2"}


@pytest.mark.parametrize("code", [None, Code.ORIGIN_UNAVAILABLE, Code.NO_DISK_SPACE, Code.DISK_ERROR])
def test_a_try_that_anything_else_ended_is_made_again(code):
    bench = with_remains()
    if code:
        failed = CopyWork("a:1", Phase.WAITING, 0, 1, reason=Reason(code, ""))
        bench.planner.heard(Report("m2", 1, 1, 0, 0, work=(failed,)), bench.now)
    else:
        bench.planner.set_silent("m2", True)
    bench.step(3600)
    assert not bench.fetching("a:1")
    bench.planner.set_silent("m2", False)
    bench.planner.demand(bench.now)
    bench.step()
    assert bench.fetching("a:1") == {"m2"}
