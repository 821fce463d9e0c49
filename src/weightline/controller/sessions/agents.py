"""This controller's share of the agents: their connections, heartbeats and orders."""

import asyncio
import logging
import math
from collections import OrderedDict, deque
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import Any, cast

from msgspec import msgpack
from msgspec.structs import replace

from weightline.catalog.catalog import Catalog
from weightline.controller.clock import Clock
from weightline.controller.health import Health
from weightline.controller.sessions.relay import Relay
from weightline.controller.sessions.revocations import Revocations
from weightline.controller.sessions.tls_proxy import HEARTBEAT
from weightline.net.channel import Channel, frame
from weightline.policy import progress
from weightline.policy.agent.line import stands_in_line
from weightline.policy.orders import (
    LargestVersion,
    adoption_for,
    amended,
    can_wait,
    custody_for,
    indirectly_changed,
    leases_changed,
    orders_for,
)
from weightline.policy.state import Transition, machines_in
from weightline.protocol.messages import (
    Answer,
    Claim,
    ClaimRefused,
    FromAgent,
    GivingUp,
    Heartbeat,
    Hello,
    Leave,
    Manifests,
    Proving,
    Question,
    Rejection,
    StillRevoked,
    ToAgent,
    Visited,
    Welcome,
)
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.commands import AdoptServers, ClaimPod, Command, DrainBy, Outcome, RegisterAgent
from weightline.records.custody import Custody, CustodyOrders
from weightline.records.deadlines import Deadline
from weightline.records.guidance import Guidance
from weightline.records.levels import ERRANDS_LEVEL, LEAST_LEVEL, too_old
from weightline.records.machines import Enrolment, Inventory, Machine
from weightline.records.mirrors import Mirror
from weightline.records.orders import Orders
from weightline.records.parts import copy_names
from weightline.records.pods import PodAccess, PodRequest
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.reports import Presence, Report
from weightline.records.starts import EndedStart, Start, State
from weightline.records.versions import Version

SILENT_AFTER_S = 2.0
LATE_AFTER_S = 1.0
FEW_LATE = 3
"""If more machines are late than this, a starved controller may be the one that is behind."""
ABANDONED_AFTER_S = 30.0
GREETINGS_A_TICK = 200
MANIFEST_BYTES_A_BEAT = 4 * 1024 * 1024
"""More than this is sent in parts, one for each of the agent's heartbeats, so that no link chokes on it."""
UNPAUSED_STARTS, PAUSE_S_A_START, LONGEST_PAUSE_S = 64, 0.000_2, 0.5
PATIENT_ORDERS_A_TICK = 40
"""Orders with only such changes of custody as can wait. Each brings a report to every controller."""
CROWD = 50
"""From this many Hellos a second on, agents are told to put off their spare connections."""
CALLING_S = 8.0
INVITATION_S = 3.0
"""How long an agent has to move. One that has not by then cannot reach the other controller."""

STALE_AFTER_S = 3.0
"""With no commit for this long, agents are told that their orders may be out of date."""

DECODER: "msgpack.Decoder[FromAgent]" = msgpack.Decoder(FromAgent)
_HUSH, _NEW_ROUND = frame(Heartbeat(hush=True)), frame(Heartbeat(hush=True, new_round=True))
log = logging.getLogger(__name__)


@dataclass(eq=False)
class _Session:
    name: str
    channel: Channel[FromAgent]
    process_id: str = ""
    called_s: float = math.inf
    incarnation: int = 0
    orders: Orders | None = None
    custody: CustodyOrders | None = None
    """As last worked out. It changes far less often than the starts do."""
    custody_changed: dict[str, None] = field(default_factory=dict)
    """The versions whose custody has changed since."""
    versions_in_orders: set[str] = field(default_factory=set)
    versions_in_guidance: set[str] = field(default_factory=set)
    unsaved_versions: set[str] = field(default_factory=set)
    """Those in its orders that the catalog lacks, as it may for a while after a restore."""
    manifest_bytes: int = 0
    """Sent since its last heartbeat."""
    versions_sent_ahead: set[str] = field(default_factory=set)
    may_need_room: bool = False
    orders_at: float = 0.0
    orders_timer: asyncio.TimerHandle | None = None
    orders_due: bool = False
    guidance_due: Guidance | None = None
    """These two wait for the rest of their manifests."""
    unechoed: int = 0
    """Heartbeats that came while this controller was unfit. The agent tells echoes apart by counting them."""
    round: float | None = None
    owes_proofs: bool = False
    adopting: bool = False
    announcing: bool = False
    claiming: set[str] = field(default_factory=set)
    """The UIDs of Pods whose claims are on their way to the leader."""
    open_questions: set[int] = field(default_factory=set)
    """A move would have them asked again, and some take hours."""


class AgentSessions:
    """Serves the agents that are connected to this controller."""

    def __init__(
        self,
        clock: Clock,
        catalog: Catalog,
        health: Health,
        relay: Relay,
        submit: Callable[[Command], Awaitable[Outcome]],
        *,
        on_answer: Callable[[str, Answer], None] = lambda *_: None,
        on_still_revoked: Callable[[tuple[bytes, ...]], None] = lambda _: None,
        refuse_lapsed: Callable[[str, str], None] = lambda *_: None,
        serve: Callable[
            [str, GivingUp | Proving | Visited, Callable[[ToAgent], None]], Coroutine[None, None, None]
        ] = lambda *_: asyncio.sleep(0),
        mirrors: Callable[[], tuple[tuple[Mirror, ...], str]] = lambda: ((), ""),
        sign: Callable[[bytes], bytes] = lambda _: b"",
    ) -> None:
        self.on_answer, self.on_still_revoked, self._serve, self.mirrors = (
            on_answer,
            on_still_revoked,
            serve,
            mirrors,
        )
        self._refuse_lapsed = refuse_lapsed
        self._clock = clock
        self._catalog = catalog
        self._health = health
        self._relay = relay
        self._submit = submit
        self._sessions: dict[str, _Session] = {}
        self._heard_s: OrderedDict[str, float] = OrderedDict()
        """Oldest first, so that finding the silent ones scans nothing."""
        self._silent_s: dict[str, float] = {}
        self._waiting: OrderedDict[_Session, Hello] = OrderedDict()
        self._greetings_left = GREETINGS_A_TICK
        self._hellos_s: deque[float] = deque(maxlen=CROWD)
        self._leaving: dict[_Session, tuple[str, float]] = {}
        """Where each was asked to go, and when. Oldest first."""
        self._patient: OrderedDict[_Session, float] = OrderedDict()
        """Since when each has been owed orders that can wait. Oldest first."""
        self._patient_left = PATIENT_ORDERS_A_TICK
        self._round: float | None = None
        """The present round of reports of progress, while there are rounds."""
        self._invitations_left = 0
        self._invite_to = ""
        self._early_guidance: dict[str, Guidance] = {}
        self._directory: tuple[Any, ...] = ((), (), ())
        """The controllers and the mirrors, as the last Welcome gave them."""
        self.revocations = Revocations(sign)
        self._largest = LargestVersion()
        self._tasks: set[asyncio.Task[None]] = set()

    def __len__(self) -> int:
        return len(self._sessions)

    @property
    def leaving(self) -> int:
        return len(self._leaving)

    @property
    def crowded(self) -> bool:
        return len(self._hellos_s) == CROWD and self._clock.awake_s - self._hellos_s[0] < 1.0

    @property
    def are_calling(self) -> bool:
        """Whether some agent has lately asked to be served here, as one does that has no other controller."""
        return bool(self._hellos_s) and self._clock.awake_s - self._hellos_s[-1] < CALLING_S

    def few_are_late(self, between_controllers: int) -> bool:
        """Leaving out those whose heartbeats cannot be waiting in a proxy."""
        since_s = self._clock.listening_s - LATE_AFTER_S
        late = sum(heard_s < since_s for heard_s in islice(self._heard_s.values(), FEW_LATE + 1))
        return late * (self._clock.passed_on_s < since_s) + between_controllers <= FEW_LATE

    def hand_on(self, count: int, address: str) -> None:
        """The next agents to send a heartbeat are asked to move to that controller."""
        self._invitations_left, self._invite_to = count, address

    def pace_progress(self, working: int) -> None:
        self._round = self._clock.now() // progress.ROUND_S if working > progress.CROWD else None

    def accept(self, channel: Channel[FromAgent]) -> None:
        session = _Session(channel.peer.name, channel)
        channel.decoder = DECODER
        channel.on_message = lambda message: self._receive(session, message)
        channel.on_close = lambda: self._closed(session)

    def guide(self, machine: str, guidance: Guidance) -> None:
        self._early_guidance.pop(machine, None)
        session = self._sessions.get(machine)
        if session is None:
            return
        versions = {*guidance.wants.fetch, *guidance.plans}
        if all(map(self._catalog.state.holdable, versions)):
            session.guidance_due = guidance
            if self._send_with_manifests(session, guidance, versions):
                session.guidance_due, session.versions_in_guidance = None, versions
        else:
            self._early_guidance[machine] = guidance

    def ask(self, machine: str, question: Question) -> None:
        """One that is repeated is sent only to an agent that has connected anew since."""
        if (session := self._sessions.get(machine)) and question.id not in session.open_questions:
            session.open_questions.add(question.id)
            self._leaving.pop(session, None)
            session.channel.send(question)

    def disconnect_all(self) -> None:
        for session in list(self._sessions.values()):
            session.channel.close()

    def catalog_changed(self, transitions: list[Transition]) -> None:
        others = [pair for pair in transitions if type(pair[0] or pair[1]) is not Start]
        for old, record in others:
            if isinstance(old, Enrolment):
                self.revocations.drop(old.revoked)
            if isinstance(record, Enrolment):
                self.revocations.note(record)
        for machine, guidance in list(self._early_guidance.items()):
            self.guide(machine, guidance)
        changed = list(machines_in(transitions, (Machine,))) if self._sessions else []
        added = (new for old, new in others if old is None and type(new) is Version)
        if saved := {name for version in added for name in copy_names(version)}:
            changed += [name for name, each in self._sessions.items() if each.unsaved_versions & saved]
        if any(type(new) is PodAccess for _, new in others):
            changed += [start.machine or "" for start in self._catalog.state.start_of_pod.values()]
        changed += indirectly_changed(self._catalog.state, others)
        changed += self._note_custody(others)
        leased = self._leases_changed([pair for pair in others if type(pair[0] or pair[1]) is not Custody])
        for name in dict.fromkeys(changed) | leased:
            if session := self._sessions.get(name):
                session.custody = None if name in leased else session.custody
                self._send_orders_soon(session, transitions)
        self._send_to_patient()

    def _note_custody(self, transitions: list[Transition]) -> list[str]:
        """Returns the machines that must hear at once. The others take turns, and hear of many changes."""
        state, pressing, concerned = self._catalog.state, [], dict[_Session, None]()
        for pair in transitions if self._sessions else ():
            if type(record := pair[0] or pair[1]) is Custody:
                sessions = list(filter(None, map(self._sessions.get, leases_changed(state, [pair]))))
                for session in sessions:
                    session.custody_changed[record.name] = concerned[session] = None
                old, new = cast(tuple[Custody | None, Custody | None], pair)
                if not can_wait(old, new, self._catalog.generation):
                    pressing += [session.name for session in sessions]
        for session in concerned:
            self._patient.setdefault(session, self._clock.awake_s)
        return pressing + [session.name for session in concerned if session.may_need_room]

    def _send_to_patient(self) -> None:
        while self._patient and self._patient_left:
            self._patient_left -= 1
            session, _ = self._patient.popitem(last=False)
            if self._sessions.get(session.name) is session:
                self._send_orders_soon(session, [])

    def _send_orders_soon(self, session: _Session, transitions: list[Transition]) -> None:
        """Orders take time in proportion to their size, so large ones gather the changes of small pins."""

        def send() -> None:
            session.orders_timer = None
            if self._sessions.get(session.name) is session:
                self._send_orders(session)

        size = len(session.orders.starts) + len(session.orders.leases) if session.orders else 0
        starts = (new for _, new in transitions if type(new) is Start and new.machine == session.name)
        if size <= UNPAUSED_STARTS or not all(map(self._stands_in_line, starts)):
            self._send_orders(session)
        elif not session.orders_timer:
            loop = asyncio.get_running_loop()
            session.orders_at = max(
                loop.time(), session.orders_at + min(size * PAUSE_S_A_START, LONGEST_PAUSE_S)
            )
            session.orders_timer = loop.call_at(session.orders_at, send)

    def _stands_in_line(self, start: Start) -> bool:
        saved = filter(None, map(self._catalog.state.holdable, start.spec.versions))
        return stands_in_line(start, [version.manifest for version in saved])

    def _leases_changed(self, transitions: list[Transition]) -> dict[str, None]:
        if self._largest.follow(transitions):
            return dict.fromkeys(self._sessions)
        return leases_changed(self._catalog.state, transitions)

    def tick(self) -> None:
        awake_s, listening_s = self._clock.awake_s, self._clock.listening_s
        self._greetings_left, self._patient_left = GREETINGS_A_TICK, PATIENT_ORDERS_A_TICK
        self._greet_waiting()
        self._send_to_patient()
        while self._heard_s and listening_s - next(iter(self._heard_s.values())) > SILENT_AFTER_S:
            name, self._silent_s[name] = self._heard_s.popitem(last=False)
            self._relay.pass_presence(name, Presence.SILENT)
        while self._silent_s and listening_s - next(iter(self._silent_s.values())) > ABANDONED_AFTER_S:
            self._sessions[next(iter(self._silent_s))].channel.close()
        while self._leaving and awake_s - next(iter(self._leaving.values()))[1] > INVITATION_S:
            del self._leaving[next(iter(self._leaving))]
        addresses = tuple(member.address for member in self._catalog.members)
        urls = tuple(member.api for member in self._catalog.members)
        directory = addresses, self._catalog.replica.barred, urls, *self.mirrors()
        if directory != self._directory:
            self._directory = directory
            for session in list(self._sessions.values()):
                self._welcome(session)
        self._announce_revocations()

    def _announce_revocations(self) -> None:
        awaits_facts = self._catalog.state.deleted_deployments.awaits_facts
        if change := self.revocations.update(self._clock.now(), awaits_facts):
            framed = frame(change)
            for session in list(self._sessions.values()):
                session.channel.send_framed(framed)

    def _receive(self, session: _Session, message: FromAgent) -> None:
        active = self._sessions.get(session.name) is session
        if active:
            self._mark_heard(session.name)
        elif isinstance(message, Heartbeat) and self._is_in_line(session):
            self._relay.pass_in_line(session.name)
        if active and isinstance(message, Heartbeat) and session.manifest_bytes:
            self._send_more(session)
        match message:
            case Heartbeat() if self._health.fit or self._health.starting:
                for _ in range(session.unechoed):
                    session.channel.send_framed(frame(Heartbeat(stale=True)))
                session.unechoed = 0
                session.channel.send_framed(self._echo_for(session, active))
            case Heartbeat():
                session.unechoed += 1
            case Hello() if message.spec.level < LEAST_LEVEL:
                self._reject(session, Reason(Code.BAD_CONFIG, too_old(f"the agent of {session.name}")))
            case Hello():
                self._hellos_s.append(self._clock.awake_s)
                session.process_id, session.called_s = message.process_id, self._clock.awake_s
                self._waiting[session] = message
                self._greet_waiting()
            # The name comes from the certificate, so no agent can speak for another machine.
            case Report(machine=session.name, incarnation=session.incarnation) if active:
                self._relay.pass_news(message, session.orders)
                self._adopt_orphans(session, message)
            case Inventory(name=session.name, incarnation=session.incarnation) if active:
                is_on_record = self._catalog.format >= ERRANDS_LEVEL
                self._relay.pass_news(message if is_on_record else replace(message, coming=None))
            case Claim() if active and message.owner.uid not in session.claiming:
                session.claiming.add(message.owner.uid)
                self._spawn(self._claim(session, message))
            case Leave() if active and not session.announcing:
                session.announcing = True
                self._spawn(self._announce(session, message.deadline.shifted(self._clock.now())))
            case GivingUp() | Proving() if active:
                self._spawn(self._serve(session.name, message, session.channel.send))
            # An image that is behind may not know that the visitor's site has been removed.
            case Visited() if active and self._health.still_s <= STALE_AFTER_S:
                self._spawn(self._serve(session.name, message, session.channel.send))
            case StillRevoked() if active and session.owes_proofs:
                session.owes_proofs = False
                self.on_still_revoked(message.proofs)
            case Answer():
                session.open_questions.discard(message.id)
                self.on_answer(session.name, message)

    def _is_in_line(self, session: _Session) -> bool:
        """Another process under its name says nothing of a machine, and is waiting for its silence."""
        machine = self._catalog.state.machines.get(session.name)
        is_rival = machine is not None and machine.process_id != session.process_id
        return self._catalog.loaded and self._clock.awake_s - session.called_s > LATE_AFTER_S and not is_rival

    def _echo_for(self, session: _Session, active: bool) -> bytes:
        behind_s = self._health.still_s + (LONGEST_PAUSE_S if session.orders_timer else 0)
        behind_s += self._clock.awake_s - self._patient.get(session, self._clock.awake_s)
        is_stale = behind_s > STALE_AFTER_S or session.orders_due
        if self.crowded or is_stale:
            return frame(Heartbeat(crowded=self.crowded, stale=is_stale))
        leaving = self._leaving
        if active and self._invitations_left > 0 and session not in leaving and not session.open_questions:
            self._invitations_left -= 1
            leaving[session] = self._invite_to, self._clock.awake_s
        if session in leaving:
            return frame(Heartbeat(leaving[session][0]))
        if self._round is None:
            return HEARTBEAT
        told, session.round = session.round, self._round
        return _HUSH if told == self._round else _NEW_ROUND

    def _greet_waiting(self) -> None:
        """Greets a limited number of agents a tick, so that a crowd of them holds up nothing else."""
        while self._waiting and self._greetings_left and not self._health.starting:
            self._greetings_left -= 1
            self._spawn(self._greet(*self._waiting.popitem(last=False)))

    def _mark_heard(self, name: str) -> None:
        if name not in self._heard_s:
            if self._silent_s.pop(name, None) is not None:
                self._relay.repeat(name)
            self._relay.pass_presence(name, Presence.HEARD)
        self._heard_s[name] = self._clock.listening_s
        self._heard_s.move_to_end(name)

    async def _greet(self, session: _Session, hello: Hello) -> None:
        try:
            machine = await self._register(session, hello)
        except WeightlineError as error:
            return self._reject(session, error.reason)
        if session.channel.closed:
            return None
        earlier = self._sessions.get(session.name)
        if earlier not in (None, session):
            earlier.channel.close()
        self._announce_revocations()
        self._sessions[session.name] = session
        if hello.revoked_digest != self.revocations.digest or self.revocations.is_incomplete:
            session.channel.send(self.revocations.whole())
            session.owes_proofs = True
        session.incarnation = machine.incarnation
        self._mark_heard(session.name)
        self._welcome(session)
        return self._send_orders(session)

    async def _register(self, session: _Session, hello: Hello) -> Machine:
        """Registers an agent.

        A process that is only changing controllers is known already, and costs the leader nothing.
        """
        state, credential = self._catalog.state, session.channel.peer.credential
        if not self._health.fit:
            raise WeightlineError(
                Code.CATALOG_UNAVAILABLE, "this controller is not in touch with the catalog"
            )
        self._refuse_lapsed(session.name, credential)
        machine, enrolment = state.machines.get(session.name), state.enrolments.get(session.name)
        just_forgotten = (
            enrolment and enrolment.is_forgotten and enrolment.forgotten_in == self._catalog.generation
        )
        if enrolment and just_forgotten and self._catalog.recovering and credential not in enrolment.revoked:
            # The recovery may be about to find that the machine had this key when it was forgotten.
            raise WeightlineError.of(STILL_RECOVERING)
        known = machine and (machine.process_id, machine.spec) == (hello.process_id, hello.spec)
        current = hello.generation == self._catalog.generation or not hello.incarnation
        if not (known and current and enrolment and enrolment.credential == credential):
            await self._submit(
                RegisterAgent(
                    session.name,
                    credential,
                    hello.process_id,
                    hello.incarnation,
                    hello.generation,
                    hello.spec,
                )
            )
            machine = state.machines.get(session.name)
        if machine is None or machine.process_id != hello.process_id:
            raise WeightlineError(
                Code.NAME_IN_USE, f"another agent process is running as machine {session.name}"
            )
        return machine

    def _welcome(self, session: _Session) -> None:
        session.channel.send(Welcome(self._catalog.generation, session.incarnation, *self._directory))

    def _send_orders(self, session: _Session) -> None:
        catalog = self._catalog
        machine = catalog.state.machines.get(session.name)
        if machine is None:
            # It registers again, and is refused for good only if its key was revoked.
            self._reject(session, Reason(Code.CATALOG_UNAVAILABLE, f"machine {session.name} was removed"))
        elif machine.incarnation != session.incarnation:
            self._reject(
                session, Reason(Code.NAME_IN_USE, f"a newer agent process is machine {session.name}")
            )
        else:
            if session.custody is None:
                session.custody = custody_for(
                    catalog.state, machine.name, catalog.generation, self._largest.bytes
                )
            elif changed := session.custody_changed:
                session.custody = amended(
                    session.custody, catalog.state, machine.name, catalog.generation, changed
                )
            session.custody_changed = {}
            self._patient.pop(session, None)
            orders = orders_for(catalog.state, machine, catalog.generation, catalog.revision, session.custody)
            session.may_need_room = any(start.state is State.QUEUED for start in orders.starts)
            deadline = machine.deadline and machine.deadline.seen_from(self._clock.now())
            orders = replace(orders, deadline=deadline, format=catalog.format)
            versions = {version for start in orders.starts for version in start.spec.versions}
            versions.update(start.reload.version for start in orders.starts if start.reload)
            versions.update(each.version for wanted in orders.attachments.values() for each in wanted)
            session.unsaved_versions = {name for name in versions if not catalog.state.holdable(name)}
            versions -= session.unsaved_versions
            session.orders_due = True
            if self._send_with_manifests(session, orders, versions):
                session.orders_due, session.orders, session.versions_in_orders = False, orders, versions

    def _send_with_manifests(self, session: _Session, message: Orders | Guidance, versions: set[str]) -> bool:
        """Sends the manifests that the agent lacks and then the message, or else a part of the manifests."""
        new = (
            versions - session.versions_in_orders - session.versions_in_guidance - session.versions_sent_ahead
        )
        lacking, part = [each.manifest for each in map(self._catalog.state.holdable, sorted(new)) if each], []
        while lacking and session.manifest_bytes < MANIFEST_BYTES_A_BEAT:
            part.append(lacking.pop())
            session.manifest_bytes += len(msgpack.encode(part[-1]))
        manifests = [Manifests(tuple(part))] if part else []
        if lacking:
            session.versions_sent_ahead.update(manifest.version for manifest in part)
            if manifests:
                session.channel.send(*manifests)
        else:
            session.versions_sent_ahead -= versions
            session.channel.send(*manifests, message)
        return not lacking

    def _send_more(self, session: _Session) -> None:
        session.manifest_bytes = 0
        if session.orders_due:
            self._send_orders(session)
        if session.guidance_due and session.name not in self._early_guidance:
            self.guide(session.name, session.guidance_due)
        if not (session.orders_due or session.guidance_due):
            # The agent soon forgets a manifest that nothing has named.
            session.versions_sent_ahead.clear()

    async def _claim(self, session: _Session, claim: Claim) -> None:
        try:
            await self._submit(ClaimPod(session.name, PodRequest(claim.owner, claim.spec)))
        except WeightlineError as error:
            session.channel.send(ClaimRefused(claim.owner.uid, error.reason))
        finally:
            session.claiming.discard(claim.owner.uid)

    async def _announce(self, session: _Session, deadline: Deadline) -> None:
        with suppress(WeightlineError):
            await self._submit(DrainBy((session.name,), deadline, announced=True))
        session.announcing = False

    def _adopt_orphans(self, session: _Session, report: Report) -> None:
        async def adopt(command: AdoptServers) -> None:
            try:
                # A start whose end is on record must be stopped, and never adopted.
                ended = await self._catalog.read(EndedStart, [held.start_id for held in command.holdings])
                unknown = tuple(held for held in command.holdings if held.start_id not in ended)
                await self._submit(replace(command, holdings=unknown, ended=tuple(ended)))
            except WeightlineError as error:
                # Reconnecting brings a fresh report, and with it another try.
                self._reject(session, Reason(Code.CATALOG_UNAVAILABLE, str(error)))
            session.adopting = False

        if session.orders and not session.adopting and (adoption := adoption_for(report, session.orders)):
            session.adopting = True
            self._spawn(adopt(adoption))

    def _reject(self, session: _Session, reason: Reason) -> None:
        if reason.code not in (Code.NAME_IN_USE, Code.UNAUTHORIZED, Code.BAD_CONFIG):
            reason = Reason(Code.CATALOG_UNAVAILABLE, reason.message)
        else:
            log.warning("refused agent %s: %s", session.name, reason.message)
        session.channel.send(Rejection(reason))
        session.channel.close()

    def _closed(self, session: _Session) -> None:
        self._waiting.pop(session, None)
        self._leaving.pop(session, None)
        if self._sessions.get(session.name) is session:
            del self._sessions[session.name]
            self._silent_s.pop(session.name, None)
            if self._heard_s.pop(session.name, None) is not None:
                self._relay.pass_presence(session.name, Presence.UNKNOWN)

    def _spawn(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
