"""The starts that Pods own: steering, claims, namespaces, death and drains."""

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet, holding
from weightline.policy.orders import orders_for
from weightline.records import commands
from weightline.records.machines import Duty, Node
from weightline.records.pods import NOT_ALLOWED, POD_RUNTIME, PodAccess, PodGroup, PodRequest
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import Owner, Start, StartSpec, State
from weightline.records.teams import claimant_of, team_of


def request(
    uid: str, *versions: str, gpus: int = 8, namespace: str = "team", group: str = "all"
) -> PodRequest:
    main, *others = versions or ("m:1",)
    spec = StartSpec(main, gpus, labels={group: ""}, with_versions={f"v{i}": v for i, v in enumerate(others)})
    return PodRequest(Owner(namespace, f"pod-{uid}", uid), spec)


class Nodes(Fleet):
    """Kubernetes nodes `k0` and up, beside the ordinary machine `m0`."""

    def __init__(self, count: int, **settings: float) -> None:
        super().__init__(1, gpus=8, **settings)
        self.spec = replace(self.spec, kubernetes=True)
        for index in range(count):
            self.join(f"k{index}")
        self.describe(**{f"k{index}": Node("uid", 8) for index in range(count)})
        self.submit(commands.DescribeNodes({}, (PodGroup("all", tuple(f"k{i}" for i in range(count)), ""),)))
        self.publish("m:1", "m:2", "secret:1")
        self.submit(commands.AllowVersions(PodAccess({"team": ("m:*",)})))

    def describe(self, **nodes: Node) -> None:
        assert self.submit(commands.DescribeNodes(nodes)).refusal is None

    def steer(self, *pods: PodRequest) -> tuple[Start, ...]:
        return self.submit(commands.SteerPods(pods)).starts

    def claim(self, machine: str, pod: PodRequest) -> commands.Outcome:
        return self.submit(commands.ClaimPod(machine, pod))

    def mounted(self, machine: str, pod: PodRequest) -> Start:
        (start,) = self.claim(machine, pod).starts
        self.run(1)
        assert self.latest(start).state is State.RUNNING
        return self.latest(start)


def test_a_steered_start_is_placed_only_once_its_node_claims_it() -> None:
    fleet = Nodes(2)
    (start,) = fleet.steer(request("a"))
    fleet.run(60)
    waiting = fleet.latest(start)
    assert (waiting.state, waiting.attempt, waiting.gpus) == (State.QUEUED, 1, ())
    assert fleet.steer(request("a")) == (waiting,)

    fleet.claim(waiting.machine, request("a"))
    placed = fleet.latest(start)
    assert (placed.state, placed.attempt, placed.machine) == (State.PLACED, 1, waiting.machine)


def test_a_claim_from_another_node_moves_the_start_and_voids_the_first_pin() -> None:
    fleet = Nodes(2)
    (start,) = fleet.steer(request("a"))
    fleet.run(1)
    (other,) = {"k0", "k1"} - {start.machine}
    fleet.stuck.add(other)
    (claimed,) = fleet.claim(other, request("a")).starts
    assert (claimed.name, claimed.machine, claimed.attempt) == (start.name, other, 2)

    fleet.run(60)
    assert (fleet.latest(start).state, fleet.latest(start).machine) == (State.QUEUED, other)
    assert fleet.claim(start.machine, request("a")).refusal.code is Code.CONFLICT
    assert fleet.steer(request("b"))[0].machine == start.machine


def test_claims_are_idempotent_across_leaders_and_cover_all_versions() -> None:
    fleet = Nodes(1)
    start = fleet.mounted("k0", request("a", "m:1", "m:2"))
    fleet.fail_over()
    assert fleet.claim("k0", request("a", "m:2", "m:1")).starts == (start,)
    assert fleet.claim("k0", request("a", "m:1")).refusal.code is Code.CONFLICT
    fleet.submit(commands.RetireVersion("m:2"))
    assert fleet.claim("k0", request("a", "m:1", "m:2")).starts == (start,)
    assert fleet.claim("k0", request("b", "m:1", "m:2")).refusal.code is Code.VERSION_RETIRED
    assert fleet.submit(commands.PurgeVersion("m:2")).refusal.code is Code.CONFLICT


@pytest.mark.parametrize(
    "pod", [request("a", namespace="other"), request("a", "m:1", "secret:1"), request("a", "unpublished:1")]
)
def test_the_leader_checks_the_namespace_and_names_the_setting(pod: PodRequest) -> None:
    fleet = Nodes(1)
    (steered,) = fleet.steer(pod)
    assert steered.state is State.REFUSED
    for reason in (steered.reason, fleet.claim("k0", pod).refusal):
        assert (reason.code, reason.cause) == (Code.FORBIDDEN, NOT_ALLOWED)
        assert f"allowedVersions.{pod.owner.namespace}" in reason.message
    assert not fleet.catalog.starts


def test_nothing_is_allowed_by_default_and_a_claim_is_checked_afresh() -> None:
    assert PodAccess().refusal("default", ("m:1",))
    fleet = Nodes(1)
    fleet.steer(request("a"))
    fleet.submit(commands.AllowVersions(PodAccess()))
    assert fleet.claim("k0", request("a")).refusal.code is Code.FORBIDDEN


def test_allowances_from_before_a_restore_count_only_once_they_are_confirmed() -> None:
    fleet = Nodes(1)
    fleet.scheduler.committed(2, fleet.revision, fleet.now)
    claim = commands.ClaimPod("k0", request("a"))
    assert fleet.scheduler.submit(claim, fleet.now).refusal.code is Code.CATALOG_UNAVAILABLE
    fleet.scheduler.submit(commands.AllowVersions(PodAccess({"team": ("m:*",)})), fleet.now)
    assert fleet.scheduler.submit(claim, fleet.now).refusal is None


def test_a_key_that_the_gate_controller_enrolled_serves_only_pods() -> None:
    fleet = Nodes(0)
    fleet.submit(commands.EnrolMachine("new", "key-new", for_pods=True))
    ordinary = commands.RegisterAgent("new", "key-new", "p", 0, 0, replace(fleet.spec, kubernetes=False))
    assert fleet.submit(ordinary).refusal.code is Code.UNAUTHORIZED
    fleet.join("new")


def test_pods_and_our_own_starts_never_share_a_machine() -> None:
    fleet = Nodes(2)
    assert [start.machine for start in fleet.start("m:1", 9)] == ["m0"] * 8 + [None]
    assert fleet.submit(commands.CreateStarts("k", StartSpec("m:1", runtime=POD_RUNTIME), 1)).refusal
    assert fleet.submit(commands.CreateStarts("k", StartSpec("m:1", machine="k0"), 1)).starts[0].reason
    assert fleet.claim("m0", request("a")).refusal.code is Code.FORBIDDEN


def test_steering_counts_gpus_and_groups() -> None:
    fleet = Nodes(3)
    fleet.describe(k0=Node("uid", 3), k1=Node("uid", 8, ("all", "other")))
    starts = fleet.steer(*(request(str(i), gpus=2) for i in range(6)))
    assert sorted(start.machine or "" for start in starts) == ["", "k0", "k2", "k2", "k2", "k2"]
    assert starts[-1].reason.code is Code.NO_CAPACITY
    # Kubernetes knows better, so a node that looks full can still claim.
    assert fleet.mounted("k0", request("late", gpus=8)).machine == "k0"


def test_a_group_has_its_listed_machines_but_for_their_exceptions() -> None:
    fleet = Nodes(3)

    def machines(batch: str) -> set[str]:
        starts = fleet.steer(*(request(f"{batch}{i}", gpus=1, group="g") for i in range(32)))
        fleet.submit(commands.SteerPods((), tuple(start.owner.uid for start in starts)))
        fleet.run(1)
        return {start.machine for start in starts if start.machine}

    fleet.submit(commands.DescribeNodes({}, (PodGroup("g", ("k0", "k1", "late"), ""),)))
    assert machines("a") == {"k0", "k1"}
    fleet.join("late")
    fleet.describe(late=Node("uid", 8), k1=Node("uid", 8, ("g",)), k2=Node("uid", 8, ("g",)))
    assert machines("b") == {"k0", "k2", "late"}
    fleet.submit(commands.DescribeNodes({"k1": Node("uid", 8), "k2": Node("uid", 8)}, dropped=("g", "none")))
    assert machines("c") == set()


def test_only_unclaimed_starts_are_released_by_the_gate_or_expire() -> None:
    fleet = Nodes(3, stall_timeout_s=30)
    released, forgotten = fleet.steer(request("a"), request("b"))
    mounted = fleet.mounted("k2", request("c"))
    fleet.submit(commands.SteerPods((), ("a", "c", "unknown")))
    fleet.run(40)
    assert fleet.latest(released).state is State.STOPPED
    assert (fleet.latest(forgotten).state, fleet.latest(forgotten).reason.cause) == (
        State.FAILED,
        "unclaimed",
    )
    assert fleet.latest(mounted).state is State.RUNNING

    fleet.report("k2", holding(mounted, Phase.EXITED))
    fleet.commit()
    assert (fleet.latest(mounted).state, fleet.latest(mounted).reason) == (State.STOPPED, None)


def test_a_drain_moves_steered_starts_and_ends_no_claimed_one() -> None:
    fleet = Nodes(2)
    mounted = fleet.mounted("k0", request("a", gpus=1))
    (steered,) = fleet.steer(request("b", gpus=1))
    assert steered.machine == "k0"
    fleet.claim("k0", request("c", gpus=1))
    fleet.submit(commands.SetDuty(("k0",), Duty.DRAINING))
    later = fleet.mounted("k0", request("c", gpus=1))
    fleet.run(60)
    assert [fleet.latest(start).state for start in (mounted, later)] == [State.RUNNING] * 2
    assert fleet.latest(steered).machine == "k1"


def test_a_claimed_start_fails_where_it_is_instead_of_moving() -> None:
    fleet = Nodes(3)
    (rejected,) = fleet.claim("k0", request("a")).starts
    (orphaned,) = fleet.claim("k1", request("b")).starts
    fleet.report("k0", holding(rejected, Phase.REJECTED, Reason(Code.NO_DISK_SPACE, "full")))
    fleet.submit(commands.DeclareDead(("k1",)))
    assert [(s.state, s.reason.code) for s in map(fleet.latest, (rejected, orphaned))] == [
        (State.FAILED, Code.NO_DISK_SPACE),
        (State.FAILED, Code.MACHINE_DEAD),
    ]
    assert fleet.claim("k0", request("a")).starts[0].name != rejected.name


def test_a_machine_revives_with_its_pods_pin_under_a_new_id() -> None:
    fleet = Nodes(1)
    start = fleet.mounted("k0", request("a"))
    fleet.silence("k0")
    fleet.submit(commands.DeclareDead(("k0",)))
    assert fleet.latest(start).state is State.LOST
    assert fleet.claim("k0", request("b")).refusal.code is Code.MACHINE_DEAD

    fleet.restore("k0")
    renamed = replace(holding(start, Phase.READY), start_id="s-new", owner=start.owner)
    fleet.report("k0", renamed)
    fleet.commit()
    assert not fleet.catalog.machines["k0"].dead
    fleet.submit(commands.AdoptServers("k0", (renamed,)))
    adopted = fleet.catalog.start_of_pod["a"]
    assert (adopted.name, adopted.claimed) == ("s-new", True)
    assert fleet.steer(request("b"))[0].state is State.REFUSED


def test_a_withdrawal_ends_waiting_starts_and_forbids_new_mounts_to_the_others() -> None:
    fleet = Nodes(3)
    mounted, kept = (
        fleet.mounted("k0", request("a", gpus=1)),
        fleet.mounted("k0", request("b", "m:2", gpus=1)),
    )
    fleet.stuck.add("k1")
    (fetching,), (gated,) = fleet.claim("k1", request("c")).starts, fleet.steer(request("d"))
    fleet.submit(commands.AllowVersions(PodAccess({"team": ("m:2",)})))
    for start in map(fleet.latest, (fetching, gated)):
        assert (start.state, start.reason and start.reason.cause) == (State.FAILED, NOT_ALLOWED)
    assert [fleet.latest(start).state for start in (mounted, kept)] == [State.RUNNING] * 2

    def unmountable(generation: int) -> dict[str, Code]:
        orders = orders_for(fleet.catalog, fleet.catalog.machines["k0"], generation, fleet.revision)
        return {name: reason.code for name, reason in orders.unmountable.items()}

    assert unmountable(1) == {mounted.name: Code.FORBIDDEN}
    assert unmountable(2) == dict.fromkeys((mounted.name, kept.name), Code.CATALOG_UNAVAILABLE)


def test_a_node_with_another_store_or_address_is_no_clone_of_itself() -> None:
    fleet = Nodes(0)
    fleet.spec = replace(fleet.spec, host_id="before", hardware_id="before")
    fleet.join("k0")
    fleet.mounted("k0", request("a"))
    moved = replace(fleet.spec, host_id="after", hardware_id="after", peer_address="elsewhere:7410")
    successor = commands.RegisterAgent("k0", "key-k0", "next", 0, 0, moved)
    assert fleet.submit(successor).refusal.code is Code.NAME_IN_USE
    fleet.silence("k0")
    assert fleet.submit(successor).refusal is None


def test_the_gpus_of_a_pod_that_kubernetes_has_removed_are_free_for_steering() -> None:
    fleet = Nodes(1)
    gone = fleet.mounted("k0", request("gone"))
    (start,) = fleet.submit(commands.SteerPods((request("next"),), ("gone",))).starts
    assert start.machine == "k0"
    fleet.run(10)
    assert fleet.latest(gone).state is State.RUNNING


def test_a_group_neither_gives_nor_takes_a_plain_machines_label():
    fleet = Fleet(1)
    fleet.publish("m:1")
    fleet.spec = replace(fleet.spec, labels={"isolated": ""})
    fleet.join("labelled")
    fleet.submit(commands.DescribeNodes({}, (PodGroup("isolated", ("m0", "labelled", "late"), ""),)))
    fleet.spec = replace(fleet.spec, labels={})
    fleet.join("late")
    starts = fleet.submit(commands.CreateStarts("key", StartSpec("m:1", labels={"isolated": ""}), 3)).starts
    assert [start.machine for start in starts] == ["labelled", None, None]


def test_a_drained_node_takes_no_new_pod_until_it_is_uncordoned() -> None:
    fleet = Nodes(1)
    fleet.submit(commands.SetDuty(("k0",), Duty.DRAINING))
    assert "k0 is drained" in fleet.claim("k0", request("a")).refusal.message
    fleet.submit(commands.SetDuty(("k0",), Duty.ACTIVE))
    fleet.mounted("k0", request("a"))


def test_a_gated_pod_that_asks_for_other_copies_is_steered_afresh() -> None:
    fleet = Nodes(1)
    (first,), (second,) = fleet.steer(request("a", "m:1")), fleet.steer(request("a", "m:2"))
    assert fleet.latest(first).state is State.STOPPED
    assert (second.state, second.spec.versions) == (State.QUEUED, ("m:2",))


def with_quotas(**quotas: int) -> Nodes:
    fleet = Nodes(1)
    fleet.submit(commands.AllowVersions(PodAccess({"team": ("*",)})))
    for team, gpus in quotas.items():
        fleet.submit(commands.SetTeam(team, gpus))
        fleet.publish(f"{team}/m:1")
    return fleet


@pytest.mark.parametrize("first", ["m:1", "rich/m:1"])
def test_a_pod_counts_against_a_quota_whatever_the_order_of_its_volumes(first: str) -> None:
    fleet = with_quotas(rich=8, poor=2)
    fleet.mounted("k0", request("a", first, "poor/m:1", gpus=2))
    second = request("b", first, "poor/m:1", gpus=2)
    assert fleet.steer(second)[0].state is State.REFUSED
    assert fleet.claim("k0", second).refusal.cause == "over_quota"


def test_shares_of_gpus_count_against_a_quota_but_need_no_whole_gpu() -> None:
    fleet = with_quotas(poor=3)
    fleet.describe(k0=Node("uid", 0))
    pods = (request(uid, "poor/m:1", gpus=0) for uid in "ab")
    first, second = fleet.steer(*(replace(pod, spec=replace(pod.spec, gpu_shares=2)) for pod in pods))
    assert (first.machine, second.reason.cause) == ("k0", "over_quota")


def test_a_pod_that_has_left_the_api_gives_its_shares_of_gpus_back() -> None:
    fleet, pod = with_quotas(poor=3), request("a", "poor/m:1", gpus=0)
    fleet.mounted("k0", replace(pod, spec=replace(pod.spec, gpu_shares=2)))
    fleet.submit(commands.SteerPods((), ("a",)))
    assert fleet.catalog.quotas.used("poor") == 0


def test_gpus_that_only_the_node_knows_of_are_checked_when_it_claims_a_steered_start() -> None:
    fleet, pod = with_quotas(poor=3), request("a", "poor/m:1", gpus=1)
    fleet.steer(pod)
    too_many, enough = (replace(pod, spec=replace(pod.spec, gpu_shares=count)) for count in (3, 2))
    assert fleet.claim("k0", too_many).refusal.cause == "over_quota"
    fleet.mounted("k0", enough)
    assert fleet.catalog.quotas.used("poor") == 3


def test_pods_that_share_a_claim_are_charged_for_it_once_until_the_last_has_gone() -> None:
    def with_claim(uid: str, claim: str) -> PodRequest:
        pod = request(uid, "poor/m:1", gpus=0)
        return replace(pod, spec=replace(pod.spec, gpu_shares=2, claims={claim: 2}))

    fleet = with_quotas(poor=3)
    for uid in "ab":
        fleet.mounted("k0", with_claim(uid, "shared"))
    assert fleet.claim("k0", with_claim("c", "another")).refusal.cause == "over_quota"
    for uid, used in ("a", 2), ("b", 0):
        fleet.submit(commands.SteerPods((), (uid,)))
        assert fleet.catalog.quotas.used("poor") == used


def test_a_pod_of_two_teams_shows_neither_the_others_version() -> None:
    fleet = with_quotas(rich=8, poor=2)
    both = fleet.mounted("k0", request("a", "rich/m:1", "poor/m:1", gpus=1))
    one = fleet.mounted("k0", request("b", "m:1", "poor/m:1", gpus=1))
    assert [team_of(each, fleet.catalog.teams) for each in (both, one)] == ["", "poor"]
    assert [claimant_of(each) for each in (both, one)] == ["", "poor"]
