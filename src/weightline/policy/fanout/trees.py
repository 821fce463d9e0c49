"""Striped trees over one tier of receivers, rack by rack.

With k stripes, a link is k slots each way. Every receiver uses all its inbound slots, so there is none to
waste: nearly all outbound slots are needed too. A machine gives its slots to one stripe where it can, which
makes that tree k wide and so shallow. Racks are arranged in the same way, each with k slots to give, so one
copy enters a rack and at most one leaves it.
"""

import math
from collections import Counter, deque
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping, Sequence
from functools import partial
from itertools import chain, cycle, islice
from operator import itemgetter
from typing import TypeVar

from weightline.policy.fanout.members import Effort, Member

T = TypeVar("T", bound=Hashable)
Slot = Member | None
"""One stripe's worth of a machine's upload, or of the origin's."""
LEAF_SHARE = 4
"""One slot in so many of a relay is kept for a leaf, which yields when a subtree beside it falls behind."""


def build_trees(
    tier: Sequence[Member], free: Mapping[Member, int], stripes: int, uplink_slots: int
) -> Effort:
    """Gives each member a parent in each stripe, drawing on the `free` slots of machines that are ahead."""
    racks: dict[str, list[Member]] = {}
    for member in tier:
        racks.setdefault(member.peer.rack, []).append(member)
    supply = _by_rack(free)
    yield len(free)
    remote = [rack for rack in racks if len(supply.get(rack, ())) < stripes]
    for rack, members in racks.items():
        if rack not in remote:
            local = supply[rack]
            entries = _deal(
                [local.popleft() for _ in range(min(len(local), stripes * len(members)))], stripes
            )
            # Spare slots sit near the top of the trees, where other racks and later tiers lose least by them.
            keeps = not local and (bool(remote) or not has_ways_out(tier))
            spare = _build_rack(members, entries, [int(keeps)] * stripes, ())
            local.extend(slot for slots in spare for slot in slots if slot)
            yield len(members) * stripes // 2
    if remote:
        slots = _take_across(supply, stripes * len(remote), uplink_slots)
        entries = [dealt or [None] for dealt in _deal(slots, stripes)]
        yield from _build_racks({rack: racks[rack] for rack in remote}, entries)


def build_shallowest_trees(tier: Sequence[Member], free: Mapping[Member, int], stripes: int) -> None:
    """For members so far apart that each hop counts. They keep to their racks only where that adds none.

    The slots for the next tier are at the very top.
    """
    racks, supply = Counter(member.peer.rack for member in tier), _by_rack(free)
    local = [[*islice(supply.get(rack, ()), stripes * count)] for rack, count in racks.items()]
    taken = [slot for slots in local for slot in slots]
    wanted = sum(max(stripes - len(slots), 0) for slots in local)
    taken += _take_across(_by_rack(Counter(free) - Counter(taken)), wanted, math.inf)
    entries = [dealt or [None] for dealt in _deal(taken, stripes)]
    needs = [len(tier) - len(slots) + 1 for slots in entries]
    shares = _share_out([*tier], needs, lambda m, stripe: (m.lacking[stripe], [*racks].index(m.peer.rack)))
    for stripe, share in enumerate(shares):
        slots, seen = [(0, slot) for slot in entries[stripe]], Counter[str]()
        # The racks take turns, so that each has a relay near the top.
        turns = {member: seen.update([member.peer.rack]) or seen[member.peer.rack] for member in share}
        for number, member in enumerate(sorted(share, key=lambda each: (-share[each], turns[each]))):
            costs = [(share[member] and d, not s or s.peer.rack != member.peer.rack, d) for d, s in slots]
            depth, slot = slots.pop(costs.index(min(costs)))
            member.attach(stripe, slot)
            slots += [(depth + 1, member)] * (share[member] - (not number and share[member] > 1))


def has_ways_out(members: Iterable[Member]) -> bool:
    """Whether only some are gateways. The slots that are left over must then be theirs."""
    return len({member.is_way_out for member in members}) > 1


def _by_rack(free: Mapping[Member, int]) -> dict[str, deque[Member]]:
    """The free slots by rack, those of the idlest machines first.

    Each machine gives one slot before any gives a second, so that no one source matters much.
    """
    slots = sorted(
        ((count - taken, member) for member, count in free.items() for taken in range(count)),
        key=lambda slot: (not slot[1].holder, -slot[0], sum(slot[1].lacking)),
    )
    supply: dict[str, deque[Member]] = {}
    for _, member in slots:
        supply.setdefault(member.peer.rack, deque()).append(member)
    return supply


def _take_across(supply: Mapping[str, deque[Member]], wanted: int, uplink_slots: float) -> list[Member]:
    """Slots for other racks, from the uplinks that carry least."""
    exports = Counter[str]()
    for rack, slots in supply.items():
        exports[rack] = sum(child.peer.rack != rack for each in set(slots) for child, _ in each.children)
    taken: list[Member] = []
    while len(taken) < wanted and (racks := [rack for rack, slots in supply.items() if slots]):
        rack = min(racks, key=exports.__getitem__)
        if exports[rack] >= uplink_slots and len(taken) >= len(supply[rack][0].parents):
            break
        exports[rack] += 1
        taken.append(supply[rack].popleft())
    return taken


def _deal(slots: Sequence[Member], stripes: int) -> list[list[Slot]]:
    """Deals slots out to the stripes in turn.

    Each takes the slot whose owner forwards it or is furthest ahead in it.
    """
    left = dict(enumerate(slots))

    def rank(index: int, stripe: int) -> tuple[bool, float]:
        return not (left[index].holder or left[index].feeds_in(stripe)), left[index].lacking[stripe]

    choices = [iter(sorted(left, key=partial(rank, stripe=stripe))) for stripe in range(stripes)]
    dealt: list[list[Slot]] = [[] for _ in range(stripes)]
    for stripe in islice(cycle(range(stripes)), len(slots)):
        dealt[stripe].append(left.pop(next(index for index in choices[stripe] if index in left)))
    return dealt


def _build_racks(racks: Mapping[str, list[Member]], entries: list[list[Slot]]) -> Effort:
    stripes = len(entries)
    lacking = {
        rack: [min(member.lacking[stripe] for member in members) for stripe in range(stripes)]
        for rack, members in racks.items()
    }
    # The origin sends plain bytes, so its readers finish after the others if chunks travel packed. That is
    # best left to spare machines.
    urgent = [member.urgent for members in racks.values() for member in members]
    spared = [s for s, slots in enumerate(entries) if slots == [None] and 2 * sum(urgent) > len(urgent)]
    no_spare = {rack: all(member.urgent for member in members) for rack, members in racks.items()}
    # One slot of each stripe is kept for the next tier, in a rack just below the top.
    keeps = not has_ways_out(chain(*racks.values()))
    needs = [max(len(racks) - len(slots) + keeps, 0) for slots in entries]
    way_out = {rack: any(member.is_way_out for member in members) for rack, members in racks.items()}
    shares = _share_out(
        list(racks), needs, lambda rack, s: (way_out[rack], lacking[rack][s], s in spared and no_spare[rack])
    )
    tops = [next(iter(share)) for share in shares]
    # A rack's entries are only known once the racks above it are built, so they are filled in afterwards.
    exports = {}
    for rack, members in racks.items():
        given, on_top = [share[rack] for share in shares], [s for s in spared if tops[s] == rack]
        exports[rack] = _build_rack(members, [[None]] * stripes, given, on_top)
        yield len(members) * stripes // 2
    for stripe, share in enumerate(shares):
        slots, kept = [(0, slot) for slot in entries[stripe]], None
        for number, rack in enumerate(share):
            head = next(member for member in racks[rack] if member.parents[stripe] is None)
            depth, slot = slots.pop(0)
            below = [(depth + 1 + each.depth(stripe), each) for each in exports[rack][stripe] if each]
            head.attach(stripe, slot)
            slots = sorted(slots + below, key=itemgetter(0))  # Racks that feed others take the shallowest.
            if keeps and kept is None and number >= 2 and share[rack] and len(slots) > 1:
                kept = slots.pop()
        yield len(racks)


def _build_rack(
    members: list[Member], entries: list[list[Slot]], exports: list[int], spared: Collection[int]
) -> list[list[Slot]]:
    """Builds one rack's trees, and returns the slots that it kept for other racks, by stripe.

    In the stripes listed in `spared`, the burst's spare machines go at the top.
    """
    needs = [len(members) - len(slots) + extra for slots, extra in zip(entries, exports, strict=True)]
    shares = _share_out(members, needs, lambda m, s: (m.is_way_out, m.lacking[s], m.urgent == (s in spared)))
    branches = len(entries) - len(entries) // LEAF_SHARE
    kept: list[list[Slot]] = []
    for stripe, share in enumerate(shares):
        slots, for_leaves = deque(entries[stripe]), deque[Slot]()
        kept.append([])
        for member, count in sorted(share.items(), key=lambda each: (-each[1], not each[0].is_way_out)):
            member.attach(stripe, (slots if slots and (count or not for_leaves) else for_leaves).popleft())
            slots += [member] * min(count, branches)
            for_leaves += [member] * (count - branches)
            while count and len(kept[stripe]) < exports[stripe] and len(slots) > 1:
                kept[stripe].append(slots.popleft())
        kept[stripe] += slots + for_leaves
    return kept


def _share_out(
    owners: list[T], needs: list[int], rank: Callable[[T, int], tuple[float, ...]]
) -> list[dict[T, int]]:
    """For each stripe, the slots that each owner gives it, in order from the top of the tree."""
    stripes = range(len(needs))
    left, needs = dict.fromkeys(owners, len(needs)), list(needs)
    shares = [dict.fromkeys(sorted(owners, key=lambda owner: rank(owner, stripe)), 0) for stripe in stripes]
    # The stripes take turns, so that each gets the owners that are furthest ahead in it.
    candidates = [(owner for owner in share if left[owner]) for share in shares]
    while any(need > 0 for need in needs):
        for stripe in (stripe for stripe in stripes if needs[stripe] > 0):
            owner = next(candidates[stripe])
            shares[stripe][owner] = count = min(left[owner], needs[stripe])
            left[owner] -= count
            needs[stripe] -= count
    return [dict(sorted(share.items(), key=lambda item: -item[1])) for share in shares]
