from random import Random

import pytest

from tests.support.planning import GB, Bench
from weightline.policy.planner.budget import Budget


@pytest.mark.parametrize("seed", range(3))
def test_the_budget_earns_about_what_the_baseline_fetches(monkeypatch, seed):
    earned = []
    monkeypatch.setattr(Budget, "missed", lambda budget, size: earned.append(size))
    bench, rng = Bench(40, disk=10_000 * GB, policy="kubernetes"), Random(seed)
    versions = [f"model-{index}:1" for index in range(60)]
    for version in versions:
        bench.publish(version, 100 * GB)
    live = []
    for _ in range(1500):
        (start,) = bench.start(rng.choice(versions))
        bench.hold(start.machine, start.spec.version)
        live.append(start)
        if len(live) > 30:
            bench.stop(live.pop(rng.randrange(len(live))))
    assert len(earned) == pytest.approx(sum(map(len, bench.state.holders.values())), rel=0.1)
