"""Two real sites, 340 ms apart, one of them behind NAT. Run it as `unshare --net python -m ...`.

The kernel's own TCP crosses the gap: two tun devices, between which threads hold each packet back.
"""

import ctypes
import fcntl
import json
import os
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from queue import SimpleQueue

from tests.support.clusters.local import eventually
from tests.support.clusters.real import RealCluster, real_cluster
from tests.support.clusters.restoring import publish
from tests.support.clusters.sites import listed_by, run_in
from weightline.client import State

ROUND_TRIP_S = 0.34
PUBLIC, PRIVATE = "10.1.0", "192.168.7"
ROUTER = """table ip router {
    chain out { type nat hook postrouting priority srcnat; oifname wan masquerade random; }
    chain in { type filter hook input priority filter; iifname wan ct state new drop; }
}"""
_NEW_NETWORK, _TUNSETIFF, _BARE_TUN = 0x40000000, 0x400454CA, 0x1001
_libc = ctypes.CDLL(None)


def run(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


class Gap:
    def __init__(self) -> None:
        self.is_cut = False
        self._outside = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        near = self._plug_in(PUBLIC, "10.9.0.1")
        assert _libc.unshare(_NEW_NETWORK) == 0
        self._inside = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        with self.inside():
            far = self._plug_in(PRIVATE, "10.9.0.2")
            run(f"ip route add default dev wan src {PRIVATE}.254; nft '{ROUTER}'")
        for source, target in ((near, far), (far, near)):
            packets = SimpleQueue[tuple[float, bytes]]()
            threading.Thread(target=self._take, args=(source, packets), daemon=True).start()
            threading.Thread(target=self._give, args=(target, packets), daemon=True).start()

    @contextmanager
    def inside(self) -> Iterator[None]:
        """This thread's new sockets and processes are behind the NAT."""
        assert _libc.setns(self._inside, _NEW_NETWORK) == 0
        try:
            yield
        finally:
            assert _libc.setns(self._outside, _NEW_NETWORK) == 0

    @staticmethod
    def _plug_in(network: str, address: str) -> int:
        tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tun, _TUNSETIFF, struct.pack("16sH", b"wan", _BARE_TUN))
        run(f"ip link set lo up; ip addr add {network}.254/24 dev lo; ip addr add {address}/24 dev wan")
        run("ip link set wan up")
        return tun

    def _take(self, tun: int, packets: SimpleQueue) -> None:
        while packet := os.read(tun, 65_536):
            if not self.is_cut:
                packets.put((time.monotonic() + ROUND_TRIP_S / 2, packet))

    def _give(self, tun: int, packets: SimpleQueue) -> None:
        for due_at, packet in iter(packets.get, None):
            time.sleep(max(0.0, due_at - time.monotonic()))
            with suppress(OSError):
                os.write(tun, packet)


def kill_leader(cluster: RealCluster) -> None:
    with cluster.client() as client:
        cluster.processes[eventually(lambda: client.cluster().leader)].kill()


def play(gap: Gap, exits: ExitStack) -> dict[str, float]:
    seconds: dict[str, float] = {}

    @contextmanager
    def timed(name: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        seconds[name] = round(time.monotonic() - began, 2)

    def hears_cordon(action: str, free_gpus: int) -> None:
        with gap.inside(), hidden.client() as theirs:
            eventually(lambda: listed_by(hidden))
            theirs.manage(action, "m0")
        eventually(lambda: listed_by(paris) and next(ours.sites()).free_gpus == free_gpus)

    paris = exits.enter_context(real_cluster(3, network=PUBLIC))
    ours = exits.enter_context(paris.client())
    paris.run("site", "set", "--name", "paris")
    for version in ("a:1", "b:1"):
        publish(paris, version)
    token = paris.run("site", "invite")
    with gap.inside():
        options = "--same-origin-as", paris.root / "c0", "--site", "hidden"
        hidden = exits.enter_context(real_cluster(3, init=options, network=PRIVATE))
        hidden.join("m0")
        hidden.await_ready("m0")
        with timed("join"):
            hidden.run("site", "join", token)
        with hidden.client() as client:
            first = run_in(client, "a:1", gpus=0)
            with timed("warm start"):
                run_in(client, "a:1", gpus=0)
    assert eventually(lambda: next(ours.sites()).round_trip_s) >= ROUND_TRIP_S * 0.9

    with timed("news after the open site's leader dies"):
        kill_leader(paris)
        hears_cordon("cordon", 0)
    with timed("news after the hidden site's leader dies"):
        with gap.inside():
            kill_leader(hidden)
        hears_cordon("uncordon", 2)

    gap.is_cut = True
    with timed("noticing a cut"):
        eventually(lambda: listed_by(paris) == {"hidden": "unreachable", "paris": "reachable"})
    with gap.inside(), hidden.client() as client, timed("warm start while cut off"):
        run_in(client, "a:1", gpus=0)
    gap.is_cut = False
    with timed("noticing its end"):
        eventually(lambda: listed_by(paris) == {"hidden": "reachable", "paris": "reachable"})
    # This needs the hidden site's consent, and so a call that goes in.
    paris.run("retire", "b:1")
    with gap.inside(), hidden.client() as client:
        assert [start.state for start in client.starts()] == [State.RUNNING] * 3, first
    return seconds


if __name__ == "__main__":
    with ExitStack() as stack:
        figures = play(Gap(), stack)
    print(json.dumps(figures))
