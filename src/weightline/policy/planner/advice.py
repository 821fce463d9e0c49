"""Turns the planner's view of a machine into what its agent is told."""

from itertools import islice
from math import inf

from weightline.policy.planner.caching.value import Values
from weightline.policy.planner.index.copies import MANY_COPIES, CopyIndex
from weightline.policy.planner.index.entities import MachineEntry, Purpose
from weightline.policy.planner.index.fleet import EFFORT_PER_CALL
from weightline.records.guidance import Wants

PAUSE_S_A_COPY = 0.000_05
"""Advice takes time in proportion to a machine's copies, so one with thousands gets it less often."""


class Advisor:
    """Remembers what each machine was last told, so that only changes are sent."""

    def __init__(self, index: CopyIndex, values: Values) -> None:
        self._index = index
        self._values = values
        self.sent: dict[MachineEntry, Wants] = {}
        self._advised_at: dict[str, float] = {}
        self._resting: list[MachineEntry] = []

    def changes(self, now: float) -> dict[str, Wants]:
        dirty, changes = self._index.dirty_machines, {}
        dirty |= {host: None for host in self._resting if host in self.sent}
        self._resting.clear()
        for host in list(islice(dirty, EFFORT_PER_CALL)):
            del dirty[host]
            pause_s = PAUSE_S_A_COPY * (len(host.held) + len(host.fetches) - MANY_COPIES)
            if host in self.sent and 0 <= now - self._advised_at.get(host.name, -inf) < pause_s:
                self._resting.append(host)
                continue
            if pause_s > 0:
                self._advised_at[host.name] = now
            # What an earlier leader told a machine to keep stays in force until it hears otherwise.
            before = self.sent.get(host, None if host.report.protected else Wants())
            if (wants := self._wants(host, now)) != before:
                changes[host.name] = self.sent[host] = wants
        return changes

    def _wants(self, host: MachineEntry, now: float) -> Wants:
        values = self._values
        victims = [
            other for fetch in host.fetches.values() if not fetch.is_awaited for other in fetch.victims
        ]
        evict = dict.fromkeys([v for v in host.held if v.record and v.record.retired] + victims)
        for_warming = len(evict) if victims else 0
        warmed = sorted(version.name for version in values.asked if version in host.held)
        arriving = host.fetches or host.load or not {v.name for v in host.live}.issubset(host.report.resident)
        unload = values.unload_order(host, now) if arriving and values.enabled else []
        self._index.review_warm(host)
        return Wants(
            fetch=tuple([version.name for version in host.fetches]),
            reread=(host.load.name,) if host.load else (),
            unload=tuple([version.name for version in unload]),
            evict=tuple([version.name for version in evict if version not in host.protected]),
            evict_for_warming=for_warming,
            protect=tuple([version.name for version in host.protected]),
            warmed=tuple(warmed),
            guessed=tuple(
                [v.name for v, fetch in host.fetches.items() if fetch.purpose is Purpose.BACKGROUND]
            ),
        )
