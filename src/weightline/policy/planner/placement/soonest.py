"""Chooses the machine on which a start costs least: its own wait, plus what it adds to later starts'."""

import math
from collections.abc import Callable, Iterator
from itertools import islice
from typing import NamedTuple, Protocol

from weightline.policy.planner.caching.value import Values
from weightline.policy.planner.index.copies import COMPARED_MACHINES, CopyIndex
from weightline.policy.planner.index.entities import MachineEntry, VersionState
from weightline.policy.planner.index.fleet import SCARCE_IDLE_SHARE
from weightline.policy.planner.index.masks import Mask, members, prefer, shun, without
from weightline.policy.planner.index.rates import NEGLIGIBLE_SHARE

_LAST_IDLE_MACHINES = 5
"""With this many idle, or half of the scarce share, breaking one up costs a fetch."""
_MANY_ARRIVING = 400
"""A large request does not compare more fetches than this for each of its replicas."""
_STANDBY_HARM_S = 0.5
"""A start waits at most this much longer in order to spare a standby."""
FETCH_TOLL = 0.4
"""A fetch costs this share more than its time, since it also moves bytes and evicts a copy."""


class Choice(NamedTuple):
    host: MachineEntry
    seconds: float
    why: str
    harm_s: float = 0.0


class Chooser(Protocol):
    """Picks one of the machines that pass every rule."""

    def choose(self, version: VersionState, gpus: int, candidates: Mask, now: float) -> Choice: ...

    def would_stay(self, host: MachineEntry, version: VersionState, gpus: int, now: float) -> bool:
        """Whether a machine that has just been chosen, at no wait, is right for the next such start too."""


ChooserFactory = Callable[[CopyIndex, Values], Chooser]


class SoonestReady:
    """Sorts machines into groups by their seconds to ready, and compares a few from each."""

    def __init__(self, index: CopyIndex, values: Values) -> None:
        self._index = index
        self._fleet = index.fleet
        self._values = values

    def choose(self, version: VersionState, gpus: int, candidates: Mask, now: float) -> Choice:
        """Chooses among candidates that all have enough free GPUs. There must be at least one."""
        idle, fetch_s = self._fleet.idle, self._index.rates.fetch_s(version)
        best, least, untolled = [], (math.inf, 0.0), version.holders | version.incoming | version.with_base
        dear = (
            self._fleet.short_of_idle_gpus(gpus)
            if self._fleet.with_standbys and self._index.spares_standbys
            else 0
        )
        for seconds, machines, why in self._groups(version, candidates, fetch_s, now):
            cost_s = seconds + (0 if machines & untolled else FETCH_TOLL * fetch_s)
            for host in (
                self._best_fits(version, gpus, machines, dear) if machines and cost_s < least[0] else ()
            ):
                harm_s = self._values.stranded_s(host, version, gpus, now)
                if idle & host.bit and gpus < host.spec.gpus:
                    left, reserve = idle.bit_count(), SCARCE_IDLE_SHARE / 2 * self._fleet.size
                    harm_s += fetch_s * max(_LAST_IDLE_MACHINES / left, (reserve / left) ** 2)
                if dear & host.bit:
                    harm_s += _STANDBY_HARM_S
                # The harm is only a guess, so it never turns a start from a verified copy to a fetch.
                if (cost := (cost_s + min(harm_s, fetch_s), harm_s)) < least:
                    best, least = [Choice(host, seconds, why, min(harm_s, fetch_s))], cost
                if harm_s <= NEGLIGIBLE_SHARE**2 * fetch_s or self._index.effort <= 0:
                    break
            if least[0] <= NEGLIGIBLE_SHARE * fetch_s:
                break
        fetch = best[0].host.fetches.get(version)
        return best[0]._replace(seconds=fetch.remaining_s(now)) if fetch else best[0]

    def would_stay(self, host: MachineEntry, version: VersionState, gpus: int, now: float) -> bool:
        """It fits more tightly than it did, so only harm or a broken block of GPUs speaks against it."""
        harmless_s = NEGLIGIBLE_SHARE**2 * self._index.rates.fetch_s(version)
        return host.free_block >= gpus and self._values.stranded_s(host, version, gpus, now) <= harmless_s

    def _best_fits(
        self, version: VersionState, gpus: int, machines: Mask, dear: Mask
    ) -> Iterator[MachineEntry]:
        """A few machines, the tightest fit first, from the racks with the fewest starts of the version."""
        fleet, busy_links = self._fleet, without(self._index.fetching, version.incoming)
        machines = shun(machines, fleet.spares) if fleet.spares else machines
        aligned = fleet.with_free_block(gpus) if gpus > 1 else machines
        machines = prefer(without(machines, fleet.idle), aligned) | machines & fleet.idle
        for level in fleet.by_free_gpus[gpus:]:
            if level := shun(level & machines, busy_links):
                level = shun(level, dear) if dear else level
                yield from self._index.some_of(version.spread.emptiest(level) if version.spread else level)

    def _groups(
        self, version: VersionState, candidates: Mask, fetch_s: float, now: float
    ) -> Iterator[tuple[float, Mask, str]]:
        """Groups of machines, each with its seconds to ready. The first wins a tie."""
        index, fleet = self._index, self._fleet
        # Reading a copy never counts as worse than fetching another.
        read_s, holders = min(index.rates.read_s(version), fetch_s), candidates & version.holders
        verified = holders & version.verified if index.rates.reads_matter else holders
        if verified:
            yield 0.0, verified, "holds a verified copy" if index.rates.reads_matter else "holds a copy"
        if unread := without(holders, verified):
            yield read_s / 2, unread & version.loading, "holds a copy, which it is verifying"
            yield read_s, without(unread, index.pinning), "holds a copy"
            yield 2 * read_s, unread, "holds a copy, although its disk is busy"
        if arriving := without(candidates & version.incoming, version.slow | version.roomless):
            if (most := arriving.bit_count()) > _MANY_ARRIVING:
                index.effort -= most // 50
                most = most if index.effort > 0 else COMPARED_MACHINES
            fetches = [version.fetches[fleet.hosts[i]] for i in islice(members(arriving), most)]
            first = min(fetches, key=lambda fetch: fetch.remaining_s(now))
            yield min(first.remaining_s(now), fetch_s), first.host.bit, "is already fetching it"
        clear = without(candidates, fleet.awaited | fleet.slow | version.slow | holders | version.incoming)
        if fleet.refused and not version.holders:
            clear = shun(clear, fleet.refused)
        if version.whole:
            clear = shun(clear, without(version.of_other_ranks, version.at_hand))
        for base, delta_bytes in version.bases():
            seconds = max(index.rates.rebuild_s(version, delta_bytes), read_s)
            why = f"holds {base.name}, from which it rebuilds it"
            yield seconds, shun(clear & base.at_hand, fleet.unready(version)), why
        for other, shared in index.shared_files.relatives(version) if clear and not verified else ():
            share = shared / version.bytes
            seconds = fetch_s * (1 - share) + read_s * share
            yield seconds, clear & other.holders, f"holds {share:.0%} of it in {other.name}"
        if roomy := without(clear, fleet.unready(version)):
            yield fetch_s, roomy, "fits best; no machine with free GPUs has a copy ready"
        else:
            why = "fits best, although a last copy must be checked before it has all the room"
            yield 2 * fetch_s, shun(clear, fleet.unready(version, "shared")), why
        if not (clear or holders or arriving):
            yield 2 * fetch_s, shun(candidates, version.slow), "has room, although its link is busy or slow"
