"""One agent's state: it routes events to the parts, and turns their state into reports."""

from collections.abc import Iterable
from math import inf

from msgspec import structs

from weightline.policy.agent import events
from weightline.policy.agent.actions import Action, Agenda
from weightline.policy.agent.holdings import PINNING, UNLAUNCHED, Holdings
from weightline.policy.agent.inspector import Inspector
from weightline.policy.agent.layout import Budget
from weightline.policy.agent.store import Condition, Needs, Store
from weightline.records.base import Data
from weightline.records.guidance import Guidance, Wants
from weightline.records.machines import Inventory, copy_folder
from weightline.records.manifests import Manifest
from weightline.records.orders import Orders
from weightline.records.reports import Phase, Report

KEEP_MANIFESTS_S = 60.0
GUIDANCE_WAIT_S = 8.0
"""With none this long after the first orders, the scheduler has nothing to say about this machine."""
_WAITING = frozenset({Phase.WAITING})
_NO_GUIDANCE = Guidance(0, 0, Wants(), {})


class AgentSettings(Data):
    machine: str
    disk_cap_bytes: int
    copies_dir: str
    scrub_period_s: float = 0.0
    """0 turns the scrub off."""


class AgentState:
    """`now` is wall-clock seconds as of process start, advanced monotonically."""

    def __init__(self, settings: AgentSettings) -> None:
        self.settings = settings
        self._agenda = Agenda()
        self.store = Store(Budget.of_cap(settings.disk_cap_bytes).store_bytes, self._agenda)
        self.inspector = Inspector(self.store, self._agenda, settings.scrub_period_s)
        self.holdings = Holdings(self._agenda)
        self.generation = 0
        self.incarnation = 0
        self._position = (0, 0)
        """The generation and revision of the orders in force."""
        self._guidance = _NO_GUIDANCE
        self._guided_from = inf
        self._manifests: dict[str, tuple[Manifest, float]] = {}
        self._last_named: dict[type, set[str]] = {}
        self._fetched_bytes = 0
        self._sequence = 0
        self._versions: tuple[str, ...] = ()
        self._sent_versions: tuple[str, ...] | None = None
        self._sent_report: Report | None = None

    def handle(self, event: events.Event, now: float) -> list[Action]:
        self._apply(event, now)
        self._advance(now)
        return self._agenda.take()

    def messages(self, now: float) -> list[Inventory | Report]:
        """What the controller has not been told since the last Welcomed. Call it after each `handle`."""
        if not self.incarnation or (self.store.condition is Condition.SURVEYING and not self._sequence):
            return []
        name, copies = self.settings.machine, self.store.listed_copies()
        news: list[Inventory | Report] = []
        # While the ledger is in doubt, a running server's copy and pin must not vanish from view.
        if self.store.condition is Condition.SOUND:
            self._versions = tuple(sorted(copy.version for copy in copies))
        elif self.store.condition is Condition.BROKEN:
            self._versions = tuple(sorted(self.holdings.versions(PINNING)))
        versions = self._versions
        if versions != self._sent_versions:
            self._sent_versions = versions
            self._sequence += 1
            news.append(Inventory(name, self.incarnation, self._sequence, versions, self.settings.copies_dir))
        work = (*self.store.work(), *self.inspector.work())
        report = Report(
            name,
            self.incarnation,
            0,
            *self._position,
            holdings=tuple(self.holdings.report(self.model_dir, work)),
            work=work,
            fresh=tuple(copy.version for copy in copies if self.inspector.is_fresh(copy, now)),
            used_bytes=self.store.ledger.used_bytes,
            fetched_bytes=self._fetched_bytes,
            read_bytes_per_s=self.inspector.read_bytes_per_s,
        )
        if report != self._sent_report:
            self._sent_report = report
            self._sequence += 1
            news.append(structs.replace(report, sequence=self._sequence))
        return news

    def model_dir(self, version: str) -> str:
        return f"{self.settings.copies_dir}/{copy_folder(version)}"

    def _apply(self, event: events.Event, now: float) -> None:
        match event:
            case events.Tick():
                self.store.progressed(event.fetches)
                self.inspector.progressed(event.read_bytes, now)
                self._fetched_bytes = event.fetched_bytes
            case events.Booted():
                self.holdings.boot(event, now)
                self.store.survey()
            case events.Welcomed():
                if event.generation != self.generation:
                    self._guidance, self._guided_from = _NO_GUIDANCE, inf
                self.generation, self.incarnation = event.generation, event.incarnation
                self._sent_versions = self._sent_report = None
            case events.ManifestsArrived():
                self._learn(event.manifests, now)
            case Orders():
                self._last_named[Orders] = {start.spec.version for start in event.starts}
                if (event.generation, event.revision) >= max(self._position, (self.generation, 0)):
                    self._position = (event.generation, event.revision)
                    self._guided_from = min(self._guided_from, now + GUIDANCE_WAIT_S)
                    self.holdings.obey(event)
            case Guidance():
                self._last_named[Guidance] = set(event.wants.fetch)
                if (event.epoch, event.sequence) >= (self._guidance.epoch, self._guidance.sequence):
                    self._guidance, self._guided_from = event, now
            case events.VerifyAsked():
                self.inspector.verify(event)
            case events.Surveyed():
                self.store.surveyed(event, self.holdings.versions(PINNING), now)
            case events.DiskDone():
                self.store.disk_done(event)
            case events.DiskFailed():
                self.store.disk_failed(event, now)
            case events.Fetched():
                self.store.fetched(event, now)
            case events.FetchFailed():
                self.store.fetch_failed(event, now)
            case events.Inspected():
                # With the saved manifest at hand, the store has compared it with the copy's own.
                if (version := self.inspector.inspected(event, now)) and version in self._manifests:
                    self.holdings.checked(version, self.incarnation)
            case events.InspectionFailed():
                self.inspector.failed(event, now)
            case events.CapRaised():
                self.settings = structs.replace(self.settings, disk_cap_bytes=event.cap_bytes)
                self.store.ledger.capacity_bytes = Budget.of_cap(event.cap_bytes).store_bytes
            case events.DamageSuspected():
                self.inspector.suspect(event.digest)
            case events.ServerLaunched():
                self.holdings.launched(event, now)
            case events.ServerReady():
                self.holdings.ready(event.start_id)
            case events.ServerTrouble():
                self.holdings.troubled(event)
            case events.ServerExited():
                self.holdings.exited(event)

    def _advance(self, now: float) -> None:
        wants = self._guidance.wants
        self._reject_hopeless()
        self.holdings.advance(self.incarnation, self.store.may_be_sound, now)
        pinned = self.holdings.versions(PINNING)
        for copy in filter(None, map(self.store.listed, pinned)):
            copy.used_at = now
        awaited = self._manifests_of(self.holdings.versions(_WAITING))
        # Until the first orders, nobody knows which of the copies starts are about to need.
        if self._position != (0, 0) or self.store.condition is Condition.BROKEN:
            ahead = self._manifests_of(wants.fetch)
            unlaunched = self._manifests_of(self.holdings.versions(UNLAUNCHED))
            needs = Needs(
                awaited, pinned, ahead, wants, self._guidance.plans, now >= self._guided_from, unlaunched
            )
            self.store.advance(needs, now)
            if not all(map(self.store.may_be_sound, pinned)):
                # No report may show a pin on a copy that was just withdrawn.
                self.holdings.advance(self.incarnation, self.store.may_be_sound, now)
            self._reject_hopeless()
        self.inspector.advance(self._manifests_of(self.holdings.awaited()), wants.reread, now)

    def _reject_hopeless(self) -> None:
        for version, reason in self.store.failures.items():
            self.holdings.reject(version, reason)
        self.store.failures.clear()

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
