"""The last of three controllers is down, and `controller.replicas` is lowered to 2. Either the chart refuses that, or the next update of
the controllers must leave the catalog open. --control lowers the count while all three are well."""

from kit import CONTROL, judge, say, within


def main():
    from tests.support.kubernetes.installed_chart import CHART, DISK, empty_cluster
    from tests.support.kubernetes import controller_pods as steps
    from weightline.etcd.supervisor.binary import install_once

    coredns = install_once("coredns 1.*", "coredns")
    with empty_cluster(3, managers=("statefulset", "endpointslice", "persistentvolume-binder")) as site:
        site.node.box.run("mount", "-t", "tmpfs", "none", "/dev/shm")
        (site.plane.folder / "Corefile").write_text(steps.COREFILE)
        site.plane.run(coredns)
        for index, name in enumerate(site.cluster.controllers):
            (site.cluster.root / name).rename(site.cluster.setup / name)
            steps.add_volume(site, f"{DISK}/volume-{index}")
        steps.upload_setup(site)
        site.install(
            controller={"replicas": 3, "spreadOver": "", "storage": "1Gi", "resources": None},
            allowedVersions={"default": ["*"]},
        )
        assert within(60, lambda: steps.ready(site) == 3)

        if not CONTROL:
            (victim,) = (
                each for each in site.node.processes("pod-controller") if each.environ()["POD"].endswith("-2")
            )
            for process in (victim, *victim.children(recursive=True)):
                process.suspend()
        count = "get", steps.STATEFUL_SET, "--output=jsonpath={.status.readyReplicas}"
        assert within(60, lambda: steps.kubectl(site, *count) == ("3" if CONTROL else "2"))
        try:
            site.helm("upgrade", "weightline", CHART, "--reuse-values", "--set=controller.replicas=2")
        except AssertionError as refusal:
            return False, f"The chart refused: {' '.join(str(refusal).split())[-140:]}"
        assert within(90, lambda: len(site.node.processes("pod-controller")) == 2)
        say("the chart took the lower count")
        before = set(site.node.processes("pod-controller"))
        steps.kubectl(site, "rollout", "restart", steps.STATEFUL_SET)
        if not within(40, lambda: not before <= set(site.node.processes("pod-controller"))):
            return False, "The update took no controller."
        within(20, lambda: steps.ready(site) < 2)
        is_open = within(
            90, lambda: steps.ready(site) == 2 and before.isdisjoint(site.node.processes("pod-controller")), 1
        )
        status = " ".join(steps.inside(site, 0, "catalog", "status", check=False).split())
        return (
            not is_open,
            f"The catalog is open within 90 s of the next update: {bool(is_open)}. {status[:300]}",
        )


judge(main)
