"""Proof that a file's hashed pages are still in memory and unwritten, so that a pin needs no re-read.

A block of a file is *proven* if all of these hold:

1. The mapper has had a read lease on the file since before the block was hashed. The kernel grants one only
   while nobody has the file open or mapped for writing, and breaks it before anybody can. So the bytes in the
   page cache have not been written.
2. The mapper mapped the block's pages before the block was hashed, and has had no access to them since.
3. The mapping of the block has no hole now. The kernel unmaps a page before it drops it, and by 2 nothing has
   mapped one again. So these pages were in the cache when the block was hashed, and have been ever since.

A fetch hashes its buffers before it writes them. `Residency.adopt` shows that the cache holds those bytes,
and then 1 and 2 count from that moment. Every block that is not proven is mapped and hashed again.
journal/memory-tier.md has the longer argument.
"""

import errno
import logging
import marshal
import mmap
import os
import socket
import subprocess
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from functools import partial
from io import FileIO
from itertools import count
from typing import IO, Any, NamedTuple, cast

from weightline.agent import kernel
from weightline.agent.store.leases import Lease
from weightline.agent.store.mapper import PROCESS_NAME, TWIN_NAME
from weightline.common.cgroups import usable_cores
from weightline.common.chunks import HASH_BYTES, MAX_CHUNK_BYTES, digest_of, hash_chunks
from weightline.common.light_python import light_python
from weightline.common.threads import try_to_start
from weightline.policy.agent.events import MemoryLost
from weightline.records.manifests import FileEntry

log = logging.getLogger(__name__)

BLOCK_BYTES = MAX_CHUNK_BYTES
"""The unit of proof: whole chunks, and a whole huge page."""
ANSWER_WAIT_S = 30.0
"""A mapper that takes longer is killed, which costs only re-reads."""
LOST_SHARE = 0.1
"""A file no longer counts as resident once the kernel has taken this much of it."""
LOOK_BYTES = 512 * 1024 * 1024
LOOKS_AT_ONCE = 4
"""The search for holes takes up to 4 ms a GB, so a large file is searched in parts."""
POPULATE_BYTES, POPULATING_THREADS = 32 * 1024 * 1024, min(16, usable_cores())
"""Mapping small pages takes over 10 ms a GB, and a cold start waits for it."""
_NO_PROOF = "count on memory for {}, so it will be re-read"
_NO_LOCK = "lock {} in memory, so starts wait for the disk"
LOCK_WAIT_S = 1.0
PROVING_ROUNDS = 5
_MAPPER = light_python("weightline.agent.store.mapper")
_Span = tuple[int, int, int]
"""A file's number, a start and a stop."""


class BlockHashes:
    """A file's chunk list as far as it is known, block by block."""

    def __init__(self, entry: FileEntry) -> None:
        self.entry = entry
        self.chunk_list = bytearray(-(-entry.bytes // entry.chunk_bytes) * HASH_BYTES)
        self.known = bytearray(-(-entry.bytes // BLOCK_BYTES))

    def learn(self, start: int, stop: int, hashes: bytes) -> None:
        """`hashes` are those of the chunks from byte `start` to byte `stop`."""
        part = self.part(start, stop)
        self.chunk_list[part] = hashes.ljust(part.stop - part.start)
        self._mark(start, stop, b"\1")

    def part(self, start: int, stop: int) -> slice:
        """Where the hashes of these bytes lie in the chunk list."""
        return slice(*(-(-offset // self.entry.chunk_bytes) * HASH_BYTES for offset in (start, stop)))

    @property
    def is_right(self) -> bool:
        return 0 not in self.known and digest_of(bytes(self.chunk_list)) == self.entry.digest

    def forget(self, start: int = 0, stop: int | None = None) -> None:
        self._mark(start, self.entry.bytes if stop is None else stop, b"\0")

    def _mark(self, start: int, stop: int, mark: bytes) -> None:
        first, end = start // BLOCK_BYTES, -(-stop // BLOCK_BYTES)
        self.known[first:end] = mark * (end - first)


class Mapper:
    """One mapper process. Any thread may call it."""

    def __init__(self, on_loss: Callable[[], object], name: str = PROCESS_NAME) -> None:
        self.breached: set[int] = set()
        """The jobs of which a locked page has left memory."""
        self._on_loss = on_loss
        self._requests, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._process = subprocess.Popen(
                [*_MAPPER, name],
                stdin=theirs.fileno(),
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                cwd="/",
                process_group=0,
            )
        self._waiting: dict[int, Future[tuple[int, Any]]] = {}
        self._tickets = count()
        self._lock = threading.Lock()
        self.alive = True
        if not try_to_start("mapper", self._listen):
            self._process.kill()
            self._listen()

    def call(self, *requests: tuple[Any, ...]) -> list[Any]:
        """They are carried out side by side. It blocks, and raises OSError.

        A request may end with a Lease or a file, whose descriptor the mapper then shares.
        """
        return list(map(self._await, [self._ask(request) for request in requests]))

    def begin(self, request: tuple[Any, ...]) -> Callable[[], Any]:
        """The same for one request, but only what it returns blocks."""
        return partial(self._await, self._ask(request))

    def _ask(self, request: tuple[Any, ...]) -> Future[tuple[int, Any]]:
        reply: Future[tuple[int, Any]] = Future()
        descriptors = []
        if isinstance(request[-1], Lease | FileIO):
            request, descriptors = request[:-1], [request[-1].fileno()]
        with self._lock:
            if not self.alive:
                raise OSError(errno.ECHILD, "the mapper has died")
            self._waiting[ticket := next(self._tickets)] = reply
            try:
                socket.send_fds(self._requests, [marshal.dumps((ticket, *request))], descriptors)
            except ConnectionError:
                self.alive = False
                raise
        return reply

    def _await(self, reply: Future[tuple[int, Any]]) -> Any:
        try:
            error, result = reply.result(ANSWER_WAIT_S)
        except TimeoutError:
            self.kill()
            error = errno.ETIMEDOUT
        if error:
            raise OSError(error, os.strerror(error))
        return result

    def mapped_bytes(self) -> int:
        """How much is mapped in all. This is cheap to ask, unlike where the holes are."""
        with suppress(OSError), open(f"/proc/{self._process.pid}/statm", "rb") as file:
            return int(file.read().split()[2]) * mmap.PAGESIZE
        return 0

    def kill(self) -> None:
        self._process.kill()

    def unlock(self, job: int) -> None:
        with suppress(OSError):
            self.call(("unlock", job))
        self.breached.discard(job)

    def leave(self) -> None:
        """It then ends as it does when the agent dies."""
        with suppress(OSError):
            self._requests.shutdown(socket.SHUT_RDWR)

    def _listen(self) -> None:
        with self._process:
            with suppress(EOFError):
                while True:
                    ticket, error, result = marshal.load(cast(IO[bytes], self._process.stdout))
                    if ticket is None:
                        self.breached.update(result)
                        self._on_loss()
                    else:
                        self._waiting.pop(ticket).set_result((error, result))
            with self._lock:
                self.alive = False
                self._requests.close()
            for reply in self._waiting.values():
                reply.set_result((errno.ECHILD, None))
        self._on_loss()


class MappedFile:
    """One file's proof. Its methods block and raise nothing. All but `close` need `lock`."""

    def __init__(self, residency: "Residency", entry: FileEntry) -> None:
        self.lock = threading.Lock()
        self.locking = threading.Lock()
        """Starts queue here to lock its pages, so that none takes another's turn for a long read."""
        self.proven = BlockHashes(entry)
        """Only `refresh` brings it up to date."""
        self.lost_bytes = 0
        """What the last `refresh` found missing."""
        self.unmappable = False
        """The last `open` failed, and not because of a writer."""
        self.begun = False
        """Whether it has ever been mapped. A fetch's files have their numbers before that."""
        self._residency = residency
        self._held: tuple[Mapper, int] | None = None
        self._identity: tuple[int, ...] = ()
        self.closed = False

    def open(self, path: str) -> bool:
        """Makes `proven` true of the file now at `path`. Returns False if that cannot be mapped."""
        try:
            identity = _identity(os.lstat(path))
            if identity == self._identity and self.refresh():
                return True
            mapper, number = self.begin(identity)
            if mapper.call(("map", number, path)) == [identity[:2]] and not self.closed:
                self.unmappable = False
                return True
            self._unmap(mapper, number, False)
        except OSError as error:
            self.unmappable = error.errno != errno.EAGAIN
            if self.unmappable:
                self._residency.explain(path, error)
        self.drop()
        return False

    def begin(self, identity: tuple[int, ...]) -> tuple[Mapper, int]:
        """Ends any proof, and returns the mapper and the number for a new one. Raises OSError."""
        self.drop()
        self._held, self._identity, self.begun = self._residency.new_place(), identity, True
        return self._held

    def refresh(self) -> bool:
        """Forgets the blocks that have a hole. Returns False, and forgets them all, if the lease has gone."""
        size = self.proven.entry.bytes
        step = max(LOOK_BYTES, -(-size // (LOOKS_AT_ONCE * BLOCK_BYTES)) * BLOCK_BYTES)
        answers = self._call("holes", *((start, min(start + step, size)) for start in range(0, size, step)))
        if not answers or None in answers:
            self.drop()
            return False
        holes = [hole for answer in answers for hole in answer]
        for start, stop in holes:
            self.proven.forget(start, stop)
        self.lost_bytes = sum(stop - start for start, stop in holes)
        return True

    def fill(self, start: int, stop: int) -> None:
        """Maps whole blocks, from the disk if need be. They are proven once hashed after this."""
        self.proven.forget(start, stop)
        self._call("fill", (start, stop))

    def lock_pages(self, job: int, lockers: set[Mapper]) -> bool:
        """Returns whether the mapper and its twin have now both locked every page, and all are proven.

        A lock outlasts the proof, and ends only with an `unlock` of each mapper that is added to `lockers`.
        """
        if not (held := self._held):
            return False
        try:
            lockers.add(held[0])
            (path,) = held[0].call(("lend", held[1]))
            await_lock = held[0].begin(("lock", held[1], job))
            try:
                is_in_twin = not path or self._lock_in_twin(path, job, lockers)
            finally:
                is_locked = await_lock()
            return is_locked and is_in_twin and path is not None and self._prove_locked(path)
        except OSError as error:
            self._residency.explain(self.proven.entry.path, error, _NO_LOCK)
            return False

    def _lock_in_twin(self, path: str, job: int, lockers: set[Mapper]) -> bool:
        twin, number = self._residency.new_place(TWIN_NAME)
        lockers.add(twin)
        try:
            whole = number, 0, self.proven.entry.bytes
            parts = _parts([whole]) if twin.call(("borrow", number, path))[0] else []
            is_whole = all(twin.call(*(("populate", *part) for part in parts)))
            return is_whole and twin.call(("lock", number, job)) == [True]
        finally:
            self._unmap(twin, number, False)

    def _prove_locked(self, path: str) -> bool:
        """A page that has left since the launch's check shows as a hole, whoever has read it in again.

        So does one that the kernel has only moved, which must not make a start wait for the disk.
        """
        entry = self.proven.entry
        for _ in range(PROVING_ROUNDS):
            if not self.refresh() or not self.lost_bytes:
                return self.proven.is_right
            if self.uncached_bytes():
                break
            with open(path, "rb", buffering=0) as file:
                for start in [at * BLOCK_BYTES for at, known in enumerate(self.proven.known) if not known]:
                    self.fill(start, stop := min(start + BLOCK_BYTES, entry.bytes))
                    content = os.pread(file.fileno(), stop - start, start)
                    self.proven.learn(start, stop, hash_chunks(content, entry.chunk_bytes))
        return False

    def uncached_bytes(self) -> int:
        """How much has left memory. The kernel also unmaps pages that it only splits or moves."""
        return sum(self._call("uncached", (0, self.proven.entry.bytes)))

    def drop(self, uncache: bool = False) -> None:
        """Ends the proof. A later `open` begins a new one."""
        held, self._held, self._identity = self._held, None, ()
        self.proven.forget()
        if held:
            self._unmap(*held, uncache)

    def close(self, uncache: bool) -> None:
        """Lets go of the file for good. A pass that is using it finds out at its next `refresh`."""
        self.closed = True
        if held := self._held:
            self._unmap(*held, uncache)

    def _call(self, call: str, *spans: tuple[int, int]) -> list[Any]:
        if held := self._held:
            try:
                return held[0].call(*((call, held[1], *span) for span in spans))
            except OSError as error:
                self.unmappable = True
                self._residency.explain(self.proven.entry.path, error)
                self.drop()
        return []

    @staticmethod
    def _unmap(mapper: Mapper, number: int, uncache: bool) -> None:
        with suppress(OSError):
            mapper.call(("unmap", number, uncache))


class FetchedFile(NamedTuple):
    """A file that a fetch has just finished."""

    mapped: MappedFile
    lease: Lease
    """The write lease under which each chunk was hashed, and then written or read."""
    chunk_list: bytes


class Residency:
    """The machine's mapped files, by the numbers that the state machine gives them, and their mapper."""

    def __init__(self) -> None:
        self.files: dict[int, MappedFile] = {}
        """Only the event loop changes it."""
        self.on_lost_locks: Callable[[], object] = lambda: None
        """It is called from a thread."""
        self._mappers: dict[str, Mapper] = {}
        self._starting = threading.Lock()
        self._places = count()
        self._mapped_bytes = -1
        self._explained: set[tuple[str, int | None]] = set()

    def file(self, number: int, entry: FileEntry) -> MappedFile:
        if number not in self.files:
            self.files[number] = MappedFile(self, entry)
        return self.files[number]

    def adopt(self, fetched: Sequence[FetchedFile]) -> list[FetchedFile]:
        """Proves files without hashing them again, and returns those that it proved. It blocks.

        Under a write lease nobody else can write a page or read one in. So if neither this process nor the
        mapper has read the disk for a file, every page that the mapper finds is one that the fetch left.
        """
        proven: list[FetchedFile] = []
        with ExitStack() as locks:
            for file in fetched:
                locks.enter_context(file.mapped.lock)
            fetched = [f for f in fetched if not f.lease.has_read_disk() and f.lease.stop_writing()]
            try:
                places = [file.mapped.begin(_identity(os.fstat(file.lease.fileno()))) for file in fetched]
                if places:
                    proven = _map_cached(places[0][0], [number for _, number in places], fetched)
            except OSError as error:
                self.explain(fetched[0].mapped.proven.entry.path, error)
            for file in fetched:
                if file in proven:
                    file.lease.hand_over()
                    file.mapped.proven.learn(0, file.mapped.proven.entry.bytes, file.chunk_list)
                else:
                    file.lease.release()
                    file.mapped.drop()
        return proven

    def start_mapper(self, with_twin: bool) -> None:
        """So that neither `adopt` nor the launch's lock has to wait for a process. It blocks."""
        with suppress(OSError):
            self.new_place()
            if with_twin:
                self.new_place(TWIN_NAME)

    def new_place(self, name: str = PROCESS_NAME) -> tuple[Mapper, int]:
        """The mapper, which is started if need be, and a number that it has never seen. Raises OSError."""
        with self._starting:
            if not ((mapper := self._mappers.get(name)) and mapper.alive):
                mapper = self._mappers[name] = Mapper(self.on_lost_locks, name)
            self._mapped_bytes = -1
            return mapper, next(self._places)

    def may_have_lost(self) -> bool:
        """Whether `lost` is worth calling. It is cheap enough for an idle agent."""
        mapper = self._mappers.get(PROCESS_NAME)
        now = mapper.mapped_bytes() if mapper and self.files else self._mapped_bytes
        changed, self._mapped_bytes = now != self._mapped_bytes, now
        return changed

    def lost(self) -> MemoryLost:
        """The files that have been written, or some of which has left memory. It blocks.

        This only keeps the scheduler informed. Each pin looks for itself.
        """
        lost, holed = [], []
        for number, file in self.files.copy().items():
            if not file.begun:
                continue
            if not file.lock.acquire(blocking=False):
                self._mapped_bytes = -1
                continue
            try:
                most_bytes = LOST_SHARE * file.proven.entry.bytes
                if not file.refresh() or (
                    file.lost_bytes > most_bytes and file.uncached_bytes() > most_bytes
                ):
                    lost.append(number)
                elif file.lost_bytes:
                    holed.append(number)
            finally:
                file.lock.release()
        return MemoryLost(tuple(lost), tuple(holed))

    def explain(self, path: str, error: OSError, failure: str = _NO_PROOF) -> None:
        if (failure, error.errno) not in self._explained:
            self._explained.add((failure, error.errno))
            log.warning("cannot %s: %s", failure.format(path), error.strerror)

    def close(self) -> None:
        for mapper in [*self._mappers.values()]:
            mapper.leave()


def _identity(status: os.stat_result) -> tuple[int, ...]:
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns


def _parts(spans: list[_Span]) -> list[_Span]:
    """Shares the populating of files out among threads."""
    total = sum(stop - start for _, start, stop in spans)
    step = max(POPULATE_BYTES, -(-total // (POPULATING_THREADS * BLOCK_BYTES)) * BLOCK_BYTES)
    return [(n, at, min(at + step, stop)) for n, start, stop in spans for at in range(start, stop, step)]


def _cached_spans(number: int, file: FetchedFile) -> list[_Span]:
    """The runs of blocks that are wholly in the page cache. None if too much has left it. Raises OSError."""
    descriptor, size = file.lease.fileno(), file.mapped.proven.entry.bytes
    if kernel.is_on_tmpfs(descriptor):
        return [(number, 0, size)]
    pages, spans, start = kernel.cached_pages(descriptor, 0, size), [], 0
    while start < size:
        absent = pages.find(0, start // mmap.PAGESIZE)
        stop = size if absent < 0 else absent * mmap.PAGESIZE // BLOCK_BYTES * BLOCK_BYTES
        spans += [(number, start, stop)] * (stop > start)
        start = stop + BLOCK_BYTES
    return spans if sum(stop - start for _, start, stop in spans) >= (1 - LOST_SHARE) * size else []


def _map_cached(mapper: Mapper, numbers: list[int], fetched: Sequence[FetchedFile]) -> list[FetchedFile]:
    """Maps the files, and returns those whose mapped pages all came from the cache. Raises OSError.

    A block that has left the cache stays a hole, so that the pin hashes it and not its whole file.
    Each step covers all the files, since a change of protection waits for every thread that is mapping pages.
    """
    files = dict(zip(numbers, fetched, strict=True))
    parts = _parts([span for number, file in files.items() for span in _cached_spans(number, file)])
    mapper.call(*(("adopt", number, file.lease) for number, file in files.items()))
    cached = mapper.call(*(("populate", *part) for part in parts))
    leased = mapper.call(*(("seal", number) for number in files))
    doubted = {part[0] for part, found in zip(parts, cached, strict=True) if not found}
    doubted |= files.keys() - {part[0] for part in parts}
    return [
        file
        for (number, file), held in zip(files.items(), leased, strict=True)
        if held and number not in doubted and not (file.lease.has_read_disk() or file.mapped.closed)
    ]
