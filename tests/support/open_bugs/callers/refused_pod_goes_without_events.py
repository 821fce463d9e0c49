"""An ungated Pod waits on its node for a version that is not saved yet. --control has it wait for a quota instead."""

import json
import time

from kit import CONTROL, chart, create, events, judge, must, publish, within


def main():
    with chart(gpus=2) as site:
        if CONTROL:
            must(site, "team", "search", "--gpus", 0)
            publish(site, "search/chat:1", {"w.dat": b"weights"})
        create(site, "chat", "search/chat:1", gpus=1)
        assert within(
            60, lambda: any(word in str(events(site.plane, "chat")) for word in ("quota", "search/chat:1"))
        )

        def told():
            text = site.plane.kubectl(
                "get", "events", "--field-selector=involvedObject.name=chat", "-o", "json"
            )
            return sorted(each["metadata"]["resourceVersion"] for each in json.loads(text)["items"])

        end = time.monotonic() + 70
        while time.monotonic() < end:
            before = told()
            if not within(25, lambda: told() != before, 1):
                return (
                    True,
                    f"the waiting Pod got no event for 25 s; its last is {events(site.plane, 'chat')[-1][-160:]}",
                )
        return False, "the waiting Pod kept getting events"


judge(main)
