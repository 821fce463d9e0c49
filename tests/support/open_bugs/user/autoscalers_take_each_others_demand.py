"""Each example autoscaler's poll clears the example router's demand for every deployment."""

import sys
import time

from kit import CONTROL, Lab, ask, run


def main():
    with Lab("--machines", 2, "--controllers", 1) as lab:
        lab.publish("m:v1")
        client, names = lab.client(), ["a"] if CONTROL else ["a", "b", "c", "d"]
        router = lab.router()
        for name in names:
            client.scale(name, "m:v1", 0, runtime="web")
            lab.spawn(sys.executable, "examples/autoscaler.py", name, "--router", router, "--least", 0)
        time.sleep(10)
        for name in names:
            assert ask(f"{router}/{name}/")[0] == 503
        time.sleep(10)
        counts = {name: client.get_deployment(name).replicas for name in names}
        return set(counts.values()) != {
            1
        }, f"10 s after one request for each deployment, the autoscalers have set {counts}"


run(main)
