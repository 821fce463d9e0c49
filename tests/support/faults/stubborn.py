"""Faults that outlast a restart or a failover: one bad disk, or one bad link."""

import asyncio
import ctypes
import mmap
import os
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

from tests.support.faults.checks.answers import LIMIT_S
from tests.support.faults.checks.history import DEAD_AFTER_S, SETTLING_S
from tests.support.faults.load import Load
from tests.support.faults.local import ROOMY, Local
from tests.support.faults.scenario import all_controllers_vote, expecting

SNAP_FOLDER = "catalog/copy-*/member/snap"
IN_EVERY_MANIFEST = b"more/shard-1.bin"
MNT_DETACH = 2


async def rot_catalog(local: Local, load: Load, rng: Random) -> None:
    """Bits flip in the file of etcd's leader. Then all restart in turn, and it goes last."""
    caller = load.caller
    # etcd sends a new member its file, and not its log, only once it has taken a snapshot.
    async with expecting(caller.recorder, "etcd's leader takes a snapshot"):
        while not any(local.disks[rotten := local.etcd_leader()].glob(f"{SNAP_FOLDER}/*.snap")):
            await caller.call(caller.anyone(), "POST", "/v1/fleet/uncordon", {"machines": ["nobody"]})
    others = [name for name in local.controllers if name != rotten]
    with caller.recorder.fault("rot_catalog", rotten):
        for database in local.disks[rotten].glob(f"{SNAP_FOLDER}/db"):
            _flip_every(database, IN_EVERY_MANIFEST)
        for name in (*rng.sample(others, len(others)), rotten):
            with caller.recorder.fault("crash", name):
                await local.act("restart", name)
            await all_controllers_vote(caller)


def _flip_every(path: Path, text: bytes) -> None:
    """etcd runs on, since a pause would cost it the lead. It moves pages, so each search starts afresh."""
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        assert content.find(text, 0) >= 0
        while (at := content.find(text, 0)) >= 0:
            content[at] ^= 1


async def reopen_full(local: Local, load: Load, majority: list[str]) -> None:
    """A bare majority acknowledges writes. All restart, its first on an old disk and the rest full."""
    forgetful, *full = majority
    with load.caller.recorder.fault("reopen_full", *local.controllers):
        await local.act("kill", *(node for node in local.controllers if node not in majority))
        await asyncio.sleep(4)
        await local.act("kill", *majority)
        await local.roll_back(forgetful)
        for node in full:
            # etcd's spare log file, which it deletes when it stops by itself.
            for spare in local.disks[node].rglob("*.tmp"):
                spare.unlink()
            assert await local.resize(node, local.used_bytes(node))
        await local.act("restart", *local.controllers)
        await asyncio.sleep(12)
        for node in full:
            await local.resize(node, ROOMY)


async def sever_and_depose(
    local: Local, load: Load, pair: list[str], depose: Callable[[], Awaitable[None]]
) -> None:
    """Two controllers lose each other for longer than a machine may be silent, and then the lead changes."""
    with load.caller.recorder.fault("sever", *pair) as facts:
        await local.act("sever", *pair)
        facts["in_effect"] = time.time()
        await asyncio.sleep(3 * DEAD_AFTER_S + SETTLING_S)
        facts["deposing"] = time.time()
        await depose()
        await asyncio.sleep(DEAD_AFTER_S)
        await local.act("heal", *pair)


async def restart_on_hung_disk(local: Local, load: Load, machine: str) -> None:
    """The agent comes back, and waits in the kernel while it lists its copies."""
    folder = local.disks[machine] / "copies" / "hung@disk"
    with load.caller.recorder.fault("crash", machine, hung=True) as facts:
        await local.act("crash", machine)
        folder.mkdir(parents=True)
        with _hanging(folder):
            await local.act("restart", machine)
            facts["hung_from"] = time.time()
            await asyncio.sleep(2 * LIMIT_S + SETTLING_S)
            facts["hung_until"] = time.time()
            await local.act("crash", machine)
        folder.rmdir()
        await local.act("restart", machine)


@contextmanager
def _hanging(folder: Path) -> Iterator[None]:
    """Mounts a FUSE file system that nobody serves."""
    libc, device = ctypes.CDLL(None, use_errno=True), os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40755,user_id=0,group_id=0,allow_other".encode()
    try:
        if libc.mount(b"hung", bytes(folder), b"fuse", 0, options):
            raise OSError(ctypes.get_errno(), f"cannot mount on {folder}")
        yield
    finally:
        os.close(device)
        libc.umount2(bytes(folder), MNT_DETACH)
