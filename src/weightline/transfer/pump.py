"""Frames straight over a socket, moved by pump.c, which `hatch_build.py` compiles at installation."""

import ctypes
import errno
import math
import os
import socket
import zlib
from ctypes import c_int, c_int64, c_void_p
from functools import cache
from importlib.util import find_spec
from pathlib import Path

from weightline.common.chunks import Buffer
from weightline.records.reasons import Code, WeightlineError

_ARGUMENTS = {
    "pump_receive": [c_int, c_void_p, c_int64, c_int64, c_int64, c_int, c_int],
    "pump_send": [c_int, c_void_p, c_int64, c_void_p, c_int64, c_int],
}


@cache
def library() -> ctypes.CDLL:
    """Its name holds a checksum of its source, so a checkout never runs a stale build."""
    source = Path(__file__).with_suffix(".c")
    built = find_spec(f"_weightline_pump_{zlib.crc32(source.read_bytes()):08x}")
    if built is None:
        message = f"{source} has not been built as it is now; run `make setup`, or `pip install .` again"
        raise WeightlineError(Code.BAD_CONFIG, message)
    loaded = ctypes.CDLL(built.origin)
    for name, arguments in _ARGUMENTS.items():
        getattr(loaded, name).argtypes = arguments
        getattr(loaded, name).restype = c_int64
    return loaded


class Pump:
    """The transport between current agents. The socket must not block, and the caller owns it."""

    def __init__(self, connection: socket.socket, tag_bytes: int) -> None:
        self._native = library()
        self._socket = connection
        self._tag_bytes = tag_bytes

    def receive(self, into: memoryview, filled: int, run_bytes: int, wait_s: float) -> int:
        buffer = _pointer(into), filled, len(into), run_bytes
        wait_ms = math.ceil(wait_s * 1000)
        return _checked(self._native.pump_receive(self._socket.fileno(), *buffer, self._tag_bytes, wait_ms))

    def send(self, head: Buffer, body: Buffer, timeout_s: float) -> None:
        buffers = _pointer(head), len(head), _pointer(body), len(body)
        _checked(self._native.pump_send(self._socket.fileno(), *buffers, math.ceil(timeout_s * 1000)))


def _pointer(data: Buffer) -> object:
    if not data or isinstance(data, bytes) or memoryview(data).readonly:
        return bytes(data)
    return ctypes.byref(ctypes.c_char.from_buffer(data))


def _checked(result: int) -> int:
    if result == -errno.ETIMEDOUT:
        raise TimeoutError("timed out")
    if result == -errno.ECONNRESET:
        raise ConnectionResetError("the connection was closed")
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result
