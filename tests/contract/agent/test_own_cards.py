"""A server can open only its own GPUs, and finds them under the names that it is given."""

from pathlib import Path

import pytest

from tests.support.agent.confined import confined, either_user, home, needs_root, output_of, shell
from tests.support.agent.driver import driver
from weightline.agent.launcher import cards
from weightline.agent.launcher.cards import Cards
from weightline.records.reasons import WeightlineError

__all__ = ["driver", "home"]


@pytest.mark.parametrize(
    ("names", "devices", "inside"),
    [
        ("0", "nvidia2", "0"),
        ("1 0", "nvidia0 nvidia2", "1 0"),
        ("GPU-1a", "nvidia0", "GPU-1a"),
        ("MIG-1fed", "nvidia1 nvidia-cap156 nvidia-cap157", "MIG-1fed"),
        ("7", "", ""),
        ("", "", ""),
    ],
)
def test_a_name_leads_to_the_devices_of_that_card(driver, names, devices, inside):
    (found := Cards()).look()
    share = found.share(names.split())
    assert [Path(path).name for path in share.devices] == devices.split() and [*share.names] == inside.split()


def test_a_card_that_nothing_knows_is_refused(driver):
    (found := Cards()).look()
    with pytest.raises(WeightlineError, match="which card GPU-9 is"):
        found.share(["GPU-9"])


def test_a_card_whose_device_is_missing_is_not_replaced_by_the_next(driver):
    (driver / "nvidia0").unlink()
    (found := Cards()).look()
    assert found.share(["2"]).devices[0] == f"{driver}/nvidia1"
    with pytest.raises(WeightlineError, match="lists GPU 1"):
        found.share(["1"])


async def test_a_launch_makes_the_devices_that_a_boot_leaves_out_and_numbers_its_cards_from_zero(
    home, driver
):
    runtime = shell("echo $CUDA_VISIBLE_DEVICES $0 $WEIGHTLINE_GPUS", "{gpu_devices}")
    assert await output_of(home, runtime, gpus=(1, 2)) == "0,1 0,1 1,2\n"
    assert (driver / "nvidia-uvm").exists()


@needs_root
@either_user
@pytest.mark.parametrize("own", [[], ["nvidia1", "nvidia-caps/nvidia-cap9"]])
def test_no_other_card_is_there_even_if_the_runtime_asks_for_it(home, user, own):
    nodes = "nvidia0 nvidia1 nvidia10 nvidia-caps/nvidia-cap8 nvidia-caps/nvidia-cap9 dri/renderD128 kfd"
    mounts = (
        "mount -t tmpfs -o mode=755 none /dev; mkdir /dev/shm /dev/nvidia-caps /dev/dri; "
        f"for n in null nvidiactl {nodes}; do mknod -m 666 /dev/$n c 1 3; done"
    )
    script = f"cd /dev; for n in nvidiactl {nodes}; do (echo > $n) 2>null && echo $n; done"
    asked = {"named": ["/dev/nvidia0"], "expose": ["/dev/nvidia*"], "cards": [f"/dev/{name}" for name in own]}
    server = confined(home, user, script, mounts, **asked)
    assert server.communicate()[0].split() == ["nvidiactl", *own]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only NVIDIA's cards are told apart")
def test_a_start_gets_only_its_own_cards_of_another_maker(home, monkeypatch):
    monkeypatch.setattr(cards, "_CARD", f"{home}/nvidia")
    (found := Cards()).look()
    assert found.share(["0"]).devices is not None
