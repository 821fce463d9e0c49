"""Programs that use Weightline's own Python client, whose failover and back-off some promises rest on.

Usage: stock_client.py RECORD_FOLDER CLUSTER_FILE NAME READERS [VERSION]. With a version, one more client
starts, reads and stops a server again and again. They end when standard input does.
"""

import itertools
import random
import sys
import threading
import time
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path

import msgspec

from tests.support.faults.record import Entry, Recorder
from weightline.client import Client, WeightlineError

READ_EVERY_S = 2.0
FOLDER, CLUSTER, NAME, READERS, *VERSION = sys.argv[1:]
recorder = Recorder(Path(FOLDER, f"client-{NAME}.jsonl"))
ending, writing = threading.Event(), threading.Lock()


def insist(who: str, route: str, body: Entry | None, call: Callable[[], list[object]]) -> list[Entry]:
    """Calls until it succeeds, and records each try in the form of a raw HTTP call."""
    method, path = route.split()
    while True:
        facts = {"controller": who, "method": method, "path": path, "body": body, "sent": time.time()}
        try:
            facts |= {"status": 200, "reply": {"items": msgspec.to_builtins(call())}}
        except WeightlineError as error:
            facts |= {"status": None, "reply": {"reason": msgspec.to_builtins(error.reason)}}
        with writing:
            recorder.note("client_call", **facts)
        if facts["status"]:
            return facts["reply"]["items"]
        time.sleep(0.2)


def read(who: str) -> None:
    with Client.from_file(CLUSTER) as client:
        while not ending.wait(random.uniform(0.5, 1.5) * READ_EVERY_S):
            insist(who, "GET /v1/machines?rack=r0", None, lambda: list(client.machines(rack="r0"))[:0])


@cache
def client_for(cluster_file_text: str) -> Client:
    return Client.from_file(CLUSTER)


def current() -> Client:
    """The cluster file changes when a controller is replaced, and in a takeover."""
    return client_for(Path(CLUSTER).read_text())


def start_and_stop(version: str) -> None:
    for serial in itertools.count():
        if ending.wait(0.3):
            return
        body = {"version": version, "replicas": 1, "runtime": "plain", "key": f"{NAME}-{serial}"}
        (start,) = insist(NAME, "POST /v1/starts", body, lambda body=body: current().start(**body))
        ids = {"ids": [start["id"]]}
        insist(NAME, "POST /v1/lookups", ids, lambda ids=ids: current().lookup(ids["ids"]))
        if start["state"] != "refused":
            insist(NAME, "POST /v1/stops", ids, partial(stop, start["id"]))


def stop(start: str) -> list[object]:
    try:
        return list(current().stop(start))
    except WeightlineError as error:
        if error.reason.code == "unknown_start":  # A restore has dropped it.
            return []
        raise


threads = [threading.Thread(target=read, args=[f"{NAME}.{index}"]) for index in range(int(READERS))]
threads += [threading.Thread(target=start_and_stop, args=[version]) for version in VERSION]
for thread in threads:
    thread.start()
sys.stdin.read()
ending.set()
