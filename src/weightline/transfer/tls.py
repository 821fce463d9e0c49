"""TLS 1.3 between agents: pyOpenSSL shakes hands, and pump.c then moves whole frames.

The `ssl` module returns to Python for every 16 KiB record, so its threads spend their time queueing for the
GIL. It also uses the system's OpenSSL, which may be years older and a third as fast.
"""

import ctypes
import errno
import math
import os
import socket
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from cryptography.hazmat.bindings._rust import _openssl
from cryptography.x509 import NameOID
from OpenSSL import SSL

from weightline.protocol.identity import Credentials, Identity, Role
from weightline.transfer import pump

CIPHER = b"TLS_AES_128_GCM_SHA256"
_SSL_MODE_NO_AUTO_CHAIN = 8
_SUBJECT = (NameOID.ORGANIZATION_NAME, NameOID.COMMON_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME)


def load_context(credentials: Credentials) -> SSL.Context:
    """A node's credentials as they are on disk now, for both ends of a connection. Raises OSError."""
    pump.library()  # If it is missing, the agent says so at its start.
    with _as_os_errors():
        context = SSL.Context(SSL.TLS_METHOD)
        context.set_min_proto_version(SSL.TLS1_3_VERSION)
        context.set_tls13_ciphersuites(CIPHER)
        # No tickets: nothing resumes a session, and a plain stream would take them for data.
        context.set_options(SSL.OP_NO_TICKET)
        context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
        context.use_certificate_chain_file(credentials.certificate)
        context.use_privatekey_file(credentials.key)
        context.check_privatekey()
        context.load_verify_locations(credentials.authority)
        context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
        # The other end has the authority's certificate already, and parsing it again is dear.
        context.set_mode(_SSL_MODE_NO_AUTO_CHAIN)
    return context


class Session:
    """TLS on a socket that does not block, and that the caller owns. Raises OSError."""

    def __init__(self, context: SSL.Context, connection: socket.socket, *, client: bool) -> None:
        self._native = pump.library()
        self._tls = tls = SSL.Connection(context, connection)
        tls.set_connect_state() if client else tls.set_accept_state()
        ffi = _openssl.ffi
        # None of these has a public name, which is why the versions of pyOpenSSL are capped.
        pointers = ffi.addressof(_openssl.lib, "SSL_read"), ffi.addressof(_openssl.lib, "SSL_write"), tls._ssl
        self._pump = pump.Pump(*(int(ffi.cast("uintptr_t", each)) for each in pointers), connection.fileno())

    def shake_hands(self) -> Identity:
        """Returns whom the cluster's authority vouches for. Call it again after a BlockingIOError."""
        with _as_os_errors():
            self._tls.do_handshake()
        if certificate := self._tls.get_peer_certificate(as_cryptography=True):
            subject = {part.oid: str(part.value) for part in certificate.subject}
            role, name, credential = (subject.get(oid, "") for oid in _SUBJECT)
            if role in tuple(Role):
                return Identity(Role(role), name, credential)
        raise PermissionError("its certificate is not a node's")

    def stop_encrypting(self) -> None:
        self._pump.tls = None

    def set_timeout(self, timeout_s: float) -> None:
        self._pump.timeout_ms = math.ceil(timeout_s * 1000)

    def read_into(self, view: memoryview) -> None:
        self._run(self._native.pump_read, _address(view), view.nbytes)

    def read_frame(self, head: memoryview, expected: bytes, body: memoryview) -> None:
        heads = _address(head), head.nbytes, expected, len(expected)
        self._run(self._native.pump_read_frame, *heads, _address(body), body.nbytes)

    def write(self, data: bytes) -> None:
        self._run(self._native.pump_write, data, len(data))

    def write_file(self, head: bytes, descriptor: int, offset: int, count: int) -> None:
        self._run(self._native.pump_write_file, head, len(head), descriptor, offset, count)

    def _run(self, function: Callable[..., int], *arguments: object) -> None:
        if number := function(self._pump, *arguments):
            reasons = map(_openssl.lib.ERR_reason_error_string, iter(_openssl.lib.ERR_get_error, 0))
            raise _failure(number, [_openssl.ffi.string(reason).decode() for reason in reasons if reason])


def _address(view: memoryview) -> object:
    return ctypes.byref(ctypes.c_char.from_buffer(view)) if view else None


def _failure(number: int, tls_reasons: Sequence[str] = ()) -> OSError:
    if tls_reasons:
        return ConnectionError(errno.EPROTO, ", ".join(tls_reasons))
    if number == errno.ETIMEDOUT:
        return TimeoutError("timed out")
    if number > 0:
        return OSError(number, os.strerror(number))
    return ConnectionResetError("the connection was closed")


@contextmanager
def _as_os_errors() -> Iterator[None]:
    try:
        yield
    except (SSL.WantReadError, SSL.WantWriteError):
        raise BlockingIOError from None
    except SSL.SysCallError as error:
        raise _failure(error.args[0]) from None
    except SSL.Error as error:
        reasons = [reason for *_, reason in error.args[0] if reason] if error.args else []
        raise _failure(0, reasons) from None
