"""Whether the origin still refuses this machine, once a fetch has found that it did."""

import asyncio
import random
from contextlib import suppress

from weightline.origin.stores import Stores
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, WeightlineError

ASK_EVERY_S = 4.0
ANSWER_WITHIN_S = 5.0
ASK_FOR_S = 600.0


class OriginRefusal:
    """Keeps asking for one byte, since a fetch that a peer finishes never learns that an outage has ended.

    It belongs to the reader's event loop. Any thread may read `lasts`.
    """

    def __init__(self, origin: Stores) -> None:
        self._origin = origin
        self._asking: asyncio.Task[None] | None = None
        self._until = 0.0

    @property
    def lasts(self) -> bool:
        return (asking := self._asking) is not None and not asking.done()

    def begin(self, file: FileEntry) -> None:
        self._until = asyncio.get_running_loop().time() + ASK_FOR_S
        if not self.lasts:
            self._asking = asyncio.create_task(self._ask_until_answered(file))

    def end(self) -> None:
        if self._asking:
            self._asking.cancel()
            self._asking = None

    async def _ask_until_answered(self, file: FileEntry) -> None:
        while asyncio.get_running_loop().time() < self._until:
            await asyncio.sleep(ASK_EVERY_S * random.uniform(0.5, 1))
            try:
                with suppress(TimeoutError):
                    async with asyncio.timeout(ANSWER_WITHIN_S):
                        async for _ in self._origin.read(file, 0, 1, at_once=True):
                            pass
                    return
            except WeightlineError as error:
                if error.reason.code is not Code.ORIGIN_UNAVAILABLE:
                    return
