"""One agent's state: it routes events to the parts, and turns their state into reports."""

from collections.abc import Collection, Iterable, Sequence
from functools import partial
from math import inf

from msgspec import structs

from weightline.policy.agent import events, line
from weightline.policy.agent.actions import Action, ActionQueue, AnswerVerify
from weightline.policy.agent.aliases import Aliases
from weightline.policy.agent.beneath import Beneath
from weightline.policy.agent.custodian import Custodian
from weightline.policy.agent.deadlines import Deadlines
from weightline.policy.agent.disk_usage import Stage
from weightline.policy.agent.events import Loading
from weightline.policy.agent.holdings import PINNING, Holdings
from weightline.policy.agent.layout import DiskBudget
from weightline.policy.agent.memory import Memory, Priorities
from weightline.policy.agent.needs import Needs
from weightline.policy.agent.pins import UNLAUNCHED, Hold, LoadHold, Pin
from weightline.policy.agent.store import GUIDANCE_WAIT_S, Condition, Store
from weightline.policy.agent.verifier import Verifier
from weightline.policy.agent.wishes import Wishes
from weightline.records.base import Data
from weightline.records.crossings import Flow
from weightline.records.custody import CustodyReport
from weightline.records.guidance import Guidance, Wants
from weightline.records.machines import Inventory, copy_folder
from weightline.records.manifests import Manifest
from weightline.records.orders import Orders
from weightline.records.reports import Phase, Report
from weightline.records.versions import Archived

KEEP_MANIFESTS_S = 60.0
_NO_GUIDANCE = Guidance(0, 0, Wants(), {})
_FROM_CONTROLLER = (Orders, Guidance, events.ManifestsArrived)
ROUTINE = (
    *_FROM_CONTROLLER,
    events.Tick,
    events.DiskDone,
    events.Fetched,
    events.Flushed,
    events.Inspected,
    events.Confirming,
    events.LookedElsewhere,
    events.MeetingChosen,
    events.LaunchPrepared,
    events.ServerLaunched,
    events.ServerReady,
    events.ServerExited,
    events.PagesLocked,
    events.LoadMoved,
    events.Prestarted,
)
"""The events that every start causes. They may wait a moment for each other."""


class AgentSettings(Data):
    machine: str
    disk_cap_bytes: int
    copies_dir: str
    scrub_period_s: float = 0.0
    """0 turns the scrub off."""
    memory_bytes: int = 0
    disk_bytes_per_s: int | None = None
    default_runtime: str | None = None


class AgentState:
    """The agent's state machine: it takes events and returns actions.

    `now` is wall-clock seconds as of process start, advanced monotonically.
    """

    def __init__(self, settings: AgentSettings) -> None:
        self.settings = settings
        self._actions_due = ActionQueue()
        store_bytes = DiskBudget.of_cap(settings.disk_cap_bytes).store_bytes
        self.store = Store(store_bytes, self._actions_due, settings.memory_bytes)
        self.memory = Memory(self.store, self._actions_due, settings.memory_bytes)
        self.verifier = Verifier(self.store, self.memory, self._actions_due, settings.scrub_period_s)
        if settings.disk_bytes_per_s:
            self.verifier.disk_bytes_per_s = settings.disk_bytes_per_s
        self.custodian = Custodian(self.store, self.verifier, self._actions_due)
        self.holdings = Holdings(self._actions_due, settings.default_runtime)
        prestarted = self.holdings.prestarts.reading_of
        self._beneath = Beneath(self.store, self.memory, self.verifier, self._actions_due, prestarted)
        self.deadlines = Deadlines(self.holdings, self._actions_due, settings.default_runtime)
        self._container_checks = self.holdings.pods.container_checks
        self._aliases = Aliases()
        self._wishes = Wishes(self.holdings.holds, self._actions_due)
        self.generation = 0
        self.incarnation = 0
        self._position = (0, 0)
        """The generation and revision of the orders in force."""
        self._guidance = _NO_GUIDANCE
        self._guided_from = inf
        self._bases: tuple[str, ...] = ()
        self._kept_before: tuple[str, ...] = ()
        self._alone_from = inf
        """From then on, an agent that has had no orders makes room by what the earlier one was told."""
        self._manifests: dict[str, tuple[Manifest, float]] = {}
        self._last_named: dict[type, set[str]] = {}
        self._to_check: dict[tuple[str, ...], list[Hold]] = {}
        """By their versions: the starts that waited for a check at the last step."""
        self._caches: tuple[tuple[str, str], ...] = ()
        self._fetched_bytes = self.wire_bytes = 0
        self._flows: tuple[Flow, ...] = ()
        self._origin_refuses = False
        self._sequence = 0
        self._verify_asked_at = -inf
        self._versions: tuple[str, ...] = ()
        self._in_memory: tuple[tuple[str, ...], tuple[str, ...], tuple[str, ...]] = (), (), ()
        """The inventory's `in_memory`, `restorable` and `latent`."""
        self._unsynced: tuple[str, ...] = ()
        self._remains: tuple[str, ...] = ()
        self._begun: tuple[str, ...] = ()
        self._intact: tuple[str, ...] = ()
        self._partial, self._failure = False, ""
        self._sent_versions: tuple[object, ...] | None = None
        self._sent_report: Report | None = None

    def handle(self, event: events.Event, now: float) -> list[Action]:
        return self.handle_all([event], now)

    def handle_all(self, news: Sequence[events.Event], now: float) -> list[Action]:
        """The same for several events, of which runs of routine ones share one step."""
        is_current = True
        for event, later in zip(news, _is_replaced(news), strict=True):
            if later:
                continue
            if not is_current and isinstance(event, events.Inspected):
                # What it allows must follow from the newest orders.
                self._advance(now)
                is_current = True
            self._apply(event, now)
            if isinstance(event, ROUTINE):
                is_current &= not isinstance(event, _FROM_CONTROLLER)
            else:
                self._advance(now)
                is_current = True
        if isinstance(news[-1], ROUTINE):
            self._advance(now)
        return self._actions_due.take()

    def messages(self, now: float) -> list[Inventory | Report]:
        """What the controller has not been told since the last Welcomed. Call it after each `handle`."""
        if not self.incarnation or (self.store.condition is Condition.SURVEYING and not self._sequence):
            return []
        name, copies = self.settings.machine, self.store.listed_copies(or_moving=True)
        news: list[Inventory | Report] = []
        # While the disk is being listed again, a running server's copy and pin must stay in the reports.
        if self.store.condition is Condition.SOUND:
            self._versions = tuple(sorted(copy.version for copy in copies))
            listed = tuple(sorted(filter(self.store.listed, self.store.usage.in_memory)))
            restorable = tuple(version for version in listed if version in self.store.usage.made_from)
            self._in_memory = listed, restorable, self.store.latent.names
            self._remains, self._begun, self._partial = self.store.remains(), self.store.begun(), False
            pinned = self.holdings.pinned() | self.holdings.recorded()
            self._unsynced, self._intact = self.store.in_write_back(pinned, now), self.store.intact(pinned)
            self._failure = ""
        elif self.store.condition is Condition.BROKEN:
            in_use = self.holdings.pinned().keys() - self.store.damage.versions
            self._versions, self._unsynced, self._partial = tuple(sorted(in_use)), (), True
            self._intact, self._failure = (), self.store.error
        versions, unsynced, folder = self._versions, self._unsynced, self.settings.copies_dir
        deltas, in_memory = self.store.listed_deltas(), self._in_memory
        lists = (
            versions,
            unsynced,
            self._remains,
            self._partial,
            self._begun,
            deltas,
            *in_memory,
            self._intact,
            self._failure,
        )
        if lists != self._sent_versions:
            self._sent_versions = lists
            self._sequence += 1
            told = {*self.holdings.versions(frozenset(Phase)), *self.store.usage.copies}
            advice = self._guidance
            coming = tuple(sorted(told.difference(versions).union(advice.wants.fetch)))
            news.append(
                Inventory(
                    *(name, self.incarnation, self._sequence, versions, folder, *lists[1:]),
                    coming=coming,
                    ordered_until=self._position,
                    advised_until=(self.generation, advice.epoch, advice.sequence),
                )
            )
        work = (*self.store.work(), *self.verifier.work())
        report = Report(
            name,
            self.incarnation,
            0,
            *self._position,
            holdings=self._aliases.outward(self._wishes.added_to(self.holdings.report(self.model_dir, work))),
            wishes=self._wishes.unheard(),
            work=work,
            resident=tuple(copy.version for copy in copies if self.verifier.is_resident(copy)),
            caches=self._caches,
            protected=self._guidance.wants.protect,
            used_bytes=self.store.usage.taken_bytes,
            fetched_bytes=self._fetched_bytes,
            wire_bytes=self.wire_bytes,
            written_bytes=self.store.written_bytes,
            flows=self._flows,
            read_bytes_per_s=self.verifier.read_bytes_per_s,
            slow_disk=self.store.health.slow,
            origin_refuses=self._origin_refuses,
            lost_at_origin=self.store.last_copies.lost(),
            lost_files=self.store.last_copies.lost_files(),
            remains=self._remains,
            roomless=self.holdings.pods.roomless(),
            awaiting_repair=self.holdings.pods.awaiting_repair(),
            wrong_bytes=self.holdings.pods.wrong_bytes(self.store.damage.versions),
            custody=self._custody_report(now),
        )
        if report != self._sent_report:
            self._sent_report = report
            self._sequence += 1
            news.append(structs.replace(report, sequence=self._sequence))
        return news

    def _custody_report(self, now: float) -> CustodyReport:
        custodian, last_copies = self.custodian, self.store.last_copies
        return CustodyReport(
            hung=custodian.is_hung(now),
            read={
                version: number for version, number in custodian.read.items() if self.store.listed(version)
            },
            doubted=tuple(custodian.doubted),
            read_bytes=custodian.urgent_bytes,
            spare=last_copies.spare(),
            pressing=last_copies.pressing(),
            proved=last_copies.proved(),
            ready_bytes=self.store.reserve.ready_bytes,
            shared_bytes=self.store.reserve.shared_bytes,
            reserve_bytes=self.store.reserve.bytes,
        )

    @property
    def is_idle(self) -> bool:
        """Whether nothing but running servers is here, so that no short deadline needs a Tick."""
        return (
            all(hold.phase is Phase.READY and not hold.unconfirmed for hold in self.holdings.holds.values())
            and not (self.holdings.pods.targets or self.holdings.pods.mounted or self._guidance.wants.fetch)
            and self.store.condition is Condition.SOUND
            and not (self.holdings.holds and self.deadlines.earliest)
            and all(copy.committed for copy in self.store.usage.copies.values())
        )

    @property
    def kept(self) -> tuple[str, ...] | None:
        """The copies that must never be evicted, or None before the scheduler has said."""
        store = self.store
        if self._guidance is _NO_GUIDANCE and not store.leases.are_committed:
            return None
        return tuple(sorted({*self._guidance.wants.protect, *store.leases.versions, *store.in_memory.kept}))

    @property
    def _wants(self) -> Wants:
        return Wants(protect=self._kept_before) if self._guidance is _NO_GUIDANCE else self._guidance.wants

    def model_dir(self, version: str) -> str:
        return f"{self.settings.copies_dir}/{copy_folder(version)}"

    def _apply(self, event: events.Event, now: float) -> None:
        match event:
            case events.Tick():
                self.store.progressed(event, now)
                self.verifier.progressed(event.done_bytes, now)
                self._beneath.memory_is_short = event.memory_is_short
                self.custodian.progressed(event.done_bytes, now)
                self.store.leases.orders_were_current_at(now - event.orders_age_s)
                self._fetched_bytes, self.wire_bytes = event.fetched_bytes, event.wire_bytes
                self._flows, self._origin_refuses = event.flows, event.origin_refuses
                self.holdings.orders_age_s = event.orders_age_s
            case events.Booted():
                self.holdings.boot(event, now)
                self._wishes.boot(event)
                self.store.survey()
            case events.KeptBefore():
                self._kept_before, self._alone_from = event.versions, now + GUIDANCE_WAIT_S
                self.store.in_memory.kept = dict.fromkeys(event.versions, now)
            case events.DeadlineFound():
                self.deadlines.found(event)
            case events.Welcomed():
                if event.generation != self.generation:
                    self._kept_before = self._wants.protect
                    self._guidance, self._guided_from = _NO_GUIDANCE, inf
                    self.custodian.read.clear()
                self.generation, self.incarnation = event.generation, event.incarnation
                self._sent_versions = self._sent_report = None
            case events.ManifestsArrived():
                self._learn(event.manifests, now)
            case Orders():
                self._last_named[Orders] = {v for start in event.starts for v in start.spec.versions}
                self._last_named[Orders].update(w.version for s in event.starts for w in event.wanted_by(s))
                if (event.generation, event.revision) >= max(self._position, (self.generation, 0)):
                    self._position, self._bases = (event.generation, event.revision), event.bases
                    self._guided_from = min(self._guided_from, now + GUIDANCE_WAIT_S)
                    self.holdings.obey(orders := self._aliases.inward(event))
                    self._wishes.obey(event)
                    self.deadlines.obey(orders, now)
                    self._obey_leases(orders, now)
            case Guidance():
                self._last_named[Guidance] = set(event.wants.fetch)
                if (event.epoch, event.sequence) >= (self._guidance.epoch, self._guidance.sequence):
                    self._guidance, self._guided_from = event, now
            case events.VerifyAsked() if event.vouch_for and not self._may_vouch(event):
                self._actions_due.add(AnswerVerify(event.question, (), ()))
            case events.VerifyAsked():
                self.verifier.verify(event)
                self._verify_asked_at = now
            case events.Inspected() | events.InspectionFailed() if self.custodian.owns(event.job):
                self.custodian.inspected(event, now)
            case events.Inspected() | events.InspectionFailed() if self._container_checks.owns(event.job):
                self._container_checks.looked(event, self.store.listed)
            case events.DiskScanned():
                self.store.surveyed(event, self.holdings.pinned_among(event.folders), now)
            case events.DiskDone():
                self.store.damage.answered(event.job, now)
                self.store.disk_done(event)
            case events.StoreReplaced():
                self.store.survey()
            case events.Fetched():
                self.store.fetched(event, now)
                self.verifier.checks.fetched(event, self.verifier.disk_bytes_per_s, now)
            case events.Flushed():
                self.store.flushed(event, now)
            case events.Failed():
                self.store.damage.answered(event.job, now, failed=True)
                self.store.failed(event, now)
            case events.Inspected():
                versions, earlier = self.verifier.inspected(event, now)
                holds = [h for h in self._to_check.get(versions, ()) if all(c.counts_for(h) for c in earlier)]
                self._container_checks.checked(holds, self._beneath.unread)
                # With the saved manifests at hand, the store has compared them with the copies' own.
                compared = versions and all(version in self._manifests for version in versions)
                if compared and self.store.evictor.has_launch_room(event.free, now):
                    main = self.store.usage.copies[versions[0]]
                    private_bytes = main.manifest.bytes * main.staged
                    holds = [hold for hold in holds if not self._beneath.is_exposed(hold)]
                    self.holdings.checked(holds, self.incarnation, private_bytes, self._beneath.unread)
            case events.InspectionFailed():
                self.verifier.failed(event, now)
            case events.MemoryLost():
                self.verifier.lost(event.numbers, now)
                self.verifier.holed(event.holed, now)
            case events.PagesLocked():
                self.memory.locks.taken(event.job, event.numbers)
            case events.LocksLost():
                self.memory.locks.lose(event.jobs)
            case events.ReadsWaiting():
                self.holdings.reads_waiting(event.start_id, now)
            case events.RingMade():
                self._beneath.with_rings.add(event.start_id)
            case events.PrivateCopyFreed():
                self.holdings.private_copy_freed(event)
            case events.RuntimesLoaded():
                self._beneath.runtimes = event.readings
                self.holdings.prestarts.runtimes = event.prestarting
            case events.CachesFound():
                self._caches = event.caches
            case events.CapChanged():
                self.settings = structs.replace(self.settings, disk_cap_bytes=event.cap_bytes)
                self.store.usage.capacity_bytes = DiskBudget.of_cap(event.cap_bytes).store_bytes
            case events.ForeignFilesMeasured():
                self.store.usage.count_foreign(event.bytes)
            case events.DamageSuspected():
                self.verifier.suspect(event.digest, now)
            case events.StoreLacked():
                self.store.last_copies.found_lost([event.sha256], now)
            case events.WrongBytesServed():
                if copy := self.store.usage.copies.get(event.version):
                    self.store.condemn(copy, f"a server's {event.path} does not match its checksum")
            case events.CopyMissed():
                self.verifier.look_for(event.version, now)
            case events.LookedElsewhere() | events.Confirming():
                self.store.looked_elsewhere(event, now)
            case events.MeetingChosen():
                self.holdings.meeting_chosen(event)
            case events.LaunchPrepared():
                self.holdings.prepared(event)
            case events.ServerLaunched():
                self.holdings.launched(event, now)
            case events.LoadMoved():
                self.holdings.loads.moved(event)
            case events.Prestarted():
                self.holdings.prestarts.came_up(event)
            case events.PrestartEnded():
                self._beneath.with_rings.discard(event.start_id)
                self.holdings.prestart_ended(event)
            case events.ServerReady():
                self.holdings.ready(event.start_id, event.unchecked, now)
            case events.ServerChecked():
                self.holdings.health_checked(event.start_id)
            case events.ServerTrouble():
                self.holdings.troubled(event)
            case events.ServerExited():
                self._beneath.with_rings.discard(event.start_id)
                self.holdings.exited(event)
            case _:
                self.holdings.pods.handle(event)

    def _obey_leases(self, orders: Orders, now: float) -> None:
        self.store.obey(orders, now)
        self.custodian.obey(self.store.leases.orders, now)
        if self.store.leases.are_committed:
            # These orders name the kept copies themselves.
            self._kept_before, self._guided_from = (), min(self._guided_from, now)

    def _may_vouch(self, asked: events.VerifyAsked) -> bool:
        """Any copy but one in custody may go without a question, so nobody may rely on it."""
        leases = self.store.leases
        copy = self.store.listed(version := asked.version or "")
        is_saved_version = copy is not None and Archived.of(copy.manifest).identity == asked.vouch_for
        return is_saved_version and (version in leases.custody or not leases.are_committed)

    def _advance(self, now: float) -> None:
        wants = self._wants
        blind, damaged = self.store.condition is Condition.BROKEN, self.store.damage.versions
        self._reject_hopeless()
        self.deadlines.advance(now)
        self.store.damage.advance(self.store.usage.copies, now)
        everyone = self.holdings.holds.values()
        withdrawn = self._withdrawn()
        in_doubt = withdrawn or damaged or self.store.condition is not Condition.SOUND
        holds = list(everyone) if in_doubt else self.holdings.unsettled()
        self.holdings.advance(holds, self.incarnation, self.store.may_be_sound, damaged, blind, now)
        self._beneath.offer(holds, now)
        self._beneath.pause_unlocked(holds, self.holdings.orders_age_s, now)
        # Before the store's work is ordered, since no locked file may be deleted.
        locks_in_use = {hold.page_lock for hold in everyone if hold.page_lock and hold.phase in PINNING}
        self.memory.locks.release_all_but(locks_in_use)
        self.verifier.end_checks(self._versions_to_check, now)
        pinned = self.holdings.pinned()
        for copy in filter(None, map(self.store.usage.copies.get, pinned)):
            copy.used_at = now
        is_waiting = Phase.WAITING
        queued = [hold for hold in everyone if hold.phase is is_waiting]
        line.admit(queued, len(everyone), self.manifest_of, now)
        admitted = [hold for hold in queued if hold.admitted_at < inf]
        has_line = any(hold.is_in_line for hold in queued)
        waiting = self._with_manifests(hold.pin for hold in admitted)
        # Those in line keep their copies, too.
        awaited = self._manifests_of(
            v for h in queued if h.is_in_line or h.admitted_at < inf for v in h.start.spec.versions
        )
        self.memory.priorities = Priorities(wants.unload, pinned)
        # Until the first orders, nobody knows which of the copies starts are about to need.
        if self._position != (0, 0) or self.store.condition is Condition.BROKEN:
            ahead = self._manifests_of(wants.fetch)
            saved = self._manifests_of(
                [*self.holdings.versions(UNLAUNCHED), *filter(self.store.listed, pinned)]
            )
            guided = now >= self._guided_from
            plans = self._guidance.plans
            needs = Needs(awaited, pinned, ahead, wants, plans, guided, saved, waiting, has_line)
            if self.holdings.standbys:
                needs = needs._replace(displacing=self.holdings.displacing(queued, wants))
            if disk_only := {v for hold in admitted if self._needs_disk(hold) for v in hold.pin.versions}:
                needs = needs._replace(disk_only=disk_only)
            if self._bases or self._guidance.rebuilds:
                rebuilds = {copy: each for copy, each in self._guidance.rebuilds.items() if copy in ahead}
                needs = needs._replace(rebuilds=rebuilds, bases=self._bases)
            self.store.advance(needs, now, partial(self.verifier.admit_fetch, awaited, wants.reread))
            if not self._are_sound(pinned):
                withdrawn = self._withdrawn()
                # No report may show a pin on a copy that was just withdrawn.
                self.holdings.advance(
                    list(everyone), self.incarnation, self.store.may_be_sound, damaged, blind, now
                )
            self._reject_hopeless()
        elif now >= self._alone_from:
            alone = Needs({}, pinned | self.holdings.recorded(), {}, wants, {})
            self.store.give_way(alone, now)
        self.custodian.advance(now)
        self._container_checks.advance(blind, self.store.listed, self._beneath.unread, now)
        self.memory.give_way()
        self.memory.give_back(lambda: self.holdings.versions(UNLAUNCHED))
        admitted = [hold for hold in admitted if hold.phase is Phase.WAITING]
        self._read_back(admitted, now)
        # Most of a line's pins have nothing to check yet.
        pinnable = self.store.pinnable
        admitted = [h for h in admitted if h.admitted_at == -inf or any(map(pinnable, h.pin.versions))]
        first = {
            version: hold.began_at for hold in admitted for version in self._beneath.to_read_first(hold, now)
        }
        self._beneath.read(holds, first, self._withdrawn_in_use(pinned, withdrawn, now), now)
        due = self._due([*admitted, *(hold for hold in holds if hold.due)], now)
        self.verifier.advance({} if self.store.evictor.making_launch_room else due, wants.reread, now)

    def _needs_disk(self, hold: Hold) -> bool:
        """Before Linux 6.6 a tmpfs has no direct reads. Nobody knows how a server that is not ours reads."""
        is_outside = hold.start.serves_an_outside_server(self.settings.default_runtime)
        return is_outside or self._beneath.reading_of(hold).loading is Loading.DIRECT

    def _read_back(self, waiting: Iterable[Hold], now: float) -> None:
        """Lets the fetches do the checks of the copies that servers will read from the disk."""
        for hold in waiting:
            for copy in filter(None, map(self.store.usage.copies.get, hold.pin.versions)):
                if copy.stage is Stage.FETCHING and not copy.in_memory:
                    is_direct = self._beneath.reading_of(hold).loading is Loading.DIRECT
                    if is_direct or copy.manifest.bytes > self.memory.capacity_bytes:
                        self.verifier.checks.read_back(copy, is_direct, now)

    def _versions_to_check(self) -> set[str]:
        """Those that a server, a hook or a container has yet to be given."""
        pins = [
            h.pin for h in self.holdings.holds.values() if h.phase in UNLAUNCHED or h.due or h.awaits_weights
        ]
        return {version for pin in (*pins, *self._container_checks.pins()) for version in pin.versions}

    def _withdrawn(self) -> list[str]:
        stage = Stage.WITHDRAWN
        return [version for version, copy in self.store.usage.copies.items() if copy.stage is stage]

    def _are_sound(self, versions: Iterable[str]) -> bool:
        copies, store, listed = self.store.usage.copies, self.store, Stage.LISTED
        if store.condition is Condition.SOUND and not store.damage.versions:
            versions = [v for v in versions if v not in copies or copies[v].stage is not listed]
        return all(map(store.may_be_sound, versions))

    def _withdrawn_in_use(
        self, pinned: Collection[str], withdrawn: list[str], now: float
    ) -> dict[str, float]:
        """What a stray file has withdrawn under a server is still read for `verify` and the scrub."""
        since = max(self._verify_asked_at, now - (self.settings.scrub_period_s or inf))
        return {v: since for v in withdrawn if v in pinned and not self.verifier.is_confirmed(v, since)}

    def _reject_hopeless(self) -> None:
        self.holdings.reject(self.store.failures, self.store.refusals)
        self.store.failures.clear()
        self.store.refusals.clear()

    def _due(self, holds: Iterable[Hold], now: float) -> dict[tuple[str, ...], tuple[Loading, Hold]]:
        """The sets of versions that are to be verified, each in one pass that satisfies all its pins."""
        due: dict[tuple[str, ...], tuple[Loading, Hold]] = {}
        # A mounted copy's own manifest was compared with the saved one before its mount.
        mounted, self._to_check, with_turn = self._container_checks.pins(), {}, set[Hold]()
        for pin in dict.fromkeys((*self._with_manifests(hold.pin for hold in holds), *mounted)):
            self._to_check.setdefault(pin.versions, []).append(hold := self.holdings.holds[pin.id])
            if not (self._beneath.to_read_first(hold, now) or self._beneath.puts_off_check(hold)):
                if isinstance(hold, LoadHold) and hold.due:
                    # A keeper runs one hook at a time, so any further check would be old by its turn.
                    if hold.server in with_turn:
                        continue
                    with_turn.add(hold.server)
                loading, first = due.get(pin.versions, (Loading.EARLY, hold))
                first = hold if hold.began_at < first.began_at else first
                due[pin.versions] = max(self._loading(hold), loading), first
        return due

    def _loading(self, hold: Hold) -> Loading:
        spec, loading = hold.start.spec, self._beneath.reading_of(hold).loading
        # The agent itself reads a version that fills a cache folder.
        if spec.copy in spec.with_versions.values() or not self._has_room_for_private_copies(spec.copy):
            return max(loading, Loading.CACHED)
        return max(loading, Loading.CACHED) if self._beneath.shares_unread_files(hold) else loading

    def _has_room_for_private_copies(self, version: str) -> bool:
        """Whether memory can hold the private copies of this version's early starts.

        They come on top of the version's own pages, which cannot leave memory until they are written.
        """
        copy = self.store.usage.copies.get(version)
        if copy is None or not (copy.early and copy.staged):
            return False
        needed = copy.manifest.bytes + self.holdings.early_bytes(version, copy.manifest.bytes)
        budget_bytes = self.memory.capacity_bytes - self.store.usage.memory_bytes
        return needed <= min(budget_bytes, copy.spare_memory_bytes)

    def _with_manifests(self, pins: Iterable[Pin]) -> list[Pin]:
        return [pin for pin in pins if all(version in self._manifests for version in pin.versions)]

    def manifest_of(self, version: str) -> Manifest | None:
        return self._manifests[version][0] if version in self._manifests else None

    def _manifests_of(self, versions: Iterable[str]) -> dict[str, Manifest]:
        return {version: self._manifests[version][0] for version in versions if version in self._manifests}

    def _learn(self, manifests: tuple[Manifest, ...], now: float) -> None:
        # The controller sends a manifest again only after it has stopped naming that version.
        named = {*self._guidance.wants.fetch, *self.holdings.versions(UNLAUNCHED)}.union(
            *self._last_named.values()
        )
        self._manifests = {
            version: (manifest, now if version in named else named_at)
            for version, (manifest, named_at) in self._manifests.items()
            if version in named or now - named_at < KEEP_MANIFESTS_S
        } | {manifest.version: (manifest, now) for manifest in manifests}


def _is_replaced(news: Sequence[events.Event]) -> list[bool]:
    """Marks the orders and guidance that newer ones follow, with only routine events in between."""
    marks, newest = [], dict[type, tuple[int, int]]()
    for event in reversed(news):
        position = None
        if isinstance(event, Orders | Guidance):
            position = (
                (event.generation, event.revision)
                if isinstance(event, Orders)
                else (event.epoch, event.sequence)
            )
        elif not isinstance(event, ROUTINE):
            newest.clear()
        marks.append(position is not None and position <= newest.get(type(event), (-1, -1)))
        if position:
            newest[type(event)] = max(position, newest.get(type(event), position))
    return marks[::-1]
