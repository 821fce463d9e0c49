"""Cold starts at real link rates through a local cluster with default settings, beside a bare copy.

    python -m bench.transfer.cold_start --size 9GB --replicas 3 --gbit 50
    python -m bench.transfer.cold_start --size 6GB --replicas 2 --gbit 10 --dir /var/tmp --until read
    python -m bench.transfer.cold_start --size 9GB --files 1 --holders 1 --dir /var/tmp --until listed
    python -m bench.transfer.cold_start --size 6GB --replicas 3 --gbit 25 --holders 1 --values bf16
    python -m bench.transfer.cold_start --size 9GB --holders 1 --neighbours 32
    python -m bench.transfer.cold_start --size 6GB --replicas 3 --gbit 5 --flow-gbit 0.25

The bare copy moves the same bytes to as many folders over loopback, with no protocol, hash or encryption.
Where the start is timed beyond the pin, the bare copy is also synced. It runs on a checkout of 0.3.0 too.
"""

import argparse
import multiprocessing
import os
import random
import shutil
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psutil
from blake3 import blake3

from bench.memory import touch_free_memory
from weightline.client import Client, State
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.records.units import parse_bytes

MIB = 1 << 20
GPUS = 8
LANES = 8
VERSION = "cold:1"
LIMIT_S = 120
CAP_EVERY_CONNECTION = """
import socket
def listen(self, *backlog, listen=socket.socket.listen):
    if self.family != socket.AF_UNIX:
        self.setsockopt(socket.SOL_SOCKET, 47, {})  # SO_MAX_PACING_RATE, which accepted sockets inherit.
    listen(self, *backlog)
socket.socket.listen = listen
"""
forking = multiprocessing.get_context("fork")


def write_model(folder: Path, options: argparse.Namespace) -> list[Path]:
    """Blocks repeat, which nothing in a transfer can exploit. 0.3.0 packs nothing, and gets random bytes."""
    blocks = [os.urandom(MIB) for _ in range(128)]
    if options.values != "random":
        with suppress(ImportError):
            from weightline.lab.weights import weights

            blocks = [weights(options.values, MIB, random.getrandbits(64)) for _ in blocks]

    def write(path: Path) -> None:
        with open(path, "wb") as file:
            file.writelines(random.choices(blocks, k=options.size // options.files // MIB + 1))
            file.truncate(options.size // options.files)

    folder.mkdir()
    paths = [folder / f"model-{n}.safetensors" for n in range(options.files)]
    with ThreadPoolExecutor(LANES) as pool:
        list(pool.map(write, paths))
    return paths


def copy_part(source: Path, target: Path, offset: int, end: int, sync: bool) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        sender, receiver = socket.create_connection(listener.getsockname()), listener.accept()[0]
    with suppress(OSError):  # As the agent does.
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    buffer, descriptor = memoryview(bytearray(2 * MIB)), os.open(target, os.O_WRONLY | os.O_CREAT)
    if sync:
        os.posix_fallocate(descriptor, offset, end - offset)
    with open(source, "rb") as file, ThreadPoolExecutor(1) as pool:
        pool.submit(sender.sendfile, file, offset, end - offset)
        while offset < end:
            count = receiver.recv_into(buffer, min(len(buffer), end - offset), socket.MSG_WAITALL)
            os.pwrite(descriptor, buffer[:count], offset)
            if sync:  # This begins the write-back. Dirty pages are not dropped.
                os.posix_fadvise(descriptor, offset, count, os.POSIX_FADV_DONTNEED)
            offset += count
    if sync:
        os.fsync(descriptor)


def bare_copy_s(paths: list[Path], folder: Path, replicas: int, sync: bool) -> float:
    folder.mkdir()
    size, parts = paths[0].stat().st_size, max(LANES // len(paths), 1)
    edges = [size * part // parts // (2 * MIB) * 2 * MIB for part in range(parts)] + [size]
    copiers = [
        forking.Process(target=copy_part, args=(path, folder / f"{n}-{path.name}", *edges[i : i + 2], sync))
        for n in range(replicas)
        for path in paths
        for i in range(parts)
    ]
    began = time.monotonic()
    for copier in copiers:
        copier.start()
    for copier in copiers:
        copier.join()
    took_s = time.monotonic() - began
    if any(copier.exitcode for copier in copiers):
        raise SystemExit("the bare copy failed")
    shutil.rmtree(folder)
    return took_s


class Neighbours:
    """Stand-ins for servers: processes that hash memory on whole cores, and count their rounds."""

    def __init__(self, count: int) -> None:
        self._rounds = forking.RawArray("q", 16 * count)
        self._processes = [forking.Process(target=self._work, args=(n,), daemon=True) for n in range(count)]
        for process in self._processes:
            process.start()

    def rounds(self) -> int:
        return sum(self._rounds)

    def stop(self) -> None:
        for process in self._processes:
            process.kill()

    def _work(self, number: int) -> None:
        os.setsid()
        data = os.urandom(16 * MIB)
        while True:
            blake3(data).digest()
            self._rounds[16 * number] += 1


def start_s(client: Client, replicas: int, until: str, copies: int) -> tuple[float, list[str]]:
    """The longest wait, and the starts' ids."""
    with client.tracker() as tracker:
        began = time.monotonic()
        starts = client.start(VERSION, replicas, gpus=GPUS, runtime="checksum" if until == "read" else "pin")
        for start in tracker.wait(starts, timeout_s=LIMIT_S):
            if start.state is not State.RUNNING:
                raise SystemExit(start)
    while until == "listed" and len([*client.copies(version=VERSION)]) < copies:
        time.sleep(0.02)
    return time.monotonic() - began, [start.id for start in starts]


def watch_memory(agents: list[psutil.Process], peak: list[float]) -> None:
    while peak:
        with suppress(IndexError):
            peak[0] = max(peak[0], *((m := agent.memory_info()).rss - m.shared for agent in agents))
        time.sleep(0.1)


def measure(folder: Path, options: argparse.Namespace) -> dict[str, float]:
    paths = write_model(folder / "source", options)
    link = round(options.gbit * 125e6) or None
    cluster, count = LocalCluster(folder), options.holders + options.replicas
    if options.flow_gbit:
        (folder / "sitecustomize.py").write_text(
            CAP_EVERY_CONNECTION.format(round(options.flow_gbit * 125e6))
        )
        os.environ["PYTHONPATH"] = str(folder)
    cluster.up(machines=count, racks=1, gpus=GPUS, disk_bytes=2 * options.size, link_bytes_per_s=link)
    names, processes = [node.name for node in cluster.nodes("agent")], cluster.processes()
    agents = [psutil.Process(processes.own(name).pid) for name in names]
    with cluster.client() as client, ThreadPoolExecutor(1) as watcher:
        client.publish(VERSION, folder / "source", warm=0)
        if options.holders:
            client.manage("cordon", names[options.holders :])
            start_s(client, options.holders, "listed", options.holders)
            client.manage("uncordon", names[options.holders :])
        os.sync()
        # The first touch of a virtual machine's memory is slow, and would count against the bare copy alone.
        synced = options.until != "pin"
        copies = [bare_copy_s(paths, folder / "bare", options.replicas, synced) for _ in range(2)]
        figures = {"bare_s": min(copies)}
        shutil.rmtree(folder / "source")
        os.sync()
        neighbours, peak = Neighbours(options.neighbours), [0.0]
        if options.neighbours:
            time.sleep(1)
            rounds = neighbours.rounds()
            time.sleep(2)
            alone = (neighbours.rounds() - rounds) / 2
        if options.touch:
            touch_free_memory(options.size * options.replicas)
        watcher.submit(watch_memory, agents, peak)
        rounds, cpu = neighbours.rounds(), [sum(agent.cpu_times()[:2]) for agent in agents]
        try:
            wait_s, ids = start_s(client, options.replicas, options.until, count)
        finally:
            figures["anonymous_mb"] = peak.pop() / 1e6
        used = [sum(agent.cpu_times()[:2]) - before for agent, before in zip(agents, cpu, strict=True)]
        figures |= {"most_cores": max(used) / wait_s, "cpu_s": sum(used)}
        if options.neighbours:
            figures["neighbours_keep"] = (neighbours.rounds() - rounds) / wait_s / alone
        neighbours.stop()
        if options.until == "read":
            client.stop(ids)
            while any(start.state is not State.STOPPED for start in client.lookup(ids)):
                time.sleep(0.1)
            figures["warm_s"] = start_s(client, options.replicas, "read", count)[0]
            wait_s -= figures["warm_s"]
        elif options.verify and any(each.damaged for each in client.verify(version=VERSION)):
            raise SystemExit("a copy is wrong")
    figures |= {"wait_s": wait_s, "over_bare": wait_s / figures["bare_s"]}
    return figures | ({"over_floor": wait_s * link / options.size} if link else {})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--size", type=parse_bytes, default="9GB")
    parser.add_argument("--files", type=int, default=8)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--holders", type=int, default=0, help="with none, it comes from the origin")
    parser.add_argument("--gbit", type=float, default=0, help="each link's rate; by default there is no cap")
    parser.add_argument("--flow-gbit", type=float, default=0, help="the kernel caps each connection at this")
    parser.add_argument("--values", choices=["random", "bf16", "f32", "fp8"], default="random")
    parser.add_argument("--until", choices=["pin", "read", "listed"], default="pin", help="listed is synced")
    parser.add_argument("--neighbours", type=int, default=0, help="busy processes beside the agents")
    parser.add_argument("--no-verify", dest="verify", action="store_false", help="skips the final re-read")
    parser.add_argument(
        "--touch", action="store_true", help="touches free memory first, as the bare copy does"
    )
    parser.add_argument("--dir", type=Path, default=Path("/dev/shm"))
    options = parser.parse_args()
    with scratch_folder(options.dir) as folder:
        print(*(f"{name} {value:.3g}" for name, value in measure(folder, options).items()))


if __name__ == "__main__":
    main()
