"""Hashing a file's parts while they go by."""

import asyncio
import hashlib
from collections import deque
from collections.abc import AsyncGenerator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import aclosing

from weightline.common.chunks import Buffer, chunk_bytes_for, hash_chunks
from weightline.records.base import Data

_PARTS_BEHIND = 1


class Hashes(Data):
    sha256: str
    chunk_list: bytes


def hash_whole(data: Buffer) -> Hashes:
    return Hashes(hashlib.sha256(data).hexdigest(), hash_chunks(data, chunk_bytes_for(len(data))))


class Hasher:
    """Hashes one file's parts as they go by.

    SHA-256 cannot be split, and is the slowest stage for one file. So it has a thread that never waits.
    """

    def __init__(self, file_bytes: int, on_part: Callable[[int], None], chunk_bytes: int = 0) -> None:
        self._chunk_bytes = chunk_bytes or chunk_bytes_for(file_bytes)
        self._on_part = on_part
        self._sha256 = hashlib.sha256()
        self._pending: deque[asyncio.Future[tuple[None, bytes]]] = deque()
        self._chunk_list = bytearray()

    async def tap(self, parts: AsyncGenerator[Buffer]) -> AsyncGenerator[Buffer]:
        """Yields the very buffers that it hashes."""
        loop = asyncio.get_running_loop()
        in_order = ThreadPoolExecutor(1)
        done = 0
        try:
            async with aclosing(parts):
                async for part in parts:
                    self._pending.append(
                        asyncio.gather(
                            loop.run_in_executor(in_order, self._sha256.update, part),
                            loop.run_in_executor(None, hash_chunks, part, self._chunk_bytes),
                        )
                    )
                    done += len(part)
                    self._on_part(done)
                    yield part
                    await self._catch_up(_PARTS_BEHIND)
        finally:
            in_order.shutdown(wait=False)

    async def result(self) -> Hashes:
        await self._catch_up(0)
        return Hashes(self._sha256.hexdigest(), bytes(self._chunk_list))

    async def _catch_up(self, behind: int) -> None:
        while len(self._pending) > behind:
            self._chunk_list += (await self._pending.popleft())[1]
