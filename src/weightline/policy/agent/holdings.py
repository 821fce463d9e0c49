"""The life of each start on this machine: wait, pin, launch, stop, release.

A pin is a holding in one of PINNING. Its record passes to the next agent process, and proves that the server
was never launched. Without the record, only the process that granted the pin may launch.
A Pod's start takes the same path up to its launch, from where `pods` looks after it.
So does each further copy of a running server, which `loads` looks after.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from math import inf

from msgspec.structs import replace

from weightline.policy.agent import restarts
from weightline.policy.agent.actions import (
    ActionQueue,
    DiscardServer,
    KillServer,
    Launch,
    PrepareLaunch,
    PrepareServer,
    RecordPin,
    StopServer,
)
from weightline.policy.agent.events import (
    Booted,
    LaunchPrepared,
    MeetingChosen,
    PrestartEnded,
    PrivateCopyFreed,
    ServerExited,
    ServerLaunched,
    ServerTrouble,
)
from weightline.policy.agent.health import EXPLAIN_AFTER_S
from weightline.policy.agent.hub_layout import hub_entries
from weightline.policy.agent.layout import copy_path
from weightline.policy.agent.loads import Loads, reloading, reported, to_blame
from weightline.policy.agent.pins import UNLAUNCHED, Hold, LoadHold
from weightline.policy.agent.pods import Pods
from weightline.policy.agent.prestarts import Prestarts
from weightline.records.guidance import Wants
from weightline.records.machines import copy_folder
from weightline.records.orders import Orders
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reasons import ENDED_BEFORE_RESTORE, Code, Reason
from weightline.records.reports import ALIVE, UP, CopyWork, Holding, Phase
from weightline.records.shared_caches import SharedCache
from weightline.records.starts import Start, State

PINNING = ALIVE | {Phase.PINNED}
_SETTLED = {Phase.WAITING: State.QUEUED, Phase.PINNED: State.QUEUED, Phase.READY: State.RUNNING}
_IN_LINE = Reason(Code.STALLED, "its machine is working through many small versions", "in_line")
_STARTING_UP = Reason(Code.NOT_READY, "its server is still starting up, and has no weights yet", "loading")
_DAMAGED_BEFORE_LAUNCH = Reason(Code.DISK_ERROR, "the copy was found damaged before launch", COPY_DAMAGED)
GPU_WAIT_S = 60.0
"""How long a placed start waits for a server that the scheduler did not know of to leave its GPUs."""


class Holdings:
    """Follows the orders for each start, and grants pins and launches once the copies have been checked."""

    def __init__(self, actions_due: ActionQueue, default_runtime: str | None) -> None:
        self._default_runtime = default_runtime
        self.holds: dict[str, Hold] = {}
        self.pods = Pods(self.holds, actions_due)
        self.loads = Loads(self.holds, actions_due, self.give_up)
        self.prestarts = Prestarts(self.holds, actions_due)
        self.orders_age_s = 0.0
        self.standbys: Collection[str] = ()
        self._orders: Orders | None = None
        self._actions_due = actions_due
        self._ordered: dict[str, Start] = {}
        self._lost: Collection[str] = ()
        self._generation = 0
        self._ended_before: dict[str, Reason] = {}
        self._pins_before: tuple[Start, ...] = ()

    def starts(self) -> list[tuple[str, Hold]]:
        return [each for each in self.holds.items() if type(each[1]) is Hold]

    def teams(self) -> tuple[str, ...]:
        return self._orders.teams if self._orders else ()

    def shared_cache(self, start_id: str) -> SharedCache | None:
        return self._orders.shared_caches.get(start_id) if self._orders else None

    def hub_entries(self, copy: str) -> dict[str, str]:
        return hub_entries(copy, self._orders.hub_sources if self._orders else {})

    def versions(self, phases: frozenset[Phase]) -> dict[str, None]:
        return {
            version: None
            for hold in self.holds.values()
            if hold.phase in phases
            for version in ((hold.key[1],) if type(hold) is LoadHold else hold.start.spec.versions)
        }

    def pinned(self) -> dict[str, None]:
        """The versions whose copies must stay as they are."""
        return self.versions(PINNING) | self.pods.mounted

    def displacing(self, waiting: Iterable[Hold], wants: Wants) -> set[str]:
        """What these wait for, unless for a standby, and what may be warmed in place of a standby's copy."""
        others = (hold for hold in waiting if hold.address[0] not in self.standbys)
        theirs = {version for name in self.standbys for version in self._ordered[name].spec.versions}
        warmed = () if theirs.isdisjoint(wants.evict[: wants.evict_for_warming]) else wants.fetch
        return {*warmed}.difference(wants.guessed).union(*(hold.pin.versions for hold in others))

    def recorded(self) -> dict[str, None]:
        """The versions of earlier agents' pins, until the first orders say which of those still hold."""
        return {version: None for pin in self._pins_before for version in pin.spec.versions}

    def pinned_among(self, folders: Collection[str]) -> dict[str, None]:
        """The versions whose places in a store with these folders must stay as they are.

        A server reads by path, but a Pod has the folder itself, which may be on a disk that was replaced.
        One that has lost its mounts has neither.
        """
        holds = [h for h in self.holds.values() if h.phase in PINNING and not self.pods.lost_its_mounts(h)]
        servers = (hold for hold in holds if not hold.start.owner)
        by_path, present = {v for hold in servers for v in hold.pin.versions}, set(folders)
        in_use = {v: None for hold in holds for v in hold.pin.versions} | self.pods.mounted
        return {v: None for v in in_use if v in by_path or copy_path(v) in present} | self.recorded()

    def boot(self, booted: Booted, now: float) -> None:
        self._ended_before, self._pins_before = booted.ended, booted.pins
        self.prestarts.adopt(booted.prestarted)
        for server in booted.adopted:
            hold = Hold(server.start, Phase.STARTING, launched=True, trouble=server.trouble)
            hold.unconfirmed = list(hold.pin.versions) if server.unconfirmed else []
            hold.restart = restarts.Restart() if restarts.may_run_again(server.start) else None
            self.holds[server.start.name] = hold
            facts = server.endpoint, server.ready_timeout_s, server.runtime_digest, server.cache_dir
            self.launched(ServerLaunched(server.start.name, *facts, server.reading, server.ports), now)
            self.loads.adopt(hold, server.loads)

    def obey(self, orders: Orders) -> None:
        self._ordered = {start.name: start for start in orders.starts}
        self.standbys = {start.name for start in orders.starts if start.standby and start.is_dispensable}
        self._lost = set(orders.machine.lost) - orders.machine.reprieves.keys()
        restored, self._generation = self._generation not in (0, orders.generation), orders.generation
        self.orders_age_s, self._orders = 0.0, orders
        self._inherit_pins()
        self.pods.obey(orders)
        for name, hold in self.starts():
            start = self._ordered.get(name)
            if hold.phase in ALIVE:
                # A server is stopped only when the orders say so, and never because they omit its start.
                if start and start.spec != hold.start.spec:
                    # A catalog that adopts it must not take it for preemptible once it no longer is,
                    # nor for nobody's because an agent of 0.6.0 launched it.
                    spec = replace(
                        hold.start.spec.ranked_as(start.spec), team=start.spec.team or hold.start.spec.team
                    )
                    hold.start = replace(hold.start, spec=spec)
                continue
            if start and start.attempt == hold.start.attempt:
                hold.start = start
            else:
                self._end(hold, Phase.REJECTED, None)
                del self.holds[name]
        for name, start in self._ordered.items():
            if name in self.holds:
                continue
            if start.state is State.QUEUED:
                self.holds[name] = Hold(start, Phase.WAITING)
                if not start.owner:
                    self._actions_due.add(PrepareServer(start))
            else:
                cause = "the catalog was restored" if restored else "its machine or agent restarted"
                restarted = Reason(
                    Code.MACHINE_RESTARTED,
                    f"{cause}, and it is not running",
                    ENDED_BEFORE_RESTORE if restored else None,
                )
                self.holds[name] = Hold(start, Phase.EXITED, reason=self._ended_before.get(name, restarted))
        self.loads.obey(orders)

    def _inherit_pins(self) -> None:
        """Takes over earlier agents' pins once the first orders have come.

        Nothing is evicted before then. A start that is still queued is simply pinned anew.
        """
        for pin in self._pins_before:
            start = self._ordered.get(pin.name)
            if start and (start.attempt, start.incarnation) == (pin.attempt, pin.incarnation):
                self.holds.setdefault(pin.name, Hold(start, Phase.PINNED, inherited=True))
            else:
                self._actions_due.add(DiscardServer(pin.name))
        self._pins_before = ()

    def unsettled(self) -> list[Hold]:
        """Those that may have a step to take even while every pinned copy is sound, oldest first."""
        ordered, lost = self._ordered, self._lost
        exited, waiting, ready = Phase.EXITED, Phase.WAITING, Phase.READY
        return [
            hold
            for name, hold in self.holds.items()
            if hold.phase is not exited
            and not (hold.phase is ready and type(hold) is LoadHold and hold.key[0] and not hold.unconfirmed)
            and not (
                (start := ordered.get(name))
                and start.state is _SETTLED.get(hold.phase)
                and (hold.is_in_line or hold.phase is not waiting)
                and not (hold.unconfirmed or start.owner or name in lost)
                and (hold.launched or start.spec.runtime not in self.prestarts.runtimes)
            )
        ]

    def early_bytes(self, version: str, version_bytes: int) -> int:
        """The memory that private copies would take if all of this version's starts were launched early."""
        coming = sum(hold.phase in UNLAUNCHED and hold.version == version for hold in self.holds.values())
        return coming * version_bytes + sum(h.private_bytes for h in self.holds.values() if h.phase in ALIVE)

    def checked(
        self,
        holds: Iterable[Hold],
        incarnation: int,
        private_bytes: int,
        unread: Callable[[Hold], list[str]],
    ) -> None:
        """Grants the pins and launches of these starts, whose copies have just been verified.

        This is the only way to a pin or a launch. `private_bytes` is the size of the main copy if it is still
        staged. `unread` says which versions have yet to be read from the disk.
        """
        for hold in holds:
            if isinstance(hold, LoadHold):
                self.loads.checked(hold, unread(hold), private_bytes)
            elif hold.phase is Phase.WAITING:
                hold.phase = Phase.PINNED
                if not hold.start.owner:
                    self._actions_due.add(RecordPin(replace(hold.start, incarnation=incarnation)))
            elif hold.due and hold.start.owner:
                self.pods.grant(hold)
                hold.unconfirmed = list(hold.pin.versions)
            elif hold.due and not self._users_of(hold):
                if hold.launched:
                    raise RuntimeError(f"start {hold.start.name} was about to be launched twice")
                hold.prestart = self.prestarts.of(hold)
                self.prestarts.launched(hold)
                hold.phase, hold.launched, hold.due = Phase.STARTING, True, False
                hold.reason, hold.trouble, hold.deadline = None, None, inf
                hold.private_bytes, hold.unconfirmed = private_bytes, unread(hold)
                self._actions_due.add(Launch(hold.start, bool(hold.unconfirmed)))

    def reject(self, by_version: Mapping[str, Reason], by_id: Mapping[str, Reason]) -> None:
        if not (by_version or by_id):
            return
        self.pods.container_checks.failed(by_version)
        for name, hold in list(self.holds.items()):
            reasons = (by_id.get(name), *map(by_version.get, hold.pin.versions))
            if (hold.phase is Phase.WAITING or hold.due) and (reason := next(filter(None, reasons), None)):
                if isinstance(hold, LoadHold):
                    self.loads.take_back(hold, reason)
                elif hold.phase in ALIVE:
                    self.pods.turn_down(hold, reason)
                else:
                    self._end(hold, Phase.REJECTED, reason)

    def give_up(self, hold: Hold, reason: Reason) -> None:
        """Stops a server, or sees to it that it is never launched."""
        if hold.phase in UNLAUNCHED:
            self._end(hold, Phase.REJECTED, reason)
        elif hold.phase in UP:
            self._stop(hold, reason)
        elif hold.phase is Phase.EXITED and not hold.launched:
            hold.reason = reason  # An earlier agent has done so.

    def meeting_chosen(self, event: MeetingChosen) -> None:
        hold = self.holds.get(event.start_id)
        if hold and hold.phase is Phase.PINNED and hold.start.attempt == event.attempt:
            if isinstance(event.outcome, Reason):
                self._end(hold, Phase.REJECTED, event.outcome)
            else:
                hold.meeting = event.outcome

    def prepared(self, event: LaunchPrepared) -> None:
        if (hold := self.holds.get(event.start_id)) and hold.phase is Phase.PINNED:
            hold.preparing, hold.prepared, hold.trouble = False, True, None
            if event.failure:
                self._end(hold, Phase.EXITED, event.failure)

    def prestart_ended(self, event: PrestartEnded) -> None:
        if hold := self.prestarts.ended(event):
            self._end(hold, Phase.EXITED, event.reason)

    def launched(self, event: ServerLaunched, now: float) -> None:
        hold = self.holds[event.start_id]
        hold.endpoint, hold.ports, hold.ready_timeout_s = event.endpoint, event.ports, event.ready_timeout_s
        hold.runtime_digest, hold.cache_dir = event.runtime_digest, event.cache_dir
        hold.deadline, hold.reading = now + event.ready_timeout_s, event.reading
        self.loads.review(hold)

    def reads_waiting(self, start_id: str, now: float) -> None:
        server = self.holds.get(start_id)
        for hold in (server, *server.loads.values()) if server else ():
            if hold.unconfirmed:
                hold.held_since = min(hold.held_since, now)

    def private_copy_freed(self, event: PrivateCopyFreed) -> None:
        server = self.holds.get(event.start_id)
        for hold in (server, *server.loads.values()) if server else ():
            if copy_folder(hold.version) == event.folder:
                hold.private_bytes = 0

    def ready(self, start_id: str, unchecked: bool, now: float) -> None:
        if (hold := self.holds.get(start_id)) and hold.phase is Phase.STARTING:
            hold.ready_at, hold.deadline = min(hold.ready_at, now), inf
            hold.unchecked = unchecked

    def health_checked(self, start_id: str) -> None:
        if hold := self.holds.get(start_id):
            hold.unchecked = False

    def troubled(self, event: ServerTrouble) -> None:
        self.prestarts.troubled(event)
        if (hold := self.holds.get(event.start_id)) and (hold.phase in ALIVE or hold.preparing):
            if event.fatal and hold.phase is not Phase.STOPPING:
                self._stop(hold, event.reason)
            else:
                hold.trouble = event.reason

    def exited(self, event: ServerExited) -> None:
        hold = self.holds[event.start_id]
        if hold.phase is not Phase.STOPPING:
            hold.reason = event.reason
        hold.phase, hold.trouble, hold.damage, hold.blamed = Phase.EXITED, None, None, to_blame(hold)
        had_attachments = any(load.key[0] and load.ready_at < inf for load in hold.loads.values())
        self.loads.review(hold)
        orders, ordered = self._orders, self._ordered.get(event.start_id)
        if not (orders and orders.custody and ordered and ordered.spec == hold.start.spec):
            return
        if had_attachments and ordered.endpoint:
            return  # Routers would reach the next server on that port before its hooks had run.
        if restart := restarts.after(ordered, hold.reason, hold.restart):
            again = self.holds[event.start_id] = Hold(ordered, Phase.PINNED, restart=restart)
            self.loads.rule_out(again, hold.blamed)
            self.loads.obey(replace(orders, starts=(ordered,)))
            for load in again.loads.values():
                load.restart = restart if load.key[0] else None  # Routers know its attachments too.

    def advance(
        self,
        holds: Iterable[Hold],
        incarnation: int,
        may_be_sound: Callable[[str], bool],
        damaged: Collection[str],
        blind: bool,
        now: float,
    ) -> None:
        """Takes each start to its next step.

        The copies of `damaged` have wrong bytes. Others may be unsound only for a stray file. `blind` means
        that the disk cannot be listed, which does not show that a mounted copy is damaged.
        """
        for hold in holds:
            hold.began_at = min(hold.began_at, now)
            sound = all(map(may_be_sound, hold.pin.versions))
            wrong = next((version for version in hold.pin.versions if version in damaged), None)
            if isinstance(hold, LoadHold):
                self.loads.advance(hold, sound, damaged)
            elif hold.phase in ALIVE and hold.start.owner:
                self.pods.watch(hold, sound or (blind and not wrong and not self.pods.awaits(hold)))
            elif hold.phase in ALIVE:
                self._watch(hold, wrong, now)
            elif hold.phase is not Phase.EXITED:
                self._consider(hold, incarnation, sound, now)
        self.pods.advance(now)
        if self._generation:
            self.prestarts.end_needless()

    def report(self, folder_of: Callable[[str], str], work: Iterable[CopyWork]) -> Iterator[Holding]:
        return self.prestarts.added_to(self._of_starts(folder_of, work))

    def _of_starts(self, folder_of: Callable[[str], str], work: Iterable[CopyWork]) -> Iterator[Holding]:
        doing = {item.version: item.phase for item in work}
        for name, hold in self.starts():
            phase = hold.phase
            if phase is Phase.WAITING:
                phase = next(filter(None, map(doing.get, hold.pin.versions)), phase)
            start, alive = hold.start, hold.phase in ALIVE
            endpoint = hold.endpoint if alive else None
            folder = folder_of(hold.version) if hold.phase in PINNING else None
            # That a server is held explains its failing probes.
            trouble = None if hold.reason and hold.held_since < inf else hold.trouble
            if hold.restart and phase in (Phase.PINNED, Phase.STARTING):
                phase, trouble = Phase.STARTING, hold.restart.shown
            yield Holding(
                name,
                start.attempt,
                start.spec,
                start.gpus,
                phase,
                endpoint,
                folder,
                hold.damage
                or (hold.loads and reloading(hold))
                or trouble
                or hold.reason
                or (_IN_LINE if hold.is_in_line else None),
                start.deployment,
                start.owner,
                ports=hold.ports if alive else {},
                cache_dir=hold.cache_dir,
                runtime_digest=hold.runtime_digest,
                unchecked=hold.unchecked,
                member=start.member if alive else None,
                meeting=hold.meeting,
                deployment_id=start.deployment_id,
                request=start.request,
                role=start.role,
                loads=tuple(reported(hold)) if hold.loads else (),
                prestart=hold.prestart if hold.launched else self.prestarts.of(hold),
            )

    def _watch(self, hold: Hold, damaged: str | None, now: float) -> None:
        ordered = self._ordered.get(hold.start.name)
        if ordered and ordered.standby and ordered.state is State.STOPPING and not hold.is_killed:
            if hold.phase is not Phase.STOPPING:
                self._stop(hold, None)
            hold.is_killed = True
            self._actions_due.add(KillServer(hold.start.name, is_standby=True))
        if hold.phase is Phase.STOPPING:
            return
        if ordered and ordered.state is State.RUNNING and hold.phase is Phase.STARTING and not hold.restart:
            # It was ready for an earlier agent process, so its deadline has been met.
            hold.phase, hold.reason = Phase.READY, None
        # The scheduler ends a drain by clearing `stop_at`, so its clock is never compared with this one.
        drained = ordered and ordered.state is State.STOPPING and ordered.stop_at is None
        if drained or hold.start.name in self._lost:
            self._stop(hold, None)
        elif damaged:
            self._distrust(hold, damaged, ordered)
        elif hold.phase is Phase.STARTING and min(now, hold.held_since) >= hold.deadline:
            why = f": {hold.trouble.message}" if hold.trouble else "; see its logs"
            message = f"the server was not ready within {hold.ready_timeout_s:g} s{why}"
            self._stop(hold, Reason(Code.NOT_READY, message))

    def _distrust(self, hold: Hold, version: str, ordered: Start | None) -> None:
        """Ending a `pin` would stop no server, and let the repair change the files under one."""
        found = f"its copy of {version} was found damaged"
        is_of_no_use = hold.held_since < inf or (ordered and hold.phase is Phase.STARTING)
        start = ordered or hold.start
        is_owners = start.spec.keep_if_damaged or start.serves_an_outside_server(self._default_runtime)
        if start.deployment or is_of_no_use or not is_owners:
            self._stop(hold, Reason(Code.DISK_ERROR, f"the server was stopped because {found}", COPY_DAMAGED))
        else:
            message = f"{found}, so its answers may be wrong; stop it, and the copy is repaired"
            hold.damage = Reason(Code.DISK_ERROR, message, COPY_DAMAGED)

    def _consider(self, hold: Hold, incarnation: int, sound: bool, now: float) -> None:
        start, hold.due = hold.start, False
        if (restart := hold.restart) and not restart.goes_on(start, now - hold.began_at, self.orders_age_s):
            self._end(hold, Phase.REJECTED, restart.undecided)
        if hold.phase is Phase.PINNED and not sound:
            self._end(hold, Phase.REJECTED, _DAMAGED_BEFORE_LAUNCH)
        is_prestarted = hold.phase in UNLAUNCHED and self.prestarts.applies_to(start) and not hold.prepared
        if is_prestarted and self.prestarts.wants_one(hold) and not (hold.preparing or self._users_of(hold)):
            self.prestarts.begin(hold)
        if start.state is State.STOPPING or start.name in self._lost or self.pods.is_abandoned(hold, now):
            self._end(hold, Phase.EXITED, None)
        elif start.state is State.QUEUED:
            return
        elif hold.phase is not Phase.PINNED or not (
            restart or (start.state is State.PLACED and (start.incarnation == incarnation or hold.inherited))
        ):
            stale = Reason(Code.MACHINE_RESTARTED, "the agent that pinned its copy restarted before launch")
            self._end(hold, Phase.EXITED, hold.reason or stale)
        elif restart and restart.undecided:
            return
        elif start.owner:
            hold.due = self.pods.awaits(hold)
        elif not (hold.prepared or is_prestarted):
            if not hold.preparing:
                hold.preparing = True
                self._actions_due.add(PrepareLaunch(start))
        elif users := self._users_of(hold):
            hold.reason = Reason(Code.NO_CAPACITY, f"its GPUs are still in use by {', '.join(users)}")
            hold.deadline = min(hold.deadline, now + GPU_WAIT_S)
            if now >= hold.deadline:
                self._end(hold, Phase.EXITED, hold.reason)
        elif is_prestarted and not self.prestarts.is_up(hold):
            hold.reason = _STARTING_UP if now >= hold.began_at + EXPLAIN_AFTER_S else None
        else:
            hold.due, hold.due_at = True, min(hold.due_at, now)
            if now >= hold.due_at + EXPLAIN_AFTER_S:
                message = "its machine is still reading the copy from its disk before the launch"
                hold.trouble = Reason(Code.STALLED, message, "verifying")

    def _users_of(self, own: Hold) -> list[str]:
        """The starts whose processes are on its GPUs."""
        wanted, holds = set(own.start.gpus), self.holds.items() if own.start.gpus else ()
        servers = [
            name for name, hold in holds if hold.phase in ALIVE and not wanted.isdisjoint(hold.start.gpus)
        ]
        return servers + self.prestarts.users_of(wanted, own)

    def _stop(self, hold: Hold, reason: Reason | None) -> None:
        hold.phase, hold.reason, hold.trouble, hold.damage = Phase.STOPPING, reason, None, None
        self._actions_due.add(StopServer(hold.start.name, reason))

    def _end(self, hold: Hold, phase: Phase, reason: Reason | None) -> None:
        if hold.phase in UNLAUNCHED and not hold.start.owner:
            self._actions_due.add(DiscardServer(hold.start.name))
        elif hold.phase in UNLAUNCHED and reason:
            self.pods.failed(hold, reason)
        hold.is_in_line = False
        hold.phase, hold.reason, hold.trouble, hold.due, hold.preparing = phase, reason, None, False, False
