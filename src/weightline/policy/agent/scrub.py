"""Which copy the scrub reads next, so that each is read once in a period."""

from collections.abc import Sequence
from math import inf
from typing import NamedTuple

from weightline.policy.agent.disk_usage import Copy


class Turn(NamedTuple):
    copy: Copy
    insists: bool = False
    """It gave way to a start once, and now runs beside any other."""


class Scrub:
    """Spreads the copies over the period, and catches up on those that restarts have made late.

    Those in custody come first, as if they had been read half a period earlier.
    """

    def __init__(self, period_s: float) -> None:
        self.period_s = period_s or inf
        self._turn_at: float | None = None
        self._last: Turn | None = None

    def take_turn(self, copies: Sequence[Copy], is_busy: bool, now: float) -> Turn | None:
        if self._turn_at is None or not copies:
            self._turn_at = now
        if is_busy or not copies or self.period_s == inf:
            return None
        last, self._last = self._last, None
        if last and not last.insists and last.copy in copies and last.copy.checked_at < last.copy.scrubbed_at:
            self._last = Turn(last.copy, insists=True)
            return self._last
        tried_at = min([c.checked_at if c.checked_at > c.scrubbed_at else c.scrubbed_at for c in copies])
        if now - self._turn_at < self.period_s / len(copies) and now - tried_at < self.period_s:
            return None
        copy = min(copies, key=lambda copy: _tried_at(copy) - copy.in_custody * self.period_s / 2)
        if now - self._turn_at >= self.period_s / len(copies) or now - _tried_at(copy) >= self.period_s:
            self._turn_at, copy.scrubbed_at, self._last = now, now, Turn(copy)
        return self._last


def _tried_at(copy: Copy) -> float:
    """A copy that cannot be read must not keep the others waiting."""
    return max(copy.checked_at, copy.scrubbed_at)
