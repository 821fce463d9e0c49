"""Serving pieces to other agents: one thread for each connection."""

import asyncio
import logging
import socket
import threading
import time
from collections.abc import Callable, Container
from contextlib import closing
from functools import partial
from operator import methodcaller
from typing import TypeVar

from weightline.common import threads
from weightline.net.channel import split_address
from weightline.net.listening import listening_socket
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.transfer.chunks import Run
from weightline.transfer.codec import Sampler
from weightline.transfer.context import TransferContext
from weightline.transfer.descriptors import RETRY_S, is_shortage
from weightline.transfer.files import ArrivingFile, StoredFile
from weightline.transfer.frames import Frame, Kind, ProtocolError
from weightline.transfer.link import MAX_RUN_BYTES
from weightline.transfer.native import Room, fastest
from weightline.transfer.stream import Stream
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

MAX_CONNECTIONS = 96
"""The most connections served at once.

Each costs a thread and one or two chunks of memory. A plan gives a machine one for each stripe.
"""
HANDSHAKE_S = 10.0
IDLE_S = 30.0
PIPELINED_S = 0.02
"""A request that comes this soon after a refusal was queued behind it, and has waited long enough."""
_ABSENT = Keepalive(absent=True)
_YIELDING = Keepalive(
    reason=Reason(Code.STALLED, "its source is busy with a transfer that a start waits for")
)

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
        self.awaited_at = 0.0
        """When a piece that some start waits for was last sent."""
        self._slots = threading.BoundedSemaphore(MAX_CONNECTIONS)
        self._streams: set[Stream] = set()
        self._accepting: asyncio.Task[None] | None = None

    def listen(self, address: str) -> None:
        try:
            self._listener = listening_socket(*split_address(address))
        except WeightlineError as error:
            raise WeightlineError(Code.BAD_CONFIG, f"{error}; change `listen_peer`") from None
        self._listener.setblocking(False)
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

    def _serve(self, connection: socket.socket) -> None:
        try:
            with closing(self.context.streams.accept(connection, HANDSHAKE_S)) as stream:
                self._streams.add(stream)
                try:
                    if self._welcomes(stream):
                        Upload(self, stream).run()
                finally:
                    self._streams.discard(stream)
        except OSError as error:
            log.debug("a peer's connection ended: %s", error)
        finally:
            self._slots.release()


class Upload:
    """One connection's conversation. Chunks come from the page cache, also those that have just arrived."""

    def __init__(self, uploads: Uploads, stream: Stream, digests: Container[str] | None = None) -> None:
        """A machine of another site may read only the files with those `digests`."""
        self._digests = digests
        self._uploads = uploads
        self._context = uploads.context
        self._stream = stream
        self._rack = ""
        self._scratch = Room()
        self._sampler: Sampler | None = None
        """Set if the peer can unpack."""
        self._keepalive_at = self._refused_at = 0.0
        self._starved_s = 0.0
        self._is_tuned = False

    def run(self) -> None:
        while True:
            match next_message(self._stream.receive_one(MAX_MESSAGE_BYTES), self._digests):
                case ChunkRequest() as request:
                    self._serve(request)
                case Hello() as hello:
                    self._greet(hello)
                case Complaint(digest, index):
                    return self._check(digest, index)
                case other:
                    raise ProtocolError(f"unexpected {other!r}")

    def _greet(self, hello: Hello) -> None:
        self._rack, codec = hello.rack, self._context.codec
        self._sampler = Sampler() if codec and codec.name == hello.unpacks else None
        self._stream.timeout_s = IDLE_S

    def _serve(self, request: ChunkRequest) -> None:
        # On a slow link that is not the agent's own cap, BBR may be keeping the queues short.
        if not self._is_tuned and (request.longest_run or self._context.outbound.is_capped):
            self._is_tuned = True
            self._stream.avoid_bbr()
        index, end = request.first, request.first + request.count
        while index < end:
            self._keepalive_at = time.monotonic() + KEEPALIVE_S
            if not (file := self._wait_for(request, index)):
                self._stream.send([Frame(Kind.NOT_AVAILABLE, b"", self._take_starved_s())])
                index += 1
                continue
            if request.awaited:
                self._uploads.awaited_at = time.monotonic()
            if index == CHUNK_LIST:
                chunk_list = self._reading(file, lambda each: each.chunk_list_bytes())
                self._pay(len(chunk_list), len(chunk_list))
                self._stream.send([Frame(Kind.PIECE, chunk_list, self._take_starved_s())])
                index += 1
                continue
            most = min(request.longest_run, MAX_RUN_BYTES) // file.entry.chunk_bytes
            most, count = min(most, end - index, file.chunk_count - index), 1
            while count < most and file.holds(index + count):
                count += 1
            index += self._send_run(file, index, count)

    def _send_run(self, file: StoredFile, first: int, count: int) -> int:
        """Returns how many chunks went, which is fewer if the peer is slow to take them."""
        sampler = (
            self._sampler if self._sampler and self._sampler.is_worth_trying(file.entry.digest) else None
        )
        run = Run(file.entry, first, count, fastest(), self._scratch if sampler else None)
        # A cap is paid before the bytes pass. What packing leaves is a guess, corrected afterwards.
        paid_bytes = round((run.end - run.offset) * (sampler.share if sampler else 1))
        self._pay(paid_bytes, 0)
        run.starved_s = self._take_starved_s()
        flow = self._stream.outflow()
        self._reading(file, lambda each: each.send(run, flow))
        self._context.outbound.reserve(run.wire_bytes - paid_bytes, run.plain_bytes, self._rack)
        if sampler:
            sampler.tried(run.chunks, run.wire_bytes / run.plain_bytes)
        self._stream.flush()
        self._context.cores.charge(run.thread_ns)
        return run.chunks

    def _pay(self, wire_bytes: int, plain_bytes: int) -> None:
        due = self._context.outbound.reserve(wire_bytes, plain_bytes, self._rack)
        while (now := time.monotonic()) < due:
            time.sleep(max(min(due, self._keepalive_at) - now, 0))
            if due > self._keepalive_at:
                self._keep_alive(Keepalive())

    def _wait_for(self, request: ChunkRequest, index: int) -> StoredFile | None:
        while True:
            now = time.monotonic()
            file = self._find(request.digest, index)
            yielding = not request.awaited and now < self._uploads.awaited_at + KEEPALIVE_S
            if file and file.holds(index) and not yielding:
                return file
            if not request.blocking and (now >= self._keepalive_at or now < self._refused_at + PIPELINED_S):
                self._refused_at = now
                return None
            if now >= self._keepalive_at:
                self._keep_alive(_YIELDING if yielding else file.explain(index) if file else _ABSENT)
            if yielding:
                time.sleep(KEEPALIVE_S)
            else:
                self._context.served.wait_for(request.digest, index, self._keepalive_at - now)
            self._starved_s += time.monotonic() - now

    def _find(self, digest: str, index: int) -> StoredFile | None:
        file = self._context.served.find(digest, index)
        if index < CHUNK_LIST or (file and index >= file.chunk_count):
            raise ProtocolError(f"there is no piece {index}")
        return file

    def _keep_alive(self, keepalive: Keepalive) -> None:
        self._stream.send([frame_of(keepalive, self._take_starved_s())])
        self._keepalive_at = time.monotonic() + KEEPALIVE_S

    def _take_starved_s(self) -> float:
        starved_s, self._starved_s = self._starved_s, 0.0
        return starved_s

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
            if not file.matches(piece, self._reading(file, methodcaller("read", piece, self._scratch))):
                self._uploads.on_damage(file)
                return
