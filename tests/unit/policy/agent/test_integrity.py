"""Re-reading, repair, crashes and failing disks."""

from random import Random

import pytest
from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.fake_disk import FakeDisk
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import actions, events
from weightline.policy.footprint import Room
from weightline.records.reasons import Code
from weightline.records.reports import Phase

MODEL = manifest_of("m:1", a=300 * MB, b=300 * MB)
OTHER = manifest_of("m:2", a=300 * MB, c=500 * MB)


def test_a_copy_with_no_proof_is_read_for_each_pin_and_launch_and_concurrent_starts_share_a_read():
    scene = Scene()
    scene.agent.can_lease = False
    scene.cache(MODEL, MODEL)
    assert scene.agent.hashed == ["a", "b"] * 4
    starts = [scene.queue(MODEL) for _ in range(3)]
    assert (scene.report.resident, scene.report.work[0].phase) == ((), Phase.VERIFYING)
    scene.settle()
    assert scene.agent.hashed == ["a", "b"] * 5 and {scene.phase(start) for start in starts} == {Phase.PINNED}


def test_neither_a_fetch_nor_the_agents_own_linking_causes_a_read():
    scene = Scene(2000 * MB, memory_bytes=2000 * MB)
    scene.cache(MODEL, OTHER, OTHER, MODEL)
    assert scene.agent.hashed == []


def test_a_copy_that_starts_are_expected_on_is_read_once_ahead_of_them():
    scene = Scene(memory_bytes=1000 * MB)
    scene.cache(MODEL)
    scene.crash()
    scene.want(reread=("m:1",))
    for _ in range(30):
        scene.settle()
        scene.wait(10)
        assert (scene.report.resident, scene.agent.hashed) == (("m:1",), ["a", "b"])


@pytest.mark.parametrize("runtime", [None, "direct"])
@pytest.mark.parametrize("memory_bytes", [0, 100 * MB, 1000 * MB])
@pytest.mark.parametrize("earlier_starts", [1, 2])
def test_rot_is_found_at_the_very_moment_after_a_fetch_or_a_read(runtime, memory_bytes, earlier_starts):
    scene = Scene(memory_bytes=memory_bytes)
    for _ in range(earlier_starts):
        start = scene.queue(MODEL, runtime=runtime)
        scene.settle()
        scene.drop(start)
    scene.agent.corrupt("b", silently=True)
    start = scene.queue(MODEL, runtime=runtime)
    scene.settle()
    assert scene.phase(start) is Phase.PINNED and scene.agent.is_whole(MODEL)


@pytest.mark.parametrize(
    ("memory_bytes", "delay_s", "can_lease"), [(0, 2, False), (0, 10.1, True), (1000 * MB, 0, True)]
)
def test_rot_after_the_pin_is_found_by_the_proof_or_else_by_a_launch_that_was_held_up(
    memory_bytes, delay_s, can_lease
):
    scene = Scene(memory_bytes=memory_bytes)
    scene.agent.can_lease = can_lease
    start = scene.queue(MODEL)
    scene.settle()
    scene.agent.corrupt("a", silently=True)
    scene.wait(delay_s)
    scene.place(start)
    scene.settle()
    assert (scene.holding(start).reason.code, scene.agent.launches) == (Code.DISK_ERROR, [])


@pytest.mark.parametrize("how", ["written", "rotted", "rotted while the agent was down"])
def test_damage_is_found_before_a_pin_and_only_the_bad_file_is_fetched(how):
    scene = Scene()
    scene.cache(MODEL)
    scene.agent.corrupt("b", silently=how != "written")
    if how == "rotted while the agent was down":
        scene.crash()
    scene.run(MODEL)
    assert scene.agent.is_whole(MODEL) and scene.agent.fetched == ["a", "b", "b"]


def test_a_write_during_the_read_is_noticed():
    scene = Scene()
    scene.cache(MODEL)
    start = scene.queue(MODEL)
    scene.agent.read_chores()[0]()
    scene.agent.corrupt("a")
    scene.settle()
    assert scene.phase(start) is Phase.PINNED and scene.agent.is_whole(MODEL)


def test_a_write_between_pin_and_placement_is_noticed():
    scene = Scene()
    start = scene.queue(MODEL)
    scene.settle()
    scene.agent.corrupt("a")
    scene.place(start)
    scene.settle()
    assert (scene.holding(start).reason.code, scene.agent.launches) == (Code.DISK_ERROR, [])


def test_a_damaged_pinned_copy_is_withdrawn_at_once_and_repaired_after_its_server():
    scene = Scene(2000 * MB)
    running = scene.run(MODEL, keep_if_damaged=True)
    scene.agent.corrupt("a")
    late = scene.queue(MODEL)
    scene.settle()
    assert scene.holding(late).reason.code is Code.DISK_ERROR
    assert scene.phase(running) is Phase.READY and scene.inventory == () and "a" not in scene.agent.offered
    scene.run(OTHER)
    assert scene.agent.is_whole(OTHER) and not scene.agent.is_whole(MODEL)
    scene.stop(running)
    assert "m:1" in scene.inventory and scene.agent.is_whole(MODEL)


def test_a_stray_file_in_a_copy_is_removed_with_no_download():
    scene = Scene()
    scene.cache(MODEL)
    scene.agent.disk.write("copies/m@1/w/lock", b"x")
    scene.run(MODEL)
    assert scene.agent.is_whole(MODEL) and scene.agent.fetched == ["a", "b"]


def test_the_scrub_and_verify_find_rot_that_no_start_asked_about():
    scene = Scene(2000 * MB, scrub_period_s=1000)
    scene.cache(MODEL, OTHER)
    scene.agent.corrupt("c", silently=True)
    scene.agent.tell(events.VerifyAsked(7, None))
    scene.settle()
    assert scene.agent.answers == [actions.AnswerVerify(7, ("m:1", "m:2"), ("m:2",))]
    scene.agent.corrupt("b", silently=True)
    for _ in range(11):
        scene.wait(100)
        scene.settle()
    assert scene.agent.is_whole(MODEL) and scene.agent.is_whole(OTHER)


def test_an_empty_disk_withdraws_every_copy():
    scene = Scene()
    start = scene.run(MODEL)
    scene.agent.disk = FakeDisk()
    scene.agent.lose_power(Random(0))
    scene.welcome()
    scene.settle()
    assert (scene.inventory, scene.holding(start).reason.code) == ((), Code.MACHINE_RESTARTED)


def test_a_disk_from_another_cluster_cannot_pass_off_other_bytes_under_the_same_name():
    scene = Scene()
    scene.cache(manifest_of("m:1", a=300 * MB, impostor=300 * MB))
    scene.crash()
    scene.run(MODEL)
    assert scene.agent.is_whole(MODEL) and scene.agent.fetched == ["a", "impostor", "b"]


def test_a_server_is_not_trusted_once_its_name_is_saved_with_other_bytes():
    scene = Scene()
    running = scene.run(manifest_of("m:1", a=300 * MB, earlier=300 * MB), keep_if_damaged=True)
    scene.manifests["m:1"] = MODEL
    scene.send_orders()
    scene.settle()
    assert scene.inventory == () and scene.holding(running).reason.code is Code.DISK_ERROR


def test_a_manifest_that_differs_only_in_its_folders_leaves_a_pinned_copy_listed():
    scene = Scene()
    running, fuller = scene.run(MODEL), replace(MODEL, folders=("empty",))
    scene.stop(scene.run(fuller))
    assert scene.inventory == ("m:1",)
    scene.stop(running)
    scene.run(fuller)
    assert scene.agent.disk.find("copies/m@1/empty") and scene.agent.fetched == ["a", "b"]


def test_a_shared_file_that_is_replaced_in_one_copy_is_linked_again_and_the_other_stays_listed():
    scene = Scene(2000 * MB)
    scene.cache(OTHER)
    scene.run(MODEL)
    scene.agent.disk.take(actions.Remove("copies/m@2/w/a"))
    scene.agent.disk.write("copies/m@2/w/a", b"other bytes")
    scene.run(OTHER)
    assert scene.inventory == ("m:1", "m:2") and scene.agent.fetched == ["a", "c", "b"]


def test_a_manifest_that_rotted_is_not_believed():
    scene = Scene()
    scene.cache(MODEL)
    record = scene.agent.disk.find("manifests/m@1")
    record.content = record.content.replace(b"w/a", b"w/x")
    scene.crash()
    scene.settle()
    assert scene.inventory == ()
    scene.run(MODEL)
    assert scene.agent.is_whole(MODEL) and scene.agent.fetched == ["a", "b"]


def test_a_server_whose_copy_was_found_incomplete_at_a_restart_is_left_alone():
    scene = Scene()
    running = scene.run(MODEL)
    scene.agent.disk.take(actions.Remove("manifests/m@1"))
    scene.crash()
    late, large = scene.queue(MODEL), scene.queue(manifest_of("large:1", x=500 * MB))
    scene.settle()
    assert [scene.holding(s).reason.code for s in (late, large)] == [Code.DISK_ERROR, Code.NO_DISK_SPACE]
    scene.stop(running)
    scene.run(MODEL)
    assert scene.agent.fetched == ["a", "b"]


def test_a_full_disk_turns_down_the_new_copy_and_nothing_else():
    scene = Scene(2000 * MB)
    scene.run(MODEL)
    for _ in range(3):
        scene.agent.file_system = Room(700 * MB, 1000)
        pinned, cold = scene.queue(MODEL), scene.queue(OTHER)
        scene.settle()
        assert (scene.inventory, scene.holding(cold).reason.code) == (("m:1",), Code.NO_DISK_SPACE)
        scene.place(pinned)
        scene.settle()
        assert (scene.inventory, scene.phase(pinned)) == (("m:1",), Phase.READY)


def test_a_broken_disk_still_shows_the_copies_that_servers_run_on():
    scene = Scene(2000 * MB)
    scene.run(MODEL)
    scene.agent.disk_fails = lambda: True
    start = scene.queue(OTHER)
    while scene.agent.chores():
        scene.agent.chores()[0]()
        assert scene.inventory == ("m:1",)
    assert scene.holding(start).reason.code is Code.DISK_ERROR


def test_a_failing_disk_gives_a_reason_and_is_taken_back_when_it_works():
    scene = Scene()
    scene.agent.disk_fails = lambda: True
    start = scene.queue(MODEL)
    scene.settle()
    assert scene.holding(start).reason.code is Code.DISK_ERROR
    scene.agent.disk_fails = lambda: False
    scene.wait(10)
    scene.run(MODEL)
