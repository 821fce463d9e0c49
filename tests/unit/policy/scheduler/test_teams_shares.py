"""No team can take all of a limit, or keep a lost replica from being replaced."""

import pytest

from tests.support.policy.attaching import AttachingFleet
from tests.support.policy.queueing import QueueFleet
from weightline.policy.scheduler import load
from weightline.policy.scheduler.attachments import places
from weightline.records import commands
from weightline.records.attachments import Target
from weightline.records.deployments import RollLimits
from weightline.records.reasons import Code
from weightline.records.starts import StartSpec, State


def test_a_team_takes_half_of_the_queue(monkeypatch):
    monkeypatch.setattr(load, "MAX_QUEUED_STARTS", 20)
    fleet = QueueFleet(1)
    fleet.submit(commands.SetTeam("a", 0))
    fleet.stuck.add("m0")
    for name in "a/one", "a/two":
        fleet.deploy(name, StartSpec("a:1", 0), 15)
    fleet.run(2)
    assert len(fleet.catalog.starts) == 10
    assert "the team a has its share" in fleet.catalog.deployments["a/two"].reason.message
    own = fleet.submit(commands.CreateStarts("k", StartSpec("b:1", 0, team="a"), 1))
    assert own.refusal.code is Code.OVERLOADED
    assert fleet.ask("b:1")[0].state is State.QUEUED


def test_a_teams_queue_is_no_longer_than_the_machines_can_take(monkeypatch):
    monkeypatch.setattr(load, "MAX_REPLICAS", 5)
    monkeypatch.setattr(load, "MAX_QUEUED_A_MACHINE", 4)
    fleet = QueueFleet(2)
    fleet.submit(commands.SetTeam("a", 0))
    fleet.stuck |= {"m0", "m1"}
    fleet.deploy("a/flood", StartSpec("a:1", 0), 20)
    fleet.run(2)
    assert len(fleet.catalog.starts) == 8
    fleet.stuck.clear()
    fleet.run(5)
    assert len(fleet.serving("a/flood")) == 20


def test_a_full_queue_holds_back_no_replacement(monkeypatch):
    monkeypatch.setattr(load, "MAX_QUEUED_STARTS", 20)
    fleet = QueueFleet(2)
    fleet.deploy("chat", StartSpec("a:1", machine="m0"), 1, drain_s=0)
    fleet.run(15)
    fleet.stuck.add("m1")
    fleet.ask("b:1", 20, gpus=0, machine="m1")
    fleet.stop(first := fleet.serving("chat")[0])
    fleet.run(5)
    assert [each.name != first.name for each in fleet.serving("chat")] == [True]


def test_a_team_takes_half_of_a_machines_orders(monkeypatch):
    monkeypatch.setattr(load, "MAX_MACHINE_START_BYTES", 10_000)
    fleet = QueueFleet(1)
    fleet.submit(commands.SetTeam("a", 0))
    flood = fleet.ask("a:1", 30, gpus=0, team="a")
    assert flood[-1].reason.cause == "too_many_starts"
    assert fleet.ask("a:1")[0].state is State.QUEUED
    fleet.stop(*flood[:3])
    assert fleet.ask("a:1", gpus=0, team="a")[0].state is State.QUEUED


@pytest.mark.parametrize("limit", ["MAX_SITE_ATTACHMENTS", "MAX_MACHINE_ATTACHMENTS"])
def test_a_team_takes_half_of_the_attachments(monkeypatch, limit):
    monkeypatch.setattr(places, limit, 8)
    fleet = AttachingFleet(1)
    fleet.submit(commands.SetTeam("a", 0))
    for name in "a/flood", "chat":
        fleet.submit(commands.SetDeployment(name, StartSpec("m:1", 0), 1, RollLimits()))
    fleet.run(2)
    refusals = [fleet.attach(f"adapter-{number}", "a:1", to=Target("a/flood")) for number in range(8)]
    assert [each and each.cause for each in refusals] == [None] * 4 + ["too_many_attachments"] * 4
    assert fleet.attach("modest", "a:1") is None
    fleet.run(5)
    assert fleet.routed("modest")
