"""Steering's deadlines, with the catalog and the API server played by the test."""

import asyncio
from contextlib import closing
from unittest.mock import AsyncMock, Mock

from tests.support.kubernetes.control_plane import pod
from tests.support.simulation.clockwork import FakeTimeLoop
from weightline.kubernetes.gate.cluster import Cluster
from weightline.kubernetes.gate.settings import Settings
from weightline.kubernetes.gate.steering import Steering
from weightline.kubernetes.pods import WORKER_INDEX_LABEL
from weightline.records.pods import PodStarts
from weightline.records.reasons import Code, Reason
from weightline.records.starts import State


def test_the_pause_between_tries_is_not_taken_for_the_catalogs_silence(monkeypatch) -> None:
    refused = Mock(state=State.REFUSED, machine=None, reason=Reason(Code.UNKNOWN_VERSION, "no such version"))
    api, calls, asked = AsyncMock(), Mock(), asyncio.Queue[None]()

    async def steer(*_: object) -> PodStarts:
        asked.put_nowait(None)
        await asyncio.sleep(0.8 if calls.steer.call_count == 4 else 0)
        return PodStarts({"u": refused}, {})

    async def play() -> None:
        steering = Steering(api, calls, Cluster(), lambda: Settings(lift_after_seconds=3))
        waiting = pod("p", "m:1")
        waiting.metadata.uid = "u"
        steering.set_pod(waiting)
        running = asyncio.create_task(steering.run(AsyncMock()))
        for _ in range(3):
            await asked.get()
        await asyncio.sleep(3.1)  # Of a pause of 4 s.
        steering.ask_again()
        await asked.get()
        await asyncio.sleep(1)
        running.cancel()
        await asyncio.wait([running])

    calls.steer.side_effect = steer
    with closing(FakeTimeLoop()) as loop:
        monkeypatch.setattr("weightline.kubernetes.gate.steering.time", Mock(monotonic=loop.time))
        monkeypatch.setattr(asyncio, "to_thread", lambda call, *arguments: call(*arguments))
        loop.run_until_complete(asyncio.wait_for(play(), 60))

    patches = [call.args[1] for call in api.patch_pod.call_args_list]
    assert [each["status"]["conditions"][0]["reason"] for each in patches if "status" in each] == [
        "UnknownVersion"
    ]


def test_a_pod_that_is_given_its_rank_stops_saying_that_it_lacks_one() -> None:
    steering, said = Steering(AsyncMock(), Mock(), Cluster(), Settings), []
    for labels in ({}, {WORKER_INDEX_LABEL: "1"}):
        worker = pod("p", "m:1")
        worker.metadata.labels = labels
        worker.spec.volumes[0].csi.volumeAttributes["part"] = "worker-index"
        steering.set_pod(worker)
        said.append("lacks" in str(steering.notices()))
    assert said == [True, False]
