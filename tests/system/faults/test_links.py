"""Each fault of a link bites, and is then mended. Otherwise a clean run with it would show nothing."""

import asyncio
import contextlib
import json
import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tests.support.faults.caller import must
from tests.support.faults.hosts import Hosts
from tests.support.faults.links import PEER_PORT

ADDRESS = "127.9.0.2"
SERVED_BYTES = 2_000_000
PEER = f"""
import socket, contextlib, threading
def serve(caller):
    with contextlib.suppress(OSError), caller:
        caller.sendall(bytes({SERVED_BYTES}))
listener = socket.create_server(("", {PEER_PORT}))
print(flush=True)
while True:
    threading.Thread(target=serve, args=[listener.accept()[0]]).start()
"""


def fetch(for_s: float) -> tuple[float | None, int]:
    """How long it took to connect, and the bytes that came in that time."""
    began, connected_s, count = time.monotonic(), None, 0
    with contextlib.suppress(TimeoutError), socket.create_connection((ADDRESS, PEER_PORT), for_s) as peer:
        connected_s = time.monotonic() - began
        while time.monotonic() < began + for_s and (data := peer.recv(1 << 20)):
            count += len(data)
    return connected_s, count


async def measure(folder: Path) -> dict[str, object]:
    hosts = Hosts(folder, 0, 0, "")
    await hosts.make_network()
    link = await hosts.connect("m0", ADDRESS)
    peer = subprocess.Popen([*link.inside, sys.executable, "-c", PEER], stdout=subprocess.PIPE)
    peer.stdout.readline()
    results = {}
    for name, fault in {
        "delayed": link.delayed(400, step_ms=100),
        "lossy": link.lossy(100),
        "slow": link.slow(100_000),
        "trickling": link.trickling(500_000),
        "firewalled": link.firewalled(),
    }.items():
        async with fault:
            results[name] = fetch(20 if name == "delayed" else 2)
        await must("ip", "neighbour", "flush", "all")
        results[f"after {name}"] = fetch(20)
    return results


@pytest.mark.skipif(os.geteuid() != 0, reason="making hosts takes root")
def test_each_fault_of_a_link_bites_and_is_mended(tmp_path):
    private = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
    command = [*private, sys.executable, "-m", __name__, tmp_path]
    results = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert results["delayed"][0] > 0.35 and results["delayed"][1] == SERVED_BYTES
    assert results["lossy"] == results["firewalled"] == [None, 0]
    assert 0 < results["slow"][1] < 400_000
    assert 0 < results["trickling"][1] < 600_000
    assert {count for name, (_, count) in results.items() if name.startswith("after")} == {SERVED_BYTES}


if __name__ == "__main__":
    print(json.dumps(asyncio.run(measure(Path(sys.argv[1])))))
