"""Which sites a site may rely on when it gives up a last copy, and whose turn it is to read the origin."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from hashlib import blake2b

from weightline.records.names import version_of
from weightline.records.proofs import Attempt, Turn
from weightline.records.sites import Site

TURN_S = 4.0
"""A reader that is silent for this long loses its turn."""
FORGET_S = 60.0
SENIORS_ASKED = 5


def umpire_of(files: str, sites: Iterable[str]) -> str | None:
    """Sites that disagree on who can be reached only read more than they need to."""
    return max(sites, key=lambda site: _rank(site, files), default=None)


def seniors(asker: Site, copy: str, trusted: Iterable[str]) -> list[str]:
    """Those on whose custodians it may rely, the most senior first.

    The order depends only on names, so no sites can rely on each other in a circle.
    """
    version = version_of(copy)
    above = [name for name in trusted if asker.guest or _rank(name, version) > _rank(asker.name, version)]
    return sorted(above, key=lambda name: _rank(name, version), reverse=True)


def _rank(site: str, subject: str) -> bytes:
    return blake2b(f"{site} {subject}".encode()).digest()


@dataclass
class _Read:
    reader: str = ""
    progress: int = 0
    began_at: float = 0.0
    heard_at: float = -math.inf
    ended_at: float = -math.inf
    counts_until: float = -math.inf
    trusted_from: float = -math.inf
    """When a read last failed. One that was under way by then may have missed the damage."""


class Turns:
    """It lives in one leader's memory. Losing it costs a read."""

    def __init__(self) -> None:
        self._reads: dict[str, _Read] = {}
        self._tidy_at = -math.inf

    def answer(self, reader: str, attempt: Attempt, now: float) -> Turn:
        self._tidy(now)
        read = self._reads.setdefault(attempt.files, _Read())
        if attempt.counts_s is not None:
            read.reader, read.heard_at = "", -math.inf
            if now - attempt.waited_s > read.trusted_from:
                read.ended_at, read.counts_until = now, now + attempt.counts_s
        elif attempt.failed:
            self._reads[attempt.files] = _Read(trusted_from=now)
        elif now < read.counts_until or read.ended_at >= now - attempt.waited_s:
            return Turn(counts_s=max(0.0, read.counts_until - now))
        elif read.reader != reader and now < min(read.heard_at + TURN_S, read.began_at + attempt.patience_s):
            return Turn(wait=True, progress=read.progress)
        else:
            read.began_at = read.began_at if read.reader == reader else now
            read.reader, read.progress, read.heard_at = reader, attempt.progress, now
        return Turn()

    def _tidy(self, now: float) -> None:
        if now >= self._tidy_at:
            self._tidy_at = now + FORGET_S
            reads = self._reads.items()
            self._reads = {
                k: r for k, r in reads if now < max(r.heard_at, r.counts_until, r.trusted_from) + FORGET_S
            }
