"""TLS 1.3 from the system's OpenSSL, with one call for a whole chunk.

The `ssl` module returns to Python for every 16 KiB record, so its threads spend their time queueing for the
GIL. Here pump.c loops over the records. A connection is this chain of OpenSSL's filters:

    TLS - buffer (many records to a system call) - socket, which does not block
"""

import ctypes
import errno
import math
import os
import weakref
from collections.abc import Callable
from ctypes import c_char, c_char_p, c_int, c_long, c_ulong, c_void_p
from functools import cache

from weightline.protocol.identity import Credentials, Identity, Role
from weightline.records.reasons import Code, WeightlineError
from weightline.transfer import pump

LIBRARY = "libssl.so.3"
CIPHER = b"TLS_AES_128_GCM_SHA256"
SOCKET_BUFFER_BYTES = 272 * 1024

# OpenSSL's headers define these as macros. They are part of its stable ABI.
_TLS1_3_VERSION = 0x0304
_SSL_FILETYPE_PEM = 1
_SSL_VERIFY_PEER, _SSL_VERIFY_FAIL_IF_NO_PEER_CERT = 1, 2
_SSL_CTRL_MODE, _SSL_CTRL_SET_MIN_PROTO_VERSION = 33, 123
_SSL_MODE_NO_AUTO_CHAIN = 8
_BIO_C_DO_STATE_MACHINE, _BIO_C_GET_SSL, _BIO_C_SET_BUFF_SIZE = 101, 110, 117
_BIO_NOCLOSE = 0
_NID_COMMON_NAME, _NID_ORGANIZATION, _NID_ORGANIZATIONAL_UNIT = 13, 17, 18

_SIGNATURES: dict[str, tuple[type | None, list[type]]] = {
    "BIO_ctrl": (c_long, [c_void_p, c_int, c_long, c_void_p]),
    "BIO_f_buffer": (c_void_p, []),
    "BIO_free_all": (None, [c_void_p]),
    "BIO_new": (c_void_p, [c_void_p]),
    "BIO_new_socket": (c_void_p, [c_int, c_int]),
    "BIO_new_ssl": (c_void_p, [c_void_p, c_int]),
    "BIO_push": (c_void_p, [c_void_p, c_void_p]),
    "ERR_clear_error": (None, []),
    "ERR_get_error": (c_ulong, []),
    "ERR_reason_error_string": (c_char_p, [c_ulong]),
    "SSL_CTX_ctrl": (c_long, [c_void_p, c_int, c_long, c_void_p]),
    "SSL_CTX_free": (None, [c_void_p]),
    "SSL_CTX_load_verify_file": (c_int, [c_void_p, c_char_p]),
    "SSL_CTX_new": (c_void_p, [c_void_p]),
    "SSL_CTX_check_private_key": (c_int, [c_void_p]),
    "SSL_CTX_set_ciphersuites": (c_int, [c_void_p, c_char_p]),
    "SSL_CTX_set_num_tickets": (c_int, [c_void_p, ctypes.c_size_t]),
    "SSL_CTX_set_quiet_shutdown": (None, [c_void_p, c_int]),
    "SSL_CTX_set_verify": (None, [c_void_p, c_int, c_void_p]),
    "SSL_CTX_use_PrivateKey_file": (c_int, [c_void_p, c_char_p, c_int]),
    "SSL_CTX_use_certificate_chain_file": (c_int, [c_void_p, c_char_p]),
    "SSL_get0_peer_certificate": (c_void_p, [c_void_p]),
    "TLS_method": (c_void_p, []),
    "X509_NAME_get_text_by_NID": (c_int, [c_void_p, c_int, c_char_p, c_int]),
    "X509_get_subject_name": (c_void_p, [c_void_p]),
}


@cache
def _library() -> ctypes.CDLL:
    try:
        library = ctypes.CDLL(LIBRARY, use_errno=True)
    except OSError as error:
        message = f"an agent needs OpenSSL 3 ({error}); install libssl3 or openssl-libs"
        raise WeightlineError(Code.BAD_CONFIG, message) from None
    for name, (result, arguments) in _SIGNATURES.items():
        function = getattr(library, name)
        function.restype, function.argtypes = result, arguments
    return library


def _failure(number: int) -> OSError:
    """Why this thread's last call failed, given the system's error number if there is one."""
    library = _library()
    code = library.ERR_get_error()
    library.ERR_clear_error()
    if code and (reason := library.ERR_reason_error_string(code)):
        return ConnectionError(errno.EPROTO, reason.decode())
    if number == errno.ETIMEDOUT:
        return TimeoutError("timed out")
    if number > 0:
        return OSError(number, os.strerror(number))
    return ConnectionResetError("the connection was closed")


def _checked(result: int | None) -> int:
    if not result or result < 0:
        raise _failure(ctypes.get_errno())
    return result


def _free_with(owner: object, free: Callable[[int], None], pointer: int) -> None:
    """Only once nothing refers to the owner, so never under a call in progress; nor as the process exits."""
    weakref.finalize(owner, free, pointer).atexit = False


class Context:
    """A node's credentials as they are on disk now, for both ends of a connection. Raises OSError."""

    def __init__(self, credentials: Credentials) -> None:
        ssl = _library()
        pump.library()  # If it is missing, the agent says so at its start.
        self.pointer = context = _checked(ssl.SSL_CTX_new(ssl.TLS_method()))
        _free_with(self, ssl.SSL_CTX_free, context)
        _checked(ssl.SSL_CTX_ctrl(context, _SSL_CTRL_SET_MIN_PROTO_VERSION, _TLS1_3_VERSION, None))
        _checked(ssl.SSL_CTX_set_ciphersuites(context, CIPHER))
        _checked(ssl.SSL_CTX_set_num_tickets(context, 0))
        _checked(ssl.SSL_CTX_use_certificate_chain_file(context, bytes(credentials.certificate)))
        _checked(ssl.SSL_CTX_use_PrivateKey_file(context, bytes(credentials.key), _SSL_FILETYPE_PEM))
        _checked(ssl.SSL_CTX_check_private_key(context))
        _checked(ssl.SSL_CTX_load_verify_file(context, bytes(credentials.authority)))
        ssl.SSL_CTX_set_verify(context, _SSL_VERIFY_PEER | _SSL_VERIFY_FAIL_IF_NO_PEER_CERT, None)
        # The other end has the authority's certificate already, and parsing it again is dear.
        ssl.SSL_CTX_ctrl(context, _SSL_CTRL_MODE, _SSL_MODE_NO_AUTO_CHAIN, None)
        # Otherwise freeing a session would write to a descriptor that may be someone else's by then.
        ssl.SSL_CTX_set_quiet_shutdown(context, 1)


class Session:
    """TLS on a socket that does not block, and that the caller owns. Raises OSError."""

    def __init__(self, context: Context, descriptor: int, *, client: bool) -> None:
        self._ssl = ssl = _library()
        self._native = pump.library()
        self._tls = _checked(ssl.BIO_new_ssl(context.pointer, client))
        _free_with(self, ssl.BIO_free_all, self._tls)
        self._socket_buffer = _checked(ssl.BIO_new(ssl.BIO_f_buffer()))
        _checked(ssl.BIO_ctrl(self._socket_buffer, _BIO_C_SET_BUFF_SIZE, SOCKET_BUFFER_BYTES, None))
        ssl.BIO_push(self._socket_buffer, _checked(ssl.BIO_new_socket(descriptor, _BIO_NOCLOSE)))
        ssl.BIO_push(self._tls, self._socket_buffer)
        functions = (c_void_p.from_buffer(each).value for each in (ssl.BIO_read, ssl.BIO_write, ssl.BIO_ctrl))
        self._pump = pump.Pump(*functions, self._tls, descriptor)

    def shake_hands(self) -> Identity:
        """Returns whom the cluster's authority vouches for. Call it again after a BlockingIOError."""
        ssl, connection = self._ssl, c_void_p()
        ctypes.set_errno(0)
        _checked(ssl.BIO_ctrl(self._tls, _BIO_C_DO_STATE_MACHINE, 0, None))
        ssl.BIO_ctrl(self._tls, _BIO_C_GET_SSL, 0, ctypes.byref(connection))
        subject = ssl.X509_get_subject_name(_checked(ssl.SSL_get0_peer_certificate(connection)))

        def part(nid: int) -> str:
            text = ctypes.create_string_buffer(1024)
            ssl.X509_NAME_get_text_by_NID(subject, nid, text, len(text))
            return text.value.decode()

        try:
            return Identity(
                Role(part(_NID_ORGANIZATION)), part(_NID_COMMON_NAME), part(_NID_ORGANIZATIONAL_UNIT)
            )
        except ValueError:
            raise PermissionError("its certificate is not a node's") from None

    def stop_encrypting(self) -> None:
        self._pump.filter, self._pump.plain = self._socket_buffer, True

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
            raise _failure(number)


def _address(view: memoryview) -> object:
    return ctypes.byref(c_char.from_buffer(view)) if view else None
