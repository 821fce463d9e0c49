"""A roll to servers that cannot take the deployment's adapter stops those that serve it with no wait."""

import time

from kit import CONTROL, Lab, finish, run, said, until


def main():
    with Lab("--machines", 2, "--controllers", 1) as lab:
        lab.publish("m:v1")
        lab.publish("l:v1")
        lab.ok(
            "scale", "chat", "--version", "m:v1", "-n", 1, "--runtime", "web", "--drain-seconds", 1, "--wait"
        )
        lab.ok("attach", "chat", "sql=l:v1", "--wait")
        client, began = lab.client(), time.monotonic()
        rolling = lab.begin("scale", "chat", "--runtime", "web2" if CONTROL else "plain", "--wait")
        is_gone = until(lambda: not client.endpoints("chat", attached="sql"), 30)
        taken = time.monotonic() - began
        return (
            is_gone,
            f"after {taken:.0f} s the adapter is {'on no replica' if is_gone else 'still served'}, and the roll gave {said(finish(rolling, 20))}",
        )


run(main)
