"""Prints a line of JSON twice a second: the host's processor time, and what each capped link has passed on.

Run it in a router's namespace. It ends only when it is killed.
"""

import json
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

EVERY_S = 0.5


def samples(every_s: float) -> Iterator[dict[str, Any]]:
    tick_s = 1 / os.sysconf("SC_CLK_TCK")
    while True:
        time.sleep(every_s - time.time() % every_s)
        now, devices = time.time(), Path("/proc/net/dev").read_text().splitlines()[2:]
        with open("/proc/stat") as file:
            user, nice, system, _, _, irq, softirq, stolen = map(int, file.readline().split()[1:9])
        yield {
            "at": round(now, 3),
            "busy_s": round((user + nice + system + irq + softirq) * tick_s, 2),
            "stolen_s": round(stolen * tick_s, 2),
            "kB": {
                name.strip(): sent // 1000
                for name, _, figures in (line.partition(":") for line in devices)
                if (sent := int(figures.split()[8]))
            },
        }


if __name__ == "__main__":
    for sample in samples(EVERY_S):
        print(json.dumps(sample), flush=True)
