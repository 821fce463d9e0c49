"""Callers that ask for a long list, and then do not read it."""

from contextlib import ExitStack

import psutil

from tests.support.api import Http
from tests.support.clusters import eventually, publish
from weightline.controller.api.replies import UNREAD_BYTES


def test_they_hold_a_bounded_amount_of_memory_and_keep_no_reader_out(up):
    cluster = up(machines=0, controllers=1)
    publish(cluster, "m:1")
    http, process = Http(cluster), psutil.Process(cluster.processes().own("c0").pid)
    http("POST", "/v1/starts", {"version": "m:1", "replicas": 2_500, "labels": {"k": "x" * 1_500}})
    whole = http("GET", "/v1/starts")
    size, before = int(whole.headers["Content-Length"]), process.memory_info().rss
    with ExitStack() as readers:
        for _ in range(3 * UNREAD_BYTES // size):
            readers.enter_context(http.open("GET", "/v1/starts"))
        assert process.memory_info().rss - before < 1.5 * UNREAD_BYTES
        assert http("GET", "/v1/starts?limit=1").status == 200
        eventually(lambda: http("GET", "/v1/starts").body == whole.body)
