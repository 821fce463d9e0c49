"""What keeps starts from going where they cannot run or be told of."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.support.policy.attaching import AttachingFleet
from tests.support.policy.scheduling import Fleet
from weightline.net.channel import MAX_MESSAGE_BYTES
from weightline.policy.orders import orders_for
from weightline.policy.scheduler import load
from weightline.policy.scheduler.attachments import places
from weightline.records import commands
from weightline.records.limits import MAX_MACHINE_ATTACHMENTS, MAX_MACHINE_START_BYTES
from weightline.records.loads import Load, Step
from weightline.records.names import MAX_VERSION_LENGTH
from weightline.records.reasons import Code, Reason
from weightline.records.starts import StartSpec, State


def test_a_machine_takes_no_more_starts_than_its_orders_can_carry(monkeypatch):
    monkeypatch.setattr(load, "MAX_MACHINE_START_BYTES", 100_000)
    fleet = Fleet(0)
    fleet.spec = replace(fleet.spec, runtimes={"checksum": ("prompt",)})
    fleet.join("m0")
    fleet.publish("a:1")
    spec = StartSpec("a:1", 0, params={"prompt": "x" * 2_000})
    starts = fleet.submit(commands.CreateStarts("k", spec, 100)).starts
    assert starts[0].state is State.QUEUED and starts[-1].reason.cause == "too_many_starts"
    assert len(msgpack.encode(orders_for(fleet.catalog, fleet.catalog.machines["m0"], 1, 1))) < 105_000
    fleet.submit(commands.StopStarts((starts[0].name,)))
    assert fleet.submit(commands.CreateStarts("l", spec, 1)).starts[0].state is State.QUEUED


def test_deployments_keep_to_the_limit_on_queued_starts(monkeypatch):
    monkeypatch.setattr(load, "MAX_QUEUED_STARTS", 6)
    fleet = Fleet(1, gpus=8)
    fleet.publish("a:1")
    fleet.stuck.add("m0")
    fleet.scale("a:1", 8)
    fleet.run(3)
    assert len(fleet.catalog.starts) == 3
    assert fleet.catalog.deployments["chat"].reason.code is Code.OVERLOADED
    assert fleet.submit(commands.CreateStarts("k", StartSpec("a:1", 0), 3)).refusal is None
    fleet.stuck.clear()
    fleet.run(10)
    assert len(fleet.running()) == 11


@pytest.mark.parametrize("change", [{"labels": {"pool": "b"}}, {"gpus": 2}])
def test_a_queued_start_is_not_placed_on_a_machine_that_no_longer_suits_it(change):
    fleet = Fleet(0, gpus=4)
    fleet.spec = replace(fleet.spec, labels={"pool": "a"})
    fleet.join("m0")
    fleet.publish("a:1")
    (start,) = fleet.submit(commands.CreateStarts("k", StartSpec("a:1", 4, labels={"pool": "a"}), 1)).starts
    fleet.submit(commands.RegisterAgent("m0", "key-m0", "first", 0, 0, replace(fleet.spec, **change)))
    fleet.run(3)
    latest = fleet.latest(start)
    assert (latest.state, latest.machine, latest.reason.code) == (State.QUEUED, None, Code.NO_CAPACITY)


def test_dead_machines_have_no_copies():
    fleet = Fleet(2)
    fleet.publish("a:1")
    fleet.start("a:1", 2)
    fleet.run(2)
    assert fleet.catalog.count_copies("a:1") == 2
    fleet.silence("m0")
    fleet.submit(commands.DeclareDead(("m0",)))
    assert (fleet.catalog.count_copies("a:1"), fleet.catalog.live_holders("a:1")) == (1, ["m1"])


def test_a_known_clone_stays_out_while_an_idle_original_restarts():
    fleet = Fleet(0)
    fleet.spec = replace(fleet.spec, host_id="original")
    fleet.join("m0")
    spec = replace(fleet.spec, host_id="clone", peer_address="127.0.0.2:1")
    clone = commands.RegisterAgent("m0", "key-m0", "clone", 0, 0, spec)
    assert fleet.submit(clone).refusal.cause == "key_shared"
    fleet.silence("m0")
    assert fleet.submit(clone).refusal.cause == "key_shared"
    fleet.submit(commands.DeclareDead(("m0",)))
    assert fleet.submit(clone).refusal is None


def test_a_machine_takes_no_more_attachments_than_its_orders_can_carry(monkeypatch):
    monkeypatch.setattr(places, "MAX_MACHINE_ATTACHMENTS", 10)
    fleet = AttachingFleet(1)
    fleet.scale(StartSpec("m:1", 0), 4)
    fleet.run(2)
    refusals = [fleet.attach(f"adapter-{number}", "a:1") for number in range(4)]
    fleet.scale(StartSpec("m:1", 0), 8)
    fleet.run(10)
    assert [each and each.cause for each in refusals] == [None, None, None, "too_many_attachments"]
    assert len(fleet.catalog.bound_on["m0"]) == 10


def test_the_limits_of_a_machine_together_fit_one_message():
    longest = "x" * MAX_VERSION_LENGTH
    load = Load(longest, f"{longest}~63", 2**63, Step.UNLOADING, Reason(Code.STALLED, "x" * 1_000))
    attachments = MAX_MACHINE_ATTACHMENTS * len(msgpack.encode(load))
    assert MAX_MACHINE_START_BYTES + attachments < MAX_MESSAGE_BYTES
