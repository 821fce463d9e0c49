"""A cluster made by `weightline up`, each node on a small file system of its own.

It mounts, so it must run in a private mount namespace.
"""

import asyncio
import errno
import hashlib
import json
import mmap
import os
import re
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil

from tests.support.faults.caller import WEIGHTLINE, must, run_program
from tests.support.faults.checks.history import DEAD_AFTER_S
from tests.support.faults.load import DISK_BYTES, Load
from tests.support.faults.models import runtimes_toml
from tests.support.faults.record import Recorder
from tests.support.faults.scenario import expecting, until
from tests.support.processes import all_processes

ROOMY = "8g"
SLOW_KINDS = ("delay", "loss", "slow_link", "slow_disk", "trickle", "firewall")


class Local:
    CANNOT: tuple[str, ...] = (
        "sever",
        "sever_and_depose",
        "long_cut",
        "stall_disk",
        "bad_link",
        "replace",
        "take_over",
        "clone",
        *SLOW_KINDS,
    )
    """Kinds of fault that this sort of cluster does not have."""

    def __init__(self, folder: Path, machines: int, controllers: int, link: str) -> None:
        self.folder = folder
        self.link = link
        self.home = folder / "cluster"
        self.cluster_file = self.home / "cluster.json"
        self.machines = [f"m{index}" for index in range(machines)]
        self.controllers = [f"c{index}" for index in range(controllers)]
        self.disks: dict[str, Path] = {}
        self.not_upgraded: list[str] = []
        self.origin_turn = asyncio.Lock()
        self.more_runtimes = ""
        self.crowd = 0
        """How many more clients call during a `stampede`."""
        self.quota_bytes = 0
        """The catalog's quota, if it was made small."""
        self.clock_library = folder / "clock.so"
        self._copies = folder / "old-disks"

    def shrink_catalog(self, quota_bytes: int) -> None:
        self.quota_bytes = quota_bytes
        _scale_down(FAULT_QUOTA_BYTES=str(quota_bytes))

    def scale_down_agents(self) -> None:
        _scale_down(FAULT_RECORD=str(self.folder / "record"))

    async def up(self) -> None:
        await self._build_clock_library()
        runtimes = self.folder / "runtimes.toml"
        runtimes.write_text(runtimes_toml(self.folder / "record") + self.more_runtimes)
        options = (
            f"--machines {len(self.machines)} --controllers {len(self.controllers)} --disk {DISK_BYTES} "
            f"--link {self.link} --origin-rate 20MB/s --dead-after {DEAD_AFTER_S}"
        )
        await must(*WEIGHTLINE, "up", "--dir", self.home, "--runtimes", runtimes, *options.split())
        await self._move_to_own_disks()

    async def _move_to_own_disks(self, env: dict[str, str] | None = None) -> None:
        await self.down()
        nodes = json.loads(self.cluster_file.read_text())["nodes"]
        self.disks = {node["name"]: Path(node["dir"]) for node in nodes}
        self._copies.mkdir()
        await must("mount", "-t", "tmpfs", "none", self._copies)
        for node, disk in self.disks.items():
            await self.copy_disk(node)
            self.wipe(node)
            await must("mount", "-t", "tmpfs", "-o", f"size={ROOMY}", "none", disk)
            await self.roll_back(node)
        await must(*WEIGHTLINE, "up", "--dir", self.home, env=env)

    async def _build_clock_library(self) -> None:
        await must("cc", "-shared", "-fPIC", "-o", self.clock_library, Path(__file__).with_name("clock.c"))

    async def down(self) -> None:
        await must(*WEIGHTLINE, "down", "--dir", self.home)

    async def act(self, action: str, *nodes: str, env: dict[str, str] | None = None) -> None:
        await must(*WEIGHTLINE, "fault", "--dir", self.home, action, *nodes, env=env)

    def config_of(self, node: str) -> Path:
        nodes = json.loads(self.cluster_file.read_text())["nodes"]
        return Path(next(one["config"] for one in nodes if one["name"] == node))

    def process(self, node: str) -> psutil.Process:
        """The node's own process is the oldest with this cluster's configuration file as its argument."""
        config = str(self.config_of(node))
        own = [one for one in all_processes("cmdline") if config in (one.info["cmdline"] or ())]
        if not own:
            raise RuntimeError(f"{node} has exited by itself; see its log")
        return min(own, key=psutil.Process.create_time)

    def etcd_leader(self) -> str:
        """The API names only the scheduler's leader, so this goes by the newest election in etcd's logs."""

        def elected_at(node: str) -> str:
            log = (self.disks[node] / "catalog" / "etcd.log").read_text(errors="replace")
            return max(re.findall(r'"ts":"([^"]+)".*became leader', log), default="")

        return max(self.controllers, key=elected_at)

    def wipe(self, node: str) -> None:
        for entry in self.disks[node].iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    async def copy_disk(self, node: str) -> None:
        shutil.rmtree(self._copies / node, ignore_errors=True)
        await must("cp", "-a", "--sparse=always", self.disks[node], self._copies / node)

    async def roll_back(self, node: str) -> None:
        self.wipe(node)
        await must("cp", "-aT", self._copies / node, self.disks[node])

    async def resize(self, node: str, size: object) -> bool:
        return (await run_program("mount", "-o", f"remount,size={size}", "none", self.disks[node]))[0] == 0

    def used_bytes(self, node: str) -> int:
        return shutil.disk_usage(self.disks[node]).used

    async def measure_disks(self, recorder: Recorder) -> None:
        while True:
            recorder.note(
                "disks", cap=DISK_BYTES, used={name: self.used_bytes(name) for name in self.machines}
            )
            await asyncio.sleep(0.2)

    async def inspect(self, load: Load) -> None:
        """After `verify`, every copy that the catalog lists must be on its disk, whole."""
        caller = load.caller

        async def copies_are_whole() -> bool:
            versions = {one["version"]: one for one in await caller.list_all("/v1/versions?")}
            for copy in await caller.list_all("/v1/copies?"):
                found = hash_folder(Path(copy["path"]))
                if found != _files_of(versions[copy["version"]], copy.get("part")):
                    caller.recorder.note("broken_copy", copy=copy, found=found)
                    return False
            return True

        async def is_verified() -> bool:
            """Not through `insist`, whose hedged tries would overlap. It also exits 1 after a full answer."""
            status, output = await caller.command("verify")
            caller.recorder.note("command", arguments=["verify"], status=status, output=output)
            return '{"items":' in output

        async with expecting(caller.recorder, "the catalog's copies are on disk, whole"):
            await until(is_verified)
            await until(copies_are_whole)


def _files_of(version: dict, part: int | None) -> dict[str, str]:
    """A part lacks exactly those that only other ranks have."""
    others = set() if part is None else set().union(*version["parts"]) - set(version["parts"][part])
    return {file["path"]: file["sha256"] for file in version["files"] if file["path"] not in others}


def _scale_down(**variables: str) -> None:
    paths = [str(Path(__file__).with_name("scaled_down")), *filter(None, [os.getenv("PYTHONPATH")])]
    os.environ.update(PYTHONPATH=os.pathsep.join(paths), **variables)


def flip_byte(path: Path, offset: int, quietly: bool) -> str:
    """Returns the file's new SHA-256. On tmpfs, a write to a page that was mapped by a read moves no time."""
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        before = os.fstat(file.fileno())
        data[offset] = (data[offset] + 1) % 256
        if not quietly:
            os.utime(file.fileno(), ns=(before.st_atime_ns, before.st_mtime_ns))
        # Not through the mapping, which would allocate the holes of a file that is being fetched.
        return hashlib.sha256(file.read()).hexdigest()


@contextmanager
def unless_moved() -> Iterator[None]:
    """While a copy is committed, its path in `staging` is for an instant a link that leads to itself."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ELOOP):
            raise


def files_under(top: Path) -> list[tuple[Path, os.stat_result]]:
    found = []
    for path in (Path(parent, name) for parent, _, names in os.walk(top) for name in names):
        with unless_moved():
            found.append((path, path.stat()))
    return found


def copies_with(disk: Path, inode: int) -> list[str]:
    """The versions that have this file. Staging comes first, since a folder may move on meanwhile."""
    found = set()
    for top in (disk / "staging", disk / "copies"):
        for path, status in files_under(top):
            if status.st_ino == inode:
                found.add(path.relative_to(top).parts[0].replace("@", ":"))
    return sorted(found)


def hash_folder(folder: Path) -> dict[str, str]:
    paths = [Path(parent, name) for parent, _, names in os.walk(folder) for name in names]
    try:
        return {
            str(path.relative_to(folder)): hashlib.sha256(path.read_bytes()).hexdigest() for path in paths
        }
    except FileNotFoundError:
        return {}
