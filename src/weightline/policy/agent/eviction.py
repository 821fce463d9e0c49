"""Which copies to give up, and in which order. `LastCopies` says whether each may go just now."""

from collections.abc import Callable, Collection, Iterator
from math import inf

from weightline.policy.agent.disk_usage import Copy, DiskUsage, Eviction, Stage
from weightline.policy.agent.last_copies import LastCopies
from weightline.policy.agent.layout import backed_by, backing_of, is_backing, version_in
from weightline.policy.agent.leases import Leases
from weightline.policy.agent.needs import Needs
from weightline.policy.agent.stages import Stages
from weightline.policy.footprint import Footprint, Room, total_of
from weightline.records.machines import copy_folder
from weightline.records.names import target_of

LAUNCH_ROOM = Room(128 * 1024, 8)
"""What the file system should have free for a server's log."""
CRAMPED_S = 30.0
"""If no room can be made for a launch, launches go ahead without it for this long."""
WHOLE_FETCH = (10.0, 1e9)
"""A base outwaits another victim's check for so long, plus the time that fetching it takes at this rate."""
SPENT_DELTAS_KEPT = 32
"""Of releases that are not on this machine. Neighbours that are behind may still ask for them."""


class Evictor:
    """Makes room for new copies, for launches and for a lowered cap, and never takes a copy with a lease."""

    def __init__(
        self,
        stages: Callable[[], Stages],
        leases: Leases,
        last_copies: LastCopies,
        on_evicted: Callable[[str], object],
    ) -> None:
        """`stages` gives the present ones, since each survey of the disk replaces them."""
        self.count = 0
        self.stuck: dict[str, float] = {}
        """By name: folders that could not be removed, and when to try again."""
        self.cramped_until = -inf
        self.beneath_leased: set[str] = set()
        """The bases and deltas that are all that the disk has of a release in memory that has a lease."""
        self._stages = stages
        self._leases = leases
        self._last_copies = last_copies
        self._on_evicted = on_evicted
        self._launch_lack: Room | None = None
        self._launch_job = 0

    @property
    def _usage(self) -> DiskUsage:
        return self._stages().usage

    @property
    def making_launch_room(self) -> bool:
        return self._launch_job in self._stages().removals

    def has_lease(self, version: str, needs: Needs) -> bool:
        """A copy with a lease never goes. For one in custody, `LastCopies` asks for the lease to end.

        A start's lease lasts until its server has gone. `wants.protect` stands in during an upgrade.
        """
        if is_backing(version) and version in self._usage.copies:
            # A release that is withdrawn or lost has no lease of its own, and needs its backing most.
            release = self._usage.copies.get(backed_by(version))
            return not (release and release.stage is Stage.LISTED) or self.has_lease(release.version, needs)
        of_start = version in needs.pinned or version in needs.awaited
        return of_start or self.is_kept(version, needs) or version in self.beneath_leased

    def is_kept(self, version: str, needs: Needs) -> bool:
        return version in self._leases.versions or version in needs.wants.protect

    def has_launch_room(self, free: Room | None, now: float) -> bool:
        """Whether the file system has room for a server's log.

        If not, the next `shrink` evicts for it, or finds that it cannot and lets launches go ahead.
        """
        if free is None or LAUNCH_ROOM.fits_in(free) or now < self.cramped_until:
            return True
        self._launch_lack = LAUNCH_ROOM.minus(free)
        return False

    def plan(
        self,
        newcomers: dict[str, Footprint],
        needs: Needs,
        urgent: bool,
        lack: Room | None,
        now: float,
        keep_free: int = 0,
    ) -> Eviction | None:
        """Leftovers whose confirmation is late are chosen only if nothing else can go sooner."""

        def plan(kept: set[str]) -> Eviction | None:
            victims = self._victims(needs, urgent, now, immune) if needs.guided or newcomers else ()
            candidates = (copy for copy in victims if copy.committed or not (lack and newcomers))
            eviction = self._usage.plan_eviction(newcomers, candidates, kept, lack, keep_free)
            if eviction and eviction.copies and len(self._usage.deltas) > SPENT_DELTAS_KEPT:
                eviction.copies.extend(
                    each for each in self._oldest_deltas(needs) if each not in eviction.copies
                )
            return eviction

        immune: Collection[str] = ()
        if newcomers and newcomers.keys().isdisjoint(needs.awaited):
            # Two of these would evict each other for ever. The urgent ones are of no use without a base.
            own = (each.base for version, each in needs.rebuilds.items() if version in newcomers)
            unwritten = self._usage.awaiting_disk()
            immune = {*needs.spared}.difference(() if urgent else own)
            immune = {*immune, *needs.ahead, *unwritten, *map(backing_of, unwritten)}
            immune = immune if urgent else {*immune, *needs.sources}
        kept, late = self.kept_leftovers(needs), {*map(copy_folder, self._last_copies.late(now))}
        if late.isdisjoint(self._usage.leftovers):
            return plan(kept)
        other = plan(kept | late)
        is_quick = other and late.isdisjoint(copy_folder(copy.version) for copy in other.copies)
        return other if is_quick else self._in_turn(other, plan(kept))

    def shrink(self, needs: Needs, now: float) -> None:
        """Evicts if the cap was lowered, if others have put files here, or if a launch would find no room."""
        lack, self._launch_lack = self._launch_lack, None
        if not lack and (self._usage.head_start or self._usage.used_bytes <= self._usage.capacity_bytes):
            return
        eviction = self.plan({}, needs, True, lack, now)
        if eviction is None and lack:
            self.cramped_until = now + CRAMPED_S
        elif eviction or needs.guided:
            leftovers = sorted(self._usage.leftovers.keys() - self.kept_leftovers(needs))
            chosen = eviction or Eviction(leftovers, list(self._victims(needs, True, now)))
            doubtful = self._usage.at_stake(chosen)
            unconfirmed = self._last_copies.unconfirmed(doubtful, "the cap", now, self._leases.is_alone(now))
            if not (eviction and unconfirmed) and (needs.guided or not doubtful):
                staying = self._usage.with_sources(unconfirmed)
                self.evict(chosen.where(lambda version: version not in staying), needs)
                self._launch_job = max(self._stages().removals) if lack else self._launch_job
            elif lack and (self._last_copies.late(now) or not needs.guided):
                self.cramped_until = now + CRAMPED_S
            elif lack:
                self._launch_lack = lack
            else:
                self.evict_ripe(chosen, "the cap", needs, now)

    def discard_purged(self, needs: Needs, now: float) -> None:
        if not self._leases.orders.purged:
            return
        lost = self._usage.with_sources(self._last_copies.lost())
        staying = {*lost, *needs.ahead, *needs.spared, *needs.sources}
        free = [v for v in self._leases.orders.purged if v not in staying and not self._must_stay(v, needs)]
        unfinished = (name for name in map(backing_of, free) if not self._must_stay(name, needs))
        copies, leftovers = self._usage.copies, self._usage.leftovers
        purged = Eviction(
            [name for name in map(copy_folder, (*free, *unfinished)) if name in leftovers],
            [copies[v] for v in free if v in copies],
        )
        if purged.leftovers or purged.copies:
            staying = self._usage.with_sources(
                self._last_copies.unconfirmed(self._usage.at_stake(purged), "a purge", now, gives_way=True)
            )
            self.evict(purged.where(lambda version: version not in staying), needs)

    def evict_ripe(self, eviction: Eviction, name: str, needs: Needs, now: float) -> Room:
        """Evicts the part that may go, which could lose that while others are awaited. Returns its room."""
        # One that is wanted here would take its room again at once.
        ripe = eviction.where(lambda version: needs.guided and version not in needs.ahead)
        unripe = [v for v in self._usage.at_stake(ripe) if not self._last_copies.may_go(v, now, name)]
        staying = self._usage.with_sources(unripe)
        ripe = ripe.where(lambda version: version not in staying)
        self.evict(ripe, needs)
        return total_of(copy.own for copy in ripe.copies)

    def evict(self, eviction: Eviction, needs: Needs) -> None:
        self._stages().evict(self.release(eviction, needs))

    def release(self, eviction: Eviction, needs: Needs) -> Eviction:
        """Gives all that is to go. A release in memory goes with any of its sources."""
        made = filter(None, map(self._usage.in_memory.get, self._usage.made_with(eviction.copies)))
        tied = [c for c in made if c not in eviction.copies and not self.has_lease(c.version, needs)]
        eviction = Eviction(eviction.leftovers, [*tied, *eviction.copies])
        if leased := [copy.version for copy in eviction.copies if self.has_lease(copy.version, needs)]:
            raise RuntimeError(f"{leased} were chosen for eviction although they have leases")
        for copy in eviction.copies:
            self.count += copy.committed
            self._on_evicted(copy.version)
        return eviction

    def kept_leftovers(self, needs: Needs) -> set[str]:
        """The leftovers that must stay: stuck, leased, or the last of what the origin has lost."""
        lost = filter(self._usage.is_precious, map(copy_folder, self._last_copies.lost()))
        leased = (name for name in self._usage.leftovers if self.has_lease(version_in(name), needs))
        return {*self.stuck, *leased, *lost}

    def unleased(self, needs: Needs) -> list[Copy]:
        spared = {*needs.spared, *needs.sources}
        return [copy for copy in self._candidates(needs, True) if copy.version not in spared]

    def _candidates(self, needs: Needs, urgent: bool) -> list[Copy]:
        wants, copies = needs.wants, self._usage.copies
        if urgent:
            # After the scheduler's list come the least recently used copies, and last those that are wanted
            # here for expected starts.
            expected = {*needs.ahead, *wants.reread}
            by_use = sorted(copies, key=lambda v: (v in wants.warmed, v in expected, copies[v].used_at))
            order = [*wants.evict, *by_use]
        else:
            order = [v for v in wants.evict[: wants.evict_for_warming] if v not in needs.ahead]
        order[:0] = [name for name in self._usage.deltas if target_of(name) not in copies]
        return [copies[v] for v in dict.fromkeys(order) if v in copies and not self._must_stay(v, needs)]

    def _oldest_deltas(self, needs: Needs) -> list[Copy]:
        """They are too small to be chosen for their room, so hundreds would gather."""
        usage, wanted = self._usage, {*needs.ahead, *needs.spared, *needs.sources}
        wanted |= usage.with_sources(usage.made_from)
        spent = (copy for name, copy in usage.deltas.items() if target_of(name) not in usage.copies)
        free = (
            copy for copy in spent if not (copy.version in wanted or self._must_stay(copy.version, needs))
        )
        return sorted(free, key=lambda copy: copy.used_at)[:-SPENT_DELTAS_KEPT]

    def _in_turn(self, *evictions: Eviction | None) -> Eviction | None:
        """The one whose questions were asked longest ago, since any of them may be refused for good."""
        possible = filter(None, evictions)
        return min(possible, key=lambda e: self._last_copies.asked_at(self._usage.at_stake(e)), default=None)

    def _must_stay(self, version: str, needs: Needs) -> bool:
        return self.has_lease(version, needs) or copy_folder(version) in self.stuck

    def _victims(
        self, needs: Needs, urgent: bool, now: float, immune: Collection[str] = ()
    ) -> Iterator[Copy]:
        """Nothing is sorted until the first is needed.

        What rebuilds read goes last, but before any copy whose confirmation is not worth waiting for.
        """
        victims = self._last_copies.order(self._candidates(needs, urgent), now)
        if lost := [version for version in self._last_copies.lost() if version in self._usage.made_from]:
            immune = {*immune, *self._usage.with_sources(lost)}
        # A backing would take its release with it.
        immune = {*immune, *map(backing_of, self._usage.in_memory.keys() & immune)}
        spared = {*needs.spared, *map(backing_of, self._usage.in_memory.keys() & needs.spared)}
        if spared or needs.sources or self._usage.made_from:
            least_s, bytes_per_s = WHOLE_FETCH
            sizes = (c.manifest.bytes for c in victims if c.version in spared or c.version in needs.sources)
            hopeless = self._last_copies.hopeless(least_s + max(sizes, default=0) / bytes_per_s, now)
            late = self._usage.with_sources(hopeless)
            victims.sort(key=lambda c: (c.version in late, c.version in spared, c.version in needs.sources))
        yield from (copy for copy in victims if copy.version not in immune)
