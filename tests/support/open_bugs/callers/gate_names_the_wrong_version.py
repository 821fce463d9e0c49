"""A gated Pod mounts a model that its node has, and a draft model that is fetched. --control lists the draft first."""

import os

from kit import CONTROL, MB, chart, condition, create, judge, publish, starts, within


def main():
    with chart(node={"link": "2MB/s"}) as site:
        publish(site, "chat:1", {"w.dat": b"weights"})
        publish(site, "draft:1", {"w.dat": os.urandom(80 * MB)})
        create(site, "first", "chat:1")
        assert within(60, lambda: any(each.state == "running" for each in starts(site)))
        create(site, "second", *sorted(["chat:1", "draft:1"], reverse=CONTROL), gated=True)

        def message():
            found = condition(site.plane, "second") or {}
            return found.get("reason") == "Fetching" and found["message"]

        assert (text := within(30, message))
        return "draft:1" not in text, f"the node has chat:1 and fetches draft:1, and the Pod says: {text}"


judge(main)
