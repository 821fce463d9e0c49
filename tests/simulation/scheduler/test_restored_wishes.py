"""After a restore, no guess stops or replaces a server, and a write confirms only what it names."""

import pytest
from msgspec.structs import replace

from tests.support.simulation.restores import Restores
from weightline.controller.recovery import _settings_in
from weightline.etcd.restored_deployments import late_recalls
from weightline.policy.agent.wishes import Wishes
from weightline.records import commands
from weightline.records.deployments import ABSENT, DeploymentChanges
from weightline.records.starts import StartSpec

either_agents = pytest.mark.parametrize("old_agents", [False, True])
either_facts = pytest.mark.parametrize("with_facts", [True, False])


def serving(replicas: int = 4, **how: object) -> Restores:
    fleet = Restores(**how)
    fleet.change(version="a:1", replicas=replicas, drain_s=0, max_surge=4)
    return fleet


@either_agents
@either_facts
@pytest.mark.parametrize("after_s", [0, 5])
def test_a_count_does_not_bring_the_backups_release_back(old_agents, with_facts, after_s):
    fleet = serving(2, old_agents=old_agents)
    backup = fleet.back_up()
    fleet.change(version="a:2", replicas=3)
    before = fleet.servers()
    fleet.restore(backup, with_facts)
    fleet.run(after_s)
    fleet.change(replicas=3)
    assert fleet.servers() == before
    fleet.change(replicas=5)
    assert fleet.versions() == ["a:2"] * (3 if old_agents else 5)
    fleet.change(replicas=1)
    assert fleet.versions() == ["a:2"]


@either_agents
def test_a_version_does_not_bring_the_backups_count_back(old_agents):
    fleet = serving(1, old_agents=old_agents)
    backup = fleet.back_up()
    fleet.change(replicas=4)
    fleet.restore(backup)
    fleet.change(version="a:2")
    assert fleet.versions() == ["a:2"] * 4


def test_a_count_does_not_bring_a_deleted_deployment_back():
    fleet = serving()
    backup = fleet.back_up()
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.run(5)
    fleet.restore(backup)
    fleet.change(replicas=3)
    assert not fleet.servers() and fleet.ask(params={"size": "1"}).cause == "release_unknown"
    fleet.change(version="a:2")
    before = fleet.servers()
    fleet.restore(backup)
    fleet.run(20)
    assert len(before) == 3 and fleet.servers() == before


@either_agents
@either_facts
@pytest.mark.parametrize("after_s", [0, 5])
def test_setting_the_version_again_undoes_no_promotion(old_agents, with_facts, after_s):
    fleet = serving(old_agents=old_agents)
    fleet.change(version="a:2", canary=1)
    backup = fleet.back_up()
    fleet.change(canary=None)
    before = fleet.servers()
    fleet.restore(backup, with_facts)
    fleet.run(after_s)
    fleet.change(version="a:2", replicas=4)
    assert fleet.servers() == before and fleet.chat.canary is None and not fleet.chat.restored


@either_agents
@pytest.mark.parametrize(("is_in_backup", "after_s"), [(True, 0), (True, 5), (False, 5)])
@pytest.mark.parametrize("seed", range(3))
def test_a_canary_that_is_set_again_runs_beside_todays_release(old_agents, is_in_backup, after_s, seed):
    fleet = Restores(seed=seed, old_agents=old_agents)
    backups = [fleet.back_up()]
    fleet.change(version="a:1", replicas=4, drain_s=0, max_surge=4)
    backups.append(fleet.back_up())
    fleet.change(version="a:2")
    fleet.change(version="a:3", canary=1)
    before = fleet.servers()
    fleet.restore(backups[is_in_backup])
    fleet.run(after_s)
    fleet.change(version="a:3", canary=1, replicas=4)
    assert fleet.servers() == before
    fleet.change(replicas=5)
    assert fleet.versions() == ["a:2"] * 4 + ["a:3"]


@either_agents
@pytest.mark.parametrize("lost", ["a:1", "a:2", "all"])
def test_a_restored_canary_keeps_its_share_through_losses(old_agents, lost):
    fleet = serving(old_agents=old_agents)
    fleet.change(version="a:2", canary=1)
    fleet.restore(fleet.back_up())
    for name in fleet.agents if lost == "all" else ():
        fleet.restart(name, loses_power=True)
    fleet.run(5)
    if lost != "all":
        fleet.crash(lost)
    fleet.run(30)
    assert fleet.versions() == ["a:1"] * 3 + ["a:2"] and fleet.chat.reason is None


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_the_wish_outlasts_agents_and_restores_and_yields_only_to_the_fields_named_since(is_in_backup):
    fleet = Restores()
    backups = [fleet.back_up()]
    fleet.change(version="a:1", replicas=2, drain_s=0)
    backups.append(fleet.back_up())
    fleet.change(version="a:2", params={"size": "1", "mode": "x"}, max_surge=2)
    fleet.change(drain_s=1)
    for _ in range(2):
        for name in fleet.agents:
            fleet.restart(name)
        fleet.restore(backups[is_in_backup])
        fleet.run(5)
    assert (fleet.chat.spec.version, fleet.chat.previous_release.version) == ("a:2", "a:1")
    fleet.restore(backups[is_in_backup])
    fleet.change(version="a:3", replicas=3, params={"size": "2"})
    assert (fleet.chat.spec.params, fleet.chat.limits.drain_s) == ({"mode": "x", "size": "2"}, 1)
    assert fleet.versions() == ["a:3"] * 3


def test_a_rollback_does_not_go_by_the_backup():
    fleet = serving()
    fleet.change(version="a:2")
    backup = fleet.back_up()
    fleet.change(version="a:3")
    fleet.restore(backup, with_facts=False)
    rollback = commands.ChangeDeployment("chat", DeploymentChanges(), move="rollback")
    assert fleet.submit(rollback).cause == "release_unknown"
    fleet.run(5)
    assert fleet.submit(rollback) is None
    fleet.run(30)
    assert fleet.versions() == ["a:2"] * 4


@either_facts
def test_a_late_machines_earlier_wish_replaces_no_later_one(with_facts):
    fleet = Restores()
    backup = fleet.back_up()
    fleet.change(version="a:1", replicas=3, drain_s=0, max_surge=4)
    fleet.cut = {"m0"}
    fleet.change(version="a:2")
    fleet.restore(backup, with_facts)
    fleet.run(20)
    fleet.change(replicas=3)
    fleet.cut = set()
    fleet.run(20)
    assert fleet.versions() == ["a:2"] * 3


@pytest.mark.parametrize("is_deletion_lost", [False, True])
def test_a_deleted_deployments_server_is_not_adopted_by_its_namesake(is_deletion_lost):
    fleet = Restores(2)
    backup = fleet.back_up()
    fleet.change(version="a:1", replicas=2, gpus=4, drain_s=0)
    fleet.cut = {"m1"}
    if not is_deletion_lost:
        fleet.restore(backup)
        fleet.run(3)
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.change(version="a:2", replicas=2, gpus=4)
    if is_deletion_lost:
        fleet.restore(backup)
        fleet.change(version="a:2", replicas=2)
    fleet.cut = set()
    fleet.run(1)
    assert {each.spec.version for each in fleet.catalog.starts_of_deployment["chat"].values()} == {"a:2"}
    fleet.run(20)
    assert fleet.versions() == ["a:2"] * 2


def test_no_deployment_is_called_unknown_until_the_machines_have_reported():
    fleet = Restores()
    backup = fleet.back_up()
    fleet.change(version="a:1", replicas=3)
    fleet.cut = {"m1"}
    fleet.restore(backup)
    assert fleet.catalog.deleted_deployments.unknown_since
    fleet.run(5)
    assert fleet.chat.unknown_since
    fleet.cut = set()
    fleet.run(2)
    assert not (fleet.chat.unknown_since or fleet.catalog.deleted_deployments.unknown_since)
    assert len(fleet.catalog.starts) == 3


@pytest.mark.parametrize("is_scaled", [False, True])
def test_a_deletion_that_is_recalled_late_stops_what_the_backup_has_started(is_scaled):
    fleet = serving()
    backup = fleet.back_up()
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.run(5)
    fleet.restore(backup, with_facts=False)
    fleet.change(**{"replicas": 3} if is_scaled else {})
    (recall,) = late_recalls(fleet.catalog, fleet.facts, fleet.generation)
    fleet.submit(recall)
    fleet.run(10)
    assert not fleet.servers() and not any(late_recalls(fleet.catalog, fleet.facts, fleet.generation))


def test_a_machine_that_is_dead_only_in_the_backup_is_awaited():
    fleet = serving()
    fleet.cut = {"m1"}
    fleet.run(5)
    assert fleet.submit(commands.DeclareDead(("m1",))) is None
    fleet.restore(fleet.back_up())
    fleet.run(10)
    assert fleet.chat.unknown_since
    fleet.run(10)
    assert not fleet.chat.unknown_since


def test_nothing_is_preempted_for_the_backups_count():
    fleet = Restores(1)
    fleet.change(version="a:1", replicas=4, priority=10, drain_s=0)
    backup = fleet.back_up()
    fleet.change(replicas=0)
    fleet.submit(commands.CreateStarts("key", StartSpec("a:2", preemptible=True), 4))
    fleet.run(5)
    fleet.restore(backup)
    fleet.run(30)
    assert fleet.versions() == ["a:2"] * 4
    fleet.change(replicas=1)
    assert fleet.versions() == ["a:1"] + ["a:2"] * 3


@either_agents
def test_setting_the_version_again_revives_no_halt(old_agents):
    fleet = serving(old_agents=old_agents)
    good = fleet.chat.spec
    fleet.change(version="a:2")
    before = fleet.servers()
    fleet.restore(
        [*fleet.back_up(), replace(fleet.chat, halted=True, last_good=good, revision=fleet.chat.id)]
    )
    fleet.change(version="a:2", replicas=4)
    assert fleet.servers() == before and not fleet.chat.halted


def test_setting_it_again_makes_it_no_more_preemptible_and_its_release_no_more_retirable():
    fleet = serving()
    fleet.change(preemptible=True)
    backup = fleet.back_up()
    fleet.change(version="a:2", preemptible=False)
    fleet.restore(backup)
    fleet.run(5)
    assert fleet.submit(commands.RetireVersion("a:2")).cause == "version_in_use"
    fleet.change(version="a:2", replicas=4)
    assert not any(start.spec.preemptible for start in fleet.catalog.starts.values())


def test_a_deletion_becomes_a_lasting_fact_and_a_record_that_a_restore_drops_does_not():
    fleet = serving()
    gone, seen = (fleet.chat, None), (fleet.generation, fleet.revision)
    fleet.submit(commands.DeleteDeployment("chat"))
    assert dict(_settings_in([gone, (None, fleet.catalog.deleted_deployments)], seen))
    assert not dict(_settings_in([gone], seen))


def roll_back_with_a_long_drain(fleet: Restores) -> None:
    fleet.change(drain_s=90)
    assert fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(), move="rollback")) is None
    fleet.run(15)


@either_agents
@either_facts
@pytest.mark.parametrize("after_s", [0, 5])
def test_a_count_does_not_prefer_the_servers_that_were_draining(old_agents, with_facts, after_s):
    fleet = serving(2, old_agents=old_agents)
    backup = fleet.back_up()
    fleet.change(version="a:2")
    roll_back_with_a_long_drain(fleet)
    before = fleet.servers()
    assert fleet.versions() == ["a:1"] * 2 + ["a:2"] * 2
    fleet.restore(backup, with_facts)
    fleet.run(after_s)
    fleet.change(replicas=2, drain_s=0)
    fleet.run(90 * bool(after_s and not old_agents))  # Their drain has begun again.
    # With no wish, nothing says which of the two releases is meant.
    assert fleet.servers() == {id: each for id, each in before.items() if old_agents or each == "a:1"}
    fleet.change(replicas=0)
    assert not fleet.servers()


@either_facts
def test_a_server_that_was_draining_costs_no_canary_its_limit(with_facts):
    fleet = serving(3)
    backup = fleet.back_up()
    fleet.change(version="a:2", canary=1)
    roll_back_with_a_long_drain(fleet)
    fleet.change(version="a:3", canary=1)
    assert "a:2" in fleet.versions()
    fleet.restore(backup, with_facts)
    fleet.run(5)
    fleet.change(version="a:3", replicas=3, drain_s=0)
    for _ in range(90):
        assert fleet.versions().count("a:3") == 1 and fleet.versions().count("a:1") >= 2
        fleet.run(1)
    assert fleet.versions() == ["a:1"] * 2 + ["a:3"]


@either_facts
def test_a_namesake_whose_machine_reports_late_does_not_pass_for_the_deleted_one(with_facts):
    fleet = serving(2, machines=1)
    backup = fleet.back_up()
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.change(version="a:2", replicas=2, drain_s=0)
    id, fleet.cut = fleet.chat.id, {"m0"}
    fleet.restore(backup, with_facts)
    fleet.run(18)
    assert fleet.ask(version="a:2", replicas=2) is None
    fleet.cut = set()
    fleet.run(10)
    assert fleet.chat.id == id
    backup = fleet.back_up()
    fleet.change(version="a:3")
    before = fleet.servers()
    fleet.restore(backup, with_facts)
    fleet.run(20)
    assert len(before) == 2 and fleet.servers() == before


@either_facts
@pytest.mark.parametrize("machines", [1, 2])
def test_a_version_that_is_set_before_its_machine_reports_confirms_no_other_field(with_facts, machines):
    fleet = serving(1, machines=machines)
    fleet.change(preemptible=True)
    backup = fleet.back_up()
    fleet.change(version="a:2", gpus=2, params={"size": "1"}, preemptible=False)
    before, spec = fleet.servers(), fleet.chat.spec
    fleet.cut = {name for name, agent in fleet.agents.items() if agent.servers}
    fleet.restore(backup, with_facts)
    fleet.run(18)
    fleet.change(version="a:2", replicas=1)
    fleet.cut = set()
    fleet.run(30)
    assert [start.spec for start in fleet.catalog.starts.values()] == [spec] == [fleet.chat.spec]
    assert fleet.servers() == before


@pytest.mark.parametrize("was_deleted", [True, False])
def test_nothing_starts_until_the_origin_has_said_what_was_retired_or_deleted(was_deleted):
    fleet = serving()
    backup = fleet.back_up()
    fleet.submit(commands.DeleteDeployment("chat")) if was_deleted else fleet.ask(replicas=0)
    fleet.run(30)
    fleet.restore(backup, with_facts=False, awaits_facts=True)
    fleet.run(60)
    start = commands.CreateStarts("key", fleet.chat.spec, 1)
    assert fleet.submit(start).cause == fleet.chat.reason.cause == "recovering_retirements"
    assert not fleet.servers()
    for recall in late_recalls(fleet.catalog, fleet.facts, fleet.generation):
        fleet.submit(recall)
    fleet.submit(commands.RecallDeployments({}, {}, is_last=True))
    fleet.run(10)
    assert len(fleet.servers()) == (0 if was_deleted else fleet.chat.replicas)
    assert fleet.submit(start) is None


def test_a_start_that_was_stopped_since_the_backup_is_not_blamed_on_its_machine():
    fleet = Restores()
    fleet.submit(commands.CreateStarts("key", StartSpec("a:1"), 1))
    fleet.run(10)
    backup, ended = fleet.back_up(), []
    fleet.submit(commands.StopStarts(tuple(fleet.servers())))
    fleet.run(10)
    fleet.restore(backup)
    fleet.scheduler._cache.end_listeners.append(ended.append)
    fleet.run(10)
    assert [start.reason.cause for start in ended] == ["ended_before_restore"]


def test_no_version_is_retired_while_a_deployment_that_the_backup_lacks_may_run_it_unheard():
    fleet = Restores()
    backup = fleet.back_up()
    fleet.change(version="a:1", replicas=1)
    fleet.cut = {name for name, agent in fleet.agents.items() if agent.servers}
    fleet.restore(backup)
    fleet.run(30)
    assert fleet.submit(commands.RetireVersion("a:1")).cause == "version_in_use"
    fleet.cut = set()
    fleet.run(10)
    assert fleet.submit(commands.RetireVersion("a:2")) is None


@pytest.mark.parametrize("is_in_backup", [True, False])
@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("do_agents_restart", [False, True])
def test_a_server_that_was_draining_never_serves_again(is_in_backup, machines, do_agents_restart):
    fleet = Restores()
    backups = [fleet.back_up()]
    fleet.change(version="a:1", replicas=3, machines=machines, drain_s=60)
    backups.append(fleet.back_up())
    fleet.change(replicas=1)
    (kept,) = (
        start.name for start in fleet.catalog.starts_of_deployment["chat"].values() if start.is_serving
    )
    for name in fleet.agents if do_agents_restart else ():
        fleet.restart(name)
    fleet.restore(backups[is_in_backup])
    fleet.run(5)
    replicas = fleet.catalog.starts_of_deployment["chat"].values()
    assert [start.name for start in replicas if start.is_serving] == [kept]
    assert len(fleet.servers()) == 3 * machines
    fleet.run(70)
    assert len(fleet.servers()) == machines


@pytest.mark.parametrize(("with_facts", "canary"), [(True, None), (False, None), (False, 1)])
def test_a_late_machines_fields_win_over_the_backups_under_a_version_that_was_set_since(with_facts, canary):
    fleet = serving(2, machines=1)
    backup = fleet.back_up()
    fleet.change(version="a:2", params={"size": "1"})
    fleet.cut = {"m0"}
    fleet.restore(backup, with_facts)
    fleet.run(18)
    fleet.change(version="a:3", replicas=2, canary=canary)
    fleet.cut = set()
    fleet.run(60)
    specs = sorted(
        (start.spec.version, *start.spec.params.items()) for start in fleet.catalog.starts.values()
    )
    assert specs == [("a:2" if canary else "a:3", ("size", "1")), ("a:3", ("size", "1"))]


def test_a_late_machines_canary_keeps_its_share_although_its_version_was_set_since():
    fleet = serving(3, machines=1)
    backup = fleet.back_up()
    fleet.change(version="a:2", canary=1)
    before, fleet.cut = fleet.servers(), {"m0"}
    fleet.restore(backup)
    fleet.run(18)
    fleet.change(version="a:2", replicas=3)
    fleet.cut = set()
    fleet.run(60)
    assert fleet.servers() == before and fleet.chat.canary == 1


def test_replicas_that_a_write_has_asked_for_outlast_the_news_of_a_namesake():
    fleet = serving(1)
    backup = fleet.back_up()
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.change(version="a:1", replicas=1, drain_s=0)
    fleet.cut = {name for name, agent in fleet.agents.items() if agent.servers}
    fleet.restore(backup, with_facts=False)
    fleet.run(18)
    fleet.change(version="a:1", replicas=4)
    started, fleet.cut = fleet.servers(), set()
    fleet.run(30)
    assert len(fleet.servers().keys() & started.keys()) == 4


@either_facts
@pytest.mark.parametrize("after_s", [0, 18])
def test_sending_back_what_was_read_does_not_confirm_the_backups_release(with_facts, after_s):
    fleet = serving(2, machines=1)
    backup = fleet.back_up()
    fleet.change(version="a:2")
    before, fleet.cut = fleet.servers(), {"m0"}
    fleet.restore(backup, with_facts)
    fleet.run(after_s)
    read = fleet.chat
    assert fleet.submit(commands.SetDeployment("chat", read.spec, 3, read.limits, (read.etag,))) is None
    fleet.cut = set()
    fleet.run(30)
    assert fleet.versions() == ["a:2"] * 3 and before.items() < fleet.servers().items()


def test_a_deleted_deployment_that_the_backup_lacks_keeps_its_drain_period():
    fleet = Restores()
    backup = fleet.back_up()
    fleet.change(version="a:1", replicas=2, drain_s=60)
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.run(3)
    fleet.restore(backup)
    fleet.run(50)
    assert len(fleet.servers()) == 2
    fleet.run(20)
    assert not fleet.servers()


def test_a_deleted_deployment_keeps_a_drain_period_that_was_raised_since_the_backup():
    fleet = Restores()
    fleet.change(version="a:1", replicas=2, drain_s=5)
    backup = fleet.back_up()
    fleet.change(drain_s=60)
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.run(3)
    fleet.restore(backup)
    fleet.run(50)
    assert len(fleet.servers()) == 2


def test_the_limit_of_standbys_outlasts_a_wish_that_an_agent_of_0_8_0_has_left(monkeypatch):
    unheard = Wishes.unheard
    monkeypatch.setattr(Wishes, "unheard", lambda self: tuple(replace(w, standby=0) for w in unheard(self)))
    fleet = serving(1)
    fleet.change(standby=2)
    backup = fleet.back_up()
    fleet.restore(backup)
    fleet.run(30)
    assert (fleet.chat.replicas, fleet.chat.standby) == (1, 2)


@either_agents
@pytest.mark.parametrize("is_finished", [False, True])
def test_a_restart_since_the_backup_replaces_each_server_once(old_agents, is_finished):
    fleet = serving(4, old_agents=old_agents)
    fleet.change(max_surge=1)
    backup, before = fleet.back_up(), fleet.servers().keys()
    assert fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges(), restart=True)) is None
    fleet.run(60 if is_finished else 6)
    new = fleet.servers().keys() - before
    assert new and (len(new) == 4) == is_finished
    fleet.restore(backup)
    fleet.run(20)
    fleet.change(version="a:1", replicas=4)
    assert new <= fleet.servers().keys() - before == fleet.servers().keys()


@pytest.mark.parametrize("machines", [4, 2])
@pytest.mark.parametrize("rank", [0, 1])
def test_a_group_that_is_newer_than_the_backup_is_replaced_if_a_member_is_never_heard(rank, machines):
    fleet = serving(0, machines=machines)
    backup = fleet.back_up()
    fleet.change(replicas=1, machines=2)
    (group,) = fleet.catalog.starts_of_deployment["chat"].values()
    fleet.cut = {group.machines[rank]}
    fleet.restore(backup)
    fleet.run(8)
    assert group.machines[rank] in fleet.catalog.starts[group.name].reason.message
    fleet.change(version="a:1", replicas=1, machines=2)
    fleet.run(10)
    replicas = fleet.catalog.starts_of_deployment["chat"].values()
    if machines == 4:
        assert [(each.is_serving, each.name == group.name) for each in replicas] == [(True, False)]
    else:
        assert fleet.chat.reason and [each.name for each in replicas] == [group.name]


def restored_without_machines(fleet: Restores, backup: list) -> None:
    fleet.cut = set(fleet.agents)
    fleet.restore(backup)
    fleet.run(1)


@either_agents
def test_a_deployment_that_is_made_again_with_no_count_keeps_its_replicas(old_agents):
    fleet = Restores(old_agents=old_agents)
    backup = fleet.back_up()
    fleet.change(version="a:1", replicas=3)
    before = fleet.servers()
    restored_without_machines(fleet, backup)
    assert not fleet.submit(commands.ChangeDeployment("chat", DeploymentChanges("a:1"), True, (ABSENT,)))
    fleet.cut = set()
    fleet.run(60)
    assert fleet.servers() == before and fleet.chat.replicas == 3


@pytest.mark.parametrize(("counts", "left"), [([3], 4), ([3, 5], 5), ([2], 4), ([1], 1), ([1, 3], 3)])
def test_a_count_that_was_raised_from_the_backups_stops_no_replica(counts, left):
    fleet = serving(2)
    backup = fleet.back_up()
    fleet.change(replicas=4)
    restored_without_machines(fleet, backup)
    for count in counts:
        change = commands.ChangeDeployment(
            "chat", DeploymentChanges(replicas=count), False, (fleet.chat.etag,)
        )
        assert not fleet.submit(change)
    fleet.cut = set()
    fleet.run(60)
    assert len(fleet.servers()) == fleet.chat.replicas == left
