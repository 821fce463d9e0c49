"""What tells a reboot from a clone, for an agent that is not root."""

import pytest
from msgspec.structs import replace

from tests.support.agent.hosts import add_card
from tests.support.paths import REPOSITORY
from tests.support.policy.scheduling import Fleet
from weightline.agent import host
from weightline.records.commands import RegisterAgent


def test_bonded_cards_and_the_units_copy_of_the_uuid_outlast_a_reboot(tmp_path, monkeypatch):
    unit = (REPOSITORY / "deploy/systemd/weightline-agent.service").read_text()
    assert f"/sys/class/dmi/id/product_uuid {host.BOARD_FROM_UNIT}\n" in unit
    monkeypatch.setattr(host, "BOOT_ID", tmp_path / "boot_id")
    monkeypatch.setattr(host, "BOARD_FROM_UNIT", tmp_path / "uuid")

    def boots(number: int) -> str:
        host.BOOT_ID.write_text(str(number))
        return host.hardware_id(tmp_path, tmp_path)

    add_card(tmp_path, "eth0", 2, "0a:00:00:00:00:05")
    (tmp_path / "net/eth0/addr_assign_type").write_text("1")
    assert boots(1) != boots(2)
    (tmp_path / "net/eth0/addr_assign_type").write_text("3")
    assert boots(1) == boots(2)
    before_the_upgrade = boots(2)
    host.BOARD_FROM_UNIT.write_text("one board")
    original = boots(3)
    assert boots(4) == original and original.startswith(f"{before_the_upgrade}/")
    host.BOARD_FROM_UNIT.write_text("another")
    assert boots(5) != original


@pytest.mark.parametrize(
    ("before", "after", "let_in"),
    [
        ("card", "card/a", True),
        ("card/a", "card/a", True),
        ("card/a", "card/b", False),
        ("card/a", "other/a", False),
    ],
)
def test_another_board_is_a_clone_but_a_board_that_was_not_known_is_not(before, after, let_in):
    fleet = Fleet(0)
    fleet.spec = replace(fleet.spec, host_id="first boot", hardware_id=before)
    fleet.join("m0")
    fleet.publish("m:1")
    fleet.start("m:1")
    fleet.run(2)
    fleet.silence("m0")
    spec = replace(fleet.spec, host_id="second boot", hardware_id=after)
    assert (fleet.submit(RegisterAgent("m0", "key-m0", "second", 0, 0, spec)).refusal is None) is let_in
