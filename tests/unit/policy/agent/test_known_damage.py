"""What becomes of a copy that is known to be damaged, and of the servers on it."""

from random import Random

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import actions, events
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reasons import Code
from weightline.records.reports import Phase

MODEL = manifest_of("m:1", a=300 * MB, b=300 * MB)
OTHER = manifest_of("m:2", a=300 * MB, c=300 * MB)


def verify(scene: Scene) -> None:
    scene.agent.tell(events.VerifyAsked(1, None))
    scene.settle()


def is_told(scene: Scene, start: str) -> bool:
    reason = scene.holding(start).reason
    return reason is not None and (reason.code, reason.cause) == (Code.DISK_ERROR, COPY_DAMAGED)


@pytest.mark.parametrize("forgetting", ["restart", "new survey"])
def test_damage_under_a_server_outlasts_a_restart_and_ends_with_the_repair(forgetting):
    scene = Scene(2000 * MB)
    running = scene.run(MODEL, keep_if_damaged=True)
    scene.agent.corrupt("a", silently=True)
    verify(scene)
    for _ in range(2):
        scene.crash() if forgetting == "restart" else scene.agent.tell(events.StoreReplaced())
        scene.settle()
        assert scene.inventory == () and "a" not in scene.agent.offered
        assert scene.phase(running) is Phase.READY and is_told(scene, running)
    scene.run(OTHER)
    assert scene.agent.is_whole(OTHER)
    scene.stop(running)
    scene.crash()
    scene.settle()
    assert scene.inventory == ("m:1", "m:2") and scene.agent.is_whole(MODEL)
    assert not is_told(scene, scene.run(MODEL))


def test_damage_outlasts_a_loss_of_power_and_the_copy_is_then_repaired():
    scene = Scene()
    scene.run(MODEL, keep_if_damaged=True)
    scene.agent.corrupt("a", silently=True)
    verify(scene)
    scene.agent.lose_power(Random(0), survival=0)
    scene.welcome()
    scene.settle()
    assert scene.inventory == ("m:1",) and scene.agent.is_whole(MODEL)
    assert scene.agent.fetched == ["a", "b", "a"]


def test_a_mark_that_cannot_be_written_holds_nothing_up_and_is_written_later():
    scene = Scene()
    scene.run(MODEL, keep_if_damaged=True)
    scene.agent.corrupt("a", silently=True)
    scene.agent.disk_fails = lambda: True
    verify(scene)
    assert scene.inventory == ()
    scene.agent.disk_fails = lambda: False
    scene.wait(60)
    scene.settle()
    scene.crash()
    scene.settle()
    assert scene.inventory == ()


def test_a_pin_on_wrong_bytes_stays_since_its_owners_server_would_run_on():
    scene = Scene()
    pin = scene.run(MODEL, runtime="pin")
    scene.agent.corrupt("a", silently=True)
    verify(scene)
    assert scene.phase(pin) is Phase.READY and is_told(scene, pin) and not scene.agent.is_whole(MODEL)


@pytest.mark.parametrize("deployment", ["chat", None])
def test_a_server_on_wrong_bytes_is_stopped_with_a_reason(deployment):
    scene = Scene()
    replica = scene.run(MODEL)
    scene.change(replica, deployment=deployment)
    scene.agent.corrupt("a", silently=True)
    verify(scene)
    assert scene.phase(replica) is Phase.EXITED and is_told(scene, replica)
    assert scene.inventory == ("m:1",) and scene.agent.is_whole(MODEL)


def test_a_probe_that_succeeds_does_not_clear_the_reason_of_a_server_on_wrong_bytes():
    scene = Scene()
    running = scene.run(MODEL, keep_if_damaged=True)
    scene.agent.disk.take(actions.Remove("copies/m@1/w/b"))
    del scene.agent.servers[running].files["copies/m@1/w/b"]
    verify(scene)
    scene.agent.tell(events.ServerTrouble(running, None))
    assert scene.phase(running) is Phase.READY and is_told(scene, running)


def test_a_stray_file_is_no_cause_to_stop_a_replica():
    scene = Scene()
    replica = scene.run(MODEL)
    scene.change(replica, deployment="chat")
    scene.agent.disk.write("copies/m@1/w/lock", b"x")
    scene.agent.servers[replica].files["copies/m@1/w/lock"] = scene.agent.disk.find("copies/m@1/w/lock")
    verify(scene)
    scene.crash()
    scene.settle()
    assert (scene.phase(replica), scene.holding(replica).reason) == (Phase.READY, None)


def test_a_stray_file_does_not_hide_later_damage_under_a_replica():
    scene = Scene()
    replica = scene.run(MODEL)
    scene.change(replica, deployment="chat")
    scene.agent.disk.write("copies/m@1/w/lock", b"x")
    scene.agent.servers[replica].files["copies/m@1/w/lock"] = scene.agent.disk.find("copies/m@1/w/lock")
    verify(scene)
    scene.wait(1)
    scene.agent.corrupt("a", silently=True)
    verify(scene)
    assert scene.phase(replica) is Phase.EXITED and is_told(scene, replica)
