"""How much of the leader's time goes to fan-outs."""

from collections import Counter

from tests.support.scheduling import Fleet
from weightline.policy.fanout import Fanout
from weightline.policy.scheduler import guidance


def test_swarms_get_their_first_plan_at_once_and_then_take_turns_within_a_budget(monkeypatch):
    monkeypatch.setattr(guidance, "REPLAN_S_A_RECEIVER", 0.05)
    planned, plan = Counter(), Fanout.plan

    def counting(self, version, *arguments):
        planned[version.name] += 1
        return plan(self, version, *arguments)

    monkeypatch.setattr(Fanout, "plan", counting)
    fleet = Fleet(30)
    fleet.stuck = set(fleet.catalog.machines)
    fleet.publish("a:1", "b:1", "c:1")
    for version in ("a:1", "b:1", "c:1"):
        fleet.start(version, 10)
        assert planned[version] == 1
    planned.clear()
    fleet.run(9)
    # Ten receivers earn half a second of rest.
    assert all(6 <= planned[version] <= 7 for version in ("a:1", "b:1", "c:1")), planned
