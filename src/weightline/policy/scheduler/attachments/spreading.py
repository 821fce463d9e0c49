"""One pass over one attachment: which replicas get it, in what order, and which give it up."""

from collections.abc import Collection
from dataclasses import dataclass, field
from heapq import nsmallest

from msgspec.structs import replace

from weightline.policy.scheduler.attachments.bindings import Bindings, inability
from weightline.policy.scheduler.attachments.sparing import SPARED, Sparing
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.attachments import Attachment, Binding, Stage, Target
from weightline.records.limits import MAX_SERVER_ATTACHMENTS
from weightline.records.loads import HOOK_REFUSED
from weightline.records.starts import Start, State

SPARE_TRIES = 2
"""So many failures are made up for on other replicas at once. Further ones wait out their pause."""
SWAPPED_SHARE = 4
"""At most one in so many of its replicas is without it, while it changes to another version."""
_LAUNCHED = (State.PLACED, State.RUNNING)


@dataclass
class Moves:
    """What is to go to other replicas. It stays where it is until they have loaded it."""

    replicas: dict[str, float] = field(default_factory=dict)
    """Those that their deployment wants to stop, each with the time since when."""
    bindings: set[str] = field(default_factory=set)
    unheard: set[str] = field(default_factory=set)
    """The machines of replicas that were passed over, since nobody knew what they have."""


def crowded_above(counts: Collection[int]) -> float:
    """How many attachments are too many for one of the replicas that have these numbers of them."""
    return 8 + 1.5 * sum(counts) / max(1, len(counts))


class Spreading:
    def __init__(self, cache: SchedulerCache, bindings: Bindings, moves: Moves, wish: Attachment) -> None:
        self._cache, self._state = cache, cache.state
        self._bindings, self._moves, self._wish = bindings, moves, wish
        self._current: dict[str, Binding] = {}
        self._outdated: dict[str, Binding] = {}
        """Attached, with the version that the name had before."""
        self._failed: dict[str, Binding] = {}
        self._paused_s = 0.0
        self._sparing = Sparing(cache, wish, moves.replicas)
        self.has_spared = False

    def advance(self, may_try: bool) -> bool:
        """Says whether it has all the replicas that it could want. `may_try` counts until it is proven."""
        if self._state.deleted_deployments.awaits_facts:
            return False
        for binding in list(self._state.bindings_of.get(self._wish.name, {}).values()):
            if self._state.starts[binding.start].state in _LAUNCHED:
                self._sort(binding)
        wanted = self._wish.replicas
        chosen = self._choose(wanted) if wanted else self._with_room()
        for replica in chosen:
            known = self._current.get(replica.name)
            if known is None and (replica.name in self._outdated or self._has_room(replica)):
                self._sort(self._bindings.begin(self._wish, replica, self._paused_s))
            elif known and known.stage is Stage.DRAINING:
                self._current[replica.name] = self._bindings.move(known, Stage.ATTACHED)
        self._load([replica for replica in chosen if replica.name in self._current], may_try)
        if len(chosen) == wanted:
            self._trim({replica.name for replica in chosen})
        if self.has_spared or (self._outdated and not self._wish.proven):
            return False
        return len(chosen) == wanted and all(replica.is_serving for replica in chosen)

    def _sort(self, binding: Binding) -> None:
        is_current = binding.version == self._wish.version
        if is_current and self._bindings.may_retry(binding):
            self._paused_s = max(self._paused_s, binding.pause_s)
            self._bindings.delete(binding)
        elif is_current and binding.has_failed:
            self._failed[binding.start] = binding
        elif is_current and binding.stage is not Stage.DETACHING and binding.start not in self._current:
            self._current[binding.start] = binding
        elif (
            not (is_current or self._state.starts[binding.start].standby) and binding.stage is Stage.ATTACHED
        ):
            self._outdated[binding.start] = binding
        else:
            self._bindings.release(binding)

    def _count(self, replica: Start) -> int:
        return len(self._state.bindings_on.get(replica.name, ()))

    def _has_it(self, id: str) -> bool:
        return id in self._outdated or (id in self._current and self._current[id].stage is Stage.ATTACHED)

    def _has_its_own(self, replica: Start) -> bool:
        """Only after a restore can a replica use a name that its deployment does."""
        target = Target(replica.name, is_start=True)
        own = self._state.attachments_of.get(target)
        return own is not None and target != self._wish.target and target.attachment(self._wish.alias) in own

    def _can_take(self, replica: Start) -> bool:
        if self._state.deleted_deployments.restored and not self._bindings.knows_loads_of(replica):
            self._moves.unheard.update(replica.machines)
            return False
        return self._has_room(replica)

    def _with_room(self) -> list[Start]:
        """The replicas that have it, or could be given it now. Standbys are chosen last, as none serves."""
        return [
            each
            for each in self._state.replicas_of(self._wish.target, standbys=True)
            if each.state in _LAUNCHED
            and each.name not in self._failed
            and not self._has_its_own(each)
            and (each.name in self._current or each.name in self._outdated or self._can_take(each))
        ]

    def _has_room(self, replica: Start) -> bool:
        return self._count(replica) < MAX_SERVER_ATTACHMENTS and self._bindings.places.may_bind(replica)

    def _choose(self, wanted: int) -> list[Start]:
        """Those that serve with it keep it. Then come those that hold the copy, and then the emptiest."""
        state, moves, held = self._state, self._moves, self._outdated | self._current

        shed = {id for id, binding in held.items() if binding.name in moves.bindings}
        staying = (state.starts[id] for id in held if id not in shed and id not in moves.replicas)
        keepers = [each for each in staying if each.is_serving or self._bindings.is_in_hook(held[each.name])]
        keepers = [each for each in keepers if not self._sparing.spares(each)]
        keepers.sort(key=lambda each: (self._distance(each.name), held[each.name].serial))
        if (lack := wanted - len(keepers) - max(0, len(self._failed) - SPARE_TRIES)) <= 0:
            return self._with_a_free_try(keepers, wanted)[:wanted]
        able, holders = self._with_room(), state.holding_any(self._wish.version)
        crowded = crowded_above([self._count(each) for each in able])

        def rank(replica: Start) -> tuple[int, ...]:
            id, count, unable = (
                replica.name,
                self._count(replica),
                inability(self._cache, replica) is not None,
            )
            fetches = sum(machine not in holders for machine in replica.machines)
            hindrances = unable, not replica.is_serving, self._sparing.spares(replica)
            return *hindrances, id in shed, id not in held, count > crowded, fetches, count

        kept = {each.name for each in keepers}
        others = (each for each in able if each.name not in kept and each.name not in moves.replicas)
        return keepers + nsmallest(lack, others, key=rank)

    def _distance(self, id: str) -> int:
        """Those that have come furthest from the old version to the new go first."""
        if self._has_it(id):
            return 2 + (id not in self._current) if id in self._outdated else 0
        return 1 if self._outdated and self._current[id].stage is Stage.LOADING else 4

    def _with_a_free_try(self, keepers: list[Start], wanted: int) -> list[Start]:
        """A version that has loaded nowhere is tried where that costs no replica the old one."""
        outdated = self._outdated
        if self._wish.proven or not outdated:
            return keepers
        free = [each for each in keepers if each.name not in outdated] or [
            each
            for each in (self._with_room() if len(self._failed) <= SPARE_TRIES else ())
            if each.is_serving and each.name not in outdated and each.name not in self._moves.replicas
            if not (inability(self._cache, each) or self._sparing.spares(each))
        ]
        return [free[0], *(each for each in keepers if each.name != free[0].name)] if free else keepers

    def _load(self, chosen: list[Start], may_try: bool) -> None:
        """Lets hooks run. A group waits for all its copies, and a change of version for the new copy."""
        current, outdated = self._current, self._outdated
        serving = [each.name for each in chosen if each.is_serving]
        having = sum(map(self._has_it, serving))
        unchosen = (outdated.keys() | current.keys()) - {each.name for each in chosen}
        is_elsewhere = any(self._has_it(id) and self._state.starts[id].is_serving for id in unchosen)
        # With none that serves, a standby can try a new version, but cannot clear a suspect.
        ready = (each.name for each in chosen if each.standby and each.running_at and not each.trouble)
        trying = serving or ([] if self._wish.company else list(ready))
        is_tried = any(current[id].stage is Stage.LOADING for id in trying)
        is_tried = is_tried or any(map(self._bindings.is_in_hook, current.values()))
        is_tried = is_tried or any(map(self._bindings.trials.is_under_way, current.values()))
        refusals = sum(
            bool(each.reason and each.reason.cause == HOOK_REFUSED) for each in self._failed.values()
        )
        swaps = max(1, len(serving) // SWAPPED_SHARE) - (len(serving) - having) - refusals
        # Once a try has failed, only a replica that has lost the old version makes another.
        swaps = 0 if self._wish.reason and not self._wish.proven else swaps
        for replica in sorted(chosen, key=lambda each: each.name in outdated) if outdated else chosen:
            binding, old = current[replica.name], outdated.get(replica.name)
            others = having - bool(old and replica.is_serving)
            # With nobody to take its requests, a drain would only make the gap longer.
            drains = others > 0 or is_elsewhere or not replica.is_serving
            if binding.stage is Stage.STAGING:
                # The one that goes first must not hold the others up with its fetch.
                needs_copy = old or replica.group or (len(chosen) > 1 and not self._wish.proven)
                if (old and swaps <= 0) or (needs_copy and not self._bindings.is_staged(binding)):
                    continue
                if not self._wish.proven and (is_tried or not may_try or replica.name not in trying):
                    continue
                if self._sparing.awaits_verdict:
                    self.has_spared = True
                    continue
                if self._sparing.spares(replica):
                    self._bindings.explain(binding, SPARED)
                    self.has_spared = True
                    continue
                if self._wish.company and not self._bindings.trials.admit(self._wish, replica.name):
                    continue
                if replica.group and not self._may_load_in_group(binding, drains):
                    swaps, having = swaps - bool(old), others
                    continue
                binding = replace(binding, company=self._wish.company, watched_until=self._wish.watched_until)
                current[replica.name], is_tried = self._bindings.move(binding, Stage.LOADING), True
                self._sparing.exposed.add(replica.name)
            if old:
                swaps, having = swaps - 1, others
                self._bindings.release(outdated.pop(replica.name), drains)

    def _may_load_in_group(self, binding: Binding, drains: bool) -> bool:
        """A group runs one hook at a time, so the name's earlier version must have gone first."""
        if old := self._outdated.pop(binding.start, None):
            self._bindings.release(old, drains)
        return self._bindings.group_hooks.admit(binding)

    def _trim(self, chosen: set[str]) -> None:
        are_ready = all(self._has_it(id) and self._state.starts[id].is_serving for id in chosen)
        are_ready = are_ready and (self._wish.proven or not self._outdated)
        for binding in (*self._current.values(), *self._outdated.values(), *self._failed.values()):
            is_pending = binding.stage in (Stage.STAGING, Stage.LOADING)
            if (
                binding.start not in chosen
                and binding.start not in self._sparing.failing
                and (are_ready or is_pending)
            ):
                self._bindings.release(binding)
