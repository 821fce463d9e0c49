"""A start waits for its own bytes only, and each wait for the disk shows progress or a reason."""

import sys

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import events
from weightline.policy.agent.health import STAY_SLOW_S
from weightline.records.reports import Phase

MODEL = manifest_of("m:1", a=100 * MB, b=100 * MB)


def run_beside_a_stuck_fetch(scene: Scene, big, small) -> tuple[str, str]:
    waiting = scene.queue(big)
    scene.settle(scene.agent.disk_chores)
    start, agent = scene.queue(small), scene.agent

    def all_but_the_big_fetch():
        copy = agent.state.store.usage.copies[big.version]
        return [chore for chore in agent.chores() if getattr(chore, "args", (0, 0))[1] != copy.job]

    scene.settle(all_but_the_big_fetch)
    return waiting, start


def test_a_small_version_does_not_wait_for_a_big_one_that_has_some_of_its_files():
    scene = Scene()
    big = manifest_of("big:1", licence=2000, tokenizer=9 * MB, weights=800 * MB)
    small = manifest_of("small:1", licence=2000, tokenizer=9 * MB, own=MB)
    waiting, start = run_beside_a_stuck_fetch(scene, big, small)
    assert (scene.phase(waiting), scene.phase(start)) == (Phase.FETCHING, Phase.PINNED)
    scene.settle()
    assert scene.phase(waiting) is Phase.PINNED and scene.agent.fetched.count("tokenizer") == 1


def test_a_release_with_the_same_weights_fetches_only_its_own_file_beside_them():
    scene = Scene()
    first, second = (manifest_of(f"m:{n}", weights=800 * MB, **{f"config{n}": 100}) for n in (1, 2))
    starts = run_beside_a_stuck_fetch(scene, first, second)
    assert scene.agent.fetched == ["config2"]
    scene.settle()
    assert {scene.phase(start) for start in starts} == {Phase.PINNED}
    assert scene.agent.fetched == ["config2", "config1", "weights"]


def flushing(scene: Scene) -> tuple[str, int]:
    start = scene.queue(MODEL)
    while not scene.agent.flushes:
        scene.agent.chores()[0]()
    return start, next(iter(scene.agent.flushes))


def test_a_slow_flush_is_progress_and_a_stuck_one_has_a_reason():
    scene = Scene()
    _, job = flushing(scene)
    for megabytes in range(10, 200, 10):
        scene.now += 2
        scene.agent.tell(events.Tick(done_bytes={job: megabytes * MB}))
        assert [(work.done_bytes, work.reason) for work in scene.report.work] == [(megabytes * MB, None)]
    scene.wait(5)
    assert scene.report.work[0].reason.cause == "slow_disk"


def test_no_other_start_waits_for_a_flush():
    scene = Scene()
    _, job = flushing(scene)
    del scene.agent.flushes[job]
    scene.run(manifest_of("other:1", c=MB))
    assert scene.inventory == ("other:1",)


def test_a_wait_for_the_disk_before_the_fetch_or_the_launch_has_a_reason():
    scene = Scene()
    start = scene.queue(MODEL)
    scene.wait(5)
    assert scene.report.work[0].reason.cause == "slow_disk"
    scene.agent.tell(events.Tick(shortage="too many open files"))
    assert "too many open files" in scene.report.work[0].reason.message
    scene.settle()
    scene.place(start)
    scene.wait(5)
    assert "before the launch" in scene.holding(start).reason.message
    scene.settle()
    assert (scene.phase(start), scene.holding(start).reason) == (Phase.READY, None)


def test_a_slow_disk_is_reported_until_it_has_been_well_for_a_while():
    scene = Scene()
    for delay_s, later_s, slow in ((0.5, 0, False), (3, 0, True), (0, 5, True), (0, STAY_SLOW_S, False)):
        scene.now += later_s
        scene.agent.tell(events.Tick(disk_delay_s=delay_s))
        assert scene.report.slow_disk is slow


def lines_run_for_a_warm_start(files_in_other_copies: int) -> int:
    scene, lines = Scene(), 0
    others = {f"f{index}": 500 for index in range(files_in_other_copies)}
    scene.cache(manifest_of("other:1", **others), manifest_of("other:2", **others), MODEL)

    def count(frame, *_):
        nonlocal lines
        lines += "weightline/policy" in frame.f_code.co_filename
        return count

    tracer = sys.gettrace()
    sys.settrace(count)
    try:
        scene.cache(MODEL)
    finally:
        sys.settrace(tracer)
    return lines


def test_the_work_of_a_warm_start_does_not_grow_with_the_files_of_other_copies():
    assert lines_run_for_a_warm_start(60) == lines_run_for_a_warm_start(1)
