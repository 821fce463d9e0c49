"""A Kubernetes node is drained with a deadline, as after a spot notice. A Pod is created after `drain --wait` has
returned and the deadline has passed. --control also cordons the Node in Kubernetes."""

import time

from pod_kit import CONTROL, NODE, chart, create, judge, must, publish, starts, within


def main():
    with chart() as site:
        publish(site, "chat:1", {"w.bin": b"weights"})
        must(site, "drain", NODE, "--within", "5s", "--wait")
        if CONTROL:
            site.plane.kubectl("cordon", NODE)
        time.sleep(6)
        create(site, "chat", "chat:1")
        within(25, lambda: any(each.state == "running" for each in starts(site)))
        found = [f"{each.state} on {each.machine}" for each in starts(site)]
        return (
            bool(found),
            f"{NODE} is {site.client.get_machine(NODE).state} past its deadline; the new Pod's starts are {found}",
        )


judge(main)
