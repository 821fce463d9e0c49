"""Known issues of the controllers."""

from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from tests.support.scheduling import Fleet
from weightline.controller.api.admission import Caller, ConcurrencyLimiter
from weightline.records import commands


@pytest.mark.xfail(
    strict=True, reason="a reboot with a new address is taken for a clone until the machine is dead"
)
def test_a_machine_with_servers_that_reboots_with_a_new_address_is_let_in():
    fleet = Fleet(0)
    fleet.spec = replace(fleet.spec, host_id="first boot", hardware_id="board")
    fleet.join("m0")
    fleet.publish("a:1")
    fleet.start("a:1")
    fleet.run(2)
    fleet.silence("m0")
    spec = replace(fleet.spec, host_id="second boot", peer_address="127.0.0.2:1")
    assert fleet.submit(commands.RegisterAgent("m0", "key-m0", "second", 0, 0, spec)).refusal is None


@pytest.mark.xfail(strict=True, reason="a flood that varies its User-Agent crowds out its own host and token")
def test_a_modest_program_passes_a_flood_that_poses_as_many():
    limiter = ConcurrencyLimiter(100)
    with ExitStack() as calls:
        for number in range(100):
            if limiter.has_room_for(caller := Caller("host", f"flood {number}")):
                calls.enter_context(limiter.held_by(caller))
        assert limiter.has_room_for(Caller("host", "modest"))
