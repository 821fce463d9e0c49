"""What an agent makes of the holders' and the origin's answers about a copy that it would evict."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.support.fake_agent import manifest_of
from weightline.agent.store import confirming
from weightline.policy.agent.actions import ConfirmElsewhere
from weightline.policy.agent.events import Confirming, LookedElsewhere
from weightline.protocol.messages import HoldersReading, Needed, Vouched

MODEL = manifest_of("m:1", w=140 * 10**9)


@pytest.fixture
async def agent(monkeypatch):
    monkeypatch.setattr(confirming, "HEAD_START_S", 0)
    monkeypatch.setattr(confirming, "REPORT_EVERY_S", 0.01)
    monkeypatch.setattr(confirming, "READING_S", 60)
    origin = SimpleNamespace(lost_among=AsyncMock(return_value=()), claimed=AsyncMock(return_value=MODEL))
    origin.proof_bytes, origin.ranges_proved = 0, lambda files: 0
    events, tasks = asyncio.Queue(), []

    def send(asked) -> None:
        confirmations.hear(Needed(asked.id, MODEL.files, holders=3))

    async def first(wanted):
        if not tasks:
            tasks.append(asyncio.create_task(confirmations.confirm(ConfirmElsewhere("m:1", MODEL))))
        async with asyncio.timeout(20):
            while not wanted(event := await events.get()):
                pass
        return event

    confirmations = confirming.Confirmations(origin, send, events.put_nowait)
    confirmations.welcomed(helped=True)
    yield SimpleNamespace(origin=origin, confirmations=confirmations, first=first)
    tasks[0].cancel()


def is_answer(event) -> bool:
    return isinstance(event, LookedElsewhere)


@pytest.mark.parametrize("outage", [None, OSError("it does not answer")])
async def test_a_holders_read_is_progress(agent, outage):
    agent.origin.lost_among.side_effect = outage
    await agent.first(bool)
    for read in (5, 9):
        agent.confirmations.hear(HoldersReading(0, read))
        await agent.first(Confirming("m:1", read, holders_bytes=read).__eq__)


async def test_holders_that_do_not_read_keep_nobody_from_the_origin_for_long(agent, monkeypatch):
    monkeypatch.setattr(confirming, "HOLDERS_IDLE_S", 0.05)
    assert await agent.first(is_answer) == LookedElsewhere("m:1")


@pytest.mark.parametrize("purged", [False, True])
async def test_without_a_controller_the_files_of_a_purged_version_are_not_called_lost(agent, purged):
    agent.confirmations.welcomed(helped=False)
    agent.origin.lost_among.return_value, agent.origin.has_purged = ("w",), AsyncMock(return_value=purged)
    answer = await agent.first(is_answer)
    assert (bool(answer.lost), "was purged" in (answer.problem or "")) == (not purged, purged)


async def test_a_long_first_look_at_an_origin_that_answers_is_progress(agent):
    async def look_for_ever(*_, **__):
        while True:
            agent.origin.proof_bytes += 1
            await asyncio.sleep(0.001)

    agent.origin.lost_among = look_for_ever
    event = await agent.first(bool)
    assert event.read_bytes and not event.problem


async def test_what_earlier_tries_have_read_is_no_part_of_the_progress(agent):
    async def read_a_little(*_, **__):
        agent.origin.proof_bytes += 5
        await asyncio.Event().wait()

    agent.origin.proof_bytes, agent.origin.lost_among = 1000, read_a_little
    assert await agent.first(bool) == Confirming("m:1", 5)


@pytest.mark.parametrize("paused_s", [0, 40])
async def test_a_word_that_has_waited_for_a_paused_agent_does_not_count(agent, monkeypatch, paused_s):
    clock = [0.0]
    monkeypatch.setattr(confirming, "time", SimpleNamespace(monotonic=lambda: clock[0]))
    await agent.first(bool)
    clock[0] += paused_s
    agent.confirmations.hear(Vouched(0, "m1"))
    expected = LookedElsewhere("m:1", called_off=True) if paused_s else LookedElsewhere("m:1", holder="m1")
    assert await agent.first(is_answer) == expected


async def test_no_news_follows_the_answer_of_an_agent_that_was_paused(agent, monkeypatch):
    clock, heard = [0.0], []
    monkeypatch.setattr(confirming, "time", SimpleNamespace(monotonic=lambda: clock[0]))

    async def report_at_every_turn(self, version, *_):
        while True:
            self._emit(Confirming(version))
            await asyncio.sleep(0)

    monkeypatch.setattr(confirming.Confirmations, "_ask_origin", report_at_every_turn)
    await agent.first(bool)
    monkeypatch.setattr(agent.confirmations, "_emit", heard.append)
    clock[0] += 40
    async with asyncio.timeout(20):
        while not any(map(is_answer, heard)):
            await asyncio.sleep(0.01)
    await asyncio.sleep(0.01)
    assert heard[-1] == LookedElsewhere("m:1", called_off=True)


@pytest.mark.xfail(
    strict=True, reason="purged_copy_stays_without_a_controller: it may have another's last file"
)
async def test_without_a_controller_a_purged_version_may_go(agent):
    agent.confirmations.welcomed(helped=False)
    agent.origin.lost_among.return_value, agent.origin.has_purged = ("w",), AsyncMock(return_value=True)
    assert await agent.first(is_answer) == LookedElsewhere("m:1")
