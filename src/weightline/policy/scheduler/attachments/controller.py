"""Applies the commands on attachments, and gives each a pass when it needs one."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import islice
from typing import Any

from msgspec.structs import replace

from weightline.policy.scheduler.attachments.bindings import (
    FIRST_PAUSE_S,
    LONGEST_PAUSE_S,
    Bindings,
    inability,
)
from weightline.policy.scheduler.attachments.spreading import Moves, Spreading, crowded_above
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deletions import note_detach
from weightline.policy.scheduler.versions import refuse_if_retired
from weightline.records.attachments import CANNOT_ATTACH, START_ENDED, Attachment, Binding, Stage, Target
from weightline.records.catalog import Deletion
from weightline.records.commands import Attach, Detach
from weightline.records.deployments import DeletedDeployments, Deployment
from weightline.records.limits import MAX_MACHINE_ATTACHMENTS, MAX_SERVER_ATTACHMENTS, MAX_SITE_ATTACHMENTS
from weightline.records.loads import Ability
from weightline.records.machines import Machine
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import Start, StartSpec, State

WORK_PER_STEP = 1_000
"""Attachments and bindings looked at. A lost rack can concern thousands, and commits must go on."""
LOADS_PER_STEP = 5_000
"""Of those that a new leader hears of, with nothing amiss."""
HANDOVER_S = 60.0
"""The longest that a replica's stop waits for others to load what it has."""
CANCEL_AFTER_S = 3.0
"""A handover is called off once its deployment has not asked for the stop for so long."""
SPARED_S = 5.0
"""How often an attachment that is kept from a replica asks again."""


class Attachments:
    def __init__(self, cache: SchedulerCache) -> None:
        self._cache, self._state = cache, cache.state
        self._bindings = Bindings(cache, self._touch)
        self.may_reload = self._bindings.group_hooks.admit_reload
        self.on_handover: Callable[[Start], None] = lambda _: None
        """It is worth asking `may_stop` or `may_reload` again."""
        self._moves = Moves()
        self._to_stop: set[str] = set()
        """The replicas that the present pass of their deployment has asked to stop."""
        self._unwanted_since_s: dict[str, float] = {}
        self._unreviewed: dict[str, None] = {}
        self._loads_heard = 0
        self._due: dict[str, None] = {}
        self._open: defaultdict[Target, dict[str, None]] = defaultdict(dict)
        """The attachments that would take a further replica."""
        self._grown: dict[str, None] = {}
        """The deployments in which a replica has come to serve."""
        self._arriving: dict[str, dict[str, str]] = {}
        """By attachment and binding, the replicas that have yet to load it."""
        self._failures: Counter[str] = Counter()
        """By attachment, how many of its bindings have failed."""
        self._tries_at_s: dict[str, float] = {}
        self._asks_at_s: dict[str, float] = {}
        self._asked: defaultdict[Target, Counter[int | None]] = defaultdict(Counter)
        """How many attachments each target has, by their `replicas`."""
        self._failures.update(each.attachment for each in cache.state.bindings.values() if each.has_failed)
        for wish in cache.state.attachments.values():
            self._asked[wish.target][wish.replicas] += 1
        cache.listen(Start, self._start_changed)
        cache.listen(Deployment, self._deployment_changed)
        cache.listen(DeletedDeployments, self._facts_changed)
        cache.listen(Attachment, self._attachment_changed)
        cache.listen(Binding, self._binding_changed)
        cache.end_listeners.append(self._bindings.ended)
        self._leading = False

    @property
    def unfinished(self) -> bool:
        return bool(self._due or self._unreviewed)

    def lead(self) -> None:
        self._leading, self._moves = True, Moves()
        self._bindings.lead()
        self._bindings.trials.lead()
        self._due = dict.fromkeys((*self._state.attachments, *self._state.bindings_of))

    def follow(self) -> None:
        self._leading = False

    def review(self, machine: Machine) -> None:
        self._unreviewed.pop(machine.name, None)
        if settled := self._bindings.unheard_and_settled(machine):
            if self._loads_heard >= LOADS_PER_STEP:
                self._unreviewed[machine.name] = None
                return
            self._loads_heard += settled
        self._bindings.review(machine)
        if machine.name in self._moves.unheard and self._cache.report_of(machine):
            self._moves.unheard.remove(machine.name)
            for start in self._state.starts_on[machine.name].values():
                self._offer(self._state.replica_of(start))

    def attach(self, command: Attach) -> None:
        cache, target, alias = self._cache, command.target, command.alias
        known = self._state.attachment(name := target.attachment(alias))
        self._check_target(target)
        refuse_if_retired(cache, StartSpec(cache.version(command.version).name))
        if known is None:
            self._check_name(target, alias)
            self._check_room(command)
        self._check_total(command, known)
        if known is None or known.version != command.version:
            known = Attachment(name, target, alias, command.version, self._bindings.next_serial())
        # Asking again tries again at once.
        known = replace(known, revision=cache.stamp(), in_doubt=False)
        cache.write(replace(known, replicas=command.replicas, kills=0, crashes=0, reason=None, adopted=False))
        for binding in list(self._state.bindings_of.get(name, {}).values()):
            if binding.stage is Stage.FAILED:
                self._bindings.delete(binding)
        self._advance(name)

    def detach(self, command: Detach) -> None:
        name = command.target.attachment(command.alias)
        if known := self._state.attachment(name):
            is_earlier = known.revision < (self._cache.generation,)
            if self._state.deleted_deployments.restored and (is_earlier or not self._cache.have_all_reported):
                note_detach(self._cache, name)
            self._cache.write(Deletion(Attachment, name))
            self._advance(name)
        elif name not in self._state.bindings_of:
            self._spec_of(command.target)
            self._check_name(command.target, command.alias)
            raise WeightlineError.of(command.target.lacks(command.alias))

    def may_stop(self, replica: Start) -> bool:
        """Whether its deployment may stop it now. If not, other replicas are still loading what it has."""
        self._to_stop.add(replica.name)
        if replica.name not in self._state.bindings_on or not replica.is_serving:
            return True
        if replica.name not in self._moves.replicas:
            self._moves.replicas[replica.name] = self._cache.working_s
            self._due |= {binding.attachment: None for binding in self._movable(replica)}
        return self._is_handed_over(replica)

    def end_pass(self, deployment: str) -> None:
        """Notes the handovers for whose stop this pass of the deployment has not asked again."""
        replicas = self._state.starts_of_deployment[deployment]
        for id in self._moves.replicas.keys() & replicas.keys():
            if id in self._to_stop or not replicas[id].is_serving:
                self._unwanted_since_s.pop(id, None)
            else:
                self._unwanted_since_s.setdefault(id, self._cache.working_s)
        self._to_stop.clear()

    def has_what_others_cannot_get(self, replica: Start) -> bool:
        """It serves a name in its earlier version, and no server has loaded the new one."""
        return any(
            binding.stage is Stage.ATTACHED and binding.version != wish.version and not wish.proven
            for binding in self._state.bindings_on.get(replica.name, {}).values()
            if (wish := self._state.attachments.get(binding.attachment))
        )

    def refuse_dropping(self, deployment: str, runtime: str | None) -> None:
        """Refuses a roll to a runtime that could take none of the deployment's attachments."""
        if not (asked := self._state.attachments_of.get(Target(deployment))):
            return
        machines = (each.spec for each in self._state.machines.values() if not each.dead)
        defining = [each for each in machines if (runtime or each.default_runtime) in each.runtimes]
        if defining and not any(each.can(Ability.ATTACH, runtime) for each in defining):
            name, alias = runtime or defining[0].default_runtime, next(iter(asked.values())).alias
            message = (
                f"the runtime {name} has no `on_attach`, so no replica would serve {alias}; detach it first"
            )
            raise WeightlineError(Code.CONFLICT, message, CANNOT_ATTACH)

    def is_handing_over(self, replica: Start) -> bool:
        return replica.name in self._moves.replicas

    def sweep(self) -> None:
        now_s, leaving = self._cache.working_s, self._moves.replicas
        self._due |= dict.fromkeys((*self._bindings.sweep(), *self._bindings.trials.sweep()))
        for times in (self._tries_at_s, self._asks_at_s):
            for name in [name for name, at_s in times.items() if at_s <= now_s]:
                del times[name]
                self._due[name] = None
        for id, since_s in list(leaving.items()):
            replica = self._state.starts.get(id)
            if replica and replica.is_serving and self._is_handed_over(replica):
                self.on_handover(replica)
            is_cancelled = now_s > self._unwanted_since_s.get(id, now_s) + CANCEL_AFTER_S
            if replica is None or is_cancelled or now_s > since_s + 2 * HANDOVER_S:
                del leaving[id]
                if replica:
                    self._offer(replica)
                    self._due |= {binding.attachment: None for binding in self._movable(replica)}
        self._unwanted_since_s = {id: at_s for id, at_s in self._unwanted_since_s.items() if id in leaving}
        while self._grown:
            self._even_out(self._grown.popitem()[0])

    def step(self) -> None:
        while self._unreviewed and self._loads_heard < LOADS_PER_STEP:
            if machine := self._state.machines.get(self._unreviewed.popitem()[0]):
                self._cache.defects.attend("machine", machine.name, self.review, machine)
        self._loads_heard = 0
        for name in self._bindings.group_hooks.next_in_line():
            if binding := self._state.bindings.get(name):
                self._advance(binding.attachment)
            elif replica := self._state.starts.get(name):
                self.on_handover(replica)
        work = 0
        for name in list(islice(self._due, WORK_PER_STEP)):
            if (work := work + self._advance(name)) >= WORK_PER_STEP:
                break

    def look_again(self, name: str) -> None:
        self._due[name] = None

    def _advance(self, name: str) -> int:
        """Returns how much work that was."""
        before = len(self._state.bindings_of.get(name, ()))
        self._cache.defects.attend("attachment", name, self._make_pass, name)
        self._due.pop(name, None)
        return 1 + max(before, len(self._state.bindings_of.get(name, ())))

    def _make_pass(self, name: str) -> None:
        state, wish = self._state, self._state.attachment(name)
        if wish and wish.in_doubt:
            wish = self._looked_for(wish)
        if wish is None and name in state.attachments:
            self._cache.write(Deletion(Attachment, name))
        for binding in list(state.bindings_of.get(name, {}).values()):
            if binding.start not in state.starts:
                self._bindings.delete(binding)
            elif binding.stage is Stage.DRAINING:
                self._bindings.end_drain(binding)
            elif wish is None:
                self._bindings.release(binding)
        if wish and wish.in_doubt:
            self._asks_at_s[name] = self._cache.working_s + 1
        elif wish:
            self._bindings.trials.review(wish)
            spreading = Spreading(self._cache, self._bindings, self._moves, wish)
            if spreading.advance(may_try=name not in self._tries_at_s):
                self._close(wish)
            else:
                self._open[wish.target][name] = None
            if spreading.has_spared:
                self._asks_at_s[name] = self._cache.working_s + SPARED_S

    def _looked_for(self, wish: Attachment) -> Attachment | None:
        """It is given up if today's replicas are found, and none has it."""
        deployment, replicas = self._state.deployments[wish.target.name], self._state.replicas_of(wish.target)
        found = [each for each in replicas if each.is_serving]
        if deployment.unknown_since or not all(map(self._bindings.knows_loads_of, found)):
            return wish
        holders = {each.start for each in self._state.bindings_of.get(wish.name, {}).values()}
        is_had = any(each.name in holders for each in found)
        if found and not is_had:
            return None
        if is_had or not deployment.stale:
            self._cache.write(wish := replace(wish, in_doubt=False))
        return wish

    def _close(self, wish: Attachment) -> None:
        self._open[wish.target].pop(wish.name, None)
        if not self._open[wish.target]:
            del self._open[wish.target]

    def _movable(self, replica: Start) -> Iterator[Binding]:
        """Those of its attachments that another replica could have in its place."""
        for binding in self._state.bindings_on.get(replica.name, {}).values():
            wish = self._state.attachments.get(binding.attachment)
            if wish and wish.replicas and not wish.target.is_start:
                yield binding

    def _is_handed_over(self, replica: Start) -> bool:
        state, leaving = self._state, self._moves.replicas
        if self._cache.working_s >= leaving[replica.name] + HANDOVER_S:
            return True
        own = state.bindings_on.get(replica.name, {}).values()
        names = {binding.attachment for binding in own if binding.stage is Stage.ATTACHED}
        arriving = (id for name in names for id in self._arriving.get(name, {}).values() if id not in leaving)
        is_awaited = any(other.is_serving for other in filter(None, map(state.starts.get, arriving)))
        return names.isdisjoint(self._due) and not (is_awaited or any(map(self._awaits_a_retry, names)))

    def _awaits_a_retry(self, name: str) -> bool:
        """Whether the replicas that stay have only failed to load it so far."""
        has_failed = False
        for binding in self._state.bindings_of[name].values() if name in self._failures else ():
            other = self._state.starts.get(binding.start)
            if other and other.is_serving and other.name not in self._moves.replicas:
                if binding.stage is Stage.ATTACHED:
                    return False
                has_failed |= binding.has_failed
        return has_failed

    def _even_out(self, deployment: str) -> None:
        """The first replica to serve gets every attachment, so it gives some up as others follow."""
        state, moving = self._state, self._moves.bindings
        serving = [each for each in state.replicas_of(Target(deployment)) if each.is_serving]
        counts = [len(state.bindings_on.get(each.name, ())) for each in serving]
        most, mean = crowded_above(counts), sum(counts) // max(1, len(counts))
        for replica, count in zip(serving, counts, strict=True):
            for binding in islice(self._movable(replica), count - mean) if count > most else ():
                moving.add(binding.name)
                self._touch(binding)

    def _spec_of(self, target: Target) -> StartSpec:
        if not target.is_start and target.name not in self._state.deployments:
            raise WeightlineError(Code.UNKNOWN_DEPLOYMENT, f"there is no deployment called {target.name}")
        if not target.is_start:
            return self._state.deployments[target.name].target
        start = self._state.starts.get(target.name)
        if start is None or start.member or start.state is State.STOPPING:
            raise WeightlineError(Code.CONFLICT, f"{target} is stopping or has ended", START_ENDED)
        return start.spec

    def _check_target(self, target: Target) -> None:
        runtime, reason = self._spec_of(target).runtime, None
        for replica in self._state.replicas_of(target):
            can_tell = (replica.machines or replica.owner) and replica.spec.runtime == runtime
            if can_tell and (reason := inability(self._cache, replica)) is None:
                return
        if reason:
            raise WeightlineError.of(reason)
        if not any(each.spec.can(Ability.ATTACH, runtime) for each in self._state.machines.values()):
            message = f"the runtime of {target} has no `on_attach` on any machine"
            raise WeightlineError(Code.CONFLICT, message, CANNOT_ATTACH)

    def _check_name(self, target: Target, alias: str) -> None:
        """A server knows each name once, so a replica and its deployment cannot both use one."""
        for replica in self._state.replicas_of(target, standbys=True):
            other = Target(replica.deployment or "") if target.is_start else Target(replica.name, True)
            if self._state.attachment(other.attachment(alias)):
                message = f"{alias} is an attachment of {other}; change or detach it there"
                raise WeightlineError(Code.CONFLICT, message, "name_taken")

    def _check_room(self, command: Attach) -> None:
        state, target = self._state, command.target
        counts = [len(state.bindings_on.get(each.name, ())) for each in state.replicas_of(target)]
        full = [self._bindings.places.has_full_machine(each) for each in state.replicas_of(target)]
        taken = (min if command.replicas else max)(counts, default=0)
        if taken >= MAX_SERVER_ATTACHMENTS:
            message = _is_full(target)
        elif any(full) and (all(full) or not command.replicas):
            message = f"{target} has no room for it: a machine takes {MAX_MACHINE_ATTACHMENTS:,} attachments"
        elif not self._bindings.places.may_ask(target):
            message = f"a site's servers take {MAX_SITE_ATTACHMENTS:,} attachments in all"
        else:
            return
        if state.teams and taken < MAX_SERVER_ATTACHMENTS:
            message += ", and a team only as many as stay free"
        raise WeightlineError(Code.NO_CAPACITY, message, "too_many_attachments")

    def _check_total(self, command: Attach, known: Attachment | None) -> None:
        """What is asked must fit the count. At zero, only what is asked of every replica can be judged."""
        target = command.target
        wanted = 1 if target.is_start else self._state.deployments[target.name].replicas
        size = max(1, wanted)

        def places(replicas: int | None) -> int:
            return min(replicas, wanted) if replicas else size

        asked = self._asked.get(target, Counter())
        more = places(command.replicas) - (places(known.replicas) if known else 0)
        taken = sum(places(replicas) * count for replicas, count in asked.items())
        room = MAX_SERVER_ATTACHMENTS * size - more
        if more <= 0 or taken <= room:
            return
        # That count includes a deleted namesake's attachments until they have been cleared away.
        if sum(places(each.replicas) for each in self._state.attached_to(target)) > room:
            raise WeightlineError(Code.NO_CAPACITY, _is_full(target), "too_many_attachments")

    def _touch(self, binding: Binding) -> None:
        if self._leading:
            self._due[binding.attachment] = None

    def _offer(self, replica: Start) -> None:
        for target in (Target(replica.name, True), Target(replica.deployment or "")):
            self._due |= self._open.get(target, {})

    def _start_changed(self, old: Start | None, new: Start | None) -> None:
        state = self._state
        if not (state.attachments or state.bindings) or not self._leading or not (start := new or old):
            return
        if old and new and ((old.has_turn and not new.has_turn) or new.stands_aside):
            self._moves.replicas.pop(new.name, None)
        if (
            old
            and new
            and (old.state, old.is_serving, old.standby) == (new.state, new.is_serving, new.standby)
        ):
            return
        self._due |= dict.fromkeys(state.attachments_of.get(Target(start.name, True), ()))
        self._due |= {each.attachment: None for each in state.bindings_on.get(start.name, {}).values()}
        if new and new.deployment and not new.member and new.state in (State.PLACED, State.RUNNING):
            self._offer(new)
            if new.is_serving and Target(new.deployment) in state.attachments_of:
                self._grown[new.deployment] = None

    def _deployment_changed(self, old: Deployment | None, new: Deployment | None) -> None:
        if old and not (new and new.id == old.id) and self._leading:
            self._due |= dict.fromkeys(self._state.attachments_of.get(Target(old.name), ()))

    def _facts_changed(self, old: DeletedDeployments | None, new: DeletedDeployments | None) -> None:
        if old and old.awaits_facts and not (new and new.awaits_facts) and self._leading:
            self._due |= dict.fromkeys(self._state.attachments)

    def _attachment_changed(self, old: Attachment | None, new: Attachment | None) -> None:
        if old:
            _count_down(self._asked[old.target], old.replicas)
            if not self._asked[old.target]:
                del self._asked[old.target]
        if new:
            self._asked[new.target][new.replicas] += 1
        if new and new.kills > (old.kills if old else 0):
            pause_s = min(FIRST_PAUSE_S * max(1, 4 ** min(new.kills - 1, 8) - 1), LONGEST_PAUSE_S)
            self._tries_at_s[new.name] = self._cache.working_s + pause_s
        elif old and not (new and new.kills):
            self._tries_at_s.pop(old.name, None)
        if old and not new:
            self._close(old)
            if self._leading and old.name in self._state.bindings_of:
                self._due[old.name] = None

    def _binding_changed(self, old: Binding | None, new: Binding | None) -> None:
        if old and old.has_failed:
            _count_down(self._failures, old.attachment)
        if new and new.has_failed:
            self._failures[new.attachment] += 1
        if old and old.is_arriving:
            del self._arriving[old.attachment][old.name]
            if not self._arriving[old.attachment]:
                del self._arriving[old.attachment]
        if new and new.is_arriving:
            self._arriving.setdefault(new.attachment, {})[new.name] = new.start
        if binding := new or old:
            self._touch(binding)
        if old and old.stage is Stage.DETACHING and len(old.machines) > 1:
            for other in self._state.bindings_on.get(old.start, {}).values():
                if other.alias == old.alias:
                    self._touch(other)
        if old and not new:
            self._moves.bindings.discard(old.name)
            was_full = len(self._state.bindings_on.get(old.start, ())) == MAX_SERVER_ATTACHMENTS - 1
            if was_full and self._leading and (replica := self._state.starts.get(old.start)):
                self._offer(replica)


def _is_full(target: Target) -> str:
    return f"{target} has no room for it: a server takes {MAX_SERVER_ATTACHMENTS:,} attachments"


def _count_down(counts: Counter[Any], key: object) -> None:
    counts[key] -= 1
    if counts[key] <= 0:
        del counts[key]
