"""The scheduler's view of the catalog: what is committed, plus what it has decided since."""

from collections.abc import Callable
from typing import Any, TypeVar

from msgspec.structs import replace

from weightline.policy.scheduler.defects import Defects
from weightline.policy.scheduler.unloaded import Unloaded
from weightline.policy.sites.membership import own_site
from weightline.policy.sites.places import is_guest, not_allowed, unknown_version
from weightline.policy.state import CatalogState
from weightline.records.base import Stamp
from weightline.records.catalog import CATALOG_FORMAT, Change, Deletion, LiveRecord
from weightline.records.machines import Machine
from weightline.records.names import part_of, version_of
from weightline.records.parts import copy_names
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.reports import Report
from weightline.records.sites import Site
from weightline.records.starts import EndedStart, Start, StartSpec, State
from weightline.records.versions import Version

R = TypeVar("R", bound=LiveRecord)

MAX_TICK_S = 1.0


class SchedulerCache:
    """Holds the state that all parts of the scheduler share, and collects their writes for one commit."""

    def __init__(self) -> None:
        self.state = CatalogState()
        self.reports: dict[str, Report] = {}
        self.now = 0.0
        """Unix time, for stamping records. It may jump either way, so nothing is timed by it."""
        self.working_s = 0.0
        """The clock for durations. It runs only while the catalog commits, so an outage ends no deadline."""
        self.generation = 0
        self.format = CATALOG_FORMAT
        self.revision = 0
        self.epoch = 0
        self.origin_is_away: Callable[[str], bool] = lambda _: False
        """For that version: a mirror that has it stands in."""
        self.defects = Defects(lambda: self.working_s)
        self.unloaded = Unloaded(self.state, lambda: self.working_s)
        self._stamps = 0
        self._listeners: dict[type, list[Callable[[Any, Any], None]]] = {k: [] for k in self.state.tables}
        self.end_listeners: list[Callable[[Start], None]] = []
        self.ended_by_attachments: set[str] = set()
        """The replicas that are ending, and for which an attachment has been convicted."""
        self._on_plain_starts: list[Callable[[Any, Any], None]] = []
        self._committed_at: float | None = None
        self._batch: dict[tuple[type, str], Change] = {}

    @property
    def working_now_s(self) -> float:
        """What `working_s`, which stands at the last commit, would be if another came now."""
        if self._committed_at is None:
            return self.working_s
        return self.working_s + min(max(self.now - self._committed_at, 0.0), MAX_TICK_S)

    def committed(self, generation: int, revision: int) -> None:
        self.working_s = self.working_now_s
        self._committed_at = self.now
        self.generation, self.revision = generation, revision

    def stamp(self) -> Stamp:
        """For a decision that the next commit will hold."""
        self._stamps += 1
        return self.generation, self.revision + 1, self._stamps

    def listen(self, kind: type[R], listener: Callable[[R | None, R | None], None]) -> None:
        """The listener gets each record of this kind as it was and as it is, when it changes."""
        self._listeners[kind].append(listener)
        if kind is Start:
            self._on_plain_starts.append(listener)

    def listen_unless_plain(self, listener: Callable[[Start | None, Start | None], None]) -> None:
        """The listener gets every start's end, but no other change after and before which it `is_plain`."""
        self._listeners[Start].append(listener)

    def observe(self, change: Change) -> None:
        old, new = self.state.apply(change)
        if (record := new or old) is None:
            return
        is_plain = type(new) is Start and new.is_plain and (type(old) is not Start or old.is_plain)
        for listener in self._on_plain_starts if is_plain else self._listeners[type(record)]:
            try:
                listener(old, new)
            except Exception as error:
                if not self.unloaded.excuses(record, error):
                    raise

    def write(self, change: Change) -> None:
        self._batch[change.kind if type(change) is Deletion else type(change), change.name] = change
        self.observe(change)

    def announce(self, id: str) -> None:
        """Commits a replica unchanged, so that clients get an event and its agents get orders."""
        if replica := self.state.starts.get(id):
            for start in (replica, *self.state.bookings(replica)):
                self._batch[Start, start.name] = start

    def end(self, start: Start, state: State, reason: Reason | None) -> Start:
        if state is State.STOPPED and start.failure:
            state, reason = State.FAILED, start.failure
        elif state is State.STOPPED:
            reason = reason or start.preemption
        ended = replace(
            start, state=state, reason=reason, endpoint=None, ports={}, stop_at=None, ended_at=self.now
        )
        if state is State.LOST and (bindings := self.state.bindings_on.get(start.name)):
            ended = replace(ended, lost_with=tuple(sorted({b.alias for b in bindings.values() if b.leases})))
        if start.name in self.state.starts:
            self.write(Deletion(Start, start.name))
        self.write(EndedStart(start.name, ended))
        for listener in self.end_listeners:
            listener(ended)
        self.ended_by_attachments.discard(start.name)
        return ended

    def take_batch(self) -> list[Change]:
        changes = list(self._batch.values())
        self._batch.clear()
        return changes

    def reset_to(self, committed: CatalogState) -> None:
        """Drops every decision that `committed` does not hold."""
        self._batch.clear()
        self.unloaded.is_loading = not any(self.state.tables.values())
        for kind, table in reversed(self.state.tables.items()):
            for name in [name for name in table if name not in committed.tables[kind]]:
                self.observe(Deletion(kind, name))
        for kind, table in self.state.tables.items():
            for name, record in committed.tables[kind].items():
                if (ours := table.get(name)) is not record and ours != record:
                    self.observe(record)
        self.unloaded.is_loading = False

    def report_of(self, machine: Machine) -> Report | None:
        """The machine's report, if its present agent wrote it under this generation of the catalog."""
        report = self.reports.get(machine.name)
        if report and report.incarnation == machine.incarnation and report.generation == self.generation:
            return report
        return None

    @property
    def have_all_reported(self) -> bool:
        """Whether no machine, dead or alive, can run anything that this scheduler has yet to hear of."""
        machines = self.state.machines
        return (
            all(map(self.report_of, machines.values())) and self.state.unforgotten.keys() <= machines.keys()
        )

    @property
    def site(self) -> Site | None:
        return own_site(self.state.sites)

    @property
    def is_guest(self) -> bool:
        return is_guest(self.state.sites)

    def version(self, name: str) -> Version:
        if name not in self.state.versions:
            raise WeightlineError.of(unknown_version(name, self.site))
        return self.state.versions[name]

    def check_copy(self, name: str) -> None:
        """Refuses a name that is neither a saved version's nor that of one of its parts."""
        version = self.version(version_of(name))
        if name not in copy_names(version):
            count = len(version.terms.parts)
            has = f"has only the parts 0 to {count - 1}" if count else "was published without parts"
            message = f"{version.name} {has}, so there is no part {part_of(name)}"
            raise WeightlineError(Code.UNKNOWN_VERSION, message, "unknown_part")

    def retirement(self, spec: StartSpec) -> Reason | None:
        """Why nothing of a spec that was once accepted may be started any more."""
        for name in map(version_of, spec.versions):
            version = self.state.versions.get(name)
            if version is None:
                message = f"the catalog lacks version {name}; if the cluster is new, restore its backup"
                return Reason(Code.UNKNOWN_VERSION, message)
            if version.retired:
                return Reason(Code.VERSION_RETIRED, f"version {name} is retired")
            if version.barred:
                return not_allowed(name, version.terms)
            if (taken := self.state.taken.get(name)) and taken.is_contested:
                message = f"two sites have saved {name} with different bytes; publish under a new tag"
                return Reason(Code.VERSION_CONFLICT, message)
        return None

    def machines(self, names: tuple[str, ...]) -> list[Machine]:
        if unknown := [name for name in names if name not in self.state.machines]:
            raise WeightlineError(Code.UNKNOWN_MACHINE, f"no machine is named {', '.join(unknown[:10])}")
        return [self.state.machines[name] for name in dict.fromkeys(names)]
