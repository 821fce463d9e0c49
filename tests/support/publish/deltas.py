"""Releases that differ as checkpoints do, and their delta files."""

import shutil
from pathlib import Path
from zlib import crc32

import numpy as np

from tests.support.transfer.delta_codec import DeltaCodec
from weightline.common.chunks import chunk_bytes_for, digest_of, hash_chunks
from weightline.transfer.delta_files import ZEROS, Counterpart, Span, head_of


def nudged(data: bytes, share: float, seed: int = 0) -> bytes:
    """With about that share of its 16-bit values one unit higher or lower."""
    random, values = np.random.default_rng(seed), np.frombuffer(data, "<i2", len(data) // 2).copy()
    places = np.flatnonzero(random.random(len(values), np.float32) < share)
    values[places] += random.choice(np.array([-1, 1], "<i2"), len(places))
    return values.tobytes() + data[2 * len(values) :]


def delta_file(base: bytes, target: bytes, shift: int = 0, chunk_bytes: int | None = None) -> bytes:
    """For a target whose first `shift` bytes are new, and whose others follow the base's."""
    step, base_step = (chunk_bytes or chunk_bytes_for(len(each)) for each in (target, base))
    common = min(len(base), len(target) - shift)
    kept = Span(digest_of(hash_chunks(base, base_step)), 0, common)
    counterpart = Counterpart([Span(ZEROS, 0, shift), kept, Span(ZEROS, 0, len(target) - shift - common)])
    joined, codec = (bytes(shift) + base[:common]).ljust(len(target), b"\0"), DeltaCodec()
    records = [
        codec.make(joined[at : at + step], target[at : at + step]) for at in range(0, len(target), step)
    ]
    return head_of(counterpart, list(map(len, records)), hash_chunks(target, step)) + b"".join(records)


def next_release(source: Path, folder: Path) -> Path:
    """A copy of the model in which a few values of each `.bin` file differ."""
    for path in shutil.copytree(source, folder).rglob("*.bin"):
        path.write_bytes(nudged(data := path.read_bytes(), 0.01, crc32(data)))
    return folder
