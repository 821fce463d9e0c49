"""Begins and ends the fetches and loads that no start waits for."""

import math
from functools import reduce
from operator import itemgetter, or_

from weightline.policy.planner.caching.budget import Budget
from weightline.policy.planner.caching.demand import HOUR_S
from weightline.policy.planner.caching.value import NONE_SPARED, Spared, Values
from weightline.policy.planner.index.copies import CopyIndex
from weightline.policy.planner.index.entities import Fetch, MachineEntry, Purpose, VersionState
from weightline.policy.planner.index.masks import Mask, prefer, shun, without
from weightline.records.starts import StartSpec

PRICE = 1.0
"""The least value for which a copy is fetched in the background."""
LEAST_LAG_S = 5.0
"""A shorter delay is within the noise of reports."""
_DISK_SHARE = 0.25
"""Background loads use at most this share of a disk's time, even if the kernel takes the memory back."""


def dwarfs(version: VersionState, other: VersionState) -> bool:
    """Whether the other's rescue should share a link with its own, and not wait until that has ended."""
    return version.bytes > 2 * other.bytes


class Warmer:
    """Puts a copy on whichever of a few machines loses least by it."""

    def __init__(self, index: CopyIndex, values: Values, budget: Budget) -> None:
        self.index, self.values, self.budget = index, values, budget
        self._fleet = index.fleet
        self.latest_spec: dict[str, StartSpec] = {}
        """By model: its next starts probably need the same labels and runtime."""
        self.stalled: dict[VersionState, Mask] = {}

    def suited(self, version: VersionState) -> Mask:
        spec = self.latest_spec.get(version.model)
        # The machines that suited it may have gone since.
        return (self._fleet.suited(spec) & self._fleet.alive if spec else 0) or self._fleet.registered

    def lacking(self, version: VersionState, among: Mask | None = None) -> Mask:
        """Machines that lack it and whose link is idle. By default, only usable ones."""
        busy = version.holders | self.index.fetching | self.stalled.get(version, 0)
        return without(self._fleet.usable if among is None else among, busy)

    def able_to_rescue(self, version: VersionState, among: Mask) -> Mask:
        """Machines that lack it. One with an idle link is best, but only as urgent a rescue is waited for."""
        urgent = (each for each in self.index.in_flight if self._holds_its_own(each, version))
        rescuing = reduce(or_, (self._withheld(each, version) for each in urgent), 0)
        able = without(among, version.holders | version.incoming | rescuing | self.stalled.get(version, 0))
        return shun(able, self.index.fetching)

    def _withheld(self, rescue: VersionState, rival: VersionState) -> Mask:
        """The receivers that a rescue does not share. For a rival's first copy that is one at most."""
        dependable = self._fleet.dependable
        if (rival.at_hand | rival.incoming) & dependable:
            return rescue.incoming
        outranks = self.is_nearly_lost(rescue) and not self.is_nearly_lost(rival)
        if rescue.at_hand & dependable or (dwarfs(rescue, rival) and not outranks):
            return 0
        return next((fetch.host.bit for fetch in rescue.fetches.values()), 0)

    def is_nearly_lost(self, version: VersionState) -> bool:
        """Whether the origin has lost it, and no dependable machine has it."""
        is_lost = bool(version.record and version.record.origin_broken)
        return is_lost and not version.at_hand & self._fleet.dependable

    def _holds_its_own(self, version: VersionState, rival: VersionState | None) -> bool:
        """Whether copying it is a rescue that does not give way to the rival."""
        if rival and self.is_nearly_lost(rival):
            return self.is_nearly_lost(version)
        return self._is_at_risk(version)

    def _is_at_risk(self, version: VersionState) -> bool:
        is_leaving = bool(version.holders & self._fleet.alive) and not version.at_hand & self._fleet.staying
        return is_leaving or bool(version.record and version.record.origin_broken)

    def beside_gpus(self, version: VersionState) -> Mask:
        """Healthy machines that could start it now."""
        able = self._fleet.with_free_gpus(version.gpus) & self.suited(version)
        return without(able, self._fleet.slow | self._fleet.slow_disks)

    def load(
        self, version: VersionState, holders: Mask, now: float, worth: float = math.inf
    ) -> MachineEntry | None:
        """Has one of the holders read it into memory, in place of copies that are worth less.

        A load of infinite worth is for a burst under way, and does not wait for the disk's rest.
        """
        hosts = self.index.some_of(holders)
        hosts = [host for host in hosts if worth == math.inf or not now < host.rested_at < now + HOUR_S]
        offers = [(self.values.loss(host, version, [], now), host) for host in hosts]
        loss, host = min(offers, key=itemgetter(0), default=(math.inf, None))
        if host is None or loss >= worth:
            return None
        read_s = self.index.rates.read_s(version)
        host.rested_at = max(host.rested_at, now - HOUR_S) + read_s / _DISK_SHARE
        self.index.set_load(host, version)
        host.load_deadline = now + 2 * (LEAST_LAG_S + read_s)
        return host

    def fetch(
        self,
        version: VersionState,
        others: Mask,
        why: Purpose,
        now: float,
        worth: float = math.inf,
        spared: Spared = NONE_SPARED,
    ) -> MachineEntry | None:
        """Has one of the machines that lack it fetch it, in place of copies that are worth less."""
        index, asked, offers = self.index, why in (Purpose.OPERATOR, Purpose.ROLL, Purpose.RELIEF), []
        others = shun(others, 0 if version.holders else self._fleet.refused)
        others = shun(others, version.of_other_ranks)
        for relative, _ in (*version.bases(), *index.shared_files.relatives(version)):
            others = prefer(others, relative.holders)
        others = shun(others, self._fleet.unready(version))
        for host in index.some_of(others):
            keep_free = host.reserve_bytes if why is Purpose.BACKGROUND else 0
            if (
                victims := self.values.disk_victims(host, version, now, asked, spared, keep_free)
            ) is not None:
                offers.append((self.values.loss(host, version, victims, now), host, victims))
        if not offers or (best := min(offers, key=itemgetter(0)))[0] > worth:
            return None
        _, host, victims = best
        self.make_way(host, now, version)
        # Only the agent knows which copies it can give up safely. It takes no more than it needs.
        offered = self.values.evictable(host, now, asked, spared) if why is Purpose.OPERATOR else victims
        index.begin_fetch(host, version, why, now).victims = tuple(offered)
        index.dirty_versions[version] = None
        if not asked:
            # A guess that a disk could have served, or that evicts a copy in demand, must not pay for more.
            wasteful = without(version.holders, version.warm) & self.beside_gpus(version) or any(
                self.values.starts_a_copy(victim, now) >= PRICE for victim in victims
            )
            in_burst = why is Purpose.BURST
            self.budget.guessed(host, version, index.missing_bytes(host, version), in_burst, bool(wasteful))
        return host

    def call_off(self, fetch: Fetch, now: float) -> None:
        left = max(0.0, fetch.ready_at - now) / self.index.rates.fetch_s(fetch.version)
        self.budget.called_off(fetch.host, fetch.version, min(1.0, left))
        self.index.end_fetch(fetch, now)

    def call_off_hopeless(self, version: VersionState, now: float) -> None:
        """Ends fetches that no start waits for and that are slow, stuck or unwanted."""
        stall_s = 2 * max(LEAST_LAG_S, self.index.rates.fetch_s(version))
        for fetch in [fetch for fetch in version.fetches.values() if not fetch.is_awaited]:
            stalled = now - fetch.advanced_at > stall_s
            if stalled:
                self.stalled[version] = self.stalled.get(version, 0) | fetch.host.bit
            slow = version.slow & fetch.host.bit and fetch.purpose is Purpose.BURST
            if stalled or slow or not version.startable:
                self.call_off(fetch, now)

    def make_way(self, host: MachineEntry, now: float, rival: VersionState | None = None) -> None:
        """Gives the whole link to something more pressing. A rescue yields only to a more urgent one."""
        for fetch in [
            f for f in host.fetches.values() if not f.is_awaited and f.purpose is not Purpose.ADOPTED
        ]:
            if not (fetch.purpose is Purpose.OPERATOR and self._holds_its_own(fetch.version, rival)):
                self.index.dirty_versions[fetch.version] = None
                self.call_off(fetch, now)

    def origin_has_room(self, version: VersionState) -> bool:
        """Whether warming this version would leave the origin able to feed a cold start at full speed."""
        index = self.index
        if version.at_hand & self._fleet.usable or version.fetches:
            return True
        if version.record is None or version.record.origin_broken:
            # A machine that takes no starts still serves its peers.
            return bool(version.at_hand & self._fleet.alive)
        reading = sum(not other.holders for other in index.in_flight)
        streams = index.rates.origin / index.rates.link
        return reading == 0 or (math.isfinite(streams) and reading + 2 <= streams)
