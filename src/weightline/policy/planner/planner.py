"""The planner's face to the scheduler and the simulator."""

import heapq
import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import islice
from random import Random

from weightline.policy.planner import filters
from weightline.policy.planner.advice import Advisor
from weightline.policy.planner.budget import Budget
from weightline.policy.planner.copy_index import CopyIndex
from weightline.policy.planner.entities import MachineEntry, Purpose, VersionState
from weightline.policy.planner.filters import Need
from weightline.policy.planner.fleet import Fleet
from weightline.policy.planner.gpus import free_gpus, gpus_of, pick
from weightline.policy.planner.holding_back import HoldingBack
from weightline.policy.planner.masks import Mask, members, shun, without
from weightline.policy.planner.placement import (
    NEGLIGIBLE_SHARE,
    Assignment,
    Choice,
    ChooserFactory,
    SoonestReady,
)
from weightline.policy.planner.popularity import Popularity
from weightline.policy.planner.rates import Rates
from weightline.policy.planner.requests import Requests
from weightline.policy.planner.reserve import Reserve
from weightline.policy.planner.settings import Feature, PlannerSettings
from weightline.policy.planner.shadow import Shadow
from weightline.policy.planner.spreading import Spreading
from weightline.policy.planner.standing import BackgroundWarmer
from weightline.policy.planner.surges import BurstPrefetcher
from weightline.policy.planner.sweeps import Sweeps
from weightline.policy.planner.value import Values
from weightline.policy.planner.warming import Warmer
from weightline.policy.planner.work_budget import REVIEW
from weightline.policy.state import CatalogState
from weightline.records.catalog import MirroredRecord
from weightline.records.demand import Demand
from weightline.records.guidance import Wants
from weightline.records.limits import MAX_REPLICAS
from weightline.records.machines import Inventory, Machine
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Report
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Version

Avoid = Callable[[Start], Collection[str]]

_NEWS_S = 10.0
"""An older record is being loaded, and is not an event."""
_NAMED_MACHINES = 10
_REVIEW_SHARE = 0.1
_LEAST_REVIEW_S = 0.1
_EFFORT_PER_CALL = 48_000
_REVIEW_EFFORT = 16_000
_SWEEP_EFFORT = 8_000
"""These two come out of the call's. The rest goes on telling machines."""


class Planner:
    """Decides where starts go, and what each machine should fetch, keep and evict.

    It is pure: time comes in as `now` and chance as `rng`. On a standby it only keeps track.
    """

    def __init__(
        self,
        state: CatalogState,
        settings: PlannerSettings,
        rng: Random,
        chooser: ChooserFactory = SoonestReady,
    ) -> None:
        self._levers = levers = settings.levers()
        self._fleet = fleet = Fleet()
        self._popularity = popularity = Popularity()
        self._budget = budget = Budget(settings, fleet, popularity)
        self._ledger = ledger = CopyIndex(state, fleet, Rates(settings), budget)
        self._shadow = Shadow(fleet)
        reserve = Reserve(fleet, ledger.effort)
        values = Values(ledger, popularity, reserve)
        self._warmer = warmer = Warmer(ledger, values, reserve, rng)
        self._chooser = chooser(ledger, reserve, rng)
        self._surges = BurstPrefetcher(ledger, popularity, values, reserve, warmer, budget, levers, rng)
        standing = BackgroundWarmer(ledger, popularity, values, warmer, budget, settings.warming_share)
        self._sweeps = Sweeps(ledger, popularity, values, reserve, standing, self._surges, levers)
        self._requests = Requests(ledger, values, warmer)
        self._advisor = Advisor(ledger, values, Feature.VALUE in levers)
        self._spreading = Spreading(fleet)
        self._holding_back = HoldingBack(state, fleet)
        self._now = 0.0
        self._reviews: list[tuple[float, str]] = []
        self._scheduled: set[VersionState] = set()
        self._movable: dict[VersionState, None] = {}

    def changed(self, old: MirroredRecord | None, new: MirroredRecord | None, now: float) -> None:
        record = new or old
        ledger = self._ledger
        if isinstance(record, Start):
            self._start_changed(old if isinstance(old, Start) else None, record if new else None, now)
        elif isinstance(record, Inventory):
            host = self._fleet.host(record.name)
            ledger.set_inventory(host, record.versions if new else (), now)
            self._shadow.seed(host)
            if new is None:
                self._forget_if_gone(host, now)
        elif isinstance(record, Machine):
            host = self._fleet.host(record.name)
            self._fleet.describe(host, record if new else None)
            self._shadow.reindex(host)
            ledger.stirred |= self._requests.standing
            self._forget_if_gone(host, now)
        elif isinstance(record, Version):
            stock = ledger.stock(record.name)
            ledger.set_version(stock, record if new else None)
            self._requests.version_changed(stock, now)
            if stock in self._requests.standing or (old and (stock.holders or stock.incoming)):
                ledger.stirred[stock] = None
            if not stock.startable:
                self._popularity.retired(stock)
                self._sweeps.retired(stock)
            elif old is None and now - record.published_at < _NEWS_S and Feature.RELEASE in self._levers:
                self._popularity.released(stock)
                self._sweeps.released(stock)
        elif isinstance(new, Demand) and not self._ledger.leading:
            self._popularity.restore(new)

    def _forget_if_gone(self, host: MachineEntry, now: float) -> None:
        if host.machine is None and not (host.held or host.live):
            self._shadow.forget(host)
            self._advisor.forget(host)
            self._requests.forget(host.bit)
            for deployment in [name for name, held in self._fleet.held_back.items() if held is host]:
                self._holding_back.release(deployment)
            self._ledger.forget(host, now)

    def _start_changed(self, old: Start | None, new: Start | None, now: float) -> None:
        ledger = self._ledger
        if new and old is None and not ledger.leading and now - new.created_at < _NEWS_S:
            self.requested(new.spec, 1, now)
        self._shadow_start(old, new)
        self._spreading.count(old, -1)
        self._spreading.count(new, 1)
        ledger.set_start(old, new, now)
        if not (new and new.machine) or (old and (old.machine, old.spec) == (new.machine, new.spec)):
            return
        host = self._fleet.host(new.machine)
        if host.fetches and self._fleet.awaited & host.bit:
            self._warmer.make_way(host, now)
        for other in host.rereads:
            ledger.stirred[other] = None

    def _shadow_start(self, old: Start | None, new: Start | None) -> None:
        if old and not (new and new.machine):
            self._shadow.end(old)
        elif new and new.machine and not (old and old.machine):
            stock = self._ledger.stock(new.spec.version)
            if new.state is not State.QUEUED:
                self._shadow.add(new, stock, self._fleet.host(new.machine))
            elif self._shadow.misses(new, stock):
                self._budget.missed(stock.bytes)

    def heard(self, report: Report, now: float) -> None:
        self._ledger.hear(report, now)

    def set_usable(self, machine: str, usable: bool) -> None:
        if usable or machine in self._fleet.by_name:
            host = self._fleet.host(machine)
            host.usable = usable
            self._fleet.reindex(host)

    def set_slow(self, version: str, machines: Collection[str]) -> None:
        stock = self._ledger.stock(version)
        # One that was slow and has been relieved of its fetch must not be given it again.
        slow = self._fleet.mask(machines) & stock.incoming | without(
            stock.slow, stock.incoming | stock.holders
        )
        if slow != stock.slow and Feature.SECONDS in self._levers:
            self._ledger.set_slow(stock, slow)
            self._ledger.stirred[stock] = None

    def warm_on(self, version: str, machines: Collection[str]) -> None:
        """Asks for copies on these very machines, in place of those asked for before."""
        stock = self._ledger.stock(version)
        self._requests.ask_on(stock, self._fleet.mask(machines))
        self._ledger.stirred[stock] = None

    def requested(self, spec: StartSpec, count: int, now: float) -> None:
        """Counts towards demand, also if there is no room now. What no machine could ever run does not."""
        need = self._need(spec)
        if isinstance(need, Reason) or count < 1 or not need.stock.startable:
            return
        if not filters.passing(self._fleet, need, filters.LASTING):
            return
        stock = need.stock
        stock.gpus = max(1, need.gpus)
        stock.value_until = 0.0
        if spec.machine is None:
            self._warmer.latest_spec[stock.model] = spec
        self._popularity.record(stock, count, self._ledger.fetch_s(stock), self._fleet.size, now)
        self._surges.record(stock, count, now)
        self._ledger.stirred[stock] = None

    def place(
        self, spec: StartSpec, now: float, avoid: Collection[str] = (), deployment: str | None = None
    ) -> Assignment | Reason:
        """Books nothing: the caller applies the start, and so calls `changed`, before the next."""
        need = self._need(spec, deployment, avoid)
        if isinstance(need, Reason):
            return need
        if choice := self._choose(need, self._fleet.registered, now):
            return _spot(need, choice)
        reason = filters.refusal(self._fleet, need)
        if reason is None:
            raise RuntimeError(f"no machine was chosen for {spec.version}, although one passes every rule")
        return reason

    def could_ever_place(self, spec: StartSpec) -> Reason | None:
        """None if it could be placed once machines were ready and empty. Otherwise, why not."""
        need = self._need(spec)
        return need if isinstance(need, Reason) else filters.refusal(self._fleet, need, filters.LASTING)

    def too_large(self, version: str) -> Reason | None:
        """Says so if there are machines, and no copy would fit on any of their disks."""
        need = self._need(StartSpec(version))
        if isinstance(need, Reason) or not self._fleet.registered:
            return None
        return filters.refusal(self._fleet, need, (filters.DISK_SIZE,))

    def slots(self, spec: StartSpec, machine: str, leaving: Collection[Start] = ()) -> int:
        """How many starts of this spec the machine could take, once these of its starts had ended."""
        need, host = self._need(spec), self._fleet.by_name.get(machine)
        if isinstance(need, Reason) or host is None:
            return 0
        if not filters.passing(self._fleet, need, (*filters.LASTING, filters.USABLE)) & host.bit:
            return 0
        ending = Counter(name for start in leaving for name in start.spec.versions)
        pinned = [stock for stock, starts in host.live.items() if starts > ending[stock.name]]
        if not (self._fleet.has_room(host, need.stocks) or host.has_room(need.stocks, pinned)):
            return 0
        free = (host.level or 0) + sum(gpus_of(start) for start in leaving)
        return free // need.gpus if need.gpus else MAX_REPLICAS

    def hold_back(self, deployment: str, spec: StartSpec | None) -> str | None:
        """Keeps others off one machine until a replica of `spec` fits there. None releases it.

        Call it again for as long as the replica waits. Returns the machine, if there is one.
        """
        need = spec and self._need(spec, deployment)
        if not isinstance(need, Need):
            self._holding_back.release(deployment)
            return None
        host = self._holding_back.hold(deployment, need, self._now)
        return host.name if host else None

    def explain(
        self, spec: StartSpec, machines: Iterable[str], now: float, deployment: str | None = None
    ) -> dict[str, str]:
        """For each machine, why it is ruled out or what it lacks."""
        need = self._need(spec, deployment)
        if isinstance(need, Reason):
            return dict.fromkeys(machines, need.message)
        self._protect_on_standby(now)
        hosts = [self._fleet.by_name[name] for name in machines if name in self._fleet.by_name]
        return filters.explain(self._fleet, need, hosts)

    def notices(self, now: float) -> list[str]:
        self._protect_on_standby(now)
        fleet = self._fleet
        slow = [fleet.hosts[index].name for index in members(fleet.slow_disks & fleet.usable)]
        named = ", ".join(sorted(slow)[:_NAMED_MACHINES]) + (" and more" if slow[_NAMED_MACHINES:] else "")
        notices = (
            [f"disks are slow on {named}; starts go there only if no other machine has room"] if slow else []
        )
        return notices + self._requests.notices(now)

    def _protect_on_standby(self, now: float) -> None:
        if not self._ledger.leading:
            self._requests.protect_all(now)

    def _need(
        self, spec: StartSpec, deployment: str | None = None, avoid: Collection[str] = ()
    ) -> Need | Reason:
        stocks, gpus = [], spec.gpus
        for name in spec.versions:
            stock = self._ledger.stocks.get(name)
            if stock is None or stock.version is None:
                return Reason(Code.UNKNOWN_VERSION, f"{name} is not a saved version")
            stocks.append(stock)
            gpus = stock.version.gpus if gpus is None else gpus
        return Need(tuple(stocks), spec, gpus or 0, deployment, self._fleet.mask(avoid) if avoid else 0)

    def _choose(self, need: Need, within: Mask, now: float) -> Choice | None:
        """The best of the machines that the start prefers and that are `within`."""
        fleet = self._fleet
        while candidates := filters.passing(fleet, need):
            candidates = self._spreading.preferred(need, shun(candidates, fleet.slow_disks)) & within
            if not candidates:
                break
            choice = self._soonest(need, candidates, now)
            if fleet.has_room(choice.host, need.stocks):
                return choice
            fleet.rule_out_cramped(need.stocks, candidates)
        return None

    def _soonest(self, need: Need, candidates: Mask, now: float) -> Choice:
        """A machine has one link, so the fetches of a start's further versions add to its wait."""
        groups = [(0.0, candidates)]
        for stock in need.stocks[1:]:
            fetch_s = self._ledger.fetch_s(stock)
            split = [(s, mask & stock.holders) for s, mask in groups]
            split += [(s + fetch_s, without(mask, stock.holders)) for s, mask in groups]
            groups = [group for group in split if group[1]]
        choices = [(s, self._chooser.choose(need.stock, need.gpus, mask, now)) for s, mask in groups]
        extra_s, choice = min(choices, key=lambda each: each[0] + each[1].seconds)
        return choice._replace(seconds=choice.seconds + extra_s)

    def moves(self, now: float, avoid: Avoid = lambda start: ()) -> Iterator[tuple[Start, Assignment]]:
        """Queued starts that would be ready sooner elsewhere. Apply each before taking the next."""
        self._now = now
        stocks = [stock for stock in self._movable | self._ledger.stirred if stock.fetches]
        self._movable = {}
        if Feature.SECONDS in self._levers:
            for stock in stocks:
                yield from self._moves_of(stock, avoid, now)

    def _moves_of(self, stock: VersionState, avoid: Avoid, now: float) -> Iterator[tuple[Start, Assignment]]:
        fleet = self._fleet
        margin_s = NEGLIGIBLE_SHARE * self._ledger.fetch_s(stock)
        slow_ones = stock.slow | fleet.slow_disks
        awaited = [fetch for fetch in stock.fetches.values() if fetch.waiting]
        awaited.sort(key=lambda fetch: (not slow_ones & fetch.host.bit, -fetch.remaining_s(now)))
        settled: list[tuple[StartSpec, str | None]] = []
        for fetch in awaited:
            remaining_s, slow = fetch.remaining_s(now), slow_ones & fetch.host.bit
            # Only a start on a slow machine begins again from nothing.
            sources = fleet.usable if slow else stock.holders | stock.incoming
            within = without(sources, slow_ones | fetch.host.bit)
            settled_here = settled.copy() if slow else settled
            for start in list(fetch.waiting.values()):
                if (start.spec, start.deployment) in settled_here or start.name not in fetch.waiting:
                    continue
                stocks = tuple(map(self._ledger.stock, start.spec.versions))
                need = Need(stocks, start.spec, gpus_of(start), start.deployment, fleet.mask(avoid(start)))
                self._spreading.count(start, -1)
                choice = self._choose(need, within, now)
                self._spreading.count(start, 1)
                # Both estimates are noisy, so one must be far ahead of the other.
                doubt = 1.0 if slow else 2.0
                if choice and choice.seconds * doubt + margin_s < remaining_s:
                    why = f"{choice.why}, so it should be ready before {fetch.host.name}"
                    yield start, _spot(need, choice._replace(why=why))
                elif not need.avoided:
                    settled_here.append((start.spec, start.deployment))

    def wants(self, now: float) -> dict[str, Wants]:
        """What has changed since the last call."""
        ledger, effort = self._ledger, self._ledger.effort
        limit = effort.spent + _EFFORT_PER_CALL
        effort.allow(_REVIEW_EFFORT)
        self._review(now)
        effort.allow(_SWEEP_EFFORT)
        if self._sweeps.advance(now):
            ledger.stirred |= self._requests.standing
            self._warmer.forgive()
        return self._advisor.changes(max(_SWEEP_EFFORT, limit - effort.spent), now)

    def _review(self, now: float) -> None:
        ledger, effort = self._ledger, self._ledger.effort
        while self._reviews and self._reviews[0][0] <= now:
            stock = ledger.stocks[heapq.heappop(self._reviews)[1]]
            self._scheduled.remove(stock)
            ledger.stirred[stock] = self._movable[stock] = None
        for stock in list(islice(ledger.stirred, _REVIEW_EFFORT // REVIEW)):
            del ledger.stirred[stock]
            if stock.fetches:
                self._warmer.call_off_hopeless(stock, now)
            unfinished = self._requests.steer(stock, now) | self._surges.steer(stock, now)
            if unfinished and stock not in self._scheduled:
                self._scheduled.add(stock)
                pause_s = max(_LEAST_REVIEW_S, _REVIEW_SHARE * ledger.fetch_s(stock))
                heapq.heappush(self._reviews, (now + pause_s, stock.name))
            effort.spent += REVIEW + 2 * len(stock.fetches)
            if not effort.left:
                # It may have been cut short. It goes on at the next call, after the others.
                ledger.stirred[stock] = None
                break

    def next_call_at(self) -> float:
        """When `moves` and `wants` next have work, if nothing happens meanwhile. For the simulator."""
        ledger = self._ledger
        if ledger.stirred or ledger.redirected or ledger.outdated or self._movable:
            return -math.inf
        return min(self._sweeps.next_at(), self._reviews[0][0] if self._reviews else math.inf)

    def lead(self, now: float) -> None:
        """Fetches in reports were adopted as they were heard. All wants will now be sent again."""
        self._ledger.leading = True
        self._ledger.stirred |= self._ledger.in_flight
        for stock in self._ledger.in_flight:
            for fetch in stock.fetches.values():
                fetch.advanced_at = now
        # No machine may be told anything before its protected copies are known.
        self._requests.protect_all(now)
        self._ledger.stirred |= self._requests.standing
        self._now = now
        self._advisor.start_over()

    def follow(self) -> None:
        """Another controller leads now, so what was being warmed is known only from reports."""
        ledger = self._ledger
        ledger.leading = False
        self._requests.forget_machines()
        self._holding_back.release_all()
        for stock in ledger.in_flight:
            for fetch in stock.fetches.values():
                fetch.purpose = Purpose.ADOPTED

    def demand(self, now: float) -> Demand:
        return self._popularity.save(now)


def _spot(need: Need, choice: Choice) -> Assignment:
    host = choice.host
    why = f"{host.name} {choice.why}" + (f" (about {choice.seconds:.1f} s)" if choice.seconds >= 0.05 else "")
    gpus = pick(free_gpus(host.spec, host.busy_gpus), need.gpus) if host.spec else ()
    return Assignment(host.name, gpus, any(stock not in host.held for stock in need.stocks), why)
