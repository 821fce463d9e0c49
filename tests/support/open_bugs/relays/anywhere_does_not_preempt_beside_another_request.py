"""A request with `anywhere` and a high priority must preempt, also while an earlier request is on its way."""

import time
from concurrent.futures import ThreadPoolExecutor

from kit import CONTROL, Lab, brief, run

REQUESTS = 4


def main():
    with Lab(2, 1, 1, "--gpus", 8, "--round-trip", "80ms") as lab:
        lab.publish("s0", "batch:v1")
        lab.publish("s0", "chat:v1")
        client = lab["s0"]
        filling = client.wait(client.start("chat:v1", 8), 30) + lab["s1"].wait(
            lab["s1"].start("batch:v1", 8, preemptible=True), 30
        )
        assert all(start.state.value == "running" for start in filling)
        lab["s1"].get_version("chat:v1")

        def start(number):
            time.sleep(0.02 * number)
            return client.start("chat:v1", anywhere=True, priority=10)[0]

        with ThreadPoolExecutor(1 if CONTROL else REQUESTS) as pool:
            starts = client.wait(list(pool.map(start, range(REQUESTS))), 60)
        left = len(list(lab["s1"].starts(version="batch:v1", state="running")))
        refused = [start for start in starts if start.state.value != "running"]
        line = f"{len(refused)} of {REQUESTS} requests of priority 10 did not run, and {left} preemptible servers still do."
        return bool(refused), line + (f" One is {brief(refused[0])}." if refused else "")


run(main)
