"""A name that is served stays so through a refused change, and what cannot be served is refused or fails."""

import pytest

from tests.support.policy.attaching import CHAT, AttachingFleet
from tests.support.policy.deployments import change
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.limits import MAX_SERVER_ATTACHMENTS
from weightline.records.loads import Step


def serving_sql(replicas: int, having: int | None = None) -> AttachingFleet:
    fleet = AttachingFleet(replicas + 2)
    fleet.scale("m:1", replicas, drain_s=1)
    fleet.run(5)
    fleet.attach("sql", "a:1", having)
    fleet.run(3)
    fleet.refuses = lambda _, wanted: wanted.version == "a:2"
    return fleet


@pytest.mark.parametrize(("replicas", "trying"), [(2, 1), (4, 1), (6, 2)])
def test_a_refused_try_on_a_few_replicas_costs_only_one_the_old_version(replicas, trying):
    fleet = serving_sql(replicas)
    fleet.attach("sql", "a:2", trying)
    fleet.run(120)
    assert list(fleet.routed("sql").values()) == ["a:1"] * (replicas - 1)
    assert fleet.view("sql").state == "failed"
    fleet.refuses, counts = lambda *_: False, []
    fleet.attach("sql", "a:2", trying)
    fleet.run(20, lambda: counts.append(len(fleet.routed("sql"))))
    assert list(fleet.routed("sql").values()) == ["a:2"] * trying
    assert min(counts) > 0 or replicas == 2, "only a name that is on one replica is briefly unserved"


@pytest.mark.parametrize("having", [None, 2])
def test_a_lower_count_keeps_the_replica_that_still_has_the_old_version(having):
    fleet = serving_sql(2, having)
    fleet.attach("sql", "a:2", having)
    fleet.run(4)
    change(fleet, replicas=1)
    fleet.run(200)
    assert list(fleet.routed("sql").values()) == ["a:1"] and len(fleet.running()) == 1
    assert fleet.view("sql").state == "failed"


def test_a_roll_waits_for_a_new_replica_to_try_again():
    fleet, counts = serving_sql(1), []
    fleet.refuses = lambda *_: True
    change(fleet, version="m:2")
    fleet.run(20, lambda: counts.append(len(fleet.routed("sql"))))
    fleet.refuses = lambda *_: False
    fleet.run(40, lambda: counts.append(len(fleet.routed("sql"))))
    assert min(counts) == 1 and [start.spec.version for start in fleet.running()] == ["m:2"]


def test_a_roll_to_a_runtime_that_takes_no_adapter_is_refused_until_that_is_detached():
    fleet, roll = serving_sql(1), commands.ChangeDeployment("chat", DeploymentChanges(runtime="plain"))
    refusal = fleet.submit(roll).refusal
    assert refusal and refusal.cause == "cannot_attach"
    fleet.submit(commands.Detach(CHAT, "sql"))
    assert fleet.submit(roll).refusal is None


def test_a_deployment_without_replicas_takes_no_more_than_a_server_could():
    fleet = AttachingFleet(1)
    fleet.scale("m:1", 0)
    refusals = [fleet.attach(f"n{index}", "a:1") for index in range(MAX_SERVER_ATTACHMENTS + 1)]
    assert [each.cause for each in refusals if each] == ["too_many_attachments"]
    assert fleet.attach("n0", "a:2") is None
    fleet.submit(commands.Detach(CHAT, "n0"))
    assert fleet.attach("other", "a:1") is None


def test_an_attachment_fails_while_its_deployment_can_have_no_replica():
    fleet = AttachingFleet(1)
    fleet.scale("m:1", 0)
    fleet.attach("sql", "a:1")
    change(fleet, replicas=1, labels={"gpu": "none"})
    fleet.run(5)
    assert (fleet.view("sql").state, fleet.view("sql").reason.cause) == ("failed", "unplaceable")
    change(fleet, labels={"gpu": None})
    fleet.run(10)
    assert fleet.view("sql").state == "attached"


def test_repeats_of_a_refused_change_cost_no_further_replica_the_old_version():
    fleet = serving_sql(3)
    for _ in range(3):
        fleet.attach("sql", "a:2", 1)
        fleet.run(4)
        assert list(fleet.routed("sql").values()) == ["a:1"] * 2


def test_the_replica_that_tries_a_new_version_drains_the_old_one_first():
    fleet = serving_sql(3)
    fleet.scale("m:1", 3, drain_s=8)
    fleet.attach("sql", "a:2", 1)
    fleet.run(7.5)
    assert len(fleet.routed("sql")) == 2
    assert [fleet.loaded(each.name) for each in fleet.running()] == [{"sql": "a:1"}] * 3


@pytest.mark.parametrize("trying", [1, None])
@pytest.mark.parametrize("load_s", [0, 40])
def test_a_version_that_ends_servers_is_tried_again_only_on_their_replacements(trying, load_s):
    fleet = serving_sql(3)
    fleet.loads = lambda start: fleet.age_s(start) < load_s
    fleet.breaks = lambda start: any(
        (load.version, load.step) == ("a:2", Step.LOADING) for load in fleet.held.get(start.name, {}).values()
    )
    fleet.attach("sql", "a:2", trying)
    fleet.run(120)
    assert len(fleet.ended) > 1 and list(fleet.routed("sql").values()) == ["a:1"] * 2


def test_a_replica_whose_stop_is_called_off_during_a_handover_takes_adapters_again():
    fleet = AttachingFleet(2)
    fleet.scale("m:1", 2)
    fleet.run(5)
    oldest, newest = fleet.running()
    fleet.hold(newest.machine, "a:1")
    fleet.attach("sql", "a:1", 1)
    fleet.run(3)
    fleet.delays = lambda start, _: start.name == oldest.name
    for count in (1, 2):
        change(fleet, replicas=count)
        fleet.run(1)
    fleet.delays = lambda *_: False
    fleet.run(10)
    (holder,) = fleet.routed("sql")
    fleet.silence(fleet.catalog.starts[holder].machine)
    fleet.run(10)
    assert fleet.routed("sql").keys() == {oldest.name, newest.name} - {holder}


def test_a_first_try_does_not_wait_for_a_replica_that_is_starting():
    fleet = serving_sql(1, 1)
    fleet.refuses, fleet.loads = lambda *_: False, lambda _: True
    change(fleet, replicas=2)
    fleet.run(2)
    fleet.attach("sql", "a:2", 1)
    fleet.run(5)
    assert list(fleet.routed("sql").values()) == ["a:2"]


def test_a_deployment_at_zero_takes_attachments_that_a_later_count_can_spread():
    fleet = AttachingFleet(1)
    fleet.scale("m:1", 0)
    names = [f"n{index}" for index in range(MAX_SERVER_ATTACHMENTS + 1)]
    assert not any(fleet.attach(name, "a:1", replicas=1) for name in names)
