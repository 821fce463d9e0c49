"""The check of a Pod's mounted copies before a container starts."""

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.fake_pods import A, B, ask, commit_claim, run_pod
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import events
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reasons import Reason
from weightline.records.reports import Phase


def start_container(scene: Scene, direct_io: bool = False, request: str = "") -> Reason | None:
    scene.agent.tell(events.ContainerStarting("pod/0", direct_io, request))
    scene.settle()
    return scene.agent.volume_answers.pop("pod/0")


@pytest.mark.parametrize("damaged", ["a", "b"])
def test_rot_in_any_of_the_pods_copies_is_found_and_the_pin_stays(damaged: str) -> None:
    scene = Scene()
    name = run_pod(scene, "pod", A, B)
    scene.wait(60)
    assert start_container(scene) is None
    scene.wait(60)
    scene.agent.corrupt(damaged, silently=True)
    assert start_container(scene).cause == COPY_DAMAGED
    assert (scene.phase(name), scene.holding(name).reason.cause) == (Phase.READY, COPY_DAMAGED)


def test_a_restarted_agent_checks_without_its_controllers() -> None:
    scene = Scene()
    run_pod(scene, "pod", A)
    scene.agent.restart()
    scene.agent.hashed.clear()
    assert start_container(scene) is None
    assert scene.agent.hashed


@pytest.mark.parametrize("direct_io", [False, True])
def test_a_check_counts_for_its_own_container_and_for_no_other(direct_io: bool) -> None:
    scene = Scene(memory_bytes=1000 * MB)
    run_pod(scene, "pod", A)
    scene.wait(60)
    scene.agent.tell(events.ContainerStarting("pod/0", direct_io, "first"))
    scene.now += 50
    scene.settle()
    for request, hashed in (("first", []), ("second", ["a"])):
        scene.wait(1)
        scene.agent.hashed.clear()
        assert (start_container(scene, direct_io, request), scene.agent.hashed) == (None, hashed)


@pytest.mark.parametrize("agent_restarts", [False, True])
@pytest.mark.parametrize("direct_io", [False, True])
def test_the_disk_beneath_a_resident_copy_is_read_before_each_restart(
    direct_io: bool, agent_restarts: bool
) -> None:
    scene = Scene(memory_bytes=1000 * MB)
    name = run_pod(scene, "pod", A)
    assert start_container(scene, direct_io, "first") is None
    if agent_restarts:
        scene.crash()
        scene.settle()
        scene.agent.tell(events.VerifyAsked(1, None))
        scene.settle()
    scene.wait(1)
    scene.agent.rot_beneath("a")
    assert start_container(scene, direct_io, "second").cause == COPY_DAMAGED
    assert scene.holding(name).reason.cause == COPY_DAMAGED


def test_a_check_that_cannot_be_made_has_not_passed_and_ends_no_pin() -> None:
    scene = Scene()
    assert "no pin" in start_container(scene).message
    name = run_pod(scene, "pod", A)
    scene.wait(60)
    (inspect,) = scene.agent.state.handle(events.ContainerStarting("pod/0"), scene.now)
    scene.agent.tell(events.InspectionFailed(inspect.job, "no memory"))
    assert scene.agent.volume_answers.pop("pod/0").message == "no memory"
    scene.agent.disk_fails = lambda: True
    scene.agent.tell(events.StoreReplaced())
    assert "cannot be listed" in start_container(scene).message
    assert (scene.phase(name), scene.holding(name).reason) == (Phase.READY, None)


def test_a_container_that_relies_on_its_earlier_check_is_refused_after_a_write() -> None:
    scene = Scene()
    name = run_pod(scene, "pod", A)
    assert start_container(scene, request="first") is None
    scene.agent.corrupt("a")
    assert start_container(scene, request="first").cause == COPY_DAMAGED
    assert scene.holding(name).reason.cause == COPY_DAMAGED


@pytest.mark.parametrize("size", [40 * MB, 300 * MB])
@pytest.mark.parametrize("is_rotten", [False, True])
@pytest.mark.parametrize("newest_first", [False, True])
@pytest.mark.parametrize("meanwhile", ["nothing", "another's check", "a slow check", "the agent's restart"])
def test_the_disk_beneath_a_copy_is_read_before_the_first_container_and_not_before_the_mount(
    meanwhile: str, newest_first: bool, is_rotten: bool, size: int
) -> None:
    """The kubelet takes long enough between the two to hide that read."""
    scene = Scene(memory_bytes=1000 * MB)
    run_pod(scene, "earlier", model := manifest_of("m:1", a=size, b=size, c=size))
    scene.agent.tell(events.ContainerStarting("earlier/0"))
    scene.settle()
    scene.wait(60)
    scene.agent.state.verifier.disk_bytes_per_s = MB
    if is_rotten:
        scene.agent.rot_beneath("c")

    def answer() -> Reason | None:
        while "pod/0" not in scene.agent.volume_answers:
            scene.agent.chores()[-newest_first]()
        return scene.agent.volume_answers.pop("pod/0")

    ask(scene, "pod", model)
    scene.place(commit_claim(scene))
    scene.now += meanwhile == "a slow check"
    assert answer() is None
    scene.agent.mount("pod/0", model.version)
    if meanwhile == "the agent's restart":
        scene.crash()
    if meanwhile == "another's check":
        scene.agent.tell(events.ContainerStarting("earlier/0"))
    scene.agent.tell(events.ContainerStarting("pod/0"))
    refusal = answer()
    assert (refusal and refusal.cause) == (COPY_DAMAGED if is_rotten else None)


@pytest.mark.parametrize("direct_io", [False, True])
def test_another_pods_read_does_not_count_for_what_it_had_passed_before_the_request(direct_io: bool) -> None:
    scene, model = Scene(memory_bytes=1000 * MB), manifest_of("m:1", a=300 * MB, b=300 * MB)
    for uid in ("earlier", "pod"):
        run_pod(scene, uid, model)
        scene.agent.tell(events.ContainerStarting(f"{uid}/0", direct_io))
        scene.settle()
    scene.wait(60)
    scene.agent.hashed.clear()
    scene.agent.tell(events.ContainerStarting("earlier/0", direct_io))
    while not scene.agent.hashed:
        scene.agent.chores()[0]()
    scene.agent.rot_beneath("a")
    scene.wait(1)
    assert start_container(scene, direct_io).cause == COPY_DAMAGED


def test_a_first_container_is_refused_rot_that_came_while_an_init_container_ran() -> None:
    scene = Scene(memory_bytes=1000 * MB)
    run_pod(scene, "pod", A)
    scene.wait(10)
    scene.agent.rot_beneath("a")
    scene.wait(25)
    refusal = start_container(scene, request="first")
    assert refusal and refusal.cause == COPY_DAMAGED


@pytest.mark.parametrize("direct_io", [False, True])
@pytest.mark.parametrize("late_s", [0, 1, 60])
def test_the_fetch_that_a_pod_has_waited_for_is_no_read_for_its_first_container(
    late_s: int, direct_io: bool
) -> None:
    """Its pages are right, but nothing keeps them in memory for a container, or holds its direct reads."""
    scene = Scene(memory_bytes=1000 * MB)
    ask(scene, "pod", model := manifest_of("m:1", a=300 * MB, b=300 * MB))
    scene.place(commit_claim(scene))
    while "pod/0" not in scene.agent.volume_answers:
        scene.agent.chores()[0]()
    assert scene.agent.volume_answers.pop("pod/0") is None
    scene.agent.mount("pod/0", model.version)
    scene.agent.rot_beneath("b")
    scene.now += late_s + 0.01
    scene.agent.tell(events.ContainerStarting("pod/0", direct_io, "first"))
    while "pod/0" not in scene.agent.volume_answers:
        scene.agent.chores()[-1]()  # The read behind the mount takes longest.
    refusal = scene.agent.volume_answers["pod/0"]
    assert refusal and refusal.cause == COPY_DAMAGED
