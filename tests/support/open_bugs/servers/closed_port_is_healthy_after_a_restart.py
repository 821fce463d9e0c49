"""A server with `ready.stdout` loses its listener while its agent restarts. In the control the agent is back first."""

import time

from kit import CONTROL, SERVE, Servers, ask, judge, must, told, until

RUNTIMES = f"""
[runtimes.live]
command = [{SERVE}, "{{model_dir}}"]
ready = {{ stdout = "now serving" }}
"""


def main():
    lab = Servers(RUNTIMES)
    lab.save("model:v1")
    endpoint = lab.deploy("model:v1")[0]["endpoint"]
    start, start_agent = ask(endpoint)["start"], lab.starter()
    time.sleep(5)
    must(lab.fault("crash", "m0"))
    if not CONTROL:
        ask(endpoint, "/close")
    start_agent()
    assert until(lambda: lab.log().count("connected to the controller") > 1, 30)
    if CONTROL:
        time.sleep(3)
        ask(endpoint, "/close")
    time.sleep(45)
    assert ask(endpoint) is None
    is_listed = any(each["endpoint"] == endpoint for each in lab.endpoints())
    return (
        is_listed,
        f"45 s after its port closed, the replica is {told(lab.show(start))}, and {'is' if is_listed else 'is not'} among the endpoints.",
    )


judge(main)
