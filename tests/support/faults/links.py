"""Makes a host's link slow or lossy. Each fault is a context manager, which mends the link at its end.

They need nftables, and `delayed` needs vde-switch and vde-wirefilter, because not every kernel has netem.
"""

import asyncio
import json
import os
import subprocess
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from tests.support.faults.caller import must, run_program

BRIDGE = "wire"
ORIGIN_PORT, PEER_PORT = 7400, 7410
TRICKLE = "tbf rate 24kbit burst 2k limit 8k"


class Link:
    """One host's cable: `port` is its end on the bridge, and `inside` runs a command on the host."""

    def __init__(self, node: str, inside: list[str], scratch: Path) -> None:
        self.port = f"to-{node}"
        self.bridge = BRIDGE
        self._node = node
        self.inside = inside
        self._scratch = scratch

    async def plug_in(self) -> None:
        await must("ip", "link", "set", self.port, "master", self.bridge)

    @asynccontextmanager
    async def delayed(self, round_trip_ms: int, step_ms: int) -> AsyncIterator[None]:
        """The cable leads through two tap devices, between which a program holds each frame back.

        The delay grows by `step_ms` ten times a second. A large step is a silence, which starts an election.
        """
        near, far, detour = (f"{name}-{self._node}" for name in ("near", "far", "detour"))
        hub = self._scratch / f"{self._node}.hub"
        await must("ip", "link", "add", detour, "up", "type", "bridge")
        for tap, bridge in ((near, detour), (far, BRIDGE)):
            await must("ip", "tuntap", "add", tap, "mode", "tap")
            await must("ip", "link", "set", tap, "up", "master", bridge)
        async with (
            _holding(near, "vde_switch", "--hub", "--tap", near, "--sock", hub, until=hub / "ctl"),
            _holding(far, "wirefilter", "-v", f"{hub}:tap://{far}") as wirefilter,
        ):
            self.bridge = detour
            await self.plug_in()
            for ms in [*range(step_ms, round_trip_ms, step_ms), round_trip_ms]:
                os.write(wirefilter.stdin.fileno(), f"delay {ms / 2:g}+{ms / 20:g}\n".encode())
                await asyncio.sleep(0.1)
            yield
            self.bridge = BRIDGE
            await self.plug_in()
        for device in (near, far, detour):
            await must("ip", "link", "delete", device)

    @asynccontextmanager
    async def lossy(self, percent: int) -> AsyncIterator[None]:
        drop = f"{self.port} numgen random mod 100 <= {percent - 1} drop"
        async with self._rules([], "bridge", prerouting=f"iifname {drop}", postrouting=f"oifname {drop}"):
            yield

    @asynccontextmanager
    async def slow(self, bytes_per_s: int) -> AsyncIterator[None]:
        ends = [([], self.port), (self.inside, "wire")]
        for where, device in ends:
            await _tc(where, f"qdisc add dev {device} root tbf rate {bytes_per_s}bps burst 8k latency 200ms")
        yield
        for where, device in ends:
            await _tc(where, f"qdisc del dev {device} root")

    @asynccontextmanager
    async def trickling(self, after_bytes: int) -> AsyncIterator[None]:
        """Once the host has served that many bytes of weights, it serves 3 kB/s. All else stays fast."""
        await _tc(self.inside, "qdisc add dev wire root handle 1: htb")
        await _tc(self.inside, "class add dev wire parent 1: classid 1:1 htb rate 1gbit quantum 60000")
        await _tc(self.inside, f"qdisc add dev wire parent 1:1 {TRICKLE}")
        served = f"tcp sport {{ {ORIGIN_PORT}, {PEER_PORT} }} quota over {after_bytes} bytes"
        async with self._rules(self.inside, "inet", output=f'{served} meta priority set "1:1"'):
            yield
        await _tc(self.inside, "qdisc del dev wire root")

    @asynccontextmanager
    async def firewalled(self) -> AsyncIterator[None]:
        """Peers' packets are dropped. Controllers and the origin are reached as before."""
        refuse = f"tcp dport {PEER_PORT} tcp flags syn counter; tcp dport {PEER_PORT} drop"
        async with self._rules(self.inside, "inet", input=refuse):
            yield

    async def dropped_dials(self) -> int:
        """How often peers have tried to connect since `firewalled` began."""
        _, listing = await run_program(*self.inside, "nft", "--json", "list", "table", "inet", self._node)
        rules = [item["rule"]["expr"] for item in json.loads(listing)["nftables"] if "rule" in item]
        return rules[0][-1]["counter"]["packets"]

    @asynccontextmanager
    async def _rules(self, where: list[str], family: str, **by_hook: str) -> AsyncIterator[None]:
        chains = "".join(
            f"chain on_{hook} {{ type filter hook {hook} priority 0; {rules}; }}; "
            for hook, rules in by_hook.items()
        )
        await must(*where, "nft", f"table {family} {self._node} {{ {chains}}}")
        yield
        await must(*where, "nft", "delete", "table", family, self._node)


async def _tc(where: list[str], arguments: str) -> None:
    await must(*where, "tc", *arguments.split())


@asynccontextmanager
async def _holding(
    tap: str, *command: object, until: Path | None = None
) -> AsyncIterator[subprocess.Popen[bytes]]:
    """Runs a program, from when it has opened the tap device. These programs exit when their input ends."""
    pipe = subprocess.PIPE
    process = subprocess.Popen(list(map(str, command)), stdin=pipe, stdout=subprocess.DEVNULL, stderr=pipe)
    try:
        while "LOWER_UP" not in (await run_program("ip", "link", "show", tap))[1] or (
            until and not until.exists()
        ):
            if process.poll() is not None:
                raise RuntimeError(f"{command[0]} has exited: {process.communicate()[1]!r}")
            await asyncio.sleep(0.02)
        yield process
    finally:
        process.kill()
        await asyncio.to_thread(process.communicate)
        if until:
            until.unlink(missing_ok=True)
