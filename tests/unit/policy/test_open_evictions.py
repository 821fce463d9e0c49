"""Open bugs: the copies that were asked for, or used last, are not the ones that go."""

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.policy.custody import MB, Cluster
from weightline.policy.agent import events
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges, RollLimits
from weightline.records.starts import StartSpec


def cluster_of(machines: int, size_mb: int, *versions: str) -> Cluster:
    """Each disk has 1,000 MB."""
    models = (manifest_of(name, **{name.replace(":", ""): size_mb * MB}) for name in versions)
    return Cluster(machines, *models)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with a holder to spare, none is told of it")
def test_a_burst_leaves_the_warmed_copies_although_there_is_one_more_than_was_asked_for():
    cluster = cluster_of(4, 400, "warm:1", "idle:1", "burst:1")
    for version in ("warm:1", "idle:1"):
        cluster.cache(version, *cluster.nodes)
    cluster.submit(commands.WarmVersion("warm:1", 3, False))
    cluster.run(10)
    cluster.submit(commands.CreateStarts("burst", StartSpec("burst:1", 8), 4))
    cluster.run(30)
    assert len(cluster.holders("warm:1")) >= 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a roll's copy is named only until it arrives")
def test_the_reserve_does_not_evict_the_release_that_a_roll_has_fetched():
    cluster, holders = cluster_of(3, 460, "chat:1", "chat:2"), [set[str]()]
    limits = RollLimits(max_unavailable=1, min_ready_s=30)
    cluster.submit(commands.SetDeployment("chat", StartSpec("chat:1", 8), 3, limits))
    cluster.run(40)
    cluster.submit(commands.ChangeDeployment("chat", DeploymentChanges(version="chat:2")))
    for _ in range(60):
        cluster.run(0.5)
        holders.append({*cluster.holders("chat:2")})
    assert holders[-1] and all(map(set.issubset, holders, holders[1:]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="uses of a copy are not recorded on the disk")
def test_the_reserve_spares_the_copy_that_was_used_last_before_the_agent_restarted():
    cluster = cluster_of(1, 290, "a:1", "b:1", "c:1")
    for version in ("a:1", "b:1", "c:1", "a:1"):
        cluster.cache(version, "m0")
        cluster.run(10)
    cluster.restart("m0")
    cluster.run(2)
    cluster.nodes["m0"].agent.tell(events.CapChanged(920 * MB))
    cluster.run(60)
    assert cluster.nodes["m0"].held == {"a:1", "c:1"}
