"""A machine that cannot read the origin gets its copies through one that can."""

import pytest

from tests.support.policy.planning import GB, Bench
from weightline.policy.planner.index.refusals import DOUBT_S
from weightline.records.plans import FetchDetail, StripeState
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase, Report

DENIED = Reason(Code.ORIGIN_UNAVAILABLE, "it answered 403 Forbidden")


def hear(bench: Bench, machine: str, version: str, is_refused: bool = True) -> None:
    detail = FetchDetail(("origin",), (StripeState(GB, origin_fails=is_refused),))
    work = CopyWork(version, Phase.FETCHING, 0, 10 * GB, 0.0, DENIED, detail)
    work = work if is_refused else CopyWork(version, Phase.FETCHING, GB, 10 * GB, GB, None, detail)
    bench.planner.heard(Report(machine, 1, 1, 0, 0, work=(work,), origin_refuses=is_refused), bench.now)


def refused_start():
    bench = Bench(20)
    bench.publish("a:1", warm=0)
    (start,) = bench.start("a:1", machine="m0")
    for _ in range(7):
        hear(bench, "m0", "a:1")
        bench.step(1.0)
    return bench, start


def test_another_machine_fetches_for_a_start_that_cannot_move_and_status_names_the_first():
    bench, _ = refused_start()
    (other,) = bench.fetching("a:1") - {"m0"}
    assert not bench.planner.notices(bench.now)
    bench.hold(other, "a:1")
    (notice,) = bench.planner.notices(bench.now + DOUBT_S)
    assert notice.startswith("m0 could not read the origin (it answered 403")
    assert not bench.planner.notices(bench.now + 601)


@pytest.mark.parametrize("first", ["its own", "one that failed too", "a later one"])
def test_an_outage_is_blamed_on_no_machine_whichever_fetch_ends_first(first):
    bench, start = refused_start()
    (other,) = bench.fetching("a:1") - {"m0"}
    if first == "its own":
        bench.hold("m0", "a:1")
    elif first == "one that failed too":
        hear(bench, other, "a:1")
        hear(bench, other, "a:1", is_refused=False)
    else:
        bench.stop(start)
        bench.step(1.0)
        bench.step(1.0)
        bench.start("a:1", machine=other)
    for machine in other, "m19":
        bench.hold(machine, "a:1")
    assert not bench.planner.notices(bench.now + DOUBT_S)


def test_nor_if_another_fetch_began_as_the_outage_ended():
    bench, _ = refused_start()
    (other,) = bench.fetching("a:1") - {"m0"}
    bench.hold(other, "a:1")
    assert not bench.planner.notices(bench.now)
    bench.planner.heard(Report("m0", 1, 2, 0, 0), bench.now + 4)
    assert not bench.planner.notices(bench.now + DOUBT_S)


def test_that_fetch_ends_with_the_start():
    bench, start = refused_start()
    bench.stop(start)
    bench.step(1.0)
    bench.step(1.0)
    assert not bench.fetching("a:1")


def test_uncached_versions_go_elsewhere_until_the_machine_has_read_the_origin():
    bench = Bench(2)
    for name in "a:1", "b:1":
        bench.publish(name, gpus=1, warm=0)
    bench.occupy("m0", "a:1", 4)  # So it fits best.
    (start,) = bench.start("a:1", machine="m0")
    for is_refused, chosen in (True, "m1"), (False, "m0"):
        hear(bench, "m0", "a:1", is_refused)
        bench.stop(start)
        bench.hold("m0", "a:1")
        (placed,) = bench.start("b:1")
        assert placed.machine == chosen
        bench.stop(placed)
        bench.step(1.0)
        bench.drop("m0", "a:1")
        (start,) = bench.start("a:1", machine="m0")


def test_an_origin_that_is_away_for_all_costs_few_further_fetches():
    bench, tried = Bench(100), set()
    versions = [f"v:{number}" for number in range(30)]
    for version in versions:
        bench.publish(version, warm=0)
    own = {(start.machine, version) for version in versions for start in bench.start(version)}
    for _ in range(250):
        for machine, version in own | (asked := {(m, v) for v in versions for m in bench.fetching(v)}):
            hear(bench, machine, version)
        tried |= asked - own
        assert bench.step(1.0) == []
    assert 0 < len(tried) <= 6 and not bench.planner.notices(bench.now)
