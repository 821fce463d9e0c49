"""The controller is paused for 12 s while `drain --wait` and `scale --wait` both wait. --control does not pause it."""

import time

from kit import CONTROL, Lab, finish, run, said, until


def main():
    with Lab("--machines", 2, "--controllers", 1) as lab, lab.client() as client:
        lab.publish("m:1")
        lab.ok("scale", "d", "--version", "m:1", "-n", 1, "--runtime", "web", "--drain-seconds", 20, "--wait")
        machine = client.endpoints("d")[0].machine
        drain = lab.begin("drain", machine, "--wait")
        assert until(lambda: list(client.starts(state="stopping")), 30)
        scale = lab.begin("scale", "d", "-n", 1, "--wait")
        time.sleep(4)
        if not CONTROL:
            lab.fault("pause", "c0")
            time.sleep(12)
            lab.fault("resume", "c0")
        drained, scaled = finish(drain, 90), finish(scale, 90)
        assert scaled.returncode == 0, said(scaled)
        assert until(lambda: not client.get_machine(machine).starts, 30)
        return (
            drained.returncode != 0,
            f"the drain finished and `scale --wait` succeeded; `drain --wait` gave {said(drained)}",
        )


run(main)
