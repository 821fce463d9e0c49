"""A record on which the scheduler fails is set aside and named, and the rest go on."""

import pytest

from tests.support.policy.attaching import AttachingFleet
from tests.support.policy.queueing import QueueFleet
from weightline.policy.planner import Planner
from weightline.policy.planner.steering import Steering
from weightline.policy.scheduler.attachments import Attachments
from weightline.policy.scheduler.attachments.spreading import Spreading
from weightline.policy.scheduler.deployments import Deployments
from weightline.policy.scheduler.guidance import Guide
from weightline.policy.scheduler.handover import Handover
from weightline.policy.scheduler.lifecycle import Lifecycle
from weightline.records.starts import StartSpec, State


@pytest.mark.parametrize(
    ("part", "method", "name"), [(Deployments, "_advance", "chat"), (Lifecycle, "reconcile", "m0")]
)
def test_it_ends_two_terms_and_is_tried_again_later(monkeypatch, part, method, name):
    fleet, real = QueueFleet(2), getattr(part, method)
    fleet.deploy("chat", StartSpec("a:1", machine="m0"), 1)
    monkeypatch.setattr(part, method, lambda self, record: 1 / (record.name != name) and real(self, record))
    for _ in range(2):
        with pytest.raises(ZeroDivisionError):
            fleet.run(1)
        fleet.fail_over(rebuilt=True)
    fleet.run(1)
    (start,) = fleet.ask("a:1")
    fleet.run(2)
    assert fleet.latest(start).is_serving and name in str(fleet.scheduler.notices(fleet.now))
    monkeypatch.undo()
    fleet.run(605)
    assert fleet.serving("chat") and fleet.catalog.deployments["chat"].reason is None
    assert not fleet.scheduler.notices(fleet.now)


def outlast(fleet: AttachingFleet, seconds: float) -> int:
    """Returns how many terms that took. No run of them may go on for ever."""
    for terms in range(1, 12):
        try:
            fleet.run(seconds)
        except ZeroDivisionError:
            fleet.fail_over(rebuilt=True)
        else:
            return terms
    pytest.fail("each leader fails in turn")


@pytest.mark.parametrize(
    ("part", "method", "named"),
    [
        (Spreading, "advance", "attachment deployment chat lora"),
        (Attachments, "sweep", "its work on the timers of attachments"),
        (Handover, "decide", "the custody of m:1"),
        (Guide, "_replan", "the fan-out of m:1"),
        (Guide, "_trees_for", "the guidance of m"),
        (Steering, "wants", "its work on guidance"),
    ],
)
def test_a_failure_in_attachments_custody_or_guidance_stops_no_start(monkeypatch, part, method, named):
    fleet = AttachingFleet(2)
    fleet.scale("m:1", 0)
    fleet.attach("lora", "a:1")
    fleet.stuck |= {"m0", "m1"}
    fleet.scale("m:1", 1)
    monkeypatch.setattr(part, method, lambda *_, **__: 1 / 0)
    fleet.fail_over()
    outlast(fleet, 2)
    fleet.stuck.clear()
    outlast(fleet, 6)
    assert fleet.running() and named in str(fleet.scheduler.notices(fleet.now))
    monkeypatch.undo()
    fleet.fail_over(rebuilt=True)
    decided = []
    monkeypatch.setattr(Handover, "decide", lambda *_, **__: decided.append(True))
    fleet.run(610)
    assert fleet.routed("lora") and not fleet.scheduler.notices(fleet.now)
    assert decided or part is not Handover


def test_a_failure_on_many_records_sets_their_part_of_the_work_aside(monkeypatch):
    fleet = AttachingFleet(1)
    fleet.scale("m:1", 1)
    for number in range(30):
        fleet.attach(f"lora-{number}", "a:1")
    monkeypatch.setattr(Spreading, "advance", lambda *_, **__: 1 / 0)
    outlast(fleet, 2)
    assert fleet.running() and "its work on attachments" in str(fleet.scheduler.notices(fleet.now))


def test_a_start_that_cannot_be_loaded_keeps_its_gpus_and_stops_no_other(monkeypatch):
    fleet, real = QueueFleet(2), Planner.start_changed
    (bad,) = fleet.ask("a:1", machine="m0")
    fleet.run(2)

    def start_changed(self, old, new, now):
        real(self, old, new, now / ((new or old).name != bad.name))

    monkeypatch.setattr(Planner, "start_changed", start_changed)
    fleet.fail_over()
    fleet.run(1)
    good, refused = fleet.ask("a:1", 2)
    fleet.run(700)
    assert fleet.latest(good).is_serving and fleet.latest(bad).is_serving and refused.state is State.REFUSED
    assert bad.name in str(fleet.scheduler.notices(fleet.now))
    fleet.stop(bad)
    with pytest.raises(RuntimeError, match="could not load has changed"):
        fleet.run(605)
    fleet.fail_over(rebuilt=True)
    fleet.run(1)
    assert fleet.ask("a:1")[0].machine == "m0" and not fleet.scheduler.notices(fleet.now)


@pytest.mark.parametrize("name", ["m0", "b:1", "chat"])
def test_no_kind_of_record_that_cannot_be_loaded_stops_the_scheduler(monkeypatch, name):
    fleet, real = QueueFleet(3), Planner.changed
    fleet.deploy("chat", StartSpec("b:1", machine="m0"), 1)
    fleet.run(2)
    monkeypatch.setattr(
        Planner,
        "changed",
        lambda self, old, new, now: real(self, old, new, now / ((new or old).name != name)),
    )
    fleet.fail_over()
    fleet.run(1)
    (start,), (other,) = fleet.ask("a:1"), fleet.ask("b:1")
    fleet.run(2)
    assert fleet.latest(start).is_serving and fleet.latest(other).is_serving == (name != "b:1")
    assert fleet.serving("chat") and name in str(fleet.scheduler.notices(fleet.now))
