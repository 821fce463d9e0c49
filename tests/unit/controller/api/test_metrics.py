"""A controller gives its metrics however busy it is, under a bounded number of labels."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from weightline.controller.api import paging, server
from weightline.controller.api.usage_metrics import (
    LINGER_S,
    MOST_DEPLOYMENTS,
    MOST_TEAMS,
    OTHER,
    UsageMetrics,
)
from weightline.policy.state import CatalogState
from weightline.records.catalog import Deletion
from weightline.records.starts import Start, StartSpec, State
from weightline.records.teams import Team

GPU_S, WAITS = "weightline_gpu_seconds_total", "weightline_deployment_start_wait_seconds_count"


async def test_a_long_job_gets_a_share_of_long_turns(monkeypatch):
    host = SimpleNamespace(now=0.0)
    monkeypatch.setattr(paging, "time", SimpleNamespace(monotonic=lambda: host.now))

    def sum_up(machine):
        host.now += 0.000_02
        return machine

    job = asyncio.create_task(paging.Pacer().collect(map(sum_up, range(10_000))))
    while not job.done():
        host.now += 0.05
        await asyncio.sleep(0)
    assert (len(job.result()), host.now < 3) == (10_000, True)


async def test_a_scrape_is_taken_up_however_long_it_has_lain_unread(monkeypatch):
    monkeypatch.setattr(server.metrics, "IN_PROGRESS", Mock())
    front = server._Front(Mock(), Mock())
    front.waited_s = lambda _: 60.0
    routes = [route for route in server.ROUTES if route.pattern in ("/metrics", "/v1/status")]
    admitted = [
        r.pattern for r in routes if front._admits(r, server.Caller(0, 0), front._waited_s(r, Mock()))
    ]
    assert admitted == ["/metrics"]


def by_label(usage: UsageMetrics, name: str, label: str) -> dict[str, float]:
    samples = [each for family in usage.collect() for each in family.samples if each.name == name]
    return {
        s.labels[label]: sum(t.value for t in samples if t.labels[label] == s.labels[label]) for s in samples
    }


def replica(number: int) -> Start:
    return Start(f"s{number}", StartSpec("m:1", 2), State.RUNNING, 0.0, deployment=f"t{number}/chat")


def test_names_beyond_the_limit_are_summed_and_deleted_ones_make_way():
    usage = UsageMetrics(state := CatalogState())
    for number in range(300):
        state.apply(Team(f"t{number}"))
        state.apply(replica(number))
        usage.waited(replica(number), 1.0)
    for at, leads in (0, False), (50, False), (60, True):
        usage.sample(at, leads)
    for label, most in ("team", MOST_TEAMS), ("deployment", MOST_DEPLOYMENTS):
        seconds = by_label(usage, GPU_S, label)
        assert (len(seconds), sum(seconds.values())) == (most + 1, 300 * 2 * 10)
    assert by_label(usage, WAITS, "deployment")[OTHER] == 300 - MOST_DEPLOYMENTS

    for number in range(299):
        state.apply(Deletion(Start, f"s{number}"))
    usage.sample(60 + LINGER_S, True)
    assert by_label(usage, GPU_S, "deployment").keys() == {OTHER, "t299/chat"}
    assert by_label(usage, WAITS, "deployment").keys() == {OTHER, "t299/chat"}
