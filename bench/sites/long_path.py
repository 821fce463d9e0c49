"""One machine fetches from another site's gateway, over the kernel's own TCP.

    unshare --net python -m bench.sites.long_path [--gb 1] [--near]

The path is 340 ms long and passes a NAT. Threads carry its packets, so they may be its limit. `--near` uses
loopback instead, which shows what the processor allows.
"""

import argparse
import asyncio
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, nullcontext, suppress
from itertools import pairwise
from pathlib import Path

from tests.support.transfer.behind_nat import PUBLIC, Gap, run
from tests.support.transfer.rig import Model, Rig, transfer_rig
from weightline.lab.scratch import scratch_folder
from weightline.net.pki.authority import Authority
from weightline.policy.sites.entrances import gateway_at
from weightline.policy.sites.trees import stripes_among_sites
from weightline.records.crossings import Outlet, Passage
from weightline.records.plans import FetchPlan, Route
from weightline.records.sites import Site

STUCK_S, BARE_S = 10, 5


async def fetch(home: Rig, model: Model, plan: FetchPlan, away: Authority, name: str) -> None:
    async with AsyncExitStack() as exits:
        visitor = await Rig(home.folder / name, home.origin, exits).machine(away)
        began_at, fetching, done = time.monotonic(), visitor.fetch(model, plan), [0]
        whole = asyncio.ensure_future(fetching.wait())
        while not (await asyncio.wait([whole], timeout=1))[0]:
            done.append(fetching.work().done_bytes)
            if done[-STUCK_S:].count(done[-1]) == STUCK_S:
                raise SystemExit(f"{name} is stuck: {fetching.work().reason}")
        took_s = time.monotonic() - began_at
        await visitor.finish(fetching, model)
    rates = " ".join(f"{(after - before) / 1e6:.0f}" for before, after in pairwise(done))
    print(f"{name}: {took_s:.1f} s, {model.manifest.bytes / took_s / 1e6:.0f} MB/s; by second: {rates}")


def bare_bytes_per_s(gap: Gap, count: int) -> float:
    """What so many plain connections carry, once they have had as long again to gain speed."""
    received, data = [0] * count, bytes(1 << 20)

    def send(connection: socket.socket) -> None:
        with connection, suppress(OSError):
            while True:
                connection.sendall(data)

    def receive(index: int) -> None:
        with gap.inside(), socket.create_connection(listener.getsockname()) as connection:
            while (now := time.monotonic()) < began_at + 2 * BARE_S:
                received[index] += len(connection.recv(1 << 20)) * (now > began_at + BARE_S)

    with socket.create_server((f"{PUBLIC}.254", 0)) as listener, ThreadPoolExecutor(2 * count) as pool:
        began_at = time.monotonic()
        pool.map(receive, range(count))
        for _ in range(count):
            pool.submit(send, listener.accept()[0])
    return sum(received) / BARE_S


async def measure(folder: Path, size: int, gap: Gap | None) -> None:
    async with transfer_rig(folder) as rig:
        model = await rig.publish({f"{index}.bin": os.urandom(size // 4) for index in range(4)})
        away, gateway, holder = Authority.create(folder / "away"), await rig.machine(), await rig.machine()
        outlet = Outlet("home", gateway.peer.name, f"{PUBLIC}.254:7412" if gap else "127.0.0.1:7412")
        peer = gateway_at(outlet, Site("home", authority=rig.authority.pem.decode()), Site("away"), size)
        plan, passages = FetchPlan((Route((peer,), 600.0),), stripes=stripes_among_sites(size)), []
        gateway.transfers.open_border(outlet.address, lambda *_: asyncio.sleep(0, passages[-1]))

        def visit(name: str) -> None:
            with gap.inside() if gap else nullcontext():
                asyncio.run(fetch(rig, model, plan, away, name))

        for name, source in (("direct", gateway), ("relayed", holder)):
            source.hold(model)
            passages.append(Passage("", away.pem.decode(), model.manifest.files, source.peer))
            await asyncio.to_thread(visit, name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gb", type=float, default=1.0)
    parser.add_argument("--near", action="store_true")
    options = parser.parse_args()
    gap = Gap()
    for side in (nullcontext(), gap.inside()):
        with side:
            run("ip link set wan mtu 9000 txqueuelen 20000")
    for count in () if options.near else (1, 32):
        print(f"{count} bare connections: {bare_bytes_per_s(gap, count) / 1e6:.0f} MB/s")
    with scratch_folder(Path("/dev/shm")) as folder:
        asyncio.run(measure(folder, int(options.gb * 1e9), None if options.near else gap))


if __name__ == "__main__":
    main()
