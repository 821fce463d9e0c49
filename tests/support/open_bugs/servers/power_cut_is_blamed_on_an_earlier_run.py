"""A replica that was launched again in an outage later loses its machine's power. The control has no second launch."""

import time

from kit import CONTROL, Servers, ask, judge, must, told, until


def main():
    lab = Servers()
    lab.save("model:v1")
    endpoint = lab.deploy("model:v1")[0]["endpoint"]
    start = ask(endpoint)["start"]
    time.sleep(2)
    must(lab.fault("kill", "c0"))
    time.sleep(3)
    if not CONTROL:
        ask(endpoint, "/exit/3")
    assert until(lambda: ask(endpoint), 20)
    must(lab.fault("restart", "c0"))
    assert until(lambda: lab.get("endpoints?deployment=chat").get("items"), 40)
    time.sleep(5)
    assert ask(endpoint)["start"] == start and told(lab.show(start)) == "running"
    must(lab.fault("power", "m0"))
    assert until(lambda: lab.show(start)["state"] in ("failed", "stopped"), 40)
    ended = lab.show(start)
    return (ended["reason"] or {}).get(
        "code"
    ) == "server_exited", f"After a power cut, the replica that was healthy is {told(ended)}"


judge(main)
