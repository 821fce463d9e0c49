"""A stop by id is acknowledged just as its machine is declared dead, and the server is adopted all the same."""

import time
from concurrent.futures import ThreadPoolExecutor

from kit import CONTROL, Lab, judge, until

REPLICAS = 8


def main():
    lab = Lab("--machines", 1, "--controllers", 1)
    lab.save("base:v1", {"w.bin": 100_000})
    ids = [each["id"] for each in lab.deploy("chat", version="base:v1", replicas=REPLICAS, drain_s=0)]
    lab.do("cut", "m0")
    assert until(lambda: lab.read("machines/m0").get("state") == "silent", 30)

    with ThreadPoolExecutor(REPLICAS + 1) as pool:
        # The short pause only makes the calls arrive together.
        if not CONTROL:
            lab.do("pause", "c0")
        death = pool.submit(lab.must, "POST", "fleet/declare-dead", {"machines": ["m0"]})
        death.result() if CONTROL else time.sleep(0.1)
        stops = [pool.submit(lab.must, "DELETE", "starts/" + id) for id in ids]
        if not CONTROL:
            lab.do("resume", "c0")
        print("The stops were answered with", [each.result()["state"] for each in stops])
        death.result()
    lab.do("heal", "m0")
    assert until(lambda: len(lab.items("deployments/chat/endpoints")) == REPLICAS, 60)
    time.sleep(10)
    undone = [each for each in lab.items("deployments/chat/endpoints") if each["launched_as"] in ids]
    return (
        undone,
        f"Of {REPLICAS} servers whose stop by id was acknowledged, {len(undone)} were adopted and are among the endpoints.",
    )


judge(main)
