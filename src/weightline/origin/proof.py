"""Proving that the origin has files, before what may be their last other copy is given up."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, field
from functools import partial

from weightline.origin.checks import Haste
from weightline.origin.examiner import Examiner, Proved, Unfinished
from weightline.records.manifests import FileEntry
from weightline.records.proofs import FRESH_S
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Damage

LONGEST_S = 600.0
"""A prover that keeps its reads does so for this long, not counting the time of other large reads."""
SMALL_BYTES = 8 * 1024 * 1024
AWAITED_AT_ONCE = 4
LOOK_AGAIN_AFTER_S = 1.0
RESUME_WITHIN_S = 600.0
"""A read that broke off goes on from there, unless no try has got further for this long."""
NEXT_TRY_S = 15.0
"""Once nobody tries, it counts only for this long."""


@dataclass
class _Clock:
    """Stands still while any large read is under way."""

    reads: int = 0
    stopped_at: float = math.inf
    stopped_s: float = 0.0

    def now(self) -> float:
        return min(time.monotonic(), self.stopped_at) - self.stopped_s

    @contextmanager
    def stopped(self) -> Iterator[None]:
        self.reads, self.stopped_at = self.reads + 1, min(self.stopped_at, time.monotonic())
        try:
            yield
        finally:
            self.reads -= 1
            if not self.reads:
                self.stopped_s, self.stopped_at = (
                    self.stopped_s + time.monotonic() - self.stopped_at,
                    math.inf,
                )


@dataclass
class _Begun:
    """Its times are on the `_Clock`, or two reads that keep breaking off would each outlast the other."""

    ranges: Proved = field(default_factory=set)
    resumes_until: float = math.inf
    counts_until: float = math.inf


class Prover:
    """Has every byte in one store hashed, since rot shows in no other way.

    One large read runs at a time for each bucket, beside a few that starts wait for. The last `look` tells
    which bucket that is.
    """

    def __init__(self, examiner: Examiner, keeps_reads: bool = False) -> None:
        """`keeps_reads`: it serves one check that takes several rounds, and is dropped with that."""
        self.examiner = examiner
        self._keeps_reads = keeps_reads
        self._read_at: dict[str, float] = {}
        """By SHA-256, on the `_Clock`."""
        self._lanes = {
            haste: defaultdict[object, asyncio.Semaphore](
                partial(asyncio.Semaphore, AWAITED_AT_ONCE if haste is Haste.START else 1)
            )
            for haste in Haste
        }
        self._clock = _Clock()
        self._begun: dict[str, _Begun] = {}
        """By SHA-256."""

    def ranges_read(self, files: Sequence[FileEntry]) -> int:
        """How far the read of these has got, over all its tries. Any thread may call it."""
        return sum(len(each.ranges) for file in files if (each := self._begun.get(file.sha256)))

    async def look(self, files: Sequence[FileEntry]) -> list[Damage]:
        """The damage that shows without reading large files. If none, all were there within `FRESH_S`."""
        with self._trying(files):
            began_at = time.monotonic()
            damage = await self._damage_in(files, {})
            if damage or time.monotonic() <= began_at + FRESH_S / 2:
                return damage
            began_at = time.monotonic()
            missing = await self.examiner.missing_since(files)
            if missing and (damage := await self._damage_in(missing, {})):
                return damage
            if (took_s := time.monotonic() - began_at) > FRESH_S:
                message = (
                    f"it takes {took_s:.0f} s to show that the files are there, so one may have gone since"
                )
                raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message)
            return []

    async def damage_in(self, files: Sequence[FileEntry], haste: Haste = Haste.USUAL) -> list[Damage]:
        """If there is none, every file was read right, and is still there."""
        asked_at, is_large = time.monotonic(), sum(file.bytes for file in files) > SMALL_BYTES
        if not self._unread(files):
            return await self.look(files)
        async with self._lanes[haste][self._buckets_of(files)] if is_large else nullcontext():
            unread = self._unread(files)
            with self._clock.stopped() if is_large else nullcontext(), self._trying(files):
                if damage := await self._read_on(files, unread, haste):
                    return damage
        self._read_at |= dict.fromkeys(unread if self._keeps_reads else (), self._clock.now())
        return await self.look(files) if time.monotonic() - asked_at > LOOK_AGAIN_AFTER_S else []

    def _unread(self, files: Sequence[FileEntry]) -> set[str]:
        since = self._clock.now() - LONGEST_S
        return {file.sha256 for file in files if self._read_at.get(file.sha256, -math.inf) <= since}

    def _buckets_of(self, files: Sequence[FileEntry]) -> frozenset[str | None]:
        return frozenset(self.examiner.linked_in.get(file.sha256) for file in files)

    @contextmanager
    def _trying(self, files: Sequence[FileEntry]) -> Iterator[None]:
        """Drops the unfinished reads that are too old, and keeps this one for the next try."""
        for sha256, each in list(self._begun.items()):
            if min(each.resumes_until, each.counts_until) <= self._clock.now():
                del self._begun[sha256]
        self._keep(files, math.inf)
        try:
            yield
        finally:
            self._keep(files, LONGEST_S if self._keeps_reads else NEXT_TRY_S)

    def _keep(self, files: Sequence[FileEntry], for_s: float) -> None:
        for each in filter(None, (self._begun.get(file.sha256) for file in files)):
            each.counts_until = self._clock.now() + for_s

    async def _read_on(self, files: Sequence[FileEntry], unread: set[str], haste: Haste) -> list[Damage]:
        ours = {sha256: self._begun.setdefault(sha256, _Begun()) for sha256 in unread}
        left_s = min((each.resumes_until - self._clock.now() for each in ours.values()), default=0.0)
        before, until = self.ranges_read(files), time.monotonic() + left_s
        for each in ours.values():
            each.resumes_until = math.inf
        try:
            damage = await self._damage_in(
                files, {sha256: each.ranges for sha256, each in ours.items()}, haste
            )
        except BaseException:
            left_s = math.inf if self.ranges_read(files) > before else until - time.monotonic()
            for each in ours.values():
                each.resumes_until = self._clock.now() + min(left_s, RESUME_WITHIN_S)
            raise
        for sha256 in ours:
            self._begun.pop(sha256, None)
        return damage

    async def _damage_in(
        self, files: Sequence[FileEntry], read: dict[str, Proved], haste: Haste = Haste.USUAL
    ) -> list[Damage]:
        try:
            return await self.examiner.damage_in(files, read, closely=True, proved=read, haste=haste)
        except Unfinished as unfinished:
            if not unfinished.damage:
                raise
            return unfinished.damage
