"""What the state machine keeps in memory, when it trusts it, and when it pins before the write-back."""

from itertools import count
from random import Random

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import events
from weightline.policy.agent.stages import LOAD_AFTER_S
from weightline.policy.agent.verifier import MEND_AFTER_S
from weightline.records.reasons import Code
from weightline.records.reports import Phase

MODEL = manifest_of("m:1", a=100 * MB, b=100 * MB)
SECOND, THIRD = (manifest_of(f"m:{name}", **{name: 200 * MB}) for name in "cd")


def load(scene: Scene, *manifests) -> None:
    for manifest in manifests:
        scene.cache(manifest)
        scene.wait(LOAD_AFTER_S)
        scene.settle()
    scene.agent.hashed.clear()


@pytest.fixture
def scene():
    scene = Scene(memory_bytes=450 * MB)
    load(scene, MODEL)
    return scene


def test_a_fetched_copy_becomes_resident_and_is_not_read_however_old(scene):
    scene.want(reread=("m:1",))
    scene.wait(100 * 60)
    assert scene.report.resident == ("m:1",)
    scene.run(MODEL)
    assert scene.agent.hashed == []


def test_a_restart_costs_one_read(scene):
    scene.crash()
    scene.settle()
    assert scene.report.resident == ()
    for _ in range(2):
        scene.cache(MODEL)
        scene.wait(2 * 60)
    assert (scene.agent.hashed, scene.report.resident) == (["a", "b"], ("m:1",))


@pytest.mark.parametrize("noticed", [False, True])
def test_rot_beneath_pages_that_left_is_found_however_recent_the_last_check(scene, noticed):
    scene.agent.rot_beneath("b")
    scene.cache(MODEL)
    scene.agent.squeeze(tell=noticed)
    assert scene.report.resident == (() if noticed else ("m:1",))
    scene.run(MODEL)
    assert scene.agent.is_whole(MODEL) and scene.agent.fetched == ["a", "b", "b"]


def test_a_few_holes_are_hashed_before_a_start_has_to_wait_for_them(scene):
    scene.agent.squeeze()
    scene.agent.tell(events.MemoryLost((), holed=tuple(scene.agent.mapped)))
    scene.wait(MEND_AFTER_S)
    scene.settle()
    assert scene.agent.hashed == ["a", "b"]
    scene.run(MODEL)
    assert scene.agent.hashed == ["a", "b"]


def test_a_runtime_with_direct_reads_gets_a_copy_that_was_read_from_the_disk(scene):
    scene.agent.rot_beneath("b")
    start = scene.queue(MODEL, runtime="direct")
    scene.settle()
    assert scene.phase(start) is Phase.PINNED and scene.agent.fetched == ["a", "b", "b"]
    scene.agent.hashed.clear()
    scene.wait(10.1)
    scene.place(start)
    scene.settle()
    assert (scene.phase(start), scene.agent.hashed) == (Phase.READY, ["a", "b"])


@pytest.mark.parametrize(
    ("unload", "running", "kept"), [((), False, "m:c"), (("m:c",), False, "m:1"), (("m:1",), True, "m:1")]
)
def test_the_least_recently_used_makes_room_unless_the_scheduler_or_a_pin_says_otherwise(
    scene, unload, running, kept
):
    load(scene, SECOND)
    scene.want(unload=unload)
    if running:
        scene.run(MODEL)
    load(scene, THIRD)
    assert scene.report.resident == (kept, "m:d")


def test_a_copy_larger_than_the_memory_displaces_nothing_and_is_read_for_each_start_but_the_first(scene):
    scene.cache(large := manifest_of("large:1", x=250 * MB, y=250 * MB))
    assert (scene.report.resident, scene.agent.hashed) == (("m:1",), [])
    scene.run(large)
    assert (scene.report.resident, scene.agent.hashed) == (("m:1",), ["x", "y"])


def test_more_expected_copies_than_fit_do_not_displace_each_other(scene):
    load(scene, SECOND, THIRD)
    scene.want(reread=("m:1", "m:c", "m:d"))
    scene.settle()
    assert (scene.report.resident, scene.agent.hashed) == (("m:c", "m:d"), [])


@pytest.fixture
def flushing():
    """A start of MODEL is pinned, and its copy's flush stands still."""
    scene = Scene(memory_bytes=450 * MB)
    scene.agent.disk_is_slow = True
    start = scene.queue(MODEL)
    without_flushes(scene)
    assert (scene.phase(start), scene.inventory) == (Phase.PINNED, ())
    return scene, start


def without_flushes(scene: Scene) -> None:
    agent = scene.agent
    scene.settle(
        lambda: [chore for chore in agent.chores() if agent.flushes not in getattr(chore, "args", ())]
    )


def test_a_server_runs_before_the_write_back_and_its_copy_is_listed_only_after(flushing):
    scene, start = flushing
    scene.place(start)
    others = [scene.queue(MODEL, runtime=runtime) for runtime in ("pin", "direct")]
    without_flushes(scene)
    assert {scene.phase(other) for other in others} == {Phase.FETCHING}
    scene.settle()
    assert (scene.phase(start), scene.inventory) == (Phase.READY, ("m:1",))
    assert {scene.phase(other) for other in others} == {Phase.PINNED}


@pytest.mark.parametrize(("memory_bytes", "count"), [(150 * MB, 1), (350 * MB, 1), (450 * MB, 2)])
def test_starts_whose_private_copies_would_not_fit_wait_for_the_write_back(memory_bytes, count):
    scene = Scene(memory_bytes=memory_bytes)
    scene.agent.disk_is_slow = True
    starts = [scene.queue(MODEL) for _ in range(count)]
    without_flushes(scene)
    assert {scene.phase(start) for start in starts} == {Phase.FETCHING}


def test_a_private_copy_counts_for_as_long_as_its_server_lives(flushing):
    scene, start = flushing
    scene.place(start)
    without_flushes(scene)
    scene.settle()
    later = scene.queue(SECOND)
    without_flushes(scene)
    assert scene.phase(later) is Phase.FETCHING


@pytest.mark.parametrize(("folder", "phase"), [("m@1", Phase.PINNED), ("other@1", Phase.FETCHING)])
def test_or_until_its_keeper_has_freed_it(flushing, folder, phase):
    scene, start = flushing
    scene.place(start)
    without_flushes(scene)
    scene.settle()
    scene.agent.tell(events.PrivateCopyFreed(start, folder))
    later = scene.queue(SECOND)
    without_flushes(scene)
    assert scene.phase(later) is phase


@pytest.mark.parametrize("launched", [False, True])
def test_a_failed_write_back_lists_nothing_and_leaves_a_servers_folder_alone(flushing, launched):
    scene, start = flushing
    if launched:
        scene.place(start)
        without_flushes(scene)
        assert scene.phase(start) is Phase.READY
    scene.agent.disk_fails = iter([True, *[False] * 999]).__next__
    scene.agent.rot_beneath("a")
    scene.settle()
    if launched:
        assert (scene.inventory, scene.agent.offered) == ((), {})
        scene.stop(start)
    else:
        assert scene.holding(start).reason.code is Code.DISK_ERROR
    assert scene.inventory == ("m:1",) and scene.agent.fetched == ["a", "b", "a"]


@pytest.mark.parametrize("launched", [False, True])
def test_the_next_agent_takes_up_the_flush_under_an_early_pin(flushing, launched):
    scene, start = flushing
    scene.place(start)
    if launched:
        without_flushes(scene)
    scene.agent.restart()
    scene.settle()
    scene.welcome()
    scene.settle()
    assert (scene.phase(start), scene.inventory, scene.agent.fetched) == (Phase.READY, ("m:1",), ["a", "b"])


def test_a_loss_of_power_at_any_step_behind_an_early_server_lists_no_torn_copy():
    for steps in count():
        for seed in range(10):
            scene = Scene(memory_bytes=450 * MB)
            scene.agent.disk_is_slow = True
            start = scene.queue(MODEL)
            without_flushes(scene)
            scene.place(start)
            without_flushes(scene)
            assert (scene.phase(start), scene.inventory) == (Phase.READY, ())
            for _ in range(steps):
                if not scene.agent.chores():
                    assert steps > 10
                    return
                scene.agent.chores()[0]()
            reported = scene.inventory
            scene.agent.lose_power(Random(seed))
            scene.welcome()
            scene.settle()
            assert {*reported} <= {*scene.inventory} and (not scene.inventory or scene.agent.is_whole(MODEL))
            scene.run(MODEL)
            assert scene.agent.is_whole(MODEL)


def test_an_expected_copy_whose_resident_file_looks_changed_is_checked_and_not_looked_at_for_ever():
    scene = Scene(memory_bytes=1000 * MB)
    scene.cache(MODEL)
    scene.agent.disk.find("copies/m@1/w/a").changed += 1000
    scene.agent.tell(events.DamageSuspected("b"))
    scene.settle()
    scene.wait(60)
    scene.want(reread=("m:1",))
    scene.settle()
    assert scene.report.resident == ("m:1",)
