"""One stream of bytes over many TCP connections, its lanes.

A long path gives one connection only a small part of a site's link. More stripes would fill the link too, but
each hop between sites would then take a chunk's time at one connection's rate. Here every lane carries a part
of each chunk (journal/bytes-between-sites.md).

Each segment names the lane of the next, so the kernel's buffers do the reordering. TLS runs on top, so
whoever meddles with a lane can only break the stream.
"""

import errno
import math
import os
import select
import socket
import struct
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial

from weightline.common.threads import try_to_start

OPENING = struct.Struct("!4s16sB")
"""What a lane begins with: MAGIC, the bond's token and the lane's number."""
MAGIC = b"WLB1"
MAX_LANES = 64
_SEGMENT = struct.Struct("!IB")
"""Its length, and the lane of the next."""
SEGMENT_BYTES = (8 * 1024, 1024 * 1024)
SEGMENTS_PER_S = 500
RATE_SPAN_S = 0.2
UNSENT_BYTES = 128 * 1024
"""A lane with more than this waiting is passed over, so a slow one gets less."""
LANE_WAIT_S = 10.0
MEASURE_S = 1.5
NEARLY, STARVED = 0.85, 0.2
WORTH_WIDENING = 1.3
"""The lanes are doubled again for as long as that raises the rate so many times."""
PACED_BYTES_PER_S = (16_000, 100e6)
"""A faster link's queue holds whole chunks, and TCP alone shares it well (journal/paced-crossings.md)."""
PACKET_COST_BYTES = 120
"""Its headers, and its part of the acknowledgements that the same link carries for a relay."""
CATCH_UP_S = 0.05


class Bond:
    """Carries what is written to `end`, both ways, until that is closed or a lane fails."""

    def __init__(self) -> None:
        self.on_bytes: Callable[[int, int], None] = lambda received, sent: None
        self.starved_s = 0.0
        """The time for which the sender has had nothing to send. More lanes would not cure that."""
        self.end, self._inner = socket.socketpair()
        for each in (self.end, self._inner):
            each.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 * SEGMENT_BYTES[1])
        self._lanes: dict[int, socket.socket] = {}
        self._changed = threading.Condition()
        self._ended = threading.Event()
        self._workers = self._moved_bytes = 0
        self._paced_bytes_per_s, self._send_at = math.inf, 0.0

    @classmethod
    def dialled(cls, first: socket.socket, lanes: int, enough_bytes_per_s: float) -> "Bond":
        """Begins on a connection that it takes over, and opens the others meanwhile. Raises OSError."""
        with ExitStack() as failing:
            failing.enter_context(first)
            token, address = os.urandom(16), first.getpeername()
            first.send(OPENING.pack(MAGIC, token, 0))
            bond = cls()
            failing.pop_all()
        bond.add(0, first)
        bond.start(partial(bond._widen, first.family, address, token, lanes, enough_bytes_per_s or math.inf))
        return bond

    def add(self, number: int, lane: socket.socket) -> None:
        """Takes over a connection whose opening has passed."""
        with self._changed:
            if self._ended.is_set() or number in self._lanes or number >= MAX_LANES:
                return lane.close()
            lane.setblocking(True)
            lane.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            lane.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, UNSENT_BYTES)
            self._lanes = self._lanes | {number: lane}
            return self._changed.notify_all()

    def pace(self, bytes_per_s: float) -> None:
        """Many lanes at once would overflow a narrow link's queue, and each loss holds up the stream."""
        least, most = PACED_BYTES_PER_S
        self._paced_bytes_per_s = max(bytes_per_s, least) if 0 < bytes_per_s < most else math.inf

    def start(self, *further: Callable[[], None]) -> None:
        """Raises OSError, and has then closed everything."""
        works = (self._send, self._receive, *further)
        self._workers = len(works)
        if unstarted := [work for work in works if not try_to_start("bond", partial(self._work, work))]:
            self.end.close()
            for _ in unstarted:
                self._finish()
            raise BlockingIOError(errno.EAGAIN, "no thread can be started")

    def _work(self, work: Callable[[], None]) -> None:
        try:
            with suppress(OSError):
                work()
        finally:
            self._finish()

    def _finish(self) -> None:
        """Wakes the other threads. The last one closes the sockets, whose numbers may then be used again."""
        with self._changed:
            self._ended.set()
            self._changed.notify_all()
            self._workers -= 1
            for each in (self._inner, *self._lanes.values()):
                with suppress(OSError):
                    each.shutdown(socket.SHUT_RDWR) if self._workers else each.close()

    def _lane(self, number: int) -> socket.socket:
        if number not in self._lanes:
            with self._changed:
                self._changed.wait_for(lambda: number in self._lanes or self._ended.is_set(), LANE_WAIT_S)
            if number not in self._lanes:
                raise ConnectionError("a lane never came")
        return self._lanes[number]

    def _send(self) -> None:
        number, buffer = 0, memoryview(b"")
        recent_bytes, sent_at = 0.0, time.monotonic()
        while True:
            aim_bytes = recent_bytes / RATE_SPAN_S / SEGMENTS_PER_S
            end = _SEGMENT.size + int(min(max(aim_bytes, SEGMENT_BYTES[0]), SEGMENT_BYTES[1]))
            if end > len(buffer):
                buffer = memoryview(bytearray(2 * end))
            if not (count := self._inner.recv_into(buffer[_SEGMENT.size : end])):
                return
            # Short messages keep to a lane that is known to work.
            following = self._next_with_room(number) if 8 * count >= SEGMENT_BYTES[0] else number
            _SEGMENT.pack_into(buffer, 0, count, following)
            self.on_bytes(0, count)  # First, since the other end may get bytes of a send that then fails.
            self._await_turn(lane := self._lane(number), count)
            lane.sendall(buffer[: _SEGMENT.size + count])
            now = time.monotonic()
            recent_bytes = recent_bytes * math.exp((sent_at - now) / RATE_SPAN_S) + count
            number, sent_at = following, now
            self._moved_bytes += count

    def _await_turn(self, lane: socket.socket, count: int) -> None:
        if self._paced_bytes_per_s < math.inf:
            if (wait_s := self._send_at - (now := time.monotonic())) > 0:
                time.sleep(wait_s)
            packets = count // lane.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) + 1
            takes_s = (count + packets * PACKET_COST_BYTES) / self._paced_bytes_per_s
            self._send_at = max(self._send_at, now - CATCH_UP_S) + takes_s

    def _next_with_room(self, last: int) -> int:
        lanes, ready = self._lanes, select.poll()
        ready.register(self._inner, select.POLLHUP)
        for lane in lanes.values():
            ready.register(lane, select.POLLOUT)
        with_room = {descriptor for descriptor, _ in ready.poll()}
        numbers = (number for number, lane in lanes.items() if lane.fileno() in with_room)
        following = min(numbers, key=lambda number: (number <= last, number), default=None)
        if following is None:
            raise ConnectionAbortedError("the connection was given up")
        return following

    def _receive(self) -> None:
        number, buffer = 0, memoryview(b"")
        while True:
            lane = self._lane(number)
            if len(header := lane.recv(_SEGMENT.size, socket.MSG_WAITALL)) < _SEGMENT.size:
                return
            left, number = _SEGMENT.unpack(header)
            if len(buffer) < min(left, SEGMENT_BYTES[1]):
                buffer = memoryview(bytearray(min(2 * left, SEGMENT_BYTES[1])))
            while left:
                if not (count := lane.recv_into(buffer[:left])):
                    return
                self.on_bytes(count, 0)  # First, or a counter that is set after the handshake could get it.
                self._inner.sendall(buffer[:count])
                left -= count
                self._moved_bytes += count

    def _widen(self, family: int, address: tuple[str, int], token: bytes, wanted: int, enough: float) -> None:
        opened, rate_before = 1, 0.0
        while True:
            self._open(family, address, token, range(opened, wanted))
            opened = wanted
            # The first span is left out, since new connections take that long to reach their pace.
            for _ in range(2):
                moved_before, self.starved_s = self._moved_bytes, 0.0
                if self._ended.wait(MEASURE_S):
                    return
            rate = (self._moved_bytes - moved_before) / MEASURE_S
            if WORTH_WIDENING * rate_before < rate < NEARLY * enough and self.starved_s < STARVED * MEASURE_S:
                wanted, rate_before = min(2 * opened, MAX_LANES), rate

    def _open(self, family: int, address: tuple[str, int], token: bytes, numbers: range) -> None:
        """The bond does without any that cannot be had."""
        connecting: dict[int, tuple[int, socket.socket]] = {}
        ready, deadline = select.poll(), time.monotonic() + LANE_WAIT_S
        with ExitStack() as attempts, suppress(OSError):
            for number in numbers:
                attempt = attempts.enter_context(socket.socket(family))
                attempt.setblocking(False)
                attempt.connect_ex(address)
                connecting[attempt.fileno()] = number, attempt
                ready.register(attempt, select.POLLOUT)
            while connecting and time.monotonic() < deadline and not self._ended.is_set():
                for descriptor, events in ready.poll(100):
                    ready.unregister(descriptor)
                    number, attempt = connecting.pop(descriptor)
                    if events == select.POLLOUT:
                        attempt.send(OPENING.pack(MAGIC, token, number))
                        self.add(number, socket.socket(fileno=attempt.detach()))
