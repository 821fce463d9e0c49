"""From queued to exited, on the state machine alone."""

import pytest
from msgspec.structs import replace

from tests.support.agent.fake_agent import READY_TIMEOUT_S, manifest_of
from tests.support.agent.scene import MB, SPEC, Scene
from weightline.policy.agent import events
from weightline.records.machines import Machine
from weightline.records.orders import Orders
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase
from weightline.records.starts import State

MODEL = manifest_of("m:1", a=100 * MB, b=100 * MB)


def test_a_start_waits_with_progress_and_runs_only_when_pinned_and_placed():
    scene = Scene()
    start = scene.queue(MODEL)
    scene.settle(scene.agent.disk_chores)
    (job,) = scene.agent.fetches
    work = CopyWork("m:1", Phase.FETCHING, 80 * MB, 200 * MB)
    scene.agent.tell(events.Tick({job: work}))
    assert (scene.phase(start), scene.report.work, scene.inventory) == (Phase.FETCHING, (work,), ())
    scene.settle()
    assert (scene.phase(start), scene.agent.launches) == (Phase.PINNED, [])
    scene.place(start)
    scene.settle()
    assert (scene.phase(start), scene.holding(start).model_dir) == (Phase.READY, "/copies/m@1")


def test_placed_without_a_pin_never_launches():
    scene = Scene()
    start = scene.queue(MODEL)
    scene.place(start)
    scene.settle()
    assert (scene.phase(start), scene.agent.launches) == (Phase.EXITED, [])


def test_a_placement_made_for_an_earlier_process_never_launches():
    scene = Scene()
    start = scene.queue(MODEL)
    scene.settle()
    scene.crash()
    scene.settle()
    assert scene.phase(start) is Phase.PINNED
    scene.change(start, state=State.PLACED, incarnation=scene.incarnation - 1)
    assert (scene.holding(start).reason.code, scene.agent.launches) == (Code.MACHINE_RESTARTED, [])


def pinned_and_placed_behind_its_back(scene: Scene) -> str:
    start = scene.queue(MODEL)
    scene.settle()
    scene.starts[start] = replace(scene.starts[start], state=State.PLACED, incarnation=scene.incarnation)
    return start


def test_a_pin_outlives_agents_that_crash_before_the_launch_and_is_used_once():
    scene = Scene()
    start = pinned_and_placed_behind_its_back(scene)
    scene.crash()
    scene.agent.hashed.clear()
    scene.crash()
    scene.settle()
    assert (scene.phase(start), scene.agent.hashed, scene.agent.pins) == (Phase.READY, ["a", "b"], {})
    scene.agent.servers.clear()
    scene.crash()
    scene.settle()
    assert (scene.holding(start).reason.code, scene.agent.launches) == (Code.MACHINE_RESTARTED, [start])


def test_an_inherited_pin_launches_nothing_on_a_copy_that_has_rotted():
    scene = Scene()
    start = pinned_and_placed_behind_its_back(scene)
    scene.agent.corrupt("a", silently=True)
    scene.crash()
    scene.settle()
    assert (scene.holding(start).reason.code, scene.agent.launches) == (Code.DISK_ERROR, [])
    assert scene.agent.pins == {}


def test_an_inherited_pin_launches_nothing_on_a_disk_from_another_cluster():
    scene, elsewhere = Scene(), Scene()
    elsewhere.cache(manifest_of("m:1", impostor=100 * MB))
    start = pinned_and_placed_behind_its_back(scene)
    scene.agent.disk = elsewhere.agent.disk
    scene.crash()
    scene.settle()
    scene.wait(1)
    assert (scene.holding(start).reason.code, scene.agent.launches) == (Code.DISK_ERROR, [])


@pytest.mark.parametrize("change", [{"attempt": 2}, {"incarnation": 99}, {"state": State.STOPPING}])
def test_an_inherited_pin_serves_only_the_placement_that_it_was_granted_for(change):
    scene = Scene()
    start = pinned_and_placed_behind_its_back(scene)
    scene.starts[start] = replace(scene.starts[start], **change)
    scene.crash()
    scene.settle()
    assert (scene.phase(start), scene.agent.launches, scene.agent.pins) == (Phase.EXITED, [], {})


def test_a_server_that_exits_is_not_launched_again():
    scene = Scene()
    start = scene.queue(MODEL)
    scene.settle()
    scene.place(start)
    scene.settle()
    scene.agent.end_server(start)
    scene.send_orders()
    assert (scene.holding(start).reason.code, scene.agent.launches) == (Code.SERVER_EXITED, [start])


def test_a_pin_belongs_to_one_attempt():
    scene = Scene()
    start = scene.queue(MODEL)
    scene.settle()
    scene.change(start, attempt=2, state=State.PLACED, incarnation=scene.incarnation)
    assert (scene.phase(start), scene.agent.launches) == (Phase.EXITED, [])


def test_older_orders_are_ignored():
    scene = Scene()
    start = scene.queue(MODEL)
    scene.settle()
    scene.agent.tell(Orders(1, 1, Machine("m0", SPEC, 1, ""), ()))
    assert scene.phase(start) is Phase.PINNED


def test_a_server_survives_a_missing_record_but_not_being_listed_as_lost():
    scene = Scene()
    start = scene.run(MODEL)
    scene.drop(start)
    scene.crash()
    scene.settle()
    assert scene.phase(start) is Phase.READY
    scene.lost = (start,)
    scene.send_orders()
    assert scene.phase(start) is Phase.STOPPING
    scene.settle()
    assert scene.agent.servers == {}


def test_a_launch_waits_until_its_gpus_are_really_free():
    scene = Scene()
    stray = scene.run(MODEL, gpus=(0, 1))
    scene.drop(stray)
    start = scene.queue(MODEL, gpus=(1,))
    scene.settle()
    scene.place(start)
    assert stray in scene.holding(start).reason.message
    scene.agent.end_server(stray)
    scene.settle(scene.agent.read_chores)
    assert (scene.phase(start), scene.holding(start).reason) == (Phase.STARTING, None)


def test_a_server_that_is_never_ready_is_stopped_and_keeps_its_pin_until_it_has_gone():
    scene = Scene()
    start = scene.queue(MODEL)
    scene.settle()
    scene.place(start)
    scene.settle(scene.agent.read_chores)
    scene.wait(READY_TIMEOUT_S)
    assert (scene.phase(start), scene.holding(start).model_dir) == (Phase.STOPPING, "/copies/m@1")
    scene.settle()
    assert (scene.phase(start), scene.holding(start).reason.code) == (Phase.EXITED, Code.NOT_READY)


@pytest.mark.parametrize("clock_ahead_s", [0, 60, -60])
def test_a_draining_server_gets_no_signal_until_the_scheduler_ends_the_drain(clock_ahead_s):
    scene = Scene()
    start = scene.run(MODEL)
    scene.change(start, state=State.STOPPING, stop_at=scene.now - clock_ahead_s + 5)
    scene.wait(4)
    assert not scene.agent.servers[start].stopping
    scene.change(start, stop_at=None)
    assert scene.agent.servers[start].stopping


@pytest.mark.parametrize("code", [Code.ORIGIN_CHANGED, Code.DISK_ERROR])
def test_a_fetch_that_cannot_finish_rejects_every_start_that_waits_for_it(code):
    scene = Scene()
    scene.agent.fetch_error = Reason(code, "w/a is gone")
    starts = [scene.queue(MODEL) for _ in range(3)]
    scene.settle()
    assert {(scene.phase(s), scene.holding(s).reason.code) for s in starts} == {(Phase.REJECTED, code)}


def test_starts_share_one_fetch_which_resumes_after_a_crash():
    scene = Scene()
    starts = [scene.queue(MODEL) for _ in range(8)]
    while not scene.agent.fetched:
        scene.agent.chores()[0]()
    scene.crash()
    scene.settle()
    assert {scene.phase(start) for start in starts} == {Phase.PINNED}
    assert scene.agent.fetched == ["a", "b"]


def test_a_start_that_preempts_is_pinned_beside_the_loser_and_launched_on_its_gpus_across_a_restart():
    scene = Scene()
    loser, winner = scene.run(manifest_of("batch:1", c=MB), gpus=(1,)), scene.queue(MODEL)
    scene.change(winner, awaited_gpus=(1,))
    scene.settle()
    assert (scene.phase(loser), scene.phase(winner)) == (Phase.READY, Phase.PINNED)
    scene.stop(loser)
    scene.change(winner, gpus=(1,), awaited_gpus=())
    scene.starts[winner] = replace(scene.starts[winner], state=State.PLACED, incarnation=scene.incarnation)
    scene.crash()
    scene.settle()
    assert scene.agent.servers[winner].start.gpus == (1,)


def test_a_server_that_an_older_agent_launched_is_reported_with_the_team_in_its_orders():
    scene = Scene()
    start = scene.run(MODEL)
    scene.change(start, spec=replace(scene.starts[start].spec, team="search"))
    scene.wait(1)
    assert scene.holding(start).spec.team == "search"


def test_a_running_server_is_reported_as_preemptible_only_while_its_orders_say_so():
    scene = Scene()
    start = scene.run(MODEL, gpus=tuple(range(SPEC.gpus)))
    for preemptible in True, False:
        scene.change(start, spec=replace(scene.starts[start].spec, preemptible=preemptible))
        scene.wait(1)
        assert scene.holding(start).spec.preemptible == preemptible
