"""Many real agents on one machine: the time to bring them up, and what each costs while idle.

python -m bench.agent.fleet [MACHINES]
"""

import argparse
import statistics
import tempfile
import time

import psutil

from bench.agent.costs import anonymous_mb, cpu_s
from weightline.lab.cluster import LocalCluster

IDLE_S = 15


def measure(cluster: LocalCluster) -> None:
    root = str(cluster.layout.root)
    commands = {process: process.info["cmdline"] or [] for process in psutil.process_iter(["cmdline"])}
    agents = [
        p for p, words in commands.items() if "weightline.agent" in words and words[-1].startswith(root)
    ]
    time.sleep(5)
    before = [cpu_s(agent) for agent in agents]
    time.sleep(IDLE_S)
    shares = [(cpu_s(agent) - spent) / IDLE_S for agent, spent in zip(agents, before, strict=True)]
    sizes = list(map(anonymous_mb, agents))
    print(f"{len(agents)} agents; start-up took a median of {statistics.median(before):.2f} CPU-s each")
    print(f"idle: mean {statistics.mean(shares):.3%} of a core, most {max(shares):.3%}; {max(sizes):.1f} MB")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines", type=int, nargs="?", default=1000)
    machines = parser.parse_args().machines
    with tempfile.TemporaryDirectory(prefix="agent-bench-", dir="/dev/shm") as name:
        cluster = LocalCluster(f"{name}/cluster")
        began = time.perf_counter()
        cluster.up(machines=machines, racks=10)
        print(f"up in {time.perf_counter() - began:.1f} s")
        try:
            measure(cluster)
        finally:
            cluster.down()
