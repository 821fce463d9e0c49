"""Driving a lab of several sites. `up(sites=3, controllers=1, machines=2)` makes one, already joined."""

import itertools
import socket
import socketserver
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import pytest

from tests.support.clusters.local import PATIENCE_S, eventually
from tests.support.clusters.real import RealCluster, real_cluster
from weightline.client import Client, State, WeightlineError
from weightline.lab.blueprint import Kind
from weightline.lab.cluster import LocalCluster
from weightline.net.channel import split_address
from weightline.records.reasons import Reason
from weightline.records.views import StartView

MIXED = (
    {"name": "paris", "region": "eu"},
    {"name": "oslo", "region": "eu"},
    {"name": "ohio", "region": "us"},
    {"name": "rented", "region": "us", "guest": True},
)
"""For `up(sites=MIXED)`: two regions and a guest."""


def states_seen_by(lab: LocalCluster, site: str) -> dict[str, str]:
    """Empty while that site does not answer."""
    try:
        with lab.client(site) as client:
            return {each.name: each.state for each in client.sites()}
    except WeightlineError:
        return {}


def await_state(lab: LocalCluster, seen_by: str, site: str, state: str | None) -> None:
    """None waits until it is no longer listed."""
    eventually(lambda: (states := states_seen_by(lab, seen_by)) and states.get(site) == state)


def leader_of(lab: LocalCluster, site: str) -> str:
    with lab.client(site) as client:
        return eventually(lambda: client.cluster().leader)


def machines_of(lab: LocalCluster, site: str) -> list[str]:
    return [node.name for node in lab.layout.read_blueprint().in_site(site, Kind.AGENT)]


def crossed(lab: LocalCluster, version: str) -> Counter[tuple[str, str]]:
    """What the lab's links have carried of it, by sender and receiver. It leaves out the origin."""
    counts = Counter()
    for each in lab.crossed():
        counts[each.sender, each.receiver] += each.bytes * (each.subject == version)
    return +counts


def run_in(client: Client, version: str, **options: Any) -> StartView:
    (start,) = client.wait(client.start(version, **options), PATIENCE_S)
    assert start.state is State.RUNNING, start
    return start


def refusal_of(call: Callable[..., object], *arguments: object, **options: object) -> Reason:
    with pytest.raises(WeightlineError) as refused:
        call(*arguments, **options)
    return refused.value.reason


@contextmanager
def further_cluster(*options: object, controllers: int = 1) -> Iterator[RealCluster]:
    """A real cluster with no origin of its own. `options` are those of `init` that say so."""
    with real_cluster(controllers, init=options) as cluster:
        yield cluster


def listed_by(cluster: RealCluster) -> dict[str, str] | None:
    """None while it does not answer."""
    with suppress(WeightlineError), cluster.client() as client:
        return {each.name: each.state for each in client.sites()}
    return None


def await_linked(**clusters: RealCluster) -> None:
    whole = dict.fromkeys(clusters, "reachable")
    eventually(lambda: all(listed_by(each) == whole for each in clusters.values()))


@contextmanager
def load_balancer(addresses: list[str]) -> Iterator[str]:
    """Gives an address whose connections go to each of those in turn."""
    turns = itertools.cycle(addresses)

    def pour(source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65_536):
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(split_address(next(turns))) as far:
                threading.Thread(target=pour, args=(self.request, far), daemon=True).start()
                pour(far, self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield "{}:{}".format(*server.server_address)
        finally:
            server.shutdown()
