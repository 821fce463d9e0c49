"""A gated Pod with `part: worker-index` lacks the rank's label, and says so. The user adds the label. The Pod must then start, or at
least stop saying that it lacks the label. --control gives it the label from the beginning."""

from kit import CONTROL, RANK, chart, condition, create, judge, logs, publish_parts, within


def main():
    with chart() as site:
        publish_parts(site, "big:1")
        create(
            site,
            "worker",
            "big:1",
            gated=True,
            attributes={"part": "worker-index"},
            labels={RANK: "1"} if CONTROL else {},
        )
        assert within(20, lambda: condition(site.plane, "worker"))
        site.plane.kubectl("label", "pod", "worker", f"{RANK}=1", "--overwrite")
        if within(45, lambda: "checked" in logs(site, "worker_")):
            return False, "The Pod runs."
        message = condition(site.plane, "worker")["message"]
        return "lacks" in message, f"45 s after it got the label, the Pod is gated and says: {message}"


judge(main)
