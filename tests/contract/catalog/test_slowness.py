"""A member that is slow, not dead."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from tests.support.catalog.replicas import Replicas, note, until
from weightline.etcd.gossip import Membership, ReplicaNews, ReplicaPhase
from weightline.etcd.supervisor.slowness import WINDOW_S, Backoff, LagWatch, choose_heir, slow_minority
from weightline.net.channel import split_address


class DelayedReplicas(Replicas):
    """What a member sends on the connections that others make to it, which carry Raft, can be held up."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder, 3)
        self.delays_s = dict.fromkeys(self.names, 0.0)
        self.servers: list[asyncio.Server] = []

    async def listen(self) -> None:
        for name, config in self.configs.items():
            self.configs[name] = replace(config, listen_etcd_peer=self._address())
            address = split_address(config.member.etcd_peer)
            self.servers.append(await asyncio.start_server(partial(self._carry, name), *address))

    async def _carry(self, name: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            answers, to_member = await asyncio.open_connection(
                *split_address(self.configs[name].listen_etcd_peer)
            )
            await asyncio.gather(self._pump(reader, to_member, None), self._pump(answers, writer, name))
        writer.close()

    async def _pump(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, sender: str | None
    ) -> None:
        loop, due = asyncio.get_running_loop(), 0.0
        with suppress(OSError):
            while data := await reader.read(1 << 20):
                due = max(due + 1e-6, loop.time() + self.delays_s.get(sender, 0.0))
                loop.call_at(due, lambda data=data: writer.is_closing() or writer.write(data))
        loop.call_at(due + 1e-6, writer.close)


@pytest.fixture
async def delayed(tmp_path: Path) -> AsyncIterator[DelayedReplicas]:
    replicas = DelayedReplicas(tmp_path)
    await replicas.listen()
    try:
        replicas.start(*replicas.names)
        await replicas.settled()
        yield replicas
    finally:
        await replicas.kill(*replicas.catalogs)
        for server in replicas.servers:
            server.close()


@pytest.mark.parametrize("delay_s", [0.4, 1.2])
async def test_etcds_lead_leaves_a_slow_member_and_the_others_name_it(
    delayed: DelayedReplicas, delay_s: float
) -> None:
    await until(delayed.raft_leader)
    slow = delayed.raft_leader()
    other = delayed.catalogs[next(name for name in delayed.names if name != slow)]
    # In steps, so that no heartbeat is late enough for an election.
    while delayed.delays_s[slow] < delay_s:
        delayed.delays_s[slow] += 0.2
        await asyncio.sleep(0.1)
    await until(lambda: delayed.raft_leader() not in (slow, None) and other.slow == {slow})
    assert any(f"a write through {slow} takes" in notice for notice in other.notices())
    await delayed.write(note("w"), through=other.replica.config.name)
    delayed.delays_s[slow] = 0.0
    await until(lambda: not other.slow)


async def test_a_catalog_whose_members_are_all_slow_still_works(delayed: DelayedReplicas) -> None:
    await delayed.write(note("w"))
    for _ in range(2):
        for name in delayed.names:
            delayed.delays_s[name] += 0.1
        await asyncio.sleep(0.1)
    await delayed.write(note("late"), through="c0")
    assert await delayed.notes("c1") == {"w", "late"}


def heard(*lags_s: float) -> dict[str, ReplicaNews]:
    news = partial(ReplicaNews, ReplicaPhase.VOTING, "run_id", Membership(0, ()))
    return {f"c{i}": news(member_id=i, lag_s=lag_s) for i, lag_s in enumerate(lags_s)}


@pytest.mark.parametrize(("quick_for_s", "wait_s"), [(0, 19.2), (3, 19.2), (6, 0.3)])
def test_elections_delay_a_handover_only_until_a_leader_proves_quick(quick_for_s: int, wait_s: float) -> None:
    backoff = Backoff()
    for second in range(5):
        backoff.note_election(second)
    for second in range(20):
        backoff.note_pace(5 + second, second % 10 < quick_for_s, 1.0)
    assert backoff.wait_s(25) == pytest.approx(wait_s)


def test_only_a_minority_is_called_slow() -> None:
    assert slow_minority(heard(1, 2, 0, 0, 0), 5) == {"c0", "c1"}
    assert not slow_minority(heard(1, 2, 1, 0, 0), 5)
    assert not slow_minority(heard(1, 0), 3)


def test_the_lead_goes_to_the_quickest_and_only_if_the_rest_are_a_majority() -> None:
    assert choose_heir("c0", heard(0.6, 1.8, 1.2, 1.3, 1.3), 5).member_id == 2
    assert choose_heir("c0", heard(0, 1.8, 0), 3) is None
    assert choose_heir("c0", heard(0.6, 1.2), 3) is None


async def test_a_new_leader_does_not_hand_over_on_lag_from_before_its_election() -> None:
    rejoin = Mock(stretch=1.0, recent=lambda _: heard(0.6, 1.8, 1.2))
    rejoin.name, rejoin.own.membership.members = "c0", ("c0", "c1", "c2")
    handed_over, began = asyncio.Event(), time.monotonic()
    etcd = Mock(call=AsyncMock(side_effect=lambda *_: handed_over.set()))
    watch = asyncio.create_task(LagWatch(etcd, Mock(), rejoin, lambda: False).run())
    await handed_over.wait()
    watch.cancel()
    assert time.monotonic() - began >= WINDOW_S
