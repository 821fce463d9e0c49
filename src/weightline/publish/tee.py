"""Writing each object of a publish to the mirrors too, from the one read of its source.

A mirror that fails or lags is left out from then on, so it never gets a record without the bytes. Whatever
it lacks, the controllers copy later, and only they say that a version is mirrored.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress

from weightline.common.chunks import Buffer
from weightline.common.waiting import within
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.stores import MirrorStore, Stores
from weightline.records.reasons import WeightlineError

LAG_S = 5.0
"""A mirror may take this much longer than twice the origin's time, over any one step."""
POLL_S, ABORT_S = 0.1, 1.0

log = logging.getLogger(__name__)


class Tee:
    def __init__(self, stores: Stores) -> None:
        self._bucket, self._mirrors = stores.origin.bucket, stores.mirrors

    async def put(self, key: str, data: Buffer) -> tuple[str, ...]:
        """Returns the object's ETags in the stores, as `put_parts` does."""
        return await self._at_each(lambda bucket: bucket.put(key, data))

    async def delete(self, key: str) -> None:
        await self._at_each(lambda bucket: bucket.delete(key))

    async def put_parts(
        self, key: str, parts: AsyncIterator[Buffer], part_bytes: int, width: int
    ) -> tuple[str, ...]:
        queues = {each: asyncio.Queue[Buffer | None](1) for each in self._present}
        asked_at, has_ended = time.monotonic(), False

        async def hand_on(part: Buffer | None) -> None:
            handing = {each: asyncio.create_task(queues[each].put(part)) for each in self._present}
            await self._await(handing, time.monotonic() - asked_at)

        async def tapped() -> AsyncIterator[Buffer]:
            nonlocal asked_at
            async for part in parts:
                await hand_on(part)
                asked_at = time.monotonic()
                yield part
            await hand_on(None)

        async def queued(mirror: MirrorStore) -> AsyncIterator[Buffer]:
            while not (mirror.is_away or has_ended):
                with suppress(TimeoutError):
                    if (part := await within(queues[mirror].get(), POLL_S)) is None:
                        return
                    yield part
            raise InterruptedError  # Only an upload whose input fails takes its parts away again.

        async def write(bucket: Bucket) -> str | None:
            nonlocal has_ended
            try:
                return await bucket.put_parts(key, uploads[bucket], part_bytes, width)
            except BaseException:
                has_ended |= bucket is self._bucket
                raise

        uploads = {each.bucket: queued(each) for each in queues} | {
            self._bucket: tapped() if queues else parts
        }
        return await self._at_each(write)

    @property
    def _present(self) -> list[MirrorStore]:
        return [each for each in self._mirrors if not (each.is_away or each.record.replicated)]

    async def _at_each(self, write: Callable[[Bucket], Awaitable[str | None]]) -> tuple[str, ...]:
        etags: set[str | None] = set()

        async def write_to(mirror: MirrorStore) -> None:
            try:
                etags.add(await write(mirror.bucket))
            except (Gone, WeightlineError) as error:
                self._leave_out(mirror, "it answers 404" if isinstance(error, Gone) else str(error))

        writing = {each: asyncio.create_task(write_to(each)) for each in self._present}
        began_at = time.monotonic()
        try:
            etags.add(await write(self._bucket))
            await self._await(writing, time.monotonic() - began_at)
            return tuple(sorted(filter(None, etags)))
        finally:
            if unfinished := [task for task in writing.values() if task.cancel()]:
                await asyncio.wait(unfinished, timeout=ABORT_S)

    async def _await(self, steps: dict[MirrorStore, asyncio.Task[None]], origin_took_s: float) -> None:
        give_up_at = time.monotonic() + LAG_S + origin_took_s
        for mirror, step in steps.items():
            while not (step.done() or mirror.is_away):
                await asyncio.wait([step], timeout=POLL_S)
                if not step.done() and time.monotonic() > give_up_at:
                    self._leave_out(mirror, "it does not answer, or is far slower than the origin")
            step.cancel()

    def _leave_out(self, mirror: MirrorStore, cause: str) -> None:
        if not mirror.is_away:
            mirror.is_away = True
            log.warning(
                "Mirror %s is left out, and the controllers will fill it: %s.", mirror.record.name, cause
            )
