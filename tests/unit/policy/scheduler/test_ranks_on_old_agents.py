"""A setting that a deployment's agents cannot carry is refused."""

from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.records import commands
from weightline.records.deployments import DeploymentChanges


def test_a_priority_is_refused_until_the_replicas_agents_are_upgraded():
    fleet = Fleet(0)
    fleet.spec = replace(fleet.spec, level=2)
    fleet.join("m0")
    fleet.publish("a:1")
    fleet.scale("a:1", 1)
    fleet.run(5)
    command = commands.ChangeDeployment("chat", DeploymentChanges(priority=5))
    assert fleet.submit(command).refusal.cause == "upgrade_unfinished"
    fleet.upgrade_agents()
    fleet.join("m0")
    assert fleet.submit(command).refusal is None
