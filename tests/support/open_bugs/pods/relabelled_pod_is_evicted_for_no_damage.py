"""A Pod with `part: worker-index` waits for its team's quota, and its rank's label is corrected meanwhile. The driver restarts, so
the kubelet asks again, as it also does every two minutes. The node has both parts, and both are sound. So the Pod must not be told
of damage, nor be evicted. --control gives the Pod its final rank from the beginning."""

from kit import (
    CONTROL,
    RANK,
    chart,
    create,
    events,
    judge,
    logs,
    must,
    pod_json,
    publish_parts,
    say,
    starts,
    within,
)


def main():
    with chart(gpus=8) as site:
        must(site, "team", "lab", "--gpus", 0)
        publish_parts(site, "lab/big:1")
        create(site, "earlier", "lab/big:1", attributes={"part": "1"})
        site.checked("earlier")
        site.delete("earlier")
        assert within(20, lambda: not site.pins("lab/big:1"))

        create(
            site,
            "worker",
            "lab/big:1",
            attributes={"part": "worker-index"},
            labels={RANK: "1" if CONTROL else "0"},
            gpus=1,
        )
        assert within(30, lambda: any("quota" in each for each in events(site.plane, "worker")))
        site.plane.kubectl("label", "pod", "worker", f"{RANK}=1", "--overwrite")
        (driver,) = site.node.processes("csi")
        driver.kill()
        assert within(30, lambda: any("FailedMount" in each for each in events(site.plane, "worker")))
        assert within(30, lambda: logs(site, "weightline-node").count("registered with the kubelet") > 1)
        must(site, "team", "lab", "--gpus", 8)

        mounted = set()

        def is_settled():
            table = site.node.box.run("cat", "/proc/self/mountinfo")
            mounted.update(rank for rank in range(2) if f"big@1~{rank} " in table)
            return "checked" in logs(site, "worker_") or not pod_json(site.plane, "worker")

        within(60, is_settled, 0.05)
        say(told := events(site.plane, "worker"))
        pinned = sorted({each.part for each in starts(site, "worker", live=False)})
        damaged, gone = any("found damaged" in each for each in told), not pod_json(site.plane, "worker")
        saw = f"The Pod mounted part {sorted(mounted)} under a start for part {pinned}. It was told of damage: {damaged}. It was deleted: {gone}."
        return damaged or gone or not mounted <= set(pinned), saw


judge(main)
