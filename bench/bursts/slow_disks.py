"""A cold burst in which a twentieth of the disks write at a sixth of the link's rate.

    python -m bench.bursts.slow_disks [--machines 40] [--size 500MB] [--link 400Mbit/s] [--slow 2]

Every machine gets a start, and the waits are over the floor. It needs root and the cgroup v1 blkio
controller. The slow machines have ext4 on loop devices, and the others /dev/shm. No page cache fills up.
"""

import argparse
import os
import time
from contextlib import ExitStack
from pathlib import Path
from statistics import median

from tests.support.agent.loop_disk import loop_disk, own_cgroup
from tests.support.clusters.local import eventually, publish
from weightline.client import State
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.records.units import parse_bytes, parse_rate


def slow_down(cluster: LocalCluster, name: str, size: int, bytes_per_s: int, cleanup: ExitStack) -> None:
    """Restarts the agent on an empty disk of that size, whose writes by the agent are capped."""
    cluster.fault("kill", name)
    disk = cleanup.enter_context(loop_disk(cluster.layout.disk(name), size))
    group, device = cleanup.enter_context(own_cgroup("blkio")), disk.folder.stat().st_dev
    rule = f"{os.major(device)}:{os.minor(device)} {bytes_per_s}"
    (group / "blkio.throttle.write_bps_device").write_text(rule)
    cleanup.callback(cluster.fault, "kill", name)
    cluster.fault("restart", name)
    (group / "cgroup.procs").write_text(str(cluster.processes().own(name).pid))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--machines", type=int, default=40)
    parser.add_argument("--size", type=parse_bytes, default="500MB")
    parser.add_argument("--link", type=parse_rate, default="400Mbit/s")
    parser.add_argument("--slow", type=int, default=2)
    options = parser.parse_args()
    slow, size, link = [f"m{index}" for index in range(options.slow)], options.size, options.link
    with ExitStack() as cleanup:
        cluster = LocalCluster(cleanup.enter_context(scratch_folder(Path("/dev/shm"))))
        cluster.up(machines=options.machines, disk_bytes=2 * size, link_bytes_per_s=link)
        for name in slow:
            slow_down(cluster, name, 3 * size, link // 6, cleanup)
        publish(cluster, "m:1", size, gpus=8, warm=0)
        client = cleanup.enter_context(cluster.client())
        eventually(lambda: all(machine.state == "ready" for machine in client.machines()))
        began = time.time()
        starts = client.wait(client.start("m:1", options.machines), 300)
        if failed := [start for start in starts if start.state is not State.RUNNING]:
            raise SystemExit(failed[0])
        waits = {start.machine: (start.running_at - began) * link / size for start in starts}
        others = [wait for name, wait in waits.items() if name not in slow]
        slowest = max((waits[name] for name in slow), default=0)
        print(f"the others: median {median(others):.3f}, slowest {max(others):.3f}; the slow: {slowest:.3f}")


if __name__ == "__main__":
    main()
