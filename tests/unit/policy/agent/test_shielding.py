"""A server is offered before its disk has been read only while it cannot meet the disk."""

import pytest

from tests.support.agent.fake_agent import READINGS, READY_TIMEOUT_S, manifest_of
from tests.support.agent.fake_disk import Weights
from tests.support.agent.scene import MB, Scene, order
from weightline.policy.agent import events
from weightline.policy.agent.locks import LONGEST_DELAY_S, REST_RATIO
from weightline.records.loads import MAIN
from weightline.records.manifests import Manifest
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import State

MODEL = manifest_of("m:1", a=300 * MB, b=300 * MB)
OTHER = manifest_of("other:1", c=300 * MB)


@pytest.fixture
def scene() -> Scene:
    made = Scene(2000 * MB, memory_bytes=1000 * MB)
    made.cache(MODEL)
    return made


def launched(scene: Scene, runtime: str = "cached", model=MODEL, **options) -> str:
    """Leaves every read of the disk itself undone."""

    def checks():
        reads = {each.order.job for each in scene.agent.state.verifier._confirming.values()}
        turns = zip(scene.agent.inspections, scene.agent.read_chores(), strict=True)
        others = *scene.agent.disk_chores(), *scene.agent.lock_chores()
        return [*(turn for job, turn in turns if job not in reads), *others]

    scene.now += 0.01
    start = scene.queue(model, runtime=runtime, **options)
    scene.settle(checks)
    if scene.phase(start) is Phase.PINNED:
        scene.place(start)
        scene.settle(checks)
    return start


def started(scene: Scene, runtime: str = "cached", model=MODEL, **options) -> str:
    start = launched(scene, runtime, model, **options)
    scene.settle(scene.agent.server_chores)
    if scene.phase(start) is Phase.READY:
        scene.change(start, state=State.RUNNING)
    return start


def is_offered(scene: Scene, start: str) -> bool:
    return scene.phase(start) is Phase.READY and not scene.holding(start).reason


def resting(scene: Scene) -> None:
    start = started(scene)
    scene.now += 10
    scene.settle()
    scene.stop(start)


@pytest.mark.parametrize("runtime", ["cached", "held"])
def test_it_is_offered_at_once_and_its_pages_stay_locked_until_the_disk_has_been_read(scene, runtime):
    start = started(scene, runtime)
    assert is_offered(scene, start) and scene.agent.hashed == []
    assert len(scene.agent._locked_files()) == 2 and scene.agent.servers[start].unconfirmed
    scene.settle()
    assert is_offered(scene, start) and sorted(scene.agent.hashed) == ["a", "b"]
    assert not scene.agent._locked_files() and not scene.agent.servers[start].unconfirmed


@pytest.mark.parametrize("runtime", ["engine", "pin"])
def test_a_reader_that_no_keeper_can_hold_or_pause_is_pinned_only_after_the_read(scene, runtime):
    scene.agent.rot_beneath("b")
    start = started(scene, runtime)
    assert scene.phase(start) is Phase.VERIFYING
    scene.settle()
    assert scene.phase(start) is Phase.PINNED and scene.agent.is_whole(MODEL) and not scene.agent.rotten


def test_it_is_launched_only_after_the_read_if_the_lock_fails(scene):
    resting(scene)
    scene.agent.can_lock = False
    start = started(scene)
    assert start not in scene.agent.launches
    scene.settle()
    assert is_offered(scene, start)


def test_it_is_never_launched_if_a_rotten_page_leaves_before_the_lock(scene):
    scene.agent.rot_beneath("a")
    start = scene.queue(MODEL, runtime="cached")
    scene.settle()
    scene.place(start)
    scene.agent.squeeze()
    scene.settle()
    assert scene.holding(start).reason.cause == COPY_DAMAGED and start not in scene.agent.launches


def test_files_too_small_to_be_locked_are_read_first_and_the_rest_later(scene):
    scene.cache(model := manifest_of("m:2", a=300 * MB, b=300 * MB, config=500))
    resting(scene)
    start = started(scene, model=model)
    assert start not in scene.agent.launches
    scene.agent.hashed.clear()
    scene.settle()
    assert is_offered(scene, start) and {*scene.agent.hashed} == {"config"}


@pytest.mark.parametrize("name", ["a", MAIN])
@pytest.mark.parametrize("edited", [{"direct": READINGS["cached"]}, {"direct": READINGS[None]}, {}])
def test_a_hook_waits_for_the_read_as_its_server_was_launched_whatever_became_of_the_runtime(
    scene, name, edited
):
    start = scene.queue(OTHER, runtime="direct")
    scene.settle()
    scene.place(start)
    scene.settle()
    scene.agent.tell(events.RuntimesLoaded(edited))
    scene.agent.rot_beneath("b")
    scene.wait(1)
    order(scene, start, name, MODEL)
    while not scene.agent.hooks:
        scene.agent.chores()[-1]()
    assert not scene.agent.rotten


@pytest.mark.parametrize("has_ring", [False, True])
def test_a_hook_waits_for_the_read_once_its_server_has_a_ring(scene, has_ring):
    start = scene.run(OTHER, runtime="held")
    if has_ring:
        scene.agent.tell(events.RingMade(start))
    scene.agent.rot_beneath("b")
    scene.wait(1)
    order(scene, start, "a", MODEL)
    while not scene.agent.hooks:
        scene.agent.chores()[-1]()
    assert bool(scene.agent.rotten) is not has_ring


def test_no_private_copy_gives_way_to_a_shared_file_whose_disk_was_not_read():
    scene = Scene(2000 * MB, memory_bytes=2000 * MB)
    scene.cache(MODEL)
    scene.agent.rot_beneath("a")
    scene.agent.disk_is_slow = True
    start = scene.queue(manifest_of("m:2", a=300 * MB, new=100 * MB), runtime="held")
    while scene.phase(start) is not Phase.PINNED:
        scene.agent.chores()[-1]()
    scene.place(start)
    while chores := scene.agent.chores():
        chores[-1]()
    assert scene.holding(start).reason.cause == COPY_DAMAGED


def warmed_in_part(scene: Scene) -> Manifest:
    """Of its two files, only the first has been written."""
    scene.want(model := manifest_of("new:1", early=150 * MB, late=150 * MB))
    while "early" not in scene.agent.fetched:
        scene.agent.chores()[0]()
    scene.wait(1)
    return model


def until_given(scene: Scene, start: str) -> None:
    while start not in scene.agent.launches and scene.phase(start) not in (Phase.REJECTED, Phase.EXITED):
        if scene.phase(start) is Phase.PINNED and scene.starts[start].state is State.QUEUED:
            scene.place(start)
        scene.agent.chores()[-1]()


@pytest.mark.parametrize("joins", [False, True])
def test_a_server_is_shielded_from_what_a_fetch_wrote_and_waits_for_no_read(scene, joins):
    model = warmed_in_part(scene) if joins else manifest_of("new:1", early=150 * MB)
    scene.agent.misses_writes.add("late" if joins else "early")
    scene.agent.rot_beneath("early")
    until_given(scene, start := scene.queue(model, runtime="held"))
    server = scene.agent.servers[start]
    assert not scene.agent.hashed and server.unconfirmed
    assert scene.agent._locked_files() == {*server.files.values()}
    scene.settle()
    assert scene.holding(start).reason.cause == COPY_DAMAGED


@pytest.mark.parametrize("runtime", ["engine", "pin", "held"])
@pytest.mark.parametrize("rots", [False, True])
def test_with_no_shield_it_waits_only_for_what_was_written_before_its_request(scene, runtime, rots):
    scene.agent.can_lock, model = False, warmed_in_part(scene)
    if rots:
        scene.agent.rot_beneath("early")
    until_given(scene, start := scene.queue(model, runtime=runtime))
    if rots:
        assert start not in scene.agent.launches or not scene.agent.rotten
    else:
        assert scene.agent.hashed == ["early"]
        scene.settle()
        assert "late" in scene.agent.hashed and not scene.agent.servers[start].unconfirmed


def test_a_held_server_is_let_go_only_on_a_read_although_its_copy_is_newer_than_its_request(scene):
    scene.agent.misses_writes.add("c")
    until_given(scene, start := scene.queue(OTHER, runtime="held"))
    server = scene.agent.servers[start]
    scene.agent.tell(events.ReadsWaiting(start))
    scene.settle()
    assert server.unconfirmed and scene.holding(start).reason.cause == COPY_DAMAGED


def test_after_a_failed_read_the_pages_stay_locked_until_the_server_has_gone(scene):
    scene.agent.rot_beneath("b")
    start = started(scene, keep_if_damaged=True)
    scene.settle()
    scene.agent.squeeze(tell=True)
    assert scene.holding(start).reason.cause == COPY_DAMAGED and scene.inventory == ()
    assert not scene.agent.servers[start].has_wrong_bytes and scene.agent.servers[start].unconfirmed
    scene.stop(start)
    scene.settle()
    assert scene.agent.is_whole(MODEL) and not scene.agent._locked_files()


@pytest.mark.parametrize("who", ["mapper", "agent", "agent, beside a stray file"])
def test_once_the_lock_is_in_doubt_it_is_not_offered_until_the_disk_has_been_read(scene, who):
    resting(scene)
    start = started(scene)
    scene.agent.hashed.clear()
    if "stray" in who:
        scene.agent.disk.write("copies/m@1/stray", Weights(1, None))
        scene.agent.servers[start].files |= {"copies/m@1/stray": scene.agent.disk.find("copies/m@1/stray")}
    scene.agent.kill_mapper() if who == "mapper" else scene.crash()
    scene.settle(scene.agent.disk_chores)
    assert (scene.phase(start), scene.holding(start).reason.cause) == (Phase.READY, "verifying")
    scene.settle()
    assert is_offered(scene, start) and sorted(scene.agent.hashed) == ["a", "b"]


@pytest.mark.parametrize("attached", [False, True])
def test_its_keeper_is_tied_to_the_lock_until_the_disk_has_been_read(scene, attached):
    scene.cache(OTHER)
    server = scene.agent.servers[start := started(scene)]
    if attached:
        scene.settle()
        order(scene, start, "a", OTHER)
        while not scene.agent.hooks:
            scene.agent.chores()[-1]()
    assert not server.is_paused
    scene.agent.kill_mapper()
    assert server.is_paused
    scene.settle()
    assert is_offered(scene, start) and not server.is_paused


def test_it_is_tied_also_to_a_lock_that_is_lost_in_the_step_of_its_launch(scene, monkeypatch):
    state, handle_all = scene.agent.state, scene.agent.state.handle_all

    def handle(event, now):
        is_last_check = isinstance(event, events.Inspected) and scene.agent.locked
        return handle_all([event, *[events.LocksLost(tuple(scene.agent.locked))] * bool(is_last_check)], now)

    monkeypatch.setattr(state, "handle", handle)
    assert scene.agent.servers[launched(scene)].ties


def test_one_whose_lock_is_only_in_doubt_is_paused_only_if_routers_cannot_be_told(scene):
    server = scene.agent.servers[start := started(scene)]
    scene.agent.tell(events.Tick(orders_age_s=60))
    scene.agent.tell(events.Tick(orders_age_s=0))
    scene.agent.tell(events.LocksLost(tuple(scene.agent.locked)))  # One of the two lockers has died.
    assert not server.is_paused
    scene.agent.tell(events.Tick(orders_age_s=60))
    assert server.is_paused
    scene.settle()
    assert is_offered(scene, start) and not server.is_paused


def test_a_stream_of_warm_starts_takes_a_tenth_of_the_disks_time_and_each_is_read_for(scene):
    starts, busy_s = [], 0
    for second in range(1, 401):
        if second % 10 == 0:
            starts.append(started(scene))
            assert is_offered(scene, starts[-1])
        busy_s += (is_reading := bool(scene.agent.inspections))
        scene.wait(1)
        if is_reading and busy_s % 5 == 0:
            scene.settle()
    assert 0 < busy_s <= 400 / (1 + REST_RATIO) + 5
    scene.wait(LONGEST_DELAY_S)
    scene.settle()
    assert not any(scene.agent.servers[start].unconfirmed for start in starts)


@pytest.mark.parametrize("why", ["held", "memory"])
def test_the_read_is_hurried_for_a_held_server_or_a_lack_of_memory(scene, why):
    resting(scene)
    start = started(scene, "held")
    assert not scene.agent.inspections
    news = {
        "held": events.ReadsWaiting(start),
        "memory": events.Tick(memory_is_short=True),
    }
    scene.agent.tell(news[why])
    scene.settle()
    assert not scene.agent._locked_files() and not scene.agent.servers[start].unconfirmed


@pytest.mark.parametrize("is_rotten", [False, True])
def test_the_disk_is_read_for_a_stopping_server_only_if_that_is_held(scene, is_rotten):
    resting(scene)
    if is_rotten:
        scene.agent.rot_beneath("b")
    start = started(scene, "held")
    scene.change(start, state=State.STOPPING)
    scene.wait(2 * LONGEST_DELAY_S)
    assert scene.phase(start) is Phase.STOPPING and not scene.agent.inspections
    scene.agent.tell(events.ReadsWaiting(start))
    assert scene.agent.inspections
    scene.settle(scene.agent.read_chores)
    assert scene.agent.servers[start].unconfirmed is is_rotten


def test_a_server_that_is_let_go_as_it_stops_keeps_the_reason_for_its_stop(scene):
    start = launched(scene, "held")
    scene.wait(2 * READY_TIMEOUT_S)
    scene.agent.tell(events.ReadsWaiting(start))
    scene.settle(scene.agent.read_chores)
    assert not scene.agent.servers[start].unconfirmed and "not ready" in scene.holding(start).reason.message


def test_the_time_for_which_a_server_is_held_does_not_count_against_its_limit(scene):
    start = launched(scene, "held")
    scene.agent.tell(events.ReadsWaiting(start))
    scene.wait(2 * READY_TIMEOUT_S)
    assert (scene.phase(start), scene.holding(start).reason.cause) == (Phase.STARTING, "verifying")
    scene.settle(scene.agent.read_chores)
    scene.wait(READY_TIMEOUT_S - 1)
    assert scene.phase(start) is Phase.STARTING
    scene.wait(2)
    assert scene.phase(start) is Phase.STOPPING


def test_a_held_server_is_not_said_to_be_loading(scene):
    start = launched(scene, "held")
    scene.agent.tell(events.ReadsWaiting(start))
    scene.agent.tell(events.ServerTrouble(start, Reason(Code.NOT_READY, "it does not listen", "loading")))
    scene.wait(10)
    assert scene.holding(start).reason.cause == "verifying"
    scene.settle(scene.agent.read_chores)
    assert scene.holding(start).reason.cause == "loading"


def test_the_read_gives_way_to_a_fetch_but_not_for_ever(scene):
    started(scene)
    assert scene.agent.inspections
    scene.queue(OTHER)
    scene.settle(scene.agent.disk_chores)
    assert scene.agent.fetches and not scene.agent.inspections
    scene.wait(LONGEST_DELAY_S)
    assert scene.agent.inspections


def test_locked_files_count_against_memory_bytes_and_are_not_given_up_for_others():
    scene = Scene(2000 * MB, memory_bytes=700 * MB)
    scene.cache(OTHER, MODEL)
    first, second = started(scene), started(scene, model=OTHER)
    assert is_offered(scene, first) and second not in scene.agent.launches
    assert scene.report.resident == ("m:1",) and len(scene.agent._locked_files()) == 2


def test_a_cold_copy_is_read_once(scene):
    scene.agent.squeeze(tell=True)
    scene.settle()
    start = started(scene, "engine")
    scene.settle()
    assert is_offered(scene, start) and sorted(scene.agent.hashed) == ["a", "b"]


def test_a_small_copy_is_read_before_its_pin_only_while_the_disk_is_quick(scene):
    scene.cache(small := manifest_of("small:1", s=50 * MB))
    first = scene.queue(small, runtime="cached")
    assert scene.phase(first) is Phase.VERIFYING
    scene.now += 1
    scene.agent.tell(events.Tick(done_bytes=dict.fromkeys(scene.agent.inspections, 5 * MB)))
    assert is_offered(scene, started(scene, model=small))


@pytest.mark.parametrize("is_held", [False, True])
def test_a_server_that_could_never_go_on_is_stopped_once_its_copy_is_found_damaged(scene, is_held):
    resting(scene)
    scene.agent.rot_beneath("b")
    start = started(scene, "held", keep_if_damaged=True)
    if is_held:
        scene.agent.tell(events.ReadsWaiting(start))
    scene.wait(2 * LONGEST_DELAY_S)
    scene.settle()
    assert scene.holding(start).reason.cause == COPY_DAMAGED
    assert scene.phase(start) is (Phase.EXITED if is_held else Phase.READY)
