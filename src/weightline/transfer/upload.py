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

from msgspec.structs import replace

from weightline.common import threads
from weightline.net.channel import split_address
from weightline.net.listening import listening_socket
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.transfer import buffers
from weightline.transfer.context import TransferContext
from weightline.transfer.descriptors import RETRY_S, is_shortage
from weightline.transfer.files import StoredFile
from weightline.transfer.frames import ALL_RUNS_BYTES, MAX_PIECES, RUN_BYTES, Frame, Kind, ProtocolError
from weightline.transfer.packing import Packer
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
    Message,
    frame_of,
    message_in,
)

log = logging.getLogger(__name__)

MAX_CONNECTIONS = 96
"""Each costs a thread and one frame of memory. A plan gives a machine one for each stripe of a version."""
HANDSHAKE_S = 10.0
IDLE_S = 30.0
PIPELINED_S = 0.02
"""A request that comes this soon after a refusal was queued behind it, and has waited long enough."""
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

    @property
    def run_bytes(self) -> int:
        """The longest run that one connection may send."""
        return min(RUN_BYTES, ALL_RUNS_BYTES // max(len(self._streams), 1))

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
    """One connection's conversation. It sends frames from the ring where it can, and otherwise from files."""

    def __init__(self, uploads: Uploads, stream: Stream) -> None:
        self._uploads = uploads
        self._context = uploads.context
        self._stream = stream
        self._rack = ""
        self._packer: Packer | None = None
        self._next: Message | None = None
        """A message that was read ahead."""
        self._keepalive_at = self._refused_at = 0.0
        self._starved_s = 0.0
        self._is_tuned = False

    def run(self) -> None:
        try:
            while True:
                message, self._next = self._next, None
                match message or message_in(self._stream.receive_one(MAX_MESSAGE_BYTES)):
                    case ChunkRequest() as request:
                        self._serve(request)
                    case Hello() as hello:
                        self._greet(hello)
                    case Complaint(digest, index):
                        return self._check(digest, index)
                    case other:
                        raise ProtocolError(f"unexpected {other!r}")
        finally:
            self._context.ring.follow(self, None)

    def _greet(self, hello: Hello) -> None:
        self._rack, codec = hello.rack, self._context.codec
        self._packer = Packer(codec) if codec and codec.name == hello.packed else None
        if hello.plain:
            self._stream.send([frame_of(HelloReply(plain=False))])
        self._stream.timeout_s = IDLE_S

    def _serve(self, request: ChunkRequest) -> None:
        # On a slow link that is not the agent's own cap, BBR may be keeping the queues short.
        if not self._is_tuned and (request.run_bytes or self._context.outbound.is_capped):
            self._is_tuned = True
            self._stream.avoid_bbr()
        index = request.first
        while index < request.first + request.count:
            self._keepalive_at = time.monotonic() + KEEPALIVE_S
            if file := self._wait_for(request, index):
                run_chunks = min(
                    min(request.run_bytes, self._uploads.run_bytes) // file.entry.chunk_bytes, MAX_PIECES
                )
                if index + run_chunks > request.first + request.count:
                    request = self._extended(request)
                end = min(index + max(run_chunks, 1), request.first + request.count, file.chunk_count)
                index += self._queue_run(file, index, end if index != CHUNK_LIST else 0, request.awaited)
            else:
                self._stream.queue([Frame(Kind.NOT_AVAILABLE, b"", self._take_starved_s())])
                index += 1
            self._context.cores.charge(self._stream.flush())

    def _extended(self, request: ChunkRequest) -> ChunkRequest:
        """Joins the next request to it, if that has come and continues it.

        Runs would otherwise be cut at the ends of requests, and get shorter at every hop.
        """
        if self._next is None and (frame := self._stream.receive(MAX_MESSAGE_BYTES, 0)):
            self._next = following = message_in(frame)
            if isinstance(following, ChunkRequest) and request.first != CHUNK_LIST:
                same = following.digest == request.digest and following.blocking == request.blocking
                if same and following.first == request.first + request.count:
                    self._next = None
                    return replace(following, first=request.first, count=request.count + following.count)
        return request

    def _queue_run(self, file: StoredFile, first: int, end: int, awaited: bool) -> int:
        """Queues that piece and as many of those before `end` as are at hand, and returns their number."""
        if awaited:
            self._uploads.awaited_at = time.monotonic()
        if kept := file.kept(first, packed=self._packer is not None):
            frame = kept.part(first, end)
            if end >= kept.chunks.stop:
                self._context.ring.taken(kept, self)
        elif file.holds(first):
            frame = self._frame_from_file(file, first, end)
        else:
            return 0  # It has left the ring and is about to be written.
        count = len(frame.sizes)
        plain_bytes = sum(map(file.piece_bytes, range(first, first + count)))
        due = self._context.outbound.reserve(len(frame.body), plain_bytes, self._rack)
        while (now := time.monotonic()) < due:
            time.sleep(max(min(due, self._keepalive_at) - now, 0))
            if due > self._keepalive_at:
                self._keep_alive(Keepalive())
        kind = Kind.PIECE if count == 1 and len(frame.body) == plain_bytes else Kind.PIECES
        self._stream.queue([Frame(kind, frame.body, self._take_starved_s(), frame.sizes)])
        return count

    def _frame_from_file(self, file: StoredFile, first: int, end: int) -> Frame:
        sizes = [*map(file.piece_bytes, takewhile(file.holds, range(first, end)))]
        plain, step = self._read(file, first, sum(sizes)), file.entry.chunk_bytes
        if self._packer and first != CHUNK_LIST:
            chunks = [plain[at : at + step] for at in range(0, len(plain), step)]
            if packed := self._packer.pack(file.entry.digest, chunks):
                return packed
        return Frame(Kind.PIECES, plain, 0.0, sizes)

    def _wait_for(self, request: ChunkRequest, index: int) -> StoredFile | None:
        packed = self._packer is not None
        while True:
            now = time.monotonic()
            file = self._find(request.digest, index)
            yielding = not request.awaited and now < self._uploads.awaited_at + KEEPALIVE_S
            if file and file.stripe_of and request.blocking:
                self._context.ring.follow(self, file.stripe_of(index))
            if file and file.offers(index, packed=packed) and not yielding:
                return file
            if not request.blocking and (now >= self._keepalive_at or now < self._refused_at + PIPELINED_S):
                self._refused_at = now
                return None
            if now >= self._keepalive_at:
                self._keep_alive(_YIELDING if yielding else file.explain(index) if file else _ABSENT)
            if yielding:
                time.sleep(KEEPALIVE_S)
            else:
                self._context.served.wait_for(request.digest, index, self._keepalive_at - now, packed=packed)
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
        into = buffers.take(size)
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
