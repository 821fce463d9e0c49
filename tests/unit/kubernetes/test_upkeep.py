"""The gate controller's comparison of the catalog with the cluster. The test plays both."""

from unittest.mock import AsyncMock, MagicMock, Mock

import msgspec
import pytest

from tests.support.kubernetes.control_plane import pod_spec
from weightline.kubernetes.gate import upkeep
from weightline.kubernetes.gate.cluster import Cluster
from weightline.kubernetes.gate.settings import Settings
from weightline.kubernetes.objects import Node, Pod
from weightline.kubernetes.pods import ENROLLED_LABEL, MACHINE_LABEL, NOT_READY_TAINT
from weightline.records.pods import KubernetesView
from weightline.records.starts import Owner


class Site:
    """One tainted Node, whose driver has registered and whose machine answers."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, enrolled: str = "", asking: bool = False) -> None:
        self.kube, self.steering, self.cluster, self.clock, calls = (
            AsyncMock(),
            Mock(),
            Cluster(),
            Mock(),
            Mock(),
        )
        monkeypatch.setattr(upkeep, "time", self.clock)
        about = {"name": "n", "uid": "new", "labels": {MACHINE_LABEL: "n", ENROLLED_LABEL: enrolled}}
        spec = {"taints": [{"key": NOT_READY_TAINT, "effect": "NoSchedule"}]}
        self.cluster.set_node(msgspec.convert({"metadata": about, "spec": spec}, Node))
        calls.read.return_value = KubernetesView({}, {"n": None}, (), (), (), {}, with_gpus=("gone", "bound"))
        calls.progress = lambda uids: Mock(starts={uid: Mock(owner=Owner("", "", uid)) for uid in uids})
        self.kube.list = MagicMock()
        self.upkeep = upkeep.Upkeep(
            self.kube, calls, self.cluster, self.steering, AsyncMock(), Settings, lambda _: asking
        )

    async def compare_at(self, now: float) -> None:
        self.clock.monotonic.return_value = now
        await self.upkeep._compare()


@pytest.mark.parametrize(
    ("enrolled", "asking", "untainted"),
    [("new", False, [True, True]), ("", False, [False, True]), ("old", True, [False, False])],
)
async def test_a_taint_stays_while_the_agent_that_answers_may_be_another_hosts(
    monkeypatch: pytest.MonkeyPatch, enrolled: str, asking: bool, untainted: list[bool]
) -> None:
    site = Site(monkeypatch, enrolled, asking)
    for now, expected in zip((0, 10), untainted, strict=True):
        await site.compare_at(now)
        assert site.kube.patch.called == expected


async def test_a_start_gives_up_the_gpus_that_kubernetes_does_not_count(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    site = Site(monkeypatch)
    await site.compare_at(0)
    assert not site.steering.free_gpus_of.called
    late = {"metadata": {"uid": "bound"}, "spec": pod_spec("m:1", gpus=1, nodeName="n")}
    site.cluster.set_pod(msgspec.convert(late, Pod))
    await site.compare_at(10)
    site.steering.free_gpus_of.assert_called_once_with("gone")
