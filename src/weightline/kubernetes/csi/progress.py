"""Shows what a Pod waits for, as Kubernetes events. The kubelet itself shows nothing while a call lasts."""

import asyncio
import time
from dataclasses import dataclass, field

from lightkube import AsyncClient

from weightline.kubernetes.events import Notice, write_event
from weightline.protocol.volumes import Waiting
from weightline.records.reasons import Reason
from weightline.records.reports import CopyWork, Phase
from weightline.records.starts import Owner
from weightline.records.units import format_bytes

QUIET_S = 2.0
"""A wait that is shorter than this makes no event."""
UPDATE_EVERY_S = 4.0
"""No longer than the driver's patience, so that each time-out makes an event."""
FORGET_AFTER_S = 300.0
REMIND_EVERY_S = 1.0
REMIND_FOR_S = 130.0
"""The kubelet pauses for up to 122 s after a refusal."""


def describe(waiting: Waiting) -> Notice:
    trouble = waiting.reason or next((work.reason for work in waiting.work if work.reason), None)
    lines = [_line(work) for work in waiting.work if work.phase is not Phase.WAITING]
    if trouble:
        return Notice("Warning", "WaitingForCopy", "; ".join([*lines, f"{trouble.message} [{trouble.code}]"]))
    return Notice("Normal", "PreparingCopy", "; ".join(lines) or "waiting for its turn at the disk")


def _line(work: CopyWork) -> str:
    text = f"{work.phase} {work.version}: {format_bytes(work.done_bytes)} of {format_bytes(work.total_bytes)}"
    if work.bytes_per_s > 0:
        text += f", about {(work.total_bytes - work.done_bytes) / work.bytes_per_s:.0f} s left"
    return text


@dataclass(slots=True)
class _Story:
    """What has been said about one Pod's wait, which may span several volumes and calls."""

    due_at: float
    counts: dict[str, int] = field(default_factory=dict)


class Progress:
    """Writes events in the background, so that a slow API server delays no mount."""

    def __init__(self, client: AsyncClient, node: str, tasks: asyncio.TaskGroup) -> None:
        self._client = client
        self._node = node
        self._tasks = tasks
        self._stories: dict[Owner, _Story] = {}
        self._refusals: dict[str, tuple[Owner, Reason, float]] = {}
        """By target, with the time of each."""

    def asked(self, pod: Owner) -> _Story:
        """The wait counts from the call, since the first word of a hung agent is a time-out."""
        now = time.monotonic()
        self._stories = {
            p: story for p, story in self._stories.items() if now < story.due_at + FORGET_AFTER_S
        }
        return self._stories.setdefault(pod, _Story(now + QUIET_S))

    def waiting(self, pod: Owner, waiting: Waiting, at_once: bool = False) -> None:
        story, now = self.asked(pod), time.monotonic()
        if at_once and not story.counts:
            story.due_at = now
        if now >= story.due_at:
            story.due_at = now + UPDATE_EVERY_S
            self._tell(pod, story, describe(waiting))

    def refused(self, target: str, pod: Owner, reason: Reason) -> None:
        self._refusals[target] = pod, reason, time.monotonic()

    def forget_refusal(self, target: str) -> None:
        self._refusals.pop(target, None)

    async def keep_reminding(self) -> None:
        """Repeats each refusal until the kubelet asks again, which it does ever more seldom."""
        while True:
            await asyncio.sleep(REMIND_EVERY_S)
            now = time.monotonic()
            for target, (pod, reason, at) in list(self._refusals.items()):
                if now - at > REMIND_FOR_S:
                    del self._refusals[target]
                elif pod not in self._stories or now >= self._stories[pod].due_at:
                    self.waiting(pod, Waiting(reason=reason))

    def pinned(self, pod: Owner, versions: tuple[str, ...]) -> None:
        if (story := self._stories.pop(pod, None)) and story.counts:
            self._tell(
                pod, story, Notice("Normal", "CopyPinned", f"verified and pinned {', '.join(versions)}")
            )

    def _tell(self, pod: Owner, story: _Story, notice: Notice) -> None:
        count = story.counts[notice.reason] = story.counts.get(notice.reason, 0) + 1
        self._tasks.create_task(write_event(self._client, pod, notice, count, self._node))
