"""Serving pieces to other agents: one thread for each connection."""

import asyncio
import logging
import socket
import threading
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial
from itertools import takewhile

from weightline.common import threads
from weightline.net.channel import split_address
from weightline.net.listening import listening_socket
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.transfer.context import TransferContext
from weightline.transfer.descriptors import RETRY_S, is_shortage
from weightline.transfer.files import StoredFile
from weightline.transfer.frames import RUN_BYTES, Frame, Kind, ProtocolError, Scratch
from weightline.transfer.packing import Codec, frame_for
from weightline.transfer.stream import Stream
from weightline.transfer.wire import (
    CHUNK_LIST,
    KEEPALIVE_S,
    MAX_MESSAGE_BYTES,
    ChunkRequest,
    Complaint,
    Hello,
    HelloReply,
    Keepalive,
    frame_of,
    message_in,
)

log = logging.getLogger(__name__)

MAX_CONNECTIONS = 96
"""Each costs a thread and two runs of memory. A plan gives a machine at most 8 for each version."""
HANDSHAKE_S = 10.0
IDLE_S = 30.0
PIPELINED_S = 0.02
"""A request that comes this soon after a refusal was queued behind it, and has waited long enough."""
RUN_S = 0.02
_ABSENT = Keepalive(absent=True)
_YIELDING = Keepalive(
    reason=Reason(Code.STALLED, "its source is busy with a transfer that a start waits for")
)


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
        return self._accepting is not None and stream.peer.credential not in self.context.revoked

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
    """One connection's conversation. A run takes one turn at the GIL to be read and one to be sent."""

    def __init__(self, uploads: Uploads, stream: Stream) -> None:
        self._uploads = uploads
        self._context = uploads.context
        self._stream = stream
        self._rack = ""
        self._codec: Codec | None = None
        self._plain, self._packed = Scratch(), Scratch()
        self._keepalive_at = self._refused_at = 0.0
        self._starved_s = 0.0
        self._run_bytes = 0

    def run(self) -> None:
        while True:
            match message_in(self._stream.receive_one(MAX_MESSAGE_BYTES)):
                case ChunkRequest() as request:
                    index = request.first
                    while index < request.first + request.count:
                        index += self._answer(request, index)
                case Hello() as hello:
                    self._greet(hello)
                case Complaint(digest, index):
                    return self._check(digest, index)
                case other:
                    raise ProtocolError(f"unexpected {other!r}")

    def _greet(self, hello: Hello) -> None:
        self._rack, codec = hello.rack, self._context.codec
        self._codec = codec if codec and codec.name == hello.packed else None
        if hello.plain:
            self._stream.send([frame_of(HelloReply(plain=False))])
        self._stream.timeout_s = IDLE_S

    def _answer(self, request: ChunkRequest, first: int) -> int:
        """Sends that piece, with those after it that are held. Returns how many were answered."""
        self._keepalive_at = time.monotonic() + KEEPALIVE_S
        file = self._wait_for(request, first)
        if file is None:
            self._stream.send([Frame(Kind.NOT_AVAILABLE, b"", self._take_starved_s())])
            return 1
        if request.awaited:
            self._uploads.awaited_at = time.monotonic()
        sizes = self._run_sizes(file, first, request.first + request.count)
        began_at = time.monotonic()
        self._send(self._read(file, first, sum(sizes)), sizes, None if first == CHUNK_LIST else self._codec)
        # Runs grow only while they go quickly, so a slow disk or a slow peer is served chunk by chunk.
        is_quick = time.monotonic() < began_at + RUN_S and not self._context.outbound.is_capped
        self._run_bytes = min(max(2 * sum(sizes), self._run_bytes), RUN_BYTES) if is_quick else 0
        return len(sizes)

    def _run_sizes(self, file: StoredFile, first: int, end: int) -> list[int]:
        sizes = [file.piece_bytes(first)]
        if first != CHUNK_LIST:
            end = min(end, file.chunk_count, first + self._run_bytes // file.entry.chunk_bytes)
            sizes += map(file.piece_bytes, takewhile(file.holds, range(first + 1, end)))
        return sizes

    def _send(self, plain: memoryview, sizes: list[int], codec: Codec | None) -> None:
        room = self._packed.take(len(plain) if codec else 0)
        frames, due = [], 0.0
        for size in sizes:
            frames.append(frame_for(plain[:size], codec, room[:size]))
            plain, room = plain[size:], room[size:]
            due = self._context.outbound.reserve(len(frames[-1].body), size, self._rack)
        while (now := time.monotonic()) < due:
            time.sleep(max(min(due, self._keepalive_at) - now, 0))
            if due > self._keepalive_at:
                self._keep_alive(Keepalive())
        frames[0] = frames[0]._replace(starved_s=self._take_starved_s())
        self._stream.send(frames)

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

    def _read(self, file: StoredFile, first: int, size: int) -> memoryview:
        """A shortage of descriptors is waited out, for as long as the peer stays."""
        into = self._plain.take(size)
        while True:
            try:
                file.read(first, into)
                return into
            except OSError as error:
                if not is_shortage(error):
                    self._uploads.on_damage(file)
                    raise
            time.sleep(RETRY_S)
            self._keep_alive(Keepalive())

    def _check(self, digest: str, index: int) -> None:
        file = self._find(digest, index)
        if not file or not file.holds(index):
            return
        for piece in (CHUNK_LIST, index):
            if not file.matches(piece, self._read(file, piece, file.piece_bytes(piece))):
                self._uploads.on_damage(file)
                return
