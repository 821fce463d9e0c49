"""Pausing one of a bucket's users between two requests."""

import asyncio

from weightline.origin.bucket import Bucket


class Pauses:
    """Holds up one party's requests from its nth on, as if its process had been paused there."""

    def __init__(self, bucket: Bucket, at: int) -> None:
        self.reached, self.resume, self._left = asyncio.Event(), asyncio.Event(), at
        opened, put = bucket._open, bucket.put
        self._writing: set[asyncio.Task] = set()
        self._held: set[asyncio.Task] = set()

        async def noted_put(*arguments):
            self._writing.add(asyncio.current_task())
            try:
                return await put(*arguments)
            finally:
                self._writing.remove(asyncio.current_task())

        async def open_after_a_pause():
            self._left -= 1
            if self._left < 0:
                self._held.add(asyncio.current_task())
                self.reached.set()
                await self.resume.wait()
            return await opened()

        bucket._open, bucket.put = open_after_a_pause, noted_put

    async def run_until_paused(self, work) -> asyncio.Task:
        task = asyncio.create_task(work)
        task.add_done_callback(lambda _: self.reached.set())
        await self.reached.wait()
        # Writes that were sent before the pause would otherwise land at any later moment.
        while self._writing - self._held:
            await asyncio.sleep(0.001)
        return task
