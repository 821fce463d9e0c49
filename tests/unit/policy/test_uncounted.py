"""What a Kubernetes node that is silent after a restore counts for in every quota."""

import msgspec
import pytest

from weightline.kubernetes.gate.cluster import Cluster
from weightline.kubernetes.objects import Node
from weightline.policy.state import CatalogState
from weightline.records.machines import Machine, MachineSpec


@pytest.mark.parametrize(
    ("allocatable", "gpus"),
    [
        ({"cpu": "8"}, 1024),  # It may offer any number through DRA.
        ({"nvidia.com/gpu": "8"}, 8),
        ({"nvidia.com/gpu": "4", "nvidia.com/mig-1g.5gb": "28"}, 32),
    ],
)
def test_it_is_its_gpus_and_its_shares_of_them(allocatable: dict[str, str], gpus: int) -> None:
    cluster, state = Cluster(), CatalogState()
    node = {"metadata": {"name": "n", "uid": "u"}, "spec": {}, "status": {"allocatable": allocatable}}
    cluster.set_node(msgspec.convert(node, Node))
    spec = MachineSpec("r0", 0, 1, 1, "127.0.0.1:1", {}, None, kubernetes=True)
    state.apply(Machine("n", spec, 1, "process", node=cluster.describe("n"), uncounted=True))
    assert state.quotas.uncounted() == gpus
