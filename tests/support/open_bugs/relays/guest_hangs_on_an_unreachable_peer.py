"""While the origin and the gateways are well, a holder that cannot be reached must hold up no fetch for 15 s."""

import sys

from kit import CONTROL, Lab, brief, fleet, follow, run


def main():
    with Lab(fleet=fleet((1, 1), (2, 0))) as lab:
        if "--trusted" not in sys.argv:
            lab.make_guest("s1")
        lab.publish("s0", "m:v1", 5_000_000, allow_guest=[] if "--trusted" in sys.argv else ["s1"])
        if not CONTROL:
            lab.close_port("s1", "m1", "listen_peer")
        client = lab["s1"]
        (first,) = client.wait(client.start("m:v1", gpus=2, machine="m1"), 60)
        assert first.state.value == "running", brief(first)
        start, took, _ = follow(client, client.start("m:v1", gpus=2)[0], 60)
        return (
            start.state.value != "running" or took > 30,
            f"After {took:.0f} s the second start is {brief(start)}.",
        )


run(main)
