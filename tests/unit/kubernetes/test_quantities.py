"""Any namespace can write a Pod's amounts, and an error in reading one would end both gate controllers."""

import pytest

from tests.support.kubernetes.control_plane import GPU, pod
from weightline.kubernetes.pods import gpus_of, spec_of


@pytest.mark.parametrize(("amount", "gpus"), [("2000m", 2), ("1E1", 10), ("1E", 1024), ("1e30", 1024)])
def test_any_amount_that_the_api_server_accepts_can_be_counted(amount: str, gpus: int) -> None:
    container = {"name": "server", "resources": {"limits": {GPU: amount}}}
    assert gpus_of(pod("p", containers=[container])) == gpus


@pytest.mark.parametrize("name", ["nvidia.com/mig-7g.80gb", "nvidia.com/gpu.shared", "amd.com/cpx_nps4"])
def test_shares_of_gpus_are_counted_apart_from_whole_ones(name: str) -> None:
    container = {"name": "server", "resources": {"limits": {name: "4", GPU: "1", "cpu": "2"}}}
    spec = spec_of(pod("p", "m:1", containers=[container]))
    assert (spec.gpus, spec.gpu_shares) == (1, 4)


def test_intels_gpus_count_but_their_memory_and_time_do_not() -> None:
    limits = {f"gpu.intel.com/{name}": "2" for name in ("xe", "i915", "millicores", "memory.max")}
    assert gpus_of(pod("p", containers=[{"name": "server", "resources": {"limits": limits}}])) == 4


def test_a_renamed_gpu_counts_once_it_is_listed(monkeypatch) -> None:
    monkeypatch.setattr("weightline.kubernetes.pods.RENAMED_GPUS", {"nvidia.com/a100", GPU})
    limits = {"nvidia.com/a100": "2", GPU: "1", "nvidia.com/hostdev": "4"}
    spec = spec_of(pod("p", "m:1", containers=[{"name": "server", "resources": {"limits": limits}}]))
    assert spec.charged_gpus == 3
