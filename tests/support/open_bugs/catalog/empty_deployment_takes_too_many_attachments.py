"""A team attaches 3,000 names to every replica of a deployment that has none as yet.

A server takes 1,000, so the rest must be refused. With --control the deployment has its replica first.
"""

import time

from catalog_kit import CONTROL, IDLE, Lab, judge, until


def main():
    lab = Lab("--machines", 1, "--controllers", 1, runtimes=IDLE)
    for version in ("m:1", "lora:1"):
        lab.save(version, {"w": 1000})
    lab.must("PUT", "teams/a", {"gpus": 1})
    token = lab.must("POST", "tokens", {"name": "t", "role": "start", "team": "a"})["token"]

    def scale(replicas):
        lab.must("PUT", "deployments/a%2Fd", {"version": "m:1", "replicas": replicas, "runtime": "idle"})
        assert until(lambda: lab.read("deployments/a%2Fd").get("settled"), 60)

    scale(int(CONTROL))
    statuses = lab.many(
        (("PUT", f"deployments/a%2Fd/attachments/n{n}", {"version": "lora:1"}) for n in range(3000)),
        50,
        token,
    )
    scale(1)
    time.sleep(5)
    views = lab.must("GET", "deployments/a%2Fd/attachments")["items"]
    roomless = sum((view["reason"] or {}).get("cause") == "no_replica" for view in views)
    return (
        statuses[200] > 1000,
        f"{statuses[200]:,} attachments for every replica were accepted, and {roomless:,} of them have no room on the replica",
    )


judge(main)
