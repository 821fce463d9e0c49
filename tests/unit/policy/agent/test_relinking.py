"""A repair gives up its own file for a link to another copy's only if that one is there, and right."""

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.fake_disk import Weights
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import actions, events, layout

A, B = (manifest_of(f"{name}:1", base=300 * MB, **{name: 10 * MB}) for name in "ab")


@pytest.fixture
def scene():
    scene = Scene()
    scene.cache(A, B)
    scene.agent.fetched.clear()
    return scene


def spoil(scene: Scene, version: str, how: str) -> None:
    """The other copy's link to the file stays as it is."""
    scene.agent.disk.take(actions.Remove(path := f"{layout.copy_path(version)}/w/base"))
    if how == "replaced":
        scene.agent.disk.write(path, Weights(300 * MB, None))


def finish(scene: Scene) -> None:
    """At no step is the right file gone."""
    while chores := scene.agent.chores():
        chores[0]()
        assert Weights(300 * MB, "base") in [file.content for file in scene.agent.disk.files().values()]


@pytest.mark.parametrize("how", ["deleted", "replaced"])
def test_a_copy_with_a_stray_file_keeps_what_its_neighbour_has_lost_unnoticed(scene, how):
    spoil(scene, "b:1", how)
    scene.agent.disk.write(f"{layout.copy_path('a:1')}/stray", b"x")
    scene.queue(A)
    finish(scene)
    assert "a:1" in scene.inventory and not scene.agent.fetched


@pytest.mark.parametrize("how", ["deleted", "replaced"])
@pytest.mark.parametrize("version", ["a:1", "b:1"])
def test_two_copies_that_are_repaired_together_keep_the_one_right_link(scene, version, how):
    spoil(scene, version, how)
    scene.agent.tell(events.VerifyAsked(1, version))
    finish(scene)
    assert scene.inventory == ("a:1", "b:1")


def test_a_repaired_copy_goes_on_sharing_a_file_that_is_right(scene):
    scene.agent.disk.write(f"{layout.copy_path('a:1')}/stray", b"x")
    scene.run(A)
    assert scene.agent.disk.used_bytes() < 400 * MB
