"""Reading a Pod's wishes, and which Nodes suit them."""

from typing import Any

import pytest

from tests.support.kubernetes.control_plane import GPU, node, pod
from weightline.kubernetes.gate.cluster import MAX_IDLE_GROUPS, Cluster
from weightline.kubernetes.gate.constraints import Constraints
from weightline.kubernetes.pods import gpus_of

TAINT = {"key": "team", "value": "a", "effect": "NoSchedule"}


def required(*terms: list[tuple[str, ...]]) -> dict[str, Any]:
    listed = [
        {"matchExpressions": [{"key": key, "operator": op, "values": values} for key, op, *values in term]}
        for term in terms
    ]
    selector = {"nodeSelectorTerms": listed}
    return {"affinity": {"nodeAffinity": {"requiredDuringSchedulingIgnoredDuringExecution": selector}}}


@pytest.mark.parametrize(
    ("wishes", "node_spec", "suits"),
    [
        ({"nodeSelector": {"zone": "a"}}, {}, True),
        ({"nodeSelector": {"zone": "a", "pool": "x"}}, {}, False),
        (required([("zone", "In", "b")], [("memory", "Gt", "40")]), {}, True),
        (required([("zone", "In", "a"), ("memory", "Lt", "80")]), {}, False),
        (required([("pool", "NotIn", "x"), ("pool", "DoesNotExist"), ("zone", "Exists")]), {}, True),
        (required([("zone", "Gt", "1")]), {}, False),
        (required([]), {}, False),
        ({}, {"taints": [TAINT]}, False),
        ({}, {"taints": [TAINT | {"effect": "PreferNoSchedule"}]}, True),
        ({"tolerations": [{"operator": "Exists"}]}, {"taints": [TAINT], "unschedulable": True}, True),
        ({"tolerations": [TAINT | {"value": "b"}]}, {"taints": [TAINT]}, False),
        ({"tolerations": [TAINT | {"effect": "NoExecute"}]}, {"taints": [TAINT]}, False),
        ({"tolerations": [TAINT]}, {"taints": [TAINT], "unschedulable": True}, False),
    ],
)
def test_nodes_suit_as_kubernetes_documents(wishes: Any, node_spec: Any, suits: bool) -> None:
    cluster = Cluster()
    cluster.set_node(node("early", labels={"zone": "a", "memory": "80"}, **node_spec))
    group = cluster.group_for(Constraints.of(pod("p", **wishes).spec))
    cluster.set_node(node("late", labels={"zone": "a", "memory": "80"}, **node_spec))
    assert [cluster.fits(name, group, 8) for name in ("early", "late")] == [suits, suits]


def test_init_containers_take_turns_with_their_gpus_but_sidecars_keep_theirs() -> None:
    def container(gpus: int, **more: str) -> dict[str, Any]:
        return {"name": "c", "resources": {"limits": {GPU: str(gpus)}}} | more

    sidecar = container(1, restartPolicy="Always")
    assert gpus_of(pod("p", gpus=2, initContainers=[container(4), sidecar])) == 4
    assert gpus_of(pod("p", gpus=2, initContainers=[sidecar, container(4)])) == 5
    assert gpus_of(pod("p", gpus=4, initContainers=[container(1), sidecar])) == 5


def test_idle_groups_are_bounded() -> None:
    cluster = Cluster()
    cluster.set_node(node("n"))
    specs = (pod("p", tolerations=[{"key": str(i)}]).spec for i in range(MAX_IDLE_GROUPS + 10))
    groups = [cluster.group_for(Constraints.of(spec)) for spec in specs]
    cluster.set_node(node("late"))
    cluster.drop_idle_groups({groups[0]})
    kept = {groups[0], *groups[-MAX_IDLE_GROUPS:]}
    assert set(cluster.groups) == set(cluster.describe("late").exceptions) == kept


def test_a_new_group_changes_no_node_and_a_changed_node_changes_no_group() -> None:
    cluster = Cluster()
    for name, zone in (("stays", "a"), ("leaves", "a"), ("deleted", "a"), ("joins", "b")):
        cluster.set_node(node(name, labels={"zone": zone}))
    cluster.changed.clear()
    group = cluster.group_for(Constraints.of(pod("p", nodeSelector={"zone": "a"}).spec))
    assert not cluster.changed
    cluster.set_node(node("leaves", labels={"zone": "b"}))
    cluster.set_node(node("joins", labels={"zone": "a"}))
    cluster.remove_node("deleted")
    assert cluster.groups[group].machines == ("deleted", "leaves", "stays")
    names = ["stays", "leaves", "deleted", "joins"]
    assert [cluster.describe(name).exceptions for name in names] == [(), (group,), (group,), (group,)]
    assert [cluster.fits(name, group, 1) for name in names] == [True, False, False, True]
