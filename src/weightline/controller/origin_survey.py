"""Asking all controllers of this site whether the origin answers them, since each has its own way to it."""

import asyncio
import itertools
from contextlib import suppress

from weightline.common.waiting import within
from weightline.controller.basics import Basics
from weightline.controller.mesh import Mesh
from weightline.controller.messages import Probe, Probed
from weightline.origin.layout import WITNESS
from weightline.origin.listing import exists
from weightline.records.reasons import WeightlineError

ANSWER_S, REPLY_S = 3.0, 1.0


class OriginSurvey:
    def __init__(self, core: Basics, mesh: Mesh) -> None:
        self._core, self._mesh = core, mesh
        self._ids: itertools.count[int] | None = None
        self._replies: dict[int, asyncio.Queue[tuple[str, bool]]] = {}
        self._probing: set[asyncio.Task[None]] = set()

    async def who_reaches(self, epoch: int) -> str:
        """The first controller that says it does, if any."""
        self._ids = self._ids or itertools.count(self._core.sites.home.rng.getrandbits(62))
        awaited = {each.name for each in self._core.catalog.members if self._mesh.hears(each.name)}
        replies = self._replies[id := next(self._ids)] = asyncio.Queue[tuple[str, bool]]()
        try:
            for name in sorted(awaited):
                self._mesh.send(name, Probe(id, epoch))
            with suppress(TimeoutError):
                async with asyncio.timeout(ANSWER_S + REPLY_S):
                    while awaited:
                        name, reaches = await replies.get()
                        if reaches:
                            return name
                        awaited.discard(name)
        finally:
            del self._replies[id]
        return ""

    def receive(self, sender: str, message: Probe | Probed) -> None:
        if isinstance(message, Probe):
            self._probing.add(task := asyncio.create_task(self._probe(sender, message)))
            task.add_done_callback(self._probing.discard)
        elif replies := self._replies.get(message.id):
            replies.put_nowait((sender, message.reaches))

    async def _probe(self, sender: str, probe: Probe) -> None:
        stores, reaches = self._core.stores, False
        with suppress(WeightlineError, TimeoutError):
            # An origin that an earlier promotion has replaced does not count.
            if stores.epoch >= probe.epoch:
                reaches = await within(exists(stores.origin.bucket, WITNESS), ANSWER_S)
        self._mesh.send(sender, Probed(probe.id, reaches))
