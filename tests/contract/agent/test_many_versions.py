"""Thousands of small pins on one machine take linear time, and hold up no other start."""

import sys
from collections import deque

import pytest
from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.policy.agent import actions, events, line
from weightline.records.orders import Orders
from weightline.records.reports import Phase
from weightline.records.starts import Start, StartSpec, State


def flood(scene: Scene, count: int) -> list[str]:
    for n in range(count):
        model = scene.manifests[f"a{n}:1"] = manifest_of(f"a{n}:1", **{f"w{n}": 1000})
        spec = StartSpec(model.version, runtime="pin")
        scene.starts[f"p{n}"] = Start(f"p{n}", spec, State.QUEUED, scene.now, "m0", 1, ())
    scene.send_orders()
    return [f"p{n}" for n in range(count)]


def test_a_few_are_worked_on_at_a_time_and_the_rest_say_why_they_wait():
    scene = Scene()
    names = flood(scene, line.AT_ONCE + 10)
    assert len(scene.report.work) == line.AT_ONCE
    assert [each.reason.cause for each in scene.report.holdings if each.reason] == ["in_line"] * 10
    scene.settle()
    assert {(scene.phase(name), scene.holding(name).reason) for name in names} == {(Phase.PINNED, None)}


@pytest.mark.parametrize(("size", "gpus"), [(20 * MB, ()), (1000, (0,))])
def test_a_larger_version_or_a_start_with_gpus_does_not_stand_in_line(size, gpus):
    scene = Scene()
    flood(scene, 2 * line.AT_ONCE)
    scene.queue(manifest_of("other:1", o=size), gpus)
    assert "other:1" in {work.version for work in scene.report.work}


def test_a_long_line_gives_way_to_another_start_but_only_for_a_moment():
    scene = Scene()
    flood(scene, 4 * line.AT_ONCE)
    other = scene.queue(manifest_of("other:1", o=20 * MB))
    scene.settle(scene.agent.disk_chores)
    del scene.agent.fetches[max(scene.agent.fetches)]
    while sum(scene.phase(name) is Phase.PINNED for name in scene.starts) < line.AT_ONCE:
        scene.agent.chores()[0]()
    assert scene.phase(other) is Phase.FETCHING and len(scene.report.work) <= 2
    scene.wait(line.GIVE_WAY_S)
    assert len(scene.report.work) > line.AT_ONCE


def test_fetches_that_hang_keep_nobody_in_line_for_long():
    scene = Scene()
    flood(scene, 2 * line.AT_ONCE)
    scene.wait(line.TURN_S)
    assert len(scene.report.work) == 2 * line.AT_ONCE


def test_small_versions_that_are_fetched_ahead_take_turns_too_but_hold_up_no_larger_one():
    scene, small = Scene(), [manifest_of(f"s{n}:1", **{f"s{n}": 1000}) for n in range(3 * line.AT_ONCE)]
    scene.want(*small, manifest_of("large:1", w=20 * MB))
    assert len(scene.report.work) == line.AT_ONCE + 1 and scene.report.work[-1].version == "large:1"
    scene.wait(line.TURN_S)
    assert len(scene.report.work) == 2 * line.AT_ONCE + 1
    scene.settle()
    assert len(scene.inventory) == len(small) + 1


def test_a_version_that_guidance_names_before_the_orders_do_does_not_pass_the_line():
    scene = Scene()
    flood(scene, 2 * line.AT_ONCE)
    scene.want(*(manifest_of(f"s{n}:1", **{f"s{n}": 1000}) for n in range(line.AT_ONCE)))
    assert len(scene.report.work) == line.AT_ONCE + 1
    scene.settle()
    assert len(scene.inventory) == 3 * line.AT_ONCE


def test_a_copy_that_a_start_in_line_waits_for_is_not_evicted():
    scene, kept = Scene(100 * MB), manifest_of("kept:1", k=3 * MB)
    scene.cache(kept, manifest_of("old:1", o=40 * MB))
    flood(scene, line.AT_ONCE)
    start = scene.queue(kept)
    scene.queue(manifest_of("big:1", b=56 * MB))
    assert scene.holding(start).reason.cause == "in_line"
    scene.settle(scene.agent.disk_chores)
    assert scene.inventory == ("kept:1",)


def test_a_check_that_ends_in_one_batch_with_an_order_to_stop_launches_nothing():
    scene = Scene()
    start = scene.queue(manifest_of("m:1", a=MB))
    scene.settle()
    scene.place(start)
    news, tell = [], scene.agent.tell
    scene.agent.tell = news.append
    scene.change(start, state=State.STOPPING)
    scene.settle(scene.agent.read_chores)
    assert [type(each) for each in news][-2:] == [Orders, events.Inspected]
    scene.agent.tell, stale = tell, replace(news[-2], revision=1, starts=())
    due = scene.agent.state.handle_all([*news[:-1], stale, news[-1]], scene.now)
    assert not any(isinstance(action, actions.Launch) for action in due)
    assert scene.agent.state.holdings.holds[start].phase is Phase.EXITED


def test_more_are_worked_on_at_a_time_as_pins_are_granted(monkeypatch):
    monkeypatch.setattr(line, "PINS_FOR_EACH", 3)
    scene = Scene()
    flood(scene, 60)
    assert len(scene.report.work) == line.AT_ONCE
    while sum(scene.phase(name) is Phase.PINNED for name in scene.starts) < 20:
        scene.agent.chores()[0]()
    assert sum(bool(each.reason) for each in scene.report.holdings) == 20


def calls_for_a_batch(count: int) -> int:
    """Of the answers to the first disk jobs of a flood."""
    scene, calls = Scene(), deque()
    flood(scene, count)
    news = []
    scene.agent.tell = news.append
    scene.settle(scene.agent.disk_chores)
    sys.setprofile(lambda frame, event, _: calls.append(1) if event == "call" else None)
    try:
        scene.agent.state.handle_all(news, scene.now)
    finally:
        sys.setprofile(None)
    return len(calls)


def test_a_batch_of_events_costs_each_start_in_line_one_step_and_not_one_for_each_event():
    assert (calls_for_a_batch(1100) - calls_for_a_batch(100)) / 1000 < 2 * line.AT_ONCE


def test_jobs_that_share_a_sync_fail_alone_but_all_fail_with_it(tmp_path):
    disk = Disk(Directory(str(tmp_path)))

    def commit(name: str, synced: str) -> actions.DiskJob:
        steps = actions.Rename(f"staging/{name}", f"copies/{name}"), actions.Sync((synced,))
        return actions.DiskJob(1, steps, folder=f"staging/{name}")

    for name in "acd":
        (tmp_path / "staging" / name).mkdir()
    jobs = [commit("a", "copies"), commit("b", "copies"), commit("c", "gone"), commit("d", "gone")]
    assert [isinstance(each, OSError) for each in disk.perform_all(jobs)] == [False, True, True, True]
