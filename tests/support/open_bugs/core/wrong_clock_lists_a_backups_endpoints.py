"""Just after a restore, the one controller with a wrong clock gives routers a list that lacks a serving replica."""

import time

import kit


def script():
    lab = kit.Lab("--machines", 2, "--controllers", 3)
    lab.publish("m:1")
    lab.skew("c2", 0 if kit.CONTROL else 60)
    lab.deploy("chat", version="m:1", replicas=0, runtime="one")
    lab.cli("catalog", "backup", lab.root + "/backup")
    lab.deploy("chat", replicas=2)
    replicas, wrong = lab.get("endpoints"), {}
    lab.fault("cut", "m0", "m1")  # This only widens the moment before the machines report.
    lab.restore(lab.root + "/backup")
    for _ in range(6):
        for at in range(3):
            status, page = lab.call("GET", "deployments/chat/endpoints", at=at)
            if status == 200 and (count := len(page["items"] + page["unconfirmed"])) < 2:
                wrong[f"c{at}"] = count
        time.sleep(0.5)
    assert all(kit.ask(each["endpoint"]) for each in replicas)
    return bool(
        wrong
    ), f"2 replicas served throughout; the sizes of shorter lists that came with 200: {wrong}"


kit.main(script)
