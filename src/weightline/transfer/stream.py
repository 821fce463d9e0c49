"""A blocking, mutually authenticated stream of frames between two agents."""

import errno
import socket
import struct
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache

from OpenSSL.SSL import Context

from weightline.net.network import Network
from weightline.net.pki.identity import Credentials, Identity, Renewing, Role
from weightline.records.crossings import Visit
from weightline.records.plans import Crossing, Peer, site_of
from weightline.transfer import native, tls
from weightline.transfer.border.bond import Bond
from weightline.transfer.border.tally import Tally
from weightline.transfer.descriptors import is_shortage
from weightline.transfer.dialing import dial
from weightline.transfer.frames import HEADER, Frame, ProtocolError
from weightline.transfer.pump import Flow
from weightline.transfer.wire import frame_of

QUEUE_S = 0.08
"""How much of its share a stripe may have in flight, as a time.

Less would starve a connection whose acknowledgements wait behind data that goes the other way.
"""
MIN_IN_FLIGHT_BYTES = 128 * 1024
"""The smallest window.

With under two of the largest packets, each would wait for a delayed acknowledgement.
"""
MAX_IN_FLIGHT_BYTES = 8 * 1024 * 1024
"""The largest window to set. A link that could use more is left to the kernel's own tuning."""
FURTHER_SITE_S = 0.3
"""The round trip that is assumed beyond a gateway which relays from a third site."""
_NO_CLAMP = 1 << 30
_LEAST_ROUND_TRIP_US = struct.Struct("148xI")
"""`tcpi_min_rtt` of Linux's `tcp_info`."""
_TLS_RECORD = 0x17
"""The first byte of an encrypted TLS alert. No frame is of that kind."""


def avoid_bbr(connection: socket.socket) -> None:
    """Takes CUBIC if the kernel allows. BBR's timers are costly, and it shares a full link unevenly."""
    with suppress(OSError):
        if connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")


class UnreachableError(ConnectionError):
    """A peer's address leads nowhere, or to somebody else."""


class Stream:
    """One connection. One thread at a time may send, and one receive. Every failure is an OSError."""

    peer: Identity
    bond: Bond
    """What carries it, if its peer is in another site."""

    def __init__(self, connection: socket.socket, timeout_s: float) -> None:
        self.timeout_s = timeout_s
        """The limit for the handshake, for `receive_one`, and for a send that makes no progress."""
        self.round_trip_s = 0.0
        """No less than a round trip, if the stream was dialled to another site."""
        self._socket = connection
        self._is_bond = connection.family == socket.AF_UNIX
        self._authority: str | None = None
        self._aborted = self._limited = False
        self.inflow, self.outflow = Flow(connection), Flow(connection)

    @property
    def received_bytes(self) -> int:
        """The bytes received, even of an unfinished frame, so a slow peer can be told from a silent one."""
        return self.inflow.total_bytes

    def authenticate(self, context: Context, *, client: bool) -> None:
        self._check_open()
        if not self._is_bond:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setblocking(False)
        session = tls.Session(context, self._socket, client=client)
        self.peer = session.shake_hands(self.timeout_s)
        if self._is_bond:
            self._session = session
        if self.peer.role != Role.AGENT:
            raise PermissionError(f"{self.peer.name} is not an agent")
        if session.protocol in tls.SEALED:
            for flow, key in zip((self.outflow, self.inflow), session.keys(), strict=True):
                flow.seal_with(key, tls.SEALED[session.protocol])
        elif not session.protocol:
            self.inflow.move_with(session.receive)
            self.outflow.move_with(session.send)

    def check_authority(self, authority: str) -> None:
        """Raises PermissionError unless it vouches for this peer of another site. Until then, nobody does."""
        if authority != self._authority:
            self._session.check_authority(authority)
            self._authority = authority

    def receive(self, max_body_bytes: int, wait_s: float) -> Frame | None:
        """The next frame, or None after `wait_s`. Its body is valid until more is received."""
        self._check_open()
        flow = self.inflow
        if not flow.end:
            flow.make_room(max_body_bytes)
            flow.receive(wait_s)
        if flow.done < HEADER.size:
            return None
        kind, size, starved_s = HEADER.unpack_from(flow.buffer)
        if kind == _TLS_RECORD:
            raise PermissionError("it refused this machine's certificate")
        if size > max_body_bytes:
            raise ProtocolError(f"unexpected frame of kind {kind} and {size} bytes")
        if not flow.end:
            return None
        flow.end = flow.done = 0
        return Frame(kind, flow.buffer[HEADER.size :][:size], starved_s)

    def receive_one(self, max_body_bytes: int) -> Frame:
        """Raises TimeoutError unless a whole frame comes within the timeout."""
        deadline = time.monotonic() + self.timeout_s
        while (left_s := deadline - time.monotonic()) > 0:
            if frame := self.receive(max_body_bytes, left_s):
                return frame
        raise TimeoutError("timed out")

    def send(self, frames: Sequence[Frame]) -> None:
        for frame in frames:
            self.outflow.queue(frame)
        self.flush()

    def flush(self) -> None:
        """Sends what is queued."""
        self._check_open()
        if self.outflow.end:
            self.outflow.send(self.timeout_s)

    def avoid_bbr(self) -> None:
        if not self._is_bond:
            avoid_bbr(self._socket)

    def limit_in_flight(self, bytes_per_s: float) -> None:
        """Lets the peer have QUEUE_S of that rate in flight, or two round trips if that is more.

        A machine's senders would otherwise overflow its link's queue together, and each loss holds up a whole
        subtree. The two are not added, since a connection that is made under load never sees a round trip
        without the queues. The kernel widens the window again by itself, so this must be repeated.
        """
        if self._is_bond:
            return
        window = max(round(bytes_per_s * max(2 * self._round_trip_s(), QUEUE_S)), MIN_IN_FLIGHT_BYTES)
        was_limited, self._limited = self._limited, window < MAX_IN_FLIGHT_BYTES
        if self._limited or was_limited:
            clamp = window if self._limited else _NO_CLAMP
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, clamp)

    def abort(self) -> None:
        """From any thread: makes the call in progress, and all later ones, fail."""
        self._aborted = True
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._aborted = True
        self.inflow.close()
        self.outflow.close()
        self._socket.close()

    def _round_trip_s(self) -> float:
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LEAST_ROUND_TRIP_US.size)
        return float(_LEAST_ROUND_TRIP_US.unpack(info)[0] / 1e6)

    def _check_open(self) -> None:
        if self._aborted:
            raise ConnectionAbortedError("the connection was given up")


class Streams:
    """Makes this agent's streams."""

    def __init__(self, credentials: Credentials, network: Network, encrypt: bool = True) -> None:
        native.library()  # If it is missing, the agent says so at its start.
        native.library(keep_gil=True)
        self._context = Renewing(credentials, lambda: tls.load_context(credentials, encrypt))
        self._for_strangers = cache(
            lambda: Renewing(credentials, lambda: tls.load_context(credentials, True, strangers=True))
        )
        self._network = network
        self.tally = Tally()

    def connect(
        self,
        peer: Peer,
        timeout_s: float,
        cancelled: Callable[[], bool] = lambda: False,
        packet_bytes: int = 0,
        version: str | None = None,
    ) -> Stream:
        """Connects to a peer, to fetch `version` if one is named.

        Raises UnreachableError unless that very machine answers, and other OSErrors if it then fails.
        """
        try:
            address = self._network.via(peer.address, version, bool(peer.crossing and peer.crossing.calling))
            connection = dial(address, timeout_s, cancelled, packet_bytes)
        except OSError as error:
            if cancelled() or is_shortage(error):
                raise
            raise UnreachableError(error.strerror or str(error)) from None
        try:
            if peer.crossing:
                return self._cross(connection, peer.crossing, timeout_s, version)
            stream = self._open(connection, self._context, timeout_s, client=True)
        except OSError as error:
            if isinstance(error, PermissionError) or error.errno == errno.EPROTO:
                place = peer.crossing.site if peer.crossing else "this cluster"
                raise UnreachableError(f"no agent of {place} answers: {error.strerror or error}") from None
            raise
        if stream.peer.name != peer.name:
            stream.close()
            raise UnreachableError(f"{stream.peer.name} answers there instead")
        return stream

    def accept(self, connection: socket.socket, timeout_s: float) -> Stream:
        return self._open(connection, self._context, timeout_s, client=False)

    def accept_stranger(self, bond: Bond, timeout_s: float) -> Stream:
        """Nothing may be sent on it before `check_authority`."""
        stream = self._open(bond.end, self._for_strangers(), timeout_s, client=False)
        stream.bond = bond
        return stream

    def _cross(
        self, connection: socket.socket, crossing: Crossing, timeout_s: float, version: str | None
    ) -> Stream:
        context, began_at = self._for_strangers(), time.monotonic()
        bond = Bond.dialled(connection, crossing.lanes if version else 1, crossing.bytes_per_s)
        stream = self._open(bond.end, context, timeout_s, client=True)
        stream.bond = bond
        stream.round_trip_s = time.monotonic() - began_at + FURTHER_SITE_S * bool(site_of(crossing.machine))
        try:
            stream.check_authority(crossing.authority)
            if stream.peer.name != crossing.gateway:
                raise UnreachableError(f"{stream.peer.name} answers there instead")
            if version:
                stream.bond.on_bytes = self.tally.counter(crossing.site, sends=crossing.calling)
                pace = crossing.bytes_per_s * crossing.is_paced
                visit = Visit(crossing.home, version, crossing.machine, crossing.calling, bytes_per_s=pace)
                stream.send([frame_of(visit)])
        except BaseException:
            stream.close()
            raise
        return stream

    def _open(
        self, connection: socket.socket, context: Renewing[Context], timeout_s: float, *, client: bool
    ) -> Stream:
        stream = self._network.stream(Stream, connection, timeout_s)
        try:
            stream.authenticate(context.current(), client=client)
        except BaseException:
            stream.close()
            raise
        return stream
