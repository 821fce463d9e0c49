"""The records of `anywhere`: splitting a request, following its starts elsewhere, and taking a share.

One rule keeps a replica from running twice: its id is committed for one site before that site hears of it,
and goes to another only after the first, which must be trusted, has committed its refusal.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable, Sequence

from msgspec import msgpack
from msgspec.structs import replace

from weightline.policy.planner import Planner
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.further_versions import refuse_unused
from weightline.policy.scheduler.lifecycle import REMEMBERED_ENDS
from weightline.policy.scheduler.starts import Starts
from weightline.policy.scheduler.startups import Startups
from weightline.policy.sites.following import skipped_form, stage, where_it_was_stopped
from weightline.policy.sites.membership import are_linked, own_site
from weightline.policy.sites.splitting import (
    eligible,
    first_of,
    held_to_quota,
    less_promised,
    preempting_beyond,
    shortage,
    split,
)
from weightline.records import commands
from weightline.records.anywhere import (
    AWAITING_SITE,
    MOST_UNSTOPPED,
    RECALLING_SHARES,
    Dealings,
    Offer,
    RemoteStart,
    Share,
    Split,
    asked_id,
    asker_of,
    request_of,
)
from weightline.records.catalog import Deletion
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.sites import Site
from weightline.records.starts import ENDED_STATES, Start, StartSpec, State, start_id
from weightline.records.teams import team_of
from weightline.records.views import StartView

MOST_SITES_TRIED = 4
AWAIT_OFFERS_S = 60.0
"""From a request on, its replicas wait no longer for a site that has yet to make its offer."""
_LOWEST_PRIORITY = -(2**31)
_KEY_LASTS_S = 24 * 3600.0
_LOST_WITH_KEY = Reason(
    Code.CONFLICT, "restores have lost this replica of the key's request; ask again under a new key"
)
_UNDECIDED = Reason(Code.STALLED, "a site has yet to say whether it has room", AWAITING_SITE)


class Anywhere:
    def __init__(
        self,
        cache: SchedulerCache,
        planner: Planner,
        starts: Starts,
        admit: Callable[[commands.CreateStarts], tuple[StartSpec, list[Start], Reason | None]],
    ) -> None:
        self._cache, self._state = cache, cache.state
        self._planner = planner
        self._starts = starts
        self._admit = admit
        self._advanced: set[str] = set()
        """Those with a new state in this commit. Another would hide it from the events."""
        self._startups = Startups(cache, planner)
        self._sites_changed = True
        cache.listen(Site, self._site_changed)
        self._lately_ended: deque[str] = deque(maxlen=REMEMBERED_ENDS)
        cache.end_listeners.append(lambda start: self._lately_ended.append(start.name))

    def offer(self, site: str, spec: StartSpec) -> Offer:
        """What this site, which has that name, could start now. A follower can say so too."""
        cache = self._cache
        offer = Offer(site, generation=cache.generation, revision=cache.revision)
        try:
            spec = self._starts.resolve(spec)
            refuse_unused(self._state, spec)
        except WeightlineError as error:
            return replace(offer, reason=error.reason)
        tiers = cache.retirement(spec) or self._planner.outlook(spec, cache.now)
        if isinstance(tiers, Reason):
            return replace(offer, reason=tiers)
        harmless = self._planner.outlook(replace(spec, priority=_LOWEST_PRIORITY), cache.now)
        free = 0 if isinstance(harmless, Reason) else sum(tier.replicas for tier in harmless)
        tiers = list(preempting_beyond(tiers, free))
        left, over_quota = self._starts.within_quota(spec, sum(tier.replicas for tier in tiers))
        if over_quota:
            tiers = list(first_of(tiers, left))
        startup_s, is_timed = self._startups.of(spec)
        return replace(
            offer,
            tiers=tuple(tiers),
            reason=over_quota,
            startup_s=startup_s,
            prestart_s=self._planner.prestart_s.get(spec.runtime, 0.0),
            is_timed=is_timed,
            replica_gpus=spec.replica_gpus,
            free_gpus=self._planner.free_gpus,
        )

    def apply(self, command: commands.AnywhereCommand) -> list[Start] | None:
        match command:
            case commands.SplitStarts():
                return self._split(command)
            case commands.TakeShare():
                return self._take(command)
            case commands.MoveStarts():
                self._move(command)
            case commands.HearOfStarts():
                self._hear(command)
            case commands.NoteSilence():
                self._note_silence(command)
            case commands.RestoreSplits():
                self._restore(command)
            case commands.BuryStarts():
                self._bury(command.starts)
            case commands.NoteDealings():
                self._note_dealings(command.dealings)
        return None

    def stop(self, remote: RemoteStart) -> Start:
        """It may be running, so it ends only once its site says so."""
        if remote.declined and self._state.splits[remote.split].generation == self._cache.generation:
            stopped = self._end(remote, State.STOPPED, None)
            self._close(remote.split)
            return stopped
        return self._write(remote, replace(remote.start, state=State.STOPPING)).start

    def lead(self) -> None:
        self._sites_changed = True
        self._advanced.clear()

    def step(self) -> None:
        """Gives up the starts of sites that have been removed, and all if this one has."""
        self._advanced.clear()
        if not self._sites_changed:
            return
        self._sites_changed = False
        own = own_site(self._state.sites)
        for name, starts in list(self._state.remote_starts_at.items()):
            if not (own and (name == own.name or self._is_linked(own.name, name))):
                gone = own.name if own and own.removed else name
                reason = Reason(Code.MACHINE_DEAD, f"the site {gone} was removed", "site_removed")
                self._remember_lost(name, [each.start for each in starts.values() if not each.declined])
                for remote in list(starts.values()):
                    self._end(remote, State.LOST, reason)
        self._close(*self._state.splits)

    def stop_lost(self, version: str, team: str) -> None:
        """The sites of its lost starts are told if they join again."""
        for dealings in list(self._state.dealings.values()):
            meant = (id for id, its in dealings.lost.items() if its[0] == version and team in ("", its[1]))
            if owed := dict.fromkeys(meant, True):
                self._note_dealings(Dealings(dealings.name, unstopped=owed))

    def _remember_lost(self, site: str, starts: list[Start]) -> None:
        if starts:
            owed = {each.name: True for each in starts if each.state is State.STOPPING}
            lost = {each.name: (each.spec.version, team_of(each, self._state.teams)) for each in starts}
            self._note_dealings(Dealings(site, unstopped=owed, lost=lost))

    def _is_linked(self, own: str, other: str) -> bool:
        sites = self._state.sites
        return own in sites and other in sites and are_linked(sites[own], sites[other])

    def _site_changed(self, old: Site | None, new: Site | None) -> None:
        self._sites_changed = True

    def _note_dealings(self, new: Dealings) -> None:
        old = self._state.dealings.get(new.name, new)
        ours, theirs = max(old.recalled_in, new.recalled_in), max(old.their_generation, new.their_generation)
        owed = [id for id, is_owed in (old.unstopped | new.unstopped).items() if is_owed]
        unstopped = dict.fromkeys(owed[-MOST_UNSTOPPED:], True)
        unasked = [each for each in (old.lost | new.lost).items() if each[0] not in new.unstopped]
        lost = dict(unasked[-MOST_UNSTOPPED:])
        secret, claimed = old.secret or new.secret, (new if new.recalled_in == ours else old).claimed
        self._cache.write(Dealings(new.name, ours, theirs, secret, unstopped, lost, claimed))

    # The site that was asked

    def _split(self, command: commands.SplitStarts) -> list[Start]:
        cache, spec = self._cache, command.spec
        if command.recalled:
            # Only the key is recorded again.
            return [Start(id, spec, State.QUEUED, cache.now) for id in command.recalled]
        if command.unrecalled or command.generation != cache.generation:
            raise WeightlineError.of(_recalling(command.unrecalled))
        if found := self._found_under(command.key):
            return self._repeat(command, found)
        if claim := self._guests_claim_to(command):
            return [cache.end(self._starts.new(spec), State.REFUSED, claim) for _ in range(command.replicas)]
        if refusal := self._starts.load.refusal_elsewhere(spec, command.replicas):
            raise WeightlineError.of(refusal)
        ids = tuple(asked_id(self._starts.new(spec).name, command.site) for _ in range(command.replicas))
        plan = Split(ids[0], command.key, spec, command.regions, ids, cache.now, cache.generation)
        return self._assign(plan, ids, command.site, command.offers)

    def _found_under(self, key: str) -> list[Start]:
        """The live starts of a request of which restores have lost every other record."""
        state, request, since = self._state, request_of(key), start_id(self._cache.now - _KEY_LASTS_S)
        if not state.deleted_deployments.restored:
            return []
        live = (*state.starts.values(), *(each.start for each in state.remote_starts.values()))
        own = self._cache.site.name if self._cache.site else ""
        found = (each for each in live if each.request == request and not each.member)
        return sorted((s for s in found if s.name > since and asker_of(s.name) == own), key=lambda s: s.name)

    def _guests_claim_to(self, command: commands.SplitStarts) -> Reason | None:
        """A guest's word makes no start. It only stops a request that the guest could have been given."""
        state, request, since = self._state, request_of(command.key), start_id(self._cache.now - _KEY_LASTS_S)
        names = (name for name, each in state.dealings.items() if each.claimed.get(request, "") > since)
        terms = [state.versions[name].terms for name in command.spec.versions if name in state.versions]
        for guest in eligible(filter(None, map(state.sites.get, names)), terms, command.regions):
            message = (
                f"restores have lost this key's record, and the guest {guest} says that it runs replicas of "
                "it; list that site's starts, and ask for any that are missing under a new key"
            )
            return Reason(Code.CONFLICT, message)
        return None

    def _repeat(self, command: commands.SplitStarts, found: list[Start]) -> list[Start]:
        """The others may have ended, or run on a machine that is unheard, so none is begun."""
        if len(found) > command.replicas or found[0].spec.version != command.spec.version:
            message = "this key was already used for a different request; choose a new key"
            raise WeightlineError(Code.KEY_CONFLICT, message)
        lacking = (self._starts.new(command.spec) for _ in range(command.replicas - len(found)))
        return found + [self._cache.end(each, State.REFUSED, _LOST_WITH_KEY) for each in lacking]

    def _assign(self, plan: Split, ids: tuple[str, ...], own: str, offers: Sequence[Offer]) -> list[Start]:
        """Gives out the ids in order. Those that are refused come last, as a key's record expects."""
        retired = self._cache.retirement(plan.spec)
        if retired and retired.code is Code.VERSION_RETIRED:
            # Another site may have yet to hear of that.
            return [self._cache.end(self._new(plan, id), State.REFUSED, retired) for id in ids]
        by_site = {
            offer.site: self.offer(own, plan.spec) if offer.site == own else self._rest_of(offer, plan.spec)
            for offer in offers
            if offer.site == own or self._is_linked(own, offer.site)
        }
        is_recent = abs(self._cache.now - plan.created_at) < AWAIT_OFFERS_S
        waits = any(each.is_pending and (is_recent or not each.reason) for each in by_site.values())

        def counts(replicas: int) -> Counter[str]:
            counted = Counter[str]()
            for pick in split(list(by_site.values()), replicas):
                counted[pick.offer.site] += 0 if pick.preempts and waits else pick.replicas
            return +counted

        made: list[Start] = []
        if count := counts(len(ids))[own]:
            made, lack = self._admit_as(ids[:count], plan.spec, plan.request)
            by_site[own] = replace(by_site[own], tiers=(), reason=lack or by_site[own].reason)
        if made:
            share = Share(own, ids[: len(made)], by_site[own].generation)
            plan = replace(plan, shares=(*plan.shares, share))
        at_home = len(made)
        for site, count in counts(len(ids) - at_home).items():
            share = Share(site, ids[len(made) : len(made) + count], by_site[site].generation)
            plan = replace(plan, shares=(*plan.shares, share))
            made += [self._send(plan, len(plan.shares) - 1, id) for id in share.ids]
        for id in ids[len(made) :] if waits else ():
            made.append(replace(self._new(plan, id), site=own, reason=_UNDECIDED))
            self._cache.write(RemoteStart(id, made[-1], plan.name, declined=True))
        if len(made) > at_home or plan.name in self._state.splits:
            self._cache.write(plan)
        reason = shortage(list(by_site.values())) if len(made) < len(ids) else None
        return made + [self._cache.end(self._new(plan, id), State.REFUSED, reason) for id in ids[len(made) :]]

    def _rest_of(self, offer: Offer, spec: StartSpec) -> Offer:
        given = self._state.remote_starts_at.get(offer.site, {})
        return held_to_quota(less_promised(offer, spec, given.values()), spec, self._state)

    def _new(self, plan: Split, id: str) -> Start:
        spec, version = plan.spec, self._state.versions.get(plan.spec.version)
        if version and spec.gpus is None:
            spec = replace(spec, gpus=version.gpus)
        return Start(id, spec, State.QUEUED, plan.created_at, request=plan.request)

    def _send(self, plan: Split, share: int, id: str, state: State = State.QUEUED) -> Start:
        site = plan.shares[share].site
        reason = Reason(
            Code.STALLED, f"it was given to the site {site}, which has yet to answer", AWAITING_SITE
        )
        start = replace(self._new(plan, id), state=state, site=site, reason=reason)
        self._cache.write(RemoteStart(id, start, plan.name, share))
        return start

    def _move(self, command: commands.MoveStarts) -> None:
        plan, live = self._state.splits.get(command.split), self._state.remote_starts
        if plan is None or command.generation != self._cache.generation:
            return
        declined: dict[str, list[str]] = {id: [] for id in plan.ids if id in live and live[id].declined}
        for share in plan.shares:
            for id in declined.keys() & share.ids:
                declined[id].append(share.site)
        by_tried: defaultdict[tuple[str, ...], list[RemoteStart]] = defaultdict(list)
        for id, tried in declined.items():
            remote = live[id]
            if remote.start.state is State.STOPPING:
                self._end(remote, State.STOPPED, None)
            elif plan.generation != self._cache.generation or len(tried) >= MOST_SITES_TRIED:
                # A write that a restore has lost may have moved it already.
                self._end(remote, State.REFUSED, remote.start.reason)
            else:
                by_tried[tuple(tried)].append(remote)
        for sites, moved in by_tried.items():
            for remote in moved:
                self._cache.write(Deletion(RemoteStart, remote.name))
            offers = [offer for offer in command.offers if offer.site not in sites]
            offers += [
                Offer(site, reason=moved[0].start.reason) for site in sites if site == moved[0].start.site
            ]
            ids = tuple(remote.name for remote in moved)
            self._assign(self._state.splits[plan.name], ids, command.site, offers)
        self._close(plan.name)

    def _hear(self, command: commands.HearOfStarts) -> None:
        at, answered = (command.generation, command.revision), dict[str, None]()
        site = self._state.sites.get(command.site)
        for view in command.starts:
            remote = self._state.remote_starts.get(view.id)
            if remote and remote.start.site == command.site and at >= remote.told_at and not remote.declined:
                if remote.split or view.state in ENDED_STATES:
                    answered[remote.split or remote.taken_from] = None
                self._follow(remote, view, at, may_move=site is not None and not site.guest)
        self._close(*answered)

    def _follow(self, remote: RemoteStart, view: StartView, at: tuple[int, int], may_move: bool) -> None:
        """Takes the record one state further at most, so its caller tells it again until it is level."""
        is_stopping, is_same_catalog = remote.start.state is State.STOPPING, remote.told_at[0] == at[0]
        if view.state is State.REFUSED and remote.split and may_move:
            self._write(replace(remote, declined=True), replace(remote.start, reason=view.reason))
            return
        if is_same_catalog and stage(view.state) < stage(remote.told):
            return
        taken_at = remote.taken_at if is_same_catalog and not remote.split else at[1]
        if is_stopping:
            view = where_it_was_stopped(remote.start, view)
        elif skipped := skipped_form(remote.start, view):
            view, at = skipped, remote.told_at if is_same_catalog else (at[0], 0)
        start = replace(
            remote.start,
            state=State.STOPPING if is_stopping else view.state,
            machine=view.machine,
            reason=view.reason,
            source=view.source,
            running_at=remote.start.running_at or (self._cache.now if view.running_at else None),
            shown=msgpack.encode(view),
        )
        if start.state is not remote.start.state:
            if remote.name in self._advanced:
                return
            self._advanced.add(remote.name)
        if view.state in ENDED_STATES:
            self._end(replace(remote, start=start), view.state, view.reason)
        else:
            taken = replace(remote, split="", taken_from=remote.split or remote.taken_from, taken_at=taken_at)
            self._write(replace(taken, told=view.state, told_at=at), start)

    def _note_silence(self, command: commands.NoteSilence) -> None:
        starts = self._state.remote_starts_at.get(command.site, {})
        for remote in [starts[id] for id in command.ids or starts if id in starts]:
            if not remote.declined and (remote.split or not command.ids):
                code = Code.STALLED if remote.start.state is State.QUEUED else Code.MACHINE_SILENT
                self._write(remote, replace(remote.start, reason=replace(command.reason, code=code)))

    def _restore(self, command: commands.RestoreSplits) -> None:
        """Takes in the splits that a site has handed back. No replica goes back to an earlier share."""
        state, passed_over = self._state, {*command.ended, *self._lately_ended}
        self._sites_changed = True
        for plan in command.splits:
            known = state.splits.get(plan.name)
            if known and len(known.shares) >= len(plan.shares):
                continue
            latest = {id: number for number, share in enumerate(plan.shares) for id in share.ids}
            for id, number in latest.items():
                remote = state.remote_starts.get(id)
                if id in passed_over or id in state.starts or (remote and remote.share >= number):
                    continue
                if plan.shares[number].site != command.site:
                    is_stopping = remote and remote.start.state is State.STOPPING
                    self._send(plan, number, id, State.STOPPING if is_stopping else State.QUEUED)
                    self._cache.write(plan)

    def _write(self, remote: RemoteStart, start: Start) -> RemoteStart:
        if (new := replace(remote, start=start)) != self._state.remote_starts[remote.name]:
            self._cache.write(new)
        return new

    def _end(self, remote: RemoteStart, state: State, reason: Reason | None) -> Start:
        self._cache.write(Deletion(RemoteStart, remote.name))
        # A write that a restore has lost may have moved it here, where its server has been adopted since.
        return self._state.starts.get(remote.name) or self._cache.end(remote.start, state, reason)

    def _close(self, *names: str) -> None:
        live = self._state.remote_starts
        for plan in filter(None, map(self._state.splits.get, names)):
            if not any(id in live and (live[id].split or live[id].taken_from) for id in plan.ids):
                self._cache.write(Deletion(Split, plan.name))

    # The site that runs a share

    def _take(self, command: commands.TakeShare) -> list[Start]:
        """Every id gets a record, whatever becomes of it, so no late copy of the share can begin it."""
        if not command.ids:
            # Only the key is recorded again.
            return []
        cache, spec, stopped = self._cache, command.spec, set(command.stopped)
        dealings = self._state.dealings.get(asker_of(command.ids[0]), Dealings(""))
        if command.generation != cache.generation or command.askers_generation < dealings.their_generation:
            raise WeightlineError(
                Code.CATALOG_UNAVAILABLE, "a catalog was restored while the share travelled"
            )
        wanted = tuple(id for id in command.ids if id not in stopped)
        made = [
            cache.end(Start(id, spec, State.QUEUED, cache.now), State.STOPPED, None)
            for id in command.ids
            if id in stopped
        ]
        admitted, lack = self._admit_as(wanted, spec, command.request) if wanted else ([], None)
        refused = given_back(wanted[len(admitted) :], spec, lack, cache.now)
        return made + admitted + [cache.end(each, each.state, each.reason) for each in refused]

    def _bury(self, starts: Sequence[Start]) -> None:
        known = self._state.starts, self._state.remote_starts, set(self._lately_ended)
        for start in starts:
            if not any(start.name in each for each in known):
                self._cache.end(start, start.state, start.reason)

    def _admit_as(
        self, ids: tuple[str, ...], spec: StartSpec, request: str
    ) -> tuple[list[Start], Reason | None]:
        """Books the first of these, and says why not all."""
        self._starts.given_ids.extend(ids)
        self._starts.given_request = request
        try:
            return self._admit(commands.CreateStarts("", spec, len(ids)))[1:]
        except WeightlineError as error:
            return [], error.reason
        finally:
            self._starts.given_ids.clear()


def given_back(ids: Sequence[str], spec: StartSpec, reason: Reason | None, now: float) -> tuple[Start, ...]:
    """The records by which a site refuses replicas of its share for good."""
    bare = StartSpec(spec.version, runtime=spec.runtime).ranked_as(spec)
    return tuple(Start(id, bare, State.REFUSED, now, reason=reason, given_back=True) for id in ids)


def _recalling(sites: Sequence[str]) -> Reason:
    message = (
        f"the catalog was restored, and {', '.join(sites[:10]) or 'another site'} has yet to say which "
        "replicas it was given before; retry, leave it out with `regions`, or remove the site if it is gone"
    )
    return Reason(Code.CATALOG_UNAVAILABLE, message, RECALLING_SHARES)
