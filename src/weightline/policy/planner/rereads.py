"""Has copies re-read ahead of their starts, so that they are verified and in memory when the starts come."""

from random import Random

from weightline.policy.planner.copy_index import CopyIndex
from weightline.policy.planner.entities import VersionState
from weightline.policy.planner.masks import Mask, any_member, members, prefer, without
from weightline.policy.planner.reserve import Reserve

_MOST_ON_ONE_MACHINE = 2
"""More would crowd each other out of the page cache, and hold up the reads that starts wait for."""


def keep_fresh(
    ledger: CopyIndex, reserve: Reserve, stock: VersionState, slots: int, suited: Mask, rng: Random
) -> None:
    """Keeps between this many and twice this many of the version's free slots freshly verified."""
    fleet = ledger.fleet
    open_copies = stock.holders & suited & fleet.with_free_gpus(stock.gpus) if slots else 0
    for index in members(without(stock.rereading, open_copies)):
        ledger.set_reread(fleet.hosts[index], stock, False)
    supply = fleet.slots(stock.rereading, stock.gpus)
    for index in members(stock.rereading if supply > 2 * slots else 0):
        host = fleet.hosts[index]
        if supply - host.slots(stock) >= 2 * slots:
            supply -= host.slots(stock)
            ledger.set_reread(host, stock, False)
    candidates = without(open_copies, stock.rereading | ledger.reading)
    while supply < slots and candidates:
        tightest = fleet.tightest(reserve.least_missed(prefer(candidates, stock.fresh), stock), stock.gpus)
        host = fleet.hosts[any_member(tightest, rng)]
        candidates ^= host.bit
        if len(host.rereads) < _MOST_ON_ONE_MACHINE:
            supply += host.slots(stock)
            ledger.set_reread(host, stock, True)
