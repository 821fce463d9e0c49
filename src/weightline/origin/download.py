"""Reads a version's files from the stores into ordinary files, keeping whatever is already right in them."""

import asyncio
import hashlib
import os
import time
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from functools import partial
from pathlib import Path
from typing import TypeVar

from weightline.common.chunks import HASH_BYTES, Buffer, hash_chunks
from weightline.origin.stores import Stores
from weightline.origin.tasks import drop, in_parallel, together
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Archived

T = TypeVar("T")

RANGE_BYTES = 8 * 1024**2
_LARGE_FILES, _RANGES_AHEAD = 4, 8
"""So many files at once, with so many ranges each. That is the memory that a download holds."""
_ATTEMPTS = 8
"""Each may meet another store, which is wrong in other chunks."""
PATIENCE_S = 45.0


async def manifest_of(stores: Stores, version: str, digest: str) -> Manifest:
    """From the first store whose record has the files that the catalog's `digest` stands for."""
    problem = WeightlineError(Code.ORIGIN_CHANGED, f"no store has the record of {version}; publish it again")
    asking = [asyncio.create_task(store.claim_of(version)) for store in stores.every]
    try:
        for answer in asyncio.as_completed(asking):
            try:
                if (claim := await answer) and Archived.of(claim.manifest).identity == digest:
                    return claim.manifest
            except WeightlineError as error:
                problem = error
    finally:
        drop(*asking)
    raise problem


async def download(
    stores: Stores, targets: Mapping[Path, FileEntry], on_bytes: Callable[[FileEntry, int], object]
) -> None:
    """Once it returns, each target has its file's SHA-256. Nothing is synced.

    Raises WeightlineError or OSError. `on_bytes` hears of each range that is done.
    """

    async def fetch(target: Path) -> None:
        await _fetch(stores, targets[target], target, on_bytes)

    large = {target: None for target, file in targets.items() if file.bytes > RANGE_BYTES}
    small = (target for target in targets if target not in large)
    await together(in_parallel(fetch, large, _LARGE_FILES), in_parallel(fetch, small))


async def read_right(stores: Stores, file: FileEntry, chunk_list: Buffer, offset: int, length: int) -> Buffer:
    """Whole chunks, which it has checked."""
    for _ in range(_ATTEMPTS):
        pieces = [piece async for piece in stores.read(file, offset, length, at_once=True)]
        data = pieces[0] if len(pieces) == 1 else b"".join(pieces)
        if not (wrong := await asyncio.to_thread(_wrong_chunks, file, chunk_list, data, offset)):
            return data
        for chunk in wrong:
            stores.doubt(file, chunk)
    raise _damaged(file)


def _wrong_chunks(file: FileEntry, chunk_list: Buffer, data: Buffer, offset: int) -> list[int]:
    found, first = hash_chunks(data, file.chunk_bytes), offset // file.chunk_bytes
    right = memoryview(chunk_list)[first * HASH_BYTES :]
    starts = enumerate(range(0, len(found), HASH_BYTES), first)
    return [chunk for chunk, at in starts if found[at : at + HASH_BYTES] != right[at : at + HASH_BYTES]]


async def _fetch(
    stores: Stores, file: FileEntry, target: Path, on_bytes: Callable[[FileEntry, int], object]
) -> None:
    had = await asyncio.to_thread(_make, target, file.bytes)
    chunk_list, whole = await _patiently(partial(stores.chunk_list, file)), hashlib.sha256()
    step = max(1, RANGE_BYTES // file.chunk_bytes) * file.chunk_bytes

    def kept(offset: int, length: int) -> Buffer | None:
        with target.open("rb") as opened:
            data = os.pread(opened.fileno(), length, offset)
        return data if len(data) == length and not _wrong_chunks(file, chunk_list, data, offset) else None

    def store(data: Buffer, offset: int) -> None:
        with target.open("r+b") as opened:
            opened.seek(offset)
            opened.write(data)

    async def get(offset: int) -> Buffer:
        length = min(step, file.bytes - offset)
        if offset < had and (data := await asyncio.to_thread(kept, offset, length)):
            return data
        data = await _patiently(partial(read_right, stores, file, chunk_list, offset, length))
        await asyncio.to_thread(store, data, offset)
        return data

    offsets, ahead = deque(range(0, file.bytes, step)), deque[asyncio.Task[Buffer]]()
    try:
        while offsets or ahead:
            while offsets and len(ahead) < _RANGES_AHEAD:
                ahead.append(asyncio.create_task(get(offsets.popleft())))
            await asyncio.to_thread(whole.update, data := await ahead.popleft())
            on_bytes(file, len(data))
    finally:
        drop(*ahead)
    if whole.hexdigest() != file.sha256:
        raise _damaged(file)


def _make(target: Path, most_bytes: int) -> int:
    """Returns how much it has already."""
    target.parent.mkdir(parents=True, exist_ok=True)
    with open(os.open(target, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o666), "wb") as opened:
        return opened.truncate(min(most_bytes, os.fstat(opened.fileno()).st_size))


async def _patiently(call: Callable[[], Awaitable[T]]) -> T:
    give_up_at = time.monotonic() + PATIENCE_S
    while True:
        try:
            return await call()
        except WeightlineError as error:
            if error.reason.code is not Code.ORIGIN_UNAVAILABLE or time.monotonic() > give_up_at:
                raise
        await asyncio.sleep(0.5)


def _damaged(file: FileEntry) -> WeightlineError:
    message = (
        f"{shown(file.path)} is damaged at the origin; `verify` has it mended from a machine or a mirror"
    )
    return WeightlineError(Code.ORIGIN_CHANGED, message)
