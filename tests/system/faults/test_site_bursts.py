from tests.support.faults.site_bursts import run


def test_the_other_sites_run_while_a_feeder_a_gateway_or_the_planner_is_away():
    assert run(1, ("cut:feeder", "kill:gateway", "pause:planner")) == []
