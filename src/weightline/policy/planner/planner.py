"""The planner's face to the scheduler and the simulator."""

import heapq
import math
from collections.abc import Callable, Collection, Iterator
from random import Random

from weightline.policy.planner.advice import Advisor
from weightline.policy.planner.baseline import KubernetesScores
from weightline.policy.planner.budget import Budget
from weightline.policy.planner.entities import Purpose, Stock
from weightline.policy.planner.fleet import Fleet
from weightline.policy.planner.ledger import Ledger
from weightline.policy.planner.masks import Mask, without
from weightline.policy.planner.placement import NEGLIGIBLE_SHARE, Choice, SoonestReady, Spot
from weightline.policy.planner.popularity import Popularity
from weightline.policy.planner.rates import Rates
from weightline.policy.planner.refusals import refusal
from weightline.policy.planner.requests import Requests
from weightline.policy.planner.settings import Lever, PlannerSettings
from weightline.policy.planner.shadow import Shadow
from weightline.policy.planner.standing import Standing
from weightline.policy.planner.surges import Surges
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
_REVIEWS_PER_CALL = 200
_VALUATIONS_PER_CALL = 600
_LEAST_SWEEP_S = 0.5
_FRESH_SHARE = 0.03
"""The share of machines that keep a busy version's copy verified between bursts."""


class Planner:
    """Pure: time comes in as `now` and chance as `rng`. On a standby it only keeps track."""

    def __init__(self, state: CatalogState, settings: PlannerSettings, rng: Random) -> None:
        self._levers = levers = settings.levers()
        self._fleet = fleet = Fleet()
        self._popularity = popularity = Popularity()
        self._budget = budget = Budget(settings, fleet, popularity)
        self._ledger = ledger = Ledger(state, fleet, Rates(settings), budget)
        self._shadow = Shadow(fleet)
        self._values = values = Values(ledger, popularity)
        self._warmer = warmer = Warmer(ledger, values, rng)
        self._chooser = (SoonestReady if Lever.SECONDS in levers else KubernetesScores)(ledger, rng)
        self._surges = Surges(ledger, popularity, warmer, budget, levers, rng)
        self._standing = Standing(ledger, popularity, values, warmer, budget, settings.warming_share)
        self._requests = Requests(ledger, values, warmer)
        self._advisor = Advisor(ledger, values, Lever.VALUE in levers)
        self._reviews: list[tuple[float, str]] = []
        self._scheduled: set[Stock] = set()
        self._movable: dict[Stock, None] = {}
        self._releases: dict[Stock, None] = {}
        self._sweep_at = 0.0
        self._sweep_at_wave = 0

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
            ledger.stirred |= self._requests.standing
        elif isinstance(record, Version):
            stock = ledger.stock(record.name)
            ledger.set_version(stock, record if new else None)
            if old or record.warm or record.keep or record.origin_broken:
                ledger.stirred[stock] = None
            if old is None and now - record.published_at < _NEWS_S and Lever.RELEASE in self._levers:
                self._popularity.released(stock)
                self._releases[stock] = None
                self._sweep_at_wave = 0
        elif isinstance(new, Demand) and not self._ledger.leading:
            self._popularity.restore(new)

    def _start_changed(self, old: Start | None, new: Start | None, now: float) -> None:
        ledger = self._ledger
        if new and old is None and not ledger.leading and now - new.created_at < _NEWS_S:
            self.requested(new.spec, 1, now)
        if not (new and new.machine) or (old and old.machine == new.machine):
            ledger.set_start(old, new, now)
            return
        host, stock = self._fleet.host(new.machine), ledger.stock(new.spec.version)
        first_attempt = new.state is State.QUEUED and not (old and old.machine)
        if first_attempt and self._shadow.misses(stock, host, len(new.gpus)):
            self._budget.missed(stock.bytes)
        ledger.set_start(old, new, now)
        if host.fetches and ledger.awaited & host.bit:
            self._warmer.make_way(host, now)
        for other in host.rereads:
            ledger.stirred[other] = None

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
                # Two estimates of progress are both noisy, so one must be far ahead of the other.
                doubt = 1.0 if slow or (choice and stock in choice.host.held) else 2.0
                if choice and choice.seconds * doubt + margin_s < remaining_s:
                    why = f"{choice.why}, so it should be ready before {fetch.host.name}"
                    yield start, self._spot(stock, gpus, choice._replace(why=why))
                elif not slow and not avoided:
                    settled.append(start.spec)

    def wants(self, now: float) -> dict[str, Wants]:
        """What has changed since the last call."""
        enough = self._values.valuations + _VALUATIONS_PER_CALL
        self._review(enough, now)
        if self.next_sweep_at() <= now and self._values.valuations < enough:
            self._sweep(now)
        return self._advisor.changes(now)

    def _review(self, enough_valuations: int, now: float) -> None:
        ledger = self._ledger
        while self._reviews and self._reviews[0][0] <= now:
            stock = ledger.stocks[heapq.heappop(self._reviews)[1]]
            self._scheduled.remove(stock)
            ledger.stirred[stock] = self._movable[stock] = None
        for stock in list(ledger.stirred)[:_REVIEWS_PER_CALL]:
            if self._values.valuations >= enough_valuations:
                break
            del ledger.stirred[stock]
            if stock.fetches:
                self._warmer.call_off_hopeless(stock, now)
            unfinished = self._requests.steer(stock, now) | self._surges.steer(stock, now)
            if unfinished and stock not in self._scheduled:
                self._scheduled.add(stock)
                pause_s = max(_LEAST_REVIEW_S, _REVIEW_SHARE * ledger.fetch_s(stock))
                heapq.heappush(self._reviews, (now + pause_s, stock.name))

    def _sweep(self, now: float) -> None:
        """Looks over all busy versions, once enough has happened to change what they need."""
        ledger, popularity = self._ledger, self._popularity
        busiest = self._standing.busiest()
        releases = [stock for stock in self._releases if popularity.waves(stock)]
        unfinished = self._standing.rebalance(busiest if Lever.STANDING in self._levers else releases, now)
        self._releases = dict.fromkeys(releases if unfinished else ())
        if Lever.REREAD in self._levers:
            count = math.ceil(_FRESH_SHARE * self._fleet.size) if ledger.rates.read < math.inf else 0
            fresh = dict.fromkeys(heapq.nlargest(count, busiest, key=popularity.waves))
            ledger.stirred |= self._surges.kept_fresh | fresh
            self._surges.kept_fresh = fresh
        ledger.stirred |= self._requests.standing
        self._warmer.forgive()
        self._sweep_at = now + max(_LEAST_SWEEP_S, popularity.typical_bytes / ledger.rates.link / 2)
        self._sweep_at_wave = popularity.wave_count + (0 if unfinished else 1 + self._fleet.size // 50)

    def next_sweep_at(self) -> float:
        due = self._levers and self._popularity.wave_count >= self._sweep_at_wave
        return self._sweep_at if due else math.inf

    def next_call_at(self) -> float:
        """When `moves` and `wants` next have work, if nothing happens meanwhile. For the simulator."""
        ledger = self._ledger
        if ledger.stirred or ledger.redirected or ledger.outdated or self._movable:
            return -math.inf
        return min(self.next_sweep_at(), self._reviews[0][0] if self._reviews else math.inf)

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
