"""A flood and cold bursts on hundreds of light agents, during which the leader is killed."""

from bench.control_plane.fleet import light_fleet
from bench.control_plane.storms import overload_kill


def test_nothing_is_lost_or_booked_twice_and_metrics_are_never_refused():
    with light_fleet(machines=400, versions=500, controllers=3, seed=1, keep_logs=None) as fleet:
        figures = overload_kill(fleet)
        fleet.wait_until_ready()
        fleet.stop_everything()
    assert figures["starts"] > 0
    assert [figures[name] for name in ("missing", "booked_twice", "refused_scrapes", "most_dead")] == [0] * 4
