"""What the console's calls work out from starts and deployments."""

import asyncio
import random
from types import SimpleNamespace

import numpy as np

from tests.support.policy.deployments import change, chat, deployed, end_servers, rolled, run_until
from weightline.controller.api import waits
from weightline.controller.api.bursts import Bursts, without_failures_made_good
from weightline.controller.api.index import StartIndex
from weightline.controller.api.paging import Pacer
from weightline.controller.api.shared_results import SharedResults
from weightline.controller.api.snapshot import outgoing_versions
from weightline.policy.state import CatalogState
from weightline.records.starts import CopySource, Owner, Start, StartSpec, State, start_id

NOW = 1_800_000_000.0


def made(number, at, state, **fields):
    return Start(start_id(at, 0, number), StartSpec("m:1"), state, at, source=CopySource.PEER, **fields)


def api_over(starts):
    index = StartIndex()
    for start in starts:
        index.put(start)

    async def find_starts(*arguments):
        return index.find(*arguments)

    async def read_starts(ids):
        return ids

    return SimpleNamespace(
        starts=index,
        state=CatalogState(),
        find_starts=find_starts,
        read_starts=read_starts,
        remotes=SimpleNamespace(up_to_date=read_starts),
        render=SimpleNamespace(endpoint=str),
        catch_up=lambda: asyncio.sleep(0),
        shared=SharedResults(),
        pacer=Pacer(),
        core=SimpleNamespace(now=lambda: NOW),
    )


def bursts_of(*starts):
    index, bursts = api_over(starts).starts, Bursts()
    for start in starts:
        bursts.add(start.name, index.summary(start.name))
    return [(burst.ready, len(burst.waiting), len(burst.failed)) for burst in bursts.finish()]


def test_a_new_request_is_not_merged_with_a_finished_burst():
    done = [made(i, 10, State.RUNNING, running_at=20) for i in range(19)]
    assert bursts_of(*done) == []
    assert bursts_of(*done, made(19, 21, State.QUEUED)) == [(0, 1, 0)]
    assert bursts_of(*done, made(19, 15, State.QUEUED)) == [(19, 1, 0)]


def test_failures_stay_in_view_beside_later_bursts():
    crashed = made(0, 10, State.FAILED, running_at=12, ended_at=13)
    assert bursts_of(crashed, made(1, 20, State.RUNNING, running_at=21)) == [(0, 0, 1)]
    assert bursts_of(crashed, made(1, 20, State.QUEUED)) == [(0, 1, 0), (0, 0, 1)]


def test_the_failure_shown_is_the_one_that_happened_last():
    failed = made(0, 10, State.FAILED, ended_at=130)
    refused, later = made(1, 10, State.REFUSED, ended_at=10), made(2, 200, State.REFUSED, ended_at=200)
    for starts, last in (([failed, refused], failed), ([failed, refused, later], later)):
        index, bursts = api_over(starts).starts, Bursts()
        for start in starts:
            bursts.add(start.name, index.summary(start.name))
        assert [burst.last_failure for burst in bursts.finish()] == [(last.ended_at, last.name)]


def test_a_replicas_failure_counts_until_it_is_replaced_or_its_deployment_changes():
    failed = made(0, 10, State.FAILED, running_at=11, ended_at=20, deployment="chat")
    earlier = made(1, 10, State.RUNNING, running_at=25, deployment="chat")
    waiting = made(2, 20, State.QUEUED, deployment="chat")
    crashed = made(2, 20, State.FAILED, running_at=21, ended_at=22, deployment="chat")
    replaced = made(2, 20, State.RUNNING, running_at=21, deployment="chat")
    anothers = made(2, 20, State.RUNNING, running_at=21, deployment="other")

    def counts(*others, name="chat", **facts) -> bool:
        record = {"name": name, "needs_operator": False, "released_at": 5, "updated_at": 5} | facts
        index = api_over([failed, *others]).starts
        starts = [(start.name, index.summary(start.name)) for start in (failed, *others)]
        kept = dict(filter(None, without_failures_made_good(starts, {name: SimpleNamespace(**record)})))
        assert {start.name for start in others if not start.ended_at} <= kept.keys()
        return failed.name in kept

    assert all(counts(other) for other in (earlier, waiting, crashed, anothers))
    assert counts(needs_operator=True, updated_at=30)
    assert not counts(needs_operator=True, updated_at=30, released_at=30)
    assert not (counts(replaced) or counts(updated_at=30) or counts(name="other"))


async def test_an_old_server_that_is_lost_now_is_a_recent_failure():
    lost = made(0, NOW - 86_400, State.LOST, running_at=NOW - 86_390, ended_at=NOW - 1)
    refused = made(1, NOW - 60, State.REFUSED, ended_at=NOW - 60)
    api = api_over([lost, refused])
    assert (await waits.read_waits(api, waits.WaitsQuery())).reasons == {"lost": 1, "refused": 1}
    listed = await waits.search_starts(api, waits.SearchQuery(show="unserved"))
    assert listed.items == [lost.name, refused.name]


async def test_waits_and_lists_agree_with_a_plain_count():
    rng, starts = random.Random(1), []
    for number in range(5000):
        at, pod = NOW - rng.uniform(0, 7200), Owner("team", f"Chat-{number % 7}", "uid")
        ended = at + rng.lognormvariate(0, 2)
        outcome = {"ended_at": ended} if number % 10 == 0 else {"running_at": ended, "owner": pod}
        starts.append(made(number, at, State.FAILED if number % 10 == 0 else State.RUNNING, **outcome))
    api, recent = api_over(starts), [start for start in starts if start.created_at >= NOW - 3600]

    failures = sorted(((start.ended_at, start.name) for start in starts if start.ended_at), reverse=True)
    found = await waits.read_waits(api, waits.WaitsQuery())
    ready = [start.running_at - start.created_at for start in recent if start.running_at]
    assert [found.overall.p50, found.overall.p99] == list(
        np.quantile(ready, [0.5, 0.99], method="inverted_cdf")
    )
    assert sum(column.waits.count for column in found.columns) == len(ready)
    assert sum(column.unserved for column in found.columns) == sum(at >= NOW - 3600 for at, _ in failures)
    failed = await waits.search_starts(api, waits.SearchQuery(show="unserved", before=failures[9][1]))
    assert failed.items == [id for _, id in failures[10:60]]

    recent.sort(key=lambda start: start.created_at - (start.running_at or start.ended_at))
    slowest = await waits.search_starts(api, waits.SearchQuery(show="slowest"))
    assert slowest.items == [start.name for start in recent[:50]]

    listed, more = [], True
    while more:
        query = waits.SearchQuery(search="team/chat-3 M:1", before=listed[-1] if listed else "")
        page = await waits.search_starts(api, query)
        listed, more = listed + page.items, page.more
    assert listed[::-1] == sorted(
        start.name for start in starts if start.owner and start.owner.name == "Chat-3"
    )


def test_the_good_release_is_not_called_outgoing_during_a_halt():
    fleet, _ = rolled(5, 2, gpus=1)
    end_servers(fleet, {}, of_release_s=5)
    run_until(fleet, lambda: chat(fleet).halted and fleet.running("a:1"))
    assert "a:1" not in outgoing_versions(chat(fleet), fleet.running())


def test_nor_beside_a_canary():
    fleet = deployed(5, 3)
    change(fleet, version="a:2", canary=1)
    assert outgoing_versions(chat(fleet), fleet.running()) == {}
    change(fleet, canary=None)
    assert outgoing_versions(chat(fleet), fleet.running()) == {"a:1": 3}
