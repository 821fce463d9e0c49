"""The life of a start, driven by what its agent reports."""

from collections import deque
from collections.abc import Callable

from msgspec.structs import replace

from weightline.policy.scheduler import roster
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deletions import tombstone_of, was_stopped
from weightline.policy.scheduler.deployments.adopting import copy_wish, count_replica
from weightline.policy.scheduler.faulty import SERVER_FAULTS, FaultyMachines
from weightline.policy.scheduler.pods import is_steered
from weightline.policy.scheduler.starts import Starts
from weightline.policy.scheduler.wait_record import farthest_source, note_delay
from weightline.policy.scheduler.waiting import Waiting
from weightline.records.commands import AdoptServers
from weightline.records.machines import Duty, Machine, Reprieve
from weightline.records.reasons import ENDED_BEFORE_RESTORE, REBOOT_UNPROVEN, Code, Reason
from weightline.records.reports import ALIVE, UP, Holding, Phase
from weightline.records.starts import Group, Seat, Start, State

DRAIN_S = 5.0
REMEMBERED_ENDS = 10_000


class Lifecycle:
    """Commits each step of a start when its agent reports it, and adopts servers that have no record."""

    def __init__(
        self, cache: SchedulerCache, starts: Starts, waiting: Waiting, faulty: FaultyMachines
    ) -> None:
        self._cache = cache
        self._starts = starts
        self._waiting = waiting
        self._faulty = faulty
        self.on_member_news: Callable[[Start], None] = lambda _: None
        """A member takes no step alone, but to its end."""
        self.on_reload_news: Callable[[Start], None] = lambda _: None
        self.on_role_news: Callable[[Start, Holding], None] = lambda *_: None
        self._lately_ended: deque[str] = deque(maxlen=REMEMBERED_ENDS)
        """The sender of an adoption checks the history, but a start can end while the command travels."""
        cache.end_listeners.append(lambda start: self._lately_ended.append(start.name))

    def reconcile(self, machine: Machine) -> None:
        cache = self._cache
        live = cache.state.starts_on[machine.name]
        report = None if machine.dead else cache.report_of(machine)
        holdings = report.holdings if report else ()
        if report and report.wishes:
            # The others come with the adoption, so that no replica seems to be lacking meanwhile.
            unadopted = {
                held.deployment for held in holdings if held.start_id not in live and held.phase in UP
            }
            for wish in report.wishes:
                if wish.name not in unadopted and wish.name in cache.state.deployments:
                    copy_wish(cache, self._starts, wish)
        busy_gpus = _busy_gpus(holdings)
        queued, running, ready = State.QUEUED, State.RUNNING, Phase.READY
        for holding in holdings:
            start = live.get(holding.start_id)
            if start is None or start.attempt != holding.attempt:
                continue
            if holding.role.since > start.role_since:
                self.on_role_news(start, holding)
                start = live[start.name]
            if start.state is queued:
                self._follow_queued(machine, start, holding, busy_gpus)
            elif start.state is not running or holding.phase is not ready:
                self._follow_placed(machine, start, holding)
            if (start.reload or holding.spec.version != start.spec.version) and start.name in live:
                self.on_reload_news(start)
            if start.member:
                self.on_member_news(start)
            self._resume_drain(holding)
        if machine.unwitnessed and live.keys().isdisjoint(machine.unwitnessed):
            cache.write(replace(cache.state.machines[machine.name], unwitnessed=()))
        draining = machine.duty is Duty.DRAINING
        for start in list(live.values()):
            if start.state is queued:
                self._waiting.move_if_stranded(start)
            elif (
                draining
                and not cache.state.deployment_of(start)
                and not start.serves_an_outside_server(machine.spec.default_runtime)
            ):
                self._starts.stop(start, DRAIN_S)
        self._note_if_counted(machine.name)

    def _note_if_counted(self, name: str) -> None:
        cache, machine = self._cache, self._cache.state.machines[name]
        if machine.uncounted and (report := cache.report_of(machine)):
            servers = {held.start_id for held in report.holdings if held.phase in UP}
            if servers <= cache.state.starts_on[name].keys() | machine.lost:
                cache.write(replace(machine, uncounted=False, overdue=False))

    def adopt(self, command: AdoptServers) -> None:
        cache = self._cache
        (machine,) = cache.machines((command.machine,))
        live = cache.state.starts_on[machine.name]
        for held in command.exited:
            start = live.get(held.start_id)
            if start and start.attempt == held.attempt and start.state is not State.QUEUED:
                self._follow_placed(machine, start, held)
        if to_stop := tuple(name for name in command.ended if name not in machine.lost):
            cache.write(replace(machine, lost=machine.lost + to_stop))
        wishes = {wish.name: wish for wish in command.wishes}
        for held in command.holdings:
            if held.start_id in cache.state.starts or held.start_id in machine.lost or machine.dead:
                continue
            if held.start_id in self._lately_ended:
                continue
            if held.owner and (earlier := cache.state.start_of_pod.get(held.owner.uid)):
                cache.end(earlier, State.STOPPED, None)
            rivals = [start for start in live.values() if set(start.gpus) & set(held.gpus)]
            if any(rival.state is not State.QUEUED for rival in rivals):
                # The command is late: no start is placed until the server before it has gone.
                continue
            for rival in rivals:
                self._starts.unassign(rival, Reason(Code.NO_CAPACITY, "an adopted server holds its GPUs"))
            deleted = tombstone_of(cache, held.deployment or "", held.deployment_id)
            if not deleted and (wish := wishes.get(held.deployment or "")):
                copy_wish(cache, self._starts, wish)
                deleted = tombstone_of(cache, wish.name, wish.revision)
            known = None if deleted else cache.state.deployments.get(held.deployment or "")
            start = Start(
                held.start_id,
                held.spec.ranked_as(known.spec) if known and not known.restored else held.spec,
                State.PLACED,
                cache.now,
                machine.name,
                held.attempt,
                held.gpus,
                deployment=held.deployment,
                decisions=(f"{machine.name} was found running it, with no record in the catalog",),
                placed_at=cache.now,
                owner=held.owner,
                member=held.member,
                deployment_id=held.deployment_id,
                request=held.request,
                stands_down=held.role.stands_aside,
                role_since=held.role.since,
            )
            if machine.overdue and not held.owner and cache.state.quotas.is_beyond(start):
                self._lose(start)
                continue
            cache.write(start)
            is_new = self._adopt_group(cache.state.starts[held.start_id]) if held.member else True
            self.on_role_news(cache.state.starts[held.start_id], held)
            # Its deployment's next pass would stop a replica that seems to load with no drain.
            self._follow_placed(machine, cache.state.starts[held.start_id], held)
            if deleted:
                # A deletion that a restore has recalled comes with no drain period.
                kept = wishes.get(held.deployment or "")
                period = kept.limits if kept and kept.id == held.deployment_id else deleted
                self._starts.disown(cache.state.starts[held.start_id], period.drain_s)
            elif held.role.stands_aside:
                if held.deployment not in cache.state.deployments and held.start_id in cache.state.starts:
                    self._starts.stop(cache.state.starts[held.start_id], DRAIN_S)
            elif held.deployment and is_new and not held.was_draining:
                count_replica(cache, held.deployment, held)
            if not deleted and was_stopped(cache, found := cache.state.starts[held.start_id]):
                self._starts.stop(found)
            self._resume_drain(held)
        self._note_if_counted(machine.name)

    def _lose(self, start: Start) -> None:
        """As it would have been at its machine's death, had the catalog known of it. It gets its drain."""
        cache, machine = self._cache, self._cache.state.machines[start.machine or ""]
        reprieves = machine.reprieves | {start.name: Reprieve.DRAIN}
        cache.write(replace(machine, lost=(*machine.lost, start.name), reprieves=reprieves))
        if not start.member:
            cache.write(start)
            message = f"{machine.name} was given up after a restore, and its team's quota has been used since"
            cache.end(start, State.LOST, Reason(Code.MACHINE_DEAD, message))

    def _resume_drain(self, held: Holding) -> None:
        """A group that has yet to be seen running would be stopped with no drain."""
        start = self._cache.state.starts.get(held.start_id) if held.was_draining else None
        if start and self._cache.state.replica_of(start).state is State.RUNNING:
            self._starts.stop(start, DRAIN_S)

    def may_place(self, start: Start) -> bool:
        """Whether a start that is pinned can still be launched where it is."""
        machine = self._cache.state.machines[start.machine or ""]
        report = self._cache.report_of(machine)
        return (
            report is not None
            and machine.duty is not Duty.DRAINING
            and self._starts.still_suits(start, machine)
            and _has_its_gpus(start, _busy_gpus(report.holdings))
        )

    def place(self, start: Start, holding: Holding) -> None:
        now = self._cache.now
        self._cache.write(
            replace(
                start,
                state=State.PLACED,
                incarnation=self._cache.state.machines[start.machine or ""].incarnation,
                model_dir=holding.model_dir,
                fetched_at=start.fetched_at or (now if start.fetched else None),
                placed_at=now,
            )
        )

    def run(self, start: Start, holding: Holding) -> None:
        self._cache.write(
            replace(
                start,
                state=State.RUNNING,
                endpoint=holding.endpoint,
                ports=holding.ports,
                cache_dir=holding.cache_dir,
                model_dir=holding.model_dir,
                running_at=self._cache.now,
                reason=start.reason or start.why_aside,
            )
        )

    def _adopt_group(self, start: Start) -> bool:
        """Gives an adopted member a replica, unless another has. Says whether it did."""
        if start.member is None or start.replica_id in self._cache.state.starts:
            return False
        group = Group(tuple(Seat(State.PLACED, name) for name in start.member.machines), adopted=True)
        self._cache.write(
            replace(
                start,
                name=start.replica_id,
                spec=start.spec.whole,
                machine=None,
                gpus=(),
                member=None,
                group=group,
            )
        )
        return True

    def _follow_queued(self, machine: Machine, start: Start, holding: Holding, busy_gpus: set[int]) -> None:
        now = self._cache.now
        if holding.phase is Phase.PINNED and is_steered(start):
            if start.fetched and start.fetched_at is None:
                self._cache.write(replace(start, fetched_at=now))
        elif _is_released(holding, start):
            self._cache.end(start, State.STOPPED, None)
        elif holding.phase is Phase.PINNED and (start.claimed or machine.duty is not Duty.DRAINING):
            if not self._starts.still_suits(start, machine):
                self._waiting.move_off(start)
            elif not start.member and _has_its_gpus(start, busy_gpus):
                self.place(start, holding)
        elif holding.phase in (Phase.REJECTED, Phase.EXITED):
            reason = holding.reason or Reason(Code.STALLED, f"machine {machine.name} gave up the attempt")
            if reason.code is Code.DISK_ERROR:
                self._faulty.failed(start, machine.name, ())
            self._waiting.rejected(start, machine.name, reason)
        elif holding.phase is Phase.FETCHING and not start.fetched:
            self._cache.write(
                replace(start, fetched=True, source=farthest_source(self._cache, start, machine.name))
            )

    def _follow_placed(self, machine: Machine, start: Start, holding: Holding) -> None:
        cache = self._cache
        if holding.phase is Phase.READY and start.state is State.PLACED:
            if not start.member:
                self.run(start, holding)
        elif holding.phase in (Phase.EXITED, Phase.REJECTED):
            if start.name in machine.unwitnessed and _was_not_found(holding):
                message = f"machine {machine.name} came back without it, from a reboot or as a clone"
                cache.end(start, State.LOST, Reason(Code.MACHINE_RESTARTED, message, REBOOT_UNPROVEN))
                return
            if start.state is State.STOPPING or _is_released(holding, start):
                cache.end(start, State.STOPPED, None)
                return
            reason = holding.reason or Reason(Code.SERVER_EXITED, f"the server on {machine.name} exited")
            if start.state is State.PLACED and reason.code in SERVER_FAULTS and not start.owner:
                self._faulty.failed(start, machine.name, start.gpus)
            cache.end(start, roster.fate_of(reason), reason)
        elif holding.reason and start.state is State.PLACED and start.placed_at:
            note_delay(cache, start, holding.reason, start.placed_at)


def _busy_gpus(holdings: tuple[Holding, ...]) -> set[int]:
    return {gpu for held in holdings if held.phase in ALIVE for gpu in held.gpus}


def _has_its_gpus(start: Start, busy_gpus: set[int]) -> bool:
    """After a restore, they may be in use by a server that the catalog has yet to learn of."""
    return not start.awaited_gpus and busy_gpus.isdisjoint(start.gpus)


def _was_not_found(holding: Holding) -> bool:
    """Its agent has no record of how its server ended."""
    why = holding.reason
    return bool(why and why.code is Code.MACHINE_RESTARTED and why.cause in (None, ENDED_BEFORE_RESTORE))


def _is_released(holding: Holding, start: Start) -> bool:
    """Whether its Pod has given the pin up."""
    return start.claimed and holding.phase is Phase.EXITED and holding.reason is None
