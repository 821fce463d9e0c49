"""Holding back the kubelet, whose write of `etc-hosts` the test makes, also when the hold ends too soon."""

import asyncio
import os
import re
from functools import partial
from pathlib import Path

import pytest

from weightline.kubernetes.csi.barrier import Barrier
from weightline.kubernetes.csi.guards import Guards
from weightline.kubernetes.csi.notes import Notes
from weightline.protocol import leases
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


@pytest.mark.parametrize("mode", ["a", "w"])
async def test_a_start_is_held_while_a_container_keeps_the_file_open(
    barrier: Barrier, tmp_path: Path, mode: str
) -> None:
    barrier.release()
    create_container(tmp_path)
    barrier.reset()
    opening = asyncio.create_task(asyncio.to_thread((tmp_path / "etc-hosts").open, mode))
    await barrier.next_start()
    await barrier.open()
    with await opening:
        assert (tmp_path / "etc-hosts").read_text() == "hosts"
        creating = asyncio.create_task(asyncio.to_thread(create_container, tmp_path))
        await barrier.next_start()
        was_held = barrier.is_awaited
        barrier.release()
        await creating
    assert was_held


def create_with_own_hosts(pod: Path, name: str, stamp_ns: int) -> None:
    (pod / "containers" / name).mkdir(parents=True, exist_ok=True)
    os.utime(pod / "containers" / name, ns=(0, stamp_ns))


async def is_noticed(barrier: Barrier) -> bool:
    waiting = asyncio.create_task(barrier.next_start())
    await asyncio.sleep(0)
    return not waiting.cancel()


async def test_a_container_that_was_not_held_is_noticed_once(
    barrier: Barrier, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("weightline.kubernetes.csi.sightings.CREATED_WITHIN_S", 600)
    creating = asyncio.create_task(asyncio.to_thread(create_container, tmp_path))
    await barrier.next_start()
    await barrier.open()
    await creating
    create_with_own_hosts(tmp_path, "the-one-that-was-held", 1)
    assert not await is_noticed(barrier)

    for stamp_ns in (2, 1):
        create_with_own_hosts(tmp_path, "server", stamp_ns)
        assert await is_noticed(barrier)
        await barrier.open()
        assert not await is_noticed(barrier)
    barrier.release()
    successor = Barrier(tmp_path, tmp_path / "own")
    assert not await is_noticed(successor)
    create_with_own_hosts(tmp_path, "server", 3)
    assert await is_noticed(successor)
    successor.release()


async def test_a_start_waits_for_the_successor_of_a_driver_that_has_died(tmp_path: Path) -> None:
    (tmp_path / "own").mkdir()
    hosts, socket = tmp_path / "etc-hosts", str(tmp_path / "a")
    with leases.Duplicates().receiving(socket):
        share = partial(leases.share, socket, "uid")
        dead = Barrier(tmp_path, tmp_path / "own", share)
        dead.reset()
        dead.leave()
        creating = asyncio.create_task(asyncio.to_thread(create_container, tmp_path))
        while not re.search(rf"BREAKING .*:{hosts.stat().st_ino} ", Path("/proc/locks").read_text()):
            assert not creating.done()
            await asyncio.sleep(0.01)
        successor = Barrier(tmp_path, tmp_path / "own", share)
        await asyncio.wait_for(successor.next_start(), 20)
        assert hosts.read_text() == ""
        await successor.open()
        await asyncio.wait_for(creating, 20)
        successor.release()


@pytest.mark.xfail(strict=True, reason="killed_driver_bars_a_pod_after_a_rollback: 0.5.0 cannot open it")
async def test_a_barrier_that_a_killed_driver_had_closed_ends_without_a_successor(
    barrier: Barrier, tmp_path: Path
) -> None:
    barrier.close()
    barrier.leave()
    create_container(tmp_path)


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
