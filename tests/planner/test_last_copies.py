"""One holder of each version is told that its copy may be the last."""

import random

import msgspec

from tests.support.planning import Bench
from tests.support.scheduling import Fleet
from weightline.records.machines import Duty


def test_exactly_one_holder_is_told_and_it_is_one_that_stays():
    bench, rng, holders = Bench(6), random.Random(1), set()
    bench.publish("a:1")
    for _ in range(200):
        name = rng.choice(sorted(bench.state.machines))
        if rng.random() < 0.4:
            changes = {"duty": rng.choice([Duty.ACTIVE, Duty.DRAINING]), "dead": rng.random() < 0.2}
            bench.apply(msgspec.structs.replace(bench.state.machines[name], **changes))
        else:
            (bench.drop if name in holders else bench.hold)(name, "a:1")
            holders ^= {name}
        bench.step()
        machines = [bench.state.machines[each] for each in holders]
        staying = {each.name for each in machines if not each.dead and each.duty is Duty.ACTIVE}
        told = {name for name, wants in bench.wants.items() if wants.last}
        assert len(told) == bool(holders) and told <= (staying or holders)


def test_leaders_agree_whatever_order_they_learnt_of_the_copies_in():
    told = set()
    for seed in range(5):
        bench = Bench(6)
        bench.publish("a:1")
        for name in random.Random(seed).sample(sorted(bench.state.machines), 6):
            bench.hold(name, "a:1")
        bench.step()
        told |= {name for name, wants in bench.wants.items() if wants.last}
    assert len(told) == 1


def test_a_new_leader_tells_no_machine_anything_before_it_has_looked_at_its_copies(monkeypatch):
    fleet = Fleet(8)
    fleet.publish("a:1")
    fleet.start("a:1", 8)
    fleet.run(2)
    monkeypatch.setattr("weightline.policy.planner.advice.EFFORT_PER_CALL", 1)
    fleet.fail_over()
    for name in fleet.catalog.machines:
        fleet.scheduler.reconnected(name)
    first_told = {}
    for _ in range(20):
        first_told = fleet.scheduler.step(fleet.now).guidance | first_told
    assert sorted(guidance.wants.last for guidance in first_told.values()) == [()] * 7 + [("a:1",)]
