"""The planner's face to the scheduler and the simulator."""

import heapq
import math
from collections.abc import Callable, Collection, Iterator
from itertools import islice
from random import Random

from weightline.policy.planner.advice import Advisor
from weightline.policy.planner.baseline import KubernetesScores
from weightline.policy.planner.budget import Budget
from weightline.policy.planner.effort import REVIEW
from weightline.policy.planner.entities import Purpose, Stock
from weightline.policy.planner.fleet import Fleet
from weightline.policy.planner.ledger import Ledger
from weightline.policy.planner.masks import Mask, without
from weightline.policy.planner.placement import NEGLIGIBLE_SHARE, Choice, SoonestReady, Spot
from weightline.policy.planner.popularity import Popularity
from weightline.policy.planner.rates import Rates
from weightline.policy.planner.refusals import refusal
from weightline.policy.planner.requests import Requests
from weightline.policy.planner.reserve import Reserve
from weightline.policy.planner.settings import Lever, PlannerSettings
from weightline.policy.planner.shadow import Shadow
from weightline.policy.planner.standing import Standing
from weightline.policy.planner.surges import Surges
from weightline.policy.planner.sweeps import Sweeps
from weightline.policy.planner.value import Values
from weightline.policy.planner.warming import Warmer
from weightline.policy.state import CatalogState
from weightline.records.catalog import MirroredRecord
from weightline.records.demand import Demand
from weightline.records.guidance import Wants
from weightline.records.machines import Inventory, Machine
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Report
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Version

Avoid = Callable[[Start], Collection[str]]

_NEWS_S = 10.0
"""An older record is being loaded, and is not an event."""
_REVIEW_SHARE = 0.1
_LEAST_REVIEW_S = 0.1
_EFFORT_PER_CALL = 48_000
_REVIEW_EFFORT = 16_000
_SWEEP_EFFORT = 8_000
"""These two come out of the call's. The rest goes on telling machines."""


class Planner:
    """Pure: time comes in as `now` and chance as `rng`. On a standby it only keeps track."""

    def __init__(self, state: CatalogState, settings: PlannerSettings, rng: Random) -> None:
        self._levers = levers = settings.levers()
        self._fleet = fleet = Fleet()
        self._popularity = popularity = Popularity()
        self._budget = budget = Budget(settings, fleet, popularity)
        self._ledger = ledger = Ledger(state, fleet, Rates(settings), budget)
        self._shadow = Shadow(fleet)
        reserve = Reserve(fleet, ledger.effort)
        values = Values(ledger, popularity, reserve)
        self._warmer = warmer = Warmer(ledger, values, reserve, rng)
        self._chooser = (
            SoonestReady(ledger, reserve, rng) if Lever.SECONDS in levers else KubernetesScores(ledger, rng)
        )
        self._surges = Surges(ledger, popularity, values, reserve, warmer, budget, levers, rng)
        standing = Standing(ledger, popularity, values, warmer, budget, settings.warming_share)
        self._sweeps = Sweeps(ledger, popularity, values, reserve, standing, self._surges, levers)
        self._requests = Requests(ledger, values, warmer)
        self._advisor = Advisor(ledger, values, Lever.VALUE in levers)
        self._reviews: list[tuple[float, str]] = []
        self._scheduled: set[Stock] = set()
        self._movable: dict[Stock, None] = {}

    def changed(self, old: MirroredRecord | None, new: MirroredRecord | None, now: float) -> None:
        record = new or old
        ledger = self._ledger
        if isinstance(record, Start):
            self._start_changed(old if isinstance(old, Start) else None, record if new else None, now)
        elif isinstance(record, Inventory):
            ledger.set_inventory(self._fleet.host(record.name), record.versions if new else (), now)
            self._shadow.seed(self._fleet.host(record.name))
        elif isinstance(record, Machine):
            self._fleet.describe(self._fleet.host(record.name), record if new else None)
            self._shadow.reindex(self._fleet.host(record.name))
            ledger.stirred |= self._requests.standing
        elif isinstance(record, Version):
            stock = ledger.stock(record.name)
            ledger.set_version(stock, record if new else None)
            if old or record.warm or record.keep or record.origin_broken:
                ledger.stirred[stock] = None
            if old is None and now - record.published_at < _NEWS_S and Lever.RELEASE in self._levers:
                self._popularity.released(stock)
                self._sweeps.released(stock)
        elif isinstance(new, Demand) and not self._ledger.leading:
            self._popularity.restore(new)

    def _start_changed(self, old: Start | None, new: Start | None, now: float) -> None:
        ledger = self._ledger
        if new and old is None and not ledger.leading and now - new.created_at < _NEWS_S:
            self.requested(new.spec, 1, now)
        self._shadow_start(old, new)
        ledger.set_start(old, new, now)
        if not (new and new.machine) or (old and old.machine == new.machine):
            return
        host = self._fleet.host(new.machine)
        if host.fetches and ledger.awaited & host.bit:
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
        host = self._fleet.host(machine)
        host.usable = usable
        self._fleet.reindex(host)

    def set_slow(self, version: str, machines: Collection[str]) -> None:
        stock = self._ledger.stock(version)
        # One that was slow and has been relieved of its fetch must not be given it again.
        slow = self._mask(machines) & stock.incoming | without(stock.slow, stock.incoming | stock.holders)
        if slow != stock.slow and Lever.SECONDS in self._levers:
            self._ledger.set_slow(stock, slow)
            self._ledger.stirred[stock] = None

    def warm_on(self, version: str, machines: Collection[str]) -> None:
        """Asks for copies on these very machines, in place of those asked for before."""
        stock = self._ledger.stock(version)
        self._requests.ask_on(stock, self._mask(machines))
        self._ledger.stirred[stock] = None

    def requested(self, spec: StartSpec, count: int, now: float) -> None:
        stock = self._ledger.stocks.get(spec.version)
        if stock is None or stock.version is None or count < 1:
            return
        stock.gpus = max(1, stock.version.gpus if spec.gpus is None else spec.gpus)
        stock.value_until = 0.0
        self._warmer.latest_spec[stock.model] = spec
        self._popularity.record(stock, count, self._ledger.fetch_s(stock), self._fleet.size, now)
        self._surges.record(stock, count, now)
        self._ledger.stirred[stock] = None

    def place(self, spec: StartSpec, now: float, avoid: Collection[str] = ()) -> Spot | Reason:
        """Books nothing: the caller applies the start, and so calls `changed`, before the next."""
        stock = self._ledger.stocks.get(spec.version)
        if stock is None or stock.version is None:
            return Reason(Code.UNKNOWN_VERSION, f"{spec.version} is not a saved version")
        gpus = stock.version.gpus if spec.gpus is None else spec.gpus
        candidates = without(self._fleet.suited(spec) & self._fleet.with_free_gpus(gpus), self._mask(avoid))
        choice = self._choose(stock, gpus, candidates, now)
        if choice is None:
            cramped = candidates and candidates & self._fleet.large_enough(stock.bytes)
            return refusal(self._fleet, stock, spec, gpus, bool(cramped))
        return self._spot(stock, gpus, choice)

    def _choose(self, stock: Stock, gpus: int, candidates: Mask, now: float) -> Choice | None:
        # A copy proves that there is room, unless another start's fetch is about to need that room.
        proven = without(stock.holders, self._ledger.awaited)
        while candidates := without(candidates, without(self._fleet.cramped(stock), proven)):
            choice = self._chooser.choose(stock, gpus, candidates, now)
            if proven & choice.host.bit or choice.host.has_room(stock):
                return choice
            self._fleet.rule_out_cramped(stock, candidates)
        return None

    def _spot(self, stock: Stock, gpus: int, choice: Choice) -> Spot:
        host = choice.host
        why = f"{host.name} {choice.why}" + (
            f" (about {choice.seconds:.1f} s)" if choice.seconds >= 0.05 else ""
        )
        return Spot(host.name, tuple(host.free_gpus()[:gpus]), stock not in host.held, why)

    def _mask(self, machines: Collection[str]) -> Mask:
        return sum(self._fleet.host(name).bit for name in set(machines))

    def moves(self, now: float, avoid: Avoid = lambda start: ()) -> Iterator[tuple[Start, Spot]]:
        """Queued starts that would be ready sooner elsewhere. Apply each before taking the next."""
        stocks = [stock for stock in self._movable | self._ledger.stirred if stock.fetches]
        self._movable = {}
        if Lever.SECONDS in self._levers:
            for stock in stocks:
                yield from self._moves_of(stock, avoid, now)

    def _moves_of(self, stock: Stock, avoid: Avoid, now: float) -> Iterator[tuple[Start, Spot]]:
        fleet = self._fleet
        margin_s = NEGLIGIBLE_SHARE * self._ledger.fetch_s(stock)
        awaited = [fetch for fetch in stock.fetches.values() if fetch.waiting]
        awaited.sort(key=lambda fetch: (not stock.slow & fetch.host.bit, -fetch.remaining_s(now)))
        settled: list[StartSpec] = []
        for fetch in awaited:
            remaining_s, slow = fetch.remaining_s(now), stock.slow & fetch.host.bit
            for start in list(fetch.waiting.values()):
                if start.spec in settled or start.name not in fetch.waiting:
                    continue
                gpus = len(start.gpus)
                # Only a start on a slow machine begins again from nothing.
                sources = fleet.usable if slow else stock.holders | stock.incoming
                candidates = fleet.suited(start.spec) & fleet.with_free_gpus(gpus) & sources
                avoided = self._mask(avoid(start))
                choice = self._choose(
                    stock, gpus, without(candidates, avoided | stock.slow | fetch.host.bit), now
                )
                # Both estimates are noisy, so one must be far ahead of the other.
                doubt = 1.0 if slow else 2.0
                if choice and choice.seconds * doubt + margin_s < remaining_s:
                    why = f"{choice.why}, so it should be ready before {fetch.host.name}"
                    yield start, self._spot(stock, gpus, choice._replace(why=why))
                elif not slow and not avoided:
                    settled.append(start.spec)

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
        for stock in list(self._ledger.stirred):
            # No machine may be told anything before its protected copies are known.
            if stock.version and (stock.version.keep or stock.version.origin_broken):
                self._requests.steer(stock, now)
        self._advisor.start_over()

    def follow(self) -> None:
        """Another controller leads now, so what was being warmed is known only from reports."""
        ledger = self._ledger
        ledger.leading = False
        self._requests.forget_machines()
        for stock in ledger.in_flight:
            for fetch in stock.fetches.values():
                fetch.purpose = Purpose.ADOPTED

    def demand(self, now: float) -> Demand:
        return self._popularity.save(now)
