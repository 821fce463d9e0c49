"""Requests with `anywhere` must not be refused for lack of capacity while other sites have room for them all."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from kit import CONTROL, Lab, brief, run, until

REQUESTS = 8


def main():
    with Lab(3, 1, 1, "--gpus", 4, "--round-trip", "80ms") as lab:
        lab.publish("s0", "m:v1")
        for site in ("s0", "s1", "s2"):
            client = lab[site]
            client.wait(client.start("m:v1"), 30)
            client.stop(version="m:v1")
        client, together = lab["s0"], threading.Barrier(1 if CONTROL else REQUESTS)

        def start(_):
            together.wait()
            return client.start("m:v1", anywhere=True)[0]

        def free():
            return {machine.name: machine.free_gpus for machine in client.at("all").machines()}

        for _ in range(5):
            assert until(lambda: sum(free().values()) == 12, 30), free()
            time.sleep(1)
            with ThreadPoolExecutor(together.parties) as pool:
                starts = client.wait(list(pool.map(start, range(REQUESTS))), 30)
            if refused := [start for start in starts if start.state.value != "running"]:
                return (
                    True,
                    f"{len(refused)} of {REQUESTS} did not run, with these GPUs free: {free()}. One is {brief(refused[0])}.",
                )
            client.stop(version="m:v1")
        return False, f"All {REQUESTS} requests ran, in each of 5 rounds."


run(main)
