"""The size of the packets that a machine asks for."""

import socket

import psutil
import pytest

from weightline.common.config import AgentConfig, OriginAccess
from weightline.transfer.dialing import dial
from weightline.transfer.link import SMALL_PACKET_BYTES, UNMEASURED_PACKET_BYTES, Inbound

CONFIG = AgentConfig(
    name="m",
    dir="disk",
    credentials="credentials",
    controllers=("c:1",),
    rack="r",
    gpus=1,
    disk_bytes=1,
    peer_address="m:1",
    host="m",
    origin=OriginAccess(url="https://origin"),
)


def receive(link: Inbound, bytes_per_s: int, began_at: float, seconds: int) -> None:
    for tick in range(10 * seconds):
        link.reserve(bytes_per_s // 10, bytes_per_s // 10, "r")
        link.share_bytes_per_s(began_at + tick / 10)


def test_packets_follow_the_best_rate_that_the_link_has_sustained() -> None:
    link = Inbound(CONFIG)
    receive(link, 1_000_000, 0, 1)
    receive(link, 1_000_000, 100, 1)
    assert link.packet_bytes == UNMEASURED_PACKET_BYTES
    receive(link, 1_000_000, 200, 5)
    assert link.packet_bytes == SMALL_PACKET_BYTES
    receive(link, 20_000_000, 300, 5)
    receive(link, 1_000_000, 5000, 5)
    assert link.packet_bytes == 0


@pytest.mark.parametrize("packet_bytes", [16_000, 0])
def test_only_a_connection_that_may_cross_a_link_gets_small_packets(packet_bytes: int) -> None:
    """Traffic to this machine's own addresses has the loopback's large packets."""
    found = (each for addresses in psutil.net_if_addrs().values() for each in addresses)
    with socket.create_server(("", 0)) as listener:
        for host in (each.address for each in found if each.family == socket.AF_INET):
            address = f"{host}:{listener.getsockname()[1]}"
            with dial(address, 10, lambda: False, packet_bytes), listener.accept()[0] as sender:
                is_small = sender.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) <= 16_000
                assert is_small == (packet_bytes == 16_000 and not host.startswith("127."))
