"""A damaged copy may have a version's last good files, which stay even if its folder cannot be renamed."""

import errno
import subprocess
import sys

import pytest

from tests.support.agent.confined import needs_root
from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import actions, events, layout
from weightline.records.machines import Inventory
from weightline.records.reasons import Code, Reason

RARE = manifest_of("rare:1", base=500 * MB, adapter=100 * MB)


@pytest.fixture
def scene(monkeypatch):
    """Its copy's base is damaged, the origin is away, and no folder can leave `copies` in one step."""
    scene = Scene()
    scene.cache(RARE)
    scene.agent.fetched.clear()
    scene.agent.corrupt("base")
    scene.agent.fetch_error = Reason(Code.ORIGIN_UNAVAILABLE, "away")
    take = scene.agent.disk.take

    def without_renames(step: actions.Step) -> None:
        if not (isinstance(step, actions.Rename) and step.existing.startswith(layout.COPIES)):
            take(step)

    monkeypatch.setattr(scene.agent.disk, "take", without_renames)
    return scene


def repair(scene: Scene) -> list[str]:
    scene.agent.fetch_error = None
    scene.wait(60)
    scene.run(RARE)
    return scene.agent.fetched


@pytest.mark.parametrize("steps", [*range(12), 10_000])
def test_its_good_files_outlast_a_crash_at_any_step(scene, steps):
    scene.agent.tell(events.VerifyAsked(1, None))
    for _ in range(steps):
        for chore in scene.agent.chores()[:1]:
            chore()
    scene.crash()
    scene.settle()
    assert repair(scene) == ["base"]


def test_files_that_were_moved_before_a_crash_stay_too(scene):
    disk, staged = scene.agent.disk, layout.staged_path("rare:1")
    for folder in (staged, f"{staged}/w"):
        disk.take(actions.MakeFolder(folder))
    disk.take(actions.Link(f"{layout.copy_path('rare:1')}/w/adapter", f"{staged}/w/adapter"))
    disk.take(actions.Remove(f"{layout.copy_path('rare:1')}/w/adapter"))
    scene.crash()
    scene.settle()
    assert repair(scene) == ["base"]


def test_files_that_cannot_be_moved_either_wait_until_they_can(scene, monkeypatch):
    def full(step: actions.MoveFiles) -> None:
        raise OSError(errno.ENOSPC, "full")

    with monkeypatch.context() as patch:
        patch.setattr(scene.agent.disk, "_move_files", full)
        scene.agent.tell(events.VerifyAsked(1, None))
        scene.settle()
        assert (scene.inventory, scene.report.remains) == ((), ("rare:1",))
    assert repair(scene) == ["base"]


@needs_root
def test_a_copy_in_the_lower_layer_of_an_overlay_is_moved_aside(tmp_path):
    program = """
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.policy.agent import actions, durable
Disk(Directory("store")).perform(actions.DiskJob(1, tuple(durable.uncommit("m@1"))))
"""
    script = (
        "mount -t tmpfs disk .; cd $PWD; mkdir -p lower/copies/m@1/sub upper work store; "
        "touch lower/format-2; echo last > lower/copies/m@1/sub/w; "
        "mount -t overlay o -o lowerdir=lower,upperdir=upper,workdir=work,redirect_dir=off store; "
        '"$0" -c "$1"; ls store/copies; cat store/staging/m@1/sub/w'
    )
    command = ["unshare", "--mount", "sh", "-ec", script, sys.executable, program]
    assert subprocess.check_output(command, cwd=tmp_path) == b"last\n"


def test_the_catalog_is_told_of_what_remains(scene):
    scene.agent.send = (sent := []).append
    scene.agent.tell(events.VerifyAsked(1, None))
    scene.settle()
    *_, inventory = (message for message in sent if isinstance(message, Inventory))
    assert (inventory.versions, inventory.remains) == ((), ("rare:1",))


def test_the_catalog_is_told_for_as_long_as_the_store_cannot_be_listed(scene):
    scene.agent.send = (sent := []).append

    def partial() -> list[bool]:
        return [message.partial for message in sent if isinstance(message, Inventory)]

    scene.agent.disk_fails = lambda: True
    scene.agent.tell(events.StoreReplaced())
    for _ in range(3):
        scene.settle()
        scene.wait(6)
    assert partial() == [True]
    scene.agent.disk_fails = lambda: False
    scene.wait(6)
    scene.settle()
    assert partial()[-1] is False


def test_room_is_made_for_files_that_must_be_copied_to_be_moved(scene, monkeypatch):
    scene.agent.fetch_error, scene.agent.disk_is_full, move = None, lambda: True, scene.agent.disk._move_files
    scene.agent.cap_bytes = 2000 * MB
    scene.agent.tell(events.CapChanged(2000 * MB))
    scene.cache(manifest_of("other:1", other=700 * MB))

    def full_beside_the_other(step: actions.MoveFiles) -> None:
        if scene.agent.disk.find(layout.copy_path("other:1")):
            raise OSError(errno.ENOSPC, "full")
        move(step)

    monkeypatch.setattr(scene.agent.disk, "_move_files", full_beside_the_other)
    assert repair(scene) == ["other", "base"]
