"""Carries the traffic between a local cluster's etcd members, which cannot read a partition switch.

It listens on the members' advertised peer addresses, works out which node is calling, and holds the
bytes that either node's switch forbids.
"""

import asyncio
import os
import socket
import struct
import sys
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import cache, partial

import uvloop

from weightline.common.priority import raise_priority
from weightline.lab.addresses import hold
from weightline.lab.blueprint import Kind, Layout, Node
from weightline.lab.cuts.switch import POLL_S, PartitionSwitch
from weightline.lab.processes import NodeProcesses, Process
from weightline.net.channel import split_address

_READ_BYTES = 1 << 20

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ANY_STATE = _ANY_COOKIE = -1
_INODE_OFFSET = 84


class EtcdForwarder:
    """A TCP proxy between etcd members that holds back the traffic of a node that is cut off."""

    def __init__(self, layout: Layout) -> None:
        self._blueprint = layout.read_blueprint()
        self._processes = NodeProcesses(layout, self._blueprint)
        self._controllers = self._blueprint.of(Kind.CONTROLLER)
        self._switches = {
            node.name: PartitionSwitch(str(layout.gate_file(node.name))) for node in self._controllers
        }
        self._known: dict[Process, str] = {}

    async def run(self) -> None:
        with ExitStack() as claims:
            for node in self._blueprint.of(Kind.ORIGIN, Kind.CONTROLLER):
                # A node that listens already needs no claim.
                with suppress(OSError):
                    claims.enter_context(hold(node.addresses["http"]))
            for node in self._controllers:
                carry = partial(self._carry, node, node.addresses["etcd_peer"])
                await asyncio.start_server(carry, *split_address(node.addresses["switch"]), limit=_READ_BYTES)
            await asyncio.Event().wait()

    async def _carry(
        self, node: Node, address: str, from_caller: asyncio.StreamReader, to_caller: asyncio.StreamWriter
    ) -> None:
        try:
            from_callee, to_callee = await asyncio.open_connection(*split_address(address), limit=_READ_BYTES)
        except OSError:
            to_caller.transport.abort()
            return
        callee = node.name
        switches = [self._switches[each.name] for each in self._controllers if each.site == node.site]
        ends = to_caller.get_extra_info("peername"), to_caller.get_extra_info("sockname")
        caller = cache(partial(self._find_caller, *ends))

        def is_open(towards_callee: bool) -> bool:
            if all(switch.can_send and switch.can_receive for switch in switches):
                return True
            # A caller that has hung up cannot be found, and may be the one that is cut off.
            if (name := caller()) is None:
                return False
            sender, receiver = (name, callee) if towards_callee else (callee, name)
            return self._switches[sender].can_send and self._switches[receiver].can_receive

        await asyncio.gather(
            _pump(from_caller, to_callee, partial(is_open, True)),
            _pump(from_callee, to_caller, partial(is_open, False)),
        )

    def _find_caller(self, source: tuple[str, int] | None, target: tuple[str, int]) -> str | None:
        if source is None or not (inode := _socket_inode(source, target)):
            return None
        link = f"socket:[{inode}]"
        if (name := self._owner(link)) is None:
            # A controller's other processes can have thousands of sockets to look through.
            found = self._processes.find(self._switches).items()
            self._known = {process: name for process, name in found if _is_etcd(process.pid)}
            name = self._owner(link)
        return name

    def _owner(self, link: str) -> str | None:
        return next((name for process, name in self._known.items() if _has_open(process.pid, link)), None)


async def _pump(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_open: Callable[[], bool]
) -> None:
    """Copies one direction of a connection. A close is held during a cut, just as bytes are."""
    while True:
        try:
            data = await reader.read(_READ_BYTES)
        except OSError:
            data = b""
        while not is_open():
            await asyncio.sleep(POLL_S)
        if not data or writer.is_closing():
            writer.close()
            return
        writer.write(data)
        with suppress(OSError):
            await writer.drain()


def _socket_inode(source: tuple[str, int], target: tuple[str, int]) -> int:
    """Asks the kernel for that one TCP socket, as in sock_diag(7). 0 if nobody has it open."""
    hosts = (socket.inet_aton(host) for host, _ in (source, target))
    identity = struct.pack("!HH16s16sIq", source[1], target[1], *hosts, 0, _ANY_COOKIE)
    request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, _ANY_STATE) + identity
    header = struct.pack("=IHH8x", 16 + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + request)
        reply = kernel.recv(4096)
    if struct.unpack_from("=4xH", reply)[0] != _SOCK_DIAG_BY_FAMILY:
        return 0
    return int(struct.unpack_from("=I", reply, _INODE_OFFSET)[0])


def _is_etcd(pid: int) -> bool:
    with suppress(OSError), open(f"/proc/{pid}/cmdline", "rb") as arguments:
        return b"--listen-peer-urls" in arguments.read()
    return False


def _has_open(pid: int, link: str) -> bool:
    with suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                if os.readlink(f"/proc/{pid}/fd/{descriptor}") == link:
                    return True
    return False


if __name__ == "__main__":
    # It carries the catalog's own traffic.
    raise_priority()
    uvloop.run(EtcdForwarder(Layout(sys.argv[1])).run())
