"""Which changes a machine with servers may come back with, and which show it to be a clone."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.agent.hosts import add_card
from tests.support.policy.scheduling import Fleet
from weightline.agent import host
from weightline.records.commands import RegisterAgent

ETHERNET = "0a:00:00:00:00:05"
INFINIBAND = "00:00:10:%s:fe:80:00:00:00:00:00:00:0c:42:a1:03:00:16:05:4c"
FIRST = {
    "boot": "first",
    "board": "one",
    "cards": (ETHERNET, INFINIBAND % "49"),
    "store": "store",
    "address": "10.0.0.1:1",
    "cpu": "processor\t: 0\nflags\t\t: fpu lm avx2\n",
}
VIRTUAL = {"cpu": "processor\t: 0\nflags\t\t: fpu hypervisor avx2\n"}
ARM = {"cpu": "processor\t: 0\nFeatures\t: fp asimd\n"}
NO_BOARD = {"board": ""}
MOVED = {"address": "10.0.0.2:1"}
REORDERED = {"cards": (INFINIBAND % "50", ETHERNET)}


@pytest.mark.parametrize(
    ("before", "changes", "let_in"),
    [
        ({}, REORDERED, True),
        (NO_BOARD, REORDERED, True),
        ({}, MOVED, True),
        ({}, {"store": "new"}, True),
        ({}, MOVED | REORDERED | {"store": "new"}, True),
        ({}, {"board": "another"}, False),
        ({}, {"cards": ("0a:00:00:00:00:06", INFINIBAND % "49")}, False),
        ({}, {"boot": "first", "store": "copy"}, False),
        (NO_BOARD, MOVED, False),
        ({"cards": ()}, MOVED, False),
        (VIRTUAL, REORDERED | {"store": "new"}, True),
        (VIRTUAL, MOVED, False),
        (ARM, MOVED, False),
        ({}, VIRTUAL | MOVED, False),
    ],
)
def test_a_machine_is_known_by_its_board_and_all_its_cards(tmp_path, monkeypatch, before, changes, let_in):
    def spec_of(classes: Path, boot, board, cards, store, address, cpu):
        (classes / "dmi/id").mkdir(parents=True)
        (classes / "dmi/id/product_uuid").write_text(board)
        host.BOOT_ID.write_text(boot)
        host.CPU_INFO.write_text(cpu)
        for index, card in enumerate(cards, 2):
            add_card(classes, f"card{index}", index, card)
        (root := tmp_path / store).mkdir(exist_ok=True)
        return replace(
            fleet.spec,
            peer_address=address,
            host_id=host.host_id(root),
            hardware_id=host.hardware_id(root, classes),
            hardware=host.hardware_facts(classes),
        )

    monkeypatch.setattr(host, "BOOT_ID", tmp_path / "boot_id")
    monkeypatch.setattr(host, "CPU_INFO", tmp_path / "cpuinfo")
    monkeypatch.setattr(host, "BOARD_FROM_UNIT", tmp_path / "absent")
    fleet = Fleet(0)
    fleet.spec = spec_of(tmp_path / "before", **FIRST | before)
    fleet.join("m0")
    fleet.publish("m:1")
    fleet.start("m:1")
    fleet.run(2)
    fleet.silence("m0")
    spec = spec_of(tmp_path / "after", **FIRST | before | {"boot": "second"} | changes)
    assert (fleet.submit(RegisterAgent("m0", "key-m0", "second", 0, 0, spec)).refusal is None) is let_in
