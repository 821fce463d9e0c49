"""How much later a Pod's container runs with a warm volume than with none, on a real kubelet.

    sudo .venv/bin/python -m bench.warm_pod [--size 200MB] [--rounds 10] [--idle SECONDS]

It times from the Pod's creation to the container's first line, by the runtime's own stamp. The kinds of Pod
take turns. With `--idle` above 60, each round finds a copy whose last read is too old to be trusted.
"""

import argparse
import re
import time
from datetime import datetime
from statistics import median
from urllib.request import urlopen

from tests.support.clusters import eventually
from tests.support.installed_chart import CHECK, Installation, installed_chart
from weightline.records.units import parse_bytes

VERSION = "model:1"
KINDS = {"no volume": ((), False), "volume": ((VERSION,), False), "volume and gate": ((VERSION,), True)}


def time_pod(
    site: Installation, name: str, versions: tuple[str, ...], gated: bool, hashes: set[str]
) -> float:
    script = f"echo running; {CHECK if versions else 'echo checked'}; exit"
    began = time.time()
    site.create(name, *versions, gated=gated, script=script, restartPolicy="Never")
    assert set(site.checked(name).values()) == (hashes if versions else set())
    (log,) = site.node.box.path("/var/log/pods").glob(f"*_{name}_*/*/*.log")
    seconds = datetime.fromisoformat(log.read_text().split()[0]).timestamp() - began
    eventually(lambda: not site.pins(VERSION))
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=parse_bytes, default=200_000_000)
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--idle", type=float, default=0.0)
    options = parser.parse_args()
    waits: dict[str, list[float]] = {kind: [] for kind in KINDS}
    with installed_chart({}, {"default": ["*"]}) as site:
        hashes = set(site.publish(VERSION, options.size).values())
        time_pod(site, "cold", (VERSION,), False, hashes)
        for round_ in range(options.rounds):
            time.sleep(options.idle)
            for index, (kind, (versions, gated)) in enumerate(KINDS.items()):
                waits[kind].append(time_pod(site, f"pod-{round_}-{index}", versions, gated, hashes))
        warm = sorted(site.client.starts(), key=lambda start: start.id)[1::2]
        print(
            "from the claim to the mount:",
            *(f"{s.running_at - s.created_at:.2f}" for s in warm if s.running_at),
        )
        metrics = urlopen("http://127.0.0.1:7411/metrics").read().decode()
        print(*re.findall(r"(?m)^weightline_agent_(reread_bytes_total.*)", metrics))
    for kind, seconds in waits.items():
        extra, span = (
            median(seconds) - median(waits["no volume"]),
            f"{min(seconds):.2f} to {max(seconds):.2f}",
        )
        print(f"{kind:>15}: median {median(seconds):.2f} s ({extra:+.2f}), from {span}")


if __name__ == "__main__":
    main()
