"""Which versions wait because other sites need the origin for higher priorities.

Every site runs the same turns over what all have said, and holds back only its own.
"""

from collections.abc import Iterable

from weightline.policy.fanout.origin_turns import Cold, OriginTurns
from weightline.records.base import Data

MOST_TOLD = 8
SHORT_SHARE = 0.7


class OriginNeeds(Data):
    """What a site needs that no other site holds. The rates count only what comes from the origin."""

    cold: tuple[Cold, ...] = ()
    is_short: bool = False
    """It reads the origin at well below its link's rate, or does not know that."""


class OriginOrder:
    def __init__(self) -> None:
        self._turns = OriginTurns(None, None)
        self._starved: set[str] = set()
        """The versions for which it holds others back. They count even once that has cured them."""

    def review(self, own: list[Cold], others: Iterable[OriginNeeds], now_s: float) -> dict[str, str]:
        """As that of `OriginTurns`. Nothing waits unless a higher priority is short of the origin."""
        least = min((each.priority for each in own if each.may_wait), default=None)
        merged, starved = {each.version: each for each in own}, set()
        for needs in () if least is None else others:
            for each in needs.cold:
                if each.priority > (least or 0) and (needs.is_short or each.version in self._starved):
                    starved.add(each.version)
                known = merged.get(each.version, each._replace(bytes_per_s=0))
                merged[each.version] = known._replace(
                    priority=max(known.priority, each.priority),
                    may_wait=known.may_wait and each.may_wait,
                    bytes_per_s=known.bytes_per_s + each.bytes_per_s,
                )
        first = max((merged[version].priority for version in starved), default=0)
        cold = [each._replace(may_wait=each.may_wait and each.priority < first) for each in merged.values()]
        behind = self._turns.review(cold if starved else [], now_s)
        self._starved = starved if behind else set()
        return {each.version: behind[each.version] for each in own if each.version in behind}


def origin_needs(own: list[Cold], link_bytes_per_s: float) -> OriginNeeds:
    rate = sum(each.bytes_per_s for each in own)
    told = tuple(sorted(own, key=lambda each: -each.priority)[:MOST_TOLD])
    return OriginNeeds(told, 0 < rate < SHORT_SHARE * link_bytes_per_s)
