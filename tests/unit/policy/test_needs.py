"""A version is needed by more than its live starts."""

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet, manifest
from weightline.policy.needs import refuse_new_purge
from weightline.policy.retention import GATE_IS_SILENT, GATE_S, tags_in
from weightline.records import commands
from weightline.records.anywhere import RemoteStart
from weightline.records.pods import PodAccess, PodNeeds
from weightline.records.reasons import WeightlineError
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Claimant


def need(fleet: Fleet, version: str = "m:1") -> str:
    return tags_in(fleet.scheduler.state, [version], fleet.now)[0].need


def against_purge(fleet: Fleet, version: str = "m:1") -> str:
    try:
        refuse_new_purge(fleet.scheduler.state, version)
    except WeightlineError as error:
        return str(error)
    return ""


@pytest.mark.parametrize("is_given_up", [True, False])
def test_a_lost_server_needs_its_version_until_its_machine_answers_or_is_given_up(is_given_up):
    fleet = Fleet(3, dead_after_s=5)
    fleet.publish("m:1")
    (start,) = fleet.start("m:1")
    fleet.run(2)
    fleet.silence(start.machine)
    fleet.run(30)
    fleet.fail_over()
    assert fleet.latest(start).state is State.LOST and start.machine in need(fleet)
    assert not fleet.submit(commands.RetireVersion("m:1")).refusal
    assert start.machine in against_purge(fleet)
    if is_given_up:
        fleet.submit(commands.DeclareDead((start.machine,)))
    else:
        fleet.reboot(start.machine)
        fleet.run(30)
    assert not need(fleet) and not against_purge(fleet)


def test_a_machine_that_is_unheard_since_a_restore_may_need_any_version_from_before_it():
    fleet = Fleet(3, dead_after_s=5)
    fleet.publish("m:0", "m:1")
    (start,) = fleet.start("m:0")
    fleet.run(2)
    fleet.silence(start.machine)
    fleet.generation += 1
    fleet.scheduler.state.apply(replace(fleet.catalog.inventories[start.machine], sequence=0, partial=True))
    fleet.scheduler._inventories.clear()
    fleet.run(30)
    fleet.submit(commands.SaveVersion(manifest("m:2"), 1, claimant=Claimant("c", at=fleet.now + 120)))
    assert start.machine in need(fleet) and start.machine in need(fleet, "m:2")
    fleet.submit(commands.SaveVersion(manifest("m:3"), 1, claimant=Claimant("c", at=1.0), is_new=True))
    assert not need(fleet, "m:3")
    fleet.scale("m:0", 0)
    fleet.scheduler.state.apply(replace(fleet.catalog.deployments["chat"], restored=True, stale=True))
    assert start.machine in fleet.submit(commands.RetireVersion("m:1")).refusal.message
    fleet.submit(commands.RetireVersion("m:1", force=True))
    assert start.machine in against_purge(fleet)
    fleet.submit(commands.DeclareDead((start.machine,)))
    assert not need(fleet)


def test_a_restored_deployment_needs_what_its_replicas_run():
    fleet = Fleet(1)
    fleet.publish("m:0", "m:1")
    fleet.scale("m:1", 1)
    fleet.run(5)
    known = fleet.catalog.deployments["chat"]
    old = replace(known.spec, version="m:0")
    fleet.scheduler.state.apply(replace(known, spec=old, last_good=old, restored=True, stale=True))
    assert "chat" in fleet.submit(commands.RetireVersion("m:1")).refusal.message


def test_a_pod_with_no_start_needs_its_version_even_if_the_site_has_not_imported_that():
    fleet = Fleet(1)
    fleet.submit(commands.DescribeNodes({}, needs=PodNeeds(("m:1",), lately=("m:2",))))
    assert "Pod" in need(fleet) and "Pod" in need(fleet, "m:2")
    assert "Pod" in against_purge(fleet)
    assert not against_purge(fleet, "m:2")


def test_a_silent_gate_controller_holds_back_only_what_pods_may_mount():
    fleet = Fleet(1)
    fleet.submit(commands.AllowVersions(PodAccess({"team": ("m:*",)})))
    fleet.submit(commands.DescribeNodes({}, question="q"))
    fleet.run(GATE_S + 1)
    assert (need(fleet), need(fleet, "other:1")) == (GATE_IS_SILENT, "")
    fleet.submit(commands.DescribeNodes({}, needs=PodNeeds(answered="q")))
    assert not need(fleet)


def test_a_start_that_another_site_has_yet_to_take_needs_its_version():
    fleet, start = Fleet(1), Start("s", StartSpec("m:1"), State.QUEUED, 0.0, site="b")
    fleet.scheduler.state.apply(RemoteStart("s", start, split="x"))
    assert need(fleet) == "a start has it"
