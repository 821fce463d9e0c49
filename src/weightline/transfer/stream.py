"""A blocking, mutually authenticated stream of frames between two agents. One thread uses it at a time."""

import errno
import socket
import struct
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Protocol

from OpenSSL.SSL import Context

from weightline.common.chunks import Buffer
from weightline.net.network import Network
from weightline.net.pki.identity import Credentials, Identity, Renewing, Role
from weightline.records.plans import Peer
from weightline.transfer import buffers, native, pump, tls
from weightline.transfer.descriptors import is_shortage
from weightline.transfer.dialing import dial
from weightline.transfer.frames import (
    HEADER,
    TAG_BYTES,
    Frame,
    FrameCipher,
    Kind,
    ProtocolError,
    head_of,
    read_table,
)

QUEUE_S = 0.08
"""How much of its share a stripe may have in flight, as a time.

Less would starve a connection whose acknowledgements wait behind data that goes the other way.
"""
MIN_IN_FLIGHT_BYTES = 128 * 1024
"""Two of the largest packets, or each would wait for a delayed acknowledgement."""
MAX_IN_FLIGHT_BYTES = 8 * 1024 * 1024
"""A link that could use more is left to the kernel's own tuning."""
_NO_CLAMP = 1 << 30
_LEAST_ROUND_TRIP_US = struct.Struct("148xI")
"""`tcpi_min_rtt` of Linux's `tcp_info`."""
_NOTHING = memoryview(b"")
_TLS_RECORD = 0x17
"""The first byte of an encrypted TLS alert. No frame is of that kind."""


class UnreachableError(ConnectionError):
    """A peer's address leads nowhere, or to somebody else."""


class Transport(Protocol):
    """Moves the bytes of frames. pump.c describes both calls."""

    def receive(self, into: memoryview, filled: int, wait_s: float) -> int: ...

    def send(self, head: Buffer, body: Buffer, timeout_s: float) -> None: ...


class Stream:
    """One connection. Every failure is an OSError."""

    peer: Identity
    is_current = False
    """The other end is newer than 0.3.0."""
    _transport: Transport

    def __init__(self, connection: socket.socket, timeout_s: float) -> None:
        self.timeout_s = timeout_s
        """For the whole handshake, for `receive_one`, and for a send of which the other end takes nothing."""
        self.received_bytes = 0
        """It counts the part of a frame that has arrived, so a slow peer can be told from a silent one."""
        self._socket = connection
        self._aborted = self._limited = False
        self._sealer: FrameCipher | None = None
        self._opener: FrameCipher | None = None
        self._tag_bytes = self._filled = 0
        self._incoming = _NOTHING
        """The frame that is arriving, of which `_filled` bytes are here."""
        self._outgoing: list[tuple[bytes, Buffer]] = []
        self._buffer_pool: object = buffers.shared_pool()

    def authenticate(self, context: Context, *, client: bool) -> None:
        self._check_open()
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setblocking(False)
        session = tls.Session(context, self._socket, client=client)
        self.peer = session.shake_hands(self.timeout_s)
        if self.peer.role != Role.AGENT:
            raise PermissionError(f"{self.peer.name} is not an agent")
        if session.protocol == tls.SEALED:
            self._sealer, self._opener = session.ciphers()
            self._tag_bytes = TAG_BYTES
        self.is_current = bool(session.protocol)
        self._transport = pump.Pump(self._socket, self._tag_bytes) if session.protocol else session

    def receive(self, max_body_bytes: int, wait_s: float) -> Frame | None:
        """The next frame, or None after `wait_s`."""
        self._check_open()
        overhead = HEADER.size + self._tag_bytes
        if len(self._incoming) < max_body_bytes + overhead:
            begun, self._incoming = self._incoming[: self._filled], buffers.take(max_body_bytes + overhead)
            self._incoming[: len(begun)] = begun
        filled = self._transport.receive(self._incoming, self._filled, wait_s)
        self.received_bytes += filled - self._filled
        self._filled = filled
        if filled < HEADER.size:
            return None
        kind, size, starved_s = HEADER.unpack_from(self._incoming)
        if kind == _TLS_RECORD:
            raise PermissionError("it refused this machine's certificate")
        if size > max_body_bytes:
            raise ProtocolError(f"unexpected frame of kind {kind} and {size} bytes")
        if filled < size + overhead:
            return None
        whole = self._incoming[:filled]
        if not self._opener and filled < len(self._incoming) // 4:
            # The ring may keep the body for long, and with it the whole buffer.
            whole = buffers.take(filled)
            whole[:] = self._incoming[:filled]
        self._incoming, self._filled = _NOTHING, 0
        sizes, table_bytes = read_table(whole[HEADER.size :][:size]) if kind == Kind.PIECES else ((), 0)
        head, body = whole[: HEADER.size + table_bytes], whole[HEADER.size + table_bytes :]
        if self._opener:
            sealed, body = body, buffers.take(size - table_bytes)
            self._opener.open(head, sealed, body)
        return Frame(kind, body, starved_s, sizes)

    def receive_one(self, max_body_bytes: int) -> Frame:
        """Raises TimeoutError unless a whole frame comes within the timeout."""
        deadline = time.monotonic() + self.timeout_s
        while (left_s := deadline - time.monotonic()) > 0:
            if frame := self.receive(max_body_bytes, left_s):
                return frame
        raise TimeoutError("timed out")

    def send(self, frames: Sequence[Frame]) -> None:
        self.queue(frames)
        self.flush()

    def queue(self, frames: Sequence[Frame]) -> None:
        """Seals them, so the caller can let go of their memory before it waits for a slow peer."""
        parts = [(head_of(frame), frame.body) for frame in frames]
        if self._sealer is None:
            self._outgoing += parts
            return
        sealed, at = buffers.take(sum(len(head) + len(body) + TAG_BYTES for head, body in parts)), 0
        for head, body in parts:
            start = at + len(head)
            sealed[at:start] = head
            at = start + len(body) + TAG_BYTES
            self._sealer.seal(head, body, sealed[start:at])
        self._outgoing.append((b"", sealed))

    def flush(self) -> int:
        """Sends what is queued, and returns about how many bytes that was."""
        self._check_open()
        count = 0
        while self._outgoing:
            head, body = self._outgoing.pop(0)
            self._transport.send(head, body, self.timeout_s)
            count += len(body)
        return count

    def avoid_bbr(self) -> None:
        """Takes CUBIC if the kernel allows. BBR's timers are costly, and it shares a full link unevenly."""
        algorithm = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
        if algorithm.startswith(b"bbr"):
            with suppress(OSError):
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")

    def limit_in_flight(self, bytes_per_s: float) -> None:
        """Lets the peer have QUEUE_S of that rate in flight, or two round trips if that is more.

        A machine's senders would otherwise overflow its link's queue together, and each loss holds up a whole
        subtree. The two are not added, since a connection that is made under load never sees a round trip
        without the queues. The kernel widens the window again by itself, so this must be repeated.
        """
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
        self._incoming, self._outgoing, self._buffer_pool = _NOTHING, [], None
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
        self._context = Renewing(credentials, lambda: tls.load_context(credentials, encrypt))
        self._network = network

    def connect(self, peer: Peer, timeout_s: float, cancelled: Callable[[], bool] = lambda: False) -> Stream:
        """Raises UnreachableError unless that very machine answers, and other OSErrors if it then fails."""
        try:
            connection = dial(peer.address, timeout_s, cancelled)
        except OSError as error:
            if cancelled() or is_shortage(error):
                raise
            raise UnreachableError(error.strerror or str(error)) from None
        try:
            stream = self._open(connection, timeout_s, client=True)
        except OSError as error:
            if isinstance(error, PermissionError) or error.errno == errno.EPROTO:
                raise UnreachableError(
                    f"no agent of this cluster answers: {error.strerror or error}"
                ) from None
            raise
        if stream.peer.name != peer.name:
            stream.close()
            raise UnreachableError(f"{stream.peer.name} answers there instead")
        return stream

    def accept(self, connection: socket.socket, timeout_s: float) -> Stream:
        return self._open(connection, timeout_s, client=False)

    def _open(self, connection: socket.socket, timeout_s: float, *, client: bool) -> Stream:
        stream = self._network.stream(Stream, connection, timeout_s)
        try:
            stream.authenticate(self._context.current(), client=client)
        except BaseException:
            stream.close()
            raise
        return stream
