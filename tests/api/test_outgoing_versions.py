"""Which versions the console says that a deployment is replacing."""

from tests.policy.scheduler.test_taking_the_blame import chat, end_servers, rolled
from weightline.controller.api.snapshot import outgoing_versions


def test_the_good_release_is_not_called_outgoing_while_a_halt_is_on_trial():
    fleet, machines = rolled(5, 2, gpus=1)
    end_servers(fleet, dict.fromkeys(machines[:2], 5))
    for _ in range(400):
        fleet.run(0.25)
        if chat(fleet).trial and chat(fleet).needs_operator and fleet.running("a:1"):
            break
    assert chat(fleet).trial and fleet.running("a:1")
    assert "a:1" not in outgoing_versions(chat(fleet), fleet.running())
