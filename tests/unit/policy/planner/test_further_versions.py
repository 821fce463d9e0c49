"""Starts that pin several versions, and GPUs that another scheduler gives out."""

from msgspec.structs import replace

from tests.support.policy.planning import GB, Bench
from weightline.records.reasons import Code
from weightline.records.starts import Owner, Start, StartSpec, State

DRAFT = {"with_versions": {"draft": "draft:1"}}


def fleet(machines=3, disk=100 * GB, draft=5 * GB):
    bench = Bench()
    for index in range(machines):
        bench.add_machine(f"m{index}", disk=disk, level=2)
    bench.publish("base:1", 10 * GB, gpus=1)
    bench.publish("draft:1", draft)
    return bench


def test_a_start_goes_where_the_fewest_bytes_are_missing_and_fetches_the_rest():
    for draft, best, missing in ((5 * GB, "m1", "draft:1"), (30 * GB, "m2", "base:1")):
        bench = fleet(draft=draft)
        bench.hold("m1", "base:1")
        bench.hold("m2", "draft:1")
        (start,) = bench.start("base:1", **DRAFT)
        bench.step()
        assert (start.machine, bench.wants[best].fetch) == (best, (missing,))
        bench.stop(start)
        bench.step()
        assert not bench.wants[best].fetch


def test_all_versions_count_against_the_disk():
    bench = fleet(1, disk=12 * GB)
    assert bench.start("base:1", **DRAFT)[0].code is Code.MODEL_TOO_LARGE
    bench = fleet(1, disk=20 * GB)
    bench.publish("other:1", 8 * GB, gpus=1)
    (start,) = bench.start("base:1", **DRAFT)
    assert bench.start("other:1")[0].code is Code.NO_DISK_SPACE
    bench.stop(start)
    assert bench.start("other:1")[0].machine == "m0"
    assert bench.start("base:1", **DRAFT)[0].code is Code.NO_DISK_SPACE


def test_a_pod_takes_gpus_by_count_and_its_spec_may_change_while_it_is_queued():
    bench = fleet(1)
    pod = Start(
        "pod", StartSpec("draft:1", 7), State.QUEUED, bench.now, "m0", 1, owner=Owner("ns", "p", "uid")
    )
    bench.apply(pod)
    assert bench.planner.slots(StartSpec("base:1"), "m0") == 1
    bench.apply(replace(pod, spec=StartSpec("base:1", 2)))
    bench.step()
    assert bench.planner.slots(StartSpec("base:1"), "m0") == 6
    assert bench.wants["m0"].fetch == ("base:1",)


def test_a_runtime_that_needs_a_further_version_refuses_a_start_without_it():
    bench = fleet(0)
    bench.add_machine("m0", level=2, runtime_versions={"serve": ("draft",)})
    (refusal,) = bench.start("base:1")
    assert (refusal.code, refusal.cause) == (Code.UNKNOWN_PARAM, "missing_version")
    assert "--with draft=VERSION" in refusal.message
    assert bench.start("base:1", **DRAFT)[0].machine == "m0"
