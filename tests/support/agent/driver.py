"""A stand-in for NVIDIA's driver, with three cards."""

from pathlib import Path

import pytest

from tests.support.agent.confined import write
from weightline.agent.launcher import cards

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
