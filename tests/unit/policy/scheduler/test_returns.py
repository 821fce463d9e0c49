"""A machine that comes back from the dead keeps its deployments' servers, and drains the others."""

import pytest

from tests.support.policy.attaching import CHAT, AttachingFleet
from tests.support.policy.deployments import change, chat
from tests.support.policy.scheduling import TICK_S, Fleet
from weightline.records import commands
from weightline.records.deployments import DeletedDeployments, DeploymentChanges
from weightline.records.reports import Holding, Phase
from weightline.records.starts import Start, StartSpec, State

DEAD_AFTER_S = 30


def cut_off(spare: int = 0, size: int = 1, replicas: int = 2) -> tuple[Fleet, list[Start]]:
    """The machines of all replicas fell silent one after another, and are dead."""
    fleet = Fleet(0, dead_after_s=DEAD_AFTER_S)
    fleet.upgrade_agents()
    for index in range(replicas * size + spare):
        fleet.join(f"m{index}")
    fleet.publish("a:1", "a:2")
    fleet.scale(StartSpec("a:1", machines=size), replicas, drain_s=10)
    fleet.run(5)
    before = list(fleet.catalog.starts_of_deployment["chat"].values())
    for name in (name for start in before for name in start.machines):
        fleet.silence(name)
        fleet.run(1)
    fleet.run(4 * DEAD_AFTER_S)
    assert all(fleet.latest(start).state is State.LOST for start in before)
    return fleet, before


def heal(fleet: Fleet, gap_s: float = 0.25) -> None:
    for name in sorted(fleet.silent):
        fleet.restore(name)
        fleet.run(gap_s)


def adopted(fleet: Fleet) -> dict[str | None, State]:
    replicas = fleet.catalog.starts_of_deployment["chat"].values()
    return {start.launched_as: start.state for start in replicas if start.launched_as}


def reprieved(fleet: Fleet) -> int:
    return sum(len(machine.reprieves) for machine in fleet.catalog.machines.values())


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("fails_over", [False, True])
def test_servers_that_nothing_has_replaced_go_on_under_new_ids(size, fails_over):
    fleet, before = cut_off(size=size)
    change(fleet, priority=3)
    if fails_over:
        fleet.fail_over()
    heal(fleet, gap_s=3)
    fleet.run(30)
    assert adopted(fleet) == {start.name: State.RUNNING for start in before}
    assert not any(machine.dead or machine.lost for machine in fleet.catalog.machines.values())


def test_a_server_is_adopted_as_often_as_it_is_lost():
    fleet, before = cut_off()
    heal(fleet)
    fleet.silence(*fleet.catalog.machines)
    fleet.run(2 * DEAD_AFTER_S)
    assert not adopted(fleet)
    heal(fleet)
    assert adopted(fleet) == {start.name: State.RUNNING for start in before}


@pytest.mark.parametrize("size", [1, 2])
def test_a_surplus_has_its_drain(size):
    fleet, before = cut_off(spare=2 * size, size=size)
    serving = fleet.running()
    heal(fleet)
    fleet.run(8)
    assert adopted(fleet) == {start.name: State.STOPPING for start in before}
    assert all(start.stop_at for start in fleet.catalog.starts.values() if start.launched_as)
    fleet.run(5)
    assert list(fleet.catalog.starts.values()) == serving


@pytest.mark.parametrize("size", [1, 2])
def test_a_server_from_before_a_restart_is_replaced_once_it_is_adopted(size):
    fleet, before = cut_off(size=size)
    changes = DeploymentChanges(max_unavailable=1)
    assert fleet.submit(commands.ChangeDeployment("chat", changes, restart=True)).refusal is None
    heal(fleet)
    assert adopted(fleet).keys() == {start.name for start in before}
    fleet.run(60)
    assert not adopted(fleet) and len(fleet.catalog.starts_of_deployment["chat"]) == 2


def test_a_release_that_was_changed_meanwhile_rolls_within_its_limits():
    fleet, _ = cut_off()
    change(fleet, version="a:2", max_unavailable=1)
    heal(fleet)
    counts = []
    fleet.run(60, lambda: counts.append(len(fleet.running())))
    assert min(counts) == 1 and len(fleet.running("a:2")) == 2


@pytest.mark.parametrize("is_set_anew", [False, True])
def test_the_servers_of_a_deleted_deployment_only_drain(is_set_anew):
    fleet, _ = cut_off()
    fleet.submit(commands.DeleteDeployment("chat"))
    if is_set_anew:
        fleet.scale("a:2", 2)
    heal(fleet)
    fleet.run(9)
    assert reprieved(fleet) == 2 and not fleet.catalog.starts
    fleet.run(4)
    assert not reprieved(fleet) and len(fleet.running("a:2")) == 2 * is_set_anew


def test_a_part_of_a_group_is_not_adopted():
    fleet, (group,) = cut_off(size=2, replicas=1)
    fleet.restore(group.machines[0])
    fleet.run(20)
    assert not fleet.catalog.machines[group.machines[0]].lost
    heal(fleet, gap_s=20)
    assert not adopted(fleet) and fleet.running()


@pytest.mark.parametrize("how", ["stopped", "declared dead while heard"])
def test_an_operators_stop_is_not_undone(how):
    fleet, _ = cut_off(replicas=1)
    heal(fleet)
    (start,) = fleet.running()
    if how == "stopped":
        fleet.silence("m0")
        fleet.submit(commands.StopStarts((start.name,)))
    fleet.submit(commands.DeclareDead(("m0",)))
    heal(fleet)
    fleet.run(8)
    assert reprieved(fleet) == 1 and not fleet.catalog.starts
    fleet.run(5)
    assert not adopted(fleet) and len(fleet.running()) == 1


@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize("is_another_silent", [False, True])
def test_a_group_drains_whole_if_a_member_that_is_heard_is_declared_dead(rank, is_another_silent):
    fleet, (lost,) = cut_off(size=3, replicas=1)
    heal(fleet)
    (group,) = fleet.catalog.starts_of_deployment["chat"].values()
    fleet.silence(*lost.machines[2 : 2 + is_another_silent])
    fleet.submit(commands.DeclareDead((lost.machines[rank],)))
    assert not fleet.latest(group).is_serving
    fleet.run(9.5)
    assert reprieved(fleet) == 1 and [bool(s.stop_at) for s in fleet.catalog.bookings(group)] == [True] * 2
    fleet.run(2.5)
    assert not reprieved(fleet) and fleet.latest(group).state is State.LOST


def test_a_member_whose_peers_were_stopped_gets_no_drain():
    fleet, (group,) = cut_off(size=2, replicas=1)
    heal(fleet)
    fleet.silence(group.machines[0])
    fleet.submit(commands.DeclareDead(group.machines[:1]))
    heal(fleet)
    fleet.run(0.5)
    assert not reprieved(fleet)


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize("is_back", [False, True])
def test_the_stop_of_a_lost_replica_reaches_its_server(size, is_back):
    fleet, (stopped, other) = cut_off(size=size)
    if is_back:
        heal(fleet)
    fleet.submit(commands.StopStarts(lost={stopped.server_id: stopped.machines}))
    fleet.fail_over()
    heal(fleet)
    fleet.run(30)
    assert adopted(fleet) == {other.name: State.RUNNING} and len(fleet.running()) == 2 * (size + (size > 1))


def test_a_release_that_a_finished_roll_has_replaced_is_never_offered_again():
    fleet, _ = cut_off(spare=2)
    change(fleet, version="a:2", max_unavailable=1)
    fleet.run(60)
    fleet.unhealthy = {start.name for start in fleet.running("a:2")}
    heal(fleet)
    assert not fleet.running("a:1") and reprieved(fleet) == 2


def test_a_release_that_has_halted_meanwhile_is_not_adopted():
    fleet, _ = cut_off(spare=3)
    change(fleet, version="a:2")
    while not fleet.running("a:2"):
        fleet.run(TICK_S)
    (bad,) = fleet.running("a:2")
    fleet.silence(bad.machine)
    fleet.submit(commands.DeclareDead((bad.machine,)))
    fleet.join("late")
    fleet.breaks = lambda start: start.spec.version == "a:2" and start.server_id != bad.name
    while not chat(fleet).halted:
        fleet.run(TICK_S)
    heal(fleet)
    assert bad.name not in adopted(fleet)


def attached_and_lost(size: int = 1) -> AttachingFleet:
    fleet = AttachingFleet(size)
    fleet.scale(StartSpec("m:1", machines=size), 1)
    fleet.run(2)
    fleet.attach("sql", "a:1")
    fleet.run(5)
    fleet.silence(*fleet.catalog.machines)
    fleet.submit(commands.DeclareDead(tuple(fleet.catalog.machines)))
    return fleet


@pytest.mark.parametrize("size", [1, 2])
def test_an_adopted_server_keeps_what_it_has_loaded(size):
    fleet = attached_and_lost(size)
    before, routed = {server: dict(loads) for server, loads in fleet.held.items()}, []
    heal(fleet)
    fleet.run(20, lambda: routed.append(len(fleet.routed("sql"))))
    assert set(routed) == {1} and fleet.held == before


@pytest.mark.parametrize("generation", [1, 2])
def test_a_detach_is_not_undone_even_if_the_attach_was_before_a_restore(generation):
    fleet = attached_and_lost()
    fleet.generation = generation
    fleet.submit(commands.Detach(CHAT, "sql"))
    heal(fleet)
    fleet.run(20)
    assert adopted(fleet) and not fleet.catalog.attachments and not any(map(fleet.loaded, fleet.held))


@pytest.mark.parametrize("size", [1, 2])
@pytest.mark.parametrize(("version", "team", "left"), [("a:1", "", 0), ("a:2", "", 2), ("a:1", "ads", 2)])
def test_a_stop_by_version_reaches_its_lost_servers_and_no_others(size, version, team, left):
    fleet, _ = cut_off(size=size)
    fleet.submit(commands.StopStarts(version=version, team=team))
    fleet.fail_over()
    heal(fleet)
    assert len(adopted(fleet)) == left


def test_a_stop_by_version_reaches_a_server_that_a_restored_catalog_hears_of_later():
    fleet = Fleet(1, gpus=2)
    fleet.publish("a:1", "a:2")
    fleet.catalog.apply(DeletedDeployments(restored=True))
    fleet.fail_over()
    fleet.submit(commands.StopStarts(version="a:1"))
    found = (Holding(f"s-{n}", 1, StartSpec(f"a:{n}", 1), (n - 1,), Phase.READY) for n in (1, 2))
    fleet.submit(commands.AdoptServers("m0", tuple(found)))
    assert [start.state for start in fleet.catalog.starts.values()] == [State.STOPPING, State.RUNNING]
