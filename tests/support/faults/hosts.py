"""A cluster set up as the manual says, on hosts that are network namespaces with a disk image each.

Here a cut drops real packets, and `kill` is a power loss: unsynced writes vanish and no connection is closed.
It needs real root, and must run in private mount and network namespaces.
"""

import asyncio
import contextlib
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path

import psutil

from tests.support.faults.caller import WEIGHTLINE, must, run_program
from tests.support.faults.checks.history import DEAD_AFTER_S
from tests.support.faults.links import Link
from tests.support.faults.load import DISK_BYTES
from tests.support.faults.local import Local
from tests.support.faults.models import runtimes_toml
from tests.support.faults.record import Recorder
from tests.support.faults.scenario import RECOVERY_S, until
from tests.support.faults.starvation import at_nice
from tests.support.paths import REPOSITORY

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
# A slow disk takes writes for a hundredth of the time.
DISK_PERIOD_S, DISK_SHARE = 0.5, 0.01
# The exit status after which an agent's systemd unit does not start it again.
REFUSED_FOR_GOOD = 77
# Slow, and with so short a queue that any burst loses packets.
BAD_LINK = "tbf rate 8mbit burst 8k limit 16k"
NOBODY = "02:00:00:00:00:00"
# Loopback addresses are routed between the hosts, so nothing here names a real network.
NETWORK = """
ip link set lo up; ip address del 127.0.0.1/8 dev lo; ip address add 127.0.0.1/32 dev lo
echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet
ip address add $0/24 dev wire scope link; ip link set wire up
"""


class Hosts(Local):
    CANNOT = ("full_disk", "reopen_full", "lie")

    def __init__(self, folder: Path, machines: int, controllers: int, link: str) -> None:
        super().__init__(folder, machines, controllers, link)
        nodes = [*self.controllers, "origin", *self.machines]
        self._addresses = {node: f"127.9.0.{index + 2}" for index, node in enumerate(nodes)}
        self.links: dict[str, Link] = {}
        self._guests = 0
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._dropped: dict[str, set[tuple[str, str]]] = {}
        self._upgraded_env: dict[str, str] = {}
        self._stalled: set[str] = set()
        self._prefix: list[str] = []
        self._acting = asyncio.Lock()
        self._images = folder / "images"
        self._roots = {node: folder / "hosts" / node for node in nodes}

    def begin_with(self, release: Path) -> None:
        """Clients run this earlier release throughout, and nodes until they are upgraded."""
        os.environ["PYTHONPATH"] = str(release.resolve())
        self.not_upgraded = [*self.controllers, "origin", *self.machines]
        self._upgraded_env = {"PYTHONPATH": str(REPOSITORY / "src")}

    def run_nodes_at(self, nice: int, may_raise: bool) -> None:
        self._prefix = at_nice(nice) + ([] if may_raise else ["setpriv", "--bounding-set=-sys_nice"])

    def next_controller(self) -> tuple[str, str]:
        """Its name and address."""
        return f"c{len(self._addresses) - len(self.machines) - 1}", f"127.9.0.{len(self._addresses) + 2}"

    async def start_successor(self, old: str) -> None:
        new, address = self.next_controller()
        self.controllers.remove(old)
        self.controllers.append(new)
        if old in self.not_upgraded:
            self.not_upgraded.remove(old)
        running = self._roots[self.controllers[0]] / "node"
        for secret in [running / "tokens.toml", *running.glob("origin-*.token")]:
            shutil.copy(secret, self.home / new)
        async with self._acting:
            self._addresses[new], self._roots[new] = address, self.folder / "hosts" / new
            await self._install(new)
        await self.act("restart", new)

    def config_of(self, node: str) -> Path:
        return self._roots[node] / "node" / "config.toml"

    async def set_up_afresh(self, home: Path) -> None:
        """Puts a new cluster on the hosts of the dead controllers, and gives the origin its keys."""
        await self._initialise(home)
        await self.act("stop", "origin")
        keys = [home / "origin/credentials", *home.glob("origin/*token*")]
        await must("cp", "-r", *keys, self._roots["origin"] / "node")
        for node in self.controllers:
            shutil.rmtree(self._roots[node] / "node")
            shutil.move(home / node, self._roots[node] / "node")
            self._shorten_patience(node)
        await must("sync", "--file-system", *(self._roots[node] for node in ("origin", *self.controllers)))
        await self.act("restart", "origin", *self.controllers)

    def hand_out(self, home: Path) -> None:
        """Gives clients and operators the new cluster's files. The cluster file comes last, and whole."""
        shutil.copytree(home, self.home, dirs_exist_ok=True, ignore=shutil.ignore_patterns("cluster.json"))
        (home / "cluster.json").replace(self.cluster_file)

    async def enrol_again(self, machine: str) -> None:
        await self.act("stop", machine)
        shutil.rmtree(self._roots[machine] / "node" / "credentials")
        shutil.copy(self.home / "join.token", self._roots[machine] / "node")
        await must("sync", "--file-system", self._roots[machine])
        await self.act("restart", machine)

    @contextlib.asynccontextmanager
    async def slow_disk(self, node: str) -> AsyncIterator[None]:
        """Only writes are slow. Capping a device's reads too would take a cgroup on the real machine."""
        disk, mended = self._open_disk(node), threading.Event()

        def stutter() -> None:
            while not mended.is_set():
                fcntl.ioctl(disk, FIFREEZE, 0)
                mended.wait(DISK_PERIOD_S * (1 - DISK_SHARE))
                fcntl.ioctl(disk, FITHAW, 0)
                time.sleep(DISK_PERIOD_S * DISK_SHARE)

        stuttering = asyncio.ensure_future(asyncio.to_thread(stutter))
        try:
            yield
        finally:
            mended.set()
            await stuttering
            os.close(disk)

    @contextlib.asynccontextmanager
    async def cloned(self, machine: str) -> AsyncIterator[tuple[str, Callable[[], bool]]]:
        """Runs a copy of the machine's folder on one more host. Gives its address, and whether it served."""
        async with self._guest() as (guest, address):
            folder, image = self._roots[machine] / "node", self._roots[guest] / "node"
            await run_program("cp", "-a", folder, image)  # Files come and go meanwhile.
            # It has the same paths as the original, and processes of its own.
            script = (
                f'mount --bind "$0" "$1"; shift; while "$@"; [ $? != {REFUSED_FOR_GOOD} ]; do sleep 1; done'
            )
            booted = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", script, image, folder]
            self._spawn(guest, ["agent", "--dir", folder, "--host", address], dict(os.environ), booted)
            gpus = f"gpu-{machine}-{(self._images / f'{guest}.net').stat().st_ino}-*"
            yield address, lambda: any((self.folder / "record").glob(gpus))

    @contextlib.asynccontextmanager
    async def spare_machine(self) -> AsyncIterator[tuple[str, Callable[[], Awaitable[None]]]]:
        """Enrols one more machine, which has no GPUs. Gives its name, and a way to restart its agent."""
        async with self._guest() as (guest, _):
            folder = self._roots[guest] / "node"
            folder.mkdir()
            shutil.copy(self.home / "join.token", folder)
            options = f"--join {self._addresses[self.controllers[0]]} --name {guest} --gpus 0 --disk 100kB"

            async def restart() -> None:
                await self._end(guest, signal.SIGKILL)
                self._spawn(guest, ["agent", "--dir", folder, *options.split()], dict(os.environ))

            await restart()
            yield guest, restart

    @contextlib.asynccontextmanager
    async def _guest(self) -> AsyncIterator[tuple[str, str]]:
        """A host that lasts for one fault, and suffers no other."""
        self._guests += 1
        guest, address = f"x{self._guests}", f"127.9.0.{100 + self._guests % 150}"
        self._roots[guest] = self._images / guest
        self._roots[guest].mkdir()
        await self.connect(guest, address)
        yield guest, address
        await self._end_all(guest)
        await must("ip", "link", "delete", self.links.pop(guest).port)
        shutil.rmtree(self._roots[guest])

    async def make_network(self) -> None:
        for scratch in (self._images, self._copies):
            scratch.mkdir()
            await must("mount", "-t", "tmpfs", "none", scratch)
        # Without an address of its own, a bridge takes one of its ports', which come and go.
        await must("ip", "link", "add", "wire", "address", "02:00:00:00:00:01", "type", "bridge")
        await must("sh", "-ec", NETWORK, "127.9.0.1")

    async def up(self) -> None:
        await self._build_clock_library()
        await self.make_network()
        runtimes = runtimes_toml(self.folder / "record")
        (self.folder / "runtimes.toml").write_text(runtimes)
        await self._initialise(self.home)
        for node in self._addresses:
            await self._install(node)
        async with asyncio.timeout(RECOVERY_S):
            await self.act("restart", *self.controllers, "origin")
            await until(lambda: self._shows("status", "voting", len(self.controllers)))
            await self.act("restart", *self.machines)
            await until(lambda: self._shows("machines", "ready", len(self.machines)))

    async def down(self) -> None:
        await self.act("wake-disk", *self._stalled)
        for node in self._processes:
            await self._end_all(node)

    async def measure_disks(self, recorder: Recorder) -> None:
        """These file systems also hold a journal and credentials, so their use says nothing of the cap."""

    def process(self, node: str) -> psutil.Process:
        if self._processes[node].poll() is not None:
            raise RuntimeError(f"{node} has exited by itself; see its log")
        return psutil.Process(self._processes[node].pid)

    async def restart_if_exited(self, node: str) -> bool:
        """Does what the node's systemd unit would, and says whether it had exited."""
        status = self._processes[node].poll()
        if status not in (None, REFUSED_FOR_GOOD):
            await self.act("restart", node)
        return status is not None

    async def act(self, action: str, *nodes: str, env: dict[str, str] | None = None) -> None:
        # One at a time, or a host's power loss could kill the `ip` command that another fault runs there.
        async with self._acting:
            await self._act(action, nodes, env or dict(os.environ))

    async def _act(self, action: str, nodes: tuple[str, ...], env: dict[str, str]) -> None:
        if action == "kill":
            for node in nodes:
                self._signal_all(node, signal.SIGSTOP)
        for node in nodes:
            match action:
                case "kill":
                    await self._reboot(node)
                case "crash" | "stop":
                    await self._end(node, signal.SIGKILL if action == "crash" else signal.SIGTERM)
                case "restart":
                    await self._end(node, signal.SIGKILL)
                    self._start(node, env if node in self.not_upgraded else env | self._upgraded_env)
                case "stall-disk":
                    self._stalled.add(node)
                    await must("fsfreeze", "--freeze", self._roots[node])
                case "wake-disk":
                    await must("fsfreeze", "--unfreeze", self._roots[node])
                    self._stalled.remove(node)
                case "spoil-link":
                    await must(*self._on(node), *f"tc qdisc add dev wire root {BAD_LINK}".split())
                case "mend-link":
                    await must(*self._on(node), "tc", "qdisc", "del", "dev", "wire", "root")
                case "pause" | "resume":
                    self._signal_all(node, signal.SIGSTOP if action == "pause" else signal.SIGCONT)
                case _:
                    await self._rewire(action, node, nodes)

    async def connect(self, node: str, address: str) -> Link:
        net = self._images / f"{node}.net"
        net.touch()
        await must("unshare", f"--net={net}", "true")
        await must(*f"ip link add to-{node} up master wire type veth peer name wire netns".split(), net)
        await must(*self._on(node), "sh", "-ec", NETWORK, address)
        self.links[node] = Link(node, self._on(node), self._images)
        return self.links[node]

    async def _install(self, node: str) -> None:
        root = self._roots[node]
        root.mkdir(parents=True)
        await self.connect(node, self._addresses[node])
        await must("mkfs.ext4", "-q", self._images / node, "2g")
        await must("mount", "-o", "loop,discard", self._images / node, root)
        if node in self.machines:
            (root / "node").mkdir()
            shutil.copy(self.home / "join.token", root / "node")
        else:
            shutil.move(self.home / node, root / "node")
        if node in self.controllers:
            self._shorten_patience(node)
        await must("sync", "--file-system", root)
        self.disks[node] = root / "node" / ("store" if node in self.machines else "data")

    async def _initialise(self, home: Path) -> None:
        sites = [
            "--controller",
            *map(self._addresses.get, self.controllers),
            "--origin",
            self._addresses["origin"],
        ]
        # The faults of the origin, and their checks, are those of a single store. 0.8.0 knows no other.
        alone = [] if self._upgraded_env else ["--mirror", "none"]
        await must(*WEIGHTLINE, "init", "--dir", home, *sites, *alone)

    def _shorten_patience(self, controller: str) -> None:
        config = self.config_of(controller)
        kept = [line for line in config.read_text().splitlines() if not line.startswith("dead_after_s")]
        config.write_text("\n".join([f"dead_after_s = {DEAD_AFTER_S}", *kept]))

    async def _shows(self, command: str, state: str, count: int) -> bool:
        _, output = await run_program(*WEIGHTLINE, command, "--cluster", self.cluster_file, "--json")
        return output.count(f'"state":"{state}"') == count

    def _on(self, node: str) -> list[str]:
        return ["nsenter", f"--net={self._images / node}.net"]

    def _start(self, node: str, env: dict[str, str]) -> None:
        role = "agent" if node in self.machines else "origin" if node == "origin" else "controller"
        command = [role, "--dir", self._roots[node] / "node"]
        if role == "agent":
            command += f"--join {self._addresses['c0']} --name {node} --rack r{int(node[1:]) % 2}".split()
            command += f"--gpus 8 --disk {DISK_BYTES} --link {self.link} --default-runtime plain".split()
            command += ["--runtimes", self.folder / "runtimes.toml"]
        self._spawn(node, command, env)

    def _spawn(
        self, node: str, arguments: list[str | Path], env: dict[str, str], within: Sequence[str | Path] = ()
    ) -> None:
        command = [*self._prefix, *self._on(node), *within, *WEIGHTLINE, *arguments]
        with (self.folder / f"{node}.log").open("a") as log:
            self._processes[node] = subprocess.Popen(command, env=env, stdout=log, stderr=log)

    async def _end(self, node: str, number: int) -> None:
        if process := self._processes.get(node):
            process.send_signal(number)
            await asyncio.to_thread(process.wait)

    def _signal_all(self, node: str, number: int) -> bool:
        """Signals the processes in this host's network namespace, and says whether there were any."""
        namespace, found = (self._images / f"{node}.net").stat(), False
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if os.path.samestat(os.stat(f"/proc/{pid}/ns/net"), namespace):
                    os.kill(int(pid), number)
                    found = True
        return found

    async def _end_all(self, node: str) -> None:
        while self._signal_all(node, signal.SIGKILL):
            await asyncio.sleep(0.05)
        self._processes[node].wait()

    def _open_disk(self, node: str) -> int:
        folder = os.open(self._roots[node], os.O_RDONLY)
        if os.fstat(folder).st_dev == self._roots[node].parent.stat().st_dev:
            raise RuntimeError(
                f"{node} has no disk mounted, so this would stop the machine's own file system"
            )
        return folder

    def _drop_unsynced_writes(self, node: str) -> None:
        folder = self._open_disk(node)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)

    async def _reboot(self, node: str) -> None:
        await must("ip", "link", "set", f"to-{node}", "nomaster")
        await self._end_all(node)
        self._drop_unsynced_writes(node)
        # Other hosts' servers keep the dead file system mounted in their own views, so it takes a new image.
        image = self._images / node
        await must("cp", "--sparse=always", image, f"{image}.new")
        os.replace(f"{image}.new", image)
        await must("umount", "--lazy", self._roots[node])
        await must("mount", "-o", "loop,discard", image, self._roots[node])
        await self.links[node].plug_in()

    async def _rewire(self, action: str, node: str, side: tuple[str, ...]) -> None:
        """Packets are dropped by sending them to a hardware address that nobody has."""
        others = side if action == "sever" else self._addresses.keys() - side
        sent = {(node, other) for other in others if other != node}
        received = {(other, node) for other in others if other != node}
        before = self._dropped.pop(node, set())
        if action != "heal":
            self._dropped[node] = {"cut-in": received, "cut-out": sent}.get(action, sent | received)
        for sender, receiver in before | self._dropped.get(node, set()):
            dropped = any((sender, receiver) in pairs for pairs in self._dropped.values())
            entry = f"lladdr {NOBODY} nud permanent" if dropped else "nud none"
            command = f"ip neighbour replace {self._addresses[receiver]} dev wire {entry}"
            await must(*self._on(sender), *command.split())
