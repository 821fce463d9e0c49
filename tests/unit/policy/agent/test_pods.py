"""Pods' pins in the agent's state machine, with the kubelet and the catalog played by the test."""

import pytest

from tests.support.agent.fake_disk import Weights
from tests.support.agent.fake_pods import A, B, C, ask, commit_claim, run_pod
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import actions, events
from weightline.policy.agent.pods import ABANDON_AFTER_S
from weightline.records.manifests import Manifest
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import Owner, Start, StartSpec, State


def has_room_for(scene: Scene, *manifests: Manifest) -> bool:
    name = scene.queue(manifests[0], also=manifests[1:])
    scene.settle()
    pinned = scene.phase(name) is Phase.PINNED
    scene.drop(name)
    return pinned


def test_no_volume_is_granted_before_placed_is_committed() -> None:
    scene = Scene()
    ask(scene, "pod", A)
    assert scene.agent.state.holdings.pods.obstacle("pod").code is Code.CATALOG_UNAVAILABLE
    name = commit_claim(scene)
    assert (scene.phase(name), scene.agent.volume_answers) == (Phase.PINNED, {})
    scene.wait(100)
    scene.agent.corrupt("a", silently=True)
    scene.place(name)
    scene.settle()
    assert (scene.holding(name).reason.code, scene.agent.volume_answers) == (Code.DISK_ERROR, {})


def test_one_pin_covers_all_volumes_or_none() -> None:
    scene = Scene()
    ask(scene, "greedy", A, B, C)
    assert scene.holding(commit_claim(scene)).reason.code is Code.NO_DISK_SPACE
    assert scene.agent.fetched == []
    assert scene.agent.state.holdings.pods.obstacle("greedy").code is Code.NO_DISK_SPACE
    scene.agent.tell(events.VolumeReleased("greedy/0"))

    name = run_pod(scene, "pod", A, B)
    scene.agent.unmount("pod/0")
    scene.settle()
    assert scene.phase(name) is Phase.READY
    assert not has_room_for(scene, C)


@pytest.mark.parametrize("restart", [False, True])
def test_the_pin_outlasts_the_unpublish_for_as_long_as_a_container_has_the_mount(restart: bool) -> None:
    scene = Scene()
    name = run_pod(scene, "pod", A)
    scene.agent.tell(events.VolumeReleased("pod/0"))
    if restart:
        scene.crash()
    scene.wait(1000)
    assert not has_room_for(scene, B, C)
    assert scene.phase(name) is Phase.STOPPING

    del scene.agent.mounts["pod/0"]
    scene.wait(1)
    scene.settle()
    assert (scene.phase(name), scene.holding(name).reason, scene.agent.pod_pins) == (Phase.EXITED, None, {})
    assert has_room_for(scene, B, C)


def test_a_pod_that_shares_its_copy_ends_without_waiting_for_the_other() -> None:
    scene = Scene()
    first, second = run_pod(scene, "first", A), run_pod(scene, "second", A)
    scene.agent.tell(events.VolumeReleased("first/0"))
    assert scene.phase(first) is Phase.EXITED
    scene.agent.unmount("second/0")
    assert not has_room_for(scene, B, C)
    assert scene.phase(second) is Phase.STOPPING


@pytest.mark.parametrize("lost", ["pin file", "mount", "catalog"])
def test_a_pin_file_or_a_mount_alone_keeps_the_copy_through_a_restart(lost: str) -> None:
    scene = Scene()
    run_pod(scene, "pod", A)
    {"pin file": scene.agent.pod_pins, "mount": scene.agent.mounts, "catalog": scene.starts}[lost].clear()
    scene.crash()
    scene.settle()
    assert not has_room_for(scene, B, C)
    assert scene.agent.is_whole(A)


def test_no_order_ends_a_mounted_pin() -> None:
    scene = Scene()
    name = run_pod(scene, "pod", A)
    scene.change(name, state=State.STOPPING)
    assert not has_room_for(scene, B, C)

    scene.lost = (name,)
    scene.drop(name)
    (renamed,) = scene.report.holdings
    assert (renamed.start_id != name, renamed.phase, renamed.owner.uid) == (True, Phase.READY, "pod")
    scene.lost = ()
    scene.crash()
    scene.settle()
    assert scene.report.holdings == (renamed,)
    assert not has_room_for(scene, B, C)


def test_a_reboot_verifies_again_and_repairs_before_the_new_mount() -> None:
    scene = Scene()
    old = run_pod(scene, "pod", A)
    scene.agent.mounts.clear()
    scene.agent.corrupt("a", silently=True)
    scene.crash()
    ask(scene, "pod", A)
    scene.settle()
    assert (scene.phase(old), scene.agent.volume_answers) == (Phase.EXITED, {})

    scene.drop(old)
    scene.wait(2)
    scene.place(commit_claim(scene))
    scene.settle()
    assert scene.agent.volume_answers == {"pod/0": None}
    assert scene.agent.is_whole(A)


@pytest.mark.parametrize("rebooted", [False, True])
def test_a_copy_that_lost_a_file_counts_against_its_pod_only_if_that_still_has_a_mount(
    rebooted: bool,
) -> None:
    scene = Scene()
    old = run_pod(scene, "pod", A)
    scene.agent.disk.write("copies/a@1/w/a", Weights(1, None))
    if rebooted:
        scene.agent.lose_mounts()
    scene.crash()
    scene.settle()
    assert (scene.holding(old).reason.cause == COPY_DAMAGED) is not rebooted
    if rebooted:
        assert (scene.phase(old), scene.report.wrong_bytes) == (Phase.EXITED, ())
        scene.drop(old)
        run_pod(scene, "pod", A)
        assert scene.agent.is_whole(A)


def test_damage_under_a_mount_is_reported_and_not_repaired() -> None:
    scene = Scene()
    name = run_pod(scene, "pod", A)
    scene.agent.corrupt("a")
    scene.agent.tell(events.VerifyAsked(1, None))
    scene.settle()
    assert (scene.phase(name), scene.holding(name).reason.cause) == (Phase.READY, COPY_DAMAGED)
    assert not scene.agent.is_whole(A)
    scene.agent.unmount("pod/0")
    scene.settle()
    assert scene.agent.is_whole(A)


def test_a_final_refusal_is_passed_on_and_any_other_is_claimed_again() -> None:
    scene = Scene()
    ask(scene, "pod", A)
    scene.agent.tell(events.ClaimRefused("pod", Reason(Code.MACHINE_DEAD, "rejoining")))
    scene.wait(1)
    assert [type(claim) for claim in scene.agent.claims] == [actions.ClaimStart] * 2

    scene.agent.tell(events.ClaimRefused("pod", forbidden := Reason(Code.FORBIDDEN, "no")))
    assert scene.agent.volume_answers == {"pod/0": forbidden}
    assert scene.agent.state.holdings.pods.targets == []


def test_a_claimed_start_ends_once_no_kubelet_wants_it() -> None:
    scene = Scene()
    ask(scene, "deleted", A)
    name = commit_claim(scene)
    scene.agent.tell(events.VolumeReleased("deleted/0"))
    assert (scene.phase(name), scene.holding(name).reason) == (Phase.EXITED, None)

    ask(scene, "forgotten", A)
    name = commit_claim(scene)
    scene.crash()
    scene.settle()
    assert scene.phase(name) is Phase.PINNED
    scene.wait(ABANDON_AFTER_S)
    assert scene.phase(name) is Phase.EXITED


@pytest.mark.parametrize("direct_io", [False, True])
def test_a_volume_for_direct_reads_is_verified_from_the_disk(direct_io: bool) -> None:
    scene = Scene(memory_bytes=1000 * MB)
    scene.cache(A)
    scene.agent.hashed.clear()
    scene.agent.tell(events.VolumeAsked("pod/0", Owner("ns", "pod", "pod"), StartSpec(A.version), direct_io))
    scene.place(commit_claim(scene))
    scene.settle(lambda: [] if scene.agent.volume_answers else scene.agent.chores())
    assert (scene.agent.volume_answers, bool(scene.agent.hashed)) == ({"pod/0": None}, direct_io)
    scene.settle()
    assert scene.agent.hashed, "the disk is read behind the mount"


def test_a_disk_that_cannot_be_listed_is_not_reported_as_damage_to_a_mounted_copy() -> None:
    scene = Scene()
    name = run_pod(scene, "pod", A)
    scene.agent.disk_fails = lambda: True
    scene.agent.tell(events.StoreReplaced())
    scene.settle()
    assert (scene.phase(name), scene.holding(name).reason) == (Phase.READY, None)


@pytest.mark.parametrize("rebooted", [False, True])
def test_no_new_mount_is_granted_once_the_allowance_is_withdrawn(rebooted: bool) -> None:
    scene = Scene()
    if rebooted:
        name = run_pod(scene, "pod", A)
        scene.agent.mounts.clear()
    else:
        ask(scene, "pod", A)
        name = commit_claim(scene)
    scene.unmountable = {name: (forbidden := Reason(Code.FORBIDDEN, "no"))}
    if rebooted:
        scene.crash()
        ask(scene, "pod", A)
    else:
        scene.place(name)
    scene.settle()
    assert scene.agent.volume_answers == {"pod/0": forbidden}


def test_a_mounted_pod_keeps_its_pin_when_the_allowance_is_withdrawn() -> None:
    scene = Scene()
    name = run_pod(scene, "pod", A)
    scene.unmountable = {name: Reason(Code.FORBIDDEN, "no")}
    assert not has_room_for(scene, B, C)
    assert (scene.phase(name), scene.holding(name).reason) == (Phase.READY, None)


def test_a_mount_waits_while_the_allowances_are_not_confirmed() -> None:
    scene = Scene()
    ask(scene, "pod", A)
    name = commit_claim(scene)
    scene.unmountable = {name: (unconfirmed := Reason(Code.CATALOG_UNAVAILABLE, "not yet"))}
    scene.place(name)
    scene.settle()
    assert (scene.agent.volume_answers, scene.agent.state.holdings.pods.obstacle("pod")) == ({}, unconfirmed)
    scene.unmountable = {}
    scene.send_orders()
    scene.settle()
    assert scene.agent.volume_answers == {"pod/0": None}


def test_after_a_reboot_a_pod_is_told_that_it_waits_for_the_catalog() -> None:
    scene = Scene()
    run_pod(scene, "pod", A)
    scene.agent.mounts.clear()
    scene.agent.restart()
    ask(scene, "pod", A)
    scene.settle()
    assert scene.agent.state.holdings.pods.obstacle("pod").code is Code.CATALOG_UNAVAILABLE


def test_a_pods_damage_is_still_reported_after_the_agent_restarts() -> None:
    scene = Scene()
    name = run_pod(scene, "pod", A)
    scene.agent.corrupt("a", silently=True)
    scene.agent.tell(events.VerifyAsked(1, None))
    scene.settle()
    scene.crash()
    scene.settle()
    assert (scene.holding(name).reason.cause, scene.inventory) == (COPY_DAMAGED, ())


def test_a_copy_that_is_fetched_anew_does_not_vouch_for_a_mount_of_another_disk() -> None:
    scene = Scene()
    scene.starts["old"] = start = Start(
        "old", StartSpec(A.version, machine="m0"), State.RUNNING, 0, "m0", 1, owner=Owner("ns", "old", "old")
    )
    scene.agent.tell(events.PodsFound((events.PodPin(start, ("old/0",)),), frozenset()))
    run_pod(scene, "new", A)
    assert scene.holding("old").reason.cause == COPY_DAMAGED
    scene.crash()
    scene.settle()
    assert scene.holding("old").reason.cause == COPY_DAMAGED


def test_a_pods_start_that_was_told_to_stop_says_what_it_waits_for() -> None:
    scene = Scene()
    name = run_pod(scene, "pod", A)
    scene.change(name, state=State.STOPPING)
    assert "delete the Pod" in scene.holding(name).reason.message
    scene.agent.unmount("pod/0")
    scene.settle()
    assert (scene.phase(name), scene.holding(name).reason) == (Phase.EXITED, None)


def half_mounted(scene: Scene) -> str:
    ask(scene, "pod", A, B)
    name = commit_claim(scene)
    scene.place(name)
    scene.settle()
    scene.agent.mount("pod/0", A.version)
    scene.change(name, state=State.RUNNING)
    scene.settle()
    return name


@pytest.mark.parametrize("restart", [False, True])
def test_damage_is_reported_so_that_the_pod_is_evicted(restart: bool) -> None:
    """Its first mount is in the way of the repair, so it could never get its second."""
    scene = Scene()
    name = half_mounted(scene)
    if restart:
        scene.crash()
    scene.agent.corrupt("a")
    ask(scene, "pod", A, B, volumes=[1])
    scene.settle()
    assert (scene.phase(name), scene.holding(name).reason.cause) == (Phase.READY, COPY_DAMAGED)
    assert scene.agent.volume_answers["pod/1"].cause == COPY_DAMAGED


def test_a_check_that_fails_ends_no_pin_under_a_mount() -> None:
    scene = Scene()
    name = half_mounted(scene)
    start = scene.starts[name]
    (inspect,) = scene.agent.state.handle(events.VolumeAsked("pod/1", start.owner, start.spec), scene.now)
    scene.agent.tell(events.InspectionFailed(inspect.job, "no memory"))
    assert (scene.phase(name), scene.agent.volume_answers["pod/1"].message) == (Phase.READY, "no memory")


def test_a_waiting_pod_that_asks_for_another_copy_is_granted_only_that_one() -> None:
    scene = Scene()
    ask(scene, "pod", A)
    first = commit_claim(scene)
    ask(scene, "pod", B)
    scene.place(first)
    scene.wait(5)
    assert (scene.phase(first), scene.agent.volume_answers) == (Phase.EXITED, {})
    assert scene.agent.claims[-1].spec.versions == (B.version,)
    scene.place(commit_claim(scene))
    scene.settle()
    assert scene.agent.volume_answers == {"pod/0": None}


def test_a_pod_that_has_a_mount_is_refused_a_copy_that_its_pin_lacks() -> None:
    scene = Scene()
    name = run_pod(scene, "pod", A)
    ask(scene, "pod", B, volumes=[1])
    scene.settle()
    assert "rank changed" in scene.agent.volume_answers["pod/1"].message
    assert scene.phase(name) is Phase.READY
