"""Finds a machine for a new start, and a better one for a start that waits."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping

from msgspec.structs import replace

from weightline.policy.planner.index.copies import CopyIndex
from weightline.policy.planner.index.entities import Fetch, MachineEntry, VersionState
from weightline.policy.planner.index.fleet import RoomKind
from weightline.policy.planner.index.gpus import free_gpus, largest_free_block, mask_of, pick
from weightline.policy.planner.index.masks import Mask, prefer, shun, without
from weightline.policy.planner.index.rates import NEGLIGIBLE_SHARE
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.searches import Searches
from weightline.policy.planner.placement.soonest import Choice, Chooser
from weightline.policy.planner.placement.spreading import Spreading
from weightline.policy.planner.placement.yielding import Yielding
from weightline.records.base import Data
from weightline.records.names import model_of
from weightline.records.reasons import Code, Reason
from weightline.records.starts import Start, State

_COMPILE_S = 60.0
"""What a server is taken to lose by starting with an empty `{cache_dir}`."""
_SHUN_ROOMLESS_S = 10.0
"""A machine that a start has left for want of room draws none back for so long, whatever room it reports."""


class Assignment(Data):
    machine: str
    gpus: tuple[int, ...]
    fetch: bool
    why: str
    preempts: bool = False
    """Preemptible starts have yet to leave some of `gpus`."""
    is_ideal: bool = False
    """Nothing would be ready sooner, and no preference but the fit had a say."""


Moves = Iterator[tuple[Start, Assignment]]


class Placer:
    """Applies the rules, then the preferences that spread starts, and lets the chooser pick from the rest."""

    def __init__(self, index: CopyIndex, chooser: Chooser, yielding: Yielding) -> None:
        self._index = index
        self._fleet = index.fleet
        self._chooser = chooser
        self._yielding = yielding
        self.spreading = Spreading(index.fleet)
        self.prestart_s: dict[str | None, float] = {}
        """By runtime, how long a prestarted process takes to come up. A copy need not be there any sooner."""
        self._left_at: dict[tuple[VersionState, MachineEntry], float] = {}

    def choose(self, need: Need, within: Mask, now: float) -> Choice | None:
        """The best of the machines that the start prefers and that are `within`."""
        fleet = self._fleet
        while candidates := filters.passing(fleet, need):
            candidates = self.preferred(need, candidates) & within
            if not candidates:
                break
            if need.gains and not candidates & fleet.with_free_gpus(need.gpus):
                choice = self._soonest(need._replace(gpus=0), self._yielding.cheapest(need, candidates), now)
            else:
                free = candidates & fleet.with_free_gpus(need.gpus) if need.gains else candidates
                choice = self._soonest(need, free, now)
            if fleet.has_room(choice.host, need.versions):
                return choice
            fleet.rule_out_cramped(need.versions, candidates)
        return None

    def preferred(self, need: Need, candidates: Mask) -> Mask:
        """Some of the candidates, and at least one. These preferences outrank a copy."""
        if need.gains:
            candidates = prefer(candidates, self._fleet.with_free_gpus(need.gpus))
            candidates = prefer(candidates, self._yielding.machines_of(need.doomed))
        candidates = shun(shun(candidates, need.reserved.on_loan), self._fleet.slow_disks)
        return shun(self.spreading.preferred(need, prefer(candidates, need.near)), need.last)

    def assignment(self, need: Need, choice: Choice) -> Assignment:
        host, seconds = choice.host, choice.seconds
        why = f"{host.name} {choice.why}" + (f" (about {seconds:.1f} s)" if seconds >= 0.05 else "")
        fetch = any(v not in host.held and v.whole not in host.held for v in need.versions)
        if need.gains and (free := max(0, (host.level or 0) - need.reserved.on(host.bit))) < need.gpus:
            gpus = self._yielding.gpus_to_take(host, need, free)
            return Assignment(host.name, gpus, fetch, why, True)
        is_ideal = not (seconds or fetch or need.deployment or need.reserved.by_gpus or need.gains)
        return Assignment(
            host.name, _gpus_on(host, need.gpus), fetch, why, is_ideal=is_ideal and need.gpus > 0
        )

    def losers_at(self, spot: Assignment) -> set[str]:
        """The replicas that would give way to a start there."""
        return self._yielding.replicas_on(spot.machine, spot.gpus) if spot.preempts else set()

    def alike(self, need: Need, last: Assignment, now: float) -> Assignment | None:
        host = self._fleet.by_name[last.machine]
        is_crowded = filters.crowded_for(self._fleet, need) & host.bit
        if is_crowded or host.standbys or not self._chooser.would_stay(host, need.version, need.gpus, now):
            return None
        return replace(last, gpus=_gpus_on(host, need.gpus))

    def _soonest(self, need: Need, candidates: Mask, now: float) -> Choice:
        """Chooses the machine that would be ready soonest.

        Each further version that a machine lacks adds to the wait, and so does an empty `{cache_dir}`.
        A prestart runs beside the copies' arrival, and begins again if the start moves.
        """
        index, spec = self._index, need.spec
        extras = [(version.holders, index.rates.fetch_s(version)) for version in need.versions[1:]]
        cached = 0
        if index.caches and "cache" not in spec.with_versions:
            own, heritable = (spec.runtime, spec.version), (spec.runtime, model_of(spec.version))
            if cached := index.caches.get(own, 0) | index.caches.get(heritable, 0):
                extras.append((cached, 0.0))
        prestart_s = self.prestart_s.get(spec.runtime, 0.0)
        if not (extras or prestart_s):
            return self._chooser.choose(need.version, need.gpus, candidates, now)
        groups = [(0.0, candidates)]
        for having, lack_s in extras:
            split = [(s, mask & having) for s, mask in groups] + [
                (s + lack_s, without(mask, having)) for s, mask in groups
            ]
            groups = [group for group in split if group[1]]
        choices = []
        for extra_s, mask in groups:
            choice = self._chooser.choose(need.version, need.gpus, mask, now)
            copies_s, compile_s = choice.seconds + extra_s, _COMPILE_S * bool(cached and not mask & cached)
            choices.append((choice._replace(seconds=max(copies_s, prestart_s) + compile_s), copies_s))
        return min(choices, key=lambda each: (each[0].seconds, each[1]))[0]

    def moves(self, version: VersionState, need_of: Callable[[Start], Need | Reason], now: float) -> Moves:
        """Starts that wait for the version and would be ready sooner elsewhere, the latest first."""
        index, fleet = self._index, self._fleet
        margin_s, slow_ones = NEGLIGIBLE_SHARE * index.rates.fetch_s(version), version.slow | fleet.slow_disks
        awaited = [f for f in version.fetches.values() if not all(s.spec.machine for s in f.waiting.values())]
        awaited.sort(key=lambda fetch: (not slow_ones & fetch.host.bit, -fetch.remaining_s(now)))
        for_slow, for_others, for_room = Searches(), Searches(), defaultdict[RoomKind, Searches](Searches)
        unready = without(fleet.unready(version) & version.incoming, _begun(version))
        lacking_room = unready | self._roomless(version, now)
        # The origin may be away for them too.
        untried = sum([f.host.bit for f in version.fetches.values() if f.is_untried_relief])
        for fetch in awaited:
            if fetch.roomless:
                yield from self._to_ready_room(fetch, need_of, for_room, now)
                continue
            remaining_s, slow = fetch.remaining_s(now), slow_ones & fetch.host.bit
            # Only a start on a slow machine begins again from nothing.
            worse = slow_ones | lacking_room | untried | fetch.host.bit
            within = without(fleet.usable if slow else version.holders | version.incoming, worse)
            searches = for_slow if slow else for_others
            for start in list(fetch.waiting.values()):
                if not searches.allow(start) or start.name not in fetch.waiting:
                    continue
                if not isinstance(need := need_of(start), Need):
                    continue
                self.spreading.count(start, -1)
                choice = self.choose(need, within, now)
                self.spreading.count(start, 1)
                # Both estimates are noisy, so one must be far ahead of the other.
                if choice and choice.seconds * (1 if slow else 2) + margin_s < remaining_s:
                    why = f"{choice.why}, so it should be ready before {fetch.host.name}"
                    yield start, self.assignment(need, choice._replace(why=why))
                else:
                    searches.failed(start, is_typical=not (need.avoided or slow))

    def _roomless(self, version: VersionState, now: float) -> Mask:
        self._left_at = {key: at for key, at in self._left_at.items() if at <= now < at + _SHUN_ROOMLESS_S}
        left = sum([host.bit for other, host in self._left_at if other is version])
        return version.roomless | without(left, version.holders | _begun(version))

    def _to_ready_room(
        self,
        fetch: Fetch,
        need_of: Callable[[Start], Need | Reason],
        searches: Mapping[RoomKind, Searches],
        now: float,
    ) -> Moves:
        """Moves the starts of a machine that cannot make room to any that is better off."""
        version, fleet = fetch.version, self._fleet
        kinds: tuple[RoomKind, ...] = ("ready",)
        if fetch.roomless is Code.ORIGIN_UNAVAILABLE:
            kinds = "shared", "ready"
        for kind in kinds:
            lacking = None
            for start in list(fetch.waiting.values()):
                if (
                    start.claimed
                    or not searches[kind].allow(start)
                    or not isinstance(need := need_of(start), Need)
                ):
                    continue
                if lacking is None:
                    lacking = without(fleet.unready(version, kind), _begun(version))
                    lacking |= self._roomless(version, now) | version.slow | fleet.slow_disks
                self.spreading.count(start, -1)
                choice = self.choose(need._replace(avoided=need.avoided | lacking), fleet.usable, now)
                self.spreading.count(start, 1)
                if choice:
                    why = f"{choice.why} (moved because {fetch.host.name} cannot make room yet)"
                    self._left_at[version, fetch.host] = now
                    yield start, self.assignment(need, choice._replace(why=why))
                else:
                    searches[kind].failed(start, is_typical=False)


def _gpus_on(host: MachineEntry, count: int) -> tuple[int, ...]:
    """Spares the standbys that it can without breaking up a block of GPUs."""
    closed = host.busy_gpus
    for standby in sorted(host.standbys, key=_dearest_first) if host.standbys else ():
        left = free_gpus(host, closed | mask_of([standby]))
        if len(left) >= count and largest_free_block(left) >= min(count, host.free_block):
            closed |= mask_of([standby])
    return pick(free_gpus(host, closed), count)


def _dearest_first(standby: Start) -> tuple[bool, int, str]:
    return standby.state is State.STOPPING, -standby.spec.replica_gpus, standby.name


def _begun(version: VersionState) -> Mask:
    return sum([each.host.bit for each in version.fetches.values() if each.has_room])
