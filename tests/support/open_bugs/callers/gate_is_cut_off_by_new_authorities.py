"""The rounds `trust` and `sign` of the runbook, with the new ca.pem in the chart's ConfigMap before `sign`. Then a Pod's
copy is damaged. --control restarts the gate controllers after `trust`, which no page asks for."""

import shutil
from pathlib import Path

from kit import (
    CONTROL,
    NODE,
    chart,
    create,
    folder,
    judge,
    logs,
    must,
    pod_json,
    publish,
    say,
    starts,
    within,
)


def main():
    with chart() as site:
        cluster, kubectl = site.cluster, site.plane.kubectl
        publish(site, "chat:1", {"w.dat": b"weights" * 10_000})
        create(site, "chat", "chat:1")
        assert within(60, lambda: any(each.state == "running" for each in starts(site)))

        def take(step):
            cluster.run("authorities", step, "--dir", cluster.setup)
            for node, role in ("c0", "controller"), ("origin", "origin"):
                cluster.stop(node)
                shutil.copytree(cluster.setup / "update" / node, cluster.root / node, dirs_exist_ok=True)
                cluster.start(role, node)
            shutil.rmtree(cluster.setup / "update")
            cluster.await_voters()
            say(step)

        def restart(name, command):
            before = set(site.node.processes(command))
            kubectl(
                "delete",
                "pod",
                "--namespace=weightline",
                f"--selector=app.kubernetes.io/name=weightline-{name}",
            )
            assert within(90, lambda: set(site.node.processes(command)) - before)

        def gates_have_it():
            files = [
                Path(f"/proc/{each.pid}/root/etc/weightline/authority/ca.pem")
                for each in site.node.processes("gate")
            ]
            return files and all(
                file.read_bytes() == (cluster.setup / "ca.pem").read_bytes() for file in files
            )

        take("trust")
        made = (
            "create",
            "configmap",
            "weightline-ca",
            "--namespace=weightline",
            f"--from-file={cluster.setup / 'ca.pem'}",
        )
        kubectl("replace", "--filename=-", stdin=kubectl(*made, "--dry-run=client", "--output=json"))
        # The kubelet then refreshes the mounted file at once.
        kubectl("annotate", "pods", "--all", "--namespace=weightline", "refreshed=1")
        assert within(100, gates_have_it)
        if CONTROL:
            restart("gate", "gate")
        # Instead of waiting an hour for the agent to renew its certificate.
        restart("node", "node-agent")
        trusted = site.node.box.path("/var/lib/weightline/agent/credentials/ca.pem")
        assert within(60, lambda: trusted.read_text().count("BEGIN CERTIFICATE") > 1)
        take("sign")
        cluster.await_ready(NODE)
        with open(folder(site, "chat:1") / "w.dat", "r+b") as file:
            file.write(b"rot")
        assert "chat:1" in must(site, "verify")
        if within(40, lambda: pod_json(site.plane, "chat") is None, 1):
            return False, "the Pod on the damaged copy was evicted"
        told = [line for line in logs(site, "weightline-gate").splitlines() if "cannot" in line][-1:]
        return (
            True,
            f"40 s after `verify` found its copy damaged, the Pod still runs; the gate controller logs {told}"[
                :500
            ],
        )


judge(main)
