"""What a site offers must be what it then does, and labels limit warming."""

from random import Random

import pytest

from tests.support.policy.planning import GB, LINK, Bench
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, StartSpec


def test_tiers_follow_where_the_copies_are():
    bench = Bench(machines=4, memory=50 * GB, origin_bytes_per_s=LINK / 2)
    bench.publish("a:1", gpus=4)
    fetch_s = 10 * GB / LINK

    def tiers():
        return [
            (t.source, t.replicas, t.pinned_in_s) for t in bench.planner.outlook(StartSpec("a:1"), bench.now)
        ]

    assert tiers() == [("origin", 8, pytest.approx(2 * fetch_s, rel=0.01))]
    bench.hold("m0", "a:1")
    bench.hold("m1", "a:1")
    bench.resident("m0", "a:1")
    expected = [("memory", 2, 0), ("disk", 2, fetch_s / 2), ("peer", 4, fetch_s)]
    assert tiers() == [(source, count, pytest.approx(s, rel=0.01)) for source, count, s in expected]
    assert not bench.state.starts and not bench.step() and not bench.fetching("a:1")
    bench.start("a:1", 8)
    assert bench.planner.outlook(StartSpec("a:1"), bench.now).code is Code.NO_CAPACITY


def test_cold_versions_share_the_way_in():
    bench = Bench(machines=2, origin_bytes_per_s=LINK)
    bench.publish("a:1")
    bench.publish("b:1")
    bench.progress(bench.start("a:1")[0].machine, "a:1", 0.5)
    [tier] = bench.planner.outlook(StartSpec("b:1"), bench.now)
    assert tier.pinned_in_s == pytest.approx(15 * GB / LINK, rel=0.01)


@pytest.mark.parametrize("seed", range(30))
def test_a_site_takes_exactly_as_many_as_it_offers(seed):
    rng, bench = Random(seed), Bench()
    for index in range(8):
        labels = {"card": rng.choice("ab")}
        bench.add_machine(f"m{index}", gpus=rng.choice([2, 8]), disk=rng.choice([15, 40]) * GB, labels=labels)
    for name in "abc":
        bench.publish(f"{name}:1", rng.choice([10, 20]) * GB, gpus=rng.choice([1, 2, 3]))
        bench.start(f"{name}:1", rng.randrange(6))
    spec = StartSpec("a:1", rng.choice([1, 2, 4]), labels=rng.choice([{}, {"card": "a"}]))
    tiers = bench.planner.outlook(spec, bench.now)
    offered = 0 if isinstance(tiers, Reason) else sum(tier.replicas for tier in tiers)
    assert sum(isinstance(bench.place(spec), Start) for _ in range(70)) == offered


def test_only_labelled_machines_are_warmed_or_count():
    bench = Bench()
    for index in range(6):
        bench.add_machine(f"m{index}", labels={"card": "abc"[index // 2]})
    bench.publish("a:1", warm=0)
    bench.hold("m0", "a:1")
    bench.amend("a:1", warm=2, keep=2, warm_labels={"card": "b"}, keep_labels={"card": "b"})
    bench.step()
    assert bench.fetching("a:1") == {"m2", "m3"}
    bench.finish("a:1")
    assert {(machine, kept) for machine, _, kept in bench.planner.take_kept()} == {("m2", True), ("m3", True)}

    bench.amend("a:1", warm=3, warm_labels={"card": "c"}, warm_requested_at=bench.now + 1)
    bench.step(1)
    assert bench.fetching("a:1") == {"m4", "m5"} and not bench.planner.take_kept()
    assert "room on 2 of 2 machines with those labels" in bench.planner.notices(bench.now)[0]
    bench.amend("a:1", warm=2, warm_labels={"card": "a"}, warm_requested_at=bench.now + 1)
    bench.step(1)
    assert bench.fetching("a:1") == {"m1"}
