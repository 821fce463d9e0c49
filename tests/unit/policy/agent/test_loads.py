"""A running server's further copies are pinned, checked and offered under the rules of a launch."""

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene, order
from weightline.policy.agent import events
from weightline.records.loads import MAIN, STILL_IN_USE, Goal, Load, Step, Wanted
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import State

OLD, NEW = manifest_of("m:1", old=200 * MB), manifest_of("m:2", new=200 * MB)
ADAPTER, LARGE = manifest_of("a:1", small=MB), manifest_of("a:2", large=200 * MB)


def serving(scene: Scene, runtime: str = "cached", **fields: object) -> str:
    start = scene.queue(OLD, (0,), runtime=runtime)
    scene.change(start, **fields)
    scene.settle()
    scene.place(start)
    scene.settle()
    scene.change(start, state=State.RUNNING)
    return start


def load_of(scene: Scene, start: str, wanted: Wanted) -> Load | None:
    return next((load for load in scene.holding(start).loads if load.key == wanted.key), None)


def without_hooks(scene: Scene):
    return lambda: [*scene.agent.disk_chores(), *scene.agent.fetch_chores(), *scene.agent.read_chores()]


def test_an_attachment_stays_pinned_until_the_server_has_let_go_even_if_the_agent_restarts():
    start = serving(scene := Scene(500 * MB))
    wanted = order(scene, start, "a", LARGE)
    scene.settle()
    assert load_of(scene, start, wanted) == Load(*wanted.key)
    order(scene, start, "a", LARGE, Goal.GONE)
    scene.crash()
    crowding = scene.queue(NEW)
    scene.settle(without_hooks(scene))
    assert (scene.phase(crowding), load_of(scene, start, wanted).step) == (Phase.REJECTED, Step.UNLOADING)
    scene.settle()
    scene.run(NEW)
    assert load_of(scene, start, wanted) == Load(*wanted.key, Step.GONE)
    scene.attachments.clear()
    scene.send_orders()
    assert not scene.holding(start).loads and not scene.agent.servers[start].loads


@pytest.mark.parametrize("name", ["b", MAIN])
@pytest.mark.parametrize("ahead", [Goal.LOADED, Goal.GONE])
def test_a_copy_that_is_damaged_while_another_hook_runs_is_not_loaded(name, ahead):
    start = serving(scene := Scene())
    order(scene, start, "a", ADAPTER)
    if ahead is Goal.GONE:
        scene.settle()
        order(scene, start, "a", ADAPTER, Goal.GONE)
    scene.settle(without_hooks(scene))
    wanted = order(scene, start, name, NEW)
    scene.settle(without_hooks(scene))
    scene.agent.corrupt("new")
    scene.settle()
    assert (start, wanted) not in scene.agent.hooks and load_of(scene, start, wanted).step is Step.GONE


def test_a_detached_copy_that_is_still_in_use_holds_up_no_hook():
    start = serving(scene := Scene())
    old = order(scene, start, "a", ADAPTER)
    scene.settle()
    order(scene, start, "a", ADAPTER, Goal.GONE)
    new = order(scene, start, "a", LARGE, serial=2)
    scene.settle(without_hooks(scene))
    loads = scene.agent.servers[start].loads
    loads[old.key].step, loads[new.key].step = Step.GONE, Step.STAGED
    scene.agent.tell(events.LoadMoved(start, Load(*new.key, Step.STAGED)))
    scene.agent.tell(events.LoadMoved(start, Load(*old.key, Step.UNLOADING), is_freeing=True))
    scene.settle()
    assert (load_of(scene, start, old).step, load_of(scene, start, new).step) == (Step.UNLOADING, Step.LOADED)


def test_many_attachments_are_each_checked_for_their_own_hook_and_not_for_every_other():
    start = serving(scene := Scene())
    for number in range(20):
        order(scene, start, f"a{number}", manifest_of(f"a:{number}", **{f"small{number}": 100}))
    scene.settle()
    assert len(scene.agent.hooks) == 20
    assert max(scene.agent.hashed.count(f"small{number}") for number in range(20)) <= 4


def test_orders_that_leave_a_load_out_drop_it_only_if_its_hook_has_not_begun():
    start = serving(scene := Scene())
    kept = order(scene, start, "a", ADAPTER)
    order(scene, start, MAIN, NEW, Goal.STAGED)
    scene.settle()
    scene.attachments.clear()
    scene.change(start, reload=None)
    scene.settle()
    assert scene.holding(start).loads == (Load(*kept.key),)
    assert [*scene.agent.state.holdings.pinned()] == ["m:1", "a:1"]


def test_a_refused_attachment_is_not_tried_again_and_leaves_the_server_alone():
    start = serving(scene := Scene())
    scene.agent.hook_fails = lambda _: True
    wanted = order(scene, start, "a", ADAPTER)
    for _ in range(2):
        scene.settle()
        load = load_of(scene, start, wanted)
        assert (load.step, load.reason.cause, scene.phase(start)) == (Step.GONE, "hook_refused", Phase.READY)
        scene.crash()


def test_a_load_with_no_room_says_so():
    start = serving(scene := Scene(300 * MB))
    wanted = order(scene, start, "a", LARGE)
    scene.settle()
    assert load_of(scene, start, wanted).reason.code is Code.NO_DISK_SPACE
    assert scene.holding(start).reason is None


@pytest.mark.parametrize("deployment", ["d", None])
def test_a_server_that_keeps_a_detached_copy_is_stopped_only_if_it_will_be_replaced(deployment):
    start = serving(scene := Scene(), deployment=deployment)
    order(scene, start, "a", ADAPTER)
    scene.settle()
    kept = Load(
        *order(scene, start, "a", ADAPTER, Goal.GONE).key,
        Step.UNLOADING,
        Reason(Code.STALLED, "", STILL_IN_USE),
    )
    scene.agent.tell(events.LoadMoved(start, kept))
    assert scene.holding(start).loads == (kept,)
    assert scene.phase(start) is (Phase.STOPPING if deployment else Phase.READY)


def test_a_reload_names_the_old_version_and_gets_no_traffic_until_it_has_ended():
    start = serving(scene := Scene())
    wanted = order(scene, start, MAIN, NEW, Goal.STAGED)
    scene.settle()
    assert (load_of(scene, start, wanted).step, scene.holding(start).reason) == (Step.STAGED, None)
    order(scene, start, MAIN, NEW)
    for _ in range(2):
        scene.settle(without_hooks(scene))
        holding = scene.holding(start)
        assert (holding.spec.version, holding.reason.cause) == ("m:1", "reloading")
        scene.crash()
    for _ in range(2):
        scene.settle()
        holding = scene.holding(start)
        assert (holding.spec.version, holding.model_dir, holding.reason) == ("m:2", "/copies/m@2", None)
        assert holding.loads == (Load(*wanted.key),) and [*scene.agent.state.holdings.pinned()] == ["m:2"]
        scene.crash()


@pytest.mark.parametrize(("runtime", "step"), [("cached", Step.LOADED), ("direct", Step.WAITING)])
def test_a_load_waits_for_the_write_back_only_if_a_launch_would(runtime, step):
    start = serving(scene := Scene(memory_bytes=900 * MB), runtime)
    agent, wanted = scene.agent, order(scene, start, MAIN, NEW)
    agent.disk_is_slow = True
    scene.settle(
        lambda: [each for each in agent.chores() if getattr(each, "args", [0])[0] is not agent.flushes]
    )
    assert agent.flushes and load_of(scene, start, wanted).step is step


def test_a_newer_release_gets_the_room_of_the_staged_one_that_it_replaces():
    start = serving(scene := Scene(500 * MB))
    order(scene, start, MAIN, NEW, Goal.STAGED)
    scene.settle()
    wanted = order(scene, start, MAIN, LARGE, Goal.STAGED, serial=2)
    scene.settle()
    assert load_of(scene, start, wanted) == Load(*wanted.key, Step.STAGED)


def test_a_copy_that_goes_wrong_while_it_is_staged_never_reaches_the_hook():
    start = serving(scene := Scene())
    order(scene, start, MAIN, NEW, Goal.STAGED)
    scene.settle()
    scene.agent.write_through_mapping("new")
    wanted = order(scene, start, MAIN, NEW)
    scene.settle()
    assert load_of(scene, start, wanted).reason.cause == "copy_damaged"
    assert not scene.agent.hooks and scene.holding(start).reason is None and scene.agent.is_whole(NEW)


@pytest.mark.parametrize("runtime", ["cached", "held", "engine", "direct"])
@pytest.mark.parametrize("name", ["a", MAIN])
def test_rot_beneath_a_resident_copy_is_found_behind_the_load(runtime, name):
    """The fake agent checks that nothing is offered on rot that is not locked in memory."""
    scene = Scene(memory_bytes=600 * MB)
    scene.cache(LARGE)
    start = serving(scene, runtime, deployment="d")
    scene.agent.rot_beneath("large")
    scene.wait(1)
    wanted, was_offered = order(scene, start, name, LARGE), False
    while chores := scene.agent.chores():
        chores[-1]()
        was_offered |= load_of(scene, start, wanted) == Load(*wanted.key) and bool(scene.agent.rotten)
    assert was_offered == (runtime in ("cached", "held")) and scene.agent.is_whole(LARGE)
    if runtime in ("engine", "direct"):
        assert load_of(scene, start, wanted) == Load(*wanted.key)
    else:
        assert (load_of(scene, start, wanted) or scene.holding(start)).reason.cause == "copy_damaged"
        assert scene.phase(start) is (Phase.READY if name else Phase.EXITED)


def test_a_process_starts_up_beside_the_fetch_and_is_launched_only_once_placed():
    scene = Scene()
    start = scene.queue(OLD, (0,), runtime="prestart")
    (process,) = scene.agent.prestarted.values()
    scene.settle()
    scene.crash()
    scene.settle()
    assert (scene.phase(start), scene.holding(start).prestart.took_s) == (Phase.PINNED, 1.0)
    assert scene.agent.prestarted[start] is process and not scene.agent.launches
    scene.place(start)
    scene.settle()
    assert scene.phase(start) is Phase.READY


def test_the_next_start_on_its_gpus_waits_until_a_prestarted_process_has_gone():
    scene = Scene()
    scene.drop(moved := scene.queue(OLD, (0,), runtime="prestart"))
    start = scene.queue(NEW, (0,))
    scene.settle(without_hooks(scene))
    scene.place(start)
    scene.settle(without_hooks(scene))
    assert moved in scene.holding(start).reason.message
    scene.settle()
    assert scene.phase(start) is Phase.READY


@pytest.mark.parametrize("is_placed", [True, False])
def test_a_prestarted_process_is_reported_on_its_gpus_until_it_has_gone(is_placed):
    scene = Scene()
    start = scene.queue(OLD, (0,), runtime="prestart")
    scene.settle(without_hooks(scene))
    if is_placed:
        scene.place(start)
        scene.change(start, state=State.STOPPING)
    else:
        scene.drop(start)
    scene.agent.tell(events.ServerTrouble(start, stuck := Reason(Code.STALLED, "it is stuck", "unkillable")))
    held = scene.holding(start)
    assert held and (held.phase, held.gpus, held.reason) == (Phase.STOPPING, (0,), stuck)
    scene.settle()
    assert scene.phase(start) is (Phase.EXITED if is_placed else None)


def test_a_queued_start_is_rejected_only_once_its_prestarted_process_has_gone():
    scene = Scene()
    start = scene.queue(OLD, (0,), runtime="prestart")
    scene.agent.state.holdings.reject({OLD.version: Reason(Code.DISK_ERROR, "the disk has failed")}, {})
    scene.change(start)
    assert start in scene.agent.prestarted and scene.phase(start) is Phase.WAITING
    scene.settle()
    assert not scene.agent.prestarted and scene.phase(start) is Phase.REJECTED


def test_a_prestarted_process_that_dies_fails_its_start_only_if_it_does_so_again_once_placed():
    scene = Scene()
    scene.agent.end_prestart(start := scene.queue(OLD, (0,), runtime="prestart"))
    scene.settle()
    assert scene.phase(start) is Phase.PINNED and not scene.agent.prestarted
    scene.place(start)
    scene.agent.end_prestart(start)
    assert (scene.phase(start), scene.holding(start).reason.code) == (Phase.EXITED, Code.SERVER_EXITED)
