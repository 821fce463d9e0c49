"""One machine relaying with no caps: source -> relay -> a sink that discards, over loopback.

    python -m bench.transfer.relay --gib 8 encrypted plain bare libtorrent

The relay has --cores of its own. It checks every chunk and writes it over its files' old pages, or with
--fresh into new ones. Each way takes its turn in every round. The Python of an installed 0.8.0 runs it too.

    encrypted, plain   the agent's transfer service, with and without encryption
    bf16               the same, encrypted, with synthetic BF16 weights, which travel packed
    bare               a thread a stripe of recv_into, BLAKE3, pwrite and sendfile: no protocol or cipher
    ssl-processes      the bare loop on the `ssl` module, in processes
    libtorrent         unencrypted; its sink has to store what it gets. libtorrent-pread maps no files
    mooncake, nixl     an engine a stripe reads into mappings of the files, with BLAKE3. Compare --leaf
    reread             no relaying: the agent hashes the files as it does before a pin
    read               a process a stripe only reads them, which is memory's rate
"""

import argparse
import asyncio
import io
import mmap
import multiprocessing
import os
import random
import resource
import shutil
import socket
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from functools import cache, partial
from multiprocessing.connection import wait
from pathlib import Path
from typing import BinaryIO

import psutil
import uvloop
from blake3 import blake3

from bench.memory import touch_free_memory
from bench.rivals.engines import Mooncake, Nixl
from bench.rivals.torrent_node import add_torrent, connect, make_torrent, open_session
from weightline.agent.store.rereading import Pass
from weightline.common.chunks import HASH_BYTES, chunk_bytes_for, digest_of
from weightline.common.config import AgentConfig, OriginAccess
from weightline.common.rate_limiter import RateLimiter
from weightline.lab.scratch import scratch_folder
from weightline.lab.weights import weights
from weightline.net.channel import split_address
from weightline.net.network import HOST_NETWORK
from weightline.net.pki.authority import Authority
from weightline.net.pki.identity import Credentials, Role
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.plans import FetchPlan, Peer, Route
from weightline.transfer.codec import FloatCodec
from weightline.transfer.frames import ENCODINGS, HEADER, TAG_BYTES, Kind
from weightline.transfer.link import MAX_RUN_BYTES
from weightline.transfer.service import Transfers
from weightline.transfer.stream import Streams
from weightline.transfer.stripes import cut, file_order
from weightline.transfer.wire import ChunkRequest, Hello, frame_of

MIB = 1 << 20
FILES = 4
TICK_S = 0.01
LIMIT_S = 180
SPARE_BYTES = 1 << 30
forking = multiprocessing.get_context("fork")


def in_threads(work: Callable[[int], object], count: int) -> list:
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(work, range(count)))


def in_processes(work: Callable[[int], object], count: int) -> None:
    workers = [forking.Process(target=work, args=(lane,)) for lane in range(count)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()


class Model:
    """The source's files, cut into chunks of one size."""

    def __init__(self, options: argparse.Namespace, folder: Path, file_bytes: int, chunk_bytes: int) -> None:
        self.cores, self.stripes = options.cores, options.stripes
        self.fresh, self.busy, self.leaf = options.fresh, options.busy, options.leaf
        self.folder, self.chunk_bytes, self.chunks = folder, chunk_bytes, file_bytes // chunk_bytes
        self.credentials = Credentials(folder / "credentials")
        self._hash("source")  # At their second read the kernel moves pages between its lists, which is slow.
        self.chunk_lists = self._hash("source")
        files = (
            FileEntry(name, file_bytes, "", chunk_bytes, digest_of(hashes))
            for name, hashes in self.chunk_lists.items()
        )
        self.manifest = Manifest(1, "relayed:1", tuple(files))

    def path(self, machine: str, name: str) -> Path:
        return self.folder / machine / "model" / name

    def check_relay(self) -> None:
        if self._hash("relay") != self.chunk_lists:
            raise SystemExit("the relay stored wrong bytes")

    def _hash(self, machine: str) -> dict[str, bytes]:
        def hash_file(index: int) -> tuple[str, bytes]:
            with open(self.path(machine, f"shard-{index}"), "rb") as file:
                chunks = iter(lambda: file.read(self.chunk_bytes), b"")
                return f"shard-{index}", b"".join(blake3(chunk).digest() for chunk in chunks)

        return dict(in_threads(hash_file, FILES))


def write_files(folder: Path, file_bytes: int, block: Callable[[], bytes]) -> None:
    """In place, so that the pages stay touched."""

    def write(index: int) -> None:
        with open(os.open(folder / f"shard-{index}", os.O_WRONLY | os.O_CREAT, 0o644), "wb") as file:
            file.writelines(block() for _ in range(file_bytes // MIB))

    folder.mkdir(parents=True, exist_ok=True)
    in_threads(write, FILES)


def block_of(values: str) -> bytes:
    return os.urandom(MIB) if values == "random" else weights(values, MIB, random.getrandbits(64))


class OpenFile(io.FileIO):
    """Stands in for the store's handle."""

    def reading(self) -> nullcontext[int]:
        return nullcontext(self.fileno())


class Run:
    """One timing. A way implements the three machines; each calls `begin` when ready, `end` when done."""

    def __init__(self, model: Model) -> None:
        rng = random.SystemRandom()
        host = f"127.{rng.randint(2, 254)}.{rng.randint(0, 255)}.1"
        self.model = model
        self.addresses = {"source": f"{host}:20000", "relay": f"{host}:20001", "sink": f"{host}:20002"}
        self.stall_s = self.forwarded = 0.0
        self._barrier = forking.Barrier(3)
        self._figures, self._source_cpu_s = forking.SimpleQueue(), forking.RawValue("d")

    def measure(self) -> dict[str, float]:
        cores = sorted(os.sched_getaffinity(0))
        own, others = cores[: self.model.cores], cores[self.model.cores :] or cores
        machines = [
            forking.Process(target=self._act, args=(role, own if role == "relay" else others))
            for role in self.addresses
        ]
        for machine in machines:
            machine.start()
        wait([machine.sentinel for machine in machines], LIMIT_S)
        for machine in machines:
            machine.kill()
            machine.join()
        if self._figures.empty():
            raise SystemExit("a machine failed")
        self.check()
        return self._figures.get()

    def check(self) -> None:
        self.model.check_relay()

    def begin(self) -> None:
        if self._barrier.wait() == 0:
            touch_free_memory(self.model.manifest.bytes * self.model.fresh + SPARE_BYTES)
        self._barrier.wait()
        self._began, self._cpu_before = time.monotonic(), self._cpu_s()

    def end(self, report: bool = False) -> None:
        self._barrier.wait()
        took_s, cpu_s = time.monotonic() - self._began, self._cpu_s() - self._cpu_before
        if self._role == "source":
            self._source_cpu_s.value = cpu_s
        self._barrier.wait()
        if report:
            size = self.model.manifest.bytes
            figures = {
                "gb_per_s": size / took_s / 1e9,
                "cpu_ns_per_byte": cpu_s / size * 1e9,
                "source_ns_per_byte": self._source_cpu_s.value / size * 1e9,
                "peak_mb": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 / 1e6,
                "loop_stall_ms": self.stall_s * 1e3,
                "forwarded": self.forwarded,
            }
            self._figures.put(figures)
        self._barrier.wait()

    def _act(self, role: str, cores: list[int]) -> None:
        os.sched_setaffinity(0, cores)
        self._role = role
        getattr(self, role)()
        os._exit(0)

    async def _tick(self) -> None:
        """A heartbeat would be late by as much."""
        while True:
            due = time.monotonic() + TICK_S
            await asyncio.sleep(TICK_S)
            self.stall_s = max(self.stall_s, time.monotonic() - due)
            until = time.thread_time() + TICK_S * self.model.busy / (1 - self.model.busy)
            while time.thread_time() < until:
                pass

    def _cpu_s(self) -> float:
        return sum(psutil.Process().cpu_times()[:4])


class AgentRun(Run):
    def __init__(self, model: Model, encrypt: bool = True) -> None:
        super().__init__(model)
        self.encrypt = encrypt

    def source(self) -> None:
        async def serve() -> None:
            transfers = await self._start("source")
            for file in self.model.manifest.files:
                chunk_list = partial(self.model.chunk_lists.get, file.path)
                transfers.offer(file, [str(self.model.path("source", file.path))], chunk_list)
            await asyncio.to_thread(self.begin)
            await asyncio.to_thread(self.end)

        uvloop.run(serve())

    def relay(self) -> None:
        async def relay() -> None:
            transfers, manifest = await self._start("relay"), self.model.manifest
            targets = {file.digest: self.model.path("relay", file.path) for file in manifest.files}
            handles = {digest: OpenFile(path, "r+") for digest, path in targets.items()}
            no_source = FetchPlan((Route(origin_after_s=LIMIT_S),), stripes=self.model.stripes)
            fetch = transfers.fetch(manifest, targets, no_source, True, handles)
            # It first hashes what the touched pages hold, in case that is of use.
            await asyncio.sleep(0.5)
            while fetch.work().detail is None:
                await asyncio.sleep(TICK_S)
            await asyncio.to_thread(self.begin)
            source = Peer("m", "r", self.addresses["source"])
            fetch.update(FetchPlan((Route((source,), LIMIT_S),), stripes=self.model.stripes), True)
            ticking = asyncio.create_task(self._tick())
            await fetch.wait()
            if exchange := getattr(transfers.context.served, "exchange", None):
                self.forwarded = exchange.handed / self.model.chunks / FILES
            await asyncio.to_thread(self.end, report=True)
            ticking.cancel()

        uvloop.run(relay())

    def sink(self) -> None:
        streams, manifest = (
            Streams(self.model.credentials, HOST_NETWORK, self.encrypt),
            self.model.manifest,
        )
        count = self.model.stripes

        def drain(stripe: int) -> None:
            stream = streams.connect(Peer("m", "r", self.addresses["relay"]), 30)
            stream.send([frame_of(Hello("r", encodings=ENCODINGS))])
            unanswered = 0
            for digest in file_order(manifest, stripe, count):
                first, end = cut(manifest, count)[digest][stripe : stripe + 2]
                stream.send([frame_of(ChunkRequest(digest, first, end - first, True, True, MAX_RUN_BYTES))])
                unanswered += end - first
            # It opens no frame, so that it takes as little as it can of the host.
            connection, nowhere = stream._socket, mmap.mmap(-1, 2 * self.model.chunk_bytes)
            connection.setblocking(True)
            while unanswered:
                kind, size, _ = HEADER.unpack(connection.recv(HEADER.size, socket.MSG_WAITALL))
                connection.recv_into(
                    nowhere, size + TAG_BYTES * self.encrypt, socket.MSG_WAITALL | socket.MSG_TRUNC
                )
                unanswered -= kind != Kind.MESSAGE

        self.begin()
        if not self.model.leaf:
            in_threads(drain, count)
        self.end()

    async def _start(self, name: str) -> Transfers:
        config = AgentConfig(
            name=name,
            dir=str(self.model.folder / name),
            credentials=str(self.model.credentials.folder),
            controllers=(self.addresses["sink"],),
            rack="r",
            gpus=1,
            disk_bytes=1 << 50,
            peer_address=self.addresses[name],
            host="127.0.0.1",
            origin=OriginAccess(url=f"http://{self.addresses['sink']}"),
            encrypt_transfers=self.encrypt,
            transfer_cores=len(os.sched_getaffinity(0)),
        )
        transfers = Transfers(config, HOST_NETWORK, FloatCodec())
        await transfers.start()
        return transfers


class BareRun(Run):
    """Every lane is a connection in and a connection out, and carries its share of one file."""

    def __init__(self, model: Model, encrypt: bool = False) -> None:
        super().__init__(model)
        self.encrypt = encrypt
        self.listeners = {
            machine: [
                socket.create_server((split_address(self.addresses[machine])[0], 0))
                for _ in range(model.stripes)
            ]
            for machine in ("source", "relay")
        }

    def source(self) -> None:
        def send(lane: int) -> None:
            connection = self._accept("source", lane)
            name, chunks = self._share(lane)
            with open(self.model.path("source", name), "rb") as file:
                for chunk in chunks:
                    self._send(connection, file, chunk)

        self._in_lanes(send)

    def relay(self) -> None:
        def relay(lane: int) -> None:
            inbound, outbound = self._connect("source", lane), self._accept("relay", lane)
            name, chunks = self._share(lane)
            buffer, hashes = memoryview(bytearray(self.model.chunk_bytes)), self.model.chunk_lists[name]
            with open(self.model.path("relay", name), "r+b") as file:
                for chunk in chunks:
                    self._fill(inbound, buffer)
                    if not hashes.startswith(blake3(buffer).digest(), chunk * HASH_BYTES):
                        raise SystemExit("wrong bytes")
                    os.pwrite(file.fileno(), buffer, chunk * self.model.chunk_bytes)
                    self._send(outbound, file, chunk, buffer)

        self._in_lanes(relay, report=True)

    def sink(self) -> None:
        def drain(lane: int) -> None:
            connection, buffer = self._connect("relay", lane), memoryview(bytearray(self.model.chunk_bytes))
            for _ in self._share(lane)[1]:
                self._fill(connection, buffer)

        self._in_lanes(drain)

    def _in_lanes(self, work: Callable[[int], None], report: bool = False) -> None:
        self.begin()
        (in_processes if self.encrypt else in_threads)(work, self.model.stripes)
        self.end(report)

    def _share(self, lane: int) -> tuple[str, range]:
        part, index = divmod(lane, FILES)
        each = self.model.chunks * FILES // self.model.stripes
        return f"shard-{index}", range(part * each, (part + 1) * each)

    def _accept(self, machine: str, lane: int) -> socket.socket:
        connection = self.listeners[machine][lane].accept()[0]
        with suppress(OSError):  # As the agent does.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        return (
            self.model.credentials.server_context().wrap_socket(connection, True)
            if self.encrypt
            else connection
        )

    def _connect(self, machine: str, lane: int) -> socket.socket:
        connection = socket.create_connection(self.listeners[machine][lane].getsockname())
        return self.model.credentials.client_context().wrap_socket(connection) if self.encrypt else connection

    def _send(
        self, connection: socket.socket, file: BinaryIO, chunk: int, data: memoryview | None = None
    ) -> None:
        if self.encrypt:
            connection.sendall(
                data or os.pread(file.fileno(), self.model.chunk_bytes, chunk * self.model.chunk_bytes)
            )
        elif (
            os.sendfile(
                connection.fileno(), file.fileno(), chunk * self.model.chunk_bytes, self.model.chunk_bytes
            )
            != self.model.chunk_bytes
        ):
            raise SystemExit("a short send")

    def _fill(self, connection: socket.socket, view: memoryview) -> None:
        while view:
            if not (count := connection.recv_into(view, 0, 0 if self.encrypt else socket.MSG_WAITALL)):
                raise SystemExit("a connection closed")
            view = view[count:]


class EngineRun(BareRun):
    READ_CHUNKS = 8

    def __init__(self, model: Model, engine: type[Mooncake | Nixl]) -> None:
        super().__init__(model)
        self._engine, self._descriptions = engine, forking.SimpleQueue()

    def source(self) -> None:
        lanes = self._open("source")
        self._descriptions.put([engine.description for engine, _ in lanes])
        self.sink()

    def relay(self) -> None:
        def pull(lane: int) -> None:
            (engine, memory), (name, chunks), step = lanes[lane], self._share(lane), self.model.chunk_bytes
            for number, chunk in enumerate(chunks):
                if not number % self.READ_CHUNKS:
                    engine.read(number * step, self.READ_CHUNKS * step)
                found = blake3(memoryview(memory)[number * step :][:step]).digest()
                if not self.model.chunk_lists[name].startswith(found, chunk * HASH_BYTES):
                    raise SystemExit("wrong bytes")

        lanes = self._open("relay")
        for (engine, _), description in zip(lanes, self._descriptions.get(), strict=True):
            engine.meet(description)
        self._in_lanes(pull, report=True)

    def sink(self) -> None:
        self.begin()
        self.end()

    def _open(self, machine: str) -> list[tuple[Mooncake | Nixl, mmap.mmap]]:
        lanes, step = [], self.model.chunk_bytes
        for name, chunks in map(self._share, range(self.model.stripes)):
            with open(self.model.path(machine, name), "r+b") as file:
                flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
                memory = mmap.mmap(file.fileno(), len(chunks) * step, flags, offset=chunks[0] * step)
            lanes.append((self._engine(memory), memory))
        return lanes


class TorrentRun(Run):
    """With no caps libtorrent does best with large pieces and its usual long request queue."""

    def __init__(self, model: Model, storage: str = "mmap") -> None:
        super().__init__(model)
        self.storage = storage
        write_files(model.path("sink", ""), model.manifest.files[0].bytes, lambda: bytes(MIB))
        path = model.folder / "torrent"
        if not path.exists():
            maker = forking.Process(
                target=lambda: path.write_bytes(make_torrent(model.path("source", ""), 4 * MIB))
            )
            maker.start()
            maker.join()
        self.torrent = path.read_bytes()

    def source(self) -> None:
        self._share("source", None)

    def relay(self) -> None:
        self._share("relay", "source")

    def sink(self) -> None:
        self._share("sink", "relay")

    def measure(self) -> dict[str, float]:
        figures = super().measure()
        shutil.rmtree(self.model.folder / "sink")
        # Its resident size includes the files that it maps.
        return figures | {"peak_mb": 0.0}

    def _share(self, machine: str, source: str | None) -> None:
        session = open_session(self.addresses[machine], None, self.storage, max_out_request_queue=1500)
        handle = add_torrent(session, self.torrent, self.model.folder / machine, seed=source is None)
        time.sleep(0.5)
        self.begin()
        connect(handle, [self.addresses[source]] if source else [])
        while not handle.status(0).is_seeding:
            time.sleep(TICK_S * 5)
        self.end(report=machine == "relay")


class ReadRun(Run):
    def __init__(self, model: Model, hashing: bool = True) -> None:
        super().__init__(model)
        self.hashing = hashing
        self.files = [(str(model.path("source", file.path)), file) for file in model.manifest.files]

    def source(self) -> None:
        self.begin()
        self.end()

    sink = source

    def relay(self) -> None:
        async def reread() -> None:
            ticking = asyncio.create_task(self._tick())
            if len(await asyncio.to_thread(Pass(RateLimiter(None)).chunk_lists, self.files)) != FILES:
                raise SystemExit("a sound file failed its re-read")
            ticking.cancel()

        self.begin()
        uvloop.run(reread()) if self.hashing else in_processes(self._read, self.model.stripes)
        self.end(report=True)

    def check(self) -> None:
        """Nothing was stored."""

    def _read(self, lane: int) -> None:
        part, index = divmod(lane, FILES)
        (path, file), buffer = self.files[index], mmap.mmap(-1, MIB, mmap.MAP_PRIVATE)
        each, descriptor = file.bytes * FILES // self.model.stripes, os.open(path, os.O_RDONLY)
        for offset in range(part * each, (part + 1) * each, MIB):
            os.preadv(descriptor, [buffer], offset)


WAYS = {
    "encrypted": AgentRun,
    "bf16": AgentRun,
    "plain": partial(AgentRun, encrypt=False),
    "bare": BareRun,
    "ssl-processes": partial(BareRun, encrypt=True),
    "libtorrent": TorrentRun,
    "libtorrent-pread": partial(TorrentRun, storage="pread"),
    "mooncake": partial(EngineRun, engine=Mooncake),
    "nixl": partial(EngineRun, engine=Nixl),
    "reread": ReadRun,
    "read": partial(ReadRun, hashing=False),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("ways", nargs="+", metavar="WAY[:MIB]", help="MIB overrides the chunk size")
    parser.add_argument("--gib", type=int, default=8, help="needs twice as much memory; libtorrent, thrice")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--stripes", type=int, default=8, choices=[4, 8, 16, 32])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--fresh", action="store_true", help="the relay's files are new, as in a cold start")
    parser.add_argument(
        "--busy", type=float, default=0, help="the share of the time that its event loop computes"
    )
    parser.add_argument(
        "--leaf", action="store_true", help="an agent forwards nothing, like mooncake and nixl"
    )
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"))
    options = parser.parse_args()
    runs = {way: [] for way in options.ways}
    with scratch_folder(options.dir) as folder:
        file_bytes = (options.gib << 30) // FILES
        Authority.create(folder / "authority").issue(folder / "credentials", Role.AGENT, "m")
        blocks, written = {}, None
        for way in options.ways * options.rounds:
            name, _, mib = way.partition(":")
            if (values := "bf16" if name == "bf16" else "random") != written:
                if values not in blocks:
                    blocks[values] = [block_of(values) for _ in range(16)]
                write_files(folder / "source/model", file_bytes, partial(random.choice, blocks[values]))
                cut_into, written = cache(partial(Model, options, folder, file_bytes)), values
                (folder / "torrent").unlink(missing_ok=True)
            model = cut_into(int(mib) * MIB if mib else chunk_bytes_for(file_bytes))
            shutil.rmtree(folder / "relay/model", ignore_errors=True)
            write_files(folder / "relay/model", 0 if options.fresh else file_bytes, lambda: bytes(MIB))
            runs[way].append(WAYS[name](model).measure())
    for way, figures in runs.items():
        columns = {name: [each[name] for each in figures] for name in figures[0]}
        print(
            f"{way:17}",
            *(
                f"{n} {statistics.median(v):.3g}" + f" ({min(v):.3g}-{max(v):.3g})" * (len(v) > 1)
                for n, v in columns.items()
                if any(v)
            ),
        )


if __name__ == "__main__":
    main()
