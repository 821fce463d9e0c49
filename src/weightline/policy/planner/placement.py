"""Chooses the machine for a start: soonest ready, out of the reserve's way, best fit, the emptiest rack."""

from collections.abc import Callable, Iterator
from itertools import islice
from random import Random
from typing import NamedTuple, Protocol

from weightline.policy.planner.copy_index import CopyIndex
from weightline.policy.planner.entities import MachineEntry, VersionState
from weightline.policy.planner.masks import Mask, any_member, lowest, members, prefer, shun, without
from weightline.policy.planner.reserve import Reserve
from weightline.records.base import Data

NEGLIGIBLE_SHARE = 0.05
"""Times that differ by less than this share of a fetch are equal, and packing decides."""
_SAMPLED_DISKS = 3
_SAMPLED_BUSY_DISKS = 8


class Assignment(Data):
    machine: str
    gpus: tuple[int, ...]
    fetch: bool
    why: str


class Choice(NamedTuple):
    host: MachineEntry
    seconds: float
    why: str


class Chooser(Protocol):
    """Picks one of the machines that pass every rule."""

    def choose(self, stock: VersionState, gpus: int, candidates: Mask, now: float) -> Choice: ...


ChooserFactory = Callable[[CopyIndex, Reserve, Random], Chooser]


class SoonestReady:
    """Chooses the machine on which the start is estimated to be ready first."""

    def __init__(self, ledger: CopyIndex, reserve: Reserve, rng: Random) -> None:
        self._ledger = ledger
        self._fleet = ledger.fleet
        self._reserve = reserve
        self._rng = rng

    def choose(self, stock: VersionState, gpus: int, candidates: Mask, now: float) -> Choice:
        """Every candidate has enough free GPUs, and there is at least one."""
        ledger = self._ledger
        seconds, machines, why = min(self._options(stock, candidates, now), key=lambda option: option[0])
        machines = self._reserve.least_missed(machines, stock)
        if gpus > 1:
            machines = prefer(machines, self._fleet.with_free_block(gpus))
        machines = self._fleet.tightest(machines, gpus)
        machines = shun(machines, without(ledger.fetching, stock.incoming))
        if stock.spread:
            machines = stock.spread.emptiest(machines)
        # Always from the same end, so that the other end of each tier stays idle and its warm copies usable.
        host = self._fleet.hosts[lowest(prefer(machines, stock.fresh))]
        if not (stock.holders | stock.incoming) & host.bit and host.free_bytes() < stock.room_bytes:
            others = [self._fleet.hosts[any_member(machines, self._rng)] for _ in range(_SAMPLED_DISKS - 1)]
            host = next((other for other in others if other.free_bytes() >= stock.room_bytes), host)
        if fetch := host.fetches.get(stock):
            seconds = fetch.remaining_s(now)
        return Choice(host, seconds, why)

    def _options(
        self, stock: VersionState, candidates: Mask, now: float
    ) -> Iterator[tuple[float, Mask, str]]:
        """Groups of machines, each with its seconds to ready. The first wins a tie."""
        ledger = self._ledger
        fetch_s, reread_s = ledger.fetch_s(stock), ledger.reread_s(stock)
        negligible_s = NEGLIGIBLE_SHARE * fetch_s
        warm = shun(candidates & stock.holders, stock.leaving)
        if warm and reread_s <= negligible_s:
            yield reread_s, warm, "holds a copy"
            return
        if fresh := warm & stock.fresh:
            yield 0.0, fresh, "holds a freshly verified copy"
            return
        # Using a copy never counts as worse than fetching another: that would cost bytes and evict something.
        reread_s = min(reread_s, fetch_s - 2 * negligible_s)
        calm = without(warm, without(ledger.reading, stock.verifying))
        if rereading := calm & (stock.rereading | stock.verifying):
            yield reread_s / 2, rereading, "holds a copy, which it is verifying"
        elif calm:
            yield reread_s, calm, "holds a copy"
        elif warm:
            busy = (self._fleet.hosts[index] for index in islice(members(warm), _SAMPLED_BUSY_DISKS))
            host = min(busy, key=ledger.reading_s)
            yield ledger.reading_s(host) + reread_s, host.bit, "holds a copy, although its disk is busy"
        if arriving := without(candidates & stock.incoming, stock.slow):
            for ready_at, cohort in stock.cohorts:
                if found := cohort & arriving:
                    yield (
                        min(max(0.0, ready_at - now), fetch_s - negligible_s),
                        found,
                        "is already fetching it",
                    )
                    break
        if calm:
            return
        hindered = self._fleet.awaited | self._fleet.slow | stock.slow
        clear = without(candidates, hindered | warm)
        for other, shared in ledger.shared_files.relatives(stock):
            if found := clear & other.holders:
                share = shared / stock.bytes
                yield (
                    fetch_s * (1 - share) + reread_s * share,
                    found,
                    f"holds {share:.0%} of it in {other.name}",
                )
        if clear:
            yield fetch_s, clear, "fits best; no machine with free GPUs holds a copy"
        else:
            yield 2 * fetch_s, shun(candidates, stock.slow), "has room, although its link is busy or slow"
