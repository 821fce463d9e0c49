"""Starts on a copy that is in memory or only on a slow disk, beside the same server started by hand.

    python -m bench.agent.resident_start [--size 4GB] [--disk 500MB/s] [--runs 3] [--dir /var/tmp]

The kernel holds the agent's reads to that rate and counts them, which needs root and the cgroup v1 blkio
controller. The server maps and touches every page, and its runtime says nothing of how it reads.
Servers stay until the disk has been read for them, so that the reads behind them are counted too.
"""

import argparse
import os
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.request import urlopen

import tomli_w

from bench.agent.memory import publish
from bench.agent.warm_start import MAPPING_SERVER
from tests.support.agent.loop_disk import drop_cache, own_cgroup
from tests.support.clusters.local import eventually, restart_agent
from weightline.client import State
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.records.units import parse_bytes, parse_rate

COMMAND = [sys.executable, "-c", MAPPING_SERVER]
PATIENCE_S = 600


class Machine:
    def __init__(self, folder: Path, options: argparse.Namespace, cleanup: ExitStack) -> None:
        (runtimes := folder / "etc/runtimes.toml").parent.mkdir()
        runtimes.write_text(
            tomli_w.dumps({"runtimes": {"mapping": {"command": COMMAND, "ready": {"stdout": "ready"}}}})
        )
        self.group, device = cleanup.enter_context(own_cgroup("blkio")), folder.stat().st_dev
        rule = f"{os.major(device)}:{os.minor(device)} {round(options.disk)}"
        (self.group / "blkio.throttle.read_bps_device").write_text(rule)
        self.size, self.cluster = options.size, LocalCluster(folder)
        self.cluster.up(
            machines=1, gpus=8, disk_bytes=2 * self.size, memory_bytes=2 * self.size, runtimes=str(runtimes)
        )
        cleanup.callback(self.cluster.down)
        self.client = cleanup.enter_context(self.cluster.client())
        publish(self.client, "m:1", folder / "source", options)
        self.client.stop(
            [start.id for start in self.client.wait(self.client.start("m:1", runtime="pin"), PATIENCE_S)]
        )
        self.copy = Path(next(self.client.copies()).path)
        self.make_cold()

    def make_cold(self) -> None:
        self.cluster.fault("kill", "m0")
        os.sync()
        drop_cache(*self.copy.iterdir())
        restart_agent(self.cluster)
        (self.group / "cgroup.procs").write_text(str(self.cluster.processes().own("m0").pid))

    def read_copies(self) -> float:
        lines = (self.group / "blkio.throttle.io_service_bytes").read_text().splitlines()
        return sum(int(line.split()[2]) for line in lines if " Read " in line) / self.size

    def has_locks(self) -> bool:
        with urlopen(f"{self.cluster.nodes('agent')[0].url}/metrics") as reply:
            return b"weightline_agent_memory_locked_bytes 0.0" not in reply.read()

    def by_hand(self) -> float:
        began = time.time()
        environment = {"WEIGHTLINE_MODEL_DIR": str(self.copy)}
        with subprocess.Popen(COMMAND, env=environment, stdout=subprocess.PIPE) as server:
            server.stdout.readline()
            took_s = time.time() - began
            server.kill()
        return took_s

    def time_starts(self, label: str, runtime: str, count: int, every_s: float) -> None:
        before, asked = self.read_copies(), {}
        for _ in range(count):
            time.sleep(every_s * bool(asked))
            began = time.time()
            asked[self.client.start("m:1", runtime=runtime)[0].id] = began
        starts = self.client.wait(self.client.lookup(list(asked)), PATIENCE_S)
        assert all(start.state is State.RUNNING for start in starts), starts
        waits = (start.running_at - asked[start.id] for start in starts)
        eventually(lambda: not self.has_locks(), PATIENCE_S)
        read = f"{self.read_copies() - before:.2f} copies read in {time.time() - min(asked.values()):.0f} s"
        print(f"{label}: {', '.join(f'{wait:.3f}' for wait in waits)} s; {read}", flush=True)
        self.client.stop([start.id for start in starts])
        eventually(lambda: not list(self.client.starts(state="live")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--size", type=parse_bytes, default="4GB")
    parser.add_argument("--files", type=int, default=4)
    parser.add_argument("--disk", type=parse_rate, default="500MB/s")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"))
    options = parser.parse_args()
    with scratch_folder(options.dir) as folder, ExitStack() as cleanup:
        machine = Machine(folder, options, cleanup)
        print(f"one read of the disk takes {options.size / options.disk:.1f} s")
        for _ in range(options.runs):
            machine.make_cold()
            machine.time_starts("on the disk alone", "mapping", 1, 0)
            print(f"the server by hand: {', '.join(f'{machine.by_hand():.3f}' for _ in range(3))} s")
            machine.time_starts("in memory, six starts 1 s apart", "mapping", 6, 1)
            machine.make_cold()
            machine.time_starts("on the disk alone, three starts 1 s apart", "mapping", 3, 1)


if __name__ == "__main__":
    main()
