import pytest

from tests.support.simulation.running import run

SEEDS = 16
BREAKAGES = {
    "a replica was not restarted": "from weightline.policy.agent import restarts; restarts.MOST_RESTARTS = 0",
    "fewer replicas serve": (
        "from weightline.policy.scheduler.returns import Returns; Returns._is_of_use = lambda *_: False"
    ),
}


def test_no_invariant_breaks_and_deployments_keep_serving():
    counts, failures = run("--storms", "--seeds", SEEDS)
    assert "failures" not in counts, failures
    assert min(counts["adopted"], counts["restarted"]) > SEEDS and counts["power cuts"] > SEEDS / 4


@pytest.mark.parametrize("invariant", BREAKAGES)
def test_the_simulation_notices(invariant):
    assert invariant in run("--storms", "--seeds", 4, before=BREAKAGES[invariant])[1]
