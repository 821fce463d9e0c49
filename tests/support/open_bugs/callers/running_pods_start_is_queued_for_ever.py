"""A gated Pod lists a volume that none of its containers mounts, as when a chart's option turns the mount off.
--control mounts it."""

import time

from kit import CONTROL, apply, chart, judge, pod_json, publish, spec, starts, within


def main():
    with chart(gpus=2) as site:
        publish(site, "chat:1", {"w.dat": b"weights"})
        pod = spec("chat", "chat:1", gated=True, gpus=1, script="true")
        if not CONTROL:
            pod["containers"][0]["volumeMounts"] = []
        apply(site, "Pod", "chat", pod)
        assert within(90, lambda: pod_json(site.plane, "chat")["status"]["phase"] == "Running")
        time.sleep(30)
        found = [(str(each.state), each.reason) for each in starts(site)]
        return (
            "queued",
            None,
        ) in found, f"30 s after the Pod began to run, its live starts and their reasons are {found}"


judge(main)
