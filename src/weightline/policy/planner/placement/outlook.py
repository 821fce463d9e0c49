"""How many replicas of a spec could be placed now, and how soon each would have its copies."""

from collections import Counter
from collections.abc import Iterator, Sequence
from operator import itemgetter

from weightline.policy.planner.index.copies import CopyIndex
from weightline.policy.planner.index.entities import VersionState
from weightline.policy.planner.index.masks import Mask, members, without
from weightline.policy.planner.placement import filters
from weightline.policy.planner.placement.filters import Need
from weightline.policy.planner.placement.soonest import FETCH_TOLL, Choice
from weightline.records.anywhere import Tier
from weightline.records.limits import MAX_REPLICAS
from weightline.records.starts import CopySource

_NEAREST_FIRST = list(CopySource)
_FETCHED = (CopySource.PEER, CopySource.ORIGIN)
_Group = tuple[float, CopySource, Mask]
_Replicas = tuple[float, CopySource, int]


def outlook(index: CopyIndex, needs: Sequence[Need], first: Choice | None, now: float) -> list[Tier]:
    """Takes each rank's need, and where the first start would go.

    Tiers come in the order in which they would be used, and never get sooner.
    """
    tiers, latest_s = Counter[tuple[float, CopySource]](), 0.0
    found = _of_groups(index, needs, now) if needs[1:] else _of_starts(index, needs[0], first, now)
    for seconds, source, replicas in found:
        if replicas > 0:
            latest_s = max(latest_s, float(f"{seconds:.3g}"))
            tiers[latest_s, source] += replicas
    harm_s = first.harm_s if first else 0.0
    return [
        Tier(replicas, source, seconds, harm_s + FETCH_TOLL * seconds * (source in _FETCHED))
        for (seconds, source), replicas in tiers.items()
    ]


def _of_starts(index: CopyIndex, need: Need, first: Choice | None, now: float) -> Iterator[_Replicas]:
    """Free GPUs are used before any is taken from a preemptible start."""
    fleet, groups = index.fleet, _soonest_first(index, need, now)
    groups.sort(key=lambda group: not (first and first.host.bit & group[2]))
    for seconds, source, machines in groups:
        yield seconds, source, fleet.slots(machines, need.gpus) if need.gpus else MAX_REPLICAS
    for seconds, source, machines in groups:
        hosts = [fleet.hosts[position] for position in members(machines & sum(need.gains.values()))]
        yield seconds, source, sum(need.room_on(h) // need.gpus - (h.level or 0) // need.gpus for h in hosts)


def _of_groups(index: CopyIndex, needs: Sequence[Need], now: float) -> Iterator[_Replicas]:
    """Each rank takes its soonest machine, and a replica is ready when its last member is."""
    fleet, used = index.fleet, Counter[int]()
    by_rank = [_soonest_first(index, need, now) for need in needs]
    found: list[_Replicas] = []
    for left in fleet.racks(fleet.usable) if needs[0].spec.same else [fleet.usable]:
        while len(found) < MAX_REPLICAS:
            chosen, free = [], left
            for groups in by_rank:
                if best := next((group for group in groups if group[2] & free), None):
                    machines = best[2] & free
                    chosen.append((best[0], best[1], machines.bit_length() - 1))
                    free ^= 1 << chosen[-1][2]
            if len(chosen) < len(needs):
                break
            for _, _, position in chosen:
                used[position] += needs[0].gpus
                if used[position] + needs[0].gpus > needs[0].room_on(fleet.hosts[position]):
                    left ^= 1 << position
            found.append((*max(chosen)[:2], 1))
    yield from sorted(found)


def _soonest_first(index: CopyIndex, need: Need, now: float) -> list[_Group]:
    fleet = index.fleet
    fleet.rule_out_cramped(need.versions, without(filters.passing(fleet, need), need.version.holders))
    groups: list[_Group] = [(0.0, CopySource.MEMORY, filters.passing(fleet, need))]
    for version in need.versions:
        groups = [
            (seconds + more_s, max(source, farther, key=_NEAREST_FIRST.index), machines)
            for seconds, source, among in groups
            for more_s, farther, machines in _groups(index, version, among, now)
            if machines
        ]
    return sorted(groups, key=itemgetter(0))


def _groups(index: CopyIndex, version: VersionState, among: Mask, now: float) -> Iterator[_Group]:
    fleet, read_s = index.fleet, index.rates.read_s(version)
    yield 0.0, CopySource.MEMORY, among & version.holders & version.verified
    unread = without(among & version.holders, version.verified)
    yield read_s / 2, CopySource.DISK, unread & version.loading
    unread = without(unread, version.loading)
    yield read_s, CopySource.DISK, without(unread, index.pinning)
    yield 1.5 * read_s, CopySource.DISK, unread & index.pinning
    source = CopySource.PEER if version.at_hand else CopySource.ORIGIN
    # A copy that is too large for memory is read again after its fetch.
    memory = index.memory_bytes(fleet.hosts[among.bit_length() - 1]) if among else 0
    reread_s = read_s * (0 < memory < version.bytes)
    for position in members(without(among & version.incoming, version.holders)):
        yield version.fetches[fleet.hosts[position]].remaining_s(now) + reread_s, source, 1 << position
    lacking = without(among, version.holders | version.incoming)
    for base, delta_bytes in version.bases():
        rebuild_s, near = index.rates.rebuild_s(version, delta_bytes), lacking & base.at_hand
        yield rebuild_s + reread_s, source, near & base.verified
        yield max(rebuild_s, read_s) + reread_s, source, without(near, base.verified)
        lacking ^= near
    if lacking:
        fetch_s = index.rates.fetch_s(version) if version.at_hand else _entering_s(index, version)
        hindered = fleet.awaited | fleet.slow | fleet.slow_disks | fleet.unready(version)
        yield fetch_s + reread_s, source, without(lacking, hindered)
        yield max(fetch_s, 1.5 * version.bytes / index.rates.link) + reread_s, source, lacking & hindered


def _entering_s(index: CopyIndex, version: VersionState) -> float:
    """For a version that no machine has. It shares the way in with each other one, until that has arrived."""
    rates, size = index.rates, version.bytes
    for _, delta_bytes in version.bases():
        return max(rates.rebuild_s(version, delta_bytes), (size + delta_bytes) / rates.link)
    left = (
        other.bytes - max(fetch.done_bytes for fetch in other.fetches.values())
        for other in index.in_flight
        if other is not version and not other.at_hand
    )
    return max(rates.fetch_s(version), (size + sum(min(size, each) for each in left)) / rates.origin)
