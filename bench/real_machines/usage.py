"""Prints one CSV line a second: this machine's counters, and those of one node on it. Runs until killed."""

import argparse
import socket
import time
from contextlib import suppress
from pathlib import Path

import psutil


def interface_towards(host: str) -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((host, 1))  # Only picks a route.
        own = probe.getsockname()[0]
    return next(name for name, found in psutil.net_if_addrs().items() if any(a.address == own for a in found))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--towards", required=True, help="a host, the link to which is counted")
    parser.add_argument("--pid-file", type=Path, required=True, help="holds the node's process id")
    options = parser.parse_args()
    interface = interface_towards(options.towards)
    print("time,received_bytes,sent_bytes,busy_s,node_cpu_s,node_rss_bytes")
    while True:
        time.sleep(1 - time.time() % 1)
        link, cpu = psutil.net_io_counters(pernic=True)[interface], psutil.cpu_times()
        own = ","
        with suppress(psutil.Error, OSError, ValueError):
            node = psutil.Process(int(options.pid_file.read_text()))
            own = f"{sum(node.cpu_times()[:2]):.2f},{node.memory_info().rss}"
        busy_s = sum(cpu) - cpu.idle - cpu.iowait
        print(f"{time.time():.0f},{link.bytes_recv},{link.bytes_sent},{busy_s:.2f},{own}", flush=True)


if __name__ == "__main__":
    main()
