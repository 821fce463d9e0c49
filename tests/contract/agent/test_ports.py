"""A server's port is one that the kernel will not give to an outgoing connection meanwhile."""

import subprocess
import sys
from contextlib import ExitStack

import pytest

from weightline.agent.launcher import ports
from weightline.agent.launcher.head_ports import HeadPorts
from weightline.records.starts import Member, Start, StartSpec, State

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


def test_a_group_does_not_meet_where_an_earlier_one_did(monkeypatch):
    monkeypatch.setattr(ports.random, "randrange", lambda _: 0)
    head_ports, numbers = HeadPorts("127.0.0.1"), []
    for name in "abc":
        head = Start(f"{name}-r0", StartSpec("m:1"), State.PLACED, 0.0, member=Member(name, 0))
        head_ports.meeting(head)
        with ExitStack() as held:
            numbers.append(head_ports.hold(head, held))
    assert len(set(numbers)) == 3
