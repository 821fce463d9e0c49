"""Nothing that the agent could have seen comes between a copy's last check and its server's first client."""

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import events
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase

MODEL = manifest_of("m:1", a=300 * MB, b=300 * MB)


def placed(scene: Scene, runtime: str | None = "engine") -> str:
    start = scene.queue(MODEL, runtime=runtime)
    scene.settle()
    scene.place(start)
    return start


def launch(scene: Scene, start: str) -> None:
    while start not in scene.agent.launches:
        scene.agent.read_chores()[-1]()


@pytest.mark.parametrize("known", [False, True])
def test_damage_while_the_cache_folder_is_prepared_stops_the_launch(known):
    scene = Scene()
    scene.agent.slow_preparations = answers = []
    start = placed(scene)
    scene.settle()
    scene.agent.corrupt("a", silently=True)
    if known:
        scene.agent.tell(events.VerifyAsked(1, None))
        scene.settle()
    else:
        scene.wait(10.1)
    scene.agent.tell(answers.pop())
    scene.settle()
    assert (scene.holding(start).reason.code, scene.agent.launches) == (Code.DISK_ERROR, [])


def test_a_slow_preparation_says_so_and_a_failed_one_ends_the_start():
    scene = Scene()
    scene.agent.slow_preparations = []
    start, slow = placed(scene), Reason(Code.NOT_READY, "slow", "filling_cache")
    scene.agent.tell(events.ServerTrouble(start, slow))
    assert (scene.phase(start), scene.holding(start).reason) == (Phase.PINNED, slow)
    scene.agent.tell(events.LaunchPrepared(start, slow))
    assert (scene.phase(start), scene.agent.pins) == (Phase.EXITED, {})


@pytest.mark.parametrize("runtime", ["engine", "direct"])
def test_damage_that_moves_no_time_stamp_is_found_however_soon_the_launch_follows_the_pin(runtime):
    scene = Scene()
    start = scene.queue(MODEL, runtime=runtime)
    scene.settle()
    scene.agent.write_through_mapping("a")
    scene.place(start)
    scene.settle()
    assert (scene.holding(start).reason.code, scene.agent.launches) == (Code.DISK_ERROR, [])


@pytest.mark.parametrize("agent_restarts", [False, True])
def test_an_unshielded_server_on_sound_pages_over_a_rotten_disk_is_never_launched(agent_restarts):
    scene = Scene(memory_bytes=1000 * MB)
    scene.cache(MODEL)
    scene.agent.rot_beneath("b")
    scene.agent.can_lock = False
    start = placed(scene, "held")
    if agent_restarts:
        scene.crash()
    scene.settle()
    assert (scene.phase(start), scene.holding(start).reason.cause) == (Phase.EXITED, COPY_DAMAGED)
    assert scene.agent.is_whole(MODEL) and not scene.agent.rotten and start not in scene.agent.launches


def test_a_slow_read_before_the_launch_is_explained_and_holds_up_no_other_pin():
    scene = Scene(memory_bytes=1000 * MB)
    scene.cache(MODEL)
    scene.agent.can_lock = False
    start = placed(scene, "held")
    scene.settle(scene.agent.server_chores)
    scene.wait(10_000)
    assert (scene.phase(start), scene.holding(start).reason.cause) == (Phase.PINNED, "verifying")
    second = scene.queue(MODEL, runtime="held")
    scene.settle(lambda: scene.agent.read_chores()[1:])
    assert scene.phase(second) is Phase.PINNED
    scene.settle()
    assert (scene.phase(start), scene.holding(start).reason) == (Phase.READY, None)
    assert scene.report.resident == ("m:1",)


def test_what_was_fetched_for_a_start_is_read_back_only_behind_its_server():
    scene = Scene(memory_bytes=1000 * MB)
    launch(scene, start := placed(scene))
    scene.settle(scene.agent.server_chores)
    assert (scene.phase(start), scene.holding(start).reason, scene.agent.hashed) == (Phase.READY, None, [])
    scene.settle()
    assert scene.agent.hashed == ["a", "b"]


def test_rot_beneath_a_small_copy_is_repaired_before_its_pin():
    scene, small = Scene(memory_bytes=1000 * MB), manifest_of("small:1", a=20 * MB)
    scene.cache(small)
    scene.agent.rot_beneath("a")
    start = scene.queue(small, runtime="engine")
    scene.settle()
    assert scene.phase(start) is Phase.PINNED and scene.agent.is_whole(small) and not scene.agent.rotten


def test_a_peers_complaint_is_not_cleared_by_a_read_that_began_before_it():
    scene = Scene()
    scene.cache(MODEL)
    start = scene.queue(MODEL)
    scene.agent.read_chores()[0]()
    scene.agent.corrupt("a", silently=True)
    scene.agent.tell(events.DamageSuspected("a"))
    scene.settle()
    assert scene.phase(start) is Phase.PINNED and scene.agent.is_whole(MODEL)


def test_a_peers_complaint_is_not_cleared_by_a_read_of_the_disk_beneath_the_wrong_pages(monkeypatch):
    scene = Scene()
    scene.cache(MODEL)
    scene.agent.corrupt("a", silently=True)
    hash_file, find = scene.agent._hash, scene.agent.disk.find
    monkeypatch.setattr(
        scene.agent,
        "_hash",
        lambda order, path: (find(path), True) if order.from_disk else hash_file(order, path),
    )
    scene.agent.tell(events.VerifyAsked(1, None))
    scene.agent.tell(events.DamageSuspected("a"))
    scene.settle()
    assert scene.agent.is_whole(MODEL)
