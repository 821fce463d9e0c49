import pytest

from tests.support.simulation.running import run


@pytest.mark.parametrize("options", [(), ("--parts",)])
def test_faults_of_bases_and_deltas_cost_only_time(options):
    counts, failures = run("--rebuilds", *options, "--seeds", 20)
    assert "failures" not in counts, failures
    assert counts["rebuilt"] > 100 and counts["kills in mid-rebuild"] and counts["purges"]


def test_it_notices_a_base_that_is_not_spared():
    breakage = "from weightline.policy.agent.needs import Needs\nNeeds.spared = {}"
    assert "beside its base" in run("--rebuilds", "--seeds", 12, before=breakage)[1]
