"""A copy that may be the last is evicted only once the origin is confirmed to have its files."""

import pytest

from tests.agent.scene import MB, Scene
from tests.support.fake_agent import manifest_of
from weightline.policy.agent import events
from weightline.records.reasons import Code
from weightline.records.reports import Phase

OLD, NEWER, WANTED = (manifest_of(f"{name}:1", **{name: 400 * MB}) for name in ("old", "newer", "wanted"))


@pytest.fixture
def asked():
    return []


@pytest.fixture
def scene(asked):
    """Its disk is full, and the origin answers only when a test says so."""
    scene = Scene()
    scene.cache(OLD, NEWER)
    scene.agent.examine_origin = asked.append
    return scene


def answer(scene: Scene, version: str, **findings: object) -> None:
    scene.agent.tell(events.OriginExamined(version, **findings))
    scene.settle()


def pass_time(scene: Scene, seconds: float) -> None:
    scene.wait(seconds)
    scene.settle()


def test_it_stays_until_the_origin_has_answered(scene, asked):
    scene.want(last=("old:1",))
    start = scene.queue(WANTED)
    pass_time(scene, 1)
    assert (asked, scene.inventory) == (["old:1"], ("newer:1", "old:1"))
    answer(scene, "old:1")
    assert (scene.phase(start), scene.inventory) == (Phase.PINNED, ("newer:1", "wanted:1"))


def test_what_the_origin_has_lost_is_kept_and_reported(scene):
    scene.want(last=("old:1",))
    scene.queue(WANTED)
    scene.settle()
    answer(scene, "old:1", lost=True)
    assert (scene.inventory, scene.report.lost_at_origin) == (("old:1", "wanted:1"), ("old:1",))


def test_while_the_origin_is_silent_another_copy_goes(scene):
    scene.want(last=("old:1",))
    scene.queue(WANTED)
    pass_time(scene, 2)
    assert scene.inventory == ("old:1", "wanted:1")


def test_a_start_that_only_last_copies_could_make_room_for_says_why_it_waits(scene, asked):
    scene.want(last=("old:1", "newer:1"))
    start = scene.queue(WANTED)
    scene.settle()
    answer(scene, "old:1", problem="it answered 403")
    (work,) = scene.report.work
    assert (work.version, work.reason.code) == ("wanted:1", Code.ORIGIN_UNAVAILABLE)
    assert "last copy" in work.reason.message and "403" in work.reason.message
    answer(scene, "newer:1", problem="it does not answer")
    pass_time(scene, 1)
    assert asked == ["old:1", "newer:1", "old:1"]
    answer(scene, "old:1")
    assert (scene.phase(start), scene.report.work) == (Phase.PINNED, ())


def test_an_old_confirmation_does_not_count(scene, asked):
    scene.want(last=("old:1",))
    start = scene.queue(WANTED)
    scene.settle()
    scene.drop(start)
    answer(scene, "old:1")
    pass_time(scene, 11)
    scene.queue(WANTED)
    scene.settle()
    assert (asked, scene.inventory) == (["old:1", "old:1"], ("newer:1", "old:1"))


def test_with_no_guidance_any_copy_may_be_the_last(scene, asked):
    scene.agent.restart()
    scene.agent.tell(events.Welcomed(1, 2))
    scene.settle()
    scene.queue(WANTED)
    pass_time(scene, 9)
    assert asked and scene.inventory == ("newer:1", "old:1")


def test_a_lowered_cap_waits_for_the_origin_too(scene):
    scene.want(last=("old:1", "newer:1"))
    scene.agent.tell(events.CapChanged(600 * MB))
    scene.settle()
    answer(scene, "old:1", lost=True)
    assert scene.inventory == ("newer:1", "old:1")
    answer(scene, "newer:1")
    assert scene.inventory == ("old:1",)
