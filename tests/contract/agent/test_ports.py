"""A server's port is one that the kernel will not give to an outgoing connection meanwhile."""

import subprocess
import sys

import pytest

CHOOSE = "from weightline.agent.launcher.ports import Port; print(*(Port.choose().number for _ in range(50)))"


@pytest.mark.parametrize(
    ("ephemeral", "allowed"),
    [("16384 65535", range(15_000, 16_384)), ("1024 65535", range(15_001, 20_000, 2))],
)
def test_ports_lie_outside_the_ephemeral_range_if_any_do(ephemeral, allowed):
    script = 'echo "$0" > /proc/sys/net/ipv4/ip_local_port_range && exec "$@"'
    command = [
        "unshare",
        "--map-root-user",
        "--net",
        "sh",
        "-c",
        script,
        ephemeral,
        sys.executable,
        "-c",
        CHOOSE,
    ]
    chosen = subprocess.run(command, check=True, capture_output=True, text=True).stdout.split()
    assert len(chosen) == 50
    assert [port for port in map(int, chosen) if port not in allowed] == []
