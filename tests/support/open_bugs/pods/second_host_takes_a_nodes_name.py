"""A second host runs the chart's agent under the name of a Node that serves a Pod, and is kept waiting. Then the first host's own Weightline
Pod is away for 15 s, as while a `helm upgrade` pulls its image. The first host must keep its name, and its Pod a live start.
--control has no second host."""

import os
import subprocess
import time

from kit import CONTROL, NODE, W, chart, create, judge, logs, say, starts, within, without_node_pod


def main():
    with chart() as site:
        site.publish("chat:1")
        create(site, "chat", "chat:1")
        site.checked("chat")
        kubectl, home = site.plane.kubectl, site.cluster.root / "second"
        home.mkdir()
        token = kubectl(
            "create",
            "token",
            "weightline-node",
            "-n",
            "weightline",
            "--bound-object-kind=Node",
            f"--bound-object-name={NODE}",
        )
        environment = os.environ | {
            "KUBECONFIG": str(site.plane.write_kubeconfig(home / "kubeconfig", token.strip())),
            "NO_PROXY": "*",
            "no_proxy": "*",
        }
        command = [
            W,
            "node-agent",
            f"--node={NODE}",
            "--host=192.0.2.77",
            "--port=7510",
            f"--dir={home}/agent",
            f"--store={home}/store",
        ]
        command += [
            f"--socket={home}/agent.sock",
            f"--ca-file={site.cluster.setup}/ca.pem",
            f"--join={site.cluster.host('c0')}",
            "--disk=100MB",
        ]
        # The loop stands for that host's kubelet, which starts the container again.
        words = (
            ["sleep", "1000"]
            if CONTROL
            else ["sh", "-c", 'while true; do "$@"; sleep 1; done', "sh", *command]
        )
        with open(home / "log", "w") as log:
            second = subprocess.Popen(words, env=environment, stdout=log, stderr=log, start_new_session=True)
        try:
            assert CONTROL or within(
                30, lambda: "waiting for the gate controller" in (home / "log").read_text()
            )
            time.sleep(10)
            assert [str(each.state) for each in starts(site, "chat")] == ["running"]
            with without_node_pod(site):
                time.sleep(15)
            time.sleep(40)
            for shell in site.node.processes("chat"):
                shell.kill()
            restarted = within(30, lambda: logs(site, "chat_").count("checked") == 2)
            shown = [str(each.state) for each in starts(site, "chat", live=False)]
            say(kubectl("get", "csr"), logs(site, "weightline-node")[-700:])
            return (
                shown != ["running"] or not restarted,
                f"The Pod's starts are {shown}. Its container could restart: {bool(restarted)}.",
            )
        finally:
            os.killpg(second.pid, 9)


judge(main)
