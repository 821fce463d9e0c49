"""A team with a quota of 0 runs a Pod on four whole GPUs, which the device plugin offers as MIG devices of the largest
size. --control asks for them as nvidia.com/gpu."""

import json

from pod_kit import CONTROL, NODE, apply, chart, events, judge, must, publish, spec, starts, within

MIG = "nvidia.com/mig-7g.80gb"


def main():
    with chart(gpus=4) as site:
        site.plane.kubectl(
            "patch",
            "node",
            NODE,
            "--subresource=status",
            "--patch",
            json.dumps({"status": {"capacity": {MIG: "4"}}}),
        )
        assert within(
            40,
            lambda: "mig" in site.plane.kubectl("get", "node", NODE, "-o", "jsonpath={.status.allocatable}"),
        )
        must(site, "team", "search", "--gpus", 0)
        publish(site, "search/chat:1", {"w.bin": b"weights"})
        pod = spec("chat", "search/chat:1")
        pod["containers"][0]["resources"] = {"limits": {"nvidia.com/gpu" if CONTROL else MIG: "4"}}
        apply(site, "Pod", "chat", pod)

        def runs():
            return any(each.state == "running" for each in starts(site))

        assert within(60, lambda: runs() or "quota" in str(events(site.plane, "chat"))), events(
            site.plane, "chat"
        )
        (team,) = site.client.teams()
        return (
            runs(),
            f"the Pod {'runs' if runs() else 'waits'}, and the team is said to use {team.used_gpus} GPUs of {team.gpus}",
        )


judge(main)
