"""Joining what the planner wants on each disk with the fan-out's plan for getting it there."""

from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from math import inf
from random import Random

from msgspec.structs import replace

from weightline.policy import progress
from weightline.policy.agent import line
from weightline.policy.fanout import Fanout, Receiver
from weightline.policy.fanout.planner import FEEDS_A_STEP
from weightline.policy.fanout.routes import fallback_route
from weightline.policy.planner import Planner
from weightline.policy.scheduler import cargo
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.liveness import Liveness
from weightline.policy.scheduler.rebuilding import Rebuilding
from weightline.policy.sites.entrances import Entrances
from weightline.policy.sites.trees import stripes_among_sites
from weightline.policy.telemetry import work_on
from weightline.records.guidance import Guidance, Wants
from weightline.records.manifests import Share
from weightline.records.names import is_delta
from weightline.records.plans import FetchPlan, Peer
from weightline.records.reasons import Code
from weightline.records.reports import CopyWork, Phase, Report
from weightline.records.starts import State
from weightline.records.versions import Version

REPLAN_S = 0.25
REPLAN_IN_LINE_S = 10.0
"""While all its receivers have a version in a long line. It is planned at once when one begins or leaves."""
REST_S_A_FEED = 0.000_06
"""The pause between plans, for each stripe of each receiver.

Reviewing one takes about 10 us, so routine planning uses a sixth of the leader's time.
"""
LEAST_FEEDS = 20
"""The smallest fan-out takes as long to review as so many."""
REST_WHILE_BEHIND = 4
"""While commands wait for the leader, pauses are this many times longer, and only a start's need ends one."""
REST_SAVED_S = 0.1
"""How much unused pause may be saved up, so that several small fan-outs can be planned in one step."""
PAUSE_S_A_PLAN, UNPAUSED_PLANS = 0.000_2, 64
"""A machine with thousands of fetches gets its guidance less often."""
PLANNED_AT_EACH_END = line.MOST_AT_ONCE
"""Of a long line of fetches. One in between gets its trees only once its agent has begun it."""
RECEIVERS_A_STEP = 1_000
FEW_NEWCOMERS, NEWCOMERS_SHARE = 8, 1 / 32
"""While more than both are still to be advised, a fan-out waits for them, so as to build its trees once."""
MIN_HOLDERS_OFFERED = 32
MOST_HOLDERS_OFFERED = 1000
"""While a receiver has no source and the origin fails it, since it may reach only a few of them."""
GUIDANCE = "the guidance of"
_NO_WANTS = Wants()


@dataclass
class _Swarm:
    cargo: Version
    split: tuple[Share, ...]
    """It stays as it was at first, since a receiver must begin again when it changes."""
    is_whole: bool
    """It brings all of the copy of its name, to any machine."""
    receivers: dict[str, None] = field(default_factory=dict)
    sources: dict[str, None] = field(default_factory=dict)
    """Former receivers and a sample of other holders: the planner never sees a whole fleet of them."""
    plans: dict[str, FetchPlan] = field(default_factory=dict)
    """Kept until the fan-out has seen the machine leave, since it repeats none for one that comes back."""
    unplanned: dict[str, None] = field(default_factory=dict)
    """The machines whose guidance waits for the next plan."""
    fallbacks: dict[str, FetchPlan] = field(default_factory=dict)
    """Those of `plans` that are for machines which rebuild, and so are in no tree."""
    replan_at: float = 0.0
    """Zero if a machine is waiting for its plan."""
    stands_in_line: bool = False
    is_pressing: bool = False
    """A start may be held up until the next plan."""
    replanning: Iterator[bool] | None = None
    """Says after each step whether it has finished."""
    last_step: int = 0
    """The swarm that has waited longest goes first."""

    @property
    def owes_plans(self) -> bool:
        return not self.replan_at or self.replanning is not None

    def expect_news(self, now: float) -> None:
        if self.replan_at > now + REPLAN_S and self.stands_in_line:
            self.replan_at = now


class Guide:
    """Works out each machine's guidance, and when to send it. It lives for one term of leadership."""

    def __init__(
        self,
        cache: SchedulerCache,
        planner: Planner,
        liveness: Liveness,
        fanout: Fanout,
        rng: Random,
        entrances: Entrances,
    ) -> None:
        entrances.begin_term()
        self._entrances = entrances
        self._cache = cache
        self._planner = planner
        self._liveness = liveness
        self._fanout = fanout
        self._rng = rng
        self._rebuilding = Rebuilding(cache, self._is_reachable)
        self._wants: dict[str, Wants] = {}
        self._fetching: dict[str, dict[str, str]] = {}
        """By machine: its trees, each with the copy that it fills."""
        self._swarms: dict[str, _Swarm] = {}
        self._unsent: dict[str, None] = {}
        self._awaited: dict[str, set[str]] = {}
        """By machine, for one step: the versions of its queued starts."""
        self._sent_at: dict[str, float] = {}
        self._sequence = 0
        self._rested_at = 0.0

    @property
    def unfinished(self) -> bool:
        return any(swarm.owes_plans for swarm in self._swarms.values())

    def resend(self, machine: str) -> None:
        self._unsent[machine] = None

    def review(self, name: str) -> None:
        """Makes the machine a receiver of what it should fetch, and of what it is repairing by itself."""
        self._cache.defects.attend(GUIDANCE, name, self._review, name)

    def _review(self, name: str) -> None:
        cache = self._cache
        machine = cache.state.machines.get(name)
        if machine is None:
            self._wants.pop(name, None)
        asked = (*self._wants.get(name, _NO_WANTS).fetch, *self._rebuilding.for_others.get(name, ()))
        if self._rebuilding.review(name, asked):
            self._unsent[name] = None
        versions: dict[str, str] = {}
        self._entrances.gateways.pop(name, None)
        if machine and self._is_reachable(name):
            if machine.spec.gateway:
                self._entrances.gateways[name] = machine.spec.gateway
            report = cache.report_of(machine)
            if not (asked or (report and report.work) or name in self._fetching):
                return
            under_way = [
                work.version for work in (report.work if report else ()) if work.phase is Phase.FETCHING
            ]
            for swarm in filter(None, map(self._swarms.get, under_way)):
                swarm.expect_news(cache.now)
            wanted = dict.fromkeys((*asked[:PLANNED_AT_EACH_END], *asked[-PLANNED_AT_EACH_END:], *under_way))
            versions = {tree: copy for copy in wanted for tree in self._trees_for(name, copy)}
        before = self._fetching.pop(name, {})
        if versions:
            self._fetching[name] = versions
        for version in versions:
            if version not in before:
                swarm = self._swarms[version] = self._swarms.get(version) or self._new_swarm(version)
                swarm.receivers[name] = None
                swarm.replan_at = 0.0
            if name not in (swarm := self._swarms[version]).plans and not swarm.is_pressing:
                swarm.is_pressing = self._planner.is_awaited_on(name)
        for version in before:
            if version not in versions:
                swarm = self._swarms[version]
                del swarm.receivers[name]
                if name in swarm.unplanned:
                    self._unsent[name] = swarm.unplanned.pop(name)
                swarm.sources[name] = None
                swarm.expect_news(cache.now)
                if not self._is_reachable(name):
                    swarm.replan_at, swarm.is_pressing = 0.0, True

    def _trees_for(self, machine: str, copy: str) -> list[str]:
        state, swarm = self._cache.state, self._swarms.get(copy)
        if swarm and swarm.is_whole and machine not in self._rebuilding.advice and copy in state.versions:
            return [copy]
        trees = cargo.trees_for(state, machine, copy, swarm.split if swarm else cargo.split_of(state, copy))
        if rebuild := self._rebuilding.advice.get(machine, {}).get(copy):
            trees += (tree for delta in rebuild.deltas for tree in cargo.trees_for(state, machine, delta, ()))
        return trees

    def _new_swarm(self, tree: str) -> _Swarm:
        state = self._cache.state
        record, split = state.versions.get(tree), cargo.split_of(state, tree)
        is_whole = record is not None and not split and cargo.has_one_tree(state, record)
        return _Swarm(cargo.record_of(state, tree), split, is_whole)

    def step(self, behind: bool = False) -> dict[str, Guidance]:
        cache = self._cache
        self._awaited.clear()
        for machine, wants in self._planner.wants(cache.now, behind).items():
            self._wants[machine] = wants
            self._unsent[machine] = None
            self.review(machine)
        self._fanout.lag_s = progress.ROUND_S if len(self._fetching) > progress.CROWD else 0.0
        # A new leader first answers the calls that have waited for it.
        feeds_left = FEEDS_A_STEP if self._sequence else 0
        for version, swarm in sorted(self._swarms.items(), key=lambda each: each[1].last_step):
            if not swarm.receivers:
                del self._swarms[version]
                self._end_trees(version)
            elif feeds_left > 0:
                at_once = swarm.owes_plans and (swarm.is_pressing or not behind)
                if not at_once and cache.now < max(
                    self._rested_at, 0 if swarm.replanning else swarm.replan_at
                ):
                    continue
                if not swarm.replanning and self._is_gathering(version, swarm):
                    continue
                feeds = len(swarm.receivers) * self._fanout.stripes(swarm.cargo) + len(swarm.sources)
                # The other swarms may have to wait for the next step, so that commits go on in between.
                feeds_left -= feeds
                swarm.last_step = self._sequence
                if not at_once:
                    charged = REST_WHILE_BEHIND * min(feeds, FEEDS_A_STEP) if behind else feeds
                    self._rested_at = (
                        max(self._rested_at, cache.now - REST_SAVED_S)
                        + max(charged, LEAST_FEEDS) * REST_S_A_FEED
                    )
                if not cache.defects.attend("the fan-out of", version, self._plan_further, version):
                    # Its receivers fetch as they do while nobody leads.
                    swarm.replan_at, swarm.replanning = cache.now + REPLAN_S, None
                    self._take_plans(swarm, (), {})
        for swarm in filter(None, map(self._swarms.get, self._entrances.step(cache.now))):
            self._unsent |= dict.fromkeys(name for name, plan in swarm.plans.items() if plan.reads_origin)
        self._sequence += 1
        return self._take_unsent()

    def _is_gathering(self, tree: str, swarm: _Swarm) -> bool:
        first, few = next(iter(swarm.receivers)), max(FEW_NEWCOMERS, NEWCOMERS_SHARE * len(swarm.receivers))
        fetch = self._planner.fetch_of(first, self._fetching[first][tree])
        if fetch is None or len(fetch.version.fetches) <= len(swarm.receivers) + few:
            return False
        newcomers = (host.name for host in fetch.version.fetches if host.name not in swarm.receivers)
        return sum(map(self._planner.owes_wants, newcomers)) > few

    def _plan_further(self, version: str) -> None:
        swarm = self._swarms[version]
        swarm.replanning = swarm.replanning or self._replan(version, swarm)
        if next(swarm.replanning):
            swarm.replanning = None

    def _end_trees(self, version: str) -> None:
        self._fanout.end(version)
        self._entrances.end(version, bool(self._cache.state.sources(version)), self._cache.now)
        self._planner.set_slow(version, set())
        swarm = self._swarms.get(version)
        for name in self._rebuilding.dismiss(version, swarm.receivers if swarm else ()):
            self.review(name)

    def _take_unsent(self) -> dict[str, Guidance]:
        """The guidance to send now.

        That of a machine which still lacks a plan is held back, or it would turn to the origin. So is
        that of one which a new leader has not looked at yet, or it would forget which copies to keep.
        """
        guidance: dict[str, Guidance] = {}
        add = partial(self._add_if_ready, guidance)
        for name in list(self._unsent):
            if not self._cache.defects.attend(GUIDANCE, name, add, name):
                del self._unsent[name]
        return guidance

    def _add_if_ready(self, guidance: dict[str, Guidance], name: str) -> None:
        if name not in self._wants and self._planner.owes_wants(name):
            return
        size = max(len(self._fetching.get(name, ())), len(self._wants.get(name, _NO_WANTS).fetch))
        pause_s = PAUSE_S_A_PLAN * (size - UNPAUSED_PLANS)
        if 0 <= self._cache.now - self._sent_at.get(name, -inf) < pause_s:
            return
        if name in self._rebuilding.advice:
            # Guidance that names a delta that has been purged since would never be delivered.
            self.review(name)
        swarms = {version: self._swarms[version] for version in self._fetching.get(name, ())}
        del self._unsent[name]
        if owing := [swarm for swarm in swarms.values() if swarm.owes_plans and name not in swarm.plans]:
            owing[-1].unplanned[name] = None
            return
        if pause_s > 0:
            self._sent_at[name] = self._cache.now
        plans = {
            version: swarm.fallbacks.get(name) or self._entrances.routed(version, swarm.plans[name])
            for version, swarm in swarms.items()
            if name in swarm.plans
        }
        for version, swarm in swarms.items():
            if swarm.split and version in plans:
                plans[version] = replace(plans[version], split=swarm.split)
        wants, rebuilds = self._wants.get(name, _NO_WANTS), self._rebuilding.advice.get(name, {})
        if rebuilds:
            more = (each for copy, rebuild in rebuilds.items() for each in (copy, *rebuild.deltas))
            wants = replace(wants, fetch=tuple(dict.fromkeys((*wants.fetch, *more))))
        guidance[name] = Guidance(self._cache.epoch, self._sequence, wants, plans, rebuilds)

    def _replan(self, version: str, swarm: _Swarm) -> Iterator[bool]:
        cache = self._cache
        swarm.replan_at = progress.next_gathered_at(cache.now) if self._fanout.lag_s else cache.now + REPLAN_S
        size = swarm.cargo.manifest.bytes
        receivers, rebuilders = {}, self._rebuilders(version, swarm)
        for count, name in enumerate(list(swarm.receivers), 1):
            if name in swarm.receivers and name not in rebuilders:
                receivers[name] = self._receiver(name, version)
            if count % RECEIVERS_A_STEP == 0:
                yield False
        holders = {name: self._peer(name) for name in self._sources(version, swarm, receivers)}
        if rebuilders or swarm.fallbacks:
            self._stand_by(swarm, rebuilders, [*holders.values()])
            holders |= {
                n: self._peer(n) for n in islice(rebuilders, MIN_HOLDERS_OFFERED + 2 * len(receivers))
            }
        if not receivers:
            self._take_plans(swarm, receivers, {})
            self._end_trees(version)
            yield True
        self._fanout.is_in_a_site = self._entrances.neighbours.own() is not None
        self._entrances.find_ways_out(swarm.cargo)
        enters = self._entrances.concerns(version, bool(holders))
        stripes = stripes_among_sites(size) if enters else None
        began_at = cache.now
        feeds_afar = self._entrances.feeds_others(version)
        steps = self._fanout.plan_in_steps(swarm.cargo, receivers, holders, began_at, stripes, feeds_afar)
        while (changed := next(steps)) is None:
            yield False
        self._take_plans(swarm, receivers, changed)
        burst = self._fanout.burst(version)
        burst.sent(changed, began_at, cache.now)
        self._planner.set_slow(version, self._fanout.slow(version))
        swarm.stands_in_line = swarm.is_whole and not (enters or rebuilders) and self._is_in_line(version)
        if swarm.stands_in_line and swarm.replan_at:
            swarm.replan_at = cache.now + REPLAN_IN_LINE_S
        if enters:
            tops = [receivers[name] if name else None for name in burst.tops()]
            self._entrances.observe(swarm.cargo, tops, bool(holders), burst.spare_slots(), cache.now)
        yield True

    def _is_in_line(self, copy: str) -> bool:
        fetches = (self._planner.fetch_of(name, copy) for name in self._swarms[copy].receivers)
        return all(fetch and fetch.stands_in_line for fetch in fetches)

    def _take_plans(self, swarm: _Swarm, receivers: Container[str], changed: dict[str, FetchPlan]) -> None:
        kept = {name: plan for name, plan in swarm.plans.items() if name in receivers}
        swarm.plans = kept | changed | swarm.fallbacks
        self._unsent |= swarm.unplanned | dict.fromkeys(changed)
        swarm.unplanned = {}
        swarm.is_pressing &= not swarm.replan_at and (
            any(map(self._planner.is_awaited_on, swarm.receivers.keys() - swarm.plans.keys()))
            or not all(map(self._is_reachable, swarm.plans.keys() - swarm.receivers.keys()))
        )

    def _rebuilders(self, version: str, swarm: _Swarm) -> dict[str, None]:
        """To the trees they are holders. With none of either, a holder of the base is asked to be one."""
        rebuilding, state = self._rebuilding, self._cache.state
        if not swarm.cargo.delta:
            return {}

        def find() -> dict[str, None]:
            return {
                n: None for n in swarm.receivers if rebuilding.is_rebuilding(n, self._fetching[n][version])
            }

        if (found := find()) or any(map(self._is_reachable, state.sources(version))):
            return found
        wanting = [name for name in swarm.receivers if version in self._wants.get(name, _NO_WANTS).fetch]
        for name in rebuilding.find_volunteer(version, wanting):
            self.review(name)
        return find()

    def _stand_by(self, swarm: _Swarm, rebuilders: dict[str, None], holders: list[Peer]) -> None:
        before, swarm.fallbacks, stripes = swarm.fallbacks, {}, self._fanout.stripes(swarm.cargo)
        for name in rebuilders:
            plan = before.get(name)
            if plan is None or plan.stripes != stripes or (holders and plan.reads_origin):
                plan = self._entrances.confined(FetchPlan((fallback_route(name, holders),), stripes=stripes))
                self._unsent[name] = None
            swarm.fallbacks[name] = plan

    def _receiver(self, name: str, version: str) -> Receiver:
        copy = self._fetching[name][version]
        report = self._cache.reports.get(name)
        if report and report.incarnation != self._cache.state.machines[name].incarnation:
            report = None  # The connections that it lists have ended with that agent.
        work = work_on(report, copy)
        is_awaited = self._is_awaited(name, version)
        if is_delta(version):
            share = work if copy == version else _work_on_share(report, version)
            roomless = bool(share and share.reason and share.reason.code is Code.NO_DISK_SPACE)
        elif work:
            roomless = work.reason is not None and work.reason.cause == "last_copy"
        else:
            room, size = report.custody if report else None, cargo.bytes_of(self._cache.state, copy)
            roomless = room is not None and not room.can_begin(size, is_awaited)
        work = work if copy == version else _work_on_share(report, version)
        is_way_out = self._entrances.is_way_out(name)
        return Receiver(self._peer(name), is_awaited, work, roomless, is_way_out)

    def _sources(self, version: str, swarm: _Swarm, receivers: dict[str, Receiver]) -> list[str]:
        holders = self._cache.state.sources(version)
        if not any(map(self._is_reachable, holders)):
            holders = self._cache.state.stopgaps(version)
        if not swarm.plans:  # An earlier leader may have chosen holders, and they should stay in use.
            details = (each.work.detail for each in receivers.values() if each.work and each.work.detail)
            swarm.sources |= dict.fromkeys(name for detail in details for name in detail.sources)

        def can_serve(name: str) -> bool:
            return name in holders and name not in swarm.receivers and self._is_reachable(name)

        sources = dict.fromkeys(filter(can_serve, swarm.sources))
        enough = MIN_HOLDERS_OFFERED + 2 * len(swarm.receivers)
        if any(map(_is_stranded, receivers.values())):
            enough = max(enough, MOST_HOLDERS_OFFERED)
        if len(sources) < min(enough, len(holders)):
            sample = self._rng.sample(list(holders), min(len(holders), 2 * enough))
            sources |= dict.fromkeys(filter(can_serve, sample))
        swarm.sources = sources
        return list(sources)

    def _is_reachable(self, name: str) -> bool:
        machine = self._cache.state.machines.get(name)
        return machine is not None and not machine.dead and not self._liveness.is_silent(name)

    def _is_awaited(self, machine: str, version: str) -> bool:
        if (fetch := self._planner.fetch_of(machine, self._fetching[machine][version])) and fetch.is_awaited:
            return True
        if machine not in self._awaited:
            queued = (s for s in self._cache.state.starts_on[machine].values() if s.state is State.QUEUED)
            copies = [copy for start in queued for copy in start.spec.versions]
            copies += self._rebuilding.for_others.get(machine, ())
            copies += self._planner.awaited_by_servers(machine)
            planned = set(self._fetching[machine].values()) if len(copies) > 2 * PLANNED_AT_EACH_END else None
            copies = [copy for copy in copies if planned is None or copy in planned]
            self._awaited[machine] = {tree for copy in copies for tree in self._trees_for(machine, copy)}
        return version in self._awaited[machine]

    def _peer(self, name: str) -> Peer:
        spec = self._cache.state.machines[name].spec
        return Peer(name, spec.rack, spec.peer_address)


def _work_on_share(report: Report | None, name: str) -> CopyWork | None:
    """Of two parts that arrive on one machine, only one fetches the large files that they share."""
    found = (each for work in (report.work if report else ()) for each in work.shares if each.version == name)
    return min(found, key=lambda each: each.done_bytes, default=None)


def _is_stranded(receiver: Receiver) -> bool:
    detail = receiver.work and receiver.work.detail
    return bool(detail and any(stripe.is_stranded for stripe in detail.stripes))
