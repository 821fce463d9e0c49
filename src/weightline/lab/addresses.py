"""Choosing addresses that no other cluster on this machine has or will take.

Nodes reach each other on a random loopback address of the cluster's own. What clients use is on 127.0.0.1,
which proxy settings and port forwards expect, so those few ports are claimed. All ports lie below the
ephemeral range: otherwise an outgoing connection could take the port of a node while it is down.
"""

import random
import socket
from collections.abc import Iterable, Iterator
from contextlib import ExitStack

from weightline.lab.blueprint import Kind, Node, Options
from weightline.net.channel import split_address

LOCALHOST = "127.0.0.1"
_PORTS = range(20_000, 32_768)
"""Above the ports that agents give to servers."""
_CONTROLLER_PURPOSES = ("nodes", "etcd_client", "etcd_peer", "switch")


def plan_nodes(options: Options, claims: ExitStack) -> tuple[Node, ...]:
    """The ports on 127.0.0.1 stay claimed until `claims` closes."""
    rng = random.SystemRandom()
    host = f"127.{rng.randint(2, 254)}.{rng.randint(0, 255)}.{rng.randint(1, 254)}"
    private = _free_addresses(host, _PORTS, None)
    public = _free_addresses(LOCALHOST, rng.sample(_PORTS, 500), claims)
    nodes = [Node("switch", Kind.SWITCH), Node("origin", Kind.ORIGIN, {"http": next(public)})]
    for i in range(options.controllers):
        addresses = {purpose: next(private) for purpose in _CONTROLLER_PURPOSES}
        nodes.append(Node(f"c{i}", Kind.CONTROLLER, {"http": next(public), **addresses}))
    for i in range(options.machines):
        addresses = {"http": next(private), "peer": next(private)}
        nodes.append(Node(f"m{i}", Kind.AGENT, addresses, f"r{i % options.racks}"))
    return tuple(nodes)


def hold(address: str) -> socket.socket:
    """Keeps a port from other clusters while its node is down. The node itself can still bind it."""
    claim = socket.socket()
    claim.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    claim.bind(split_address(address))
    return claim


def is_listening(address: str) -> bool:
    with socket.socket() as probe:
        probe.settimeout(0.2)
        return probe.connect_ex(split_address(address)) == 0


def _free_addresses(host: str, ports: Iterable[int], claims: ExitStack | None) -> Iterator[str]:
    for port in ports:
        with socket.socket() as probe:
            # Without SO_REUSEADDR, binding fails on a port that is merely held.
            try:
                probe.bind((host, port))
            except OSError:
                continue
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            if claims is not None:
                claims.enter_context(probe.dup())
        yield f"{host}:{port}"
    raise OSError(f"no free port is left on {host}")
