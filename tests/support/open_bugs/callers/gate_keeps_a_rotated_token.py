"""The gate token is rotated as the runbook says: add the new one, hand it out, remove the old. Then a Pod's copy is
damaged. --control leaves the old token in tokens.toml."""

import os
import tomllib
from pathlib import Path

import tomli_w
from kit import CONTROL, chart, create, folder, judge, logs, must, pod_json, publish, starts, within


def main():
    with chart() as site:
        kubectl, file = site.plane.kubectl, site.cluster.root / "c0/tokens.toml"
        publish(site, "chat:1", {"w.dat": b"weights" * 10_000})
        create(site, "chat", "chat:1")
        assert within(60, lambda: any(each.state == "running" for each in starts(site)))
        old, new = (site.cluster.setup / "gate.token").read_text().strip(), os.urandom(24).hex()

        def accept(*tokens):
            file.write_text(tomli_w.dumps(tomllib.loads(file.read_text()) | {"gate": list(tokens)}))

        def gates_have_it():
            files = [
                Path(f"/proc/{each.pid}/root/etc/weightline/token/gate.token")
                for each in site.node.processes("gate")
            ]
            return files and all(each.read_text() == new for each in files)

        accept(old, new)
        made = (
            "create",
            "secret",
            "generic",
            "weightline-gate",
            "--namespace=weightline",
            f"--from-literal=gate.token={new}",
        )
        kubectl("replace", "--filename=-", stdin=kubectl(*made, "--dry-run=client", "--output=json"))
        # The kubelet then refreshes the mounted file at once.
        kubectl("annotate", "pods", "--all", "--namespace=weightline", "refreshed=1")
        assert within(100, gates_have_it)
        if not CONTROL:
            accept(new)
        within(10, lambda: "token" in logs(site, "weightline-gate"))
        with open(folder(site, "chat:1") / "w.dat", "r+b") as weights:
            weights.write(b"rot")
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
