"""Which versions the console says that a deployment is replacing."""

from tests.policy.scheduler.test_taking_the_blame import chat, end_servers, rolled, run_until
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


def test_nor_while_it_takes_over_in_a_trial_that_shows_no_halt():
    fleet, machines = rolled(1, 2, gpus=4)
    end_servers(fleet, {machines[0]: 20})
    run_until(fleet, lambda: bool(chat(fleet).trial and fleet.running("a:1")))
    assert not chat(fleet).needs_operator and "a:1" not in outgoing_versions(chat(fleet), fleet.running())
