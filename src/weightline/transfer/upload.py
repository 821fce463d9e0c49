"""Serving pieces to other agents: one thread for each connection."""

import asyncio
import errno
import logging
import socket
import threading
import time
from collections.abc import Callable
from contextlib import closing
from functools import partial

from weightline.protocol import threads
from weightline.protocol.channel import split_address
from weightline.protocol.listening import listening_socket
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.transfer.files import StoredFile
from weightline.transfer.station import Station
from weightline.transfer.stream import Stream
from weightline.transfer.wire import (
    CHUNK_LIST,
    NOTE_S,
    Complaint,
    Hello,
    Note,
    ProtocolError,
    Terms,
    Want,
    Wire,
)

log = logging.getLogger(__name__)

MAX_CONNECTIONS = 96
"""Each costs a thread and under 1 MiB of buffers. A plan gives a machine at most 8 for each version."""
HANDSHAKE_S = 10.0
IDLE_S = 30.0
PIPELINED_S = 0.02
"""A request that comes this soon after a refusal was queued behind it, and has waited long enough."""
_YIELDING = Note(reason=Reason(Code.STALLED, "its source is busy with a transfer that a start waits for"))


class Uploads:
    def __init__(self, station: Station, on_damage: Callable[[StoredFile], None]) -> None:
        self.station = station
        self.on_damage = on_damage
        """Called from a connection's thread."""
        self.awaited_at = 0.0
        """When a piece that some start waits for was last sent."""
        self.checking = threading.Lock()
        """Held while a whole chunk is in memory, which only a doubt about it needs."""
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
        return self._accepting is not None and stream.peer.credential not in self.station.revoked

    async def _accept(self) -> None:
        while True:
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(self._listener)
            except OSError as error:
                log.warning("cannot accept a peer: %s", error)
                await asyncio.sleep(NOTE_S)
                continue
            if not self._slots.acquire(blocking=False):
                connection.close()
                continue
            await threads.start("upload", partial(self._serve, connection))

    def _serve(self, connection: socket.socket) -> None:
        try:
            with closing(self.station.streams.accept(connection, HANDSHAKE_S)) as stream:
                self._streams.add(stream)
                try:
                    if self._welcomes(stream):
                        Upload(self, Wire(stream)).run()
                finally:
                    self._streams.discard(stream)
        except OSError as error:
            log.debug("a peer's connection ended: %s", error)
        finally:
            self._slots.release()


class Upload:
    """One connection's conversation."""

    def __init__(self, uploads: Uploads, wire: Wire) -> None:
        self._uploads = uploads
        self._station = uploads.station
        self._wire = wire
        self._rack = ""
        self._note_at = self._lacked_at = 0.0
        self._starved_s = 0.0

    def run(self) -> None:
        while True:
            match self._wire.receive()[0]:
                case Want() as want:
                    for index in range(want.first, want.first + want.count):
                        self._answer(want, index)
                case Hello() as hello:
                    self._greet(hello)
                case Complaint(digest, index):
                    return self._check(digest, index)
                case other:
                    raise ProtocolError(f"unexpected {other!r}")

    def _greet(self, hello: Hello) -> None:
        self._rack = hello.rack
        if hello.plain:
            plain = not self._station.config.encrypt_transfers
            self._wire.send(Terms(plain))
            if plain:
                self._wire.stream.stop_encrypting()
        self._wire.stream.set_timeout(IDLE_S)

    def _answer(self, want: Want, index: int) -> None:
        self._note_at = time.monotonic() + NOTE_S
        file = self._wait_for(want, index)
        if file is None:
            return self._wire.send_lack(self._take_starved_s())
        size = file.piece_bytes(index)
        if want.awaited:
            self._uploads.awaited_at = time.monotonic()
        due = self._station.outbound.reserve(size, self._rack)
        while (now := time.monotonic()) < due:
            time.sleep(max(min(due, self._note_at) - now, 0))
            if due > self._note_at:
                self._note(Note())
        shelf = self._station.shelf
        shelf.sending[self._wire.stream] = want.digest
        try:
            if shelf.find(want.digest) is None:
                raise FileNotFoundError(f"{file.entry.path} was withdrawn")
            return self._send(file, index)
        finally:
            del shelf.sending[self._wire.stream]

    def _send(self, file: StoredFile, index: int) -> None:
        if index == CHUNK_LIST:
            return self._wire.send_piece(self._read(file, index), self._take_starved_s())
        try:
            return file.send(index, self._send_chunk)
        except OSError as error:
            if not isinstance(error, ConnectionError | TimeoutError):
                with self._uploads.checking:
                    self._read(file, index)  # Shows whether the disk is to blame.
            raise

    def _send_chunk(self, descriptor: int, offset: int, size: int) -> None:
        self._wire.send_chunk(descriptor, offset, size, self._take_starved_s())

    def _wait_for(self, want: Want, index: int) -> StoredFile | None:
        shelf = self._station.shelf
        while True:
            now = time.monotonic()
            file = self._find(want.digest, index)
            yielding = not want.awaited and now < self._uploads.awaited_at + NOTE_S
            if file and file.holds(index) and not yielding:
                return file
            if not want.patient and (now >= self._note_at or now < self._lacked_at + PIPELINED_S):
                self._lacked_at = now
                return None
            if now >= self._note_at:
                self._note(_YIELDING if yielding else file.explain(index) if file else Note(absent=True))
            if yielding:
                time.sleep(NOTE_S)
            else:
                shelf.wait_for(want.digest, index, self._note_at - now)
            self._starved_s += time.monotonic() - now

    def _find(self, digest: str, index: int) -> StoredFile | None:
        file = self._station.shelf.find(digest)
        if index < CHUNK_LIST or (file and index >= file.chunk_count):
            raise ProtocolError(f"there is no piece {index}")
        return file

    def _note(self, note: Note) -> None:
        self._wire.send(note, starved_s=self._take_starved_s())
        self._note_at = time.monotonic() + NOTE_S

    def _take_starved_s(self) -> float:
        starved_s, self._starved_s = self._starved_s, 0.0
        return starved_s

    def _read(self, file: StoredFile, index: int) -> bytearray:
        body = bytearray(file.piece_bytes(index))
        try:
            file.read(index, memoryview(body))
        except OSError as error:
            if error.errno not in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):
                self._uploads.on_damage(file)
            raise
        return body

    def _check(self, digest: str, index: int) -> None:
        file = self._find(digest, index)
        if not file or not file.holds(index):
            return
        with self._uploads.checking:
            if not all(file.matches(piece, self._read(file, piece)) for piece in (CHUNK_LIST, index)):
                self._uploads.on_damage(file)
