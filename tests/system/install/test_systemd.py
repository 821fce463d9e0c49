"""What the systemd units rely on."""

import os
import re
import socket

from tests.support.clusters.local import PATIENCE_S
from tests.support.clusters.real import real_cluster
from tests.support.paths import REPOSITORY

DEPLOY = REPOSITORY / "deploy"


def test_the_agents_unit_waits_for_its_store_and_gives_up_when_refused():
    [store] = re.findall(r"--store (/\S+)", (DEPLOY / "agent.env").read_text())
    lines = (DEPLOY / "systemd/weightline-agent.service").read_text().splitlines()
    assert {f"RequiresMountsFor={store}", f"RestartPreventExitStatus={os.EX_NOPERM}"} <= set(lines)


def test_each_kind_of_node_tells_systemd_when_it_is_ready(monkeypatch):
    name = f"weightline-test-{os.urandom(8).hex()}"
    monkeypatch.setenv("NOTIFY_SOCKET", f"@{name}")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(f"\0{name}")
        systemd.settimeout(PATIENCE_S)
        with real_cluster(controllers=1) as real:
            real.join("machine")
            assert [systemd.recv(100) for _ in real.processes] == [b"READY=1"] * 3
