"""The room that the next fetch could have, and the copies that it would evict.

Nothing is deleted ahead of need. A copy that may go at once is as good as empty space, and still gives hits.
"""

from collections.abc import Callable, Collection
from itertools import tee
from math import inf

from weightline.policy.agent.disk_usage import Copy, DiskUsage, Stage
from weightline.policy.agent.last_copies import LastCopies
from weightline.policy.agent.layout import version_in
from weightline.policy.agent.leases import Leases
from weightline.policy.footprint import Room

REVIEW_EVERY_S = 1.0
READY_SHARE = 0.5
"""Room is kept ready for the largest version, but for no more than this share of the disk."""
SETTLED_S = 5.0
"""A copy that was used more recently than this keeps its custody until the room is needed."""


class ReadyRoom:
    """Names the next victims to `LastCopies`, so that their custody ends before a start waits for that."""

    def __init__(self, leases: Leases, last_copies: LastCopies) -> None:
        self.ready_bytes: int | None = None
        self.plain_bytes: int | None = None
        self.shared_bytes: int | None = None
        """These three are as in `CustodyReport`."""
        self.pending = 0
        """How many of the next victims have yet to be named, or to be read at the origin."""
        self.review_at = -inf
        self._leases = leases
        self._last_copies = last_copies

    def review(
        self, usage: DiskUsage, unleased: Callable[[], list[Copy]], kept: Collection[str], now: float
    ) -> None:
        """`unleased` gives the copies in the order of eviction. `kept` are the leftovers that must stay."""
        leases, last_copies = self._leases, self._last_copies
        free, largest = usage.capacity_bytes - usage.used_bytes, leases.orders.room_bytes
        self.review_at, self.pending = now + REVIEW_EVERY_S, 0
        self.ready_bytes = self.plain_bytes = self.shared_bytes = None
        for version, copy in usage.copies.items():
            copy.in_custody = version in leases.custody
        if free >= largest or not largest:
            last_copies.look_ahead({}, now)
            return
        victims = last_copies.order(unleased(), now, ahead=True)
        ready, also_ready = tee(copy for copy in victims if last_copies.is_ready(copy, now))
        plain = (copy for copy in also_ready if not copy.precious or leases.is_covered(copy.version, now))
        late = set(last_copies.late(now))
        shared = (
            copy
            for copy in victims
            if (leases.has_other_holder(copy.version) and copy.version not in late) or not copy.precious
        )
        spare_bytes = free + self._spare_leftovers(usage, kept, now)
        freed = (usage.freed_by(copies, largest - spare_bytes) for copies in (ready, plain, shared))
        sizes = (max(0, spare_bytes + each) for each in freed)
        self.ready_bytes, self.plain_bytes, self.shared_bytes = (
            size if size < largest else None for size in sizes
        )

        lack = Room(min(largest, int(READY_SHARE * usage.capacity_bytes)) - free)
        plan = usage.plan_eviction({}, victims, kept, lack)
        listed = (copy for copy in (plan.copies if plan else victims) if copy.stage is Stage.LISTED)
        going = [copy for copy in listed if leases.expects_starts or not copy.in_custody]
        settled = {copy.version: copy.manifest for copy in going if now >= copy.used_at + SETTLED_S}
        unready = (copy.version for copy in going if not last_copies.is_ready(copy, now))
        self.pending = sum(v not in settled or not leases.has_other_custodian(v) for v in unready)
        last_copies.look_ahead(settled, now)

    def _spare_leftovers(self, usage: DiskUsage, kept: Collection[str], now: float) -> int:
        return sum(
            room.bytes
            for name, room in usage.leftovers.items()
            if name not in kept
            and (not usage.is_precious(name) or self._leases.is_covered(version_in(name), now))
        )
