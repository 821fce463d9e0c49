"""One machine's read of the origin counts for the others, but never against what a machine has seen."""

import asyncio

import pytest

from tests.support.agent.fake_agent import manifest_of
from weightline.agent.store import confirming
from weightline.policy.agent.actions import ConfirmElsewhere
from weightline.policy.agent.events import LookedElsewhere
from weightline.policy.sites.proofs import TURN_S, Turns
from weightline.protocol.messages import GivingUp, Needed, ProvingTurn

MODEL = manifest_of("m:1", a=10**9, b=10**9)
COUNTS_S = 200


class Cluster:
    """A leader's turns, and an origin whose trouble is `rot`, which only a read finds, `loss` or `outage`."""

    def __init__(self) -> None:
        self.turns, self.now, self.trouble = Turns(), 1000.0, None
        self.readers: list[str] = []


class Machine:
    """An agent's real confirmations, and its view of the origin."""

    proof_bytes = 0

    def __init__(self, name: str, cluster: Cluster) -> None:
        self.name, self.cluster, self.is_connected, self._read_until = name, cluster, True, 0.0
        self.is_reading, self.may_finish = asyncio.Event(), asyncio.Event()
        self.may_finish.set()
        self._events = []
        self.confirmations = confirming.Confirmations(self, self._send, self._events.append)

    async def may_evict(self, model=MODEL) -> bool:
        self._files = model.files
        async with asyncio.TaskGroup() as tasks:
            self.confirmations.begin(ConfirmElsewhere(model.version, model), tasks)
        answer: LookedElsewhere = self._events[-1]
        return not (answer.lost or answer.problem or answer.called_off)

    async def begin_slow_read(self) -> asyncio.Task[bool]:
        self.may_finish.clear()
        reading = asyncio.create_task(self.may_evict())
        await self.is_reading.wait()
        return reading

    async def lost_among(self, files, read: bool, ahead: bool) -> tuple[str, ...]:
        if (trouble := self.cluster.trouble) == "outage":
            raise OSError("it does not answer")
        is_lost = trouble == "loss" or (read and trouble == "rot")
        if read:
            self.cluster.readers.append(self.name)
            self.is_reading.set()
            await self.may_finish.wait()
            self._read_until = 0.0 if is_lost else self.cluster.now + COUNTS_S
        return (files[0].sha256,) if is_lost else ()

    def proof_counts_s(self, files) -> float:
        return max(0.0, self._read_until - self.cluster.now)

    def ranges_proved(self, files) -> int:
        return 0

    def _send(self, asked) -> bool:
        if self.is_connected and isinstance(asked, GivingUp):
            self.confirmations.hear(Needed(asked.id, self._files, proved_by="any_site"))
        elif self.is_connected:
            turn = self.cluster.turns.answer(self.name, asked.attempt, self.cluster.now)
            self.confirmations.hear(ProvingTurn(asked.id, turn))
        return self.is_connected


@pytest.fixture
def cluster(monkeypatch) -> Cluster:
    monkeypatch.setattr(confirming, "PAUSE_S", float("inf"))
    made = Cluster()
    made.a, made.b, made.c = (Machine(name, made) for name in "abc")
    return made


async def test_one_read_serves_all_until_it_is_too_old(cluster):
    assert await cluster.a.may_evict() and await cluster.b.may_evict()
    cluster.now += COUNTS_S - 1
    assert await cluster.c.may_evict() and cluster.readers == ["a"]
    cluster.now, cluster.trouble = cluster.now + 2, "rot"
    assert not await cluster.c.may_evict(), "being relied on must not prolong it"


@pytest.mark.parametrize("trouble", ["loss", "outage"])
async def test_each_machine_still_looks_for_itself(cluster, trouble):
    assert await cluster.a.may_evict()
    cluster.trouble = trouble
    assert not await cluster.b.may_evict()


async def test_it_counts_for_no_other_files_under_the_same_name(cluster):
    assert await cluster.a.may_evict()
    cluster.trouble = "rot"
    assert not await cluster.b.may_evict(manifest_of("m:1", a=10**9, b=10**9, c=10**9))


@pytest.mark.parametrize("is_called_off", [False, True])
async def test_an_unfinished_read_counts_for_nobody(cluster, is_called_off):
    reading = await cluster.a.begin_slow_read()
    cluster.trouble = "rot"
    if is_called_off:
        cluster.a.confirmations.call_off(MODEL.version)
        assert not await reading
    else:
        cluster.a.is_connected, cluster.now = False, cluster.now + TURN_S
    assert not await cluster.b.may_evict()
    reading.cancel()


async def test_a_read_that_was_under_way_when_another_found_rot_counts_for_nobody_else(cluster):
    reading = await cluster.a.begin_slow_read()
    cluster.a.is_connected, cluster.now, cluster.trouble = False, cluster.now + TURN_S, "rot"
    assert not await cluster.b.may_evict()
    cluster.a.is_connected = True
    cluster.a.may_finish.set()
    await reading
    assert not await cluster.c.may_evict()


async def test_a_machine_that_has_found_rot_takes_no_word_but_its_own_that_it_is_gone(cluster):
    assert await cluster.a.may_evict()
    cluster.b.is_connected, cluster.trouble = False, "rot"
    cluster.b.claimed = cluster.b.has_purged = lambda _: asyncio.sleep(0)
    assert not await cluster.b.may_evict()
    cluster.b.is_connected = True
    assert not await cluster.b.may_evict()
    cluster.trouble = None
    assert await cluster.b.may_evict()
