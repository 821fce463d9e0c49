"""A controller gives its metrics however busy it is."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

from weightline.controller.api import paging, server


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
