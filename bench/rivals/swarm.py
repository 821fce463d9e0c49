"""A swarm built for this one job, on the shipped stream, caps and chunk checks.

Every machine pulls from a few neighbours, one piece at a time from each, rarest first. A reply carries the
sender's news, so there is no gossip. The graph is regular, so all uplinks are asked for equally. A few
machines bring in one copy from the origin between them. A far neighbour is asked only for what no near one
has. SWARM_NEAR and SWARM_FAR in the environment set the number of neighbours within and outside the rack.
"""

import asyncio
import os
import random
import socket
import struct
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from bench.rivals.planners import Planner
from weightline.common.config import AgentConfig
from weightline.net.channel import split_address
from weightline.net.network import Network
from weightline.records.manifests import Manifest
from weightline.records.plans import Peer
from weightline.records.reasons import WeightlineError
from weightline.records.reports import CopyWork, Phase
from weightline.transfer.context import TransferContext
from weightline.transfer.files import ArrivingFile
from weightline.transfer.frames import Frame, Kind
from weightline.transfer.stream import Stream
from weightline.transfer.wire import CHUNK_LIST, Keepalive

NEAR = int(os.environ.get("SWARM_NEAR", 8))
FAR = int(os.environ.get("SWARM_FAR", 2))
ORIGIN_READERS = 12
ORIGIN_LINKS = 3
"""How fast the copy is brought in. Ahead of the links, it gives neighbours different pieces to trade."""
TIMEOUT_S = 5.0
QUIET_S = 0.25
LISTS = 0
"""The piece that holds all the chunk lists. It comes first."""
NEWS_ONLY = -1
GREETING = struct.Struct("!256p256p")
NUMBER = struct.Struct("!i")


class Plan(NamedTuple):
    neighbours: frozenset[Peer]
    duties: tuple[tuple[int, float | None], ...]
    """Pieces to read from the origin, and how long after the start. None stands in for a slow reader."""


def pieces_of(manifest: Manifest) -> list[tuple[str, int]]:
    files = manifest.distinct_files()
    chunks = ((d, chunk) for d, file in files.items() for chunk in range(-(-file.bytes // file.chunk_bytes)))
    return [("", CHUNK_LIST), *chunks]


class Tracker(Planner):
    """Neighbours and duties come from hash rings, so a death or a new leader changes few of them."""

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self._members: dict[str, set[Peer]] = {}

    def design(self, version, receivers, holders, now):
        members = {each.peer for each in receivers.values()} | set(holders.values())
        if members == self._members.get(version.name):
            return {}
        self._members[version.name] = members
        neighbours = {peer: set() for peer in members}
        racks = [[peer for peer in members if peer.rack == rack] for rack in {peer.rack for peer in members}]
        for number in range(NEAR + FAR):
            for group in racks if number < NEAR else [members]:
                ring = sorted(group, key=lambda peer: place(number, peer.name))
                for peer, successor in zip(ring, ring[1:] + ring[:1], strict=True):
                    neighbours[peer] |= {successor} - {peer}
        readers = sorted(members, key=lambda peer: place("origin", peer.name))[:ORIGIN_READERS]
        duties = {peer: [(LISTS, 0.0)] for peer in readers}
        total = len(pieces_of(version.manifest))
        gap_s = version.manifest.bytes / total / (ORIGIN_LINKS * self.link_bytes_per_s)
        for piece in range(1, total):
            first, second, *_ = sorted(readers, key=lambda peer: place(piece, peer.name)) * 2
            duties[first].append((piece, (piece - 1) * gap_s))
            duties[second].append((piece, None))
        return {
            name: Plan(frozenset(neighbours[each.peer]), tuple(duties.get(each.peer, ())))
            for name, each in receivers.items()
        }


def place(ring: object, name: str) -> bytes:
    return blake3(f"{ring}/{name}".encode()).digest(8)


def spawn(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def sleep_until(due: float) -> None:
    if (delay := due - time.monotonic()) > 0:
        time.sleep(delay)


def read(stream: Stream, most_bytes: int) -> memoryview:
    return memoryview(stream.receive_one(most_bytes).body)


def write(stream: Stream, data: bytes | memoryview) -> None:
    stream.send([Frame(Kind.PIECE, data)])


class Swarm:
    """Stands in for Transfers. It serves only what it has fetched."""

    def __init__(self, config: AgentConfig, network: Network) -> None:
        self.context = TransferContext(config, network)
        self._fetches: dict[str, Fetch] = {}

    @property
    def fetched_bytes(self) -> int:
        return self.context.inbound.plain_bytes

    async def start(self) -> None:
        spawn(self._accept, socket.create_server(split_address(self.context.config.peer_address)))

    def offer(self, *_: object) -> None:
        pass

    def fetch(self, manifest: Manifest, targets: Mapping[str, Path], *_: object) -> "Fetch":
        self._fetches[manifest.version] = Fetch(self.context, manifest, targets)
        return self._fetches[manifest.version]

    def _accept(self, listener: socket.socket) -> None:
        while True:
            spawn(self._serve, listener.accept()[0])

    def _serve(self, connection: socket.socket) -> None:
        with suppress(OSError), closing(self.context.streams.accept(connection, TIMEOUT_S)) as stream:
            version, rack = map(bytes.decode, GREETING.unpack(read(stream, GREETING.size)))
            stream.timeout_s = 3600
            while version not in self._fetches:
                time.sleep(0.01)
            self._fetches[version].serve(stream, rack)


class Fetch:
    """Sets of pieces are the bits of an integer."""

    def __init__(self, context: TransferContext, manifest: Manifest, targets: Mapping[str, Path]) -> None:
        self._context, self._manifest = context, manifest
        entries = manifest.distinct_files()
        self._files = {
            d: ArrivingFile(entries[d], path, lambda *_: Keepalive()) for d, path in targets.items()
        }
        for file in self._files.values():
            file.prepare()
        self._pieces = pieces_of(manifest)
        self._lacking = self._unclaimed = (1 << len(self._pieces)) - 1
        self._asked_at: dict[int, float] = {}
        self._round_s = QUIET_S
        self._held: list[int] = []
        self._theirs: dict[Peer, int] = {}
        self._plan = Plan(frozenset(), ())
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._changed = threading.Condition()
        self._began = time.monotonic()
        self._far_along = asyncio.Event()
        """By then a piece that no neighbour has is stuck somewhere."""
        self._loop, self._ended = asyncio.get_running_loop(), asyncio.Event()

    def update(self, plan: Plan, urgent: bool) -> None:
        newcomers, self._plan = plan.neighbours - self._plan.neighbours, plan
        for piece, after_s in plan.duties:
            if piece not in self._tasks:
                self._tasks[piece] = asyncio.create_task(self._bring_in(piece, after_s))
        for peer in newcomers:
            spawn(self._pull, peer)

    def work(self) -> CopyWork:
        size = self._manifest.bytes
        return CopyWork(
            self._manifest.version, Phase.FETCHING, size * len(self._held) // len(self._pieces), size
        )

    async def wait(self) -> dict[str, bytes]:
        await self._ended.wait()
        return {digest: file.chunk_list for digest, file in self._files.items()}

    async def close(self) -> None:
        pass

    def serve(self, stream: Stream, rack: str) -> None:
        told, buffer = 0, bytearray()
        while True:
            (piece,) = NUMBER.unpack(read(stream, NUMBER.size))
            size = 0 if piece == NEWS_ONLY else self._size(piece)
            sleep_until(self._context.outbound.reserve(size, size, rack) if size else 0)
            with self._changed:
                if not size and told == len(self._held):
                    self._changed.wait(QUIET_S)
                news, told = self._held[told:], len(self._held)
            head = struct.pack(f"!i{len(news)}i", len(news), *news)
            if len(buffer) < len(head) + size:
                buffer = bytearray(len(head) + size + 1024)
            reply = memoryview(buffer)[: len(head) + size]
            reply[: len(head)] = head
            if piece == LISTS:
                reply[len(head) :] = b"".join(file.chunk_list for file in self._files.values())
            elif size:
                digest, chunk = self._pieces[piece]
                file = self._files[digest]
                file._with_descriptor(
                    os.O_RDONLY, os.preadv, [reply[len(head) :]], chunk * file.entry.chunk_bytes
                )
            write(stream, reply)

    def _pull(self, peer: Peer) -> None:
        while self._lacking and peer in self._plan.neighbours:
            with suppress(OSError), closing(self._context.streams.connect(peer, TIMEOUT_S)) as stream:
                write(
                    stream, GREETING.pack(self._manifest.version.encode(), self._context.config.rack.encode())
                )
                self._theirs[peer] = 0
                most_bytes = max(map(self._size, range(len(self._pieces)))) + NUMBER.size * (
                    len(self._pieces) + 1
                )
                while self._lacking and peer in self._plan.neighbours:
                    self._trade(stream, peer, most_bytes)
            self._theirs.pop(peer, None)
            time.sleep(1)

    def _trade(self, stream: Stream, peer: Peer, most_bytes: int) -> None:
        with self._changed:
            piece, began = self._choose(peer), time.monotonic()
            if piece != NEWS_ONLY:
                self._unclaimed &= ~(1 << piece)
                self._asked_at[piece] = began
        try:
            write(stream, NUMBER.pack(piece))
            reply = read(stream, most_bytes)
            news_end = NUMBER.size * (1 + NUMBER.unpack_from(reply)[0])
            numbers, data = NUMBER.iter_unpack(reply[NUMBER.size : news_end]), reply[news_end:]
            self._theirs[peer] = self._theirs.get(peer, 0) | sum(1 << number for (number,) in numbers)
            if piece != NEWS_ONLY:
                self._asked_at.pop(piece, None)
                self._round_s += 0.05 * (time.monotonic() - began - self._round_s)
                sleep_until(self._context.inbound.reserve(len(data), len(data), peer.rack))
                self._keep(piece, data)
            elif self._choose(peer) == NEWS_ONLY:
                # Hearing of every piece at once would cost more CPU than moving it.
                time.sleep(min(self._round_s, 0.02 + len(self._held) * 0.01))
        except OSError:
            with self._changed:
                self._unclaimed |= self._lacking & (1 << piece if piece != NEWS_ONLY else 0)
            raise

    def _choose(self, peer: Peer) -> int:
        offered, rack = self._theirs.get(peer, 0), self._context.config.rack
        if self._lacking & 1 << LISTS:
            return LISTS if offered & self._unclaimed & 1 << LISTS else NEWS_ONLY
        # Those that at least one, two and three other neighbours have.
        once = twice = thrice = near = 0
        for other, theirs in tuple(self._theirs.items()):
            if other != peer:
                once, twice, thrice = once | theirs, twice | once & theirs, thrice | twice & theirs
                near |= theirs if other.rack == rack else 0
        wanted = offered & self._unclaimed & ~(near if NEAR and peer.rack != rack else 0)
        for choices in (wanted & ~once, wanted & ~twice, wanted & ~thrice, wanted):
            if choices:
                start = random.randrange(len(self._pieces))
                choices = choices >> start << start or choices
                return (choices & -choices).bit_length() - 1
        # At the end, ask again for whatever is stuck with a slow neighbour.
        late = time.monotonic() - 2 * self._round_s
        asked = tuple(self._asked_at.items()) if not self._unclaimed else ()
        return next((p for p, at in asked if at < late and (offered & self._lacking) >> p & 1), NEWS_ONLY)

    async def _bring_in(self, piece: int, after_s: float | None) -> None:
        if after_s is None:
            await self._far_along.wait()
        else:
            await asyncio.sleep(self._began + after_s - time.monotonic())
        with self._changed:
            known = piece != LISTS and any(theirs >> piece & 1 for theirs in tuple(self._theirs.values()))
            if known or not self._lacking >> piece & 1:
                return
            self._unclaimed &= ~(1 << piece)
        parts = None
        while parts is None:
            with suppress(WeightlineError):
                parts = await self._read_origin(piece)
        if piece != LISTS:
            await self._tasks[LISTS]
        size = self._size(piece)
        await asyncio.sleep(self._context.inbound.reserve(size, size, None) - time.monotonic())
        self._keep(piece, memoryview(b"".join(parts)))

    async def _read_origin(self, piece: int) -> list[bytes]:
        origin, (digest, chunk) = self._context.stores, self._pieces[piece]
        if piece == LISTS:
            return await asyncio.gather(*(origin.chunk_list(file.entry) for file in self._files.values()))
        entry = self._files[digest].entry
        return [part async for part in origin.read(entry, chunk * entry.chunk_bytes, self._size(piece))]

    def _size(self, piece: int) -> int:
        digest, chunk = self._pieces[piece]
        files = self._files.values() if piece == LISTS else [self._files[digest]]
        return sum(file.piece_bytes(chunk) for file in files)

    def _keep(self, piece: int, data: memoryview) -> None:
        digest, chunk = self._pieces[piece]
        for file in self._files.values() if piece == LISTS else [self._files[digest]]:
            part, data = data[: file.piece_bytes(chunk)], data[file.piece_bytes(chunk) :]
            if not file.matches(chunk, part):
                raise ConnectionError("wrong bytes")
            if piece == LISTS:
                file.chunk_list = bytes(part)
            else:
                file._with_descriptor(os.O_WRONLY, os.pwrite, part, chunk * file.entry.chunk_bytes)
        with self._changed:
            if self._lacking >> piece & 1:
                self._lacking &= ~(1 << piece)
                self._unclaimed &= self._lacking
                self._held.append(piece)
                self._changed.notify_all()
                if len(self._held) == int(0.7 * len(self._pieces)):
                    self._loop.call_soon_threadsafe(self._far_along.set)
        if not self._lacking:
            self._loop.call_soon_threadsafe(self._ended.set)
