"""A step's work is bounded, however many deployments or groups there are, and all get their turn."""

from collections import Counter

import pytest

from tests.support.policy.attaching import AttachingFleet
from tests.support.policy.deployments import run_until
from tests.support.policy.queueing import QueueFleet
from weightline.policy.scheduler.attachments import controller
from weightline.policy.scheduler.attachments.bindings import Bindings
from weightline.policy.scheduler.deployments.rollout import Rollout
from weightline.policy.scheduler.deployments.room import Room
from weightline.records.starts import StartSpec


def calls_by_step(fleet: QueueFleet, monkeypatch: pytest.MonkeyPatch, kind: type, name: str) -> Counter[int]:
    calls, method = Counter[int](), getattr(kind, name)

    def counted(*arguments):
        calls[fleet.revision] += 1
        return method(*arguments)

    monkeypatch.setattr(kind, name, counted)
    return calls


def test_a_publish_concerns_only_its_deployments_and_a_new_leader_takes_them_in_turns(monkeypatch):
    fleet = QueueFleet(1)
    for number in range(2_000):
        fleet.deploy(f"d{number}", StartSpec("a:1"), int(number == 1_999))
    fleet.run(5)
    passes = calls_by_step(fleet, monkeypatch, Rollout, "advance")
    fleet.publish("other:1")
    assert passes.total() < 10
    fleet.fail_over()
    fleet.run(10)
    assert passes.total() >= 2_000 and max(passes.values()) <= 1_000


def test_the_last_of_many_waiting_deployments_gets_room_that_only_it_can_use(monkeypatch):
    fleet = QueueFleet(1, gpus=2)
    first, _ = fleet.ask("a:1", 2)
    for number in range(1_200):
        fleet.deploy(f"d{number}", StartSpec("a:1", 2), 1)
    fleet.deploy("last", StartSpec("a:1", 1, priority=-1, preemptible=True), 1)
    passes = calls_by_step(fleet, monkeypatch, Rollout, "advance")
    fleet.stop(first)
    run_until(fleet, lambda: fleet.serving("last"), 5)
    assert max(passes.values()) <= 1_000


def test_a_roll_of_many_groups_takes_work_in_proportion_to_their_number(monkeypatch):
    fleet = QueueFleet(400)
    fleet.deploy("big", StartSpec("a:1", machines=2), 200)
    fleet.run(5)
    looks = calls_by_step(fleet, monkeypatch, Room, "slots")
    fleet.deploy("big", StartSpec("b:1", machines=2), 200, max_unavailable=200)
    run_until(fleet, lambda: [each.spec.version for each in fleet.serving("big")] == ["b:1"] * 200, 30)
    assert max(looks.values()) < 20 * 400


def test_a_new_leader_hears_of_the_attachments_in_turns(monkeypatch):
    monkeypatch.setattr(controller, "LOADS_PER_STEP", 10, raising=False)
    fleet = AttachingFleet(10)
    fleet.scale("m:1", 10)
    for number in range(5):
        fleet.attach(f"lora-{number}", "a:1")
    fleet.run(10)
    looks = calls_by_step(fleet, monkeypatch, Bindings, "_follow")
    fleet.fail_over()
    fleet.run(3)
    assert looks.total() == 50 and max(looks.values()) == 10
