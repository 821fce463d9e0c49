"""The pacing of write-back, on a disk that is made up."""

import asyncio
import errno
import time
from random import Random

import pytest

from weightline.transfer.write_back import RANGE_BYTES, WriteBack

MIB = 1024 * 1024


class File:
    """Beginning to write blocks, as it does on a throttled disk."""

    def __init__(self, rng: Random, slow_after_bytes: float) -> None:
        self.rng, self.slow_after_bytes = rng, slow_after_bytes
        self.begun_bytes = self.most_unreported_bytes = 0
        self.written: list[tuple[int, int]] = []

    def write_back(self, offset: int, length: int, *, wait: bool) -> None:
        if self.rng.random() < 0.01:
            raise OSError(errno.EMFILE, "Too many open files")
        if wait:
            self.written.append((offset, length))
            self.slow_after_bytes -= length
            self.begun_bytes = 0
        elif self.slow_after_bytes <= 0:
            time.sleep(length / (16 * MIB))
            self.begun_bytes += length
            self.most_unreported_bytes = max(self.most_unreported_bytes, self.begun_bytes)


async def write(files: list[File], chunks: list[tuple[File, int, int]]) -> None:
    write_back = WriteBack(asyncio.Semaphore(1))
    write_back.pending += chunks
    write_back.finish()
    await write_back.run()
    assert write_back.written_bytes == sum(length for *_, length in chunks)
    for file in files:
        end = 0
        for offset, length in sorted(file.written):
            assert offset == end and length <= RANGE_BYTES[1]
            end += length
        assert end == sum(length for each, _, length in chunks if each is file)


@pytest.mark.parametrize("seed", range(5))
async def test_every_byte_is_written_back_once_in_any_order_of_arrival(seed: int) -> None:
    rng = Random(seed)
    files = [File(rng, float("inf")) for _ in range(3)]
    sizes = [rng.choice([7, 65536, 2 * MIB]) for _ in files]
    chunks = [(file, n * size, size) for file, size in zip(files, sizes, strict=True) for n in range(60)]
    chunks.sort(key=lambda chunk: chunk[1] // chunk[2] + rng.uniform(0, 3 * seed))
    await write(files, chunks)


async def test_progress_keeps_showing_when_a_fast_disk_turns_slow() -> None:
    file = File(Random(0), 300 * MIB)
    await write([file], [(file, n * MIB, MIB) for n in range(380)])
    assert 0 < file.most_unreported_bytes <= 3 * RANGE_BYTES[1]
