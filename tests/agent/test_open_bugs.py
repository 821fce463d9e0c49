"""What is known to be wrong with the agent. The README's known issues describe each."""

import pytest

from tests.agent.test_launcher import shell
from tests.support.launcher import kill_servers, launcher, until
from weightline.agent.host import hardware_id


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="hidden_file_shows_once_replaced: in a writable folder it shows until the keeper has reacted",
)
async def test_a_replaced_secret_in_a_writable_folder_is_hidden_however_slow_the_keeper_is(tmp_path):
    (key := tmp_path / "key").write_text("old secret")
    script = f"cd {tmp_path}; touch begun; until [ -e go ]; do sleep 0.01; done; cat key > seen; touch done"
    try:
        async with launcher(tmp_path, {"r": shell(script)}, hide=[str(key)]) as agent:
            start = agent.launch("r")
            await until((tmp_path / "begun").exists)
            (keeper := agent.server(start).parent()).suspend()
            await until(lambda: keeper.status() == "stopped")
            key.with_suffix(".new").write_text("new secret")
            key.with_suffix(".new").replace(key)
            (tmp_path / "go").touch()
            await until((tmp_path / "done").exists)
    finally:
        kill_servers(tmp_path)
    assert (tmp_path / "seen").read_text() == ""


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
