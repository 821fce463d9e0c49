"""Memory as a tier: what is loaded, what is given up, and where starts go because of it."""

from random import Random

from tests.support.policy.planning import GB, Bench
from weightline.records.reports import CopyWork, Phase, Report


def fleet(machines=2, memory=25 * GB, **popularity):
    """Every machine holds every version on its disk. A version's popularity is its number of past starts."""
    bench = Bench(machines, memory=memory)
    for model, starts in popularity.items():
        bench.publish(f"{model}:1")
        bench.make_popular(f"{model}:1", 1, replicas=starts)
        for name in bench.state.machines:
            bench.hold(name, f"{model}:1")
    return bench


def test_a_start_prefers_a_copy_in_memory_to_one_on_disk():
    bench = fleet(3, a=0)
    bench.resident("m2", "a:1")
    assert bench.start("a:1")[0].machine == "m2"


def test_a_busy_version_displaces_the_least_valuable_copy_and_an_idle_one_does_not():
    bench = fleet(1, idle=0, rare=1, steady=20, busy=40)
    bench.resident("m0", "steady:1", "rare:1")
    bench.step()
    assert (bench.wants["m0"].reread, bench.wants["m0"].unload) == (("busy:1",), ("rare:1", "steady:1"))
    bench.resident("m0", "steady:1", "busy:1")
    bench.step(2)
    assert bench.wants["m0"].reread == ()


def test_a_copy_is_replaced_when_a_start_takes_the_gpus_beside_it():
    bench = fleet(memory=15 * GB, other=6, busy=20)
    bench.resident("m0", "busy:1")
    bench.resident("m1", "other:1")
    bench.step()
    assert not bench.loading("busy:1")
    bench.start("busy:1")
    bench.step(2)
    assert bench.loading("busy:1") == {"m1"}


def test_a_start_leaves_the_gpus_beside_a_busy_versions_only_warm_copy():
    for precious, other in (("m0", "m1"), ("m1", "m0")):
        bench = fleet(new=0, busy=50)
        bench.resident(precious, "busy:1")
        assert bench.start("new:1")[0].machine == other


def test_loads_slow_down_on_a_machine_whose_kernel_keeps_taking_the_memory_back():
    bench, loads = fleet(1, a=100, b=100), 0
    for _ in range(2_000):
        bench.step(5)
        if asked := bench.wants["m0"].reread:
            loads += 1
            bench.resident("m0", *asked)
    assert 100 < loads < 800


def test_a_machine_with_the_runtimes_cache_is_preferred_even_if_it_must_fetch():
    bench = Bench(3)
    bench.publish("a:1")
    bench.hold("m0", "a:1")
    bench.planner.heard(Report("m1", 1, 1, 0, 0, caches=(("other", "a:1"),)), bench.now)
    bench.planner.heard(Report("m2", 1, 1, 0, 0, caches=(("serve", "a:1"),)), bench.now)
    assert [start.machine for start in bench.start("a:1", 2)] == ["m2", "m0"]


def test_a_report_of_reads_and_memory_changes_only_those_copies_and_as_a_whole_review_would(monkeypatch):
    bench, rng = fleet(1, **{f"v{number}": 0 for number in range(8)}), Random(1)
    bench.start("v0:1", gpus=1)
    index, names, reviews = bench.planner._index, [*bench.held("m0"), "unheld:1"], []
    host, review = index.fleet.by_name["m0"], index.review_warm
    monkeypatch.setattr(index, "review_warm", reviews.append)

    def warmth():
        index.fleet.count_slots()
        return dict(host.warm), [(each.warm, each.slots) for each in index.versions.values()]

    for number in range(200):
        reads = tuple(CopyWork(name, Phase.VERIFYING, 0, 1) for name in rng.sample(names, rng.randrange(3)))
        resident = tuple(rng.sample(names, rng.randrange(4)))
        report = Report("m0", 1, number, 0, 0, work=reads, resident=resident, read_bytes_per_s=GB)
        bench.planner.heard(report, bench.now)
        heard = warmth()
        review(host)
        assert heard == warmth()
    assert not reviews
