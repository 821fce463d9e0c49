"""What a warm copy is worth. Loading, unloading, warming and placement all use this one measure.

A value is about the number of starts an hour that the copy spares a wait. The wait and the room both grow
with a copy's size, so it is also the gain for each byte.
"""

import math
from collections.abc import Mapping

from weightline.policy.planner.caching.demand import HOUR_S, Histories
from weightline.policy.planner.index.copies import CopyIndex
from weightline.policy.planner.index.entities import MachineEntry, VersionState
from weightline.policy.planner.index.masks import Mask

Spared = Mapping[VersionState, Mask]
"""Copies that a fetch may not evict."""
NONE_SPARED: Spared = {}

_WAVE_SHARE = 0.25
"""Of the starts that are expected within a fetch time: how many will want a copy at the same moment."""
_LEAST_VALUE = 0.01
"""Any copy is taken to be worth this much more than its forecast, so that trifles do not keep disks busy."""
_BLOCKED_SHARE = 0.1
"""What is left of a copy's value while its machine has too few free GPUs for it."""
_STRANDED_S = 200.0
"""How long a version is taken to go without a copy that a start has left without GPUs."""


class Values:
    """Values copies, and picks the cheapest to give up for another."""

    def __init__(self, index: CopyIndex, histories: Histories, enabled: bool) -> None:
        self._index = index
        self.histories = histories.of
        self.enabled = enabled
        self.asked: set[VersionState] = set()
        """Versions with no more copies than an operator has asked for. Warming evicts none of them."""

    def of_next(self, version: VersionState, now: float, own_slots: int = 0) -> float:
        """The value of one more copy.

        It falls steeply with the starts that fit beside the other warm copies.
        """
        history = self.histories.get(version)
        if history is None:
            return 0.0
        rate = history.rate(now)
        wave = 1 + _WAVE_SHARE * history.minute / 60 * version.bytes / self._index.rates.link
        return rate * (wave / (wave + version.slots - own_slots)) ** 3

    def of_copy(self, host: MachineEntry, version: VersionState, now: float) -> float:
        """Of a copy that the machine has, given the version's other warm copies."""
        value = self.of_next(version, now, host.warm.get(version, 0))
        return value if host.slots(version) else _BLOCKED_SHARE * value

    def stranded_s(self, host: MachineEntry, version: VersionState, gpus: int, now: float) -> float:
        """The wait that a start adds to later ones, by leaving other warm copies without GPUs."""
        left, lost = (host.level or 0) - gpus, 0.0
        self._index.effort -= len(host.warm) // 10
        for other, slots in host.warm.items() if self.enabled and self._index.effort > 0 else ():
            if slots and other.gpus > left and other is not version:
                lost += self.of_next(other, now, slots) * other.bytes
        return _STRANDED_S / HOUR_S * lost / self._index.rates.link

    def unload_order(self, host: MachineEntry, now: float) -> list[VersionState]:
        """The copies in its memory that no server uses, the least valuable first."""
        idle = [v for v in map(self._index.version, host.report.resident) if v not in host.live]
        return sorted(idle, key=lambda version: self.of_copy(host, version, now))

    def disk_victims(
        self,
        host: MachineEntry,
        version: VersionState,
        now: float,
        forced: bool,
        spared: Spared = NONE_SPARED,
        keep_free: int = 0,
    ) -> list[VersionState] | None:
        """What a fetch that no start waits for should evict, or None if it would not fit."""
        if version.room_bytes + keep_free <= host.free_bytes():
            return []
        base = next((base for base, _ in version.bases() if base in host.held), None)
        order = sorted(self.evictable(host, now, forced, spared), key=lambda other: other is base)
        return host.first_to_evict(order, version, keep_free)

    def evictable(
        self, host: MachineEntry, now: float, forced: bool, spared: Spared = NONE_SPARED
    ) -> list[VersionState]:
        """Its idle copies. The least started for each copy that their version has come first.

        Those in custody come later, since each would cost a check. Last come standbys', if it is `forced`.
        """
        kept = {*host.protected, *(host.pinned_without(()) if forced else (*host.live, *self.asked))}
        idle = [other for other in host.held if other not in kept and not spared.get(other, 0) & host.bit]
        custody = self._index.custody_on(host)
        idle.sort(key=lambda v: (v in self.asked, v.name in custody, self.starts_a_copy(v, now)))
        return sorted(idle, key=host.live.__contains__) if host.standbys else idle

    def starts_a_copy(self, version: VersionState, now: float) -> float:
        history = self.histories.get(version)
        return history.rate(now) / max(1, version.holders.bit_count()) if history else 0.0

    def loss(
        self, host: MachineEntry, version: VersionState, evicted: list[VersionState], now: float
    ) -> float:
        """The value, for each byte of the version, that the machine gives up to make it warm."""
        memory = self._index.memory_bytes(host)
        unloaded: list[VersionState] | None = []
        if version.bytes < memory:
            used = sum([other.bytes for other in host.warm if other.bytes < memory])
            unloaded = _first_to_free(self.unload_order(host, now), used + version.bytes - memory)
        victims = dict.fromkeys(evicted + (unloaded or []))
        lost = sum([(self.of_copy(host, other, now) + _LEAST_VALUE) * other.bytes for other in victims])
        return math.inf if unloaded is None else lost / max(1, version.bytes)


def _first_to_free(order: list[VersionState], size: int) -> list[VersionState] | None:
    """The first versions in this order that free `size` bytes, or None if all of them would not."""
    victims = []
    for version in order:
        if size > 0:
            victims.append(version)
            size -= version.room_bytes
    return victims if size <= 0 else None
