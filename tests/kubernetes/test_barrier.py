"""Holding back the kubelet, whose write of `etc-hosts` the test makes, also when the hold ends too soon."""

import asyncio
from pathlib import Path

import pytest

from weightline.kubernetes.csi.barrier import Barrier
from weightline.kubernetes.csi.guards import Guards
from weightline.kubernetes.csi.notes import Notes
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Owner


def create_container(pod: Path) -> None:
    (pod / "etc-hosts").write_text("hosts")
    (pod / "etc-hosts").chmod(0o644)


@pytest.fixture
def barrier(tmp_path: Path) -> Barrier:
    (tmp_path / "own").mkdir()
    made = Barrier(tmp_path, tmp_path / "own")
    made.reset()
    return made


async def test_each_start_is_held_until_the_barrier_opens(barrier: Barrier, tmp_path: Path) -> None:
    for _ in range(2):
        creating = asyncio.create_task(asyncio.to_thread(create_container, tmp_path))
        await barrier.next_start()
        assert barrier.is_awaited and not creating.done()
        await barrier.open()
        await creating
    barrier.release()


@pytest.mark.xfail(strict=True, reason="open_hosts_file_ends_the_hold: no lease can be taken on it")
async def test_a_start_is_held_while_a_container_keeps_the_file_open(
    barrier: Barrier, tmp_path: Path
) -> None:
    barrier.release()
    with (tmp_path / "etc-hosts").open("a"):
        await barrier.open()
        creating = asyncio.create_task(asyncio.to_thread(create_container, tmp_path))
        await barrier.next_start()
        was_held = barrier.is_awaited
        barrier.release()
        await creating
    assert was_held


async def test_a_closed_barrier_outlasts_its_lease_and_its_driver(barrier: Barrier, tmp_path: Path) -> None:
    mounted = (tmp_path / "etc-hosts").stat().st_ino
    creating = asyncio.create_task(asyncio.to_thread(create_container, tmp_path))
    await barrier.next_start()
    assert barrier.close()
    barrier.release()
    with pytest.raises(FileNotFoundError):
        await creating
    with pytest.raises(FileNotFoundError):
        create_container(tmp_path)

    successor = Barrier(tmp_path, tmp_path / "own")
    await successor.next_start()
    await successor.open()
    successor.release()
    create_container(tmp_path)
    assert (tmp_path / "etc-hosts").stat().st_ino == mounted


@pytest.mark.parametrize("cause", ["no answer", "no pin", COPY_DAMAGED])
async def test_a_driver_that_stops_leaves_only_a_damaged_copy_barred(tmp_path: Path, cause: str) -> None:
    """The next driver may be one of 0.5.0, or none."""
    pod, notes, folder = Owner("n", "p", "u"), Notes(tmp_path), tmp_path / "pods/u"
    notes.folder_of(pod).mkdir(parents=True)

    async def check(_: Owner) -> Reason:
        return await asyncio.Future() if cause == "no answer" else Reason(Code.DISK_ERROR, "no", cause)

    async with asyncio.timeout(20), asyncio.TaskGroup() as tasks:
        guards = Guards(notes, check, tasks)
        guards.add(pod, just_verified=True)
        creating = asyncio.gather(asyncio.to_thread(create_container, folder), return_exceptions=True)
        while not (folder / "etc-hosts").is_symlink():
            await asyncio.sleep(0.01)
        guards.keep_only(set())
    await creating
    assert (folder / "etc-hosts").is_symlink() == (cause == COPY_DAMAGED)
