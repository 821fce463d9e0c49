"""Who gets a delta and who whole chunks, with the real leader and agents on fake disks."""

import pytest

from tests.support.agent.fake_agent import FakeAgent, manifest_of
from tests.support.policy.custody import MB
from tests.support.policy.rebuilding import Releases, delta_between, release, weights_of
from weightline.policy.agent.eviction import SPENT_DELTAS_KEPT
from weightline.policy.agent.rebuilds import PATIENCE_S
from weightline.records import commands
from weightline.records.guidance import Guidance
from weightline.records.orders import Orders
from weightline.records.starts import StartSpec, State

COLD = manifest_of("cold:1", cold=250 * MB)


def run_on(cluster: Releases, version: str, *machines: str | None, within_s: float = 2) -> list[str]:
    starts = [cluster.start(version, machine) for machine in machines]
    cluster.run(within_s)
    assert [cluster.latest(start).state for start in starts] == [State.RUNNING] * len(starts)
    return [cluster.latest(start).machine for start in starts]


def with_base_on(*machines: str, **options) -> Releases:
    cluster = Releases(4, COLD, **options)
    cluster.cache("hot:0", *machines)
    cluster.from_origin.clear()
    return cluster


def test_one_delta_enters_and_machines_with_no_base_are_fed_by_those_that_rebuild():
    cluster = with_base_on("m0", "m1")
    run_on(cluster, "hot:1", *cluster.nodes)
    assert cluster.from_origin == dict.fromkeys(("to-a1", "to-b1", "to-common1", "config1", "fresh1"), 1)
    assert [name for name in cluster.nodes if cluster.downloaded(name) & weights_of(1)] == ["m2", "m3"]
    assert cluster.state.inventories["m0"].versions == ("hot:0", "hot:1")
    assert cluster.state.custody.keys() == {"hot:0", "hot:1"}


def test_a_latecomer_gets_the_delta_from_a_neighbour():
    cluster = with_base_on("m0", "m1")
    run_on(cluster, "hot:1", "m0")
    cluster.origin_is_away = True
    run_on(cluster, "hot:1", "m1")
    assert not cluster.downloaded("m1") & weights_of(1)


def test_a_machine_that_is_behind_holds_none_of_the_releases_in_between():
    cluster = with_base_on("m0")
    run_on(cluster, "hot:4", "m0")
    assert cluster.nodes["m0"].held == {"hot:0", "hot:4"}
    assert {*cluster.nodes["m0"].agent.rebuilt} == weights_of(4)


def test_releases_that_a_site_learns_of_after_the_start_still_lead_on_from_its_base():
    def learn_of(number: int) -> None:
        delta = delta_between(release(number - 1), release(number))
        cluster.submit(commands.SaveVersion(release(number), 1, warm=0, delta=delta))
        cluster.models[f"hot:{number}"] = release(number)
        cluster.run(0.5)

    cluster = with_base_on("m0", count=1)
    cluster.origin_is_away, node = True, cluster.nodes["m0"]
    learn_of(4)
    start = cluster.start("hot:4", "m0")
    cluster.run(1)
    for number in (3, 2, 1):
        learn_of(number)
    assert node.agent.state._bases == ("hot:0",)
    cluster.origin_is_away = False
    cluster.run(3)
    assert cluster.latest(start).state is State.RUNNING and {*node.agent.rebuilt} == weights_of(4)


def test_a_holder_of_the_base_rebuilds_for_the_others_although_no_start_is_on_it():
    cluster = with_base_on("m0", cap_bytes=570 * MB)
    cluster.cache("cold:1", *cluster.nodes)
    run_on(cluster, "hot:1", "m1", "m2")
    assert not weights_of(1) & cluster.from_origin.keys()
    assert cluster.holders("hot:1") == ["m0", "m1", "m2"]


def test_starts_and_warming_go_where_the_base_is():
    cluster = Releases(12)
    cluster.cache("hot:0", "m3", "m7", "m8")
    cluster.submit(commands.WarmVersion("hot:1", 2, False))
    cluster.run(3)
    assert len(cluster.holders("hot:1")) == 2 and {*cluster.holders("hot:1")} <= {"m3", "m7", "m8"}
    assert {*run_on(cluster, "hot:3", None)} <= {*cluster.holders("hot:1")}
    assert not (weights_of(1) | weights_of(3)) & cluster.from_origin.keys()


def test_each_rank_stays_with_its_part_and_gets_only_that_part_s_delta():
    cluster = Releases(6, parts=True)
    cluster.cache("hot:0~0", "m4")
    cluster.cache("hot:0~1", "m1")
    cluster.from_origin.clear()
    (start, *_) = cluster.submit(commands.CreateStarts("key", StartSpec("hot:1", 1), 1)).starts
    cluster.run(3)
    assert cluster.latest(start.name).state is State.RUNNING
    assert (cluster.holders("hot:1~0"), cluster.holders("hot:1~1")) == (["m4"], ["m1"])
    assert "to-b1" not in cluster.downloaded("m4") and "to-a1" not in cluster.downloaded("m1")
    assert cluster.from_origin == dict.fromkeys(("to-a1", "to-b1", "to-common1", "config1", "fresh1"), 1)


def test_the_base_is_spared_although_the_orders_overtake_the_guidance():
    cluster = with_base_on("m0", "m1", "m2", "m3", cap_bytes=570 * MB)
    cluster.cache("cold:1", *cluster.nodes)
    cluster.run(10)
    node = next(node for name, node in cluster.nodes.items() if name not in cluster.custodians("hot:0"))
    start = cluster.start("hot:1", node.agent.name)
    guidance = [each for each in node.down if isinstance(each, Guidance)]
    for each in guidance:
        node.down.remove(each)
    cluster.attend(node.agent.name)
    node.down.extend(guidance)
    cluster.run(3)
    assert cluster.latest(start).state is State.RUNNING
    assert node.held == {"hot:0", "hot:1"} and {*node.agent.rebuilt} == weights_of(1)


def test_a_full_disk_waits_for_the_delta_although_the_guidance_overtakes_the_orders():
    cluster = with_base_on("m0", "m1", "m2", "m3", cap_bytes=570 * MB)
    cluster.cache("cold:1", *cluster.nodes)
    cluster.run(10)
    name = next(name for name in cluster.nodes if name not in cluster.custodians("cold:1"))
    cluster.origin_is_away, node = True, cluster.nodes[name]
    cluster.start("hot:1", name)
    orders = [each for each in node.down if isinstance(each, Orders)]
    for each in orders:
        node.down.remove(each)
    cluster.attend(name)
    assert "cold:1" in node.held
    node.down.extend(orders)
    cluster.run(2)
    (work,) = cluster.reports[name].work
    assert "cold:1" not in node.held and (work.base, work.falls_back) == ("hot:0", False)


@pytest.mark.parametrize("cap_mb", [300, 509])
def test_a_disk_with_no_room_for_the_base_or_the_delta_gets_the_release_whole(cap_mb):
    cluster = with_base_on("m0", cap_bytes=cap_mb * MB)
    run_on(cluster, "hot:1", "m0")
    assert cluster.downloaded("m0") >= weights_of(1)


@pytest.mark.parametrize("cap_mb", [300, 509, 550])
def test_warming_ends_however_little_room_there_is(cap_mb):
    cluster = with_base_on("m0", cap_bytes=cap_mb * MB)
    cluster.submit(commands.WarmVersion("hot:1", 4, False))
    cluster.run(30)
    assert cluster.holders("hot:1") == list(cluster.nodes)


@pytest.mark.parametrize("fault", ["lost", "wrong"])
def test_a_useless_delta_costs_one_whole_copy_for_all(fault):
    cluster = with_base_on("m0", "m1", "m2")
    getattr(cluster, fault).add("to-a1")
    run_on(cluster, "hot:1", *cluster.nodes, within_s=PATIENCE_S + 2)
    assert cluster.from_origin["a1"] == 1
    assert not cluster.state.versions["hot:1"].origin_broken


def test_while_the_origin_is_away_a_holder_feeds_a_machine_whose_delta_cannot_come():
    cluster = Releases(2)
    cluster.cache("hot:1", "m1")
    cluster.cache("hot:0", "m0")
    cluster.origin_is_away = True
    run_on(cluster, "hot:1", "m0", within_s=PATIENCE_S)


def test_a_delta_that_comes_late_still_takes_over():
    cluster = with_base_on("m0")
    cluster.origin_is_away = True
    start = cluster.start("hot:1", "m0")
    cluster.run(PATIENCE_S + 2)
    assert cluster.reports["m0"].work[0].falls_back
    cluster.origin_is_away, agent = False, cluster.nodes["m0"].agent
    while "hot:1~d" not in agent.state.store.listed_deltas():
        job = agent.state.store.usage.copies["hot:1~d"].job
        (agent.disk_chores() or [each for each in agent.fetch_chores() if job in each.args])[0]()
    cluster.run(1)
    assert cluster.latest(start).state is State.RUNNING and {*agent.rebuilt} == weights_of(1)


def test_a_purge_takes_the_delta_off_the_disks():
    cluster = with_base_on("m0")
    cluster.cache("hot:2", "m0")
    assert cluster.deltas_on("m0") == {"hot:1~d", "hot:2~d"}
    cluster.submit(commands.RetireVersion("hot:1"))
    cluster.submit(commands.PurgeVersion("hot:1"))
    cluster.run(2)
    assert cluster.deltas_on("m0") == {"hot:2~d"}


def test_the_deltas_of_a_long_stream_do_not_gather():
    cluster = Releases(1, count=SPENT_DELTAS_KEPT + 12)
    for number in range(SPENT_DELTAS_KEPT + 12):
        cluster.cache(f"hot:{number}", "m0")
    assert len(cluster.deltas_on("m0")) <= SPENT_DELTAS_KEPT + 1 + len(cluster.nodes["m0"].held)


def test_a_base_that_is_served_before_its_write_back_will_do():
    cluster = Releases(1)
    agent = cluster.nodes["m0"].agent
    agent.memory_bytes, agent.disk_is_slow = 4000 * MB, True
    cluster.restart("m0")
    cluster.run(1)
    agent.disk_chores = lambda: [each for each in FakeAgent.disk_chores(agent) if not hasattr(each, "args")]
    run_on(cluster, "hot:0", "m0")
    cluster.start("hot:1", "m0")
    cluster.run(2)
    assert not cluster.nodes["m0"].held and {*agent.rebuilt} == weights_of(1)


def test_an_estimate_counts_the_machines_with_the_base_as_nearly_warm():
    cluster = with_base_on("m0")
    near, far = cluster.scheduler.anywhere.offer("", StartSpec("hot:1", 1)).tiers
    assert (near.replicas, far.replicas) == (8, 24) and near.pinned_in_s < far.pinned_in_s / 3


@pytest.mark.parametrize("read_s", [0.5, 3, 9])
def test_the_base_is_spared_while_the_origin_is_read_for_another_victim(read_s):
    cluster = with_base_on("m0", "m1", "m2", "m3", cap_bytes=550 * MB)
    cluster.run(10)
    name = next(name for name in cluster.nodes if name not in cluster.custodians("hot:0"))
    answer, cluster.answer = cluster.answer, lambda _: False
    cluster.cache("cold:1", name)
    start = cluster.start("hot:1", name)
    cluster.run(read_s)
    cluster.answer = answer
    cluster.run(5)
    assert cluster.latest(start).state is State.RUNNING
    assert not cluster.downloaded(name) & weights_of(1)


@pytest.mark.parametrize(("origin", "within_s"), [("refuses", 3), ("hangs", 13)])
def test_the_base_gives_way_if_the_other_victim_cannot_be_confirmed(origin, within_s):
    cluster = with_base_on("m0", "m1", "m2", "m3", cap_bytes=550 * MB)
    cluster.run(10)
    name = next(name for name in cluster.nodes if name not in cluster.custodians("hot:0"))
    cluster.cache("hot:1", cluster.custodians("hot:0")[0])
    cluster.cache("cold:1", name)
    cluster.origin_is_away = True
    if origin == "hangs":
        cluster.answer = lambda _: False
    run_on(cluster, "hot:1", name, within_s=within_s)
    assert cluster.nodes[name].held == {"cold:1", "hot:1"}
