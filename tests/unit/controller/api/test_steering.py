"""A gated Pod's message is true of its versions. The test plays the leader and the other sites."""

import asyncio
from unittest.mock import AsyncMock, Mock

from weightline.controller.api import kubernetes
from weightline.kubernetes.gate.verdicts import verdict_on
from weightline.records.commands import Outcome
from weightline.records.pods import PodAccess, PodRequest, SteerBody
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Owner, Start, StartSpec, State
from weightline.records.views import ProgressView


def controller(*starts: Start) -> Mock:
    api = Mock()
    api.state.pod_access, api.state.versions = PodAccess({"team": ("*",)}), {"m:1", "draft:1"}
    api.core.submit = AsyncMock(return_value=Outcome(starts=starts))
    return api


async def test_a_version_of_which_no_site_can_tell_is_not_called_unknown() -> None:
    async def make_known(versions: list[str]) -> None:
        if versions == ["slow:1"]:
            await asyncio.Event().wait()
        if versions == ["cut:1"]:
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "nobody answers")

    api = controller()
    api.core.names.make_known = make_known
    pods = [
        PodRequest(Owner("team", uid, uid), StartSpec(f"{uid}:1")) for uid in ("slow", "cut", "free", "m")
    ]
    stranger = PodRequest(Owner("other", "stranger", "stranger"), StartSpec("cut:1"))
    answer = await kubernetes.steer_pods(api, SteerBody((*pods, stranger)), None)

    assert [pod.owner.uid for pod in api.core.submit.call_args.args[0].pods] == ["free", "m", "stranger"]
    assert {uid: reason.code for uid, reason in answer.undecided.items()} == dict.fromkeys(
        ("slow", "cut"), Code.ORIGIN_UNAVAILABLE
    )


async def test_a_fetch_is_named_for_the_version_that_the_node_lacks() -> None:
    pod = PodRequest(Owner("team", "p", "u"), StartSpec("m:1", with_versions={"v1": "draft:1"}))
    api = controller(Start("s", pod.spec, State.QUEUED, 0.0, "k0", owner=pod.owner))
    api.state.sources = {"m:1": {"k0"}, "draft:1": set()}.get
    view = api.render.start.return_value = Mock(
        state=State.QUEUED,
        machine="k0",
        version="m:1",
        part=None,
        reason=None,
        with_versions=pod.spec.with_versions,
        progress=ProgressView("fetching", 1, 9, None),
    )
    answer = await kubernetes.steer_pods(api, SteerBody((pod,)), None)
    assert verdict_on(view, 0, answer.lacking["u"]).message.startswith("fetching draft:1 to k0")
