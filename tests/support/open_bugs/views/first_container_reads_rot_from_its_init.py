"""A Pod has an init container that mounts nothing and takes 35 s. A block rots meanwhile, well before the kubelet asks for the server's
container. That container must not read the rot. --control leaves out the rot. Needs /dev/fuse and a loop device."""

from rot_kit import READ_ON, reads, rotting_chart  # isort: skip

import os
import time
from contextlib import suppress

from pod_kit import CONTROL, MB, apply, events, judge, pod_json, publish, say, spec, starts, within


def main():
    with rotting_chart(200, 3 * MB) as (site, disk):
        right = publish(site, "chat:1", {"w.bin": os.urandom(6 * MB)})["w.bin"]
        pod = spec("chat", "chat:1", script=READ_ON)
        init = spec("prepare", "chat:1")["containers"][0] | {
            "name": "prepare",
            "volumeMounts": [],
            "command": ["sh", "-c", "sleep 35"],
            "args": [],
        }
        apply(site, "Pod", "chat", pod | {"initContainers": [init]})
        assert within(
            40, lambda: "running" in str(pod_json(site.plane, "chat")["status"].get("initContainerStatuses"))
        ), events(site.plane, "chat")
        time.sleep(10)
        if not CONTROL:
            disk.rot()
        assert not reads(site, "chat_")
        say("the init container still runs")
        within(40, lambda: reads(site, "chat_"))
        say("the server's container has started, or has been refused")
        wrong = 0
        for second in range(15):
            if second == 6:  # A read of the disk takes 2 s.
                with suppress(FileNotFoundError):
                    disk.press(site)
            time.sleep(1)
            wrong = max(wrong, sum(each != right for each in reads(site, "chat_")))
        shown = [(str(each.state), each.reason and each.reason.cause) for each in starts(site, "chat")]
        return wrong, f"The container read wrong bytes {wrong} times in 15 s. Its start is then {shown}."


judge(main)
