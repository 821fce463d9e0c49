"""Moving the single feeds that cannot keep their sites' pace.

Trees are built and repaired by slots, which suits sites of one speed. A fast site that comes late would be
left under slow ones, or under one that has more children than its link can carry.
"""

from collections import Counter
from collections.abc import Sequence
from functools import cache

from weightline.policy.fanout.members import Member
from weightline.policy.sites.paces import Paces

LEAD_S = 4.0
"""A slower feeder will do while its lead lasts this long."""
ENOUGH, BETTER = 0.85, 1.2
"""A feed below the first share of its site's pace moves, if that makes it faster by the second."""
MOST_MOVES = 16


def relieve(members: Sequence[Member], paces: Paces, slack_bytes: float, origin_has_room: bool) -> None:
    """A feeder that is up to `slack_bytes` behind counts as level, since reports differ in age."""
    stripes, loads = len(members[0].parents), Counter[Member]()
    wanted = {m: paces.intake(m.peer.name) / stripes for m in members if not m.holder}
    for member in members:
        loads[member] = round(sum(wanted[child] for child, s in member.children if child.lacking[s]))

    def rate_under(parent: Member | None, child: Member, stripe: int) -> float:
        if parent is None:
            return wanted[child]
        load = loads[parent] + wanted[child] * (child.parents[stripe] is not parent)
        rate = wanted[child] * min(paces.output(parent.peer.name) / max(load, 1), 1)
        if not parent.lacking[stripe]:
            return rate
        lead = child.lacking[stripe] - parent.lacking[stripe]
        return min(
            rate, rate_of(parent, stripe) + (lead if lead > 0 else min(lead + slack_bytes, 0)) / LEAD_S
        )

    @cache
    def rate_of(member: Member, stripe: int) -> float:
        return max(rate_under(member.parents[stripe], member, stripe), 0)

    edges = [(m, s) for m in wanted for s in range(stripes) if m.lacking[s] > LEAD_S * wanted[m]]
    short = [(m, s) for m, s in edges if rate_of(m, s) < ENOUGH * wanted[m]]
    for child, stripe in sorted(short, key=lambda edge: edge[0].depth(edge[1]))[:MOST_MOVES]:
        if (old := child.parents[stripe]) is None or rate_of(child, stripe) >= ENOUGH * wanted[child]:
            continue
        free = (m for m in members if len(m.children) < stripes and child not in (m, *m.ancestors(stripe)))
        rates: dict[Member | None, float] = {m: rate_under(m, child, stripe) for m in free}
        if origin_has_room and paces.is_stated(child.peer.name):
            rates[None] = ENOUGH * wanted[child]
        if rates and rates[best := max(rates, key=rates.__getitem__)] > BETTER * rate_of(child, stripe):
            child.attach(stripe, best)
            loads.update({old: -round(wanted[child])} | ({best: round(wanted[child])} if best else {}))
            rate_of.cache_clear()
