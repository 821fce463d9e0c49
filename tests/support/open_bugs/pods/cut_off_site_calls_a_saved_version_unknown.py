"""A version is saved in another site. This site is cut off, and a gated Pod names the version. Its reason must not say that the version
is unknown. --control leaves out the cut."""

import time

from kit import CONTROL, condition, judge, say, within
from sites_kit import kubernetes_site


def main():
    from tests.support.kubernetes.control_plane import pod

    with kubernetes_site() as (lab, plane):
        lab.publish("s1", "chat:1")
        assert "chat:1" in lab.must("s0", "versions")
        if not CONTROL:
            lab.must(None, "fault", "cut", "site:s0")
            say("`weightline start` says:", lab.wl("s0", "start", "chat:1").stderr)
        plane.client().create(pod("chat", "chat:1", gpus=1))
        assert within(20, lambda: condition(plane, "chat"))
        said = set()
        for _ in range(20):
            said.add("{reason}: {message}".format(**condition(plane, "chat")))
            time.sleep(1)
        return any(
            "UnknownVersion" in each for each in said
        ), f"In 20 s the Pod's condition said: {sorted(said)}"


judge(main)
