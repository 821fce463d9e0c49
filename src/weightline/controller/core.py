"""A controller's parts, wired together. The API sees the cluster through this."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import cached_property, partial
from pathlib import Path
from typing import Any

from weightline.common.config import ControllerConfig
from weightline.controller import purging
from weightline.controller.backups import Backups
from weightline.controller.clock import STARVED_STRETCH, TICK_S, TOLERANCE_S
from weightline.controller.departures import Departures
from weightline.controller.election import Election
from weightline.controller.expiry import Expiry
from weightline.controller.former_mirrors import keep_closing_former_mirrors
from weightline.controller.health import Health
from weightline.controller.hearing import Hearing
from weightline.controller.leader.audit import Audit
from weightline.controller.leader.leadership import Leadership
from weightline.controller.leader.scrub import Scrub
from weightline.controller.leader.upkeep import Upkeep
from weightline.controller.lost_names import LostNames
from weightline.controller.markers import Markers
from weightline.controller.mesh import Mesh
from weightline.controller.messages import (
    AgentNews,
    Ask,
    BetweenControllers,
    Decided,
    Guide,
    Probe,
    Probed,
    Submit,
)
from weightline.controller.mirrors import Mirrors
from weightline.controller.neighbours import keep_telling_neighbours
from weightline.controller.origin_probe import OriginProbe
from weightline.controller.origin_survey import OriginSurvey
from weightline.controller.origin_tokens import OriginTokens
from weightline.controller.pass_holders import keep_suspending_lost_holders
from weightline.controller.promotion import Promotion
from weightline.controller.proposals import Proposals
from weightline.controller.recovery import Recovery
from weightline.controller.retaining import Retainer
from weightline.controller.sessions import agents
from weightline.controller.sessions.balancer import Balancer
from weightline.controller.sessions.holders import Holders
from weightline.controller.sessions.questions import Questions
from weightline.controller.sessions.relay import Relay
from weightline.controller.sessions.senior_sites import SeniorSites
from weightline.controller.sessions.shared_files import SharedFiles
from weightline.controller.sessions.visitors import Visitors
from weightline.controller.store_risks import StoreRisks
from weightline.controller.submitter import RETRY_S, Submitter
from weightline.controller.surroundings import Surroundings
from weightline.controller.sweeping import keep_sweeping
from weightline.net.channel import Channel
from weightline.net.pki.identity import Role
from weightline.net.pki.tokens import TokenFile
from weightline.origin.evidence import Evidence
from weightline.origin.examiner import Examiner
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.policy.scheduler.liveness import SUSPICION_PATIENCE
from weightline.policy.scheduler.settings import Amendment
from weightline.policy.state import Transition
from weightline.policy.telemetry import DEAF, FAILOVER_S, Telemetry
from weightline.protocol.messages import Admitted, Answer, GivingUp, Proving, Query, ToAgent, Visited
from weightline.records.anywhere import Offer
from weightline.records.machines import Machine
from weightline.records.reasons import WeightlineError
from weightline.records.reports import Presence
from weightline.records.starts import Start, StartSpec
from weightline.sites import Sites
from weightline.sites.consent import Consents
from weightline.sites.feeding import Feeding
from weightline.sites.home import Home
from weightline.sites.joining import Joining
from weightline.sites.losses import Losses
from weightline.sites.messages import AboutSites
from weightline.sites.names import SharedNames
from weightline.sites.newcomers import Newcomers
from weightline.sites.proofs import Proofs
from weightline.sites.rulings import Hearsay
from weightline.sites.survey import Survey
from weightline.sites.witnesses import Witnesses

Subscriber = Callable[[list[Transition], list[Start], int], None]

LATE_NEWS_S = 10.0

log = logging.getLogger(__name__)


class Core:
    """One controller: its catalog, its links to the others, its agents and its bid for the lead."""

    def __init__(
        self, config: ControllerConfig, surroundings: Surroundings, amend: Amendment | None = None
    ) -> None:
        self.config = config
        self._surroundings = surroundings
        self._clock, self.catalog = surroundings.clock, surroundings.catalog
        self.replica = self.catalog.replica
        self.now: Callable[[], float] = self._clock.now
        self.monotonic: Callable[[], float] = self._clock.monotonic
        self._expiry = Expiry(config)
        self._subscribers: list[Subscriber] = []
        self._ended: list[Start] = []
        self._newly_silent: list[str] = []
        self._generation: int | None = None
        self._loaded_s = 0.0
        # Each stage builds on those before it. A lambda marks every call that goes the other way.
        self._build_scheduling(amend)
        self._build_sites()
        self._build_sessions()
        self._build_stores()
        self._build_retention()
        self._clock.hears_fleet = lambda: self._sessions.few_are_late(self.telemetry.awaited)
        self.replica.on_news, self.replica.hears_outside = self._mesh.pulse, self._hears_outside
        self.catalog.on_ended, self.catalog.on_change = self._ended.extend, self._catalog_changed

    def _build_scheduling(self, amend: Amendment | None) -> None:
        config, clock, catalog, world = self.config, self._clock, self.catalog, self._surroundings
        self.stores = stores = Stores(Origin(config.origin, world.network))
        self.origin_probe: OriginProbe = OriginProbe(config.name, stores, lambda: not self.names.is_guest)
        self.origin_tokens = OriginTokens(config.agent_origin, stores, lambda: self.recovery.facts.lapsed)
        self.telemetry = telemetry = Telemetry(self._presence_changed)
        links = config.name, world.credentials, world.network, clock, self.replica, catalog
        self._mesh = mesh = Mesh(*links, self._receive, self._dialled, lambda: self._health.fit)
        self._hearing = Hearing(clock, catalog, mesh, telemetry)
        self._health: Health = Health(clock, catalog, mesh)
        self._leadership = leader = Leadership(
            config, clock, catalog, mesh, self._hearing, telemetry, world.rng, amend, self._origin_is_away
        )
        self._relay = Relay(clock, mesh, telemetry, leader.hear, leader.hear_progress, leader.reconnected)
        self._submitter: Submitter = Submitter(
            clock, catalog, mesh, self._health, world.rng, lambda command: self.names.prepare(command)
        )
        self.submit = self._submitter.submit

    def _build_sites(self) -> None:
        clock, world, stores = self._clock, self._surroundings, self.stores
        home = Home(
            self.config,
            self.catalog,
            world.network,
            world.trust,
            world.rng,
            clock.now,
            clock.monotonic,
            lambda: clock.awake_s,
            self.submit,
            self._mesh.send,
            lambda: self.recovery.is_drill,
        )
        self.sites = sites = Sites(home, Joining(home, stores, lambda: self.recovery.secure()))
        self.recovery: Recovery = Recovery(self.config, self.catalog, stores, self._submitter, sites)
        recovery, leader = self.recovery, self._leadership
        self._feeding = Feeding(sites, leader.entrances, self.telemetry.flows, leader.wake)
        self._hearsay = hearsay = Hearsay(sites, recovery.lists_at_origin, recovery.has_listed_rulings)
        self.names: SharedNames = SharedNames(sites, stores, hearsay, recovery.secure)
        self.survey = Survey(sites, hearsay, recovery.lists_at_origin)
        Newcomers(sites, stores, hearsay, recovery.saver_ids)
        self._proofs: Proofs = Proofs(sites, self.names, stores, lambda hashes: self.audit.look_into(hashes))
        losses = Losses(sites, lambda: self.audit.broken())
        self.audit: Audit = Audit(
            self.catalog,
            lambda origin: Examiner(origin.bucket, origin.copies),
            self.submit,
            self._leads,
            self.now,
            self.telemetry.reports,
            stores,
            ask_trusted_site=self._proofs.damage_for_guest,
            found_elsewhere=losses.found_elsewhere,
            site_with=losses.site_with,
            mirrored_among=lambda version, hashes: self.upkeep.mirrored_among(version, hashes),
            on_suspected=lambda name, hashes: self.upkeep.suspect(name, hashes),
        )

    def _build_sessions(self) -> None:
        clock, catalog, telemetry, sites = self._clock, self.catalog, self.telemetry, self.sites
        self._sessions: agents.AgentSessions = agents.AgentSessions(
            clock,
            catalog,
            self._health,
            self._relay,
            self.submit,
            on_answer=lambda machine, answer: self._questions.pass_back(machine, answer),
            refuse_lapsed=self.recovery.refuse_lapsed,
            on_still_revoked=self.recovery.hear_revocations,
            serve=self._serve_agent,
            mirrors=lambda: (self.mirrors.for_agents, self.mirrors.first),
            sign=lambda content: sites.home.trust.sign(content),
        )
        self._balancer = Balancer(clock, catalog, self._mesh, self._health, self._sessions, telemetry)
        self._questions: Questions = Questions(self._mesh, self._sessions, telemetry, self._surroundings.rng)
        self.ask: Callable[[str, Query], Awaitable[Answer]] = self._questions.ask
        self._holders: Holders = Holders(
            catalog,
            telemetry,
            self.ask,
            self.stores,
            lambda hashes, files: self.shared_files.uses_of(hashes, files),
            lambda version: self.proposals.repeat_purge(version),
        )
        self._other_versions = self._holders.other_versions
        self.shared_files: SharedFiles = SharedFiles(sites, self._holders, self.stores)
        self._senior_sites = SeniorSites(sites, self._holders, self._proofs)
        self._visitors = Visitors(
            sites, self._sessions.revocations, telemetry, self._questions, self.names.make_known
        )
        evidence = partial(Evidence, self.stores, keeps_reads=True)
        self.departures = Departures(
            catalog, self._holders, self.audit, evidence, telemetry.reports, self.monotonic, self.submit
        )
        self.lost_names = LostNames(catalog, telemetry, self.ask)
        self.witnesses = Witnesses(
            sites, self.lost_names.were_others, lambda name: name in self.recovery.facts.retired
        )

    def _build_stores(self) -> None:
        self.backups = Backups(self)
        self.mirrors: Mirrors = Mirrors(self)
        self.upkeep: Upkeep = Upkeep(self, self.mirrors, lambda: self.promotion.one_origin(deleting=True))
        self._scrub = Scrub(self, self.mirrors, self.upkeep)
        self._origin_survey = OriginSurvey(self, self._mesh)
        self.election = Election(self, self._origin_survey.who_reaches)
        self.promotion: Promotion = Promotion(self, self.mirrors, self.upkeep, self.election)
        self.store_risks = StoreRisks(self, self.mirrors)

    def _build_retention(self) -> None:
        self._markers = Markers(self)
        self.proposals: Proposals = Proposals(self)
        self.retainer = Retainer(self)
        self._consents = Consents(
            self.sites,
            self.recovery.secure,
            self.await_fleet,
            self.recovery.saver_ids,
            self.retainer.hear_gate,
            lambda version: self.origin.note_saved(version, self.catalog.cluster),
        )
        self.names.before_use = self._before_use
        self.recovery.hear_missed_rulings = self._markers.precede_recovery

    async def _before_use(self, versions: list[str]) -> None:
        await self._consents.ask_back(versions)
        await self._markers.free(versions)

    @property
    def origin(self) -> Origin:
        """The present one, which a promotion replaces."""
        return self.stores.origin

    @cached_property
    def tokens(self) -> TokenFile:
        return TokenFile(self.config.tokens_file)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.run_scheduling())
            tasks.create_task(self.recovery.run())
            tasks.create_task(self.recovery.beacon.run())
            tasks.create_task(self.backups.run())
            for work in (
                self.audit.run,
                self.mirrors.run,
                self.keep_up_stores,
                self.promotion.run,
                self.election.run,
                self.store_risks.run,
            ):
                tasks.create_task(work())
            tasks.create_task(keep_telling_neighbours(self))
            tasks.create_task(keep_sweeping(self))
            tasks.create_task(self.departures.see_off(self._leads, self.now))
            tasks.create_task(self.origin_probe.run())
            tasks.create_task(
                self._other_versions.run(Path(self.config.etcd_credentials) / "other-versions.json")
            )
            tasks.create_task(self.lost_names.run(Path(self.config.etcd_credentials) / "saved-names.json"))
            tasks.create_task(self.origin_tokens.run())
            tasks.create_task(keep_suspending_lost_holders(self))
            tasks.create_task(keep_closing_former_mirrors(self))

    async def keep_up_stores(self) -> None:
        await self.upkeep.run(self._scrub.sample, self._scrub.go_round)

    async def run_scheduling(self) -> None:
        """All of `run` but the work on the origin. It reaches the world only through its surroundings."""
        async with asyncio.TaskGroup() as tasks:
            for work in (self._listen, self.replica.run, self.catalog.run, self._leadership.run, self._tick):
                tasks.create_task(work())
            tasks.create_task(self._feeding.run())
            tasks.create_task(self.names.quorum.run())
            tasks.create_task(self.names.keep_importing_adopted())
            tasks.create_task(self._markers.run())
            tasks.create_task(self._consents.run())
            tasks.create_task(purging.keep_asking(self))
            tasks.create_task(self.retainer.run(self._leads))
            for work in (self.sites.run, self.names.run, self.names.registrar.run, self._hearsay.run):
                tasks.create_task(work())

    async def barrier(self) -> None:
        """Waits until the image has every earlier commit, trying again through a failover."""
        self._health.refuse_if_others_serve()
        await self.catalog.barrier(self._health.hold_calls_s)

    async def await_fleet(self, only: str | None = None) -> None:
        """Returns once this controller can say which machines are silent, or whether that one is.

        After a restart of all controllers, it lets agents report first.
        """
        until_s = self._loaded_s + FAILOVER_S
        while self._clock.awake_s < until_s and not self._leadership.scheduler.liveness.settled:
            await asyncio.sleep(RETRY_S)
        telemetry, machines = self.telemetry, self.catalog.state.machines
        while any(only in (None, n) and n in machines and not machines[n].dead for n in telemetry.unsure):
            if telemetry.deaf:
                raise WeightlineError.of(DEAF)
            await asyncio.sleep(TICK_S)

    def subscribe(self, subscriber: Subscriber) -> Callable[[], None]:
        self._subscribers.append(subscriber)
        return lambda: self._subscribers.remove(subscriber)

    def leader(self) -> str | None:
        return self.catalog.fence.leader if self.catalog.fence else None

    def controllers(self) -> dict[str, str]:
        states = self.replica.states().items()
        return {name: "down" if self._mesh.has_hung_up(name) else state for name, state in states}

    def is_starved(self) -> bool:
        return self._clock.stretch > STARVED_STRETCH

    def agents(self) -> int:
        return len(self._sessions)

    def explain(self, start: Start, machines: list[str]) -> dict[str, str]:
        return self._leadership.scheduler.planner.explain(start.spec, machines, self.now(), start.deployment)

    def offer(self, site: str, spec: StartSpec) -> Offer:
        return self._leadership.scheduler.anywhere.offer(site, spec)

    def notices(self) -> list[str]:
        notices = (
            self.catalog.notices() + self.recovery.notices() + self.backups.notices() + self.audit.notices()
        )
        notices += (
            self.origin_probe.notices() + self.origin_tokens.notices() + self._expiry.notices(self.now())
        )
        notices += self.mirrors.notices() + self.promotion.notices() + self.election.notices()
        if problem := self.tokens.problem():
            notices.append(f"on {self.config.name}, {problem}")
        if abs(skew_s := self._clock.wall() - self.now()) > 2 * TOLERANCE_S:
            notices.append(
                f"the clock of {self.config.name} is {skew_s:+.0f} s off from the others'; set it by NTP"
            )
        if self._leadership.scheduler.liveness.suspects_itself:
            notices.append(
                "over a third of the fleet is silent, so the fault may be the controllers': machines are "
                f"declared dead only after {self.config.dead_after_s * SUSPICION_PATIENCE:g} s"
            )
        notices += self.sites.notices() + self._hearsay.notices() + self.proposals.notices()
        notices += self._hearing.notices() + self.telemetry.notices(self.monotonic())
        return notices + self._leadership.scheduler.notices(self.now())

    def _leads(self) -> bool:
        return self.leader() == self.config.name

    def _origin_is_away(self, version: str) -> bool:
        return self.origin_probe.is_away() and not self.mirrors.can_give(version)

    async def _serve_agent(
        self, machine: str, asked: GivingUp | Proving | Visited, send: Callable[[ToAgent], None]
    ) -> None:
        match asked:
            case GivingUp():
                await self._holders.answer(machine, asked, send, self._senior_sites.holding)
            case Proving():
                await self._senior_sites.answer(machine, asked, send)
            case Visited(id=number):
                await self._visitors.answer(machine, asked, lambda answer: send(Admitted(number, answer)))

    async def _hears_outside(self) -> bool:
        return self._sessions.are_calling or await self.recovery.beacon.look() or self._sessions.are_calling

    async def _listen(self) -> None:
        network = self._surroundings.network
        await self._surroundings.listen(lambda: network.channel(agents.DECODER, None, self._accept))

    async def _tick(self) -> None:
        links = self._mesh, self._hearing, self._health
        while True:
            for part in (self._clock, *links, self._sessions, self._relay, self._balancer):
                part.tick()
            self._sessions.pace_progress(self.telemetry.working)
            self.replica.stretch_limits(self._clock.stretch)
            if self._newly_silent:
                # A line for each would hold up the loop for most of a second when a whole fleet is cut off.
                log.info("machines are silent", extra={"machines": self._newly_silent})
                self._newly_silent = []
            if self._clock.agree(at_once=not self.catalog.loaded) and self.catalog.loaded:
                log.warning("the controllers' clocks have jumped, so the scheduler starts over")
                self._leadership.start_over()
            await asyncio.sleep(TICK_S)

    def _accept(self, channel: Channel[Any]) -> None:
        match channel.peer.role:
            case Role.AGENT:
                self._sessions.accept(channel)
            case Role.CONTROLLER:
                self._mesh.accept(channel)
            case Role.VISITOR:
                self.sites.links.accept(channel)

    def _dialled(self, controller: str) -> None:
        self._relay.introduce(controller)
        self.sites.dialled(controller)
        if controller == self.leader():
            self._submitter.resend()
        for machine in self.telemetry.claimed_by(controller):
            self._leadership.reconnected(machine)

    def _receive(self, sender: str, message: BetweenControllers) -> None:
        match message:
            case AgentNews():
                self._relay.receive(sender, message)
            case Guide():
                for machine, guidance in message.guidance.items():
                    self._sessions.guide(machine, guidance)
            case Submit():
                self._leadership.submit(sender, message)
            case Decided():
                self._submitter.decided(message)
            case Ask():
                self._questions.pass_on(sender, message)
            case Probe() | Probed():
                self._origin_survey.receive(sender, message)
            case Answer():
                self._questions.answered(message)
            case _ if isinstance(message, AboutSites):
                self.sites.from_controller(sender, message)

    def _presence_changed(self, machine: str, presence: Presence) -> None:
        if presence is Presence.SILENT:
            self._newly_silent.append(machine)
        self._leadership.set_presence(machine, presence)

    def _begin_generation(self) -> None:
        """After a restore, revisions and incarnations may be lower, so all that agents said is void."""
        if self._relay.begin_generation(self.catalog.generation):
            self._sessions.disconnect_all()
            self._leadership.start_over()
        if self.catalog.recovering:
            self.audit.recall_marks()
        self._generation, self._loaded_s = self.catalog.generation, self._clock.awake_s

    def _drop_late_news(self, machine: str) -> None:
        """Another controller may have relayed a machine's last words after this one had forgotten it."""
        if machine not in self.catalog.state.machines and not self.telemetry.homes(machine):
            self.telemetry.forget(machine)

    def _catalog_changed(self, transitions: list[Transition]) -> None:
        if self.catalog.generation != self._generation:
            self._begin_generation()
        self._sessions.catalog_changed(transitions)
        self._leadership.catalog_changed(transitions)
        now = self.monotonic()
        for old, new in transitions:
            if type(new) is Start:
                self.telemetry.start_changed(old if type(old) is Start else None, new, now)
            elif type(old) is Start:
                self.telemetry.start_changed(old, None, now)
            elif isinstance(new, Machine):
                self.telemetry.expect(new.name, self._clock.listening_s)
            elif isinstance(old, Machine):
                self.telemetry.forget(old.name)
                asyncio.get_running_loop().call_later(LATE_NEWS_S, self._drop_late_news, old.name)
        self._submitter.catalog_changed()
        others = [pair for pair in transitions if type(pair[0] or pair[1]) is not Start]
        self.recovery.catalog_changed(others)
        self.sites.catalog_changed(others)
        self._hearsay.catalog_changed(others)
        self.names.quorum.catalog_changed(others)
        self.mirrors.catalog_changed(others)
        self.store_risks.catalog_changed(others)
        self.upkeep.catalog_changed(others)
        self.audit.catalog_changed(others)
        self.departures.catalog_changed(others)
        self._other_versions.catalog_changed(others)
        self.lost_names.catalog_changed(others)
        self.origin_tokens.catalog_changed(others, self.catalog.state.sites)
        ended = self._ended.copy()
        self._ended.clear()
        for subscriber in self._subscribers.copy():
            subscriber(transitions, ended, self.catalog.revision)
