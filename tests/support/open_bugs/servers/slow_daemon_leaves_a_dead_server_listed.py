"""A daemon's server exits, and the daemon takes 40 s to answer the `stop` command. In the control it answers at once."""

import time

from kit import CONTROL, SERVE, Servers, ask, judge, told, until

RUNTIMES = f"""
[runtimes.live]
command = [{SERVE}, "{{model_dir}}"]
ready = {{ http = "/" }}
daemon.stop = ["sleep", "{0 if CONTROL else 40}"]
"""


def main():
    lab = Servers(RUNTIMES)
    lab.save("model:v1")
    (replica,) = lab.deploy("model:v1")
    ask(replica["endpoint"], "/exit/3")
    time.sleep(30)
    assert ask(replica["endpoint"]) is None
    is_listed, now = any(each["id"] == replica["id"] for each in lab.endpoints()), lab.show(replica["id"])
    until(lambda: lab.show(replica["id"])["state"] == "failed", 20)
    return (
        is_listed,
        f"30 s after its server exited, the replica {'is' if is_listed else 'is not'} among the endpoints, and is {told(now)}",
    )


judge(main)
