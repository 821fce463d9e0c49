"""Whether a budget is waiting for a repair, from Pods as the API server gives them. The test plays that."""

from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from lightkube import ApiError
from lightkube.models.meta_v1 import Status

from tests.support.agent.fake_pods import A, ask, commit_claim, run_pod
from tests.support.agent.scene import Scene
from tests.support.kubernetes.control_plane import pod_spec
from weightline.kubernetes.gate import evictions
from weightline.kubernetes.gate.cluster import Cluster
from weightline.kubernetes.gate.settings import Settings
from weightline.kubernetes.gate.steering import Steering
from weightline.kubernetes.gate.upkeep import Upkeep
from weightline.kubernetes.objects import Budget, Pod
from weightline.policy.agent import events
from weightline.records.pods import COPY_DAMAGED, KubernetesView, PodStarts
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.reports import Phase
from weightline.records.starts import Owner, Start, StartSpec, State

ON_M0 = dict.fromkeys("ab", "m0")


class Site:
    """One budget over a StatefulSet, whose Pods `a` and `b` serve on a damaged copy."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, form: dict, expected: int, desired: int, scale: int):
        async def listing(*_: object, **__: object):
            status = {"expectedPods": expected, "desiredHealthy": desired, "currentHealthy": 2}
            yield msgspec.convert({"spec": {"selector": {}} | form, "status": status}, Budget)

        self.part: str | None = None
        self.clock, self.connection = Mock(), AsyncMock()
        self.clock.monotonic.return_value, self.wrong_bytes = 0, {}
        monkeypatch.setattr(evictions, "time", self.clock)
        kube, calls = self.connection.client, Mock()
        kube.list, kube.get.return_value.spec.replicas = listing, scale
        kube.create.side_effect = ApiError(status=Status(code=429, message="its budget refuses"))
        calls.progress.return_value = PodStarts({}, {})
        self.steering = Steering(self.connection, calls, Cluster(), Settings)
        self.evictions = evictions.Evictions(self.connection, calls, lambda _: None, self.steering.is_barred)
        for name in "ab":
            self.add(name, "Running", ready=True)

    def add(self, name: str, phase: str, ready: bool = False, mounts: bool = True, **more: str) -> None:
        owners = [{"kind": "StatefulSet", "name": "chat"}]
        about = {"name": name, "uid": name, "namespace": "ns", "ownerReferences": owners} | more
        spec = pod_spec("m:1", nodeName="m0") if mounts else {"containers": []}
        if self.part:
            spec["volumes"][0]["csi"]["volumeAttributes"]["part"] = self.part
        status = {"phase": phase, "conditions": [{"type": "Ready", "status": str(ready)}]}
        self.evictions.set_pod(msgspec.convert({"metadata": about, "spec": spec, "status": status}, Pod))

    async def deletes(self, at: float = 0, **awaiting_repair: str) -> bool:
        copy = f"m:1~{self.part}" if self.part else "m:1"
        damaged, unsound = tuple(Owner("ns", name, name) for name in "ab"), dict.fromkeys("ab", (copy,))
        view = KubernetesView({}, {}, (), (), damaged, {}, unsound=unsound, awaiting_repair=awaiting_repair)
        view = msgspec.structs.replace(view, wrong_bytes=self.wrong_bytes, damaged_on=ON_M0)
        for now in (at, at + evictions.CIRCLE_S):
            self.clock.monotonic.return_value = now
            await self.evictions.evict(view)
        return self.connection.delete_pod.called


@pytest.mark.parametrize(
    ("form", "expected", "scale", "deleted"),
    [
        ({"maxUnavailable": 1}, 4, 0, True),
        ({"minAvailable": "75%"}, 4, 0, True),
        ({"minAvailable": 3}, 3, 4, True),
        ({"minAvailable": 3}, 3, 3, False),
        ({"maxUnavailable": 0}, 3, 3, False),
    ],
)
async def test_pods_that_are_yet_to_be_made_hide_no_circle(monkeypatch, form, expected, scale, deleted):
    site = Site(monkeypatch, form, expected, 3, scale)
    site.add("c", "Pending")
    assert await site.deletes(c="m0") == deleted


@pytest.mark.parametrize("mounted", ["0", "1"])
async def test_a_successor_waits_for_the_repair_of_its_own_part_and_of_no_other(monkeypatch, mounted):
    site = Site(monkeypatch, {"maxUnavailable": 1}, 3, 2, 3)
    site.part = mounted
    site.add("c", "Pending")
    site.part = "0"
    assert await site.deletes(c="m0") == (mounted == "0")


async def test_a_successor_that_was_refused_for_another_reason_breaks_no_budget(monkeypatch):
    site = Site(monkeypatch, {"maxUnavailable": 1}, 3, 2, 3)
    site.add("c", "Pending")
    assert not await site.deletes()
    assert not await site.deletes(c="another-node")
    assert await site.deletes(c="m0")


async def test_a_budget_does_not_keep_pods_on_wrong_bytes_for_a_successor_that_is_refused(monkeypatch):
    site = Site(monkeypatch, {"maxUnavailable": 1}, 3, 2, 3)
    site.add("c", "Pending")
    site.wrong_bytes = {"m0": ("other:1",), "m1": ("m:1",)}
    assert not await site.deletes()
    site.wrong_bytes = {"m0": ("m:1",)}
    assert await site.deletes()


@pytest.mark.parametrize("code", [Code.VERSION_RETIRED, Code.FORBIDDEN, Code.CATALOG_UNAVAILABLE])
async def test_nor_for_a_gated_successor_that_may_run_nowhere(monkeypatch, code):
    site = Site(monkeypatch, {"maxUnavailable": 1}, 3, 2, 3)
    about = {"name": "c", "uid": "c", "namespace": "ns"}
    gated = msgspec.convert({"metadata": about, "spec": pod_spec("m:1"), "status": {"phase": "Pending"}}, Pod)
    for follower in (site.evictions, site.steering):
        follower.set_pod(gated)
    refused = Mock(state=State.REFUSED, machine=None, reason=Reason(code, "no"))
    site.steering._take(list(site.steering._gated.values()), PodStarts({"c": refused}, {}))
    assert not await site.deletes()
    site.wrong_bytes = {"m0": ("m:1",)}
    assert await site.deletes() == (code is not Code.CATALOG_UNAVAILABLE)


@pytest.mark.parametrize("other", [{"mounts": False}, {"deletionTimestamp": "soon"}])
async def test_a_pod_that_may_become_healthy_is_awaited_but_not_for_ever(monkeypatch, other):
    """A leader that waits for its workers, or a Pod that its StatefulSet is about to replace."""
    site = Site(monkeypatch, {"maxUnavailable": 2}, 4, 2, 4)
    site.add("c", "Pending")
    site.add("d", "Running", **other)
    assert not await site.deletes(800, c="m0")
    site.add("d", "Running", **other)
    assert await site.deletes(900, c="m0")


async def test_a_circle_must_be_seen_to_last(monkeypatch):
    """It was seen once before the controllers went away, and is seen once when they are back."""
    site = Site(monkeypatch, {"maxUnavailable": 1}, 3, 2, 3)
    site.add("c", "Pending")
    damaged, unsound = tuple(Owner("ns", name, name) for name in "ab"), dict.fromkeys("ab", ("m:1",))
    view = KubernetesView({}, {}, (), (), damaged, {}, unsound=unsound, awaiting_repair={"c": "m0"})
    view = msgspec.structs.replace(view, damaged_on=ON_M0)
    calls = Mock()
    calls.read.side_effect = view, WeightlineError(Code.CATALOG_UNAVAILABLE, "away"), view
    upkeep = Upkeep(AsyncMock(), calls, Cluster(), Mock(), site.evictions, Settings, Mock())
    for now in (0, 1, 60):
        site.clock.monotonic.return_value = now
        with suppress(WeightlineError):
            await upkeep._compare()
    assert not site.connection.delete_pod.called
    assert await site.deletes(60, c="m0")


async def test_two_budgets_do_not_keep_a_pod_that_cannot_start(monkeypatch):
    site = Site(monkeypatch, {"minAvailable": 2}, 2, 2, 2)
    site.connection.client.create.side_effect = ApiError(status=Status(code=500, message="more than one"))
    assert not await site.deletes()
    status = {"containerStatuses": [{"state": {"waiting": {}}}]}
    crashed = {"metadata": {"name": "a", "uid": "a", "namespace": "ns"}, "status": status}
    site.evictions.set_pod(msgspec.convert(crashed | {"spec": pod_spec("m:1", nodeName="m0")}, Pod))
    assert await site.deletes(10)


def test_the_agent_reports_only_the_pods_that_wait_for_others_to_leave_a_damaged_copy() -> None:
    scene = Scene()
    run_pod(scene, "old", A)
    scene.agent.corrupt("a")
    scene.agent.tell(events.VerifyAsked(1, None))
    scene.settle()
    ask(scene, "new", A)
    assert scene.report.awaiting_repair == ()
    commit_claim(scene)
    assert scene.report.awaiting_repair == ("new",)
    scene.agent.tell(events.VolumeReleased("new/0"))
    assert scene.report.awaiting_repair == ()
    assert scene.report.wrong_bytes == (A.version,)


def test_a_pod_whose_mount_is_on_another_disk_is_in_nobodys_way_after_a_restart() -> None:
    scene = Scene()
    scene.starts["old"] = start = Start(
        "old", StartSpec(A.version, machine="m0"), State.RUNNING, 0, "m0", 1, owner=Owner("ns", "old", "old")
    )
    scene.agent.tell(events.PodsFound((events.PodPin(start, ("old/0",)),), frozenset()))
    scene.settle()
    scene.crash()
    scene.settle()
    ask(scene, "new", A)
    name = commit_claim(scene)
    assert (scene.report.awaiting_repair, scene.report.wrong_bytes) == ((), ())
    assert (scene.phase(name), scene.holding("old").reason.cause) == (Phase.PINNED, COPY_DAMAGED)


def test_a_pod_whose_folder_was_deleted_has_wrong_bytes_after_a_restart() -> None:
    scene = Scene()
    scene.starts["old"] = start = Start(
        "old", StartSpec(A.version, machine="m0"), State.RUNNING, 0, "m0", 1, owner=Owner("ns", "old", "old")
    )
    scene.agent.tell(events.PodsFound((events.PodPin(start, ("old/0",)),), frozenset()))
    scene.settle()
    scene.agent.deleted_under_mounts = frozenset([A.version])
    scene.crash()
    scene.settle()
    assert scene.report.wrong_bytes == (A.version,)
