"""Callers that ask for a long list, and then do not read it."""

import asyncio
import math
from contextlib import ExitStack
from unittest.mock import Mock

import psutil
from aiohttp import web

from tests.support.clusters.api import Http
from tests.support.clusters.local import eventually, publish
from weightline.common import config
from weightline.controller.api import replies

SHARE_BYTES = 128 << 20


def test_they_hold_a_bounded_amount_of_memory_and_keep_no_reader_out(up):
    cluster = up(machines=0, controllers=1)
    publish(cluster, "m:1")
    http, process = Http(cluster), psutil.Process(cluster.processes().own("c0").pid)
    http("POST", "/v1/starts", {"version": "m:1", "replicas": 2_500, "labels": {"k": "x" * 1_500}})
    other = Http(
        cluster,
        token=config.load(cluster.layout.config("c0").with_name("tokens.toml"), config.Tokens).read[0],
    )
    whole = http("GET", "/v1/starts")
    size, before = int(whole.headers["Content-Length"]), process.memory_info().rss
    with ExitStack() as readers:
        # No two lists are alike, or they would share their memory.
        for number in range(3 * SHARE_BYTES // size + 2):
            readers.enter_context(http.open("GET", f"/v1/starts?limit={2_500 - number}"))
        assert process.memory_info().rss - before < 1.5 * SHARE_BYTES
        assert other("GET", "/v1/starts").status == 200
        assert http("GET", "/v1/starts?limit=1").status == 200
        eventually(lambda: http("GET", "/v1/starts").body == whole.body)


async def test_one_caller_whose_lists_all_move_leaves_room_for_another(monkeypatch):
    monkeypatch.setattr(replies, "STALLED_S", math.inf)
    unread, size, sending = replies.UnreadReplies(), 10 << 20, []
    body, never = bytes(size), asyncio.Event()
    monkeypatch.setattr(web.StreamResponse, "prepare", lambda *_: never.wait())
    while unread.make_room("flood", size):
        sending.append(asyncio.create_task(unread.send("flood", Mock(), web.Response(body=body))))
        await asyncio.sleep(0)
    assert len(sending) * size <= SHARE_BYTES + size and unread.make_room("modest", size)
    for task in sending:
        task.cancel()


def test_callers_that_do_not_read_a_long_list_hold_little_memory(up):
    cluster = up(machines=0, controllers=1)
    publish(cluster, "m:1")
    http, process = Http(cluster), psutil.Process(cluster.processes().own("c0").pid)
    http("POST", "/v1/starts", {"version": "m:1", "replicas": 2_500, "labels": {"k": "x" * 1_500}})
    size = int(http("GET", "/v1/starts").headers["Content-Length"])
    before = process.memory_info().rss
    with ExitStack() as readers:
        for _ in range(30):
            readers.enter_context(http.open("GET", "/v1/starts"))
        assert process.memory_info().rss - before < 5 * size


async def test_a_stream_counts_against_the_budget_and_lasts_while_it_moves(monkeypatch):
    monkeypatch.setattr(replies, "STALLED_S", math.inf)
    unread, pieces = replies.UnreadReplies(), []

    async def write(piece):
        pieces.append((len(piece), unread.make_room("router", SHARE_BYTES)))

    await unread.write("router", Mock(), Mock(write=write), bytes(SHARE_BYTES))
    assert set(pieces) == {(replies.PIECE_BYTES, False)} and unread.make_room("router", SHARE_BYTES)
