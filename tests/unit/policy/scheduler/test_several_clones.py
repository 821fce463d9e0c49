"""What a machine and its other clones may do once one clone has been refused."""

import pytest
from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet
from weightline.records.commands import DeclareDead, RegisterAgent
from weightline.records.reasons import Code


def original() -> Fleet:
    fleet = Fleet(0)
    fleet.spec = replace(fleet.spec, host_id="first boot", hardware_id="own")
    fleet.join("m0")
    fleet.publish("a:1")
    return fleet


def gets_in(fleet: Fleet, boot: str, hardware: str, address: str = "") -> bool:
    spec = replace(
        fleet.spec, host_id=boot, hardware_id=hardware, peer_address=address or fleet.spec.peer_address
    )
    return fleet.submit(RegisterAgent("m0", "key-m0", boot, 0, 0, spec)).refusal is None


def test_no_clone_takes_an_idle_machines_name_until_that_is_dead():
    fleet = original()
    clones = [(f"clone {number}", f"board {number}", f"10.0.0.{number}:1") for number in range(3)]
    assert not any(gets_in(fleet, *clone) for clone in clones[:2])
    fleet.silence("m0")
    assert not any(gets_in(fleet, *clone) for clone in clones)
    fleet.submit(DeclareDead(("m0",)))
    assert gets_in(fleet, *clones[0])


@pytest.mark.parametrize(
    ("clones", "let_in"), [(["other"], True), (["own"], False), (["own", "other"], False)]
)
def test_a_reboot_is_let_in_unless_a_clone_has_looked_just_like_it(clones, let_in):
    fleet = original()
    fleet.start("a:1")
    for hardware in clones:
        for _ in range(2):
            fleet.run(5)
            assert not gets_in(fleet, f"clone on {hardware}", hardware)
    fleet.silence("m0")
    assert gets_in(fleet, "second boot", "own") is let_in


def restore(fleet: Fleet) -> None:
    fleet.fail_over()
    fleet.scheduler.committed(9, fleet.revision, fleet.now)


def test_a_restore_does_not_give_the_name_back_to_a_host_that_was_replaced():
    fleet = original()
    first = RegisterAgent("m0", "key-m0", "first", fleet.catalog.machines["m0"].incarnation, 1, fleet.spec)
    fleet.spec = replace(fleet.spec, host_id="another host", hardware_id="other")
    fleet.join("m0", "second")
    restore(fleet)
    assert fleet.scheduler.submit(first, fleet.now).refusal.code is Code.NAME_IN_USE


@pytest.mark.parametrize(
    ("generation", "incarnation"), [(1, 1_000), (5, 1)], ids=["the same", "a new cluster's"]
)
def test_a_host_that_got_the_name_after_the_backup_keeps_it(generation, incarnation):
    fleet = original()
    fleet.start("a:1")
    fleet.run(2)
    restore(fleet)
    spec = replace(fleet.spec, host_id="another host", hardware_id="other")
    later = RegisterAgent("m0", "key-m0", "later", incarnation, generation, spec)
    assert fleet.scheduler.submit(later, fleet.now).refusal is None
