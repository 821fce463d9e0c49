"""Which versions the console says that a deployment is replacing."""

from tests.support.policy.deployments import change, chat, deployed, end_servers, rolled, run_until
from weightline.controller.api.snapshot import outgoing_versions


def test_the_good_release_is_not_called_outgoing_during_a_halt():
    fleet, _ = rolled(5, 2, gpus=1)
    end_servers(fleet, {}, of_release_s=5)
    run_until(fleet, lambda: chat(fleet).halted and fleet.running("a:1"))
    assert "a:1" not in outgoing_versions(chat(fleet), fleet.running())


def test_nor_beside_a_canary():
    fleet = deployed(5, 3)
    change(fleet, version="a:2", canary=1)
    assert outgoing_versions(chat(fleet), fleet.running()) == {}
    change(fleet, canary=None)
    assert outgoing_versions(chat(fleet), fleet.running()) == {"a:1": 3}
