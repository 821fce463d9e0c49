"""The shipped script gives a group's member an address of its own, in a network namespace of the test's."""

import shutil
import subprocess
import sys

import pytest

from tests.support.agent.confined import needs_root
from tests.support.paths import REPOSITORY

NETWORK = """
ip link set lo up
ip link add near type veth peer name far
ip address add 10.9.0.1/24 dev near
ip link set near up
ip link set far up
exec "$@"
"""
MEMBER = """
import os, weightline_vllm as script
script.plain = lambda words: print(*words, os.environ["VLLM_HOST_IP"], os.environ["GLOO_SOCKET_IFNAME"])
script.member([])
"""


@needs_root
@pytest.mark.skipif(not shutil.which("ip"), reason="it needs iproute2")
@pytest.mark.parametrize(
    "host", ["10.9.0.1", "127.0.1.1", "192.0.2.1"], ids=["own", "loopback", "translated"]
)
def test_a_member_names_an_interface_that_its_peer_can_reach(monkeypatch, host):
    for name, value in {"HOSTS": f"10.9.0.2,{host}", "RANK": "1", "SCRATCH_DIR": "/"}.items():
        monkeypatch.setenv(f"WEIGHTLINE_{name}", value)
    command = ["unshare", "--net", "sh", "-ec", NETWORK, "sh", sys.executable, "-Bc", MEMBER]
    said = subprocess.check_output(command, cwd=REPOSITORY / "deploy", text=True)
    assert said == "--headless 10.9.0.1 near\n"
