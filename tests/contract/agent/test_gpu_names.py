"""No GPU is given out twice, whatever it is called, and a number means the GPU that the operator meant."""

from types import SimpleNamespace

import pytest

from weightline.agent.launcher.gpus import Gpus, order_variable
from weightline.records.reasons import WeightlineError

LISTING = "".join(f"GPU {n}: H100 (UUID: GPU-{n}abc-def)\n" for n in range(3))
SLICED = LISTING + "".join(f"  MIG 3g.40gb     Device  {n}: (UUID: MIG-{n}fed-cba)\n" for n in range(2))
UNLIKE = LISTING.replace("H100", "T4", 1)


@pytest.fixture
def machine(tmp_path, monkeypatch):
    def make(listing: str, visible: str = "", listed: tuple[int, ...] = ()) -> Gpus:
        (tool := tmp_path / "nvidia-smi").write_text(f"#!/bin/sh\necho '{listing}'")
        tool.chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path))
        monkeypatch.setenv("CUDA_VISIBLE_DEVICES", visible)
        return Gpus(SimpleNamespace(gpus=len(listed or visible.split(",")), gpu_indexes=listed))

    monkeypatch.delenv("CUDA_DEVICE_ORDER", raising=False)
    return make


@pytest.mark.parametrize(
    ("visible", "busy", "listing", "given"),
    [
        ("GPU-1abc-def,GPU-2abc-def", "1", LISTING, ("GPU-2abc-def",)),
        ("1,2", "GPU-1abc-def", LISTING, ("2",)),
        ("GPU-1a,GPU-2a", "GPU-1abc-def", "", ("GPU-2a",)),
        ("GPU-1abc-def,GPU-2abc-def", "1", "", None),
        ("GPU-1abc-def,GPU-2abc-def", "#1", UNLIKE, None),
        ("MIG-0fed-cba,GPU-1abc-def", "GPU-2abc-def", SLICED, ("GPU-1abc-def",)),
        ("GPU-2abc-def,GPU-1abc-def", "MIG-1fed-cba", SLICED, ("GPU-1abc-def",)),
        ("2,0", "MIG-1fed-cba", SLICED, ("0",)),
        ("MIG-0fed-cba,MIG-1fed-cba", "2", SLICED, None),
        ("MIG-0fed-cba,MIG-1fed-cba", "GPU-0abc-def", "", None),
    ],
)
def test_a_busy_gpu_is_not_given_under_another_name(machine, visible, busy, listing, given):
    gpus = machine(listing, visible)
    if given:
        assert gpus.assign((0,), {busy}) == given
    else:
        with pytest.raises(WeightlineError, match="only 0"):
            gpus.assign((0,), {busy})


def test_slices_and_whole_gpus_are_used_side_by_side(machine):
    offered = ["GPU-0abc-def", "MIG-0fed-cba", "GPU-1abc-def", "MIG-1fed-cba"]
    gpus, busy = machine(SLICED, ",".join(offered)), []
    for index in range(4):
        busy += gpus.assign((index,), busy)
    assert busy == offered


@pytest.mark.parametrize(("listing", "order"), [(LISTING, {}), (UNLIKE, {"CUDA_DEVICE_ORDER": "PCI_BUS_ID"})])
def test_listed_numbers_are_nvidia_smis(machine, listing, order):
    assert order_variable(machine(listing, listed=(1, 2)).by_bus) == order


def test_so_are_all_others_since_docker_and_the_devices_go_by_them(machine, monkeypatch):
    assert order_variable(machine(UNLIKE, "1,2").by_bus) == {"CUDA_DEVICE_ORDER": "PCI_BUS_ID"}
    monkeypatch.setenv("CUDA_DEVICE_ORDER", "FASTEST_FIRST")
    assert order_variable(machine(UNLIKE, listed=(1, 2)).by_bus) == {"CUDA_DEVICE_ORDER": "PCI_BUS_ID"}


def test_a_server_that_numbers_them_otherwise_may_be_on_any(machine):
    gpus = machine(UNLIKE, listed=(1, 2))
    assert gpus.assign((0,), gpus.as_busy(("1",), by_bus=True)) == ("2",)
    busy = gpus.as_busy(("1",), by_bus=False)
    with pytest.raises(WeightlineError, match="only 0"):
        gpus.assign((0,), busy)


@pytest.mark.parametrize(
    ("models", "earlier", "free"),
    [("LLLS", 0, "12"), ("LLLS", 1, "2"), ("SLLL", 0, "23"), ("LLLL", 1, "023")],
)
def test_but_not_on_one_that_cuda_cannot_have_put_in_that_place(machine, models, earlier, free):
    listing = "".join(f"GPU {n}: {model} (UUID: GPU-{n}abc)\n" for n, model in enumerate(models))
    gpus = machine(listing, "0,1,2,3")
    busy = gpus.as_busy((str(earlier),), by_bus=False)
    assert gpus.assign(tuple(map(int, free)), busy) == tuple(free)
    with pytest.raises(WeightlineError, match=f"only {len(free)}"):
        gpus.assign(tuple(range(len(free) + 1)), busy)


def test_a_restart_at_which_nvidia_smi_fails_keeps_the_order_of_the_running_servers(machine):
    gpus = machine("", "1,2")
    assert gpus.assign((0,), gpus.as_busy(("1",), by_bus=True)) == ("2",) and gpus.by_bus


@pytest.mark.xfail(strict=True, raises=WeightlineError, reason="the agent does not know CUDA's own order")
def test_an_earlier_server_holds_no_more_cards_than_were_booked_for_it(machine):
    gpus = machine(UNLIKE, "0,1,2")
    assert len(gpus.assign((1, 2), gpus.as_busy(("0",), by_bus=False))) == 2
