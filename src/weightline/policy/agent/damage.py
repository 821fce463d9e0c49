"""Remembers which copies have wrong bytes, since no listing of the disk can show it."""

from collections.abc import Collection, Mapping
from math import inf

from weightline.policy.agent import durable
from weightline.policy.agent.actions import ActionQueue
from weightline.policy.agent.disk_usage import Copy, Stage

RETRY_MARK_S = 10.0


class KnownDamage:
    """The versions whose folders differ from their manifests in what a server reads.

    Each gets a mark on the disk for the next agent. Nothing waits for that write. It is tried until it works.
    """

    def __init__(self, actions_due: ActionQueue) -> None:
        self.versions: set[str] = set()
        self._actions_due = actions_due
        self._unmarked: set[str] = set()
        self._marking: set[str] = set()
        self._job = 0
        self._retry_at = -inf

    def add(self, version: str) -> None:
        if version not in self.versions:
            self.versions.add(version)
            self._unmarked.add(version)

    def surveyed(self, damaged: Collection[str]) -> None:
        """Starts afresh from a listing. The disk may be another, and earlier jobs may have been skipped."""
        self.versions.clear()
        self.versions.update(damaged)
        self._unmarked, self._job = set(damaged), 0

    def answered(self, job: int, now: float, failed: bool = False) -> None:
        if job == self._job:
            self._job = 0
            if failed:
                self._unmarked |= self._marking
                self._retry_at = now + RETRY_MARK_S

    def advance(self, copies: Mapping[str, Copy], now: float) -> None:
        """Call it before a withdrawn copy is given up, since that work may be cut short."""
        stages = {version: copies[version].stage for version in self.versions if version in copies}
        # A copy that has come this far is a new one, and its first job removed the mark.
        self.versions -= {v for v, stage in stages.items() if stage not in (Stage.WITHDRAWN, Stage.RESERVED)}
        self._unmarked = {version for version in self._unmarked if stages.get(version) is Stage.WITHDRAWN}
        if self._unmarked and not self._job and now >= self._retry_at:
            self._marking, self._unmarked = self._unmarked, set()
            self._job = self._actions_due.on_disk(durable.mark_damaged(sorted(self._marking)))
