"""When keys and ended starts are forgotten, across terms of leadership."""

import pytest

from tests.support.catalog.history import Store
from weightline.controller.leader import history as module
from weightline.controller.leader.series import DAY_S
from weightline.records.starts import EndedStart, Request, Start, StartSpec, State, start_id
from weightline.records.teams import own_key


async def test_a_key_lasts_a_day_of_leadership_whatever_the_leaders_clocks_say():
    store = Store()
    history = await store.new_term(uptime_s=5)
    await store.commit(history, "key")
    await store.commit(history, after_s=0.6 * DAY_S)
    history = await store.new_term(uptime_s=30 * DAY_S)
    await store.commit(history, after_s=0.3 * DAY_S)
    assert list(store.tables[Request]) == ["start/key"]
    await store.commit(history, after_s=0.2 * DAY_S)
    assert not store.tables[Request]


async def test_history_is_bounded_in_bytes_however_fast_it_grows():
    store = Store()
    store.tables[EndedStart] = {}
    spec = StartSpec("m:1", labels={"k": "x" * 2_000})
    for batch in range(12):
        history = await store.new_term(uptime_s=0)
        await history.read_ahead()
        names = (f"{batch}-{i}" for i in range(2_500))
        await store.write(
            history, [EndedStart(name, Start(name, spec, State.REFUSED, 0.0)) for name in names]
        )
        assert 0 < len(store.tables[EndedStart]) <= 2_500


def test_a_key_takes_the_same_room_for_any_number_of_starts():
    ids = tuple(start_id(1.8e9, 7, number) for number in range(0xFFF00, 0xFFF00 + 5_000))
    request = Request("k", "", ids).shortened()
    assert (len(request.start_ids), request.all_start_ids) == (1, ids)
    assert Request("k", "", ids[::2]).shortened().all_start_ids == ids[::2]


async def test_room_for_keys_runs_out_and_returns_as_they_expire(monkeypatch):
    monkeypatch.setattr(module, "MAX_START_KEYS", 3)
    store = Store()
    history = await store.new_term(uptime_s=0)
    for key in "abcd":
        assert history.has_room_for_start("key")
        await store.commit(history, key, after_s=20)
    assert not history.has_room_for_start("key")
    await store.commit(history, after_s=DAY_S - 50)
    await store.commit(history)
    assert history.has_room_for_start("key")


async def test_a_flood_of_refused_starts_pushes_out_no_other():
    store = Store()
    store.tables[EndedStart] = {}
    history, spec = await store.new_term(uptime_s=0), StartSpec("m:1", labels={"k": "x" * 2_000})
    await store.write(history, [EndedStart("ran", Start("ran", spec, State.STOPPED, 0.0))])
    for batch in range(4):
        await store.commit(history, after_s=2)
        names = (f"{batch}-{i}" for i in range(1_000))
        await store.write(history, [EndedStart(n, Start(n, spec, State.REFUSED, 0.0)) for n in names])
    assert "ran" in store.tables[EndedStart] and "0-0" not in store.tables[EndedStart]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the flooding team's own oldest starts go")
async def test_ended_starts_last_their_keys_day_even_for_the_caller_that_floods():
    store = Store()
    store.tables[EndedStart] = {}
    history, spec = await store.new_term(uptime_s=0), StartSpec("m:1", labels={"k": "x" * 2_000})
    for batch in range(3):
        await store.commit(history, after_s=2)
        names = (f"{batch}-{number}" for number in range(500))
        await store.write(history, [EndedStart(n, Start(n, spec, State.STOPPED, 0.0)) for n in names])
    assert [name in store.tables[EndedStart] for name in ("0-0", "2-499")] == [True, True]


def ended(name: str, team: str) -> EndedStart:
    spec = StartSpec("m:1", params={"k": "x" * 2_000}, team=team)
    return EndedStart(name, Start(name, spec, State.STOPPED, 0.0))


async def test_a_teams_flood_of_starts_pushes_out_only_its_own():
    store = Store()
    store.tables[EndedStart] = {}
    history = await store.new_term(uptime_s=0)
    await store.write(history, [ended("of none", ""), ended("of b", "b")])
    for batch in range(20):
        history = history if batch % 7 else await store.new_term(uptime_s=0)
        await store.commit(history, after_s=2)
        await store.write(history, [ended(f"{batch}-{number}", "a") for number in range(100)])
    assert {"of none", "of b"} < store.tables[EndedStart].keys() and len(store.tables[EndedStart]) < 700
    history = await store.new_term(uptime_s=0)
    for _ in range(2):
        await store.commit(history, after_s=8 * DAY_S)
    assert not store.tables[EndedStart]


async def test_what_is_over_a_day_old_goes_before_any_teams_newer_starts():
    store = Store()
    store.tables[EndedStart] = {}
    history = await store.new_term(uptime_s=0)
    for team, after_s in ("b", 2 * DAY_S), ("a", 2):
        for batch in range(30):
            await store.commit(history, after_s=2)
            await store.write(history, [ended(f"{team}{batch}-{number}", team) for number in range(10)])
        await store.commit(history, after_s=after_s)
    assert "a0-0" in store.tables[EndedStart] and "b0-0" not in store.tables[EndedStart]


async def test_a_team_takes_only_half_of_the_room_for_keys(monkeypatch):
    monkeypatch.setattr(module, "MAX_START_KEYS", 10)
    store = Store()
    history = await store.new_term(uptime_s=0)
    for number in range(7):
        await store.commit(history, own_key(f"{number}", "a"), after_s=2)
        await store.write(history, [Request(f"once/{own_key(str(number), 'a')}/1", "x" * 200_000, ())])
    await store.commit(history, after_s=2)
    for has_room in history.has_room_for_start, history.has_room_for_call:
        assert [has_room(own_key("next", team)) for team in ("a", "b", "")] == [False, True, True]
