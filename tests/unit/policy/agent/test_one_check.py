"""Whoever is given a copy that is not kept in memory has it read once, and still meets no damage."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

import pytest

from tests.support.agent.fake_agent import CARRIED_S, manifest_of
from tests.support.agent.fake_disk import FakeDisk
from tests.support.agent.fake_pods import ask, commit_claim
from tests.support.agent.scene import MB, Scene, order
from weightline.policy.agent import events, layout
from weightline.records.custody import CustodyOrders, Read
from weightline.records.loads import MAIN, Goal
from weightline.records.reports import Phase
from weightline.records.starts import Member
from weightline.records.versions import Archived

MODEL, OTHER = manifest_of("m:1", a=200 * MB, b=200 * MB), manifest_of("other:1", o=100)


@dataclass
class Pinned:
    go_on: Callable[[], object]
    is_given: Callable[[], bool]

    def finish(self, scene: Scene) -> bool:
        self.go_on()
        scene.settle()
        return self.is_given()


def server(scene: Scene, runtime: str, **fields: object) -> Pinned:
    start = scene.queue(MODEL, runtime=runtime)
    scene.change(start, **fields)
    scene.settle()
    assert scene.phase(start) is Phase.PINNED
    return Pinned(lambda: scene.place(start), lambda: start in scene.agent.launches)


def member(scene: Scene, runtime: str) -> Pinned:
    return server(scene, runtime, member=Member("group", 1))


def pod(scene: Scene, _: str) -> Pinned:
    ask(scene, "pod", MODEL)
    start = commit_claim(scene)
    assert scene.phase(start) is Phase.PINNED
    return Pinned(lambda: scene.place(start), lambda: scene.agent.volume_answers.get("pod/0", "") is None)


def reload(scene: Scene, runtime: str, name: str = MAIN) -> Pinned:
    start = scene.run(OTHER, runtime=runtime)
    order(scene, start, name, MODEL, Goal.STAGED)
    scene.settle()
    return Pinned(lambda: order(scene, start, name, MODEL), lambda: bool(scene.agent.hooks))


def attachment(scene: Scene, runtime: str) -> Pinned:
    return reload(scene, runtime, "adapter")


@pytest.fixture
def scene() -> Scene:
    scene = Scene()
    scene.cache(MODEL)
    scene.agent.squeeze()
    scene.agent.hashed.clear()
    return scene


@pytest.fixture(
    params=[(way, r) for way in (server, member, reload, attachment) for r in ("engine", "direct")]
    + [(pod, "")],
    ids=lambda case: f"{case[0].__name__}-{case[1]}",
)
def pin(request, scene) -> Callable[[], Pinned]:
    return lambda: request.param[0](scene, request.param[1])


def reads(scene: Scene) -> int:
    return scene.agent.hashed.count("a")


def test_it_is_read_once_and_no_lease_is_left(scene, pin):
    pinned = pin()
    scene.wait(CARRIED_S - 1)
    assert pinned.finish(scene) and reads(scene) == 1 and not scene.agent.leased


def test_a_writer_with_a_mapping_is_found(scene, pin):
    pinned = pin()
    scene.agent.write_through_mapping("a")
    assert not pinned.finish(scene)


def test_another_file_that_is_renamed_into_its_place_is_found(scene, pin):
    pinned, disk = pin(), scene.agent.disk
    folder = disk.find(f"{layout.copy_path('m:1')}/w").content
    folder["a"], folder["b"] = folder["b"], folder["a"]
    for load in (load for each in scene.agent.servers.values() for load in each.loads.values()):
        load.files = disk.files(layout.copy_path("m:1"))  # The agent is not the one that broke its pin.
    pinned.go_on()
    scene.settle(scene.agent.read_chores)
    assert not pinned.is_given()


def test_rot_before_the_request_is_repaired_although_another_starts_check_is_fresh(scene, pin):
    earlier = scene.queue(MODEL, runtime="direct")
    scene.settle()
    scene.agent.corrupt("a", silently=True)
    scene.wait(1)
    pinned = pin()
    assert scene.phase(earlier) is Phase.REJECTED and scene.agent.is_whole(MODEL) and pinned.finish(scene)


@pytest.mark.parametrize("rots", [False, True])
def test_it_is_read_again_for_a_late_launch(scene, pin, rots):
    pinned = pin()
    if rots:
        scene.agent.corrupt("a", silently=True)
    scene.wait(CARRIED_S + 0.1)
    scene.settle()
    assert not scene.agent.leased
    assert pinned.finish(scene) != rots and reads(scene) >= 2


def test_without_a_lease_it_is_read_again(scene, pin):
    scene.agent.can_lease = False
    pinned = pin()
    scene.agent.corrupt("a", silently=True)
    assert not pinned.finish(scene)


@pytest.mark.parametrize(("delay_s", "expected"), [(99, 1), (101, 2)])
def test_a_long_read_counts_for_as_long_as_it_took(scene, delay_s, expected):
    start = scene.queue(MODEL, runtime="direct")
    scene.wait(100)
    scene.settle()
    scene.wait(delay_s)
    scene.place(start)
    scene.settle()
    assert (scene.agent.launches[-1], reads(scene)) == (start, expected)


def test_a_check_that_runs_out_while_the_paths_are_compared_allows_no_launch(scene):
    pinned = server(scene, "direct")
    pinned.go_on()
    scene.agent.read_chores()[0]()
    scene.agent.corrupt("a", silently=True)
    scene.wait(CARRIED_S + 1)
    assert not pinned.finish(scene)


def test_a_start_that_came_during_the_read_shares_the_pin_but_has_a_read_of_its_own(scene):
    first = scene.queue(MODEL, runtime="direct")
    scene.agent.read_chores()[0]()
    scene.agent.corrupt("a", silently=True)
    scene.wait(1)
    second = scene.queue(MODEL, runtime="direct")
    scene.settle()
    assert scene.phase(first) is scene.phase(second) is Phase.PINNED
    scene.place(first), scene.place(second)
    scene.settle()
    assert first in scene.agent.launches and second not in scene.agent.launches


def test_a_peers_complaint_ends_the_check(scene):
    pinned = server(scene, "engine")
    scene.agent.corrupt("a", silently=True)
    scene.agent.tell(events.DamageSuspected("a"))
    pinned.go_on()
    scene.settle(lambda: scene.agent.read_chores()[::-1])
    assert not pinned.is_given()


def test_a_carried_check_answers_no_verify(scene):
    pinned = server(scene, "direct")
    scene.agent.corrupt("a", silently=True)
    scene.agent.tell(events.VerifyAsked(1, None))
    pinned.go_on()
    scene.settle(lambda: scene.agent.read_chores()[::-1])
    assert scene.agent.answers[0].damaged == ("m:1",)


@pytest.fixture
def cold(scene) -> Scene:
    """The copy is on no disk, and larger than the page cache."""
    scene.agent.lose_power(Random(1))
    scene.agent.disk = FakeDisk()
    scene.crash()
    scene.settle()
    scene.agent.page_cache_bytes = 100 * MB
    scene.agent.fetched.clear()
    return scene


def test_a_fetch_that_is_read_back_is_the_check(cold, pin):
    assert pin().finish(cold) and reads(cold) == 0 and not cold.agent.leased
    cold.wait(60)
    cold.settle()
    assert reads(cold) == 0


def test_a_write_that_the_disk_missed_is_fetched_again(cold, pin):
    cold.agent.misses_writes.add("b")
    assert pin().finish(cold) and cold.agent.fetched.count("b") == 2 and not cold.agent.rotten


@pytest.mark.parametrize("fault", ["writer", "late"])
def test_what_was_read_back_is_read_again_after_a_writer_or_for_a_late_launch(cold, pin, fault):
    pinned = pin()
    if fault == "writer":
        cold.agent.write_through_mapping("a")
    else:
        cold.agent.corrupt("a", silently=True)
        cold.wait(CARRIED_S + 0.1)
    assert not pinned.finish(cold)


def test_what_was_warmed_before_the_request_is_read(cold):
    cold.want(MODEL)
    while "a" not in cold.agent.fetched:
        cold.agent.chores()[0]()
    cold.wait(1)
    assert server(cold, "direct").finish(cold) and cold.agent.hashed == ["a"]


def test_a_long_read_of_the_shared_files_does_not_outlast_what_was_read_back(scene):
    start = scene.queue(manifest_of("m:2", a=200 * MB, c=200 * MB), runtime="direct")
    scene.settle(lambda: [*scene.agent.disk_chores(), *scene.agent.fetch_chores()])
    scene.wait(100)
    scene.settle()
    scene.place(start)
    scene.settle()
    assert (scene.agent.launches[-1], scene.agent.hashed) == (start, ["a"])


def test_a_copy_that_the_page_cache_holds_is_left_there():
    scene = Scene(memory_bytes=300 * MB)
    (pinned := server(scene, "engine")).go_on()
    while not pinned.is_given():
        scene.agent.chores()[0]()
    assert reads(scene) == 0 and not any(scene.agent._carried.values())
    assert pinned.finish(scene) and not any(scene.agent._carried.values()) and not scene.agent.uncached


def test_damage_that_a_custodians_read_finds_ends_the_check(scene):
    pinned = server(scene, "direct")
    scene.agent.corrupt("a", silently=True)
    read = Read(1, Archived.of(MODEL).identity, fresh=True)
    scene.custody = CustodyOrders(held=("m:1",), reads={"m:1": read})
    scene.send_orders()
    (job,) = scene.agent.inspections
    scene.settle(lambda: scene.agent.read_chores() if job in scene.agent.inspections else [])
    pinned.go_on()
    scene.settle(lambda: scene.agent.chores()[::-1])
    assert not pinned.is_given()


@pytest.mark.parametrize("is_first_pinned", [False, True])
@pytest.mark.parametrize("runtime", ["engine", "direct"])
def test_starts_that_share_a_file_among_other_versions_each_read_it_once(scene, runtime, is_first_pinned):
    scene.cache(OTHER)
    first = scene.queue(MODEL, runtime=runtime)
    scene.settle() if is_first_pinned else scene.agent.read_chores()[0]()
    scene.wait(1)
    scene.agent.squeeze()
    second = scene.queue(MODEL, also=[OTHER], runtime=runtime)
    scene.wait(1)  # Its check no longer waits for the disk beneath the small copy.
    scene.settle()
    scene.place(first), scene.place(second)
    scene.settle()
    assert {first, second} <= {*scene.agent.launches} and reads(scene) == 2


@pytest.mark.parametrize(("delay_s", "expected"), [(39, 0), (41, 1)])
def test_a_stalled_fetch_is_carried_only_for_as_long_as_a_read_would_have_taken(cold, delay_s, expected):
    cold.agent.state.verifier.disk_bytes_per_s = MODEL.bytes / 40
    start = cold.queue(MODEL, runtime="direct")
    cold.settle(cold.agent.disk_chores)
    cold.wait(3600)
    cold.settle()
    cold.wait(delay_s)
    cold.place(start)
    cold.settle()
    assert (cold.agent.launches[-1], reads(cold)) == (start, expected)
