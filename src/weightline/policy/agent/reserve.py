"""The room that a machine keeps for its next fetch, so that no start waits for a victim's check."""

from collections.abc import Callable, Collection
from math import inf

from weightline.policy.agent.disk_usage import Copy, DiskUsage, Eviction, Stage
from weightline.policy.agent.eviction import Evictor
from weightline.policy.agent.last_copies import REMEMBER_TROUBLE_S, LastCopies
from weightline.policy.agent.layout import version_in
from weightline.policy.agent.leases import Leases
from weightline.policy.agent.needs import Needs
from weightline.policy.footprint import Room

RESERVE_SHARE = 0.1
"""Of the disk, unless the largest version is smaller."""
LARGEST_VICTIM_SHARE = 0.5
"""A copy that takes more of the disk is worth more than the reserve, and goes only for a start."""
SETTLED_S = 5.0
"""Nothing is given up that was used more recently, nor so soon after the first orders."""
REVIEW_EVERY_S = 1.0


class Reserve:
    """Evicts in the background until the reserve is there, in rounds that rest for as long as they took."""

    def __init__(self, leases: Leases, last_copies: LastCopies, evictor: Evictor) -> None:
        self.bytes = 0
        self.ready_bytes: int | None = None
        self.shared_bytes: int | None = None
        """These three are as in `CustodyReport`."""
        self.review_at = -inf
        self.refill_at = inf
        """While it is short: when the next round may begin."""
        self._leases = leases
        self._last_copies = last_copies
        self._evictor = evictor
        self._counts_marked = False
        self._going = Eviction([], [])
        self._began_at = self._rests_until = inf

    def advance(self, usage: DiskUsage, needs: Needs, now: float) -> None:
        is_fetching = bool(usage.coming()) or not needs.awaited.keys() <= usage.copies.keys()
        if self._rests_until == inf or not self._leases.may_refill(now):
            self._going, self._rests_until = Eviction([], []), now + SETTLED_S
        if now >= self.review_at:
            self.review_at, self.refill_at = now + REVIEW_EVERY_S, inf
            for version, copy in usage.copies.items():
                copy.in_custody = version in self._leases.custody
            # With room for any version beside the reserve, nothing depends on what could go.
            is_roomy = (
                usage.used_bytes + self._leases.orders.room_bytes
                <= (1 - RESERVE_SHARE) * usage.capacity_bytes
            )
            unleased, kept = (
                [] if is_roomy else self._evictor.unleased(needs),
                self._evictor.kept_leftovers(needs),
            )
            self._measure(usage, unleased, kept, now)
            if not (is_fetching or any(self._going)):
                self._begin_round(usage, needs, unleased, kept, now)
        if any(self._going):
            self._evict(usage, needs, now)

    def _measure(self, usage: DiskUsage, unleased: list[Copy], kept: Collection[str], now: float) -> None:
        """Marked copies count only as far as they bring the room up to the largest version.

        A fetch that needs further victims may use only free space until all have passed their checks.
        """
        leases, late = self._leases, set(self._last_copies.late(now))
        most_bytes, free_bytes = (
            int(RESERVE_SHARE * usage.capacity_bytes),
            usage.capacity_bytes - usage.used_bytes,
        )
        marked_bytes = _spare_bytes(usage, unleased, kept, self._is_marked(now), leases.largest_bytes)
        self.bytes = int(max(0, min(most_bytes, leases.largest_bytes - marked_bytes)))
        self._counts_marked = self.bytes < most_bytes
        self._last_copies.reserve_holds_any = leases.orders.room_bytes <= most_bytes
        largest = leases.orders.room_bytes

        def room(may_go: Callable[[str], bool]) -> int | None:
            size = free_bytes + _spare_bytes(usage, unleased, kept, may_go, largest - free_bytes)
            return max(0, size) if size < largest else None

        self.ready_bytes = room(lambda version: leases.is_covered(version, now))
        self.shared_bytes = room(lambda version: leases.has_other_holder(version) and version not in late)

    def _is_marked(self, now: float) -> Callable[[str], bool]:
        """Or will be once its custodians are back or replaced. One cut suspends most of a fleet's marks."""
        leases = self._leases
        suspended = {*leases.orders.suspended}
        return lambda version: version in suspended or leases.is_evictable(version, now)

    def _begin_round(
        self, usage: DiskUsage, needs: Needs, unleased: list[Copy], kept: Collection[str], now: float
    ) -> None:
        if (lack := self.bytes - (usage.capacity_bytes - usage.used_bytes)) <= 0 or not self.bytes:
            return
        if self._counts_marked:
            is_marked = self._is_marked(now)
            unleased = [copy for copy in unleased if copy.precious and not is_marked(copy.version)]
            kept = {*kept, *(name for name in usage.leftovers if not usage.is_precious(name))}
        # The copy that was used last is the likeliest to be started, or to be the next delta's base.
        latest = max(
            (c for c in usage.copies.values() if not c.is_delta), key=lambda c: c.used_at, default=None
        )
        able = [copy for copy in unleased if copy is not latest and self._may_choose(copy, usage, needs)]
        victims = self._last_copies.order(able, now, ahead=True)
        if plan := usage.plan_eviction({}, victims, kept, Room(lack)):
            self.refill_at = max(self._rests_until, *(copy.used_at + SETTLED_S for copy in plan.copies), now)
            if now >= self.refill_at:
                self._going, self._began_at = plan, now

    def _may_choose(self, copy: Copy, usage: DiskUsage, needs: Needs) -> bool:
        """What is wanted here would only be fetched again."""
        version, wants = copy.version, needs.wants
        is_wanted = version in needs.ahead or version in wants.warmed or version in wants.reread
        is_small = copy.manifest.bytes <= LARGEST_VICTIM_SHARE * usage.capacity_bytes
        return copy.stage is Stage.LISTED and is_small and not (is_wanted or copy.in_memory)

    def _evict(self, usage: DiskUsage, needs: Needs, now: float) -> None:
        """Each goes as soon as its own check has ended."""
        last_copies, unleased = self._last_copies, {*self._evictor.unleased(needs)}
        kept = self._evictor.kept_leftovers(needs)
        going = Eviction(
            [name for name in self._going.leftovers if name in usage.leftovers and name not in kept],
            [c for c in self._going.copies if c in unleased and self._may_choose(c, usage, needs)],
        )
        if failed := [v for v in last_copies.failed() if v in usage.at_stake(going)]:
            # The next round takes other victims first.
            dropped = usage.with_sources(failed)
            going = going.where(lambda version: version not in dropped)
            self._rests_until = now + REMEMBER_TROUBLE_S / 2
        staying = usage.with_sources(
            last_copies.unconfirmed(usage.at_stake(going), "the reserve", now, ahead=True)
        )
        self._evictor.evict(going.where(lambda version: version not in staying), needs)
        self._going = going.where(lambda version: version in staying)
        if not any(self._going):
            self._rests_until = max(self._rests_until, 2 * now - self._began_at)
            self.review_at = now


def _spare_bytes(
    usage: DiskUsage, copies: list[Copy], kept: Collection[str], may_go: Callable[[str], bool], enough: float
) -> int:
    """What the leftovers and copies take that are worthless or may go. It stops counting at `enough`."""
    names = (name for name in usage.leftovers if name not in kept)
    spare = (name for name in names if not usage.is_precious(name) or may_go(version_in(name)))
    size = sum(usage.leftovers[name].bytes for name in spare)
    going = (copy for copy in copies if not copy.precious or may_go(copy.version))
    return size + (usage.freed_by(going, enough - size) if size < enough else 0)
