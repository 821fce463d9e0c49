"""Which machines answer the controllers but not their peers, by the reports of those who tried."""

import math
from dataclasses import dataclass

from weightline.records.plans import UnreachablePeer
from weightline.records.reports import Report

MEMORY_S = 600.0
"""How long a notice is shown. It outlasts its burst, which may be over before anybody looks."""
RETURN_S = 5.0
"""A failure that is first reported this soon after either machine was away is explained by that."""
MAX_NAMED = 5


@dataclass(slots=True)
class _Failure:
    peer: UnreachablePeer
    first_at: float
    last_at: float


class Reachability:
    """Keeps each failure to connect until it is old, or the same receiver has read from that machine."""

    def __init__(self) -> None:
        self._failures: dict[str, dict[str, _Failure]] = {}
        """By the machine that could not be reached, and then by the one that tried."""
        self._away_at: dict[str, float] = {}
        """When each was last away: infinity until it reports again."""
        self._sweep_at = 0.0

    def hear(self, report: Report, now: float) -> None:
        if self._away_at.get(report.machine) == math.inf:
            self._away_at[report.machine] = now
        for detail in filter(None, (work.detail for work in report.work)):
            if self._failures:
                for stripe in detail.stripes:
                    if stripe.bytes_per_s and stripe.source in self._failures:
                        self._failures[stripe.source].pop(report.machine, None)
            for peer in detail.unreachable:
                failures = self._failures.setdefault(peer.name, {})
                known = failures.get(report.machine)
                first_at = known.first_at if known and now < known.last_at + RETURN_S else now
                failures[report.machine] = _Failure(peer, first_at, now)
        if now >= self._sweep_at:
            self._sweep(now)

    def went_away(self, machine: str) -> None:
        """The machine has restarted or fallen silent."""
        self._away_at[machine] = math.inf

    def forget(self, machine: str) -> None:
        self._failures.pop(machine, None)
        self._away_at.pop(machine, None)

    def notices(self, now: float) -> list[str]:
        found = []
        for name, failures in sorted(self._failures.items()):
            current = (each for by, each in failures.items() if self._stands(each, by, now))
            if failure := next(current, None):
                found.append(f"{name} at {failure.peer.address} ({failure.peer.problem})")
        if not found:
            return []
        more = f" and {len(found) - MAX_NAMED} more" if len(found) > MAX_NAMED else ""
        return [
            f"peers cannot reach {', '.join(found[:MAX_NAMED])}{more}, so copies come from other machines or "
            "the origin; check the firewall between machines, and each one's `peer_address`"
        ]

    def _stands(self, failure: _Failure, reporter: str, now: float) -> bool:
        away_at = max(self._away_at.get(each, -math.inf) for each in (reporter, failure.peer.name))
        return failure.first_at > away_at + RETURN_S and now < failure.last_at + MEMORY_S

    def _sweep(self, now: float) -> None:
        self._sweep_at = now + MEMORY_S / 10
        recent = (
            (name, {by: each for by, each in failures.items() if now < each.last_at + MEMORY_S})
            for name, failures in self._failures.items()
        )
        self._failures = {name: failures for name, failures in recent if failures}
        involved = {*self._failures, *(by for failures in self._failures.values() for by in failures)}
        self._away_at = {m: at for m, at in self._away_at.items() if m in involved or now < at + RETURN_S}
