"""What a machine and its other clones may do once one clone has been refused."""

import pytest
from msgspec.structs import replace

from tests.support.scheduling import Fleet
from weightline.records.commands import DeclareDead, RegisterAgent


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
