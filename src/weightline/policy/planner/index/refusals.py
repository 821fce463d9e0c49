"""The machines that have lately been unable to read the origin."""

from weightline.policy.planner.index.entities import Fetch, MachineEntry
from weightline.policy.planner.index.fleet import Fleet
from weightline.policy.planner.index.masks import without
from weightline.records.reasons import Code
from weightline.records.reports import CopyWork

MEMORY_S = 600.0
MAX_NAMED = 5
DOUBT_S = 12.0
"""By then a machine has tried the origin again, and has said so if an outage was all that stopped it."""


class Refusals:
    """Keeps each until it is old, or the same machine is seen to read the origin."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._latest: dict[MachineEntry, tuple[Fetch, str, float]] = {}
        self._outdone_at: dict[MachineEntry, float] = {}
        """When another machine first read what this one was waiting for."""

    def hear(self, fetch: Fetch, work: CopyWork, now: float) -> None:
        host, detail, reason = fetch.host, work.detail, work.reason
        fetch.is_stranded = False
        if detail and reason and reason.code is Code.ORIGIN_UNAVAILABLE:
            if any(stripe.is_stranded for stripe in detail.stripes):
                fetch.is_stranded = fetch.was_stranded = True
                self._latest[host] = fetch, reason.message, now
                self._fleet.refused |= host.bit
        elif self._latest and detail and detail.sources == ("origin",) and work.bytes_per_s:
            self.forget(host)
            self.served(fetch, now)

    def served(self, fetch: Fetch, now: float) -> None:
        """Those that wait for the same version are in doubt, unless this one waited too, as in an outage."""
        for host, (its, _, _) in () if fetch.was_stranded else self._latest.items():
            if fetch.version.fetches.get(host) is its:
                self._outdone_at.setdefault(host, now)

    def forget(self, host: MachineEntry) -> None:
        self._outdone_at.pop(host, None)
        self._latest.pop(host, None)
        self._fleet.refused = without(self._fleet.refused, host.bit)

    def expire(self, now: float) -> None:
        for host in [host for host, (_, _, at) in self._latest.items() if abs(now - at) > MEMORY_S]:
            self.forget(host)

    def notices(self, now: float) -> list[str]:
        self.expire(now)
        found = sorted(
            (host.name, self._latest[host][1])
            for host, at in self._outdone_at.items()
            if host.usable and host.report.origin_refuses and now >= at + DOUBT_S
        )
        named = ", ".join(name for name, _ in found[:MAX_NAMED]) + (" and more" if found[MAX_NAMED:] else "")
        return [
            f"{named} could not read the origin ({message}), although other machines could; "
            "check the credentials and the firewall there"
            for _, message in found[:1]
        ]
