"""A copy's folder goes from under a Pod while its agent runs. The mounts are real, and the store is not."""

import asyncio
import shutil
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.agent.fake_pods import A, run_pod
from tests.support.agent.scene import Scene
from tests.support.kubernetes.sandbox import mounted_elsewhere
from weightline.agent.pods.mounts import identity, is_missing, unmounted
from weightline.agent.pods.service import PodService
from weightline.policy.agent import events, layout
from weightline.policy.agent.actions import Remove
from weightline.protocol import volumes
from weightline.records.pods import COPY_DAMAGED


def pod_on_a_folder(root: Path) -> tuple[Scene, str, Path]:
    scene = Scene()
    name, state = run_pod(scene, "pod", A), scene.agent.state
    scene.wait(60)
    scene.agent.mounts.clear()
    state.settings = replace(state.settings, copies_dir=str(root / layout.COPIES))
    (folder := Path(state.model_dir(A.version))).mkdir(parents=True)
    return scene, name, folder


def drop_from_the_store(scene: Scene) -> None:
    scene.agent.disk.take(Remove(layout.copy_path(A.version)))
    scene.agent._check = lambda: None  # Its rules are for the agent, and this is another program.


async def sweep(scene: Scene, root: Path, shown: tuple[int, int]) -> None:
    async with asyncio.TaskGroup() as tasks:
        service = PodService(root, scene.agent.state, tasks, scene.agent.tell)
        async with await service.listen(str(root / "s")):
            reader, writer = await asyncio.open_unix_connection(root / "s")
            with closing(writer):
                volumes.send(writer, volumes.ListTargets({"pod/0": shown}))
                await volumes.receive(reader, volumes.Done)
    scene.settle()


@pytest.mark.parametrize("is_back", [False, True])
async def test_a_copy_whose_folder_went_is_withdrawn_unless_it_is_back(tmp_path: Path, is_back: bool) -> None:
    scene, name, folder = pod_on_a_folder(tmp_path)
    shown = identity(str(folder))
    folder.rename(tmp_path / "moved")
    if not is_back:
        drop_from_the_store(scene)
    await sweep(scene, tmp_path, shown)
    reason = scene.holding(name).reason
    expected = (None, (A.version,), ()) if is_back else (COPY_DAMAGED, (), (A.version,))
    assert (reason and reason.cause, scene.inventory, scene.report.wrong_bytes) == expected


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_a_pod_has_wrong_bytes_if_its_store_was_emptied_and_not_if_it_was_moved(
    tmp_path: Path, is_deleted: bool
) -> None:
    scene, name, folder = pod_on_a_folder(tmp_path)
    shown = identity(str(folder))
    with mounted_elsewhere(folder, tmp_path / "mount"):
        shutil.rmtree(folder.parent) if is_deleted else folder.parent.rename(tmp_path / "old")
        folder.parent.mkdir()
        drop_from_the_store(scene)
        scene.agent.tell(events.StoreReplaced())
        scene.settle()
        await sweep(scene, tmp_path, shown)
    assert scene.holding(name).reason.cause == COPY_DAMAGED
    assert scene.report.wrong_bytes == (A.version,) * is_deleted


def test_a_copy_is_not_missing_just_because_another_disk_hides_it(tmp_path: Path) -> None:
    device, inode = identity(str(tmp_path))
    assert is_missing(f"{tmp_path}/a@1", (device, inode))
    assert not is_missing(f"{tmp_path}/a@1", (device + 1, inode))
    assert not is_missing(f"{tmp_path}/copies/a@1", (device, inode))


def test_a_copy_in_memory_is_missing_once_its_link_leads_nowhere(tmp_path: Path) -> None:
    (tmp_path / "a@1").symlink_to(tmp_path / "memory/a@1")
    device, inode = identity(str(tmp_path))
    assert is_missing(f"{tmp_path}/a@1", (device + 1, inode))


def test_a_target_counts_as_mounted_whatever_disk_its_mount_shows(tmp_path: Path) -> None:
    kept, lost = (tmp_path / f"pods/{uid}/volumes/kubernetes.io~csi/v0/mount" for uid in ("kept", "lost"))
    for folder in (tmp_path / "old disk", kept.parent):
        folder.mkdir(parents=True)
    with mounted_elsewhere(tmp_path / "old disk", kept.with_suffix(".copy")):
        assert unmounted([str(kept), str(lost)]) == {str(lost)}
