"""A restore changes no server's attachments, and undoes no later detach."""

import pytest
from msgspec.structs import replace

from tests.support.simulation.restores import Restores
from weightline.etcd.restored_deployments import late_recalls
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deployments import desired
from weightline.records import commands
from weightline.records.attachments import Target
from weightline.records.machines import Duty

CHAT = Target("chat")
pytestmark = pytest.mark.parametrize("old_agents", [False, True])


def serving(old_agents: bool) -> Restores:
    fleet = Restores(old_agents=old_agents)
    fleet.change(version="a:1", replicas=3, drain_s=0)
    return fleet


def attach(fleet: Restores, version: str, replicas: int | None = None, to: Target = CHAT) -> None:
    assert fleet.submit(commands.Attach(to, "sql", version, replicas)) is None
    fleet.run(15)


def test_each_replica_keeps_its_own(old_agents):
    fleet = serving(old_agents)
    backup, asked = fleet.back_up(), dict(zip(fleet.servers(), ("sql:1", "sql:2"), strict=False))
    for id, version in asked.items():
        attach(fleet, version, to=Target(id, is_start=True))
    fleet.restore(backup)
    fleet.run(20)
    assert fleet.adapters() == asked
    assert old_agents or {each.target.name for each in fleet.catalog.attachments.values()} == asked.keys()


def test_one_that_was_widened_since_the_backup_is_not_narrowed(old_agents):
    fleet = serving(old_agents)
    attach(fleet, "sql:1", 1)
    backup = fleet.back_up()
    attach(fleet, "sql:2")
    for name in fleet.agents:
        fleet.restart(name)
    fleet.restore(backup)
    fleet.change(replicas=5)
    assert list(fleet.adapters().values()) == ["sql:2"] * (3 if old_agents else 5)


def test_a_late_machine_undoes_no_detach(old_agents):
    fleet = serving(old_agents)
    backup = fleet.back_up()
    attach(fleet, "sql:1")
    fleet.cut = {"m1"}
    fleet.restore(backup)
    fleet.run(3)
    assert fleet.submit(commands.Detach(CHAT, "sql")) is None
    fleet.run(3)
    fleet.cut = set()
    fleet.run(10)
    assert not fleet.adapters() and not fleet.catalog.attachments


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_no_server_is_given_again_what_it_has(old_agents, is_in_backup):
    fleet = Restores(old_agents=old_agents)
    backups = [fleet.back_up()]
    fleet.change(version="a:1", replicas=3, drain_s=0)
    backups.append(fleet.back_up())
    attach(fleet, "sql:1")
    fleet.restore(backups[is_in_backup])
    fleet.run(20)
    assert len(fleet.adapters()) == sum(len(agent.hooks) for agent in fleet.agents.values()) == 3


def test_a_replica_whose_machine_reports_late_still_gets_a_new_one(old_agents):
    fleet = serving(old_agents)
    fleet.restore(fleet.back_up())
    attach(fleet, "sql:1")
    assert len(fleet.adapters()) == 3


def as_of_the_last_release(fleet: Restores) -> list:
    return [replace(each, revision=()) if each == fleet.chat else each for each in fleet.back_up()]


def give_no_ids(patch: pytest.MonkeyPatch) -> None:
    """Deployments are then stored as 0.7.0 stored them."""
    first = desired._first
    patch.setattr(desired, "_first", lambda *given: replace(first(*given), id=()))


def hooks(fleet: Restores) -> int:
    return sum(len(agent.hooks) for agent in fleet.agents.values())


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("loading_s", [0, 0.5, 15])
@pytest.mark.parametrize("is_origin_away", [False, True])
def test_one_that_was_retired_since_the_backup_is_not_loaded(old_agents, machines, loading_s, is_origin_away):
    fleet = Restores(old_agents=old_agents)
    fleet.change(version="a:1", replicas=1, machines=machines, drain_s=0)
    fleet.submit(commands.Attach(CHAT, "sql", "sql:1"))
    fleet.run(loading_s)
    backup = fleet.back_up()
    fleet.run(15)
    assert len(fleet.adapters()) == machines
    fleet.submit(commands.Detach(CHAT, "sql"))
    fleet.run(15)
    assert fleet.submit(commands.RetireVersion("sql:1")) is None
    before = hooks(fleet)
    fleet.restore(backup, with_facts=not is_origin_away, awaits_facts=is_origin_away)
    fleet.run(20)
    if is_origin_away:
        fleet.submit(commands.RetireVersion("sql:1", force=True))
        fleet.submit(commands.RecallDeployments({}, {}, is_last=True))
    fleet.run(20)
    assert not fleet.adapters() and hooks(fleet) == before


def test_one_stays_loaded_while_the_origin_is_awaited_and_spreads_afterwards(old_agents):
    fleet = serving(old_agents)
    fleet.submit(commands.Attach(CHAT, "sql", "sql:1"))
    while not (loaded := fleet.adapters()):
        fleet.run(0.5)
    fleet.restore(fleet.back_up(), awaits_facts=True)
    fleet.run(20)
    assert fleet.adapters() == loaded
    fleet.submit(commands.RecallDeployments({}, {}, is_last=True))
    fleet.run(20)
    assert len(fleet.adapters()) == hooks(fleet) == 3


def test_a_detach_that_a_late_machine_shows_to_have_happened_unloads_the_others(old_agents):
    fleet = serving(old_agents)
    attach(fleet, "sql:1", 1)
    machine = next(name for name, agent in fleet.agents.items() if agent.servers and not agent.hooks)
    backup, (late, *_) = fleet.back_up(), fleet.agents[machine].servers
    fleet.cut = fleet.agents.keys() - {machine}
    fleet.submit(commands.Detach(CHAT, "sql"))
    fleet.run(10)
    attach(fleet, "sql:2", to=Target(late, is_start=True))
    fleet.cut = {machine}
    fleet.restore(backup)
    fleet.run(5)
    fleet.cut = set()
    fleet.run(20)
    assert old_agents or fleet.adapters() == {late: "sql:2"}


@pytest.mark.parametrize("version", ["sql:1", "sql:2"])
def test_one_that_the_last_release_changed_since_the_backup_is_not_set_back(old_agents, version, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(SchedulerCache, "stamp", lambda _: ())
        fleet = serving(old_agents)
        attach(fleet, "sql:1", 1)
        backup = fleet.back_up()
        attach(fleet, version, 2)
    fleet.restore(backup)
    fleet.run(20)
    assert list(fleet.adapters().values()) == [version] * 2


def test_a_replica_that_stands_in_for_a_late_one_does_not_raise_the_count(old_agents):
    fleet = serving(old_agents)
    attach(fleet, "sql:1", 1)
    backup = fleet.back_up()
    fleet.change(version="a:2")
    (holder,) = fleet.adapters()
    fleet.cut = {name for name, agent in fleet.agents.items() if holder in agent.servers}
    fleet.restore(backup)
    fleet.run(20)
    assert len(fleet.adapters()) == 2
    fleet.cut = set()
    fleet.run(20)
    assert len(fleet.adapters()) == 1


@pytest.mark.parametrize("is_origin_away", [False, True])
@pytest.mark.parametrize("on_start", [False, True])
@pytest.mark.parametrize("is_attached_again", [False, True])
def test_one_that_was_detached_since_the_backup_stays_detached(
    old_agents, is_origin_away, on_start, is_attached_again
):
    fleet = serving(old_agents)
    target = Target(min(fleet.servers()), is_start=True) if on_start else CHAT
    attach(fleet, "sql:1", to=target)
    backup = fleet.back_up()
    fleet.submit(commands.Detach(target, "sql"))
    fleet.run(15)
    if is_attached_again:
        attach(fleet, "sql:2", to=target)
    before = fleet.adapters(), hooks(fleet)
    fleet.restore(backup, with_facts=not is_origin_away, awaits_facts=is_origin_away)
    fleet.run(20)
    for recall in late_recalls(fleet.catalog, fleet.facts, fleet.generation):
        fleet.submit(recall)
    fleet.submit(commands.RecallDeployments({}, {}, is_last=True))
    fleet.run(20)
    assert (fleet.adapters(), hooks(fleet)) == before
    assert not any(late_recalls(fleet.catalog, fleet.facts, fleet.generation))
    if not is_attached_again:
        attach(fleet, "sql:1", to=target)
        assert set(fleet.adapters().values()) == {"sql:1"}


def test_a_machine_that_missed_a_lost_detach_does_not_bring_it_back(old_agents):
    fleet = serving(old_agents)
    backup = fleet.back_up()
    attach(fleet, "sql:1")
    fleet.cut = {"m1"}
    fleet.submit(commands.Detach(CHAT, "sql"))
    fleet.run(3)
    fleet.restore(backup)
    fleet.cut = set()
    fleet.run(20)
    # An agent that keeps no wishes cannot say when its load was asked for, so that one stays.
    assert bool(fleet.adapters()) == old_agents


def test_a_namesake_gets_none_of_the_deleted_deployments(old_agents):
    fleet = serving(old_agents)
    attach(fleet, "sql:1")
    backup = fleet.back_up()
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.change(version="a:1", replicas=1, drain_s=0)
    fleet.cut, before = {name for name, agent in fleet.agents.items() if agent.servers}, hooks(fleet)
    fleet.restore(backup)
    fleet.run(18)
    fleet.change(version="a:1", replicas=4)
    started = fleet.servers()
    fleet.cut = set()
    fleet.run(30)
    assert hooks(fleet) == before and len(fleet.servers().keys() & started.keys()) == 4


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("is_made_anew", [False, True])
def test_a_running_namesake_keeps_its_own_and_gets_none_of_the_backups(
    old_agents, has_ids, is_made_anew, monkeypatch
):
    with monkeypatch.context() as patch:
        if not has_ids:
            give_no_ids(patch)
        fleet = serving(old_agents)
        attach(fleet, "sql:1")
        backup = fleet.back_up() if has_ids else as_of_the_last_release(fleet)
        if is_made_anew:
            fleet.submit(commands.DeleteDeployment("chat"))
            fleet.run(5)
        fleet.change(version="a:2", replicas=3, drain_s=0)
        assert fleet.submit(commands.Attach(CHAT, "own", "sql:2")) is None
        fleet.run(15)
    before = hooks(fleet)
    fleet.restore(backup)
    fleet.run(20)
    fleet.change(version="a:2", replicas=3)
    assert hooks(fleet) == before
    assert {each.alias for each in fleet.catalog.attached_to(CHAT)} == {"own", *["sql"] * (not is_made_anew)}


def test_a_silent_machines_record_does_not_give_one_to_a_namesake(old_agents, monkeypatch):
    give_no_ids(monkeypatch)
    fleet = Restores(old_agents=old_agents)
    fleet.change(version="a:1", replicas=1, drain_s=0)
    attach(fleet, "sql:1")
    backup, holder = as_of_the_last_release(fleet), next(n for n, a in fleet.agents.items() if a.servers)
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.submit(commands.SetDuty((holder,), Duty.CORDONED))
    fleet.run(5)
    fleet.change(version="a:2", replicas=1)
    fleet.cut = {holder}
    fleet.restore(backup)
    fleet.run(40)
    assert not fleet.adapters()


def test_a_roll_since_the_upgrade_puts_none_in_doubt(old_agents, monkeypatch):
    give_no_ids(monkeypatch)
    fleet = serving(old_agents)
    attach(fleet, "sql:1", 1)
    backup = fleet.back_up()
    fleet.change(version="a:2")
    (holder,) = fleet.adapters()
    fleet.restart(next(n for n, agent in fleet.agents.items() if holder in agent.servers), loses_power=True)
    fleet.restore(backup)
    fleet.run(40)
    assert list(fleet.adapters().values()) == ["sql:1"]
