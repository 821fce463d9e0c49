"""Serving pieces to other agents: one thread for each connection."""

import asyncio
import ctypes
import logging
import re
import socket
import threading
import time
from collections import deque
from collections.abc import Callable, Container
from contextlib import closing
from functools import partial
from operator import methodcaller
from typing import TypeVar

from weightline.common import threads
from weightline.net.channel import split_address
from weightline.net.listening import listening_socket
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.transfer.context import TransferContext
from weightline.transfer.descriptors import RETRY_S, is_shortage
from weightline.transfer.files import ArrivingFile, StoredFile
from weightline.transfer.frames import Frame, Kind, ProtocolError
from weightline.transfer.link import MAX_RUN_BYTES
from weightline.transfer.native import Room
from weightline.transfer.outlet import Outlet
from weightline.transfer.requests import MAX_WINDOW_PIECES
from weightline.transfer.stream import Stream, avoid_bbr
from weightline.transfer.turns import Turns
from weightline.transfer.wire import (
    CHUNK_LIST,
    KEEPALIVE_S,
    MAX_MESSAGE_BYTES,
    ChunkRequest,
    Complaint,
    Hello,
    Keepalive,
    Message,
    frame_of,
    message_in,
)

log = logging.getLogger(__name__)

MAX_SENDERS = 96
"""So many connections send at once, each with one or two chunks of memory. The others wait their turn."""
CROWD, MAX_CONNECTIONS = 1024, 3072
"""Each costs a thread. A machine opens one for each stripe, but in a crowd it gets only one in all."""
HANDSHAKE_S = 10.0
IDLE_S, CROWDED_IDLE_S = 30.0, 1.0
PIPELINED_S = 0.02
"""A request that comes this soon after a refusal was queued behind it, and has waited long enough."""
MAX_READ_AHEAD = 2 * MAX_WINDOW_PIECES
_DIGEST = re.compile("[0-9a-f]{64}")
_ABSENT = Keepalive(absent=True)
_EXPECTED = Keepalive(reason=Reason(Code.STALLED, "its source is waiting for a delta to rebuild it from"))
_YIELDING = Keepalive(
    reason=Reason(Code.STALLED, "its source is busy with a transfer that a start waits for")
)
_IN_LINE = Keepalive(reason=Reason(Code.STALLED, "its source is feeding many machines in turn"))

T = TypeVar("T")


def next_message(frame: Frame, digests: Container[str] | None) -> Message:
    """Raises PermissionError if it names a file that is not among `digests`. None allows all."""
    message = message_in(frame)
    if (
        digests is not None
        and isinstance(message, ChunkRequest | Complaint)
        and message.digest not in digests
    ):
        raise PermissionError("it asked for a file of another version")
    return message


class Uploads:
    """Accepts peers' connections, and ends those that are no longer welcome."""

    def __init__(self, context: TransferContext, on_damage: Callable[[StoredFile], None]) -> None:
        self.context = context
        self.on_damage = on_damage
        """Called from a connection's thread."""
        self.awaited_at = ctypes.c_double()
        """When a piece that some start waits for was last sent."""
        self._turns = Turns(MAX_SENDERS)
        self._admitting = threading.Lock()
        self._slots = threading.BoundedSemaphore(MAX_CONNECTIONS)
        self._streams: set[Stream] = set()
        self._accepting: asyncio.Task[None] | None = None

    def listen(self, address: str) -> None:
        try:
            self._listener = listening_socket(*split_address(address))
        except WeightlineError as error:
            raise WeightlineError(Code.BAD_CONFIG, f"{error}; change `listen_peer`") from None
        self._listener.setblocking(False)
        if self.context.outbound.is_capped:
            avoid_bbr(self._listener)  # A connection that began with BBR stays dearer.
        self._accepting = asyncio.create_task(self._accept())

    async def close(self) -> None:
        if self._accepting:
            accepting, self._accepting = self._accepting, None
            accepting.cancel()
            await asyncio.wait([accepting])
            self._listener.close()
        self.drop_unwelcome()

    def drop_unwelcome(self) -> None:
        for stream in tuple(self._streams):
            if not self._welcomes(stream):
                stream.abort()

    def _welcomes(self, stream: Stream) -> bool:
        is_serving = self._accepting is not None and self.context.knows_revoked
        return is_serving and stream.peer.credential not in self.context.revoked

    async def _accept(self) -> None:
        while True:
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(self._listener)
            except OSError as error:
                log.warning("cannot accept a peer: %s", error)
                await asyncio.sleep(KEEPALIVE_S)
                continue
            if not self._slots.acquire(blocking=False):
                connection.close()
                continue
            await threads.start("upload", partial(self._serve, connection))

    @property
    def is_crowded(self) -> bool:
        return len(self._streams) >= CROWD

    def _admit(self, stream: Stream) -> bool:
        with self._admitting:
            crowd = tuple(self._streams) if self.is_crowded else ()
            if is_admitted := all(each.peer.name != stream.peer.name for each in crowd):
                self._streams.add(stream)
        return is_admitted

    def _serve(self, connection: socket.socket) -> None:
        try:
            with closing(self.context.streams.accept(connection, HANDSHAKE_S)) as stream:
                try:
                    if self._admit(stream) and self._welcomes(stream):
                        Upload(self, stream, turns=self._turns).run()
                finally:
                    self._streams.discard(stream)
        except OSError as error:
            log.debug("a peer's connection ended: %s", error)
        finally:
            self._slots.release()


class Upload:
    """One connection's conversation. It says what may be sent, and its `Outlet` sends the chunks."""

    def __init__(
        self,
        uploads: Uploads,
        stream: Stream,
        digests: Container[str] | None = None,
        turns: Turns | None = None,
    ) -> None:
        """A machine of another site may read only the files with those `digests`, and needs no turn."""
        self._turns = turns
        self._turn: threading.Event | None = None
        self._digests = digests
        self._uploads = uploads
        self._context = uploads.context
        self._stream = stream
        self._rack = ""
        self._is_tuned = False
        self._refused_at = 0.0
        self._ahead: deque[Message] = deque()
        """What has been read behind the request being served. Only the last can be an awaited request."""

    def run(self) -> None:
        try:
            with closing(Outlet(self._context, self._stream.outflow)) as self._outlet:
                self._converse()
        finally:
            self._end_turn()

    def _converse(self) -> None:
        while True:
            if not self._ahead:
                self._take(self._next_frame())
            match self._ahead.popleft():
                case ChunkRequest() as request:
                    self._serve(request)
                case Hello() as hello:
                    self._greet(hello)
                case Complaint(digest, index):
                    return self._check(digest, index)
                case other:
                    raise ProtocolError(f"unexpected {other!r}")

    def _next_frame(self) -> Frame:
        """In a crowd, a stripe that is done must leave its machine's one connection to the next."""
        since = time.monotonic()
        while time.monotonic() < since + (
            CROWDED_IDLE_S if self._uploads.is_crowded else self._stream.timeout_s
        ):
            if frame := self._stream.receive(MAX_MESSAGE_BYTES, KEEPALIVE_S):
                return frame
            self._pass_turn_on()
        raise TimeoutError("timed out")

    def _await_turn(self, turns: Turns) -> None:
        self._turn = turns.ask(self._stream.peer.name)
        while not self._turn.is_set():
            began_at = time.monotonic()
            has_come = self._turn.wait(max(self._outlet.quiet_until - began_at, 0))
            self._outlet.starved_s += time.monotonic() - began_at
            if not has_come:
                self._keep_alive(_IN_LINE)

    def _pass_turn_on(self) -> None:
        if self._turn and self._are_others_waiting:
            self._outlet.shrink()
            self._end_turn()

    def _end_turn(self) -> None:
        if self._turns and self._turn:
            self._turns.hand_back(self._stream.peer.name, self._turn)
            self._turn = None

    @property
    def _are_others_waiting(self) -> bool:
        return self._turns is not None and self._turns.are_wanted

    def _take(self, frame: Frame) -> None:
        message = next_message(frame, self._digests)
        if isinstance(message, ChunkRequest) and not (
            CHUNK_LIST <= message.first < 1 << 62 and _DIGEST.fullmatch(message.digest)
        ):
            raise ProtocolError("there is no such piece")
        self._ahead.append(message)

    def _is_awaited(self, request: ChunkRequest, wait_s: float = 0.0) -> bool:
        """Answers go in order, so a request has the priority of any behind it. It waits that long for one."""
        until, ahead = time.monotonic() + wait_s, self._ahead
        while isinstance(last := ahead[-1] if ahead else request, ChunkRequest):
            if request.awaited or last.awaited:
                return True
            if len(ahead) == MAX_READ_AHEAD:
                break
            if not (frame := self._stream.receive(MAX_MESSAGE_BYTES, max(until - time.monotonic(), 0))):
                break
            self._take(frame)
        if (left_s := until - time.monotonic()) > 0:
            time.sleep(left_s)
        return request.awaited

    def _greet(self, hello: Hello) -> None:
        self._rack = hello.rack
        self._outlet.greet(hello)
        self._stream.timeout_s = IDLE_S

    def _serve(self, request: ChunkRequest) -> None:
        # On a slow link that is not the agent's own cap, BBR may be keeping the queues short.
        if not self._is_tuned and (request.longest_run or self._context.outbound.is_capped):
            self._is_tuned = True
            self._stream.avoid_bbr()
        outlet, end = self._outlet, request.first + request.count
        outlet.index, outlet.quiet_until = request.first, time.monotonic() + KEEPALIVE_S
        while outlet.index < end:
            if not (file := self._wait_for(request)):
                self._send(Frame(Kind.NOT_AVAILABLE, b""))
                outlet.index += 1
            elif outlet.index == CHUNK_LIST:
                self._send_chunk_list(file)
                outlet.index += 1
            elif self._turns and not self._turn:
                self._await_turn(self._turns)
            else:
                # It goes a run at a time if it may have to yield, to a start or to those in line.
                run = max(min(request.longest_run, MAX_RUN_BYTES) // file.entry.chunk_bytes, 1)
                first, is_whole = outlet.index, outlet.sent_at and not self._are_others_waiting
                self._send_chunks(file, min(end, file.chunk_count, end if is_whole else first + run))
                if outlet.index > first:
                    self._pass_turn_on()

    def _send_chunks(self, file: StoredFile, end: int) -> None:
        if self._reading(file, lambda each: self._outlet.send(each, end)):
            self._keep_alive(Keepalive())
        elif self._stream.outflow.end:
            self._outlet.shrink()
            self._stream.flush()
            self._outlet.quiet_until = time.monotonic() + KEEPALIVE_S

    def _send_chunk_list(self, file: StoredFile) -> None:
        chunk_list = self._reading(file, lambda each: each.chunk_list_bytes())
        due = self._context.outbound.reserve(len(chunk_list), len(chunk_list), self._rack)
        while (now := time.monotonic()) < due:
            time.sleep(max(min(due, self._outlet.quiet_until) - now, 0))
            if due > self._outlet.quiet_until:
                self._keep_alive(Keepalive())
        self._send(Frame(Kind.PIECE, chunk_list))

    def _wait_for(self, request: ChunkRequest) -> StoredFile | None:
        outlet, index = self._outlet, self._outlet.index
        while True:
            outlet.follow(bytes.fromhex(request.digest))
            awaited = self._is_awaited(request)
            outlet.sent_at = ctypes.addressof(self._uploads.awaited_at) if awaited else 0
            now, file = time.monotonic(), self._find(request.digest, index)
            yielding = not awaited and now < self._uploads.awaited_at.value + KEEPALIVE_S
            if file and file.holds(index) and not yielding:
                return file
            self._pass_turn_on()
            if not request.blocking and (now >= outlet.quiet_until or now < self._refused_at + PIPELINED_S):
                self._refused_at = now
                return None
            if now >= outlet.quiet_until:
                lacking = _EXPECTED if request.digest in self._context.served.expected else _ABSENT
                self._keep_alive(_YIELDING if yielding else file.explain(index) if file else lacking)
            if yielding:
                self._is_awaited(request, KEEPALIVE_S)
                outlet.starved_s += time.monotonic() - now
            else:
                outlet.wait()

    def _find(self, digest: str, index: int) -> StoredFile | None:
        file = self._context.served.find(digest, index)
        if index < CHUNK_LIST or (file and index >= file.chunk_count):
            raise ProtocolError(f"there is no piece {index}")
        return file

    def _keep_alive(self, keepalive: Keepalive) -> None:
        self._send(frame_of(keepalive))

    def _send(self, frame: Frame) -> None:
        self._stream.send([Frame(frame.kind, frame.body, self._outlet.starved_s)])
        self._outlet.starved_s, self._outlet.quiet_until = 0.0, time.monotonic() + KEEPALIVE_S

    def _reading(self, file: StoredFile, read: Callable[[StoredFile], T]) -> T:
        """Calls `read`, and waits out a shortage of descriptors for as long as the peer stays.

        Any other failure counts as damage to the file. But if its fetch has just ended, it may only have
        moved, and the read goes on from the whole file that is on offer.
        """
        while True:
            try:
                return read(file)
            except OSError as error:
                if not is_shortage(error):
                    self._uploads.on_damage(file)
                    whole = self._context.served.whole.get(file.entry.digest)
                    if whole is None or not isinstance(file, ArrivingFile):
                        raise
                    file = whole
                    continue
            time.sleep(RETRY_S)
            self._keep_alive(Keepalive())

    def _check(self, digest: str, index: int) -> None:
        file = self._find(digest, index)
        if not file or not file.holds(index):
            return
        for piece in (CHUNK_LIST, index):
            if not file.matches(piece, self._reading(file, methodcaller("read", piece, Room()))):
                self._uploads.on_damage(file)
                return
