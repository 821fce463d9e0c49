from tests.support.simulation.running import run


def test_every_controller_has_each_sites_summary_after_any_change_of_leader():
    counts, failures = run("--summaries", "--seeds", 4)
    assert "failures" not in counts, failures
