"""`verify` and a holder's vouching get a true answer, whatever else the machine is doing."""

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import actions, events
from weightline.records.reasons import Code
from weightline.records.reports import Phase

ASKED, BUSY = manifest_of("asked:1", a=300 * MB), manifest_of("busy:1", b=300 * MB)


def test_starts_that_keep_the_disk_busy_hold_it_up_only_for_a_while():
    scene = Scene()
    scene.cache(ASKED, BUSY)
    scene.queue(BUSY)
    scene.agent.tell(events.VerifyAsked(1, "asked:1"))
    for seconds, is_answered in ((5, False), (10, True)):
        scene.wait(seconds)
        assert {work.version for work in scene.report.work} <= {"asked:1", "busy:1"}
        scene.settle(lambda: scene.agent.read_chores()[1:])
        assert [each.checked for each in scene.agent.answers] == [("asked:1",)] * is_answered


def test_it_does_not_pass_if_the_store_is_replaced_meanwhile():
    scene = Scene()
    scene.cache(ASKED)
    scene.agent.tell(events.VerifyAsked(1, None))
    due = scene.agent.state.handle(events.StoreReplaced(), scene.now)
    (answer,) = (action for action in due if isinstance(action, actions.AnswerVerify))
    assert answer.refusal.code is Code.DISK_ERROR


def test_it_is_answered_once_the_disk_has_stood_still_for_a_minute_but_not_while_it_advances():
    scene = Scene()
    scene.cache(ASKED)
    (read,) = scene.agent.state.handle(events.VerifyAsked(1, None), scene.now)
    for done in (1, 2, 3, 3):
        scene.now += 50
        scene.agent.tell(events.Tick(done_bytes={read.job: done}))
    assert not scene.agent.answers
    scene.wait(10)
    scene.agent.tell(events.VerifyAsked(2, None))
    assert [each.refusal.cause for each in scene.agent.answers] == ["slow_disk"] * 2


def test_a_start_does_not_wait_for_it():
    scene = Scene(memory_bytes=1000 * MB)
    scene.cache(ASKED)
    scene.agent.tell(events.VerifyAsked(1, None))
    start = scene.queue(ASKED)
    scene.settle(lambda: scene.agent.read_chores()[1:])
    assert (scene.phase(start), scene.agent.answers) == (Phase.PINNED, [])
    scene.settle()
    assert [each.checked for each in scene.agent.answers] == [("asked:1",)]
