"""Ordered connections with random delays, which a partition holds up without breaking."""

import asyncio
import contextvars
from collections import deque
from collections.abc import Callable
from random import Random

from tests.support.simulation.clockwork import PROCESS, FakeTimeLoop, Process
from tests.support.simulation.trust import Visit
from weightline.net.pki.identity import Identity, Role
from weightline.net.pki.site_trust import visitor

RETRY_S = 0.1


class Network:
    def __init__(self, rng: Random) -> None:
        self.rng = rng
        self.severed: set[tuple[str, str]] = set()
        self.severed_sites: set[tuple[str, str]] = set()
        self.behind_nat: set[str] = set()
        self.have_called_out: set[str] = set()
        self.listeners: dict[str, tuple[Process, Callable[[], asyncio.Protocol]]] = {}
        self._ends: list[_End] = []

    def delay_s(self) -> float:
        return self.rng.expovariate(500) if self.rng.random() < 0.995 else self.rng.uniform(0.05, 0.6)

    def passes(self, sender: Process, receiver: Process) -> bool:
        if (sender.site, receiver.site) in self.severed_sites:
            return False
        return sender.can_send and receiver.can_receive and (sender.node, receiver.node) not in self.severed

    async def serve(self, address: str, make: Callable[[], asyncio.Protocol]) -> None:
        self.listeners[address] = PROCESS.get(), make

    async def create_connection(self, make, host: str, port: int) -> tuple["_End", asyncio.Protocol]:
        caller = PROCESS.get()
        while True:
            await asyncio.sleep(self.delay_s())
            server, accept = self.listeners.get(f"{host}:{port}", (None, None))
            if server is None or server.dead:
                raise ConnectionRefusedError
            if is_outside := bool(caller.site) and caller.site != server.site:
                self.have_called_out.add(caller.site)
            is_hidden = is_outside and server.site in self.behind_nat
            if (
                not is_hidden
                and self.passes(caller, server)
                and self.passes(server, caller)
                and not server.paused
            ):
                break
            await asyncio.sleep(RETRY_S)
        near, far = _End(self, caller, make()), _End(self, server, accept())
        near.other, far.other = far, near
        self._ends = [end for end in self._ends if not end.closing] + [near, far]
        server.call_soon(far.protocol.connection_made, far)
        return near, near.protocol

    async def start_tls(self, end: "_End", protocol: asyncio.Protocol, context: object, **_) -> "_End":
        if isinstance(context, Visit):
            end.other.visitor = visitor("", "")
            try:
                end.other.visitor = end.other.process.trust.shake_hands(context)
            except OSError:
                end.close()
                raise
        return end

    def kill(self, process: Process, with_goodbye: bool) -> None:
        """The kernel closes a dead process's connections; a machine that loses power says nothing."""
        process.dead = True
        for end in self._ends if with_goodbye else ():
            if end.process is process:
                end.close()

    def reset_one(self) -> None:
        if live := [end for end in self._ends if not end.closing]:
            end = self.rng.choice(live)
            end.in_flight.clear()
            end.close()


class NetworkLoop(FakeTimeLoop):
    """An event loop whose connections go through a simulated network."""

    def __init__(self, network: Network) -> None:
        super().__init__()
        self.create_connection, self.start_tls = network.create_connection, network.start_tls


class _End:
    other: "_End"

    def __init__(self, network: Network, process: Process, protocol: asyncio.Protocol) -> None:
        self.process = process
        self.protocol = protocol
        self.closing = False
        self.visitor: Identity | None = None
        self.in_flight: deque[bytes | None] = deque()
        self._network = network
        self._moving = False

    def setsockopt(self, *option: int) -> None:
        """No firewall here forgets a connection."""

    def get_extra_info(self, name: str) -> "dict | _End":
        if name == "socket":
            return self
        if self.visitor:
            return {"subject": self.visitor.subject}
        node, credential = self.other.process.node, self.other.process.credential
        role = Role.CONTROLLER if node.startswith("c") else Role.AGENT
        subject = {"organizationName": role, "commonName": node, "organizationalUnitName": credential or node}
        return {"subject": [(pair,) for pair in subject.items()]}

    def set_protocol(self, protocol: asyncio.Protocol) -> None:
        self.protocol = protocol

    def get_write_buffer_size(self) -> int:
        return 0

    def is_closing(self) -> bool:
        return self.closing

    def write(self, data: bytes | None) -> None:
        self.in_flight.append(data)
        if not self._moving:
            self._deliver_after(self._network.delay_s())

    def close(self) -> None:
        if not self.closing:
            self.closing = True
            self.write(None)
            self.process.call_soon(self.protocol.connection_lost, None)

    def _deliver_after(self, seconds: float) -> None:
        self._moving = True
        asyncio.get_running_loop().call_later(seconds, self._deliver, context=contextvars.Context())

    def _deliver(self) -> None:
        other = self.other
        self._moving = False
        if other.closing or other.process.dead:
            return
        if not self._network.passes(self.process, other.process):
            self._deliver_after(RETRY_S)
            return
        while self.in_flight:
            if (data := self.in_flight.popleft()) is None:
                other.close()
            else:
                other.process.call_soon(other.protocol.data_received, data)
