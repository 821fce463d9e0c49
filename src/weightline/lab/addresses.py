"""Choosing addresses that no other cluster on this machine has or will take.

Nodes reach each other on a random loopback address of the cluster's own, one for each site. What clients
use is on 127.0.0.1, which proxy settings and port forwards expect, so those few ports are claimed. All ports
lie below the ephemeral range: otherwise an outgoing connection could take the port of a node that is down.
"""

import random
import socket
from collections.abc import Iterable, Iterator
from contextlib import ExitStack

from weightline.lab.blueprint import SITES_PER_CARRIER, Blueprint, Kind, Node, Options
from weightline.net.channel import split_address
from weightline.records.mirrors import FIRST_NAME

LOCALHOST = "127.0.0.1"
_PORTS = range(20_000, 32_768)
"""Above the ports that agents give to servers."""
_CONTROLLER_PURPOSES = ("nodes", "etcd_client", "etcd_peer", "switch")


def plan_nodes(options: Options, claims: ExitStack) -> tuple[Node, ...]:
    """The ports on 127.0.0.1 stay claimed until `claims` closes."""
    rng, sites = random.SystemRandom(), options.site_names
    network = f"127.{rng.randint(2, 254)}.{rng.randint(0, 255)}"
    hosts = zip(sites, rng.sample(range(1, 255), len(sites)), strict=True)
    private = {site: _free_addresses(f"{network}.{host}", _PORTS, None) for site, host in hosts}
    public = _free_addresses(
        LOCALHOST, rng.sample(_PORTS, 500 + 2 * len(sites) * options.controllers), claims
    )
    nodes = [Node("switch", Kind.SWITCH), Node("origin", Kind.ORIGIN, {"http": next(public)})]
    nodes += [Node(FIRST_NAME, Kind.ORIGIN, {"http": next(public)})] if options.mirror is True else []
    for i, site in enumerate(site for site in sites for _ in range(options.controllers)):
        addresses = {purpose: next(private[site]) for purpose in _CONTROLLER_PURPOSES}
        nodes.append(Node(f"c{i}", Kind.CONTROLLER, {"http": next(public), **addresses}, site=site))
    in_order = sorted(sites, key=lambda site: options.site(site).first_machine or 0)
    for i, site in enumerate(each for each in in_order for _ in range(options.machines_in(each))):
        nodes.append(_machine(i, site, options, private[site]))
    for i, each in enumerate(options.sites[::SITES_PER_CARRIER]):
        nodes.append(Node(f"carrier{i}", Kind.SWITCH, {"carrier": next(private[each.name])}))
    return tuple(nodes)


def plan_machines(blueprint: Blueprint, count: int, site: str | None) -> list[Node]:
    """Further machines, with the next numbers."""
    host, _ = split_address(blueprint.in_site(site, Kind.CONTROLLER)[0].addresses["nodes"])
    taken = {address for node in blueprint.nodes for address in node.addresses.values()}
    free = _free_addresses(host, (port for port in _PORTS if f"{host}:{port}" not in taken), None)
    first = len(blueprint.of(Kind.AGENT))
    return [_machine(i, site, blueprint.options, free) for i in range(first, first + count)]


def _machine(index: int, site: str | None, options: Options, free: Iterator[str]) -> Node:
    addresses = {purpose: next(free) for purpose in ("http", "peer", *(["gateway"] if site else []))}
    return Node(f"m{index}", Kind.AGENT, addresses, f"r{index % options.racks}", site)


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
