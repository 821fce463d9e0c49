"""Telling a lossy link of this host's from a peer's."""

import socket
import time
from random import Random

import pytest

from weightline.net.loss import LossWatch, counts_of


def lossy_share_of_time(losses: list[float]) -> float:
    rng, watch, verdicts = Random(1), LossWatch(), []
    counts = dict.fromkeys(range(len(losses)), (0, 0))
    for tick in range(600):
        for peer, loss in enumerate(losses):
            lost = rng.random() < loss
            counts[peer] = counts[peer][0] + lost, counts[peer][1] + 1 + lost
        verdicts.append(watch.is_lossy(counts, len(losses), tick / 10))
    return sum(verdicts[50:]) / len(verdicts[50:])


@pytest.mark.parametrize("peers", [2, 4])
def test_loss_towards_every_peer_is_this_hosts(peers: int) -> None:
    assert lossy_share_of_time([0.1] * peers) > 0.95


@pytest.mark.parametrize("losses", [[0.3], [1.0, 0.0], [0.3, 0.3, 0.0, 0.0], [0.001] * 4])
def test_loss_towards_a_minority_and_rare_loss_are_not(losses: list[float]) -> None:
    assert lossy_share_of_time(losses) == 0


def test_the_kernels_counts_are_read() -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as near,
        server.accept()[0] as far,
    ):
        for _ in range(3):
            near.send(b"x")
            far.recv(1)
        assert counts_of(near) == (0, 3)


def test_probes_of_a_peer_that_is_too_busy_to_read_are_not_loss() -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as near,
        server.accept()[0] as far,
    ):
        near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        near.send(bytes(20_000))
        for turn in range(1, 25):
            for _ in range(3):
                near.send(bytes(300))
            if turn % 5 == 0:
                far.recv(1 << 20)
            time.sleep(0.06)
        time.sleep(0.3)
        assert counts_of(near)[0] == 0
