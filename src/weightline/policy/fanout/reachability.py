"""Which machines answer the controllers but not their peers, by the reports of those who tried."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from weightline.records.plans import UnreachablePeer
from weightline.records.reports import Report

MEMORY_S = 600.0
"""How long a notice is shown. It outlasts its burst, which may be over before anybody looks."""
RETURN_S = 5.0
"""A failure this soon after either machine came to be heard may be from its boot."""
MAX_NAMED = 5


@dataclass(slots=True)
class _Failure:
    peer: UnreachablePeer
    at: float


class Reachability:
    """Keeps each failure to connect until it is old, or the same receiver has read from that machine."""

    def __init__(self) -> None:
        self._failures: dict[str, dict[str, _Failure]] = {}
        """By the machine that could not be reached, and then by the one that tried."""
        self._heard_since: dict[str, float] = {}
        """Since when each has been known to run without a break. Before that it may have been away."""
        self._sweep_at = 0.0

    def hear(self, report: Report, now: float) -> None:
        self._heard_since.setdefault(report.machine, now)
        for detail in filter(None, (work.detail for work in report.work)):
            if self._failures:
                for stripe in detail.stripes:
                    if stripe.bytes_per_s and stripe.source in self._failures:
                        self._failures[stripe.source].pop(report.machine, None)
            for peer in detail.unreachable:
                if peer.age_s is not None:
                    self._failures.setdefault(peer.name, {})[report.machine] = _Failure(
                        peer, now - peer.age_s
                    )
        if now >= self._sweep_at:
            self._sweep(now)

    def went_away(self, machine: str) -> None:
        """The machine has restarted or fallen silent."""
        self._heard_since.pop(machine, None)

    def forget(self, machine: str) -> None:
        self._failures.pop(machine, None)
        self.went_away(machine)

    def notices(self, now: float) -> list[str]:
        """The fault may lie at either end, so it is put down to the one that fails with more machines."""
        failures = [
            (by, each.peer)
            for _, tried in sorted(self._failures.items())
            for by, each in sorted(tried.items())
            if self._stands(each, by, now)
        ]
        counts = Counter(name for by, peer in failures for name in (by, peer.name))
        unreached, missed_by = dict[str, str](), defaultdict[str, list[str]](list)
        for by, peer in failures:
            described = f"{peer.name} at {peer.address} ({peer.problem})"
            if counts[peer.name] > counts[by]:
                unreached.setdefault(peer.name, described)
            else:
                missed_by[by].append(described)
        found = [f"peers cannot reach {_some(list(unreached.values()))}"] * bool(unreached)
        worst = sorted(missed_by, key=lambda by: -counts[by])
        found += [f"{by} cannot reach {_some(missed_by[by])}" for by in worst[:1]]
        found += [f"{_some(worst[1:])} cannot reach some peers either"] * bool(worst[1:])
        advice = "check the firewall, the MTU and `peer_address`" + " at both ends" * bool(worst)
        return [f"{'; '.join(found)}, so copies come from other machines or the origin; {advice}"] * bool(
            found
        )

    def _stands(self, failure: _Failure, reporter: str, now: float) -> bool:
        since = max(self._heard_since.get(each, math.inf) for each in (reporter, failure.peer.name))
        return failure.at > since + RETURN_S and now < failure.at + MEMORY_S

    def _sweep(self, now: float) -> None:
        self._sweep_at = now + MEMORY_S / 10
        recent = (
            (name, {by: each for by, each in failures.items() if now < each.at + MEMORY_S})
            for name, failures in self._failures.items()
        )
        self._failures = {name: failures for name, failures in recent if failures}


def _some(items: list[str]) -> str:
    return ", ".join(items[:MAX_NAMED]) + (f" and {len(items) - MAX_NAMED} more" if items[MAX_NAMED:] else "")
