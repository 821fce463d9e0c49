"""Evictions of Pods that have no disk room, or whose node reports damage. The test plays the API server."""

from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from tests.support.agent.fake_pods import A, B, C, ask, commit_claim
from tests.support.agent.scene import Scene
from tests.support.kubernetes.control_plane import pod_spec
from weightline.kubernetes.gate import evictions
from weightline.kubernetes.objects import Pod
from weightline.policy.agent import events
from weightline.records.pods import KubernetesView, PodStarts
from weightline.records.starts import Owner, State
from weightline.records.views import ProgressView


def test_the_agent_reports_a_pod_for_as_long_as_it_waits_for_room() -> None:
    scene = Scene()
    ask(scene, "greedy", A, B, C)
    assert scene.report.roomless == ()
    commit_claim(scene)
    assert scene.report.roomless == ("greedy",)
    scene.agent.tell(events.VolumeReleased("greedy/0"))
    assert scene.report.roomless == ()


async def test_only_a_pod_that_has_held_gpus_in_vain_for_too_long_is_evicted(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    connection, calls, clock = AsyncMock(), Mock(), Mock()
    monkeypatch.setattr(evictions, "time", clock)
    calls.progress.return_value = PodStarts({"fetching": Mock(state=State.QUEUED)}, {})
    evicting = evictions.Evictions(connection, calls, lambda _: None)
    uids = "stuck", "fetching", "no-gpus", "elsewhere", "relieved"
    for uid in uids:
        spec = pod_spec("m:1", gpus=int(uid != "no-gpus"), nodeName="m1" if uid == "elsewhere" else "m0")
        evicting.set_pod(msgspec.convert({"metadata": {"name": uid, "uid": uid}, "spec": spec}, Pod))

    async def evicted_at(now: float, *roomless: str) -> list[str]:
        clock.monotonic.return_value = now
        await evicting.evict(KubernetesView({}, {}, (), (), (), {}, roomless=dict.fromkeys(roomless, "m0")))
        return [call.kwargs["name"] for call in connection.client.create.call_args_list]

    assert await evicted_at(0, *uids) == await evicted_at(299, *uids[:-1]) == []
    assert await evicted_at(300, *uids) == ["stuck"]
    assert "no_disk_space" in connection.client.patch.call_args.args[2]["message"]


async def test_a_machine_cannot_have_a_pod_on_another_node_evicted() -> None:
    connection = AsyncMock()
    evicting = evictions.Evictions(connection, Mock(), lambda _: None)
    for node in ("m0", "m1"):
        about = {"name": node, "uid": node}
        evicting.set_pod(msgspec.convert({"metadata": about, "spec": pod_spec("m:1", nodeName=node)}, Pod))
    damaged = Owner("", "m0", "m0"), Owner("", "m1", "m1")
    await evicting.evict(KubernetesView({}, {}, (), (), damaged, {}, damaged_on={"m0": "m0", "m1": "m0"}))
    assert [call.kwargs["name"] for call in connection.client.create.call_args_list] == ["m0"]


async def test_a_pod_that_waits_for_a_shared_file_has_room_and_stays(monkeypatch: pytest.MonkeyPatch) -> None:
    connection, calls = AsyncMock(), Mock()
    monkeypatch.setattr(evictions, "ROOM_WAIT_S", 0)
    waiting = Mock(state=State.QUEUED, progress=ProgressView("waiting", 0, 100, None))
    calls.progress.return_value = PodStarts({"sharing": waiting}, {})
    evicting, uids = evictions.Evictions(connection, calls, lambda _: None), ("sharing", "stuck")
    for uid in uids:
        spec = pod_spec("m:1", gpus=1, nodeName="m0")
        evicting.set_pod(msgspec.convert({"metadata": {"name": uid, "uid": uid}, "spec": spec}, Pod))
    await evicting.evict(KubernetesView({}, {}, (), (), (), {}, roomless=dict.fromkeys(uids, "m0")))
    assert [call.kwargs["name"] for call in connection.client.create.call_args_list] == ["stuck"]


async def test_only_a_pod_that_never_started_leaves_a_node_whose_store_has_failed(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    connection, calls = AsyncMock(), Mock()
    monkeypatch.setattr(evictions, "ROOM_WAIT_S", 0)
    calls.progress.return_value = PodStarts({}, {})
    evicting = evictions.Evictions(connection, calls, lambda _: None)
    for phase, node in ("Pending", "m0"), ("Running", "m0"), ("Pending", "m1"):
        about, spec = dict.fromkeys(("name", "uid"), f"{phase}-{node}"), pod_spec("m:1", nodeName=node)
        evicting.set_pod(msgspec.convert({"metadata": about, "spec": spec, "status": {"phase": phase}}, Pod))
    await evicting.evict(KubernetesView({}, {}, (), (), (), {}, failed_stores=("m0",)))
    assert [call.kwargs["name"] for call in connection.client.create.call_args_list] == ["Pending-m0"]
