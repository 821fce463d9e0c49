import pytest

from tests.support.simulation.running import run


@pytest.mark.parametrize(("options", "seeds"), [((), 40), (("--parts",), 20)])
def test_faults_of_bases_and_deltas_cost_only_time(options, seeds):
    counts, failures = run("--rebuilds", *options, "--seeds", seeds)
    assert "failures" not in counts, failures
    assert counts["rebuilt"] > 5 * seeds and counts["kills in mid-rebuild"] and counts["purges"]


def test_it_notices_a_base_that_is_not_spared():
    breakage = "from weightline.policy.agent.needs import Needs\nNeeds.spared = {}"
    assert "beside its base" in run("--rebuilds", "--seeds", 12, before=breakage)[1]
