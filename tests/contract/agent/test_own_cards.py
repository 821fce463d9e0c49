"""A server can open only its own GPUs, and finds them under the names that it is given."""

from pathlib import Path

import pytest

from tests.support.agent.confined import confined, either_user, home, needs_root, output_of, shell, write
from weightline.agent.launcher import cards
from weightline.agent.launcher.cards import Cards
from weightline.records.reasons import WeightlineError

__all__ = ["home"]
MINORS = 2, 0, 1
"""Of the cards, in the order of the bus. The last has two slices."""
LISTING = "".join(f"GPU {n}: H100 (UUID: GPU-{n}abc)\n" for n in range(3))
LISTING += "".join(f"  MIG 3g.40gb     Device  {n}: (UUID: MIG-{n}fed)\n" for n in range(2))
REPORT = "GPU 00000000:03:00.0\n" + "".join(
    f"  MIG Device\n    Index    : {n}\n    GPU Instance ID  : {n + 1}\n    Compute Instance ID  : 0\n"
    for n in range(2)
)
RIGHTS = (
    "config 1\ngpu1/gi1/access 147\ngpu1/gi1/ci0/access 148\ngpu1/gi2/access 156\ngpu1/gi2/ci0/access 157\n"
)


@pytest.fixture
def driver(home: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Files stand for the devices. As after a boot, the one for unified memory is missing."""
    paths = {"_CONTROL": "nvidiactl", "_UNIFIED_MEMORY": "nvidia-uvm", "_CARD": "nvidia", "_DRIVER": "gpus"}
    for name, path in (paths | {"_SLICES": "mig-minors"}).items():
        monkeypatch.setattr(cards, name, f"{home}/driver/{path}")
    for name in ("nvidiactl", *(f"nvidia{minor}" for minor in MINORS)):
        write(home / "driver" / name, "")
    for number, minor in enumerate(MINORS):
        facts = f"Model: \t H100\nGPU UUID: \t GPU-{number}abc\nDevice Minor: \t {minor}\n"
        write(home / f"driver/gpus/0000:0{number + 1}:00.0/information", facts)
    write(home / "driver/mig-minors", RIGHTS)
    answers = f"[ $1 = -L ] && echo '{LISTING}' || echo '{REPORT}  Minor Number   : 1'"
    write(home / "bin/nvidia-smi", f"#!/bin/sh\n{answers}")
    write(home / "bin/nvidia-modprobe", f"#!/bin/sh\ntouch {home}/driver/nvidia-uvm")
    monkeypatch.setenv("PATH", f"{home}/bin:/usr/bin:/bin")
    monkeypatch.delenv("CUDA_VISIBLE_DEVICES", raising=False)
    return home / "driver"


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
