"""The life of one attachment on one replica, driven by what its agents report."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from weightline.policy.scheduler.attachments import adopting
from weightline.policy.scheduler.attachments.group_hooks import GroupHooks
from weightline.policy.scheduler.attachments.places import Places
from weightline.policy.scheduler.attachments.trials import Trials
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.retention import note_use
from weightline.policy.telemetry import holding_of
from weightline.records.attachments import CANNOT_ATTACH, Attachment, Binding, Stage, binding_name
from weightline.records.catalog import Deletion
from weightline.records.loads import (
    HOOK_FAILED,
    HOOK_MISSED,
    HOOK_REFUSED,
    MAIN,
    Ability,
    Load,
    LoadKey,
    Step,
)
from weightline.records.machines import Machine
from weightline.records.names import part_of, version_of
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import Start, StartSpec, State

FIRST_PAUSE_S, LONGEST_PAUSE_S = 5.0, 300.0
_GENERATIONS = 1 << 20
"""A serial is this multiple of a time in milliseconds, plus the remainder of the catalog's generation."""
_REMEMBERED_REPLICAS = 10_000
_UNHEARD = Load("", "", 0, Step.WAITING)
_SERVING = (Phase.PINNED, Phase.STARTING, Phase.READY)


@dataclass
class _Heard:
    """What one server's agent last said."""

    loads: tuple[Load, ...] = ()
    by_key: dict[LoadKey, Load] = field(default_factory=dict)


class Bindings:
    def __init__(self, cache: SchedulerCache, on_staged: Callable[[Binding], None]) -> None:
        self._on_staged = on_staged
        self._cache, self._state = cache, cache.state
        self.group_hooks = GroupHooks(cache)
        self.trials = Trials(cache)
        self.places = Places(cache)
        self._heard: dict[str, _Heard] = {}
        self._serial = 0
        self._pauses_end_s: dict[str, float] = {}
        self._deleted_at: dict[str, int] = {}
        """By replica, the revision. An older report may show a load that is known to have gone since."""
        cache.listen(Binding, self._changed)

    def lead(self) -> None:
        self._heard.clear()

    def next_serial(self) -> int:
        at_ms = max(self._serial // _GENERATIONS + 1, int(self._cache.now * 1000))
        self._serial = at_ms * _GENERATIONS + self._cache.generation % _GENERATIONS
        return self._serial

    def begin(self, attachment: Attachment, replica: Start, paused_s: float) -> Binding:
        cache, serial = self._cache, self.next_serial()
        reason = inability(cache, replica) or cache.retirement(StartSpec(attachment.version))
        size = len(replica.machines)
        return self._write(
            Binding(
                binding_name(replica.name, attachment.alias, serial),
                attachment.name,
                replica.name,
                replica.machines,
                attachment.alias,
                attachment.version,
                serial,
                Stage.FAILED if reason else Stage.STAGING,
                not reason and size > 1 and len(cache.version(attachment.version).terms.parts) == size,
                reason,
                min(max(FIRST_PAUSE_S, 2 * paused_s), LONGEST_PAUSE_S),
            )
        )

    def move(self, binding: Binding, stage: Stage, reason: Reason | None = None) -> Binding:
        awaits_head = stage is Stage.DETACHING and len(binding.machines) > 1
        return self._write(replace(binding, stage=stage, reason=reason, awaits_head=awaits_head))

    def explain(self, binding: Binding, reason: Reason) -> None:
        if binding.reason is None:
            self._write(replace(binding, reason=reason))

    def release(self, binding: Binding, drains: bool = True) -> None:
        """Takes it away. Routers get as long to notice as they do when its replica stops."""
        replica = self._state.starts[binding.start]
        deployment = self._state.deployments.get(replica.deployment or "")
        drain_s = deployment.limits.drain_s if deployment and drains else 0.0
        if binding.stage is Stage.FAILED:
            self.delete(binding)
        elif binding.stage is Stage.ATTACHED and replica.state is State.STOPPING and not deployment:
            return  # The requests that it is draining may need it, and it goes with the server.
        elif binding.stage is Stage.ATTACHED and drain_s:
            self._write(replace(binding, stage=Stage.DRAINING, pause_s=drain_s))
        elif binding.stage is Stage.ATTACHED and not self.group_hooks.admit(binding):
            self._write(replace(binding, stage=Stage.DRAINING, pause_s=0.0))
        elif binding.stage is Stage.LOADING and len(binding.machines) > 1:
            return  # A member that has begun the hook would wait for one that skips it.
        elif binding.stage not in (Stage.DRAINING, Stage.DETACHING):
            self.move(binding, Stage.DETACHING)

    def end_drain(self, binding: Binding) -> None:
        is_over = binding.stage is Stage.DRAINING and binding.name not in self._pauses_end_s
        if is_over and self.group_hooks.admit(binding):
            self.move(binding, Stage.DETACHING)

    def delete(self, binding: Binding) -> None:
        note_use(self._cache, [binding.version])
        self._cache.write(Deletion(Binding, binding.name))
        self._cache.announce(binding.start)

    def is_staged(self, binding: Binding) -> bool:
        return all(load.step in (Step.STAGED, Step.LOADING, Step.LOADED) for load in self._loads_of(binding))

    def knows_loads_of(self, replica: Start) -> bool:
        """After a restore, its servers may have any attachment until their reports have been looked at."""
        for start in (each for each in self._state.bookings(replica) if each.name not in self._heard):
            machine = self._state.machines.get(start.machine or "")
            report = self._cache.report_of(machine) if machine else None
            if report is None or ((held := holding_of(report, start)) and held.loads):
                return False
        return True

    def is_in_hook(self, binding: Binding) -> bool:
        """Its server is loading it, and may answer no probe meanwhile."""
        reason = self._state.starts[binding.start].reason
        return (
            binding.stage is Stage.LOADING
            and not (reason and reason.code is Code.MACHINE_SILENT)
            and any(load.step in (Step.LOADING, Step.UNLOADING) for load in self._loads_of(binding))
        )

    def may_retry(self, binding: Binding) -> bool:
        return binding.stage is Stage.FAILED and binding.name not in self._pauses_end_s

    def sweep(self) -> Iterator[str]:
        """Ends the pauses that are over, and yields their attachments."""
        for name in [name for name, at_s in self._pauses_end_s.items() if at_s <= self._cache.working_s]:
            del self._pauses_end_s[name]
            yield self._state.bindings[name].attachment

    def review(self, machine: Machine) -> None:
        """Looks only at the loads that have changed, since a server may have hundreds."""
        report = self._cache.report_of(machine)
        for held in report.holdings if report else ():
            if report and (held.loads or machine.name in self._state.bound_on):
                start = self._start_of(machine.name, held.start_id)
                if start and start.attempt == held.attempt and held.phase in _SERVING:
                    self._hear(start, held, report.revision)

    def unheard_and_settled(self, machine: Machine) -> int:
        """How many loads a new leader has yet to look at there, if all seem as the catalog has them."""
        report, bound = self._cache.report_of(machine), self._state.bound_on.get(machine.name, ())
        if not (report and bound) or any(held.start_id in self._heard for held in report.holdings):
            return 0
        loads = [load.step for held in report.holdings for load in held.loads]
        return len(loads) if len(bound) == len(loads) == loads.count(Step.LOADED) else 0

    def ended(self, start: Start) -> None:
        """A server that fails may count against an attachment, which could end them all."""
        heard = self._heard.pop(start.name, None)
        if start.state is not State.FAILED or start.replica_id not in self._state.bindings_on:
            return
        machine = self._state.machines.get(start.machine or "")
        held = holding_of(self._cache.report_of(machine), start) if machine else None
        blamed = list(filter(_has_ended_its_server, held.loads)) if held else []
        # An agent that has died with the server blames none.
        loads = blamed or [each for each in (heard.loads if heard else ()) if each.step is Step.LOADING]
        names = (binding_name(start.replica_id, load.name, load.serial) for load in loads)
        in_hook = [each for each in map(self._state.bindings.get, names) if each and not each.has_failed]
        why = start.reason or Reason(Code.SERVER_EXITED, "it exited")
        self.trials.server_ended(start, why, in_hook)

    def _start_of(self, machine: str, server: str) -> Start | None:
        """The report from which a lost server is adopted has its earlier id."""
        live = self._state.starts_on[machine]
        return live.get(server) or next((each for each in live.values() if each.launched_as == server), None)

    def _hear(self, start: Start, held: Holding, revision: int) -> None:
        state, replica = self._state, self._state.replica_of(start)
        is_first = start.name not in self._heard
        heard = self._heard.setdefault(start.name, _Heard())
        for wish in () if replica.member else held.attachments:
            adopting.copy_wish(self._cache, replica, wish)
        if replica.member or (held.loads == heard.loads and not is_first):
            return
        before, after = set(heard.loads), set(held.loads)
        gone, new = (sorted(each, key=lambda load: load.key) for each in (before - after, after - before))
        heard.loads = held.loads
        for load in gone:
            heard.by_key.pop(load.key, None)
        heard.by_key |= {load.key: load for load in new}
        names = dict.fromkeys(state.bindings_on.get(replica.name, ()) if is_first else ())
        # Of two wishes that 0.7.0 has written, nothing shows which has the later count.
        wished = {wish.alias for wish in held.attachments if wish.revision}
        for load in (*gone, *new):
            names[name := binding_name(replica.name, load.name, load.serial)] = None
            is_held = load.name != MAIN and load.step is Step.LOADED and load in after
            if is_held and name not in state.bindings:
                if revision < self._deleted_at.get(replica.name, 0):
                    heard.loads = tuple(each for each in heard.loads if each is not load)
                else:
                    self._adopt(replica, load, load.name in wished)
        for binding in filter(None, map(state.bindings.get, names)):
            self._follow(binding)

    def _loads_of(self, binding: Binding) -> list[Load]:
        """By rank. A member that has yet to report to this leader is taken to be as the catalog has it."""
        loads = []
        as_recorded = replace(_UNHEARD, step=Step.LOADED) if binding.is_loaded else _UNHEARD
        for rank, server in enumerate(binding.servers):
            heard = self._heard.get(server)
            loads.append(heard.by_key.get(binding.key(rank), _UNHEARD) if heard else as_recorded)
        return loads

    def _follow(self, binding: Binding) -> None:
        loads, stage = self._loads_of(binding), binding.stage
        gone = [load for load in loads if load.step is Step.GONE]
        if stage is Stage.FAILED:
            return
        if stage is Stage.DETACHING:
            if len(gone) == len(loads) and binding.reason:
                self._write(replace(binding, stage=Stage.FAILED))
            elif len(gone) == len(loads):
                self.delete(binding)
            elif binding.awaits_head and loads[0].step is Step.GONE:
                self._write(replace(binding, awaits_head=False))
        elif gone := gone or [load for load in loads if load.reason and load.reason.cause == HOOK_MISSED]:
            reason = gone[0].reason or Reason(Code.STALLED, "its machine gave it up")
            if _has_ended_its_server(gone[0]):
                self.trials.hook_failed(binding, reason)
            elif reason.cause == HOOK_REFUSED:
                self._note_refused_change(binding, reason)
            self._follow(self.move(binding, Stage.DETACHING, reason))
        elif all(load.step is Step.LOADED for load in loads):
            if not binding.is_loaded:
                self._write(replace(binding, stage=Stage.ATTACHED, reason=None, pause_s=0.0))
                if (known := self.trials.attachment_of(binding)) and not (known.proven or known.company):
                    self._cache.write(replace(known, proven=True, kills=0, reason=None))
        elif binding.is_loaded:
            # Its agent has restarted the server, or the record is a backup's.
            again = Stage.LOADING if len(loads) == 1 else Stage.STAGING
            self.move(binding, again if stage is Stage.ATTACHED else Stage.DETACHING)
        else:
            why, was = next((load.reason for load in loads if load.reason), None), binding.reason
            if (why and (why.code, why.cause)) != (was and (was.code, was.cause)):
                self._write(replace(binding, reason=why))
            if stage is Stage.STAGING and self.is_staged(binding):
                self._on_staged(binding)

    def _note_refused_change(self, binding: Binding, reason: Reason) -> None:
        """No further replica then gives up the old version, even once this one has gone."""
        wish, others = (
            self.trials.attachment_of(binding),
            self._state.bindings_of[binding.attachment].values(),
        )
        is_first = wish is not None and not (wish.proven or wish.reason)
        if wish and is_first and any(x.stage is Stage.ATTACHED and x.version != wish.version for x in others):
            self._cache.write(replace(wish, reason=reason))

    def _adopt(self, replica: Start, load: Load, has_wish: bool) -> None:
        """Records a load that the catalog has lost. It is detached unless its request was lost too."""
        cache, version = self._cache, version_of(load.version)
        came_back_with_it = replica.launched_as and load.serial // _GENERATIONS < replica.created_at * 1000
        if self._is_from_before(load.serial) and not (came_back_with_it or has_wish):
            adopting.account_for(cache, replica, load, self._is_from_before)
        known = adopting.attachment_on(cache, replica, load.name)
        name = known.name if known else adopting.widest_target(replica).attachment(load.name)
        self._write(
            Binding(
                binding_name(replica.name, load.name, load.serial),
                name,
                replica.name,
                replica.machines,
                load.name,
                version,
                load.serial,
                Stage.LOADING,
                part_of(load.version) is not None,
            )
        )

    def _is_from_before(self, serial: int) -> bool:
        """Whether an earlier generation of the catalog gave it out."""
        return bool((serial - self._cache.generation) % _GENERATIONS)

    def _write(self, binding: Binding) -> Binding:
        self._cache.write(binding)
        self._cache.announce(binding.start)
        return binding

    def _changed(self, old: Binding | None, new: Binding | None) -> None:
        if old:
            self._pauses_end_s.pop(old.name, None)
        if new:
            self._serial = max(self._serial, new.serial)
            if new.stage is Stage.FAILED or (new.stage is Stage.DRAINING and new.pause_s):
                self._pauses_end_s[new.name] = self._cache.working_now_s + new.pause_s
        elif old and old.start in self._state.starts:
            self._deleted_at.pop(old.start, None)
            self._deleted_at[old.start] = self._cache.revision
            if len(self._deleted_at) > _REMEMBERED_REPLICAS:
                del self._deleted_at[next(iter(self._deleted_at))]


def _has_ended_its_server(load: Load) -> bool:
    return load.reason is not None and load.reason.cause == HOOK_FAILED


def inability(cache: SchedulerCache, replica: Start) -> Reason | None:
    """Why nothing can be attached to it where it is."""
    if replica.owner:
        return Reason(Code.CONFLICT, "a Pod gets its versions only as volumes", CANNOT_ATTACH)
    for machine in filter(None, map(cache.state.machines.get, replica.machines)):
        if not machine.spec.can(Ability.ATTACH, replica.spec.runtime):
            runtime = replica.spec.runtime or machine.spec.default_runtime
            message = f"the runtime {runtime} on {machine.name} has no `on_attach`"
            return Reason(Code.CONFLICT, message, CANNOT_ATTACH)
    return None
