"""Rolls that keep their processes."""

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import change, chat, deployed, move, run_until
from tests.support.policy.reloading import ReloadingFleet
from tests.support.policy.scheduling import TICK_S, holding, manifest
from weightline.etcd.lasting import Lasting
from weightline.etcd.reconciling import reconcile
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges
from weightline.records.manifests import MANIFEST_FORMAT, Manifest
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase, Report
from weightline.records.starts import StartSpec
from weightline.records.versions import Terms


def serving(machines: int, replicas: int, **limits: float) -> tuple[ReloadingFleet, list[str]]:
    fleet = ReloadingFleet(machines)
    fleet.publish(*(f"a:{tag}" for tag in range(1, 30)))
    fleet.scale("a:1", replicas, **{"max_unavailable": 1, "drain_s": 2, **limits})
    fleet.run(5)
    return fleet, ids(fleet)


def ids(fleet: ReloadingFleet) -> list[str]:
    return sorted(fleet.catalog.starts_of_deployment["chat"])


def offered(fleet: ReloadingFleet) -> list[str]:
    return sorted(start.spec.version for start in fleet.offered())


def finish(fleet: ReloadingFleet, seconds: float = 60) -> int:
    """Returns the fewest endpoints that there were."""
    counts: list[int] = []
    fleet.run(seconds, lambda: counts.append(len(fleet.offered())))
    return min(counts)


@pytest.mark.parametrize("unavailable", [1, 2, 6])
def test_all_fetch_at_once_and_only_the_hooks_take_turns(unavailable):
    fleet, before = serving(6, 6, max_unavailable=unavailable)
    change(fleet, version="a:2", reload=True)
    assert [start.reload.version for start in fleet.offered()] == ["a:2"] * 6
    turns_s = 6 // unavailable * (2 + 1 + TICK_S)
    assert finish(fleet, TICK_S + turns_s) == 6 - unavailable
    assert (offered(fleet), ids(fleet), fleet.ended) == (["a:2"] * 6, before, {})
    fleet.run(5)
    assert (chat(fleet).last_good.version, chat(fleet).reason) == ("a:2", None)


def test_with_no_max_unavailable_a_helper_lends_its_place_and_then_goes():
    fleet, before = serving(5, 4, max_unavailable=0)
    change(fleet, version="a:2", reload=True, canary=1)
    assert (finish(fleet), offered(fleet), ids(fleet)) == (4, ["a:1"] * 3 + ["a:2"], before)
    move(fleet, "promote")
    assert (finish(fleet), offered(fleet), ids(fleet)) == (4, ["a:2"] * 4, before)


def test_with_no_room_for_a_helper_it_says_what_to_raise():
    fleet, before = serving(2, 2, max_unavailable=0)
    change(fleet, version="a:2", reload=True)
    assert finish(fleet) == 2 and "raise max_unavailable" in chat(fleet).reason.message
    change(fleet, max_unavailable=1)
    assert (finish(fleet), offered(fleet), ids(fleet)) == (1, ["a:2"] * 2, before)


@pytest.mark.parametrize("after_s", [0, 0.25, 1, 2.5, 3, 4, 7, 60])
@pytest.mark.parametrize("canary", [None, 2])
def test_a_rollback_at_any_moment_keeps_the_processes(after_s, canary):
    fleet, before = serving(4, 4)
    change(fleet, version="a:2", reload=True, canary=canary)
    fleet.run(after_s)
    assert move(fleet, "rollback") is None
    assert finish(fleet) >= 3
    assert (offered(fleet), ids(fleet)) == (["a:1"] * 4, before)
    assert not any(start.reload for start in fleet.running())


@pytest.mark.parametrize("machines", [4, 6])
def test_a_release_that_no_server_can_load_halts_and_costs_one_replica(machines):
    fleet, before = serving(machines, 4)
    fleet.hook_fails, fleet.breaks = lambda _: True, lambda start: start.spec.version == "a:2"
    change(fleet, version="a:2", reload=True)
    assert finish(fleet) == 3
    assert chat(fleet).halted and offered(fleet) == ["a:1"] * 4
    assert [fleet.ended[name].reason.cause for name in before if name in fleet.ended][:1] == ["hook_failed"]
    assert set(before) & set(ids(fleet))


def test_a_hook_that_always_fails_ends_in_replaced_servers():
    fleet, before = serving(8, 6)
    fleet.hook_fails = lambda _: True
    change(fleet, version="a:2", reload=True)
    assert finish(fleet, 300) == 5
    assert offered(fleet) == ["a:2"] * 6 and not set(before) & set(ids(fleet))


def test_a_halt_reloads_the_survivors_back():
    fleet, _ = serving(12, 8)
    change(fleet, version="a:2", reload=True)
    run_until(fleet, lambda: offered(fleet).count("a:2") == 2)
    survivors = {start.name for start in fleet.running("a:2")}
    fleet.breaks = lambda start: start.spec.version == "a:2" and start.name not in survivors
    finish(fleet, 120)
    assert chat(fleet).halted and offered(fleet) == ["a:1"] * 8 and survivors < set(ids(fleet))


def test_releases_that_come_faster_than_a_roll_reach_every_replica():
    fleet, before = serving(7, 6)
    for tag in range(2, 20):
        change(fleet, version=f"a:{tag}", reload=True)
        assert finish(fleet, 4.5) >= 5
    assert min(int(version[2:]) for version in offered(fleet)) >= 13
    assert (finish(fleet), offered(fleet), ids(fleet)) == (5, ["a:19"] * 6, before)


def test_a_helper_comes_up_although_releases_come_faster_than_it_starts():
    fleet, before = serving(3, 2, max_unavailable=0)
    fleet.loads = lambda start: fleet.age_s(start) < 20
    for tag in range(2, 12):
        change(fleet, version=f"a:{tag}", reload=True)
        assert finish(fleet, 5) == 2
    assert all(fleet.catalog.starts[name].reloaded for name in before)


def test_min_ready_paces_the_turns():
    fleet, _ = serving(3, 3, min_ready_s=20)
    change(fleet, version="a:2", reload=True)
    fleet.run(22)
    assert offered(fleet) == ["a:1", "a:1", "a:2"]
    fleet.run(30)
    assert offered(fleet) == ["a:2"] * 3


def test_a_new_leader_at_every_tick_loses_no_process_and_repeats_no_hook():
    fleet, before = serving(3, 3, drain_s=0)
    change(fleet, version="a:2", reload=True)
    fleet.run(30, fleet.fail_over)
    assert (offered(fleet), ids(fleet), len(fleet.hooks_run)) == (["a:2"] * 3, before, 3)


def test_a_disk_that_cannot_hold_both_has_its_replica_replaced_and_an_outage_only_delays():
    fleet, before = serving(4, 3)
    full, away = Reason(Code.NO_DISK_SPACE, "full"), Reason(Code.ORIGIN_UNAVAILABLE, "the origin is away")
    fleet.hinders = lambda _: away
    change(fleet, version="a:2", reload=True)
    assert finish(fleet, 35) == 3 and "the origin is away" in chat(fleet).reason.message
    fleet.hinders = lambda start: full if start.name == before[0] else None
    assert finish(fleet) >= 2
    assert (offered(fleet), ids(fleet)[:2]) == (["a:2"] * 3, before[1:])


def test_a_start_follows_a_server_that_lost_orders_reloaded_but_no_stale_report():
    fleet, (name,) = serving(1, 1)
    start, revision = fleet.catalog.starts[name], fleet.revision
    fleet.served[name] = replace(start.spec, version="a:2")
    fleet.run(TICK_S)
    assert fleet.catalog.starts[name].spec.version == "a:2"
    fleet.fail_over()
    fleet.scheduler.hear(Report("m0", 1, 1, 1, revision, (holding(start, Phase.READY),)), fleet.now)
    fleet.commit()
    assert fleet.catalog.starts[name].spec.version == "a:2"


def test_a_restore_repeats_no_hook_on_the_backups_word():
    fleet, (name,) = serving(1, 1)
    change(fleet, version="a:2", reload=True)
    run_until(fleet, lambda: fleet.catalog.starts[name].is_loading)
    (start,) = (each for each in reconcile(fleet.catalog, Lasting(), None, fleet.now) if each.name == name)
    assert (start.reload, start.has_turn, start.reason.cause) == (None, False, "reloading")


def groups() -> ReloadingFleet:
    fleet = ReloadingFleet(6)
    for version in ("g:1", "g:2"):
        files = tuple(replace(manifest(f"{version}{rank}").files[0], path=f"w{rank}") for rank in (0, 1))
        terms = Terms(machines=2, parts=(("w0",), ("w1",)))
        saved = fleet.submit(
            commands.SaveVersion(Manifest(MANIFEST_FORMAT, version, files), 1, 0, terms=terms)
        )
        assert saved.refusal is None
    fleet.scale(StartSpec("g:1"), 2, max_unavailable=1, drain_s=2)
    fleet.run(5)
    return fleet


def test_a_group_reloads_as_one_with_its_parts():
    fleet = groups()
    before, slow = ids(fleet), Reason(Code.STALLED, "its link is slow")
    fleet.hook_s, fleet.hinders = lambda each: 1 + 3 * each.rank, lambda each: slow if each.rank else None
    change(fleet, version="g:2", reload=True)
    assert finish(fleet, 5) == 2 and not fleet.hooks_run
    fleet.hinders = lambda _: None
    assert (finish(fleet), offered(fleet), ids(fleet)) == (1, ["g:2"] * 2, before)
    assert sorted(copy for _, copy, _ in fleet.hooks_run) == ["g:2~0", "g:2~0", "g:2~1", "g:2~1"]


@pytest.mark.parametrize("adopted_so", [False, True])
def test_a_group_whose_members_have_different_releases_is_replaced(adopted_so):
    fleet = groups()
    member = fleet.catalog.members[ids(fleet)[0]][1]
    fleet.served[member.name] = replace(member.spec, version="g:2")
    if adopted_so:
        fleet.catalog.apply(replace(member, spec=fleet.served[member.name]))
        fleet.fail_over()
    finish(fleet)
    assert offered(fleet) == ["g:1"] * 2 and member.replica_id in fleet.ended


def test_it_belongs_to_its_release_and_is_refused_where_it_could_only_restart():
    def refusal(fleet, **changes) -> str:
        command = commands.ChangeDeployment("chat", DeploymentChanges("a:2", reload=True, **changes))
        return fleet.submit(command).refusal.message

    assert "has no `on_load`" in refusal(deployed(2, 1))
    fleet, before = serving(3, 2)
    assert "also changes `labels`" in refusal(fleet, labels={"pool": "b"})
    change(fleet, version="a:2", reload=True)
    fleet.scale("a:2", 2, max_unavailable=1)
    assert (finish(fleet), ids(fleet)) == (1, before)
    change(fleet, version="a:3")
    finish(fleet)
    assert offered(fleet) == ["a:3"] * 2 and not set(before) & set(ids(fleet))


def test_a_replica_returns_to_the_endpoints_if_the_release_that_took_over_its_turn_is_slow_to_come():
    fleet, _ = serving(3, 3, drain_s=5)
    change(fleet, version="a:2", reload=True)
    assert finish(fleet, 3) == 2
    fleet.hinders = lambda _: Reason(Code.ORIGIN_CHANGED, "the origin has lost a file")
    change(fleet, version="a:3", reload=True)
    fleet.run(15)
    assert (offered(fleet), chat(fleet).reason.cause) == (["a:1"] * 3, "no_source") and not fleet.hooks_run


def test_releases_that_come_faster_than_a_drain_reach_some_replica():
    fleet, _ = serving(3, 3, drain_s=5)
    for tag in range(2, 20):
        change(fleet, version=f"a:{tag}", reload=True)
        fleet.run(3)
    assert fleet.hooks_run
