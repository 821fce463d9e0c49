"""Applies commands on deployments, and gives each a pass of its state machine when it needs one."""

from collections.abc import Container, Iterable, Iterator

from msgspec import UNSET
from msgspec.structs import replace

from weightline.policy.scheduler import deletions
from weightline.policy.scheduler.deployments import (
    desired,
    editions,
    naming,
    ranking,
    reloading,
    restoring,
    waits,
)
from weightline.policy.scheduler.deployments.ages import Ages
from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.failures import without_halt
from weightline.policy.scheduler.deployments.rollout import STARTS_PER_STEP, Rollout
from weightline.policy.scheduler.deployments.room import Room, lacks_room
from weightline.policy.scheduler.deployments.stuck import Stuck
from weightline.policy.scheduler.further_versions import refuse_unused
from weightline.policy.scheduler.liveness import REPLACE_WITHIN_S
from weightline.records.catalog import Deletion, LiveRecord
from weightline.records.commands import ChangeDeployment, DeleteDeployment, SetDeployment
from weightline.records.deployments import Deployment, Desired, Given
from weightline.records.machines import Machine
from weightline.records.reasons import REBOOT_UNPROVEN, Code, Reason, WeightlineError
from weightline.records.starts import LEFTOVER_CAUSES, PIN_RUNTIMES, Start, State
from weightline.records.teams import Team, owner_of
from weightline.records.versions import Version

WORK_A_STEP, WORK_A_PASS = 20_000, 20
"""In replicas looked at. A step that outlasts the followers' patience costs the leader its term."""
_DEFECT = Reason(Code.INTERNAL, "the scheduler fails on it, so its replicas are left as they are for now")
_SPARES = ""
"""Stands for a deployment in `_warming`."""


class Deployments:
    """All deployments of the cluster, each with the Rollout towards its present release."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._cache = context.cache
        self._rollouts: dict[str, Rollout] = {}
        self._due: dict[str, None] = {}
        self._changed_versions: dict[str, None] = {}
        self.unfinished = False
        """The last step had no time for some that were due."""
        self._queue = context.planner.queue
        self._quotas = context.cache.state.quotas
        self._capped: dict[str, dict[str, None]] = {}
        """By team, the deployments that its quota has held below their count."""
        self._most_used: dict[str, int] = {}
        """What each of those teams has used at most since then."""
        self._start_ended = False
        self._writes = 0
        """Of replicas and standbys, ever."""
        self._openings = (0, 0)
        self._led_since_s = 0.0
        self._stuck, self._ages = Stuck(context.cache), Ages(context.cache)
        self._warming: dict[str, dict[str, list[str]]] = {}
        """For each version, the machines on which each deployment wants it ahead of its roll."""
        context.cache.listen_unless_plain(self._start_changed)
        for kind in (Deployment, Machine, Team, Version):
            context.cache.listen(kind, self._changed)
        context.cache.end_listeners.append(self._ended)
        context.health.on_change = context.reloads.on_news = context.attachments.on_handover = self._touch

    def lead(self) -> None:
        """Begins a term. What an earlier term remembered may rest on decisions that were never committed."""
        for name in list(self._rollouts):
            self._drop(name)
        self._led_since_s = self._cache.working_s
        self._context.spares.lead()
        deployments = self._cache.state.deployments
        self._due = dict.fromkeys(deployments)
        for name in [name for name, deployment in deployments.items() if lacks_room(deployment)]:
            self._queue.join(name)  # A leader of 0.6.0 records no turns.

    def set(self, command: SetDeployment) -> None:
        name, canary, reload = command.name, command.canary, command.reload
        known, given = self._cache.state.deployments.get(name), Given.in_spec(command.spec)
        desired.check_etag(known, name, command.if_match)
        # A program that sends back what it has read fixes no default, and ends no canary or reload.
        if known and not known.stale and desired.is_present(self._cache, known, command.spec):
            canary = known.canary if canary is UNSET else canary
            reload = known.reload if reload is UNSET else reload
            same = given.same if known.spec.same else given.same or known.given.same
            given = Given(given.gpus and known.given.gpus, given.machines and known.given.machines, same)
        asked = Desired(name, command.spec, command.replicas, command.limits, self._cache.now)
        asked = replace(asked, canary=canary or None, reload=bool(reload), given=given)
        standby = (known.standby if known else 0) if command.standby is UNSET else command.standby
        asked = replace(asked, standby=standby)
        of_count = (*naming.OF_COUNT, *["standby"] * (command.standby is not UNSET))
        named = [field for field in ("canary", "reload") if getattr(command, field) is not UNSET]
        # With an `etag`, it only repeats a release that it has read here, so that confirms no guess.
        has_read = known is not None and known.restored and known.etag in (command.if_match or ())
        if known and has_read and desired.is_present(self._cache, known, command.spec):
            canary = known.canary if command.canary is UNSET else asked.canary
            self._set(replace(asked, canary=canary), command, of_count)
        else:
            self._set(asked, command, (*of_count, *naming.OF_SPEC, *named))

    def change(self, command: ChangeDeployment) -> None:
        name = command.name
        known = self._cache.state.deployments.get(name) if command.create else self._find(name)
        desired.check_etag(known, name, command.if_match)
        named = (*naming.OF_SPEC, "canary") if command.move else (*naming.named_by(command.changes),)
        self._set(desired.merged(self._cache, known, command), command, named)

    def delete(self, command: DeleteDeployment) -> list[Start]:
        desired.check_etag(known := self._find(command.name), command.name, command.if_match)
        replicas = self._cache.state.with_standbys(command.name)
        stopped = [self._context.starts.disown(start, known.limits.drain_s) for start in replicas]
        self._cache.write(Deletion(Deployment, command.name))
        deletions.note_deletion(self._cache, known, self._cache.stamp())
        self._drop(command.name)
        return stopped

    def touch_machine(self, machine: str) -> None:
        for start in self._cache.state.starts_on[machine].values():
            self._touch(start)

    def sweep(self) -> None:
        now_s = self._cache.working_s
        for name, rollout in self._rollouts.items():
            if rollout.next_look_s <= now_s or rollout.standbys.is_due:
                self._due[name] = None
        spares = self._context.spares
        warmed = spares.to_warm
        spares.review()
        for version in warmed | spares.to_warm:
            self._warm(_SPARES, version, spares.to_warm.get(version, []))

    @property
    def _room_was_freed(self) -> bool:
        return self._start_ended or self._openings != (self._context.planner.openings, self._queue.releases)

    def offer_room(self) -> None:
        """Gives freed GPUs to the deployments that lack replicas, before a later request can take them."""
        quota_was_freed = self._capped and self._note_freed_quota()
        if quota_was_freed or (self._room_was_freed and (self._queue.waiting or self._due)):
            self.reconcile()

    def _note_freed_quota(self) -> bool:
        freed = [team for team in self._capped if self._note_use(team) < self._most_used[team]]
        for team in freed:
            self._due |= self._capped.pop(team)
            del self._most_used[team]
        return bool(freed)

    def _note_use(self, team: str) -> int:
        used = self._quotas.used(team) + self._quotas.uncounted()
        self._most_used[team] = max(used, self._most_used.get(team, 0))
        return used

    def reconcile(self) -> None:
        self._note_freed_quota()
        state = self._cache.state
        self._note_changed_versions()
        due = self._due | dict.fromkeys(self._queue.waiting if self._room_was_freed else ())
        most_writes, deferred = self._writes + STARTS_PER_STEP, []
        is_early = self._cache.working_s - self._led_since_s < REPLACE_WITHIN_S
        unknown = restoring.not_yet_known(self._cache, due) if is_early else ()
        if state.deleted_deployments.unknown_since and not (is_early and restoring.awaits_any(self._cache)):
            self._cache.write(replace(state.deleted_deployments, unknown_since=0.0, awaits_unheard=True))
        releases = self._queue.releases
        order = self._queue.in_order(due)
        # Half of the work goes to those that have been due longest, so that each gets its turn.
        chosen = {*self._within_bounds(order, unknown), *self._within_bounds(due, unknown)}
        self.unfinished = any(name not in chosen and name not in unknown for name in order)
        for name in order:
            if self._writes >= most_writes or name not in chosen:
                deferred.append(name)
            elif known := state.deployments.get(name):
                self._attend(known)
        self.unfinished |= self._writes >= most_writes
        deferred += [name for name in due if name in self._rollouts and self._rollouts[name].unfinished]
        # What was just written needs no second look until something else changes or time passes.
        self._due = dict.fromkeys(filter({*deferred}.__contains__, due))
        self._start_ended, self._openings = False, (self._context.planner.openings, releases)

    def _within_bounds(self, names: Iterable[str], unknown: Container[str]) -> Iterator[str]:
        work, replicas, standbys = 0, self._cache.state.starts_of_deployment, self._cache.state.standbys_of
        for name in (name for name in names if name not in unknown):
            yield name
            work += WORK_A_PASS + len(replicas[name]) + len(standbys.get(name, ()))
            if work >= WORK_A_STEP // 2:
                return

    def _note_changed_versions(self) -> None:
        changed, self._changed_versions = self._changed_versions, {}
        for known in self._cache.state.deployments.values() if changed else ():
            specs = filter(None, (known.spec, known.last_good, known.previous))
            if any(version in changed for spec in specs for version in spec.versions):
                self._due[known.name] = None

    def _attend(self, known: Deployment) -> None:
        """One that is set aside keeps its replicas, but no room."""
        if not self._cache.defects.attend("deployment", known.name, self._advance, known):
            self._queue.keep(known.name, {}, ())
            self._context.planner.wait_for_room(known.name, None)
            aside = Room(self._context, replace(known, reason=_DEFECT)).recorded(False, False)
            desired.write(self._cache, aside)

    def _advance(self, known: Deployment) -> None:
        name, replicas = known.name, self._cache.state.starts_of_deployment[known.name]
        editions.carry_over(self._cache, name)
        deployment = self._without_retired_fallback(self._with_stuck(known))
        if deployment.halted and not deployment.why_halted:
            deployment = replace(deployment, why_halted=deployment.reason)  # As 0.5.0 stored it.
        if deployment.restored:
            deployment = restoring.reviewed(self._context, deployment)
        if deployment.unknown_since:
            deployment = replace(deployment, granted=self._quotas.granted(deployment), unknown_since=0.0)
        before, rollout = set(replicas), self._rollout(deployment)
        warmed = rollout.to_warm
        rollout.broken.offer(self._context.spares.take(name), rollout.unfinished)
        deployment, lack = self._pass_within_quota(rollout, deployment)
        self._context.attachments.end_pass(name)
        started = [each for each in replicas if each not in before]
        deployment = waits.after_pass(self._cache, deployment, started, lack)
        if deployment.restored:
            deployment = replace(deployment, guessed=(*deployment.guessed, *started))
        deployment = Room(self._context, deployment).recorded(rollout.waits_for_room, bool(started))
        desired.write(self._cache, deployment)
        for version in warmed | rollout.to_warm:
            self._warm(name, version, rollout.to_warm.get(version, []))

    def _pass_within_quota(self, rollout: Rollout, deployment: Deployment) -> tuple[Deployment, int]:
        """Also returns how many replicas it still lacks."""
        deployment = self._without_unaffordable_fallback(self._with_grant(deployment, deployment))
        count, over_quota = self._quotas.count_for(deployment)
        if over_quota:
            self._note_use(team := owner_of(deployment.name, self._cache.state.teams))
            self._capped.setdefault(team, {})[deployment.name] = None
        after = rollout.advance(replace(deployment, replicas=count))
        granted = self._quotas.grant_after_pass(after, count)
        after = replace(
            after, replicas=deployment.replicas, granted=granted, reason=after.reason or over_quota
        )
        return after, rollout.lack + deployment.replicas - count

    def _without_unaffordable_fallback(self, deployment: Deployment) -> Deployment:
        """Gives up a good release of which not one replica fits the quota, if one of the new release does."""
        if deployment.canary or deployment.halted or self._quotas.count_for(deployment)[0]:
            return deployment
        alone = replace(deployment, last_good=None)
        return alone if self._quotas.count_for(alone)[0] else deployment

    def _with_grant(self, changed: Deployment, known: Deployment | None) -> Deployment:
        if changed.unknown_since or not self._quotas.binds(changed):
            return replace(changed, granted=None)
        return replace(changed, granted=min(changed.replicas, self._quotas.granted(known) if known else 0))

    def _find(self, name: str) -> Deployment:
        if name not in self._cache.state.deployments:
            raise WeightlineError(Code.UNKNOWN_DEPLOYMENT, f"there is no deployment called {name}")
        return self._cache.state.deployments[name]

    def _set(self, asked: Desired, command: SetDeployment | ChangeDeployment, named: tuple[str, ...]) -> None:
        cache, starts, name, spec = self._cache, self._context.starts, asked.name, asked.spec
        known = cache.state.deployments.get(name)
        if known is None or known.spec != replace(spec, edition=known.spec.edition):
            spec = starts.resolve(spec)
            refuse_unused(cache.state, spec, known.spec.with_versions if known else ())
        if known:
            spec = spec.as_of(known.spec)
        if asked.standby and spec.runtime in PIN_RUNTIMES:
            message = f"the runtime `{spec.runtime}` has no server that could stand by; set `standby` to 0"
            raise WeightlineError(Code.BAD_REQUEST, message)
        if (
            known
            and known.spec.runtime != spec.runtime
            and not (isinstance(command, ChangeDeployment) and command.move)
        ):
            self._context.attachments.refuse_dropping(name, spec.runtime)
        if command.reload if isinstance(command, SetDeployment) else command.changes.reload is True:
            reloading.refuse_impossible(cache, known, replace(asked, spec=spec))
        deployment = ranking.ranked_as(
            desired.updated(cache, known, replace(asked, spec=spec)), asked.spec, cache.now
        )
        if (
            known
            and known.spec != spec
            and isinstance(command, ChangeDeployment)
            and command.move == "rollback"
        ):
            deployment = desired.as_rolled_back(known, deployment)
        if moves := not known or (known.spec, known.canary) != (spec, asked.canary):
            named = (*named, naming.RELEASE)
        if deployment.restored or cache.state.deleted_deployments.restored:
            stops_none = bool(known and command.if_match and asked.replicas >= known.replicas)
            deployment = naming.noted(deployment, named, stops_none)
        if deployment.stale and moves and "version" not in deployment.named:
            raise desired.release_unknown(deployment)
        if deployment.restored and not deployment.unknown_since:
            deployment = restoring.confirmed(cache, deployment)
        # Until the machines have reported, nobody knows what a stale one's canary would run beside.
        is_set_again = deployment.stale and "version" in deployment.named
        if deployment.canary and (not deployment.unknown_since if is_set_again else moves):
            desired.check_canary(cache, deployment)
        restarts = isinstance(command, ChangeDeployment) and command.restart
        if command.asker:
            desired.check_access(cache, command.asker, None if restarts else known, deployment)
        if objection := self._quotas.objection(deployment := self._with_grant(deployment, known)):
            raise WeightlineError.of(objection)
        if restarts:
            deployment = editions.restarted(cache, deployment)
        if not deployment.restored or {"priority", "preemptible"} & {*deployment.named}:
            ranking.rank_replicas(cache, deployment)
        desired.write(cache, deployment)
        if moves:
            cache.defects.retry("deployment", name)
        if deployment.unknown_since:
            return  # A replica that the backup shows as loading may be serving by now.
        if known and known.spec != spec and not self._context.planner.could_ever_place(spec):
            desired.write(cache, deployment := self._stop_unready(deployment))
        if known and known.spec != spec:
            self._begin(deployment)
            self._context.planner.wait_for_room(name, None)

    def _stop_unready(self, deployment: Deployment) -> Deployment:
        """Stops replicas that do not serve yet, since the new release may as well load in their place.

        Those that replace a loss stay, if the new release can start beside them.
        """
        context = self._context
        live = self._cache.state.starts_of_deployment[deployment.name].values()
        replicas = [start for start in live if start.name not in deployment.stuck]
        running = sum(start.state is State.RUNNING for start in replicas)
        loading = [
            start
            for start in replicas
            if start.state is State.QUEUED
            or (start.state is State.PLACED and not any(map(context.liveness.is_silent, start.machines)))
        ]
        unready = [start for start in loading if start.spec != deployment.spec]
        if deployment.reload:
            # Otherwise none would ever come up if releases came faster than a server starts.
            serving = {start.spec.version for start in replicas if start.state is State.RUNNING}
            unready = [start for start in unready if start.spec.version not in serving]
        kept = [start for start in unready if start.spec == deployment.last_good]
        if deployment.canary:
            unready, kept = [start for start in unready if start not in kept], []
        kept = kept[: max(0, min(deployment.standing, deployment.most_replicas - 1) - running)]
        if len(kept) == len(unready) > 0 and isinstance(
            context.starts.find_spot(deployment.spec, deployment=deployment.name), Reason
        ):
            kept, deployment = [], replace(deployment, standing=min(running, deployment.standing))
        for start in unready:
            if start not in kept:
                context.starts.stop(start)
        return deployment

    def _with_stuck(self, deployment: Deployment) -> Deployment:
        """Lists the replicas that will not end. One that nobody stopped counts as failed from now on."""
        live, newly = self._cache.state.starts, self._stuck.newly(deployment)
        stuck = (*(name for name in deployment.stuck if name in live), *(start.name for start, _ in newly))
        deployment = replace(deployment, stuck=stuck)
        for start, reason in newly:
            if start.state is not State.STOPPING:
                ended = (
                    replace(reason, code=Code.SERVER_EXITED) if reason.cause in LEFTOVER_CAUSES else reason
                )
                deployment = self._failed(deployment, replace(start, reason=ended))
            elif start.group and start.group.fate is State.FAILED:
                deployment = self._failed(deployment, start)
        return deployment

    def _failed(self, deployment: Deployment, start: Start) -> Deployment:
        if start.name in self._cache.ended_by_attachments:
            return deployment  # That attachment pauses instead, so the base model comes back at once.
        return self._rollout(deployment).failures.record(deployment, start)

    def _without_retired_fallback(self, deployment: Deployment) -> Deployment:
        """Ends a halt whose good release is retired and runs nowhere, since nothing else could serve."""
        good = deployment.last_good
        if not (deployment.halted and good and self._cache.retirement(good)):
            return deployment
        replicas = self._cache.state.starts_of_deployment[deployment.name].values()
        if any(start.spec.as_of(good) == good and start.state is not State.STOPPING for start in replicas):
            return deployment
        # A canary stays one until somebody promotes it.
        return replace(without_halt(deployment), last_good=good if deployment.canary else None, reason=None)

    def _rollout(self, deployment: Deployment) -> Rollout:
        rollout = self._rollouts.get(deployment.name)
        return rollout if rollout and rollout.spec == deployment.spec else self._begin(deployment)

    def _begin(self, deployment: Deployment) -> Rollout:
        self._drop(deployment.name)
        rollout = self._rollouts[deployment.name] = Rollout(self._context, self._ages, deployment)
        return rollout

    def _drop(self, name: str) -> None:
        if rollout := self._rollouts.pop(name, None):
            for version in rollout.to_warm:
                self._warm(name, version, [])

    def _warm(self, deployment: str, version: str, machines: list[str]) -> None:
        wishes = self._warming.pop(version, {})
        changed = wishes.pop(deployment, []) != machines
        if machines:
            wishes[deployment] = machines
        if wishes:
            self._warming[version] = wishes
        if changed:
            self._context.planner.warm_on(version, [name for wish in wishes.values() for name in wish])

    def _ended(self, start: Start) -> None:
        known = self._cache.state.deployment_of(start)
        if known is None or start.replica_id in known.stuck:
            return
        is_rolling = known.last_good not in (None, known.spec)
        if start.stands_aside:
            if start.state is State.FAILED and not start.member:
                self._rollout(known).standbys.failed(start)
                if is_rolling and start.spec == known.spec and not (known.replicas or known.has_served):
                    # No replica can show that the release is bad, and the next request would have to.
                    desired.write(self._cache, self._failed(known, start))
            return
        # A roll may have freed a failed replica's room, and needs it for another try or to go back.
        # A replacement may have to wait for a pause to end, or for its group's last member to go.
        has_failed = start.state is State.FAILED or (start.reason and start.reason.cause) == REBOOT_UNPROVEN
        is_kept = has_failed and (is_rolling or start.member or start.placed_at)
        if start.machine and (start.state is State.STOPPED or is_kept):
            Room(self._context, known).note_freed(start)
        if is_kept and not is_rolling:
            Room(self._context, known).note_failure()
        if start.group and start.placed_at and start.state is not State.STOPPED:
            self._rollout(known).broken.ended(start)
        if has_failed and not start.member:
            desired.write(self._cache, waits.after_failure(self._failed(known, start), start))

    def _touch(self, start: Start) -> None:
        if start.deployment in self._cache.state.deployments:
            self._due[start.deployment] = None

    def _start_changed(self, old: Start | None, new: Start | None) -> None:
        if (start := new or old) and start.deployment:
            self._touch(start)
            self._writes += 1
        self._start_ended |= new is None

    def _changed(self, old: LiveRecord | None, new: LiveRecord | None) -> None:
        record = new or old
        if isinstance(new, Deployment):
            self._due[new.name] = None
        elif isinstance(record, Team):
            self._due |= {name: None for name in self._rollouts if owner_of(name, [record.name])}
        elif isinstance(record, Machine):
            self.touch_machine(record.name)
        elif isinstance(record, Version) and (record.retired or old is None) and self._rollouts:
            self._changed_versions[record.name] = None
