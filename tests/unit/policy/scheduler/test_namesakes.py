"""A deployment has nothing to do with a deleted one of its name."""

from tests.support.policy.attaching import CHAT, AttachingFleet
from tests.support.policy.deployments import deployed, versions
from weightline.policy.scheduler.attachments.controller import WORK_PER_STEP
from weightline.records import commands
from weightline.records.deployments import RollLimits
from weightline.records.starts import StartSpec

MAKE_AGAIN = commands.SetDeployment("chat", StartSpec("m:2"), 1, RollLimits())


def test_it_gets_none_of_the_attachments():
    fleet = AttachingFleet(1)
    fleet.scale("m:1", 0)
    for number in range(2 * WORK_PER_STEP):
        fleet.scheduler.submit(commands.Attach(CHAT, f"n{number}", "a:1", 1), fleet.now)
    fleet.scheduler.submit(commands.DeleteDeployment("chat"), fleet.now)
    assert fleet.submit(MAKE_AGAIN).refusal is None and not fleet.catalog.attached_to(CHAT)
    fleet.attach("n1999", "a:1")
    fleet.run(5)
    assert fleet.loaded(fleet.running()[0].name) == {"n1999": "a:1"} and len(fleet.catalog.attachments) == 1


def test_it_neither_waits_for_the_drains_nor_shortens_them():
    fleet = deployed(8, 4, drain_s=600)
    draining = {start.name for start in fleet.running()}
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.scale("a:2", 2, drain_s=0)
    fleet.run(5)
    assert versions(fleet) == ["a:2"] * 2
    fleet.submit(commands.StopStarts(tuple(draining)))
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.run(5)
    assert fleet.catalog.starts.keys() == draining
