"""`make demo-kubernetes`: the chart on a real kubelet, a cold Pod, warm Pods, and a Pod that is refused.

It lives beside the tests because it stands on their sandbox. Everything is gone afterwards.
"""

import os
import sys
import time

from lightkube.resources.core_v1 import Event

from tests.support.clusters.local import eventually
from tests.support.kubernetes.installed_chart import CHECK, Installation, installed_chart

VERSION, SIZE = "llama:v1", 200_000_000


def run_pod(site: Installation, name: str, hashes: dict[str, str], gated: bool) -> None:
    began, shown = time.monotonic(), ""
    site.create(name, VERSION, gated=gated, script=f"echo running; {CHECK}")
    while "running" not in site.node.container_logs(f"{name}_"):
        if (message := waiting_for(site, name)) != shown:
            print(f"  {time.monotonic() - began:4.1f} s  {(shown := message)}")
        time.sleep(0.05)
    seconds = time.monotonic() - began
    if site.checked(name) != {f"v0/{path}": digest for path, digest in hashes.items()}:
        sys.exit("the container read other bytes than were published")
    print(f"  {seconds:4.1f} s  Pod {name} runs. Its own sha256sum matches what was published.")


def waiting_for(site: Installation, name: str) -> str:
    events = site.api.list(Event, fields={"involvedObject.name": name, "source": "weightline"})
    return "; ".join(f"{event.reason}: {event.message}" for event in events)


def main() -> None:
    if os.geteuid() != 0:
        sys.exit("run this as root, which it needs in order to confine the kubelet in a user namespace")
    print("Starting Weightline and Kubernetes, and installing the chart. A first run downloads tools.")
    with installed_chart({"link": "20MB/s"}, {"default": ["llama:*"]}, 2 * SIZE) as site:
        site.plane.kubectl("rollout", "status", "daemonset/weightline-node", "--namespace=weightline")
        print(site.plane.kubectl("get", "pods", "--namespace=weightline"))
        hashes = site.publish(VERSION, SIZE)
        print(f"Published {VERSION}, 200 MB. A Pod names it in a volume, on a node with a link of 20 MB/s:")
        run_pod(site, "cold", hashes, gated=False)
        print("\nA second Pod, with the scheduling gate, finds the copy there:")
        run_pod(site, "warm", hashes, gated=True)
        print(f"\n{site.cluster.run('copies')}")
        print("A Pod names a version that the chart's values do not allow:")
        site.create("refused", "secret:v1")
        lines = eventually(
            lambda: [each for each in site.describe("refused").splitlines() if "FailedMount" in each]
        )
        print(f"  {lines[0].rpartition('desc = ')[2]}")
    print("\nCleaned up. docs/guides/kubernetes.md shows how to install it on a real cluster.")


if __name__ == "__main__":
    main()
