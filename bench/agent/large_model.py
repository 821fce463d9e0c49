"""A model that is larger than memory, on XFS and ext4: the whole wait until a server has read its files.

    python -m bench.agent.large_model [--checkout DIR] [--disks xfs ext4] [--servers cached direct]

It needs root, xfsprogs and cgroup v1. The disk is a loop device in memory. The agent and its server share
`--memory`. Each case is a cold start on an empty disk, and then a second start. The bound is the link's time,
for a cold start, plus the server's own read. Reads of the disk are in multiples of the model's size, and the
agent's are all but the server's, until some seconds after it was ready. The server checks every byte.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import time
import zlib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

import tomli_w

from bench.bursts.releases import PUBLISH, Checkout
from bench.memory import touch_free_memory
from bench.transfer.cold_start import write_model
from tests.support.agent.loop_disk import own_cgroup
from tests.support.clusters.local import eventually
from weightline.client import Client, State
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.records.units import parse_bytes, parse_rate

VERSION, HOLDER, MACHINE = "large:1", "m0", "m1"
PIECE_BYTES = 4 << 20
AFTERWARDS_S = 4.0
SERVER = f"""
import mmap, os, sys, time, zlib
from concurrent.futures import ThreadPoolExecutor
def read(path, part):
    descriptor, room = os.open(path, os.O_RDONLY | int(sys.argv[2])), memoryview(rooms[part])
    pieces = range(0, os.fstat(descriptor).st_size, {PIECE_BYTES})
    own = pieces[len(pieces) * part // 4 : len(pieces) * (part + 1) // 4]
    return sum(zlib.crc32(room[: os.preadv(descriptor, [room], at)], at >> 20) for at in own)
def disk_bytes():
    return int(open("/proc/self/io").read().partition("read_bytes:")[2].split()[0])
rooms = [mmap.mmap(-1, {PIECE_BYTES}, mmap.MAP_PRIVATE) for _ in range(4)]
paths = [each.path for each in sorted(os.scandir(sys.argv[1]), key=lambda each: each.name)]
began_at, before = time.monotonic(), disk_bytes()
with ThreadPoolExecutor(4) as pool:
    total = sum(sum(pool.map(read, [path] * 4, range(4))) for path in paths)
print("read", total, time.monotonic() - began_at, disk_bytes() - before, flush=True)
time.sleep(3600)
"""
RUNTIMES = {
    name: {
        "command": [os.path.realpath(sys.executable), "-ISc", SERVER, "{model_dir}", str(flag)],
        "ready": {"stdout": "read"},
        "direct_io": bool(flag),
    }
    for name, flag in (("cached", 0), ("direct", os.O_DIRECT))
}
MKFS = {"xfs": ("-f", "-K"), "ext4": ("-F", "-m0", "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0")}


class Result(NamedTuple):
    wait_s: float
    server_s: float
    agent_reads: float
    server_reads: float
    anonymous_bytes: int


def run(*command: object) -> str:
    return subprocess.run([*map(str, command)], check=True, capture_output=True, text=True).stdout.strip()


def checksum(paths: list[Path]) -> int:
    total = 0
    for path in paths:
        with open(path, "rb") as file:
            pieces = range(0, path.stat().st_size, PIECE_BYTES)
            total += sum(zlib.crc32(file.read(PIECE_BYTES), at >> 20) for at in pieces)
    return total


@contextmanager
def loop_device(image: Path, size: int) -> Iterator[str]:
    """Its pages are written now, so that they do not count against the agent's memory."""
    with open(image, "wb") as file:
        file.writelines(bytes(PIECE_BYTES) for _ in range(size // PIECE_BYTES))
    device = run("losetup", "--find", "--show", image)
    image.unlink()
    try:
        yield device
    finally:
        run("losetup", "--detach", device)


class Machine:
    """The agent under test, on an empty file system and with a limit on its memory."""

    def __init__(
        self, cluster: LocalCluster, device: str, kind: str, options: argparse.Namespace, undo: ExitStack
    ) -> None:
        self._device, self._size, folder = Path(device).name, options.size, cluster.layout.disk(MACHINE)
        cluster.fault("kill", MACHINE)
        run(f"mkfs.{kind}", "-q", *MKFS[kind], device)
        run("mount", device, folder)
        undo.callback(eventually, lambda: not subprocess.run(["umount", "--quiet", folder]).returncode)
        self._memory, disk = (undo.enter_context(own_cgroup(name)) for name in ("memory", "blkio"))
        undo.callback(cluster.fault, "kill", MACHINE)
        (self._memory / "memory.limit_in_bytes").write_text(str(options.memory))
        number = Path("/sys/block", self._device, "dev").read_text().strip()
        for verb in ("read", "write") if options.disk_rate else ():
            (disk / f"blkio.throttle.{verb}_bps_device").write_text(f"{number} {options.disk_rate}")
        config, share = cluster.layout.config(MACHINE), f"memory_bytes = {options.memory // 2}"
        config.write_text(re.sub(r"memory_bytes = \d+", share, config.read_text()))
        (log := cluster.layout.log(MACHINE)).write_text("")
        cluster.fault("restart", MACHINE)
        eventually(lambda: "connected to the controller" in log.read_text())
        for group in (self._memory, disk):
            (group / "cgroup.procs").write_text(str(cluster.processes().own(MACHINE).pid))

    def start(self, client: Client, server: str, expected: int) -> Result:
        touch_free_memory(self._size)
        before, most_bytes, began_at = self._read_bytes(), 0, time.time()
        client.manage("uncordon", [MACHINE])
        (start,) = client.start(VERSION, gpus=8, runtime=server, machine=MACHINE)
        while (start := client.get_start(start.id)).state is not State.RUNNING:
            assert time.time() < began_at + 600 and not start.ended_at, start
            counts = (self._memory / "memory.stat").read_text()
            most_bytes = max(most_bytes, int(counts.partition("total_rss ")[2].split()[0]))
            time.sleep(0.05)
        total, server_s, server_bytes = client.logs(start.id).text.partition("read ")[2].split()[:3]
        assert int(total) == expected, "the server read other bytes"
        time.sleep(AFTERWARDS_S)
        agent_bytes = self._read_bytes() - before - int(server_bytes)
        client.stop(start.id)
        eventually(lambda: client.get_start(start.id).state is State.STOPPED)
        reads = agent_bytes / self._size, int(server_bytes) / self._size
        return Result(start.running_at - began_at, float(server_s), *reads, most_bytes)

    def _read_bytes(self) -> int:
        return 512 * int(Path("/sys/block", self._device, "stat").read_text().split()[2])


def show(case: str, result: Result, link_s: float) -> None:
    ratio = f" = {result.wait_s / (link_s + result.server_s):.2f} of its bound" if link_s else ""
    print(
        f"{case}: {result.wait_s:.2f} s{ratio}; server {result.server_s:.2f} s;"
        f" reads {result.agent_reads:.2f} + {result.server_reads:.2f}; {result.anonymous_bytes / 1e6:.0f} MB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--checkout", type=Path, default=Path(__file__).parents[2], help="what to time. Default: this one")
    add("--disks", nargs="+", choices=MKFS, default=list(MKFS))
    add("--servers", nargs="+", choices=RUNTIMES, default=list(RUNTIMES))
    add("--size", type=parse_bytes, default="4.4GB")
    add("--files", type=int, default=2)
    add("--values", default="random")
    add("--memory", type=parse_bytes, default="2.2GB")
    add("--link", type=parse_rate, default="10Gbit/s")
    add("--disk-rate", type=parse_rate, help="a cap on reads, and another on writes")
    add("--from-origin", action="store_true", help="no peer has the model")
    options = parser.parse_args()
    with scratch_folder(Path("/dev/shm")) as folder, ExitStack() as cleanup:
        checkout = Checkout(options.checkout, folder)
        (runtimes := folder / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": RUNTIMES}))
        cluster = checkout.cluster(folder / "lab")
        sizes = {"disk_bytes": 2 * options.size, "memory_bytes": 2 * options.size}
        cluster.up(
            machines=2, racks=1, controllers=1, link_bytes_per_s=options.link, runtimes=str(runtimes), **sizes
        )
        cleanup.callback(cluster.down)
        client = cleanup.enter_context(cluster.client())
        expected = checksum(write_model(folder / "source", options))
        checkout.run(PUBLISH, cluster.layout.cluster_file, VERSION, folder / "source", {"warm": 0}, {})
        shutil.rmtree(folder / "source")
        client.manage("cordon", [HOLDER if options.from_origin else MACHINE])
        if not options.from_origin:
            client.wait(client.start(VERSION, gpus=8, runtime="pin"), 600)
        worst = 0.0
        for kind, server in ((kind, server) for kind in options.disks for server in options.servers):
            client.manage("cordon", [MACHINE])  # Or the copy would be fetched ahead of its start.
            with ExitStack() as undo:
                device = undo.enter_context(loop_device(folder / "image", options.size * 5 // 4 + 2**29))
                machine = Machine(cluster, device, kind, options, undo)
                eventually(lambda: all(copy.machine != MACHINE for copy in client.copies(version=VERSION)))
                show(
                    f"{kind} {server} cold",
                    cold := machine.start(client, server, expected),
                    link_s := options.size / options.link,
                )
                show(f"{kind} {server} second", machine.start(client, server, expected), 0)
                worst = max(worst, cold.wait_s / (link_s + cold.server_s))
        print(f"the worst cold start took {worst:.2f} times its bound")


if __name__ == "__main__":
    main()
