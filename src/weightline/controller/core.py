"""A controller's parts, wired together. The API sees the cluster through this."""

import asyncio
import logging
from collections.abc import Callable
from functools import cached_property
from pathlib import Path
from typing import Any

from weightline.common.config import ControllerConfig
from weightline.controller.absentees import Absentees
from weightline.controller.backups import Backups
from weightline.controller.clock import STARVED_STRETCH, TICK_S, TOLERANCE_S
from weightline.controller.departures import Departures
from weightline.controller.expiry import Expiry
from weightline.controller.health import Health
from weightline.controller.hearing import Hearing
from weightline.controller.imports import Imports
from weightline.controller.leader.audit import Audit
from weightline.controller.leader.leadership import Leadership
from weightline.controller.leader.upkeep import Upkeep
from weightline.controller.lost_names import LostNames
from weightline.controller.mesh import Mesh
from weightline.controller.messages import AgentNews, Ask, BetweenControllers, Decided, Guide, Submit
from weightline.controller.mirrors import Mirrors
from weightline.controller.neighbours import keep_telling_neighbours
from weightline.controller.origin_probe import OriginProbe
from weightline.controller.origin_tokens import OriginTokens
from weightline.controller.pass_holders import keep_suspending_lost_holders
from weightline.controller.promotion import Promotion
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
from weightline.origin.stores import Stores
from weightline.policy.scheduler.liveness import SUSPICION_PATIENCE
from weightline.policy.scheduler.settings import Amendment
from weightline.policy.state import Transition
from weightline.policy.telemetry import DEAF, FAILOVER_S, Telemetry
from weightline.protocol.messages import Answer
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

log = logging.getLogger(__name__)


class Core:
    """One controller: its catalog, its links to the others, its agents and its bid for the lead."""

    def __init__(
        self, config: ControllerConfig, surroundings: Surroundings, amend: Amendment | None = None
    ) -> None:
        self.config = config
        self._surroundings = surroundings
        self._clock = clock = surroundings.clock
        network, rng = surroundings.network, surroundings.rng
        self._expiry = Expiry(config)
        self._subscribers: list[Subscriber] = []
        self._ended: list[Start] = []
        self._newly_silent: list[str] = []
        self._generation: int | None = None
        self._loaded_s = 0.0
        self.catalog = catalog = surroundings.catalog
        self.replica = catalog.replica
        self.origin = Stores(config.origin, network)
        self.origin_probe = OriginProbe(config.name, self.origin.bucket, lambda: not self.names.is_guest)
        self.origin_tokens = OriginTokens(config.agent_origin, self.origin.bucket)
        self.origin_tokens.mirrors = lambda: [each.bucket for each in self.origin.mirrors]
        self.telemetry = Telemetry(self._presence_changed)
        self._mesh = mesh = Mesh(config.name, surroundings.credentials, network, clock, self.replica, catalog)
        self._hearing = Hearing(clock, catalog, mesh, self.telemetry)
        self._leadership = Leadership(config, clock, catalog, mesh, self._hearing, self.telemetry, rng, amend)
        self._leadership.origin_is_away = lambda name: (
            self.origin_probe.is_away() and not self.mirrors.can_give(name)
        )
        self._relay = Relay(clock, mesh, self.telemetry)
        self._health = Health(clock, catalog, mesh)
        self._submitter = Submitter(clock, catalog, mesh, self._health, rng)
        home = Home(
            config,
            catalog,
            network,
            surroundings.trust,
            rng,
            clock.now,
            clock.monotonic,
            lambda: clock.awake_s,
            self._submitter.submit,
            mesh.send,
            lambda: self.recovery.is_drill,
        )
        self.sites = Sites(home, Joining(home, self.origin.bucket, lambda: self.recovery.secure()))
        self.recovery: Recovery = Recovery(config, catalog, self.origin, self._submitter, self.sites)
        self.audit = Audit(
            catalog,
            Examiner(self.origin.bucket, self.origin.copies),
            self._submitter.submit,
            lambda: self.leader() == config.name,
            clock.now,
            self.telemetry.reports,
            self.origin,
        )
        self._sessions = agents.AgentSessions(
            clock, catalog, self._health, self._relay, self._submitter.submit
        )
        self._sessions.revocations.sign = lambda content: self.sites.home.trust.sign(content)
        self._sessions.on_still_revoked = self.recovery.hear_revocations
        self._balancer = Balancer(clock, catalog, mesh, self._health, self._sessions, self.telemetry)
        self._questions = Questions(mesh, self._sessions, self.telemetry, rng)
        holders = Holders(catalog, self.telemetry, self._questions.ask, self.origin)
        self.shared_files = SharedFiles(self.sites, holders, self.origin)
        holders.uses_elsewhere = self.shared_files.uses_of
        holders.repeat_purge = lambda version: self.consents.repeat_purge(version)
        self._sessions.on_giving_up = holders.answer
        self._feeding = Feeding(
            self.sites, self._leadership.entrances, self.telemetry.flows, self._leadership.wake
        )
        self._other_versions = holders.other_versions
        self.departures = Departures(
            catalog,
            holders,
            self.audit,
            lambda: Evidence(self.origin, keeps_reads=True),
            self.telemetry.reports,
            clock.monotonic,
            self._submitter.submit,
        )

        self._hearsay = Hearsay(self.sites)
        self.names = SharedNames(
            self.sites, self.origin, self._hearsay, self.recovery.lists_at_origin, self.recovery.secure
        )
        self.survey = Survey(self.sites, self._hearsay, self.recovery.lists_at_origin)
        Newcomers(self.sites, self.origin, self._hearsay, self.recovery.saver_ids)
        self.retainer = Retainer(self)
        self.backups = Backups(self)
        self.imports, self.absentees = Imports(self), Absentees(self)
        self.names.imports, self.recovery.hear_missed_rulings = self.imports, self.imports.precede_recovery
        self.consents = Consents(
            self.sites,
            self.recovery.secure,
            self.await_fleet,
            self.recovery.saver_ids,
            self.retainer.hear_gate,
            self.imports.borrowers,
            self.absentees.excuse,
        )
        proofs = Proofs(self.sites, self.names, self.origin, self.audit.look_into)
        self._sessions.on_visited = Visitors(
            self.sites, self._sessions.revocations, self.telemetry, self._questions, self.names.make_known
        ).answer
        self._submitter.prepare = self.names.prepare
        self._sessions.on_proving = SeniorSites(self.sites, holders, proofs).answer
        self.audit.ask_trusted_site = proofs.damage_for_guest
        losses = Losses(self.sites, self.audit.broken)
        self.audit.found_elsewhere, self.audit.site_with = losses.found_elsewhere, losses.site_with

        self.mirrors = Mirrors(self)
        self.upkeep = Upkeep(self)
        self.promotion = Promotion(self)
        self.store_risks = StoreRisks(self)
        self.audit.mirrored_among, self.audit.on_suspected = self.upkeep.mirrored_among, self.upkeep.suspect
        self._sessions.mirrors = lambda: (self.mirrors.for_agents, self.mirrors.first)

        self.now = clock.now
        self.monotonic = clock.monotonic
        self.submit = self._submitter.submit
        self.ask = self._questions.ask
        self.lost_names = LostNames(catalog, self.telemetry, self.ask)
        self.witnesses = Witnesses(
            self.sites, self.lost_names.were_others, lambda name: name in self.recovery.facts.retired
        )

        clock.hears_fleet = lambda: self._sessions.few_are_late(self.telemetry.awaited)
        self.replica.on_news = mesh.pulse
        self.replica.hears_outside = self._hears_outside
        catalog.on_ended = self._ended.extend
        catalog.on_change = self._catalog_changed
        mesh.on_message = self._receive
        mesh.on_dialled = self._dialled
        mesh.is_fit = lambda: self._health.fit
        self._relay.on_news = self._leadership.hear
        self._relay.on_progress = self._leadership.hear_progress
        self._relay.on_arrival = self._leadership.reconnected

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
                self.upkeep.run,
                self.promotion.run,
                self.store_risks.run,
            ):
                tasks.create_task(work())
            tasks.create_task(keep_telling_neighbours(self))
            tasks.create_task(keep_sweeping(self))
            tasks.create_task(self.departures.see_off(lambda: self.leader() == self.config.name, self.now))
            tasks.create_task(self.origin_probe.run())
            tasks.create_task(
                self._other_versions.run(Path(self.config.etcd_credentials) / "other-versions.json")
            )
            tasks.create_task(self.lost_names.run(Path(self.config.etcd_credentials) / "saved-names.json"))
            tasks.create_task(self.origin_tokens.run())
            tasks.create_task(keep_suspending_lost_holders(self))

    async def run_scheduling(self) -> None:
        """All of `run` but the work on the origin. It reaches the world only through its surroundings."""
        async with asyncio.TaskGroup() as tasks:
            for work in (self._listen, self.replica.run, self.catalog.run, self._leadership.run, self._tick):
                tasks.create_task(work())
            tasks.create_task(self._feeding.run())
            tasks.create_task(self.names.quorum.run())
            tasks.create_task(self.imports.run())
            tasks.create_task(self.retainer.run(lambda: self.leader() == self.config.name))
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
        notices += self.mirrors.notices() + self.promotion.notices()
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
        notices += self.sites.notices() + self._hearsay.notices()
        notices += self._hearing.notices() + self.telemetry.notices(self.monotonic())
        return notices + self._leadership.scheduler.notices(self.now())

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
        self._submitter.catalog_changed()
        others = [pair for pair in transitions if type(pair[0] or pair[1]) is not Start]
        self.recovery.catalog_changed(others)
        self.sites.catalog_changed(others)
        self._hearsay.catalog_changed(others)
        self.names.quorum.catalog_changed(others)
        self.mirrors.catalog_changed(others)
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
