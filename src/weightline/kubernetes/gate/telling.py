"""Writes events for the Pods that the gate controller keeps waiting."""

import asyncio
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from math import inf

from lightkube import AsyncClient

from weightline.kubernetes.events import Notice, write_event
from weightline.records.starts import Owner

PERIOD_S = 0.5
QUIET_S = 2.0
"""A wait that is shorter than this makes no event."""
UPDATE_EVERY_S = 5.0
REPEAT_EVERY_S = 600.0
"""Kubernetes deletes an event after an hour."""
AT_ONCE = 8
A_PASS = 200


@dataclass(slots=True)
class _Story:
    began_at: float
    told: Notice | None = None
    told_at: float = -inf
    count: int = 0

    def is_due(self, notice: Notice, now: float) -> bool:
        pause_s = REPEAT_EVERY_S if notice == self.told else UPDATE_EVERY_S
        return now >= max(self.began_at + QUIET_S, self.told_at + pause_s)


async def keep_telling(kube: AsyncClient, notices: Callable[[], Mapping[Owner, Notice]]) -> None:
    """Tells each Pod its present notice. Those that have waited longest for a word go first."""
    stories: dict[Owner, _Story] = {}
    turns = asyncio.Semaphore(AT_ONCE)

    async def tell(pod: Owner, notice: Notice) -> None:
        story = stories[pod]
        async with turns:
            written = await write_event(kube, pod, notice, story.count + 1)
        story.told, story.told_at = notice if written else None, time.monotonic()
        story.count += written

    while True:
        now, present = time.monotonic(), notices()
        stories = {pod: stories.get(pod) or _Story(now) for pod in present}
        due = [pod for pod, notice in present.items() if stories[pod].is_due(notice, now)]
        due.sort(key=lambda pod: stories[pod].told_at)
        await asyncio.gather(*(tell(pod, present[pod]) for pod in due[:A_PASS]))
        await asyncio.sleep(0 if due[A_PASS:] else PERIOD_S)
