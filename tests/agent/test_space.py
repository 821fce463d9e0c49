"""Reservations and eviction."""

from tests.agent.scene import MB, Scene
from tests.support.fake_agent import manifest_of
from weightline.policy.agent.events import CapRaised, FetchFailed, Welcomed
from weightline.policy.agent.layout import Budget
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase


def model(name: str, megabytes: int):
    return manifest_of(f"{name}:1", **{name: megabytes * MB})


def test_a_pin_that_comes_first_keeps_its_copy():
    scene = Scene()
    scene.cache(model("v", 600))
    start, rival = scene.queue(model("v", 600)), scene.queue(model("w", 600))
    scene.settle()
    assert (scene.phase(start), scene.holding(rival).reason.code) == (Phase.PINNED, Code.NO_DISK_SPACE)


def test_a_copy_chosen_for_eviction_cannot_be_pinned_though_it_is_still_on_the_disk():
    scene = Scene()
    victim = model("v", 600)
    scene.cache(victim)
    rival = scene.queue(model("w", 600))
    assert scene.agent.is_whole(victim) and scene.inventory == ()
    start = scene.queue(victim)
    scene.settle()
    assert (scene.phase(start), scene.phase(rival)) == (Phase.REJECTED, Phase.PINNED)


def test_of_two_fetches_that_cannot_both_fit_one_is_refused_before_its_first_byte():
    scene = Scene(2000 * MB)
    scene.run(model("p", 950))
    scene.cache(model("idle", 100))
    first, second = scene.queue(model("x", 700)), scene.queue(model("y", 700))
    assert scene.holding(second).reason.code is Code.NO_DISK_SPACE
    scene.settle()
    assert scene.phase(first) is Phase.PINNED
    assert scene.inventory == ("idle:1", "p:1", "x:1") and "y" not in scene.agent.fetched


def test_abandoned_fetches_count_and_go_before_any_copy():
    scene = Scene()
    scene.cache(model("idle", 100))
    for index in range(10):
        start = scene.queue(model(f"half{index}", 80))
        scene.settle(scene.agent.disk_chores)
        scene.agent.fetch_chores()[0]()
        scene.drop(start)
    scene.settle()
    assert scene.report.used_bytes >= scene.agent.disk.used_bytes() >= 900 * MB
    scene.run(model("large", 850))
    assert scene.inventory == ("idle:1", "large:1")


def test_only_bytes_that_leave_the_disk_count_as_freed():
    scene = Scene()
    pinned = manifest_of("m:1", shared=400 * MB, one=100 * MB)
    scene.run(pinned)
    scene.cache(manifest_of("m:2", shared=400 * MB, two=100 * MB))
    assert scene.agent.fetched.count("shared") == 1
    assert scene.holding(scene.queue(model("large", 550))).reason.code is Code.NO_DISK_SPACE
    assert scene.inventory == ("m:1", "m:2")
    scene.run(model("fits", 450))
    assert scene.inventory == ("fits:1", "m:1") and scene.agent.is_whole(pinned)


def test_evicting_a_version_keeps_the_files_that_its_successor_shares():
    scene = Scene()
    scene.cache(manifest_of("m:1", shared=500 * MB, one=400 * MB))
    scene.run(manifest_of("m:2", shared=500 * MB, two=400 * MB))
    assert scene.agent.fetched == ["one", "shared", "two"]


def test_eviction_follows_the_schedulers_order_and_takes_no_more_than_it_needs():
    scene = Scene()
    scene.cache(model("kept", 300), model("old", 300), model("tiny", 10), model("new", 300))
    scene.want(evict=("kept:1", "tiny:1", "new:1"), protect=("kept:1",))
    scene.run(model("x", 300))
    assert scene.inventory == ("kept:1", "old:1", "tiny:1", "x:1")


def test_a_restarted_agent_evicts_nothing_before_it_has_heard_what_to_keep():
    scene = Scene()
    scene.cache(model("kept", 400), model("spare", 400))
    scene.agent.restart()
    scene.agent.tell(Welcomed(1, 2))
    start = scene.queue(model("x", 400))
    scene.settle()
    assert (scene.phase(start), scene.inventory) == (Phase.WAITING, ("kept:1", "spare:1"))
    scene.want(protect=("kept:1",))
    scene.settle()
    assert (scene.phase(start), scene.inventory) == (Phase.PINNED, ("kept:1", "x:1"))


def test_warming_evicts_only_what_it_is_allowed_to_and_says_when_that_is_too_little():
    scene = Scene()
    scene.cache(model("a", 450), model("b", 450))
    scene.want(model("c", 600), evict=("a:1", "b:1"), evict_for_warming=1)
    scene.settle()
    assert (scene.inventory, scene.report.work[0].reason.code) == (("a:1", "b:1"), Code.NO_DISK_SPACE)
    scene.want(model("c", 600), evict=("a:1", "b:1"), evict_for_warming=2)
    scene.settle()
    assert (scene.inventory, scene.report.work) == (("c:1",), ())


def test_warming_yields_its_space_and_its_shared_files_to_a_start():
    scene = Scene()
    scene.want(manifest_of("m:1", shared=300 * MB, one=100 * MB), model("ahead", 500))
    scene.settle(scene.agent.disk_chores)
    start = scene.queue(manifest_of("m:2", shared=300 * MB, two=500 * MB))
    scene.settle()
    assert scene.phase(start) is Phase.PINNED and "ahead:1" not in scene.inventory


def test_when_others_fill_the_file_system_a_start_evicts_what_it_lacks_or_gets_a_reason():
    scene = Scene()
    scene.cache(model("old", 100), model("new", 100))
    for name, shortfall, phase in (("x", 50 * MB, Phase.PINNED), ("y", 150 * MB, Phase.REJECTED)):
        start = scene.queue(model(name, 200))
        scene.settle(scene.agent.disk_chores)
        (job,) = scene.agent.fetches
        scene.agent.tell(FetchFailed(job, Reason(Code.NO_DISK_SPACE, "full"), shortfall))
        scene.settle()
        assert (scene.phase(start), scene.inventory) == (phase, ("new:1", "x:1"))


def test_a_cap_that_rose_is_used_before_anything_is_evicted():
    scene = Scene(1000 * MB)
    scene.cache(model("old", 600))
    scene.agent.cap_bytes = 2000 * MB
    scene.agent.tell(CapRaised(scene.agent.cap_bytes))
    start = scene.queue(model("new", 1200))
    scene.settle()
    assert (scene.phase(start), scene.inventory) == (Phase.PINNED, ("new:1", "old:1"))


def test_all_the_room_that_is_advertised_can_be_used():
    cap = 160 * 2**20
    room = Budget.of_cap(cap).weights_bytes
    assert room > 0.98 * cap
    scene = Scene(cap)
    scene.run(manifest_of("m:1", **{f"f{index}": room // 20 for index in range(20)}))
