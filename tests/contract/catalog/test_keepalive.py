"""etcd's connections are probed often, so that none outlasts a partition."""

import asyncio
import os
import socket
from pathlib import Path

import psutil
import pytest

from tests.support.catalog.replicas import PATIENCE_S, Replicas
from weightline.etcd.supervisor import keepalive
from weightline.etcd.supervisor.keepalive import IDLE_S

KEEPALIVE_TIMER = "02"


def longest_wait_for_a_probe_s(pid: int) -> float:
    own = {os.readlink(f"/proc/{pid}/fd/{one.fd}") for one in psutil.Process(pid).net_connections("tcp4")}
    rows = [row.split() for row in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    timers = [row[5].split(":") for row in rows if f"socket:[{row[9]}]" in own]
    waits = [int(ticks, 16) / os.sysconf("SC_CLK_TCK") for kind, ticks in timers if kind == KEEPALIVE_TIMER]
    return max(waits)


async def test_no_connection_of_a_replica_waits_long_for_its_probe(replicas: Replicas):
    pid, in_a_row = replicas.catalogs["c0"].replica.process.pid, 0
    async with asyncio.timeout(PATIENCE_S / 2):
        # etcd's own timers also get this low, but not for longer than IDLE_S.
        while in_a_row < 2 * IDLE_S + 3:
            await asyncio.sleep(0.5)
            try:
                in_a_row = in_a_row + 1 if longest_wait_for_a_probe_s(pid) <= IDLE_S else 0
            except FileNotFoundError:  # A connection has just closed.
                continue


def test_the_keepalive_is_set_on_a_python_without_pidfd_open(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delattr(os, "pidfd_open", raising=False)
    with socket.socket() as line:
        try:
            keepalive._is_set(os.getpid(), line.fileno())
        except PermissionError:
            pytest.skip("this host forbids pidfd_getfd")
        assert line.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) == keepalive.IDLE_S
