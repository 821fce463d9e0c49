"""Trouble with a copy between two of a Pod's mounts."""

import pytest

from tests.support.agent.fake_pods import A, B, ask, commit_claim
from tests.support.agent.scene import Scene
from weightline.policy.agent import events
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reports import Phase
from weightline.records.starts import State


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
