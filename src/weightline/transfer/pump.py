"""One direction of a connection, whose frames pump.c moves, seals and opens."""

import ctypes
import errno
import math
import os
import socket
from collections.abc import Callable
from functools import partial

from weightline.common.chunks import Buffer
from weightline.transfer.frames import HEADER, KEY_BYTES, TAG_BYTES, Frame, ProtocolError
from weightline.transfer.native import Room, library, pointer, view_of

_INTEGERS = "socket move tag_bytes start capacity end done total_bytes frames error valve shut lanes"
_Move = ctypes.CFUNCTYPE(ctypes.c_int64, ctypes.c_int64)
_LEAD_BYTES = 64 - HEADER.size
"""Left unused, so that a frame's body begins on a cache line."""


class Flow(ctypes.Structure):
    """pump.h describes the fields. Every failure of the connection is an OSError."""

    _fields_ = [*((name, ctypes.c_int64) for name in _INTEGERS.split()), ("key", ctypes.c_ubyte * KEY_BYTES)]
    tag_bytes: int
    start: int
    capacity: int
    end: int
    done: int
    total_bytes: int

    def __init__(self, connection: socket.socket) -> None:
        super().__init__(connection.fileno())
        self.address = ctypes.addressof(self)
        self._room = Room()
        self._move: object = None
        self._failure: BaseException | None = None

    @property
    def buffer(self) -> memoryview:
        """Its own room, or the one that an intake has given it."""
        if self.start == self._room.address + _LEAD_BYTES:
            return self._room.view[_LEAD_BYTES:]
        return view_of(self.start, self.capacity) if self.capacity else memoryview(b"")

    def hold_while(self, flags: Buffer, bits: int) -> None:
        """Nothing moves while the first byte of `flags` has any of those bits."""
        self._flags, self.valve, self.shut = flags, pointer(flags), bits

    def seal_with(self, key: bytes, lanes: int = 1) -> None:
        self.key[:], self.tag_bytes, self.lanes = key, TAG_BYTES, lanes

    def move_with(self, move: Callable[["Flow", float], None]) -> None:
        """Has `move` carry the bytes in place of the socket calls (`receive_bytes` and `send_bytes` in
        pump.c).
        """
        self._move = callback = _Move(partial(self._call, move))
        self.move = ctypes.cast(callback, ctypes.c_void_p).value

    def make_room(self, body_bytes: int) -> None:
        """Makes room for one more frame, after any that are queued."""
        if (size := self.end + HEADER.size + body_bytes + self.tag_bytes) > self.capacity:
            keep = _LEAD_BYTES + self.capacity if self.end or self.done else 0
            self._room.reserve(_LEAD_BYTES + size, keep)
            self.start, self.capacity = self._room.address + _LEAD_BYTES, len(self._room.view) - _LEAD_BYTES

    def receive(self, wait_s: float) -> None:
        self._check(library().pump_receive(self.address, math.ceil(wait_s * 1000), 0))

    def queue(self, frame: Frame) -> None:
        self.make_room(size := len(frame.body))
        library(keep_gil=True).pump_queue(
            self.address, frame.kind, pointer(frame.body), size, frame.starved_s
        )

    def send(self, timeout_s: float) -> None:
        self._check(library().pump_send(self.address, math.ceil(timeout_s * 1000)))

    def forget_sent(self) -> None:
        self._room.forget(_LEAD_BYTES + self.done)

    def close(self) -> None:
        self.socket, self.move, self._move, self.error = -1, 0, None, -errno.ECONNABORTED

    def _call(self, move: Callable[["Flow", float], None], wait_ms: int) -> int:
        try:
            move(self, wait_ms / 1000)
        except TimeoutError:
            return -errno.ETIMEDOUT
        except BaseException as error:  # ctypes would drop it, and give C an undefined result.
            self._failure = error
            return -errno.EPROTO
        return 0

    def _check(self, result: int) -> None:
        if result == -errno.ETIMEDOUT:
            raise TimeoutError("timed out")
        if result == -errno.ECONNRESET:
            raise ConnectionResetError("the connection was closed")
        if result == -errno.EBADMSG:
            raise ProtocolError("a frame was changed on its way")
        if result < 0:
            raise self._failure or OSError(-result, os.strerror(-result))
