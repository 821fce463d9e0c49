"""Begins and ends fetches that no start waits for."""

import math
from random import Random

from weightline.policy.planner.copy_index import CopyIndex
from weightline.policy.planner.entities import MachineEntry, Purpose, VersionState
from weightline.policy.planner.masks import Mask, any_member, prefer, shun, without
from weightline.policy.planner.reserve import Reserve
from weightline.policy.planner.value import Values
from weightline.records.starts import StartSpec

_TRIED_MACHINES = 4
_STALLED_FETCH_TIMES = 2.0
_LEAST_STALL_S = 10.0


class Warmer:
    def __init__(self, ledger: CopyIndex, values: Values, reserve: Reserve, rng: Random) -> None:
        self._ledger = ledger
        self._fleet = ledger.fleet
        self._values = values
        self._reserve = reserve
        self._rng = rng
        self.latest_spec: dict[str, StartSpec] = {}
        """By model: its next starts probably need the same labels and runtime."""
        self._stalled: dict[VersionState, Mask] = {}

    def suited(self, stock: VersionState) -> Mask:
        spec = self.latest_spec.get(stock.model)
        # The machines that suited it may have gone since.
        return (self._fleet.suited(spec) & self._fleet.alive if spec else 0) or self._fleet.registered

    def candidates(self, stock: VersionState, even_slow: bool = False) -> Mask:
        """Machines that lack it and whose link is idle."""
        taken = stock.holders | self._ledger.fetching | self._stalled.get(stock, 0)
        if even_slow:
            return shun(without(self._fleet.usable, taken), self._fleet.slow_disks)
        return without(self._fleet.usable, taken | self._fleet.slow | self._fleet.slow_disks)

    def yielding(self, stock: VersionState) -> Mask:
        """Machines that lack it and whose link is busy only with background warming."""
        ledger = self._ledger
        taken = (
            stock.holders
            | stock.incoming
            | self._fleet.awaited
            | self._fleet.slow
            | self._stalled.get(stock, 0)
        )
        return without(self._fleet.usable & ledger.background, taken | self._fleet.slow_disks)

    def begin(
        self, stock: VersionState, candidates: Mask, purpose: Purpose, worth: float, now: float
    ) -> MachineEntry | None:
        """On one of the candidates that has only to evict copies worth less than `worth`, if it finds one."""
        shared = 0
        for other, size in self._ledger.shared_files.relatives(stock):
            if size > shared and candidates & other.holders:
                candidates, shared = prefer(candidates, other.holders), size
        best: tuple[float, MachineEntry, list[VersionState]] | None = None
        for attempt in range(_TRIED_MACHINES):
            if not candidates:
                break
            if purpose is Purpose.STANDING and attempt < _TRIED_MACHINES // 2:
                # Placement comes to this machine last, so a copy there keeps its GPUs longest.
                host = self._fleet.hosts[self._reserve.richest(candidates).bit_length() - 1]
            else:
                host = self._fleet.hosts[any_member(candidates, self._rng)]
            candidates ^= host.bit
            victims = self._values.victims(
                host, self._values.eviction_order(host, now), stock.room_bytes - shared
            )
            if victims is None:
                continue
            loss = self._values.of_copy(victims[-1], now) if victims else 0.0
            if loss < worth and (best is None or loss < best[0]):
                best = loss, host, victims
                if loss < min(worth, 1.0) / 10:
                    break
        if best is None:
            return None
        _, host, victims = best
        self.make_way(host, now)
        self._ledger.begin_fetch(host, stock, purpose, worth, now)
        self._values.expect_to_lose(host, victims)
        return host

    def call_off_hopeless(self, stock: VersionState, now: float) -> None:
        """Ends fetches that no start waits for and that are slow, stuck or unwanted."""
        stall_s = max(_LEAST_STALL_S, _STALLED_FETCH_TIMES * self._ledger.fetch_s(stock))
        for fetch in [fetch for fetch in stock.fetches.values() if not fetch.waiting]:
            bit = fetch.host.bit
            if now - fetch.advanced_at > stall_s:
                self._stalled[stock] = self._stalled.get(stock, 0) | bit
                self._ledger.end_fetch(fetch, now)
            elif not stock.startable or (stock.slow & bit and fetch.serves_burst):
                self._ledger.end_fetch(fetch, now)

    def make_way(self, host: MachineEntry, now: float) -> None:
        """Gives the whole link to something more pressing."""
        for fetch in [f for f in host.fetches.values() if not f.waiting and f.purpose is not Purpose.ADOPTED]:
            self._ledger.stirred[fetch.stock] = None
            self._ledger.end_fetch(fetch, now)

    def forgive(self) -> None:
        """Lets machines on which a fetch stalled be tried again."""
        self._stalled.clear()

    def origin_has_room(self, stock: VersionState) -> bool:
        """Whether warming this version would leave the origin able to feed a cold start at full speed."""
        ledger = self._ledger
        if stock.holders & self._fleet.usable or stock.fetches:
            return True
        if stock.version is None or stock.version.origin_broken:
            # A machine that takes no starts still serves its peers.
            return bool(stock.holders & self._fleet.alive)
        reading = sum(not other.holders for other in ledger.in_flight)
        streams = ledger.rates.origin / ledger.rates.link
        return reading == 0 or (math.isfinite(streams) and reading + 2 <= streams)
