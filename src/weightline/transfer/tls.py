"""The mutual TLS 1.3 handshake between agents, which also settles how frames travel afterwards.

Agents then leave TLS and seal whole frames with keys exported from it, since TLS costs a call for
every 16 KiB record. An agent whose processor cannot seal names no such protocol in the handshake, and
gets its frames in TLS records.
"""

import errno
import os
import select
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

from cryptography.x509 import NameOID, load_pem_x509_certificates
from OpenSSL import SSL, crypto

from weightline.net.pki.identity import Credentials, Identity, Role
from weightline.transfer.frames import HEADER, KEY_BYTES
from weightline.transfer.native import library
from weightline.transfer.pump import Flow

SEALED = {b"weightline-sealed-x4/2": 4, b"weightline-sealed-x2/2": 2, b"weightline-sealed/2": 1}
"""With the lanes of their ciphers, fastest first."""
PLAIN = b"weightline-plain/2"
"""Protocol names for ALPN. The handshake covers the choice, so nobody between the agents can change it."""
CIPHER = b"TLS_AES_128_GCM_SHA256"
RECORD_BYTES = 16 * 1024
_EXPORTER_LABEL = b"EXPORTER-weightline-frames"
_SSL_MODE_NO_AUTO_CHAIN = 8
_SUBJECT = (NameOID.ORGANIZATION_NAME, NameOID.COMMON_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME)

T = TypeVar("T")


def load_context(credentials: Credentials, encrypt: bool, strangers: bool = False) -> SSL.Context:
    """A node's credentials as they are on disk now, for both ends of a connection. Raises OSError.

    With `strangers`, the handshake shows only that the other end has its certificate's key. Who signed that
    is left to `check_authority`, since it depends on the site for which the other end speaks.
    """
    protocols = [PLAIN] * (not encrypt) + [
        name for name in SEALED if SEALED[name] <= library().pump_can_seal()
    ]
    with _as_os_errors():
        context = SSL.Context(SSL.TLS_METHOD)
        context.set_min_proto_version(SSL.TLS1_3_VERSION)
        context.set_tls13_ciphersuites(CIPHER)
        # No tickets: nothing resumes a session, and they would be taken for frames.
        context.set_options(SSL.OP_NO_TICKET)
        context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
        context.use_certificate_chain_file(credentials.certificate)
        context.use_privatekey_file(credentials.key)
        context.check_privatekey()
        context.load_verify_locations(credentials.authority)
        context.set_verify(
            SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT, (lambda *_: True) if strangers else None
        )
        # The other end has the authority's certificate already, and parsing it again is costly.
        context.set_mode(_SSL_MODE_NO_AUTO_CHAIN)
        if protocols:
            context.set_alpn_protos(protocols)
        context.set_alpn_select_callback(
            lambda _, offered: next(
                (each for each in protocols if each in offered), SSL.NO_OVERLAPPING_PROTOCOLS
            )
        )
    return context


class Session:
    """TLS on a socket that does not block, and that the caller owns. Raises OSError.

    Its `receive` and `send` move the frames of a connection that stays in TLS.
    """

    def __init__(self, context: SSL.Context, connection: socket.socket, *, client: bool) -> None:
        self._socket = connection
        self._client = client
        self._lock = threading.Lock()
        """One thread may receive while another sends, which OpenSSL does not allow for."""
        self._tls = SSL.Connection(context, connection)
        self._tls.set_connect_state() if client else self._tls.set_accept_state()

    def shake_hands(self, timeout_s: float) -> Identity:
        """Returns whom the cluster's authority vouches for. The timeout covers the whole handshake."""
        try:
            self._retry(self._tls.do_handshake, time.monotonic() + timeout_s)
        except TimeoutError:
            raise TimeoutError("the handshake timed out") from None
        if certificate := self._tls.get_peer_certificate(as_cryptography=True):
            subject = {part.oid: str(part.value) for part in certificate.subject}
            role, name, credential = (subject.get(oid, "") for oid in _SUBJECT)
            if role in tuple(Role):
                return Identity(Role(role), name, credential)
        raise PermissionError("its certificate is not a node's")

    def check_authority(self, authorities: str) -> None:
        """Raises PermissionError unless one of these certificates vouches for the other end now."""
        store, certificate = crypto.X509Store(), self._tls.get_peer_certificate()
        assert certificate
        try:
            for authority in load_pem_x509_certificates(authorities.encode()):
                store.add_cert(crypto.X509.from_cryptography(authority))
            crypto.X509StoreContext(store, certificate).verify_certificate()
        except (ValueError, crypto.X509StoreContextError) as error:
            raise PermissionError(f"its site's authority does not vouch for it: {error}") from None

    @property
    def protocol(self) -> bytes:
        return self._tls.get_alpn_proto_negotiated()

    def keys(self) -> tuple[bytes, bytes]:
        """The keys for the frames that this end sends, and for those that it receives."""
        keys = self._tls.export_keying_material(_EXPORTER_LABEL, 2 * KEY_BYTES)
        clients, servers = keys[:KEY_BYTES], keys[KEY_BYTES:]
        return (clients, servers) if self._client else (servers, clients)

    def receive(self, flow: Flow, wait_s: float) -> None:
        deadline, into = time.monotonic() + wait_s, flow.buffer
        while True:
            end = HEADER.size + (HEADER.unpack_from(into)[1] if flow.done >= HEADER.size else 0)
            if flow.done == end or end > flow.capacity:
                return
            try:
                count = self._retry(self._tls.recv_into, deadline, into[flow.done : end][:RECORD_BYTES])
            except TimeoutError:
                return
            flow.done += count
            flow.total_bytes += count

    def send(self, flow: Flow, timeout_s: float) -> None:
        while rest := flow.buffer[flow.done : flow.end]:
            flow.done += self._retry(self._tls.send, time.monotonic() + timeout_s, rest)

    def _retry(self, call: Callable[..., T], deadline: float, *arguments: object) -> T:
        while True:
            with self._lock, _as_os_errors():
                try:
                    return call(*arguments)
                except SSL.WantReadError:
                    event = select.POLLIN
                except SSL.WantWriteError:
                    event = select.POLLOUT
            ready = select.poll()
            ready.register(self._socket, event)
            if (left_s := deadline - time.monotonic()) < 0 or not ready.poll(left_s * 1000):
                raise TimeoutError("timed out")


@contextmanager
def _as_os_errors() -> Iterator[None]:
    try:
        yield
    except SSL.Error as error:
        details = error.args[0] if error.args else None
        if isinstance(details, int) and details > 0:
            raise OSError(details, os.strerror(details)) from None
        reasons = [reason for *_, reason in details if reason] if isinstance(details, list) else []
        if reasons and "unexpected eof" not in reasons[0]:
            raise ConnectionError(errno.EPROTO, ", ".join(reasons)) from None
        raise ConnectionResetError("the connection was closed") from None
