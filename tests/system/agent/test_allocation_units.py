"""The store keeps to its cap in what the file system allocates, and not only in the sizes of its files."""

import os
from contextlib import ExitStack

import pytest

from tests.support.agent.loop_disk import can_mount, loop_disk
from tests.support.clusters.local import restart_agent, run_replicas, write_model

CAP_BYTES = 60_000_000


@pytest.mark.skipif(not can_mount(), reason="it needs root and a loop device")
def test_small_files_keep_to_the_cap_where_each_takes_a_mebibyte(up, tmp_path):
    cluster = up(machines=1, controllers=1, disk_bytes=CAP_BYTES)
    cluster.fault("kill", "m0")
    with ExitStack() as stack, cluster.client() as client:
        bigalloc = ("-O", "bigalloc", "-C", str(2**20))
        disk = stack.enter_context(loop_disk(cluster.layout.disk("m0"), 600 * 2**20, options=bigalloc))
        stack.callback(cluster.fault, "kill", "m0")
        restart_agent(cluster)
        for version in "m:1", "m:2", "m:3", "m:4":
            sizes = {"w": 2_000_000} | {f"setting{number}.txt": 700 for number in range(15)}
            client.publish(version, str(write_model(tmp_path / version, sizes, version)), warm=0)
            client.stop([start.id for start in run_replicas(cluster, version)])
        blocks = {(status := os.lstat(path)).st_ino: status.st_blocks for path in disk.folder.rglob("*")}
    assert 512 * sum(blocks.values()) <= CAP_BYTES
