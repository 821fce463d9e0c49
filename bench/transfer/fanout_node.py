"""One machine of bench/transfer/fanout.py: real transfers, with a pipe in place of the control plane."""

import asyncio
import ctypes
import os
import pkgutil
import resource
import signal
import time
from multiprocessing.connection import Connection
from pathlib import Path

import uvloop

from weightline.common import config, logs
from weightline.common.chunks import digest_of, hash_chunks
from weightline.lab.cuts.network import network_of
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.plans import FetchPlan
from weightline.transfer.codec import FloatCodec
from weightline.transfer.service import Transfers

REPORT_S = 0.5


def chunk_list_of(path: Path, file: FileEntry) -> bytes:
    with open(path, "rb") as stream:
        blocks = iter(lambda: stream.read(file.chunk_bytes), b"")
        return b"".join(hash_chunks(block, file.chunk_bytes) for block in blocks)


class Node:
    """The conductor calls its methods by sending (name, *arguments)."""

    def __init__(self, settings: config.AgentConfig, engine: str, pipe: Connection) -> None:
        make, network = pkgutil.resolve_name(engine), network_of(settings.gate_file)
        self.transfers = (
            make(settings, network, FloatCodec()) if make is Transfers else make(settings, network)
        )
        self.folder = Path(settings.dir)
        self.pipe = pipe
        self.fetches = {}
        self.files: dict[str, FileEntry] = {}
        self.tasks = set()
        self.longest_stall_s = 0.0

    async def run(self) -> None:
        self.folder.mkdir(parents=True)
        await self.transfers.start()
        asyncio.get_running_loop().add_reader(self.pipe, self.obey)
        self.pipe.send(("ready",))
        await asyncio.Event().wait()

    def obey(self) -> None:
        try:
            name, *arguments = self.pipe.recv()
        except (EOFError, OSError):
            os._exit(0)
        getattr(self, name)(*arguments)

    def hold(self, sources: dict[FileEntry, Path]) -> None:
        for file, source in sources.items():
            os.link(source, self.folder / file.digest)
            self.offer(file, chunk_list_of(source, file))
        self.pipe.send(("ready",))

    def begin(self) -> None:
        self.cpu_before = time.process_time()

    def fetch(self, manifest: Manifest, plan: FetchPlan | None, urgent: bool) -> None:
        targets = {d: self.folder / d for d in manifest.distinct_files() if d not in self.files}
        self.fetches[manifest.version] = self.transfers.fetch(manifest, targets, plan, urgent)
        self.tasks.add(asyncio.create_task(self.follow(manifest)))

    def update(self, version: str, plan: FetchPlan, urgent: bool) -> None:
        if fetch := self.fetches.get(version):
            fetch.update(plan, urgent)

    async def follow(self, manifest: Manifest) -> None:
        fetch = self.fetches[manifest.version]
        finishing = asyncio.ensure_future(fetch.wait())
        while not finishing.done():
            due = time.monotonic() + REPORT_S
            await asyncio.wait([finishing], timeout=REPORT_S)
            self.longest_stall_s = max(self.longest_stall_s, time.monotonic() - due)
            self.pipe.send(("work", fetch.work()))
        if error := finishing.exception():
            self.pipe.send(("failed", str(error)))
            return
        self.pipe.send(("done", manifest.version, time.monotonic()))
        for digest, chunk_list in finishing.result().items():
            self.offer(manifest.distinct_files()[digest], chunk_list)
        await self.fetches.pop(manifest.version).close()

    def offer(self, file: FileEntry, chunk_list: bytes) -> None:
        self.files[file.digest] = file
        self.transfers.offer(file, [str(self.folder / file.digest)], lambda: chunk_list)

    def account(self) -> None:
        context = getattr(self.transfers, "context", None)
        totals = {
            "cpu_s": time.process_time() - self.cpu_before,
            "peak_bytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024,
            "stall_s": self.longest_stall_s,
            "fetched_bytes": self.transfers.fetched_bytes,
            "cross_rack_bytes": context.inbound.cross_rack_bytes if context else 0,
        }
        wrong = [d for d, file in self.files.items() if digest_of(chunk_list_of(self.folder / d, file)) != d]
        self.pipe.send(("account", totals | {"wrong_files": len(wrong)}))


def enter_namespace(host: str) -> None:
    with open(f"/run/netns/{host}") as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0):
            raise OSError(ctypes.get_errno(), f"cannot enter the network of {host}")


def main(
    config_path: Path,
    engine: str,
    host: str | None,
    pipe: Connection,
    others: list[Connection],
    verbose: bool,
) -> None:
    if host:
        enter_namespace(host)
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_DFL)
    for other in others:
        other.close()
    settings = config.load(config_path, config.AgentConfig)
    if verbose:
        logs.configure(settings.name)
    uvloop.run(Node(settings, engine, pipe).run())
