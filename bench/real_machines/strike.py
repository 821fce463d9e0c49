"""Kills this machine's node, and all that it started, at a set time into a burst.

Start it beforehand on each machine that is to die, and on every controller with `--if-leader`. The start of
the burst is the signal, so that all strike within their clocks' difference.
"""

import argparse
import time
from contextlib import suppress
from pathlib import Path

import psutil

from weightline.client import Client, WeightlineError

POLL_S = 2.0
LOOK_AHEAD_S = 1.0
"""Who leads is asked this much earlier, or the successor would be killed too."""


def burst_began_at(client: Client, model: str) -> float:
    while True:
        with suppress(WeightlineError):
            start = next(client.starts(state="queued", page_size=1), None)
            if start and start.version.startswith(f"{model}:"):
                return start.created_at
        time.sleep(POLL_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="the name given to workload.py")
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--pid-file", type=Path, required=True, help="holds the node's process id")
    parser.add_argument("--after", type=float, required=True, help="seconds into the burst")
    parser.add_argument("--if-leader", metavar="CONTROLLER")
    options = parser.parse_args()
    with Client.from_file(options.cluster) as client:
        began_at = burst_began_at(client, options.model)
        time.sleep(began_at + options.after - LOOK_AHEAD_S - time.time())
        if options.if_leader and client.cluster().leader != options.if_leader:
            return
    time.sleep(max(0.0, began_at + options.after - time.time()))
    node = psutil.Process(int(options.pid_file.read_text()))
    for process in (node, *node.children(recursive=True)):
        with suppress(psutil.NoSuchProcess):
            process.kill()
    print(f"killed {time.time() - began_at:.2f} s into {options.model}")


if __name__ == "__main__":
    main()
