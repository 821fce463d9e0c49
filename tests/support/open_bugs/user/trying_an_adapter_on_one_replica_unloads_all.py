"""The manual's way to try a new adapter, `--replicas 1`, leaves the name on no replica if it is refused."""

import time

from kit import CONTROL, Lab, ask, run


def main():
    with Lab("--machines", 2, "--controllers", 1) as lab:
        for version in ("m:v1", "l:v1", "l:bad"):
            lab.publish(version)
        lab.ok(
            "scale", "chat", "--version", "m:v1", "-n", 4, "--runtime", "web", "--drain-seconds", 1, "--wait"
        )
        lab.ok("attach", "chat", "sql=l:v1", "--wait")
        tried = lab.w("attach", "chat", "sql=l:bad", *(() if CONTROL else ("--replicas", 1)), "--wait")
        assert tried.returncode == 1, tried
        time.sleep(15)
        listed = lab.client().endpoints("chat", attached="sql")
        served = [ask(each.endpoint)[1]["adapters"].get("sql") for each in listed]
        return (
            "l:v1" not in served,
            f"4 replicas served sql=l:v1; 15 s after the new version was refused, those that serve the name have {served}",
        )


run(main)
