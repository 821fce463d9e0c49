"""The stream between agents on the standard `ssl` module, which bench/relay.py compares with ours."""

import socket
import ssl
import time
from contextlib import suppress
from typing import Any, cast

from weightline.chunks import Buffer
from weightline.protocol.channel import split_address
from weightline.protocol.gate import POLL_S, Gate
from weightline.protocol.identity import Credentials, Identity, Role

TLS_RECORD_BYTES = 16 * 1024


class Stream:
    """Every failure is an OSError; silence for longer than the timeout is a TimeoutError."""

    peer: Identity
    plain = False

    def __init__(self, connection: socket.socket, gate: Gate, timeout_s: float) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket = connection
        self._gate = gate
        self._aborted = False
        self.set_timeout(timeout_s)

    def authenticate(self, context: ssl.SSLContext) -> None:
        self._pass_gate(sending=True)
        self._pass_gate(sending=False)
        server_side = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._socket = secure = context.wrap_socket(self._socket, server_side, do_handshake_on_connect=False)
        secure.do_handshake()
        self.peer = Identity.of_certificate(cast(dict[str, Any], secure.getpeercert()))
        if self.peer.role != Role.AGENT:
            raise PermissionError(f"{self.peer.name} is not an agent")

    def stop_encrypting(self) -> None:
        """Both ends call it at the same point of the conversation."""
        self._socket = cast(ssl.SSLSocket, self._socket).unwrap()

    def set_timeout(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._socket.settimeout(timeout_s)

    def read_into(self, view: memoryview) -> None:
        """Fills the whole view."""
        while view:
            count = self._socket.recv_into(view)
            if not count:
                raise ConnectionResetError("the connection was closed")
            view = view[count:]
        self._pass_gate(sending=False)

    def write(self, data: Buffer) -> None:
        self._pass_gate(sending=True)
        if len(data) <= TLS_RECORD_BYTES:
            return self._socket.sendall(data)
        # Otherwise each TLS record is a packet of its own, and wakes the reader.
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        self._socket.sendall(data)
        return self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)

    def abort(self) -> None:
        """From any thread: makes the call in progress, and all later ones, fail."""
        self._aborted = True
        with suppress(OSError):
            socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def close(self) -> None:
        self._socket.close()

    def _pass_gate(self, *, sending: bool) -> None:
        waited_s = 0.0
        while self._aborted or not (self._gate.can_send if sending else self._gate.can_receive):
            if self._aborted:
                raise ConnectionAbortedError("the connection was given up")
            if waited_s > self._timeout_s:
                raise TimeoutError("timed out")
            time.sleep(POLL_S)
            waited_s += POLL_S


class Streams:
    """Makes this agent's streams."""

    def __init__(self, credentials: Credentials, gate: Gate) -> None:
        self._client = credentials.client_context()
        self._server = credentials.server_context()
        self._gate = gate

    def connect(self, address: str, timeout_s: float) -> Stream:
        return self._open(
            socket.create_connection(split_address(address), timeout_s), self._client, timeout_s
        )

    def accept(self, connection: socket.socket, timeout_s: float) -> Stream:
        return self._open(connection, self._server, timeout_s)

    def _open(self, connection: socket.socket, context: ssl.SSLContext, timeout_s: float) -> Stream:
        stream = Stream(connection, self._gate, timeout_s)
        try:
            stream.authenticate(context)
        except BaseException:
            stream.close()
            raise
        return stream
