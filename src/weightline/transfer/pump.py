"""Frames straight over a socket, moved by pump.c."""

import errno
import math
import os
import socket

from weightline.common.chunks import Buffer
from weightline.transfer.native import library, pointer


class Pump:
    """The transport between current agents. The socket must not block, and the caller owns it."""

    def __init__(self, connection: socket.socket, tag_bytes: int) -> None:
        self._native = library()
        self._socket = connection
        self._tag_bytes = tag_bytes

    def receive(self, into: memoryview, filled: int, wait_s: float) -> int:
        buffer = pointer(into), filled, len(into)
        wait_ms = math.ceil(wait_s * 1000)
        return _checked(self._native.pump_receive(self._socket.fileno(), *buffer, self._tag_bytes, wait_ms))

    def send(self, head: Buffer, body: Buffer, timeout_s: float) -> None:
        buffers = pointer(head), len(head), pointer(body), len(body)
        _checked(self._native.pump_send(self._socket.fileno(), *buffers, math.ceil(timeout_s * 1000)))


def read_file(path: str, into: memoryview, offset: int) -> int:
    """Like `os.preadv`, but it also opens and closes the file."""
    while (count := library().pump_read(os.fsencode(path), pointer(into), len(into), offset)) == -errno.EINTR:
        pass
    if count < 0:
        raise OSError(-count, os.strerror(-count), path)
    return int(count)


def _checked(result: int) -> int:
    if result == -errno.ETIMEDOUT:
        raise TimeoutError("timed out")
    if result == -errno.ECONNRESET:
        raise ConnectionResetError("the connection was closed")
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result
