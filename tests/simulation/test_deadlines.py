"""The seeded simulation of deadlines, and that it notices what it should."""

from tests.support.simulation.running import run


def test_machines_are_empty_by_their_deadlines_whatever_fails():
    counts, failures = run("--deadlines", "--seeds", 36)
    assert "failures" not in counts, failures
    assert min(counts["deadlines met on time"], counts["servers under notice"]) > 45


def test_the_simulation_of_deadlines_notices_a_server_that_is_not_killed():
    before = "from weightline.policy.agent import deadlines; deadlines.KILL_S = -1e9"
    assert "has servers past its deadline" in run("--deadlines", "--seeds", 12, before=before)[1]
