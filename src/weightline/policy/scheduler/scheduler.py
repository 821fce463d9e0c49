"""The scheduler's outside: what a controller, or a simulation of one, calls."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf
from random import Random
from typing import Protocol, assert_never

from msgspec.structs import replace

from weightline.policy.fanout import Fanout
from weightline.policy.planner import Planner
from weightline.policy.scheduler import (
    deletions,
    machines,
    markers,
    membership,
    promotions,
    proposals,
    retention,
    roles,
    teams,
    versions,
)
from weightline.policy.scheduler.anywhere import Anywhere
from weightline.policy.scheduler.attachments import Attachments
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.change_log import ChangeLog
from weightline.policy.scheduler.cold_versions import ColdVersions
from weightline.policy.scheduler.custody import CUSTODY, Custodies, end_custody
from weightline.policy.scheduler.deadlines import Deadlines
from weightline.policy.scheduler.defects import PART
from weightline.policy.scheduler.deployments import Context, Deployments, recalling
from weightline.policy.scheduler.deployments.spares import Spares
from weightline.policy.scheduler.drains import Drains
from weightline.policy.scheduler.errands import ErrandBook
from weightline.policy.scheduler.faulty import FaultyMachines
from weightline.policy.scheduler.further_versions import refuse_unused
from weightline.policy.scheduler.groups import Groups
from weightline.policy.scheduler.guidance import GUIDANCE, Guide
from weightline.policy.scheduler.health import Health
from weightline.policy.scheduler.lifecycle import Lifecycle
from weightline.policy.scheduler.liveness import Liveness
from weightline.policy.scheduler.pods import Pods, as_planned
from weightline.policy.scheduler.preemption import Preemptions
from weightline.policy.scheduler.registration import Registrations
from weightline.policy.scheduler.reloads import Reloads
from weightline.policy.scheduler.returns import Returns
from weightline.policy.scheduler.rulings import Rulings
from weightline.policy.scheduler.settings import SchedulerSettings
from weightline.policy.scheduler.starts import Starts
from weightline.policy.scheduler.waiting import Waiting
from weightline.policy.shared_caches import with_cache
from weightline.policy.sites.entrances import Entrances
from weightline.policy.state import CatalogState
from weightline.records import commands
from weightline.records.catalog import CATALOG_FORMAT, Change, LiveRecord
from weightline.records.commands import Command, Outcome
from weightline.records.guidance import Guidance
from weightline.records.machines import Inventory, Machine
from weightline.records.reasons import Reason, WeightlineError
from weightline.records.reports import Phase, Presence, Report
from weightline.records.starts import Start, StartSpec
from weightline.records.teams import team_of
from weightline.records.versions import Version

SWEEP_S = 0.5
SAVE_DEMAND_S = 60.0
STOP_SLICE = 2_000
"""The most starts of a version that one command stops. The caller stops the rest by their ids."""


@dataclass(frozen=True)
class Step:
    changes: list[Change]
    """To commit whole, under the fence, before any outcome since the last step is passed on."""
    guidance: dict[str, Guidance]
    """May be sent at once, unless it `sends_on_errands`."""
    unfinished: bool
    """The next step has work even without news."""
    next_in_s: float = inf
    """How soon a timer ends that should not wait for the next beat."""
    sends_on_errands: bool = False
    """The guidance asks for fetches that are on record only once the changes are committed."""


class Guiding(Protocol):
    """Turns the planner's wishes into guidance. `Guide` does, and adds the fan-out's plans."""

    @property
    def unfinished(self) -> bool: ...

    def resend(self, machine: str) -> None: ...

    def review(self, name: str) -> None: ...

    def step(self, behind: bool = False) -> dict[str, Guidance]: ...


class Scheduler:
    """On a follower it only observes. A leader's decisions take effect here before they are committed,
    so after a commit that fails, the caller must `follow` the committed state again.
    """

    def __init__(
        self,
        settings: SchedulerSettings,
        rng: Random,
        entrances: Entrances | None = None,
        origin_is_away: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self._entrances = entrances or Entrances()
        self._settings = settings
        self._rng = rng
        cache = self._cache = SchedulerCache()
        cache.origin_is_away = origin_is_away
        self.state, self.load_errors = cache.state, cache.unloaded.errors
        self.planner = Planner(cache.state, settings.planner, rng, settings.chooser, lambda: cache.working_s)
        cache.listen(Start, lambda old, new: self.planner.start_changed(old, new, cache.now))
        for kind in cache.state.tables.keys() - {Start}:
            cache.listen(kind, self._tell_planner)
        cache.listen(Machine, self._machine_changed)
        cache.listen(Version, self._version_changed)
        cache.end_listeners.append(partial(retention.note_end, cache))
        self.liveness = Liveness(cache, self.planner, settings.dead_after_s)
        self._registrations = Registrations(cache)
        self._errands = ErrandBook(cache)
        self._faulty = FaultyMachines(cache)
        self._starts = Starts(cache, self.planner, self._faulty)
        self._custodies = Custodies(cache, self.planner, self.liveness)
        self._waiting = Waiting(cache, self._starts, self.liveness, self._custodies, settings.stall_timeout_s)
        self._lifecycle = Lifecycle(cache, self._starts, self._waiting, self._faulty)
        self._returns = Returns(cache, self._starts, self._lifecycle, self.liveness)
        self._pods = Pods(cache, self.planner, self._starts)
        self._rulings = Rulings(cache)
        self.change_log = ChangeLog(cache)
        self._drains = Drains(cache)
        self._deadlines = Deadlines(cache, self._starts, self._drains)
        self._preemptions = Preemptions(cache, self.planner, self._starts, self._drains, self.liveness)
        self._health = Health(cache, self.liveness)
        self._groups = Groups(
            cache, self._starts, self._lifecycle, self.liveness, self._health, settings.dead_after_s
        )
        self._reloads = Reloads(cache, self._starts, self._health)
        self._lifecycle.on_reload_news = self._reloads.review
        self._lifecycle.on_role_news = partial(roles.follow, cache.state, self._health)
        self._attachments = Attachments(cache)
        self._spares = Spares(cache, self.planner, self.liveness)
        self._deployments = Deployments(
            Context(
                cache,
                self.planner,
                self._starts,
                self._drains,
                self.liveness,
                self._health,
                self._deadlines,
                self._reloads,
                self._attachments,
                self._spares,
            )
        )
        self.anywhere = Anywhere(cache, self.planner, self._starts, self._admit)
        self._guide: Guiding | None = None
        self._cold = ColdVersions(cache, self.planner, self._spares, self._entrances, settings.planner)
        self._inventories: dict[str, Inventory] = {}
        self._heard: set[str] = set()
        self._due: dict[str, None] = {}
        """Machines with news that no step has looked at."""
        self._swept_at = 0.0
        self._save_demand_s = 0.0

    def observe(self, change: Change, now: float) -> None:
        """Takes in a committed change, while another scheduler leads."""
        self._cache.now = now
        self._cache.observe(change)

    def committed(
        self, generation: int, revision: int, now: float, catalog_format: int = CATALOG_FORMAT
    ) -> None:
        """Notes the catalog's position. Call it after every transaction, whoever wrote it."""
        cache = self._cache
        cache.now, cache.format = now, catalog_format
        restored = generation != cache.generation
        cache.committed(generation, revision)
        cache.unloaded.check()
        if self._guide is None:
            self._due.clear()  # A term begins with every machine.
        self._drains.committed()
        self._preemptions.committed()
        self._reloads.committed()
        if restored:
            for name in self.state.machines:
                self.liveness.review(name)

    def lead(self, epoch: int, now: float, guide: Guiding | None = None) -> None:
        cache, settings = self._cache, self._settings
        cache.now, cache.epoch = now, epoch
        fanout = Fanout(settings.planner.link_bytes_per_s, settings.rack_bytes_per_s)
        self._guide = guide or Guide(cache, self.planner, self.liveness, fanout, self._rng, self._entrances)
        self._cold = ColdVersions(cache, self.planner, self._spares, self._entrances, settings.planner)
        self._due = dict.fromkeys(self.state.machines)
        self._save_demand_s = cache.working_s + SAVE_DEMAND_S
        self.planner.lead(now)
        self._errands.begin_term(leads=True)
        self._custodies.lead()
        self._waiting.lead()
        self._returns.lead()
        self.anywhere.lead()
        self._groups.lead()
        self._deployments.lead()
        self._attachments.lead()

    def follow(self, committed: CatalogState, now: float) -> None:
        self._cache.now = now
        self._guide = None
        self.planner.follow()
        self._errands.begin_term(leads=False)
        self._custodies.follow()
        self._preemptions.follow()
        self._attachments.follow()
        self._cache.reset_to(committed)

    def continue_from(self, earlier: "Scheduler") -> None:
        """Keeps the drains' timers and the defects of the scheduler that it replaces in the same process.

        Call it after `follow`.
        """
        self._drains.continue_from(earlier._drains)
        self._cache.defects.continue_from(earlier._cache.defects)

    def hear(self, news: Report | Inventory, now: float) -> None:
        """Takes in a report or an inventory.

        Each machine's news must come in order; `Telemetry.hear` sees to that.
        """
        self._cache.now = now
        if isinstance(news, Inventory):
            self._inventories[news.name] = news
            self._due[news.name] = None
            return
        last = self._cache.reports.get(news.machine)
        self._cache.reports[news.machine] = news
        if self._guide and (last is None or not _is_only_progress(last, news)):
            self._due[news.machine] = None
        self.planner.heard(news, now)
        if last is None or (last.generation, last.incarnation) != (news.generation, news.incarnation):
            self.liveness.review(news.machine)

    @property
    def has_news(self) -> bool:
        """Whether a step has more to do than to bring advice up to date, which can wait for the next beat."""
        return bool(self._due)

    def note_progress(self, reports: dict[str, Report]) -> None:
        """Takes in reports that `Telemetry.skim` has passed, at next to no cost. `hear` some of them later.

        The fan-outs and the watch for stalls read them as they are, and only the planner's estimates lag.
        """
        self._cache.reports |= reports

    def set_presence(self, machine: str, presence: Presence, now: float) -> None:
        self._cache.now = now
        if presence is Presence.HEARD:
            self._heard.add(machine)
        else:
            self._heard.discard(machine)
        self.liveness.set_presence(machine, presence)
        self._deployments.touch_machine(machine)
        self._due[machine] = None

    def reconnected(self, machine: str) -> None:
        """Guidance may have been lost with its old connection."""
        if self._guide:
            self._guide.resend(machine)

    def submit(self, command: Command, now: float) -> Outcome:
        self._cache.now = now
        # Starts that have ended free their GPUs before new ones are placed.
        self._reconcile_machines()
        try:
            return Outcome(tuple(self._apply(command) or ()))
        except WeightlineError as error:
            return Outcome(refusal=error.reason)

    def step(self, now: float, behind: bool = False) -> Step:
        """`behind`: more commands wait than one batch takes, so advice that can wait should."""
        cache, attend = self._cache, self._cache.defects.attend_part
        cache.now = now
        if (guide := self._guide) is None:
            raise RuntimeError("only the leader decides")
        if abs(now - self._swept_at) >= SWEEP_S:
            self._sweep()
            attend("cold versions", partial(self._review_cold_versions, guide))
        self._reconcile_machines()
        attend("moves", self._move_queued)
        self.anywhere.step()
        self._health.publish()
        self._groups.settle()
        self._reloads.end_drains()
        self._deployments.reconcile()
        self._groups.settle()
        # A loser serves again in the very commit in which its winner goes.
        while changed := self._preemptions.settle():
            self._due |= changed
            self._groups.settle()
        guidance: dict[str, Guidance] = {}
        attend("attachments", self._attachments.step)
        attend("guidance", lambda: guidance.update(self._cold.marked(guide.step(behind))))
        attend("kept copies", self._custodies.commit_kept)
        attend("custody", self._custodies.step)
        is_aside = partial(cache.defects.is_aside, PART)
        unfinished = (
            bool(self._due)
            or (guide.unfinished and not is_aside("guidance"))
            or (self._custodies.unfinished and not is_aside("custody"))
            or (self._attachments.unfinished and not is_aside("attachments"))
            or self._deployments.unfinished
        )
        must_wait = self._errands.note(guidance)
        return Step(cache.take_batch(), guidance, unfinished, self._reloads.next_drain_ends_in_s, must_wait)

    def notices(self, now: float) -> list[str]:
        """What an operator should know. A follower gives the same as the leader."""
        of_machines = self._registrations.notices(now) + self.liveness.notices() + self._faulty.notices()
        defects = self._cache.defects.notices() + self._cache.unloaded.notices()
        return defects + of_machines + self.planner.notices(now)

    def _apply(self, command: Command) -> list[Start] | None:
        cache = self._cache
        if isinstance(command, commands.AnywhereCommand):
            return self.anywhere.apply(command)
        match command:
            case commands.CreateStarts():
                return self._create(command)
            case commands.StopStarts():
                return self._stop(command)
            case commands.SaveVersion():
                versions.save(cache, command)
            case commands.WarmVersion():
                versions.warm(cache, self.planner, command)
            case commands.RetireVersion():
                versions.retire(cache, command)
            case commands.RecordDamage():
                versions.record_damage(cache, command)
            case commands.Vote():
                promotions.vote(cache, command)
            case commands.RecordStores():
                versions.record_stores(cache, command)
            case commands.PurgeVersion():
                versions.purge(cache, command)
            case commands.GiveConsent():
                proposals.give_consent(cache, command)
            case commands.Propose():
                proposals.propose(cache, command)
            case commands.Tally():
                proposals.tally(cache, command)
            case commands.LetStand():
                pass
            case commands.HearRulings():
                self._rulings.hear(command)
            case commands.MarkImport() | commands.EndMarks() | commands.BeginRound() | commands.NotePulse():
                markers.apply(cache, command)
            case commands.SetRetention():
                retention.set_rule(cache, command)
            case commands.SetTeam():
                teams.set_team(cache, command)
            case commands.MakeToken():
                teams.make_token(cache, command)
            case commands.RevokeToken():
                teams.revoke_token(cache, command)
            case commands.NoteCleared():
                retention.note_cleared(cache, command)
            case commands.SetDeployment():
                self._deployments.set(command)
            case commands.ChangeDeployment():
                self._deployments.change(command)
            case commands.DeleteDeployment():
                return self._deployments.delete(command)
            case commands.ShareCache():
                cache.write(with_cache(self.state, command))
            case commands.RecallDeployments():
                for record in list(recalling.news_in(self.state, command)):
                    cache.write(record)
            case commands.Attach():
                self._attachments.attach(command)
            case commands.Detach():
                self._attachments.detach(command)
            case commands.SetDuty():
                machines.set_duty(cache, command)
            case commands.DrainBy():
                machines.drain_by(cache, command)
            case commands.DeclareDead() | commands.ForgetMachines() if machines.has_other_key(cache, command):
                pass
            case commands.DeclareDead():
                self._declare_dead(command.machines)
            case commands.ForgetMachines():
                machines.forget(cache, command)
            case commands.EndCustody():
                end_custody(cache, command.machines, command.versions)
            case commands.EnrolMachine():
                machines.enrol(cache, command)
            case commands.RegisterAgent():
                self._registrations.register(command, heard=command.machine in self._heard)
            case commands.AdoptServers():
                self._lifecycle.adopt(command)
            case commands.SteerPods():
                self._pods.release(command.released)
                return list(map(self._pods.steer, command.pods))
            case commands.ClaimPod():
                # A pin that the agent has already reported lets the start be placed in this same commit.
                self._due[command.machine] = None
                return [self._pods.claim(command)]
            case commands.DescribeNodes():
                self._pods.describe(command)
            case commands.AllowVersions():
                self._pods.allow(command.access)
            case commands.MergeSites() | commands.DescribeSite() | commands.RemoveSite():
                membership.apply(cache, command)
            case commands.Invite() | commands.AdmitSite() | commands.NoteBench():
                membership.apply(cache, command)
            case _:
                assert_never(command)
        return None

    def _declare_dead(self, names: tuple[str, ...]) -> None:
        only_enrolled = {name: None for name in names if machines.is_only_enrolled(self.state, name)}
        for machine in self._cache.machines(tuple(name for name in names if name not in only_enrolled)):
            self.liveness.declare_dead(machine, by_operator=True)
        for name in only_enrolled:
            machines.stop_awaiting(self._cache, name)

    def _create(self, command: commands.CreateStarts) -> list[Start]:
        spec, starts, reason = self._admit(command)
        if reason:
            starts += self._waiting.admit_without_machines(spec, command.replicas - len(starts), reason)
            starts += [self._starts.refuse(spec, reason) for _ in range(command.replicas - len(starts))]
        return starts

    def _admit(self, command: commands.CreateStarts) -> tuple[StartSpec, list[Start], Reason | None]:
        """Books as many as it can. Returns the spec with its defaults, those starts, and why not more."""
        cache = self._cache
        if unadmitted := versions.unadmitted(cache, command.spec) or cache.unloaded.refusal(command.spec):
            return command.spec, [], unadmitted
        spec = self._starts.resolve(command.spec)
        refuse_unused(self.state, spec)
        versions.refuse_under_consent(self._cache, spec)
        if refusal := self._starts.load.refusal(spec, command.replicas * (spec.machines or 1)):
            raise WeightlineError.of(refusal)
        self._deployments.offer_room()
        count, over_quota = self._starts.within_quota(spec, command.replicas)
        self.planner.requested(spec, count, self._cache.now)
        starts, no_room = self._starts.admit(spec, count)
        return spec, starts, no_room or over_quota

    def _stop(self, command: commands.StopStarts) -> list[Start]:
        for server_id, its_machines in command.lost.items():
            self._returns.stop(server_id, its_machines)
        remotes = self.state.remote_starts
        chosen = {s.name: s for s in map(self.state.live_start, command.ids) if s and not s.member}
        if command.version is not None:
            live = {name: each.start for name, each in remotes.items()} | self.state.starts
            names = sorted(n for n, s in live.items() if s.spec.version == command.version and not s.member)
            if command.team:
                names = [name for name in names if team_of(live[name], self.state.teams) == command.team]
            chosen |= {name: live[name] for name in names[-STOP_SLICE:]}
            if not chosen:
                self._cache.version(command.version)
            self._returns.stop_version(command.version, command.team)
            self.anywhere.stop_lost(command.version, command.team)
            deletions.note_stop(self._cache, command.version, command.team)
        return [
            self.anywhere.stop(remotes[s.name]) if s.site else self._starts.stop(s) for s in chosen.values()
        ]

    def _reconcile_machines(self) -> None:
        cache, known = self._cache, self.state.machines
        while due := self._due | self._preemptions.settle():
            self._due = {}
            # Every new copy is known before any start looks for a better place.
            for name in due:
                inventory = self._inventories.get(name)
                if (
                    inventory
                    and name in known
                    and inventory.incarnation == known[name].incarnation
                    and _supersedes(inventory, self.state.inventories.get(name))
                ):
                    cache.write(inventory)
            for name in due:
                cache.defects.attend("machine", name, self._review_machine, name)
        self._groups.settle()

    def _review_machine(self, name: str) -> None:
        known = self.state.machines
        if name in known and (known[name].dead or known[name].lost):
            self._returns.review(name)
        if name in known:
            self._lifecycle.reconcile(known[name])
            self._deadlines.review(name)
            self._health.review(known[name])
            self._attachments.review(known[name])
            self._preemptions.review(name)
        self._custodies.review(name)
        if self._guide:
            self._guide.review(name)

    def _review_cold_versions(self, guide: Guiding) -> None:
        for machine in self._cold.review():
            guide.resend(machine)

    def _move_queued(self) -> None:
        for start, spot in self.planner.moves(self._cache.now, self._faulty.shunned_by):
            self._starts.attempt(start, spot)

    def _retry_what_was_set_aside(self) -> None:
        for kind, name in self._cache.defects.take_due():
            if kind in ("machine", GUIDANCE):
                self._due[name] = None
                self.reconnected(name)
            elif kind == "attachment":
                self._attachments.look_again(name)
            elif kind == CUSTODY:
                self._custodies.look_again(name)
            elif record := (self.state.deployments if kind == "deployment" else self.state.starts).get(name):
                self._cache.write(record)

    def _sweep(self) -> None:
        cache = self._cache
        self._swept_at = cache.now
        self._retry_what_was_set_aside()
        self.liveness.give_up_overdue()
        self.liveness.give_up_unheard()
        for machine in self.liveness.overdue():
            self.liveness.declare_dead(machine, by_operator=False)
        self._returns.sweep()
        self._preemptions.sweep()
        self._reconcile_machines()
        self._waiting.sweep()
        self._drains.sweep()
        self._reloads.sweep()
        self._deadlines.sweep()
        self._groups.sweep()
        self._faulty.sweep(self.liveness.alive)
        self._registrations.sweep()
        self._rulings.sweep()
        retention.note_gap(cache)
        self.liveness.remove_long_dead()
        cache.defects.attend_part("the timers of attachments", self._attachments.sweep)
        self._deployments.sweep()
        if cache.working_s >= self._save_demand_s:
            self._save_demand_s = cache.working_s + SAVE_DEMAND_S
            cache.write(self.planner.demand(cache.now))
            versions.archive_purged(cache)

    def _tell_planner(self, old: LiveRecord | None, new: LiveRecord | None) -> None:
        self.planner.changed(as_planned(old), as_planned(new), self._cache.now)

    def _version_changed(self, old: Version | None, new: Version | None) -> None:
        if self._guide and new and not old:
            self._due |= self.state.bridged_by(new)

    def _machine_changed(self, old: Machine | None, new: Machine | None) -> None:
        if record := new or old:
            self._due[record.name] = None
            if new is None:
                self._inventories.pop(record.name, None)


def _is_only_progress(old: Report, new: Report) -> bool:
    """Most reports during a burst are. They change no start, and the sweeps read them soon enough."""
    return (
        (old.incarnation, old.generation, old.revision) == (new.incarnation, new.generation, new.revision)
        and (old.holdings, old.custody) == (new.holdings, new.custody)
        and _fetches_in(old) == _fetches_in(new)
    )


def _fetches_in(report: Report) -> list[tuple[str, Phase]]:
    return [(work.version, work.phase) for work in report.work if work.phase is not Phase.VERIFYING]


def _supersedes(inventory: Inventory, saved: Inventory | None) -> bool:
    """Whether an inventory is newer than the saved one.

    An agent repeats its inventory to each controller that it moves to, which is no reason to commit it.
    """
    if saved is None or inventory.incarnation != saved.incarnation:
        return saved is None or inventory.incarnation > saved.incarnation
    if inventory.sequence <= saved.sequence:
        return False
    if inventory.versions != saved.versions:
        return True
    if inventory.coming is not None and saved.coming is not None:
        until = {"ordered_until": saved.ordered_until, "advised_until": saved.advised_until}
        inventory = replace(inventory, coming=saved.coming, **until)
    return replace(inventory, sequence=saved.sequence) != saved
