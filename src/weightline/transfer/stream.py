"""A blocking, mutually authenticated byte stream between two agents. One thread uses it at a time."""

import select
import socket
import struct
import time
from contextlib import suppress

from OpenSSL.SSL import Context

from weightline.chunks import Buffer
from weightline.protocol.channel import split_address
from weightline.protocol.gate import POLL_S, Gate
from weightline.protocol.identity import Credentials, Identity, Renewing, Role
from weightline.transfer.tls import Session, load_context

QUEUE_S = 0.08
"""Less starves a connection whose acknowledgements wait behind data that goes the other way."""
MIN_IN_FLIGHT_BYTES = 128 * 1024
"""Two of the largest packets, or each would wait for a delayed acknowledgement."""
MAX_IN_FLIGHT_BYTES = 8 * 1024 * 1024
"""A link that could use more is left to the kernel's own tuning."""
_NO_CLAMP = 1 << 30
_LEAST_ROUND_TRIP_US = struct.Struct("148xI")
"""`tcpi_min_rtt` of Linux's `tcp_info`."""


class Stream:
    """Every failure is an OSError; silence for longer than the timeout is a TimeoutError."""

    peer: Identity
    _session: Session

    def __init__(self, connection: socket.socket, gate: Gate, timeout_s: float) -> None:
        self._socket = connection
        self._gate = gate
        self._aborted = self._limited = False
        self._timeout_s = timeout_s

    def authenticate(self, context: Context, *, client: bool) -> None:
        """The timeout covers the whole handshake, so a stranger cannot hold a thread by dribbling."""
        self._pass_gate(sending=True)
        self._pass_gate(sending=False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setblocking(False)
        self._session = Session(context, self._socket, client=client)
        deadline = time.monotonic() + self._timeout_s
        readable = select.poll()
        readable.register(self._socket, select.POLLIN)
        while True:
            with suppress(BlockingIOError):
                self.peer = self._session.shake_hands()
                break
            if not readable.poll(max(deadline - time.monotonic(), 0) * 1000):
                raise TimeoutError("the handshake timed out")
        if self.peer.role != Role.AGENT:
            raise PermissionError(f"{self.peer.name} is not an agent")
        self.set_timeout(self._timeout_s)

    def stop_encrypting(self) -> None:
        """Both ends call it at the same point of the conversation."""
        self._session.stop_encrypting()

    def set_timeout(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._session.set_timeout(timeout_s)

    def limit_in_flight(self, bytes_per_s: float) -> None:
        """Lets the peer fill the path at twice that rate, but put only QUEUE_S of it into queues.

        A machine's senders would otherwise overflow its link's queue together, and each loss holds up a whole
        subtree. The kernel widens the window again by itself, so this must be repeated.
        """
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LEAST_ROUND_TRIP_US.size)
        round_trip_s = _LEAST_ROUND_TRIP_US.unpack(info)[0] / 1e6
        window = max(round(bytes_per_s * (2 * round_trip_s + QUEUE_S)), MIN_IN_FLIGHT_BYTES)
        was_limited, self._limited = self._limited, window < MAX_IN_FLIGHT_BYTES
        if self._limited or was_limited:
            clamp = window if self._limited else _NO_CLAMP
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, clamp)

    def read_into(self, view: memoryview) -> None:
        """Fills the whole view."""
        self._check_open()
        self._session.read_into(view)
        self._pass_gate(sending=False)

    def read_frame(self, head: memoryview, expected: bytes, body: memoryview) -> None:
        """Fills `head`, and then `body` only if `head` begins with `expected`."""
        self._check_open()
        self._session.read_frame(head, expected, body)
        self._pass_gate(sending=False)

    def write(self, data: Buffer) -> None:
        self._pass_gate(sending=True)
        self._session.write(bytes(data))

    def write_file(self, head: bytes, descriptor: int, offset: int, count: int) -> None:
        """Writes `head` and then that part of the file, with no memory for the whole of it."""
        self._pass_gate(sending=True)
        self._session.write_file(head, descriptor, offset, count)

    def abort(self) -> None:
        """From any thread: makes the call in progress, and all later ones, fail."""
        self._aborted = True
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._aborted = True
        self._socket.close()

    def _check_open(self) -> None:
        if self._aborted:
            raise ConnectionAbortedError("the connection was given up")

    def _pass_gate(self, *, sending: bool) -> None:
        waited_s = 0.0
        while self._aborted or not (self._gate.can_send if sending else self._gate.can_receive):
            self._check_open()
            if waited_s > self._timeout_s:
                raise TimeoutError("timed out")
            time.sleep(POLL_S)
            waited_s += POLL_S


class Streams:
    """Makes this agent's streams."""

    def __init__(self, credentials: Credentials, gate: Gate) -> None:
        self._context = Renewing(credentials, lambda: load_context(credentials))
        self._gate = gate

    def connect(self, address: str, timeout_s: float) -> Stream:
        return self._open(socket.create_connection(split_address(address), timeout_s), timeout_s, client=True)

    def accept(self, connection: socket.socket, timeout_s: float) -> Stream:
        return self._open(connection, timeout_s, client=False)

    def _open(self, connection: socket.socket, timeout_s: float, *, client: bool) -> Stream:
        stream = Stream(connection, self._gate, timeout_s)
        try:
            stream.authenticate(self._context.current(), client=client)
        except BaseException:
            stream.close()
            raise
        return stream
