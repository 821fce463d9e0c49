"""Whose turn it is to read some files at the origin, so that one site's read counts for all."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from hashlib import blake2b

from weightline.records.proofs import Attempt, Turn

TURN_S = 6.0
"""A reader that gets no further for this long loses its turn."""
FORGET_S = 60.0


def umpire_of(files: str, sites: Iterable[str]) -> str | None:
    """Sites that disagree on who can be reached only read more than they need to."""
    return max(sites, key=lambda site: blake2b(f"{site} {files}".encode()).digest(), default=None)


@dataclass
class _Read:
    reader: str = ""
    progress: int = 0
    advanced_at: float = -math.inf
    ended_at: float = -math.inf
    counts_until: float = -math.inf


class Turns:
    """It lives in one leader's memory. Losing it costs a read."""

    def __init__(self) -> None:
        self._reads: dict[str, _Read] = {}
        self._tidy_at = -math.inf

    def answer(self, reader: str, attempt: Attempt, now: float) -> Turn:
        self._tidy(now)
        read = self._reads.setdefault(attempt.files, _Read())
        if attempt.counts_s is not None:
            self._reads[attempt.files] = _Read(ended_at=now, counts_until=now + attempt.counts_s)
        elif attempt.failed:
            del self._reads[attempt.files]
        elif now < read.counts_until or read.ended_at >= now - attempt.waited_s:
            return Turn(counts_s=max(0.0, read.counts_until - now))
        elif read.reader != reader and now < read.advanced_at + TURN_S:
            return Turn(wait=True, progress=read.progress)
        elif read.reader != reader or attempt.progress > read.progress:
            read.reader, read.progress, read.advanced_at = reader, attempt.progress, now
        return Turn()

    def _tidy(self, now: float) -> None:
        if now >= self._tidy_at:
            self._tidy_at = now + FORGET_S
            reads = self._reads.items()
            self._reads = {k: r for k, r in reads if now < max(r.advanced_at, r.counts_until) + FORGET_S}
