"""Calls on more starts or machines than the leader should take in one step."""

from unittest.mock import ANY, AsyncMock, Mock

import pytest

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, publish
from tests.support.policy.scheduling import Fleet
from weightline.controller.api import fleet
from weightline.controller.api.paging import Pacer
from weightline.policy.scheduler.scheduler import STOP_SLICE
from weightline.records.commands import CreateStarts, StopStarts
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import RefusedCall, StartSpec
from weightline.records.views import DrainBody

MANY = STOP_SLICE + 100


def test_the_scheduler_stops_a_slice_of_a_version_at_a_time():
    scripted = Fleet(4)
    scripted.publish("m:1")
    starts = scripted.submit(CreateStarts("key", StartSpec("m:1", gpus=0), MANY)).starts
    stopped = scripted.submit(StopStarts(version="m:1")).starts
    assert [start.name for start in stopped] == [start.name for start in starts[-STOP_SLICE:]]


def test_a_full_queue_that_stalls_is_failed_a_part_at_a_time(monkeypatch):
    monkeypatch.setattr("weightline.policy.scheduler.waiting.SWEEP_STARTS", 50)
    scripted = Fleet(2, stall_timeout_s=10)
    scripted.publish("m:1")
    scripted.stuck = {"m0", "m1"}
    scripted.submit(CreateStarts("key", StartSpec("m:1", gpus=0), 200))
    ended = []
    scripted.run(15, lambda: ended.append(len(scripted.ended)))
    assert sorted(set(ended)) == [0, 50, 100, 150, 200]


def test_a_large_stop_takes_them_all_and_its_late_copy_takes_none_that_came_since(up):
    cluster = up(machines=2, controllers=1, link_bytes_per_s=1_000)
    publish(cluster, "slow:1", 20_000_000, warm=0)
    http = Http(cluster)

    def stop():
        reply = http("POST", "/v1/stops", {"version": "slow:1"}, Idempotency_Key="once")
        return reply.status == 200 and reply.body["items"]

    with cluster.client() as client:
        first = client.start("slow:1", MANY, gpus=0, runtime="pin")
        assert {start.state for start in first} == {"queued"}
        eventually(stop)
        assert {start.state for start in client.lookup(start.id for start in first)} == {"stopped"}
        later = [start.id for start in client.start("slow:1", MANY, gpus=0, runtime="pin")]
        assert sorted(item["id"] for item in eventually(stop)) == [start.id for start in first]
        assert [start.id for start in client.starts(state="live")] == later
        assert sorted(start.id for start in client.stop(version="slow:1")) == later
        assert not list(client.starts(state="live"))


async def test_a_whole_fleet_is_drained_in_slices_unless_one_name_is_unknown():
    names = tuple(f"m{index}" for index in range(250))
    api = AsyncMock(machine=Mock(), pacer=Pacer(), state=Mock(machines={}))
    api.core.catalog.read.return_value = {}
    await fleet.drain(api, DrainBody(names), "key")
    commands, keys = zip(*(call.args for call in api.core.submit.call_args_list), strict=True)
    assert [command.machines for command in commands] == [(), names[:100], names[100:200], names[200:]]
    assert keys == ("key", "key/0", "key/100", "key/200")

    api.core.submit.reset_mock()
    api.machine.side_effect = [*[None] * 249, WeightlineError(Code.UNKNOWN_MACHINE, "unknown")]
    with pytest.raises(WeightlineError) as refused:
        await fleet.drain(api, DrainBody(names), "key")
    # Only the first slice's key and the call's own are used up, by a command that does nothing.
    submitted = [call.args for call in api.core.submit.call_args_list]
    spent = StopStarts(spent_on=RefusedCall(ANY, refused.value.reason))
    assert submitted == [(spent, "key/0"), (StopStarts(), "key")]
