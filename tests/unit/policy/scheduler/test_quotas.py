"""A team's quota stops it from growing, and stops nothing else."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import crash, run_until
from tests.support.policy.queueing import QueueFleet
from weightline.kubernetes.gate.verdicts import refusal
from weightline.policy.sites.splitting import held_to_quota, shortage, split
from weightline.records import commands
from weightline.records.anywhere import Offer, RemoteStart, Tier
from weightline.records.deployments import DeploymentChanges
from weightline.records.machines import Duty, Node
from weightline.records.pods import PodAccess, PodRequest
from weightline.records.reasons import Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import CopySource, Owner, Start, StartSpec, State

CHAT = "t/chat"


def with_quota(gpus: int | None, machines: int = 8, width: int = 1) -> QueueFleet:
    fleet = QueueFleet(machines, width)
    fleet.publish("t/a:1", "t/a:2")
    if gpus is not None:
        fleet.submit(commands.SetTeam("t", gpus))
    return fleet


def causes(starts) -> list[str | None]:
    return [start.reason and start.reason.cause for start in starts]


def change(fleet: QueueFleet, **changes: object) -> Reason | None:
    return fleet.submit(commands.ChangeDeployment(CHAT, DeploymentChanges(**changes))).refusal


def await_replicas(fleet: QueueFleet, *versions: str, name: str = CHAT) -> None:
    live = fleet.catalog.starts_of_deployment[name]
    run_until(fleet, lambda: tuple(s.spec.version for s in fleet.serving(name)) == versions, 120)
    run_until(fleet, lambda: len(live) == len(versions), 120)
    fleet.run(5)


def test_starts_and_whole_groups_are_refused_beyond_it_unless_they_are_preemptible_or_need_no_gpu():
    fleet = with_quota(3)
    group, refused = fleet.ask("t/a:1", 2, machines=2)
    assert (refused.state, refused.reason.cause) == (State.REFUSED, "over_quota")
    fleet.fail_over()
    fleet.run(1)
    assert causes(fleet.ask("a:1", 2, team="t")) == [None, "over_quota"]
    assert (
        causes([*fleet.ask("t/a:1", preemptible=True), *fleet.ask("t/a:1", gpus=0), *fleet.ask("a:1")])
        == [None] * 3
    )
    fleet.stop(group)
    run_until(fleet, lambda: group.name in fleet.ended)
    assert causes(fleet.ask("t/a:1", 3)) == [None, None, "over_quota"]


def test_nothing_is_fetched_ahead_for_replicas_beyond_it():
    fleet = with_quota(0)
    fetches = fleet.fetches()
    fleet.ask("t/a:1", 6)
    fleet.deploy(CHAT, StartSpec("t/a:2"), 6)
    fleet.run(5)
    assert fleet.fetches() == fetches and not fleet.catalog.starts
    assert fleet.catalog.deployments[CHAT].turn is None


def test_a_deployment_runs_what_fits_says_why_and_gets_freed_quota_before_a_later_start():
    fleet = with_quota(3)
    (first,) = fleet.ask("t/a:2")
    fleet.deploy(CHAT, StartSpec("t/a:1"), 4)
    await_replicas(fleet, "t/a:1", "t/a:1")
    assert fleet.catalog.deployments[CHAT].reason.cause == "over_quota"
    fleet.stop(first)
    while first.name not in fleet.ended:
        fleet._obey(first.machine)
        assert causes(fleet.ask("t/a:2")) == ["over_quota"]
    await_replicas(fleet, *["t/a:1"] * 3)
    fleet.submit(commands.SetTeam("t", None))
    await_replicas(fleet, *["t/a:1"] * 4)
    assert fleet.catalog.deployments[CHAT].reason is None


@pytest.mark.parametrize("lowered", [False, True])
@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("limits", [{}, {"max_surge": 0, "max_unavailable": 1}])
def test_a_roll_a_drain_and_a_replacement_go_on_at_the_quota_beside_a_hungry_sibling(
    lowered, machines, limits
):
    fleet = with_quota(2 * machines, 10)
    fleet.deploy(CHAT, StartSpec("t/a:1", machines=machines), 2, **limits)
    await_replicas(fleet, "t/a:1", "t/a:1")
    fleet.deploy("t/hungry", StartSpec("t/a:1", priority=5), 9)
    if lowered:
        fleet.submit(commands.SetTeam("t", 1))
    assert change(fleet, version="t/a:2") is None
    fleet.run(7)
    fleet.fail_over()
    await_replicas(fleet, "t/a:2", "t/a:2")
    drained, silent = (start.machines[0] for start in fleet.serving(CHAT))
    fleet.submit(commands.SetDuty((drained,), Duty.DRAINING))
    run_until(fleet, lambda: not fleet.catalog.starts_on[drained], 120)
    await_replicas(fleet, "t/a:2", "t/a:2")
    fleet.silence(silent)
    run_until(fleet, lambda: sum(silent not in s.machines for s in fleet.serving(CHAT)) == 2, 60)
    assert not [s for s in (*fleet.catalog.starts.values(), *fleet.ended.values()) if s.spec.priority]


def test_a_new_team_takes_over_what_runs_and_its_quota_stops_none_of_that():
    fleet = with_quota(None)
    fleet.ask("t/a:2")
    fleet.deploy(CHAT, StartSpec("t/a:1"), 3)
    await_replicas(fleet, *["t/a:1"] * 3)
    fleet.submit(commands.SetTeam("t", 2))
    fleet.run(30)
    assert not fleet.ended and fleet.catalog.quotas.used("t") == 4
    change(fleet, replicas=2)
    change(fleet, replicas=3)
    await_replicas(fleet, "t/a:1", "t/a:1")
    assert fleet.catalog.quotas.used("t") == 3


def test_a_change_that_makes_running_replicas_cost_too_much_is_refused_whole():
    fleet = with_quota(4, width=2)
    fleet.deploy(CHAT, StartSpec("t/a:1", preemptible=True), 6)
    await_replicas(fleet, *["t/a:1"] * 6)
    assert change(fleet, preemptible=False).cause == "over_quota"
    assert all(start.spec.preemptible for start in fleet.serving(CHAT))
    assert change(fleet, preemptible=False, replicas=3) is None
    await_replicas(fleet, *["t/a:1"] * 3)
    assert change(fleet, version="t/a:2", gpus=2).cause == "over_quota"
    assert change(fleet, version="t/a:2", gpus=2, canary=1) is None
    await_replicas(fleet, "t/a:1", "t/a:1", "t/a:2")
    assert change(fleet, canary=None).cause == "over_quota"
    assert change(fleet, canary=None, replicas=2) is None
    await_replicas(fleet, "t/a:2", "t/a:2")
    assert change(fleet, version="t/a:1", gpus=1, replicas=4) is None
    await_replicas(fleet, *["t/a:1"] * 4)


def test_wide_replicas_do_not_cease_to_give_way_on_the_strength_of_a_narrow_release():
    fleet = with_quota(2, width=4)
    fleet.deploy(CHAT, StartSpec("t/a:1", preemptible=True), 1, min_ready_s=600)
    await_replicas(fleet, "t/a:1")
    change(fleet, version="t/a:2", gpus=4)
    await_replicas(fleet, "t/a:1", "t/a:2")
    assert change(fleet, gpus=1, preemptible=False).cause == "over_quota"


def test_an_earlier_release_that_no_longer_fits_keeps_no_narrower_one_out():
    fleet = with_quota(2, width=2)
    fleet.deploy(CHAT, StartSpec("t/a:1", 2), 1)
    await_replicas(fleet, "t/a:1")
    change(fleet, replicas=0)
    fleet.submit(commands.SetTeam("t", 1))
    assert change(fleet, version="t/a:2", gpus=1, replicas=1) is None
    await_replicas(fleet, "t/a:2")


def test_replicas_for_which_the_fleet_has_no_room_take_none_of_it():
    fleet = with_quota(4)
    fleet.deploy(CHAT, StartSpec("t/a:1", labels={"no": "such"}), 4)
    fleet.run(2)
    assert causes(fleet.ask("t/a:2", 4)) == [None] * 4


def test_a_site_offers_only_what_is_left_of_it():
    fleet = with_quota(3)
    fleet.ask("t/a:1")
    offers = [fleet.scheduler.anywhere.offer("here", StartSpec("t/a:1"))]
    assert sum(pick.replicas for pick in split(offers, 5)) == 2
    assert shortage(offers).cause == "over_quota"
    assert fleet.scheduler.anywhere.offer("here", StartSpec("t/a:1", preemptible=True)).reason is None


@pytest.mark.parametrize(("guest", "offered"), [(True, 1), (False, 9)])
def test_the_site_that_asks_holds_a_guest_to_it(guest, offered):
    state, spec = with_quota(3).catalog, StartSpec("t/a:1")
    state.sites["far"] = SimpleNamespace(name="far", guest=guest)
    for id, given in enumerate((spec, spec, replace(spec, preemptible=True), StartSpec("a:1"))):
        state.apply(RemoteStart(f"s{id}", Start(f"s{id}", given, State.RUNNING, 0.0, site="far"), "", 0))
    offer = held_to_quota(Offer("far", (Tier(9, CopySource.DISK, 0.0),)), spec, state)
    assert sum(tier.replicas for tier in offer.tiers) == offered


def test_a_pod_beyond_it_keeps_its_gate_and_gets_no_volume():
    fleet = with_quota(8, 0, 16)
    fleet.spec = replace(fleet.spec, kubernetes=True)
    fleet.join("k0")
    fleet.submit(commands.DescribeNodes({"k0": Node("uid", 16)}))
    fleet.submit(commands.AllowVersions(PodAccess({"space": ("t/*",)})))
    first, second = (PodRequest(Owner("space", uid, uid), StartSpec("t/a:1", 8)) for uid in "ab")
    steered = fleet.submit(commands.SteerPods((first, second))).starts
    assert causes(steered) == [None, "over_quota"]
    lifts, *_ = refusal(steered[1].reason)
    assert not lifts
    assert fleet.submit(commands.ClaimPod("k0", first)).refusal is None
    assert fleet.submit(commands.ClaimPod("k0", second)).refusal.cause == "over_quota"
    fleet.submit(commands.SteerPods((), released=("a",)))
    assert fleet.submit(commands.ClaimPod("k0", second)).refusal is None


def test_a_pod_that_was_steered_with_nobodys_version_is_counted_on_its_node():
    fleet = with_quota(4, 0, 16)
    fleet.spec = replace(fleet.spec, kubernetes=True)
    fleet.join("k0")
    fleet.submit(commands.DescribeNodes({"k0": Node("uid", 16)}))
    fleet.submit(commands.AllowVersions(PodAccess({"space": ("*",)})))
    steered, bound = (PodRequest(Owner("space", "a", "a"), StartSpec(name, 8)) for name in ("a:1", "t/a:1"))
    assert fleet.submit(commands.SteerPods((steered,))).starts[0].state is State.QUEUED
    assert fleet.submit(commands.ClaimPod("k0", bound)).refusal.cause == "over_quota"


def restored_at_the_quota(replicas: int) -> QueueFleet:
    fleet = with_quota(2)
    fleet.deploy(CHAT, StartSpec("t/a:1"), replicas)
    await_replicas(fleet, "t/a:1", "t/a:1")
    fleet.catalog.apply(fleet.catalog.deployments[CHAT].as_restored(fleet.now))
    return fleet


def test_the_surges_of_a_restored_deployment_do_not_add_up():
    fleet = restored_at_the_quota(6)
    fleet.fail_over()
    fleet.run(20)
    fleet.submit(commands.SetDuty((drained := fleet.serving(CHAT)[0].machine,), Duty.DRAINING))
    run_until(fleet, lambda: not fleet.catalog.starts_on[drained], 120)
    fleet.run(30)
    assert len(fleet.serving(CHAT)) == fleet.catalog.quotas.used("t") == 2


@pytest.mark.parametrize("is_set_at_once", [False, True])
def test_a_backups_grant_starts_nothing_on_quota_that_has_since_gone_to_other_work(is_set_at_once):
    fleet = restored_at_the_quota(2)
    late = next(name for name in fleet.catalog.machines if not fleet.catalog.starts_on[name])
    fleet.silence(late)
    fleet.fail_over()
    if is_set_at_once:
        change(fleet, replicas=3)
    crash(fleet, fleet.serving(CHAT)[0])
    held = Holding("s-today", 1, StartSpec("a:1", 1, team="t"), (0,), Phase.READY)
    fleet.restore(late)
    fleet.report(late, held)
    fleet.commit()
    fleet.submit(commands.AdoptServers(late, (held,)))
    fleet.run(60)
    assert (len(fleet.serving(CHAT)), fleet.catalog.quotas.used("t")) == (1, 2)
    fleet.stop(fleet.catalog.starts["s-today"])
    await_replicas(fleet, "t/a:1", "t/a:1")


def test_a_replica_that_is_adopted_late_keeps_its_place_when_the_deployment_is_set():
    fleet = restored_at_the_quota(2)
    fleet.fail_over()
    fleet.run(20)
    late = next(name for name in fleet.catalog.machines if not fleet.catalog.starts_on[name])
    held = Holding("s-today", 1, fleet.serving(CHAT)[0].spec, (0,), Phase.READY, deployment=CHAT)
    fleet.report(late, held)
    fleet.submit(commands.AdoptServers(late, (held,)))
    change(fleet, replicas=3)
    fleet.run(30)
    assert len(fleet.serving(CHAT)) == 3


def test_a_higher_count_beside_a_wide_canary_costs_what_the_good_release_does():
    fleet = with_quota(16, machines=3, width=8)
    fleet.deploy(CHAT, StartSpec("t/a:1"), 2)
    fleet.run(10)
    for changes in {"gpus": 8, "canary": 1}, {"replicas": 12}:
        assert change(fleet, **changes) is None
        fleet.run(20)
    assert len(fleet.serving(CHAT)) == 9 and fleet.catalog.quotas.used("t") == 16


def test_a_first_quota_leaves_a_roll_the_replicas_that_it_has_stopped():
    fleet = with_quota(None, machines=4)
    fleet.deploy(CHAT, StartSpec("t/a:1"), 4, max_unavailable=2)
    fleet.run(10)
    change(fleet, version="t/a:2")
    run_until(fleet, lambda: len(fleet.serving(CHAT)) == 2)
    fleet.submit(commands.SetTeam("t", 2))
    await_replicas(fleet, *["t/a:2"] * 4)
