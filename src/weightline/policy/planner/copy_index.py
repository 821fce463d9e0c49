"""What is where: copies, fetches and live starts, kept in step with the catalog and with reports."""

import math
from bisect import insort

from weightline.policy.planner.budget import Budget
from weightline.policy.planner.entities import Fetch, MachineEntry, Purpose, Spread, VersionState
from weightline.policy.planner.fleet import Fleet
from weightline.policy.planner.masks import Mask, without
from weightline.policy.planner.rates import Rates
from weightline.policy.planner.shared_files import SharedFiles
from weightline.policy.planner.work_budget import FETCH, WorkBudget
from weightline.policy.state import CatalogState
from weightline.records.reports import CopyWork, Phase, Report
from weightline.records.starts import Start, State
from weightline.records.versions import Version

LEAST_FETCH_S = 0.05
"""Even an empty file takes a few messages."""
_ASKED_FOR = (Purpose.OPERATOR, Purpose.ROLL)
"""These are outside the budget."""
_COHORT_SHARE = 0.03
_PRIOR_SHARE = 0.15
"""A fetch's rate is estimated as if it had first run at full speed for this share of a fetch time."""


class CopyIndex:
    """The state that all parts of the planner share, and the only place that changes it."""

    def __init__(self, state: CatalogState, fleet: Fleet, rates: Rates, budget: Budget) -> None:
        self._state = state
        self.rates = rates
        self.fleet = fleet
        self._budget = budget
        self.shared_files = SharedFiles()
        self.effort = WorkBudget()
        self.stocks: dict[str, VersionState] = {}
        self.leading = False
        self.fetching: Mask = 0
        self.background: Mask = 0
        """Machines whose only fetches are standing ones."""
        self.reading: Mask = 0
        self.in_flight: dict[VersionState, None] = {}
        self.redirected: dict[MachineEntry, None] = {}
        """Machines that must be told of a change now."""
        self.outdated: dict[MachineEntry, None] = {}
        """Machines whose eviction order can be renewed at leisure."""
        self.stirred: dict[VersionState, None] = {}
        """Versions whose supply should be looked at again."""

    def stock(self, name: str) -> VersionState:
        stock = self.stocks.get(name)
        if stock is None:
            stock = self.stocks[name] = VersionState(name, name.rpartition(":")[0])
        return stock

    def fetch_s(self, stock: VersionState) -> float:
        rate = self.rates.link if stock.holders else min(self.rates.link, self.rates.origin)
        return max(LEAST_FETCH_S, stock.bytes / rate)

    def reread_s(self, stock: VersionState) -> float:
        return stock.bytes / self.rates.read

    def reading_s(self, host: MachineEntry) -> float:
        """The longest that the re-reads under way on it can take yet."""
        return sum([self.reread_s(self.stock(name)) for name in host.verifying])

    def set_version(self, stock: VersionState, version: Version | None) -> None:
        first = stock.version is None
        stock.version = version
        stock.value_until, stock.footprint = 0.0, None
        if version and first:
            stock.bytes = sum(stock.files().values())
            stock.gpus = max(1, version.gpus)
        self.shared_files.review(stock)

    def set_inventory(self, host: MachineEntry, versions: tuple[str, ...], now: float) -> None:
        before, host.held = host.held, dict.fromkeys(map(self.stock, versions))
        for stock in [stock for stock in host.held if stock not in before]:
            stock.holders |= host.bit
            stock.value_until = 0.0
            self.shared_files.review(stock)
            if fetch := host.fetches.get(stock):
                self.end_fetch(fetch, now)
            if fetch or (stock.version and (stock.version.keep or stock.version.origin_broken)):
                self.stirred[stock] = None
        for stock in [stock for stock in before if stock not in host.held]:
            stock.holders ^= host.bit
            stock.value_until = 0.0
            if not stock.holders:
                stock.footprint = None
                self.shared_files.review(stock)
            self.set_reread(host, stock, False)
            if stock.protected:
                self.stirred[stock] = None
            if stock in host.live:
                for start in self._state.starts_on[host.name].values():
                    if stock.name in start.spec.versions:
                        self._await_copy(host, stock, start, now)
        self.outdated[host] = None

    def forget(self, host: MachineEntry, now: float) -> None:
        """Takes a machine that has no record, copy or start out of every set, so its bit can be reused."""
        for fetch in list(host.fetches.values()):
            self.end_fetch(fetch, now)
        self.hear(Report(host.name, 0, 0, 0, 0), now)
        for stock in list(host.protected):
            self.set_protected(host, stock, False)
        for stock in host.leaving:
            stock.leaving ^= host.bit
        for stock in self.in_flight:
            self.set_slow(stock, without(stock.slow, host.bit))
        self.redirected.pop(host, None)
        self.outdated.pop(host, None)
        self.fleet.remove(host)

    def set_start(self, old: Start | None, new: Start | None, now: float) -> None:
        same_place = old and new and (old.machine, old.gpus, old.spec) == (new.machine, new.gpus, new.spec)
        if new and new.machine:
            host = self.fleet.host(new.machine)
            if not same_place:
                self._count_start(host, new, 1)
            for name in new.spec.versions:
                self._await_copy(host, self.stock(name), new, now)
        if old and old.machine:
            host = self.fleet.host(old.machine)
            if not same_place:
                self._count_start(host, old, -1)
            queued_here = new and new.machine == old.machine and new.state is State.QUEUED
            awaited = new.spec.versions if new and queued_here else ()
            for fetch in host.fetches.values():
                if old.name in fetch.waiting and fetch.stock.name not in awaited:
                    del fetch.waiting[old.name]
                    self._reindex_fetches(host)
                    self.stirred[fetch.stock] = None

    def _count_start(self, host: MachineEntry, start: Start, change: int) -> None:
        for gpu in start.gpus:
            users = host.gpu_users[gpu] = host.gpu_users.get(gpu, 0) + change
            host.busy_gpus = host.busy_gpus | 1 << gpu if users else without(host.busy_gpus, 1 << gpu)
        if start.owner:
            host.pod_gpus += change * (start.spec.gpus or 0)
            host.busy_gpus = (1 << host.pod_gpus) - 1
        self.fleet.reindex(host)
        for name in start.spec.versions:
            self._count_pin(host, self.stock(name), change)

    def _count_pin(self, host: MachineEntry, stock: VersionState, change: int) -> None:
        count = host.live.pop(stock, 0) + change
        if count > 0:
            host.live[stock] = count
        if count <= 0 or count == change:
            self.fleet.room_changed(host)
        stock.live += change
        spread = stock.spread or Spread()
        spread.count(host.rack, self.fleet.rack(host.rack), change)
        stock.spread = spread if stock.live > 0 else None

    def _await_copy(self, host: MachineEntry, stock: VersionState, start: Start, now: float) -> None:
        if start.state is State.QUEUED and stock not in host.held:
            fetch = host.fetches.get(stock) or self.begin_fetch(host, stock, Purpose.START, 0.0, now)
            if not fetch.waiting:
                self.redirected[host] = None
            fetch.waiting[start.name] = start
            self.fleet.awaited |= host.bit
            self.stirred[stock] = None

    def begin_fetch(
        self, host: MachineEntry, stock: VersionState, purpose: Purpose, worth: float, now: float
    ) -> Fetch:
        fetch_s = self.fetch_s(stock)
        shared = max((n for other, n in self.shared_files.relatives(stock) if other in host.held), default=0)
        ready_at = now + fetch_s * (1 - shared / max(1, stock.bytes))
        fetch = host.fetches[stock] = stock.fetches[host] = Fetch(
            host, stock, purpose, now, ready_at, now, worth
        )
        stock.incoming |= host.bit
        stock.value_until = 0.0
        for index in reversed(range(len(stock.cohorts))):
            cohort_at, mask = stock.cohorts[index]
            if abs(cohort_at - ready_at) <= _COHORT_SHARE * fetch_s:
                stock.cohorts[index] = cohort_at, mask | host.bit
                break
        else:
            insort(stock.cohorts, (ready_at, host.bit))
        self.in_flight[stock] = None
        self.effort.spent += FETCH
        if purpose not in _ASKED_FOR:
            self._budget.spend(stock.bytes - shared)
        self._reindex_fetches(host)
        return fetch

    def share_left(self, fetch: Fetch, now: float) -> float:
        return min(1.0, max(0.0, fetch.ready_at - now) / self.fetch_s(fetch.stock))

    def end_fetch(self, fetch: Fetch, now: float) -> None:
        host, stock = fetch.host, fetch.stock
        del host.fetches[stock], stock.fetches[host]
        stock.incoming ^= host.bit
        stock.value_until = 0.0
        stock.cohorts = [(at, left) for at, mask in stock.cohorts if (left := mask & stock.incoming)]
        if not stock.fetches:
            del self.in_flight[stock]
            self.set_slow(stock, 0)
        if stock not in host.held:
            host.called_off.add(stock.name)
            if fetch.purpose not in _ASKED_FOR:
                self._budget.spend(-stock.bytes * self.share_left(fetch, now))
        self._reindex_fetches(host)

    def set_slow(self, stock: VersionState, slow: Mask) -> None:
        self.fleet.slow = without(self.fleet.slow, stock.slow) | slow
        stock.slow = slow

    def _reindex_fetches(self, host: MachineEntry) -> None:
        self.fetching = without(self.fetching, host.bit) | (host.bit if host.fetches else 0)
        background = host.fetches and all(f.purpose is Purpose.STANDING for f in host.fetches.values())
        self.background = without(self.background, host.bit) | (host.bit if background else 0)
        awaited = any(fetch.waiting for fetch in host.fetches.values())
        self.fleet.awaited = without(self.fleet.awaited, host.bit) | (host.bit if awaited else 0)
        self.redirected[host] = None

    def set_reread(self, host: MachineEntry, stock: VersionState, wanted: bool) -> None:
        if wanted != (stock in host.rereads):
            stock.rereading ^= host.bit
            self._toggle(host, host.rereads, stock)

    def set_protected(self, host: MachineEntry, stock: VersionState, wanted: bool) -> None:
        if wanted != (stock in host.protected):
            stock.protected ^= host.bit
            self._toggle(host, host.protected, stock)
            self.fleet.room_changed(host)

    def _toggle(self, host: MachineEntry, stocks: dict[VersionState, None], stock: VersionState) -> None:
        if stock in stocks:
            del stocks[stock]
        else:
            stocks[stock] = None
        self.redirected[host] = None

    def hear(self, report: Report, now: float) -> None:
        host = self.fleet.host(report.machine)
        host.used_bytes = report.used_bytes
        if report.slow_disk != bool(self.fleet.slow_disks & host.bit):
            self.fleet.slow_disks ^= host.bit
            self.stirred |= dict.fromkeys(host.fetches)
        if report.read_bytes_per_s not in (0.0, host.read_bytes_per_s):
            host.read_bytes_per_s = report.read_bytes_per_s
            self.rates.saw_read(host.name, report.read_bytes_per_s)
        if report.fresh != host.fresh:
            for name in set(report.fresh).symmetric_difference(host.fresh):
                self.stock(name).fresh ^= host.bit
            host.fresh = report.fresh
        verifying = tuple([work.version for work in report.work if work.phase is Phase.VERIFYING])
        if verifying != host.verifying:
            for name in set(verifying).symmetric_difference(host.verifying):
                self.stock(name).verifying ^= host.bit
            host.verifying = verifying
            self.reading = without(self.reading, host.bit) | (host.bit if verifying else 0)
        if report.work or host.fetches or host.called_off:
            self._hear_of_fetches(host, report, now)

    def _hear_of_fetches(self, host: MachineEntry, report: Report, now: float) -> None:
        fetching = {work.version: work for work in report.work if work.phase is Phase.FETCHING}
        host.called_off &= fetching.keys()
        shown = {work.version: work for work in report.work}
        for fetch in [fetch for fetch in host.fetches.values() if not fetch.waiting]:
            name = fetch.stock.name
            if name not in shown and (fetch.purpose is Purpose.ADOPTED or not self.leading):
                self.end_fetch(fetch, now)
                host.called_off.discard(name)
            elif name in shown and name not in fetching and shown[name].reason:
                # The agent has declined it, which counts as having stalled.
                fetch.advanced_at = -math.inf
                self.stirred[fetch.stock] = None
        for fetch in host.fetches.values():
            # All its bytes have arrived, and are being written back.
            work = shown.get(fetch.stock.name)
            if work and work.phase is Phase.VERIFYING and work.done_bytes != fetch.done_bytes:
                fetch.done_bytes, fetch.advanced_at = work.done_bytes, now
                fetch.ready_at = max(fetch.ready_at, now)
        for name, work in fetching.items():
            stock = self.stock(name)
            if stock not in host.fetches and stock not in host.held and name not in host.called_off:
                self.begin_fetch(host, stock, Purpose.ADOPTED, 0.0, now)
                self.stirred[stock] = None
            if stock in host.fetches:
                self._note_progress(host.fetches[stock], work, now)

    def _note_progress(self, fetch: Fetch, work: CopyWork, now: float) -> None:
        if fetch.first_done_bytes is None:
            fetch.first_done_bytes = work.done_bytes
        if work.done_bytes != fetch.done_bytes:
            fetch.done_bytes, fetch.advanced_at = work.done_bytes, now
        fetch.blocked = work.reason is not None
        received = max(0, work.done_bytes - fetch.first_done_bytes)
        if (
            work.bytes_per_s
            and len(fetch.host.fetches) == 1
            and received >= _PRIOR_SHARE / 3 * work.total_bytes
        ):
            self.rates.saw_fetch(fetch.host.name, work.bytes_per_s)
        prior_s = _PRIOR_SHARE * self.fetch_s(fetch.stock)
        rate = (received + self.rates.link * prior_s) / (max(0.0, now - fetch.began_at) + prior_s)
        fetch.ready_at = now + max(0, work.total_bytes - work.done_bytes) / rate
