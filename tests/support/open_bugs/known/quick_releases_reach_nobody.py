"""Reloads that come faster than the drain period reach no replica. The control leaves time for each."""

import json
import sys
import time

from kit import CONTROL, READER, Lab, judge, must, publish


def main():
    command = json.dumps([sys.executable, "-c", READER, "{model_dir}", "{host}", "{port}"])
    lab = Lab(
        "--machines",
        2,
        "--controllers",
        1,
        runtimes=f'[runtimes.web]\ncommand = {command}\non_load = {{ command = ["true"] }}\n',
    )
    tags = range(1, 4 if CONTROL else 9)
    for tag in (0, *tags):
        publish(lab, f"m:{tag}", {"weights": 10_000})
    must(
        lab.cli(
            "scale",
            "chat",
            "--version",
            "m:0",
            "--replicas",
            4,
            "--runtime",
            "web",
            "--max-unavailable",
            2,
            "--wait",
        )
    )
    served, counts = set(), []
    for tag in tags:
        assert lab.api("PATCH", "deployments/chat", {"version": f"m:{tag}", "reload": True})[0] == 200
        end = time.time() + (14 if CONTROL else 4)
        while time.time() < end:
            replicas = lab.get("deployments/chat/endpoints")["items"]
            served |= {replica["version"] for replica in replicas}
            counts.append(len(replicas))
            time.sleep(0.1)
    short = sum(count < 4 for count in counts) / len(counts)
    return (
        served == {"m:0"},
        f"During {len(tags)} releases the endpoints served {sorted(served)}, and were short of the count {short:.0%} of the time.",
    )


judge(main)
