"""A real agent fetches into its free space while its victim is unconfirmed, and no further.

The version does not fit in its memory.
"""

import os
from contextlib import suppress
from pathlib import Path

import pytest

from tests.support.clusters.local import PATIENCE_S, eventually, restart_agent, sha256_of_files, write_model
from weightline.client import State
from weightline.lab.disks import used_bytes

MB = 1_000_000
CAP_BYTES = 60 * MB


def nameless_bytes(store: Path) -> int:
    """The blocks of the files with no name that any process has open in the store."""
    blocks = {}
    for link in (each for pid in filter(str.isdecimal, os.listdir("/proc")) for each in descriptors(pid)):
        with suppress(OSError):
            if os.readlink(link).startswith(str(store)) and not (status := os.stat(link)).st_nlink:
                blocks[status.st_ino] = status.st_blocks * 512
    return sum(blocks.values())


def descriptors(pid: str) -> list[str]:
    with suppress(OSError):
        return [f"/proc/{pid}/fd/{name}" for name in os.listdir(f"/proc/{pid}/fd")]
    return []


@pytest.mark.parametrize("crashes", [False, True])
def test_it_stays_within_the_cap_and_ends_once_the_origin_has_confirmed_the_victim(up, tmp_path, crashes):
    lab = up(machines=2, controllers=1, disk_bytes=CAP_BYTES, memory_bytes=30 * MB)
    store = lab.layout.disk("m0").resolve()
    sizes = {"a.dat": 25 * MB, "b.dat": 20 * MB, "small.dat": 1000}
    sources = {
        name: write_model(tmp_path / name, sizes, seed) for seed, name in enumerate(("old:1", "new:1"))
    }
    with lab.client() as client:
        for (version, source), machine in zip(sources.items(), ("m0", "m1"), strict=True):
            client.publish(version, source, warm=0)
            (start,) = client.wait(client.start(version, machine=machine), PATIENCE_S)
            client.stop([start.id])
        eventually(lambda: not list(client.starts(state="running,stopping")))
        lab.fault("pause", "origin")
        (start,) = client.start("new:1", machine="m0")
        eventually(lambda: nameless_bytes(store) > 10 * MB)
        eventually(lambda: (reason := client.get_start(start.id).reason) and reason.cause == "last_copy")
        assert used_bytes(store) + nameless_bytes(store) <= CAP_BYTES
        if crashes:
            restart_agent(lab, "m0")
            assert used_bytes(store) + nameless_bytes(store) <= CAP_BYTES
        assert sha256_of_files(store / "copies" / "old@1") == sha256_of_files(sources["old:1"])

        lab.fault("resume", "origin")
        (start,) = client.wait([start], PATIENCE_S)
        assert start.state is State.RUNNING, start.reason
        assert sha256_of_files(start.model_dir) == sha256_of_files(sources["new:1"])
        assert not list(client.copies(version="old:1"))
        assert crashes or client.get_machine("m0").wire_bytes < 2.1 * sum(sizes.values())
