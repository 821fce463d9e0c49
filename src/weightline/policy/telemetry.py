"""What every controller knows of the agents beyond the catalog: who is heard, and how their work goes."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import lru_cache

from msgspec.structs import replace

from weightline.policy.fanout.reachability import Reachability
from weightline.policy.progress import has_only_advanced
from weightline.policy.sites.flows import Flows
from weightline.records.base import Data
from weightline.records.machines import Inventory, Machine
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Holding, Phase, Presence, Report
from weightline.records.starts import LEFTOVER_CAUSES, PREEMPTING, RELOADING, Start, State

RECONNECT_S = 1.5
"""How long an agent whose connection closed has to show up at another controller."""
FAILOVER_S = 4.0
"""The same when its controller went quiet, which the agent first has to notice."""
REVIVAL_S = 3.0
"""A controller that is heard again needs this long to notice which of its agents have gone meanwhile."""
S_AN_ARRIVAL, MOST_FOR_ARRIVALS_S, LATEST_S = 0.02, 3.0, 8.0
"""After a deafness, each machine that gets through gives the rest more time, as they may be next to.

That reaches only so far ahead, and puts off the judgement only so long in all.
"""
FIRST_RETURN_S = 10.0
"""A new machine that tires of the line takes this long to be back in it, if the controllers are swamped."""
STALL_NOTICE_S = 5.0
SEARCHED_HOLDINGS = 32
"""A report with more is indexed."""
PLACED_NOTICE_S = 7.0
"""An agent says after 5 s what a server waits for. This holds if it cannot, however late that is noticed."""
DEAF = Reason(
    Code.CATALOG_UNAVAILABLE,
    "this controller does not hear all the others, so cannot tell which machines answer; ask another",
    "ask_another",
)


class Progress(Data):
    phase: Phase
    done_bytes: int
    total_bytes: int
    eta_s: float | None = None
    sources: tuple[str, ...] = ()
    base: str | None = None


class Telemetry:
    """A machine is heard while some controller that is itself relaying claims it.

    `awake_s` is a clock that stands still while this process does, so its own pause silences nobody.
    `now` is a monotonic clock.
    """

    def __init__(self, on_presence: Callable[[str, Presence], None] = lambda *_: None) -> None:
        self.reports: dict[str, Report] = {}
        self.inventories: dict[str, Inventory] = {}
        self.on_change: Callable[[str], None] = lambda _: None
        """A machine has a new report or presence."""
        self.deaf = False
        """Whether this controller may be missing news that others have."""
        self.unsure: set[str] = set()
        """Not heard while it was deaf, nor for long enough since to be called silent."""
        self._on_presence = on_presence
        self._awake_s = 0.0
        self._judges_from_s = self._arriving_until_s = 0.0
        self._revived_at: dict[str, float] = {}
        self._reachability = Reachability()
        self.flows = Flows()
        self._claimed: dict[str, dict[str, None]] = {}
        self._relaying: set[str] = set()
        self._presence: dict[str, Presence] = {}
        self._silent_at: dict[str, float] = {}
        self._in_line_until: dict[str, float] = {}
        self._advanced_at: dict[str, dict[str, float]] = {}
        self._attempted_at: dict[str, float] = {}

    @property
    def awaited(self) -> int:
        """How many machines are neither heard nor yet silent."""
        return len(self._silent_at)

    @property
    def working(self) -> int:
        """How many machines are fetching or reading a copy."""
        return len(self._advanced_at)

    def presence(self, machine: str) -> Presence:
        return self._presence.get(machine, Presence.UNKNOWN)

    def homes(self, machine: str) -> list[str]:
        """The controllers that an agent is connected to: one, or two while it changes over."""
        return [
            name for name, claimed in self._claimed.items() if machine in claimed and name in self._relaying
        ]

    def expect(self, machine: str, awake_s: float) -> None:
        """The catalog lists this machine, so it is silent unless it shows up soon."""
        if machine not in self._presence and self.homes(machine):
            # It was claimed before the catalog dropped its last record, as a restore does.
            self._set(machine, Presence.HEARD)
        elif machine not in self._presence:
            self._presence[machine] = Presence.UNKNOWN
            self._silent_at[machine] = awake_s + FAILOVER_S

    def forget(self, machine: str) -> None:
        for table in (self.reports, self.inventories, self._presence, self._silent_at, self._advanced_at):
            table.pop(machine, None)
        self.unsure.discard(machine)
        self._reachability.forget(machine)

    def set_deaf(self, deaf: bool, awake_s: float) -> None:
        """Call it before each `tick`. Once the deafness ends, machines have the usual time to show up."""
        for machine, presence in list(self._presence.items()) if deaf and not self.deaf else ():
            if presence is Presence.SILENT:
                self._set(machine, Presence.UNKNOWN)
                self._silent_at[machine] = awake_s
        self.deaf = deaf
        if deaf:
            self._judges_from_s = awake_s + FAILOVER_S
            self._silent_at = dict.fromkeys(self._silent_at, self._judges_from_s)
            self.unsure.update(self._silent_at)

    def claim(self, controller: str, machines: Iterable[str]) -> None:
        claimed = self._claimed.setdefault(controller, {})
        for machine in machines:
            if machine in claimed and self.presence(machine) is Presence.SILENT:
                # This repeats a claim from before the silence, and is no fresh word from the machine.
                self._revived_at.setdefault(machine, self._awake_s + REVIVAL_S)
            else:
                claimed[machine] = None
                self._set(machine, Presence.HEARD)

    def hear_in_line(self, machines: Iterable[str], awake_s: float) -> None:
        """Their agents wait to be registered. However long that takes, they are not silent meanwhile."""
        for machine in machines:
            if self.presence(machine) is Presence.UNKNOWN:
                self._count_arrival(machine)
                until_s = awake_s + (FAILOVER_S if machine in self._presence else FIRST_RETURN_S)
                self._in_line_until[machine] = max(until_s, self._in_line_until.get(machine, 0.0))

    def release(self, controller: str, machines: Iterable[str], silent_at: float) -> None:
        claimed = self._claimed.setdefault(controller, {})
        for machine in machines:
            claimed.pop(machine, None)
            self._doubt(machine, silent_at)

    def claimed_by(self, controller: str) -> list[str]:
        return list(self._claimed.get(controller, ()))

    def count_claimed(self, controller: str) -> int:
        return len(self._claimed.get(controller, ()))

    def set_relaying(self, controller: str, relaying: bool, awake_s: float) -> None:
        if relaying == (controller in self._relaying):
            return
        if relaying:
            self._relaying.add(controller)
            self.claim(controller, self.claimed_by(controller))
        else:
            self._relaying.discard(controller)
            for machine in self.claimed_by(controller):
                self._revived_at.pop(machine, None)
                self._doubt(machine, awake_s + FAILOVER_S)

    def tick(self, awake_s: float) -> None:
        self._awake_s = awake_s
        for machine in [machine for machine, at in self._revived_at.items() if at <= awake_s]:
            del self._revived_at[machine]
            if self.homes(machine):
                self._set(machine, Presence.HEARD)
        in_line = self._in_line_until = {name: at for name, at in self._in_line_until.items() if at > awake_s}
        for machine in [name for name, at in self._silent_at.items() if at <= awake_s]:
            if machine not in in_line and (awake_s >= self._arriving_until_s or machine not in self.unsure):
                self._set(machine, Presence.SILENT)

    def hear(self, news: Report | Inventory, now: float) -> bool:
        """False for news that something newer has overtaken on another path."""
        if isinstance(news, Inventory):
            if not _is_newer(news, self.inventories.get(news.name)):
                return False
            self.inventories[news.name] = news
            return True
        last = self.reports.get(news.machine)
        if not _is_newer(news, last):
            return False
        self.reports[news.machine] = news
        if last and last.incarnation != news.incarnation:
            self._reachability.went_away(news.machine)
        self.flows.hear(last, news)
        self.study(news, now)
        times = self._advanced_at.pop(news.machine, {})
        if ended := times.keys() - {work.version for work in news.work}:  # That is progress too.
            for held in news.holdings:
                if held.start_id in self._attempted_at and not ended.isdisjoint(held.spec.versions):
                    self._attempted_at[held.start_id] = now
        if news.work:
            before = {(work.version, work.phase, work.done_bytes) for work in last.work} if last else set()
            self._advanced_at[news.machine] = {
                work.version: times[work.version]
                if (work.version, work.phase, work.done_bytes) in before
                else now
                for work in news.work
            }
        return True

    def skim(self, report: Report, now: float) -> bool:
        """Keeps a report and tells nobody, if all that it says is that the same fetches have advanced."""
        if (last := self.reports.get(report.machine)) is None or not has_only_advanced(last, report):
            return False
        self.reports[report.machine] = report
        self.flows.hear(last, report)
        self._advanced_at[report.machine] = dict.fromkeys(self._advanced_at[report.machine], now)
        return True

    def study(self, report: Report, now: float) -> None:
        """Does what `skim` has left out."""
        self._reachability.hear(report, now)
        self.on_change(report.machine)

    def notices(self, now: float) -> list[str]:
        return self._reachability.notices(now)

    def start_changed(self, old: Start | None, new: Start | None, now: float) -> None:
        if new and new.state is State.QUEUED:
            if old is None or old.attempt != new.attempt:
                self._attempted_at[new.name] = now
        elif old:
            self._attempted_at.pop(old.name, None)

    def holding(self, start: Start) -> Holding | None:
        return holding_of(self.reports.get(start.machine or ""), start)

    def trouble(self, start: Start) -> Reason | None:
        """What is wrong with a start's machine or server, before or without any commit of that."""
        silent = self.presence(start.machine or "") is Presence.SILENT
        return trouble_of(start, silent, self.holding(start)) or start.reason

    def unreported(self, machine: Machine | None) -> Reason | None:
        """Why the starts stand still on a machine whose agent has restarted, and has said nothing of them."""
        if machine is None or self.presence(machine.name) is not Presence.HEARD:
            return None
        if (report := self.reports.get(machine.name)) and report.incarnation >= machine.incarnation:
            return None
        return Reason(Code.STALLED, f"the agent of {machine.name} has yet to say what its disk holds")

    def overdue(self, start: Start, now: float) -> Reason | None:
        """A reason for a start that has been placed for long with none. Here `now` is Unix time."""
        if start.placed_at is None or abs(now - start.placed_at) <= PLACED_NOTICE_S:
            return None
        if start.machine in self.unsure:
            return DEAF
        return Reason(Code.STALLED, f"machine {start.machine} has not said that the server is ready, nor why")

    def progress(self, start: Start, total_bytes: int, now: float) -> tuple[Progress | None, Reason | None]:
        """How far a start that is not yet running has come, and why it stands still if it does."""
        if start.state not in (State.QUEUED, State.PLACED):
            return None, start.reason
        if start.machine is None:
            return Progress(Phase.WAITING, 0, total_bytes), start.reason
        silent = self.presence(start.machine) is Presence.SILENT
        if start.state is State.PLACED:
            reason = trouble_of(start, silent, held := self.holding(start))
            awaits_others = start.member and held and held.phase is Phase.READY
            return Progress(
                Phase.READY if awaits_others else Phase.STARTING, total_bytes, total_bytes
            ), reason
        reason = trouble_of(start, silent, None) if silent else None
        if (
            (start.owner or start.awaited_gpus or start.member)
            and (held := self.holding(start))
            and held.phase is Phase.PINNED
        ):
            reason = reason or (PREEMPTING if start.awaited_gpus else None)
            return Progress(Phase.PINNED, total_bytes, total_bytes, 0.0), reason
        works = work_for(self.reports.get(start.machine), start)
        advanced_at = max((self._advanced_at[start.machine][each.version] for each in works), default=0.0)
        work = _summed(works, total_bytes) if works and start.spec.with_versions else next(iter(works), None)
        still_s = now - max(advanced_at, self._attempted_at.get(start.name, now))
        # A start that does not fit is rejected, so that reason is left over from a fetch ahead.
        if reason is None and work and work.reason and work.reason.code is not Code.NO_DISK_SPACE:
            reason = work.reason
        if reason is None and still_s > STALL_NOTICE_S and start.machine in self.unsure:
            reason = DEAF
        elif reason is None and still_s > STALL_NOTICE_S and (turn := in_line(self.holding(start))):
            reason = turn
        elif reason is None and still_s > STALL_NOTICE_S:
            doing = work.phase if work else "taking up the start"
            reason = Reason(
                Code.STALLED, f"machine {start.machine} has made no progress {doing} for {still_s:.0f} s"
            )
        if work is None:
            return Progress(Phase.WAITING, 0, total_bytes), reason
        # The last rate of a machine that has gone quiet says nothing of when it will finish.
        eta_s = None if silent or still_s > STALL_NOTICE_S else work.eta_s
        sources = work.detail.sources if work.detail else ()
        return Progress(
            work.phase, work.done_bytes, work.total_bytes, eta_s, sources, work.base or None
        ), reason

    def _doubt(self, machine: str, silent_at: float) -> None:
        if self.presence(machine) is Presence.HEARD and not self.homes(machine):
            self._set(machine, Presence.UNKNOWN)
            self._silent_at[machine] = max(silent_at, self._judges_from_s)

    def _count_arrival(self, machine: str) -> None:
        if machine in self.unsure and machine not in self._in_line_until:
            until_s = max(self._arriving_until_s, self._awake_s) + S_AN_ARRIVAL
            latest_s = min(self._awake_s + MOST_FOR_ARRIVALS_S, self._judges_from_s + LATEST_S)
            self._arriving_until_s = min(until_s, latest_s)

    def _set(self, machine: str, presence: Presence) -> None:
        if presence is Presence.HEARD:
            self._count_arrival(machine)
        self._in_line_until.pop(machine, None)
        self._silent_at.pop(machine, None)
        self.unsure.discard(machine)
        if self._presence.get(machine) is not presence:
            self._presence[machine] = presence
            if presence is Presence.SILENT:
                self._reachability.went_away(machine)
            self._on_presence(machine, presence)
            self.on_change(machine)


def work_on(report: Report | None, version: str) -> CopyWork | None:
    return next((work for work in report.work if work.version == version), None) if report else None


def work_for(report: Report | None, start: Start) -> list[CopyWork]:
    """What the machine is doing for any of the start's versions."""
    versions = start.spec.versions
    return [work for work in report.work if work.version in versions] if report else []


def _summed(works: list[CopyWork], total_bytes: int) -> CopyWork:
    """Several versions' work as one. Versions that need none count as done."""
    fetching = [work for work in works if work.phase is Phase.FETCHING] or works
    left = sum(work.total_bytes - work.done_bytes for work in fetching)
    return replace(
        fetching[0],
        done_bytes=max(0, total_bytes - left),
        total_bytes=total_bytes,
        bytes_per_s=sum(work.bytes_per_s for work in fetching),
        reason=next((work.reason for work in works if work.reason), None),
    )


def holding_of(report: Report | None, start: Start) -> Holding | None:
    holdings: Iterable[Holding | None] = report.holdings if report else ()
    if report and len(report.holdings) > SEARCHED_HOLDINGS:
        holdings = [_by_start(_Same(report)).get(start.name)]
    for held in holdings:
        if held and held.start_id == start.name and held.attempt == start.attempt:
            return held
    return None


@dataclass(frozen=True, eq=False)
class _Same:
    """A key for one report object, which is quick to compare however large that is."""

    report: Report

    def __hash__(self) -> int:
        return id(self.report)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Same) and other.report is self.report


@lru_cache(maxsize=16)
def _by_start(key: _Same) -> dict[str, Holding]:
    return {held.start_id: held for held in key.report.holdings}


def in_line(held: Holding | None) -> Reason | None:
    """Why a queued start's machine has yet to begin on it, if it has said."""
    return held.reason if held and held.phase is Phase.WAITING else None


def trouble_of(start: Start, silent: bool, held: Holding | None) -> Reason | None:
    """What is wrong with a start's machine or server. With no word from its agent, what was known stands."""
    if silent:
        was = start.reason if start.state is State.RUNNING else None
        cause = was and (was.cause if was.code is Code.MACHINE_SILENT else "was_not_serving")
        return Reason(Code.MACHINE_SILENT, f"machine {start.machine} has stopped answering", cause or None)
    if held is None:
        return start.reason
    if start.state is State.RUNNING and held.phase in (Phase.STOPPING, Phase.EXITED):
        return held.reason or Reason(Code.SERVER_EXITED, f"the server on {start.machine} is ending")
    if held.was_draining:
        return Reason(Code.NOT_READY, "it was draining when the catalog was restored")
    if start.has_turn or held.spec.version != start.spec.version or (held.loads and held.is_reloading):
        return held.reason if held.reason and held.reason.cause in LEFTOVER_CAUSES else RELOADING
    aside = start.why_aside if start.running_at is not None else None
    return held.reason or start.failure or start.preemption or aside


def runs_outdated_runtime(machine: Machine, held: Holding | None) -> bool:
    """Whether the server's runtime has been edited or removed since its launch."""
    if held is None or held.runtime_digest is None:
        return False
    runtime = held.spec.runtime or machine.spec.default_runtime or ""
    return held.runtime_digest != machine.spec.runtime_digests.get(runtime)


def _is_newer(news: Report | Inventory, last: Report | Inventory | None) -> bool:
    return last is None or (news.incarnation, news.sequence) > (last.incarnation, last.sequence)
