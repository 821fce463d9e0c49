"""Dead and forgotten machines, old releases and failed offers must change no decision and add no work."""

import sys
from collections import Counter
from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from tests.support.policy.planning import GB, Bench
from weightline.policy.planner.index.masks import sample
from weightline.records.catalog import Deletion
from weightline.records.machines import Inventory, Machine
from weightline.records.reports import CopyWork, Phase, Report
from weightline.records.versions import Damage


def lines_run(work: Callable[[], object]) -> int:
    """A measure of work that does not depend on how busy the host is."""
    count = 0

    def trace(frame, event, argument):
        nonlocal count
        count += 1
        return trace

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(before)
    return count


def test_a_random_machine_is_as_likely_after_a_gap_as_anywhere_else():
    rng, indexes = Random(1), [0, 7, *range(1000, 1008)]
    draws = Counter(sample(sum(1 << index for index in indexes), 1, rng)[0] for _ in range(5000))
    assert sorted(draws) == indexes and min(draws.values()) > 400


def test_a_new_machine_inherits_nothing_from_a_forgotten_one():
    bench = Bench(2)
    bench.publish("kept:1", keep=2)
    bench.publish("b:1")
    bench.hold("m0", "kept:1")
    bench.hold("m1", "kept:1")
    bench.step()
    work = (CopyWork("b:1", Phase.FETCHING, 9 * GB, 10 * GB),)
    bench.planner.heard(Report("m0", 1, 1, 0, 0, work=work, resident=("kept:1",), slow_disk=True), bench.now)
    bench.apply(Deletion(Machine, "m0"))
    bench.apply(Deletion(Inventory, "m0"))
    bench.add_machine("new")
    assert len(bench.planner._fleet.hosts) == 2
    bench.step()
    assert (bench.wants["new"].fetch, bench.wants["new"].protect) == (("kept:1",), ())
    assert not bench.planner.notices(bench.now)


def test_dead_machines_do_not_raise_the_share_that_may_warm():
    bench = Bench(400, disk=10_000 * GB)
    for machine in list(bench.state.machines.values())[8:]:
        bench.apply(replace(machine, dead=True))
        bench.planner.set_usable(machine.name, False)
    for model in range(8):
        bench.publish(f"m{model}:1")
        bench.hold("m0", f"m{model}:1")
        bench.make_popular(f"m{model}:1", 30, replicas=8)
    bench.step()
    assert sum(bool(wants.fetch) for wants in bench.wants.values()) == 2


def test_a_burst_takes_no_more_work_after_thousands_of_releases_that_share_its_files():
    def work_after(releases: int) -> int:
        bench, files = Bench(20), {f"shard{index}": GB for index in range(6)}
        bench.publish("a:first", files=files)
        bench.make_popular("a:first", 3)
        for tag in range(releases):
            bench.publish(f"a:{tag}", files=files, warm=0)
            if tag % 2:
                bench.amend(f"a:{tag}", retired=True)
        bench.publish("a:last", files=files)
        return lines_run(lambda: (bench.start("a:last", 20), bench.step(), bench.planner.demand(bench.now)))

    assert work_after(3000) < 1.5 * work_after(30)


def test_offers_that_fail_are_not_tried_again_until_something_changes():
    bench = Bench(100, disk=10 * GB)
    bench.publish("kept:1", keep=100)
    for name in bench.state.machines:
        bench.hold(name, "kept:1")
    bench.step()
    for model in range(150):
        bench.publish(f"m{model}:1")
        bench.make_popular(f"m{model}:1", 3, replicas=2)
    for _ in range(100):
        bench.step(10)
    assert bench.planner.next_call_at() == float("inf")


def test_releases_that_found_no_machine_are_forgotten_once_they_are_retired():
    bench = Bench(2, disk=10 * GB)
    bench.publish("kept:1", keep=2)
    for name in bench.state.machines:
        bench.hold(name, "kept:1")
    for model in range(40):
        bench.publish(f"m{model}:1")
        bench.make_popular(f"m{model}:1", 30, replicas=8)
        bench.step(2)
        unmet = {version.name for version in bench.planner._steering._background._unmet}
        assert unmet == {f"m{model}:1"}
        bench.amend(f"m{model}:1", retired=True)


def test_a_lost_version_takes_no_more_work_beside_thousands_of_others():
    def work_beside(others: int) -> int:
        bench = Bench(4)
        for tag in range(others):
            bench.publish(f"other:{tag}", warm=0)
        bench.publish("lost:1", warm=0)
        bench.step()
        bench.amend("lost:1", origin_broken=True, damage=(Damage("lost:1", "lost:1"),))
        return lines_run(bench.step)

    assert work_beside(3000) < 1.5 * work_beside(30)
