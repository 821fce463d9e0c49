"""The pacing of write-back, on a disk that is made up."""

import asyncio
import errno
import time
from random import Random

import pytest

from tests.support.transfer.rig import until
from weightline.transfer import write_back as module
from weightline.transfer.write_back import GATHER_S, MAX_RANGE_BYTES, MIB, WriteBack


class File:
    """Beginning to write blocks, as it does on a throttled disk."""

    def __init__(self, rng: Random, bytes_per_s: float = float("inf")) -> None:
        self.rng, self.bytes_per_s = rng, bytes_per_s
        self.begun: list[tuple[int, int]] = []

    def write_back(self, offset: int, length: int, *, wait: bool) -> None:
        if self.rng.random() < 0.01:
            raise OSError(errno.EMFILE, "Too many open files")
        if not wait:
            time.sleep(length / self.bytes_per_s)
            self.begun.append((offset, length))


@pytest.mark.parametrize("seed", range(5))
async def test_every_byte_is_written_back_in_any_order_of_arrival(seed: int) -> None:
    rng = Random(seed)
    sizes = {File(rng): rng.choice([7, 65536, 2 * MIB]) for _ in range(3)}
    chunks = [(file, n * size, size) for file, size in sizes.items() for n in range(60)]
    chunks.sort(key=lambda chunk: chunk[1] // chunk[2] + rng.uniform(0, 3 * seed))
    write_back = WriteBack(asyncio.Semaphore(1))
    running = asyncio.create_task(write_back.run())
    write_back.pending += chunks
    await until(lambda: write_back.busy_since is None and not write_back.pending)
    write_back.stop()
    await running
    assert write_back.written_bytes == 60 * sum(sizes.values())
    for file, size in sizes.items():
        end = 0
        for offset, length in sorted(file.begun):
            assert offset <= end and length <= MAX_RANGE_BYTES
            end = max(end, offset + length)
        assert end == 60 * size


async def test_a_slow_disk_is_measured_and_is_left_at_once_when_the_fetch_ends() -> None:
    file, write_back = File(Random(0), 16 * MIB), WriteBack(asyncio.Semaphore(1))
    write_back.pending += [(file, n * MIB, MIB) for n in range(10_000)]
    running = asyncio.create_task(write_back.run())
    await until(lambda: write_back.written_bytes > 16 * MIB)
    assert 0 < write_back.bytes_per_s < 24 * MIB
    write_back.stop()
    begun = len(file.begun)
    await running
    assert len(file.begun) <= begun + 1


async def test_a_disk_that_is_as_fast_as_the_link_is_not_left_idle_with_work_waiting(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """It would never make that time up, and the start would wait for it at the end."""
    pauses, timeout = [], asyncio.timeout
    monkeypatch.setattr(asyncio, "timeout", lambda pause_s: pauses.append(pause_s) or timeout(pause_s))
    write_back = WriteBack(asyncio.Semaphore(1))
    running = asyncio.create_task(write_back.run())
    await asyncio.sleep(0)  # Its first rest begins.
    await asyncio.sleep(4 * GATHER_S)
    assert not pauses, "it looks for work that nobody has brought"
    paused_by_then = set()

    class Fed(File):
        def write_back(self, offset: int, length: int, *, wait: bool) -> None:
            if wait:
                paused_by_then.add(len(pauses))
                time.sleep(2 * GATHER_S)
                write_back.pending.append((self, offset + length, length))

    await asyncio.to_thread(write_back.add, [(Fed(Random(0)), 0, 65536)])
    while write_back.written_bytes < 10 * 65536:
        await asyncio.sleep(0.01)
    write_back.stop()
    await running
    assert paused_by_then == {0}, "the first bytes waited, or later ones"


async def test_a_slow_disk_keeps_its_thread_between_runs_until_the_fetch_ends(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    turns, in_thread = [], module.in_thread
    monkeypatch.setattr(module, "in_thread", lambda *given: turns.append(1) or in_thread(*given))
    monkeypatch.setattr(module, "STAY_S", 3600)
    file, write_back = File(Random(0), MIB / (2 * GATHER_S)), WriteBack(asyncio.Semaphore(2))
    running = asyncio.create_task(write_back.run())
    for run in range(5):
        write_back.add([(file, run * MIB, MIB)])
        await until(lambda: write_back.written_bytes > run * MIB and write_back.busy_since is None)  # noqa: B023
    write_back.stop()
    await running
    assert len(turns) == 1
