"""Reservations and eviction."""

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene, order
from weightline.policy.agent.events import CapChanged, Failed, ServerTrouble, Welcomed
from weightline.policy.agent.layout import DiskBudget
from weightline.policy.agent.store import GUIDANCE_WAIT_S
from weightline.policy.footprint import Room, footprint
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import BEHIND_STANDBYS, UNKILLABLE, State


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


@pytest.mark.parametrize("advice", ["released", "still kept", "none"])
def test_a_start_is_refused_for_a_kept_copy_only_by_advice_that_knows_of_it(advice):
    scene, new = Scene(), model("new", 600)
    scene.cache(model("old", 600))
    scene.want(protect=("old:1",))
    start = scene.queue(new)
    scene.settle()
    assert scene.phase(start) is Phase.WAITING
    if advice == "none":
        scene.wait(GUIDANCE_WAIT_S)
    else:
        scene.want(new, protect=("old:1",) * (advice == "still kept"))
    scene.settle()
    expected = (Phase.PINNED, ("new:1",)) if advice == "released" else (Phase.REJECTED, ("old:1",))
    assert (scene.phase(start), scene.inventory) == expected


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
    scene.agent.file_system = Room(350 * MB, 1000)
    for name, phase in (("x", Phase.PINNED), ("y", Phase.REJECTED)):
        start = scene.queue(model(name, 200))
        scene.settle()
        assert (scene.phase(start), scene.inventory) == (phase, ("new:1", "x:1"))


def test_a_file_system_that_is_out_of_inodes_evicts_as_many_files_as_are_needed():
    scene = Scene()
    scene.cache(
        model("large", 300), manifest_of("many:1", **{f"f{i}": 10 for i in range(40)}), model("new", 1)
    )
    scene.agent.file_system = Room(10_000 * MB, 60)
    scene.run(manifest_of("more:1", **{f"g{i}": 10 for i in range(30)}))
    assert scene.inventory == ("large:1", "more:1", "new:1")


@pytest.mark.parametrize("write", range(12))
def test_a_quota_that_strikes_at_any_write_leads_to_eviction(write):
    """The file system says nothing of it, and refuses from that write on until the idle copy has gone."""
    scene, writes = Scene(), iter(range(1000))
    scene.cache(model("idle", 100))
    scene.agent.disk_is_full = lambda: True
    scene.agent.disk_fails = lambda: "idle:1" in scene.inventory and next(writes) >= write
    scene.run(model("x", 100))
    assert scene.inventory == ("x:1",)


def test_a_file_system_that_stays_full_costs_little_more_than_the_copy_would_take():
    scene = Scene()
    scene.cache(*(model(f"idle{index}", 100) for index in range(8)))
    start = scene.queue(model("x", 150))
    while scene.phase(start) is not Phase.REJECTED:
        scene.settle(scene.agent.disk_chores)
        for job in list(scene.agent.fetches):
            scene.agent.tell(Failed(job, Reason(Code.NO_DISK_SPACE, "quota exceeded")))
    assert (scene.holding(start).reason.message, len(scene.inventory)) == ("quota exceeded", 6)


def test_a_launch_gets_room_for_its_log_if_an_idle_copy_can_give_it():
    scene = Scene()
    scene.cache(model("idle", 100), model("warm", 100))
    scene.agent.file_system = Room(scene.agent.disk.used_bytes(), 1000)
    scene.stop(scene.run(model("warm", 100)))
    assert scene.inventory == ("warm:1",)
    scene.agent.file_system = Room(scene.agent.disk.used_bytes(), 1000)
    scene.run(model("warm", 100))


def test_the_sound_files_of_a_protected_copy_that_cannot_be_repaired_are_not_evicted():
    scene, last = Scene(), manifest_of("last:1", good=300 * MB, rotten=100 * MB)
    scene.cache(last, model("idle", 400))
    scene.want(protect=("last:1",))
    scene.agent.corrupt("rotten")
    scene.agent.fetch_error = Reason(Code.ORIGIN_CHANGED, "the origin has lost it")
    scene.queue(last)
    scene.settle()
    scene.agent.fetch_error = None
    scene.cache(model("x", 400), last)
    assert scene.agent.fetched.count("good") == 1


def test_a_copy_that_cannot_be_deleted_is_passed_over():
    scene = Scene()
    scene.cache(model("stuck", 400), model("idle", 400))
    scene.agent.disk.immutable.add(scene.agent.disk.find("copies/stuck@1/w/stuck"))
    scene.cache(model("x", 400), model("y", 400))
    assert scene.inventory == ("y:1",) and scene.report.used_bytes >= scene.agent.disk.used_bytes()


def test_a_pin_on_several_versions_evicts_nothing_unless_all_of_them_fit():
    scene = Scene()
    scene.run(model("pinned", 300))
    scene.cache(model("idle", 300))
    both, alone = scene.queue(model("a", 500), also=[model("b", 300)]), scene.queue(model("b", 300))
    scene.settle()
    assert (scene.holding(both).reason.code, scene.phase(alone)) == (Code.NO_DISK_SPACE, Phase.PINNED)
    assert scene.inventory == ("b:1", "idle:1", "pinned:1")


def test_a_pin_on_several_versions_is_verified_in_one_pass_and_holds_them_all():
    scene = Scene()
    main, extra = manifest_of("m:1", base=400 * MB, a=MB), manifest_of("m:2", base=400 * MB, b=300 * MB)
    start = scene.queue(main, also=[extra])
    scene.settle()
    assert (scene.phase(start), sorted(scene.agent.fetched)) == (Phase.PINNED, ["a", "b", "base"])
    scene.agent.hashed.clear()
    scene.wait(100)
    scene.place(start)
    assert len(scene.agent.inspections) == 1
    scene.settle()
    assert (scene.phase(start), sorted(scene.agent.hashed)) == (Phase.READY, ["a", "b", "base"])
    assert scene.holding(scene.queue(model("rival", 500))).reason.code is Code.NO_DISK_SPACE


def test_a_cap_that_rose_is_used_before_anything_is_evicted():
    scene = Scene(1000 * MB)
    scene.cache(model("old", 600))
    scene.agent.cap_bytes = 2000 * MB
    scene.agent.tell(CapChanged(scene.agent.cap_bytes))
    start = scene.queue(model("new", 1200))
    scene.settle()
    assert (scene.phase(start), scene.inventory) == (Phase.PINNED, ("new:1", "old:1"))


def test_all_the_room_that_is_advertised_can_be_used():
    cap = 160 * 2**20
    room = DiskBudget.of_cap(cap).store_bytes
    assert room > 0.99 * cap
    small = {f"f{index}": 1000 for index in range(300)}
    weights = room - footprint(manifest_of("m:1", w=MB, **small)).total.bytes
    fitting, larger = (manifest_of("m:1", w=weights + more, **small) for more in (MB - 8192, MB + 8192))
    assert footprint(fitting).total.bytes <= room < footprint(larger).total.bytes
    scene = Scene(cap)
    assert scene.holding(scene.queue(larger)).reason.code is Code.NO_DISK_SPACE
    scene = Scene(cap)
    scene.run(fitting)
    assert scene.report.used_bytes == footprint(fitting).total.bytes


def test_a_start_waits_for_the_room_of_a_standby_until_that_has_been_killed():
    scene = Scene()
    scene.agent.ignores_sigterm = True
    scene.change(standby := scene.run(model("v", 600)), standby=True)
    start = scene.queue(model("w", 600))
    scene.settle()
    assert [work.reason for work in scene.report.work] == [BEHIND_STANDBYS] and scene.inventory == ("v:1",)
    scene.change(standby, state=State.STOPPING)
    assert scene.inventory == ("v:1",)
    scene.settle()
    assert (scene.phase(start), scene.inventory) == (Phase.PINNED, ("w:1",))


def test_a_start_does_not_wait_for_the_room_of_a_standby_that_will_not_die():
    scene = Scene()
    stuck = Reason(Code.STALLED, "it survives SIGKILL", UNKILLABLE)
    scene.change(scene.run(model("v", 600)), standby=True, reason=stuck)
    assert scene.holding(scene.queue(model("w", 600))).reason.code is Code.NO_DISK_SPACE


def test_no_standby_is_killed_for_the_attachment_of_a_standby():
    scene = Scene()
    scene.change(standby := scene.run(model("v", 600)), standby=True)
    order(scene, standby, "adapter", model("w", 600))
    scene.settle()
    assert [load.reason and load.reason.code for load in scene.holding(standby).loads] == [Code.NO_DISK_SPACE]


def test_a_start_waits_for_a_standby_that_keeps_its_copy_from_being_repaired():
    scene = Scene()
    scene.change(standby := scene.run(model("v", 100)), standby=True)
    scene.agent.disk.write("copies/v@1/w/stray", b"x")
    server = scene.agent.servers[standby]
    server.files = scene.agent._files_of(server.start)
    start = scene.queue(model("v", 100))
    scene.settle()
    assert [work.reason for work in scene.report.work] == [BEHIND_STANDBYS]
    scene.stop(standby)
    assert scene.phase(start) is Phase.PINNED


def test_a_standby_that_was_ending_by_itself_loses_its_grace_too():
    scene = Scene()
    scene.agent.ignores_sigterm = True
    scene.change(standby := scene.run(model("v", 100)), standby=True)
    scene.agent.tell(ServerTrouble(standby, Reason(Code.NOT_READY, "it hangs"), fatal=True))
    scene.settle()
    assert scene.phase(standby) is Phase.STOPPING
    scene.stop(standby)


@pytest.mark.parametrize("victims", [(), ("v:1",)])
def test_warming_asks_for_a_standbys_room_only_if_it_was_offered_that(victims):
    scene = Scene()
    scene.change(scene.run(model("v", 600)), standby=True)
    scene.want(model("w", 600), evict=victims, evict_for_warming=len(victims))
    scene.settle()
    assert [work.reason == BEHIND_STANDBYS for work in scene.report.work] == [bool(victims)]
