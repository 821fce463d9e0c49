"""A rule of `retain` goes on among 100 sites, of which five are away at every moment."""

from tests.support.simulation.running import run


def test_a_rule_purges_although_the_sites_are_never_all_there():
    counts, failures = run("--many-sites", "--seeds", 1)
    assert "failures" not in counts and counts["purged"], failures
