"""Gives each node of a host a network namespace, behind a link that the kernel caps.

    host -- the site's link -- the site's router -- a node's link -- the node

Nodes are known by ports of their host, which forwards them. A router does the same for its own nodes, so
their traffic with each other stays off the site's link. Round trips are those between the hosts.
"""

import os
import signal
import socket
import subprocess
import sys
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from bench.real_machines.trial import PORTS, Node, Trial

LARGEST_MTU = 9000
BURST_S, QUEUE_S = 0.02, 0.1
UPLINK = "uplink"
_WIRE = "gso_max_segs 1 address 02:00:00:00:00:01 arp off"
"""Both ends have one address, since a host with `arp_ignore` answers no ARP on a point-to-point link."""


def router_of(node: Node) -> str:
    return f"{node.site}-at-{node.host}"


def inside(space: str | None) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{space}"] if space else []


def spawn(log: Path, before: Sequence[str], module: str, *arguments: object) -> subprocess.Popen:
    """Runs the module behind the commands of `before`. It outlives the caller."""
    command = [*before, sys.executable, "-m", module, *map(str, arguments)]
    with log.open("a") as file:
        streams = {"stdin": subprocess.DEVNULL, "stdout": file, "stderr": file}
        return subprocess.Popen(command, **streams, start_new_session=True)


def pids_in(space: str) -> list[int]:
    return list(map(int, subprocess.run(["ip", "netns", "pids", space], capture_output=True).stdout.split()))


def kill_all_in(space: str) -> None:
    while pids := pids_in(space):
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


def set_uplink(router: str, is_up: bool) -> None:
    """While it is down, packets vanish and nobody is told."""
    rules = [f"add rule ip trial passing {way}name {UPLINK} drop" for way in ("iif", "oif") if not is_up]
    _run(router, "nft -f -", ["flush chain ip trial passing", *rules])


def wire(plan: Trial, nodes: Sequence[Node]) -> None:
    """Replaces whatever an earlier call made for these nodes."""
    routers = {router_of(node): [each for each in nodes if each.site == node.site] for node in nodes}
    for space in (*routers, *(node.name for node in nodes)):
        if os.path.exists(f"/run/netns/{space}"):
            kill_all_in(space)
            _run(None, "ip -batch -", [f"netns delete {space}"])
        _run(None, "ip -batch -", [f"netns add {space}"])
    _forward(None, nodes, "ip saddr 198.18.0.0/15")
    for number, (router, members) in enumerate(routers.items()):
        outer, device = f"198.19.0.{number + 1}", f"site{number}"
        subprocess.run(["ip", "link", "delete", device], capture_output=True)
        _link(plan.mtu, None, f"198.19.1.{number + 1}", device, router, outer, UPLINK)
        _run(None, "ip -batch -", (f"route replace {node.inner_address} via {outer}" for node in members))
        _forward(router, members, "ct status dnat")
        if rate := plan.wan_bytes_per_s(members[0].site):
            _cap(router, UPLINK, rate, rate)
        for node in members:
            _link(plan.mtu, router, "198.18.1.1", node.name, node.name, node.inner_address, "eth0")
            if rate := node.link_bytes_per_s:
                # Publishing is not timed, so the origin may receive at any rate.
                _cap(router, node.name, None if node.role == "origin" else rate, rate)


def _link(
    mtu: int, above: str | None, above_ip: str, device: str, below: str, below_ip: str, its_device: str
) -> None:
    each = f"mtu {mtu} {_WIRE}"
    add = f"link add {device} {each} up type veth peer name {its_device} {each} netns {below}"
    _run(above, "ip -batch -", [add, f"address add {above_ip} peer {below_ip} dev {device}"])
    lines = [f"address add {below_ip} peer {above_ip} dev {its_device}", f"link set {its_device} up"]
    _run(below, "ip -batch -", [*lines, "link set lo up", f"route add default via {above_ip}"])


def _forward(space: str | None, nodes: Sequence[Node], masked: str) -> None:
    host = socket.gethostbyname(nodes[0].host)
    rules = "\n".join(
        f"ip daddr {host} tcp dport {node.port}-{node.port + PORTS - 1} dnat to {node.inner_address}"
        for node in nodes
    )
    chains = (
        f"chain arriving {{ type nat hook prerouting priority -100\n{rules}\n}}",
        f"chain own {{ type nat hook output priority -100\n{rules}\n}}",
        f"chain leaving {{ type nat hook postrouting priority 100\n{masked} masquerade\n}}",
        "chain passing { type filter hook forward priority 0\n}",
    )
    _run(space, "nft -f -", ["table ip trial", "delete table ip trial", "table ip trial {", *chains, "}"])
    # A strict tracker would let a late packet through untranslated, and the host would reset its connection.
    settings = "net.ipv4.ip_forward=1 net.netfilter.nf_conntrack_tcp_be_liberal=1"
    _run(space, f"sysctl -qw {settings}", ())


def _cap(router: str, device: str, leaving: float | None, arriving: float) -> None:
    """The queues are the router's, so a sender learns of them only by delay and loss."""

    def bucket(rate: float) -> str:
        burst = max(2 * LARGEST_MTU, round(BURST_S * rate))
        return f"root tbf rate {round(rate)}bps burst {burst} limit {burst + round(QUEUE_S * rate)}"

    queue = f"from-{device}"
    _run(router, "ip -batch -", [f"link add {queue} mtu {LARGEST_MTU} up type ifb"])
    redirect = f"filter add dev {device} ingress u32 match u32 0 0 action mirred egress redirect dev {queue}"
    lines = [f"qdisc add dev {queue} {bucket(arriving)}", f"qdisc add dev {device} ingress", redirect]
    _run(router, "tc -batch -", [*lines, *([f"qdisc add dev {device} {bucket(leaving)}"] if leaving else ())])


def _run(space: str | None, command: str, lines: Iterable[str]) -> None:
    subprocess.run([*inside(space), *command.split()], input="\n".join([*lines, ""]), text=True, check=True)
