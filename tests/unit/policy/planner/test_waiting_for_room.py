"""A fetch that waits for a last copy to be read has not begun, and the planner must not count on it."""

from tests.support.policy.planning import GB, Bench
from weightline.records.custody import CustodyReport
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase, Report


def lacks_room(bench, machine):
    work = CopyWork("a:1", Phase.WAITING, 0, 10 * GB, reason=Reason(Code.STALLED, "", "last_copy"))
    bench.planner.heard(Report(machine, 1, 1, 0, 0, work=(work,)), bench.now)


def one_without_room(machines):
    """The first start names its machine, so it stays there and keeps the fetch alive."""
    bench = Bench(machines)
    bench.publish("a:1", gpus=4, warm=0)
    bench.start("a:1", machine="m0")
    bench.now += 5
    lacks_room(bench, "m0")
    return bench


def test_a_start_does_not_join_it():
    assert one_without_room(2).start("a:1")[0].machine == "m1"


def test_a_start_that_has_left_it_does_not_come_back_however_slow_its_new_machine_is():
    bench = Bench(2)
    bench.publish("a:1", gpus=4, warm=0)
    bench.start("a:1", machine="m0")
    assert bench.start("a:1")[0].machine == "m0"
    bench.now += 5
    lacks_room(bench, "m0")
    assert bench.step() == [("m0", "m1")]
    for second in range(1, 10):
        bench.progress("m1", "a:1", second / 1000)
        lacks_room(bench, "m0")
        assert bench.step(1.0) == []


def test_the_wait_does_not_count_against_its_rate():
    bench = one_without_room(1)
    bench.now += 60
    lacks_room(bench, "m0")
    bench.now += 1
    bench.progress("m0", "a:1", 0.1)
    spot = bench.planner.place(bench.state.starts["s1"].spec, bench.now)
    assert 5 < float(spot.why.partition("about ")[2].split()[0]) <= 10


def test_a_head_start_is_not_taken_for_room():
    """Or each start would move to the machine that another had just left, and all checks would begin anew."""
    bench = Bench(2)
    bench.publish("a:1", warm=0)
    starts, full = bench.start("a:1", 2), CustodyReport(ready_bytes=0)
    waiting, other = (start.machine for start in starts)
    early = CopyWork("a:1", Phase.FETCHING, GB, 10 * GB, head_start=True)
    for machine in bench.state.machines:
        bench.planner.heard(Report(machine, 1, 1, 0, 0, work=(early,), custody=full), bench.now)
    bench.stop(starts[1])
    bench.now += 5
    lacks_room(bench, waiting)
    assert bench.step() == []
    bench.progress(other, "a:1", 0.2)
    lacks_room(bench, waiting)
    assert bench.step() == [(waiting, other)]
