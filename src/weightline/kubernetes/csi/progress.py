"""Shows what a Pod waits for, as Kubernetes events. The kubelet itself shows nothing while a call lasts."""

import asyncio
import logging
import time
from dataclasses import dataclass, field
from datetime import UTC, datetime
from typing import Any, NamedTuple, cast

from lightkube import ApiError, AsyncClient
from lightkube.resources.core_v1 import Event
from lightkube.types import PatchType

from weightline.protocol.volumes import Waiting
from weightline.records.reports import CopyWork, Phase
from weightline.records.starts import Owner
from weightline.records.units import format_bytes

log = logging.getLogger(__name__)

QUIET_S = 2.0
"""A wait that is shorter than this makes no event."""
UPDATE_EVERY_S = 4.0
"""No longer than the driver's patience, so that each time-out makes an event."""
FORGET_AFTER_S = 300.0


class Notice(NamedTuple):
    """One event. A later one with the same `reason` replaces it, so a long fetch takes a single line."""

    type: str
    reason: str
    message: str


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

    def asked(self, pod: Owner) -> _Story:
        """The wait counts from the call, since the first word of a hung agent is a time-out."""
        now = time.monotonic()
        self._stories = {
            p: story for p, story in self._stories.items() if now < story.due_at + FORGET_AFTER_S
        }
        return self._stories.setdefault(pod, _Story(now + QUIET_S))

    def waiting(self, pod: Owner, waiting: Waiting) -> None:
        story, now = self.asked(pod), time.monotonic()
        if now >= story.due_at:
            story.due_at = now + UPDATE_EVERY_S
            self._tell(pod, story, describe(waiting))

    def pinned(self, pod: Owner, versions: tuple[str, ...]) -> None:
        if (story := self._stories.pop(pod, None)) and story.counts:
            self._tell(
                pod, story, Notice("Normal", "CopyPinned", f"verified and pinned {', '.join(versions)}")
            )

    def _tell(self, pod: Owner, story: _Story, notice: Notice) -> None:
        count = story.counts[notice.reason] = story.counts.get(notice.reason, 0) + 1
        self._tasks.create_task(self._write(pod, notice, count))

    async def _write(self, pod: Owner, notice: Notice, count: int) -> None:
        name, now = f"{pod.uid}.{notice.reason.lower()}", f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ}"
        news = {"message": notice.message[:1000], "count": count, "lastTimestamp": now}
        whole: dict[str, Any] = news | {
            "metadata": {"name": name, "namespace": pod.namespace},
            "involvedObject": {"kind": "Pod", "namespace": pod.namespace, "name": pod.name, "uid": pod.uid},
            "type": notice.type,
            "reason": notice.reason,
            "source": {"component": "weightline", "host": self._node},
            "firstTimestamp": now,
        }
        try:
            try:
                await self._client.patch(
                    Event, name, news, namespace=pod.namespace, patch_type=PatchType.MERGE
                )
            except ApiError as error:
                if error.status.code != 404:
                    raise
                await self._client.create(cast(Event, Event.from_dict(whole)))
        except Exception as error:  # The client's errors share no base class, and none may stop the driver.
            log.warning("cannot write an event for Pod %s/%s: %s", pod.namespace, pod.name, error)
