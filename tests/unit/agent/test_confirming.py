"""What an agent makes of a controller's and the origin's answers about a copy that it would evict."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.support.agent.fake_agent import manifest_of
from weightline.agent.store import confirming
from weightline.policy.agent.actions import ConfirmElsewhere
from weightline.policy.agent.events import Confirming, LookedElsewhere
from weightline.protocol.messages import Needed, Proving, ProvingTurn, Vouched
from weightline.records.proofs import Turn
from weightline.records.reasons import Code, WeightlineError

MODEL = manifest_of("m:1", w=140 * 10**9)


@pytest.fixture
async def agent(monkeypatch):
    monkeypatch.setattr(confirming, "REPORT_EVERY_S", 0.01)
    origin = SimpleNamespace(lost_among=AsyncMock(return_value=()), claimed=AsyncMock(return_value=MODEL))
    origin.proof_bytes, origin.hashed_bytes, origin.ranges_proved = 0, 0, lambda _: 0
    events, tasks = asyncio.Queue(), []

    def send(asked) -> bool:
        if scene.controller:
            confirmations.hear(scene.controller(asked.id))
        return bool(scene.controller)

    async def first(wanted, **options):
        if not tasks:
            group = SimpleNamespace(create_task=lambda work: tasks.append(asyncio.create_task(work)))
            confirmations.begin(ConfirmElsewhere("m:1", MODEL, **options), group)
        async with asyncio.timeout(20):
            while not wanted(event := await events.get()):
                pass
        return event

    confirmations = confirming.Confirmations(origin, send, events.put_nowait)
    scene = SimpleNamespace(origin=origin, confirmations=confirmations, first=first)
    scene.controller = lambda number: Needed(number, MODEL.files)
    yield scene
    tasks[0].cancel()


def is_answer(event) -> bool:
    return isinstance(event, LookedElsewhere)


def is_about_the_origin(event) -> bool:
    """On a busy host, a report that it awaits the controller may come first."""
    return not (isinstance(event, Confirming) and event.awaits_controller)


async def test_if_no_version_needs_its_files_the_origin_is_asked_nothing(agent):
    agent.controller = lambda number: Needed(number, ())
    assert await agent.first(is_answer) == LookedElsewhere("m:1") and not agent.origin.lost_among.called


async def test_a_holders_word_from_an_older_controller_counts_for_nothing(agent):
    agent.controller = lambda number: Vouched(number, "m1")
    agent.origin.lost_among.side_effect = OSError("it does not answer")
    assert (await agent.first(is_answer)).problem == "it does not answer"


@pytest.mark.parametrize("purged", [False, True])
async def test_without_a_controller_the_files_of_a_purged_version_are_not_called_lost(agent, purged):
    agent.controller = None
    agent.origin.lost_among.return_value, agent.origin.has_purged = ("w",), AsyncMock(return_value=purged)
    answer = await agent.first(is_answer)
    assert (bool(answer.lost), "was purged" in (answer.problem or "")) == (not purged, purged)


@pytest.mark.parametrize("is_shared", [False, True])
async def test_a_disk_that_cannot_wait_gives_up_a_purged_copy_unless_another_version_needs_it(
    agent, is_shared
):
    agent.controller, agent.origin.needed_among = None, AsyncMock(return_value=MODEL.files * is_shared)
    agent.origin.lost_among.return_value, agent.origin.has_purged = ("w",), AsyncMock(return_value=True)
    answer = await agent.first(is_answer, alone=True)
    assert (answer.lost, bool(answer.problem)) == ((), is_shared)


async def test_where_a_read_has_found_rot_no_look_counts_until_a_read_has_found_it_gone(agent):
    is_rotten, reads, heard = True, [], []

    async def lost_among(_, read, **__):
        reads.append(read)
        return ("w",) * (read and is_rotten)

    async def is_lost(only_look: bool) -> bool:
        async with asyncio.TaskGroup() as tasks:
            agent.confirmations.begin(ConfirmElsewhere("m:1", MODEL, only_look=only_look), tasks)
        return bool(heard[-1].lost)

    await agent.first(is_answer)
    agent.origin.lost_among, agent.confirmations._emit = lost_among, heard.append
    assert [await is_lost(only_look) for only_look in (True, False, True)] == [False, True, True]
    is_rotten = False
    assert not await is_lost(True) and reads[-1]
    assert not await is_lost(True) and not reads[-1]


@pytest.mark.parametrize("is_vouched", [False, True])
@pytest.mark.parametrize("store", ["checks itself", "hashes", "is read whole", "is away"])
async def test_other_sites_are_asked_only_in_place_of_a_download_or_an_absent_origin(
    agent, store, is_vouched
):
    asked, read = [], []

    async def lost_among(_, on_reading, **__):
        if store == "is away":
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "it does not answer")
        if store != "checks itself":
            on_reading()
            read.append(store)
        return ()

    def controller(number: int):
        asked.append(number)
        turn = ProvingTurn(number, Turn(counts_s=0.0 if is_vouched else None))
        return turn if asked[1:] else Needed(number, MODEL.files, may_rely=True)

    agent.origin.stores = SimpleNamespace(
        origin=SimpleNamespace(bucket=SimpleNamespace(is_own=store == "hashes"))
    )
    agent.origin.lost_among, agent.controller = lost_among, controller
    answer = await agent.first(is_answer)
    assert len(asked) == 1 + (store in ("is read whole", "is away"))
    assert ("is read whole" in read) == (store == "is read whole" and not is_vouched)
    assert bool(answer.problem) == (store == "is away" and not is_vouched)


@pytest.mark.parametrize("is_vouched", [False, True])
@pytest.mark.parametrize("doing", ["looking", "hashing", "hashing for the reserve"])
async def test_another_site_may_vouch_while_a_start_waits_for_a_slow_hash(
    agent, monkeypatch, doing, is_vouched
):
    monkeypatch.setattr(confirming, "SLOW_HASH_S", 0.001)
    asked = []

    async def lost_among(_, on_reading, **__):
        if doing != "looking":
            on_reading()
        for _ in range(50):
            await asyncio.sleep(0.001)
        return ("w",)

    def controller(number: int):
        asked.append(number)
        turn = ProvingTurn(number, Turn(counts_s=0.0 if is_vouched else None))
        return turn if asked[1:] else Needed(number, MODEL.files, may_rely=True)

    agent.origin.stores = SimpleNamespace(origin=SimpleNamespace(bucket=SimpleNamespace(is_own=True)))
    agent.origin.lost_among, agent.controller = lost_among, controller
    answer = await agent.first(is_answer, ahead="reserve" in doing)
    assert len(asked) == 1 + (doing == "hashing") and not answer.problem
    assert bool(answer.lost) != (doing == "hashing" and is_vouched)


def vouch_always(agent) -> None:
    def send(asked) -> bool:
        vouched, needed = (
            ProvingTurn(asked.id, Turn(counts_s=0.0)),
            Needed(asked.id, MODEL.files, may_rely=True),
        )
        agent.confirmations.hear(vouched if isinstance(asked, Proving) else needed)
        return True

    agent.confirmations._send = send


async def answer_to(agent, version: str = "m:1", **options) -> LookedElsewhere:
    heard = agent.heard = getattr(agent, "heard", [])
    agent.confirmations._emit = heard.append
    async with asyncio.TaskGroup() as tasks:
        agent.confirmations.begin(ConfirmElsewhere(version, MODEL, **options), tasks)
    return [each for each in heard if is_answer(each) and each.version == version][-1]


@pytest.mark.parametrize("found_by", ["a check", "a fetch"])
@pytest.mark.parametrize("store", ["hashes slowly", "is read whole", "is away"])
async def test_no_other_sites_word_outranks_damage_that_it_has_found(agent, monkeypatch, store, found_by):
    monkeypatch.setattr(confirming, "SLOW_HASH_S", 0.001)
    lost = (MODEL.files[0].sha256,)

    async def lost_among(_, on_reading, **__):
        if store == "is away":
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "it does not answer")
        on_reading()
        for _ in range(50):
            await asyncio.sleep(0.001)
        return lost

    agent.origin.stores = SimpleNamespace(
        origin=SimpleNamespace(bucket=SimpleNamespace(is_own=store == "hashes slowly"))
    )
    if found_by == "a check":
        agent.origin.lost_among.return_value = lost
    await agent.first(is_answer)
    vouch_always(agent)
    agent.origin.lost_among = lost_among
    answer = await answer_to(agent, doubted=lost if found_by == "a fetch" else ())
    assert answer.problem if store == "is away" else answer.lost
    agent.origin.lost_among = AsyncMock(return_value=())
    assert not (answer := await answer_to(agent)).lost and not answer.problem
    agent.origin.lost_among.side_effect = WeightlineError(Code.ORIGIN_UNAVAILABLE, "it does not answer")
    assert not (await answer_to(agent)).problem, "other sites count again once the store is mended"


async def test_no_other_site_vouches_if_one_store_is_damaged_and_the_other_is_away(agent):
    async def lost_among(*_, **__):
        agent.confirmations.doubt(MODEL.files[0].sha256)
        raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "the mirror does not answer")

    vouch_always(agent)
    agent.origin.lost_among = lost_among
    assert (await agent.first(is_answer)).problem == "the mirror does not answer"


@pytest.mark.parametrize("word", ["a look", "another site"])
async def test_damage_that_another_check_finds_meanwhile_outranks_an_earlier_word(agent, word):
    asked, found, lost = asyncio.Event(), asyncio.Event(), (MODEL.files[0].sha256,)

    async def lost_among(*_, **__):
        if asked.is_set():
            return lost
        asked.set()
        await found.wait()
        if word == "another site":
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, "it does not answer")
        return ()

    await agent.first(is_answer)
    vouch_always(agent)
    agent.origin.lost_among = lost_among
    earlier = asyncio.create_task(answer_to(agent, only_look=word == "a look"))
    await asked.wait()
    assert (await answer_to(agent, "shares:1")).lost
    found.set()
    assert (await earlier).lost == lost


async def test_a_long_first_look_at_an_origin_that_answers_is_progress(agent):
    async def look_for_ever(*_, **__):
        while True:
            agent.origin.proof_bytes += 1
            await asyncio.sleep(0.001)

    agent.origin.lost_among = look_for_ever
    event = await agent.first(is_about_the_origin)
    assert isinstance(event, Confirming) and event.read_bytes


async def test_what_the_origin_hashes_by_itself_is_progress(agent):
    async def hash_a_little(*_, **__):
        agent.origin.hashed_bytes += 7
        await asyncio.Event().wait()

    agent.origin.lost_among = hash_a_little
    assert await agent.first(is_about_the_origin) == Confirming("m:1", 7, is_hashed=True)


async def test_the_look_is_not_made_twice(agent):
    await agent.first(is_answer)
    assert [call.kwargs["read"] for call in agent.origin.lost_among.call_args_list] == [True]


async def test_a_controller_that_is_slow_to_answer_is_not_blamed_on_the_origin(agent, monkeypatch):
    monkeypatch.setattr(confirming, "CONTROLLER_S", 600)
    agent.controller = lambda number: Needed(number + 1, ())  # It answers only another question.
    assert await agent.first(bool) == Confirming("m:1", awaits_controller=True)


async def test_what_earlier_tries_have_read_is_no_part_of_the_progress(agent):
    async def read_a_little(*_, **__):
        agent.origin.proof_bytes += 5
        await asyncio.Event().wait()

    agent.origin.proof_bytes, agent.origin.lost_among = 1000, read_a_little
    assert await agent.first(is_about_the_origin) == Confirming("m:1", 5)


@pytest.mark.parametrize("paused_s", [0, 40])
async def test_a_word_that_has_waited_for_a_paused_agent_does_not_count(agent, monkeypatch, paused_s):
    clock = [0.0]
    monkeypatch.setattr(confirming, "time", SimpleNamespace(monotonic=lambda: clock[0]))
    read = asyncio.Event()

    async def lost_among(*_, **options):
        options["on_reading"]()
        return await read.wait() and ()

    agent.origin.lost_among = lost_among
    await agent.first(is_about_the_origin)
    clock[0] += paused_s
    read.set()
    assert await agent.first(is_answer) == LookedElsewhere("m:1", called_off=bool(paused_s))


async def test_no_news_follows_the_answer_of_an_agent_that_was_paused(agent, monkeypatch):
    clock, heard = [0.0], []
    monkeypatch.setattr(confirming, "time", SimpleNamespace(monotonic=lambda: clock[0]))

    async def report_at_every_turn(self, order, *_):
        while True:
            self._emit(Confirming(order.version))
            await asyncio.sleep(0)

    monkeypatch.setattr(confirming.Confirmations, "_read", report_at_every_turn)
    await agent.first(is_about_the_origin)
    monkeypatch.setattr(agent.confirmations, "_emit", heard.append)
    clock[0] += 40
    async with asyncio.timeout(20):
        while not any(map(is_answer, heard)):
            await asyncio.sleep(0.01)
    await asyncio.sleep(0.01)
    assert heard[-1] == LookedElsewhere("m:1", called_off=True)


@pytest.mark.parametrize("is_vouched", [False, True])
async def test_hashing_gives_way_only_while_a_senior_site_may_vouch(agent, monkeypatch, is_vouched):
    monkeypatch.setattr(confirming, "SLOW_HASH_S", 0.001)
    asked, gave_way = [], []

    async def lost_among(_, on_reading, ahead, **__):
        gave_way.append(ahead)
        on_reading()
        return await asyncio.Future() if ahead else ("w",)

    def controller(number: int):
        asked.append(number)
        turn = ProvingTurn(number, Turn(counts_s=0.0 if is_vouched else None))
        return turn if asked[1:] else Needed(number, MODEL.files, may_rely=True, has_seniors=True)

    agent.origin.stores = SimpleNamespace(origin=SimpleNamespace(bucket=SimpleNamespace(is_own=True)))
    agent.origin.lost_among, agent.controller = lost_among, controller
    answer = await agent.first(is_answer)
    assert (gave_way, answer.lost) == (([True], ()) if is_vouched else ([True, False], ("w",)))
    assert not answer.problem
