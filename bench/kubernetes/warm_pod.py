"""How much later a Pod's container runs with a warm volume than with none, on a real kubelet.

    sudo .venv/bin/python -m bench.kubernetes.warm_pod [--size 200MB] [--rounds 10] [--idle SECONDS]

It times from the Pod's creation to the container's first line, by the runtime's own stamp. The kinds of Pod
take turns, after random pauses so that none keeps step with the kubelet's loops. The one with an emptyDir
shows what the kubelet takes for any volume at all. With `--idle` above 60, each round finds a copy whose
last read is too old to be trusted.
"""

import argparse
import random
import re
import time
from datetime import datetime
from statistics import median
from typing import Any
from urllib.request import urlopen

from tests.support.clusters.local import eventually
from tests.support.kubernetes.installed_chart import CHECK, Installation, container_pod, installed_chart
from weightline.records.units import parse_bytes

VERSION = "model:1"
TARGET_S = 0.5


def time_pod(site: Installation, name: str, kind: str, hashes: set[str]) -> float:
    versions = (VERSION,) if kind.startswith("volume") else ()
    script = f"echo running; {CHECK if versions else 'echo checked'}; exit"
    more: dict[str, Any] = {"gated": kind == "volume and gate", "restartPolicy": "Never"}
    if kind == "emptyDir":
        containers = container_pod(name, VERSION, script=script)["containers"]
        more |= {"containers": containers, "volumes": [{"name": "v0", "emptyDir": {}}]}
    time.sleep(random.uniform(0, 0.3))
    began = time.time()
    site.create(name, *versions, script=script, **more)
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
    waits: dict[str, list[float]] = {
        kind: [] for kind in ("no volume", "emptyDir", "volume", "volume and gate")
    }
    with installed_chart({}, {"default": ["*"]}) as site:
        hashes = set(site.publish(VERSION, options.size).values())
        time_pod(site, "cold", "volume", hashes)
        for round_ in range(options.rounds):
            time.sleep(options.idle)
            for index, kind in enumerate(waits):
                waits[kind].append(time_pod(site, f"pod-{round_}-{index}", kind, hashes))
        warm = sorted(site.client.starts(), key=lambda start: start.id)[1::2]
        print(
            "from the claim to the mount:",
            *(f"{s.running_at - s.created_at:.3f}" for s in warm if s.running_at),
        )
        metrics = urlopen("http://127.0.0.1:7411/metrics").read().decode()
        print(*re.findall(r"(?m)^weightline_agent_(reread_bytes_total.*)", metrics))
    bare_s = median(waits["no volume"])
    for kind, seconds in waits.items():
        late = sum(each > bare_s + TARGET_S for each in seconds)
        span = f"from {min(seconds):.2f} to {max(seconds):.2f}; {late} of {len(seconds)} over +{TARGET_S}"
        print(f"{kind:>15}: median {median(seconds):.2f} s ({median(seconds) - bare_s:+.2f}), {span}")


if __name__ == "__main__":
    main()
