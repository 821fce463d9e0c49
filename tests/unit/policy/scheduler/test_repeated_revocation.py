"""Several controllers repeat a lost revocation at once."""

from tests.support.policy.scheduling import Fleet
from weightline.controller.recovery import _commands_for
from weightline.etcd.lasting import Enrolled, Lasting
from weightline.records.commands import RegisterAgent


def test_a_late_repeat_spares_the_key_that_has_the_name_since():
    fleet = Fleet(1)
    facts = Lasting(revoked=frozenset({("m0", "key-m0")}), enrolled={"new": Enrolled("m0", False)})
    late = list(_commands_for(facts, fleet.catalog, 1))
    for command in _commands_for(facts, fleet.catalog, 1):
        assert fleet.submit(command).refusal is None
    assert fleet.submit(RegisterAgent("m0", "new", "second", 0, 0, fleet.spec)).refusal is None
    for command in late:
        assert fleet.submit(command).refusal is None
    enrolment = fleet.catalog.enrolments["m0"]
    assert (enrolment.credential, enrolment.revoked) == ("new", ("key-m0",))
    assert not fleet.catalog.machines["m0"].dead


def test_a_lost_revocation_is_repeated_although_the_next_key_has_the_name():
    fleet = Fleet(1)
    fleet.publish("a:1")
    fleet.start("a:1")
    fleet.run(2)
    facts = Lasting(revoked=frozenset({("m0", "earlier")}))
    for command in _commands_for(facts, fleet.catalog, 1):
        assert fleet.submit(command).refusal is None
    enrolment = fleet.catalog.enrolments["m0"]
    assert (enrolment.credential, enrolment.revoked) == ("key-m0", ("earlier",))
    assert len(fleet.running()) == 1 and not list(_commands_for(facts, fleet.catalog, 1))
