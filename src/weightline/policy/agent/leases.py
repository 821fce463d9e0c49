"""The leases that the latest orders name, and the marks that let other copies go."""

from math import inf

from weightline.records.custody import CustodyOrders
from weightline.records.levels import MEMORY_FIRST_LEVEL
from weightline.records.machines import Duty
from weightline.records.orders import Orders

RECENT_S = 10.0
"""A mark counts for this long after a controller has last shown that it had no newer orders."""
_NONE = CustodyOrders()


class Leases:
    """A copy with a lease never goes. Of the leases, only custody can be asked to end."""

    def __init__(self) -> None:
        self.orders = _NONE
        self.are_committed = False
        """False before the first orders, and until every controller has level 3."""
        self.allow_memory_first = False
        self.versions: frozenset[str] = frozenset()
        """Those with a lease other than a start's or custody."""
        self.custody: frozenset[str] = frozenset()
        self._is_active = False
        self._evictable: frozenset[str] = frozenset()
        self._thin: frozenset[str] = frozenset()
        self._guarded: frozenset[str] = frozenset()
        self._last: frozenset[str] = frozenset()
        self._sole: frozenset[str] = frozenset()
        self._recent_until = self._heard_at = -inf

    def obey(self, orders: Orders, now: float) -> None:
        self._heard_at, self.are_committed = now, orders.custody is not None
        self.allow_memory_first = orders.format >= MEMORY_FIRST_LEVEL
        self.versions = frozenset(lease.version for lease in orders.leases)
        self._is_active = orders.machine.duty is Duty.ACTIVE
        if (custody := orders.custody or _NONE) != self.orders:
            self.orders = custody
            self.custody, self._thin = frozenset(custody.held), frozenset(custody.thin)
            self._evictable, self._last = frozenset(custody.evictable), frozenset(custody.last)
            self._guarded, self._sole = frozenset(custody.guarded), frozenset(custody.sole)

    def orders_were_current_at(self, then: float) -> None:
        self._recent_until = then + RECENT_S

    def is_alone(self, now: float) -> bool:
        return now >= max(self._recent_until, self._heard_at + RECENT_S)

    @property
    def largest_bytes(self) -> float:
        """Of the fleet's versions. A site knows the sizes only of those that it has imported."""
        return inf if self.orders.has_other_sites else self.orders.room_bytes

    def may_refill(self, now: float) -> bool:
        """Whether starts may come here, and the marks are known."""
        return self._is_active and now < self._recent_until

    def is_evictable(self, version: str, now: float) -> bool:
        return version in self._evictable and now < self._recent_until

    def is_thin(self, version: str, now: float) -> bool:
        return version in self._thin and now < self._recent_until

    def is_covered(self, version: str, now: float) -> bool:
        """Whether a custodian stays, so that it can go whatever has become of the origin."""
        return self.is_evictable(version, now) or self.is_thin(version, now)

    def is_last(self, version: str) -> bool:
        return version in self._last

    def has_other_custodian(self, version: str) -> bool:
        return self.awaits_leader(version) and version not in self._last

    def has_other_holder(self, version: str) -> bool:
        return self.awaits_leader(version) and version not in self._sole

    def is_told_to_prove(self, version: str) -> bool:
        return version in self.orders.prove

    def awaits_leader(self, version: str) -> bool:
        """Whether the leader may yet find a holder to rely on, so that the origin need not be read."""
        has_custodian = version in self.custody or version in self._guarded or version in self._evictable
        return has_custodian and not self.is_told_to_prove(version)
