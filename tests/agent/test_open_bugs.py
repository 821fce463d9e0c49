"""What is known to be wrong with the agent. The README's known issues describe each."""

import pytest

from weightline.agent.host import hardware_id


@pytest.mark.xfail(
    strict=True, reason="the hardware id follows the order in which Linux finds the network cards"
)
def test_the_hardware_id_stays_when_a_reboot_numbers_the_cards_differently(tmp_path):
    def boot(*names: str) -> str:
        for index, name in enumerate(names, 2):
            (card := tmp_path / "net" / name).mkdir(parents=True, exist_ok=True)
            for file, text in {
                "device": "",
                "addr_assign_type": 0,
                "address": name,
                "ifindex": index,
            }.items():
                (card / file).write_text(str(text))
        return hardware_id(tmp_path, tmp_path)

    assert boot("ethernet", "infiniband") == boot("infiniband", "ethernet")
