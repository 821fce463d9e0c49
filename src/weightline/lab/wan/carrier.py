"""A process that carries the connections which the nodes of a few sites make to other places.

    python -m weightline.lab.wan.carrier DIR NAME

A site's caps are shared with the other carriers, since those bring the connections that others make to it.
"""

import asyncio
import re
import socket
import sys
from collections import Counter
from collections.abc import Coroutine
from contextlib import closing, suppress
from functools import cache, partial

import msgspec
import uvloop

from weightline.common.priority import raise_priority
from weightline.common.rate_limiter import RateLimiter
from weightline.lab.addresses import LOCALHOST
from weightline.lab.blueprint import Kind, Layout
from weightline.lab.cuts.switch import PartitionSwitch
from weightline.lab.wan.calls import Counts, Crossed, Via
from weightline.lab.wan.links import Direction, Place, connect, new_socket
from weightline.lab.workloads.fleet import ORIGIN, round_trips_s
from weightline.net.channel import split_address

_ORIGIN_REQUEST = re.compile(rb"(?:GET|HEAD|PUT|POST|DELETE) /[^/ ?]*/?([^ ?]*)")
"""Finds the object's key. A client sends a request's first line in one piece, after the last reply."""
_BACKLOG = 1024


class Carrier:
    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._blueprint = blueprint = layout.read_blueprint()
        self._round_trips_s = round_trips_s(blueprint.options.round_trips)
        self._places = {
            _claimed_part(address): node.site or ORIGIN
            for node in blueprint.nodes
            if node.site or node.role is Kind.ORIGIN
            for address in node.addresses.values()
        }
        self._crossed: Counter[tuple[str, str, str | None]] = Counter()
        self._tasks: set[asyncio.Task[None]] = set()
        self._place, self._entrance = cache(self._open_place), cache(self._open_entrance)

    async def run(self, name: str) -> None:
        [address] = (node.addresses["carrier"] for node in self._blueprint.nodes if node.name == name)
        server = await asyncio.start_server(self._answer, *split_address(address), backlog=_BACKLOG)
        await server.serve_forever()

    async def _answer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, ValueError):
            question = msgspec.json.decode(await reader.readline(), type=Via | Counts)
            if isinstance(question, Via):
                answer: object = self._entrance(question)
            else:
                answer = [Crossed(*key, count) for key, count in self._crossed.items()]
            writer.write(msgspec.json.encode(answer) + b"\n")
            await writer.drain()

    def _open_entrance(self, via: Via) -> str:
        """It is on the callee's own host, so that the name in the callee's certificate still fits."""
        there = self._places.get(_claimed_part(via.address), via.site)
        if there == via.site:
            return via.address
        listener = new_socket()
        listener.bind((split_address(via.address)[0], 0))
        listener.listen(_BACKLOG)
        self._start(self._accept(listener, via, there))
        return "{}:{}".format(*listener.getsockname())

    async def _accept(self, listener: socket.socket, via: Via, there: str) -> None:
        while True:
            caller, _ = await asyncio.get_running_loop().sock_accept(listener)
            caller.setblocking(False)
            self._start(self._carry(caller, via, there))

    async def _carry(self, caller: socket.socket, via: Via, there: str) -> None:
        options, subject = self._blueprint.options, via.version
        delay_s = self._round_trips_s.get(frozenset((via.site, there)), options.round_trip_s) / 2
        near, far = self._place(via.site), self._place(there)
        out = Direction(near, far, options.flow_bytes_per_s, delay_s)
        back = Direction(far, near, options.flow_bytes_per_s, delay_s)

        def note_request(data: bytes) -> None:
            nonlocal subject
            if request := _ORIGIN_REQUEST.match(data):
                subject = request[1].decode(errors="replace")

        if there == ORIGIN:
            out.on_read = note_request

        def count(sender: str, receiver: str, has_weights: bool, size: int) -> None:
            self._crossed[sender, receiver, subject if has_weights else None] += size

        out.on_delivered = partial(count, via.site, there, via.sends)
        back.on_delivered = partial(count, there, via.site, not via.sends)
        await connect(caller, via.address, out, back)

    def _open_place(self, name: str) -> Place:
        if name == ORIGIN:
            return Place(name, None, RateLimiter(None), RateLimiter(None), None)
        rate, path = self._blueprint.options.wan_of(name), str(self._layout.site_link(name))
        outbound, inbound = (
            RateLimiter.shared(rate, path, slot) if rate else RateLimiter(None) for slot in (0, 1)
        )
        return Place(name, rate, outbound, inbound, PartitionSwitch(str(self._layout.site_gate_file(name))))

    def _start(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)


def _claimed_part(address: str) -> str:
    """Every port of a site's own host is that site's. On 127.0.0.1, only the listed ones are."""
    host, _ = split_address(address)
    return address if host == LOCALHOST else host


if __name__ == "__main__":
    # A real network does not wait for the cores that controllers take.
    raise_priority()
    uvloop.run(Carrier(Layout(sys.argv[1])).run(sys.argv[2]))
