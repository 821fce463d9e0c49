"""What `warm` has asked for is made and goes last, and nothing goes for a start that cannot have the room."""

from tests.support.agent.fake_agent import manifest_of
from tests.support.policy.custody import MB, Cluster
from weightline.records import commands
from weightline.records.starts import State


def cluster_with(machines: int, **sizes: int) -> Cluster:
    return Cluster(machines, *(manifest_of(f"{name}:1", **{name: size * MB}) for name, size in sizes.items()))


def bystander(cluster: Cluster, version: str) -> str:
    return next(name for name in cluster.holders(version) if name not in cluster.custodians(version))


def test_the_copies_beside_a_warmed_one_go_by_their_last_use():
    cluster = cluster_with(1, apple=200, warmed=200, zebra=200, filler=200, new=200)
    for version in ("warmed:1", "zebra:1", "apple:1"):
        cluster.cache(version, "m0")
    cluster.submit(commands.WarmVersion("warmed:1", 1, False))
    cluster.run(6)
    cluster.start("filler:1", "m0")
    cluster.run(6)
    cluster.cache("new:1", "m0")
    assert cluster.nodes["m0"].held == {"apple:1", "warmed:1", "filler:1", "new:1"}


def test_a_warmed_copy_outlasts_an_idle_one_in_custody():
    cluster = cluster_with(5, idle=400, warmed=400, new=400)
    cluster.submit(commands.WarmVersion("warmed:1", 5, False))
    cluster.run(5)
    cluster.cache("idle:1", machine := bystander(cluster, "warmed:1"))
    cluster.run(15)
    cluster.cache("new:1", machine)
    assert cluster.nodes[machine].held == {"warmed:1", "new:1"}


def test_a_start_takes_a_marked_copy_before_an_older_one_that_needs_a_look():
    cluster = cluster_with(6, rare=400, common=400, new=400)
    cluster.cache("rare:1", "m0", "m1", "m2", "m3")
    cluster.cache("common:1", "m4", "m5", "m1", "m3")
    cluster.nodes["m0"].cut_at = cluster.now
    cluster.run(10)
    leases = cluster.nodes["m3"].agent.state.store.leases
    assert (leases.orders.thin, leases.orders.evictable) == (("rare:1",), ("common:1",))
    cluster.cache("new:1", "m3")
    assert cluster.nodes["m3"].held == {"rare:1", "new:1"} and not cluster.origin_looks


def test_a_request_to_keep_leaves_a_plain_one_in_force():
    cluster = cluster_with(4, chat=400)
    cluster.submit(commands.WarmVersion("chat:1", 4, False))
    cluster.submit(commands.WarmVersion("chat:1", 2, True))
    cluster.submit(commands.WarmVersion("chat:1", 1, True))
    cluster.run(5)
    assert (len(cluster.holders("chat:1")), len(cluster.state.leases)) == (4, 1)


def test_no_copy_goes_for_a_start_that_also_needs_the_room_of_one_that_the_origin_has_lost():
    cluster = cluster_with(4, hot=400, rare=400, huge=900)
    cluster.cache("hot:1", *cluster.nodes)
    cluster.cache("rare:1", machine := bystander(cluster, "hot:1"))
    cluster.lost.add("rare")
    start = cluster.start("huge:1", machine)
    cluster.run(15)
    assert cluster.latest(start).state is State.FAILED
    assert cluster.nodes[machine].held == {"hot:1", "rare:1"}
