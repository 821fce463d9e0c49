"""A stop of a `lost` replica is refused. Its server is stopped all the same when the cut heals."""

import time

from kit import CONTROL, Lab, judge, say, until


def main():
    lab = Lab("--machines", 1, "--controllers", 1)
    lab.save("chat:v1")
    lab.scale("chat", "--version", "chat:v1", "--replicas", 4, "--drain-seconds", 0)
    pids = {id: each["endpoint"] for id, each in lab.live().items()}
    time.sleep(5)
    lab.do("cut", "m0")
    assert until(lambda: lab.read("machines/m0").get("state") == "silent", 30)
    lab.must("declare-dead", "m0")
    ids, refused = [*pids], {}
    if not CONTROL:
        lab.call("DELETE", "deployments/none", key="used")
        refused[ids[0]] = lab.call("DELETE", "starts/" + ids[0], key="used")
        refused[ids[1]] = lab.call(
            "DELETE",
            "starts/" + ids[1],
            key=f"valid:{int(time.time() - 60)}000-{int(time.time() - 50)}000:late",
        )
        refused[ids[2]] = lab.call("POST", "stops", {"ids": [ids[2]], "version": "typo:v1"})
        say(refused)
    lab.do("heal", "m0")
    assert until(lambda: len(lab.items("deployments/chat/endpoints")) == 4, 60)
    time.sleep(5)
    adopted = {each.get("launched_as") for each in lab.items("deployments/chat/endpoints")}
    assert ids[3] in adopted
    wrong = [
        f"{status} {reply['reason']['code']}"
        for id, (status, reply) in refused.items()
        if id not in adopted and status != 200
    ]
    return (
        wrong,
        f"{len(adopted & {*ids})} of 4 servers were adopted. Servers were stopped by calls that got: {wrong}.",
    )


judge(main)
